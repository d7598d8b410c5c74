//! `dorado invite`, and `dorado node --invite`.

use std::{fs, os::unix::fs::PermissionsExt};

use dorado_client::PeerFile;
use rustix::process::Signal;

use super::*;

fn get_mode(sandbox: &Sandbox, name: &str) -> u32 {
    fs::metadata(sandbox.get_path(name)).unwrap().permissions().mode() & 0o777
}

#[tokio::test]
async fn volunteer_joins_without_the_root_key_and_restarts_without_flags() {
    let cluster = Cluster::start(16, "").await;
    let records = generate_records("a", 5, 100);
    write_records(&cluster.create_client(0), &records).await;
    wait_for_peer_count(&cluster.create_client(0), 16).await;
    let code = create_secret(&cluster, "invite --cluster cluster --name Ada").await;
    assert!(!Invitation::from_code(&code).unwrap().1.is_empty());
    let code = create_secret(&cluster, "invite --data-dir cluster/peer-0").await;
    let (_, join_names) = Invitation::from_code(&code).unwrap();
    assert_eq!(join_names.len(), 8);

    // Of the two peers in this code, one is dead now and the other by the restart.
    let [first, second] = [0, 1].map(|index| cluster.get_listen_address(index));
    let arguments = format!("invite --join {first} --join {second}");
    let code = create_secret(&cluster, &arguments).await;
    fs::remove_file(cluster.get_path("cluster/network/root.key")).unwrap();
    cluster.kill_peers([0]).await;

    let (listen, api) = (cluster.get_listen_address(20), cluster.get_api_address(20));
    let mut command = cluster.build_command(&format!(
        "node --data-dir peer-20 --listen {listen} --api {api} --invite {code}"
    ));
    command.env("DORADO_LOG", "trace");
    let mut process = cluster.spawn_command(command);
    process.wait_for_text("serving the HTTP API").await;
    let peer_file =
        wait_until("peer.json exists", async || PeerFile::read(&cluster.get_path("peer-20"))).await;
    let client = Client::new(api, &peer_file.api_token).with_timeout(WAIT_TIMEOUT);
    wait_for_peer_count(&client, 16).await;
    assert_contents(&client, &records).await;
    assert_refused(client.put("a/new", "value").await, 403, "own API token is read-only");
    let other_peer = Client::new(cluster.get_api_address(2), &peer_file.api_token);
    assert_refused(other_peer.get_status().await, 401, "not the API token of this peer");

    let process_files = ["cmdline", "environ"].map(|name| {
        let contents = fs::read(format!("/proc/{}/{name}", process.get_pid())).unwrap();
        String::from_utf8_lossy(&contents).into_owned()
    });
    assert!(process_files[0].ends_with("--invite\0-\0"), "{:?}", process_files[0]);
    let output = process.stop_with_signal(Signal::TERM).await;
    let invitation_text = fs::read_to_string(cluster.get_path("peer-20/network/invitation.pem"));
    let invitation_text = invitation_text.unwrap();
    let key_line = invitation_text.lines().nth_back(1).unwrap();
    for text in process_files.iter().chain([&output.stderr, &output.assert_success()]) {
        for secret in [&code[code.len() - 90..], &peer_file.api_token, key_line] {
            assert!(!text.contains(secret));
        }
    }
    assert_eq!(get_mode(&cluster, "peer-20/network"), 0o700);
    for name in ["invitation.pem", "api-token"] {
        assert_eq!(get_mode(&cluster, &format!("peer-20/network/{name}")), 0o600);
    }

    cluster.kill_peers([1]).await;
    let (_process, client) = cluster.start_node(20, "").await;
    wait_for_peer_count(&client, 15).await;
    assert_eq!(client.get_status().await.unwrap().peer_id, peer_file.peer_id);
    assert_contents(&client.with_timeout(WAIT_TIMEOUT), &records).await;
}

#[tokio::test]
async fn code_is_read_from_a_file_standard_input_or_the_environment() {
    let sandbox = Sandbox::new();
    let (_first_process, client) = sandbox.start_node(0, "").await;
    let arguments = "invite --data-dir peer-0 --output code";
    assert_eq!(sandbox.run_dorado(arguments).await.assert_success(), "");
    assert_eq!(get_mode(&sandbox, "code"), 0o600);
    let code = fs::read_to_string(sandbox.get_path("code")).unwrap();
    sandbox.run_dorado(arguments).await.assert_exit(1, "refusing to overwrite");

    let inline_flag = format!("--invite={code}");
    let mut processes = Vec::new();
    for (index, flags) in (1..).zip(["--invite-file code", "--invite -", "", &inline_flag]) {
        let (listen, api) = (sandbox.get_listen_address(index), sandbox.get_api_address(index));
        let mut command = sandbox.build_command(&format!(
            "node --data-dir peer-{index} --listen {listen} --api {api} {flags}"
        ));
        match flags {
            "--invite -" => command.stdin(fs::File::open(sandbox.get_path("code")).unwrap()),
            "" => command.env("DORADO_INVITE", &code),
            _ => &mut command,
        };
        processes.push(sandbox.spawn_command(command));
    }
    wait_for_known_peers(&client, 5).await;
    let command_line = fs::read(format!("/proc/{}/cmdline", processes[3].get_pid())).unwrap();
    assert!(command_line.ends_with(b"--invite=-\0"));
}

#[tokio::test]
async fn invalid_code_is_refused_without_repeating_it_or_changing_a_file() {
    let sandbox = Sandbox::new();
    sandbox.run_dorado("invite --join localhost:1").await.assert_exit(1, "has no root.key");
    let (process, _) = sandbox.start_node(0, "").await;
    process.stop_with_signal(Signal::TERM).await.assert_success();
    sandbox.run_dorado("invite").await.assert_exit(1, "name some with --join");
    sandbox.run_dorado("invite --join localhost").await.assert_exit(2, "expected HOST:PORT");
    sandbox.run_dorado("network create --network other").await.assert_success();
    let arguments = format!("invite --network other --join {}", sandbox.get_listen_address(1));
    let foreign_code = sandbox.run_dorado(&arguments).await.assert_success();
    let token = sandbox.run_dorado("credential --reader").await.assert_success();

    let old_files = read_files(&sandbox.get_path("."));
    for (index, code, expected_message) in [
        (0, foreign_code.trim(), "belongs to another network"),
        (1, &foreign_code[..200], "truncated or mistyped"),
        (1, token.trim(), "expected a code that starts with `dorado_invitation_`"),
    ] {
        let output = sandbox.spawn_node(index, &format!("--invite {code}")).wait_for_exit().await;
        output.assert_exit(1, expected_message);
        assert!(!output.stderr.contains(&code[40..80]));
    }
    assert!(read_files(&sandbox.get_path(".")) == old_files);
}
