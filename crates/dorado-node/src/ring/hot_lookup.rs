//! Finds the successors of a hot range, whose holders cannot answer all of its writers.
//!
//! [`dorado_core::hot_lookup`] decides who is asked.

use futures::StreamExt;
use std::sync::Arc;

use dorado_core::{
    Activity, Contact, Descriptor, Direction, HashInterval, Key, Rectangle, Slot,
    hot_lookup::{ASKED_WRITER_COUNT, MovingRange},
    ring::RingPoint,
};
use dorado_net::TrafficClass;
use futures::{FutureExt, future::BoxFuture, stream::FuturesUnordered};

use super::{Ring, directory::Route};
use crate::rpc::{Encoded, messages::Lookup};

/// Calls that record the descriptors in their answers.
pub type Lookups = FuturesUnordered<BoxFuture<'static, ()>>;

impl Ring {
    /// Asks random peers whether the range of a stalled `route` has been partitioned, if this network
    /// has more writers than its holders and the peers that it is published to can answer.
    pub(super) async fn ask_writers_if_stalled(self: &Arc<Self>, route: &Route) {
        let range = MovingRange { hashes: route.descriptor.hashes, is_spreading: false };
        let peer_count = self.membership.lock().table.estimate_peer_count();
        if range.compute_holder_fraction(peer_count, 0) < 1.0 {
            let key = &route.rectangle.interval.start;
            self.ask_writers(&route.descriptor, key, range).collect::<()>().await;
        }
    }

    /// Starts round `index` of the lookups with which a writer of `key` follows a moving partition.
    pub fn start_hot_lookups(
        self: &Arc<Self>,
        descriptor: &Descriptor,
        key: &Key,
        index: u32,
    ) -> Lookups {
        let is_spreading = descriptor.activity == Activity::Spreading;
        let range = MovingRange { hashes: descriptor.hashes, is_spreading };
        let peer_count = self.membership.lock().table.estimate_peer_count();
        let lookups = match range.asks_writers(peer_count, index) {
            true => self.ask_writers(descriptor, key, range),
            false => Lookups::new(),
        };
        let draw = self.runtime.generate_u64() as f64 / u64::MAX as f64;
        if draw <= range.compute_holder_fraction(peer_count, index)
            && let Some(slot) = self.choose_informed_slot(descriptor)
        {
            let hashes = range.get_holder_question(HashInterval::from_key(key));
            lookups.push(self.ask_for_successors(slot.contact, descriptor, key, hashes));
        }
        lookups
    }

    fn ask_writers(
        self: &Arc<Self>,
        descriptor: &Descriptor,
        key: &Key,
        range: MovingRange,
    ) -> Lookups {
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
        let call = self.call_peer(contact, &request, TrafficClass::Foreground, None);
        let ring = self.clone();
        call.map(move |reply| reply.iter().for_each(|r| ring.learn_descriptors(&r.descriptors)))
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
