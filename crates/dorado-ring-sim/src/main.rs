//! Runs one simulation, and prints the simulated figures.

use clap::Parser;
use dorado_ring_sim::{
    placement::{PlacementOptions, fixed_ids::simulate_fixed_ids, simulate_placement},
    routing::{RoutingOptions, simulate_routing},
    traffic::{generate_stations, parse_positive},
};

/// Simulates placement and routing with Dorado's own policies
#[derive(Parser)]
enum Command {
    /// Fill an empty cluster with drifting Zipf traffic
    Balance(PlacementOptions),
    /// Place the same traffic on fixed peer ids under one retrained global CDF, as a baseline
    FixedIds {
        /// Peers over which the fragments of a key are hashed
        #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(14..))]
        window: u32,
        /// Growth of the data between two trainings
        #[arg(long, default_value_t = 0.05, value_parser = parse_positive)]
        retraining_growth: f64,
        #[command(flatten)]
        options: PlacementOptions,
    },
    /// Gossip under churn, and count the hops of cold lookups
    Routing(RoutingOptions),
}

fn main() {
    match Command::parse() {
        Command::Balance(options) => {
            simulate_placement(&options).iter().for_each(|checkpoint| println!("{checkpoint}"));
        }
        Command::Routing(options) => println!("{}", simulate_routing(&options)),
        Command::FixedIds { window, retraining_growth, options } => {
            let stations = generate_stations(&options.traffic, options.peers, options.seed);
            let [peer_count, window_size] =
                [options.peers, window.min(options.peers)].map(|count| count as usize);
            println!(
                "{}",
                simulate_fixed_ids(&stations, peer_count, window_size, retraining_growth)
            );
        }
    }
}
