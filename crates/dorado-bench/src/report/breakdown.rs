//! Where the time of a typical scan and of the slowest scans goes.
//!
//! The percentiles of the phases would not add up to a scan's time. So the scans are ranked by
//! their whole time, and each phase is averaged over a band of ranks.

use std::fmt;

use dorado_client::ScanTiming;
use serde::Serialize;

/// The band around the median, and that of the slowest scans, in percent of the ranks.
const MEDIAN_BAND: [usize; 2] = [45, 55];
const SLOWEST_BAND: [usize; 2] = [99, 100];

/// One complete scan.
#[derive(Clone, Copy, Debug)]
pub struct TimedScan {
    /// From its scheduled time to its last byte.
    pub latency_us: u32,
    /// Its peer's account of its critical path.
    pub timing: ScanTiming,
}

/// The means of a band of scans.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
struct Band {
    count: usize,
    total_ms: f64,
    lookup_ms: f64,
    connection_ms: f64,
    queue_ms: f64,
    transfer_ms: f64,
    /// The rest of `total_ms`: decoding, backoff between retries, HTTP and the generator's lag.
    other_ms: f64,
    new_connections: f64,
}

impl Band {
    /// `scans` is sorted by latency and is not empty. A band has at least one scan.
    fn measure(scans: &[TimedScan], [low_percent, high_percent]: [usize; 2]) -> Band {
        let start = scans.len() * low_percent / 100;
        let scans = &scans[start..(scans.len() * high_percent).div_ceil(100)];
        let compute_mean = |get_value: fn(&TimedScan) -> u64| {
            scans.iter().map(get_value).sum::<u64>() as f64 / scans.len() as f64
        };
        let total_ms = compute_mean(|scan| scan.latency_us.into()) / 1e3;
        let lookup_ms = compute_mean(|scan| scan.timing.lookup_us) / 1e3;
        let connection_ms = compute_mean(|scan| scan.timing.connection_us) / 1e3;
        let queue_ms = compute_mean(|scan| scan.timing.queue_us) / 1e3;
        let transfer_ms = compute_mean(|scan| scan.timing.transfer_us) / 1e3;
        Band {
            count: scans.len(),
            total_ms,
            lookup_ms,
            connection_ms,
            queue_ms,
            transfer_ms,
            other_ms: total_ms - lookup_ms - connection_ms - queue_ms - transfer_ms,
            new_connections: compute_mean(|scan| scan.timing.new_connections),
        }
    }
}

/// The breakdown of one class of scans.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Breakdown {
    median: Band,
    slowest_percent: Band,
}

impl Breakdown {
    /// Returns the breakdown of `scans`, unless there are none.
    pub fn compute(mut scans: Vec<TimedScan>) -> Option<Breakdown> {
        scans.sort_unstable_by_key(|scan| scan.latency_us);
        (!scans.is_empty()).then(|| Breakdown {
            median: Band::measure(&scans, MEDIAN_BAND),
            slowest_percent: Band::measure(&scans, SLOWEST_BAND),
        })
    }
}

/// Writes a table of the classes that have a breakdown, or nothing if none has.
pub fn write_breakdown_table(
    output: &mut fmt::Formatter<'_>,
    classes: &[(&str, Option<Breakdown>)],
) -> fmt::Result {
    if classes.iter().all(|(_, breakdown)| breakdown.is_none()) {
        return Ok(());
    }
    write!(output, "\n{:<26}{:>9}", "breakdown (mean ms)", "count")?;
    for title in ["total", "lookup", "connection", "queue", "transfer", "other", "dials"] {
        write!(output, "{title:>11}")?;
    }
    writeln!(output)?;
    for (class, breakdown) in classes {
        let Some(Breakdown { median, slowest_percent }) = breakdown else { continue };
        for (name, band) in [("median", median), ("slowest 1%", slowest_percent)] {
            write!(output, "{:<26}{:>9}", format!("{class}, {name}"), band.count)?;
            let Band { total_ms, lookup_ms, connection_ms, queue_ms, transfer_ms, .. } = *band;
            for time_ms in [total_ms, lookup_ms, connection_ms, queue_ms, transfer_ms] {
                write!(output, "{time_ms:>11.2}")?;
            }
            writeln!(output, "{:>11.2}{:>11.1}", band.other_ms, band.new_connections)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A scan of `total_ms` that spends 1 ms in the transfer, and above 198 ms also 100 in a lookup.
    fn build_scan(total_ms: u32) -> TimedScan {
        let lookup_us = if total_ms > 198 { 100_000 } else { 0 };
        let timing = ScanTiming { lookup_us, transfer_us: 1000, ..ScanTiming::default() };
        TimedScan { latency_us: total_ms * 1000, timing }
    }

    #[test]
    fn bands_average_the_scans_at_their_ranks() {
        let Breakdown { median, slowest_percent } =
            Breakdown::compute((1..=200).rev().map(build_scan).collect()).unwrap();
        let list_figures = |band: Band| (band.count, band.total_ms, band.lookup_ms, band.other_ms);
        assert_eq!(list_figures(median), (20, 100.5, 0.0, 99.5));
        assert_eq!(list_figures(slowest_percent), (2, 199.5, 100.0, 98.5));
    }

    #[test]
    fn single_scan_is_both_bands() {
        let breakdown = Breakdown::compute(vec![build_scan(7)]).unwrap();
        assert_eq!(breakdown.median, breakdown.slowest_percent);
        assert!(Breakdown::compute(Vec::new()).is_none());
    }
}
