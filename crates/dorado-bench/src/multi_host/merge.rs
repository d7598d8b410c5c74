//! Merges the records of all hosts, and checks each host's scans against the others' writes.

use std::{cmp::Reverse, collections::HashMap, slice, time::Duration};

use anyhow::{Result, ensure};

use super::{
    record::{HostRecord, HostSample, Observations},
    report::{MultiHostReport, PeriodReport},
    schedule::{Plan, WriteTimes},
};
use crate::{
    availability::RequestKind,
    cluster::monitor::Health,
    main_job::timeline::{Sample, is_growing_outside_storm},
    statistics::{Latencies, MessageGroups},
    workload::Reading,
};

/// The requests of one step, or of the storm.
#[derive(Default)]
struct PeriodLatencies {
    first_scans: Latencies,
    warm_scans: Latencies,
    cold_scans: Latencies,
    most_popular_scans: Latencies,
    median_scans: Latencies,
    retried_scans: Latencies,
    first_writes: Latencies,
    retried_writes: Latencies,
}

/// Returns the index of the period that contains `time`.
fn find_period(plan: &Plan, time: Duration) -> usize {
    if plan.storm_period.as_ref().is_some_and(|period| period.contains(&time)) {
        return plan.loads.len();
    }
    (time.div_duration_f64(plan.step_duration) as usize).min(plan.loads.len() - 1)
}

/// Returns the replies that `get_replies` selects, for each host that has a record.
fn iterate_replies<'a, T>(
    records: &'a [HostRecord],
    get_replies: fn(&Observations) -> &Vec<T>,
) -> HashMap<usize, slice::Iter<'a, T>> {
    records.iter().map(|r| (r.host_index, get_replies(&r.observations).iter())).collect()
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
    let mut periods: Vec<PeriodLatencies> = (0..period_count).map(|_| Default::default()).collect();
    let acknowledgements = collect_writes(&plan, &records, &mut periods);
    collect_scans(&plan, &records, &mut periods);
    let hosts = || records.iter().map(|record| &record.observations);
    let complete_count = hosts().flat_map(|h| &h.scans).filter_map(|s| s.0.get_latency()).count();
    let scanned_count: u64 = hosts().map(|host| host.scanned_count).sum();
    let max_generator_lag = hosts().map(|host| host.max_generator_lag).max().unwrap_or_default();
    let mut report = MultiHostReport {
        core_count: records.iter().map(|record| record.core_count).sum(),
        lost_host_count: plan.layout.host_count - records.len(),
        kill_count: hosts().map(|host| host.kill_count).sum(),
        periods: (periods.iter().enumerate())
            .map(|(index, latencies)| summarize_period(&plan, &records, index, latencies))
            .collect(),
        mean_scan_length: scanned_count as f64 / complete_count as f64,
        short_scan_count: hosts().map(|host| host.short_scan_count).sum(),
        audited_count: hosts().map(|host| host.audited_count).sum(),
        final_missing_fragment_count: hosts().map(|host| host.final_missing_fragment_count).sum(),
        max_generator_lag_ms: max_generator_lag.as_secs_f64() * 1e3,
        is_backlog_growing: is_growing_outside_storm(
            &sum_backlogs(&records),
            plan.storm_period.clone(),
        ),
        request_errors: MessageGroups::default(),
        run_failures: MessageGroups::default(),
        violations: find_omissions(&plan, &records, &acknowledgements, clock_error),
        plan,
    };
    for host in hosts() {
        report.request_errors.merge(&host.request_errors);
        report.run_failures.merge(&host.run_failures);
        report.violations.merge(&host.violations);
    }
    Ok(report)
}

/// Returns the time of the acknowledgement of each appended reading of each station.
fn collect_writes(
    plan: &Plan,
    records: &[HostRecord],
    periods: &mut [PeriodLatencies],
) -> Vec<Vec<Option<Duration>>> {
    let mut completions = iterate_replies(records, |host| &host.writes);
    let mut acknowledgements = vec![Vec::new(); plan.workload.station_count as usize];
    WriteTimes::collect(plan, |request, _| {
        let Some(completion) = completions.get_mut(&request.host_index).and_then(Iterator::next)
        else {
            return acknowledgements[request.station as usize].push(None);
        };
        let period = &mut periods[find_period(plan, request.time)];
        period.first_writes.record(completion.get_first_latency());
        period.retried_writes.record(completion.get_latency());
        let time = completion.get_latency().map(|latency| request.time + latency);
        acknowledgements[request.station as usize].push(time);
    });
    acknowledgements
}

fn collect_scans(plan: &Plan, records: &[HostRecord], periods: &mut [PeriodLatencies]) {
    let station_count = plan.workload.station_count as usize;
    let mut scan_counts = vec![0u64; station_count];
    plan.generate_requests(RequestKind::Scan).for_each(|r| scan_counts[r.station as usize] += 1);
    let mut ranking: Vec<usize> = (0..station_count).collect();
    ranking.sort_by_key(|&station| Reverse(scan_counts[station]));
    let mut ranks = vec![0; station_count];
    ranking.into_iter().enumerate().for_each(|(rank, station)| ranks[station] = rank);

    let mut scans = iterate_replies(records, |host| &host.scans);
    for request in plan.generate_requests(RequestKind::Scan) {
        let scan = scans.get_mut(&request.host_index).and_then(Iterator::next);
        let Some(&(completion, is_warm)) = scan else { continue };
        let period = &mut periods[find_period(plan, request.time)];
        let latency = completion.get_first_latency();
        period.first_scans.record(latency);
        period.retried_scans.record(completion.get_latency());
        if is_warm { &mut period.warm_scans } else { &mut period.cold_scans }.record(latency);
        let rank = ranks[request.station as usize];
        if rank == 0 {
            period.most_popular_scans.record(latency);
        } else if (station_count / 4..station_count * 3 / 4).contains(&rank) {
            period.median_scans.record(latency);
        }
    }
}

/// Returns one violation for each absent reading that was preloaded, or acknowledged before its scan.
fn find_omissions(
    plan: &Plan,
    records: &[HostRecord],
    acknowledgements: &[Vec<Option<Duration>>],
    clock_error: Duration,
) -> MessageGroups {
    let mut violations = MessageGroups::default();
    for absence in records.iter().flat_map(|record| &record.observations.absences) {
        let (station, time) = (absence.station, absence.time);
        for index in absence.index_runs.iter().flat_map(|&(first, last)| first..=last) {
            let appended_index = index.checked_sub(plan.workload.profile.get_preload_count());
            let is_promised = appended_index.is_none_or(|index| {
                let acknowledged_at = acknowledgements[station as usize][index as usize];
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
        }
    };
    (0..records[0].observations.samples.len()).map(build_sample).collect()
}

fn summarize_period(
    plan: &Plan,
    records: &[HostRecord],
    index: usize,
    latencies: &PeriodLatencies,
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
    let rows = [
        ("scan, first attempt", &latencies.first_scans),
        ("  warm route", &latencies.warm_scans),
        ("  cold route", &latencies.cold_scans),
        ("  most popular station", &latencies.most_popular_scans),
        ("  median stations", &latencies.median_scans),
        ("scan, with retry", &latencies.retried_scans),
        ("write, first attempt", &latencies.first_writes),
        ("write, with retry", &latencies.retried_writes),
    ];
    PeriodReport {
        name: plan.loads.get(index).map_or("storm".into(), |load| format!("load {load}x")),
        rows: rows.map(|(name, latencies)| (name, latencies.compute_percentiles())).into(),
        acknowledged_rate: latencies.retried_writes.compute_percentiles().success_rate,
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
    use super::{
        super::{
            record::{Absence, Completion},
            schedule::tests::build_plan,
        },
        *,
    };

    /// Every write has `completion`. Host 3 misses one reading `delay_ms` after its scheduled time.
    fn count_violations(completion: Completion, is_preloaded: bool, delay_ms: u64) -> u64 {
        let plan = build_plan(&[1.0]);
        let mut writes = Vec::new();
        WriteTimes::collect(&plan, |request, reading| writes.push((request, reading)));
        let build_record = |host_index| {
            let observations =
                Observations { writes: vec![completion; writes.len()], ..Default::default() };
            HostRecord { plan: plan.clone(), host_index, core_count: 1, observations }
        };
        let mut records: Vec<HostRecord> = (0..4).map(build_record).collect();
        let (request, reading) = writes[101];
        let index = if is_preloaded { 7 } else { reading.index };
        records[3].observations.absences.push(Absence {
            time: request.time + Duration::from_millis(delay_ms),
            station: reading.station,
            index_runs: vec![(index, index)],
        });
        build_report(records, Duration::from_millis(100)).unwrap().violations.count_messages()
    }

    #[test]
    fn absence_is_a_violation_only_after_the_acknowledgement_and_the_clock_error() {
        let success = Completion::from_success(Duration::from_millis(50), false);
        assert_eq!(count_violations(success, false, 151), 1);
        assert_eq!(count_violations(success, false, 149), 0);
        assert_eq!(count_violations(Completion::Failed, false, 5000), 0);
        assert_eq!(count_violations(Completion::Failed, true, 0), 1);
    }
}
