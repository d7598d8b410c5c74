//! Holds a write back, briefly, while the partition of its key is moving to other peers.
//!
//! Its fragments would go to congested holders, which may no longer take them. They would also delay
//! the messages that move the partition, and have to be copied afterwards. [`dorado_core::hot_lookup`]
//! decides whom the writer asks meanwhile.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{
    Rectangle, hot_lookup::WAITING_ROUND_COUNT, quorum::DATA_FRAGMENT_COUNT, traffic::REQUEST_BYTES,
};
use futures::StreamExt;

use crate::{coordinator::Coordinator, ring::Lookups, rpc::Operation};

impl Coordinator {
    /// Returns once the first key of `keys` has no descriptor that is spreading or is known to have
    /// been partitioned, or else after half of the shorter of the failure and the write's timeouts.
    /// `values` are those that wait.
    pub(super) async fn wait_for_hot_route(
        self: &Arc<Self>,
        keys: &Rectangle,
        values: impl Iterator<Item = &Bytes>,
        operation: &Operation,
    ) {
        let find_descriptor = || self.ring.get_directory().find_moving_descriptor(keys);
        if find_descriptor().is_none() {
            return;
        }
        let value_bytes: usize = values.map(Bytes::len).sum();
        let _guard = self
            .holder
            .count_waiting_write(REQUEST_BYTES + (value_bytes / DATA_FRAGMENT_COUNT) as u64);
        let interval = self.timing.hot_lookup_interval;
        let mut lookups = Lookups::new();
        let follow_descriptors = async {
            let mut round_index = 0;
            while let Some(descriptor) = find_descriptor() {
                let round_end = self.runtime.now() + interval;
                lookups.extend(self.ring.start_hot_lookups(
                    &descriptor,
                    &keys.interval.start,
                    round_index,
                ));
                // The first answer may come from a former holder, and name the right one to ask.
                let is_round_over = || {
                    find_descriptor().is_none_or(|known| round_index == 0 && known != descriptor)
                };
                let await_answers =
                    async { while !is_round_over() && lookups.next().await.is_some() {} };
                self.runtime.run_with_timeout(interval, await_answers).await;
                if !is_round_over() {
                    self.runtime.sleep_until(round_end).await;
                }
                round_index += 1;
            }
        };
        let timeout = (interval * WAITING_ROUND_COUNT).min(operation.timeout / 2);
        self.runtime.run_with_timeout(timeout, follow_descriptors).await;
        // The later answers have the descriptors of later writes.
        self.runtime.spawn(lookups.collect::<()>());
    }
}
