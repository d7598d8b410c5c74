//! Single calls to a peer or a holder. A call is sent at once, even if its future is dropped.

use std::{marker::PhantomData, sync::Arc};

use bytes::Bytes;
use dorado_core::{Contact, Descriptor, SlotSet, packing, quorum::SLOT_COUNT};
use dorado_net::{CallError, Destination, Progress, TrafficClass};
use futures::{
    FutureExt, StreamExt, channel::oneshot, future::BoxFuture, stream::FuturesUnordered,
};

use super::messages::{Message, PeerRequest, Publish, RangeRequest, Refusal, Request};
use crate::peer::Peer;

/// Why a call returned no response.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RpcError {
    #[error(transparent)]
    Transport(#[from] CallError),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

pub type RpcFuture<M> = BoxFuture<'static, Result<<M as Message>::Response, RpcError>>;

/// An encoded request, which can be sent to several peers.
pub struct Encoded<M>(Bytes, PhantomData<fn() -> M>);

impl<M> Clone for Encoded<M> {
    fn clone(&self) -> Self {
        Encoded(self.0.clone(), PhantomData)
    }
}

impl<M: Into<PeerRequest>> Encoded<M> {
    pub fn for_peer(request: M) -> Self {
        Encoded(packing::encode(&Request::Peer(request.into())), PhantomData)
    }
}

impl<M: Into<RangeRequest>> Encoded<M> {
    pub fn for_range(descriptor: &Descriptor, request: M) -> Self {
        Encoded(packing::encode(&Request::Range(descriptor.get_id(), request.into())), PhantomData)
    }
}

fn decode_response<M: Message>(
    response: Result<Bytes, CallError>,
) -> Result<M::Response, RpcError> {
    let decoded = packing::decode_shared::<Result<M::Response, Refusal>>(&response?);
    Ok(decoded.map_err(|error| Refusal::Malformed(error.to_string()))??)
}

impl Peer {
    /// Calls any peer, and tells the failure detector the outcome.
    pub fn call_destination<M: Message>(
        self: &Arc<Self>,
        destination: Destination,
        request: &Encoded<M>,
        class: TrafficClass,
        progress: Option<Progress>,
    ) -> RpcFuture<M> {
        let request = request.0.clone();
        let response = if destination.peer == Some(self.get_id()) {
            let (sender, receiver) = oneshot::channel();
            let answer = self.clone().answer_request(self.get_id(), request);
            self.runtime.spawn(answer.map(|response| drop(sender.send(response))));
            receiver.map(|result| result.map_err(|_| CallError::Refused("stopping".into()))).boxed()
        } else {
            self.transport.call(destination, class, request, progress)
        };
        let (peer, start) = (self.clone(), self.runtime.now());
        Box::pin(async move {
            let result = decode_response::<M>(response.await);
            match (destination.peer, &result) {
                (None, _) | (_, Err(RpcError::Transport(CallError::Refused(_)))) => {}
                (Some(id), Err(RpcError::Transport(_))) => peer.record_failure(id, start),
                (Some(id), _) => peer.record_success(id),
            }
            result
        })
    }

    /// Calls a known peer at its newest known address.
    pub fn call_peer<M: Message>(
        self: &Arc<Self>,
        contact: Contact,
        request: &Encoded<M>,
        class: TrafficClass,
        progress: Option<Progress>,
    ) -> RpcFuture<M> {
        let known = self.membership.lock().table.get_record(contact.id).map(|known| known.contact);
        self.call_destination(known.unwrap_or(contact).into(), request, class, progress)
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
        let first_call = self.call_peer(contact, request, class, progress.clone());
        let (peer, descriptor, request) = (self.clone(), descriptor.clone(), request.clone());
        Box::pin(async move {
            let mut result = first_call.await;
            if matches!(result, Err(RpcError::Refused(Refusal::UnknownRange))) {
                peer.send_control(contact, Publish(vec![descriptor])).await?;
                result = peer.call_peer(contact, &request, class, progress).await;
            }
            if let Err(RpcError::Refused(Refusal::Superseded(newer))) = &result {
                peer.learn_descriptors(newer);
            }
            result
        })
    }

    /// Calls every holder once, and returns the responses by slot. It waits up to the failure
    /// timeout, but only briefly for holders that are already suspected.
    pub async fn poll_holders<M: Message + Into<RangeRequest> + 'static>(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        request: M,
    ) -> Vec<Option<M::Response>> {
        let request = Encoded::for_range(descriptor, request);
        let poll_slot = |index| {
            self.call_holder(descriptor, index, &request, TrafficClass::Control, None)
                .map(move |result| (index, result))
        };
        let mut calls: FuturesUnordered<_> = (0..SLOT_COUNT).map(poll_slot).collect();
        let mut responses: Vec<_> = (0..SLOT_COUNT).map(|_| None).collect();
        let mut awaited = SlotSet::ALL - self.get_suspected_slots(descriptor);
        let timeout = self.config.failure_timeout;
        let start = self.runtime.now();
        let mut deadline = start + if awaited.is_empty() { timeout / 6 } else { timeout };
        loop {
            let remaining = deadline.saturating_sub(self.runtime.now());
            let Some(Some((index, result))) =
                self.runtime.run_with_timeout(remaining, calls.next()).await
            else {
                break;
            };
            responses[index] = result.ok();
            if awaited.contains(index) && awaited.len() == 1 {
                // A suspect that is alive needs a new connection, which takes a few round trips.
                deadline =
                    start + ((self.runtime.now() - start) * 4).clamp(timeout / 30, timeout / 6);
            }
            awaited.remove(index);
        }
        if !calls.is_empty() {
            // The failure detector needs the outcome of the calls that are still in flight.
            self.runtime.spawn(calls.for_each(async |_| ()));
        }
        responses
    }

    /// Returns the response to `call` if it arrives within a third of the failure timeout. The
    /// failure detector also learns an outcome that takes longer.
    pub async fn await_briefly<T: 'static>(
        &self,
        mut call: BoxFuture<'static, Result<T, RpcError>>,
    ) -> Option<T> {
        let timeout = self.config.failure_timeout / 3;
        let result = self.runtime.run_with_timeout(timeout, &mut call).await;
        if result.is_none() {
            self.runtime.spawn(call.map(drop));
        }
        result?.ok()
    }
}
