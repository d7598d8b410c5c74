//! Single calls to a peer or a holder. A call is sent at once, even if its future is dropped. A
//! control call then also runs to its end, so the failure detector learns every such outcome.

use std::{
    marker::PhantomData,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use dorado_core::{Contact, Descriptor, packing};
use dorado_net::{CallError, Destination, Progress, TrafficClass};
use dorado_runtime::Runtime;
use futures::{FutureExt, channel::oneshot, future::BoxFuture};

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

/// A future that continues as a task of its own if it is dropped.
struct DetachOnDrop<T: 'static> {
    runtime: Arc<dyn Runtime>,
    future: Option<BoxFuture<'static, T>>,
}

impl<T> Future for DetachOnDrop<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let future = self.future.as_mut().expect("a completed future is not polled");
        let output = ready!(future.poll_unpin(context));
        self.future = None;
        Poll::Ready(output)
    }
}

impl<T> Drop for DetachOnDrop<T> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            self.runtime.spawn(future.map(drop));
        }
    }
}

impl Peer {
    /// Makes `call` outlive its caller if `class` is control. Dropping a background call must cancel
    /// it, and a task for each foreground call that a quorum leaves behind would cost too much.
    fn detach_if_control<T: 'static>(
        &self,
        class: TrafficClass,
        call: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        if class != TrafficClass::Control {
            return call.boxed();
        }
        DetachOnDrop { runtime: self.runtime.clone(), future: Some(call.boxed()) }.boxed()
    }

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
        self.detach_if_control(class, async move {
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
        self.detach_if_control(class, async move {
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

    /// Returns the response to `call` if it arrives within a third of the failure timeout.
    pub async fn await_briefly<T>(&self, call: BoxFuture<'_, Result<T, RpcError>>) -> Option<T> {
        self.runtime.run_with_timeout(self.config.failure_timeout / 3, call).await?.ok()
    }
}
