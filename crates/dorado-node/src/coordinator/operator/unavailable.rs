//! Keys whose entry is known although too few fragments of their value are found.
//!
//! The entry has the hash of the value, so a writer can still tell whether it has the same value.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{
    Direction, Entry, HashInterval, Key, KeyInterval, Rectangle, ValueHash, Version, WriteId,
    coverage::{MissingCause, MissingInterval},
};
use dorado_net::Progress;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};

use crate::{
    RequestError, ScanRequest, UnavailablePage, WriteReceipt,
    coordinator::{
        Coordinator,
        credentials::Authority,
        read::{KeyContent, PageRequest},
    },
};

/// Unavailable keys that are deleted at a time.
const CONCURRENT_TOMBSTONE_COUNT: usize = 256;

impl Coordinator {
    pub async fn has_other_value(
        self: &Arc<Self>,
        key: &Key,
        value: &[u8],
        timeout: Duration,
    ) -> Result<bool, RequestError> {
        let mut page = self.read_key(key, KeyContent::StoredValue, timeout).await?;
        if let Some(entry) = page.unavailable.get(key) {
            return Ok(entry.value_hash != ValueHash::from_value(value));
        }
        match page.missing.pop().filter(|missing| missing.cause != MissingCause::DeclaredLoss) {
            Some(missing) => {
                Err(RequestError::Unavailable(format!("read failed: {}", missing.reason)))
            }
            None => Ok(page.records.iter().any(|record| record.value != value)),
        }
    }

    /// Reads the first page of each partition of `interval`, and reports what all of them cover.
    pub async fn list_unavailable_keys(
        self: &Arc<Self>,
        interval: KeyInterval,
        timeout: Duration,
    ) -> Result<UnavailablePage, RequestError> {
        self.require_initialized()?;
        let mut visited = interval.clone();
        let direction = Direction::Forward;
        let request = &ScanRequest { interval, direction, limit: None, keys_only: false, timeout };
        let mut unread_hashes = Vec::from_iter((!visited.is_empty()).then_some(HashInterval::ALL));
        let mut entries = BTreeMap::new();
        let mut unreadable: Vec<MissingInterval> = Vec::new();
        while !unread_hashes.is_empty() {
            let reads = std::mem::take(&mut unread_hashes).into_iter().map(|hashes| async move {
                let request = PageRequest {
                    scan: request,
                    hashes,
                    progress: Progress::default(),
                    uses_caches: false,
                };
                (hashes, self.read_page_within_budget(&request).await)
            });
            for (hashes, page) in join_all(reads).await {
                let Some(page) = page else {
                    unread_hashes.extend(hashes.list_parts(1));
                    continue;
                };
                visited = visited.intersect(&page.visited);
                entries.extend(page.unavailable);
                let missing = page.missing.into_iter();
                unreadable.extend(missing.filter(|gap| gap.cause == MissingCause::Unreadable));
            }
        }
        entries.retain(|key, _| visited.contains_key(key));
        // A page that is unreadable is so from its start, so one interval stands for all partitions.
        let unreadable =
            unreadable.pop().map(|gap| MissingInterval { interval: visited.clone(), ..gap });
        let next_key = request.interval.get_remainder(&visited, direction).map(|rest| rest.start);
        Ok(UnavailablePage { entries, unreadable, next_key })
    }

    pub async fn clear_unavailable_key(
        self: &Arc<Self>,
        key: Key,
        authority: &Authority,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let mut listing = self.read_key(&key, KeyContent::Entry, timeout).await?;
        let record = match (listing.records.pop(), listing.missing.pop()) {
            (Some(record), _) => record,
            (None, Some(missing)) => return Err(RequestError::Unavailable(missing.reason)),
            (None, None) => return Err(RequestError::Rejected(format!("key {key:?} is absent"))),
        };
        let version = self.choose_tombstone_version(&key, record.version);
        let mut page = self.read_key(&key, KeyContent::StoredValue, timeout).await?;
        match page.missing.pop() {
            _ if page
                .unavailable
                .get(&key)
                .is_some_and(|entry| entry.version == record.version) =>
            {
                self.write_tombstone(key, version, authority, timeout).await
            }
            Some(missing) => Err(RequestError::Unavailable(missing.reason)),
            None => Err(RequestError::Rejected(format!("key {key:?} is readable"))),
        }
    }

    /// Deletes every key of `rectangle` that has too few fragments, and returns the receipts.
    pub(super) async fn clear_unavailable_keys(
        self: &Arc<Self>,
        rectangle: &Rectangle,
        authority: &Authority,
        timeout: Duration,
    ) -> Result<Vec<(Key, WriteReceipt)>, RequestError> {
        let mut receipts = Vec::new();
        // The keys that one read has found unavailable, with the versions of their tombstones.
        let mut candidates: BTreeMap<Key, (Entry, Version)> = BTreeMap::new();
        let mut next_key = Some(rectangle.interval.start.clone());
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: rectangle.interval.end.clone() };
            let mut page = self.list_unavailable_keys(interval, timeout).await?;
            if let Some(gap) = page.unreadable {
                return Err(RequestError::Unavailable(gap.reason));
            }
            page.entries.retain(|key, _| rectangle.contains_key(key));
            let mut writes = Vec::new();
            let mut first_candidate = None;
            for (key, entry) in page.entries {
                match candidates.remove(&key) {
                    Some((earlier, version)) if earlier == entry => writes.push(async move {
                        match self.write_tombstone(key.clone(), version, authority, timeout).await {
                            // The earlier tombstones may start a purge that seals this version.
                            Err(_)
                                if self.choose_tombstone_version(&key, entry.version) > version =>
                            {
                                Ok((key, None))
                            }
                            result => result.map(|receipt| (key, Some(receipt))),
                        }
                    }),
                    _ => {
                        let version = self.choose_tombstone_version(&key, entry.version);
                        first_candidate.get_or_insert_with(|| key.clone());
                        candidates.insert(key, (entry, version));
                    }
                }
            }
            let writes = stream::iter(writes).buffered(CONCURRENT_TOMBSTONE_COUNT);
            for (key, receipt) in writes.try_collect::<Vec<_>>().await? {
                match receipt {
                    Some(receipt) => receipts.push((key, receipt)),
                    // The next listing finds the key again, and it gets a new version.
                    None => first_candidate = first_candidate.into_iter().chain([key]).min(),
                }
            }
            next_key = first_candidate.or(page.next_key);
        }
        Ok(receipts)
    }

    /// Returns the lowest version that replaces `unavailable` and may still be committed. The caller
    /// must then read `key` again: this version cannot replace a write that is acknowledged after that
    /// read. It may be below the floor, like the version of a write that began before the floor rose.
    fn choose_tombstone_version(&self, key: &Key, unavailable: Version) -> Version {
        let route =
            self.ring.get_directory().find_route(&Rectangle::from_key(key), Direction::Forward);
        let sealed_counter = route.map_or(0, |route| route.descriptor.counters.sealed);
        let Version { counter, write_id } = unavailable;
        match write_id.0.checked_add(1).filter(|_| counter > sealed_counter) {
            Some(next_id) => Version { counter, write_id: WriteId(next_id) },
            None => Version {
                counter: counter.max(sealed_counter).saturating_add(1),
                write_id: WriteId(1),
            },
        }
    }
}
