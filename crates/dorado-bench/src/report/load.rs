//! The figures of the main job's load, on one machine or many, and the conditions under which they
//! count. Latencies count from the scheduled time.

use std::{cmp::Reverse, fmt, time::Duration};

use serde::Serialize;

use super::{
    Verdict,
    availability::{AvailabilityLog, AvailabilityReport},
    breakdown::{Breakdown, TimedScan, write_breakdown_table},
};
use crate::{
    load::{
        plan::{Plan, Request, RequestKind},
        stations::{Completion, Failures, Route},
    },
    statistics::{Latencies, Percentiles, write_message_sections, write_percentile_table},
    workload::{DESIGN_SCAN_RATE, DESIGN_WRITE_RATE, Profile},
};

/// The share of writes that must be acknowledged outside a storm.
const MIN_ACKNOWLEDGED_RATE: f64 = 0.999;
/// The start of the load, in which a crowd has few earlier readers.
const START_PERIOD: Duration = Duration::from_secs(10);

/// A request and its outcome, which is `None` for a cold scan that was left out.
pub type Exchange<'a> = (&'a Request, &'a Option<Completion>);

/// The parameters of the load.
#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    /// The size of a reading and the form of a scan.
    pub profile: Profile,
    /// The peers at the start.
    pub peer_count: usize,
    /// The stations.
    pub station_count: u32,
    /// The multiple of the design load.
    pub load: f64,
    /// Writes per second.
    pub write_rate: f64,
    /// Scans per second.
    pub scan_rate: f64,
    /// The duration of the load.
    pub duration_s: f64,
    /// The seed of the schedule.
    pub seed: u64,
}

impl Settings {
    /// Returns the parameters of `plan`, which has one step.
    pub fn from_plan(plan: &Plan) -> Settings {
        let peer_count = plan.layout.count_peers();
        let load = plan.loads[0];
        Settings {
            profile: plan.workload.profile,
            peer_count,
            station_count: plan.workload.station_count,
            load,
            write_rate: load * DESIGN_WRITE_RATE * peer_count as f64,
            scan_rate: load * DESIGN_SCAN_RATE * peer_count as f64,
            duration_s: plan.get_duration().as_secs_f64(),
            seed: plan.seed,
        }
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "profile {:?}, {} peers, {} stations, seed {}\n\
             load:       {}x for {} s: {:.1} writes/s, {:.1} scans/s",
            self.profile,
            self.peer_count,
            self.station_count,
            self.seed,
            self.load,
            self.duration_s,
            self.write_rate,
            self.scan_rate
        )
    }
}

/// The figures of one type of request.
#[derive(Clone, Debug, Serialize)]
pub struct RequestReport {
    /// A request fails if its first attempt does.
    pub first_attempt: Percentiles,
    /// A request fails if its one retry through another peer does too.
    pub with_retry: Percentiles,
    /// As `with_retry`, for the requests that were scheduled outside the storm.
    pub outside_storm: Percentiles,
    /// The requests that succeeded in either attempt before the last one was due, per second.
    pub goodput_per_s: f64,
}

/// The figures of the requests of one period. The classes of scans count first attempts.
#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    /// The appends.
    pub writes: RequestReport,
    /// The scans, to their last byte.
    pub scans: RequestReport,
    /// The scans of [`Route::Warm`].
    pub warm_scans: Percentiles,
    /// The scans of [`Route::Uncached`].
    pub uncached_scans: Percentiles,
    /// The scans of [`Route::Cold`].
    pub cold_scans: Percentiles,
    /// The scans that were scheduled in the first 10 s of the load.
    pub early_scans: Percentiles,
    /// The scans of the station that had the most.
    pub most_popular_scans: Percentiles,
    /// Those of the two middle quarters of the stations. One station has too few for a p99.
    pub median_station_scans: Percentiles,
    /// The time from a request's scheduled time to its start. It is part of every latency.
    pub generator_lag: Percentiles,
    /// The time to the error of each first attempt that failed, of writes and scans.
    pub time_to_error: Percentiles,
    /// Of the complete first attempts of scans.
    pub breakdown: Option<Breakdown>,
    /// Of those that were cold.
    pub cold_breakdown: Option<Breakdown>,
    /// The mean number of records of the complete first attempts.
    pub mean_scan_length: f64,
    /// The cold scans that were left out because no reader was ready.
    pub skipped_scan_count: usize,
    /// The outages.
    pub availability: AvailabilityReport,
}

/// The requests of one kind that were sent.
struct Sent<'a>(Vec<(&'a Request, &'a Completion)>);

fn get_route(completion: &Completion) -> Route {
    completion.scan.as_ref().map_or(Route::Uncached, |scan| scan.route)
}

impl Sent<'_> {
    fn measure_first_attempts(
        &self,
        select: impl Fn(&Request, &Completion) -> bool,
    ) -> Percentiles {
        let selected = self.0.iter().filter(|(request, completion)| select(request, completion));
        let latencies = selected.map(|(_, completion)| completion.first.get_latency());
        latencies.collect::<Latencies>().compute_percentiles()
    }

    fn measure_route(&self, route: Route) -> Percentiles {
        self.measure_first_attempts(|_, completion| get_route(completion) == route)
    }

    fn build_report(&self, plan: &Plan) -> RequestReport {
        let measure_with_retry = |includes_storm: bool| {
            let requests = self.0.iter();
            let selected =
                requests.filter(|(request, _)| includes_storm || !plan.is_in_storm(request.time));
            let latencies = selected.map(|(_, completion)| completion.get_latency());
            latencies.collect::<Latencies>().compute_percentiles()
        };
        let times = self.0.iter().map(|(request, _)| request.time);
        let (start, end) = times.clone().min().zip(times.max()).unwrap_or_default();
        let timely_successes = self.0.iter().filter(|(request, completion)| {
            completion.get_latency().is_some_and(|latency| request.time + latency <= end)
        });
        RequestReport {
            goodput_per_s: timely_successes.count() as f64 / (end - start).as_secs_f64(),
            first_attempt: self.measure_first_attempts(|_, _| true),
            with_retry: measure_with_retry(true),
            outside_storm: measure_with_retry(false),
        }
    }

    /// Returns the rank of each station by its number of requests, from 0 for the most.
    fn rank_stations(&self, station_count: usize) -> Vec<usize> {
        let mut counts = vec![0u64; station_count];
        self.0.iter().for_each(|(request, _)| counts[request.station as usize] += 1);
        let mut stations: Vec<usize> = (0..station_count).collect();
        stations.sort_by_key(|&station| Reverse(counts[station]));
        let mut ranks = vec![0; station_count];
        stations.into_iter().enumerate().for_each(|(rank, station)| ranks[station] = rank);
        ranks
    }

    fn list_successes(&self) -> impl Iterator<Item = &Completion> {
        self.0.iter().map(|(_, completion)| *completion).filter(|c| c.first.is_success)
    }

    fn compute_breakdown(&self, select: impl Fn(Route) -> bool) -> Option<Breakdown> {
        let build_timed_scan = |completion: &Completion| {
            let scan = completion.scan.as_ref().filter(|scan| select(scan.route))?;
            Some(TimedScan { latency_us: completion.first.latency_us, timing: scan.timing? })
        };
        Breakdown::compute(self.list_successes().filter_map(build_timed_scan).collect())
    }
}

impl LoadReport {
    /// Returns the figures of `exchanges`, which are requests of `plan`.
    pub fn build<'a>(plan: &Plan, exchanges: impl Iterator<Item = Exchange<'a>>) -> LoadReport {
        let mut writes = Sent(Vec::new());
        let mut scans = Sent(Vec::new());
        let mut generator_lag = Latencies::default();
        let mut time_to_error = Latencies::default();
        let mut availability = AvailabilityLog::default();
        let mut skipped_scan_count = 0;
        for (request, completion) in exchanges {
            let Some(completion) = completion else {
                skipped_scan_count += 1;
                continue;
            };
            let sent = if request.kind == RequestKind::Write { &mut writes } else { &mut scans };
            sent.0.push((request, completion));
            generator_lag.record(Some(Duration::from_micros(completion.lag_us.into())));
            if !completion.first.is_success {
                time_to_error.record(Some(completion.first.get_elapsed()));
            }
            let mut sent_at = request.time;
            for attempt in [Some(completion.first), completion.retry].into_iter().flatten() {
                let replied_at = request.time + attempt.get_elapsed();
                availability.record_attempt(request.kind, sent_at..replied_at, attempt.is_success);
                sent_at = replied_at;
            }
        }
        let station_count = plan.workload.station_count as usize;
        let ranks = scans.rank_stations(station_count);
        let measure_ranks = |selected: std::ops::Range<usize>| {
            scans.measure_first_attempts(|scan, _| selected.contains(&ranks[scan.station as usize]))
        };
        let details = scans.list_successes().filter_map(|completion| completion.scan.as_ref());
        let record_count: f64 = details.map(|scan| f64::from(scan.record_count)).sum();
        LoadReport {
            writes: writes.build_report(plan),
            scans: scans.build_report(plan),
            warm_scans: scans.measure_route(Route::Warm),
            uncached_scans: scans.measure_route(Route::Uncached),
            cold_scans: scans.measure_route(Route::Cold),
            early_scans: scans.measure_first_attempts(|scan, _| scan.time < START_PERIOD),
            most_popular_scans: measure_ranks(0..1),
            median_station_scans: measure_ranks(station_count / 4..station_count * 3 / 4),
            generator_lag: generator_lag.compute_percentiles(),
            time_to_error: time_to_error.compute_percentiles(),
            breakdown: scans.compute_breakdown(|_| true),
            cold_breakdown: scans.compute_breakdown(|route| route == Route::Cold),
            mean_scan_length: record_count / scans.list_successes().count() as f64,
            skipped_scan_count,
            availability: availability.build_report(plan.get_start_time()),
        }
    }

    /// Requires that 99.9% of the writes outside the storm were acknowledged.
    pub fn check_acknowledgements(&self, verdict: &mut Verdict) {
        let Percentiles { count, success_rate, .. } = self.writes.outside_storm;
        let percent = success_rate * 100.0;
        verdict.require(
            count == 0 || success_rate >= MIN_ACKNOWLEDGED_RATE,
            format_args!("{percent:.3}% of writes were acknowledged, 99.9% required"),
        );
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LoadReport { writes, scans, .. } = self;
        let mut rows = vec![
            ("scan, first attempt", &scans.first_attempt),
            ("  warm", &self.warm_scans),
            ("  no descriptor", &self.uncached_scans),
            ("  cold", &self.cold_scans),
            ("  first 10 s", &self.early_scans),
            ("  most popular station", &self.most_popular_scans),
            ("  median stations", &self.median_station_scans),
            ("scan, with retry", &scans.with_retry),
            ("write, first attempt", &writes.first_attempt),
            ("write, with retry", &writes.with_retry),
        ];
        if writes.outside_storm.count != writes.with_retry.count {
            rows.push(("scan, outside the storm", &scans.outside_storm));
            rows.push(("write, outside the storm", &writes.outside_storm));
        }
        rows.push(("time to an error", &self.time_to_error));
        rows.push(("generator lag", &self.generator_lag));
        write_percentile_table(output, &rows)?;
        write_breakdown_table(output, &[("all", self.breakdown), ("cold", self.cold_breakdown)])?;
        let hit_percent = 100.0 * self.warm_scans.count as f64 / scans.first_attempt.count as f64;
        write!(
            output,
            "\nscans:      {:.0} records on average, {hit_percent:.1}% found their descriptor cached",
            self.mean_scan_length
        )?;
        if self.skipped_scan_count > 0 {
            write!(output, ", {} left out because no reader was ready", self.skipped_scan_count)?;
        }
        let (write_rate, scan_rate) = (writes.goodput_per_s, scans.goodput_per_s);
        write!(output, "\ngoodput:    {write_rate:.1} writes/s, {scan_rate:.1} scans/s")?;
        write!(output, "\n{}", self.availability)
    }
}

impl Failures {
    /// Requires that every complete scan had the profile's count.
    pub fn check_validity(&self, verdict: &mut Verdict) {
        let subject = "complete scans had fewer records than the profile's count";
        verdict.require_zero(self.short_scan_count, subject);
    }
}

impl fmt::Display for Failures {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sections = [("write errors", &self.write_errors), ("scan errors", &self.scan_errors)];
        write_message_sections(output, &sections)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::load::{
        plan::tests::build_plan,
        stations::{Attempt, ScanDetails},
    };

    #[test]
    fn rows_separate_routes_retries_and_the_storm() {
        let storm_period = Some(Duration::from_secs(5)..Duration::from_secs(10));
        let plan = Plan { storm_period, ..build_plan(&[1.0]) };
        let requests: Vec<Request> = plan.generate_requests().collect();
        // Every first attempt in the storm fails, and only the retries of scans succeed.
        let complete_request = |request: &Request| {
            let is_success = !plan.is_in_storm(request.time);
            let is_scan = request.kind == RequestKind::Scan;
            let route = if is_success { Route::Warm } else { Route::Cold };
            let details = ScanDetails { route, record_count: 20, timing: None };
            Some(Completion {
                lag_us: 0,
                first: Attempt { latency_us: 1000, is_success },
                peer_index: None,
                error: None,
                retry: (!is_success).then_some(Attempt { latency_us: 3000, is_success: is_scan }),
                scan: is_scan.then(|| Box::new(details)),
            })
        };
        let completions: Vec<_> = requests.iter().map(complete_request).collect();
        let report = LoadReport::build(&plan, requests.iter().zip(&completions));
        assert_eq!(report.warm_scans.max_ms, 1.0);
        assert_eq!(report.cold_scans.success_rate, 0.0);
        assert_eq!(
            report.warm_scans.count + report.cold_scans.count,
            report.scans.with_retry.count
        );
        assert_eq!(report.scans.with_retry.max_ms, 3.0);
        assert_eq!(report.time_to_error.max_ms, 1.0);
        assert!(
            report.writes.goodput_per_s
                < report.writes.with_retry.count as f64 / plan.get_duration().as_secs_f64()
        );
        assert!(report.most_popular_scans.count > report.scans.with_retry.count / 5);
        assert_eq!(report.availability.outages.len(), 1);

        let count_failures = |report: &LoadReport| {
            let mut verdict = Verdict::default();
            report.check_acknowledgements(&mut verdict);
            verdict.failures.len()
        };
        assert_eq!(count_failures(&report), 0);
        let calm_plan = Plan { storm_period: None, ..plan.clone() };
        let calm_report = LoadReport::build(&calm_plan, requests.iter().zip(&completions));
        assert_eq!(count_failures(&calm_report), 1);
    }
}
