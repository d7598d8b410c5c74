//! Loads a cluster through every peer at once until it refuses writes, kills peers, and reads every
//! acknowledged value.

use std::{
    collections::BTreeMap,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use dorado_client::{BatchWrite, Client};
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde::Serialize;
use tokio::time::sleep;

use crate::{
    clock::{parse_duration, retry_until_timeout},
    cluster::{Cluster, ClusterOptions},
    faults::churn::parse_fraction,
    log_progress,
    report::{Report, Verdict},
    workload::{Profile, Reading, Workload},
};

const BATCH_READING_COUNT: u32 = 4;
/// The cluster counts as full once it has acknowledged no write for this long.
const REFUSAL_DURATION: Duration = Duration::from_secs(30);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The storm of the storm lab.
const STORM_FRACTION: f64 = 0.15;
const STORM_DURATION: Duration = Duration::from_secs(60);
const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// The pause before the values that could not be read are read again, in which repair can end.
const SECOND_READ_DELAY: Duration = Duration::from_secs(60);
const SECOND_READ_CONCURRENCY: usize = 8;
const MIN_SPARED_FRACTION: f64 = 0.99;
const MIN_VALUE_FRACTION: f64 = 0.22;

/// The flags of `fill`.
#[derive(Clone, Debug, clap::Args)]
pub struct FillOptions {
    /// Each peer's storage limit, in MB. Ranges split at a tenth of it
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u64).range(1..1_000_000))]
    storage_limit_mb: u64,
    /// Each peer's uplink
    #[arg(long, default_value = "5700kbit", value_name = "RATE")]
    upload_limit: String,
    /// Each peer's downlink
    #[arg(long, default_value = "28600kbit", value_name = "RATE")]
    download_limit: String,
    /// Start the storm this long after the start of the load, instead of after its end
    #[arg(long, value_parser = parse_duration)]
    storm_after: Option<Duration>,
    /// Share of the peers that then leave one by one, without replacement
    #[arg(long, default_value_t = 0.4, value_parser = parse_fraction)]
    departure_fraction: f64,
    /// Time between two of those departures
    #[arg(long, default_value = "25s", value_parser = parse_duration)]
    departure_interval: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl FillOptions {
    /// Returns the options of the cluster, with its limits.
    pub fn build_cluster_options(&self) -> ClusterOptions {
        let flags = [
            format!("--storage-limit={}MB", self.storage_limit_mb),
            format!("--range-size={}KB", self.storage_limit_mb * 100),
            format!("--upload-limit={}", self.upload_limit),
            format!("--download-limit={}", self.download_limit),
        ];
        let node_flags = [&flags[..], &self.cluster.node_flags].concat();
        ClusterOptions { node_flags, ..self.cluster.clone() }
    }
}

/// The result of `fill`.
#[derive(Default, Serialize)]
pub struct FillReport {
    acknowledged_count: usize,
    /// The time until the last acknowledgement.
    load_seconds: f64,
    /// The bytes of the values, as a part of the storage limits.
    value_fraction: f64,
    /// The part of the fragment bytes that a spare had confirmed when the load ended.
    spared_fraction: f64,
    /// The values that no get returned within `READ_TIMEOUT` at first, but one did at the end.
    delayed_count: usize,
    /// The last error for each key that the second read did not return either.
    unreadable_keys: BTreeMap<String, String>,
    unreadable_count: usize,
    wrong_count: usize,
    /// How often each error refused a write, and how often each ended the reading of a value.
    write_errors: ErrorCounts,
    read_errors: ErrorCounts,
}

/// The number of errors with each message. Each number in a message is replaced by `#`.
#[derive(Default, Serialize)]
struct ErrorCounts(BTreeMap<String, usize>);

impl ErrorCounts {
    fn record_error(&mut self, message: &str) {
        let mut characters =
            Vec::from_iter(message.chars().map(|c| if c.is_ascii_digit() { '#' } else { c }));
        characters.dedup_by(|next, previous| (*previous, *next) == ('#', '#'));
        *self.0.entry(String::from_iter(characters)).or_default() += 1;
    }
}

impl fmt::Display for ErrorCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(message, count)| write!(formatter, "\n{count:>8}: {message}"))
    }
}

impl fmt::Display for FillReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{} values acknowledged in {:.0} s, {:.1}% of the storage limits\n\
             {:.1}% of the bytes had a spare\n{} values are unreadable, {} absent or wrong, and {} were \
             read only at the second attempt\nErrors of writes:{}\nErrors of reads:{}",
            self.acknowledged_count,
            self.load_seconds,
            100.0 * self.value_fraction,
            100.0 * self.spared_fraction,
            self.unreadable_count,
            self.wrong_count,
            self.delayed_count,
            self.write_errors,
            self.read_errors
        )
    }
}

impl Report for FillReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_zero(self.unreadable_count, "values are unreadable");
        verdict.require_zero(self.delayed_count, "values were read only at the second attempt");
        verdict.require_zero(self.wrong_count, "values are absent or wrong");
        verdict.require(self.value_fraction >= MIN_VALUE_FRACTION, "the load stopped early");
        verdict.require(self.spared_fraction >= MIN_SPARED_FRACTION, "too few bytes had a spare");
    }
}

fn format_error<T>(result: Result<T, impl fmt::Display>) -> Option<String> {
    result.err().map(|error| error.to_string())
}

/// Appends to `station` until it is cancelled. Even stations send batches, and odd ones concurrent puts.
async fn load_station(
    cluster: &Cluster,
    workload: &Workload,
    station: u32,
    acknowledged: &Mutex<Vec<Reading>>,
    errors: &Mutex<ErrorCounts>,
) {
    for first_index in (0..).step_by(BATCH_READING_COUNT as usize) {
        let indexes = first_index..first_index + BATCH_READING_COUNT;
        let mut pending: Vec<_> = indexes.map(|index| Reading { station, index }).collect();
        while !pending.is_empty() {
            let create_write = |reading: &Reading| BatchWrite {
                key: workload.generate_key(*reading),
                value: Some(workload.generate_value(*reading)),
            };
            let writes: Vec<_> = pending.iter().map(create_write).collect();
            let client = &cluster.find_station_peer(station).client;
            let outcomes: Vec<Option<String>> = if station.is_multiple_of(2) {
                match client.write_batch(&writes).await {
                    Ok(results) => results.into_iter().map(format_error).collect(),
                    Err(error) => vec![Some(error.to_string()); writes.len()],
                }
            } else {
                let put_value = async |BatchWrite { key, value }| {
                    format_error(client.put(&key, value.unwrap_or_default()).await)
                };
                join_all(writes.into_iter().map(put_value)).await
            };
            outcomes.iter().flatten().for_each(|error| errors.lock().record_error(error));
            let mut outcomes = outcomes.into_iter();
            let is_acknowledged = |_: &mut Reading| outcomes.next() == Some(None);
            acknowledged.lock().extend(pending.extract_if(.., is_acknowledged));
            if !pending.is_empty() {
                sleep(Duration::from_millis(250)).await;
            }
        }
    }
}

/// Returns once the cluster has refused all writes for `REFUSAL_DURATION`.
async fn watch_load(cluster: &Cluster, acknowledged: &Mutex<Vec<Reading>>) -> FillReport {
    let (start_time, mut report) = (Instant::now(), FillReport::default());
    while start_time.elapsed().as_secs_f64() < report.load_seconds + REFUSAL_DURATION.as_secs_f64()
    {
        sleep(SAMPLE_INTERVAL).await;
        let statuses = join_all(cluster.list_clients().iter().map(Client::get_status)).await;
        let statuses: Vec<_> = statuses.into_iter().flatten().collect();
        let stored_bytes: u64 = statuses.iter().map(|status| status.stored_bytes).sum();
        let spared_bytes: u64 = statuses.iter().map(|status| status.spared_bytes).sum();
        report.spared_fraction = spared_bytes as f64 / stored_bytes.max(1) as f64;
        let acknowledged_count = acknowledged.lock().len();
        if acknowledged_count > report.acknowledged_count {
            report.acknowledged_count = acknowledged_count;
            report.load_seconds = start_time.elapsed().as_secs_f64();
        }
        log_progress(format_args!(
            "{acknowledged_count} values on {} holders, {:.1}% with a spare, largest backlog {} B",
            statuses.iter().filter(|status| status.stored_bytes > 0).count(),
            100.0 * report.spared_fraction,
            statuses.iter().map(|status| status.spare_backlog_bytes).max().unwrap_or(0),
        ));
    }
    report
}

/// Returns the indexes of a random `fraction` of the live peers.
fn choose_victims(cluster: &Cluster, fraction: f64, seed: u64) -> Vec<usize> {
    let mut indexes: Vec<_> =
        cluster.list_live_peers().iter().map(|peer| peer.entry.index).collect();
    indexes.shuffle(&mut StdRng::seed_from_u64(seed));
    indexes.truncate((indexes.len() as f64 * fraction).round() as usize);
    indexes
}

/// Kills peers, and starts a fresh one for each.
async fn run_storm(cluster: &Cluster, seed: u64) -> Result<()> {
    let victims = choose_victims(cluster, STORM_FRACTION, seed);
    log_progress(format_args!("storm of {} departures", victims.len()));
    for &index in &victims {
        cluster.kill_peer(index).await?;
        tokio::join!(cluster.add_peer(), sleep(STORM_DURATION / victims.len() as u32)).0?;
    }
    Ok(())
}

/// Runs `fill`.
pub async fn run_fill(options: &FillOptions, cluster: Arc<Cluster>) -> Result<FillReport> {
    cluster.start().await?;
    let (peer_count, seed) = (cluster.list_live_peers().len(), options.cluster.seed);
    let workload = Workload::new(Profile::Large, peer_count as u32);
    let (acknowledged, write_errors) = (Mutex::default(), Mutex::default());
    let run_load = async {
        let load =
            |station| load_station(&cluster, &workload, station, &acknowledged, &write_errors);
        tokio::select! {
            _ = join_all((0..workload.station_count).map(load)) => unreachable!("a load never ends"),
            report = watch_load(&cluster, &acknowledged) => Ok(report),
        }
    };
    let mut report = if let Some(delay) = options.storm_after {
        let storm = async {
            sleep(delay).await;
            run_storm(&cluster, seed).await
        };
        tokio::try_join!(run_load, storm)?.0
    } else {
        let report = run_load.await?;
        run_storm(&cluster, seed).await?;
        report
    };
    for index in choose_victims(&cluster, options.departure_fraction, seed) {
        sleep(options.departure_interval).await;
        log_progress(format_args!("peer {index} departs"));
        cluster.kill_peer(index).await?;
    }
    let readings = std::mem::take(&mut *acknowledged.lock());
    let value_mb = (readings.len() * workload.profile.get_value_bytes()) as f64 / 1e6;
    report.value_fraction = value_mb / (peer_count as u64 * options.storage_limit_mb) as f64;
    report.write_errors = write_errors.into_inner();
    let mut failures = read_values(&cluster, &workload, readings, peer_count, &mut report).await;
    let failure_count = failures.len();
    if failure_count > 0 {
        sleep(SECOND_READ_DELAY).await;
        let readings = failures.into_iter().map(|(reading, _)| reading).collect();
        failures =
            read_values(&cluster, &workload, readings, SECOND_READ_CONCURRENCY, &mut report).await;
    }
    report.unreadable_count = failures.len();
    report.delayed_count = failure_count - failures.len();
    let name_failure = |(reading, error)| (workload.generate_key(reading).to_string(), error);
    report.unreadable_keys = failures.into_iter().map(name_failure).collect();
    Ok(report)
}

/// Gets `readings`, and adds the errors and the wrong values to `report`. Returns each reading that no get
/// has answered within `READ_TIMEOUT`, with its last error.
async fn read_values(
    cluster: &Cluster,
    workload: &Workload,
    readings: Vec<Reading>,
    concurrency: usize,
    report: &mut FillReport,
) -> Vec<(Reading, String)> {
    log_progress(format_args!("reading {} values", readings.len()));
    let read_value = async |reading| {
        let key = workload.generate_key(reading);
        let get_value = || async { cluster.choose_peer(None).client.get(&key).await };
        (reading, retry_until_timeout(READ_TIMEOUT, get_value).await)
    };
    let mut outcomes = stream::iter(readings).map(read_value).buffer_unordered(concurrency);
    let mut failures = Vec::new();
    while let Some((reading, result)) = outcomes.next().await {
        match result.map_err(|error| error.to_string()) {
            Ok(Some(record)) if workload.is_value_of(reading, &record.value) => {}
            Ok(_) => report.wrong_count += 1,
            Err(error) => {
                report.read_errors.record_error(&error);
                failures.push((reading, error));
            }
        }
    }
    failures
}
