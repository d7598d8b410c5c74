//! The secret of two peers, which each derives from its own key and the other's public key.
//!
//! It is X25519 on the Montgomery forms of their Ed25519 keys. It only authenticates messages that TLS
//! encrypts on each hop, so it needs no forward secrecy.

use dorado_core::PeerId;
use dorado_net::{PeerKey, identity::derive_peer_id};
use ed25519_dalek::{SigningKey, VerifyingKey};

const CONTEXT: &str = "dorado pair key 1";

/// One peer's side of its pair keys.
pub(crate) struct PairKeySource {
    scalar_bytes: [u8; 32],
    public_key: [u8; 32],
}

impl PairKeySource {
    pub fn new(peer_key: &PeerKey) -> PairKeySource {
        let der = peer_key.0.to_der();
        let key =
            SigningKey::from_bytes(der.last_chunk().expect("the encoding ends with the seed"));
        let public_key = key.verifying_key().to_bytes();
        PairKeySource { scalar_bytes: key.to_scalar_bytes(), public_key }
    }

    /// Returns `None` unless `public_key` is that of `peer`, and a point of large order.
    pub fn derive_key(&self, peer: PeerId, public_key: &[u8; 32]) -> Option<[u8; 32]> {
        let point = VerifyingKey::from_bytes(public_key).ok();
        let point = point.filter(|key| !key.is_weak() && derive_peer_id(public_key) == peer)?;
        // The multiplication is faster on the Edwards curve, and has the same result.
        let secret = point.to_edwards().mul_clamped(self.scalar_bytes).to_montgomery().to_bytes();
        let keys = [self.public_key.min(*public_key), self.public_key.max(*public_key)];
        Some(blake3::derive_key(CONTEXT, [secret, keys[0], keys[1]].as_flattened()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_key(own: &PeerKey, other: &PeerKey) -> [u8; 32] {
        let key =
            PairKeySource::new(own).derive_key(other.get_peer_id(), &other.0.get_public_key());
        key.unwrap()
    }

    #[test]
    fn two_peers_derive_one_key_that_a_third_does_not() {
        let [first, second, third] = [(); 3].map(|()| PeerKey::generate());
        assert_eq!(derive_key(&first, &second), derive_key(&second, &first));
        assert_ne!(derive_key(&first, &second), derive_key(&third, &second));
        assert_ne!(derive_key(&first, &second), derive_key(&third, &first));
    }

    #[test]
    fn public_key_of_another_peer_or_of_small_order_is_rejected() {
        let [first, second, third] = [(); 3].map(|()| PeerKey::generate());
        let source = PairKeySource::new(&first);
        assert_eq!(source.derive_key(second.get_peer_id(), &third.0.get_public_key()), None);
        let neutral_point = std::array::from_fn(|index| u8::from(index == 0));
        assert_eq!(source.derive_key(derive_peer_id(&neutral_point), &neutral_point), None);
    }
}
