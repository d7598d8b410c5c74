//! Finds a disk that works, but commits too slowly for the default timeout of a put.
//!
//! Its holder goes on serving and repairing, and reports no space for clients. So its slots move, but
//! only to peers that do not report the same, and only within the zone limit.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use dorado_storage::WriteBatch;
use tokio::sync::Notify;

use super::Holder;
use crate::{
    ring::LocalStore,
    rpc::{Outcome, messages::Refusal},
};

/// A put has 4 s by default, and each of its two rounds waits for a running commit and for its own.
const MAX_COMMIT_LATENCY: Duration = Duration::from_secs(1);
/// The number of consecutive slow probes from which the disk counts as slow.
const SLOW_PROBE_COUNT: u64 = 2;

#[derive(Default)]
pub struct CommitLatency {
    /// Signals that an answer has waited for more than [`MAX_COMMIT_LATENCY`].
    slow_answer: Notify,
    is_slow: AtomicBool,
}

impl Holder {
    /// Returns the value of `outcome` once the disk backs it, and notes if that was slow.
    pub async fn wait_for_commit<T>(&self, outcome: Outcome<T>) -> Result<T, Refusal> {
        let start_time = self.runtime.now();
        let result = self.regions.wait_until_durable(outcome).await;
        if self.runtime.now() > start_time + MAX_COMMIT_LATENCY {
            self.commit_latency.slow_answer.notify_one();
        }
        result
    }

    /// After a slow answer, measures commits until one is fast. Calls `notify_change` each time that
    /// the disk starts or stops counting as slow.
    pub async fn run_commit_probes(&self, notify_change: impl Fn()) {
        let CommitLatency { slow_answer, is_slow } = &self.commit_latency;
        loop {
            slow_answer.notified().await;
            let mut slow_count = 0;
            while self.measure_commit().await > MAX_COMMIT_LATENCY {
                slow_count += 1;
                if slow_count == SLOW_PROBE_COUNT {
                    tracing::warn!(
                        "commits take more than {MAX_COMMIT_LATENCY:?} on this disk; this peer's \
                         slots move to faster peers"
                    );
                    is_slow.store(true, Relaxed);
                    notify_change();
                }
            }
            if is_slow.swap(false, Relaxed) {
                tracing::info!("commits are fast again");
                notify_change();
            }
        }
    }

    /// Waits for one interval, so that a probe is independent of the slow commit before it.
    async fn measure_commit(&self) -> Duration {
        self.runtime.sleep(self.timing.disk_check_interval).await;
        let start_time = self.runtime.now();
        self.request_commit();
        // The supervisor handles a failed store.
        drop(self.regions.wait_for_earlier_writes().await);
        self.runtime.now() - start_time
    }

    /// Queues a batch that changes nothing.
    pub(super) fn request_commit(&self) {
        let mut batch = WriteBatch::default();
        batch.put_metadata(Vec::new(), None);
        drop(self.regions.store.write_batch(batch));
    }

    pub(super) fn is_disk_slow(&self) -> bool {
        self.commit_latency.is_slow.load(Relaxed)
    }
}
