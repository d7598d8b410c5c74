//! Verifies Ed25519 signatures, which are the largest cost of a first request between two peers.
//!
//! See `journal/first-request-cost.md`.

use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use parking_lot::Mutex;

const CACHE_ENTRY_COUNT: usize = 1024;

/// A direct-mapped cache of valid signatures. An entry is the hash of a key, a message and a signature.
/// That is a fact which cannot change, and no decision: callers check scopes and revocations each time.
static VALID_DIGESTS: Mutex<[Option<blake3::Hash>; CACHE_ENTRY_COUNT]> =
    Mutex::new([None; CACHE_ENTRY_COUNT]);

/// Returns true if the owner of `public_key` made `signature` for `message`.
pub fn verify_signature(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool {
    let verify =
        || VerifyingKey::try_from(public_key)?.verify(message, &Signature::from_slice(signature)?);
    verify().is_ok()
}

/// Does the same for a signature that is shown repeatedly, as that of a certificate or a credential.
pub fn verify_cached_signature(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool {
    let mut hasher = blake3::Hasher::new();
    for part in [public_key, message, signature] {
        hasher.update(&part.len().to_le_bytes()).update(part);
    }
    let digest = hasher.finalize();
    let [first_byte, second_byte, ..] = *digest.as_bytes();
    let index = usize::from(u16::from_le_bytes([first_byte, second_byte])) % CACHE_ENTRY_COUNT;
    if VALID_DIGESTS.lock()[index] == Some(digest) {
        return true;
    }
    let is_valid = verify_signature(public_key, message, signature);
    if is_valid {
        VALID_DIGESTS.lock()[index] = Some(digest);
    }
    is_valid
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::SecretKey;

    #[test]
    fn cached_signature_is_valid_only_for_its_key_and_message() {
        let (key, message) = (SecretKey([7; 32]), b"certificate".as_slice());
        let input = [&key.get_public_key(), message, key.sign_bytes(message).as_bytes()].concat();
        let is_valid = |input: &[u8], key_length: usize| {
            let (public_key, rest) = input.split_at(key_length);
            let (message, signature) = rest.split_at(rest.len() - 64);
            verify_cached_signature(public_key, message, signature)
        };
        assert!(is_valid(&input, 32) && is_valid(&input, 32));
        assert!(!is_valid(&input, 33));
        for index in 0..input.len() {
            let mut changed_input = input.clone();
            changed_input[index] ^= 1;
            // The second call shows that a failure is not cached as a success.
            assert!(!is_valid(&changed_input, 32) && !is_valid(&changed_input, 32), "byte {index}");
        }
    }
}
