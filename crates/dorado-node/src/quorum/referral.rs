//! Fetches from caches and forwarders what busy holders have left out of their pages.
//!
//! The digest of each fetched segment is computed here from its entries, and each value is checked
//! against its entry. A cache that is stale or wrong therefore costs only time: the holders are then
//! asked for the same data.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, Key, WriteId, block_schedule::SourceSpeed, packing::Rows, page::Digest,
    read_quorum::ReadQuorum, referral::Referral,
};
use futures::{StreamExt, stream::FuturesUnordered};

use super::{HolderReports, fetch::IDLE_WAITS_PER_TIMEOUT, sources::Source};
use crate::{
    ring::Ring,
    rpc::{
        Encoded, Operation,
        messages::{FetchCachedFragments, FetchSegments, FetchedFragment},
    },
};

/// The part of its uplink that a forwarder is expected to give one reader. Ten fill a home downlink.
const FORWARDER_RATE_FRACTION: f64 = 0.5;
/// The same for its second slot.
const BACKUP_RATE_FRACTION: f64 = 0.2;
/// The time over which a holder's share of a page counts as its rate.
const SHARE_SECONDS: f64 = 0.2;
/// A forwarder is asked for another one's slot only if that one is this much late.
const BACKUP_DELAY: Duration = Duration::from_millis(150);

/// Passes to `read` the segments with `digests`. Each of `caches` sends an equal part of them.
pub(super) async fn fetch_segments(
    ring: &Arc<Ring>,
    read: &mut ReadQuorum,
    caches: Vec<Contact>,
    digests: &[Digest],
    operation: &Operation,
) {
    let part_length = digests.len().div_ceil(caches.len().max(1)).max(1);
    let fetch_part = |(cache, part): (Contact, &[_])| {
        let request = Encoded::for_peer(FetchSegments(part.to_vec(), operation.priority));
        ring.call_peer(cache, &request, operation.class, Some(operation.progress.clone()))
    };
    let mut calls: FuturesUnordered<_> =
        caches.into_iter().zip(digests.chunks(part_length)).map(fetch_part).collect();
    let idle_timeout = operation.timeout / IDLE_WAITS_PER_TIMEOUT;
    while let Some(Some(reply)) = operation.run_until_idle(idle_timeout, calls.next()).await {
        for Rows(rows) in reply.unwrap_or_default() {
            let values = rows.iter().map(|(_, (_, value))| &value[..]).collect::<Vec<_>>().concat();
            let entries = rows.into_iter().map(|(key, (entry, _))| (key, entry)).collect();
            read.handle_cached_segment(entries, values.into());
        }
    }
}

/// Returns the fragments of `writes` that `source` has cached or forwards. They have `byte_count` bytes.
pub(super) async fn fetch_referred_fragments(
    ring: &Arc<Ring>,
    source: &Source,
    writes: Vec<(Key, WriteId)>,
    byte_count: usize,
    reserved_bytes: usize,
    operation: &Operation,
) -> Vec<FetchedFragment> {
    let forwarding = source.referral.as_ref().and_then(|referral| referral.forwarding.as_ref());
    let request = Encoded::for_peer(FetchCachedFragments {
        writes: Rows(writes),
        fragment_index: source.fragment_index as u8,
        byte_count,
        upstreams: forwarding.map_or(Vec::new(), |forwarding| forwarding.upstreams.clone()),
        priority: operation.priority,
    });
    let progress = Some(operation.progress.with_reserved_bytes(reserved_bytes));
    ring.call_peer(source.holder, &request, operation.class, progress).await.unwrap_or_default()
}

impl HolderReports {
    /// Iterates over the named forwarders, each with its slot.
    pub fn list_forwarders(&self) -> impl Iterator<Item = (usize, Referral)> + Clone {
        self.forwarders
            .iter()
            .enumerate()
            .filter_map(|(index, named)| Some((index, named.clone()?)))
    }
}

/// Lists the forwarders, and then each again as the backup of another one's slot. It can encode any
/// fragment of the values that it has read.
pub(super) fn list_forwarding_sources(holders: &HolderReports) -> Vec<Source> {
    let forwarders = holders.list_forwarders();
    let pairs = forwarders.clone().zip(forwarders.clone().cycle().skip(1));
    let backups = pairs
        .filter(|((_, named), (_, next))| named.peer != next.peer)
        .map(|((index, _), (_, next))| (index, Referral { forwarding: None, ..next }));
    let create_source = |(fragment_index, referral): (usize, Referral)| Source {
        holder: referral.peer,
        fragment_index,
        referral: Some(referral),
    };
    forwarders.chain(backups).map(create_source).collect()
}

/// Sets the `speeds` of the forwarders among `sources`, and limits every other source of a forwarded slot
/// to its holder's share. All readers of a crowd would otherwise choose the same holders and spares.
pub(super) fn adjust_for_forwarders(
    ring: &Ring,
    descriptor: &Descriptor,
    holders: &HolderReports,
    sources: &[Source],
    speeds: &mut [SourceSpeed],
) {
    let find_forwarding = |index: usize| holders.forwarders[index].as_ref()?.forwarding.as_ref();
    let reports = holders.reports.iter().flatten();
    let mut shares: Vec<_> = reports.map(|(_, x)| x.share_bytes.unwrap_or(usize::MAX)).collect();
    shares.sort();
    // A holder that has not answered is as busy as most of the others.
    let usual_share = shares.get(shares.len() / 2).copied().filter(|share| *share < usize::MAX);
    for (source, speed) in sources.iter().zip(speeds) {
        let (index, peer) = (source.fragment_index, source.holder.id);
        let holder = descriptor.slots[index].contact.id;
        let estimate_latency = || {
            let estimate_cold_latency = || {
                2 * ring.rpc.find_round_trip(holder).unwrap_or(holders.get_slowest_latency() / 2)
            };
            ring.rpc.find_round_trip(peer).unwrap_or_else(estimate_cold_latency)
        };
        let share_bytes =
            holders.reports[index].as_ref().map_or(usual_share, |(_, x)| x.share_bytes);
        if let Some((referral, forwarding)) = source.referral.as_ref().zip(find_forwarding(index)) {
            let (delay, rate_fraction) = match referral.forwarding {
                Some(_) => (Duration::ZERO, FORWARDER_RATE_FRACTION),
                None => (BACKUP_DELAY, BACKUP_RATE_FRACTION),
            };
            speed.latency = estimate_latency() + delay;
            speed.bytes_per_second =
                forwarding.uplink_bytes_per_second.max(1) as f64 * rate_fraction;
        } else if let Some(share_bytes) = share_bytes.filter(|_| peer != ring.get_id()) {
            if peer != holder {
                speed.latency = estimate_latency();
            }
            let shared_rate = share_bytes.max(1) as f64 / SHARE_SECONDS;
            speed.bytes_per_second = speed.bytes_per_second.min(shared_rate);
        }
    }
}
