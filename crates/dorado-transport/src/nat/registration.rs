//! Keeps a relay for a peer that others cannot dial, and counts the clients of a relay.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use dorado_core::{Contact, PeerId};
use dorado_net::{CallError, Reachability, RelayedAddress};
use rand::seq::{IteratorRandom, SliceRandom};
use rustc_hash::FxHashMap;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    mapping::Observations,
    reachability::{record_observed_ip, select_listener},
    relay_load::measure_load_percent,
    service::{RelayStatus, Request, call_service},
};
use crate::{connection::Source, transport::Shared};

/// The limit on a relay's clients. They also take at most a quarter of its connections.
const MAX_CLIENT_COUNT: usize = 64;
/// Each failure to register adds this to the delay before the next attempt, up to the warning.
const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);
const WARNING_FAILURE_COUNT: u32 = 20;
/// A relay is slow if another's uplink is this many times as fast. One overflow divides a rate by 2.
const SLOW_RELAY_RATIO: f64 = 2.5;
/// Uplinks of at least 20 Mbit/s count as equal, so that the fastest does not get every client.
const SUFFICIENT_BYTES_PER_SECOND: u64 = 2_500_000;

/// The clients of this relay, and when the registration of each ends.
#[derive(Default)]
pub(crate) struct Clients(FxHashMap<PeerId, Instant>);

impl Clients {
    pub fn count_clients(&mut self) -> usize {
        let now = Instant::now();
        self.0.retain(|_, expires_at| *expires_at > now);
        self.0.len()
    }
}

/// Returns the status of this peer as a relay, for a caller at `source`.
pub(super) fn describe_relay(shared: &Shared, source: Source) -> Result<RelayStatus, String> {
    let address = shared.nat.get_own_address().get_direct();
    let client_count = shared.nat.clients.lock().count_clients() as u32;
    Ok(RelayStatus {
        address: address.ok_or("the peer cannot be dialled, so it cannot be a relay")?,
        source,
        client_count,
        upload_bytes_per_second: shared.uplink.get_bytes_per_second() as u64,
        load_percent: measure_load_percent(shared),
    })
}

/// Makes this peer the relay of `client`, if it has fewer than `client_limit` others.
pub(super) async fn register_client(
    shared: &Shared,
    client: PeerId,
    source: Source,
    client_limit: u32,
    is_renewal: bool,
) -> Result<RelayStatus, String> {
    let interval = shared.options.silence_timeout;
    describe_relay(shared, source)?;
    let client_count = {
        let mut clients = shared.nat.clients.lock();
        clients.0.remove(&client);
        let limit = MAX_CLIENT_COUNT.min(shared.options.max_connection_count / 4);
        let (limit, client_count) = (limit.min(client_limit as usize), clients.count_clients());
        if client_count >= limit {
            return Err(format!("the relay is at its limit of {limit} clients"));
        }
        clients.0.insert(client, Instant::now() + interval + interval / 2);
        client_count as u32
    };
    if is_renewal {
        sleep(interval).await;
    }
    Ok(RelayStatus { client_count, ..describe_relay(shared, source)? })
}

fn send_registration(
    shared: &Arc<Shared>,
    relay: Contact,
    client_limit: u32,
    is_renewal: bool,
) -> impl Future<Output = Result<RelayStatus, CallError>> {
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
    let mut observations = Observations::default();
    loop {
        let _ = own_address.wait_for(|own| !own.reachability.is_direct()).await;
        // A lost relay is replaced by a peer that is connected already, which is faster.
        if !has_lost_relay && named_relays.has_changed().unwrap_or(false) {
            candidates = named_relays.borrow_and_update().clone().unwrap_or_default();
            candidates.shuffle(&mut rand::rng());
        }
        let relay = match candidates.pop() {
            Some(relay) => relay,
            None => select_listener(shared).await,
        };
        let error = tokio::select! {
            error = keep_relay(shared, relay, &mut observations) => error,
            _ = own_address.wait_for(|own| own.reachability.is_direct()) => continue,
        };
        tracing::debug!("no relay: {error}");
        has_lost_relay = shared.nat.get_own_address().reachability == Reachability::Relayed;
        shared.nat.forget_reachability(|old| !old.is_direct());
        shared.nat.probe_wakeup.notify_one();
        if has_lost_relay {
            (candidates, failure_count) = (Vec::new(), 0);
            continue;
        }
        if matches!(error, CallError::Unreachable(_)) {
            shared.pool.lock().forget_listener(relay.address);
        }
        failure_count = failure_count.saturating_add(1);
        if failure_count == WARNING_FAILURE_COUNT {
            tracing::warn!("other peers cannot reach this one, as it has found no relay: {error}");
        }
        sleep(RETRY_DELAY_STEP * (failure_count - 1).min(WARNING_FAILURE_COUNT)).await;
    }
}

/// Returns the limit on the clients of `other` under which it is a better relay than `current`.
///
/// A relay that answers over UDP goes first, then one that is not slow, then one with fewer clients.
fn find_client_limit(current: &RelayStatus, other: &RelayStatus) -> Option<u32> {
    let [current_rate, other_rate] = [current, other]
        .map(|relay| relay.upload_bytes_per_second.min(SUFFICIENT_BYTES_PER_SECOND) as f64);
    let rank_relay = |relay: &RelayStatus, rate: f64, rival_rate: f64| {
        (relay.source.get_udp_address().is_some(), rate * SLOW_RELAY_RATIO > rival_rate)
    };
    let current_rank = rank_relay(current, current_rate, other_rate);
    let limit = match rank_relay(other, other_rate, current_rate).cmp(&current_rank) {
        std::cmp::Ordering::Greater => u32::MAX,
        // A move changes this peer's contact everywhere, so a small difference is tolerated.
        std::cmp::Ordering::Equal => current.client_count * 3 / 4,
        std::cmp::Ordering::Less => 0,
    };
    (other.client_count < limit).then_some(limit)
}

/// Registers with `relay`, moves to any better relay, and returns when that fails.
async fn keep_relay(
    shared: &Arc<Shared>,
    mut relay: Contact,
    observations: &mut Observations,
) -> CallError {
    let mut result = send_registration(shared, relay, u32::MAX, false).await;
    let mut is_new_relay = true;
    loop {
        let status = match result {
            Ok(status) => status,
            Err(error) => return error,
        };
        // The relay may have opened the connection, so that no dial has recorded its address.
        shared.pool.lock().record_listener(status.address, relay.id);
        record_observed_ip(shared, status.source.get_ip());
        shared.nat.relay_load_percent.store(status.load_percent, Ordering::Relaxed);
        let mut record_source = |observer: PeerId, source: Source| {
            if let Some(address) = source.get_udp_address() {
                observations.record_observation(observer, address);
            }
            let mapped = observations.find_mapped_address();
            shared.nat.set_relayed_address(RelayedAddress { relay: status.address, mapped });
        };
        record_source(relay.id, status.source);
        if std::mem::take(&mut is_new_relay) {
            // The other ends learn their new route from the ping.
            shared.pool.lock().ping_relayed_connections();
        }
        let renewal = send_registration(shared, relay, u32::MAX, true);
        let find_better_relay = async {
            let other = select_other_listener(shared, relay.id)?;
            let other_status: RelayStatus =
                call_service(shared, other.into(), &Request::InspectRelay).await.ok()?;
            record_source(other.id, other_status.source);
            let client_limit = find_client_limit(&status, &other_status)?;
            Some((other, send_registration(shared, other, client_limit, false).await.ok()?))
        };
        let better_relay = tokio::select! {
            renewed = renewal => Err(renewed),
            Some(better_relay) = find_better_relay => Ok(better_relay),
        };
        result = match better_relay {
            Ok((other, status)) => {
                (relay, is_new_relay) = (other, true);
                Ok(status)
            }
            Err(renewed) => renewed,
        };
    }
}

fn select_other_listener(shared: &Shared, excluded: PeerId) -> Option<Contact> {
    let listeners = shared.pool.lock().list_listeners();
    listeners.into_iter().filter(|listener| listener.id != excluded).choose(&mut rand::rng())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(upload_mbit: u64, client_count: u32) -> RelayStatus {
        let address = ([192, 0, 2, 1], 7400).into();
        RelayStatus {
            address,
            source: Source::Udp(address),
            client_count,
            upload_bytes_per_second: upload_mbit * 125_000,
            load_percent: 0,
        }
    }

    #[test]
    fn client_moves_for_udp_then_for_a_faster_uplink_then_for_fewer_clients() {
        let tcp_relay =
            RelayStatus { source: Source::Tcp([192, 0, 2, 1].into()), ..create_status(20, 0) };
        for (current, other, expected) in [
            (tcp_relay, create_status(5, 30), Some(u32::MAX)),
            (create_status(5, 0), create_status(20, 30), Some(u32::MAX)),
            (create_status(20, 30), create_status(5, 0), None),
            (create_status(20, 8), create_status(100, 6), None),
            (create_status(20, 8), create_status(10, 5), Some(6)),
        ] {
            assert_eq!(find_client_limit(&current, &other), expected);
        }
    }
}
