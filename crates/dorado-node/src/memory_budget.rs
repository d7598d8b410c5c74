//! Bounds the memory that clients' requests hold.
//!
//! Each request has an account, whose charges last as long as the data that they stand for. The
//! limit for a charge depends on its `Priority`. So requests that have started can finish while new
//! ones wait, and small requests are served while slow clients hold large buffers.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::watched_value::WatchedValue;

/// The largest account of a small request.
const MAX_SMALL_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
enum Priority {
    /// A page that its client does not need yet.
    ReadAhead,
    /// The first charge that makes a request large.
    Admission,
    /// A further charge of a large request.
    Growth,
    Small,
}

/// Memory that many requests share.
#[derive(Default)]
pub struct MemoryBudget {
    max_bytes: usize,
    max_account_bytes: usize,
    used_bytes: AtomicUsize,
    release: Notify,
    /// Only the first waiter of each queue is woken by a release.
    admission_queue: tokio::sync::Mutex<()>,
    small_queue: tokio::sync::Mutex<()>,
}

impl MemoryBudget {
    /// Returns an unused budget of `max_bytes`. No account counts for more than `max_account_bytes`,
    /// so that an idle peer serves every request.
    pub fn new(max_bytes: usize, max_account_bytes: usize) -> Arc<MemoryBudget> {
        Arc::new(MemoryBudget { max_bytes, max_account_bytes, ..MemoryBudget::default() })
    }

    /// Returns the empty account of a new request.
    pub fn create_account(self: &Arc<Self>) -> Arc<MemoryAccount> {
        Arc::new(MemoryAccount {
            budget: self.clone(),
            usage: Mutex::default(),
            waiter_count: WatchedValue::new(0),
        })
    }

    fn try_acquire_bytes(&self, byte_count: usize, priority: Priority) -> Result<(), Priority> {
        let limit = match priority {
            Priority::ReadAhead => self.max_bytes / 4,
            Priority::Admission => self.max_bytes / 3 * 2,
            Priority::Growth => self.max_bytes / 16 * 15,
            Priority::Small => self.max_bytes,
        };
        let add_bytes = |used_bytes| Some(used_bytes + byte_count).filter(|sum| *sum <= limit);
        self.used_bytes.try_update(Relaxed, Relaxed, add_bytes).map(drop).map_err(|_| priority)
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    charged_bytes: usize,
    /// Charges up to this sum need no further memory of the budget.
    reserved_bytes: usize,
}

impl Usage {
    fn get_counted_bytes(self, budget: &MemoryBudget) -> usize {
        self.charged_bytes.max(self.reserved_bytes).min(budget.max_account_bytes)
    }
}

/// The memory of one request.
pub struct MemoryAccount {
    budget: Arc<MemoryBudget>,
    usage: Mutex<Usage>,
    waiter_count: WatchedValue<usize>,
}

impl MemoryAccount {
    /// Returns the size of the budget.
    pub fn get_budget_bytes(&self) -> usize {
        self.budget.max_bytes
    }

    /// Charges `byte_count`, if the budget has room now.
    pub fn try_charge_bytes(self: &Arc<Self>, byte_count: usize) -> Option<MemoryCharge> {
        self.try_add_usage(Usage { charged_bytes: byte_count, reserved_bytes: 0 }, None).ok()
    }

    /// Charges `byte_count` once the budget has room.
    pub async fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> MemoryCharge {
        self.add_usage(Usage { charged_bytes: byte_count, reserved_bytes: 0 }).await
    }

    /// Waits for room, after which charges of up to `byte_count` in total do not wait.
    pub async fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> MemoryCharge {
        self.add_usage(Usage { charged_bytes: 0, reserved_bytes: byte_count }).await
    }

    /// Charges `byte_count` without using the reservation, if most of the budget is free.
    pub fn try_charge_read_ahead(&self, byte_count: usize) -> Option<MemoryCharge> {
        let usage = Usage { charged_bytes: byte_count, reserved_bytes: 0 };
        self.budget.create_account().try_add_usage(usage, Some(Priority::ReadAhead)).ok()
    }

    /// Completes once charges have waited for room without interruption until a timer has expired.
    pub async fn wait_for_overload<F: Future>(&self, start_timer: impl Fn() -> F) {
        loop {
            self.wait_until_blocked(true).await;
            let (release, timer) = (pin!(self.wait_until_blocked(false)), pin!(start_timer()));
            if let Either::Right(_) = select(release, timer).await {
                return;
            }
        }
    }

    /// Completes once a charge is waiting for room, or with `is_blocked` false, once none is.
    async fn wait_until_blocked(&self, is_blocked: bool) {
        self.waiter_count.wait_until(|count| (*count > 0) == is_blocked).await;
    }

    fn try_add_usage(
        self: &Arc<Self>,
        added: Usage,
        priority: Option<Priority>,
    ) -> Result<MemoryCharge, Priority> {
        let mut usage = self.usage.lock();
        let sum = Usage {
            charged_bytes: usage.charged_bytes + added.charged_bytes,
            reserved_bytes: usage.reserved_bytes + added.reserved_bytes,
        };
        let (old_bytes, new_bytes) =
            (usage.get_counted_bytes(&self.budget), sum.get_counted_bytes(&self.budget));
        let priority = priority.unwrap_or(match (old_bytes, new_bytes) {
            (_, ..=MAX_SMALL_BYTES) => Priority::Small,
            (..=MAX_SMALL_BYTES, _) => Priority::Admission,
            _ => Priority::Growth,
        });
        if new_bytes > old_bytes {
            self.budget.try_acquire_bytes(new_bytes - old_bytes, priority)?;
        }
        *usage = sum;
        Ok(MemoryCharge { account: self.clone(), usage: added })
    }

    async fn add_usage(self: &Arc<Self>, added: Usage) -> MemoryCharge {
        let priority = match self.try_add_usage(added, None) {
            Ok(charge) => return charge,
            Err(priority) => priority,
        };
        self.waiter_count.update_value(|count| *count += 1);
        let _waiter = Waiter(self);
        let _queue_guard = match priority {
            Priority::Admission => Some(self.budget.admission_queue.lock().await),
            Priority::Small => Some(self.budget.small_queue.lock().await),
            Priority::ReadAhead | Priority::Growth => None,
        };
        loop {
            let release = pin!(self.budget.release.notified());
            if let Ok(charge) = self.try_add_usage(added, None) {
                return charge;
            }
            release.await;
        }
    }
}

struct Waiter<'a>(&'a MemoryAccount);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.update_value(|count| *count -= 1);
    }
}

/// Memory that counts toward a budget until this is dropped.
pub struct MemoryCharge {
    account: Arc<MemoryAccount>,
    usage: Usage,
}

impl MemoryCharge {
    /// Raises this charge to `total_bytes` once the budget has room.
    pub async fn grow_to(&mut self, total_bytes: usize) {
        if total_bytes > self.usage.charged_bytes {
            let added = self.account.charge_bytes(total_bytes - self.usage.charged_bytes).await;
            self.merge_charge(added);
        }
    }

    /// Raises this charge to `total_bytes`. Returns false if the budget has no room now.
    pub fn try_grow_to(&mut self, total_bytes: usize) -> bool {
        let added_bytes = total_bytes.saturating_sub(self.usage.charged_bytes);
        added_bytes == 0
            || self
                .account
                .try_charge_bytes(added_bytes)
                .map(|added| self.merge_charge(added))
                .is_some()
    }

    fn merge_charge(&mut self, mut added: MemoryCharge) {
        self.usage.charged_bytes += std::mem::take(&mut added.usage.charged_bytes);
    }

    /// Lowers this charge to `total_bytes`.
    pub fn shrink_to(&mut self, total_bytes: usize) {
        let charged_bytes = self.usage.charged_bytes.saturating_sub(total_bytes);
        self.usage.charged_bytes -= charged_bytes;
        let usage = Usage { charged_bytes, reserved_bytes: 0 };
        drop(MemoryCharge { account: self.account.clone(), usage });
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        let MemoryAccount { budget, usage, .. } = &*self.account;
        let mut usage = usage.lock();
        let old_bytes = usage.get_counted_bytes(budget);
        usage.charged_bytes -= self.usage.charged_bytes;
        usage.reserved_bytes -= self.usage.reserved_bytes;
        budget.used_bytes.fetch_sub(old_bytes - usage.get_counted_bytes(budget), Relaxed);
        drop(usage);
        budget.release.notify_waiters();
    }
}

/// Returns `bytes`, without copying them. `guard` is dropped with the last clone of the result.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Owner<T>(Bytes, T);

    impl<T> AsRef<[u8]> for Owner<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Owner(bytes, guard))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn started_and_small_requests_have_room_that_new_large_ones_lack() {
        let budget = MemoryBudget::new(48 * MIB, usize::MAX);
        let [started, new] = [(); 2].map(|()| budget.create_account());
        let _read_ahead = started.try_charge_read_ahead(12 * MIB).unwrap();
        assert!(started.try_charge_read_ahead(1).is_none());
        let _first = started.try_charge_bytes(20 * MIB).unwrap();
        assert!(new.try_charge_bytes(MIB).is_none());
        let _second = started.try_charge_bytes(13 * MIB).unwrap();
        assert!(started.try_charge_bytes(1).is_none());
        assert!(new.try_charge_bytes(MAX_SMALL_BYTES).is_some());
    }

    #[test]
    fn charge_within_the_reservation_needs_no_room() {
        let budget = MemoryBudget::new(1000, usize::MAX);
        let account = budget.create_account();
        let _reservation = account.reserve_bytes(1000).now_or_never().unwrap();
        drop(account.try_charge_bytes(1000).unwrap());
        assert!(budget.create_account().try_charge_bytes(1).is_none());
    }

    #[test]
    fn waiter_continues_when_the_last_clone_of_charged_bytes_is_dropped() {
        let budget = MemoryBudget::new(1000, usize::MAX);
        let bytes = attach_guard(Bytes::new(), budget.create_account().try_charge_bytes(1000));
        let clones = [bytes.clone(), bytes];
        let account = budget.create_account();
        let mut charge = pin!(account.charge_bytes(1));
        for clone in clones {
            assert!(charge.as_mut().now_or_never().is_none());
            assert!(account.wait_until_blocked(true).now_or_never().is_some());
            drop(clone);
        }
        assert!(charge.now_or_never().is_some());
        assert!(account.wait_until_blocked(false).now_or_never().is_some());
        assert_eq!(budget.used_bytes.load(Relaxed), 0);
    }
}
