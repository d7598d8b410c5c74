//! Looks for lost ranges and lost writes, after the load.

use std::{collections::BTreeSet, time::Duration};

use dorado_core::rectangle::Corner;
use dorado_node::{Node, RangeHealth, ScanRequest};

use super::{
    Run,
    checker::{check_scan, collect_scan},
    workload::{REQUEST_TIMEOUT, Workload},
};

/// The time over which the audits of the stations start.
const AUDIT_RAMP: Duration = Duration::from_secs(5);

/// What the audit has found.
#[derive(Debug, Default)]
pub(super) struct Audit {
    /// The start key and the first hash of each range that has a station's keys.
    pub ranges: BTreeSet<Corner>,
    /// Those of them in which fewer than 10 holders are synced, or can obtain every fragment.
    pub lost_ranges: BTreeSet<Corner>,
    /// The stations of which some keys have no descriptor, or cannot be listed.
    pub unreadable_station_count: usize,
    pub violations: Vec<String>,
}

/// Surveys the ranges of `station`, and checks that its acknowledged keys are there.
async fn audit_station(node: Node, workload: &Workload, station: usize, time: Duration) -> Audit {
    let request = ScanRequest { keys_only: true, ..workload.create_full_scan(station) };
    let answer = collect_scan(&node, request.clone()).await;
    let mut audit = Audit::default();
    audit.violations.extend(check_scan(workload, station, &request, time, &answer).err());
    let mut is_readable = answer.1.missing.is_empty();
    let mut interval = request.interval;
    loop {
        let page = node.list_ranges(interval.clone(), REQUEST_TIMEOUT).await;
        is_readable &= page.as_ref().is_ok_and(|page| page.unknown.is_empty());
        let page = page.unwrap_or_default();
        for range in page.ranges {
            let corner = range.descriptor.get_rectangle().get_corner();
            if range.health == RangeHealth::Unreadable {
                audit.lost_ranges.insert(corner.clone());
            }
            audit.ranges.insert(corner);
        }
        let Some(next_key) = page.next_key else { break };
        interval.start = next_key;
    }
    audit.unreadable_station_count = usize::from(!is_readable);
    audit
}

impl Run<'_> {
    pub(super) fn audit_stations(&mut self) -> Audit {
        let time = self.simulation.get_time();
        let mut tasks = Vec::new();
        for station in 0..self.workload.station_count {
            let (host, node) = self.simulation.choose_running_host(&mut self.random);
            let delay = host.process.as_runtime().sleep(self.random.generate_duration(AUDIT_RAMP));
            let workload = self.workload.clone();
            tasks.push(host.spawn_task(async move {
                delay.await;
                audit_station(node, &workload, station, time).await
            }));
        }
        let mut total = Audit::default();
        for audit in self.simulation.run_tasks(tasks).into_iter().flatten() {
            total.ranges.extend(audit.ranges);
            total.lost_ranges.extend(audit.lost_ranges);
            total.unreadable_station_count += audit.unreadable_station_count;
            total.violations.extend(audit.violations);
        }
        total
    }
}
