//! One host's share of the checks after the load. Together the hosts read every reading once.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};

use super::load::Generator;
use crate::{
    clock::retry_until_timeout, cluster::monitor::wait_until_settled, driver::ScanRequest,
    workload::Reading,
};

const SCAN_CONCURRENCY: usize = 4;
/// Value bytes in one scan.
const PAGE_BYTES: usize = 2_000_000;
/// The time for which a failed scan is retried.
const RETRY_PERIOD: Duration = Duration::from_secs(30);

/// Waits for the repair of this host's peers, and scans its share of the readings.
pub async fn audit_share(generator: &Arc<Generator>, host_index: usize, timeout: Duration) {
    let health = wait_until_settled(&generator.cluster, timeout).await.health;
    if health.unresponsive_peer_count > 0 {
        generator
            .observations
            .lock()
            .run_failures
            .record("a peer that was not killed does not answer");
    }
    generator.observations.lock().final_missing_fragment_count = health.missing_fragment_count;
    let workload = &generator.plan.workload;
    let page_length = PAGE_BYTES / workload.profile.get_value_bytes();
    let pages = (0..workload.station_count).flat_map(|station| {
        let reading_count = generator.write_times.count_readings(station, Duration::MAX);
        (0..reading_count).step_by(page_length).map(move |index| Reading { station, index })
    });
    let scan_page = async |first: Reading| {
        let request = ScanRequest {
            start: workload.generate_key(first),
            end: workload
                .generate_key(Reading { index: first.index + page_length as u32, ..first }),
            limit: None,
            reverse: false,
        };
        let attempt = || async {
            let peer = generator.cluster.choose_peer(None);
            generator.scan_station(&peer, first.station, request.clone()).await
        };
        let result = retry_until_timeout(RETRY_PERIOD, attempt).await;
        let mut observations = generator.observations.lock();
        match result {
            Ok(scan) => observations.audited_count += scan.record_count,
            Err(message) => observations.run_failures.record(&format!("audit: {message}")),
        }
    };
    let own_pages = pages.skip(host_index).step_by(generator.plan.layout.host_count);
    stream::iter(own_pages).for_each_concurrent(SCAN_CONCURRENCY, scan_page).await;
}
