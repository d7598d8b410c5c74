//! Bounds the repairs that one peer runs at a time.

use std::sync::Arc;

use dorado_core::repair_policy::Risk;
use dorado_net::TrafficClass;
use tokio::sync::Semaphore;

/// Ranges that are repaired at a time in each queue. Few, so that each is finished soon.
const CONCURRENT_RANGE_COUNT: usize = 2;
/// Batches in flight of a pass that runs alone. Through a busy relay, a round trip takes 0.4 s.
const MAX_PIPELINE_DEPTH: usize = 12;
const MIN_PIPELINE_DEPTH: usize = 3;
/// Ranges whose unreferenced writes are listed at a time. Most lists are empty.
const CONCURRENT_LISTING_COUNT: usize = 4;

/// First come, first served within each risk, and one more queue for copies.
pub struct RepairQueues {
    permits: [Semaphore; Risk::ALL.len() + 1],
    pub(super) listing_permits: Arc<Semaphore>,
}

impl Default for RepairQueues {
    fn default() -> RepairQueues {
        let permits = std::array::from_fn(|_| Semaphore::new(CONCURRENT_RANGE_COUNT));
        RepairQueues {
            permits,
            listing_permits: Arc::new(Semaphore::new(CONCURRENT_LISTING_COUNT)),
        }
    }
}

impl RepairQueues {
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
