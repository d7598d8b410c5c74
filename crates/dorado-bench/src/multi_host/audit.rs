//! One host's share of the checks after the load. Together the hosts read every reading once.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};

use crate::{
    clock::retry_until_timeout, cluster::Cluster, driver::ScanRequest, load::plan::WriteTimes,
    session::Session, workload::Reading,
};

const SCAN_CONCURRENCY: usize = 4;
/// Value bytes in one scan.
const PAGE_BYTES: usize = 2_000_000;
/// The time for which a failed scan is retried.
const RETRY_PERIOD: Duration = Duration::from_secs(30);

/// Scans every `host_count`th page of the readings from page `host_index`, and returns the number of
/// records or the error of each.
pub async fn audit_share(
    session: &Arc<Session>,
    cluster: &Cluster,
    write_times: &WriteTimes,
    host_index: usize,
    host_count: usize,
) -> Vec<Result<usize, String>> {
    let workload = session.get_workload();
    let page_length = PAGE_BYTES / workload.profile.get_value_bytes();
    let pages = (0..workload.station_count).flat_map(|station| {
        let reading_count = write_times.count_readings(station, Duration::MAX);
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
            let peer = cluster.choose_peer(None);
            let scan = session.scan_station(&peer.client, first.station, request.clone()).await;
            scan.outcome.failure.map_or(Ok(scan.record_count), Err)
        };
        retry_until_timeout(RETRY_PERIOD, attempt).await
    };
    let own_pages = pages.skip(host_index).step_by(host_count);
    stream::iter(own_pages).map(scan_page).buffer_unordered(SCAN_CONCURRENCY).collect().await
}
