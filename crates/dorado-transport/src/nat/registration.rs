//! Keeps a relay for a peer that others cannot dial, and counts the clients of a relay.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use dorado_core::{Contact, PeerId};
use dorado_net::{CallError, Reachability};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    direct_start::PublicEndpoint,
    reachability::{find_other_listener, record_observed_ip, select_listener},
    relay_delay::{find_faster_relay, list_other_relays},
    relay_load::{RelayOffer, create_offer},
    service::{RegisterReply, Request, call_service},
};
use crate::transport::Shared;

/// The limit on a relay's clients. They also take at most a quarter of its connections.
const MAX_CLIENT_COUNT: usize = 64;
/// Each failure to register adds this to the delay before the next attempt, up to the warning.
const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);
const WARNING_FAILURE_COUNT: u32 = 20;
/// The other relays that a client asks after it has taken a new one. It asks one at each renewal.
const INITIAL_COMPARISON_COUNT: usize = 3;

struct Registration {
    expires_at: Instant,
    endpoint: Option<PublicEndpoint>,
}

/// The clients of this relay, and the last peers that were clients of any relay.
#[derive(Default)]
pub(crate) struct Clients(FxHashMap<PeerId, Registration>, super::recent_set::RecentSet<PeerId>);

impl Clients {
    pub fn has_relayed(&self, peer: PeerId) -> bool {
        self.1.contains(&peer)
    }

    pub fn remember_client(&mut self, client: PeerId) {
        self.1.insert(client);
    }

    pub(super) fn find_endpoint(&self, client: PeerId) -> Option<PublicEndpoint> {
        self.0.get(&client)?.endpoint
    }

    pub fn count_clients(&mut self) -> usize {
        let now = Instant::now();
        self.0.retain(|_, registration| registration.expires_at > now);
        self.0.len()
    }
}

/// Makes this peer the relay of `client`, unless `current_offer` is as good as its own.
pub(super) async fn register_client(
    shared: &Shared,
    client: PeerId,
    observed_ip: IpAddr,
    current_offer: Option<RelayOffer>,
    is_renewal: bool,
    endpoint: Option<PublicEndpoint>,
) -> Result<RegisterReply, String> {
    let interval = shared.options.silence_timeout;
    let get_address = || {
        let address = shared.nat.get_own_address().get_direct();
        address.ok_or("the peer cannot be dialled, so it cannot be a relay")
    };
    get_address()?;
    {
        let mut clients = shared.nat.clients.lock();
        clients.0.remove(&client);
        let limit = MAX_CLIENT_COUNT.min(shared.options.max_connection_count / 4);
        let client_count = clients.count_clients();
        if client_count >= limit {
            return Err(format!("the relay is at its limit of {limit} clients"));
        }
        let offer = create_offer(shared, client_count as u32);
        if current_offer.is_some_and(|current_offer| !offer.is_better_than(current_offer)) {
            return Err("the current relay is as good".to_owned());
        }
        let expires_at = Instant::now() + interval + interval / 2;
        clients.0.insert(client, Registration { expires_at, endpoint });
        clients.remember_client(client);
    }
    pin_connection(shared, client);
    if is_renewal {
        sleep(interval).await;
    }
    let other_client_count = shared.nat.clients.lock().count_clients().saturating_sub(1);
    let offer = create_offer(shared, other_client_count as u32);
    Ok(RegisterReply { relay_address: get_address()?, observed_ip, offer })
}

/// Keeps the connection between a relay and its client, which has no call between two renewals.
fn pin_connection(shared: &Shared, peer: PeerId) {
    shared.pool.lock().pin_connection(peer, 2 * shared.options.silence_timeout);
}

pub(super) fn send_registration(
    shared: &Arc<Shared>,
    relay: Contact,
    current_offer: Option<RelayOffer>,
    is_renewal: bool,
) -> impl Future<Output = Result<RegisterReply, CallError>> {
    let endpoint = shared.nat.get_public_endpoint();
    call_service(shared, relay.into(), &Request::Register { current_offer, is_renewal, endpoint })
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

/// Returns false for an IPv6 `address` if this peer listens on IPv4. Peers without IPv6 could not reach it there.
pub(super) fn is_suitable_relay(shared: &Shared, address: SocketAddr) -> bool {
    shared.nat.listen_address.is_ipv6() || address.ip().to_canonical().is_ipv4()
}

/// Registers with `relay` if it beats `offer`, and returns its reply if its advertised address is suitable.
async fn try_other_relay(
    shared: &Arc<Shared>,
    relay: Contact,
    offer: Option<RelayOffer>,
) -> Option<RegisterReply> {
    let reply = send_registration(shared, relay, offer, false).await.ok()?;
    is_suitable_relay(shared, reply.relay_address).then_some(reply)
}

/// Asks up to `comparison_count` random relays, and registers with the first that beats `offer`, if there is one.
async fn find_better_relay(
    shared: &Arc<Shared>,
    relay: Contact,
    offer: Option<RelayOffer>,
    comparison_count: usize,
) -> Option<(Contact, RegisterReply)> {
    for other in list_other_relays(shared, relay.id).into_iter().take(comparison_count) {
        if let Some(reply) = try_other_relay(shared, other, offer).await {
            return Some((other, reply));
        }
    }
    None
}

/// Registers with another relay once `relay` is measured to be slow, whatever their offers.
async fn leave_slow_relay(shared: &Arc<Shared>, relay: Contact) -> (Contact, RegisterReply) {
    loop {
        let other = find_faster_relay(shared, relay.id).await;
        if let Some(reply) = try_other_relay(shared, other, None).await {
            tracing::info!(address = %relay.address, "leaving a relay whose answers are late");
            shared.nat.slow_relays.lock().record_relay(relay.id);
            return (other, reply);
        }
    }
}

/// Registers with `relay`, moves to any relay with a better offer or delay, and returns when that fails.
pub(super) async fn keep_relay(shared: &Arc<Shared>, mut relay: Contact) -> CallError {
    let mut result = send_registration(shared, relay, None, false).await;
    let mut is_new_relay = true;
    let mut delay_monitor = Box::pin(leave_slow_relay(shared, relay));
    loop {
        let reply = match result {
            Ok(reply) => reply,
            Err(error) => return error,
        };
        let address = Some(reply.relay_address);
        pin_connection(shared, relay.id);
        shared.pool.lock().own_relay = Some(Contact { address: reply.relay_address, ..relay });
        record_observed_ip(shared, reply.observed_ip);
        shared
            .nat
            .relay_share
            .limiter
            .set_bytes_per_second(reply.offer.uplink_bytes_per_second.max(1) as f64);
        shared.nat.update_own_address(|old| !old.is_direct(), Reachability::Relayed, address);
        let comparison_count = if is_new_relay { INITIAL_COMPARISON_COUNT } else { 1 };
        if std::mem::take(&mut is_new_relay) {
            // The other ends learn their new route from the ping.
            shared.pool.lock().ping_quic_connections();
        }
        let renewal = send_registration(shared, relay, None, true);
        let offer = is_suitable_relay(shared, reply.relay_address).then_some(reply.offer);
        let comparison = find_better_relay(shared, relay, offer, comparison_count);
        let better_relay = tokio::select! {
            renewed = renewal => Err(renewed),
            Some(better_relay) = comparison => Ok(better_relay),
            faster_relay = &mut delay_monitor => Ok(faster_relay),
        };
        result = match better_relay {
            Ok((other, reply)) => {
                (relay, is_new_relay) = (other, true);
                delay_monitor.set(leave_slow_relay(shared, relay));
                Ok(reply)
            }
            Err(renewed) => renewed,
        };
    }
}
