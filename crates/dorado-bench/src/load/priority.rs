//! Gives the load generator its CPU time among far more peers than cores.
//!
//! `dorado cluster` starts each peer in a session of its own, and Linux divides saturated CPUs equally
//! between sessions (see "The autogroup feature" in sched(7)). All threads of the generator would
//! together get the share of one peer, so it would send late and measure its own queue.

use std::{fs, io, thread::available_parallelism};

use crate::log_progress;

const AUTOGROUP_PATH: &str = "/proc/self/autogroup";
/// The nice value with the highest weight, which is that of 87 peers.
const LOWEST_NICE_VALUE: &str = "-20";
/// Up to this many peers for each core, the share of one peer is enough for the generator.
const MAX_PEERS_PER_CORE: usize = 4;

/// Keeps the weight of this process's session raised until it is dropped.
pub struct PriorityGuard {
    previous_nice_value: String,
}

impl PriorityGuard {
    /// Raises the weight if `peer_count` local peers could starve the generator. That requires
    /// `CAP_SYS_NICE`, and a failure is logged.
    pub fn acquire(peer_count: usize) -> Option<PriorityGuard> {
        if peer_count <= MAX_PEERS_PER_CORE * available_parallelism().map_or(1, usize::from) {
            return None;
        }
        let raise_weight = || {
            let state = fs::read_to_string(AUTOGROUP_PATH)?;
            let previous_nice_value = state.split_whitespace().last().unwrap_or("0").to_owned();
            fs::write(AUTOGROUP_PATH, LOWEST_NICE_VALUE)?;
            io::Result::Ok(PriorityGuard { previous_nice_value })
        };
        let log_error = |error: &io::Error| {
            log_progress(format_args!(
                "cannot change {AUTOGROUP_PATH}, so the peers may starve the generator: {error}"
            ));
        };
        raise_weight().inspect_err(log_error).ok()
    }
}

impl Drop for PriorityGuard {
    fn drop(&mut self) {
        // The session includes the shell that has started the benchmark.
        if let Err(error) = fs::write(AUTOGROUP_PATH, &self.previous_nice_value) {
            log_progress(format_args!("cannot restore {AUTOGROUP_PATH}: {error}"));
        }
    }
}
