//! Keeps a relay for a peer that others cannot dial, and counts the clients of a relay.

use std::{net::IpAddr, sync::Arc, time::Duration};

use dorado_core::{Contact, PeerId};
use dorado_net::{CallError, Reachability};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    reachability::{find_other_listener, record_observed_ip, select_listener},
    service::{RegisterReply, Request, call_service},
};
use crate::transport::Shared;

/// The limit on a relay's clients. They also take at most a quarter of its connections.
const MAX_CLIENT_COUNT: usize = 64;
/// Each failure to register adds this to the delay before the next attempt, up to the warning.
const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);
const WARNING_FAILURE_COUNT: u32 = 20;

/// The clients of this relay with the end of each registration, and the last peers that were clients
/// of any relay.
#[derive(Default)]
pub(crate) struct Clients(FxHashMap<PeerId, Instant>, super::recent_set::RecentSet<PeerId>);

impl Clients {
    pub fn has_relayed(&self, peer: PeerId) -> bool {
        self.1.contains(&peer)
    }

    pub fn remember_client(&mut self, client: PeerId) {
        self.1.insert(client);
    }

    pub fn count_clients(&mut self) -> usize {
        let now = Instant::now();
        self.0.retain(|_, expires_at| *expires_at > now);
        self.0.len()
    }
}

/// Makes this peer the relay of `client`, if it has fewer than `client_limit` others.
pub(super) async fn register_client(
    shared: &Shared,
    client: PeerId,
    observed_ip: IpAddr,
    client_limit: u32,
    is_renewal: bool,
) -> Result<RegisterReply, String> {
    let interval = shared.options.silence_timeout;
    let get_address = || {
        let address = shared.nat.get_own_address().get_direct();
        address.ok_or("the peer cannot be dialled, so it cannot be a relay")
    };
    get_address()?;
    let client_count = {
        let mut clients = shared.nat.clients.lock();
        clients.0.remove(&client);
        let limit = MAX_CLIENT_COUNT.min(shared.options.max_connection_count / 4);
        let (limit, client_count) = (limit.min(client_limit as usize), clients.count_clients());
        if client_count >= limit {
            return Err(format!("the relay is at its limit of {limit} clients"));
        }
        clients.0.insert(client, Instant::now() + interval + interval / 2);
        clients.remember_client(client);
        client_count as u32
    };
    pin_connection(shared, client);
    if is_renewal {
        sleep(interval).await;
    }
    Ok(RegisterReply { relay_address: get_address()?, observed_ip, client_count })
}

/// Keeps the connection between a relay and its client, which has no call between two renewals.
fn pin_connection(shared: &Shared, peer: PeerId) {
    shared.pool.lock().pin_connection(peer, 2 * shared.options.silence_timeout);
}

fn send_registration(
    shared: &Arc<Shared>,
    relay: Contact,
    client_limit: u32,
    is_renewal: bool,
) -> impl Future<Output = Result<RegisterReply, CallError>> {
    call_service(shared, relay.into(), &Request::Register { client_limit, is_renewal })
}

/// Keeps this peer registered with a relay whenever a probe has found that it needs one.
/// `named_relays` are those that the helper of the last failed probe has named.
pub(super) async fn run_registration(
    shared: &Arc<Shared>,
    mut named_relays: watch::Receiver<Option<Vec<Contact>>>,
) {
    let mut own_address = shared.nat.own_address.subscribe();
    let _ = named_relays.wait_for(Option::is_some).await;
    named_relays.mark_changed();
    let (mut candidates, mut failure_count) = (Vec::new(), 0u32);
    let mut has_lost_relay = false;
    // Without this list, connected peers that refuse would hide the others.
    let mut tried_relays = Vec::new();
    loop {
        let _ = own_address.wait_for(|own| !own.reachability.is_direct()).await;
        // A lost relay is replaced by a peer that is connected already, which is faster.
        if !has_lost_relay && named_relays.has_changed().unwrap_or(false) {
            candidates = named_relays.borrow_and_update().clone().unwrap_or_default();
            candidates.shuffle(&mut rand::rng());
        }
        let relay = match candidates.pop().or_else(|| find_other_listener(shared, &tried_relays)) {
            Some(relay) => relay,
            None => {
                tried_relays.clear();
                select_listener(shared).await
            }
        };
        let error = tokio::select! {
            error = keep_relay(shared, relay) => error,
            _ = own_address.wait_for(|own| own.reachability.is_direct()) => continue,
        };
        tracing::debug!("no relay: {error}");
        has_lost_relay = shared.nat.get_own_address().reachability == Reachability::Relayed;
        shared.nat.update_own_address(|old| !old.is_direct(), Reachability::Unknown, None);
        shared.nat.probe_wakeup.notify_one();
        if has_lost_relay {
            (candidates, tried_relays, failure_count) = (Vec::new(), Vec::new(), 0);
            continue;
        }
        if !tried_relays.contains(&relay) {
            tried_relays.push(relay);
        }
        if matches!(error, CallError::Unreachable(_) | CallError::Absent(_)) {
            shared.pool.lock().forget_listener(relay.address);
        }
        failure_count = failure_count.saturating_add(1);
        if failure_count == WARNING_FAILURE_COUNT {
            tracing::warn!("other peers cannot reach this one, as it has found no relay: {error}");
        }
        sleep(RETRY_DELAY_STEP * (failure_count - 1).min(WARNING_FAILURE_COUNT)).await;
    }
}

/// Registers with `relay`, moves to any relay with fewer clients, and returns when that fails.
pub(super) async fn keep_relay(shared: &Arc<Shared>, mut relay: Contact) -> CallError {
    let mut result = send_registration(shared, relay, u32::MAX, false).await;
    let mut is_new_relay = true;
    loop {
        let reply = match result {
            Ok(reply) => reply,
            Err(error) => return error,
        };
        let address = Some(reply.relay_address);
        pin_connection(shared, relay.id);
        shared.pool.lock().own_relay = Some(Contact { address: reply.relay_address, ..relay });
        record_observed_ip(shared, reply.observed_ip);
        shared.nat.update_own_address(|old| !old.is_direct(), Reachability::Relayed, address);
        if std::mem::take(&mut is_new_relay) {
            // The other ends learn their new route from the ping.
            shared.pool.lock().ping_quic_connections();
        }
        let renewal = send_registration(shared, relay, u32::MAX, true);
        let find_better_relay = async {
            let other = select_listener(shared).await;
            // A move changes this peer's contact everywhere, so a small difference is tolerated.
            let client_limit = reply.client_count * 3 / 4;
            if other.id == relay.id || client_limit == 0 {
                return None;
            }
            Some((other, send_registration(shared, other, client_limit, false).await.ok()?))
        };
        let better_relay = tokio::select! {
            renewed = renewal => Err(renewed),
            Some(better_relay) = find_better_relay => Ok(better_relay),
        };
        result = match better_relay {
            Ok((other, reply)) => {
                (relay, is_new_relay) = (other, true);
                Ok(reply)
            }
            Err(renewed) => renewed,
        };
    }
}
