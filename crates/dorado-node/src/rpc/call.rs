//! Single calls. A call is sent at once, even if its future is dropped. A
//! control call then also runs to its end, so the failure detector learns every such outcome.

use std::{
    marker::PhantomData,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use dorado_core::{Contact, Descriptor, PeerId, wire};
use dorado_net::{CallError, Destination, Progress, Span, TrafficClass};
use dorado_runtime::{Instant, Runtime};
use futures::{FutureExt, channel::oneshot, future::BoxFuture};

use super::{
    Rpc,
    messages::{Message, Refusal, Request},
};
use crate::rpc::messages::{PeerRequest, RangeRequest};

/// The length from which a slow response counts as progress.
const MIN_PROGRESS_BYTES: usize = 2 << 10;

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

impl<M> Encoded<M> {
    pub fn get_length(&self) -> usize {
        self.0.len()
    }

    pub(super) fn into_bytes(self) -> Bytes {
        self.0
    }
}

impl<M: Into<PeerRequest>> Encoded<M> {
    pub fn for_peer(request: M) -> Self {
        Encoded(wire::encode(&Request::Peer(request.into())), PhantomData)
    }
}

impl<M: Into<RangeRequest>> Encoded<M> {
    pub fn for_range(descriptor: &Descriptor, request: M) -> Self {
        Encoded(wire::encode(&Request::Range(descriptor.get_id(), request.into())), PhantomData)
    }
}

pub(super) fn decode_response<M: Message>(
    response: Result<Bytes, CallError>,
) -> Result<M::Response, RpcError> {
    let decoded = wire::decode::<Result<M::Response, Refusal>>(&response?);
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

impl Rpc {
    /// Makes `call` outlive its caller if `class` is control. Dropping a background call must cancel
    /// it, and a task for each foreground call that a quorum leaves behind would cost too much.
    pub fn detach_if_control<T: 'static>(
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
        self.call_with_proxy(destination, None, request, class, progress)
    }

    /// Does the same, but tries the path through `proxy` first. Only a foreground call may have one.
    pub fn call_with_proxy<M: Message>(
        self: &Arc<Self>,
        destination: Destination,
        proxy: Option<Contact>,
        request: &Encoded<M>,
        class: TrafficClass,
        mut progress: Option<Progress>,
    ) -> RpcFuture<M> {
        let request = request.0.clone();
        let span = progress.as_mut().and_then(Progress::start_call_span);
        let response = match destination.peer == Some(self.peer_id) {
            true => self.call_locally(request),
            false => {
                self.sent_bytes.record_message(M::NAME, request.len());
                match destination.peer.zip(proxy) {
                    Some((id, proxy)) => {
                        let contact = Contact { id, address: destination.address };
                        self.call_through_proxy(contact, proxy, request, progress.clone())
                    }
                    None => self.transport.call(destination, class, request, progress.clone()),
                }
            }
        };
        let rpc = self.clone();
        let start = self.runtime.now();
        self.detach_if_control(class, async move {
            let response = response.await;
            span.into_iter().for_each(Span::finish);
            if class == TrafficClass::Control {
                rpc.record_admission(destination.address, &response);
            }
            if let Some(meter) = progress.as_ref().and_then(Progress::get_meter) {
                meter.record_message(response.as_ref().map_or(0, Bytes::len));
            }
            let is_long = response.as_ref().is_ok_and(|bytes| bytes.len() >= MIN_PROGRESS_BYTES);
            let result = decode_response::<M>(response);
            // The transport counts no response that fits in one chunk, but a quorum of those may
            // occupy a slow link for longer than the timeout.
            if is_long && result.is_ok() && rpc.runtime.now() > start + rpc.timing.stall_interval {
                progress.iter().for_each(Progress::record_chunk);
            }
            if let Some(id) = destination.peer.filter(|id| *id != rpc.peer_id) {
                rpc.record_outcome(id, start, &result);
            }
            result
        })
    }

    /// Tells the failure detector the `result` of a call to the peer `id` that began at `start`.
    pub(super) fn record_outcome<T>(
        &self,
        id: PeerId,
        start: Instant,
        result: &Result<T, RpcError>,
    ) {
        match result {
            Err(RpcError::Transport(CallError::Refused(_))) => {}
            Err(RpcError::Transport(error)) => self.update_health(|health, now| {
                health.handle_failure(id, start, now);
                if matches!(error, CallError::Absent(_)) {
                    health.handle_absence(id);
                }
            }),
            _ => self.update_health(|health, now| health.handle_answer(id, now)),
        }
    }

    fn call_locally(&self, request: Bytes) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let (sender, receiver) = oneshot::channel();
        if let Some(local_peer) = self.local_peer.upgrade() {
            let answer = local_peer.answer_request(self.peer_id, request, std::convert::identity);
            self.runtime.spawn(answer.map(|response| drop(sender.send(response))));
        }
        receiver.map(|result| result.map_err(|_| CallError::Refused("stopping".into()))).boxed()
    }

    /// Returns the response to `call` if it arrives within the timeout of an optional call.
    pub async fn await_briefly<T>(&self, call: BoxFuture<'_, Result<T, RpcError>>) -> Option<T> {
        let timeout = self.extend_for_lag(self.timing.optional_call_timeout);
        self.runtime.run_with_timeout(timeout, call).await?.ok()
    }
}
