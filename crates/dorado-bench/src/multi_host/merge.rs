//! Merges the records of all hosts, and checks each host's scans against the others' writes.

use std::{collections::HashMap, time::Duration};

use anyhow::{Result, ensure};

use super::{
    record::{HostRecord, HostSample},
    report::{MultiHostReport, PeriodReport},
};
use crate::{
    cluster::{
        monitor::Health,
        timeline::{Sample, is_growing_outside_storm},
    },
    faults::injector::FaultReport,
    load::{
        plan::{Plan, Request, RequestKind},
        stations::{Completion, Failures},
    },
    report::load::LoadReport,
    session::foreign_writes::Absence,
    statistics::MessageGroups,
    workload::Reading,
};

/// Returns the index of the period that contains `time`.
fn find_period(plan: &Plan, time: Duration) -> usize {
    if plan.is_in_storm(time) {
        return plan.loads.len();
    }
    (time.div_duration_f64(plan.step_duration) as usize).min(plan.loads.len() - 1)
}

/// Returns each request of `plan` whose host has a record, with its completion.
fn match_completions<'a>(
    plan: &Plan,
    records: &'a [HostRecord],
) -> Vec<(Request, &'a Option<Completion>)> {
    let iterate_completions = |record: &'a HostRecord| {
        (record.host_index, record.observations.replies.completions.iter())
    };
    let mut completions: HashMap<_, _> = records.iter().map(iterate_completions).collect();
    let match_request =
        |request: Request| Some((request, completions.get_mut(&request.host_index)?.next()?));
    plan.generate_requests().filter_map(match_request).collect()
}

/// Combines the `records` of the hosts, whose clocks differ by at most `clock_error`.
pub fn build_report(
    mut records: Vec<HostRecord>,
    clock_error: Duration,
) -> Result<MultiHostReport> {
    records.sort_by_key(|record| record.host_index);
    let plan = records[0].plan.clone();
    ensure!(records.iter().all(|record| record.plan == plan), "the records are of different runs");
    let is_repeated = records.array_windows().any(|[a, b]| a.host_index == b.host_index);
    ensure!(!is_repeated, "two records are of the same host");

    let period_count = plan.loads.len() + usize::from(plan.storm_period.is_some());
    let exchanges = match_completions(&plan, &records);
    let build_period = |index| {
        let own = exchanges.iter().filter(|(request, _)| find_period(&plan, request.time) == index);
        let load =
            LoadReport::build(&plan, own.map(|(request, completion)| (request, *completion)));
        summarize_period(&plan, &records, index, load)
    };
    let hosts = || records.iter().map(|record| &record.observations);
    let mut report = MultiHostReport {
        core_count: records.iter().map(|record| record.core_count).sum(),
        lost_host_count: plan.layout.host_count - records.len(),
        churn: FaultReport::default(),
        periods: (0..period_count).map(build_period).collect(),
        audited_count: hosts().map(|host| host.audited_count).sum(),
        final_missing_fragment_count: hosts().map(|host| host.final_missing_fragment_count).sum(),
        is_backlog_growing: is_growing_outside_storm(
            &sum_backlogs(&records),
            plan.storm_period.clone(),
        ),
        request_failures: Failures::default(),
        run_failures: MessageGroups::default(),
        violations: find_omissions(&plan, &records, &exchanges, clock_error),
        plan,
    };
    for host in hosts() {
        report.churn.merge(&host.churn);
        report.request_failures.merge(&host.replies.failures);
        report.run_failures.merge(&host.run_failures);
        report.violations.merge(&host.violations);
    }
    Ok(report)
}

/// Returns the time of the acknowledgement of each appended reading of each station, up to the
/// station's last acknowledged one.
fn list_acknowledgements(
    plan: &Plan,
    exchanges: &[(Request, &Option<Completion>)],
) -> Vec<Vec<Option<Duration>>> {
    let mut acknowledgements = vec![Vec::new(); plan.workload.station_count as usize];
    for (write, completion) in exchanges.iter().filter(|(r, _)| r.kind == RequestKind::Write) {
        if let Some(latency) = completion.as_ref().and_then(Completion::get_latency) {
            let times = &mut acknowledgements[write.station as usize];
            times.resize(write.earlier_write_count as usize, None);
            times.push(Some(write.time + latency));
        }
    }
    acknowledgements
}

/// Returns one violation for each absent reading that was preloaded, or acknowledged before its scan.
fn find_omissions(
    plan: &Plan,
    records: &[HostRecord],
    exchanges: &[(Request, &Option<Completion>)],
    clock_error: Duration,
) -> MessageGroups {
    let acknowledgements = list_acknowledgements(plan, exchanges);
    let mut violations = MessageGroups::default();
    for absence in records.iter().flat_map(|record| &record.observations.absences) {
        let Absence { station, time, .. } = *absence;
        for index in absence.index_runs.iter().flat_map(|&(first, last)| first..=last) {
            let appended_index = index.checked_sub(plan.workload.profile.get_preload_count());
            let is_promised = appended_index.is_none_or(|index| {
                let times = &acknowledgements[station as usize];
                let acknowledged_at = times.get(index as usize).copied().flatten();
                acknowledged_at.is_some_and(|acknowledged_at| acknowledged_at + clock_error < time)
            });
            if is_promised {
                let key = plan.workload.generate_key(Reading { station, index });
                violations.record(&format!("OmittedKey: {key}, by a scan at {time:?}"));
            }
        }
    }
    violations
}

fn sum_backlogs(records: &[HostRecord]) -> Vec<Sample> {
    let build_sample = |index: usize| {
        let samples = records.iter().filter_map(|record| record.observations.samples.get(index));
        let missing_fragment_count = samples.map(|sample| sample.missing_fragment_count).sum();
        Sample {
            time_s: index as f64,
            health: Health { missing_fragment_count, ..Health::default() },
            ..Sample::default()
        }
    };
    (0..records[0].observations.samples.len()).map(build_sample).collect()
}

fn summarize_period(
    plan: &Plan,
    records: &[HostRecord],
    index: usize,
    load: LoadReport,
) -> PeriodReport {
    let is_in_period =
        |second: usize| find_period(plan, Duration::from_secs(second as u64)) == index;
    let list_samples = |record: &HostRecord| -> Vec<HostSample> {
        let samples = record.observations.samples.iter().enumerate();
        samples.filter(|(second, _)| is_in_period(*second)).map(|(_, sample)| *sample).collect()
    };
    let compute_mean = |record: &HostRecord, get_cores: fn(&HostSample) -> f32| {
        let samples = list_samples(record);
        f64::from(samples.iter().map(get_cores).sum::<f32>()) / samples.len() as f64
    };
    let utilizations =
        records.iter().map(|r| compute_mean(r, |s| s.busy_cores) / r.core_count as f64);
    let backlogs = sum_backlogs(records).into_iter().filter(|s| is_in_period(s.time_s as usize));
    PeriodReport {
        name: plan.loads.get(index).map_or("storm".into(), |load| format!("load {load}x")),
        load,
        busy_cores: records.iter().map(|r| compute_mean(r, |s| s.busy_cores)).sum(),
        generator_cores: records.iter().map(|r| compute_mean(r, |s| s.generator_cores)).sum(),
        max_host_utilization: utilizations.fold(0.0, f64::max),
        max_rss_bytes: records
            .iter()
            .flat_map(list_samples)
            .map(|s| s.max_rss_bytes)
            .max()
            .unwrap_or(0),
        max_missing_fragment_count: backlogs
            .map(|s| s.health.missing_fragment_count)
            .max()
            .unwrap_or(0),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::record::Observations, *};
    use crate::load::{
        plan::tests::build_plan,
        stations::{Attempt, Replies},
    };

    /// Every request ends after 50 ms. Host 3 misses one reading `delay_ms` after its scheduled time.
    fn count_violations(is_success: bool, is_preloaded: bool, delay_ms: u64) -> u64 {
        let plan = build_plan(&[1.0]);
        let requests: Vec<Request> = plan.generate_requests().collect();
        let first = Attempt { latency_us: 50_000, is_success };
        let completion = Some(Completion {
            lag_us: 0,
            first,
            peer_index: None,
            error: None,
            retry: None,
            scan: None,
        });
        let build_record = |host_index| {
            let completions = vec![completion.clone(); requests.len()];
            let replies = Replies { completions, ..Replies::default() };
            let observations = Observations { replies, ..Observations::default() };
            HostRecord { plan: plan.clone(), host_index, core_count: 1, observations }
        };
        let mut records: Vec<HostRecord> = (0..4).map(build_record).collect();
        let request = requests.iter().filter(|r| r.kind == RequestKind::Write).nth(101).unwrap();
        let appended_index =
            plan.workload.profile.get_preload_count() + request.earlier_write_count;
        let index = if is_preloaded { 7 } else { appended_index };
        records[3].observations.absences.push(Absence {
            time: request.time + Duration::from_millis(delay_ms),
            station: request.station,
            index_runs: vec![(index, index)],
        });
        build_report(records, Duration::from_millis(100)).unwrap().violations.count_messages()
    }

    #[test]
    fn absence_is_a_violation_only_after_the_acknowledgement_and_the_clock_error() {
        assert_eq!(count_violations(true, false, 151), 1);
        assert_eq!(count_violations(true, false, 149), 0);
        assert_eq!(count_violations(false, false, 5000), 0);
        assert_eq!(count_violations(false, true, 0), 1);
    }
}
