//! Peers behind NATs, in network namespaces. `.ci/run` runs this test.

use std::{path::Path, process::Command};

#[test]
#[ignore = "requires root, ip, nft and the dorado binary that `cargo test --workspace` builds"]
fn peers_behind_every_kind_of_router_are_holders_and_outlive_their_relay() {
    let bench = Path::new(env!("CARGO_BIN_EXE_dorado-bench"));
    let status = Command::new("unshare")
        .arg("--net")
        .arg(bench)
        .args(["nat-faults", "--checks", "killed-relay", "--dorado"])
        .arg(bench.with_file_name("dorado"))
        .status()
        .unwrap();
    assert!(status.success(), "nat-faults ended with {status}");
}
