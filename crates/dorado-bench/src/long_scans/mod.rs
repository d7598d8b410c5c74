//! Scans across hundreds of ranges and peers, while ranges split, merge and move and peers churn.
//!
//! The keys form segments. A burst of appends to one segment splits its range, and a later bulk
//! delete of as many keys empties ranges, which then merge. The number of live keys is steady.

mod checker;
mod layout;
mod report;

use std::{
    collections::{HashSet, VecDeque},
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use dorado_client::BatchWrite;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::{
    checker::{KeyChecker, generate_value},
    layout::{Extent, Layout, LayoutChanges},
    report::LongScansReport,
};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, wait_until_settled},
    },
    driver::{Driver, ScanRequest, complete_request},
    log_progress,
    statistics::{Latencies, MessageGroups},
};

/// The peers' `--range-entries`.
const RANGE_ENTRY_COUNT: usize = 64;
/// The live keys of a segment between bursts. They fill about one range.
const SEGMENT_KEY_COUNT: usize = RANGE_ENTRY_COUNT * 3 / 4;
const BURST_KEY_COUNT: usize = RANGE_ENTRY_COUNT * 2;
const BURST_INTERVAL: Duration = Duration::from_secs(1);
/// The bursts between an append and its bulk delete, which leave time for the splits.
const DELETE_DELAY_BURST_COUNT: usize = 10;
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
    latencies: Latencies,
    entry_peers: HashSet<usize>,
    extents: Vec<Extent>,
    changes: LayoutChanges,
    join_count: usize,
    scan_errors: MessageGroups,
    write_errors: MessageGroups,
}

/// What the scans and the background activities share.
struct Run {
    options: LongScansOptions,
    cluster: Arc<Cluster>,
    clock: Clock,
    /// Precedes every key.
    prefix: String,
    segment_count: usize,
    checker: Mutex<KeyChecker>,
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
    async fn write_keys(&self, keys: Vec<String>, is_delete: bool) {
        let build_write = |key: String| {
            self.checker.lock().record_attempt(&key, is_delete, self.clock.now());
            BatchWrite { value: (!is_delete).then(|| generate_value(&key)), key }
        };
        let writes: Vec<BatchWrite> = keys.into_iter().map(build_write).collect();
        let peer = self.cluster.choose_peer(None);
        let results = match complete_request(peer.client.write_batch(&writes)).await {
            Ok(results) => results,
            Err(message) => return self.statistics.lock().write_errors.record(&message),
        };
        let replied_at = self.clock.now();
        for (BatchWrite { key, .. }, result) in writes.iter().zip(results) {
            match result {
                Ok(_) => self.checker.lock().record_acknowledgement(key, is_delete, replied_at),
                Err(error) => self.statistics.lock().write_errors.record(&error.to_string()),
            }
        }
    }

    /// Puts `key_count` keys in `segment`. They follow those of every lower `burst` number.
    async fn append_keys(&self, segment: usize, burst: usize, key_count: usize) {
        let prefix = self.format_segment(segment);
        let keys = (0..key_count).map(|index| format!("{prefix}/{burst:06}-{index:03}"));
        self.write_keys(keys.collect(), false).await;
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
                let mut keys = self.checker.lock().list_live_keys(interval);
                keys.truncate(keys.len().saturating_sub(SEGMENT_KEY_COUNT));
                if !keys.is_empty() {
                    self.write_keys(keys, true).await;
                }
            };
            tokio::join!(
                self.append_keys(segment, burst, BURST_KEY_COUNT),
                delete_oldest_keys,
                tokio::time::sleep(BURST_INTERVAL)
            );
        }
    }

    async fn replace_peers(&self) -> Result<Infallible> {
        let mut ticks = tokio::time::interval(self.options.churn_interval);
        loop {
            ticks.tick().await;
            self.cluster.kill_random_peer()?;
            self.cluster.add_peer().await?;
            self.statistics.lock().join_count += 1;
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

    async fn scan_all_keys(self: Arc<Self>, reverse: bool) -> Result<()> {
        let Range { start, end } = build_interval(&self.prefix);
        let peer = self.cluster.choose_peer(None);
        let sent_at = self.clock.now();
        let reply = peer.client.scan_range(&ScanRequest { start, end, limit: None, reverse }).await;
        let period = sent_at..self.clock.now();
        let check = tokio::task::spawn_blocking(move || {
            self.checker.lock().check_scan(&reply, reverse, period.clone());
            let (failure, mut statistics) = (reply.describe_failure(), self.statistics.lock());
            statistics.latencies.record(failure.is_none().then(|| period.end - period.start));
            statistics.entry_peers.insert(peer.entry.index);
            if let Some(message) = failure {
                log_progress(format_args!("scan through peer {}: {message}", peer.entry.index));
                statistics.scan_errors.record(&message);
            }
        });
        Ok(check.await?)
    }

    async fn send_scans(self: &Arc<Self>) -> Result<()> {
        let (clock, LongScansOptions { scans, duration, concurrency, .. }) =
            (Clock::start(), &self.options);
        let send_scan = |index: u32| async move {
            clock.sleep_until(*duration / *scans * index).await;
            if index.is_multiple_of(100) {
                log_progress(format_args!("scan {index} of {scans}"));
            }
            tokio::spawn(self.clone().scan_all_keys(index % 2 == 1)).await?
        };
        stream::iter(0..*scans)
            .map(send_scan)
            .buffer_unordered((*concurrency).into())
            .try_collect()
            .await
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
        clock: Clock::start(),
        prefix: format!("{:08x}", rand::random::<u32>()),
        segment_count: usize::from(options.min_ranges) * 5 / 4,
        checker: Mutex::default(),
        statistics: Mutex::default(),
    });
    log_progress(format_args!("preloading {} segments", run.segment_count));
    let preload_segment = |segment| run.append_keys(segment, 0, SEGMENT_KEY_COUNT);
    stream::iter(0..run.segment_count)
        .for_each_concurrent(PRELOAD_CONCURRENCY, preload_segment)
        .await;
    wait_until_settled(&cluster, options.settle_timeout).await;

    run.survey_ranges().await?;
    let scan_clock = Clock::start();
    // The other activities are cancelled with the last scan, so all that they count was concurrent.
    tokio::select! {
        result = run.send_scans() => result?,
        Err(error) = run.append_and_delete_keys() => return Err(error),
        Err(error) = run.replace_peers() => return Err(error),
        Err(error) = run.count_changes() => return Err(error),
    }
    let duration_s = scan_clock.now().as_secs_f64();
    run.survey_ranges().await?;
    let unresponsive_peers = Snapshot::take(&cluster).await.unresponsive_peers;
    let statistics = std::mem::take(&mut *run.statistics.lock());
    let verdict = run.checker.lock().verdict.clone();
    Ok(LongScansReport {
        required_extent: Extent {
            range_count: options.min_ranges.into(),
            peer_count: min_peers.into(),
        },
        extents: statistics.extents,
        duration_s,
        scans: statistics.latencies.compute_percentiles(),
        entry_peer_count: statistics.entry_peers.len(),
        changes: statistics.changes,
        kill_count: cluster.count_kills(),
        join_count: statistics.join_count,
        verdict,
        scan_errors: statistics.scan_errors,
        write_errors: statistics.write_errors,
        unresponsive_peers,
    })
}
