//! Keys whose entry is known although too few fragments of their value are found.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{
    Direction, HashInterval, Key, KeyInterval, Rectangle, Version, WriteId,
    coverage::{MissingCause, MissingInterval},
    overload::Priority,
};
use dorado_net::Progress;
use futures::{StreamExt, future::join_all, stream};

use super::Recovery;
use crate::{
    RequestError, ScanRequest, UnavailablePage, WriteReceipt,
    coordinator::{Authority, KeyContent, PageRequest, RecordPage},
};

/// Unavailable keys that are deleted at a time.
const CONCURRENT_TOMBSTONE_COUNT: usize = 256;

/// Unavailable keys, each with its version and with the version of the tombstone for it.
pub(super) type Candidates = BTreeMap<Key, (Version, Version)>;

/// Returns the interval from the first key of `map` to its last.
pub(super) fn find_key_span<T>(map: &BTreeMap<Key, T>) -> Option<KeyInterval> {
    let (first, last) = (map.first_key_value()?.0, map.last_key_value()?.0);
    Some(KeyInterval::from_key(first).extend(&KeyInterval::from_key(last)))
}

impl Recovery {
    /// Reads the first page of each partition of `interval`, and returns what all of them cover, without
    /// its values. Only an unreadable page counts as missing.
    async fn read_first_pages(
        &self,
        interval: &KeyInterval,
        keys_only: bool,
        account: Option<&Arc<crate::MemoryAccount>>,
    ) -> RecordPage {
        let mut united = RecordPage::from_failure(interval.clone(), "");
        united.missing.clear();
        let (interval, direction) = (interval.clone(), Direction::Forward);
        let mut unread_hashes = Vec::from_iter((!interval.is_empty()).then_some(HashInterval::ALL));
        let request =
            &ScanRequest { interval, direction, limit: None, keys_only, timeout: self.timeout };
        while !unread_hashes.is_empty() {
            let reads = std::mem::take(&mut unread_hashes).into_iter().map(|hashes| async move {
                let request = PageRequest {
                    block_request_lock: None,
                    range_end: None,
                    scan: request,
                    hashes,
                    progress: Progress::default(),
                    uses_caches: false,
                    priority: Priority::HIGHEST,
                };
                let mut page = self
                    .coordinator
                    .read_charged_page(&request, account.map(Into::into), None)
                    .await;
                // The other partitions may be waiting for the memory of these values.
                page.iter_mut().filter(|_| !keys_only).for_each(|page| page.records = Vec::new());
                (hashes, page)
            });
            for (hashes, page) in join_all(reads).await {
                let Some(page) = page else {
                    unread_hashes.extend(hashes.list_parts(1));
                    continue;
                };
                united.visited = united.visited.intersect(&page.visited);
                united.records.extend(page.records);
                united.unavailable.extend(page.unavailable);
                united.provisional_keys.extend(page.provisional_keys);
                let missing = page.missing.into_iter();
                united.missing.extend(missing.filter(|gap| gap.cause == MissingCause::Unreadable));
            }
        }
        united.unavailable.retain(|key, _| united.visited.contains_key(key));
        united
    }

    pub async fn list_unavailable_keys(
        &self,
        interval: KeyInterval,
        account: Option<&Arc<crate::MemoryAccount>>,
    ) -> Result<UnavailablePage, RequestError> {
        self.coordinator.require_initialized()?;
        let RecordPage { visited, unavailable: entries, mut missing, .. } =
            self.read_first_pages(&interval, false, account).await;
        let next_key = interval.get_remainder(&visited, Direction::Forward).map(|rest| rest.start);
        // A page that is unreadable is so from its start, so one interval stands for all partitions.
        let unreadable = missing.pop().map(|gap| MissingInterval { interval: visited, ..gap });
        Ok(UnavailablePage { entries, unreadable, next_key })
    }

    /// Returns the keys of `interval` that have a merged value in an open loss, or a value that `is_selected`.
    pub(super) async fn list_recovered_keys(
        &self,
        interval: KeyInterval,
        is_selected: impl Fn(&Key, Version) -> bool,
    ) -> Result<Vec<Key>, RequestError> {
        let (mut keys, mut remainder) = (Vec::new(), Some(interval));
        while let Some(interval) = remainder {
            let mut page = self.read_first_pages(&interval, true, None).await;
            if let Some(gap) = page.missing.pop() {
                return Err(RequestError::Unavailable(gap.reason));
            }
            keys.extend(page.provisional_keys);
            keys.extend(
                page.records.into_iter().filter(|x| is_selected(&x.key, x.version)).map(|x| x.key),
            );
            remainder = interval.get_remainder(&page.visited, Direction::Forward);
        }
        Ok(keys)
    }

    /// Records the loss of the value of `key`, and then deletes the key. Without the record, a copy of the
    /// network could not tell the tombstone from an ordinary delete.
    pub async fn clear_unavailable_key(
        &self,
        key: Key,
        authority: &Authority,
    ) -> Result<WriteReceipt, RequestError> {
        let mut listing = self.coordinator.read_key(&key, KeyContent::Entry, self.timeout).await?;
        let record = match (listing.records.pop(), listing.missing.pop()) {
            (Some(record), _) => record,
            (None, Some(missing)) => return Err(RequestError::Unavailable(missing.reason)),
            (None, None) => return Err(RequestError::Rejected(format!("key {key:?} is absent"))),
        };
        self.require_unavailable_version(&key, record.version).await?;
        self.confirm_lost_values(vec![(key.clone(), record.version.write_id)]).await?;
        self.record_lost_keys(vec![key.clone()]).await?;
        let version = self.choose_tombstone_version(&key, record.version);
        self.require_unavailable_version(&key, record.version).await?;
        self.archive_values(vec![(key.clone(), record.version)]).await;
        self.coordinator.write_tombstone(key, version, authority, self.timeout).await
    }

    /// Fails unless `key` has `version`, and too few of its fragments are found.
    async fn require_unavailable_version(
        &self,
        key: &Key,
        version: Version,
    ) -> Result<(), RequestError> {
        let mut page =
            self.coordinator.read_key(key, KeyContent::StoredValue, self.timeout).await?;
        match page.missing.pop() {
            _ if page.unavailable.get(key).is_some_and(|entry| entry.version == version) => Ok(()),
            Some(missing) => Err(RequestError::Unavailable(missing.reason)),
            None => Err(RequestError::Rejected(format!("key {key:?} is readable"))),
        }
    }

    /// Returns the keys of `interval` that `is_selected` accepts, and that are confirmed to have too
    /// few fragments. Fails if that is uncertain for any of them.
    pub(super) async fn find_lost_values(
        &self,
        interval: KeyInterval,
        is_selected: impl Fn(&Key, Version) -> bool,
    ) -> Result<Candidates, RequestError> {
        let mut candidates = Candidates::new();
        let mut next_key = (!interval.is_empty()).then_some(interval.start);
        while let Some(start) = next_key {
            let unread = KeyInterval { start, end: interval.end.clone() };
            let mut page = self.list_unavailable_keys(unread, None).await?;
            if let Some(gap) = page.unreadable {
                return Err(RequestError::Unavailable(gap.reason));
            }
            page.entries.retain(|key, entry| is_selected(key, entry.version));
            self.confirm_lost_page(&page).await?;
            for (key, entry) in page.entries {
                let tombstone = self.choose_tombstone_version(&key, entry.version);
                candidates.insert(key, (entry.version, tombstone));
            }
            next_key = page.next_key;
        }
        Ok(candidates)
    }

    /// Deletes those of `candidates` that a second read finds lost too, and returns the receipts.
    pub(super) async fn clear_unavailable_keys(
        &self,
        mut candidates: Candidates,
        authority: &Authority,
    ) -> Result<Vec<(Key, WriteReceipt)>, RequestError> {
        let mut receipts = Vec::new();
        while let Some(span) = find_key_span(&candidates) {
            let is_candidate = |key: &Key, version| {
                candidates.get(key).is_some_and(|(unavailable, _)| *unavailable == version)
            };
            let lost = self.find_lost_values(span, is_candidate).await?;
            candidates.retain(|key, _| lost.contains_key(key));
            self.archive_values(
                candidates.iter().map(|(key, (version, _))| (key.clone(), *version)).collect(),
            )
            .await;
            let mut writes = Vec::new();
            for (key, (unavailable, version)) in std::mem::take(&mut candidates) {
                writes.push(async move {
                    let write = self.coordinator.write_tombstone(
                        key.clone(),
                        version,
                        authority,
                        self.timeout,
                    );
                    (write.await, key, unavailable, version)
                });
            }
            let mut writes = stream::iter(writes).buffered(CONCURRENT_TOMBSTONE_COUNT);
            while let Some((result, key, unavailable, version)) = writes.next().await {
                let next_version = self.choose_tombstone_version(&key, unavailable);
                // The earlier tombstones may start a purge that seals this version.
                if result.is_err() && next_version > version {
                    candidates.insert(key, (unavailable, next_version));
                } else {
                    receipts.push((key, result?));
                }
            }
        }
        Ok(receipts)
    }

    /// Returns the lowest version that replaces `unavailable` and may still be committed. The caller
    /// must then read `key` again: this version cannot replace a write that is acknowledged after that
    /// read. It may be below the floor, like the version of a write that began before the floor rose.
    fn choose_tombstone_version(&self, key: &Key, unavailable: Version) -> Version {
        let route =
            self.ring.get_directory().find_route(&Rectangle::from_key(key), Direction::Forward);
        let is_inherited =
            route.as_ref().is_some_and(|route| route.descriptor.is_inherited(unavailable));
        let sealed_counter = route.map_or(0, |route| route.descriptor.counters.sealed);
        let Version { counter, write_id } = unavailable;
        match write_id.0.checked_add(1).filter(|_| counter > sealed_counter) {
            Some(next_id) => Version { counter, write_id: WriteId(next_id) },
            None => Version {
                counter: counter.max(sealed_counter).saturating_add(1),
                // A value of this generation is later than every archived one, and so is its tombstone.
                write_id: if is_inherited { WriteId::CLOSURE } else { WriteId(2) },
            },
        }
    }
}
