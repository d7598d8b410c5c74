//! The open-loop load. A request starts at its scheduled time whatever the earlier ones do, and its
//! latency counts from that time, so a stall cannot hide behind the requests that it delays.

use std::{ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    arrivals::send_open_loop,
    availability::{AvailabilityLog, AvailabilityReport, RequestKind},
    cluster::{Cluster, Peer},
    session::{Outcome, Session},
    statistics::{Latencies, MessageGroups, Percentiles},
    workload::Reading,
};

/// One scheduled request.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The time from the start of the load.
    pub time: Duration,
    /// The type.
    pub kind: RequestKind,
    /// The station.
    pub station: u32,
}

/// The latencies of one type of request.
#[derive(Default)]
struct RequestStatistics {
    first_attempt: Latencies,
    with_retry: Latencies,
    outside_storm: Latencies,
    errors: MessageGroups,
}

/// The figures of one type of request. Latencies count from the scheduled time.
#[derive(Clone, Debug, Serialize)]
pub struct RequestReport {
    /// A request fails if its first attempt does.
    pub first_attempt: Percentiles,
    /// A request fails if its one retry through another peer does too.
    pub with_retry: Percentiles,
    /// As `with_retry`, for the requests that were scheduled outside the storm.
    pub outside_storm: Percentiles,
    /// The failures of all attempts.
    pub errors: MessageGroups,
}

impl RequestStatistics {
    fn build_report(&self) -> RequestReport {
        RequestReport {
            first_attempt: self.first_attempt.compute_percentiles(),
            with_retry: self.with_retry.compute_percentiles(),
            outside_storm: self.outside_storm.compute_percentiles(),
            errors: self.errors.clone(),
        }
    }
}

#[derive(Default)]
struct Statistics {
    writes: RequestStatistics,
    scans: RequestStatistics,
    warm_scans: Latencies,
    cold_scans: Latencies,
    generator_lag: Latencies,
    short_scan_count: u64,
    availability: AvailabilityLog,
}

/// The figures of the load.
#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    /// The appends.
    pub writes: RequestReport,
    /// The scans, to their last byte.
    pub scans: RequestReport,
    /// The first attempts of scans whose peer had the first descriptor cached.
    pub warm_scans: Percentiles,
    /// The other first attempts, also those that ended without a summary.
    pub cold_scans: Percentiles,
    /// The time from a request's scheduled time to its start. It is part of every latency.
    pub generator_lag: Percentiles,
    /// Complete scans with fewer records than the profile's count.
    pub short_scan_count: u64,
    /// The outages.
    pub availability: AvailabilityReport,
}

/// Sends scheduled requests and collects their latencies.
pub struct LoadGenerator {
    session: Arc<Session>,
    cluster: Arc<Cluster>,
    /// The session's time at which the load starts.
    start: Duration,
    /// Timed from `start`.
    storm_period: Option<Range<Duration>>,
    /// True if each station writes through a peer of its own, and not through a random one.
    has_station_peers: bool,
    statistics: Mutex<Statistics>,
}

impl LoadGenerator {
    /// Returns a generator whose schedule counts from the session's time `start`.
    pub fn new(
        session: Arc<Session>,
        cluster: Arc<Cluster>,
        start: Duration,
        storm_period: Option<Range<Duration>>,
    ) -> Arc<LoadGenerator> {
        Arc::new(LoadGenerator {
            session,
            cluster,
            start,
            storm_period,
            has_station_peers: false,
            statistics: Mutex::default(),
        })
    }

    /// Returns a generator in which each station writes through a peer of its own.
    pub fn with_station_peers(self: Arc<Self>) -> Arc<LoadGenerator> {
        let generator = Arc::into_inner(self).expect("the generator has not started");
        Arc::new(LoadGenerator { has_station_peers: true, ..generator })
    }

    /// Sends `arrivals`, which are in time order, and returns once all of them have ended.
    pub async fn send_arrivals(self: Arc<Self>, arrivals: Vec<Arrival>) -> LoadReport {
        let (sender, recorder, start) = (self.clone(), self.clone(), self.start);
        send_open_loop(
            arrivals.into_iter().map(move |arrival| (start + arrival.time, arrival)),
            self.session.clock,
            move |arrival| sender.clone().send_request(arrival),
            move |arrival, failure| {
                let replied_at = recorder.session.clock.now();
                let outcome = Outcome { replied_at, failure: Some(failure) };
                recorder.record_request(arrival, &outcome, None);
            },
        )
        .await;
        let mut statistics = self.statistics.lock();
        LoadReport {
            availability: statistics.availability.build_report(self.session.clock),
            writes: statistics.writes.build_report(),
            scans: statistics.scans.build_report(),
            warm_scans: statistics.warm_scans.compute_percentiles(),
            cold_scans: statistics.cold_scans.compute_percentiles(),
            generator_lag: statistics.generator_lag.compute_percentiles(),
            short_scan_count: statistics.short_scan_count,
        }
    }

    async fn send_request(self: Arc<Self>, arrival: Arrival) {
        let lag = self.session.clock.now().saturating_sub(self.start + arrival.time);
        self.statistics.lock().generator_lag.record(Some(lag));
        let reading = (arrival.kind == RequestKind::Write)
            .then(|| self.session.checker.allocate_reading(arrival.station));
        let peer = match reading {
            Some(_) if self.has_station_peers => self.cluster.find_station_peer(arrival.station),
            _ => self.cluster.choose_peer(None),
        };
        let (first, is_warm) = self.send_attempt(&peer, arrival.station, reading).await;
        if arrival.kind == RequestKind::Scan {
            let Statistics { warm_scans, cold_scans, .. } = &mut *self.statistics.lock();
            let latencies = if is_warm { warm_scans } else { cold_scans };
            latencies.record(self.compute_latency(arrival, &first));
        }
        if first.failure.is_none() {
            return self.record_request(arrival, &first, None);
        }
        let other_peer = self.cluster.choose_peer(Some(&peer));
        let (retry, _) = self.send_attempt(&other_peer, arrival.station, reading).await;
        self.record_request(arrival, &first, Some(&retry));
    }

    /// Writes `reading`, or scans `station` if there is none. Also returns whether the route of a
    /// scan was warm.
    async fn send_attempt(
        &self,
        peer: &Peer,
        station: u32,
        reading: Option<Reading>,
    ) -> (Outcome, bool) {
        if let Some(reading) = reading {
            return (self.session.write_reading(&peer.client, reading).await, false);
        }
        let workload = self.session.get_workload();
        let request = workload.build_profile_scan(station);
        let scan = self.session.scan_station(&peer.client, station, request).await;
        let is_short = scan.record_count < workload.profile.get_scan_count() as usize;
        if is_short && scan.outcome.failure.is_none() {
            self.statistics.lock().short_scan_count += 1;
        }
        (scan.outcome, scan.had_cold_route == Some(false))
    }

    fn compute_latency(&self, arrival: Arrival, outcome: &Outcome) -> Option<Duration> {
        let scheduled_at = self.start + arrival.time;
        outcome.failure.is_none().then(|| outcome.replied_at.saturating_sub(scheduled_at))
    }

    fn record_request(&self, arrival: Arrival, first: &Outcome, retry: Option<&Outcome>) {
        let mut statistics = self.statistics.lock();
        let mut sent_at = self.start + arrival.time;
        for Outcome { replied_at, failure } in [Some(first), retry].into_iter().flatten() {
            let period = sent_at..sent_at.max(*replied_at);
            statistics.availability.record_attempt(arrival.kind, period, failure.is_none());
            sent_at = *replied_at;
        }
        let statistics = match arrival.kind {
            RequestKind::Write => &mut statistics.writes,
            RequestKind::Scan => &mut statistics.scans,
        };
        let final_latency = self.compute_latency(arrival, retry.unwrap_or(first));
        statistics.first_attempt.record(self.compute_latency(arrival, first));
        statistics.with_retry.record(final_latency);
        if !self.storm_period.as_ref().is_some_and(|period| period.contains(&arrival.time)) {
            statistics.outside_storm.record(final_latency);
        }
        for outcome in [Some(first), retry].into_iter().flatten() {
            outcome.failure.iter().for_each(|message| statistics.errors.record(message));
        }
    }
}
