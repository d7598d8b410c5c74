//! Finds a disk that works, but commits too slowly for the default timeout of a put.
//!
//! Its holder goes on serving and repairing, and reports that its disk is slow. Its space stays usable.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use dorado_core::rebalancing::MAX_SYNC_LATENCY;
use dorado_storage::WriteBatch;
use futures::{
    FutureExt,
    future::{Either, select},
};
use tokio::sync::Notify;

use super::Holder;
use crate::{
    ring::LocalStore,
    rpc::{Outcome, Reply, messages::Refusal},
};

/// The consecutive fast probes after which the disk counts as fast.
const FAST_PROBE_COUNT: u32 = 4;

#[derive(Default)]
pub struct CommitLatency {
    /// Signals that an answer has waited for more than two syncs of [`MAX_SYNC_LATENCY`].
    slow_answer: Notify,
    is_slow: AtomicBool,
}

impl Holder {
    /// Returns the value of `outcome` once the disk backs it, and notes if that was slow. It fails
    /// instead of waiting for a hung disk, because callers wait for a holder that has not refused.
    pub async fn wait_for_commit<T>(&self, outcome: Outcome<T>) -> Result<T, Refusal> {
        let start_time = self.runtime.now();
        let commit = pin!(self.regions.wait_until_durable(outcome));
        let result = match select(commit, pin!(self.wait_for_disk_fault())).await {
            Either::Left((result, _)) => result,
            Either::Right((fault, _)) => Err(fault.into()),
        };
        if self.runtime.now() > start_time + 2 * MAX_SYNC_LATENCY {
            self.commit_latency.slow_answer.notify_one();
        }
        result
    }

    /// After a slow answer, measures syncs until they are fast. Calls `notify_change` each time that
    /// the disk starts or stops counting as slow.
    pub async fn run_commit_probes(&self, notify_change: impl Fn()) {
        let CommitLatency { slow_answer, is_slow } = &self.commit_latency;
        loop {
            slow_answer.notified().await;
            // A probe can underestimate the latency, so only several fast ones in a row end the probing.
            let mut fast_count = 0;
            while fast_count < FAST_PROBE_COUNT {
                self.runtime.sleep(self.timing.disk_check_interval).await;
                // The supervisor handles a failed store.
                let measure = async || self.measure_sync_latency().await.unwrap_or_default();
                // The first measurement may see only the end of a commit.
                let latency = measure().await.max(measure().await);
                fast_count = if latency > MAX_SYNC_LATENCY { 0 } else { fast_count + 1 };
                if fast_count == 0 && !is_slow.swap(true, Relaxed) {
                    tracing::warn!(
                        "a sync takes {latency:.1?} on this disk; the slots that clients write \
                         move to faster peers"
                    );
                    notify_change();
                }
            }
            if is_slow.swap(false, Relaxed) {
                tracing::info!("syncs are fast again");
                notify_change();
            }
        }
    }

    /// Waits for a commit, and returns the mean time of the syncs meanwhile. Neither the queue of a busy
    /// disk nor the lag of this process counts.
    pub async fn measure_sync_latency(&self) -> Result<Duration, Refusal> {
        let (start_time, first_count) = (self.runtime.now(), self.regions.store.get_sync_count());
        // A sync is counted at its start.
        let is_syncing = self.regions.wait_for_earlier_writes().now_or_never().is_none();
        self.request_commit();
        self.wait_for_commit(Ok(Reply { value: (), sequence: self.regions.get_last_sequence() }))
            .await?;
        let sync_count = self.regions.store.get_sync_count() - first_count + u64::from(is_syncing);
        let divisor = sync_count.max(1) as f64 * self.ring.rpc.get_slowdown();
        Ok((self.runtime.now() - start_time).div_f64(divisor))
    }

    /// Queues a batch that changes nothing.
    pub(super) fn request_commit(&self) {
        let mut batch = WriteBatch::default();
        batch.put_metadata(Vec::new(), None);
        drop(self.regions.store.write_batch(batch));
    }

    pub fn is_disk_slow(&self) -> bool {
        self.commit_latency.is_slow.load(Relaxed)
    }
}
