//! The figures of a run, and their text.

use std::{fmt, time::Duration};

use dorado_node::NodeStatus;

use super::{critical_path::Breakdown, load::Outcome, workload::Arrival};

/// Violations that the text lists.
const LISTED_VIOLATION_COUNT: usize = 10;
/// The slowest one in this many scans has a breakdown of its own.
const SLOWEST_SCAN_DIVISOR: usize = 100;

/// The latencies of a set of requests in ascending order. A failed request has [`Duration::MAX`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Latencies(Vec<Duration>);

impl Latencies {
    fn from_outcomes<'a>(outcomes: impl Iterator<Item = &'a Outcome>) -> Latencies {
        let mut latencies: Vec<_> = outcomes.map(|o| o.latency.unwrap_or(Duration::MAX)).collect();
        latencies.sort();
        Latencies(latencies)
    }

    /// Returns the number of requests.
    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the number of requests that failed.
    pub fn count_failures(&self) -> usize {
        self.0.iter().rev().take_while(|latency| **latency == Duration::MAX).count()
    }

    /// Returns the latency within which `percent` of the requests ended, unless there are none.
    pub fn get_percentile(&self, percent: usize) -> Option<Duration> {
        self.0.get((self.0.len() * percent).div_ceil(100).saturating_sub(1)).copied()
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:>9}", self.get_count())?;
        for percent in [50, 90, 99] {
            match self.get_percentile(percent) {
                None => write!(formatter, "{:>9}", "-")?,
                Some(Duration::MAX) => write!(formatter, "{:>9}", "failed")?,
                Some(latency) => write!(formatter, "{:>9}", latency.as_millis())?,
            }
        }
        let failed_share = self.count_failures() as f64 / self.get_count().max(1) as f64;
        write!(formatter, "{:>8.3}%", 100.0 * failed_share)
    }
}

/// The requests that were scheduled in one measured period.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeriodReport {
    /// Every scan.
    pub scans: Latencies,
    /// The scans whose peer had no descriptor of the range, and no connection to 10 of its holders.
    pub cold_scans: Latencies,
    /// The scans whose peer had a descriptor of the range.
    pub cached_scans: Latencies,
    /// The scans of the most popular station.
    pub top_station_scans: Latencies,
    /// Every write.
    pub writes: Latencies,
    /// The critical path of each scan whose peer was not killed, fastest first.
    pub breakdowns: Vec<Breakdown>,
}

impl PeriodReport {
    pub(super) fn new(requests: &[(Arrival, Outcome)], top_station: usize) -> PeriodReport {
        let select = |is_selected: &dyn Fn(&Arrival, &Outcome) -> bool| {
            let selected =
                requests.iter().filter(|(arrival, outcome)| is_selected(arrival, outcome));
            Latencies::from_outcomes(selected.map(|(_, outcome)| outcome))
        };
        let is_scan = |arrival: &Arrival| arrival.reading_index.is_none();
        let mut outcomes: Vec<_> = requests.iter().map(|(_, outcome)| outcome).collect();
        outcomes.sort_by_key(|outcome| outcome.latency.unwrap_or(Duration::MAX));
        PeriodReport {
            scans: select(&|arrival, _| is_scan(arrival)),
            cold_scans: select(&|_, outcome| outcome.is_cold),
            cached_scans: select(&|_, outcome| outcome.had_cached_descriptor),
            top_station_scans: select(&|arrival, _| {
                is_scan(arrival) && arrival.station == top_station
            }),
            writes: select(&|arrival, _| !is_scan(arrival)),
            breakdowns: outcomes.iter().filter_map(|outcome| outcome.breakdown).collect(),
        }
    }
}

fn write_mean_breakdown(
    formatter: &mut fmt::Formatter,
    name: &str,
    breakdowns: &[Breakdown],
) -> fmt::Result {
    let compute_mean = |get_part: fn(&Breakdown) -> u64| {
        breakdowns.iter().map(get_part).sum::<u64>() as f64 / breakdowns.len().max(1) as f64
    };
    write!(formatter, "{name:20}")?;
    let parts: [fn(&Breakdown) -> u64; 6] = [
        |b| b.lookup_ns,
        |b| b.connection_ns,
        |b| b.slow_start_ns,
        |b| b.queue_ns,
        |b| b.transfer_ns,
        |b| b.timeout_ns,
    ];
    for get_part in parts {
        write!(formatter, "{:>11.0}", compute_mean(get_part) / 1e6)?;
    }
    writeln!(formatter, "{:>11.1}", compute_mean(|b| b.call_count))
}

impl fmt::Display for PeriodReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{:20}    count   p50 ms   p90 ms   p99 ms   failed", "")?;
        for (name, latencies) in [
            ("all scans", &self.scans),
            ("cold", &self.cold_scans),
            ("cached descriptor", &self.cached_scans),
            ("top station", &self.top_station_scans),
            ("writes", &self.writes),
        ] {
            writeln!(formatter, "{name:20}{latencies}")?;
        }
        let columns =
            "     lookup connection slow start      queue   transfer    timeout      calls";
        writeln!(formatter, "{:20}{columns}", "critical path, ms")?;
        write_mean_breakdown(formatter, "all scans", &self.breakdowns)?;
        let first_index =
            self.breakdowns.len() - self.breakdowns.len().div_ceil(SLOWEST_SCAN_DIVISOR);
        write_mean_breakdown(formatter, "slowest 1%", &self.breakdowns[first_index..])
    }
}

/// Sums over the running peers. The lookups also include those of the departed ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NetworkState {
    /// The running peers.
    pub peer_count: u64,
    /// The live peers in their routing tables.
    pub known_peer_count: u64,
    /// Those of them that have departed.
    pub stale_record_count: u64,
    /// Their open connections, each counted at both ends.
    pub connection_count: u64,
    /// The connections that they refused at their limits.
    pub refused_connection_count: u64,
    /// The fragments that they lack.
    pub missing_fragment_count: u64,
    /// The descriptors that they decided.
    pub reconfiguration_count: u64,
    /// The bytes of their fragments.
    pub stored_bytes: u64,
    /// Those of the fullest peer.
    pub max_stored_bytes: u64,
    /// Lookups without a cached descriptor that took 1, 2, ... hops.
    pub lookup_hop_counts: [u64; 8],
}

impl NetworkState {
    pub(super) fn add_peer(mut self, status: NodeStatus) -> NetworkState {
        self.peer_count += 1;
        self.known_peer_count += status.known_peer_count;
        self.connection_count += status.traffic.open_connection_count;
        self.refused_connection_count += status.traffic.refused_connection_count;
        self.missing_fragment_count += status.missing_fragment_count;
        self.reconfiguration_count += status.reconfiguration_count;
        self.stored_bytes += status.stored_bytes;
        self.max_stored_bytes = self.max_stored_bytes.max(status.stored_bytes);
        for (total, count) in self.lookup_hop_counts.iter_mut().zip(status.lookup_hop_counts) {
            *total += count;
        }
        self
    }
}

impl fmt::Display for NetworkState {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{} peers, each with {} routing records ({:.1} stale) and {} connections; {} refused connections, \
             {} reconfigurations, {} missing fragments, max/mean bytes {:.2}",
            self.peer_count,
            self.known_peer_count / self.peer_count,
            self.stale_record_count as f64 / self.peer_count as f64,
            self.connection_count / self.peer_count,
            self.refused_connection_count,
            self.reconfiguration_count,
            self.missing_fragment_count,
            (self.max_stored_bytes * self.peer_count) as f64 / self.stored_bytes.max(1) as f64,
        )
    }
}

/// The result of `dorado-sim scale`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScaleReport {
    /// The measured periods.
    pub periods: Vec<PeriodReport>,
    /// The peers at the start of the load.
    pub initial_state: NetworkState,
    /// The peers at its end.
    pub final_state: NetworkState,
    /// The ranges that the audit found.
    pub range_count: usize,
    /// Those of them in which fewer than 10 holders are synced, or can obtain every fragment.
    pub lost_range_count: usize,
    /// The stations whose keys the audit could not list.
    pub unreadable_station_count: usize,
    /// The wrong answers.
    pub violations: Vec<String>,
}

impl ScaleReport {
    /// Returns the share of the load's lookups that took at most `hop_count` hops.
    pub fn compute_lookup_share(&self, hop_count: usize) -> f64 {
        let count_lookups = |hop_count: usize| {
            let sum_counts =
                |state: &NetworkState| state.lookup_hop_counts.iter().take(hop_count).sum::<u64>();
            sum_counts(&self.final_state) - sum_counts(&self.initial_state)
        };
        count_lookups(hop_count) as f64 / count_lookups(usize::MAX).max(1) as f64
    }
}

impl fmt::Display for ScaleReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (index, period) in self.periods.iter().enumerate() {
            writeln!(formatter, "period {}, simulated\n{period}", index + 1)?;
        }
        writeln!(formatter, "{}", self.final_state)?;
        let shares = [1, 2, 3].map(|count| 100.0 * self.compute_lookup_share(count));
        writeln!(formatter, "lookups within 1, 2 and 3 hops: {shares:.1?} %")?;
        writeln!(
            formatter,
            "{} of {} ranges lost, {} stations unreadable, {} wrong answers",
            self.lost_range_count,
            self.range_count,
            self.unreadable_station_count,
            self.violations.len()
        )?;
        let mut listed = self.violations.iter().take(LISTED_VIOLATION_COUNT);
        listed.try_for_each(|violation| writeln!(formatter, "  {violation}"))
    }
}
