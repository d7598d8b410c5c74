//! The keys whose rows have changed since a holder last sent them to its spares.
//!
//! The set is only a shortcut. A change that it lacks, after a restart or an overflow, makes the totals
//! of holder and spare differ, and the holder then compares all rows.

use std::collections::BTreeSet;

use dorado_core::{Key, Rectangle};

/// Bounds the memory of the keys of all regions.
const MAX_BYTES: usize = 1 << 20;
/// The memory that a key takes beside its bytes.
const KEY_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct ChangedKeys {
    keys: BTreeSet<Key>,
    byte_count: usize,
}

impl ChangedKeys {
    pub fn insert_key(&mut self, key: &Key) {
        if self.byte_count < MAX_BYTES && !self.keys.contains(key) {
            // A copy, because the key is a slice of the whole request.
            self.keys.insert(Key::from(&key[..]));
            self.byte_count += key.len() + KEY_OVERHEAD_BYTES;
        }
    }

    pub fn remove_key(&mut self, key: &Key) {
        if self.keys.remove(key) {
            self.byte_count -= key.len() + KEY_OVERHEAD_BYTES;
        }
    }

    pub fn remove_rectangle(&mut self, rectangle: &Rectangle) {
        let keys: Vec<_> = self.list_keys(rectangle).cloned().collect();
        keys.iter().for_each(|key| self.remove_key(key));
    }

    pub fn list_keys<'a>(&'a self, rectangle: &'a Rectangle) -> impl Iterator<Item = &'a Key> {
        let keys = self.keys.range(rectangle.interval.start.clone()..);
        keys.take_while(|key| rectangle.interval.contains_key(key))
            .filter(|key| rectangle.hashes.contains_key(key))
    }
}
