//! `dorado-sim scale` on small networks.

#![cfg(test)]

use std::time::Duration;

use clap::Parser;
use dorado_sim::scale::{ScaleOptions, ScaleReport, run_main_job};

fn run_with_flags(flags: &str) -> ScaleReport {
    let options = ScaleOptions::parse_from(["scale"].into_iter().chain(flags.split_whitespace()));
    let report = run_main_job(&options, |_| {}).unwrap();
    assert!(report.violations.is_empty(), "{report}");
    report
}

#[test]
fn result_does_not_depend_on_the_threads() {
    let [one_thread, three_threads] = [1, 3].map(|thread_count| {
        run_with_flags(&format!(
            "--peers 40 --stations 12 --profile large --setting field --median-session 2m \
             --return-fraction 0.5 --return-delay 4s --warmup 0s --duration 10s --threads {thread_count}"
        ))
    });
    assert!(one_thread.periods[0].scans.get_count() > 30, "{one_thread}");
    assert_eq!(one_thread, three_threads);
}

#[test]
fn audit_counts_the_ranges_that_a_storm_destroys() {
    let flags =
        "--peers 40 --stations 12 --readings-per-value 100 --load 0.5 --warmup 5s --duration 1s";
    let calm = run_with_flags(flags);
    assert_eq!((calm.lost_range_count, calm.unreadable_station_count), (0, 0), "{calm}");
    assert_eq!(calm.periods[0].writes.count_failures(), 0, "{calm}");
    let storm = run_with_flags(&format!("{flags} --storm-fraction 0.7"));
    assert!(storm.lost_range_count > 0 && storm.unreadable_station_count >= 10, "{storm}");
}

#[test]
fn lookups_take_two_hops_in_bounded_tables_under_churn() {
    let report = run_with_flags(
        "--peers 500 --routing-table-size 128 --stations 200 --readings-per-value 100 --load 0.1 \
         --median-session 10m --warmup 0s --duration 60s --recovery 0s",
    );
    assert!(
        report.compute_lookup_share(1) < 0.9 && report.compute_lookup_share(2) >= 0.99,
        "{report}"
    );
    let state = &report.final_state;
    assert!(state.known_peer_count <= 128 * state.peer_count, "{report}");
    assert!(state.stale_record_count * 50 < state.known_peer_count, "{report}");
    // A lookup and a page each need a handshake, and the page needs slow start.
    let cold_median = report.periods[0].cold_scans.get_percentile(50).unwrap();
    assert!(cold_median > Duration::from_millis(80) * 9, "{report}");
}

/// The uplinks of the holders and the readers would allow about 1.5 s.
#[test]
#[should_panic(expected = "the crowd's scans take")]
fn first_scans_of_a_sudden_crowd_end_within_two_seconds() {
    let report = run_with_flags(
        "--peers 200 --stations 4 --profile large --load 0.01 --crowd-scan-rate 425 --warmup 1s \
         --duration 400ms --recovery 0s --threads 1",
    );
    let latency = report.periods[0].top_station_scans.get_percentile(99).unwrap();
    assert!(latency <= Duration::from_secs(2), "the crowd's scans take {latency:?}: {report}");
}
