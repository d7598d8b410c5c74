//! An operator's requests: to create the first range, to find damage, to start a generation for a lost
//! range, to merge its archives, and to close its loss.
//!
//! This component collects answers from peers, and [`dorado_core::recovery`] and [`dorado_core::archive`]
//! decide what they mean. A peer only proposes a descriptor that has no predecessor. The root key must sign
//! it, so no peer ever creates a range because it found none.

mod archive_exports;
mod archive_inventory;
mod archive_maintenance;
mod archive_records;
mod archive_registry;
mod archived_keys;
mod archives;
mod cancellation;
mod closure;
mod declaration;
mod displaced_readings;
mod first_replacement;
mod fragment_evidence;
mod generations;
mod holder_search;
mod installation;
mod inventory;
mod merge_writer;
mod peer_checks;
mod restore_acceptance;
mod revocation_impact;
mod unavailable;
mod unknown_ranges;

use std::{sync::Arc, time::Duration};

use dorado_core::recovery::Force;

use self::peer_checks::PeerStateCache;
pub use self::{archive_maintenance::run_archive_maintenance, archive_registry::ArchiveRegistry};
use crate::{
    coordinator::Coordinator,
    ring::{Ring, SilentAddressCache},
};

/// One request of an operator.
pub struct Recovery {
    ring: Arc<Ring>,
    coordinator: Arc<Coordinator>,
    timeout: Duration,
    force: Force,
    peer_states: PeerStateCache,
    address_cache: SilentAddressCache,
}

impl Recovery {
    pub fn new(
        ring: Arc<Ring>,
        coordinator: Arc<Coordinator>,
        force: Force,
        timeout: Duration,
    ) -> Recovery {
        let (peer_states, address_cache) = Default::default();
        Recovery { ring, coordinator, timeout, force, peer_states, address_cache }
    }
}
