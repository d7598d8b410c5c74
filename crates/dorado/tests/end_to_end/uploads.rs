//! The upload listener of a real peer.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::Path,
};

use anyhow::ensure;
use dorado_client::{PeerFile, Timestamp};
use dorado_http::count_spooled_uploads;

use crate::{
    harness::*,
    restores::{back_up_peers, restore_peers},
};

pub fn send_upload(address: SocketAddr, query: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    let request = format!("GET /weatherstation/updateweatherstation.php?{query} HTTP/1.0\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

async fn wait_for_empty_spool(data_directory: &Path) {
    wait_until("the spool is empty", async || {
        ensure!(count_spooled_uploads(&data_directory.join("uploads.spool"))? == 0);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn login_lets_a_console_upload_and_its_password_is_written_nowhere() {
    let cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let address = PeerFile::read(&cluster.get_peer(0).data_dir).unwrap().uploads.unwrap();
    let password = cluster.run_dorado("login add 8812 --cluster cluster").await.assert_success();
    let password = password.trim();
    let query = format!("ID=8812&PASSWORD={password}&dateutc=2027-1-7+15:0:0&tempf=41.5");
    assert!(send_upload(address, &query).ends_with("\r\n\r\nsuccess\n"));
    let expected = "station,time,tempf[degF]\n8812,2027-01-07T15:00:00.000Z,41.5\n";
    assert_eq!(cluster.run_dorado("scan --format csv").await.assert_success(), expected);

    cluster.run_dorado("login remove 8812 --cluster cluster").await.assert_success();
    assert!(send_upload(address, &query).contains("\r\n\r\nINVALIDPASSWORDID"));
    cluster.kill_peers(0..14).await;
    for (path, contents) in read_files(&cluster.get_path("cluster")) {
        assert!(!String::from_utf8_lossy(&contents).contains(password), "{}", path.display());
    }
}

#[tokio::test]
async fn refused_uploads_are_stored_once_after_an_outage_and_a_restart() {
    let mut cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let password = cluster.run_dorado("login add 8812 --cluster cluster").await.assert_success();
    let data_directory = cluster.get_peer(0).data_dir;
    let send_refused_upload = |fields: &str| {
        let address = PeerFile::read(&data_directory).unwrap().uploads.unwrap();
        let response =
            send_upload(address, &format!("ID=8812&PASSWORD={}&{fields}", password.trim()));
        assert!(response.contains(" 503 "), "{response}");
    };
    cluster.kill_peers(9..14).await;
    // Two readings with one time, of which the first is repeated.
    for value in [1, 1, 2] {
        send_refused_upload(&format!("dateutc=2020-1-7+15:0:0&UV={value}"));
    }
    let arrival_time = Timestamp::now();
    send_refused_upload("dateutc=now&UV=3");
    let refusal_time = Timestamp::now();
    cluster.kill_peers([0]).await;
    cluster.restart_peers([0]).await;
    send_refused_upload("dateutc=now&UV=3");
    let is_retry_in_time = arrival_time.duration_until(Timestamp::now()).as_secs() < 30;
    let output = cluster.run_dorado("leave --data-dir cluster/peer-0 --stall-timeout 1s").await;
    output.assert_exit(1, "uploads are only in");
    let api = cluster.create_client(0).get_address().to_string();
    let flags = format!("--api {api} --token-file cluster/network/api-token --stall-timeout 1s");
    cluster.run_dorado(&format!("leave {flags}")).await.assert_exit(1, "uploads are only in");
    cluster.restart_peers(9..14).await;
    wait_for_empty_spool(&data_directory).await;

    let table = cluster.run_dorado("scan --format csv").await.assert_success();
    let rows: Vec<_> =
        table.lines().skip(1).map(|row| row.strip_prefix("8812,").unwrap()).collect();
    assert_eq!(rows[..2], ["2020-01-07T15:00:00.000Z,1", "2020-01-07T15:00:00.001Z,2"]);
    let time: Timestamp = rows[2].strip_suffix(",3").unwrap().parse().unwrap();
    assert!(
        (arrival_time.as_millisecond()..refusal_time.as_millisecond())
            .contains(&time.as_millisecond())
    );
    assert!(rows.len() == 3 || !is_retry_in_time, "{table}");
}

#[tokio::test]
async fn upload_that_a_full_network_refuses_is_stored_once_it_has_space() {
    let mut cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let password = cluster.run_dorado("login add 8812 --cluster cluster").await.assert_success();
    cluster.write_all_fragments(0, &generate_records("a", 150, 100_000)).await;
    cluster.kill_peers(11..14).await;
    cluster.restart_peers_with_flags(11..14, "--storage-limit 1MB").await;
    let data_directory = cluster.get_peer(0).data_dir;
    let address = PeerFile::read(&data_directory).unwrap().uploads.unwrap();
    let parameters = format!("ID=8812&PASSWORD={}&dateutc=2020-1-7+15:0:0&UV=1", password.trim());
    wait_until("the refusal names the full holders", async || {
        let response = send_upload(address, &parameters);
        assert!(response.contains(" 503 ") && response.contains("has spooled"), "{response}");
        if response.contains("full") { Ok(()) } else { Err(response) }
    })
    .await;

    cluster.kill_peers(11..14).await;
    cluster.restart_peers(11..14).await;
    wait_for_empty_spool(&data_directory).await;
    let table = cluster.run_dorado("scan --station 8812 --format csv").await.assert_success();
    assert_eq!(table, "station,time,UV\n8812,2020-01-07T15:00:00.000Z,1\n");
}

#[tokio::test]
async fn revoked_login_is_reported_by_the_list_the_log_the_metrics_and_the_doctor() {
    let sandbox = Sandbox::new();
    let (_first_process, _) = sandbox.start_node(0, "").await;
    let code = sandbox.run_dorado("invite --data-dir peer-0").await.assert_success();
    let flags = format!("--uploads 127.0.0.1:0 --invite {code}");
    let (mut process, client) = sandbox.start_node(1, &flags).await;
    crate::network::wait_for_known_peers(&client, 2).await;
    sandbox.run_dorado("credential --station 8812 --output own").await.assert_success();
    let add = "login add 8812 --credential-file own";
    sandbox.run_dorado(add).await.assert_success();
    let password = sandbox.run_dorado(&format!("{add} --data-dir peer-1")).await.assert_success();
    let list_login = async |flags: &str| {
        let line = sandbox.run_dorado(&format!("login list {flags}")).await.assert_success();
        serde_json::from_str::<serde_json::Value>(&line).unwrap()
    };
    let login = list_login("--data-dir peer-1").await;
    assert_eq!(login["revoked"], false);
    assert_eq!(list_login("").await["revoked"], false);

    let id = login["credential"].as_str().unwrap();
    sandbox.run_dorado(&format!("revoke credential {id} --data-dir peer-1")).await.assert_success();
    for flags in ["", "--data-dir peer-1"] {
        assert_eq!(list_login(flags).await["revoked"], true, "{flags}");
    }
    let peer_file = PeerFile::read(&sandbox.get_path("peer-1")).unwrap();
    let query = format!("ID=8812&PASSWORD={}&dateutc=now&tempf=41.5", password.trim());
    let response = send_upload(peer_file.uploads.unwrap(), &query);
    assert!(response.contains("INVALIDPASSWORDID") && !response.contains(id), "{response}");

    let cause = format!("station \"8812\": credential {id}");
    process.wait_for_text(&format!("refused an upload: {cause}")).await;
    assert!(!process.read_text().contains(password.trim()));
    let metrics = client.get_metrics().await.unwrap();
    assert!(metrics.contains("dorado_uploads_total{status=\"401\"} 1\n"), "{metrics}");
    let report = sandbox.run_dorado("doctor --data-dir peer-1").await.assert_exit(5, "");
    assert!(report.contains("warning uploads: ") && report.contains(&cause), "{report}");

    drop(process);
    assert!(list_login("--data-dir peer-1").await["revoked"].is_null());
}

#[tokio::test]
async fn spool_from_a_backup_undoes_no_delete_and_keeps_the_reading_importable() {
    let mut cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let password = cluster.run_dorado("login add 8812 --cluster cluster").await.assert_success();
    let data_directory = cluster.get_peer(0).data_dir;
    let address = PeerFile::read(&data_directory).unwrap().uploads.unwrap();
    cluster.kill_peers(9..14).await;
    for hour in [15, 16] {
        let login = format!("ID=8812&PASSWORD={}", password.trim());
        let query = format!("{login}&realtime=1&dateutc=2020-1-7+{hour}:0:0&tempf=41.5&model=007a");
        assert!(send_upload(address, &query).contains("has spooled"));
    }
    cluster.kill_peers([0]).await;
    back_up_peers(&cluster, 1);
    cluster.restart_peers([0, 9, 10, 11, 12, 13]).await;
    wait_for_empty_spool(&data_directory).await;
    let scan = "scan --station 8812 --format csv";
    let full_table = cluster.run_dorado(scan).await.assert_success();
    assert_eq!(full_table.lines().count(), 3, "{full_table}");
    cluster.create_client(1).delete("8812/2020-01-07T15:00:00.000Z").await.unwrap();
    let expected = cluster.run_dorado(scan).await.assert_success();

    cluster.kill_peers([0]).await;
    restore_peers(&cluster, 1);
    cluster.restart_peers([0]).await;
    wait_for_empty_spool(&data_directory).await;
    assert_eq!(cluster.run_dorado(scan).await.assert_success(), expected);
    let report = cluster.run_dorado("doctor --data-dir cluster/peer-0").await.stdout;
    let report = String::from_utf8(report).unwrap();
    assert!(report.contains("1 uploaded readings are set aside"), "{report}");
    cluster.run_dorado("import cluster/peer-0/uploads.undecided.jsonl").await.assert_success();
    assert_eq!(cluster.run_dorado(scan).await.assert_success(), full_table);
}

#[tokio::test]
async fn upload_is_forwarded_without_omitted_fields_and_does_not_wait_for_the_service() {
    let cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let address = PeerFile::read(&cluster.get_peer(0).data_dir).unwrap().uploads.unwrap();
    let service = TcpListener::bind("127.0.0.1:0").unwrap();
    service.set_nonblocking(true).unwrap();
    let add = "login add 8812 --cluster cluster";
    cluster.run_dorado(&format!("{add} --forward ftp://a")).await.assert_exit(2, "http://");
    cluster.run_dorado(&format!("{add} --omit-field indoor,UV")).await.assert_success();
    let url = format!("http://{}/update?ID=KOLD&PASSWORD=oldsecret", service.local_addr().unwrap());
    let password = cluster.run_dorado(&format!("{add} --forward {url}")).await.assert_success();
    let fields = "dateutc=2020-1-7+15:0:0&baromin=30.1&indoortempf=70&HumidityIn=40&pm25_in=3&uv=1";
    let query = format!("ID=8812&PASSWORD={}&{fields}", password.trim());

    // The service has not even accepted the connection.
    assert!(send_upload(address, &query).ends_with("success\n"));
    let (stream, _) = wait_until("the peer connects", async || service.accept()).await;
    let request_line = BufReader::new(stream).lines().next().unwrap().unwrap();
    let expected_query = "ID=KOLD&PASSWORD=oldsecret&dateutc=2020-1-7+15%3A0%3A0&baromin=30.1";
    assert_eq!(request_line, format!("GET /update?{expected_query} HTTP/1.1"));
    let table = cluster.run_dorado("scan --format csv").await.assert_success();
    assert_eq!(table, "station,time,baromin[inHg]\n8812,2020-01-07T15:00:00.000Z,30.1\n");

    wait_until("the failure is counted", async || {
        let metrics = cluster.create_client(0).get_metrics().await?;
        ensure!(metrics.contains("dorado_forwarded_uploads_total{result=\"failed\"} 1\n"));
        Ok(())
    })
    .await;
    let log = std::fs::read_to_string(cluster.get_path("cluster/logs/peer-0.log")).unwrap();
    let listing = cluster.run_dorado("login list --cluster cluster").await.assert_success();
    assert!(log.contains("cannot forward an upload") && !(log + &listing).contains("oldsecret"));
}

#[tokio::test]
async fn peer_with_uploads_beside_its_spool_refuses_to_leave() {
    let cluster = Cluster::start(15, "--uploads 127.0.0.1:0").await;
    let client = cluster.create_client(0);
    for name in ["uploads.undecided.jsonl", "uploads.unreadable-1"] {
        let path = cluster.get_peer(0).data_dir.join(name);
        client.start_leave().await.unwrap();
        std::fs::write(&path, "{}\n").unwrap();
        let report = cluster.run_dorado("doctor --data-dir cluster/peer-0").await.stdout;
        assert!(String::from_utf8(report).unwrap().contains(name));
        let error = client.finish_leave().await.unwrap_err();
        assert!(error.to_string().contains(name), "{error}");
        cluster.run_dorado("leave --data-dir cluster/peer-0").await.assert_exit(1, name);
        std::fs::remove_file(path).unwrap();
    }
    cluster.run_dorado("leave --data-dir cluster/peer-0").await.assert_exit(0, "has handed off");
}

const PASSKEY: &str = "00112233445566778899AABBCCDDEEFF";

#[tokio::test]
async fn omitted_fields_apply_to_every_login_and_a_new_secret_keeps_its_own_options() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("network create").await.assert_success();
    std::fs::write(sandbox.get_path("passkey"), PASSKEY).unwrap();
    std::fs::write(sandbox.get_path("new-passkey"), PASSKEY.replace('0', "1")).unwrap();
    // Returns the options of the passkey's login, and then those of the password's.
    let add_login = async |flags: &str| {
        sandbox.run_dorado(&format!("login add 8812 {flags}")).await.assert_success();
        let listing = sandbox.run_dorado("login list").await.assert_success();
        Vec::from_iter(listing.lines().map(|line| {
            let login: serde_json::Value = serde_json::from_str(line).unwrap();
            format!("{} {}", login["omitted_fields"], login["forward_host"]).replace('"', "")
        }))
    };
    add_login(
        "--passkey-file passkey --share-indoor --omit-field temp1f --forward http://127.0.0.1/",
    )
    .await;
    assert_eq!(add_login("--share-indoor").await, ["[temp1f] 127.0.0.1", "[temp1f] null"]);
    let expected = ["[temp1f,indoor] 127.0.0.1", "[indoor] 127.0.0.2"];
    for flags in
        ["--omit-field indoor --forward http://127.0.0.2/", "", "--passkey-file new-passkey"]
    {
        assert_eq!(add_login(flags).await, expected, "{flags}");
    }
    sandbox.run_dorado("login add 8812 --omit-field dateutc").await.assert_exit(2, "is no field");
}

#[tokio::test]
async fn new_login_omits_indoor_fields_and_an_existing_one_keeps_its_setting() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("network create").await.assert_success();
    std::fs::write(sandbox.get_path("passkey"), PASSKEY).unwrap();
    let (omitted, shared) = ("Indoor fields are omitted", "can read its indoor fields");
    // The passkey's login is listed first.
    for (flags, message, expected) in [
        ("", omitted, "[indoor]"),
        ("--omit-field uv", omitted, "[uv,indoor]"),
        ("--share-indoor", shared, "[uv]"),
        ("", shared, "[uv]"),
        ("--passkey-file passkey", omitted, "[uv,indoor][uv]"),
    ] {
        sandbox.run_dorado(&format!("login add 8812 {flags}")).await.assert_exit(0, message);
        let listing = sandbox.run_dorado("login list").await.assert_success();
        let names = listing.lines().map(|line| {
            serde_json::from_str::<serde_json::Value>(line).unwrap()["omitted_fields"].to_string()
        });
        assert_eq!(String::from_iter(names).replace('"', ""), expected, "{flags}");
    }
    let output = sandbox.run_dorado("login add 8812 --share-indoor --omit-field Indoor").await;
    output.assert_exit(2, "contradicts");
}

/// Answers the next request to the nonblocking `service` with 200 and `body`, and returns its first line.
async fn answer_request(service: &TcpListener, body: &str) -> String {
    let (mut stream, _) = wait_until("the peer connects", async || service.accept()).await;
    let lines = BufReader::new(&stream).lines().map(Result::unwrap);
    let mut head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    write!(stream, "HTTP/1.0 200 OK\r\n\r\n{body}").unwrap();
    head.remove(0)
}

#[tokio::test]
async fn forwarded_upload_has_no_secret_of_the_login_uses_no_proxy_and_counts_as_its_body_says() {
    let sandbox = Sandbox::new();
    let [service, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    service.set_nonblocking(true).unwrap();
    let (listen, api) = (sandbox.get_listen_address(0), sandbox.get_api_address(0));
    let mut command =
        sandbox.build_command(&format!("node --listen {listen} --api {api} --uploads 127.0.0.1:0"));
    command.env("http_proxy", format!("http://{}", proxy.local_addr().unwrap()));
    command.env_remove("HTTP_PROXY").env_remove("no_proxy").env_remove("NO_PROXY");
    let mut process = sandbox.spawn_command(command);
    process.wait_for_text("peer started").await;
    let peer_file = PeerFile::read(&sandbox.get_path("peer")).unwrap();
    std::fs::write(sandbox.get_path("passkey"), PASSKEY).unwrap();
    let add = format!("login add 8812 --forward http://{}/", service.local_addr().unwrap());
    let password = sandbox.run_dorado(&add).await.assert_success();
    let flags = "?ID=KXX1&PASSWORD=key --passkey-file passkey";
    sandbox.run_dorado(&format!("{add}{flags}")).await.assert_success();

    let password_login = format!("ID=8812&password={0}&url=x{0}", password.trim());
    let passkey_login = format!("PASSKEY={PASSKEY}&mac={}", PASSKEY.to_lowercase());
    for (login, expected_login, body) in [
        (&password_login, "ID=8812", "success\n"),
        (&password_login, "ID=8812", "INVALIDPASSWORDID|unknown key\n"),
        (&passkey_login, "ID=KXX1&PASSWORD=key", r#"{"errcode":"0","errmsg":"ok"}"#),
        (&passkey_login, "ID=KXX1&PASSWORD=key", r#"{"errcode":40011}"#),
        (&passkey_login, "ID=KXX1&PASSWORD=key", "\nERROR: unknown station"),
    ] {
        // The invalid time makes the peer answer at once, although it has no network.
        send_upload(peer_file.uploads.unwrap(), &format!("{login}&dateutc=x"));
        let expected_line = format!("GET /?{expected_login}&dateutc=x HTTP/1.1");
        assert_eq!(answer_request(&service, body).await, expected_line);
    }
    let client = dorado_client::Client::new(peer_file.api, peer_file.api_token);
    wait_until("the results are counted", async || {
        let metrics = client.get_metrics().await?;
        ensure!(metrics.contains("forwarded_uploads_total{result=\"accepted\"} 2\n"));
        ensure!(metrics.contains("forwarded_uploads_total{result=\"failed\"} 3\n"));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn ninth_upload_of_one_time_is_refused_for_good() {
    let cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let address = PeerFile::read(&cluster.get_peer(0).data_dir).unwrap().uploads.unwrap();
    let password = cluster.run_dorado("login add 8812 --cluster cluster").await.assert_success();
    for value in 1..=9 {
        let query =
            format!("ID=8812&PASSWORD={}&dateutc=2020-1-7+15:0:0&UV={value}", password.trim());
        let response = wait_until("the result is final", async || {
            let response = send_upload(address, &query);
            if response.contains("will retry") { Err(response) } else { Ok(response) }
        })
        .await;
        assert!(response.contains(if value < 9 { " 200 " } else { " 409 " }), "{response}");
    }
}

#[tokio::test]
async fn service_keeps_the_upload_address_and_the_doctor_misses_a_listener() {
    let sandbox = Sandbox::new();
    let configuration = "listen = '127.0.0.1:0'\napi = '127.0.0.1:0'";
    std::fs::write(sandbox.get_path("config.toml"), configuration).unwrap();
    // Returns whether the doctor warns, and whether the unit then has the flag.
    let run_peer = async |flags: &str| {
        let mut process = sandbox.spawn_dorado(&format!("node {flags}"));
        process.wait_for_text("peer started").await;
        let report = String::from_utf8(sandbox.run_dorado("doctor").await.stdout).unwrap();
        let unit = sandbox.run_dorado("systemd-unit").await.assert_success();
        (report.contains("runs without --uploads"), unit.contains(" --uploads=127.0.0.1:0\n"))
    };
    assert_eq!(run_peer("--uploads 127.0.0.1:0").await, (false, true));
    sandbox.run_dorado("login add 8812").await.assert_success();
    assert_eq!(run_peer("").await, (true, true));
    sandbox.run_dorado("login remove 8812").await.assert_success();
    assert_eq!(run_peer("").await, (false, false));
}

#[tokio::test]
async fn peer_keeps_no_copy_of_its_spool_file_in_memory() {
    const FILE_BYTES: usize = 100 << 20;
    let sandbox = Sandbox::new();
    let spool_path = sandbox.get_path("peer-0/uploads.spool");
    let (process, _) = sandbox.start_node(0, "--uploads 127.0.0.1:0").await;
    let password = sandbox.run_dorado("login add 8812").await.assert_success();
    let send_spooled_upload = |fields: &str| {
        let address = PeerFile::read(&sandbox.get_path("peer-0")).unwrap().uploads.unwrap();
        send_upload(address, &format!("ID=8812&PASSWORD={}&realtime=1&{fields}", password.trim()));
    };
    send_spooled_upload(&format!("note={}", "x".repeat(10_000)));
    wait_until("the upload is spooled", async || {
        ensure!(count_spooled_uploads(&spool_path)? == 1);
        Ok(())
    })
    .await;
    drop(process);
    let records = std::fs::read(&spool_path).unwrap();
    std::fs::write(&spool_path, records.repeat(FILE_BYTES / records.len())).unwrap();

    let (process, client) = sandbox.start_node(0, "--uploads 127.0.0.1:0").await;
    // Both requests end only after a read of the file.
    client.start_leave().await.unwrap_err();
    send_spooled_upload("UV=1");
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.get_pid())).unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
    let peak_bytes = words.nth(1).unwrap().parse::<usize>().unwrap() << 10;
    assert!(peak_bytes < FILE_BYTES, "{peak_bytes}");
}
