//! Scans across hundreds of ranges and peers, while ranges split, merge and move and peers churn.
//!
//! The keys form segments. A burst of appends to one segment splits its range, and a later bulk
//! delete of as many keys empties ranges, which then merge. The number of live keys is steady.

mod layout;
mod report;

use std::{
    collections::{HashSet, VecDeque},
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::{
    layout::{Extent, Layout, LayoutChanges},
    report::LongScansReport,
};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, wait_until_settled},
    },
    driver::ScanRequest,
    faults::{churn::ChurnOptions, injector::Injector},
    load::generator::run_paced_loop,
    log_progress,
    session::named_keys::{Change, NamedKeySession},
    statistics::Latencies,
};

/// The peers' `--range-entries`.
const RANGE_ENTRY_COUNT: usize = 64;
/// The live keys of a segment between bursts. They fill about one range.
const SEGMENT_KEY_COUNT: usize = RANGE_ENTRY_COUNT * 3 / 4;
const BURST_KEY_COUNT: usize = RANGE_ENTRY_COUNT * 2;
const BURST_INTERVAL: Duration = Duration::from_secs(1);
/// The bursts between an append and its bulk delete, which leave time for the splits.
const DELETE_DELAY_BURST_COUNT: usize = 10;
const VALUE_BYTES: usize = 100;
/// The time by which slow scans may exceed `--duration`. The churn is drawn for that long.
const MAX_OVERRUN: Duration = Duration::from_secs(60 * 60);
const PRELOAD_CONCURRENCY: usize = 8;
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);

/// The flags of `long-scans`.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("peers", |argument| argument.default_value("260")))]
pub struct LongScansOptions {
    /// Number of scans. Every second one is in reverse
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    scans: u32,
    /// Maximum number of scans in flight
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// Time over which the scans are spread. The run takes longer if they are slow
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    duration: Duration,
    /// Number of consecutive ranges that each scan must cross
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    min_ranges: u16,
    /// Number of distinct peers that must hold those ranges
    #[arg(long, default_value_t = 200)]
    min_peers: u16,
    /// Kill a random peer and start a replacement at this interval
    #[arg(long, default_value = "5s", value_parser = parse_positive_duration)]
    churn_interval: Duration,
    /// Maximum wait for the cluster to settle after the preload
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    settle_timeout: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl LongScansOptions {
    /// Returns the options of a cluster with small ranges.
    pub fn build_cluster_options(&self) -> ClusterOptions {
        let mut options = self.cluster.clone();
        options.node_flags.push(format!("--range-entries={RANGE_ENTRY_COUNT}"));
        options
    }
}

#[derive(Default)]
struct Statistics {
    entry_peers: HashSet<usize>,
    extents: Vec<Extent>,
    changes: LayoutChanges,
}

/// What the scans and the background activities share.
struct Run {
    options: LongScansOptions,
    cluster: Arc<Cluster>,
    /// Precedes every key.
    prefix: String,
    segment_count: usize,
    session: Arc<NamedKeySession>,
    statistics: Mutex<Statistics>,
}

/// Returns the interval of the keys that start with `prefix` and a slash.
fn build_interval(prefix: &str) -> Range<String> {
    format!("{prefix}/")..format!("{prefix}0")
}

impl Run {
    fn format_segment(&self, segment: usize) -> String {
        format!("{}/{segment:05}", self.prefix)
    }

    /// Sends one batch, and does not retry it.
    async fn write_keys(&self, keys: Vec<String>, change: Change) {
        // The session has recorded the errors.
        self.session.write_batch(&self.cluster.choose_peer(None).client, &keys, change).await.ok();
    }

    /// Puts `key_count` keys in `segment`. They follow those of every lower `burst` number.
    async fn append_keys(&self, segment: usize, burst: usize, key_count: usize) {
        let prefix = self.format_segment(segment);
        let keys = (0..key_count).map(|index| format!("{prefix}/{burst:06}-{index:03}"));
        self.write_keys(keys.collect(), Change::Put { value_bytes: VALUE_BYTES }).await;
    }

    async fn append_and_delete_keys(&self) -> Result<Infallible> {
        let mut random = StdRng::seed_from_u64(self.options.cluster.seed);
        let (mut grown_segments, mut burst) = (VecDeque::new(), 0);
        loop {
            burst += 1;
            let segment = random.random_range(0..self.segment_count);
            grown_segments.push_back(segment);
            let is_delete_due = grown_segments.len() > DELETE_DELAY_BURST_COUNT;
            let old_segment = grown_segments.pop_front_if(|_| is_delete_due);
            let delete_oldest_keys = async {
                let Some(segment) = old_segment else { return };
                let interval = build_interval(&self.format_segment(segment));
                let mut keys = self.session.checker.list_live_keys(interval);
                keys.truncate(keys.len().saturating_sub(SEGMENT_KEY_COUNT));
                if !keys.is_empty() {
                    self.write_keys(keys, Change::Delete).await;
                }
            };
            tokio::join!(
                self.append_keys(segment, burst, BURST_KEY_COUNT),
                delete_oldest_keys,
                tokio::time::sleep(BURST_INTERVAL)
            );
        }
    }

    /// Locates all ranges, and records their extent.
    async fn survey_ranges(&self) -> Result<Layout> {
        let layout = Layout::locate_ranges(&self.cluster, &build_interval(&self.prefix)).await?;
        let extent = layout.measure_extent(|peer_id| self.cluster.is_dead(peer_id));
        self.statistics.lock().extents.push(extent);
        Ok(layout)
    }

    async fn count_changes(&self) -> Result<Infallible> {
        let mut previous = self.survey_ranges().await?;
        loop {
            tokio::time::sleep(SURVEY_INTERVAL).await;
            let layout = self.survey_ranges().await?;
            let is_dead = |peer_id: &str| self.cluster.is_dead(peer_id);
            self.statistics.lock().changes.add_difference(&previous, &layout, is_dead);
            previous = layout;
        }
    }

    /// Sends scan number `index`, and returns its latency if it is complete.
    async fn scan_all_keys(self: Arc<Self>, index: u32) -> Option<Duration> {
        if index.is_multiple_of(100) {
            log_progress(format_args!("scan {index} of {}", self.options.scans));
        }
        let Range { start, end } = build_interval(&self.prefix);
        let request = ScanRequest { start, end, limit: None, reverse: index % 2 == 1 };
        let peer = self.cluster.choose_peer(None);
        self.statistics.lock().entry_peers.insert(peer.entry.index);
        let log_failure = |message: &String| {
            log_progress(format_args!("scan through peer {}: {message}", peer.entry.index));
        };
        let scan = self.session.scan_keys(&peer.client, request).await.inspect_err(log_failure);
        scan.ok().map(|scan| scan.latency)
    }

    async fn send_scans(self: Arc<Self>) -> Latencies {
        let LongScansOptions { scans, duration, concurrency, .. } = self.options;
        let send = move |_, index| self.clone().scan_all_keys(index);
        let latencies =
            run_paced_loop(Clock::start(), concurrency.into(), duration / scans, 0..scans, send);
        latencies.await.into_iter().collect()
    }
}

/// Starts `cluster`, fills its ranges, and scans all of them repeatedly while they change.
pub async fn run_long_scans(
    options: &LongScansOptions,
    cluster: Arc<Cluster>,
) -> Result<LongScansReport> {
    let (peer_count, min_peers) = (options.cluster.peers, options.min_peers);
    ensure!(cluster.is_local(), "long-scans kills and adds peers, so it cannot use --attach");
    ensure!(
        peer_count > min_peers.into(),
        "--peers {peer_count} must exceed --min-peers {min_peers}"
    );
    cluster.start().await?;
    let run = Arc::new(Run {
        options: options.clone(),
        cluster: cluster.clone(),
        prefix: format!("{:08x}", rand::random::<u32>()),
        segment_count: usize::from(options.min_ranges) * 5 / 4,
        session: NamedKeySession::new(),
        statistics: Mutex::default(),
    });
    log_progress(format_args!("preloading {} segments", run.segment_count));
    let preload_segment = |segment| run.append_keys(segment, 0, SEGMENT_KEY_COUNT);
    stream::iter(0..run.segment_count)
        .for_each_concurrent(PRELOAD_CONCURRENCY, preload_segment)
        .await;
    wait_until_settled(&cluster, options.settle_timeout).await;

    run.survey_ranges().await?;
    let churn = ChurnOptions { churn_interval: Some(options.churn_interval), ..Default::default() };
    let churn_duration = options.duration + MAX_OVERRUN;
    let schedule = churn.generate_schedule(
        cluster.get_population(),
        0,
        churn_duration,
        options.cluster.seed,
    )?;
    let scan_clock = Clock::start();
    let injector = Injector::new(&cluster, scan_clock);
    // The other activities are cancelled with the last scan, so all that they count was concurrent.
    let latencies = tokio::select! {
        latencies = run.clone().send_scans() => latencies,
        Err(error) = run.append_and_delete_keys() => return Err(error),
        _ = injector.run_schedule(&schedule) => bail!("the scans have outlasted the churn"),
        Err(error) = run.count_changes() => return Err(error),
    };
    let duration_s = scan_clock.now().as_secs_f64();
    run.survey_ranges().await?;
    let unresponsive_peers = Snapshot::take(&cluster).await.unresponsive_peers;
    let statistics = std::mem::take(&mut *run.statistics.lock());
    let session = &run.session;
    Ok(LongScansReport {
        required_extent: Extent {
            range_count: options.min_ranges.into(),
            peer_count: min_peers.into(),
        },
        extents: statistics.extents,
        duration_s,
        scans: latencies.compute_percentiles(),
        entry_peer_count: statistics.entry_peers.len(),
        changes: statistics.changes,
        churn: injector.get_report(),
        obligations: session.checker.get_obligations(),
        violations: session.checker.get_violations(),
        scan_errors: session.scan_errors.lock().clone(),
        write_errors: session.write_errors.lock().clone(),
        unresponsive_peers,
    })
}
