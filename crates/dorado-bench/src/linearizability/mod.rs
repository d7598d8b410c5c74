//! Concurrent puts, gets, deletes and scans on a few keys while peers are killed, paused and
//! partitioned. Linearizability is compositional, so each key is checked alone, and a scan counts as
//! one read of each key that it covers.

mod report;

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use dorado_client::{Client, ClientError};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

use self::report::{LinearizabilityReport, SafetyReport};
use crate::{
    checker::linearizability::{Access, TimedAccess},
    clock::{Clock, parse_duration, parse_positive_duration, retry_until_timeout},
    cluster::{
        Cluster, ClusterOptions,
        firewall::Firewall,
        monitor::{Snapshot, wait_until_settled},
    },
    driver::{Driver, ScanRequest, complete_request, is_reported_missing},
    faults::{injector::Injector, transient::TransientFaults},
    load::{generator::run_closed_loop, plan::RequestKind},
    log_progress,
    report::availability::{AvailabilityLog, OutageOptions},
    statistics::MessageGroups,
};

/// The clients move to new keys at this interval. The search is exponential in the open writes of a
/// key, and this bounds them. Several faults still fall in the life of one key.
const GENERATION_PERIOD: Duration = Duration::from_secs(5);
/// Keeps a client from filling the history while its requests fail at once.
const FAILURE_BACKOFF: Duration = Duration::from_millis(50);
/// The time from the start of the audit after which a failure is no longer retried.
const AUDIT_RETRY_PERIOD: Duration = Duration::from_secs(30);
const AUDIT_CONCURRENCY: usize = 16;
/// The id of a value that no put wrote, which no linearization can explain.
const CORRUPT_VALUE_ID: u64 = 0;

/// The flags of `linearizability`.
#[derive(Clone, Debug, clap::Args)]
pub struct LinearizabilityOptions {
    /// Duration of the load
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Number of clients, each with one request in flight
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=64))]
    clients: u32,
    /// Number of keys in use at one time
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=10))]
    keys: u32,
    /// Number of peers that are killed or paused at one time. Above 2, writes may be refused.
    /// No fault is injected into an attached cluster
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(..=8))]
    faults: u32,
    /// Also partition the peers. Requires root, nftables and a new network namespace
    #[arg(long, conflicts_with = "attach")]
    partitions: bool,
    /// Time without new faults after every 30 s of faults. Purges and merges need healthy ranges
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    quiet_period: Duration,
    #[command(flatten)]
    outages: OutageOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl LinearizabilityOptions {
    /// Returns the options of a cluster that supports the chosen faults.
    pub fn build_cluster_options(&self) -> ClusterOptions {
        ClusterOptions { assigns_group_ids: self.partitions, ..self.cluster.clone() }
    }
}

/// What the clients share.
struct Run {
    options: LinearizabilityOptions,
    cluster: Arc<Cluster>,
    clock: Clock,
    run_id: u32,
    histories: Mutex<BTreeMap<String, Vec<TimedAccess>>>,
    /// The random number generator of each client.
    generators: Vec<Mutex<StdRng>>,
    availability: Mutex<AvailabilityLog>,
    errors: Mutex<MessageGroups>,
}

/// Returns the value that has `id`: the id, then up to 2 KB that follow from it.
fn generate_value(id: u64) -> Bytes {
    let mut value = vec![0; 8 + (id % 2048) as usize];
    value[..8].copy_from_slice(&id.to_be_bytes());
    StdRng::seed_from_u64(id).fill_bytes(&mut value[8..]);
    value.into()
}

fn identify_value(value: &Bytes) -> u64 {
    let id = value.first_chunk().map(|prefix| u64::from_be_bytes(*prefix));
    id.filter(|&id| generate_value(id) == value).unwrap_or(CORRUPT_VALUE_ID)
}

impl Run {
    /// Sends the next request of client `client_index`, unless the load has ended.
    async fn send_request(self: Arc<Self>, client_index: usize) -> Option<()> {
        if self.clock.now() >= self.options.duration {
            return None;
        }
        let mut random = StdRng::from_rng(&mut *self.generators[client_index].lock());
        let generation = self.clock.now().as_millis() / GENERATION_PERIOD.as_millis();
        let prefix = format!("{:08x}-{generation:04}", self.run_id);
        let key = format!("{prefix}/{}", random.random_range(0..self.options.keys));
        let client = &self.cluster.choose_peer(None).client;
        let sent_at = self.clock.now();
        let (kind, result) = match random.random_range(0..12) {
            // Two writes in five are deletes, so that tombstones reach the purge's threshold.
            choice @ 0..5 => {
                let id = (choice < 3).then(|| random.random_range(1..=u64::MAX));
                (Some(RequestKind::Write), self.write_key(client, key, id).await)
            }
            5..9 => (None, self.read_key(client, key).await),
            _ => (Some(RequestKind::Scan), self.scan_keys(client, &prefix, random.random()).await),
        };
        if let Some(kind) = kind {
            let period = sent_at..self.clock.now();
            self.availability.lock().record_attempt(kind, period, result.is_ok());
        }
        if let Err(message) = result {
            self.errors.lock().record(&message);
            tokio::time::sleep(FAILURE_BACKOFF).await;
        }
        Some(())
    }

    async fn write_key(&self, client: &Client, key: String, id: Option<u64>) -> Result<(), String> {
        let called_at = self.clock.now();
        let mut may_take_effect = true;
        let result = complete_request(async {
            let result = match id {
                Some(id) => client.put(&key, generate_value(id)).await,
                None => client.delete(&key).await,
            };
            may_take_effect = result.as_ref().err().is_none_or(ClientError::may_take_effect);
            result
        })
        .await;
        if may_take_effect {
            self.record_access(
                key,
                Access::Write(id),
                &(called_at..self.clock.now()),
                result.is_ok(),
            );
        }
        result.map(drop)
    }

    async fn read_key(&self, client: &Client, key: String) -> Result<(), String> {
        let called_at = self.clock.now();
        let found = complete_request(client.get(&key)).await?;
        let period = called_at..self.clock.now();
        let access = Access::Read(found.map(|found| identify_value(&found.value)));
        self.record_access(key, access, &period, true);
        Ok(())
    }

    async fn scan_keys(&self, client: &Client, prefix: &str, reverse: bool) -> Result<(), String> {
        let (start, end) = (format!("{prefix}/"), format!("{prefix}0"));
        let called_at = self.clock.now();
        let reply = client.scan_range(&ScanRequest { start, end, limit: None, reverse }).await;
        let period = called_at..self.clock.now();
        for record in &reply.records {
            let access = Access::Read(Some(identify_value(&record.value)));
            self.record_access(record.key.clone(), access, &period, true);
        }
        for key in (0..self.options.keys).map(|index| format!("{prefix}/{index}")) {
            let is_covered = reply.summary.as_ref().is_ok_and(|s| !is_reported_missing(s, &key));
            if is_covered && reply.records.iter().all(|record| record.key != key) {
                self.record_access(key, Access::Read(None), &period, true);
            }
        }
        reply.describe_failure().map_or(Ok(()), Err)
    }

    fn record_access(
        &self,
        key: String,
        access: Access,
        period: &Range<Duration>,
        has_returned: bool,
    ) {
        let timed = TimedAccess::new(access, period, has_returned);
        self.histories.lock().entry(key).or_default().push(timed);
    }

    /// Reads every key with a get and with a scan, and then deletes it. The requests join the
    /// history, so the checker rejects a final value that lacks an acknowledged write.
    async fn audit_keys(&self) -> MessageGroups {
        let clock = Clock::start();
        let audit_key = |key: String| async move {
            let prefix = key.split_once('/').map_or("", |(prefix, _)| prefix);
            let send_requests = || async {
                let client = &self.cluster.choose_peer(None).client;
                self.read_key(client, key.clone()).await?;
                self.scan_keys(client, prefix, false).await?;
                self.write_key(client, key.clone(), None).await
            };
            retry_until_timeout(AUDIT_RETRY_PERIOD.saturating_sub(clock.now()), send_requests)
                .await
                .map_err(|message| format!("{key}: {message}"))
        };
        let keys: Vec<String> = self.histories.lock().keys().cloned().collect();
        let mut results = stream::iter(keys).map(audit_key).buffer_unordered(AUDIT_CONCURRENCY);
        let mut failures = MessageGroups::default();
        while let Some(result) = results.next().await {
            result.unwrap_or_else(|message| failures.record(&message));
        }
        failures
    }
}

/// Starts `cluster`, runs the clients and the faults, and checks the history.
pub async fn run_linearizability(
    options: &LinearizabilityOptions,
    cluster: Arc<Cluster>,
) -> Result<LinearizabilityReport> {
    let mut firewall = options.partitions.then(Firewall::claim_namespace).transpose()?;
    cluster.start().await?;
    let peers: Vec<_> = cluster.list_live_peers().iter().map(|peer| peer.entry.clone()).collect();
    if let Some(firewall) = &mut firewall {
        peers.iter().try_for_each(|peer| firewall.mark_connections(peer))?;
        // `cluster up` cannot give the peers their group ids.
        cluster.restart_all_peers().await?;
        wait_until_settled(&cluster, options.outages.recovery_timeout).await;
    }
    let mut random = StdRng::seed_from_u64(options.cluster.seed);
    let started_at = jiff::Timestamp::now();
    let run = Arc::new(Run {
        options: options.clone(),
        cluster: cluster.clone(),
        clock: Clock::start(),
        run_id: rand::random(),
        histories: Mutex::default(),
        generators: (0..options.clients).map(|_| StdRng::from_rng(&mut random).into()).collect(),
        availability: Mutex::default(),
        errors: Mutex::default(),
    });
    let transient_faults = TransientFaults {
        peer_count: peers.len(),
        down_peer_count: if cluster.is_local() { options.faults as usize } else { 0 },
        has_partitions: options.partitions,
        quiet_period: options.quiet_period,
        duration: options.duration,
    };
    let schedule = transient_faults.generate_schedule(&mut random);
    let mut injector = Injector::new(&cluster, run.clock);
    injector.firewall = firewall;
    log_progress(format_args!("running {} clients for {:?}", options.clients, options.duration));
    let client_run = run.clone();
    let (faults, _) = tokio::join!(
        injector.run_schedule(&schedule),
        run_closed_loop(options.clients as usize, move |i| client_run.clone().send_request(i)),
    );
    let availability = run.availability.lock().build_report(started_at);
    let recovery = wait_until_settled(&cluster, options.outages.recovery_timeout).await;
    let audit_start_us = run.clock.now().as_micros() as i64;
    let audit_failures = run.audit_keys().await;
    let unresponsive_peers = Snapshot::take(&cluster).await.unresponsive_peers;
    let histories = std::mem::take(&mut *run.histories.lock());
    log_progress(format_args!("checking the histories of {} keys", histories.len()));
    let check = tokio::task::spawn_blocking(move || {
        let mut safety = SafetyReport::default();
        for (key, history) in histories {
            safety.check_key(key, history, audit_start_us);
        }
        safety
    });
    let errors = run.errors.lock().clone();
    Ok(LinearizabilityReport {
        safety: check.await?,
        faults,
        availability,
        errors,
        recovery,
        audit_failures,
        unresponsive_peers,
    })
}
