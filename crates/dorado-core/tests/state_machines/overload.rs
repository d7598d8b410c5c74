//! Drives [`Scheduler`] with a model of one link that its running requests share equally.

use std::{collections::BTreeMap, time::Duration};

use dorado_core::{
    PeerId,
    overload::{
        HolderBacklog, LagMeter, LinkState, Priority, Scheduler, TICK_INTERVAL, WorkClass, WorkId,
        WorkRequest,
    },
};

const STEP: Duration = Duration::from_millis(10);
const STEPS_PER_SECOND: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(4);
const HOME_DOWNLINK_BYTES_PER_SECOND: usize = 12_500_000;
const HOME_UPLINK_RATE: Option<u64> = Some(2_500_000);
const SCAN: WorkRequest =
    WorkRequest { class: WorkClass::Scan, cost_bytes: 2_000_000, timeout: Some(TIMEOUT) };
const PUT: WorkRequest = WorkRequest { class: WorkClass::SmallWrite, cost_bytes: 2000, ..SCAN };

struct Transfer {
    arrival_time: Duration,
    /// `None` for a request to an unavailable range, which transfers nothing and never ends.
    remaining_bytes: Option<usize>,
    is_started: bool,
}

struct Link {
    scheduler: Scheduler,
    bytes_per_second: usize,
    now: Duration,
    transfers: BTreeMap<WorkId, Transfer>,
    latencies: Vec<Duration>,
    refusal_delays: Vec<Duration>,
}

impl Link {
    fn new(bytes_per_second: usize) -> Link {
        Link {
            scheduler: Scheduler::default(),
            bytes_per_second,
            now: Duration::ZERO,
            transfers: BTreeMap::new(),
            latencies: Vec::new(),
            refusal_delays: Vec::new(),
        }
    }

    fn submit_request(&mut self, request: WorkRequest, is_available: bool) {
        let id = self.scheduler.handle_request(request, self.now);
        let remaining_bytes = is_available.then_some(request.cost_bytes);
        self.transfers
            .insert(id, Transfer { arrival_time: self.now, remaining_bytes, is_started: false });
        self.apply_decisions();
    }

    fn apply_decisions(&mut self) {
        while let Some((id, decision)) = self.scheduler.poll_decision() {
            let transfer = self.transfers.get_mut(&id).unwrap();
            transfer.is_started = true;
            if decision.is_err() {
                self.refusal_delays.push(self.now - transfer.arrival_time);
                self.transfers.remove(&id);
            }
        }
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let is_moving =
            |transfer: &Transfer| transfer.is_started && transfer.remaining_bytes.is_some();
        let moving_count = self.transfers.values().filter(|transfer| is_moving(transfer)).count();
        let share_bytes = self.bytes_per_second / STEPS_PER_SECOND / moving_count.max(1);
        self.transfers.retain(|id, transfer| {
            if is_moving(transfer) {
                transfer.remaining_bytes =
                    transfer.remaining_bytes.map(|bytes| bytes.saturating_sub(share_bytes));
            }
            let has_ended = transfer.remaining_bytes == Some(0);
            if has_ended {
                self.scheduler.handle_end(*id, self.now);
                self.latencies.push(self.now - transfer.arrival_time);
            }
            !has_ended
        });
        if self.now.as_millis().is_multiple_of(TICK_INTERVAL.as_millis()) {
            self.scheduler
                .handle_tick(LinkState::default(), self.now, |id| is_moving(&self.transfers[&id]));
        }
        self.apply_decisions();
    }

    /// Offers `request` at an even rate. Afterwards the results are those of this call alone.
    fn offer_load(&mut self, request: WorkRequest, per_second: usize, seconds: usize) {
        self.latencies.clear();
        self.refusal_delays.clear();
        let count_arrivals = |step_count| step_count * per_second / STEPS_PER_SECOND;
        for step in 0..seconds * STEPS_PER_SECOND {
            (count_arrivals(step)..count_arrivals(step + 1))
                .for_each(|_| self.submit_request(request, true));
            self.run_step();
        }
    }

    fn get_max_latency(&self) -> Duration {
        *self.latencies.iter().max().unwrap()
    }
}

#[test]
fn overload_keeps_the_goodput_and_refuses_at_once_and_leaves_no_queue() {
    for (request, bytes_per_second) in [
        (SCAN, HOME_DOWNLINK_BYTES_PER_SECOND),
        (SCAN, 400_000_000),
        (PUT, 400_000),
        (PUT, 4_000_000),
    ] {
        for factor in [3, 10] {
            let capacity = bytes_per_second / request.cost_bytes;
            let mut link = Link::new(bytes_per_second);
            link.offer_load(request, factor * capacity, 10);
            link.offer_load(request, factor * capacity, 20);
            let context = format!("{factor} times {capacity}/s of {:?}", request.class);
            assert!(link.latencies.len() > 18 * capacity, "{context}: {}", link.latencies.len());
            assert!(link.get_max_latency() < TIMEOUT * 3 / 4, "{context}");
            assert!(link.refusal_delays.len() > 19 * (factor - 1) * capacity, "{context}");
            assert!(link.refusal_delays.iter().all(|delay| *delay <= TIMEOUT / 8), "{context}");

            link.offer_load(request, capacity / 2, 5);
            link.offer_load(request, capacity / 2, 5);
            assert_eq!(link.refusal_delays, [], "{context}");
            assert!(link.get_max_latency() < TIMEOUT / 8, "{context}");
        }
    }
}

#[test]
fn client_with_16_threads_on_a_home_link_is_never_refused() {
    let mut link = Link::new(HOME_DOWNLINK_BYTES_PER_SECOND);
    for _ in 0..60 * STEPS_PER_SECOND {
        (link.transfers.len()..16).for_each(|_| link.submit_request(SCAN, true));
        link.run_step();
    }
    assert_eq!(link.refusal_delays, []);
    assert!(link.latencies.len() > 350, "{}", link.latencies.len());
}

#[test]
fn import_on_a_slow_link_runs_two_batches_at_a_time_and_is_never_refused() {
    let mut link = Link::new(250_000);
    let batch = WorkRequest { class: WorkClass::LargeWrite, cost_bytes: 5_000_000, ..PUT };
    for _ in 0..300 * STEPS_PER_SECOND {
        (link.transfers.len()..8).for_each(|_| link.submit_request(batch, true));
        assert_eq!(link.transfers.values().filter(|transfer| transfer.is_started).count(), 2);
        link.run_step();
    }
    assert_eq!((link.latencies.len(), link.refusal_delays.len()), (14, 0));
}

#[test]
fn burst_on_an_idle_peer_is_served() {
    let mut link = Link::new(4_000_000);
    (0..4000).for_each(|_| link.submit_request(PUT, true));
    link.offer_load(PUT, 0, 4);
    assert_eq!((link.latencies.len(), link.refusal_delays.len()), (4000, 0));
}

#[test]
fn burst_beyond_the_timeout_is_refused_before_the_timeout() {
    let mut link = Link::new(HOME_DOWNLINK_BYTES_PER_SECOND);
    (0..500).for_each(|_| link.submit_request(SCAN, true));
    link.offer_load(SCAN, 0, 1);
    assert!(link.refusal_delays.len() > 450, "{}", link.refusal_delays.len());
    link.offer_load(SCAN, 0, 6);
    assert!(link.latencies.len() >= 24 && link.transfers.is_empty());
}

#[test]
fn requests_to_an_unavailable_range_do_not_close_the_window() {
    let mut link = Link::new(HOME_DOWNLINK_BYTES_PER_SECOND);
    for _ in 0..10 {
        (0..8).for_each(|_| link.submit_request(SCAN, false));
        link.offer_load(SCAN, 2, 4);
        assert_eq!(link.refusal_delays, []);
        assert!(link.get_max_latency() < TIMEOUT / 4, "{:?}", link.latencies);
    }
}

#[test]
fn slow_transfers_keep_the_window_however_long_they_take() {
    let mut link = Link::new(100_000);
    (0..20).for_each(|_| link.submit_request(WorkRequest { timeout: None, ..SCAN }, true));
    link.offer_load(SCAN, 0, 100);
    let started_count = link.transfers.values().filter(|transfer| transfer.is_started).count();
    assert_eq!((started_count, link.transfers.len()), (8, 20));
}

#[test]
fn small_writes_do_not_wait_behind_large_ones() {
    let mut link = Link::new(2_500_000);
    let batch =
        WorkRequest { class: WorkClass::for_write(5_000_000), cost_bytes: 5_000_000, ..PUT };
    (0..10).for_each(|_| link.submit_request(batch, true));
    link.offer_load(PUT, 10, 2);
    assert_eq!(link.latencies.len(), 20);
}

#[test]
fn requests_that_wait_for_slow_holders_do_not_close_the_window_of_an_idle_link() {
    let count_started = |links: LinkState| {
        let mut scheduler = Scheduler::default();
        (0..16).for_each(|_| _ = scheduler.handle_request(SCAN, Duration::ZERO));
        (1..=8).for_each(|count| scheduler.handle_tick(links, count * TICK_INTERVAL, |_| true));
        std::iter::from_fn(|| scheduler.poll_decision())
            .filter(|(_, result)| result.is_ok())
            .count()
    };
    assert_eq!(count_started(LinkState { is_uplink_idle: true, ..Default::default() }), 8);
    assert_eq!(count_started(LinkState { is_downlink_idle: true, ..Default::default() }), 16);
}

#[test]
fn long_scan_on_a_slow_link_does_not_cause_the_refusal_of_another() {
    let mut link = Link::new(1_000_000);
    (0..9).for_each(|_| link.submit_request(WorkRequest { timeout: None, ..SCAN }, true));
    link.offer_load(SCAN, 0, 10);
    link.submit_request(SCAN, true);
    assert_eq!(link.refusal_delays, []);
    link.offer_load(SCAN, 0, 12);
    assert_eq!((link.latencies.len(), link.refusal_delays.len()), (10, 0));
}

#[test]
fn holder_refuses_low_priorities_from_half_of_its_memory_and_all_at_the_whole() {
    let lowest = (0..1000).map(Priority::from_seed).min().unwrap();
    let mut backlog = HolderBacklog::new(1_020_000);
    for expected in [[false, true], [false, false]] {
        backlog.add_bytes(None, 510_000);
        assert_eq!(
            [lowest, Priority::HIGHEST].map(|priority| backlog.admit_write(priority)),
            expected
        );
    }
    backlog.remove_bytes(None, 510_001);
    assert!(
        backlog.admit_write(lowest) && backlog.admit_read(lowest, HOME_UPLINK_RATE, Duration::ZERO)
    );
}

#[test]
fn lasting_lag_refuses_low_priorities_and_a_pause_refuses_nothing() {
    let (mut meter, mut now) = (LagMeter::default(), Duration::ZERO);
    let mut deadline = meter.handle_request(now).unwrap();
    let mut count_admitted = |lag_ms: u64, sample_count: usize| {
        for _ in 0..sample_count {
            now = deadline + Duration::from_millis(lag_ms);
            assert_eq!(meter.handle_request(now), None);
            deadline = meter.handle_timer(now).unwrap();
            assert!(meter.admit_request(Priority::HIGHEST, now));
            meter.admit_request(Priority::from_seed(deadline.as_nanos() as u64), now);
        }
        (0..1000).filter(|seed| meter.admit_request(Priority::from_seed(*seed), now)).count()
    };
    assert_eq!([count_admitted(60_000, 1), count_admitted(150, 20)], [1000, 1000]);
    assert_eq!(count_admitted(300, 3), 0);
    assert!((400..600).contains(&count_admitted(150, 6)));
    assert_eq!([count_admitted(1, 60), count_admitted(150, 20)], [1000, 1000]);
}

fn create_backlog(reader_count: u8, bytes_per_reader: usize) -> HolderBacklog {
    let mut backlog = HolderBacklog::new(usize::MAX);
    (0..reader_count)
        .for_each(|index| backlog.add_bytes(Some(create_reader(index)), bytes_per_reader));
    backlog
}

fn create_reader(index: u8) -> PeerId {
    let mut reader = PeerId::default();
    reader.0[0] = index;
    reader
}

#[test]
fn holder_refuses_only_beyond_the_timeout_and_not_for_a_few_slow_readers() {
    let lowest = (0..1000).map(Priority::from_seed).min().unwrap();
    assert!(create_backlog(39, 250_000).admit_read(lowest, HOME_UPLINK_RATE, Duration::ZERO));
    assert!(create_backlog(4, 10_000_000).admit_read(lowest, HOME_UPLINK_RATE, Duration::ZERO));
    let mut backlog = create_backlog(40, 250_000);
    assert!(!backlog.admit_read(lowest, HOME_UPLINK_RATE, Duration::ZERO));
    assert!(backlog.admit_read(Priority::HIGHEST, HOME_UPLINK_RATE, Duration::ZERO));
}

#[test]
fn overloaded_holders_refuse_the_same_reads() {
    let [fuller, emptier] = [17, 13].map(|reader_count| {
        let mut backlog = create_backlog(40, 250_000);
        assert!(!backlog.admit_read(Priority::from_seed(0), HOME_UPLINK_RATE, Duration::ZERO));
        (reader_count..40)
            .for_each(|index| backlog.remove_bytes(Some(create_reader(index)), 250_000));
        (0..1000)
            .filter(|seed| backlog.admit_read(Priority::from_seed(*seed), HOME_UPLINK_RATE, STEP))
            .collect::<Vec<_>>()
    });
    assert!((250..350).contains(&fuller.len()), "{}", fuller.len());
    assert!((650..750).contains(&emptier.len()), "{}", emptier.len());
    assert!(fuller.iter().all(|seed| emptier.contains(seed)));
}
