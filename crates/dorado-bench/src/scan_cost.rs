//! The cost of one scan of 5,000 readings of 250 B on an otherwise idle cluster, beside etcd.
//!
//! Scans are sequential. Rounds alternate between the stores, so that drift affects both. Traffic is
//! the increase of every peer's sent bytes during Dorado's rounds, idle traffic included.

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use serde::Serialize;

use crate::{
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Settling, Snapshot, WorkMeter, wait_until_settled},
    },
    driver::{Driver, etcd::EtcdCluster},
    history::History,
    report::{Report, Verdict},
    session::Session,
    statistics::{
        Latencies, MessageGroups, Percentiles, write_message_sections, write_percentile_table,
    },
    workload::{Profile, Workload},
};

const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The flags of `scan-cost`.
#[derive(Clone, Debug, clap::Args)]
pub struct ScanCostOptions {
    /// Also measure a 5-member cluster of this etcd binary
    #[arg(long, value_name = "PATH")]
    etcd: Option<PathBuf>,
    /// Number of rounds. In each, both stores serve one scan for each Dorado peer
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// One store that holds the station, and its scans so far.
struct Subject<D> {
    drivers: Vec<D>,
    session: Arc<Session>,
    /// The first scan through each process, which may have to connect and to look up its route.
    first_scans: Latencies,
    later_scans: Latencies,
    scan_count: usize,
    payload_bytes: usize,
    errors: MessageGroups,
}

impl<D: Driver> Subject<D> {
    async fn load_station(drivers: Vec<D>, workload: Workload) -> Result<Subject<D>> {
        let session = Session::new(workload, History::default());
        session.preload_stations(&drivers, 1).await?;
        Ok(Subject {
            drivers,
            session,
            first_scans: Latencies::default(),
            later_scans: Latencies::default(),
            scan_count: 0,
            payload_bytes: 0,
            errors: MessageGroups::default(),
        })
    }

    async fn run_round(&mut self, scan_count: usize) {
        let expected_count = Profile::Small.get_scan_count() as usize;
        for _ in 0..scan_count {
            let driver = &self.drivers[self.scan_count % self.drivers.len()];
            let request = self.session.get_workload().build_profile_scan(0);
            let sent_at = self.session.clock.now();
            let scan = self.session.scan_station(driver, 0, request).await;
            let failure = scan.outcome.failure.or_else(|| {
                let count = scan.record_count;
                (count != expected_count).then(|| format!("{count} records, not {expected_count}"))
            });
            let is_first = self.scan_count < self.drivers.len();
            let latencies = if is_first { &mut self.first_scans } else { &mut self.later_scans };
            latencies.record(failure.is_none().then(|| scan.outcome.replied_at - sent_at));
            failure.iter().for_each(|message| self.errors.record(message));
            self.scan_count += 1;
            self.payload_bytes += scan.payload_bytes;
        }
    }

    fn build_report(&self) -> SubjectReport {
        SubjectReport {
            first_scans: self.first_scans.compute_percentiles(),
            later_scans: self.later_scans.compute_percentiles(),
            errors: self.errors.clone(),
            violations: self.session.checker.get_violations(),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
struct SubjectReport {
    first_scans: Percentiles,
    later_scans: Percentiles,
    errors: MessageGroups,
    violations: MessageGroups,
}

/// The figures of `scan-cost`.
#[derive(Clone, Debug, Serialize)]
pub struct ScanCostReport {
    settling: Settling,
    dorado: SubjectReport,
    etcd: Option<SubjectReport>,
    payload_bytes_per_scan: f64,
    peer_sent_bytes_per_scan: f64,
    /// Bytes between peers over the bytes of the returned keys and values.
    traffic_ratio: f64,
    /// 0 for an attached cluster.
    peer_cpu_ms_per_scan: f64,
    /// Status requests without an answer, each of which leaves traffic uncounted.
    missed_status_count: usize,
}

/// Starts `cluster` and measures it.
pub async fn run_scan_cost(
    options: &ScanCostOptions,
    cluster: Arc<Cluster>,
) -> Result<ScanCostReport> {
    let workload = Workload::new(Profile::Small, 1);
    let (mut etcd, mut _etcd_cluster) = (None, None);
    if let Some(binary) = &options.etcd {
        let members = EtcdCluster::start(binary, &options.cluster.data_root).await?;
        etcd = Some(Subject::load_station(members.get_client_factory()(), workload.clone()).await?);
        _etcd_cluster = Some(members);
    }
    cluster.start().await?;
    let mut dorado = Subject::load_station(cluster.list_clients(), workload).await?;
    let settling = wait_until_settled(&cluster, SETTLE_TIMEOUT).await;
    let round_size = dorado.drivers.len();
    let (mut peer_sent_bytes, mut peer_cpu_ms, mut missed_status_count) = (0, 0, 0);
    for _ in 0..options.rounds {
        let before = Snapshot::take(&cluster).await;
        dorado.run_round(round_size).await;
        let after = Snapshot::take(&cluster).await;
        missed_status_count += before.unresponsive_peers.len() + after.unresponsive_peers.len();
        let mut meter = WorkMeter::new(before);
        meter.add_snapshot(after);
        peer_sent_bytes += meter.work.peer_sent_bytes;
        peer_cpu_ms += meter.work.cpu_ms;
        if let Some(etcd) = &mut etcd {
            etcd.run_round(round_size).await;
        }
    }
    let scan_count = dorado.scan_count as f64;
    Ok(ScanCostReport {
        settling,
        dorado: dorado.build_report(),
        etcd: etcd.as_ref().map(Subject::build_report),
        payload_bytes_per_scan: dorado.payload_bytes as f64 / scan_count,
        peer_sent_bytes_per_scan: peer_sent_bytes as f64 / scan_count,
        traffic_ratio: peer_sent_bytes as f64 / dorado.payload_bytes as f64,
        peer_cpu_ms_per_scan: peer_cpu_ms as f64 / scan_count,
        missed_status_count,
    })
}

impl Report for ScanCostReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        for (name, report) in [("Dorado", Some(&self.dorado)), ("etcd", self.etcd.as_ref())] {
            let Some(SubjectReport { errors, violations, .. }) = report else { continue };
            verdict.require_empty(errors, &format!("errors of {name}"));
            verdict.require_empty(violations, &format!("violations by {name}"));
        }
        verdict.require_zero(self.missed_status_count, "status requests had no answer");
    }
}

impl fmt::Display for ScanCostReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "one station, 5,000 readings of 250 B; {}\n", self.settling)?;
        let SubjectReport { first_scans, later_scans, errors, violations } = &self.dorado;
        let mut rows =
            vec![("Dorado, first per peer", first_scans), ("Dorado, later", later_scans)];
        let mut sections = vec![("Dorado errors", errors), ("Dorado violations", violations)];
        if let Some(SubjectReport { first_scans, later_scans, errors, violations }) = &self.etcd {
            rows.extend([("etcd, first per member", first_scans), ("etcd, later", later_scans)]);
            sections.extend([("etcd errors", errors), ("etcd violations", violations)]);
        }
        write_percentile_table(output, &rows)?;
        writeln!(
            output,
            "\nper scan: {:.0} bytes between peers for {:.0} bytes of keys and values, ratio {:.3}; \
             {:.1} ms of peer CPU",
            self.peer_sent_bytes_per_scan,
            self.payload_bytes_per_scan,
            self.traffic_ratio,
            self.peer_cpu_ms_per_scan
        )?;
        write_message_sections(output, &sections)
    }
}
