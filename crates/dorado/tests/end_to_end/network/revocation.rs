//! `dorado revoke`.

use dorado_net::AccessCredential;
use rustix::process::Signal;

use super::*;

const REVOKED_MESSAGE: &str = "this peer or its invitation is revoked";

async fn wait_for_revocation_count(client: &Client, expected_count: u64) {
    wait_until(&format!("a peer knows {expected_count} revocations"), async || {
        let status = client.get_status().await?;
        ensure!(status.revocation_count == expected_count, "{status:?}");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn revoked_holder_is_disconnected_and_replaced() {
    let cluster = Cluster::start(16, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let mut records = generate_records("a", 5, 1000);
    cluster.write_all_fragments(0, &records).await;
    let revoked_index = cluster.find_holders("a/00000").await[0];
    let others: Vec<_> = (0..16).filter(|index| *index != revoked_index).collect();
    let revoked = cluster.get_peer(revoked_index);
    let arguments =
        format!("revoke peer {} --data-dir cluster/peer-{}", revoked.peer_id, others[0]);
    cluster.run_dorado(&arguments).await.assert_success();

    let client = cluster.create_client(others[1]);
    wait_until("the revoked holder is replaced", async || {
        let holder_ids = cluster.wait_for_all_fragments(others[1], "a/00000").await;
        if holder_ids.contains(&revoked.peer_id) { Err(holder_ids) } else { Ok(()) }
    })
    .await;
    for &index in &others {
        wait_for_revocation_count(&cluster.create_client(index), 1).await;
    }
    wait_for_peer_count(&client, 15).await;
    let revoked_client = cluster.create_client(revoked_index).with_timeout(REFUSAL_TIMEOUT);
    assert_refused(revoked_client.put("a/revoked", "value").await, 503, "write refused");
    assert_refused(revoked_client.get("a/00000").await, 503, "read failed");
    wait_until("the revoked peer logs the cause", async || {
        let log = fs::read_to_string(
            cluster.get_path(&format!("cluster/logs/peer-{revoked_index}.log")),
        )?;
        ensure!(log.contains(REVOKED_MESSAGE), "{log}");
        Ok(())
    })
    .await;
    assert_serves(&client, &mut records).await;
}

#[tokio::test]
async fn revoked_credential_is_refused_by_peers_that_were_offline_and_after_a_restart() {
    let mut cluster = Cluster::start(15, "").await;
    let token = create_secret(&cluster, "credential --station 8812 --name roof").await;
    let id = AccessCredential::from_token(&token).unwrap().get_id();
    let clients: Vec<_> = (0..15)
        .map(|index| Client::new(cluster.get_api_address(index), &token).with_timeout(WAIT_TIMEOUT))
        .collect();
    let mut records = generate_records("8812", 3, 100);
    write_records(&clients[0], &records).await;

    cluster.kill_peers([14]).await;
    cluster.run_dorado(&format!("revoke credential {id}")).await.assert_success();
    cluster.restart_peers([14]).await;
    let message = format!("credential {id} is revoked");
    for (index, client) in clients.iter().enumerate() {
        wait_for_revocation_count(&cluster.create_client(index), 1).await;
        assert_refused(client.put("8812/revoked", "value").await, 401, &message);
        assert_refused(client.get("8812/00000").await, 401, &message);
    }
    assert_serves(&cluster.create_client(0), &mut records).await;
    let listing = cluster.run_dorado("network list").await.assert_success();
    let line = listing.lines().find(|line| line.contains(&id.to_string())).unwrap();
    assert!(line.contains(r#""role":"station 8812","name":"roof""#), "{line}");
    assert_eq!(listing.matches(r#""revoked":true"#).count(), 1, "{listing}");

    // With no other peer running, only its own disk can tell it.
    cluster.run_dorado("cluster down").await.assert_success();
    let arguments = cluster.get_peer(3).command[1..].join(" ");
    let mut process = cluster.spawn_dorado(&arguments);
    process.wait_for_text("serving the HTTP API").await;
    let client = Client::new(cluster.get_api_address(3), &token);
    assert_refused(client.get_status().await, 401, &message);
}

#[tokio::test]
async fn revoked_invitation_admits_no_peer_and_a_new_one_readmits() {
    let sandbox = Sandbox::new();
    let (_first_process, client) = sandbox.start_node(0, "").await;
    let code = create_secret(&sandbox, "invite --data-dir peer-0").await;
    let other_code = create_secret(&sandbox, "invite --data-dir peer-0").await;
    let (mut process, old_client) = sandbox.start_node(1, &format!("--invite {code}")).await;
    let (_other_process, other_client) =
        sandbox.start_node(2, &format!("--invite {other_code}")).await;
    let peer_id = old_client.get_status().await.unwrap().peer_id;
    wait_for_known_peers(&client, 3).await;

    let id = Invitation::from_code(&code).unwrap().0.get_id();
    let own_pem = fs::read_to_string(sandbox.get_path("network/invitation.pem")).unwrap();
    let own_id = Invitation::from_pem(&own_pem).unwrap().get_id();
    sandbox.run_dorado("network create --network other").await.assert_success();
    for (arguments, exit_code, message) in [
        (format!("invitation {own_id}"), 1, "is invitation.pem of this network directory"),
        (format!("credential {id}"), 1, "check the kind and the id"),
        (format!("peer {id}"), 2, "32 hexadecimal digits"),
        (format!("invitation {id} --force --network other"), 1, "this network's root key"),
    ] {
        let output = sandbox.run_dorado(&format!("revoke {arguments} --data-dir peer-0")).await;
        output.assert_exit(exit_code, message);
    }
    assert_eq!(client.get_status().await.unwrap().revocation_count, 0);

    sandbox.run_dorado(&format!("revoke invitation {id} --data-dir peer-0")).await.assert_success();
    process.wait_for_text(REVOKED_MESSAGE).await;
    wait_for_revocation_count(&other_client, 1).await;
    let (mut new_process, new_client) = sandbox.start_node(3, &format!("--invite {code}")).await;
    new_process.wait_for_text(REVOKED_MESSAGE).await;
    assert!(!new_client.get_status().await.unwrap().joined);
    wait_for_known_peers(&client, 2).await;

    process.stop_with_signal(Signal::TERM).await.assert_success();
    let (_process, old_client) = sandbox.start_node(1, &format!("--invite {other_code}")).await;
    wait_for_known_peers(&client, 3).await;
    assert_eq!(old_client.get_status().await.unwrap().peer_id, peer_id);
}

#[tokio::test]
async fn concurrent_revocations_keep_twelve_holders() {
    let cluster = Cluster::start(14, "").await;
    let mut records = generate_records("a", 5, 1000);
    cluster.write_all_fragments(0, &records).await;
    let revoke_holder = async |index: usize| {
        let peer_id = cluster.get_peer(7 + index).peer_id;
        let arguments = format!("revoke peer {peer_id} --data-dir cluster/peer-{index}");
        cluster.run_dorado(&arguments).await
    };
    futures::future::join_all((0..7).map(revoke_holder)).await;
    let listing = cluster.run_dorado("network list").await.assert_success();
    assert_eq!(listing.matches(r#""revoked":true"#).count(), 2, "{listing}");
    assert_serves(&cluster.create_client(0), &mut records).await;
}

#[tokio::test]
async fn revocation_through_a_revoked_peer_fails() {
    let sandbox = Sandbox::new();
    let (_first_process, client) = sandbox.start_node(0, "").await;
    let code = create_secret(&sandbox, "invite --data-dir peer-0").await;
    let (_process, revoked_client) = sandbox.start_node(1, &format!("--invite {code}")).await;
    let (mut other_process, _) = sandbox.start_node(2, &format!("--invite {code}")).await;
    wait_for_known_peers(&revoked_client, 3).await;
    let id = Invitation::from_code(&code).unwrap().0.get_id();
    sandbox.run_dorado(&format!("revoke invitation {id} --data-dir peer-0")).await.assert_success();
    other_process.wait_for_text(REVOKED_MESSAGE).await;

    let token = create_secret(&sandbox, "credential --station 8812").await;
    let id = AccessCredential::from_token(&token).unwrap().get_id();
    let output = sandbox.run_dorado(&format!("revoke credential {id} --data-dir peer-2")).await;
    output.assert_exit(1, "cannot spread the revocation");
    let listing = sandbox.run_dorado("network list").await.assert_success();
    assert_eq!(listing.matches(r#""revoked":true"#).count(), 1, "{listing}");
    sandbox.run_dorado(&format!("revoke credential {id} --data-dir peer-0")).await.assert_success();
    wait_for_revocation_count(&client, 2).await;
}

/// The peer has as many revocations as the ledger, but not the same ones.
#[tokio::test]
async fn selected_peer_gets_the_revocations_of_the_ledger_before_a_check() {
    let sandbox = Sandbox::new();
    let (_process, client) = sandbox.start_node(0, "").await;
    let [known_id, missing_id, new_id] = ["a", "b", "c"].map(|digit| digit.repeat(32));
    sandbox.run_dorado(&format!("revoke peer {known_id} --data-dir peer-0")).await.assert_success();
    let get_path = |id: &str| sandbox.get_path(&format!("network/ledger/peer-{id}.json"));
    let entry = fs::read_to_string(get_path(&known_id)).unwrap();
    fs::write(get_path(&missing_id), entry.replace(&known_id, &missing_id)).unwrap();
    fs::remove_file(get_path(&known_id)).unwrap();
    sandbox.run_dorado(&format!("revoke peer {new_id} --data-dir peer-0")).await.assert_success();
    assert_eq!(client.get_status().await.unwrap().revocation_count, 3);
}

#[tokio::test]
async fn replaced_api_token_stays_listed_until_it_is_revoked() {
    // Release c30ed86 created a directory without a ledger.
    for has_ledger in [true, false] {
        let sandbox = Sandbox::new();
        sandbox.run_dorado("network create").await.assert_success();
        let token_path = sandbox.get_path("network/api-token");
        let old_token = fs::read_to_string(&token_path).unwrap().trim().to_owned();
        let id = AccessCredential::from_token(&old_token).unwrap().get_id().to_string();
        match has_ledger {
            // As the shell does for `dorado credential --operator > api-token`.
            true => fs::write(&token_path, "").unwrap(),
            false => fs::remove_dir_all(sandbox.get_path("network/ledger")).unwrap(),
        }
        fs::write(&token_path, create_secret(&sandbox, "credential --operator").await).unwrap();
        let (_process, client) = sandbox.start_node(0, "").await;
        let old_client = Client::new(sandbox.get_api_address(0), &old_token);
        old_client.get_status().await.unwrap();

        let listing = sandbox.run_dorado("network list").await.assert_success();
        let line = listing.lines().find(|line| line.contains(&id));
        assert!(line.is_some_and(|line| line.contains(r#""name":"api-token""#)), "{listing}");
        let arguments = format!("revoke credential {id} --data-dir peer-0");
        sandbox.run_dorado(&arguments).await.assert_success();
        assert_refused(old_client.get_status().await, 401, &id);
        client.get_status().await.unwrap();
    }
}
