//! The PEM parsers of keys and invitations. Whatever parses survives another round trip, and an
//! accepted invitation can admit a peer.

use dorado_net::{PeerKey, RootKey};
use dorado_transport::{Credentials, Invitation};

use crate::Target;

pub const TARGET: Target = Target { name: "identity", check_input, build_seeds };

fn check_input(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    let root_key = RootKey::from_pem(&text).inspect(|key| {
        let copy = RootKey::from_pem(&key.to_pem()).expect("an encoded root key parses");
        assert!(key.get_public_key().verify_signature(input, &copy.sign_message(input)));
    });
    let peer_key = PeerKey::from_pem(&text).inspect(|key| {
        let copy = PeerKey::from_pem(&key.to_pem()).expect("an encoded peer key parses");
        assert_eq!(copy.get_peer_id(), key.get_peer_id());
    });
    let invitation = Invitation::from_pem(&text).inspect(|invitation| {
        let copy =
            Invitation::from_pem(&invitation.to_pem()).expect("an encoded invitation parses");
        assert_eq!(copy.get_root_public_key(), invitation.get_root_public_key());
        let key = PeerKey::generate();
        assert_eq!(Credentials::new(invitation, &key).get_peer_id(), key.get_peer_id());
    });
    root_key.is_ok() || peer_key.is_ok() || invitation.is_ok()
}

/// The invitation's key is random, so that seed differs between runs.
fn build_seeds() -> Vec<Vec<u8>> {
    let root_key = RootKey::from_seed([7; 32]);
    let key_text = root_key.to_pem();
    let texts = [key_text.replace('\n', "\r\n"), key_text, Invitation::create(&root_key).to_pem()];
    texts.map(String::into_bytes).into()
}
