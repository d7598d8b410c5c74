//! Peers behind NATs, in network namespaces. `.ci/run` runs these tests.

use std::{path::Path, process::Command};

fn run_checks(checks: &str) {
    let bench = Path::new(env!("CARGO_BIN_EXE_dorado-bench"));
    let status = Command::new("unshare")
        .arg("--net")
        .arg(bench)
        .args(["nat-faults", "--checks", checks, "--dorado"])
        .arg(bench.with_file_name("dorado"))
        .status()
        .expect("unshare is installed");
    assert!(status.success(), "nat-faults ended with {status}");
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
