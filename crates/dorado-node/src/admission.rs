//! Runs [`Admission`] for one peer, and hands out permits that return their share when dropped.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Incarnation, PeerId,
    admission::{
        Admission, MemoryPool, Overload, Priority, ResponseBacklog, TICK_INTERVAL, WorkClass,
        WorkId, WorkRequest,
    },
};
use dorado_net::Progress;
use dorado_runtime::{Instant, Runtime};
use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::NodeConfig;

/// What a holder's task, buffers and CPU time for one request count as, beside its messages.
const HOLDER_REQUEST_BYTES: usize = 8 << 10;

struct WaitingRequest {
    memory: (MemoryPool, usize),
    sender: oneshot::Sender<Result<MemoryPermit, Overload>>,
}

#[derive(Default)]
struct Transfers {
    counters: Vec<Progress>,
    /// Their sum at the last tick.
    chunk_count: u64,
}

struct State {
    admission: Admission,
    waiting: BTreeMap<WorkId, WaitingRequest>,
    transfers: BTreeMap<WorkId, Transfers>,
    backlog: ResponseBacklog,
    priority_seed: u64,
}

/// The budgets of memory and work, which the coordinator and the holder share.
pub struct Budgets {
    runtime: Arc<dyn Runtime>,
    state: Mutex<State>,
}

/// Memory that counts in the budget of `--memory-limit` until this is dropped.
pub struct MemoryPermit {
    budgets: Arc<Budgets>,
    pool: MemoryPool,
    byte_count: usize,
}

/// A request's position in its queue, and then its share of the window.
pub struct WorkPermit {
    budgets: Arc<Budgets>,
    id: WorkId,
}

/// A page that waits for the holder's uplink.
pub struct BacklogPermit {
    memory: MemoryPermit,
    reader: PeerId,
}

/// Bytes that keep a permit until their last reference is dropped.
struct GuardedBytes<P>(Bytes, P);

impl<P> AsRef<[u8]> for GuardedBytes<P> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Budgets {
    pub fn new(
        config: &NodeConfig,
        incarnation: Incarnation,
        runtime: Arc<dyn Runtime>,
    ) -> Budgets {
        let state = State {
            admission: Admission::new(config.memory_limit_bytes),
            waiting: BTreeMap::new(),
            transfers: BTreeMap::new(),
            backlog: ResponseBacklog::new(config.upload_bytes_per_second),
            priority_seed: incarnation.0,
        };
        Budgets { runtime, state: Mutex::new(state) }
    }

    /// Calls `update` with the state and the time, and then delivers the decisions that it caused.
    fn update_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut State, Instant) -> T) -> T {
        let mut state = self.state.lock();
        let output = update(&mut state, self.runtime.now());
        let mut decisions = Vec::new();
        while let Some((id, decision)) = state.admission.poll_decision() {
            decisions.extend(state.waiting.remove(&id).map(|request| (request, decision)));
        }
        drop(state);
        for (WaitingRequest { memory: (pool, byte_count), sender }, decision) in decisions {
            let create_permit = |()| MemoryPermit { budgets: self.clone(), pool, byte_count };
            // If the request was cancelled meanwhile, this returns its memory.
            drop(sender.send(decision.map(create_permit)));
        }
        output
    }

    /// Completes when `request` may start, or is refused.
    pub async fn admit_request(
        self: &Arc<Self>,
        request: WorkRequest,
    ) -> Result<(WorkPermit, MemoryPermit), Overload> {
        let (sender, mut receiver) = oneshot::channel();
        let id = self.update_state(|state, now| {
            let id = state.admission.handle_request(request, now);
            state.waiting.insert(id, WaitingRequest { memory: request.memory, sender });
            id
        });
        let work = WorkPermit { budgets: self.clone(), id };
        loop {
            if let Some(decision) =
                self.runtime.run_with_timeout(TICK_INTERVAL, &mut receiver).await
            {
                return Ok((work, decision.expect("only `work` removes the sender")?));
            }
            self.update_state(|State { admission, transfers, .. }, now| {
                admission
                    .handle_tick(now, |id| transfers.get_mut(&id).is_some_and(Transfers::poll));
            });
        }
    }

    /// Starts the read of a page that no reader awaits yet, if the window and the memory for that
    /// have room. The caller then adds `memory_bytes` to its permit.
    pub fn start_read_ahead(
        self: &Arc<Self>,
        class: WorkClass,
        cost_bytes: usize,
        memory_bytes: usize,
    ) -> Option<WorkPermit> {
        let id = self.update_state(|State { admission, .. }, now| {
            admission.get_memory().has_read_ahead_room(memory_bytes).then_some(())?;
            admission.start_if_idle(class, cost_bytes, now)
        })?;
        Some(WorkPermit { budgets: self.clone(), id })
    }

    /// Returns a permit for no bytes.
    pub fn create_permit(self: &Arc<Self>, pool: MemoryPool) -> MemoryPermit {
        MemoryPermit { budgets: self.clone(), pool, byte_count: 0 }
    }

    /// Returns the priority of a new request at its holders.
    pub fn choose_priority(&self) -> Priority {
        let seed = &mut self.state.lock().priority_seed;
        *seed = seed.wrapping_add(1);
        Priority::from_seed(*seed)
    }

    /// Returns the memory for another peer's write of `request_bytes`, unless it is refused.
    pub fn admit_store(
        self: &Arc<Self>,
        priority: Priority,
        request_bytes: usize,
    ) -> Option<MemoryPermit> {
        priority.fits_in_memory(self.state.lock().admission.get_memory()).then_some(())?;
        let mut permit = self.create_permit(MemoryPool::Holder);
        // The log's frame is a copy of the request.
        permit.set_bytes(HOLDER_REQUEST_BYTES + 2 * request_bytes);
        Some(permit)
    }

    /// Returns false if another peer's read of a page is refused.
    pub fn admit_read(&self, priority: Priority) -> bool {
        let state = &mut *self.state.lock();
        priority.fits_in_memory(state.admission.get_memory())
            && state.backlog.handle_read(priority, self.runtime.now())
    }

    /// Returns `page`, which counts in the holder's budgets until the transport drops it.
    pub fn track_page(self: &Arc<Self>, reader: PeerId, page: Bytes) -> Bytes {
        let permit = self.count_page(reader, page.len());
        Bytes::from_owner(GuardedBytes(page, permit))
    }

    /// Counts a page of `byte_count` in the holder's budgets until the permit is dropped.
    pub fn count_page(self: &Arc<Self>, reader: PeerId, byte_count: usize) -> BacklogPermit {
        let mut memory = self.create_permit(MemoryPool::Holder);
        memory.set_bytes(HOLDER_REQUEST_BYTES + byte_count);
        self.state.lock().backlog.handle_page_queued(reader, memory.byte_count);
        BacklogPermit { memory, reader }
    }

    /// Returns the bytes of the pages that this peer has not finished sending.
    pub fn count_backlog_bytes(&self) -> usize {
        self.state.lock().backlog.count_bytes()
    }

    /// Returns the bytes that requests use, and the number of requests that wait.
    pub fn get_usage(&self) -> (usize, usize) {
        let admission = &self.state.lock().admission;
        (admission.get_memory().get_used_bytes(), admission.count_waiting_requests())
    }
}

impl Transfers {
    /// Returns true if a chunk was transferred since the last call.
    fn poll(&mut self) -> bool {
        let chunk_count = self.counters.iter().map(Progress::get_chunk_count).sum();
        std::mem::replace(&mut self.chunk_count, chunk_count) != chunk_count
    }
}

impl MemoryPermit {
    /// Fails unless the permit could grow to `byte_count` now.
    pub fn check_growth(&self, byte_count: usize) -> Result<(), Overload> {
        let admission = &self.budgets.state.lock().admission;
        admission.get_memory().check_growth(self.pool, self.byte_count, byte_count)
    }

    /// Grows to `byte_count`, unless the budget lacks that much.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), Overload> {
        let admission = &mut self.budgets.state.lock().admission;
        admission.get_memory().check_growth(self.pool, self.byte_count, byte_count)?;
        admission.handle_allocation(self.pool, byte_count.saturating_sub(self.byte_count));
        self.byte_count = byte_count.max(self.byte_count);
        Ok(())
    }

    /// Counts `byte_count` from now on, also beyond the budget, because that memory exists.
    pub(crate) fn set_bytes(&mut self, byte_count: usize) {
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        if byte_count > previous_count {
            let admission = &mut self.budgets.state.lock().admission;
            admission.handle_allocation(self.pool, byte_count - previous_count);
        } else if byte_count < previous_count {
            self.budgets.update_state(|state, now| {
                state.admission.handle_release(self.pool, previous_count - byte_count, now);
            });
        }
    }

    /// Returns `bytes`, which count in the budget until they are dropped.
    pub fn attach_to(mut self, bytes: Bytes) -> Bytes {
        self.set_bytes(bytes.len());
        Bytes::from_owner(GuardedBytes(bytes, self))
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

impl WorkPermit {
    /// Makes the chunks of `progress` count as progress of this request.
    pub fn watch_progress(&self, progress: &Progress) {
        let transfers = &mut self.budgets.state.lock().transfers;
        let transfers = transfers.entry(self.id).or_default();
        transfers.chunk_count += progress.get_chunk_count();
        transfers.counters.push(progress.clone());
    }
}

impl Drop for WorkPermit {
    fn drop(&mut self) {
        self.budgets.update_state(|state, now| {
            state.waiting.remove(&self.id);
            state.transfers.remove(&self.id);
            state.admission.handle_end(self.id, now);
        });
    }
}

impl Drop for BacklogPermit {
    fn drop(&mut self) {
        let backlog = &mut self.memory.budgets.state.lock().backlog;
        backlog.handle_page_sent(self.reader, self.memory.byte_count);
    }
}
