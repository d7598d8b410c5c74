//! Peers behind NATs, in network namespaces. `.ci/run` runs these tests.

use std::{path::Path, process::Command};

fn run_checks(checks: &str) {
    let bench = Path::new(env!("CARGO_BIN_EXE_dorado-bench"));
    let output = Command::new("unshare")
        .arg("--net")
        .arg(bench)
        .args(["nat-faults", "--checks", checks, "--dorado"])
        .arg(bench.with_file_name("dorado"))
        .output()
        .expect("unshare is installed");
    let log = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "nat-faults ended with {}: {log}", output.status);
}

#[test]
#[ignore = "requires root, ip, nft and the dorado binary that `cargo test --workspace` builds"]
fn peers_behind_every_kind_of_router_are_holders_and_outlive_their_relay() {
    run_checks("killed-relay");
}

#[test]
#[ignore = "requires root, ip, nft and the dorado binary that `cargo test --workspace` builds"]
fn mapped_peers_restore_the_network_after_their_routers_lose_power() {
    run_checks("router-restart,power-cut");
}

/// If every reachable peer gets another port, none has an address of another that still works.
#[test]
#[ignore = "requires root, ip, nft and the dorado binary that `cargo test --workspace` builds"]
#[should_panic(expected = "the mapped address has changed")]
fn mapped_peer_requests_its_earlier_port_after_a_power_cut() {
    run_checks("mapped-port");
}
