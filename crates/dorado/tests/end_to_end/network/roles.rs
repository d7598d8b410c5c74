//! What each credential may do at a coordinator and at the holders, and who may connect at all.

use dorado_client::BatchWrite;
use dorado_net::{AccessCredential, LoginError, RootKey, Scope, StationLogin, StationLogins};
use dorado_node::messages::AuthorityClaim;

use super::{raw_peer::*, *};

#[tokio::test]
async fn credentials_write_only_within_their_scope() {
    let cluster = Cluster::start(14, "").await;
    let mut records = generate_records("other", 3, 100);
    write_records(&cluster.create_client(0), &records).await;
    let connect =
        |token: &str| Client::new(cluster.get_api_address(1), token).with_timeout(WAIT_TIMEOUT);
    let station_token = create_secret(&cluster, "credential --station 8812").await;
    let reader_token = create_secret(&cluster, "credential --reader").await;
    let (station, reader) = (connect(&station_token), connect(&reader_token));

    let own_records = generate_records("8812", 20, 100);
    write_records(&station, &own_records).await;
    records.extend(own_records);
    station.delete(&records.pop_first().unwrap().0).await.unwrap();
    let scope_message = "writes only keys that start with \"8812/\"";
    for (client, key, message) in [
        (&station, "other/00000", scope_message),
        (&station, "88123/00000", scope_message),
        (&reader, "8812/00001", "credential is read-only"),
    ] {
        assert_refused(client.put(key, "value").await, 403, message);
        assert_refused(client.delete(key).await, 403, message);
        let writes = ["8812/00002", key].map(|key| BatchWrite { key: key.into(), value: None });
        assert_refused(client.write_batch(&writes).await, 403, message);
        assert_refused(client.start_leave().await, 403, "or an operator credential");
        assert_refused(client.clear_unavailable_key(key).await, 403, "or an operator credential");
    }
    let foreign = RootKey::generate().issue_credential(Scope::Operator);
    assert_refused(connect(&foreign.to_token()).get_status().await, 401, "this network's root key");
    assert_refused(connect(&reader_token[..100]).get_status().await, 401, "truncated");

    let mut coordinator = UncheckedCoordinator::start(&cluster).await;
    let [station_credential, reader_credential] =
        [station_token, reader_token].map(|token| AccessCredential::from_token(&token).unwrap());
    let (own_id, other_id) = (coordinator.peer_id, Default::default());
    for slot_index in 0..14 {
        let claim_id = || AuthorityClaim::Id(station_credential.get_id());
        let own_delete = ("8812/00003", true);
        // The holders have this credential's proof, but from another coordinator.
        assert_eq!(coordinator.store_key(slot_index, claim_id, own_delete).await, Ok(false));
        for (credential, peer_id, write, message) in [
            (&station_credential, other_id, own_delete, "has not authorized peer"),
            (&station_credential, own_id, ("other/00000", false), scope_message),
            (&station_credential, own_id, ("other/00000", true), scope_message),
            (&reader_credential, own_id, ("8812/00003", false), "credential is read-only"),
            (&foreign, own_id, own_delete, "this network's root key"),
        ] {
            let claim = || AuthorityClaim::Proof(Box::new(credential.create_proof(peer_id)));
            let reason = coordinator.store_key(slot_index, claim, write).await.unwrap_err();
            assert!(reason.contains(message), "{reason}");
        }
        assert_eq!(coordinator.store_key(slot_index, claim_id, own_delete).await, Ok(true));
        let result = coordinator.store_key(slot_index, claim_id, ("other/00000", false)).await;
        assert!(result.unwrap_err().contains(scope_message));
        coordinator.is_merge = true;
        let result = coordinator.store_key(slot_index, claim_id, ("8812/00003", false)).await;
        assert!(result.unwrap_err().contains("only an operator credential may merge"));
        coordinator.is_merge = false;
    }
    assert_serves(&cluster.create_client(2), &mut records).await;
    assert_contents(&reader, &records).await;
    assert_contents(&station, &records).await;
}

#[tokio::test]
async fn holder_refuses_a_client_without_this_networks_invitation() {
    let cluster = Cluster::start(14, "").await;
    let foreign_pem = Invitation::create(&RootKey::generate()).to_pem();
    for (pem, alert, log_message) in [
        (None, "CertificateRequired", "it sent no certificate, so it has no invitation"),
        (Some(&*foreign_pem), "CertificateUnknown", "not from this network's root key"),
    ] {
        let error = read_handshake_error(cluster.get_listen_address(0), pem);
        assert!(error.contains(alert), "{error}");
        wait_until("the peer logs the cause", async || {
            let log = fs::read_to_string(cluster.get_path("cluster/logs/peer-0.log"))?;
            ensure!(log.contains(log_message), "{log}");
            Ok(())
        })
        .await;
    }
    assert_serves(&cluster.create_client(0), &mut Records::new()).await;
}

#[tokio::test]
async fn login_gives_a_console_the_credential_of_its_station() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("network create").await.assert_success();
    let arguments = format!("invite --join {}", sandbox.get_listen_address(1));
    let code = create_secret(&sandbox, &arguments).await;
    let _peer = sandbox.start_node(0, &format!("--invite {code}")).await;
    for arguments in ["--station 8812 --output own", "--station 9 --output other"] {
        sandbox.run_dorado(&format!("credential {arguments}")).await.assert_success();
    }
    sandbox.run_dorado("credential --station a/b").await.assert_exit(2, "contains `/`");
    fs::write(sandbox.get_path("passkey"), "0123456789ABCDEF0123456789ABCDEF\r\n").unwrap();
    fs::write(sandbox.get_path("short"), "1234").unwrap();

    let add = "login add 8812 --data-dir peer-0";
    for (flags, message) in [
        ("", "pass it with --credential-file"),
        ("--credential-file other", "the credential is for Station(\"9\")"),
        ("--credential-file own --password-file short", "at least 8 characters"),
    ] {
        sandbox.run_dorado(&format!("{add} {flags}")).await.assert_exit(1, message);
    }
    let password = create_secret(&sandbox, &format!("{add} --credential-file own")).await;
    let passkey_flags = "--passkey-file passkey --credential-file";
    sandbox.run_dorado(&format!("{add} {passkey_flags} own")).await.assert_success();
    let arguments = format!("login add 9 --data-dir peer-0 {passkey_flags} other");
    sandbox.run_dorado(&arguments).await.assert_exit(1, "another station has this passkey");

    let logins = StationLogins::new(sandbox.get_path("peer-0/network/logins"));
    let console_logins = [
        StationLogin::Password { station: "8812", password: &password },
        StationLogin::Passkey("0123456789ABCDEF0123456789ABCDEF"),
    ];
    for login in console_logins {
        let token = logins.authenticate(login).await.unwrap().token;
        assert_eq!(token + "\n", fs::read_to_string(sandbox.get_path("own")).unwrap());
    }
    let listing = sandbox.run_dorado("login list --data-dir peer-0").await.assert_success();
    assert_eq!(listing.matches(r#""station":"8812""#).count(), 2, "{listing}");
    sandbox.run_dorado("login remove 8812 --data-dir peer-0").await.assert_success();
    for login in console_logins {
        assert!(matches!(logins.authenticate(login).await, Err(LoginError::Unknown)));
    }
}

#[tokio::test]
async fn volunteer_imports_with_the_credential_of_a_login() {
    let cluster = Cluster::start(14, "").await;
    let code = create_secret(&cluster, "invite --cluster cluster").await;
    let (_process, client) = cluster.start_node(20, &format!("--invite {code}")).await;
    wait_for_peer_count(&client, 15).await;
    create_secret(&cluster, "credential --station s1 --output own --cluster cluster").await;
    create_secret(&cluster, "login add s1 --credential-file own --data-dir peer-20").await;
    let import_table = async |table: &str, flags: &str| {
        fs::write(cluster.get_path("own.csv"), table).unwrap();
        let arguments = format!("import own.csv --data-dir peer-20 --timeout-ms 30000 {flags}");
        cluster.run_dorado(&arguments).await
    };

    let table = "time,UV\n2020-01-07T15:00:00Z,1\n";
    import_table(table, "--station s1").await.assert_success();
    import_table(table, "--station s2").await.assert_exit(1, "own API token is read-only");
    import_table("station,time,UV\ns1,2020-01-07T16:00:00Z,2\n", "").await.assert_success();
    assert_eq!(
        cluster.run_dorado("scan --format csv").await.assert_success(),
        "station,time,UV\ns1,2020-01-07T15:00:00.000Z,1\ns1,2020-01-07T16:00:00.000Z,2\n"
    );
}
