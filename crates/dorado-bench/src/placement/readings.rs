//! The readings of the placement benchmarks: how they are written, verified and located.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Result, anyhow, ensure};
use dorado_client::{Client, Location};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    layout::{Layout, PlacedRange},
    traffic::{TrafficOptions, generate_stations},
};
use crate::{
    clock::{Clock, retry_until_timeout},
    cluster::{Cluster, ClusterOptions, monitor::Snapshot},
    driver::complete_request,
    load::generator::run_paced_loop,
    session::named_keys::NamedKeySession,
    statistics::Latencies,
    workload::{Profile, Reading, Workload},
};

const VALUE_BYTES: usize = 10_000;
const WRITE_CONCURRENCY: usize = 1024;
const READ_CONCURRENCY: usize = 32;
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns `cluster` with the range size of `traffic`.
pub fn add_range_size(cluster: &ClusterOptions, traffic: &TrafficOptions) -> ClusterOptions {
    let mut options = cluster.clone();
    options
        .node_flags
        .push(format!("--range-size={}", traffic.range_readings * VALUE_BYTES as u64));
    options
}

/// Every reading of a run, with one station for each peer.
pub struct Readings {
    /// Names the keys.
    workload: Workload,
    session: Arc<NamedKeySession>,
    /// In time order.
    pub schedule: Vec<Reading>,
    /// The number of readings of each station.
    counts: Vec<u32>,
}

impl Readings {
    pub fn generate(traffic: &TrafficOptions, station_count: usize, seed: u64) -> Readings {
        let mut counts = vec![0; station_count];
        let name_reading = |station: u32| {
            counts[station as usize] += 1;
            Reading { station, index: counts[station as usize] - 1 }
        };
        let stations = generate_stations(traffic, station_count as u32, seed);
        let schedule = stations.into_iter().map(name_reading).collect();
        Readings {
            workload: Workload::new(Profile::Large, station_count as u32),
            session: NamedKeySession::new(),
            schedule,
            counts,
        }
    }

    pub fn count_value_bytes(&self) -> u64 {
        (self.schedule.len() * VALUE_BYTES) as u64
    }

    pub fn generate_key(&self, reading: Reading) -> String {
        self.workload.generate_key(reading)
    }

    /// Writes `readings` at `rate` per second, each station through one of `clients`. A failed write
    /// is repeated. Latency counts from the scheduled time.
    pub async fn write_readings(
        &self,
        readings: &[Reading],
        clients: &[Client],
        rate: f64,
        latencies: &mut Latencies,
    ) -> Result<()> {
        let clock = Clock::start();
        let build_write = |reading: &Reading| {
            (clients[reading.station as usize % clients.len()].clone(), self.generate_key(*reading))
        };
        let writes: Vec<(Client, String)> = readings.iter().map(build_write).collect();
        let session = self.session.clone();
        let send = move |scheduled_at: Duration, (client, key): (Client, String)| {
            let session = session.clone();
            async move {
                let put_key = || session.put_key(&client, &key, VALUE_BYTES);
                retry_until_timeout(RETRY_TIMEOUT, put_key)
                    .await
                    .map_err(|error| anyhow!(error))?;
                anyhow::Ok(clock.now() - scheduled_at)
            }
        };
        let interval = Duration::try_from_secs_f64(1.0 / rate)?;
        let results = run_paced_loop(clock, WRITE_CONCURRENCY, interval, writes.into_iter(), send);
        for latency in results.await {
            latencies.record(Some(latency?));
        }
        Ok(())
    }

    /// Fails unless a scan of each station returns exactly its readings.
    pub async fn verify_stations(&self, cluster: &Cluster) -> Result<()> {
        let verify_station = async |(station, &count): (u32, &u32)| {
            let request = self.workload.build_full_scan(station);
            let scan = self.session.scan_keys(&cluster.choose_peer(None).client, request).await;
            let scan =
                scan.map_err(|error| anyhow!("the scan of station {station} failed: {error}"))?;
            let record_count = scan.record_count;
            ensure!(
                record_count == count as usize,
                "station {station} has {record_count} readings, expected {count}"
            );
            Ok(())
        };
        let scans = stream::iter((0..).zip(&self.counts)).map(verify_station);
        scans.buffer_unordered(READ_CONCURRENCY).try_collect::<()>().await?;
        let violations = self.session.checker.get_violations();
        ensure!(violations.count_messages() == 0, "violations: {violations:?}");
        Ok(())
    }

    /// Returns the layout of the ranges, and the share of the readings in hash partitions.
    pub async fn measure_layout(&self, cluster: &Cluster) -> Result<(Layout, f64)> {
        let snapshot = Snapshot::take(cluster).await;
        let mut ring: Vec<_> = snapshot.list_statuses().collect();
        ring.sort_by_key(|status| (&status.position, &status.peer_id));
        let ranks: HashMap<_, _> = ring.iter().map(|status| &status.peer_id).zip(0..).collect();
        let stored_bytes: Vec<_> = ring.iter().map(|status| status.stored_bytes as f64).collect();
        let mut keys: Vec<_> = self.schedule.iter().map(|r| self.generate_key(*r)).collect();
        keys.sort();
        let chunks = keys.chunks(keys.len().div_ceil(READ_CONCURRENCY));
        let walks = chunks.map(|keys| locate_keys(cluster, keys));
        let located = futures::future::try_join_all(walks).await?.concat();
        let (whole, partitioned): (Vec<_>, Vec<_>) =
            located.into_iter().partition(|(location, _)| !is_partitioned(location));
        // A range that spans two chunks was located twice.
        let place_range = |parts: &[(Location, usize)]| {
            let holders = parts[0].0.holders.iter();
            PlacedRange {
                weight: parts.iter().map(|(_, key_count)| *key_count as f64).sum(),
                holder_ranks: holders.filter_map(|h| ranks.get(&h.peer_id).copied()).collect(),
            }
        };
        let ranges: Vec<_> =
            whole.chunk_by(|a, b| a.0.start == b.0.start).map(place_range).collect();
        Ok((Layout::measure(&ranges, &stored_bytes), partitioned.len() as f64 / keys.len() as f64))
    }
}

fn is_partitioned(location: &Location) -> bool {
    location.hash_end.is_some() || location.hash_start.contains(|digit| digit != '0')
}

/// Returns the ranges of the sorted `keys`, with their key counts. A key in a hash partition is
/// returned by itself.
async fn locate_keys(cluster: &Cluster, mut keys: &[String]) -> Result<Vec<(Location, usize)>> {
    let client = cluster.choose_peer(None).client.clone();
    let mut located = Vec::new();
    while let Some(key) = keys.first() {
        let locate_key = || complete_request(client.locate(key));
        let location = retry_until_timeout(RETRY_TIMEOUT, locate_key).await;
        let location = location.map_err(|error| anyhow!("cannot locate {key}: {error}"))?;
        let key_count = match &location.end {
            _ if is_partitioned(&location) => 1,
            Some(end) => keys.partition_point(|key| key < end).max(1),
            None => keys.len(),
        };
        keys = &keys[key_count..];
        located.push((location, key_count));
    }
    Ok(located)
}
