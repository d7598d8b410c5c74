//! Finds a firewall that admits some helpers and not others, such as that of a site with several peers.
//!
//! One helper that reaches this peer shows nothing about the rest of the network, so others repeat its
//! probe. See `journal/bug-firewalled-peer-stays-direct.md`.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use dorado_core::Contact;
use dorado_net::Reachability;
use futures::future::join_all;
use rand::seq::SliceRandom;

use super::{reachability::send_probe, relay_delay::is_answer_timely};
use crate::transport::Shared;

/// The helpers that one check asks.
const MAX_HELPER_COUNT: usize = 8;
/// A helper is blocked if this many of its probes in a row fail, although its answers are timely.
const ATTEMPT_COUNT: u32 = 3;
/// One helper with a broken link must not make every relay give up.
const MIN_BLOCKED_COUNT: usize = 2;
/// A check follows one in this many successful probes, and more of the first ones.
const PROBES_PER_CHECK: u32 = 16;

#[derive(Default)]
pub(super) struct FirewallCheck {
    probe_count: u32,
    /// The helpers that could not connect to this peer at the last check.
    blocked_helpers: Vec<Contact>,
}

/// Returns true if two addresses may be those of one site: in one /16, or in one /32 of IPv6.
fn is_same_site(left: IpAddr, right: IpAddr) -> bool {
    match (left, right) {
        (IpAddr::V4(left), IpAddr::V4(right)) => left.octets()[..2] == right.octets()[..2],
        (IpAddr::V6(left), IpAddr::V6(right)) => left.octets()[..4] == right.octets()[..4],
        _ => false,
    }
}

/// Returns true if `helper` cannot connect to `address`, or `None` if its probe has no result for that address.
async fn is_probe_blocked(
    shared: &Arc<Shared>,
    helper: Contact,
    address: SocketAddr,
) -> Option<bool> {
    let (reply, _) = send_probe(shared, helper, address.port()).await.ok()?;
    (reply.is_representative && reply.observed_ip == address.ip()).then_some(!reply.is_nonce_sent)
}

impl FirewallCheck {
    /// Returns true until the second successful probe. The first has no check, so that a peer joins at once.
    pub fn is_first_check_pending(&self) -> bool {
        self.probe_count < 2
    }

    async fn is_helper_blocked(
        &self,
        shared: &Arc<Shared>,
        helper: Contact,
        address: SocketAddr,
    ) -> bool {
        if self.blocked_helpers.contains(&helper) {
            return is_probe_blocked(shared, helper, address).await == Some(true);
        }
        for _ in 0..ATTEMPT_COUNT {
            if is_probe_blocked(shared, helper, address).await != Some(true)
                || !is_answer_timely(shared, helper.id).await
            {
                return false;
            }
        }
        true
    }

    /// Follows a probe in which `helper` has reached `address`. Returns helpers that cannot, if there are enough.
    pub async fn find_blocked_helpers(
        &mut self,
        shared: &Arc<Shared>,
        helper: Contact,
        address: SocketAddr,
    ) -> Option<Vec<Contact>> {
        let is_due = shared.nat.get_own_address().reachability == Reachability::Relayed
            || !self.blocked_helpers.is_empty()
            || self.probe_count.is_power_of_two()
            || self.probe_count > 0 && self.probe_count.is_multiple_of(PROBES_PER_CHECK);
        self.probe_count = self.probe_count.wrapping_add(1);
        if !is_due {
            return None;
        }
        let mut others = shared.pool.lock().list_listeners(&[helper]);
        others.shuffle(&mut rand::rng());
        others.sort_by_key(|other| {
            (!self.blocked_helpers.contains(other), is_same_site(other.address.ip(), address.ip()))
        });
        let mut blocked_helpers: Vec<Contact> = Vec::new();
        others.truncate(MAX_HELPER_COUNT);
        // Each silent helper would delay the result by a silence timeout.
        let answers = join_all(others.iter().map(|other| is_answer_timely(shared, other.id))).await;
        for (other, is_timely) in others.into_iter().zip(answers) {
            if blocked_helpers.len() < MIN_BLOCKED_COUNT
                && (is_timely || self.blocked_helpers.contains(&other))
                && blocked_helpers.iter().all(|blocked| blocked.id != other.id)
                && self.is_helper_blocked(shared, other, address).await
            {
                blocked_helpers.push(other);
            }
        }
        self.blocked_helpers.clone_from(&blocked_helpers);
        (blocked_helpers.len() >= MIN_BLOCKED_COUNT).then_some(blocked_helpers)
    }
}
