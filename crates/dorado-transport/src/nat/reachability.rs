//! Finds out whether other peers can dial this one, and at which address.
//!
//! A helper, which is any peer that this one has dialled, connects to this peer's source address
//! and sends a nonce. The nonce shows that the port leads to this process and not to another behind
//! the same router. A helper connects to no other address than its caller's.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, atomic::Ordering},
    time::{Duration, SystemTime},
};

use dorado_core::{Contact, PeerId};
use dorado_net::{CallError, Reachability};
use rand::seq::IndexedRandom;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

use super::{
    firewall::FirewallCheck,
    observation::run_observations,
    port_mapping::run_port_mapping,
    registration::run_registration,
    service::{Nonce, ProbeReply, Request, call_service},
};
use crate::{listener::HandshakeSlot, transport::Shared};

/// The first byte of a probe. No TLS record starts with it.
pub(crate) const PROBE_MARKER: u8 = b'P';
/// Silence timeouts between two probes of a reachable peer.
const DIRECT_PROBE_TIMEOUTS: u32 = 5;
/// Silence timeouts between two probes of a peer that has a relay.
const RELAYED_PROBE_TIMEOUTS: u32 = 40;
/// A gap in the process's time of this many silence timeouts is taken for sleep.
const SLEEP_TIMEOUTS: u32 = 4;
/// Failed probes in a row that a reachable peer ignores while its source address is unchanged.
const MAX_FAILURE_COUNT: u32 = 3;
const LISTED_LISTENER_COUNT: usize = 8;
/// The delay after a probe without a result. It doubles each time that every helper has been tried.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Keeps the own address of a peer that has no configured one current. Never returns.
pub(crate) async fn run_address_discovery(shared: Arc<Shared>) {
    let (candidates, candidate_receiver) = watch::channel(None);
    tokio::join!(
        run_probes(&shared, candidates),
        run_registration(&shared, candidate_receiver),
        run_observations(&shared),
        run_port_mapping(&shared),
        run_sleep_detector(&shared),
    );
}

/// Returns a random peer that this one has dialled, other than `excluded`.
pub(super) fn find_other_listener(shared: &Shared, excluded: &[Contact]) -> Option<Contact> {
    shared.pool.lock().list_listeners(excluded).choose(&mut rand::rng()).copied()
}

/// Returns a random peer that this one has dialled, and waits if there is none.
pub(super) async fn select_listener(shared: &Shared) -> Contact {
    let wakeup = shared.pool.lock().listener_wakeup.clone();
    loop {
        let notified = wakeup.notified();
        if let Some(contact) = find_other_listener(shared, &[]) {
            return contact;
        }
        notified.await;
    }
}

/// Returns `listener` if it is still connected, and otherwise a random one.
pub(super) async fn keep_or_select_listener(shared: &Shared, listener: Option<Contact>) -> Contact {
    match listener.filter(|old| shared.pool.lock().find_listener(old.address) == Some(old.id)) {
        Some(listener) => listener,
        None => select_listener(shared).await,
    }
}

/// Probes now and then. `candidates` gets the relays that a helper has named when a probe has failed.
async fn run_probes(shared: &Arc<Shared>, candidates: watch::Sender<Option<Vec<Contact>>>) {
    let (nat, interval) = (&shared.nat, shared.options.silence_timeout);
    let mut mapping = nat.port_mapping.port.subscribe();
    let mut failure_count = 0;
    // Helpers may see different addresses of one host, so a helper that has succeeded is kept.
    let mut last_helper = None;
    // The helpers that have given no result since the last one that has.
    let mut tried_helpers = Vec::new();
    // Those of them that have answered, as one on this peer's own LAN does.
    let mut fallback_relays = Vec::new();
    let mut retry_delay = MIN_RETRY_DELAY;
    let mut firewall_check = FirewallCheck::default();
    loop {
        let helper = if tried_helpers.is_empty() {
            let has_helper = find_other_listener(shared, &[]).is_some();
            nat.is_probe_conclusive.fetch_and(has_helper, Ordering::Relaxed);
            keep_or_select_listener(shared, last_helper.take()).await
        } else if let Some(helper) = find_other_listener(shared, &tried_helpers) {
            sleep(MIN_RETRY_DELAY).await;
            helper
        } else {
            if !fallback_relays.is_empty() {
                candidates.send_replace(Some(std::mem::take(&mut fallback_relays)));
            }
            tried_helpers.clear();
            retry_delay = (2 * retry_delay).min(interval * DIRECT_PROBE_TIMEOUTS);
            sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            continue;
        };
        let mapped_port = *mapping.borrow_and_update();
        let port = mapped_port.unwrap_or(nat.listen_address.port());
        let result = send_probe(shared, helper, port).await;
        let is_conclusive = result.as_ref().is_ok_and(|(reply, _)| reply.is_representative);
        nat.is_probe_conclusive.store(is_conclusive, Ordering::Relaxed);
        let (reply, is_reached) = match result {
            Ok((reply, is_reached)) if reply.is_representative => (reply, is_reached),
            result => {
                match result {
                    Ok((reply, _)) => {
                        fallback_relays.push(helper);
                        for Contact { id, address } in reply.listeners {
                            shared.pool.lock().record_listener(address, id);
                        }
                    }
                    Err(CallError::Refused(reason)) => tracing::debug!("probe refused: {reason}"),
                    Err(_) => shared.pool.lock().forget_listener(helper.address),
                }
                tried_helpers.push(helper);
                continue;
            }
        };
        (tried_helpers, fallback_relays, retry_delay) = (Vec::new(), Vec::new(), MIN_RETRY_DELAY);
        let has_moved = record_observed_ip(shared, reply.observed_ip);
        let mut probe_timeouts = DIRECT_PROBE_TIMEOUTS;
        let address = SocketAddr::new(reply.observed_ip, port);
        let blocked_helpers = match is_reached {
            true => firewall_check.find_blocked_helpers(shared, helper, address).await,
            false => None,
        };
        nat.is_firewalled.store(blocked_helpers.is_some(), Ordering::Relaxed);
        if is_reached && blocked_helpers.is_none() {
            let reachability = mapped_port.map_or(Reachability::Direct, |_| Reachability::Mapped);
            nat.update_own_address(|_| true, reachability, Some(address));
            (failure_count, last_helper) = (0, Some(helper));
            if firewall_check.is_first_check_pending() {
                probe_timeouts = 1;
            }
        } else if nat.get_own_address().reachability.is_direct()
            && !is_reached
            && !has_moved
            && failure_count < MAX_FAILURE_COUNT
        {
            // A probe can be lost on a busy link, and a relay that gives up strands its clients.
            let has_accepted = nat.has_accepted_session.swap(false, Ordering::Relaxed);
            failure_count = if has_accepted { 0 } else { failure_count + 1 };
            probe_timeouts = 1;
        } else {
            let was_mapped = nat.get_own_address().reachability == Reachability::Mapped;
            nat.update_own_address(Reachability::is_direct, Reachability::Unknown, None);
            candidates.send_replace(Some(
                blocked_helpers.unwrap_or([reply.listeners, vec![helper]].concat()),
            ));
            nat.port_mapping.request_mapping(was_mapped);
            probe_timeouts = RELAYED_PROBE_TIMEOUTS;
        }
        let wait_for_trigger = async {
            tokio::select! {
                Ok(()) = mapping.changed() => {}
                () = async { sleep(interval).await; nat.probe_wakeup.notified().await } => {}
            }
        };
        let _ = timeout(interval * probe_timeouts, wait_for_trigger).await;
    }
}

/// Returns the helper's reply, and true if its nonce has arrived at the listener.
pub(super) async fn send_probe(
    shared: &Arc<Shared>,
    helper: Contact,
    port: u16,
) -> Result<(ProbeReply, bool), CallError> {
    let (nonce, (sender, receiver)) = (rand::random(), oneshot::channel());
    *shared.nat.pending_probe.lock() = Some((nonce, sender));
    // An open connection serves the call, even if the helper has left `helper.address`.
    let dialled_address = shared.pool.lock().find_dialled_address(helper.id);
    let dialled_address = dialled_address.unwrap_or(helper.address);
    let request = Request::Probe { dialled_address, port, nonce };
    let reply: ProbeReply = call_service(shared, helper.into(), &request).await?;
    let is_reached =
        reply.is_nonce_sent && timeout(shared.get_silence_timeout(), receiver).await.is_ok();
    Ok((reply, is_reached))
}

/// Reads a probe from a socket that the listener has accepted.
pub(crate) async fn receive_probe(shared: &Shared, mut socket: TcpStream) -> io::Result<()> {
    let mut message = [0; 1 + size_of::<Nonce>()];
    socket.read_exact(&mut message).await?;
    let probe = shared.nat.pending_probe.lock().take_if(|(nonce, _)| *nonce == message[1..]);
    probe.into_iter().for_each(|(_, sender)| _ = sender.send(()));
    Ok(())
}

/// Takes `address`, at which `sender` has reached the listener, if no helper can verify this peer's
/// address. That holds for the first peer of a network, and for the first to return after an outage.
fn adopt_dialled_address(shared: &Shared, sender: PeerId, address: SocketAddr) {
    let (nat, own) = (&shared.nat, shared.nat.get_own_address());
    let confirmation = *nat.address_confirmation.lock();
    let pool = shared.pool.lock();
    let find_connection_id = |peer| Some(pool.find_direct_connection(peer)?.id);
    // A connection that this peer has dialled shows nothing about its listener.
    let connection_id = find_connection_id(sender);
    let Some(connection_id) = connection_id.filter(|_| pool.find_dialled_address(sender).is_none())
    else {
        return;
    };
    let is_confirmed = confirmation.is_some_and(|(peer, id)| find_connection_id(peer) == Some(id));
    drop(pool);
    let is_verified = nat.is_probe_conclusive.load(Ordering::Relaxed);
    let is_adopted =
        own.address.is_none_or(|old| match (is_private(old.ip()), is_private(address.ip())) {
            _ if own.reachability == Reachability::Configured => false,
            _ if own.reachability == Reachability::Relayed => false,
            (false, true) => false,
            _ if is_verified && nat.is_firewalled.load(Ordering::Relaxed) => false,
            _ if own.reachability == Reachability::Unknown => true,
            (true, false) => !is_verified,
            _ => !is_verified && (!is_confirmed || old == address),
        });
    if is_adopted {
        *nat.address_confirmation.lock() = Some((sender, connection_id));
        let is_mapped = *nat.port_mapping.port.borrow() == Some(address.port());
        let reachability = if is_mapped { Reachability::Mapped } else { Reachability::Direct };
        nat.update_own_address(|old| old == own.reachability, reachability, Some(address));
    }
}

/// Sends `nonce` to `address`, which is on the host of `sender`, which has dialled `dialled_address`.
pub(super) async fn answer_probe(
    shared: &Arc<Shared>,
    sender: PeerId,
    dialled_address: SocketAddr,
    address: SocketAddr,
    nonce: Nonce,
) -> Result<ProbeReply, String> {
    adopt_dialled_address(shared, sender, dialled_address);
    let own_address = shared.nat.get_own_address().get_direct();
    let is_representative =
        own_address.is_some_and(|own| is_private(own.ip()) || !is_private(address.ip()));
    let mut is_nonce_sent = false;
    if is_representative {
        let slot = HandshakeSlot::reserve(shared, address.ip());
        let _slot = slot.ok_or("the helper is at its connection limit")?;
        let send_nonce = async {
            #[cfg(test)]
            if *shared.unreachable_address.lock() == Some(address) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            let message = [&[PROBE_MARKER][..], &nonce].concat();
            TcpStream::connect(address).await?.write_all(&message).await
        };
        let result = timeout(shared.options.silence_timeout / 3, send_nonce).await;
        is_nonce_sent = matches!(result, Ok(Ok(())));
    }
    let listeners = shared.pool.lock().list_listeners(&[]);
    let listeners = listeners.sample(&mut rand::rng(), LISTED_LISTENER_COUNT).copied().collect();
    Ok(ProbeReply { observed_ip: address.ip(), is_representative, is_nonce_sent, listeners })
}

/// Returns true for an address that only hosts on the same site, or behind the same carrier-grade
/// NAT (100.64.0.0/10), can dial.
pub(super) fn is_private(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) if matches!(ip.octets(), [100, 64..128, ..]) => true,
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback() || ip.is_unicast_link_local(),
    }
}

/// Records the source address that another peer sees. Returns true if it has changed.
pub(super) fn record_observed_ip(shared: &Shared, ip: IpAddr) -> bool {
    let has_moved = shared.nat.observed_ip.lock().replace(ip).is_some_and(|old_ip| old_ip != ip);
    if has_moved {
        tracing::debug!(%ip, "other peers see a new source address");
        shared.nat.observation_wakeup.notify_one();
    }
    has_moved
}

/// Closes every connection after the machine has slept. Their NAT mappings may be gone and their
/// other ends have given up on them, so a call on one would count against a healthy peer.
async fn run_sleep_detector(shared: &Shared) {
    let interval = shared.options.silence_timeout;
    loop {
        // The monotonic clock stops during suspend.
        let started_at = SystemTime::now();
        sleep(interval).await;
        let elapsed = started_at.elapsed().unwrap_or(Duration::ZERO);
        if elapsed > interval * SLEEP_TIMEOUTS {
            tracing::info!("reconnecting after a pause of {} s", elapsed.as_secs());
            let error = CallError::Refused("this peer was asleep".to_owned());
            shared.pool.lock().close_connections(&error);
            shared.nat.probe_wakeup.notify_one();
            shared.nat.observation_wakeup.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn addresses_behind_a_carrier_grade_nat_are_private() {
        for (second_byte, expected) in [(63, false), (64, true), (127, true), (128, false)] {
            assert_eq!(super::is_private([100, second_byte, 0, 1].into()), expected);
        }
    }
}
