//! Lets TLS verify Ed25519 signatures with [`dorado_net::signatures`].

use dorado_net::signatures::{verify_cached_signature, verify_signature};
use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, alg_id,
};

/// For the signature of a transcript, which is new in each handshake.
pub(crate) const TRANSCRIPT_ALGORITHM: &Ed25519 = &Ed25519(verify_signature);
/// For the signatures of certificates.
pub(crate) const CERTIFICATE_ALGORITHM: &Ed25519 = &Ed25519(verify_cached_signature);

#[derive(Debug)]
pub(crate) struct Ed25519(fn(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool);

impl SignatureVerificationAlgorithm for Ed25519 {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        self.0(public_key, message, signature).then_some(()).ok_or(InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }
}
