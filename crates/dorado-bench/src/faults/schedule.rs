//! What happens to which peer, and when. Times count from the start of the load.

use std::{ops::Range, time::Duration};

/// What follows a departure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    /// Nothing.
    None,
    /// A fresh peer joins at once, and gets `peer_index`.
    FreshPeer { peer_index: usize },
    /// The peer restarts with its disk after `delay`.
    Restart { delay: Duration },
}

/// One fault.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A peer is killed. If the departure `is_silent`, nothing closes or refuses its connections.
    Departure { peer_index: usize, is_silent: bool, replacement: Replacement },
    /// A peer's process is stopped for `duration`.
    Pause { peer_index: usize, duration: Duration },
    /// The packets from `senders` to `receivers` are dropped for `duration`.
    Partition { senders: Vec<usize>, receivers: Vec<usize>, is_two_way: bool, duration: Duration },
}

/// A fault and its time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScheduledFault {
    /// The fault starts as early in this period as it can, or else is left out.
    pub start_period: Range<Duration>,
    /// The fault.
    pub fault: Fault,
}

impl ScheduledFault {
    /// Returns `fault` at `time`, which is never left out.
    pub fn at(time: Duration, fault: Fault) -> ScheduledFault {
        ScheduledFault { start_period: time..Duration::MAX, fault }
    }
}

/// Every fault of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Schedule {
    /// A fault starts only after the previous one of its sequence has ended, its recovery included.
    /// The sequences run concurrently.
    pub sequences: Vec<Vec<ScheduledFault>>,
}

impl Schedule {
    /// Returns a schedule in which none of `faults` waits for another.
    pub fn from_independent_faults(faults: impl IntoIterator<Item = ScheduledFault>) -> Schedule {
        Schedule { sequences: faults.into_iter().map(|fault| vec![fault]).collect() }
    }

    /// Returns the faults of all sequences.
    pub fn list_faults(&self) -> impl Iterator<Item = &ScheduledFault> {
        self.sequences.iter().flatten()
    }
}
