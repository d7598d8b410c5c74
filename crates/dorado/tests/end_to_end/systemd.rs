//! `dorado systemd-unit`.

use std::{fs, path::Path};

use crate::harness::*;

#[tokio::test]
async fn packaged_unit_fills_every_placeholder_and_waits_for_a_joined_peer() {
    let sandbox = Sandbox::new();
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/print-unit.sh");
    let process = sandbox.spawn_command(sandbox.build_program_command(&script, ""));
    let unit = process.wait_for_exit().await.assert_success();
    assert!(unit.starts_with("[Unit]\n") && !unit.contains('{'), "{unit}");

    let prefix = "ConditionPathExists=/var/lib/dorado/.local/share/dorado/";
    let name = unit.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
    let mut process = sandbox.spawn_dorado("node --listen 127.0.0.1:0 --api 127.0.0.1:0");
    process.wait_for_text("peer started").await;
    assert!(sandbox.get_path(name).exists(), "{name}");
}

#[tokio::test]
async fn systemd_unit_exposes_only_the_paths_of_the_configured_peer() {
    let sandbox = Sandbox::new();
    let text =
        "data-dir = 'my data'\njoin-file = 'peers'\nlisten = '127.0.0.1:0'\napi = '127.0.0.1:0'";
    fs::write(sandbox.get_path("config.toml"), text).unwrap();
    fs::write(sandbox.get_path("peers"), "").unwrap();
    sandbox.run_dorado("systemd-unit").await.assert_exit(1, "has no peer yet");
    sandbox.run_dorado("network create").await.assert_success();
    sandbox.spawn_dorado("node").wait_for_text("peer started").await;

    let unit = sandbox.run_dorado("systemd-unit").await.assert_success();
    for expected_text in [
        format!("\nBindPaths={:?}\n", sandbox.get_path("my data")),
        format!("\nBindReadOnlyPaths=\"-{}\" ", sandbox.get_path("peers").display()),
        "\nRestrictAddressFamilies=AF_INET AF_INET6 AF_NETLINK AF_UNIX\n".to_owned(),
        format!("\nInaccessiblePaths=\"-{}\"\n", sandbox.get_path("network/root.key").display()),
        format!(" node \"--config={}\"\n", sandbox.get_path("config.toml").display()),
    ] {
        assert!(unit.contains(&expected_text), "{expected_text} is not in {unit}");
    }
    assert!(!unit.contains('{'), "{unit}");
    fs::write(sandbox.get_path("config.toml"), text.replace("peers", "%h")).unwrap();
    sandbox.run_dorado("systemd-unit").await.assert_exit(1, "a unit cannot name");
}

#[tokio::test]
async fn systemd_unit_lets_a_peer_on_another_device_write_its_position_record() {
    let sandbox = Sandbox::new();
    let data_directory = sandbox.create_directory_on_another_device();
    let data_path = data_directory.path();
    let text = format!("data-dir = {data_path:?}\nlisten = '127.0.0.1:0'\napi = '127.0.0.1:0'");
    fs::write(sandbox.get_path("config.toml"), text).unwrap();
    sandbox.run_dorado("network create").await.assert_success();
    sandbox.spawn_dorado("node").wait_for_text("peer started").await;
    // Release c30ed86 has not created the directory, and the service cannot.
    let positions = sandbox.get_path("positions");
    fs::remove_dir_all(&positions).unwrap();

    let unit = sandbox.run_dorado("systemd-unit").await.assert_success();
    let expected_text = format!("\nBindPaths={data_path:?} \"-{}\"\n", positions.display());
    assert!(unit.contains(&expected_text), "{expected_text} is not in {unit}");
    assert!(positions.is_dir());
}
