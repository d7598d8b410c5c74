//! The caller's side of a forwarded call, which ends as a direct call after any failure.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::Contact;
use dorado_net::{CallError, Progress, TrafficClass};
use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, Either, select},
};

use super::{MessageKind, PairKey};
use crate::rpc::{
    Encoded, Rpc, RpcError,
    call::decode_response,
    messages::{CallHeader, FindPublicKey, ForwardCall, Message, PeerRequest, ReadClock},
};

type Response = BoxFuture<'static, Result<Bytes, CallError>>;

/// One call, until its response or its direct request.
struct ForwardedCall {
    rpc: Arc<Rpc>,
    destination: Contact,
    proxy: Contact,
    request: Bytes,
    progress: Option<Progress>,
}

impl Rpc {
    /// Makes a foreground call through `proxy`. As with a direct call, `request` is sent even if the
    /// future is dropped, and an error is that of a connection to `destination`.
    pub(in crate::rpc) fn call_through_proxy(
        self: &Arc<Self>,
        destination: Contact,
        proxy: Contact,
        request: Bytes,
        progress: Option<Progress>,
    ) -> Response {
        let call = ForwardedCall { rpc: self.clone(), destination, proxy, request, progress };
        if let Some(key) = self.find_pair_key(destination.id) {
            return call.send_request(key);
        }
        let (sender, receiver) = oneshot::channel();
        let lookup = call.call_proxy(FindPublicKey(destination), call.progress.clone());
        self.runtime.spawn(async move {
            let rpc = &call.rpc;
            let timeout = rpc.extend_for_lag(rpc.timing.forwarding_timeout);
            let public_key = rpc.runtime.run_with_timeout(timeout, lookup).await.flatten();
            let key = public_key.flatten().and_then(|x| rpc.derive_pair_key(destination.id, &x));
            drop(sender.send(match key {
                Some(key) => call.send_request(key),
                None => call.call_directly(),
            }));
        });
        Box::pin(async { receiver.await.map_err(|_| CallError::Refused("stopping".into()))?.await })
    }
}

impl ForwardedCall {
    /// Sends `request` at once. The result is `None` after any failure.
    fn call_proxy<M: Message + Into<PeerRequest>>(
        &self,
        request: M,
        progress: Option<Progress>,
    ) -> BoxFuture<'static, Option<M::Response>> {
        let (rpc, proxy, start) = (self.rpc.clone(), self.proxy, self.rpc.runtime.now());
        let request = Encoded::for_peer(request).into_bytes();
        let call = rpc.transport.call(proxy.into(), TrafficClass::Foreground, request, progress);
        Box::pin(async move {
            let result = decode_response::<M>(call.await);
            if let Err(RpcError::Transport(_)) = result {
                rpc.record_outcome(proxy.id, start, &result);
            }
            result.ok()
        })
    }

    /// Sends `payload` to the destination at once. Returns its response, if that is authentic.
    fn exchange_messages(
        &self,
        key: PairKey,
        payload: Bytes,
        progress: Option<Progress>,
    ) -> impl Future<Output = Option<Bytes>> + use<> {
        let (rpc, caller, proxy) = (self.rpc.clone(), self.rpc.peer_id, self.proxy.id);
        let header = CallHeader {
            unix_time_ms: rpc.runtime.get_unix_time().as_millis() as u64,
            nonce: rpc.runtime.generate_u64(),
            revocation_digest: rpc.revocations.get_digest(),
        };
        let request = key.sign_message(MessageKind::Request, caller, &header, payload);
        let call = ForwardCall { destination: self.destination, header, request };
        self.call_proxy(call, progress).map(move |response| {
            // This peer may have learned meanwhile that the destination is revoked.
            let response =
                response?.filter(|_| rpc.revocations.get_digest() == header.revocation_digest);
            let payload = key.verify_message(MessageKind::Response, caller, &header, response?)?;
            let now = rpc.runtime.now();
            rpc.forwarding.policy.lock().update_activity(proxy, |x| x.response_time = now);
            Some(payload)
        })
    }

    fn send_request(self, key: PairKey) -> Response {
        let exchange = self.exchange_messages(key, self.request.clone(), self.progress.clone());
        Box::pin(async move {
            let response = match select(pin!(exchange), pin!(self.detect_silence(key))).await {
                Either::Left((response, _)) => response,
                Either::Right(((), _)) => None,
            };
            let Some(response) = response else { return self.call_directly().await };
            self.rpc.forwarding.policy.lock().record_response(self.destination.id, response.len());
            Ok(response)
        })
    }

    /// Completes once no destination answers through the proxy any more. Its waiting calls take turns to
    /// ping theirs, so slow handlers are no silence.
    async fn detect_silence(&self, key: PairKey) {
        let Rpc { runtime, timing, forwarding, .. } = &*self.rpc;
        let (start, mut silence) = (runtime.now(), Duration::ZERO);
        loop {
            let interval = self.rpc.extend_for_lag(timing.forwarding_ping_interval);
            let timeout = interval + self.rpc.extend_for_lag(timing.forwarding_timeout);
            if silence >= timeout {
                return;
            }
            // The calls of a round give up together. Otherwise its quorum would leave some holders out.
            runtime.sleep(runtime.add_jitter(interval / 2).min(timeout - silence)).await;
            let now = runtime.now();
            let is_ping_due = forwarding.policy.lock().update_activity(self.proxy.id, |activity| {
                silence = now.saturating_sub(activity.response_time.max(start));
                let is_due = silence >= interval && now >= activity.ping_time + interval / 2;
                activity.ping_time = if is_due { now } else { activity.ping_time };
                is_due
            });
            if is_ping_due {
                let ping = Encoded::for_peer(ReadClock).into_bytes();
                runtime.spawn(self.exchange_messages(key, ping, None).map(drop));
            }
        }
    }

    fn call_directly(&self) -> Response {
        let ForwardedCall { rpc, destination, request, progress, .. } = self;
        if progress.as_ref().is_some_and(Progress::is_withdrawn) {
            return Box::pin(async { Err(CallError::Refused("the request was withdrawn".into())) });
        }
        rpc.forwarding.policy.lock().record_failure(destination.id);
        let (request, progress) = (request.clone(), progress.clone());
        rpc.transport.call((*destination).into(), TrafficClass::Foreground, request, progress)
    }
}
