//! Keys, invitations and admission.

use std::ops::RangeInclusive;

use super::*;

const CURRENT_VERSIONS: RangeInclusive<u32> = MIN_WIRE_VERSION..=WIRE_VERSION;

#[test]
fn keys_and_invitations_round_trip_through_pem() {
    let root_key = RootKey::generate();
    let parsed_key = RootKey::from_pem(&root_key.to_pem()).unwrap();
    assert_eq!(parsed_key.get_public_key(), root_key.get_public_key());
    assert_ne!(RootKey::generate().get_public_key(), root_key.get_public_key());

    let text = Invitation::create(&root_key).to_pem();
    let invitation = Invitation::from_pem(&text.replace('\n', "\r\n")).unwrap();
    assert_eq!(invitation.get_root_public_key(), root_key.get_public_key());
    assert_eq!(invitation.to_pem(), text);

    let peer_key = PeerKey::generate();
    let parsed_key = PeerKey::from_pem(&peer_key.to_pem()).unwrap();
    assert_eq!(Credentials::new(&invitation, &parsed_key).get_peer_id(), peer_key.get_peer_id());
}

#[test]
fn seed_determines_the_public_key_and_the_peer_id() {
    // The first test vector of RFC 8032, section 7.1.
    let parse_hex = |text| *blake3::Hash::from_hex(text).unwrap().as_bytes();
    let seed = parse_hex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    let public_key = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    let root_key = RootKey::from_seed(seed);
    assert_eq!(root_key.get_public_key().to_string(), public_key);
    let peer_id = PeerKey::from_pem(&root_key.to_pem()).unwrap().get_peer_id();
    assert_eq!(peer_id.0, blake3::hash(&parse_hex(public_key)).as_bytes()[..16]);
}

#[test]
fn signature_verifies_only_for_its_message_key_and_domain() {
    let root_key = RootKey::from_seed([7; 32]);
    let (public_key, signature) = (root_key.get_public_key(), root_key.sign_message(b"message"));
    assert!(public_key.verify_signature(b"message", &signature));
    assert!(!public_key.verify_signature(b"other", &signature));
    assert!(!public_key.verify_signature(b"message", &signature[1..]));
    assert!(!RootKey::generate().get_public_key().verify_signature(b"message", &signature));
    let key_pair = ring::signature::Ed25519KeyPair::from_seed_unchecked(&[7; 32]).unwrap();
    assert!(!public_key.verify_signature(b"message", key_pair.sign(b"message").as_ref()));
}

#[test]
fn invalid_pem_is_rejected_with_its_cause() {
    let text = INVITATION.to_pem();
    for result in [
        PeerKey::from_pem("").err(),
        RootKey::from_pem(&text).err(),
        Invitation::from_pem(&PeerKey::generate().to_pem()).err(),
        Invitation::from_pem(&text[..text.len() - 60]).err(),
    ] {
        assert!(matches!(result, Some(IdentityError::UnexpectedBlocks { .. })), "{result:?}");
    }
    let short_key = pem::encode(&pem::Pem::new("PRIVATE KEY", [0; 32]));
    assert_eq!(PeerKey::from_pem(&short_key).err(), Some(IdentityError::InvalidKey));

    let foreign_blocks =
        pem::parse_many(Invitation::create(&RootKey::generate()).to_pem()).unwrap();
    for (index, foreign_block) in foreign_blocks.into_iter().enumerate() {
        let mut blocks = pem::parse_many(&text).unwrap();
        blocks[index] = foreign_block;
        let result = Invitation::from_pem(&pem::encode_many(&blocks));
        assert!(matches!(result, Err(IdentityError::InvalidChain(_))), "{result:?}");
    }
}

#[test]
fn debug_output_has_no_secret() {
    let (root_key, peer_key) = (RootKey::generate(), PeerKey::generate());
    assert_eq!(format!("{root_key:?} {peer_key:?}"), "RootKey(<secret>) PeerKey(<secret>)");
    let invitation = Invitation::create(&root_key);
    assert_eq!(
        format!("{invitation:?} {:?}", Credentials::new(&invitation, &peer_key)),
        format!(
            "Invitation({:?}, ..) Credentials({:?}, ..)",
            root_key.get_public_key(),
            peer_key.get_peer_id()
        )
    );
}

async fn start_peer(invitation: &Invitation, wire_versions: RangeInclusive<u32>) -> TestPeer {
    let credentials =
        Credentials::with_wire_versions(invitation, &PeerKey::generate(), wire_versions);
    TestPeer::bind(get_loopback_address(), credentials, create_options(LONG_TIMEOUT)).await
}

#[tokio::test]
async fn different_invitations_of_one_root_admit_to_one_network() {
    let server =
        start_peer(&Invitation::create(&RootKey::from_seed([1; 32])), CURRENT_VERSIONS).await;
    TestPeer::start().await.assert_echo(server.destination).await;
}

#[tokio::test]
async fn other_networks_and_wire_versions_are_incompatible() {
    let client = TestPeer::start().await;
    let version_text = format!("wire versions [98, 99], and this peer speaks [{MIN_WIRE_VERSION}");
    for (invitation, wire_versions, expected) in [
        (
            Invitation::create(&RootKey::generate()),
            CURRENT_VERSIONS,
            "not from this network's root key",
        ),
        (INVITATION.clone(), 98..=99, &version_text),
        (INVITATION.clone(), 98..=99, "upgrade this peer to the newer release"),
        (INVITATION.clone(), 3..=5, "upgrade that peer to the newer release"),
    ] {
        let server = start_peer(&invitation, wire_versions).await;
        let result = client.send_request(server.destination, "echo").await;
        assert_error(result, CallError::Incompatible, expected);
        assert_eq!(server.get_request_count(), 0);
    }
}

#[tokio::test]
async fn both_ends_negotiate_their_highest_common_wire_version() {
    for (client_versions, server_versions, expected) in
        [(3..=3, 3..=5, 3), (3..=6, 4..=5, 5), (5..=7, 3..=6, 6)]
    {
        let client = start_peer(&INVITATION, client_versions).await;
        let server = start_peer(&INVITATION, server_versions).await;
        assert_eq!(client.get_counters().lowest_negotiated_wire_version, None);
        client.assert_echo(server.destination).await;
        for peer in [client, server] {
            assert_eq!(peer.get_counters().lowest_negotiated_wire_version, Some(expected));
        }
    }
}

#[tokio::test]
async fn server_verifies_the_certificate_of_a_client_that_accepts_it() {
    let server = TestPeer::start().await;
    let foreign_invitation = Invitation::create(&RootKey::generate());
    for (invitation, wire_versions) in
        [(&foreign_invitation, CURRENT_VERSIONS), (&INVITATION, 98..=99)]
    {
        let other =
            Credentials::with_wire_versions(invitation, &PeerKey::generate(), wire_versions);
        let mut credentials = create_credentials();
        Arc::make_mut(&mut credentials.client_config).client_auth_cert_resolver =
            other.client_config.client_auth_cert_resolver.clone();
        let options = create_options(LONG_TIMEOUT);
        let client = TestPeer::bind(get_loopback_address(), credentials, options).await;
        assert!(client.send_request(server.destination, "echo").await.is_err());
        assert_eq!(server.get_request_count(), 0);
    }
}

#[tokio::test]
async fn request_is_not_sent_to_another_peer_at_the_address() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let destination = Destination { peer: Some(PeerId([9; 16])), ..server.destination };
    let result = client.send_request(destination, "echo").await;
    assert_error(result, CallError::Absent, &server.destination.peer.unwrap().to_string());
    client.assert_echo(Destination { peer: None, ..destination }).await;
    assert_eq!(server.get_request_count(), 1);
}

#[tokio::test]
async fn public_keys_from_the_connections_of_a_third_peer_give_two_peers_one_secret() {
    let [first, second, proxy] =
        [TestPeer::start().await, TestPeer::start().await, TestPeer::start().await];
    let [first_id, second_id] = [&first, &second].map(|peer| peer.destination.peer.unwrap());
    assert_eq!(proxy.find_public_key(first_id), None);
    first.assert_echo(proxy.destination).await;
    proxy.assert_echo(second.destination).await;
    let [first_key, second_key] =
        [first_id, second_id].map(|id| proxy.find_public_key(id).unwrap());
    let secret = first.derive_pair_key(second_id, &second_key).unwrap();
    assert_eq!(second.derive_pair_key(first_id, &first_key), Some(secret));
    assert_ne!(proxy.derive_pair_key(first_id, &first_key), Some(secret));
}
