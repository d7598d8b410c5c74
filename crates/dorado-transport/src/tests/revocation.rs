//! Revocations, and the transport's enforcement of them.

use dorado_core::packing;
use rustls::{client::ResolvesClientCert, sign::SingleCertAndKey};

use super::*;

fn create_root_key() -> RootKey {
    RootKey::from_seed([1; 32])
}

fn create_set(ids: impl IntoIterator<Item = u128>) -> RevocationSet {
    let (root_key, set) = (create_root_key(), RevocationSet::default());
    for id in ids {
        set.insert(root_key.sign_revocation(Subject::Peer(PeerId(id.to_be_bytes()))));
    }
    set
}

async fn start_peer(credentials: &Credentials) -> TestPeer {
    TestPeer::bind(get_loopback_address(), credentials.clone(), create_options(LONG_TIMEOUT)).await
}

#[test]
fn revocation_is_valid_only_for_its_network_and_subject() {
    let root_key = create_root_key();
    let mut revocation = root_key.sign_revocation(Subject::Invitation(INVITATION.get_id()));
    assert_eq!(packing::encode(&revocation).len(), 73);
    assert!(revocation.is_signed_by(&root_key.get_public_key()));
    assert!(!revocation.is_signed_by(&RootKey::generate().get_public_key()));
    revocation.subject = Subject::Credential(INVITATION.get_id());
    assert!(!revocation.is_signed_by(&root_key.get_public_key()));
}

#[test]
fn sets_differ_only_in_the_buckets_of_their_differences() {
    let (set, other) = (create_set(0..1000), create_set((1..1000).rev().chain([7])));
    assert_ne!(set.get_digest(), other.get_digest());
    let differences = set.list_differences(&other.get_bucket_digests(), usize::MAX);
    assert!(differences.len() < 20, "{}", differences.len());
    assert_eq!(differences.into_iter().filter(|x| other.insert(x.clone())).count(), 1);
    assert_eq!(set.get_digest(), other.get_digest());
    assert!(set.list_differences(&other.get_bucket_digests(), usize::MAX).is_empty());
    let first_part = set.list_differences(&BucketDigests::new(), 100);
    assert!((100..120).contains(&first_part.len()), "{}", first_part.len());
}

#[tokio::test]
async fn revocation_closes_open_connections_and_refuses_new_ones_in_both_directions() {
    let invitation = Invitation::create(&create_root_key());
    for is_invitation_revoked in [false, true] {
        let credentials =
            [create_credentials(), Credentials::new(&invitation, &PeerKey::generate())];
        let (server, revoked) =
            (start_peer(&credentials[0]).await, start_peer(&credentials[1]).await);
        let bystander = TestPeer::start().await;
        let held_calls =
            [&revoked, &bystander].map(|peer| peer.send_request(server.destination, "hold"));
        wait_until("both requests are held", || server.get_request_count() == 2).await;

        let subject = match is_invitation_revoked {
            true => Subject::Invitation(invitation.get_id()),
            false => Subject::Peer(credentials[1].get_peer_id()),
        };
        credentials[0].get_revocations().insert(create_root_key().sign_revocation(subject));
        let [revoked_call, bystander_call] = held_calls;
        assert!(revoked_call.await.is_err());
        let result = server.send_request(revoked.destination, "echo").await;
        assert_error(result, CallError::Incompatible, "is revoked");
        // A reset may overtake the alert, so a single attempt need not show the cause.
        for attempt_count in 1.. {
            // A new transport has no dial backoff.
            let client = start_peer(&credentials[1]).await;
            let error = client.send_request(server.destination, "echo").await.unwrap_err();
            if error.to_string().contains("this peer or its invitation is revoked") {
                break;
            }
            assert!(attempt_count < 1000, "{error}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        server.release_requests();
        assert_eq!(bystander_call.await.unwrap(), "released");
        assert_eq!((server.get_request_count(), revoked.get_request_count()), (2, 0));
    }
}

#[tokio::test]
async fn certificate_of_another_invitation_in_the_chain_does_not_hide_a_revoked_one() {
    let get_key = |credentials: &Credentials| {
        let resolver = &credentials.client_config.client_auth_cert_resolver;
        resolver.resolve(&[], &[rustls::SignatureScheme::ED25519]).unwrap()
    };
    let (server_credentials, invitation) =
        (create_credentials(), Invitation::create(&create_root_key()));
    let revocation = create_root_key().sign_revocation(Subject::Invitation(invitation.get_id()));
    server_credentials.get_revocations().insert(revocation);
    let server = start_peer(&server_credentials).await;
    let valid_certificate = get_key(&server_credentials).cert[1].clone();
    for replaced_indexes in [1..1, 1..2, 2..2] {
        let mut credentials = Credentials::new(&invitation, &PeerKey::generate());
        let mut key = Arc::unwrap_or_clone(get_key(&credentials));
        key.cert.splice(replaced_indexes, [valid_certificate.clone()]);
        let resolver: Arc<dyn ResolvesClientCert> = Arc::new(SingleCertAndKey::from(key));
        Arc::make_mut(&mut credentials.client_config).client_auth_cert_resolver = resolver;
        let client = start_peer(&credentials).await;
        assert!(client.send_request(server.destination, "echo").await.is_err());
    }
    assert_eq!(server.get_request_count(), 0);
}

#[tokio::test]
async fn revoked_peer_backs_off_after_the_server_rejects_its_handshakes() {
    let credentials = [create_credentials(), create_credentials()];
    let subject = Subject::Peer(credentials[1].get_peer_id());
    credentials[0].get_revocations().insert(create_root_key().sign_revocation(subject));
    let (server, revoked) = (start_peer(&credentials[0]).await, start_peer(&credentials[1]).await);
    for _ in 0..2 {
        assert!(revoked.send_request(server.destination, "echo").await.is_err());
    }
    let _call = revoked.send_request(server.destination, "echo");
    let counters = revoked.get_counters();
    assert_eq!((counters.dial_count, counters.waiting_dial_count), (2, 1));
}
