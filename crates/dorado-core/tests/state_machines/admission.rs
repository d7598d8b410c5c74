//! Drives [`Admission`] with a model of one link that its running requests share equally.

use std::{collections::BTreeMap, time::Duration};

use dorado_core::{
    PeerId,
    admission::{
        Admission, DEFAULT_MEMORY_LIMIT_BYTES, MIN_MEMORY_LIMIT_BYTES, MemoryPool, Overload,
        Priority, ResponseBacklog, TICK_INTERVAL, WorkClass, WorkId, WorkRequest,
    },
};

const STEP: Duration = Duration::from_millis(10);
const STEPS_PER_SECOND: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(4);
const HOME_DOWNLINK_BYTES_PER_SECOND: usize = 12_500_000;
const SCAN: WorkRequest = WorkRequest {
    class: WorkClass::Scan,
    cost_bytes: 2_000_000,
    memory: (MemoryPool::Pages, 0),
    timeout: Some(TIMEOUT),
};
const PUT: WorkRequest = WorkRequest { class: WorkClass::SmallWrite, cost_bytes: 2000, ..SCAN };

struct Transfer {
    arrival_time: Duration,
    /// `None` for a request to an unavailable range, which transfers nothing and never ends.
    remaining_bytes: Option<usize>,
    is_started: bool,
}

struct Link {
    admission: Admission,
    bytes_per_second: usize,
    now: Duration,
    transfers: BTreeMap<WorkId, Transfer>,
    latencies: Vec<Duration>,
    refusal_delays: Vec<Duration>,
}

impl Link {
    fn new(bytes_per_second: usize) -> Link {
        Link {
            admission: Admission::new(DEFAULT_MEMORY_LIMIT_BYTES),
            bytes_per_second,
            now: Duration::ZERO,
            transfers: BTreeMap::new(),
            latencies: Vec::new(),
            refusal_delays: Vec::new(),
        }
    }

    fn submit_request(&mut self, request: WorkRequest, is_available: bool) {
        let id = self.admission.handle_request(request, self.now);
        let remaining_bytes = is_available.then_some(request.cost_bytes);
        self.transfers
            .insert(id, Transfer { arrival_time: self.now, remaining_bytes, is_started: false });
        self.apply_decisions();
    }

    fn apply_decisions(&mut self) {
        while let Some((id, decision)) = self.admission.poll_decision() {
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
                self.admission.handle_end(*id, self.now);
                self.latencies.push(self.now - transfer.arrival_time);
            }
            !has_ended
        });
        if self.now.as_millis().is_multiple_of(TICK_INTERVAL.as_millis()) {
            self.admission.handle_tick(self.now, |id| is_moving(&self.transfers[&id]));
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
            assert!(link.refusal_delays.iter().all(Duration::is_zero), "{context}");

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
fn request_waits_for_memory_and_is_refused_with_that_cause() {
    let mut admission = Admission::new(DEFAULT_MEMORY_LIMIT_BYTES);
    let scan = WorkRequest { memory: (MemoryPool::Pages, 60_000_000), ..SCAN };
    let ids = [(); 3].map(|()| admission.handle_request(scan, Duration::ZERO));
    let continuation =
        admission.handle_request(WorkRequest { timeout: None, ..SCAN }, Duration::ZERO);
    assert_eq!(admission.poll_decision(), Some((ids[0], Ok(()))));
    assert_eq!(admission.poll_decision(), Some((continuation, Ok(()))));
    assert_eq!(admission.poll_decision(), None);

    admission.handle_release(MemoryPool::Pages, 60_000_000, STEP);
    assert_eq!(admission.poll_decision(), Some((ids[1], Ok(()))));
    admission.handle_tick(TIMEOUT + STEP, |_| false);
    let (id, decision) = admission.poll_decision().unwrap();
    assert!(id == ids[2] && matches!(decision, Err(Overload::Memory { .. })), "{decision:?}");
    assert_eq!(admission.get_memory().get_used_bytes(), 60_000_000);
}

#[test]
fn large_reservations_leave_room_for_small_ones_and_for_the_holder() {
    let mut admission = Admission::new(MIN_MEMORY_LIMIT_BYTES);
    assert_eq!(admission.get_memory().check_growth(MemoryPool::Bodies, 0, 32 << 20), Ok(()));
    let client_pools = [MemoryPool::Pages, MemoryPool::Bodies, MemoryPool::Values];
    for byte_count in [1 << 20, 1000] {
        let used_bytes = admission.get_memory().get_used_bytes();
        for pool in client_pools {
            while admission.get_memory().check_growth(pool, 0, byte_count).is_ok() {
                admission.handle_allocation(pool, byte_count);
            }
        }
        assert!(admission.get_memory().get_used_bytes() > used_bytes + 4_000_000);
    }
    assert!(!admission.get_memory().has_read_ahead_room(1));
    assert!(admission.get_memory().get_used_bytes() < MIN_MEMORY_LIMIT_BYTES * 5 / 8);
    admission.handle_allocation(MemoryPool::Holder, 4_000_000);
    assert!(Priority::HIGHEST.fits_in_memory(admission.get_memory()));
    admission.handle_allocation(MemoryPool::Holder, 1_000_000);
    assert!(!Priority::HIGHEST.fits_in_memory(admission.get_memory()));
}

fn create_backlog(reader_count: u8, bytes_per_reader: usize) -> ResponseBacklog {
    let mut backlog = ResponseBacklog::new(Some(2_500_000));
    (0..reader_count)
        .for_each(|index| backlog.handle_page_queued(create_reader(index), bytes_per_reader));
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
    assert!(create_backlog(39, 250_000).handle_read(lowest, Duration::ZERO));
    assert!(create_backlog(4, 10_000_000).handle_read(lowest, Duration::ZERO));
    let mut backlog = create_backlog(40, 250_000);
    assert!(!backlog.handle_read(lowest, Duration::ZERO));
    assert!(backlog.handle_read(Priority::HIGHEST, Duration::ZERO));
}

#[test]
fn overloaded_holders_refuse_the_same_reads() {
    let [fuller, emptier] = [17, 13].map(|reader_count| {
        let mut backlog = create_backlog(40, 250_000);
        assert!(!backlog.handle_read(Priority::from_seed(0), Duration::ZERO));
        (reader_count..40)
            .for_each(|index| backlog.handle_page_sent(create_reader(index), 250_000));
        (0..1000)
            .filter(|seed| backlog.handle_read(Priority::from_seed(*seed), STEP))
            .collect::<Vec<_>>()
    });
    assert!((250..350).contains(&fuller.len()), "{}", fuller.len());
    assert!((650..750).contains(&emptier.len()), "{}", emptier.len());
    assert!(fuller.iter().all(|seed| emptier.contains(seed)));
}
