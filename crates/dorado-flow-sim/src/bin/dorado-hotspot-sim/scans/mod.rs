//! Scans at the design load: those of the most popular station, and those of all stations.

mod station;

use dorado_core::quorum::{DATA_FRAGMENT_COUNT, READ_QUORUM, SLOT_COUNT};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::station::{Referrals, Station, compute_percentile, simulate};
use crate::Network;

/// The design load, per peer and second.
const SCAN_RATE: f64 = 0.125;
const WRITE_RATE: f64 = 0.75;
/// The quantiles of the scans' distribution over the stations that the main job simulates.
const STRATUM_COUNT: u32 = 400;
/// The scans of each that count, and the least time that it runs before, to fill its caches.
const STRATUM_SCAN_COUNT: usize = 500;
const WARMUP_S: f64 = 40.0;

/// The flags of `popular`.
#[derive(clap::Args)]
pub struct PopularOptions {
    /// The rank of the station among the writers, which are Zipf 0.8 [default: the median]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    write_rank: Option<u32>,
    /// The scans of each station that are measured, after as many that are not
    #[arg(long, default_value_t = 25_000, value_parser = clap::value_parser!(u32).range(100..))]
    scans: u32,
}

fn compute_zipf_share(rank: u32, count: u32, skew: f64) -> f64 {
    f64::from(rank).powf(-skew) / (1..=count).map(|other| f64::from(other).powf(-skew)).sum::<f64>()
}

/// Returns a station of each profile, without its rates.
fn list_profiles() -> [(&'static str, Station); 2] {
    [("large", 20, 100_000.0), ("small", 5000, 250.0)].map(|(name, record_count, value_bytes)| {
        let fragment_rate =
            SCAN_RATE * (record_count * (READ_QUORUM + 1)) as f64 + WRITE_RATE * SLOT_COUNT as f64;
        let other_rate = fragment_rate * value_bytes / DATA_FRAGMENT_COUNT as f64;
        let (scan_rate, write_rate) = (0.0, 0.0);
        (
            name,
            Station {
                record_count,
                value_bytes,
                scan_rate,
                write_rate,
                other_rate,
                is_in_storm: false,
            },
        )
    })
}

/// Prints the latency of all scans, for each profile, without and with a storm.
///
/// Each stratum is an equal share of the scans. It is one station, with a random rank among the writers.
pub fn print_main_job(network: &Network) {
    let peer_count = f64::from(network.peers);
    let mut random = StdRng::seed_from_u64(network.seed);
    let (mut rank, mut cumulative_share) = (0, 0.0);
    let top_share = compute_zipf_share(1, network.peers, 0.99);
    let get_fraction = |rank: u32| top_share * f64::from(rank).powf(-0.99);
    let mut rates = Vec::new();
    for stratum in 0..STRATUM_COUNT {
        while cumulative_share < (f64::from(stratum) + 0.5) / f64::from(STRATUM_COUNT) {
            rank += 1;
            cumulative_share += get_fraction(rank);
        }
        let write_share =
            compute_zipf_share(random.random_range(1..=network.peers), network.peers, 0.8);
        rates.push((
            SCAN_RATE * peer_count * get_fraction(rank),
            WRITE_RATE * peer_count * write_share,
        ));
    }
    for (name, profile) in list_profiles() {
        for (condition, is_in_storm) in [("calm", false), ("storm", true)] {
            let simulate_stratum = |&(scan_rate, write_rate): &(f64, f64)| {
                let station = Station { scan_rate, write_rate, is_in_storm, ..profile };
                let count = STRATUM_SCAN_COUNT.max((scan_rate * WARMUP_S) as usize);
                let outcome = simulate(network, station, Referrals::CachesAndRelays, count);
                outcome
                    .latencies_s
                    .into_iter()
                    .step_by(count / STRATUM_SCAN_COUNT)
                    .take(STRATUM_SCAN_COUNT)
            };
            let latencies_s: Vec<f64> = rates.iter().flat_map(simulate_stratum).collect();
            let [p50, p90, p99] =
                [50, 90, 99].map(|percent| compute_percentile(&latencies_s, percent) * 1e3);
            let failure_count = latencies_s.iter().filter(|latency| latency.is_infinite()).count();
            let failure_percent = 100.0 * failure_count as f64 / latencies_s.len() as f64;
            println!(
                "{name}, {condition}: p50 {p50:.0} ms, p90 {p90:.0} ms, p99 {p99:.0} ms; {failure_percent:.3}% failed"
            );
        }
    }
}

/// Prints the most popular and the median station, for each profile and kind of referral.
pub fn print_comparison(network: &Network, options: &PopularOptions) {
    let peer_count = network.peers;
    let [top_rate, median_rate] = [1, peer_count / 2]
        .map(|rank| SCAN_RATE * f64::from(peer_count) * compute_zipf_share(rank, peer_count, 0.99));
    let write_share =
        compute_zipf_share(options.write_rank.unwrap_or(peer_count / 2), peer_count, 0.8);
    let write_rate = WRITE_RATE * f64::from(peer_count) * write_share;
    println!("the most popular station has {top_rate:.1} scans/s and {write_rate:.2} writes/s");
    for (name, profile) in list_profiles() {
        for referrals in [Referrals::None, Referrals::Caches, Referrals::CachesAndRelays] {
            let [top, median] = [top_rate, median_rate].map(|scan_rate| {
                let station = Station { scan_rate, write_rate, ..profile };
                simulate(network, station, referrals, options.scans as usize)
            });
            let [top_s, median_s] =
                [&top, &median].map(|outcome| compute_percentile(&outcome.latencies_s, 99));
            println!(
                "{name}, referrals: {:15} p99 {:5.0} ms, median station {:4.0} ms, ratio {:.2}; holder's uplink {:3.0}% busy, last failure at {:.0} s",
                format!("{referrals:?}"),
                top_s * 1e3,
                median_s * 1e3,
                top_s / median_s,
                top.utilization * 100.0,
                top.last_failure_s
            );
        }
    }
}
