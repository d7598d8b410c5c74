//! Scans of a network that has lost many ranges and values at once.

use crate::fixture::*;

#[test]
fn scan_does_not_wait_for_each_damaged_range_in_turn() {
    let mut options = disable_spares(build_options(8));
    (options.request_timeout, options.durability_check_share) = (Duration::from_secs(4), 0.0);
    let report = run_scenario(options, async |cluster| {
        cluster.start_network(45).await?;
        put_values(cluster, 0, 200, 100).await;
        cluster.sleep(STEP_TIMEOUT / 2).await;
        wait_until_stable(cluster).await;
        (0..45)
            .filter(|peer| peer % 5 % 2 == 1)
            .for_each(|x| cluster.crash_peer(x, CrashKind::PowerLoss));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let start_time = cluster.get_time();
        let scan = cluster.scan(0, cluster.build_scan_request(KeyInterval::default()));
        let (records, summary) = scan.await.unwrap();
        let (duration, range_count) =
            (cluster.get_time() - start_time, cluster.list_ranges().len());
        let is_damaged = |range: &&Arc<Descriptor>| {
            summary.missing.iter().any(|gap| gap.interval.overlaps(&range.interval))
        };
        let damaged_count = cluster.list_ranges().iter().filter(is_damaged).count();
        println!(
            "{duration:?} for {damaged_count} of {range_count} ranges, {} records",
            records.len()
        );
        assert!(damaged_count >= 16);
        assert!(
            duration < Duration::from_millis(4500 + 350 * damaged_count as u64),
            "the scan took {duration:?}"
        );
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}
