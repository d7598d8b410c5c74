//! Charges each page to its client's request, until the last of its records is dropped.
//!
//! The size of a page is unknown until it arrives, and one value may have 16 MiB. So only a few pages
//! of unknown size are read at a time. Any further read first lists the entries, which have the
//! lengths of the values, and is charged before it asks for those.

use std::sync::Arc;

use dorado_core::{Direction, KeyInterval, MAX_KEY_BYTES, page::PAGE_BYTES};
use tokio::sync::watch;

use super::{PageRequest, RecordPage, page::compute_byte_limit};
use crate::{
    MemoryAccount, MemoryCharge, Record, ScanRequest, attach_guard,
    coordinator::{Coordinator, WorkPermit},
};

/// The pages of unknown size that are read at a time.
pub const MAX_UNMEASURED_PAGE_COUNT: usize = 8;

/// The account of a read, and whether its client needs the page yet.
#[derive(Clone, Copy)]
pub struct PageAccount<'a> {
    pub account: &'a Arc<MemoryAccount>,
    /// For a scan: the keys that its consumer has not passed, and those that its part has not sent.
    pub position: Option<(&'a watch::Receiver<KeyInterval>, &'a KeyInterval)>,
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
            if !is_needed(&unconsumed.borrow()) {
                match self.account.try_charge_read_ahead(byte_count) {
                    Some(charge) => return charge,
                    None => *work_permit = None,
                }
            }
            drop(unconsumed.clone().wait_for(is_needed).await);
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
        let read_page = |keys_only| async move {
            let scan = &ScanRequest { keys_only, ..request.scan.clone() };
            let request = PageRequest { scan, progress: request.progress.clone(), ..*request };
            self.read_page(&request).await
        };
        work_permit.iter().for_each(|permit| permit.watch_progress(&request.progress));
        let Some(account) = account else { return read_page(keys_only).await };
        let permit = (!keys_only).then(|| self.unmeasured_pages.try_acquire().ok()).flatten();
        let (mut charges, mut charged_bytes) = (Vec::new(), 0);
        if permit.is_none() {
            let byte_limit = compute_byte_limit(request.hashes);
            let listing_bytes = self.compute_listing_bytes(limit, byte_limit);
            let listing_charge =
                account.charge_bytes(listing_bytes, direction, &mut work_permit).await;
            let mut listing = read_page(true).await?;
            if keys_only || listing.records.is_empty() {
                return Some(attach_charges(listing, vec![listing_charge]));
            }
            let mut byte_count = 0;
            listing.records.retain(|record| {
                let is_in_page = byte_count < byte_limit.max(1);
                byte_count += record.key.len() + record.value_length as usize;
                is_in_page
            });
            charged_bytes = account.measure_records(&listing.records);
            drop((listing, listing_charge));
            charges.push(account.charge_bytes(charged_bytes, direction, &mut work_permit).await);
        }
        let page = read_page(false).await?;
        // Values may have grown since they were listed.
        let added_bytes = account.measure_records(&page.records).saturating_sub(charged_bytes);
        charges.push(account.charge_bytes(added_bytes, direction, &mut work_permit).await);
        Some(attach_charges(page, charges))
    }
}

/// Records are consumed in order, so the last one outlives the others.
fn attach_charges(mut page: RecordPage, charges: Vec<MemoryCharge>) -> RecordPage {
    if let Some(record) = page.records.last_mut() {
        record.value = attach_guard(std::mem::take(&mut record.value), charges);
    }
    page
}
