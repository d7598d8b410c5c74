//! The lock of the regions' state. A thread that reads it twice deadlocks if a writer arrives in
//! between, which takes several threads. So a debug build panics at the second read.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut},
};

use parking_lot::{RwLock, RwLockReadGuard};

thread_local! {
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub struct StateLock<T>(RwLock<T>);

pub struct ReadGuard<'a, T>(RwLockReadGuard<'a, T>);

impl<T> StateLock<T> {
    pub fn read(&self) -> ReadGuard<'_, T> {
        debug_assert!(!IS_READING.replace(true), "this thread already holds a read lock");
        ReadGuard(self.0.read())
    }

    pub fn write(&self) -> impl DerefMut<Target = T> {
        self.0.write()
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
