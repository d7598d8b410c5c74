//! A bounded map that keeps the recently used keys.

use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Two generations. A hit moves a key into the newer one, and when that is full the older one is
/// dropped. So a key stays for at least half the capacity in uses of other keys.
pub struct RecentMap<K, V> {
    newer: FxHashMap<K, V>,
    older: FxHashMap<K, V>,
    capacity: usize,
}

impl<K: Copy + Eq + Hash, V> RecentMap<K, V> {
    pub fn new(capacity: usize) -> Self {
        RecentMap { newer: FxHashMap::default(), older: FxHashMap::default(), capacity }
    }

    pub fn get(&mut self, key: &K) -> Option<&V> {
        if !self.newer.contains_key(key) {
            let value = self.older.remove(key)?;
            self.insert(*key, value);
        }
        self.newer.get(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.newer.len() >= self.capacity / 2 {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_key_outlives_unused_keys_within_the_capacity() {
        let mut map = RecentMap::new(10);
        for key in 0..100 {
            map.insert(key, key * 2);
            assert_eq!(map.get(&0), Some(&0));
            assert!(map.newer.len() + map.older.len() <= 10);
        }
        assert_eq!(map.get(&99), Some(&198));
        assert_eq!(map.get(&1), None);
    }
}
