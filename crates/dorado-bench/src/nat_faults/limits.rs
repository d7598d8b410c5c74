//! Measures a saturated peer's traffic at its home's link, with every header, against its limits.

use std::{fmt, time::Duration};

use anyhow::{Context, Result};
use dorado_client::ScanParameters;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::{
    clock::Clock,
    cluster::{Cluster, Peer},
};

/// The upload and the download limit, in bit/s.
const LIMITS: [u64; 2] = [4_000_000, 8_000_000];
const MAX_CONNECTION_COUNT: u64 = 32;
const TOLERANCE: f64 = 0.05;
const VALUE_BYTES: usize = 100_000;
const VALUE_COUNT: usize = 40;
/// A rate is the highest over any period of at least this length, for upload and for download.
/// Over a shorter one, senders can exceed the download limit with the credit that they hold.
const WINDOWS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(8)];
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub fn format_flags() -> [String; 3] {
    [
        format!("--upload-limit={}kbit", LIMITS[0] / 1000),
        format!("--download-limit={}kbit", LIMITS[1] / 1000),
        format!("--max-connections={MAX_CONNECTION_COUNT}"),
    ]
}

/// The peaks of one peer while it writes and scans.
#[derive(Serialize)]
pub struct LimitUse {
    router: String,
    /// The upload and the download rate, as shares of their limits.
    shares: [f64; 2],
    connection_count: u64,
}

impl LimitUse {
    pub fn is_excessive(&self) -> bool {
        self.shares.iter().any(|share| *share > 1.0 + TOLERANCE)
            || self.connection_count > MAX_CONNECTION_COUNT
    }
}

impl fmt::Display for LimitUse {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [upload, download] = self.shares.map(|share| 100.0 * share);
        write!(
            output,
            "router {}: peaks of {upload:.1}% of the upload limit, {download:.1}% of the download \
             limit and {} of {MAX_CONNECTION_COUNT} connections",
            self.router, self.connection_count
        )
    }
}

/// Returns the IP bytes that the internet has received from and sent to an interface.
fn read_link_bytes(interface: &str) -> Result<[u64; 2]> {
    const ETHERNET_HEADER_BYTES: u64 = 14;
    let table = std::fs::read_to_string("/proc/self/net/dev")?;
    let prefix = format!("{interface}:");
    let row = table.lines().find_map(|line| line.trim_start().strip_prefix(&prefix));
    let fields = row.with_context(|| format!("no interface {interface}"))?.split_whitespace();
    let fields: Vec<u64> = fields.map(str::parse).collect::<Result<_, _>>()?;
    Ok([0, 8].map(|index| fields[index] - ETHERNET_HEADER_BYTES * fields[index + 1]))
}

async fn write_values(peer: &Peer) -> Result<()> {
    let put_value = async |index| {
        let value: Vec<u8> = rand::random_iter().take(VALUE_BYTES).collect();
        peer.client.put(&format!("load/{}/{index}", peer.entry.index), value).await.map(drop)
    };
    Ok(stream::iter(0..VALUE_COUNT).map(put_value).buffer_unordered(3).try_collect().await?)
}

/// Saturates in turn a peer with a public address, one behind a cone and one behind a symmetric NAT.
/// The first is also a relay of the others' traffic.
pub async fn measure_limit_uses(cluster: &Cluster) -> Result<Vec<LimitUse>> {
    let peers = &cluster.list_live_peers()[..3];
    let testbed = cluster.get_testbed()?;
    let homes: Vec<_> = peers.iter().map(|peer| testbed.get_home(peer.entry.index)).collect();
    let run_load = async {
        for peer in peers {
            write_values(peer).await?;
        }
        for peer in peers {
            let scan = peer.client.scan(&ScanParameters::from_prefix("load/")).await?;
            let (records, summary) = scan.collect_records().await?;
            anyhow::ensure!(
                summary.complete && records.len() == peers.len() * VALUE_COUNT,
                "the scan through peer {} is incomplete: {summary:?}",
                peer.entry.index
            );
        }
        Ok(())
    };
    let mut samples = vec![Vec::new(); peers.len()];
    let clock = Clock::start();
    let record_samples = async {
        loop {
            for ((peer, home), samples) in peers.iter().zip(&homes).zip(&mut samples) {
                let socket_count = peer.client.get_status().await?.socket_count;
                // The two times bound the moment of the reading, however slow the machine is.
                let (start, bytes) = (clock.now(), read_link_bytes(&home.get_port_name())?);
                samples.push((start..clock.now(), bytes, socket_count));
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    };
    tokio::select! {
        result = run_load => result?,
        result = record_samples => return result,
    }
    let limit_uses = homes.iter().zip(samples).map(|(home, samples)| {
        let find_peak = |direction: usize| {
            let rates = samples.iter().filter_map(|(first_time, first_bytes, _)| {
                let (time, bytes, _) = samples
                    .iter()
                    .find(|(time, ..)| time.start >= first_time.end + WINDOWS[direction])?;
                let bits = 8.0 * (bytes[direction] - first_bytes[direction]) as f64;
                Some(bits / (time.end - first_time.start).as_secs_f64())
            });
            rates.fold(0.0, f64::max) / LIMITS[direction] as f64
        };
        LimitUse {
            router: format!("{:?}", home.kind.router).to_lowercase(),
            shares: [0, 1].map(find_peak),
            connection_count: samples.iter().map(|sample| sample.2).max().unwrap_or(0),
        }
    });
    Ok(limit_uses.collect())
}
