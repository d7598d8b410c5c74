//! The first attempts by the class of the peer through which they entered, and the slowest of them.

use std::{cmp::Reverse, collections::BTreeMap, fmt};

use dorado_client::ScanTiming;
use serde::Serialize;

use crate::{
    cluster::Cluster,
    load::plan::RequestKind,
    report::load::Exchange,
    statistics::{Latencies, Percentiles, write_percentile_table},
};

/// The requests of each kind that the text report lists. The JSON has all.
const MAX_LISTED_COUNT: usize = 12;

/// A first attempt that failed, or that is among the slowest 1% of its kind.
#[derive(Clone, Debug, Serialize)]
struct SlowRequest {
    /// Its scheduled time, from the start of the load.
    time_s: f64,
    station: u32,
    peer_index: usize,
    peer_class: String,
    latency_ms: u32,
    error: Option<Box<str>>,
    timing: Option<ScanTiming>,
}

/// The figures of one kind of request.
#[derive(Clone, Debug, Serialize)]
struct KindReport {
    name: &'static str,
    /// It is empty unless the peers have homes.
    classes: BTreeMap<String, Percentiles>,
    /// Slowest first.
    slow_requests: Vec<SlowRequest>,
}

/// The figures of scans and of writes.
#[derive(Clone, Debug, Serialize)]
pub struct SlowestReport([KindReport; 2]);

impl SlowestReport {
    /// Returns the figures of `exchanges`, which entered through the peers of `cluster`.
    pub fn build<'a>(
        cluster: &Cluster,
        exchanges: impl Iterator<Item = Exchange<'a>> + Clone,
    ) -> SlowestReport {
        let testbed = cluster.get_testbed().ok();
        let get_class = |index| Some(testbed?.get_home(index).kind.to_string());
        let build_report = |(name, kind)| {
            let of_kind = exchanges.clone().filter(|(request, _)| request.kind == kind);
            let mut sent = Vec::from_iter(of_kind.filter_map(|(request, completion)| {
                let completion = completion.as_ref()?;
                Some((request, completion, completion.peer_index? as usize))
            }));
            let mut classes = BTreeMap::<String, Latencies>::new();
            for (_, completion, index) in &sent {
                if let Some(class) = get_class(*index) {
                    classes.entry(class).or_default().record(completion.first.get_latency());
                }
            }
            sent.sort_by_key(|(_, completion, _)| Reverse(completion.first.latency_us));
            let slowest_count = sent.len().div_ceil(100);
            let selected = sent.into_iter().enumerate().filter(|(rank, (_, completion, _))| {
                *rank < slowest_count || !completion.first.is_success
            });
            let slow_requests =
                selected.map(|(_, (request, completion, peer_index))| SlowRequest {
                    time_s: request.time.as_secs_f64(),
                    station: request.station,
                    peer_index,
                    peer_class: get_class(peer_index).unwrap_or_default(),
                    latency_ms: completion.first.latency_us / 1000,
                    error: completion.error.clone(),
                    timing: completion.scan.as_ref().and_then(|scan| scan.timing),
                });
            let classes = classes.into_iter();
            KindReport {
                name,
                classes: classes.map(|(class, all)| (class, all.compute_percentiles())).collect(),
                slow_requests: slow_requests.collect(),
            }
        };
        SlowestReport(
            [("scan", RequestKind::Scan), ("write", RequestKind::Write)].map(build_report),
        )
    }
}

impl fmt::Display for SlowRequest {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SlowRequest { time_s, station, peer_index, peer_class, latency_ms, .. } = self;
        write!(
            output,
            "{latency_ms:>9} ms  at {time_s:>5.1} s, station {station:>3}, peer {peer_index:>3} {peer_class}"
        )?;
        if let Some(timing) = self.timing {
            let ScanTiming { lookup_us, connection_us, queue_us, transfer_us, .. } = timing;
            let [lookup, connection, queue, transfer] =
                [lookup_us, connection_us, queue_us, transfer_us].map(|time_us| time_us / 1000);
            write!(
                output,
                "; lookup {lookup}, connection {connection}, queue {queue}, transfer {transfer}"
            )?;
        }
        self.error.iter().try_for_each(|error| write!(output, "; {error}"))
    }
}

impl fmt::Display for SlowestReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for KindReport { name, classes, slow_requests } in &self.0 {
            if classes.len() > 1 {
                writeln!(output, "\n{name}s by the peer through which they entered:")?;
                let rows = classes.iter().map(|(class, row)| (class.as_str(), row));
                write_percentile_table(output, &Vec::from_iter(rows))?;
            }
            writeln!(output, "\nslowest and failed {name}s ({}):", slow_requests.len())?;
            for request in slow_requests.iter().take(MAX_LISTED_COUNT) {
                writeln!(output, "{request}")?;
            }
        }
        Ok(())
    }
}
