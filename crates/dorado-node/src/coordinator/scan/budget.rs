//! A scan's share of the peer's budgets.
//!
//! A scan is admitted with the memory of one page, which it keeps to its end, so it can always go on.
//! The page that its reader awaits queues like a new scan, but is never refused. Any other page is
//! read ahead only if the window and the memory have room to spare, so long scans delay no others,
//! and a reader that has stalled holds little.

use std::{
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use dorado_core::{
    Direction, KeyInterval,
    admission::{MemoryPool, Priority, WorkClass, WorkRequest},
    coverage::MissingInterval,
    page::PAGE_BYTES,
    partition_merge::ScanRecord,
};
use dorado_net::{Progress, WaitPhase};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::RecordPage;
use crate::{
    Record, ScanEvent, ScanRequest, ScanSummary,
    admission::{MemoryPermit, WorkPermit},
    coordinator::{Coordinator, read::READ_COST_BYTES},
};

/// A full page with its records, and the chunks of it that are on their way to the reader.
const FULL_PAGE_BYTES: usize = PAGE_BYTES + PAGE_BYTES / 4;
/// A record with a key of ordinary length, and no value.
const KEY_RECORD_BYTES: usize = 256;
/// A scan whose pages are smaller than this queues with the gets.
const MIN_SCAN_CLASS_BYTES: usize = 64 << 10;

struct State {
    memory: MemoryPermit,
    /// The pages that are being read, or that the reader has not finished.
    used_bytes: usize,
    /// The admission of the scan, until its first page takes it.
    first_work: Option<WorkPermit>,
    /// The keys of the pages that wait or are being read. They are disjoint.
    pages: Vec<KeyInterval>,
    /// Set while the reader waits for an event.
    reader: Option<Waker>,
    /// Set if the holders refused the first page.
    refusal_reason: Option<String>,
}

pub(super) struct ScanBudget {
    coordinator: Arc<Coordinator>,
    direction: Direction,
    class: WorkClass,
    /// The memory of one page.
    page_bytes: usize,
    state: Mutex<State>,
    /// Signals that a page has ended, or that the reader has advanced.
    changes: Notify,
}

/// The read of one page, in all its partitions.
pub(super) struct PagePermit<'a> {
    budget: &'a ScanBudget,
    keys: KeyInterval,
    work: Option<WorkPermit>,
    /// Holders may refuse only the first page.
    pub priority: Priority,
}

fn count_bytes(records: &[Record]) -> usize {
    records.iter().map(Record::get_byte_count).sum()
}

fn estimate_cost(coordinator: &Coordinator, page_bytes: usize) -> usize {
    READ_COST_BYTES + coordinator.page_statistics.estimate_page_bytes().min(page_bytes)
}

/// Returns the only event of a scan that was refused.
pub(super) fn create_refusal(interval: KeyInterval, reason: String) -> ScanEvent {
    let missing = vec![MissingInterval::from_failure(interval, reason)];
    ScanEvent::Summary(ScanSummary { missing, is_refused: true, ..ScanSummary::default() })
}

impl ScanBudget {
    /// Completes when the scan may start, or with the reason for its refusal.
    pub async fn admit_scan(
        coordinator: &Arc<Coordinator>,
        request: &ScanRequest,
    ) -> Result<Arc<ScanBudget>, String> {
        let max_record_count = u64::from(coordinator.config.page_entry_limit);
        let record_count = request.limit.unwrap_or(u64::MAX).min(max_record_count) as usize;
        let page_bytes =
            if request.keys_only { record_count * KEY_RECORD_BYTES } else { FULL_PAGE_BYTES };
        let class =
            if page_bytes < MIN_SCAN_CLASS_BYTES { WorkClass::Get } else { WorkClass::Scan };
        let admission = coordinator.budgets.admit_request(WorkRequest {
            class,
            cost_bytes: estimate_cost(coordinator, page_bytes),
            memory: (MemoryPool::Pages, page_bytes),
            timeout: Some(request.timeout),
        });
        let (work, memory) = admission.await.map_err(|overload| overload.to_string())?;
        let state = State {
            memory,
            used_bytes: 0,
            first_work: Some(work),
            pages: Vec::new(),
            reader: None,
            refusal_reason: None,
        };
        Ok(Arc::new(ScanBudget {
            coordinator: coordinator.clone(),
            direction: request.direction,
            class,
            page_bytes,
            state: Mutex::new(state),
            changes: Notify::new(),
        }))
    }

    fn change_used_bytes(&self, state: &mut State, added_bytes: usize, removed_bytes: usize) {
        state.used_bytes = (state.used_bytes + added_bytes).saturating_sub(removed_bytes);
        state.memory.set_bytes(state.used_bytes.max(self.page_bytes));
    }

    /// Returns true if the reader waits, and no earlier page than that of `keys` is under way.
    fn is_awaited(&self, state: &State, keys: &KeyInterval) -> bool {
        let is_earlier =
            |other: &KeyInterval| self.direction.compare_keys(&other.start, &keys.start).is_lt();
        state.reader.is_some() && !state.pages.iter().any(is_earlier)
    }

    /// Completes when the first page of `keys` may be read.
    pub async fn start_page(&self, keys: KeyInterval, progress: &Progress) -> PagePermit<'_> {
        let budgets = &self.coordinator.budgets;
        self.state.lock().pages.push(keys.clone());
        let mut permit = PagePermit { budget: self, keys, work: None, priority: Priority::HIGHEST };
        let mut work = self.state.lock().first_work.take();
        if work.is_some() {
            permit.priority = budgets.choose_priority();
        }
        while work.is_none() {
            let change = pin!(self.changes.notified());
            let cost_bytes = estimate_cost(&self.coordinator, self.page_bytes);
            if self.is_awaited(&self.state.lock(), &permit.keys) {
                let memory = (MemoryPool::Pages, 0);
                let request = WorkRequest { class: self.class, cost_bytes, memory, timeout: None };
                let admission =
                    progress.trace_wait(WaitPhase::Queue, budgets.admit_request(request));
                work = Some(admission.await.expect("a request without a timeout is not refused").0);
            } else {
                work = budgets.start_read_ahead(self.class, cost_bytes, self.page_bytes);
                if work.is_none() {
                    change.await;
                }
            }
        }
        self.change_used_bytes(&mut self.state.lock(), self.page_bytes, 0);
        permit.work = work;
        permit
    }

    /// Passes `events` to the reader. Records count as memory until it asks for the next event.
    pub fn track_reader(
        self: Arc<Self>,
        interval: KeyInterval,
        events: BoxStream<'static, ScanEvent>,
    ) -> BoxStream<'static, ScanEvent> {
        let mut events = Some(events);
        // `None` until the first event, after which the scan can no longer be refused.
        let mut returned_bytes = None;
        let poll_event = move |context: &mut Context| {
            let Some(stream) = &mut events else { return Poll::Ready(None) };
            let poll = stream.poll_next_unpin(context);
            let state = &mut *self.state.lock();
            if let Some(reason) = state.refusal_reason.take().filter(|_| returned_bytes.is_none()) {
                events = None;
                return Poll::Ready(Some(create_refusal(interval.clone(), reason)));
            }
            self.change_used_bytes(state, 0, returned_bytes.as_mut().map_or(0, std::mem::take));
            state.reader = poll.is_pending().then(|| context.waker().clone());
            if let Poll::Ready(Some(ScanEvent::Records(records))) = &poll {
                returned_bytes = Some(count_bytes(records));
            }
            self.changes.notify_waiters();
            poll
        };
        stream::poll_fn(poll_event).boxed()
    }
}

impl PagePermit<'_> {
    /// Makes the chunks of `progress` count as progress of this page.
    pub fn watch_progress(&self, progress: &Progress) {
        self.work.iter().for_each(|work| work.watch_progress(progress));
    }

    /// Records that `page` is on its way to the reader.
    pub fn finish(self, page: &RecordPage) {
        let budget = self.budget;
        let byte_count = count_bytes(&page.records);
        if budget.class == WorkClass::Scan && page.missing.is_empty() {
            budget.coordinator.page_statistics.record_page(byte_count, page.records.len());
        }
        budget.change_used_bytes(&mut budget.state.lock(), byte_count, 0);
    }

    /// Records that overloaded holders have refused the page. If it is the first, the scan ends.
    pub fn handle_refusal(&self, reason: &str) {
        if self.priority < Priority::HIGHEST {
            let state = &mut *self.budget.state.lock();
            state.refusal_reason = Some(reason.into());
            state.reader.iter().for_each(Waker::wake_by_ref);
        }
    }
}

impl Drop for PagePermit<'_> {
    fn drop(&mut self) {
        let budget = self.budget;
        let state = &mut *budget.state.lock();
        state.pages.retain(|keys| *keys != self.keys);
        if self.work.take().is_some() {
            budget.change_used_bytes(state, 0, budget.page_bytes);
        }
        budget.changes.notify_waiters();
    }
}
