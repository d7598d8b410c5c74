//! Fetches from caches and forwarders what busy holders have left out of their pages.
//!
//! The digest of each fetched segment is computed here from its entries, and each value is checked
//! against its entry. A cache that is stale or wrong therefore costs only time: the holders are then
//! asked for the same data.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, Key, WriteId,
    block_schedule::{BLOCK_BYTES, SourceSpeed},
    packing::Rows,
    page::Digest,
    read_quorum::ReadQuorum,
    referral::Referral,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::{HolderReports, fetch::IDLE_WAITS_PER_TIMEOUT, sources::Source};
use crate::{
    ring::Ring,
    rpc::{
        Encoded, Operation,
        messages::{FetchCachedFragments, FetchSegments, FetchedFragment},
    },
};

/// The part of a forwarder's rate that it has for a second slot.
const BACKUP_RATE_FRACTION: f64 = 0.4;
/// Below this share, the readers' hedges alone would fill an uplink that the forwarders need.
const MIN_SHARE_BYTES: usize = BLOCK_BYTES / 2;
/// The time over which a holder's share of a page counts as its rate.
const SHARE_SECONDS: f64 = 0.2;
/// A forwarder is asked for another one's slot only if that one is this much late.
const BACKUP_DELAY: Duration = Duration::from_millis(150);

/// The times that the segments of slow or failed caches are divided among those that have answered.
const MAX_HEDGE_COUNT: usize = 2;

/// Passes to `read` the segments with `digests`. Each of `caches` sends an equal part of them.
pub(super) async fn fetch_segments(
    ring: &Arc<Ring>,
    read: &mut ReadQuorum,
    caches: Vec<Contact>,
    digests: &[Digest],
    operation: &Operation,
) {
    let request_parts = |caches: Vec<Contact>, digests: &[Digest]| {
        let part_length = digests.len().div_ceil(caches.len().max(1)).max(1);
        let fetch_part = |(cache, part): (Contact, &[_])| {
            let request = Encoded::for_peer(FetchSegments(part.to_vec(), operation.priority));
            let progress = Some(operation.progress.clone());
            ring.call_peer(cache, &request, operation.class, progress)
                .map(move |reply| (cache, reply))
        };
        Vec::from_iter(caches.into_iter().zip(digests.chunks(part_length)).map(fetch_part))
    };
    let mut calls = FuturesUnordered::from_iter(request_parts(caches, digests));
    let (start, mut idle_caches, mut hedge_count) = (ring.runtime.now(), Vec::new(), 0);
    loop {
        let may_hedge = hedge_count < MAX_HEDGE_COUNT && !idle_caches.is_empty();
        let idle_timeout = match may_hedge && idle_caches.len() >= calls.len() {
            true => (ring.runtime.now() - start) / 4,
            false => operation.timeout / IDLE_WAITS_PER_TIMEOUT,
        };
        match operation.run_until_idle(idle_timeout, calls.next()).await {
            Some(Some((cache, reply))) => {
                let segments = reply.unwrap_or_default();
                idle_caches.extend((!segments.is_empty()).then_some(cache));
                for Rows(rows) in segments {
                    let values =
                        Vec::from_iter(rows.iter().map(|(_, (_, value))| &value[..])).concat();
                    let entries = rows.into_iter().map(|(key, (entry, _))| (key, entry)).collect();
                    read.handle_cached_segment(entries, values.into());
                }
                if read.get_answers().list_cached_segments().is_empty() {
                    return;
                }
            }
            _ if may_hedge => {
                hedge_count += 1;
                let lacking = read.get_answers().list_cached_segments();
                calls.extend(request_parts(std::mem::take(&mut idle_caches), &lacking));
            }
            _ => return,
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
/// Returns, for each source, true if its share is so small that it is asked last.
pub(super) fn adjust_for_forwarders(
    ring: &Ring,
    descriptor: &Descriptor,
    holders: &HolderReports,
    sources: &[Source],
    speeds: &mut [SourceSpeed],
) -> Vec<bool> {
    let find_forwarding = |index: usize| holders.forwarders[index].as_ref()?.forwarding.as_ref();
    let reports = holders.reports.iter().flatten();
    let mut shares: Vec<_> = reports.map(|(_, x)| x.shares).collect();
    shares.sort_by_key(|share| (share.is_none(), *share));
    // A holder that has not answered is as busy as most of the others.
    let usual_share = shares.get(shares.len() / 2).copied().flatten();
    let has_forwarders = holders.list_forwarders().next().is_some();
    let mut is_saturated = vec![false; sources.len()];
    for ((source, speed), is_saturated) in sources.iter().zip(speeds).zip(&mut is_saturated) {
        let (index, peer) = (source.fragment_index, source.holder.id);
        let holder = descriptor.slots[index].contact.id;
        let estimate_latency = || {
            let estimate_cold_latency = || {
                2 * ring.rpc.find_round_trip(holder).unwrap_or(holders.get_slowest_latency() / 2)
            };
            ring.rpc.find_round_trip(peer).unwrap_or_else(estimate_cold_latency)
        };
        let shares = holders.reports[index].as_ref().map_or(usual_share, |(_, x)| x.shares);
        if let Some((referral, forwarding)) = source.referral.as_ref().zip(find_forwarding(index)) {
            let (delay, rate_fraction) = match referral.forwarding {
                Some(_) => (Duration::ZERO, 1.0),
                None => (BACKUP_DELAY, BACKUP_RATE_FRACTION),
            };
            speed.latency = estimate_latency() + delay;
            speed.bytes_per_second = forwarding.bytes_per_second.max(1) as f64 * rate_fraction;
        } else if let Some(shares) = shares.filter(|_| peer != ring.get_id()) {
            if peer != holder {
                speed.latency = estimate_latency();
            }
            let share_bytes = if peer == holder { shares.holder_bytes } else { shares.spare_bytes };
            let shared_rate = share_bytes.max(1) as f64 / SHARE_SECONDS;
            speed.bytes_per_second = speed.bytes_per_second.min(shared_rate);
            *is_saturated = has_forwarders && share_bytes < MIN_SHARE_BYTES;
        }
    }
    is_saturated
}
