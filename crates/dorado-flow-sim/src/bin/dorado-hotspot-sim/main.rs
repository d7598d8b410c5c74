//! Flow-level models of the two hotspots, for networks too large to run.
//!
//! Thresholds, partition counts, slot moves and reader ages come from `dorado-core`. Links and
//! messages are models of the peer's. Control messages are assumed never to wait behind writes, and no
//! peer fails.

mod append;
mod scans;

use clap::{Parser, Subcommand};

/// One end of a TLS handshake, in bytes, and its round trips with those of TCP.
const HANDSHAKE_BYTES: f64 = 1300.0;
const HANDSHAKE_ROUND_TRIPS: f64 = 2.0;
/// The hops of a cold lookup.
const LOOKUP_HOPS: f64 = 2.0;
/// The connections that a peer keeps open.
const CONNECTION_COUNT: f64 = 640.0;

/// Simulates a single append point, or scans at the design load
#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    model: Model,
    #[command(flatten)]
    network: Network,
}

#[derive(Subcommand)]
enum Model {
    /// Every peer writes at one append point, one value at a time
    Append(append::AppendOptions),
    /// Scans at the design load, with Zipf 0.99 over one station for each peer
    Popular(scans::PopularOptions),
    /// The same scans, of all stations together, without and with a storm
    MainJob,
}

/// The peers and their links.
#[derive(clap::Args)]
struct Network {
    /// Number of peers
    #[arg(long, global = true, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(14..=1_000_000))]
    peers: u32,
    /// Uplink of a peer, in Mbit/s. Its downlink is 5 times that
    #[arg(long, global = true, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    upload_mbit: u32,
    /// Round trip between two peers, in milliseconds
    #[arg(long, global = true, default_value_t = 80)]
    round_trip_ms: u32,
    /// Seed of the random choices
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
}

impl Network {
    fn get_upload_rate(&self) -> f64 {
        f64::from(self.upload_mbit) * 125e3
    }

    fn get_download_rate(&self) -> f64 {
        5.0 * self.get_upload_rate()
    }

    fn get_round_trip_s(&self) -> f64 {
        f64::from(self.round_trip_ms) / 1e3
    }

    /// Returns the share of calls to a random peer that need a new connection.
    fn get_cold_share(&self) -> f64 {
        (1.0 - CONNECTION_COUNT / f64::from(self.peers)).max(0.0)
    }

    /// Returns the mean bytes that each end sends to open a call to a random peer.
    fn get_handshake_bytes(&self) -> f64 {
        self.get_cold_share() * HANDSHAKE_BYTES
    }

    /// Returns the mean time of a call to a random peer, without its transfers.
    fn get_call_s(&self) -> f64 {
        (1.0 + self.get_cold_share() * HANDSHAKE_ROUND_TRIPS) * self.get_round_trip_s()
    }
}

fn main() {
    let Options { model, network } = Options::parse();
    println!("simulated at flow level: {} peers", network.peers);
    match model {
        Model::Append(options) => append::print_timeline(&append::simulate(&network, &options)),
        Model::MainJob => scans::print_main_job(&network),
        Model::Popular(options) => scans::print_comparison(&network, &options),
    }
}

#[cfg(test)]
fn create_home_network(peers: u32) -> Network {
    Network { peers, upload_mbit: 20, round_trip_ms: 80, seed: 1 }
}
