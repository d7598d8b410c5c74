//! A bounded set that drops its least recently inserted element.

use std::collections::VecDeque;

const CAPACITY: usize = 1024;

pub(crate) struct RecentSet<T>(VecDeque<T>);

impl<T> Default for RecentSet<T> {
    fn default() -> RecentSet<T> {
        RecentSet(VecDeque::new())
    }
}

impl<T: PartialEq> RecentSet<T> {
    pub fn contains(&self, element: &T) -> bool {
        self.0.contains(element)
    }

    pub fn insert(&mut self, element: T) {
        self.0.retain(|other| *other != element);
        self.0.push_front(element);
        self.0.truncate(CAPACITY);
    }
}
