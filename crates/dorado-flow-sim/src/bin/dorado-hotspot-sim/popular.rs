//! The scans of one station, as a queue at the uplink of one of its 10 data holders.

use std::{collections::VecDeque, time::Duration};

use dorado_core::{
    quorum::{DATA_FRAGMENT_COUNT, READ_QUORUM},
    referral::{CANDIDATE_READER_COUNT, REFERRAL_UTILIZATION, get_reader_ages},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{HANDSHAKE_BYTES, HANDSHAKE_ROUND_TRIPS, Network};

/// The design load, per peer and second.
const SCAN_RATE: f64 = 0.125;
const WRITE_RATE: f64 = 0.75;
/// The scans that are measured, after as many that are not.
const SCAN_COUNT: usize = 50_000;
/// Encoded lengths: an entry with its key, a segment's digest, and a reply without segments.
const ENTRY_BYTES: f64 = 36.0;
const DIGEST_BYTES: f64 = 20.0;
const REPLY_BYTES: f64 = 200.0;
const SEGMENT_ENTRIES: f64 = 64.0;
/// The hops of a lookup, and the time for which a holder lists a changed segment unasked.
const LOOKUP_HOPS: f64 = 2.0;
const UNSETTLED_S: f64 = 1.5;
/// The time over which a holder averages its upload rate.
const RATE_WINDOW_S: f64 = 3.0;
/// A scan that waits longer for a holder's uplink fails.
const TIMEOUT_S: f64 = 4.0;

/// The flags of `popular`.
#[derive(clap::Args)]
pub struct PopularOptions {
    /// The rank of the station among the writers, which are Zipf 0.8 [default: the median]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    write_rank: Option<u32>,
}

/// What a busy holder leaves to earlier readers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Caching {
    Nothing,
    Fragments,
    Segments,
}

/// The records of a scan, and the length of each.
#[derive(Clone, Copy)]
struct Profile(f64, f64);

const LARGE: Profile = Profile(20.0, 100_000.0);
const SMALL: Profile = Profile(5000.0, 250.0);

fn compute_zipf_share(rank: u32, count: u32, skew: f64) -> f64 {
    f64::from(rank).powf(-skew) / (1..=count).map(|other| f64::from(other).powf(-skew)).sum::<f64>()
}

/// Returns the bytes that one holder sends, if it sends the fragments of `new_count` records.
fn compute_reply_bytes(
    Profile(count, length): Profile,
    caching: Caching,
    new_count: f64,
    is_unsettled: bool,
) -> f64 {
    // The first and the last segment, which one of the 10 holders always lists.
    let edge_count = count.min(2.0 * SEGMENT_ENTRIES + new_count);
    let (listed_count, lacking_count) = match caching {
        Caching::Nothing => (count, 0.0),
        Caching::Fragments => (count, count - new_count),
        Caching::Segments => (edge_count, edge_count - new_count),
    };
    let unsettled_count = if is_unsettled { count.min(SEGMENT_ENTRIES) } else { 0.0 };
    REPLY_BYTES
        + (count / SEGMENT_ENTRIES).ceil() * DIGEST_BYTES
        + lacking_count
        + (listed_count / READ_QUORUM as f64 + unsettled_count) * ENTRY_BYTES
        + new_count * length / DATA_FRAGMENT_COUNT as f64
}

/// Returns the p99 of a station's scans in seconds, and the utilization of a holder's uplink.
fn simulate(
    network: &Network,
    profile: Profile,
    caching: Caching,
    scan_rate: f64,
    write_rate: f64,
) -> (f64, f64) {
    let mut random = StdRng::seed_from_u64(network.seed);
    let mut draw_gap_s = |rate: f64| -(1.0 - random.random::<f64>()).ln() / rate;
    let (upload_rate, page_bytes) = (network.get_upload_rate(), profile.0 * profile.1);
    let ages = get_reader_ages(page_bytes as usize, upload_rate as u64);
    // A scan's peer rarely has a connection to the holders, or to an earlier reader.
    let call_s = (1.0 + HANDSHAKE_ROUND_TRIPS) * network.get_round_trip_s();
    let (mut now_s, mut idle_s, mut next_write_s) = (0.0, 0.0_f64, draw_gap_s(write_rate));
    let (mut reader_times, mut write_times) = (VecDeque::new(), VecDeque::new());
    let (mut sent_rate, mut busy_s, mut latencies) = (0.0, 0.0, Vec::new());
    for index in 0..2 * SCAN_COUNT {
        let gap_s = draw_gap_s(scan_rate);
        now_s += gap_s;
        while next_write_s < now_s {
            write_times.push_front(next_write_s);
            next_write_s += draw_gap_s(write_rate);
        }
        let is_usable = |time_s: &&f64| ages.contains(&Duration::from_secs_f64(now_s - **time_s));
        let readers: Vec<_> =
            reader_times.iter().filter(is_usable).take(CANDIDATE_READER_COUNT).collect();
        let is_busy =
            caching != Caching::Nothing && sent_rate >= REFERRAL_UTILIZATION * upload_rate;
        let reader_s =
            readers.get(index % readers.len().max(1)).filter(|_| is_busy).map(|time_s| **time_s);
        let count_writes = |since_s: f64| {
            write_times.iter().take_while(|time_s| **time_s > since_s).count() as f64
        };
        let new_count = reader_s.map_or(profile.0, |time_s| count_writes(time_s).min(profile.0));
        let used_caching = if reader_s.is_some() { caching } else { Caching::Nothing };
        let byte_count = HANDSHAKE_BYTES
            + compute_reply_bytes(
                profile,
                used_caching,
                new_count,
                count_writes(now_s - UNSETTLED_S) > 0.0,
            );
        let (wait_s, transfer_s) = ((idle_s - now_s).max(0.0), byte_count / upload_rate);
        let is_served = wait_s < TIMEOUT_S;
        let served_s = if is_served { transfer_s } else { 0.0 };
        idle_s = idle_s.max(now_s) + served_s;
        busy_s += served_s;
        sent_rate = (sent_rate * RATE_WINDOW_S + served_s * upload_rate) / (RATE_WINDOW_S + gap_s);
        let download_s = page_bytes / network.get_download_rate();
        let fetch_s = match reader_s {
            Some(_) => wait_s + transfer_s + call_s + download_s,
            None => (wait_s + transfer_s).max(download_s),
        };
        if is_served {
            reader_times.push_front(now_s);
        }
        reader_times.truncate(1024);
        write_times.truncate(profile.0 as usize);
        if index >= SCAN_COUNT {
            latencies.push(if is_served {
                (LOOKUP_HOPS + 1.0) * call_s + fetch_s
            } else {
                f64::INFINITY
            });
        }
    }
    latencies.sort_by(f64::total_cmp);
    (latencies[SCAN_COUNT * 99 / 100], busy_s / now_s)
}

/// Prints the most popular and the median station, for each profile and way of caching.
pub fn print_comparison(network: &Network, options: &PopularOptions) {
    let peer_count = network.peers;
    let get_scan_rate =
        |rank| SCAN_RATE * f64::from(peer_count) * compute_zipf_share(rank, peer_count, 0.99);
    let write_share =
        compute_zipf_share(options.write_rank.unwrap_or(peer_count / 2), peer_count, 0.8);
    let write_rate = WRITE_RATE * f64::from(peer_count) * write_share;
    println!(
        "the most popular station has {:.1} scans/s and {write_rate:.2} writes/s",
        get_scan_rate(1)
    );
    for (name, profile) in [("large", LARGE), ("small", SMALL)] {
        for caching in [Caching::Nothing, Caching::Fragments, Caching::Segments] {
            let [(top_s, utilization), (median_s, _)] = [1, peer_count / 2]
                .map(|rank| simulate(network, profile, caching, get_scan_rate(rank), write_rate));
            println!(
                "{name}, cached: {:9} p99 {:5.0} ms, median station {:4.0} ms, ratio {:.2}; holder's uplink {:3.0}% busy",
                format!("{caching:?}"),
                top_s * 1e3,
                median_s * 1e3,
                top_s / median_s,
                utilization * 100.0
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uplink_without_a_cache_carries_a_tenth_of_every_scan() {
        let network = crate::create_home_network(300);
        let (_, utilization) = simulate(&network, LARGE, Caching::Nothing, 5.0, 0.1);
        assert!((utilization - 5.0 * 200e3 / 2.5e6).abs() < 0.01, "{utilization}");
        assert_eq!(simulate(&network, LARGE, Caching::Nothing, 50.0, 0.1).0, f64::INFINITY);
    }
}
