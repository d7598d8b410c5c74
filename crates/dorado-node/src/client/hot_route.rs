//! Holds a write back, briefly, while the partition of its key is moving to other peers.
//!
//! Its fragments would go to congested holders, which may no longer take them. They would also delay
//! the messages that move the partition, and have to be copied afterwards.

use std::sync::Arc;

use dorado_core::{
    Activity, Contact, Descriptor, Direction, HashInterval, Rectangle, Slot,
    hotspot::{ASKED_WRITER_COUNT, LOOKUP_DEPTH},
    ring::RingPoint,
};
use futures::future::join_all;

use crate::{
    peer::Peer,
    rpc::{Encoded, Operation, messages::Lookup},
};

/// How often per failure timeout a waiting write asks for the next descriptor.
const POLL_COUNT: u32 = 8;

impl Peer {
    /// Returns once the first key of `keys` has no descriptor that is spreading or is known to have
    /// been partitioned, or else after half of the shorter of the failure and the write's timeouts.
    pub(super) async fn wait_for_hot_route(
        self: &Arc<Self>,
        keys: &Rectangle,
        operation: &Operation,
    ) {
        let find_descriptor = || self.directory.lock().find_moving_descriptor(keys);
        if find_descriptor().is_none() {
            return;
        }
        let failure_timeout = self.config.failure_timeout;
        let follow_descriptors = async {
            if let Some(parent) =
                find_descriptor().filter(|known| known.activity != Activity::Spreading)
            {
                let contacts = self.sample_peers(ASKED_WRITER_COUNT).into_iter();
                let questions = contacts
                    .map(|contact| self.ask_for_successors(contact, &parent, keys, operation));
                self.runtime
                    .run_with_timeout(failure_timeout / POLL_COUNT, join_all(questions))
                    .await;
            }
            let mut question_count = 0;
            while let Some(descriptor) = find_descriptor() {
                // The first answer may come from a former holder, and name the right one to ask.
                if question_count >= 2 {
                    self.runtime.sleep(failure_timeout / POLL_COUNT).await;
                }
                question_count += 1;
                let contact = self.choose_informed_slot(&descriptor)?.contact;
                self.ask_for_successors(contact, &descriptor, keys, operation).await?;
            }
            Some(())
        };
        let timeout = failure_timeout.min(operation.timeout) / 2;
        self.runtime.run_with_timeout(timeout, follow_descriptors).await;
    }

    /// Learns what `contact` knows to have replaced `descriptor` at the first key of `keys`.
    async fn ask_for_successors(
        self: &Arc<Self>,
        contact: Contact,
        descriptor: &Descriptor,
        keys: &Rectangle,
        operation: &Operation,
    ) -> Option<()> {
        let key = &keys.interval.start;
        let depth = (descriptor.hashes.get_depth() + LOOKUP_DEPTH).min(HashInterval::MAX_DEPTH);
        let request = Encoded::for_peer(Lookup {
            rectangle: Rectangle::from_key(key).with_hashes(keys.hashes.with_depth(depth)),
            direction: Direction::Forward,
            target: RingPoint::from_key(key),
            known_epoch: descriptor.epoch,
        });
        let reply = self.call_peer(contact, &request, operation.class, None).await.ok()?;
        self.learn_descriptors(&reply.descriptors);
        Some(())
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
