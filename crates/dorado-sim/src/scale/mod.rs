//! The main job on thousands of production peers. `docs/testing/scale-simulator.md` has the method.
//!
//! A run starts a joined network (`bootstrap`), preloads it, sends the `workload` under `churn`
//! (`load`), and ends with an `audit`. The peers run in parallel (`simulation`), on a `network` that
//! charges for connections. The result is a function of the options and of the build.

mod audit;
mod bootstrap;
mod checker;
mod churn;
mod critical_path;
mod file_system;
mod load;
mod network;
mod options;
mod report;
mod simulation;
mod workload;

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

pub use critical_path::Breakdown;
use dorado_core::PeerId;
use dorado_net::{RootKey, Scope, TransportOptions};
use dorado_node::{DEFAULT_FAILURE_TIMEOUT, Node, NodeConfig};
pub use network::ConnectionModel;
pub use options::{Profile, ScaleOptions, Setting};
use rayon::prelude::*;
pub use report::{Latencies, NetworkState, PeriodReport, ScaleReport};

use self::{
    churn::ChurnSchedule,
    network::{AccessLink, Network, Presence, Router},
    simulation::{Simulation, get_contact},
    workload::Workload,
};
use crate::{Random, network::find_host_index};

const ROUND_TRIP: Duration = Duration::from_millis(80);
const FIELD_LOSS_RATE: f64 = 0.002;
/// The limits of `dorado node --profile home` that differ from the library's defaults.
const HOME_DIALS_PER_SECOND: u32 = 50;
const HOME_STORAGE_BYTES: u64 = 10_000_000_000;

/// The state of one run.
struct Run<'a> {
    options: &'a ScaleOptions,
    simulation: Simulation,
    workload: Arc<Workload>,
    /// The host through which each station writes.
    station_hosts: Vec<usize>,
    /// The settings that all peers share.
    config: NodeConfig,
    /// The credential with which every peer writes.
    token: String,
    random: Random,
    log_progress: &'a (dyn Fn(&str) + Sync),
}

/// Runs the main job, and passes a line to `log_progress` after each phase.
pub fn run_main_job(
    options: &ScaleOptions,
    log_progress: impl Fn(&str) + Sync,
) -> Result<ScaleReport, String> {
    let thread_count = options.threads.map_or(0, NonZeroUsize::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
    let pool = pool.map_err(|error| format!("cannot start the threads: {error}"))?;
    pool.install(|| {
        let mut random = Random::from_seed(options.seed);
        let churn = ChurnSchedule::generate(options, &mut random.fork_stream());
        Run::new(options, churn.host_count, random, &log_progress).run_phases(&churn)
    })
}

fn draw_link(setting: Setting, random: &mut Random) -> AccessLink {
    if setting == Setting::Home {
        return AccessLink::HOME;
    }
    let routers = [(Router::Reachable, 2), (Router::ConeNat, 4), (Router::SymmetricNat, 1)];
    let megabits = [((5, 25), 1), ((20, 100), 3), ((100, 300), 1)];
    let (uplink, downlink) = random.choose_weighted(&megabits).expect("a weight is positive");
    AccessLink {
        uplink_bytes_per_second: uplink * 1_000_000 / 8,
        downlink_bytes_per_second: downlink * 1_000_000 / 8,
        router: random.choose_weighted(&routers).expect("a weight is positive"),
    }
}

fn create_network(setting: Setting, host_count: usize, random: &mut Random) -> Network {
    let hosts = (0..host_count).map(|_| {
        let id = PeerId(std::array::from_fn(|_| random.generate_u64() as u8));
        (id, draw_link(setting, random))
    });
    let transport_options = TransportOptions {
        dials_per_second: HOME_DIALS_PER_SECOND,
        silence_timeout: DEFAULT_FAILURE_TIMEOUT,
        ..TransportOptions::default()
    };
    let mut network = Network::new(hosts, ROUND_TRIP, ConnectionModel::TCP, transport_options);
    if setting == Setting::Field {
        network.loss_rate = FIELD_LOSS_RATE;
    }
    network
}

impl<'a> Run<'a> {
    fn new(
        options: &'a ScaleOptions,
        host_count: usize,
        mut random: Random,
        log_progress: &'a (dyn Fn(&str) + Sync),
    ) -> Run<'a> {
        let workload = Workload::new(options, &mut random.fork_stream());
        let network = create_network(options.setting, host_count, &mut random.fork_stream());
        let root_key = RootKey::from_seed(std::array::from_fn(|_| random.generate_u64() as u8));
        let mut config = NodeConfig::new(get_contact(&network, 0), root_key.get_public_key());
        config.range_size_bytes = options.range_size.as_u64();
        config.routing_table_size = options.routing_table_size;
        config.store.storage_limit_bytes = Some(HOME_STORAGE_BYTES);
        let hosts = random.sample_items((0..options.peers).collect(), options.peers);
        let station_hosts =
            hosts.into_iter().cycle().take(workload.station_count.max(options.peers));
        Run {
            options,
            simulation: Simulation::new(network, &mut random.fork_stream()),
            station_hosts: station_hosts.collect(),
            workload: Arc::new(workload),
            config,
            token: root_key.issue_credential_from_seed(Scope::Operator, [0; 32]).to_token(),
            random,
            log_progress,
        }
    }

    fn run_phases(mut self, churn: &ChurnSchedule) -> Result<ScaleReport, String> {
        let options = self.options;
        let positions = self.start_network()?;
        self.log_state("joined");
        self.preload_stations(&positions)?;
        self.log_state("settled");
        let initial_state = self.measure_state();
        let outcomes = self.run_load(&churn.events)?;
        let final_state = self.measure_state();
        self.simulation.run_for(options.recovery);
        self.log_state("recovered");
        let audit = self.audit_stations();
        let requests: Vec<_> = self.workload.arrivals.iter().copied().zip(outcomes).collect();
        let count_requests_before = |period_index| {
            let time = options.warmup + options.duration * period_index;
            requests.partition_point(|(arrival, _)| arrival.time < time)
        };
        let summarize_period = |index| {
            let range = count_requests_before(index)..count_requests_before(index + 1);
            PeriodReport::new(&requests[range], self.workload.top_station)
        };
        let violations = requests.iter().filter_map(|(_, outcome)| outcome.violation.clone());
        Ok(ScaleReport {
            periods: (0..options.periods).map(summarize_period).collect(),
            initial_state,
            final_state,
            range_count: audit.ranges.len(),
            lost_range_count: audit.lost_ranges.len(),
            unreadable_station_count: audit.unreadable_station_count,
            violations: violations.chain(audit.violations).collect(),
        })
    }

    fn measure_state(&self) -> NetworkState {
        let network = &self.simulation.network;
        let count_stale_records = |node: &Node| {
            let indexes =
                node.sample_join_addresses(usize::MAX).into_iter().filter_map(find_host_index);
            indexes.filter(|index| network.get_presence(*index) != Presence::Running).count() as u64
        };
        let nodes: Vec<_> = self.simulation.list_nodes().collect();
        let state = NetworkState {
            stale_record_count: nodes.par_iter().copied().map(count_stale_records).sum(),
            lookup_hop_counts: self.simulation.departed_hop_counts,
            ..NetworkState::default()
        };
        nodes.into_iter().map(Node::get_status).fold(state, NetworkState::add_peer)
    }

    fn log_state(&self, phase: &str) {
        (self.log_progress)(&format!(
            "{phase} at {:.0?}: {}",
            self.simulation.get_time(),
            self.measure_state()
        ));
    }
}
