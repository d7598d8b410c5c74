//! The requests of the main job. A request starts at its scheduled time, and its latency counts from
//! that time, so a stall cannot hide behind the requests that it delays. A failed request is retried
//! once through another peer.

use std::{sync::Arc, time::Duration};

use dorado_client::ScanTiming;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    generator::run_open_loop,
    plan::{Plan, Request, RequestKind},
    readers::ReaderPool,
    uploads::Consoles,
};
use crate::{
    checker::DATA_FRAGMENT_COUNT,
    cluster::{Cluster, Peer},
    session::{Outcome, ScanOutcome, Session},
    statistics::MessageGroups,
    workload::Reading,
};

/// What the peer of a scan knew beforehand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// It had the descriptor of the first range.
    Warm,
    /// It lacked the descriptor, but had connections to holders. Also a scan without a summary.
    Uncached,
    /// It lacked the descriptor, and had no connection to the holders beyond its routing links.
    Cold,
}

impl Route {
    /// A reader that has just restarted has no connections but its routing links. Any other peer
    /// shows that it had none to the holders by opening as many as a read needs.
    fn classify(scan: &ScanOutcome, is_restarted_reader: bool) -> Route {
        let has_dialled_holders =
            scan.timing.is_some_and(|timing| timing.new_connections >= DATA_FRAGMENT_COUNT as u64);
        match scan.had_cold_route {
            Some(false) => Route::Warm,
            _ if is_restarted_reader || has_dialled_holders => Route::Cold,
            _ => Route::Uncached,
        }
    }
}

/// One attempt of a request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// From the request's scheduled time to the end of this attempt.
    pub latency_us: u32,
    /// False for an error or an incomplete scan.
    pub is_success: bool,
}

impl Attempt {
    /// Returns the time from the request's scheduled time to the end of this attempt.
    pub fn get_elapsed(self) -> Duration {
        Duration::from_micros(self.latency_us.into())
    }

    /// Returns the same time for a success.
    pub fn get_latency(self) -> Option<Duration> {
        self.is_success.then(|| self.get_elapsed())
    }
}

/// What is known of the first attempt of a scan.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScanDetails {
    /// What its peer knew.
    pub route: Route,
    /// The records that it returned.
    pub record_count: u32,
    /// Its peer's account of its time.
    pub timing: Option<ScanTiming>,
}

/// The outcome of a request that was due.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Completion {
    /// From the scheduled time to the start of the first attempt.
    pub lag_us: u32,
    /// The first attempt.
    pub first: Attempt,
    /// The peer through which it entered. `None` if the generator could not send it.
    pub peer_index: Option<u32>,
    /// Its error, or the reason why its scan is incomplete.
    pub error: Option<Box<str>>,
    /// The attempt that followed a failure.
    pub retry: Option<Attempt>,
    /// `None` for a write.
    pub scan: Option<Box<ScanDetails>>,
}

impl Completion {
    /// Returns the latency of a success in either attempt.
    pub fn get_latency(&self) -> Option<Duration> {
        self.retry.unwrap_or(self.first).get_latency()
    }
}

/// The replies to a list of requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replies {
    /// In the order of the requests. `None` for a cold scan for which no reader was ready.
    pub completions: Vec<Option<Completion>>,
    /// What went wrong in any attempt.
    pub failures: Failures,
}

/// What went wrong in the attempts of a load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failures {
    /// The errors of writes.
    pub write_errors: MessageGroups,
    /// The errors of scans, and the reasons of incomplete ones.
    pub scan_errors: MessageGroups,
    /// Complete scans with fewer records than the profile's count.
    pub short_scan_count: u64,
}

impl Failures {
    /// Adds the failures of `other`.
    pub fn merge(&mut self, other: &Failures) {
        self.write_errors.merge(&other.write_errors);
        self.scan_errors.merge(&other.scan_errors);
        self.short_scan_count += other.short_scan_count;
    }
}

/// Sends the requests of a [`Plan`] through the peers of one machine.
pub struct StationLoad {
    plan: Plan,
    session: Arc<Session>,
    cluster: Arc<Cluster>,
    readers: Option<Arc<ReaderPool>>,
    consoles: Option<Consoles>,
    /// The session's time from which the plan's times count.
    start: Duration,
    failures: Mutex<Failures>,
}

fn to_microseconds(duration: Duration) -> u32 {
    duration.as_nanos().div_ceil(1000).try_into().unwrap_or(u32::MAX)
}

impl StationLoad {
    /// Returns a load that starts at the session's time `start`.
    pub fn new(
        plan: &Plan,
        session: &Arc<Session>,
        cluster: &Arc<Cluster>,
        start: Duration,
    ) -> StationLoad {
        StationLoad {
            plan: plan.clone(),
            session: session.clone(),
            cluster: cluster.clone(),
            readers: None,
            consoles: None,
            start,
            failures: Mutex::default(),
        }
    }

    /// Returns a load whose scans enter through `readers` whenever one of them is ready.
    pub fn with_readers(self, readers: Option<Arc<ReaderPool>>) -> StationLoad {
        StationLoad { readers, ..self }
    }

    /// Returns a load whose writes are uploads, if there are `consoles`.
    pub fn with_consoles(self, consoles: Option<Consoles>) -> StationLoad {
        StationLoad { consoles, ..self }
    }

    /// Sends `requests`, which are in time order, and returns once all of them have ended.
    pub async fn send_requests(self, requests: Vec<Request>) -> Replies {
        let start = self.start;
        let load = Arc::new(self);
        let sender = load.clone();
        let rejecter = load.clone();
        let completions = run_open_loop(
            load.session.clock,
            requests.into_iter().map(move |request| (start + request.time, request)),
            move |request| sender.clone().send_request(request),
            move |request, message| {
                let outcome = rejecter.fail_now(message);
                let first = rejecter.record_attempt(request, &outcome);
                let (lag_us, error) = (first.latency_us, outcome.failure.map(Into::into));
                Some(Completion { lag_us, first, peer_index: None, error, retry: None, scan: None })
            },
        )
        .await;
        Replies { completions, failures: load.failures.lock().clone() }
    }

    async fn send_request(self: Arc<Self>, request: Request) -> Option<Completion> {
        let lag_us = self.measure_latency_us(request, self.session.clock.now());
        let reading = (request.kind == RequestKind::Write)
            .then(|| self.session.choose_reading(request.station, request.earlier_write_count));
        let readers = self.readers.as_ref().filter(|_| request.kind == RequestKind::Scan);
        let reader = readers.and_then(ReaderPool::take_reader);
        let peer = match &reader {
            Some(reader) => reader.get_peer(),
            None if readers.is_some_and(|readers| readers.is_exclusive) => return None,
            None if reading.is_some() && self.plan.has_station_peers => {
                self.cluster.find_station_peer(self.plan.layout.get_local_index(request.station))
            }
            None => self.cluster.choose_peer(None),
        };
        let (outcome, scan) = self.send_attempt(&peer, request, reading, reader.is_some()).await;
        let first = self.record_attempt(request, &outcome);
        drop(reader);
        let mut retry = None;
        if !first.is_success {
            let other_peer = self.cluster.choose_peer(Some(&peer));
            let (outcome, _) = self.send_attempt(&other_peer, request, reading, false).await;
            retry = Some(self.record_attempt(request, &outcome));
        }
        let (peer_index, error) = (Some(peer.entry.index as u32), outcome.failure.map(Into::into));
        Some(Completion { lag_us, first, peer_index, error, retry, scan: scan.map(Box::new) })
    }

    /// Writes `reading`, or scans the request's station if there is none.
    async fn send_attempt(
        &self,
        peer: &Peer,
        request: Request,
        reading: Option<Reading>,
        is_restarted_reader: bool,
    ) -> (Outcome, Option<ScanDetails>) {
        let attempt = async {
            match (reading, &self.consoles) {
                (Some(reading), Some(consoles)) => {
                    (self.session.upload_reading(consoles, peer, reading).await, None)
                }
                (Some(reading), None) => {
                    (self.session.write_reading(&peer.client, reading).await, None)
                }
                (None, _) => self.scan_station(peer, request, is_restarted_reader).await,
            }
        };
        // A client is on its peer's machine, so it does not wait for a peer that has gone silent.
        tokio::select! {
            biased;
            result = attempt => result,
            () = peer.wait_for_silence() => (self.fail_now("the peer has departed".into()), None),
        }
    }

    async fn scan_station(
        &self,
        peer: &Peer,
        Request { station, time, .. }: Request,
        is_restarted_reader: bool,
    ) -> (Outcome, Option<ScanDetails>) {
        let request = self.session.build_scan(station, time);
        let scan = self.session.scan_station(&peer.client, station, request).await;
        let record_count = scan.record_count as u32;
        let is_short = record_count < self.plan.workload.profile.get_scan_count();
        if is_short && scan.outcome.failure.is_none() {
            self.failures.lock().short_scan_count += 1;
        }
        let route = Route::classify(&scan, is_restarted_reader);
        (scan.outcome, Some(ScanDetails { route, record_count, timing: scan.timing }))
    }

    fn fail_now(&self, message: String) -> Outcome {
        Outcome { replied_at: self.session.clock.now(), failure: Some(message) }
    }

    fn measure_latency_us(&self, request: Request, time: Duration) -> u32 {
        to_microseconds(time.saturating_sub(self.start + request.time))
    }

    fn record_attempt(&self, request: Request, outcome: &Outcome) -> Attempt {
        if let Some(message) = &outcome.failure {
            let mut failures = self.failures.lock();
            match request.kind {
                RequestKind::Write => failures.write_errors.record(message),
                RequestKind::Scan => failures.scan_errors.record(message),
            }
        }
        Attempt {
            latency_us: self.measure_latency_us(request, outcome.replied_at),
            is_success: outcome.failure.is_none(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn classify(had_cold_route: Option<bool>, new_connections: u64, is_reader: bool) -> Route {
        let scan = ScanOutcome {
            outcome: Outcome { replied_at: Duration::ZERO, failure: None },
            record_count: 0,
            payload_bytes: 0,
            next_key: None,
            had_cold_route,
            timing: had_cold_route.map(|_| ScanTiming { new_connections, ..ScanTiming::default() }),
        };
        Route::classify(&scan, is_reader)
    }

    #[test]
    fn scan_is_cold_only_without_a_descriptor_and_without_connections_to_the_holders() {
        assert_eq!(classify(Some(true), 10, false), Route::Cold);
        assert_eq!(classify(Some(true), 9, false), Route::Uncached);
        assert_eq!(classify(Some(false), 10, false), Route::Warm);
        assert_eq!(classify(None, 0, false), Route::Uncached);
        assert_eq!(classify(Some(true), 0, true), Route::Cold);
        assert_eq!(classify(None, 0, true), Route::Cold);
        assert_eq!(classify(Some(false), 0, true), Route::Warm);
    }
}
