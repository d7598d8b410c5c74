//! Reads one page of verified records. A get and every step of a scan go through here.
//!
//! [`Coordinator::read_page`] finds the range, and repeats [`page`] within a [`retry`] budget. The
//! safety rules are in [`page`] and in [`dorado_core::read_quorum::ReadRule`]. The other modules
//! only save time, traffic or memory.

mod cache;
mod decoding;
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
    Direction, HashInterval, Key, KeyInterval, Rectangle,
    overload::{Priority, WorkClass},
};
use dorado_net::{Progress, TrafficClass};

use self::retry::{Retry, RetryBudget};
use super::{Coordinator, WorkPermit};
use crate::{
    MemoryAccount, Record, RequestError, ScanRequest,
    quorum::Superseded,
    rpc::{BlockingReason, Operation},
};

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
        let is_refused =
            || matches!(operation.get_blocking_reason(), BlockingReason::Overload { .. });
        let mut last_page = None;
        let read_with_retries = async {
            let mut budget = RetryBudget::new(self.runtime.now(), timeout);
            let mut partial = None;
            let mut miss_counts = Default::default();
            loop {
                let route = self.ring.find_route(&rectangle, direction, &operation).await;
                if route.rectangle.hashes != request.hashes {
                    return None;
                }
                let retry = match self
                    .read_at_epoch(&route, request, &mut partial, &mut miss_counts, &operation)
                    .await
                {
                    Ok(page) => {
                        let previous = last_page.take();
                        budget.handle_page(
                            last_page.insert(page),
                            previous.as_ref(),
                            self.runtime.now(),
                        )
                    }
                    Err(Superseded) if is_refused() => return Some(()),
                    Err(Superseded) => budget.handle_epoch_change(),
                };
                match retry {
                    None => return Some(()),
                    Some(Retry::Resume) => {}
                    Some(Retry::Restart) => partial = None,
                    Some(Retry::ResumeAfter(delay)) => self.runtime.sleep(delay).await,
                }
            }
        };
        let blocking_reason =
            operation.run(read_with_retries).await.transpose()?.err().unwrap_or_default();
        if is_refused() {
            let page =
                RecordPage::from_failure(rectangle.interval, operation.get_blocking_reason());
            return Some(RecordPage { is_refused: true, ..page });
        }
        Some(last_page.unwrap_or_else(|| {
            let interval = self.ring.get_directory().find_leading_part(&rectangle, direction);
            RecordPage::from_failure(interval, blocking_reason)
        }))
    }
}
