//! The proxy's and the destination's side of a forwarded call. Each answers `None` to any failure.

use std::convert::identity;

use dorado_core::{Contact, PeerId, peer_health::Suspicion};
use dorado_net::{Subject, TrafficClass};

use super::MessageKind;
use crate::rpc::{
    Encoded, Rpc,
    call::decode_response,
    messages::{
        AuthenticatedMessage, DeliverCall, FindPublicKey, ForwardCall, Message, PeerRequest,
        ReadClock, Request,
    },
};

impl Rpc {
    /// Calls `destination` for another peer. The failure detector is not told the outcome, because that
    /// peer has chosen the address.
    async fn call_for_other_peer<M: Message + Into<PeerRequest>>(
        &self,
        destination: Contact,
        request: M,
    ) -> Option<M::Response> {
        if destination.id == self.peer_id
            || self.get_health().get_suspicion(destination.id) > Suspicion::None
        {
            return None;
        }
        let request = Encoded::for_peer(request).into_bytes();
        self.sent_bytes.record_message(M::NAME, request.len());
        let call = self.transport.call(destination.into(), TrafficClass::Foreground, request, None);
        decode_response::<M>(call.await).ok()
    }

    pub async fn handle_find_public_key(&self, request: &FindPublicKey) -> Option<[u8; 32]> {
        let FindPublicKey(destination) = *request;
        if let Some(public_key) = self.transport.find_public_key(destination.id) {
            return Some(public_key);
        }
        self.call_for_other_peer(destination, ReadClock).await?;
        self.transport.find_public_key(destination.id)
    }

    pub async fn handle_forward_call(
        &self,
        caller: PeerId,
        ForwardCall { destination, header, request }: ForwardCall,
    ) -> Option<AuthenticatedMessage> {
        if header.revocation_digest != self.revocations.get_digest() {
            return None;
        }
        let public_key = self.transport.find_public_key(caller)?;
        let delivery = DeliverCall { caller, public_key, header, request };
        self.call_for_other_peer(destination, delivery).await?
    }

    /// Serves the request of the caller, as if it had arrived on a connection from that peer.
    pub async fn handle_deliver_call(
        &self,
        DeliverCall { caller, public_key, header, request }: DeliverCall,
    ) -> Option<AuthenticatedMessage> {
        if header.revocation_digest != self.revocations.get_digest()
            || self.revocations.contains(Subject::Peer(caller))
        {
            return None;
        }
        let key = self.derive_pair_key(caller, &public_key)?;
        let request = key.verify_message(MessageKind::Request, caller, &header, request)?;
        // Nested deliveries would recurse without a limit.
        let is_nested =
            matches!(Request::decode(&request), Ok(Request::Peer(PeerRequest::DeliverCall(_))));
        let (id, unix_time) = ((header.unix_time_ms, header.nonce), self.runtime.get_unix_time());
        if is_nested || !self.forwarding.replay_filter.lock().admit_request(id, unix_time) {
            return None;
        }
        let answer = self.local_peer.upgrade()?.answer_request(caller, request, identity);
        Some(key.sign_message(MessageKind::Response, caller, &header, answer.await))
    }
}
