//! Decides which requests a peer starts, queues or refuses. `docs/design/admission.md` has the design.
//!
//! | Budget | Bounds | Returned |
//! | --- | --- | --- |
//! | [`MemoryBudget`] | The bytes of all requests, as coordinator and as holder | When the bytes are freed |
//! | One work queue for each [`WorkClass`] | The clients' requests that share this peer's links and cores | When the request ends |
//! | [`ResponseBacklog`] | The pages that wait for this holder's uplink | When the page is sent |
//!
//! No timer returns any of them. Every time is a reading of one monotonic clock.

mod holder;
mod memory;
mod work_queue;

pub use holder::{Priority, ResponseBacklog};
pub use memory::{DEFAULT_MEMORY_LIMIT_BYTES, MIN_MEMORY_LIMIT_BYTES, MemoryBudget, MemoryPool};

use std::{collections::VecDeque, time::Duration};

use work_queue::{WindowPolicy, WorkQueue};

use crate::page::PAGE_BYTES;

/// The interval at which [`Admission::handle_tick`] is expected while a request waits.
pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A budget that has refused a request keeps its backlog short for this long.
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

    fn get_window_policy(self) -> WindowPolicy {
        let (min_count, min_bytes, max_bytes) = match self {
            WorkClass::Get => (8, 1 << 20, 8 << 20),
            // More pages add no throughput, and their buffers leave the CPU's caches.
            WorkClass::Scan => (8, 2 * PAGE_BYTES, 5 * PAGE_BYTES),
            WorkClass::SmallWrite => (8, 256 << 10, 8 << 20),
            // A write that a split overtakes repeats both rounds, so it should wait here and not at
            // the holders.
            WorkClass::MediumWrite => (4, 512 << 10, 4 << 20),
            WorkClass::LargeWrite => (2, 2 << 20, 32 << 20),
        };
        WindowPolicy { min_count, min_bytes, max_bytes }
    }
}

/// Why a request was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Overload {
    /// The request's memory is in use by others.
    #[error(
        "this peer has no {required_bytes} bytes free for {pool} within its --memory-limit of \
         {limit_bytes}"
    )]
    Memory {
        /// The part of the budget that is exhausted.
        pool: MemoryPool,
        /// What the request needs.
        required_bytes: usize,
        /// The limit of the whole peer.
        limit_bytes: usize,
    },
    /// The requests before it take too long.
    #[error(
        "this peer has {running_count} similar requests in progress and {waiting_count} queued, so \
         this one would wait about {} ms", wait.as_millis()
    )]
    Queue {
        /// The requests of its class that have started.
        running_count: usize,
        /// Those that have not.
        waiting_count: usize,
        /// The time that it has waited, and would still wait.
        wait: Duration,
    },
}

/// What a request asks for.
#[derive(Clone, Copy, Debug)]
pub struct WorkRequest {
    /// Its queue.
    pub class: WorkClass,
    /// The bytes that it will transfer, plus a constant for its messages.
    pub cost_bytes: usize,
    /// The memory that is reserved when it starts. The caller releases it.
    pub memory: (MemoryPool, usize),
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

/// The budgets of one peer.
pub struct Admission {
    memory: MemoryBudget,
    /// In the order of [`WorkClass::ALL`].
    queues: [WorkQueue; WorkClass::ALL.len()],
    next_number: u64,
    decisions: VecDeque<(WorkId, Result<(), Overload>)>,
}

impl Admission {
    /// Returns the budgets of a process that may use `memory_limit_bytes` in all.
    pub fn new(memory_limit_bytes: usize) -> Admission {
        Admission {
            memory: MemoryBudget::new(memory_limit_bytes),
            queues: WorkClass::ALL.map(|class| WorkQueue::new(class.get_window_policy())),
            next_number: 0,
            decisions: VecDeque::new(),
        }
    }

    fn create_id(&mut self, class: WorkClass) -> WorkId {
        self.next_number += 1;
        WorkId { class, number: self.next_number }
    }

    /// Records an arrival. [`Admission::poll_decision`] returns its outcome, at once or later.
    pub fn handle_request(&mut self, request: WorkRequest, now: Duration) -> WorkId {
        let id = self.create_id(request.class);
        let queue = &mut self.queues[request.class as usize];
        queue.push_request(id, request, now);
        queue.start_requests(&mut self.memory, &mut self.decisions, now);
        queue.refuse_arrival_if_late(id, &self.memory, &mut self.decisions, now);
        id
    }

    /// Starts optional work if it delays no other request.
    pub fn start_if_idle(
        &mut self,
        class: WorkClass,
        cost_bytes: usize,
        now: Duration,
    ) -> Option<WorkId> {
        let id = self.create_id(class);
        self.queues[class as usize].start_if_idle(id, cost_bytes, now).then_some(id)
    }

    /// Records that a request has ended or was cancelled, whether or not it had started.
    pub fn handle_end(&mut self, id: WorkId, now: Duration) {
        let queue = &mut self.queues[id.class as usize];
        queue.remove_request(id, now);
        queue.start_requests(&mut self.memory, &mut self.decisions, now);
    }

    /// Reviews the queues. `has_progress` returns true for a running request that has transferred
    /// data since it was last asked.
    pub fn handle_tick(&mut self, now: Duration, mut has_progress: impl FnMut(WorkId) -> bool) {
        for queue in &mut self.queues {
            if queue.review_running_requests(&mut has_progress, now) {
                queue.start_requests(&mut self.memory, &mut self.decisions, now);
                queue.refuse_late_requests(&self.memory, &mut self.decisions, now);
            }
        }
    }

    /// Returns the next request that has started or was refused.
    pub fn poll_decision(&mut self) -> Option<(WorkId, Result<(), Overload>)> {
        self.decisions.pop_front()
    }

    /// Returns the memory in use.
    pub fn get_memory(&self) -> &MemoryBudget {
        &self.memory
    }

    /// Counts memory that exists, or that [`MemoryBudget`] was asked for.
    pub fn handle_allocation(&mut self, pool: MemoryPool, byte_count: usize) {
        self.memory.add_bytes(pool, byte_count);
    }

    /// Records that memory was freed.
    pub fn handle_release(&mut self, pool: MemoryPool, byte_count: usize, now: Duration) {
        self.memory.remove_bytes(pool, byte_count);
        for queue in &mut self.queues {
            queue.start_requests(&mut self.memory, &mut self.decisions, now);
        }
    }

    /// Returns the requests that wait in any queue.
    pub fn count_waiting_requests(&self) -> usize {
        self.queues.iter().map(WorkQueue::count_waiting_requests).sum()
    }
}
