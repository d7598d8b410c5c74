//! Finds out whether other peers can dial this one, and at which address.
//!
//! A helper, which is any peer that this one has dialled, connects to this peer's source address
//! and sends a nonce. The nonce shows that the port leads to this process and not to another behind
//! the same router. A helper connects to no other address than its caller's.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    num::NonZeroU16,
    sync::{Arc, atomic::Ordering},
    time::{Duration, SystemTime},
};

use dorado_core::Contact;
use dorado_net::{CallError, Reachability};
use rand::seq::IndexedRandom;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

use super::{
    observation::run_observations,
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

/// Keeps the own address of a peer that has no configured one current. Never returns.
pub(crate) async fn run_address_discovery(shared: Arc<Shared>) {
    let (candidates, candidate_receiver) = watch::channel(None);
    tokio::join!(
        run_probes(&shared, candidates),
        run_registration(&shared, candidate_receiver),
        run_observations(&shared),
        run_sleep_detector(&shared),
    );
}

/// Returns a random peer that this one has dialled, and waits if there is none.
pub(super) async fn select_listener(shared: &Shared) -> Contact {
    let wakeup = shared.pool.lock().listener_wakeup.clone();
    loop {
        let notified = wakeup.notified();
        if let Some(contact) = shared.pool.lock().list_listeners().choose(&mut rand::rng()) {
            return *contact;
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
    let mut port_mapper: Option<portmapper::Client> = None;
    let mut mapping = watch::channel(None::<std::net::SocketAddrV4>).1;
    let mut failure_count = 0;
    // Helpers may see different addresses of one host, so a helper that has succeeded is kept.
    let mut last_helper = None;
    loop {
        let helper = keep_or_select_listener(shared, last_helper.take()).await;
        let mapped_port = mapping.borrow_and_update().map(|address| address.port());
        let port = mapped_port.unwrap_or(nat.listen_address.port());
        let (reply, is_reached) = match send_probe(shared, helper, port).await {
            Ok((reply, is_reached)) if reply.is_representative => (reply, is_reached),
            result => {
                if let Ok((reply, _)) = result {
                    for Contact { id, address } in reply.listeners {
                        shared.pool.lock().record_listener(address, id);
                    }
                }
                shared.pool.lock().forget_listener(helper.address);
                sleep(interval / 10).await;
                continue;
            }
        };
        let has_moved = record_observed_ip(shared, reply.observed_ip);
        let mut probe_timeouts = DIRECT_PROBE_TIMEOUTS;
        if is_reached {
            let reachability = mapped_port.map_or(Reachability::Direct, |_| Reachability::Mapped);
            nat.update_own_address(|_| true, reachability, Some((reply.observed_ip, port).into()));
            (failure_count, last_helper) = (0, Some(helper));
        } else if nat.get_own_address().reachability.is_direct()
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
            candidates.send_replace(Some([reply.listeners, vec![helper]].concat()));
            if shared.options.is_port_mapping_enabled {
                let mapper = port_mapper.get_or_insert_with(|| {
                    let protocol = portmapper::Protocol::Tcp;
                    let config = portmapper::Config { protocol, ..Default::default() };
                    let mapper = portmapper::Client::new(config);
                    mapping = mapper.watch_external_address();
                    mapper
                });
                request_mapping(mapper, nat.listen_address.port(), was_mapped).await;
            }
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

/// Asks the router, by UPnP, PCP or NAT-PMP, to forward a TCP port to the listener.
async fn request_mapping(mapper: &portmapper::Client, port: u16, is_mapping_lost: bool) {
    if is_mapping_lost {
        mapper.deactivate();
    }
    // The library requests a mapping with the protocols that this finds.
    let _ = mapper.probe().await;
    mapper.update_local_port(NonZeroU16::new(port).expect("a bound listener has a port"));
    mapper.procure_mapping();
}

/// Returns the helper's reply, and true if its nonce has arrived at the listener.
async fn send_probe(
    shared: &Arc<Shared>,
    helper: Contact,
    port: u16,
) -> Result<(ProbeReply, bool), CallError> {
    let (nonce, (sender, receiver)) = (rand::random(), oneshot::channel());
    *shared.nat.pending_probe.lock() = Some((nonce, sender));
    let request = Request::Probe { dialled_address: helper.address, port, nonce };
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

/// Sends `nonce` to `address`, which is on the host that has dialled `dialled_address`.
pub(super) async fn answer_probe(
    shared: &Arc<Shared>,
    dialled_address: SocketAddr,
    address: SocketAddr,
    nonce: Nonce,
) -> Result<ProbeReply, String> {
    // The first peer of a network has nobody to ask, and learns its address from the second.
    if shared.nat.get_own_address().address.is_none() {
        let is_unknown = |reachability| reachability == Reachability::Unknown;
        shared.nat.update_own_address(is_unknown, Reachability::Direct, Some(dialled_address));
    }
    let own_address = shared.nat.get_own_address().get_direct();
    let is_representative =
        own_address.is_some_and(|own| is_private(own.ip()) || !is_private(address.ip()));
    let mut is_nonce_sent = false;
    if is_representative {
        let slot = HandshakeSlot::reserve(shared, address.ip());
        let _slot = slot.ok_or("the helper is at its connection limit")?;
        let send_nonce = async {
            let message = [&[PROBE_MARKER][..], &nonce].concat();
            TcpStream::connect(address).await?.write_all(&message).await
        };
        let result = timeout(shared.options.silence_timeout / 3, send_nonce).await;
        is_nonce_sent = matches!(result, Ok(Ok(())));
    }
    let listeners = shared.pool.lock().list_listeners();
    let listeners = listeners.sample(&mut rand::rng(), LISTED_LISTENER_COUNT).copied().collect();
    Ok(ProbeReply { observed_ip: address.ip(), is_representative, is_nonce_sent, listeners })
}

/// Returns true for an address that only hosts on the same site can dial.
fn is_private(ip: IpAddr) -> bool {
    match ip {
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
