//! Waits until accepted ranges no longer depend on each of their restored holders.

use std::time::{Duration, Instant};

use anyhow::ensure;
use dorado_client::Client;
use dorado_core::quorum::SYNC_QUORUM;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long no further holder may finish Sync.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns how many synced holders the ranges of `generations` lack for a quorum, and whether one of those
/// waits for a holder that does not answer.
async fn count_lacking_holders(
    client: &Client,
    generations: &[u32],
) -> anyhow::Result<(usize, bool)> {
    let (mut lacking_count, mut is_blocked) = (0, false);
    let mut next_key = Some(String::new());
    while let Some(start) = next_key {
        let page = client.list_ranges(&start, None).await?;
        for range in page.ranges.iter().filter(|range| generations.contains(&range.generation)) {
            lacking_count += SYNC_QUORUM.saturating_sub(range.synced_count);
            is_blocked |= range.restorable;
        }
        next_key = page.next_key;
    }
    Ok((lacking_count, is_blocked))
}

/// Completes once a quorum of each range of `generations` has the entries of every accepted holder.
pub(super) async fn wait_for_sync(client: &Client, generations: &[u32]) -> anyhow::Result<()> {
    let (mut lowest_count, mut progress_time) = (usize::MAX, Instant::now());
    loop {
        let (lacking_count, is_blocked) = count_lacking_holders(client, generations).await?;
        if lacking_count == 0 {
            return Ok(());
        }
        if lacking_count < lowest_count {
            (lowest_count, progress_time) = (lacking_count, Instant::now());
        }
        ensure!(
            progress_time.elapsed() < PROGRESS_TIMEOUT,
            "the restore is accepted, but {}",
            match is_blocked {
                true =>
                    "a holder stopped before its entries were copied: start it, or run this \
                         command again to continue without it",
                false =>
                    "its holders are still copying entries: keep them all running until \
                          `dorado doctor` finds no unreadable range",
            }
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
