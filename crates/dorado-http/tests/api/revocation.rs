//! A revocation ends the requests that its credential has in progress.

use dorado_client::SignedPolicy;
use dorado_core::retention::RetentionPolicy;
use dorado_http::ServerLimits;
use dorado_net::{AccessCredential, CredentialLimits, Scope, Subject};

use crate::{
    cluster::{Cluster, wait_until},
    raw_http::{Connection, send_request},
};

fn sign_revocation(cluster: &Cluster, credential: &AccessCredential) -> bytes::Bytes {
    dorado_core::packing::encode(
        &cluster.root_key.sign_revocation(Subject::Credential(credential.get_id())),
    )
}

#[tokio::test]
async fn revocation_closes_a_stalled_scan_before_it_returns_later_writes() {
    let cluster = Cluster::start().await;
    let operator = cluster.get_client(0);
    // The scan exceeds the socket buffers, so the server's writes block.
    for index in 0..20 {
        operator.put(&format!("{index}"), vec![0; 1 << 20]).await.unwrap();
    }
    let limits = ServerLimits { max_connection_count: 1, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let reader = cluster.root_key.issue_credential(Scope::Reader);
    let mut scan = Connection::open(&client).await;
    scan.send_head_with_token("GET /v1/scan?timeout_ms=60000", &reader.to_token(), &[]).await;
    assert_eq!(scan.read_status().await, 200);

    operator.install_revocation(&sign_revocation(&cluster, &reader)).await.unwrap();
    operator.put("later", "value").await.unwrap();
    wait_until("the scan's connection is closed", async || client.get_status().await.is_ok()).await;
    let response = String::from_utf8(scan.wait_until_closed().await).unwrap();
    assert!(!response.contains("later") && !response.contains("complete"));
}

#[tokio::test]
async fn stalled_body_neither_blocks_nor_outlives_its_revocation() {
    let cluster = Cluster::start().await;
    let limits = ServerLimits { max_buffered_bytes: 1000, ..Default::default() };
    let client = cluster.peers[0].serve_with_limits(limits).await;
    let station = cluster.root_key.issue_credential(Scope::Station("8812".into()));
    let mut stalled = Connection::open(&client).await;
    let headers = ["Content-Length: 1000", "Expect: 100-continue"];
    let request_line = "POST /v1/batch?timeout_ms=3600000";
    stalled.send_head_with_token(request_line, &station.to_token(), &headers).await;
    assert_eq!(stalled.read_response().await.status, 100);

    client.install_revocation(&sign_revocation(&cluster, &station)).await.unwrap();
    stalled.read_response().await.assert_error(401, "unauthorized", "revoked");
    client.put("key", vec![0; 1000]).await.unwrap();
}

#[tokio::test]
async fn write_that_its_revocation_ends_has_an_unknown_outcome() {
    let mut cluster = Cluster::start().await;
    cluster.peers.truncate(11);
    let client = cluster.get_client(0);
    let station = cluster.root_key.issue_credential(Scope::Station("8812".into()));
    let mut put = Connection::open(&client).await;
    let request_line = "PUT /v1/kv/8812/key?timeout_ms=3600000";
    put.send_head_with_token(request_line, &station.to_token(), &["Content-Length: 1"]).await;
    put.send_bytes("x").await;
    let has_fragment = async || client.get_status().await.unwrap().fragments_written > 0;
    wait_until("the write has started", has_fragment).await;

    let client = client.with_timeout(dorado_client::DEFAULT_TIMEOUT);
    let revocation = sign_revocation(&cluster, &station);
    wait_until("it is revoked", async || client.install_revocation(&revocation).await.is_ok())
        .await;
    put.read_response().await.assert_error(503, "unavailable", "revoked");
}

#[tokio::test]
async fn operator_credential_can_install_its_own_revocation() {
    let cluster = Cluster::start_uninitialized(2).await;
    let operator = cluster.root_key.issue_credential(Scope::Operator);
    let address = cluster.get_client(0).get_address();
    let client = dorado_client::Client::new(address, operator.to_token())
        .with_timeout(crate::cluster::LONG_TIMEOUT);
    client.install_revocation(&sign_revocation(&cluster, &operator)).await.unwrap();
    assert_eq!(client.get_status().await.unwrap_err().get_status(), Some(401));
}

/// The credential may expire before its request starts on a loaded machine, so that is repeated.
#[tokio::test]
async fn expiry_ends_a_request_in_progress() {
    let cluster = Cluster::start_uninitialized(1).await;
    for lifetime_s in [2, 8, 32] {
        let expiry_time_s = Some(dorado_client::Timestamp::now().as_second() as u64 + lifetime_s);
        let limits = CredentialLimits { expiry_time_s, rate: None };
        let token = cluster.root_key.issue_limited_credential(Scope::Reader, limits).to_token();
        let mut stalled = Connection::open(&cluster.get_client(0)).await;
        let headers = ["Content-Length: 1000", "Expect: 100-continue"];
        stalled.send_head_with_token("POST /v1/bases?timeout_ms=3600000", &token, &headers).await;
        if stalled.read_response().await.status == 100 {
            return stalled.read_response().await.assert_error(401, "unauthorized", "expired");
        }
    }
    panic!("no request started before its credential expired");
}

#[tokio::test]
async fn batch_of_a_suspended_station_is_forbidden() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let mut policy = RetentionPolicy { serial: 1, ..Default::default() };
    policy.station_limits.suspended_stations.insert("a".into());
    let policy = dorado_core::packing::encode(&cluster.root_key.sign_policy(policy)).into();
    let body = serde_json::to_string(&SignedPolicy { policy }).unwrap();
    let response = send_request(&client, "POST /v1/admin/retention?timeout_ms=60000", body).await;
    assert_eq!(response.status, 200);

    let token = cluster.root_key.issue_credential(Scope::Station("a".into())).to_token();
    let body = r#"{"key":"a/1","value":""}"#;
    let mut connection = Connection::open(&client).await;
    let length_header = format!("Content-Length: {}", body.len());
    connection.send_head_with_token("POST /v1/batch", &token, &[&length_header]).await;
    connection.send_bytes(body).await;
    connection.read_response().await.assert_error(403, "forbidden", "suspended");
}
