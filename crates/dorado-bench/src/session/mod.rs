//! Checked requests. Every write and scan of a workload goes through a [`Session`], so none
//! escapes the checker or the history. A reply is timed before it is checked.

pub mod foreign_writes;
pub mod named_keys;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use dorado_client::ScanTiming;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use self::foreign_writes::ForeignWrites;
use crate::{
    checker::Checker,
    clock::{Clock, retry_until_timeout},
    cluster::Peer,
    driver::{Driver, ScanReply, ScanRequest, WriteReply},
    history::{Event, Exchange, History, encode_index_runs},
    load::{plan::WriteTimes, uploads::Consoles},
    statistics::MessageGroups,
    workload::{Reading, Workload},
};

/// Value bytes in one batch of the preload. etcd refuses a request over 1.5 MiB.
const BATCH_BYTES: usize = 1_000_000;
/// How long the preload retries the writes of one batch.
const BATCH_RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// The outcome of one attempt of a request.
pub struct Outcome {
    /// When the last byte of the reply was received.
    pub replied_at: Duration,
    /// The error, or the reason why a scan is incomplete.
    pub failure: Option<String>,
}

/// The outcome of one attempt of a scan.
pub struct ScanOutcome {
    /// The time and the failure.
    pub outcome: Outcome,
    /// The number of records.
    pub record_count: usize,
    /// The bytes of their keys and values.
    pub payload_bytes: usize,
    /// The bound that continues the scan.
    pub next_key: Option<String>,
    /// Whether the peer lacked a cached descriptor, or `None` without a summary.
    pub had_cold_route: Option<bool>,
    /// The peer's account of the scan's time.
    pub timing: Option<ScanTiming>,
}

/// The clock, checker and history of one workload on one store.
pub struct Session {
    /// The time base.
    pub clock: Clock,
    /// The checker of every reply.
    pub checker: Checker,
    /// The record of every reply.
    pub history: Arc<History>,
    /// `None` if no other process writes the workload.
    pub foreign_writes: Option<ForeignWrites>,
}

impl Session {
    /// Returns a session on a store that has no reading of `workload`.
    pub fn new(workload: Workload, history: History) -> Arc<Session> {
        history.record(&Event::Workload(&workload));
        Arc::new(Session {
            clock: Clock::start(),
            checker: Checker::new(workload),
            history: Arc::new(history),
            foreign_writes: None,
        })
    }

    /// Returns one host's session of a load that starts now, and whose writes have `write_times`.
    pub fn for_one_of_many_hosts(workload: Workload, write_times: WriteTimes) -> Arc<Session> {
        Arc::new(Session {
            clock: Clock::start(),
            checker: Checker::new(workload),
            history: Arc::default(),
            foreign_writes: Some(ForeignWrites { write_times, absences: Mutex::default() }),
        })
    }

    /// Returns the reading of the write that follows `earlier_write_count` of the load at `station`.
    pub fn choose_reading(&self, station: u32, earlier_write_count: u32) -> Reading {
        if self.foreign_writes.is_none() {
            return self.checker.allocate_reading(station);
        }
        let index = self.get_workload().profile.get_preload_count() + earlier_write_count;
        Reading { station, index }
    }

    /// Returns the profile's scan of `station`, at `time` from the start of the load.
    pub fn build_scan(&self, station: u32, time: Duration) -> ScanRequest {
        match &self.foreign_writes {
            Some(writes) => writes.write_times.build_scan(self.get_workload(), station, time),
            None => self.get_workload().build_profile_scan(station),
        }
    }

    /// Returns the workload.
    pub fn get_workload(&self) -> &Workload {
        self.checker.get_workload()
    }

    /// Sends one put of `reading`.
    pub async fn write_reading(&self, driver: &impl Driver, reading: Reading) -> Outcome {
        let (key, value) = self.prepare_write(reading);
        let sent_at = self.clock.now();
        let replies = [driver.put_value(key, value).await];
        let replied_at = self.check_writes(driver, &[reading], &replies, sent_at);
        let [reply] = replies;
        Outcome { replied_at, failure: reply.err() }
    }

    /// Sends one upload of `reading`.
    pub async fn upload_reading(
        &self,
        consoles: &Consoles,
        peer: &Peer,
        reading: Reading,
    ) -> Outcome {
        self.checker.record_attempt(reading);
        let sent_at = self.clock.now();
        let replies = [consoles.upload_reading(peer, self.get_workload(), reading).await];
        let replied_at = self.check_writes(&peer.client, &[reading], &replies, sent_at);
        let [reply] = replies;
        Outcome { replied_at, failure: reply.err() }
    }

    /// Sends one scan within `station`.
    pub async fn scan_station(
        self: &Arc<Self>,
        driver: &impl Driver,
        station: u32,
        request: ScanRequest,
    ) -> ScanOutcome {
        let sent_at = self.clock.now();
        let reply = driver.scan_range(&request).await;
        let replied_at = self.clock.now();
        let session = self.clone();
        let exchange = build_exchange(driver, sent_at, replied_at);
        // Checking takes milliseconds, which would delay other requests on this thread.
        let check = tokio::task::spawn_blocking(move || {
            let Session { checker, foreign_writes, .. } = &*session;
            let period = sent_at..replied_at;
            match foreign_writes {
                Some(writes) => writes.check_scan(checker, station, &request, &reply, period),
                None => checker.check_scan(station, &request, &reply, period),
            }
            session.record_scan(exchange, station, &request, &reply);
            let summary = reply.summary.as_ref().ok();
            ScanOutcome {
                outcome: Outcome { replied_at, failure: reply.describe_failure() },
                record_count: reply.records.len(),
                payload_bytes: reply.records.iter().map(|r| r.key.len() + r.value.len()).sum(),
                next_key: summary.and_then(|summary| summary.next_key.clone()),
                had_cold_route: summary.map(|summary| summary.cold_route),
                timing: summary.and_then(|summary| summary.timing),
            }
        });
        check.await.expect("the checker does not panic")
    }

    /// Writes the profile's initial readings of every station, in `concurrency` parallel batches
    /// through `drivers`. Returns the errors that were overcome by a retry.
    pub async fn preload_stations<D: Driver>(
        self: &Arc<Self>,
        drivers: &[D],
        concurrency: usize,
    ) -> Result<MessageGroups> {
        let errors = Arc::new(Mutex::new(MessageGroups::default()));
        let spawn_preload = |station: u32| {
            let (session, errors) = (self.clone(), errors.clone());
            let driver = drivers[station as usize % drivers.len()].clone();
            let task =
                tokio::spawn(
                    async move { session.preload_station(&driver, station, &errors).await },
                );
            async { task.await? }
        };
        let tasks = stream::iter(0..self.get_workload().station_count).map(spawn_preload);
        tasks.buffer_unordered(concurrency).try_collect::<()>().await?;
        Ok(std::mem::take(&mut errors.lock()))
    }

    /// Writes the profile's initial readings of `station`, as [`Session::preload_batch`] does.
    pub async fn preload_station<D: Driver>(
        &self,
        driver: &D,
        station: u32,
        errors: &Mutex<MessageGroups>,
    ) -> Result<()> {
        let readings: Vec<Reading> = (0..self.get_workload().profile.get_preload_count())
            .map(|_| self.checker.allocate_reading(station))
            .collect();
        for batch in readings.chunks(self.get_batch_size::<D>()) {
            self.preload_batch(driver, batch, errors).await?;
        }
        Ok(())
    }

    /// Returns the number of readings in one batch of a preload.
    pub fn get_batch_size<D: Driver>(&self) -> usize {
        D::BATCH_WRITE_LIMIT.min(BATCH_BYTES / self.get_workload().profile.get_value_bytes())
    }

    /// Writes `batch`, with retries. Adds the errors that a retry overcomes to `errors`.
    pub async fn preload_batch(
        &self,
        driver: &impl Driver,
        batch: &[Reading],
        errors: &Mutex<MessageGroups>,
    ) -> Result<()> {
        let pending = Mutex::new(batch.to_vec());
        let attempt = || self.write_pending(driver, &pending, errors);
        (retry_until_timeout(BATCH_RETRY_TIMEOUT, attempt).await)
            .map_err(|error| anyhow!("cannot preload station {}: {error}", batch[0].station))
    }

    /// Sends `pending` as one batch, and leaves in it the readings that were not acknowledged.
    pub async fn write_pending(
        &self,
        driver: &impl Driver,
        pending: &Mutex<Vec<Reading>>,
        errors: &Mutex<MessageGroups>,
    ) -> Result<(), String> {
        let readings = std::mem::take(&mut *pending.lock());
        let writes = readings.iter().map(|&reading| self.prepare_write(reading)).collect();
        let sent_at = self.clock.now();
        let replies = driver.put_batch(writes).await;
        let replies = replies.unwrap_or_else(|error| vec![Err(error); readings.len()]);
        self.check_writes(driver, &readings, &replies, sent_at);
        let mut result = Ok(());
        for (reading, reply) in readings.into_iter().zip(replies) {
            if let Err(error) = reply {
                errors.lock().record(&error);
                pending.lock().push(reading);
                result = Err(error);
            }
        }
        result
    }

    fn prepare_write(&self, reading: Reading) -> (String, bytes::Bytes) {
        if self.foreign_writes.is_none() {
            self.checker.record_attempt(reading);
        }
        let workload = self.get_workload();
        (workload.generate_key(reading), workload.generate_value(reading))
    }

    /// Returns the time of the reply.
    fn check_writes(
        &self,
        driver: &impl Driver,
        readings: &[Reading],
        replies: &[WriteReply],
        sent_at: Duration,
    ) -> Duration {
        let replied_at = self.clock.now();
        for (&reading, reply) in readings.iter().zip(replies) {
            let Ok(acknowledgement) = reply else { continue };
            match self.foreign_writes {
                Some(_) => self.checker.check_foreign_acknowledgement(reading, acknowledgement),
                None => self.checker.check_acknowledgement(reading, acknowledgement, replied_at),
            }
        }
        let exchange = build_exchange(driver, sent_at, replied_at);
        self.history.record(&Event::Write { exchange, readings, replies });
        replied_at
    }

    fn record_scan(
        &self,
        exchange: Exchange,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
    ) {
        if !self.history.is_enabled() {
            return;
        }
        let parse_index = |key| Some(self.get_workload().parse_key(station, key)?.index);
        let indexes = reply.records.iter().filter_map(|record| parse_index(&record.key));
        let index_runs = encode_index_runs(indexes, if request.reverse { -1 } else { 1 });
        let summary = &reply.summary;
        self.history.record(&Event::Scan { exchange, station, request, index_runs, summary });
    }
}

fn build_exchange(driver: &impl Driver, sent_at: Duration, replied_at: Duration) -> Exchange {
    let (sent_us, replied_us) = (sent_at.as_micros(), replied_at.as_micros());
    Exchange { endpoint: driver.get_endpoint(), sent_us, replied_us }
}
