//! The bandwidth of one direction of a peer's access link.

use dorado_net::TrafficClass;

/// A queue with strict priority between traffic classes.
///
/// A reservation is final, so a chunk does not delay lower-priority chunks that are already
/// queued. It delays their successors by the same amount, which conserves the total bandwidth.
pub(crate) struct Link {
    pub(crate) bytes_per_second: u64,
    /// For each class, when the link has carried everything of that or a higher priority.
    idle_from_ns: [u64; TrafficClass::ALL.len()],
}

impl Link {
    pub(crate) fn new(bytes_per_second: u64) -> Link {
        Link { bytes_per_second, idle_from_ns: [0; _] }
    }

    pub(crate) fn get_transfer_time_ns(&self, byte_count: usize) -> u64 {
        byte_count as u64 * 1_000_000_000 / self.bytes_per_second
    }

    /// Queues `byte_count` bytes at `start_ns`, and returns when the last of them has passed.
    pub(crate) fn reserve_bytes(
        &mut self,
        start_ns: u64,
        class: TrafficClass,
        byte_count: usize,
    ) -> u64 {
        let transfer_time_ns = self.get_transfer_time_ns(byte_count);
        for idle_from_ns in &mut self.idle_from_ns[class.get_priority_index()..] {
            *idle_from_ns = start_ns.max(*idle_from_ns) + transfer_time_ns;
        }
        self.idle_from_ns[class.get_priority_index()]
    }
}
