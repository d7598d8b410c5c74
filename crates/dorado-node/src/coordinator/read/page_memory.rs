//! Charges each page to its client's request, until the last of its records is dropped.
//!
//! The size of a page is unknown until it arrives, and one value may have 16 MiB. So only a few pages
//! of unknown size are read at a time, and only one of them may turn out to be large. Any other read
//! first lists the entries, which have the lengths of the values, and is charged before it asks for those.

use std::{pin::pin, sync::Arc};

use dorado_core::{Direction, KeyInterval, MAX_KEY_BYTES, page::PAGE_BYTES};
use dorado_net::ResponseMeter;
use futures::future::{Either, select};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{PageRequest, RecordPage, page::compute_byte_limit};
use crate::{
    MemoryAccount, MemoryCharge, Record, ScanRequest, attach_guard,
    coordinator::{Coordinator, WorkPermit},
    watched_value::WatchedValue,
};

/// The pages of unknown size that are read at a time.
const MAX_UNMEASURED_PAGE_COUNT: usize = 8;
/// The answers for a page of small values have less, with their entries and spare fragments.
const LARGE_PAGE_BYTES: usize = 2 * PAGE_BYTES;

/// The permits to read a page that is charged only after it has arrived.
pub struct UnmeasuredPages {
    pages: Semaphore,
    large_pages: Semaphore,
}

impl Default for UnmeasuredPages {
    fn default() -> UnmeasuredPages {
        let pages = Semaphore::new(MAX_UNMEASURED_PAGE_COUNT);
        UnmeasuredPages { pages, large_pages: Semaphore::new(1) }
    }
}

impl UnmeasuredPages {
    /// Returns the output of `read`, and the permits to hold it uncharged. Returns `None`, and cancels
    /// `read`, if it lacks a permit.
    async fn try_read<F: Future>(
        &self,
        read: impl FnOnce(Arc<ResponseMeter>) -> F,
    ) -> Option<(F::Output, [Option<SemaphorePermit<'_>>; 2])> {
        // While one page is large, another is likely to be, and its transfer would be wasted.
        let permit =
            self.pages.try_acquire().ok().filter(|_| self.large_pages.available_permits() > 0)?;
        let meter = Arc::new(ResponseMeter::new(LARGE_PAGE_BYTES));
        match select(pin!(meter.wait_for_excess()), pin!(read(meter.clone()))).await {
            Either::Left(((), read)) => {
                let large_permit = self.large_pages.try_acquire().ok()?;
                Some((read.await, [Some(permit), Some(large_permit)]))
            }
            Either::Right((output, _)) => Some((output, [Some(permit), None])),
        }
    }
}

/// The account of a read, and whether its client needs the page yet.
#[derive(Clone, Copy)]
pub struct PageAccount<'a> {
    pub account: &'a Arc<MemoryAccount>,
    /// For a scan: the keys that its consumer has not passed, and those that its part has not sent.
    pub position: Option<(&'a WatchedValue<KeyInterval>, &'a KeyInterval)>,
}

impl<'a> From<&'a Arc<MemoryAccount>> for PageAccount<'a> {
    fn from(account: &'a Arc<MemoryAccount>) -> PageAccount<'a> {
        PageAccount { account, position: None }
    }
}

impl PageAccount<'_> {
    /// A page that is read ahead never waits for room, because its consumer may need that room first.
    /// It waits for that consumer instead, and gives up `work_permit`, which the consumer may need too.
    async fn charge_bytes(
        self,
        byte_count: usize,
        direction: Direction,
        work_permit: &mut Option<WorkPermit>,
    ) -> MemoryCharge {
        if let Some((unconsumed, unsent)) = self.position {
            let is_needed = |unconsumed: &KeyInterval| {
                unconsumed.extend(unsent).get_first_bound(direction)
                    == unsent.get_first_bound(direction)
            };
            if !is_needed(&unconsumed.get_value()) {
                match self.account.try_charge_read_ahead(byte_count) {
                    Some(charge) => return charge,
                    None => *work_permit = None,
                }
            }
            unconsumed.wait_until(is_needed).await;
        }
        self.account.charge_bytes(byte_count).await
    }

    /// Returns the memory of `records` with their values.
    fn measure_records(self, records: &[Record]) -> usize {
        let value_lengths = records.iter().map(|record| record.value_length as usize);
        // A scan sends an encoded copy of each value, one at a time.
        let copy_bytes = self.position.and(value_lengths.clone().max()).unwrap_or(0) / 3 * 4;
        measure_keys(records) + value_lengths.sum::<usize>() + copy_bytes
    }
}

fn measure_keys(records: &[Record]) -> usize {
    records.iter().map(|record| size_of::<Record>() + record.key.len()).sum()
}

impl Coordinator {
    /// Returns the most memory of a page without its values. Without a `limit`, that is also enough
    /// for a page of small values.
    pub(in crate::coordinator) fn compute_listing_bytes(
        &self,
        limit: Option<u64>,
        byte_limit: usize,
    ) -> usize {
        let entry_limit = self.config.page_entry_limit as usize;
        let record_count = limit.unwrap_or(u64::MAX).min(entry_limit as u64) as usize;
        let record_bytes = size_of::<Record>() + MAX_KEY_BYTES;
        let full_page_bytes = PAGE_BYTES + entry_limit * size_of::<Record>();
        let page_bytes = full_page_bytes / (PAGE_BYTES / byte_limit.max(1));
        (record_count * record_bytes).min(page_bytes + record_bytes)
    }

    /// Reads the page of `request`, and charges it to `account` if there is one.
    pub async fn read_charged_page(
        self: &Arc<Self>,
        request: &PageRequest<'_>,
        account: Option<PageAccount<'_>>,
        mut work_permit: Option<WorkPermit>,
    ) -> Option<RecordPage> {
        let ScanRequest { direction, limit, keys_only, .. } = *request.scan;
        let read_page = |keys_only, progress| async move {
            let scan = &ScanRequest { keys_only, ..request.scan.clone() };
            // The box keeps about 50 KB out of each request that waits for a permit or for memory.
            Box::pin(self.read_page(&PageRequest { scan, progress, ..*request })).await
        };
        let progress = &request.progress;
        work_permit.iter().for_each(|permit| permit.watch_progress(progress));
        let Some(account) = account else { return read_page(keys_only, progress.clone()).await };
        let read_unmeasured = |meter| read_page(false, progress.with_meter(meter));
        if !keys_only
            && let Some((page, _permits)) = self.unmeasured_pages.try_read(read_unmeasured).await
        {
            let page = page?;
            let byte_count = account.measure_records(&page.records);
            let charge = account.charge_bytes(byte_count, direction, &mut work_permit).await;
            return Some(attach_charges(page, vec![charge]));
        }
        let byte_limit = compute_byte_limit(request.hashes);
        let listing_bytes = self.compute_listing_bytes(limit, byte_limit);
        let listing_charge = account.charge_bytes(listing_bytes, direction, &mut work_permit).await;
        let mut listing = read_page(true, progress.clone()).await?;
        if keys_only || listing.records.is_empty() {
            return Some(attach_charges(listing, vec![listing_charge]));
        }
        let mut byte_count = 0;
        listing.records.retain(|record| {
            let is_in_page = byte_count < byte_limit.max(1);
            byte_count += record.key.len() + record.value_length as usize;
            is_in_page
        });
        // The fragments of a large value are in memory until it is decoded, and before it is copied.
        let largest_bytes = listing.records.iter().map(|record| record.value_length as usize).max();
        let charged_bytes =
            account.measure_records(&listing.records).max(2 * largest_bytes.unwrap_or(0));
        drop((listing, listing_charge));
        let mut charge = account.charge_bytes(charged_bytes, direction, &mut work_permit).await;
        let page = read_page(false, progress.clone()).await?;
        let page_bytes = account.measure_records(&page.records);
        charge.shrink_to(page_bytes);
        // Values may have grown since they were listed.
        let added_bytes = page_bytes.saturating_sub(charged_bytes);
        let added_charge = account.charge_bytes(added_bytes, direction, &mut work_permit).await;
        Some(attach_charges(page, vec![charge, added_charge]))
    }
}

/// Records are consumed in order, so the last one outlives the others.
fn attach_charges(mut page: RecordPage, charges: Vec<MemoryCharge>) -> RecordPage {
    if let Some(record) = page.records.last_mut() {
        record.value = attach_guard(std::mem::take(&mut record.value), charges);
    }
    page
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::pending};

    use super::*;

    #[test]
    fn only_one_unmeasured_page_may_be_large() {
        let pages = UnmeasuredPages::default();
        let meters = parking_lot::Mutex::new(Vec::new());
        let start_read = || {
            Box::pin(pages.try_read(|meter| {
                meters.lock().push(meter);
                pending::<()>()
            }))
        };
        let mut reads = [start_read(), start_read(), start_read()];
        assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
        meters.lock()[0].record_buffer(LARGE_PAGE_BYTES + 1);
        meters.lock()[1].record_message(LARGE_PAGE_BYTES + 1);
        meters.lock()[2].record_buffer(LARGE_PAGE_BYTES);
        let is_cancelled = reads.each_mut().map(|read| matches!(read.now_or_never(), Some(None)));
        assert_eq!(is_cancelled, [false, true, false]);
        assert!(matches!(start_read().now_or_never(), Some(None)));
        drop(reads);
        assert!(start_read().now_or_never().is_none());
    }
}
