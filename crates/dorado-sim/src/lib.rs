//! Dorado's deterministic simulator.
//!
//! It runs the production peer in one thread on virtual time, with a simulated network and disks.
//! A run is a pure function of its seed. [`run_seed`] draws a cluster, a workload and faults at
//! random; [`run_scenario`] runs a script. Both check everything that the clients saw.
//! [`scale`] runs the main job on thousands of peers, in several threads.

/// A run is mostly small allocations, which take a seventh of its time with glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

mod checkers;
mod cluster;
mod executor;
pub mod history;
mod network;
mod random;
pub mod scale;
mod swarm;
mod trace;
mod violation;

pub use checkers::{
    DescriptorChecker, Fill, FragmentAccount, FragmentLedger, SteadyLoad,
    check_deletion_frees_space, check_full_network, check_history, check_idle_traffic, check_leave,
    check_loss_recovery, check_recovery, check_repair_under_load, check_repair_without_sources,
    check_slow_peers, check_spares,
};
pub use cluster::{
    ClientError, Cluster, ClusterOptions, CounterRace, Counters, CrashKind, PurgeStep, Report,
    confirm_known_holders, run_scenario,
};
pub use dorado_node::messages;
pub use executor::{Executor, Process, ProcessOptions, Slowness};
pub use history::History;
pub use network::{FaultId, LinkOptions, Message, Network, Verdict, get_host_address};
pub use random::Random;
pub use swarm::{Fault, run_seed};
pub use trace::build_trace_subscriber;
pub use violation::{Violation, ViolationKind};
