//! Lets concurrent single writes share their rounds.
//!
//! A write to an idle peer starts at once. While earlier writes are in flight, new ones wait for
//! them, but for at most [`MAX_DELAY`], and then start together. Those of one range form one batch,
//! and all of them share socket writes and syncs. No write waits for the outcome of another range.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{Descriptor, Direction, Key, Rectangle, overload::Priority};
use futures::{
    channel::oneshot,
    future::{Either, join_all, select},
};

use super::WriteResult;
use crate::{
    RequestError, WriteRequest,
    coordinator::{Coordinator, WorkPermit, credentials::Authority},
};

/// The longest time that a write waits for earlier ones.
const MAX_DELAY: Duration = Duration::from_millis(20);
/// The value bytes of one batch. Its writes are acknowledged together, so this bounds the delay
/// that they cause each other on a slow uplink.
const MAX_BATCH_BYTES: usize = 512 << 10;

/// Puts, or deletes, of distinct keys that have one range, one credential and one timeout.
struct Batch {
    descriptor: Arc<Descriptor>,
    authority: Arc<Authority>,
    timeout: Duration,
    writes: Vec<WriteRequest>,
    /// One for each write, or none for writes that are never refused as overloaded.
    permits: Vec<WorkPermit>,
    senders: Vec<oneshot::Sender<WriteResult>>,
    value_bytes: usize,
}

/// The writes that have not started.
#[derive(Default)]
pub struct WriteQueue {
    batches: Vec<Batch>,
    keys: BTreeSet<Key>,
    has_task: bool,
}

impl Coordinator {
    /// Puts or deletes one key. Overloaded holders may refuse only a write that has a `permit`.
    pub async fn write_key(
        self: &Arc<Self>,
        write: WriteRequest,
        authority: &Arc<Authority>,
        timeout: Duration,
        mut permit: Option<WorkPermit>,
    ) -> WriteResult {
        match self.enqueue_write(write, authority, timeout, &mut permit) {
            Ok(receiver) => receiver.await.unwrap_or_else(|_| {
                Err(RequestError::Unavailable("write refused: the peer is stopping".into()))
            }),
            Err(write) => Box::pin(self.write_distinct_keys(
                vec![write],
                authority,
                timeout,
                permit.as_slice(),
            ))
            .await
            .remove(0),
        }
    }

    async fn write_distinct_keys(
        self: &Arc<Self>,
        writes: Vec<WriteRequest>,
        authority: &Authority,
        timeout: Duration,
        permits: &[WorkPermit],
    ) -> Vec<WriteResult> {
        let priority =
            permits.first().map_or(Priority::HIGHEST, |_| self.work_queues.choose_priority());
        self.write_batch(writes, authority, timeout, permits, priority).await
    }

    /// Returns `request` if it must run alone: if it is large, needs a lookup, or repeats a queued key.
    /// A batch would run the writes of one key one after the other.
    fn enqueue_write(
        self: &Arc<Self>,
        request: WriteRequest,
        authority: &Arc<Authority>,
        timeout: Duration,
        permit: &mut Option<WorkPermit>,
    ) -> Result<oneshot::Receiver<WriteResult>, WriteRequest> {
        let write = &request.write;
        let value_bytes = write.value.as_ref().map_or(0, Bytes::len);
        let route = self
            .ring
            .get_directory()
            .find_route(&Rectangle::from_key(&write.key), Direction::Forward);
        let Some(descriptor) = route.map(|route| route.descriptor) else { return Err(request) };
        let mut queue = self.write_queue.lock();
        if value_bytes > MAX_BATCH_BYTES || !queue.keys.insert(write.key.clone()) {
            return Err(request);
        }
        let is_match = |batch: &Batch| {
            Arc::ptr_eq(&batch.descriptor, &descriptor)
                && Arc::ptr_eq(&batch.authority, authority)
                && batch.timeout == timeout
                && batch.permits.is_empty() == permit.is_none()
                && batch.writes[0].write.value.is_none() == write.value.is_none()
                && batch.value_bytes + value_bytes <= MAX_BATCH_BYTES
        };
        let index = queue.batches.iter().rposition(is_match).unwrap_or_else(|| {
            queue.batches.push(Batch {
                descriptor,
                authority: authority.clone(),
                timeout,
                writes: Vec::new(),
                permits: Vec::new(),
                senders: Vec::new(),
                value_bytes: 0,
            });
            queue.batches.len() - 1
        });
        let (batch, (sender, receiver)) = (&mut queue.batches[index], oneshot::channel());
        batch.writes.push(request);
        batch.permits.extend(permit.take());
        batch.senders.push(sender);
        batch.value_bytes += value_bytes;
        if !std::mem::replace(&mut queue.has_task, true) {
            self.runtime.spawn(self.clone().run_write_queue());
        }
        Ok(receiver)
    }

    /// Starts the queued writes until none is left.
    async fn run_write_queue(self: Arc<Self>) {
        loop {
            let batches = {
                let mut queue = self.write_queue.lock();
                queue.keys.clear();
                queue.has_task = !queue.batches.is_empty();
                std::mem::take(&mut queue.batches)
            };
            if batches.is_empty() {
                return;
            }
            let completions = batches.into_iter().map(|batch| self.start_batch(batch));
            self.runtime.run_with_timeout(MAX_DELAY, join_all(completions)).await;
        }
    }

    /// Returns a receiver whose sender is dropped when `batch` has ended.
    ///
    /// The batch is cancelled once all of its clients have left, because the memory budget no longer counts it.
    fn start_batch(self: &Arc<Self>, mut batch: Batch) -> oneshot::Receiver<()> {
        let (coordinator, (completion, receiver)) = (self.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            let write = pin!(coordinator.write_distinct_keys(
                batch.writes,
                &batch.authority,
                batch.timeout,
                &batch.permits
            ));
            let cancellation = async {
                for sender in &mut batch.senders {
                    sender.cancellation().await;
                }
            };
            let results = match select(write, pin!(cancellation)).await {
                Either::Left((results, _)) => results,
                Either::Right(_) => return,
            };
            for (sender, result) in batch.senders.into_iter().zip(results) {
                // The client may have disconnected.
                drop(sender.send(result));
            }
            drop(completion);
        });
        receiver
    }
}
