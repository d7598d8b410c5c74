//! The configuration file of `dorado node`.

use std::fs;

use crate::harness::*;

#[tokio::test]
async fn the_default_file_configures_a_peer_and_a_flag_overrides_it() {
    let sandbox = Sandbox::new();
    let (listen, api) = (sandbox.get_listen_address(0), sandbox.get_api_address(0));
    // A byte order mark, CRLF line ends and underscores, as an editor or a habit may produce them.
    let text = format!(
        "\u{feff}# My peer\r\nlisten = '{listen}'\r\napi = '{api}'\r\n\r\nprofile = 'home'\r\n\
         storage_limit = '2 gb'\r\nupload-limit = '5Mbit'\r\nthreads = 2\r\njoin = []\r\n"
    );
    fs::write(sandbox.get_path("config.toml"), text).unwrap();
    let mut peer = sandbox.spawn_dorado("node --upload-limit 3Mbit");
    peer.wait_for_text("limits: storage 2.0 GB, upload 3 Mbit/s, download 100 Mbit/s").await;
    peer.wait_for_text(&format!("api={api}")).await;
}

#[tokio::test]
async fn a_relative_path_starts_at_the_directory_of_the_file() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.get_path("etc")).unwrap();
    let text = "data-dir = 'data'\nlisten = '127.0.0.1:0'\napi = '127.0.0.1:0'";
    fs::write(sandbox.get_path("etc/peer.toml"), text).unwrap();
    let mut peer = sandbox.spawn_dorado("node --no-config --config etc/peer.toml");
    peer.wait_for_text("peer started").await;
    assert!(sandbox.get_path("etc/data/peer.key").exists());
}

#[tokio::test]
async fn client_commands_use_the_data_directory_of_the_default_file() {
    let sandbox = Sandbox::new();
    let text = "data-dir = 'disk'\nlisten = '127.0.0.1:0'\napi = '127.0.0.1:0'";
    fs::write(sandbox.get_path("config.toml"), text).unwrap();
    let mut peer = sandbox.spawn_dorado("node");
    peer.wait_for_text("peer started").await;
    let log = peer.read_text();
    assert!(log.split_once("peer started").unwrap().0.contains("serving the HTTP API"), "{log}");
    for command in ["status", "dashboard"] {
        sandbox.run_dorado(command).await.assert_success();
    }
    sandbox.run_dorado("status --data-dir peer").await.assert_exit(1, "peer");
    assert!(!sandbox.get_path("peer").exists());
}

#[tokio::test]
async fn an_invalid_file_is_a_usage_error_that_names_the_line() {
    let sandbox = Sandbox::new();
    for (line, expected_message) in [
        ("storage-limt = '1GB'", "unknown key `storage-limt`; a similar key is `storage-limit`"),
        ("quota = '1GB'", "unknown key `quota`; the keys are the flags"),
        ("storage-limit = '1 secret'", "invalid value of `storage-limit`: expected a positive"),
        ("storage-limit = 10", "invalid value of `storage-limit`: expected at least 1MB"),
        ("upload-limit = '20Mb'", "invalid value of `upload-limit`: the unit is ambiguous"),
        ("profile = 'secret'", "invalid value of `profile`: expected one of home, dedicated"),
        ("zone = ['a']", "invalid value of `zone`: expected a string or a number, found array"),
        ("data-dir = ''", "invalid value of `data-dir`: it is empty"),
        ("zone = secret", "invalid TOML"),
        ("threads = 2", "invalid TOML: duplicate key"),
        ("[node]\nzone = 'a'", "[node] is a table"),
        ("config = 'other.toml'", "key `config` is only valid as a flag"),
    ] {
        fs::write(sandbox.get_path("config.toml"), format!("threads = 1\n{line}")).unwrap();
        let output = sandbox.run_dorado("node --listen 127.0.0.1:0 --api 127.0.0.1:0").await;
        output.assert_exit(2, &format!("config.toml:2: {expected_message}"));
        assert!(!output.stderr.contains("secret"), "{}", output.stderr);
    }
    sandbox.run_dorado("node --config absent.toml").await.assert_exit(1, "absent.toml");
    assert_eq!(read_files(&sandbox.get_path(".")).len(), 1);
}

#[tokio::test]
async fn the_peers_of_a_cluster_ignore_the_default_file_and_have_no_limits() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.get_path("config.toml"), "profile = 'home'").unwrap();
    let arguments =
        format!("cluster up --peers 14 --base-port {} --detach", sandbox.get_base_port());
    sandbox.run_dorado(&arguments).await.assert_success();
    let log = fs::read_to_string(sandbox.get_path("cluster/logs/peer-0.log")).unwrap();
    assert!(log.contains("storage unlimited, upload unlimited, download unlimited"), "{log}");
}

/// The resolver rejects an empty label without a query.
#[tokio::test]
async fn commands_work_although_host_names_of_the_default_file_do_not_resolve() {
    let sandbox = Sandbox::new();
    let mut peer =
        sandbox.spawn_dorado("node --data-dir disk --listen 127.0.0.1:0 --api 127.0.0.1:0");
    peer.wait_for_text("peer started").await;
    for key in ["advertise", "listen", "api", "uploads"] {
        let text = format!("data-dir = 'disk'\n{key} = 'peer..invalid:7400'");
        fs::write(sandbox.get_path("config.toml"), text).unwrap();
        for command in ["status", "systemd-unit"] {
            sandbox.run_dorado(command).await.assert_success();
        }
    }
}
