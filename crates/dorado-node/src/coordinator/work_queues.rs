//! Runs the [`Scheduler`] of one peer, and hands out permits that end their requests when dropped.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use dorado_core::overload::{
    LinkState, Overload, Priority, Scheduler, TICK_INTERVAL, WorkId, WorkRequest,
};
use dorado_net::{Progress, TrafficClass};
use dorado_runtime::Instant;
use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::{NodeConfig, rpc::Rpc};

#[derive(Default)]
struct Transfers {
    counters: Vec<Progress>,
    /// Their sum at the last tick.
    chunk_count: u64,
    /// The parts of the request that back-pressure delays now.
    throttled_count: usize,
}

impl Transfers {
    /// Returns true if a chunk was transferred since the last call, or holders delay the request.
    fn poll_progress(&mut self) -> bool {
        let chunk_count = self.counters.iter().map(Progress::get_chunk_count).sum();
        std::mem::replace(&mut self.chunk_count, chunk_count) != chunk_count
            || self.throttled_count > 0
    }
}

#[derive(Default)]
struct State {
    scheduler: Scheduler,
    waiters: BTreeMap<WorkId, oneshot::Sender<Result<(), Overload>>>,
    transfers: BTreeMap<WorkId, Transfers>,
    is_ticking: bool,
    refusal_count: u64,
}

/// The requests of this peer's clients that run or wait.
pub struct WorkQueues {
    rpc: Arc<Rpc>,
    /// The upload and the download limit, in bytes per second.
    link_limits: [Option<u64>; 2],
    state: Mutex<State>,
    priority_seed: AtomicU64,
}

/// A request's position in its queue, and then its share of the window.
pub struct WorkPermit {
    queues: Arc<WorkQueues>,
    id: WorkId,
}

impl WorkQueues {
    /// `priority_seed` must differ between peers.
    pub fn new(rpc: Arc<Rpc>, config: &NodeConfig, priority_seed: u64) -> Arc<WorkQueues> {
        let (state, priority_seed) = (Mutex::default(), priority_seed.into());
        let link_limits = [config.upload_bytes_per_second, config.download_bytes_per_second];
        Arc::new(WorkQueues { rpc, link_limits, state, priority_seed })
    }

    /// Calls `update` with the state and the time, and then delivers the decisions that it caused.
    fn update_state<T>(&self, update: impl FnOnce(&mut State, Instant) -> T) -> T {
        let state = &mut *self.state.lock();
        let output = update(state, self.rpc.runtime.now());
        while let Some((id, decision)) = state.scheduler.poll_decision() {
            state.refusal_count += u64::from(decision.is_err());
            if let Some(sender) = state.waiters.remove(&id) {
                // The permit of a cancelled request is about to be dropped.
                let _ = sender.send(decision);
            }
        }
        output
    }

    /// Refuses a part of the requests while this peer's machine is saturated.
    fn check_contention(&self) -> Result<(), Overload> {
        self.rpc.measure_contention();
        self.update_state(|State { scheduler, refusal_count, .. }, now| {
            let get_request_age = || scheduler.get_request_age(now);
            let mut meter = self.rpc.contention_meter.lock();
            let result = meter.admit_request(|| self.choose_priority(), get_request_age, now);
            result.inspect_err(|_| *refusal_count += 1)
        })
    }

    /// Completes when `request` may start, or is refused.
    pub async fn admit_request(
        self: &Arc<Self>,
        request: WorkRequest,
    ) -> Result<WorkPermit, Overload> {
        if request.timeout.is_some() {
            self.check_contention()?;
        }
        let (sender, receiver) = oneshot::channel();
        let (id, starts_ticks) = self.update_state(|state, now| {
            let id = state.scheduler.handle_request(request, now);
            state.waiters.insert(id, sender);
            let is_waiting = state.scheduler.count_waiting_requests() > 0;
            (id, is_waiting && !std::mem::replace(&mut state.is_ticking, true))
        });
        if starts_ticks {
            self.rpc.runtime.spawn(self.clone().run_ticks());
        }
        let permit = WorkPermit { queues: self.clone(), id };
        receiver.await.expect("only the permit removes the sender").map(|()| permit)
    }

    /// Reviews the queues until no request waits.
    async fn run_ticks(self: Arc<Self>) {
        let runtime = &self.rpc.runtime;
        let count_bytes = || {
            let counters = self.rpc.get_traffic_counters();
            [counters.sent_bytes, counters.received_bytes]
                .map(|bytes| bytes[TrafficClass::Foreground.get_counter_index()])
        };
        loop {
            let (start_time, start_bytes) = (runtime.now(), count_bytes());
            runtime.sleep(TICK_INTERVAL).await;
            let (duration, end_bytes) = (runtime.now() - start_time, count_bytes());
            let uplink_rate = self.rpc.get_traffic_counters().uplink_bytes_per_second;
            let link_rates = [uplink_rate.or(self.link_limits[0]), self.link_limits[1]];
            let [is_uplink_idle, is_downlink_idle] = std::array::from_fn(|index| {
                let rate = (end_bytes[index] - start_bytes[index]) as f64 / duration.as_secs_f64();
                // A late tick shows that this peer's CPU is what keeps its links idle.
                duration < TICK_INTERVAL + TICK_INTERVAL / 5
                    && link_rates[index].is_some_and(|limit| rate < limit as f64 / 2.0)
            });
            let is_ticking = self.update_state(|state, now| {
                let has_back_pressure =
                    state.transfers.values().any(|other| other.throttled_count > 0);
                let links = LinkState { is_uplink_idle, is_downlink_idle, has_back_pressure };
                let has_progress =
                    |id| state.transfers.get_mut(&id).is_some_and(Transfers::poll_progress);
                state.scheduler.handle_tick(links, now, has_progress);
                state.is_ticking = state.scheduler.count_waiting_requests() > 0;
                state.is_ticking
            });
            if !is_ticking {
                return;
            }
        }
    }

    /// Returns the priority of a new request at its holders.
    pub fn choose_priority(&self) -> Priority {
        Priority::from_seed(self.priority_seed.fetch_add(1, Relaxed))
    }

    /// Returns the requests that wait now, and those that have been refused.
    pub fn count_requests(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.scheduler.count_waiting_requests() as u64, state.refusal_count)
    }
}

struct Throttling<'a>(&'a WorkPermit);

impl Drop for Throttling<'_> {
    fn drop(&mut self) {
        self.0.update_transfers(|transfers| transfers.throttled_count -= 1);
    }
}

impl WorkPermit {
    fn update_transfers(&self, update: impl FnOnce(&mut Transfers)) {
        update(self.queues.state.lock().transfers.entry(self.id).or_default());
    }

    /// Returns the output of `wait`. Meanwhile the request counts in the window although nothing moves.
    pub async fn run_throttled<F: Future>(&self, wait: F) -> F::Output {
        self.update_transfers(|transfers| transfers.throttled_count += 1);
        let _throttling = Throttling(self);
        wait.await
    }

    /// Makes the chunks of `progress` count as progress of this request.
    pub fn watch_progress(&self, progress: &Progress) {
        self.update_transfers(|transfers| {
            transfers.chunk_count += progress.get_chunk_count();
            transfers.counters.push(progress.clone());
        });
    }
}

impl Drop for WorkPermit {
    fn drop(&mut self) {
        self.queues.update_state(|state, now| {
            state.waiters.remove(&self.id);
            state.transfers.remove(&self.id);
            state.scheduler.handle_end(self.id, now);
        });
    }
}
