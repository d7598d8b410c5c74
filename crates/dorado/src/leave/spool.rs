//! Keeps a peer from leaving with uploads that the network has not acknowledged.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};

use super::POLL_INTERVAL;
use crate::node::DataDirectory;

/// Waits until the upload spool is empty, because `data_directory` has the only copy of its readings.
/// It is `None` for a peer that was selected by its API.
pub async fn wait_for_spool(
    data_directory: Option<&Path>,
    stall_timeout: Duration,
) -> anyhow::Result<()> {
    let Some(data_directory) = data_directory else { return Ok(()) };
    let path = DataDirectory::get_spool_path_in(data_directory);
    let (mut lowest_count, mut last_progress_time) = (usize::MAX, Instant::now());
    loop {
        let upload_count = dorado_http::count_spooled_uploads(&path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        if upload_count == 0 {
            return Ok(());
        }
        if upload_count < lowest_count {
            eprintln!("Waiting for {upload_count} spooled uploads to be stored.");
            (lowest_count, last_progress_time) = (upload_count, Instant::now());
        }
        ensure!(
            last_progress_time.elapsed() < stall_timeout,
            "no progress for --stall-timeout {stall_timeout:?}: {upload_count} uploads are only in \
             {}, and the peer stores them once it has --uploads and the network accepts writes",
            path.display()
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
