//! Delivers a signed descriptor either within seconds or never.
//!
//! A peer that has learned a descriptor spreads it for ever. So a new generation is first only offered: each
//! holder that is offered it offers it to the others, once, and learns it if a majority has an open offer. If any
//! peer learns it, that majority does the same, so isolating that peer does not postpone the generation.

use std::{collections::HashMap, sync::Arc};

use dorado_core::{Contact, Descriptor, Direction, RangeId, quorum::SLOT_COUNT};
use dorado_runtime::Instant;

use super::Ring;
use crate::rpc::messages::{CheckOffer, OfferGeneration, Publish};

/// Holders that must have an open offer. Isolating this many, or one fewer, can postpone a generation.
pub const OFFER_QUORUM: usize = SLOT_COUNT / 2 + 1;

struct Offer {
    deadline: Instant,
    /// True if this peer has a slot, and has learned the descriptor before `deadline`.
    is_confirmed: bool,
}

/// The open and the confirmed offers of this process.
#[derive(Default)]
pub(super) struct Offers(HashMap<RangeId, Offer>);

impl Ring {
    /// Returns true if this peer is offering the descriptor of `range`.
    pub fn is_offer_open(&self, range: &RangeId) -> bool {
        self.offers.lock().0.get(range).is_some_and(|offer| self.runtime.now() < offer.deadline)
    }

    /// Returns true if this holder has learned the descriptor of `range` during its offer. Only then may it start
    /// empty, so a generation that has reached too few holders in time never acknowledges a write.
    pub fn is_offer_confirmed(&self, range: &RangeId) -> bool {
        self.is_offer_open(range)
            || self.offers.lock().0.get(range).is_some_and(|offer| offer.is_confirmed)
    }

    /// Opens the offer for `range` as of `start_time`. Returns false if it is already open.
    fn open_offer(&self, range: RangeId, start_time: Instant) -> bool {
        let (now, offers) = (self.runtime.now(), &mut self.offers.lock().0);
        offers.retain(|_, offer| offer.is_confirmed || now < offer.deadline);
        let offer = offers.entry(range).or_insert(Offer { deadline: now, is_confirmed: false });
        let was_open = now < offer.deadline;
        offer.deadline = offer.deadline.max(start_time + self.timing.offer_duration);
        !was_open
    }

    /// Offers `descriptor` for an operator. Returns the number of its holders that have an open offer.
    pub async fn offer_generation(self: &Arc<Self>, descriptor: Arc<Descriptor>) -> usize {
        self.open_offer(descriptor.get_id(), self.runtime.now());
        self.send_offers(descriptor).await
    }

    /// Returns true if this peer has an open offer. It opens one only while the sender has one, because the
    /// request may have been delayed.
    pub async fn handle_offer(self: &Arc<Self>, request: &OfferGeneration) -> bool {
        let (range, start_time) = (request.descriptor.get_id(), self.runtime.now());
        if !self.is_offer_open(&range)
            && matches!(
                self.send_control(request.sender, CheckOffer(range.clone())).await,
                Ok(true)
            )
            && self.open_offer(range.clone(), start_time)
        {
            let (ring, descriptor) = (self.clone(), request.descriptor.clone());
            self.runtime.spawn(async move { _ = ring.send_offers(descriptor).await });
        }
        self.is_offer_open(&range)
    }

    async fn send_offers(self: &Arc<Self>, descriptor: Arc<Descriptor>) -> usize {
        let (range, sender) = (descriptor.get_id(), self.get_contact());
        let call_holder = |contact: Contact| {
            let request = OfferGeneration { descriptor: descriptor.clone(), sender };
            (contact, self.send_control(contact, request))
        };
        let calls = descriptor.slots.iter().map(|slot| call_holder(slot.contact)).collect();
        let outcomes = self.collect_outcomes(calls, self.timing.failure_timeout).await;
        if !self.is_offer_open(&range) {
            return 0;
        }
        let open_count =
            outcomes.iter().filter(|outcome| matches!(outcome, Some(Ok(true)))).count();
        if open_count >= OFFER_QUORUM {
            let replaced =
                self.get_directory().list_descriptors(&range.rectangle, Direction::Forward, 1);
            for slot in replaced
                .iter()
                .filter(|known| known.epoch < range.epoch)
                .flat_map(|known| &known.slots)
            {
                drop(self.send_control(slot.contact, Publish(vec![descriptor.clone()])));
            }
            self.learn_descriptors(std::slice::from_ref(&descriptor));
        }
        if self.knows_descriptor(&descriptor)
            && let Some(offer) = self.offers.lock().0.get_mut(&range)
        {
            offer.is_confirmed = descriptor.find_slot(sender.id).is_some();
        }
        open_count
    }

    /// Returns true if this peer knows `descriptor` or a newer one.
    pub fn knows_descriptor(&self, descriptor: &Descriptor) -> bool {
        let directory = self.get_directory();
        !directory.list_newer(&descriptor.get_rectangle(), descriptor.epoch - 1).is_empty()
    }
}
