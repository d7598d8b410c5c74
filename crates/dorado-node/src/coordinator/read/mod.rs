//! Reads one page of verified records. A get and every step of a scan go through here.
//!
//! [`Coordinator::read_page`] finds the range, reads a [`page`], and completes its [`draft`] within
//! a [`retry`] budget. The safety rules are in [`page`], [`draft`] and
//! [`dorado_core::read_quorum::ReadRule`]. The other modules only save time, traffic or memory.

mod cache;
mod decoding;
mod draft;
mod page;
mod page_memory;
mod partial_results;
mod retry;
mod sharing;
mod statistics;

pub use cache::ReadCache;
pub use page::RecordPage;
pub use page_memory::{PageAccount, UnmeasuredPages};
pub use sharing::ForwardingCalls;
pub use statistics::ReadStatistics;

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Direction, HashInterval, Key, KeyInterval, Rectangle, SlotSet,
    overload::{Priority, WorkClass},
};
use dorado_net::{Progress, TrafficClass};
use futures::{StreamExt, stream};

use self::{
    draft::PageDraft,
    page::RereadContext,
    partial_results::PartialResults,
    retry::{MAX_READ_COUNT, RereadRound, RetryBudget},
};
use super::{Coordinator, WorkPermit};
use crate::{
    MemoryAccount, Record, RequestError, ScanRequest,
    quorum::Superseded,
    rpc::{BlockingReason, Operation},
};

/// The value bytes after which a page ends that is completed from several reads.
const MAX_RESUMED_PAGE_BYTES: usize = 4 << 20;
/// The rereads of one page that run at a time.
const CONCURRENT_REREAD_COUNT: usize = 32;

/// Why a read has no result.
enum ReadFailure {
    /// Its first keys are in several partitions.
    Partitioned,
    /// The blocking reason of its operation has the cause.
    Blocked,
}

/// Asks for the first page of a scan, among the keys with `hashes`.
pub struct PageRequest<'a> {
    /// Its interval is not empty, and its limit is not 0.
    pub scan: &'a ScanRequest,
    pub hashes: HashInterval,
    pub progress: Progress,
    /// False to learn whether the holders themselves still have enough fragments.
    pub uses_caches: bool,
    /// Orders the transfers of the pages of one scan.
    pub block_request_lock: Option<&'a tokio::sync::Mutex<u64>>,
    pub priority: Priority,
    /// Set once the quorum shows that the page reaches the end of its range, before its values arrive.
    pub range_end: Option<&'a tokio::sync::SetOnce<RangeEnd>>,
}

/// What a page that reaches the end of its range will have, unless its read fails.
pub struct RangeEnd {
    pub visited: KeyInterval,
    pub record_count: u64,
}

/// What a read of one key returns.
#[derive(Clone, Copy)]
pub enum KeyContent<'a> {
    Entry,
    /// The value, which is charged to the account if there is one.
    Value(Option<&'a Arc<MemoryAccount>>),
    /// The value, if it can be decoded from stored fragments alone.
    StoredValue,
}

impl Coordinator {
    pub async fn get_record(
        self: &Arc<Self>,
        key: Key,
        account: Option<&Arc<MemoryAccount>>,
        timeout: Duration,
    ) -> Result<Option<Record>, RequestError> {
        let (class, hashes) = (WorkClass::Get, HashInterval::ALL);
        let request = self.read_statistics.create_work_request(class, hashes, Some(timeout));
        let permit = self.work_queues.admit_request(request).await?;
        let content = KeyContent::Value(account);
        let mut page = self.read_key_with_permit(&key, content, timeout, Some(permit)).await?;
        self.read_statistics.record_page(class, hashes, &page);
        match page.missing.pop() {
            None => Ok(page.records.pop()),
            Some(missing) if page.is_refused => Err(RequestError::Overloaded(missing.reason)),
            Some(missing) => {
                Err(RequestError::Unavailable(format!("read failed: {}", missing.reason)))
            }
        }
    }

    /// Reads `key` for an operator, whose requests are never refused as overloaded.
    pub async fn read_key(
        self: &Arc<Self>,
        key: &Key,
        content: KeyContent<'_>,
        timeout: Duration,
    ) -> Result<RecordPage, RequestError> {
        self.read_key_with_permit(key, content, timeout, None).await
    }

    async fn read_key_with_permit(
        self: &Arc<Self>,
        key: &Key,
        content: KeyContent<'_>,
        timeout: Duration,
        permit: Option<WorkPermit>,
    ) -> Result<RecordPage, RequestError> {
        key.validate()?;
        self.require_initialized()?;
        let scan = ScanRequest {
            interval: KeyInterval::from_key(key),
            direction: Direction::Forward,
            limit: None,
            keys_only: matches!(content, KeyContent::Entry),
            timeout,
        };
        let request = PageRequest {
            block_request_lock: None,
            range_end: None,
            scan: &scan,
            hashes: HashInterval::from_key(key),
            progress: Progress::default(),
            uses_caches: !matches!(content, KeyContent::StoredValue),
            priority: permit
                .as_ref()
                .map_or(Priority::HIGHEST, |_| self.work_queues.choose_priority()),
        };
        let account = match content {
            KeyContent::Value(account) => account.map(PageAccount::from),
            _ => None,
        };
        let page = self.read_charged_page(&request, account, permit).await;
        Ok(page.expect("the hash of one key is in one partition"))
    }

    /// Returns the page, or `None` if its first keys are in several partitions.
    async fn read_page(self: &Arc<Self>, request: &PageRequest<'_>) -> Option<RecordPage> {
        let ScanRequest { direction, timeout, .. } = *request.scan;
        let rectangle =
            Rectangle { interval: request.scan.interval.clone(), hashes: request.hashes };
        let mut operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout);
        operation.progress = request.progress.clone();
        operation.priority = request.priority;
        let mut budget = RetryBudget::new(self.runtime.now(), timeout);
        let read = self.read_draft(request, None, RereadContext::default(), &operation);
        let mut draft = match operation.run(read).await {
            Ok(Ok(draft)) => draft,
            Ok(Err(ReadFailure::Partitioned)) => return None,
            _ if is_refused(&operation) => {
                let reason = operation.get_blocking_reason();
                let page = RecordPage::from_failure(rectangle.interval, reason);
                return Some(RecordPage { is_refused: true, ..page });
            }
            _ => {
                let interval = self.ring.get_directory().find_leading_part(&rectangle, direction);
                return Some(RecordPage::from_failure(interval, operation.get_blocking_reason()));
            }
        };
        if !draft.unresolved.is_empty() {
            // A refusal would discard what the holders have already sent.
            operation.priority = Priority::HIGHEST;
            let completion = self.complete_draft(&mut draft, &mut budget, request, &operation);
            if let Ok(Err(ReadFailure::Partitioned)) = operation.run(completion).await {
                return None;
            }
        }
        Some(draft.finish())
    }

    /// Reads the first page of `request` once, at the first epoch that lasts long enough.
    async fn read_draft(
        self: &Arc<Self>,
        request: &PageRequest<'_>,
        mut partial: Option<PartialResults>,
        context: RereadContext<'_>,
        operation: &Operation,
    ) -> Result<PageDraft, ReadFailure> {
        let rectangle =
            Rectangle { interval: request.scan.interval.clone(), hashes: request.hashes };
        for _ in 0..MAX_READ_COUNT {
            let route = self.ring.find_route(&rectangle, request.scan.direction, operation).await;
            if route.rectangle.hashes != request.hashes {
                return Err(ReadFailure::Partitioned);
            }
            match self.read_at_epoch(&route, request, &mut partial, context, operation).await {
                Ok(draft) => return Ok(draft),
                Err(Superseded) if is_refused(operation) => break,
                Err(Superseded) => {}
            }
        }
        Err(ReadFailure::Blocked)
    }

    /// Reads the unresolved keys of `draft` again, until none is left or `budget` ends.
    async fn complete_draft(
        self: &Arc<Self>,
        draft: &mut PageDraft,
        budget: &mut RetryBudget,
        request: &PageRequest<'_>,
        operation: &Operation,
    ) -> Result<(), ReadFailure> {
        let mut miss_counts = RereadContext::default().miss_counts;
        let mut missed_slots = draft.missed_slots;
        while let Some(RereadRound { delay, rereads }) =
            budget.plan_round(draft, self.runtime.now())
        {
            for index in std::mem::replace(&mut missed_slots, SlotSet::EMPTY) {
                miss_counts[index] += 1;
            }
            if !delay.is_zero() {
                self.runtime.sleep(delay).await;
            }
            let reads = rereads.into_iter().map(|(reread, partial)| async move {
                let interval = reread.interval.clone();
                let scan = &ScanRequest { interval, limit: None, ..*request.scan };
                let progress = request.progress.clone();
                let request = PageRequest { scan, progress, range_end: None, ..*request };
                let context = RereadContext { keys: Some(&reread.keys), miss_counts };
                let result = self.read_draft(&request, partial, context, operation).await;
                result.map(|other| (reread, other))
            });
            let mut reads =
                stream::iter(Vec::from_iter(reads)).buffer_unordered(CONCURRENT_REREAD_COUNT);
            while let Some((reread, other)) = reads.next().await.transpose()? {
                missed_slots = missed_slots | other.missed_slots;
                if draft.merge_reread(&reread, other) {
                    budget.handle_progress(self.runtime.now());
                    operation.progress.record_chunk();
                }
            }
        }
        Ok(())
    }
}

fn is_refused(operation: &Operation) -> bool {
    matches!(operation.get_blocking_reason(), BlockingReason::Overload { .. })
}
