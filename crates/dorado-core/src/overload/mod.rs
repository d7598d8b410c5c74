//! Decides which requests a peer starts, queues or refuses. `docs/design/overload.md` has the design.
//!
//! A [`Scheduler`] and a [`ContentionMeter`] bound the requests of a coordinator's clients, and a
//! [`HolderBacklog`] and a [`LagMeter`] those of other peers. A request counts until it ends, and no timer
//! releases it. Every time is a reading of one monotonic clock.

mod contention;
mod holder;
mod lag;
mod refusals;
mod work_queue;

pub use contention::{ContentionMeter, CpuTimes};
pub use holder::{HolderBacklog, Priority};
pub use lag::LagMeter;
pub use refusals::RefusalHistory;

use std::{collections::VecDeque, time::Duration};

use self::work_queue::{WindowPolicy, WorkQueue};
use crate::page::PAGE_BYTES;

/// The interval at which [`Scheduler::handle_tick`] is expected while a request waits.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A queue that has refused a request stays short for this long.
const SHEDDING_DURATION: Duration = Duration::from_secs(1);

/// Requests of similar cost. Each class has its own queue, so none waits behind far larger ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkClass {
    /// Gets, and short listings of keys.
    Get,
    /// The pages of other scans.
    Scan,
    /// Writes that cost under 32 KiB.
    SmallWrite,
    /// Writes that cost under 1 MiB.
    MediumWrite,
    /// Larger puts and batches.
    LargeWrite,
}

impl WorkClass {
    const ALL: [WorkClass; 5] = [
        WorkClass::Get,
        WorkClass::Scan,
        WorkClass::SmallWrite,
        WorkClass::MediumWrite,
        WorkClass::LargeWrite,
    ];

    /// Returns the class of a put or a batch.
    pub fn for_write(cost_bytes: usize) -> WorkClass {
        match cost_bytes >> 10 {
            ..32 => WorkClass::SmallWrite,
            32..1024 => WorkClass::MediumWrite,
            _ => WorkClass::LargeWrite,
        }
    }

    fn is_read(self) -> bool {
        matches!(self, WorkClass::Get | WorkClass::Scan)
    }

    fn get_window_policy(self) -> WindowPolicy {
        let (min_count, idle_link_count, min_bytes, max_bytes) = match self {
            WorkClass::Get => (8, 64, 1 << 20, 8 << 20),
            // More pages add no throughput, and their buffers leave the CPU's caches.
            WorkClass::Scan => (8, 16, 2 * PAGE_BYTES, 5 * PAGE_BYTES),
            WorkClass::SmallWrite => (8, 64, 256 << 10, 8 << 20),
            // A write that a split overtakes repeats both rounds, so it should wait here and not at
            // the holders.
            WorkClass::MediumWrite => (4, 32, 512 << 10, 4 << 20),
            WorkClass::LargeWrite => (2, 4, 2 << 20, 16 << 20),
        };
        WindowPolicy { min_count, idle_link_count, min_bytes, max_bytes }
    }
}

/// Why a coordinator refuses a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Overload {
    /// The requests before it take too long.
    #[error(
        "this peer has {running_count} similar requests in progress and {waiting_count} queued, so this \
         one would wait about {} ms", wait.as_millis()
    )]
    Queue {
        /// The requests of its class that have started.
        running_count: usize,
        /// Those that have not.
        waiting_count: usize,
        /// The time that it has waited, and would still wait.
        wait: Duration,
    },
    /// The machine is saturated.
    #[error(
        "this peer's machine is overloaded: it waits for a CPU for {wait_percent}% of the time"
    )]
    Cpu {
        /// The recent time in the kernel's run queue, in percent.
        wait_percent: u8,
    },
}

/// What a request asks for.
#[derive(Clone, Copy, Debug)]
pub struct WorkRequest {
    /// Its queue.
    pub class: WorkClass,
    /// The bytes that it will transfer, plus a constant for its messages.
    pub cost_bytes: usize,
    /// The longest time that it may wait. `None` continues an admitted request, and is never refused.
    pub timeout: Option<Duration>,
}

/// Names a request from its arrival to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkId {
    class: WorkClass,
    /// Ascends in the order of arrival.
    number: u64,
}

/// Which of a peer's links have capacity left. Requests that are slow then wait for other peers.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkState {
    /// Applies to writes.
    pub is_uplink_idle: bool,
    /// Applies to reads.
    pub is_downlink_idle: bool,
    /// True if holders delay a write by back-pressure, so that more writes would be no faster.
    pub has_back_pressure: bool,
}

/// The requests that have started or were refused, and whose callers have not been told.
type Decisions = VecDeque<(WorkId, Result<(), Overload>)>;

/// The work queues of one peer.
pub struct Scheduler {
    /// In the order of [`WorkClass::ALL`].
    queues: [WorkQueue; WorkClass::ALL.len()],
    next_number: u64,
    decisions: Decisions,
}

impl Default for Scheduler {
    fn default() -> Scheduler {
        Scheduler {
            queues: WorkClass::ALL.map(|class| WorkQueue::new(class.get_window_policy())),
            next_number: 0,
            decisions: VecDeque::new(),
        }
    }
}

impl Scheduler {
    /// Records an arrival. [`Scheduler::poll_decision`] returns its outcome, at once or later.
    pub fn handle_request(&mut self, request: WorkRequest, now: Duration) -> WorkId {
        self.next_number += 1;
        let id = WorkId { class: request.class, number: self.next_number };
        let queue = &mut self.queues[request.class as usize];
        queue.push_request(id, request, now);
        queue.start_requests(0, &mut self.decisions, now);
        queue.refuse_arrival_if_late(id, &mut self.decisions, now);
        id
    }

    /// Records that a request has ended or was cancelled, whether or not it had started.
    pub fn handle_end(&mut self, id: WorkId, now: Duration) {
        let queue = &mut self.queues[id.class as usize];
        queue.remove_request(id, now);
        queue.start_requests(0, &mut self.decisions, now);
    }

    /// Reviews the queues. `has_progress` returns true for a running request that has transferred
    /// data since it was last asked.
    pub fn handle_tick(
        &mut self,
        links: LinkState,
        now: Duration,
        mut has_progress: impl FnMut(WorkId) -> bool,
    ) {
        for (class, queue) in WorkClass::ALL.into_iter().zip(&mut self.queues) {
            if queue.count_waiting_requests() > 0 {
                let is_link_idle =
                    if class.is_read() { links.is_downlink_idle } else { links.is_uplink_idle };
                queue.review_running_requests(&mut has_progress, now);
                let probe_count = queue.count_probes(
                    is_link_idle,
                    links.has_back_pressure && !class.is_read(),
                    now,
                );
                queue.start_requests(probe_count, &mut self.decisions, now);
                queue.refuse_late_requests(&mut self.decisions, now);
            }
        }
    }

    /// Returns the next request that has started or was refused.
    pub fn poll_decision(&mut self) -> Option<(WorkId, Result<(), Overload>)> {
        self.decisions.pop_front()
    }

    /// Returns for how long the oldest running request has been running.
    pub fn get_request_age(&self, now: Duration) -> Duration {
        let start_times = self.queues.iter().filter_map(WorkQueue::find_oldest_start_time);
        start_times.min().map_or(Duration::ZERO, |time| now.saturating_sub(time))
    }

    /// Returns the requests that wait in any queue.
    pub fn count_waiting_requests(&self) -> usize {
        self.queues.iter().map(WorkQueue::count_waiting_requests).sum()
    }
}
