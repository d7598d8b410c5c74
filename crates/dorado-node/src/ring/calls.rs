//! Calls peers at their newest known addresses, and holders with the descriptor that names them.

use std::sync::Arc;

use dorado_core::{Contact, Descriptor, placement::Candidate};
use dorado_net::{Progress, TrafficClass};
use futures::future::join_all;

use super::Ring;
use crate::rpc::{
    Encoded, RpcError, RpcFuture,
    messages::{Message, PeerRequest, Probe, Publish, Refusal},
};

impl Ring {
    /// Calls a known peer at its newest known address.
    pub fn call_peer<M: Message>(
        self: &Arc<Self>,
        contact: Contact,
        request: &Encoded<M>,
        class: TrafficClass,
        progress: Option<Progress>,
    ) -> RpcFuture<M> {
        self.call_near_range(contact, None, request, class, progress)
    }

    /// Does the same. Without a connection to `contact`, a holder of `descriptor` may forward the call.
    fn call_near_range<M: Message>(
        self: &Arc<Self>,
        contact: Contact,
        descriptor: Option<&Descriptor>,
        request: &Encoded<M>,
        class: TrafficClass,
        progress: Option<Progress>,
    ) -> RpcFuture<M> {
        let known = self.membership.lock().table.get_record(contact.id).map(|known| known.contact);
        let proxy = self.choose_proxy(contact.id, descriptor, class, request.get_length());
        let destination = known.unwrap_or(contact).into();
        self.rpc.call_with_proxy(destination, proxy, request, class, progress)
    }

    /// Sends a control request to a peer.
    pub fn send_control<M: Message + Into<PeerRequest>>(
        self: &Arc<Self>,
        contact: Contact,
        request: M,
    ) -> RpcFuture<M> {
        self.call_peer(contact, &Encoded::for_peer(request), TrafficClass::Control, None)
    }

    /// Calls the holder of a slot. It is shown the descriptor if it does not know it, and this
    /// peer learns any newer one that it returns.
    pub fn call_holder<M: Message + 'static>(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        slot_index: usize,
        request: &Encoded<M>,
        class: TrafficClass,
        progress: Option<Progress>,
    ) -> RpcFuture<M> {
        let contact = descriptor.slots[slot_index].contact;
        self.call_with_descriptor(contact, descriptor, request, class, progress)
    }

    /// Does the same for `contact`, which may be an earlier holder.
    pub fn call_with_descriptor<M: Message + 'static>(
        self: &Arc<Self>,
        contact: Contact,
        descriptor: &Arc<Descriptor>,
        request: &Encoded<M>,
        class: TrafficClass,
        progress: Option<Progress>,
    ) -> RpcFuture<M> {
        let first_call =
            self.call_near_range(contact, Some(descriptor), request, class, progress.clone());
        let ring = self.clone();
        let descriptor = descriptor.clone();
        let request = request.clone();
        self.rpc.detach_if_control(class, async move {
            let mut result = first_call.await;
            if matches!(result, Err(RpcError::Refused(Refusal::UnknownRange))) {
                ring.send_control(contact, Publish(vec![descriptor])).await?;
                result = ring.call_peer(contact, &request, class, progress).await;
            }
            if let Err(RpcError::Refused(Refusal::Superseded(newer))) = &result {
                ring.learn_descriptors(newer);
            }
            if class == TrafficClass::Foreground
                && matches!(result, Err(RpcError::Refused(Refusal::Full)))
            {
                *ring.space_refusal_time.lock() = Some(ring.runtime.now());
            }
            result
        })
    }

    /// Returns true if a holder has recently had no space for a write of this peer's clients.
    pub fn has_recent_space_refusal(&self) -> bool {
        let refusal_time = *self.space_refusal_time.lock();
        refusal_time
            .is_some_and(|time| self.runtime.now() < time + self.timing.space_refusal_lifetime)
    }

    /// Returns those of `contacts` that answer, with their loads.
    pub async fn probe_candidates(self: &Arc<Self>, contacts: Vec<Contact>) -> Vec<Candidate> {
        self.probe_for_range(contacts, None).await
    }

    /// Does the same, and asks each peer whether it is too far from `range`.
    pub async fn probe_for_range(
        self: &Arc<Self>,
        contacts: Vec<Contact>,
        range: Option<&Descriptor>,
    ) -> Vec<Candidate> {
        let probe_peer = async |contact: Contact| {
            let rectangle = range.map(Descriptor::get_rectangle);
            let probe = self.send_control(contact, Probe { rectangle, ..Probe::default() });
            Some((contact, self.rpc.await_briefly(probe).await?.load))
        };
        join_all(contacts.into_iter().map(probe_peer)).await.into_iter().flatten().collect()
    }
}
