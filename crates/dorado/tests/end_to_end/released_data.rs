//! Directories that a release has written, which every later release must open whole.
//!
//! `tests/fixtures/generate.py` wrote the archives. If a test here fails, migrate the data: never
//! change an archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    process::Command,
};

use bytes::Bytes;
use dorado_client::{Client, PeerFile, Precondition, ScanParameters, SignedDescriptor};
use dorado_core::packing;
use dorado_net::{AccessCredential, LoginRecord, PeerKey, RootKey, StationLogin, StationLogins};
use dorado_transport::Invitation;

use crate::harness::*;

fn unpack_fixture(release: &str, archive_name: &str) -> Sandbox {
    let sandbox = Sandbox::with_fixture_ports();
    extract_archive(&sandbox, release, archive_name);
    sandbox
}

fn extract_archive(sandbox: &Sandbox, release: &str, archive_name: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release);
    let mut command = Command::new("tar");
    command.args(["--no-same-owner", "-xf"]).arg(directory.join(archive_name));
    assert!(command.current_dir(sandbox.get_path("")).status().unwrap().success());
}

/// Starts an unpacked cluster. Unpacking has moved its directories to other files.
async fn start_fixture(sandbox: Sandbox) -> Cluster {
    let directories = (0..20).map(|index| format!("cluster/peer-{index}"));
    for directory in directories {
        if sandbox.get_path(&directory).exists() {
            sandbox
                .run_dorado(&format!("confirm-move --data-dir {directory}"))
                .await
                .assert_success();
        }
    }
    Cluster::restart(sandbox).await
}

fn read_text(sandbox: &Sandbox, name: &str) -> String {
    fs::read_to_string(sandbox.get_path(name)).unwrap()
}

/// Returns the records that the generator left, which repeat their key and length.
fn read_expected_records(sandbox: &Sandbox) -> Records {
    let lengths: BTreeMap<String, usize> =
        serde_json::from_str(&read_text(sandbox, "value-lengths.json")).unwrap();
    let build_record = |(key, length): (String, usize)| {
        let value = format!("{key} {length};").bytes().cycle().take(length).collect();
        (key, value)
    };
    lengths.into_iter().map(build_record).collect()
}

#[tokio::test]
async fn released_cluster_returns_every_value_and_keeps_its_credentials() {
    check_released_cluster("a979d28").await;
}

#[tokio::test]
async fn cluster_of_3119c58_returns_every_value_and_keeps_its_credentials() {
    check_released_cluster("3119c58").await;
}

#[tokio::test]
async fn cluster_of_c30ed86_returns_every_value_and_keeps_its_credentials() {
    check_released_cluster("c30ed86").await;
}

#[tokio::test]
async fn moved_cluster_of_a979d28_returns_every_value() {
    let sandbox = unpack_fixture("a979d28", "cluster.tar.xz");
    let expected = read_expected_records(&sandbox);
    for index in 0..14 {
        let command = format!("confirm-move --data-dir cluster/peer-{index}");
        sandbox.run_dorado(&command).await.assert_success();
    }
    let cluster = Cluster::restart(sandbox).await;
    assert_contents(&cluster.create_client(0), &expected).await;
}

/// Checks that each key has the version that `release` returned, and that a write can name it.
async fn check_released_versions(cluster: &Cluster, release: &str, expected: &Records) {
    extract_archive(cluster, release, "versions.tar.xz");
    let versions: BTreeMap<String, String> =
        serde_json::from_str(&read_text(cluster, "versions.json")).unwrap();
    let client = cluster.create_client(0);
    let records = scan_completely(&client, &ScanParameters::default()).await;
    let scanned_versions = records.into_iter().map(|record| (record.key, record.version));
    assert_eq!(BTreeMap::from_iter(scanned_versions), versions);
    for key in ["flushed/overwritten", "unflushed/overwritten"] {
        let precondition = Precondition::HasVersion(versions[key].clone());
        let put_value = async || client.put_if(key, expected[key].clone(), &precondition).await;
        assert!(put_value().await.unwrap().version > versions[key], "{key}");
        assert!(put_value().await.unwrap_err().is_precondition_failure(), "{key}");
    }
}

async fn check_released_cluster(release: &str) {
    let sandbox = unpack_fixture(release, "cluster.tar.xz");
    let mut expected = read_expected_records(&sandbox);
    assert_eq!(expected.len(), 1194);
    let cluster = start_fixture(sandbox).await;
    let client = cluster.create_client(0);
    assert_contents(&client, &expected).await;
    check_released_versions(&cluster, release, &expected).await;
    for key in ["flushed/deleted", "unflushed/deleted", "small/0000"] {
        assert!(client.get(key).await.unwrap().is_none(), "{key}");
    }
    let mut range_starts = BTreeSet::new();
    for key in expected.keys().step_by(50) {
        range_starts.insert(client.locate(key).await.unwrap().start);
    }
    assert!(range_starts.len() >= 3, "{range_starts:?}");

    let create_client =
        |token_name| Client::new(cluster.get_peer(0).api, read_text(&cluster, token_name).trim());
    let error = create_client("revoked-token").get("small/0001").await.unwrap_err();
    assert!(error.to_string().contains("revoked"), "{error}");
    let value = Bytes::from("written after the upgrade");
    create_client("station-token").put("8812/new", value.clone()).await.unwrap();
    expected.insert("8812/new".into(), value);

    // Without the first 4 fragments, every value is decoded with all the parity fragments.
    cluster.wait_until_settled(&Vec::from_iter(0..14)).await;
    let holders = cluster.find_holders("flushed/100000").await;
    cluster.kill_peers(holders[..4].to_vec()).await;
    assert_contents(&cluster.create_client(holders[4]), &expected).await;
}

#[tokio::test]
async fn released_declaration_of_a_loss_stays_in_effect() {
    check_released_declaration("a979d28").await;
}

#[tokio::test]
async fn declaration_of_a_loss_by_3119c58_stays_in_effect() {
    check_released_declaration("3119c58").await;
}

#[tokio::test]
async fn exports_of_3119c58_restore_every_reading() {
    check_released_exports("3119c58").await;
}

#[tokio::test]
async fn exports_of_c30ed86_restore_every_reading() {
    check_released_exports("c30ed86").await;
}

async fn check_released_exports(release: &str) {
    let fixture = unpack_fixture(release, "exports.tar.xz");
    let readings: BTreeMap<String, String> =
        serde_json::from_str(&read_text(&fixture, "readings.json")).unwrap();
    let expected: Records = readings.into_iter().map(|(key, value)| (key, value.into())).collect();
    assert_eq!(expected.len(), 48);
    let cluster = start_fixture(fixture).await;
    let client = cluster.create_client(0);
    for extension in ["csv", "jsonl", "parquet"] {
        cluster
            .run_dorado("delete-range --since 2026-01-01T00:00:00Z --yes")
            .await
            .assert_success();
        assert_contents(&client, &Records::new()).await;
        cluster.run_dorado(&format!("import export.{extension}")).await.assert_success();
        assert_contents(&client, &expected).await;
    }
}

async fn check_released_declaration(release: &str) {
    let sandbox = unpack_fixture(release, "declared-loss.tar.xz");
    let expected = read_expected_records(&sandbox);
    let cluster = start_fixture(sandbox).await;
    let client = cluster.create_client(0);
    assert_gets_return(&client, &expected).await;
    let error = client.with_timeout(REFUSAL_TIMEOUT).get("lost").await.unwrap_err();
    assert!(error.to_string().contains("lost"), "{error}");
}

#[tokio::test]
async fn json_files_are_written_as_the_release_wrote_them() {
    /// Leaves out the lines with a path or a process id.
    fn list_stable_lines(contents: &[u8]) -> Vec<&str> {
        let lines = str::from_utf8(contents).unwrap().split('\n');
        lines.filter(|line| !line.contains('/') && !line.contains("\"pid\"")).collect()
    }

    let sandbox = unpack_fixture("a979d28", "cluster.tar.xz");
    let mut released = read_files(&sandbox.get_path("cluster"));
    released.insert("peer-0/peer.json".into(), read_text(&sandbox, "peer.json").into());
    let cluster = start_fixture(sandbox).await;
    // A repeated revocation writes its ledger entry again.
    let revoked = AccessCredential::from_token(&read_text(&cluster, "revoked-token")).unwrap();
    cluster.run_dorado(&format!("revoke credential {}", revoked.get_id())).await.assert_success();
    let read_current = |name: &str| fs::read(cluster.get_path("cluster").join(name)).unwrap();
    let ledger_name = format!("network/ledger/credential-{}.json", revoked.get_id());
    for name in ["state.json", "cluster.json", "join-addresses", "peer-0/peer.json", &ledger_name] {
        let (current, released) = (read_current(name), &released[Path::new(name)]);
        assert_eq!(list_stable_lines(&current), list_stable_lines(released), "{name}");
    }

    cluster.run_dorado("cluster add --peers 1").await.assert_success();
    let format = fs::read(cluster.get_peer(14).data_dir.join("format.json")).unwrap();
    // A release refuses version 2 before it opens the store.
    let expected = String::from_utf8_lossy(&released[Path::new("peer-0/format.json")])
        .replace(r#""format_version": 1"#, r#""format_version": 2"#);
    assert_eq!(String::from_utf8_lossy(&format), expected, "a new directory");
    assert_eq!(format, read_current("peer-0/format.json"), "a migrated directory");
}

#[tokio::test]
async fn keys_codes_and_signatures_keep_their_encodings() {
    let sandbox = unpack_fixture("a979d28", "cluster.tar.xz");
    let read_text = |name: &str| read_text(&sandbox, name);
    let root_key = RootKey::from_pem(&read_text("cluster/network/root.key")).unwrap();
    assert_eq!(root_key.to_pem(), read_text("cluster/network/root.key"));
    let peer_key = PeerKey::from_pem(&read_text("cluster/peer-0/peer.key")).unwrap();
    assert_eq!(peer_key.to_pem(), read_text("cluster/peer-0/peer.key"));
    let peer_id = peer_key.get_peer_id();
    assert_eq!(peer_id.to_string(), PeerFile::read(&sandbox.get_path("")).unwrap().peer_id);

    let invitation = Invitation::from_pem(&read_text("cluster/network/invitation.pem")).unwrap();
    assert_eq!(invitation.to_pem(), read_text("cluster/network/invitation.pem"));
    let (invitation, join_names) = Invitation::from_code(&read_text("invitation-code")).unwrap();
    assert_eq!(invitation.to_code(&join_names), read_text("invitation-code").trim());
    assert_eq!(invitation.get_root_public_key(), root_key.get_public_key());

    for name in ["cluster/network/api-token", "station-token", "revoked-token"] {
        let credential = AccessCredential::from_token(&read_text(name)).unwrap();
        assert_eq!(credential.to_token(), read_text(name).trim());
        let proof = credential.create_proof(peer_id);
        assert_eq!(proof.verify(&root_key.get_public_key(), peer_id), Ok(credential.get_scope()));
    }

    let password = read_text("station-password");
    let login = StationLogin::Password { station: "8812", password: password.trim() };
    let logins = StationLogins::new(sandbox.get_path("cluster/network/logins"));
    let credential = AccessCredential::from_token(&read_text("station-token")).unwrap();
    let record = fs::read_to_string(logins.get_record_path(login)).unwrap();
    assert_eq!(LoginRecord::new(login, credential).to_text(), record);

    let text = read_text("cluster/network/first-descriptor.json");
    let signed: SignedDescriptor = serde_json::from_str(&text).unwrap();
    assert_eq!(serde_json::to_string_pretty(&signed).unwrap() + "\n", text);
    assert_eq!(root_key.sign_message(&signed.descriptor), signed.signature);
    let descriptor =
        dorado_core::descriptor_versions::decode_signed_descriptor(&signed.descriptor).unwrap();
    assert!(descriptor.is_generation_start() && descriptor.find_slot(peer_id).is_some());
    // Later releases only append fields.
    assert!(packing::encode(&descriptor).starts_with(&signed.descriptor));
}
