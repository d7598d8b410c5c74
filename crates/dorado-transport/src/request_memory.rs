//! Bounds the memory of other peers' long requests, over all connections.
//!
//! A request counts from its first chunk to the end of its handler, and its expansion counts before it is
//! decompressed. Responses count in the budgets of the operations that have asked for them.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use dorado_net::{TrafficClass, TransportOptions};

/// The limit for each of control, foreground, repair and rebalance.
const MAX_BYTES: usize = 128 << 20;
/// The same without a download limit.
const MAX_UNLIMITED_BYTES: usize = 448 << 20;

pub(crate) struct RequestMemory {
    pub max_bytes: usize,
    used_bytes: [AtomicUsize; 4],
}

impl RequestMemory {
    pub fn new(options: &TransportOptions) -> Arc<RequestMemory> {
        let max_bytes =
            options.download_bytes_per_second.map_or(MAX_UNLIMITED_BYTES, |_| MAX_BYTES);
        Arc::new(RequestMemory { max_bytes, used_bytes: Default::default() })
    }

    pub fn create_charge(self: &Arc<Self>, class: TrafficClass) -> RequestCharge {
        RequestCharge { memory: self.clone(), index: class.get_counter_index(), byte_count: 0 }
    }
}

/// The memory of one request, until this is dropped.
pub(crate) struct RequestCharge {
    memory: Arc<RequestMemory>,
    index: usize,
    byte_count: usize,
}

impl RequestCharge {
    /// Adds `byte_count`, and returns `None` if that exceeds the limit.
    pub fn add_bytes(mut self, byte_count: usize) -> Option<RequestCharge> {
        self.byte_count += byte_count;
        let used_bytes =
            self.memory.used_bytes[self.index].fetch_add(byte_count, Ordering::Relaxed);
        (used_bytes + byte_count <= self.memory.max_bytes).then_some(self)
    }

    /// Raises the charge to `byte_count`, with the same result.
    pub fn raise_to(self, byte_count: usize) -> Option<RequestCharge> {
        let added_bytes = byte_count.saturating_sub(self.byte_count);
        self.add_bytes(added_bytes)
    }
}

impl Drop for RequestCharge {
    fn drop(&mut self) {
        self.memory.used_bytes[self.index].fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
