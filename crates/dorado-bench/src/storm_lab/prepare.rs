//! Builds a loaded cluster in the state that hours of churn leave, through the public interface.
//!
//! Ranges split, spread and mix while every value is 1 byte, so moving a slot costs almost nothing.
//! An entry limit gives them the bounds that the size limit would give to the real values, which
//! then overwrite the placeholders in place.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use dorado_client::ScanParameters;
use futures::{StreamExt, TryStreamExt, stream};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde::Serialize;

use super::{
    RANGE_SIZE_FLAG, RANGE_VALUE_COUNT,
    aging::{AgingOptions, age_cluster, is_quiet},
    manifest::{FILE_NAME, Manifest},
    range_map::{Placement, RangeMap},
};
use crate::{
    clock::{Clock, parse_duration, retry_until_timeout},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Settling, Snapshot, wait_until_settled},
    },
    driver::Driver,
    log_progress,
    report::{Report, Verdict},
    workload::{Profile, Reading, Workload},
};

/// One station for each peer, at 140 KB of fragments for each reading, makes 20 MB per peer.
const STATION_READING_COUNT: u32 = 143;
const BATCH_READING_COUNT: usize = 20;
/// Peers for each request in flight.
const PEERS_PER_REQUEST: usize = 10;
/// The longest wait for a request to succeed, or for repair to finish.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The longest wait for the slots to spread after the number of keys has doubled.
const STAGE_TIMEOUT: Duration = Duration::from_secs(90);
/// The slots of the busiest peer at which the keys may double again. It is 1.5 times the final mean.
const MAX_STAGE_SLOT_COUNT: u64 = 100;

/// The flags of `storm-lab prepare`.
#[derive(Clone, Debug, clap::Args)]
pub struct PrepareOptions {
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The `dorado` binary
    #[arg(long, default_value = "target/release/dorado")]
    dorado: PathBuf,
    /// Number of peers
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(30..))]
    peers: u32,
    /// First port of the peers, also in every run
    #[arg(long, default_value_t = 20000)]
    base_port: u16,
    /// Load the running peers of this cluster.json, and replace none. The directory gets no data
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dorado", "turnover", "node_flags"])]
    attach: Option<PathBuf>,
    /// Stop once the ranges exist, so that another tool can replace peers before a second call
    #[arg(long, requires = "attach")]
    split_only: bool,
    #[command(flatten)]
    aging: AgingOptions,
    /// Maximum wait for the loaded cluster to settle
    #[arg(long, default_value = "1m", value_parser = parse_duration)]
    settle_timeout: Duration,
    /// Seed of the order of writes and replacements
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Flags for every `dorado node`, during the preparation only
    #[arg(last = true)]
    node_flags: Vec<String>,
}

impl PrepareOptions {
    /// Returns the manifest that an earlier call with --split-only has written.
    fn read_manifest(&self) -> Result<Option<Manifest>> {
        let is_resumed = self.attach.is_some() && self.directory.join(FILE_NAME).exists();
        is_resumed.then(|| Manifest::read(&self.directory)).transpose()
    }

    /// Creates the directory, and fails if it exists unless the preparation is resumed.
    pub fn create_directory(&self) -> Result<()> {
        if self.read_manifest()?.is_some() {
            return Ok(());
        }
        fs::create_dir(&self.directory)
            .with_context(|| format!("cannot create --directory {}", self.directory.display()))
    }

    /// Returns the options of the cluster to prepare.
    pub fn build_cluster_options(&self) -> ClusterOptions {
        let flags = [RANGE_SIZE_FLAG.into(), format!("--range-entries={RANGE_VALUE_COUNT}")];
        ClusterOptions {
            dorado: self.dorado.clone(),
            peers: self.peers,
            base_port: self.base_port,
            data_root: self.directory.clone(),
            keep: true,
            attach: self.attach.clone(),
            assigns_group_ids: false,
            testbed: Default::default(),
            seed: self.seed,
            node_flags: [&flags[..], &self.node_flags].concat(),
        }
    }
}

/// The figures of a preparation.
#[derive(Serialize)]
pub struct PrepareReport {
    /// The time to start the peers and to create the ranges.
    split_s: f64,
    /// The time to replace peers.
    aging_s: f64,
    /// The time to write the real values.
    load_s: f64,
    total_s: f64,
    replaced_peer_count: usize,
    settling: Settling,
    placement: Placement,
    disk_bytes: u64,
}

impl Report for PrepareReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_responsive_peers(self.settling.health.unresponsive_peer_count);
    }
}

impl fmt::Display for PrepareReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let PrepareReport { split_s, aging_s, load_s, total_s, replaced_peer_count, .. } = self;
        write!(
            output,
            "time:       {total_s:.0} s: {split_s:.0} s to split, {aging_s:.0} s to replace \
             {replaced_peer_count} peers, {load_s:.0} s to load\n\
             state:      {}\n\
             placement:  {}\n\
             disk:       {:.2} GB",
            self.settling,
            self.placement,
            self.disk_bytes as f64 / 1e9
        )
    }
}

/// Starts `cluster`, brings it into the prepared state and writes the manifest.
pub async fn prepare_cluster(
    options: &PrepareOptions,
    cluster: Arc<Cluster>,
) -> Result<PrepareReport> {
    let clock = Clock::start();
    let mut random = StdRng::seed_from_u64(options.seed);
    let workload = match options.read_manifest()? {
        Some(manifest) => manifest.get_workload(),
        None => Workload::new(Profile::Large, options.peers),
    };
    let list_station =
        |station| (0..STATION_READING_COUNT).map(move |index| Reading { station, index });
    let readings: Vec<Reading> = (0..options.peers).flat_map(list_station).collect();
    cluster.start().await?;
    create_ranges(&cluster, &workload, readings.clone(), &mut random).await?;
    let split_s = clock.now().as_secs_f64();

    let mut map = RangeMap::from_stations(&workload);
    let replaced_peer_count = match cluster.is_local() {
        true => age_cluster(&options.aging, &cluster, &mut map, &mut random).await?,
        false => 0,
    };
    let aging_s = clock.now().as_secs_f64() - split_s;

    let (readings, station_count) =
        if options.split_only { (Vec::new(), 0) } else { (readings, options.peers) };
    log_progress(format_args!("writing {} values", readings.len()));
    write_readings(&cluster, &workload, &readings, Workload::generate_value).await?;
    let load_s = clock.now().as_secs_f64() - split_s - aging_s;
    let settling = wait_until_settled(&cluster, options.settle_timeout).await;

    let stations = stream::iter(0..station_count).map(|s| list_versions(&cluster, &workload, s));
    let versions =
        stations.buffered(options.peers as usize / PEERS_PER_REQUEST).try_collect().await?;
    let (map, _) = map.refresh(&cluster, Duration::ZERO).await;
    let snapshot = Snapshot::take(&cluster).await;
    let manifest = Manifest {
        cluster_directory: cluster.get_directory().ok().and_then(Path::file_name).map(Into::into),
        peer_count: options.peers,
        base_port: options.base_port,
        run_id: workload.run_id,
        window_start_ms: workload.window_start_ms,
        versions,
    };
    manifest.write(&options.directory)?;
    Ok(PrepareReport {
        split_s,
        aging_s,
        load_s,
        total_s: clock.now().as_secs_f64(),
        replaced_peer_count,
        settling,
        placement: map.measure_placement(&snapshot),
        disk_bytes: snapshot.sum_field(|status| status.disk_bytes),
    })
}

/// Writes a placeholder for each of `readings`, in stages that double the number of keys.
///
/// Every stage is a uniform sample, so the peers take their final positions early. The slots spread
/// between the stages, so the first 14 holders never hold most of the ranges.
async fn create_ranges(
    cluster: &Arc<Cluster>,
    workload: &Workload,
    mut readings: Vec<Reading>,
    random: &mut StdRng,
) -> Result<()> {
    readings.shuffle(random);
    let mut written_count = 0;
    while written_count < readings.len() {
        let end = readings.len().min((2 * written_count).max(32 * RANGE_VALUE_COUNT));
        let stage = &mut readings[written_count..end];
        stage.sort_unstable_by_key(|reading| (reading.station, reading.index));
        write_readings(cluster, workload, stage, |_, _| Bytes::from_static(b"0")).await?;
        written_count = end;
        let check_spread = || async {
            tokio::time::sleep(POLL_INTERVAL).await;
            let snapshot = Snapshot::take(cluster).await;
            let slot_count = snapshot.list_statuses().map(|s| s.range_count).max().unwrap_or(0);
            let health = snapshot.summarize_health();
            let state = format!("{health}, at most {slot_count} slots");
            let is_spread = slot_count <= MAX_STAGE_SLOT_COUNT && is_quiet(&health);
            if is_spread { Ok(state) } else { Err(state) }
        };
        let (Ok(state) | Err(state)) = retry_until_timeout(STAGE_TIMEOUT, check_spread).await;
        log_progress(format_args!("{written_count} keys: {state}"));
    }
    Ok(())
}

/// Writes `readings` in batches, and repeats each batch until all of it is acknowledged.
async fn write_readings(
    cluster: &Arc<Cluster>,
    workload: &Workload,
    readings: &[Reading],
    generate_value: fn(&Workload, Reading) -> Bytes,
) -> Result<()> {
    let write_batch = |batch: &[Reading]| {
        let (cluster, workload, batch) = (cluster.clone(), workload.clone(), batch.to_vec());
        let task = tokio::spawn(async move {
            let build_write = |&r| (workload.generate_key(r), generate_value(&workload, r));
            let writes: Vec<(String, Bytes)> = batch.iter().map(build_write).collect();
            let attempt = || async {
                let replies = cluster.choose_peer(None).client.put_batch(writes.clone()).await?;
                replies.into_iter().try_for_each(|reply| reply.map(drop))
            };
            let result: Result<(), String> = retry_until_timeout(STEP_TIMEOUT, attempt).await;
            result.map_err(|error| anyhow!("cannot write the batch of {}: {error}", writes[0].0))
        });
        async { task.await? }
    };
    // Consecutive batches would all load the holders of the same few ranges.
    let mut batches: Vec<&[Reading]> = readings.chunks(BATCH_READING_COUNT).collect();
    batches.shuffle(&mut rand::rng());
    let concurrency = workload.station_count as usize / PEERS_PER_REQUEST;
    stream::iter(batches).map(write_batch).buffer_unordered(concurrency).try_collect().await
}

/// Returns the version of each reading of `station`, and fails if a placeholder remains.
async fn list_versions(
    cluster: &Cluster,
    workload: &Workload,
    station: u32,
) -> Result<Vec<String>> {
    let prefix = workload.build_full_scan(station).start;
    let parameters = ScanParameters { keys_only: true, ..ScanParameters::from_prefix(prefix) };
    let scan_keys = || async {
        let scan = cluster.choose_peer(None).client.scan(&parameters).await?;
        let (mut records, summary) = scan.collect_records().await?;
        ensure!(summary.complete, "scan is incomplete: {:?}", summary.missing);
        records.retain(|record| record.size as usize == workload.profile.get_value_bytes());
        Ok(records.into_iter().map(|record| record.version).collect::<Vec<_>>())
    };
    let versions = retry_until_timeout(STEP_TIMEOUT, scan_keys).await?;
    ensure!(
        versions.len() == STATION_READING_COUNT as usize,
        "station {station} has {} readings, expected {STATION_READING_COUNT}",
        versions.len()
    );
    Ok(versions)
}
