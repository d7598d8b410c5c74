//! Calls that reach their destination through a third peer, the proxy, so that they need no dial.
//!
//! The caller and the destination authenticate each other with a key that only the two can derive. The
//! proxy's connections show that both are admitted, which holds for all three because each compares
//! its revocations. A failure on this path is no evidence against any peer: the caller then dials.

mod caller;
mod policy;
mod replay_filter;
mod service;

use bytes::Bytes;
use dorado_core::PeerId;
use parking_lot::Mutex;

use self::{policy::ForwardingPolicy, replay_filter::ReplayFilter};
use super::{
    Rpc,
    messages::{AuthenticatedMessage, CallHeader},
};
use crate::recent_map::RecentMap;

/// The peers whose keys are remembered. Deriving one takes about 40 µs.
const KEY_CAPACITY: usize = 4096;

/// The secret of a caller and a destination.
#[derive(Clone, Copy)]
struct PairKey([u8; 32]);

#[derive(Clone, Copy)]
enum MessageKind {
    Request,
    Response,
}

impl PairKey {
    fn compute_tag(
        &self,
        kind: MessageKind,
        caller: PeerId,
        header: &CallHeader,
        payload: &[u8],
    ) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&dorado_core::packing::encode(&(kind as u8, caller, header)));
        hasher.update(payload).finalize()
    }

    fn sign_message(
        &self,
        kind: MessageKind,
        caller: PeerId,
        header: &CallHeader,
        payload: Bytes,
    ) -> AuthenticatedMessage {
        let tag = self.compute_tag(kind, caller, header, &payload).into();
        AuthenticatedMessage { tag, payload }
    }

    /// Returns the payload of `message` if it was signed with the same arguments. A `blake3::Hash` is
    /// compared in constant time.
    fn verify_message(
        &self,
        kind: MessageKind,
        caller: PeerId,
        header: &CallHeader,
        message: AuthenticatedMessage,
    ) -> Option<Bytes> {
        (self.compute_tag(kind, caller, header, &message.payload) == message.tag)
            .then_some(message.payload)
    }
}

pub struct Forwarding {
    pub policy: Mutex<ForwardingPolicy>,
    keys: Mutex<RecentMap<PeerId, PairKey>>,
    replay_filter: Mutex<ReplayFilter>,
}

impl Forwarding {
    pub fn new(unix_time: std::time::Duration) -> Forwarding {
        Forwarding {
            policy: Mutex::default(),
            keys: RecentMap::new(KEY_CAPACITY).into(),
            replay_filter: ReplayFilter::new(unix_time).into(),
        }
    }
}

impl Rpc {
    fn find_pair_key(&self, peer: PeerId) -> Option<PairKey> {
        self.forwarding.keys.lock().get(&peer).copied()
    }

    /// Returns `None` unless `public_key` is that of `peer`.
    fn derive_pair_key(&self, peer: PeerId, public_key: &[u8; 32]) -> Option<PairKey> {
        self.find_pair_key(peer).or_else(|| {
            let key = PairKey(self.transport.derive_pair_key(peer, public_key)?);
            self.forwarding.keys.lock().insert(peer, key);
            Some(key)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tag_binds_the_key_the_direction_the_caller_the_header_and_the_payload() {
        use MessageKind::*;
        let (key, caller, header) = (PairKey([1; 32]), PeerId([2; 16]), CallHeader::default());
        let message = key.sign_message(Response, caller, &header, "payload".into());
        let is_valid = |key: PairKey, kind, caller, header: CallHeader| {
            key.verify_message(kind, caller, &header, message.clone()).is_some()
        };
        assert!(is_valid(key, Response, caller, header));
        assert!(!is_valid(PairKey([3; 32]), Response, caller, header));
        assert!(!is_valid(key, Request, caller, header));
        assert!(!is_valid(key, Response, PeerId([3; 16]), header));
        assert!(!is_valid(key, Response, caller, CallHeader { nonce: 1, ..header }));
        assert!(!is_valid(key, Response, caller, CallHeader { unix_time_ms: 1, ..header }));
        let altered = AuthenticatedMessage { payload: "altered".into(), ..message };
        assert_eq!(key.verify_message(Response, caller, &header, altered), None);
    }
}
