//! The requests of `throughput` and `overload`, for every store.
//!
//! Each of its threads has a runtime and connections of its own, and checks every reply that it
//! receives. A reply is timed before it is checked.

use std::{
    net::SocketAddr,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures::{
    StreamExt, TryStreamExt,
    future::{OptionFuture, try_join_all},
    stream,
};
use parking_lot::{Mutex, RwLock};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::StdRng, seq::IndexedRandom};
use serde::Serialize;

use super::{LoadOptions, cores::GeneratorCores};
use crate::{
    driver::{Driver, ScanReply, ScanRequest},
    history::History,
    load::{
        arrivals::{SCAN_SKEW, WRITE_SKEW, rank_stations, sample_poisson_gap},
        generator::{run_closed_loop, run_open_loop},
    },
    session::{Outcome, Session},
    workload::{DESIGN_SCAN_RATE, DESIGN_WRITE_RATE, Reading, Workload},
};

const PRELOAD_CONCURRENCY: usize = 32;

/// A kind of load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Gets of preloaded readings
    Get,
    /// Scans of a station's newest readings, by start bound
    Scan,
    /// Six puts for each scan
    Mix,
    /// Appends
    Put,
    /// Appends of one station in batches of up to 1 MB or 1,024 readings
    Batch,
}

/// When requests are sent.
#[derive(Clone, Copy, Debug)]
pub enum Arrivals {
    /// Each of this many clients sends its next request after the reply to its last.
    ClosedLoop(usize),
    /// Poisson arrivals at this rate per second. Latency counts from the scheduled time.
    OpenLoop(f64),
}

/// One request.
pub struct Sample {
    /// From the scheduled time to the last byte of the reply.
    pub period: Range<Duration>,
    /// The process through which it entered, unless it was not sent.
    pub endpoint: Option<SocketAddr>,
    /// Any but `Mix`.
    pub operation: Operation,
    /// The error, or the reason why a scan is incomplete.
    pub failure: Option<String>,
}

#[derive(Default)]
struct Station {
    acknowledged_count: AtomicU32,
    /// Readings whose put failed. They are sent again, so that scans keep their length.
    failed_readings: Mutex<Vec<Reading>>,
}

/// A store with preloaded stations.
pub struct Generator<D> {
    /// The clock and the checker.
    pub session: Arc<Session>,
    create_drivers: Box<dyn Fn() -> Vec<D> + Send + Sync>,
    cores: GeneratorCores,
    excluded_endpoint: RwLock<Option<SocketAddr>>,
    scan_length: u32,
    stations: Vec<Station>,
    write_weights: WeightedIndex<f64>,
    read_weights: WeightedIndex<f64>,
}

impl<D: Driver> Generator<D> {
    /// Preloads a store. `create_drivers` returns a new client of each of its processes.
    pub async fn preload(
        options: &LoadOptions,
        seed: u64,
        cores: GeneratorCores,
        create_drivers: impl Fn() -> Vec<D> + Send + Sync + 'static,
    ) -> Result<Arc<Generator<D>>> {
        let (station_count, scan_length) = (options.stations, options.get_scan_length());
        let session =
            Session::new(Workload::new(options.profile, station_count), History::default());
        // A scan that ignores its start bound returns the one older reading.
        let preload_count = scan_length + 1;
        let readings: Vec<Reading> = (0..station_count * preload_count)
            .map(|index| session.checker.allocate_reading(index / preload_count))
            .collect();
        let (drivers, errors) = (create_drivers(), Mutex::default());
        let batches = readings.chunks(session.get_batch_size::<D>()).zip(drivers.iter().cycle());
        stream::iter(batches)
            .map(|(batch, driver)| session.preload_batch(driver, batch, &errors))
            .buffer_unordered(PRELOAD_CONCURRENCY)
            .try_collect::<()>()
            .await?;
        let create_station =
            |_| Station { acknowledged_count: preload_count.into(), ..Station::default() };
        let mut random = StdRng::seed_from_u64(seed);
        Ok(Arc::new(Generator {
            session,
            create_drivers: Box::new(create_drivers),
            cores,
            excluded_endpoint: RwLock::default(),
            scan_length,
            stations: (0..station_count).map(create_station).collect(),
            write_weights: rank_stations(WRITE_SKEW, station_count, &mut random),
            read_weights: rank_stations(SCAN_SKEW, station_count, &mut random),
        }))
    }

    /// Sends no further request through `endpoint`, which would hold up a client of the closed loop.
    pub fn exclude_endpoint(&self, endpoint: Option<SocketAddr>) {
        *self.excluded_endpoint.write() = endpoint;
    }

    /// Sends requests until the session's clock reads `end`, and returns them once all have ended.
    pub async fn send_load(
        self: &Arc<Self>,
        operation: Operation,
        arrivals: Arrivals,
        end: Duration,
    ) -> Result<Vec<Sample>> {
        let thread_count = self.cores.thread_count;
        let start_thread = |index: usize| {
            let share = match arrivals {
                Arrivals::ClosedLoop(count) => Arrivals::ClosedLoop((count + index) / thread_count),
                Arrivals::OpenLoop(rate) => Arrivals::OpenLoop(rate / thread_count as f64),
            };
            let (generator, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
            // A thread of the blocking pool would keep these cores, and pass them to a later store.
            std::thread::spawn(move || {
                let run_thread = || {
                    generator.cores.move_thread()?;
                    let runtime =
                        tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                    anyhow::Ok(runtime.block_on(generator.send_share(operation, share, end)))
                };
                sender.send(run_thread()).ok();
            });
            async { receiver.await? }
        };
        let shares = try_join_all((0..thread_count).map(start_thread)).await?;
        Ok(shares.into_iter().flatten().collect())
    }

    async fn send_share(
        self: &Arc<Self>,
        operation: Operation,
        arrivals: Arrivals,
        end: Duration,
    ) -> Vec<Sample> {
        let drivers = Arc::<[D]>::from((self.create_drivers)());
        let clock = self.session.clock;
        let generator = self.clone();
        let send = move |scheduled_at| {
            let generator = generator.clone();
            let drivers = drivers.clone();
            async move { generator.send_request(&drivers, operation, scheduled_at).await }
        };
        match arrivals {
            Arrivals::ClosedLoop(client_count) => {
                let send_until_end = move |_| {
                    OptionFuture::from(Some(clock.now()).filter(|time| *time < end).map(&send))
                };
                run_closed_loop(client_count, send_until_end).await
            }
            Arrivals::OpenLoop(rate) => {
                let mut random = StdRng::seed_from_u64(rand::random());
                let times = std::iter::successors(Some(clock.now()), move |time| {
                    Some(time.saturating_add(sample_poisson_gap(rate, &mut random)))
                });
                let requests = times.take_while(move |time| *time < end).map(|time| (time, time));
                let reject = move |scheduled_at, message| Sample {
                    period: scheduled_at..clock.now(),
                    endpoint: None,
                    operation,
                    failure: Some(message),
                };
                run_open_loop(clock, requests, send, reject).await
            }
        }
    }

    async fn send_request(
        &self,
        drivers: &[D],
        operation: Operation,
        scheduled_at: Duration,
    ) -> Sample {
        let excluded = *self.excluded_endpoint.read();
        let driver = std::iter::repeat_with(|| {
            drivers.choose(&mut rand::rng()).expect("a store has a process")
        })
        .find(|driver| Some(driver.get_endpoint()) != excluded)
        .expect("the iterator is infinite");
        let write_share = DESIGN_WRITE_RATE / (DESIGN_WRITE_RATE + DESIGN_SCAN_RATE);
        let operation = match operation {
            Operation::Mix if rand::random_bool(write_share) => Operation::Put,
            Operation::Mix => Operation::Scan,
            operation => operation,
        };
        let Outcome { replied_at, failure } = match operation {
            Operation::Put => self.append_reading(driver).await,
            Operation::Batch => self.append_batch(driver).await,
            Operation::Mix | Operation::Scan => self.scan_station(driver).await,
            Operation::Get => self.get_reading(driver).await,
        };
        Sample {
            period: scheduled_at..replied_at,
            endpoint: Some(driver.get_endpoint()),
            operation,
            failure,
        }
    }

    async fn append_reading(&self, driver: &D) -> Outcome {
        let station_index = rand::rng().sample(&self.write_weights);
        let station = &self.stations[station_index];
        let reading = station.failed_readings.lock().pop();
        let reading =
            reading.unwrap_or_else(|| self.session.checker.allocate_reading(station_index as u32));
        let outcome = self.session.write_reading(driver, reading).await;
        match outcome.failure {
            None => _ = station.acknowledged_count.fetch_add(1, Relaxed),
            Some(_) => station.failed_readings.lock().push(reading),
        }
        outcome
    }

    async fn append_batch(&self, driver: &D) -> Outcome {
        let station_index = rand::rng().sample(&self.write_weights);
        let station = &self.stations[station_index];
        let batch_size = self.session.get_batch_size::<D>();
        let take_reading = |_| {
            let failed_reading = station.failed_readings.lock().pop();
            failed_reading
                .unwrap_or_else(|| self.session.checker.allocate_reading(station_index as u32))
        };
        let pending = Mutex::new((0..batch_size).map(take_reading).collect());
        let failure = self.session.write_pending(driver, &pending, &Mutex::default()).await.err();
        let failed_readings = pending.into_inner();
        station.acknowledged_count.fetch_add((batch_size - failed_readings.len()) as u32, Relaxed);
        station.failed_readings.lock().extend(failed_readings);
        Outcome { replied_at: self.session.clock.now(), failure }
    }

    /// At least `scan_length` acknowledged readings follow the start bound.
    async fn scan_station(&self, driver: &D) -> Outcome {
        let station = rand::rng().sample(&self.read_weights) as u32;
        let index =
            self.stations[station as usize].acknowledged_count.load(Relaxed) - self.scan_length;
        let workload = self.session.get_workload();
        let start = workload.generate_key(Reading { station, index });
        let request = ScanRequest { start, ..workload.build_full_scan(station) };
        let sent_at = self.session.clock.now();
        self.check_read(station, &request, &driver.scan_range(&request).await, sent_at)
    }

    /// A get is checked as a scan of one key.
    async fn get_reading(&self, driver: &D) -> Outcome {
        let station = rand::rng().sample(&self.read_weights) as u32;
        let reading = Reading { station, index: rand::random_range(0..=self.scan_length) };
        let key = self.session.get_workload().generate_key(reading);
        let request = ScanRequest {
            start: key.clone(),
            end: format!("{key}\0"),
            limit: None,
            reverse: false,
        };
        let sent_at = self.session.clock.now();
        let reply = ScanReply::from_records(driver.get_record(key).await.map(Vec::from_iter));
        self.check_read(station, &request, &reply, sent_at)
    }

    fn check_read(
        &self,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
        sent_at: Duration,
    ) -> Outcome {
        let replied_at = self.session.clock.now();
        self.session.checker.check_scan(station, request, reply, sent_at..replied_at);
        Outcome { replied_at, failure: reply.describe_failure() }
    }
}
