//! Waits until accepted ranges no longer depend on each of their restored holders.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::ensure;
use dorado_client::Client;
use dorado_core::{KeyInterval, quorum::SYNC_QUORUM};
use futures::{StreamExt, TryStreamExt, stream};

use crate::client::damage::list_range_pages;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long no further holder may finish Sync.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns how many synced holders the ranges of `generations` lack for a quorum, and whether one of those
/// waits for a holder that does not answer.
async fn count_lacking_holders(
    client: &Client,
    intervals: &[KeyInterval],
    generations: &[u32],
) -> anyhow::Result<(usize, bool)> {
    let (mut lacking_count, mut is_blocked) = (0, false);
    let pages = stream::iter(intervals).flat_map(|keys| list_range_pages(client, keys.clone()));
    let mut pages = pin!(pages);
    while let Some(page) = pages.try_next().await? {
        for range in page.ranges.iter().filter(|range| generations.contains(&range.generation)) {
            lacking_count += SYNC_QUORUM.saturating_sub(range.synced_count);
            is_blocked |= range.restorable;
        }
    }
    Ok((lacking_count, is_blocked))
}

/// Completes once a quorum of each range of `generations` in `intervals` has the entries of every accepted holder.
pub(super) async fn wait_for_sync(
    client: &Client,
    intervals: &[KeyInterval],
    generations: &[u32],
) -> anyhow::Result<()> {
    let (mut lowest_count, mut progress_time) = (usize::MAX, Instant::now());
    loop {
        let (lacking_count, is_blocked) =
            count_lacking_holders(client, intervals, generations).await?;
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
