//! Holds a write back, briefly, while the partition of its key is moving to other peers.
//!
//! Its fragments would go to congested holders, which may no longer take them. They would also delay
//! the messages that move the partition, and have to be copied afterwards. [`dorado_core::hot_lookup`]
//! decides whom the writer asks meanwhile.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{
    Activity, Contact, Descriptor, Direction, HashInterval, Key, Rectangle, Slot,
    hot_lookup::{ASKED_WRITER_COUNT, MovingRange, ROUNDS_PER_TIMEOUT, WAITING_ROUND_COUNT},
    quorum::DATA_FRAGMENT_COUNT,
    ring::RingPoint,
    traffic::REQUEST_BYTES,
};
use dorado_net::TrafficClass;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::{
    peer::Peer,
    rpc::{Encoded, Operation, Route, messages::Lookup},
};

/// Calls that record the descriptors in their answers.
type Questions = FuturesUnordered<BoxFuture<'static, ()>>;

/// Counts a waiting write in the peer's traffic until it is dropped.
struct WaitingGuard<'a>(&'a Peer, u64);

impl Drop for WaitingGuard<'_> {
    fn drop(&mut self) {
        self.0.traffic.lock().waiting_bytes -= self.1;
    }
}

impl Peer {
    /// Returns once the first key of `keys` has no descriptor that is spreading or is known to have
    /// been partitioned, or else after half of the shorter of the failure and the write's timeouts.
    /// `values` are those that wait.
    pub(super) async fn wait_for_hot_route(
        self: &Arc<Self>,
        keys: &Rectangle,
        values: impl Iterator<Item = &Bytes>,
        operation: &Operation,
    ) {
        let find_descriptor = || self.directory.lock().find_moving_descriptor(keys);
        if find_descriptor().is_none() {
            return;
        }
        let value_bytes: usize = values.map(Bytes::len).sum();
        let guard = WaitingGuard(self, REQUEST_BYTES + (value_bytes / DATA_FRAGMENT_COUNT) as u64);
        self.traffic.lock().waiting_bytes += guard.1;
        let interval = self.config.failure_timeout / ROUNDS_PER_TIMEOUT;
        let mut questions = Questions::new();
        let follow_descriptors = async {
            let mut round_index = 0;
            while let Some(descriptor) = find_descriptor() {
                let round_end = self.runtime.now() + interval;
                questions.extend(self.start_round(&descriptor, &keys.interval.start, round_index));
                // The first answer may come from a former holder, and name the right one to ask.
                let is_round_over = || {
                    find_descriptor().is_none_or(|known| round_index == 0 && known != descriptor)
                };
                let await_answers =
                    async { while !is_round_over() && questions.next().await.is_some() {} };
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
        self.runtime.spawn(questions.collect::<()>());
    }

    /// Asks random peers whether the range of a stalled `route` has been partitioned, if this network
    /// has more writers than its holders and the peers that it is published to can answer.
    pub async fn ask_writers_if_stalled(self: &Arc<Self>, route: &Route) {
        let range = MovingRange { hashes: route.descriptor.hashes, is_spreading: false };
        let peer_count = self.membership.lock().table.estimate_peer_count();
        if range.compute_holder_share(peer_count, 0) < 1.0 {
            let key = &route.rectangle.interval.start;
            self.ask_writers(&route.descriptor, key, range).collect::<()>().await;
        }
    }

    fn start_round(self: &Arc<Self>, descriptor: &Descriptor, key: &Key, index: u32) -> Questions {
        let is_spreading = descriptor.activity == Activity::Spreading;
        let range = MovingRange { hashes: descriptor.hashes, is_spreading };
        let peer_count = self.membership.lock().table.estimate_peer_count();
        let questions = match range.asks_writers(peer_count, index) {
            true => self.ask_writers(descriptor, key, range),
            false => Questions::new(),
        };
        let draw = self.runtime.generate_u64() as f64 / u64::MAX as f64;
        if draw <= range.compute_holder_share(peer_count, index)
            && let Some(slot) = self.choose_informed_slot(descriptor)
        {
            let hashes = range.get_holder_question(HashInterval::from_key(key));
            questions.push(self.ask_for_successors(slot.contact, descriptor, key, hashes));
        }
        questions
    }

    fn ask_writers(
        self: &Arc<Self>,
        descriptor: &Descriptor,
        key: &Key,
        range: MovingRange,
    ) -> Questions {
        let ask_writer = |contact| {
            self.ask_for_successors(contact, descriptor, key, range.get_writer_question())
        };
        self.sample_peers(ASKED_WRITER_COUNT).into_iter().map(ask_writer).collect()
    }

    /// Learns what `contact` knows to have replaced `descriptor` at `key`, and beside it in `hashes`.
    fn ask_for_successors(
        self: &Arc<Self>,
        contact: Contact,
        descriptor: &Descriptor,
        key: &Key,
        hashes: HashInterval,
    ) -> BoxFuture<'static, ()> {
        let request = Encoded::for_peer(Lookup {
            rectangle: Rectangle::from_key(key).with_hashes(hashes),
            direction: Direction::Forward,
            target: RingPoint::from_key(key),
            known_epoch: descriptor.epoch,
        });
        let (call, peer) =
            (self.call_peer(contact, &request, TrafficClass::Foreground, None), self.clone());
        call.map(move |reply| reply.iter().for_each(|r| peer.learn_descriptors(&r.descriptors)))
            .boxed()
    }

    /// Returns a slot whose holder is likely to know the latest successor of `descriptor`: a
    /// newcomer of a spreading partition, which will stay, or else any.
    fn choose_informed_slot<'a>(&self, descriptor: &'a Descriptor) -> Option<&'a Slot> {
        let live = descriptor.slots.iter().filter(|slot| !self.is_suspected(slot.contact.id));
        let is_spreading = descriptor.activity == Activity::Spreading;
        let slots = self.runtime.sample_items(live.collect(), usize::MAX);
        slots.into_iter().max_by_key(|slot| is_spreading && slot.synced_epoch.is_none())
    }
}
