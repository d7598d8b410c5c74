//! A value whose changes tasks can wait for.
//!
//! Tokio's `watch` wakes its waiters in an order that a thread-local generator selects, so a simulated
//! run with it would not be a function of its seed.

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct WatchedValue<T> {
    value: Mutex<T>,
    change: Notify,
}

impl<T> WatchedValue<T> {
    pub fn new(value: T) -> WatchedValue<T> {
        WatchedValue { value: value.into(), change: Notify::new() }
    }

    pub fn get_value(&self) -> T
    where
        T: Clone,
    {
        self.value.lock().clone()
    }

    /// Applies `update`, and wakes the waiters in the order of their arrival.
    pub fn update_value(&self, update: impl FnOnce(&mut T)) {
        update(&mut self.value.lock());
        self.change.notify_waiters();
    }

    pub async fn wait_until(&self, condition: impl Fn(&T) -> bool) {
        loop {
            let change = self.change.notified();
            if condition(&self.value.lock()) {
                return;
            }
            change.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    #[test]
    fn waiters_complete_in_the_order_of_their_arrival() {
        let value = &WatchedValue::new(0);
        let wait = |index| value.wait_until(|value| *value == 2).map(move |()| index);
        let mut waiters = FuturesUnordered::from_iter((0..32).map(wait));
        for _ in 0..2 {
            assert_eq!(waiters.next().now_or_never(), None);
            value.update_value(|value| *value += 1);
        }
        assert_eq!(waiters.collect::<Vec<_>>().now_or_never(), Some(Vec::from_iter(0..32)));
    }
}
