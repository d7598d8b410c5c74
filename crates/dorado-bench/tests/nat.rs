//! Peers behind NATs, in network namespaces. `.ci/run` runs these tests.

use std::{path::Path, process::Command};

fn run_benchmark(arguments: &str) {
    let bench = Path::new(env!("CARGO_BIN_EXE_dorado-bench"));
    let status = Command::new("unshare")
        .arg("--net")
        .arg(bench)
        .args(arguments.split_whitespace())
        .arg("--dorado")
        .arg(bench.with_file_name("dorado"))
        .status()
        .expect("unshare starts");
    assert!(status.success(), "{arguments} ended with {status}");
}

#[test]
#[ignore = "requires root, ip, nft and the dorado binary that `cargo test --workspace` builds"]
fn peers_behind_every_kind_of_router_are_holders_and_outlive_their_relay() {
    run_benchmark("nat-faults --checks killed-relay");
}

#[test]
#[ignore = "requires root, ip, nft and the dorado binary that `cargo test --workspace` builds"]
fn peers_whose_routers_block_udp_serve_the_main_job() {
    run_benchmark(
        "main-job --routers none,tcp-only,cone,tcp-only --peers 14 --profile large --stations 1 \
         --duration 3s",
    );
}
