//! The modes of the main job at a small size, each in a network namespace. `.ci/run` runs these tests.
//!
//! They assert what was measured and that no promise was broken, never a time.

#![cfg(test)]

use std::{fs, path::Path, process::Command};

use serde_json::Value;

/// The exit code of a run that finished but does not count, as on a machine that is too slow.
const INVALID_RUN_EXIT_CODE: i32 = 3;
const COMMON_FLAGS: &str = "--locate-budget 0s --settle-timeout 6s --recovery-timeout 20s";

/// Runs the main job with `flags` after the shell command `setup`, and returns its JSON report.
fn run_main_job(setup: &str, flags: &str) -> Value {
    let bench = Path::new(env!("CARGO_BIN_EXE_dorado-bench"));
    let json_file = tempfile::NamedTempFile::new().unwrap();
    let status = Command::new("unshare")
        .args(["--net", "sh", "-c", &format!("{setup} && exec \"$0\" \"$@\"")])
        .arg(bench)
        .args(["main-job", "--json"])
        .arg(json_file.path())
        .arg("--dorado")
        .arg(bench.with_file_name("dorado"))
        .args(COMMON_FLAGS.split(' ').chain(flags.split_whitespace()))
        .status()
        .unwrap();
    assert!(matches!(status.code(), Some(0 | INVALID_RUN_EXIT_CODE)), "it ended with {status}");
    let report: Value = serde_json::from_slice(&fs::read(json_file.path()).unwrap()).unwrap();
    for errors in ["/violations", "/churn/errors", "/reader_errors", "/audit/scan_failures"] {
        assert_eq!(report.pointer(errors), Some(&serde_json::json!({})), "{errors}");
    }
    assert_eq!(get_number(&report, "/audit/lost_count"), 0.0);
    report
}

fn run_on_loopback(flags: &str) -> Value {
    run_main_job("ip link set lo up", flags)
}

#[track_caller]
fn get_number(report: &Value, pointer: &str) -> f64 {
    let number = report.pointer(pointer).and_then(Value::as_f64);
    number.unwrap_or_else(|| panic!("the report has no number at {pointer}"))
}

#[test]
#[ignore = "requires root, ip and the dorado binary that `cargo test --workspace` builds"]
fn scans_of_the_popular_station_continue_through_silent_departures() {
    let report = run_on_loopback(
        "--peers 18 --stations 4 --profile large --duration 5s --popular-station \
         --silent-departures --churn-interval 2s --return-fraction 1 --return-delay 1s",
    );
    assert_eq!(get_number(&report, "/churn/silent_kill_count"), 2.0);
    assert_eq!(get_number(&report, "/churn/restart_count"), 2.0);
    let scan_count = get_number(&report, "/load/scans/first_attempt/count");
    assert!(scan_count > 4.0);
    assert_eq!(get_number(&report, "/load/most_popular_scans/count"), scan_count);
}

#[test]
#[ignore = "requires root, ip and the dorado binary that `cargo test --workspace` builds"]
fn scans_through_readers_are_cold_and_have_a_breakdown() {
    let report = run_on_loopback(
        "--peers 40 --stations 20 --profile large --duration 8s --cold-scans --readers 8 --load 0.7 \
         -- --range-size 1MB",
    );
    assert!(get_number(&report, "/load/cold_scans/count") > 0.0);
    assert_eq!(get_number(&report, "/load/uncached_scans/count"), 0.0);
    for band in ["median", "slowest_percent"] {
        let get_mean = |name| get_number(&report, &format!("/load/cold_breakdown/{band}/{name}"));
        for phase in ["lookup_ms", "queue_ms", "other_ms"] {
            assert!(get_mean(phase) > 0.0, "{phase} of the {band} band is {}", get_mean(phase));
        }
    }
}

#[test]
#[ignore = "requires root, ip, tc, nft and the dorado binary that `cargo test --workspace` builds"]
fn field_setting_has_nats_delays_and_silent_departures() {
    let report = run_main_job(
        "true",
        "--setting field --peers 16 --stations 1 --profile large --duration 5s --load 0.3 \
         --churn-interval 4s",
    );
    assert_eq!(get_number(&report, "/churn/silent_kill_count"), 1.0);
    assert!(get_number(&report, "/paths/punched_count") > 0.0);
    assert!(get_number(&report, "/paths/relayed_count") > 0.0);
    // A lower bound, which the links impose: a write takes two round trips of 80 ms.
    assert!(get_number(&report, "/load/writes/with_retry/p50_ms") >= 160.0);
}
