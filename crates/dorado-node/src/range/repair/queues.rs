//! Bounds the repairs that one peer runs at a time.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use dorado_core::repair_policy::Risk;
use dorado_net::TrafficClass;
use tokio::sync::Semaphore;

/// Ranges that are repaired at a time in each queue. Few, so that each is finished soon.
const CONCURRENT_RANGE_COUNT: usize = 2;
/// Batches in flight of a pass that runs alone. Through a busy relay, a round trip takes 0.4 s.
const MAX_PIPELINE_DEPTH: usize = 12;
const MIN_PIPELINE_DEPTH: usize = 3;
/// Ranges whose loose writes are listed at a time. Most lists are empty.
const CONCURRENT_LISTING_COUNT: usize = 4;

/// First come, first served within each risk, and one more queue for copies.
pub struct RepairQueues {
    permits: [Semaphore; Risk::ALL.len() + 1],
    pub(super) listing_permits: Arc<Semaphore>,
    /// Ranges that are queued or being rebuilt.
    rebuild_count: AtomicU64,
}

impl Default for RepairQueues {
    fn default() -> RepairQueues {
        let permits = std::array::from_fn(|_| Semaphore::new(CONCURRENT_RANGE_COUNT));
        RepairQueues {
            permits,
            listing_permits: Arc::new(Semaphore::new(CONCURRENT_LISTING_COUNT)),
            rebuild_count: AtomicU64::new(0),
        }
    }
}

impl RepairQueues {
    pub fn get_rebuild_count(&self) -> u64 {
        self.rebuild_count.load(Ordering::Relaxed)
    }

    pub(super) fn start_rebuild(&self) -> RebuildGuard<'_> {
        self.rebuild_count.fetch_add(1, Ordering::Relaxed);
        RebuildGuard(&self.rebuild_count)
    }

    /// Returns the batches that a pass, which has its permit, keeps in flight so that the sources'
    /// links do not wait for round trips. Concurrent passes fill the links together, and a move
    /// is not urgent.
    pub(super) fn choose_pipeline_depth(&self, class: TrafficClass) -> usize {
        if class == TrafficClass::Rebalance {
            return MIN_PIPELINE_DEPTH;
        }
        let count_passes = |queue: &Semaphore| CONCURRENT_RANGE_COUNT - queue.available_permits();
        let pass_count: usize = self.permits.iter().map(count_passes).sum();
        (MAX_PIPELINE_DEPTH / pass_count.max(1)).max(MIN_PIPELINE_DEPTH)
    }

    pub(super) fn get_queue(&self, class: TrafficClass) -> &Semaphore {
        match class {
            TrafficClass::Repair(risk) => &self.permits[risk as usize],
            _ => &self.permits[Risk::ALL.len()],
        }
    }
}

/// Counts a range in `rebuild_count` until it is dropped, also when its task is cancelled.
pub(super) struct RebuildGuard<'a>(&'a AtomicU64);

impl Drop for RebuildGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
