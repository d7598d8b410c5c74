//! What each peer's link carried during the load, and how long packets waited in its routers.

use std::{
    collections::{BTreeMap, HashMap},
    fmt,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use dorado_client::Status;
use serde::Serialize;

use crate::{
    clock::Clock,
    cluster::{
        Cluster,
        monitor::Snapshot,
        testbed::{Home, QueueCounters, Queues},
    },
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The peers with the busiest uplinks that the text report lists.
const BUSIEST_PEER_COUNT: usize = 6;
/// The kinds of request with the most bytes that it lists.
const LARGEST_REQUEST_COUNT: usize = 10;

/// The use of one direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
struct DirectionUse {
    utilization_percent: f64,
    mean_queue_ms: f64,
    /// The share of the packets for which the queue had no room.
    drop_percent: f64,
}

impl DirectionUse {
    /// `samples` span `duration_s`, and are not empty.
    fn measure(samples: &[QueueCounters], rate_mbit: u32, duration_s: f64) -> DirectionUse {
        let (first, last) = (samples[0], samples[samples.len() - 1]);
        let bytes_per_second = f64::from(rate_mbit) * 1e6 / 8.0;
        let queued_bytes: u64 = samples.iter().map(|sample| sample.queued_bytes).sum();
        let dropped_count = last.dropped_packet_count - first.dropped_packet_count;
        let packet_count = last.sent_packet_count - first.sent_packet_count + dropped_count;
        DirectionUse {
            utilization_percent: 100.0 * (last.sent_bytes - first.sent_bytes) as f64
                / (bytes_per_second * duration_s),
            mean_queue_ms: 1e3 * queued_bytes as f64 / samples.len() as f64 / bytes_per_second,
            drop_percent: 100.0 * dropped_count as f64 / packet_count.max(1) as f64,
        }
    }
}

/// What a peer sent, in Mbit/s.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct SentRates {
    /// The foreground class without `write`. It includes Sync.
    scan: f64,
    write: f64,
    spare: f64,
    repair: f64,
    /// The rebalance class without `spare`.
    moves: f64,
    control: f64,
    relayed: f64,
}

impl SentRates {
    fn measure(first: &Status, last: &Status, duration_s: f64) -> SentRates {
        let measure_rate = |get_bytes: &dyn Fn(&Status) -> u64| {
            get_bytes(last).saturating_sub(get_bytes(first)) as f64 * 8e-6 / duration_s
        };
        let measure_request = |name: &str| {
            measure_rate(&|status| status.request_sent_bytes.get(name).copied().unwrap_or(0))
        };
        let write = measure_request("StoreFragments") + measure_request("CommitEntries");
        let spare = measure_request("UpdateSpare");
        SentRates {
            scan: (measure_rate(&|status| status.foreground_sent_bytes) - write).max(0.0),
            write,
            spare,
            repair: measure_rate(&|status| status.repair_sent_bytes),
            moves: (measure_rate(&|status| status.rebalance_sent_bytes) - spare).max(0.0),
            control: measure_rate(&|status| status.control_sent_bytes),
            relayed: measure_rate(&|status| status.forwarded_bytes),
        }
    }
}

/// The figures of one peer that was live throughout the load.
#[derive(Clone, Debug, Serialize)]
struct PeerLink {
    index: usize,
    /// Its upload rate and its router.
    class: String,
    upload: DirectionUse,
    download: DirectionUse,
    sent_mbit: SentRates,
    /// These four are read at the end.
    measured_upload_mbit: f64,
    slot_count: u64,
    spare_count: u64,
    relay_client_count: u64,
}

/// The title of a column of the text report, its decimal places and its value.
type Column = (&'static str, usize, fn(&PeerLink) -> f64);

const COLUMNS: [Column; 17] = [
    ("uplink", 1, |peer| peer.measured_upload_mbit),
    ("up %", 0, |peer| peer.upload.utilization_percent),
    ("queue", 0, |peer| peer.upload.mean_queue_ms),
    ("drop %", 1, |peer| peer.upload.drop_percent),
    ("down %", 0, |peer| peer.download.utilization_percent),
    ("queue", 0, |peer| peer.download.mean_queue_ms),
    ("drop %", 1, |peer| peer.download.drop_percent),
    ("scan", 2, |peer| peer.sent_mbit.scan),
    ("write", 2, |peer| peer.sent_mbit.write),
    ("spare", 2, |peer| peer.sent_mbit.spare),
    ("repair", 2, |peer| peer.sent_mbit.repair),
    ("moves", 2, |peer| peer.sent_mbit.moves),
    ("control", 2, |peer| peer.sent_mbit.control),
    ("relayed", 2, |peer| peer.sent_mbit.relayed),
    ("slots", 1, |peer| peer.slot_count as f64),
    ("spares", 1, |peer| peer.spare_count as f64),
    ("clients", 1, |peer| peer.relay_client_count as f64),
];

/// The links of a cluster. It is empty unless they are shaped.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LinkReport {
    peers: Vec<PeerLink>,
    /// The bytes of requests and of their responses, by kind of request.
    request_sent_bytes: BTreeMap<String, u64>,
}

/// Returns the upload and the download queue of each of `homes`.
fn read_queues(homes: &[(usize, Arc<Home>)]) -> Result<Vec<[QueueCounters; 2]>> {
    let internet = Queues::read(None)?;
    let read_home = |(_, home): &(usize, Arc<Home>)| {
        Ok([home.read_upload_queue()?, internet.get_counters(&home.get_port_name())?])
    };
    homes.iter().map(read_home).collect()
}

/// Samples the links of the live peers of `cluster` for `duration` from now.
pub async fn record_links(cluster: &Cluster, duration: Duration) -> Result<LinkReport> {
    let Ok(testbed) = cluster.get_testbed() else { return Ok(LinkReport::default()) };
    let indexes = cluster.list_live_peers().into_iter().map(|peer| peer.entry.index);
    let homes = indexes.map(|index| (index, testbed.get_home(index)));
    let homes: Arc<[_]> = homes.filter(|(_, home)| home.kind.link.is_some()).collect();
    if homes.is_empty() {
        return Ok(LinkReport::default());
    }
    let (clock, first_snapshot) = (Clock::start(), Snapshot::take(cluster).await);
    let mut samples = Vec::new();
    let duration_s = loop {
        let (homes, time) = (homes.clone(), clock.now());
        samples.push(tokio::task::spawn_blocking(move || read_queues(&homes)).await??);
        if time >= duration {
            break time.as_secs_f64();
        }
        clock.sleep_until(duration.min(time + SAMPLE_INTERVAL)).await;
    };
    let last_snapshot = Snapshot::take(cluster).await;
    let status_duration_s = clock.now().as_secs_f64();
    let first_statuses: HashMap<_, _> = first_snapshot.list_indexed_statuses().collect();
    let last_statuses: HashMap<_, _> = last_snapshot.list_indexed_statuses().collect();
    let mut report = LinkReport::default();
    for (column, (index, home)) in homes.iter().enumerate() {
        let statuses = first_statuses.get(index).zip(last_statuses.get(index));
        let (Some((first, last)), Some(link)) = (statuses, home.kind.link) else { continue };
        let measure_direction = |direction: usize, rate_mbit| {
            let samples = Vec::from_iter(samples.iter().map(|sample| sample[column][direction]));
            DirectionUse::measure(&samples, rate_mbit, duration_s)
        };
        report.peers.push(PeerLink {
            index: *index,
            class: home.kind.to_string(),
            upload: measure_direction(0, link.upload_mbit),
            download: measure_direction(1, link.download_mbit),
            sent_mbit: SentRates::measure(first, last, status_duration_s),
            measured_upload_mbit: last.uplink_bytes_per_second as f64 * 8e-6,
            slot_count: last.range_count,
            spare_count: last.spare_count,
            relay_client_count: last.relay_client_count,
        });
        for (name, byte_count) in &last.request_sent_bytes {
            let first_bytes = first.request_sent_bytes.get(name).copied().unwrap_or(0);
            *report.request_sent_bytes.entry(name.clone()).or_default() +=
                byte_count.saturating_sub(first_bytes);
        }
    }
    Ok(report)
}

/// Writes the means of `peers`.
fn write_row(output: &mut fmt::Formatter<'_>, name: &str, peers: &[&PeerLink]) -> fmt::Result {
    write!(output, "{name:<26}")?;
    for (_, decimal_count, get_value) in COLUMNS {
        let mean = peers.iter().map(|peer| get_value(peer)).sum::<f64>() / peers.len() as f64;
        write!(output, "{mean:>8.decimal_count$}")?;
    }
    writeln!(output)
}

impl fmt::Display for LinkReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.peers.is_empty() {
            return Ok(());
        }
        write!(output, "\n{:<26}", "links (ms, Mbit/s sent)")?;
        COLUMNS.iter().try_for_each(|(title, ..)| write!(output, "{title:>8}"))?;
        writeln!(output)?;
        let mut peers = Vec::from_iter(&self.peers);
        peers.sort_by_key(|peer| &peer.class);
        for class in peers.chunk_by(|first, second| first.class == second.class) {
            write_row(output, &format!("{}, {} peers", class[0].class, class.len()), class)?;
        }
        write_row(output, "all", &peers)?;
        peers.sort_by(|first, second| {
            second.upload.utilization_percent.total_cmp(&first.upload.utilization_percent)
        });
        for peer in peers.into_iter().take(BUSIEST_PEER_COUNT) {
            write_row(output, &format!("{}, peer {}", peer.class, peer.index), &[peer])?;
        }
        let mut requests = Vec::from_iter(&self.request_sent_bytes);
        requests.sort_by_key(|(_, byte_count)| std::cmp::Reverse(**byte_count));
        let format_request =
            |(name, byte_count): &(_, &u64)| format!("{name} {:.1}", **byte_count as f64 / 1e6);
        let requests = requests.iter().take(LARGEST_REQUEST_COUNT).map(format_request);
        writeln!(output, "MB by request: {}", Vec::from_iter(requests).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direction_is_measured_against_its_rate() {
        let build_sample = |sent_bytes, packet_count, dropped_packet_count, queued_bytes| {
            let sent_packet_count = packet_count;
            QueueCounters { sent_bytes, sent_packet_count, dropped_packet_count, queued_bytes }
        };
        let samples = [build_sample(7, 10, 1, 0), build_sample(500_007, 100, 11, 100_000)];
        let expected =
            DirectionUse { utilization_percent: 25.0, mean_queue_ms: 50.0, drop_percent: 10.0 };
        assert_eq!(DirectionUse::measure(&samples, 8, 2.0), expected);
    }
}
