//! Checks that every range of a cluster accepts writes.

use std::{collections::BTreeSet, fmt};

use anyhow::Context;
use dorado_client::{Client, RangePage, RangeState};
use dorado_core::{
    HashInterval, MAX_KEY_BYTES,
    quorum::{SLOT_COUNT, STORE_QUORUM},
};
use futures::{StreamExt, TryStreamExt, stream};

use super::up::retry_while_unavailable;

const CONCURRENT_PROBE_COUNT: usize = 32;
/// The end of the reserved keys that readiness probes delete.
const PROBE_KEY_SUFFIX: &str = "\u{1}dorado-readiness-probe\u{1}";
/// The keys that are tried for one range. That is many times the number of partitions.
const PROBE_CANDIDATE_COUNT: usize = 20_000;

/// The start of a range that lacks its descriptor, synced holders or space.
#[derive(Debug)]
pub struct UnreadyRange(String);

impl fmt::Display for UnreadyRange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the range that starts at {:?} refuses writes", self.0)
    }
}

/// Deletes a reserved key in every range. That takes the quorum of a put and shows users nothing.
pub async fn probe_ranges(client: &Client) -> anyhow::Result<()> {
    let mut next_key = Some(String::new());
    while let Some(start) = next_key {
        let page = retry_while_unavailable(async || list_ranges(client, &start).await).await?;
        stream::iter(&page.ranges)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_PROBE_COUNT, |range| probe_range(client, range))
            .await?;
        next_key = page.next_key;
    }
    Ok(())
}

/// Fails if a range has too few holders with space for a put. Full holders still accept deletes.
/// `clients` has one client for each peer.
pub async fn check_free_space(clients: &[Client]) -> anyhow::Result<()> {
    let get_id_if_full = async |client: &Client| {
        let is_full = client.get_diagnosis().await?.writable_bytes == 0;
        anyhow::Ok(if is_full { Some(client.get_status().await?.peer_id) } else { None })
    };
    let ids = stream::iter(clients).map(get_id_if_full).buffer_unordered(CONCURRENT_PROBE_COUNT);
    let full_ids: BTreeSet<_> = ids.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    let mut next_key = (full_ids.len() > SLOT_COUNT - STORE_QUORUM).then(String::new);
    while let Some(start) = next_key {
        let page = list_ranges(&clients[0], &start).await?;
        for range in &page.ranges {
            let key = find_probe_key(range).unwrap_or_else(|| range.start.clone().max("\0".into()));
            let holders = clients[0].locate(&key).await?.holders;
            let full_count =
                holders.iter().filter(|holder| full_ids.contains(&holder.peer_id)).count();
            if full_count > SLOT_COUNT - STORE_QUORUM {
                let error = anyhow::anyhow!(
                    "{full_count} of its holders are full, and accept only deletes: raise \
                     --storage-limit, add peers or delete data"
                );
                return Err(error.context(UnreadyRange(range.start.clone())));
            }
        }
        next_key = page.next_key;
    }
    Ok(())
}

/// Returns the first ranges from `start`. A range without a probe key is judged by its survey.
async fn list_ranges(client: &Client, start: &str) -> anyhow::Result<RangePage> {
    let page = client.list_ranges(start, None).await.context("cannot list the ranges")?;
    let is_unready =
        |range: &&RangeState| range.synced_count < STORE_QUORUM && find_probe_key(range).is_none();
    let (start, reason) = match (page.unknown.first(), page.ranges.iter().find(is_unready)) {
        (Some(gap), _) => (&gap.start, gap.reason.clone()),
        (_, Some(range)) => (
            &range.start,
            format!("{} holders are synced, {STORE_QUORUM} required", range.synced_count),
        ),
        (None, None) => return Ok(page),
    };
    Err(anyhow::Error::msg(reason).context(UnreadyRange(start.clone())))
}

async fn probe_range(client: &Client, range: &RangeState) -> anyhow::Result<()> {
    let Some(key) = find_probe_key(range) else { return Ok(()) };
    let result = retry_while_unavailable(async || Ok(client.delete(&key).await?)).await;
    let partition = range.partition.as_ref().map(|name| format!("partition {name} of "));
    result.map(drop).with_context(|| {
        format!("{}{}", partition.unwrap_or_default(), UnreadyRange(range.start.clone()))
    })
}

/// Returns a reserved key in the interval and the partition of `range`, unless it is too narrow.
fn find_probe_key(range: &RangeState) -> Option<String> {
    let partition = range.partition.as_deref().unwrap_or("0/1");
    let depth = partition.split_once('/')?.1.parse::<u32>().ok()?.checked_ilog2()?;
    let infixes = (0..PROBE_CANDIDATE_COUNT).map(|index| format!("\u{1}{index}"));
    let mut keys = ([String::new()].into_iter().chain(infixes))
        .map(|infix| format!("{}{infix}{PROBE_KEY_SUFFIX}", range.start));
    keys.find(|key| {
        key.len() <= MAX_KEY_BYTES
            && range.end.as_ref().is_none_or(|end| key < end)
            && format!("{:?}", HashInterval::from_key(key.as_bytes()).with_depth(depth))
                == partition
    })
}

#[cfg(test)]
mod tests;
