//! Sends the scheduled requests, and applies the churn.

use std::{sync::Arc, time::Duration};

use dorado_core::quorum::{DATA_FRAGMENT_COUNT, READ_QUORUM, SLOT_COUNT, STORE_QUORUM};
use futures::channel::oneshot::Receiver;

use super::{
    Run, Setting,
    checker::{check_scan, collect_scan},
    churn::ChurnEvent,
    critical_path::{Breakdown, ScanTrace},
    network::{AccessLink, Presence},
    workload::{Arrival, REQUEST_TIMEOUT},
};

/// A station writes through as many peers as keep it under this share of each one's uplink.
const MAX_STATION_UPLINK_SHARE: f64 = 0.25;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The end of one request. The default is that of a request whose peer was killed under it.
#[derive(Clone, Debug, Default)]
pub(super) struct Outcome {
    /// `None` for a refused write or an incomplete scan.
    pub latency: Option<Duration>,
    pub violation: Option<String>,
    pub had_cached_descriptor: bool,
    /// True if the scan had no cached descriptor, and a read quorum of its calls had no connection.
    pub is_cold: bool,
    /// `None` for a write, and if the peer was killed.
    pub breakdown: Option<Breakdown>,
}

impl Run<'_> {
    /// Runs the load and the churn, and returns the outcome of each of the workload's arrivals.
    pub(super) fn run_load(
        &mut self,
        churn: &[(Duration, ChurnEvent)],
    ) -> Result<Vec<Outcome>, String> {
        let start_time = self.simulation.get_time();
        let workload = self.workload.clone();
        let mut arrivals = workload.arrivals.iter().peekable();
        let mut churn = churn.iter().peekable();
        let mut tasks = Vec::with_capacity(workload.arrivals.len());
        let mut next_progress_time = PROGRESS_INTERVAL;
        while self.simulation.get_time() - start_time < self.options.get_load_duration()
            || churn.peek().is_some()
        {
            let step_end = self.simulation.get_step_end() - start_time;
            while let Some((_, event)) = churn.next_if(|(time, _)| *time < step_end) {
                self.apply_churn(*event)?;
            }
            while let Some(arrival) = arrivals.next_if(|arrival| arrival.time < step_end) {
                tasks.push(match arrival.reading_index {
                    Some(index) => self.send_write(*arrival, index, start_time + arrival.time),
                    None => self.send_scan(*arrival, start_time + arrival.time),
                });
            }
            self.simulation.run_step();
            if step_end >= next_progress_time {
                self.log_state(&format!("{} s of load", next_progress_time.as_secs()));
                next_progress_time += PROGRESS_INTERVAL;
            }
        }
        Ok(self.simulation.run_tasks(tasks).into_iter().map(Option::unwrap_or_default).collect())
    }

    fn apply_churn(&mut self, event: ChurnEvent) -> Result<(), String> {
        match event {
            ChurnEvent::Start { index } => return self.join_peer(index),
            ChurnEvent::Departure { index, will_return } => {
                let is_silent =
                    self.options.silent_departures || self.options.setting == Setting::Field;
                let presence = if is_silent { Presence::Silent } else { Presence::Refusing };
                self.simulation.kill_host(index, presence);
                if !will_return {
                    self.simulation.hosts[index].disk = Arc::default();
                }
            }
        }
        Ok(())
    }

    fn send_write(&self, arrival: Arrival, index: u32, time: Duration) -> Receiver<Outcome> {
        let station = arrival.station;
        let sent_bytes =
            self.workload.get_appended_bytes(station) as usize * SLOT_COUNT / DATA_FRAGMENT_COUNT;
        let bytes_per_second = sent_bytes as f64 / self.options.get_load_duration().as_secs_f64();
        let peer_bytes_per_second =
            MAX_STATION_UPLINK_SHARE * AccessLink::HOME.uplink_bytes_per_second as f64;
        let peer_count = (bytes_per_second / peer_bytes_per_second).ceil() as usize;
        let peer_offset = index as usize % peer_count;
        let host_index = self.station_hosts[(station + peer_offset) % self.station_hosts.len()];
        let (host, node) = self.simulation.find_running_host(host_index);
        let process = host.process.clone();
        let workload = self.workload.clone();
        host.spawn_task(async move {
            process.as_runtime().sleep_until(time).await;
            let write = workload.create_write(station, index);
            let Ok(receipt) = node.write(write, REQUEST_TIMEOUT).await else {
                return Outcome::default();
            };
            let now = process.as_runtime().now();
            workload.record_acknowledgement(station, index, now);
            let count = receipt.durable_fragment_count;
            let violation = (!(STORE_QUORUM..=SLOT_COUNT).contains(&count))
                .then(|| format!("wrong durable count: {count} for station {station}"));
            Outcome { latency: Some(now - time), violation, ..Outcome::default() }
        })
    }

    fn send_scan(&mut self, arrival: Arrival, time: Duration) -> Receiver<Outcome> {
        let (host, node) = self.simulation.choose_running_host(&mut self.random);
        let process = host.process.clone();
        let workload = self.workload.clone();
        host.spawn_task(async move {
            process.as_runtime().sleep_until(time).await;
            let request = workload.create_scan(arrival.station, arrival.time);
            let trace = ScanTrace::default();
            let answer = trace.trace_future(collect_scan(&node, request.clone())).await;
            let now = process.as_runtime().now();
            let (_, summary) = &answer;
            Outcome {
                latency: summary.missing.is_empty().then(|| now - time),
                violation: check_scan(&workload, arrival.station, &request, time, &answer).err(),
                had_cached_descriptor: !summary.had_cold_route,
                is_cold: summary.had_cold_route && trace.get_cold_call_count() >= READ_QUORUM,
                breakdown: Some(trace.finish_trace(time.as_nanos() as u64, now.as_nanos() as u64)),
            }
        })
    }
}
