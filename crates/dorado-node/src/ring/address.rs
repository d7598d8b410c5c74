//! Keeps this peer's record at the address that its transport advertises.

use std::{net::IpAddr, sync::Arc};

use dorado_core::Contact;
use dorado_net::{Destination, TrafficClass};

use super::Ring;
use crate::rpc::{Encoded, messages::Publish};

/// Seed addresses that are called at a time while this peer has no address.
const SEED_CALL_COUNT: usize = 2;
/// The seeds are called at one in this many checks for an address.
const CHECKS_PER_SEED_CALL: u32 = 3;

/// This peer's source address, and the routing table's count of changes and of live peers. An eviction
/// changes only the last.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ZoneInputs(IpAddr, u64, usize);

impl Ring {
    /// Returns this peer's id and its current address.
    pub fn get_contact(&self) -> Contact {
        let address = self.rpc.get_advertised_address();
        Contact { address: address.unwrap_or(self.config.contact.address), ..self.config.contact }
    }

    /// Changes this peer's record if its address has changed. Gossip then spreads the record.
    pub(super) fn refresh_own_address(&self) {
        let contact = self.get_contact();
        // Two processes can have the same advertised address: a relay's, or a configured one.
        let is_advertised = self.rpc.get_advertised_address().is_some();
        let table = &mut self.membership.lock().table;
        if is_advertised {
            table.set_version_tag(self.incarnation);
        }
        if table.get_own_record().contact != contact {
            table.update_own_record(|record| record.contact = contact);
        }
    }

    /// Derives this peer's zone from its address, unless one is configured. That reads the whole routing
    /// table, so it is skipped while the inputs equal `last_inputs`.
    pub(super) fn refresh_default_zone(&self, last_inputs: &mut Option<ZoneInputs>) {
        let Some(own) = self.rpc.get_source_ip().filter(|_| self.config.zone.is_empty()) else {
            return;
        };
        let table = &mut self.membership.lock().table;
        let inputs = ZoneInputs(own, table.get_change_count(), table.get_ring().len());
        if last_inputs.replace(inputs) == Some(inputs) {
            return;
        }
        table.update_default_zone(own);
    }

    /// Returns once this peer has an address. A record without one would be reported dead. The
    /// transport learns the address from peers that it has dialled, so this calls the seeds.
    pub(super) async fn wait_for_address(self: &Arc<Self>) {
        let mut check_count = 0u32;
        while self.get_contact().address.ip().is_unspecified() {
            if check_count.is_multiple_of(CHECKS_PER_SEED_CALL) {
                for address in self.sample_seed_addresses(SEED_CALL_COUNT) {
                    let request = Encoded::for_peer(Publish(Vec::new()));
                    let destination = Destination { address, peer: None };
                    let call = self.rpc.call_destination(
                        destination,
                        &request,
                        TrafficClass::Control,
                        None,
                    );
                    self.runtime.spawn(async move {
                        super::gossip::warn_if_incompatible(destination, &call.await);
                    });
                }
            }
            check_count = check_count.wrapping_add(1);
            self.runtime.sleep(self.timing.address_check_interval).await;
        }
    }
}
