//! Outages as the clients saw them, kept apart from safety.
//!
//! The faults may come from outside this process, so an outage is inferred from the replies alone:
//! it is a run of failed attempts with no pause of [`OUTAGE_SEPARATION`] between them.

use std::{fmt, ops::Range, time::Duration};

use jiff::Timestamp;
use serde::Serialize;

use crate::{clock::parse_duration, load::plan::RequestKind};

/// The time without a failed attempt in flight that ends an outage.
const OUTAGE_SEPARATION: Duration = Duration::from_secs(2);
/// The text report lists this many outages, and the JSON report all of them.
const MAX_LISTED_OUTAGE_COUNT: usize = 30;

/// The flags for runs with outages.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Outages")]
pub struct OutageOptions {
    /// Only safety and the final recovery decide the exit code, not availability during the load
    #[arg(long)]
    pub expect_outages: bool,
    /// Maximum wait after the load for every peer to answer and for repair to finish
    #[arg(long, default_value = "5m", value_parser = parse_duration)]
    pub recovery_timeout: Duration,
}

/// The times of all attempts of a load.
#[derive(Default)]
pub struct AvailabilityLog {
    /// The reply times of the successful attempts, indexed by [`RequestKind`].
    success_times: [Vec<Duration>; 2],
    failures: Vec<(RequestKind, Range<Duration>)>,
}

/// One period in which attempts failed. Others may have succeeded during it.
#[derive(Clone, Debug, Serialize)]
pub struct Outage {
    /// When the first failed attempt was sent, in UTC.
    pub started_at: String,
    /// From then to the end of the last failed attempt.
    pub duration_s: f64,
    /// The failed attempts.
    pub failure_count: usize,
    /// The longest time without an acknowledged write. Infinite if none followed during the load.
    pub write_gap_s: f64,
    /// The same for complete scans.
    pub scan_gap_s: f64,
}

/// The availability during the load. Every attempt counts, also a retry.
#[derive(Clone, Debug, Default, Serialize)]
pub struct AvailabilityReport {
    /// The share of write attempts that were acknowledged.
    pub acknowledged_write_rate: f64,
    /// The share of scan attempts that were complete.
    pub complete_scan_rate: f64,
    /// The outages, in time order.
    pub outages: Vec<Outage>,
}

impl AvailabilityLog {
    /// Records an attempt that was in flight during `period`.
    pub fn record_attempt(&mut self, kind: RequestKind, period: Range<Duration>, is_success: bool) {
        if is_success {
            self.success_times[kind as usize].push(period.end);
        } else {
            self.failures.push((kind, period));
        }
    }

    /// Returns the figures of the attempts, whose times count from `origin`.
    pub fn build_report(&mut self, origin: Timestamp) -> AvailabilityReport {
        self.success_times.iter_mut().for_each(|times| times.sort_unstable());
        self.failures.sort_unstable_by_key(|(_, period)| period.start);
        let mut runs: Vec<(Range<Duration>, usize)> = Vec::new();
        for (_, period) in &self.failures {
            match runs.last_mut() {
                Some((run, count)) if period.start < run.end + OUTAGE_SEPARATION => {
                    run.end = run.end.max(period.end);
                    *count += 1;
                }
                _ => runs.push((period.clone(), 1)),
            }
        }
        let build_outage = |(period, failure_count): (Range<Duration>, usize)| Outage {
            started_at: format!("{:.1}", origin + period.start),
            duration_s: (period.end - period.start).as_secs_f64(),
            failure_count,
            write_gap_s: self.measure_longest_gap_s(RequestKind::Write, &period),
            scan_gap_s: self.measure_longest_gap_s(RequestKind::Scan, &period),
        };
        AvailabilityReport {
            acknowledged_write_rate: self.compute_success_rate(RequestKind::Write),
            complete_scan_rate: self.compute_success_rate(RequestKind::Scan),
            outages: runs.into_iter().map(build_outage).collect(),
        }
    }

    fn compute_success_rate(&self, kind: RequestKind) -> f64 {
        let success_count = self.success_times[kind as usize].len();
        let failure_count = self.failures.iter().filter(|(other, _)| *other == kind).count();
        success_count as f64 / (success_count + failure_count) as f64
    }

    /// Returns the longest time between consecutive successes that overlaps `period`.
    fn measure_longest_gap_s(&self, kind: RequestKind, period: &Range<Duration>) -> f64 {
        let times = &self.success_times[kind as usize];
        let first_index = times.partition_point(|time| *time <= period.start);
        let mut previous_time = times[..first_index].last().copied().unwrap_or(period.start);
        let mut longest_gap = Duration::ZERO;
        for &time in &times[first_index..] {
            longest_gap = longest_gap.max(time - previous_time);
            if time >= period.end {
                return longest_gap.as_secs_f64();
            }
            previous_time = time;
        }
        // A slow failure can outlast the load while other attempts succeed up to its end.
        if first_index < times.len() {
            return longest_gap.max(period.end - previous_time).as_secs_f64();
        }
        f64::INFINITY
    }
}

impl fmt::Display for AvailabilityReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "available:  {:.3}% of write attempts acknowledged, {:.3}% of scan attempts complete, \
             {} outages",
            self.acknowledged_write_rate * 100.0,
            self.complete_scan_rate * 100.0,
            self.outages.len()
        )?;
        for outage in self.outages.iter().take(MAX_LISTED_OUTAGE_COUNT) {
            let Outage { started_at, duration_s, failure_count, write_gap_s, scan_gap_s } = outage;
            writeln!(
                output,
                "  {started_at}: {failure_count} failures in {duration_s:.1} s; \
                 no write for {write_gap_s:.1} s, no scan for {scan_gap_s:.1} s"
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::{RequestKind::*, *};

    #[test]
    fn reports_each_outage_with_the_time_until_each_kind_succeeds_again() {
        let mut log = AvailabilityLog::default();
        for second in 0..40 {
            let period = Duration::from_secs(second)..Duration::from_secs(second + 1);
            log.record_attempt(Write, period.clone(), !matches!(second, 10..20 | 38..));
            log.record_attempt(Scan, period, !matches!(second, 10..15 | 38..));
        }
        let report = log.build_report(Timestamp::UNIX_EPOCH);
        let list_figures =
            |o: &Outage| (o.failure_count, o.duration_s, o.write_gap_s, o.scan_gap_s);
        let figures: Vec<_> = report.outages.iter().map(list_figures).collect();
        assert_eq!(figures, [(15, 10.0, 11.0, 6.0), (4, 2.0, f64::INFINITY, f64::INFINITY)]);
        assert_eq!(report.acknowledged_write_rate, 0.7);
    }
}
