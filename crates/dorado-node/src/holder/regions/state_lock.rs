//! The lock of the regions' state. A thread that reads it twice deadlocks if a writer arrives in
//! between, which takes several threads. So a debug build panics at the second read.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut},
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};

thread_local! {
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub struct StateLock<T> {
    lock: RwLock<T>,
    /// Changes only under the write lock.
    write_count: AtomicU64,
}

/// A value that is derived from the state of one [`StateLock`], with the write count at which it holds.
#[derive(Default)]
pub struct DerivedCache<V>(Mutex<Option<(u64, V)>>);

pub struct ReadGuard<'a, T>(RwLockReadGuard<'a, T>);

impl<T> StateLock<T> {
    pub fn read(&self) -> ReadGuard<'_, T> {
        debug_assert!(!IS_READING.replace(true), "this thread already holds a read lock");
        ReadGuard(self.lock.read())
    }

    pub fn write(&self) -> impl DerefMut<Target = T> {
        let guard = self.lock.write();
        self.write_count.fetch_add(1, Ordering::Relaxed);
        guard
    }

    /// Returns the result of `compute`, which runs only if the state was locked for writing since `cache` was filled.
    pub fn derive_value<V: Clone>(
        &self,
        cache: &DerivedCache<V>,
        compute: impl FnOnce(&T) -> V,
    ) -> V {
        let state = self.read();
        let (mut cached, write_count) = (cache.0.lock(), self.write_count.load(Ordering::Relaxed));
        cached.take_if(|(count, _)| *count != write_count);
        cached.get_or_insert_with(|| (write_count, compute(&state))).1.clone()
    }
}

impl<T> Deref for ReadGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> Drop for ReadGuard<'_, T> {
    fn drop(&mut self) {
        IS_READING.set(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_value_is_computed_once_for_each_state() {
        let (lock, cache) = (StateLock::<u32>::default(), DerivedCache::default());
        let mut computed_states = Vec::new();
        for state in [1, 2] {
            *lock.write() = state;
            for _ in 0..3 {
                let compute = |&state: &u32| {
                    computed_states.push(state);
                    state * 10
                };
                assert_eq!(lock.derive_value(&cache, compute), state * 10);
            }
        }
        assert_eq!(computed_states, [1, 2]);
    }
}
