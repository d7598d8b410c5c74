//! Remembers the former holders of this peer's ranges, after their descriptors have delisted them.
//!
//! One that was silent at its replacement still has its fragments, and a value may need them after
//! further losses. Only the commands that delete unavailable keys read this record.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{Contact, Descriptor, KeyInterval, packing};

use super::Ring;
use crate::rpc::messages::{FormerHolders, ListFormerHolders};

pub const FORMER_HOLDERS_RECORD_NAME: &[u8] = b"former-holders";
const MAX_FORMER_HOLDER_COUNT: usize = 64;
/// The holders from which a new holder copies the record.
const SOURCE_COUNT: usize = 3;

/// Returns the synced holders that have held their slots for longest.
fn list_sources(descriptor: &Descriptor) -> Vec<Contact> {
    let mut slots: Vec<_> =
        descriptor.slots.iter().filter(|slot| slot.is_recorded_synced()).collect();
    slots.sort_by_key(|slot| slot.entry_epoch);
    slots.iter().take(SOURCE_COUNT).map(|slot| slot.contact).collect()
}

impl FormerHolders {
    fn insert_holder(&mut self, contact: Contact, interval: &KeyInterval) {
        match self.holders.iter_mut().find(|(known, _)| known.id == contact.id) {
            Some(known) => *known = (contact, known.1.extend(interval)),
            None => self.holders.push((contact, interval.clone())),
        }
    }

    fn extend_evicted_interval(&mut self, interval: &KeyInterval) {
        let known = self.evicted_interval.as_ref().unwrap_or(interval);
        self.evicted_interval = Some(known.extend(interval));
    }

    /// Adds all that `other` has.
    pub fn merge_record(&mut self, other: FormerHolders) {
        other.holders.iter().for_each(|(contact, interval)| self.insert_holder(*contact, interval));
        other.evicted_interval.iter().for_each(|interval| self.extend_evicted_interval(interval));
    }

    /// Evicts the holders beyond the limit. Live ones go first, because they hand off their fragments.
    fn evict_holders(&mut self, is_live: impl Fn(Contact) -> bool) {
        while self.holders.len() > MAX_FORMER_HOLDER_COUNT {
            let live_index = self.holders.iter().position(|(contact, _)| is_live(*contact));
            let (_, interval) = self.holders.remove(live_index.unwrap_or(0));
            if live_index.is_none() {
                self.extend_evicted_interval(&interval);
            }
        }
    }
}

pub(super) struct FormerHolderState {
    current: FormerHolders,
    saved: FormerHolders,
    /// The holders whose records this peer has yet to copy, with the intervals to ask for.
    pending_sources: BTreeMap<Contact, KeyInterval>,
}

impl FormerHolderState {
    pub fn new(saved: FormerHolders) -> FormerHolderState {
        FormerHolderState { current: saved.clone(), saved, pending_sources: BTreeMap::new() }
    }
}

impl Ring {
    /// Records the earlier holders of `descriptor` and the spares that it delists, if it
    /// names this peer and is not in the directory yet.
    pub(super) fn record_former_holders(&self, descriptor: &Descriptor) {
        let Descriptor { interval, epoch, slots, earlier_holders, .. } = descriptor;
        let Some(own_index) = descriptor.find_slot(self.get_id()) else { return };
        let rectangle = descriptor.get_rectangle();
        if !self.get_directory().list_newer(&rectangle, epoch.saturating_sub(1)).is_empty() {
            return;
        }
        let previous = self.get_directory().list_newer(&rectangle, 0);
        let delisted_spares = (previous.iter().flat_map(|previous| &previous.spares))
            .filter(|spare| descriptor.list_members().all(|member| member.id != spare.contact.id));
        let state = &mut *self.former_holders.lock();
        for spare in delisted_spares {
            state.current.insert_holder(spare.contact, interval);
        }
        if earlier_holders.is_empty() {
            return;
        }
        for earlier in earlier_holders {
            state.current.insert_holder(earlier.contact, interval);
        }
        if slots[own_index].synced_epoch.is_none() {
            for contact in list_sources(descriptor) {
                let pending = state.pending_sources.entry(contact).or_insert(interval.clone());
                *pending = pending.extend(interval);
            }
        }
    }

    pub fn handle_list_former_holders(
        &self,
        ListFormerHolders(interval): ListFormerHolders,
    ) -> FormerHolders {
        let mut record = self.former_holders.lock().current.clone();
        record.holders.retain(|(_, held)| held.overlaps(&interval));
        record.evicted_interval.take_if(|evicted| !evicted.overlaps(&interval));
        record
    }

    /// Requests the records of the ranges that this peer has joined.
    pub(super) fn copy_former_holders(self: &Arc<Self>) {
        let sources = std::mem::take(&mut self.former_holders.lock().pending_sources);
        for (contact, interval) in sources {
            self.runtime.spawn(self.clone().copy_record(contact, interval));
        }
    }

    /// Merges the record of `source`. After a failure it asks another holder, while this peer is one.
    async fn copy_record(self: Arc<Self>, mut source: Contact, interval: KeyInterval) {
        loop {
            match self.send_control(source, ListFormerHolders(interval.clone())).await {
                Ok(record) => return self.former_holders.lock().current.merge_record(record),
                Err(_) => self.runtime.sleep(self.timing.max_retry_delay).await,
            }
            let descriptors = self.get_directory().list_newer(&interval.clone().into(), 0);
            let sources = (descriptors.iter())
                .filter(|descriptor| descriptor.find_slot(self.get_id()).is_some())
                .flat_map(|descriptor| list_sources(descriptor))
                .filter(|contact| contact.id != self.get_id());
            match self.runtime.sample_items(sources.collect(), 1).pop() {
                Some(next) => source = next,
                None => return,
            }
        }
    }

    /// Saves the record if it has changed. Without space in the store, a later call does.
    pub(super) fn save_former_holders(&self) {
        let table = self.get_table();
        let mut state = self.former_holders.lock();
        state.current.evict_holders(|contact| {
            table.get_record(contact.id).is_some_and(|record| !record.is_dead)
        });
        if state.current == state.saved {
            return;
        }
        let record = state.current.clone();
        drop((state, table));
        if self
            .local_store
            .write_unshown_record(FORMER_HOLDERS_RECORD_NAME, packing::encode(&record))
        {
            self.former_holders.lock().saved = record;
        }
    }
}

#[cfg(test)]
mod tests {
    use dorado_core::PeerId;

    use super::*;

    #[test]
    fn eviction_keeps_the_interval_of_a_holder_that_is_not_live() {
        let interval = KeyInterval { start: "a".into(), end: Some("b".into()) };
        for (live_id, expected) in [(PeerId([7; 16]), None), (PeerId([99; 16]), Some(&interval))] {
            let mut record = FormerHolders::default();
            for index in 0..=MAX_FORMER_HOLDER_COUNT as u8 {
                let contact = Contact { id: PeerId([index; 16]), address: ([0; 4], 1).into() };
                record.insert_holder(contact, &interval);
            }
            record.evict_holders(|contact| contact.id == live_id);
            assert_eq!(record.holders.len(), MAX_FORMER_HOLDER_COUNT);
            assert_eq!(record.evicted_interval.as_ref(), expected);
        }
    }
}
