//! Reaches peers behind NATs. `docs/design/nat.md` describes the protocol.
//!
//! A peer that others cannot dial keeps a connection to one that they can, its *relay*. Its contact
//! has the relay's address and the public address of its own UDP socket. A dialler sends its
//! handshake to both, and the connection takes the direct path as soon as that answers. It is the
//! same QUIC handshake on every path, so a relay can neither read a connection nor admit a peer.

mod datagram_queue;
mod datagrams;
mod envelope;
mod mapping;
mod reachability;
mod registration;
mod relay;
mod relay_load;
mod route;
mod service;

use std::{
    net::{IpAddr, SocketAddr},
    sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering},
};

use dorado_net::{Reachability, RelayedAddress};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use self::envelope::Announcement;
pub(crate) use self::{
    datagram_queue::DatagramQueue,
    datagrams::{prepare_for_dial, receive_envelope, record_contact, send_through_relay},
    reachability::{PROBE_MARKER, receive_probe, run_address_discovery},
    relay::{forward_envelope, forward_introduction, release_envelopes},
    route::Route,
    service::{answer_request, send_hello},
};

/// How this peer can be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnAddress {
    pub reachability: Reachability,
    /// The own listener or the relay's. It keeps its last value while `reachability` is `Unknown`.
    pub address: Option<SocketAddr>,
    /// `Some` if `address` is a relay's.
    pub relayed: Option<RelayedAddress>,
}

impl OwnAddress {
    fn from_listener(reachability: Reachability, address: SocketAddr) -> OwnAddress {
        OwnAddress { reachability, address: Some(address), relayed: None }
    }

    /// Returns the address if it leads to this peer's own listener.
    fn get_direct(&self) -> Option<SocketAddr> {
        self.address.filter(|_| self.reachability.is_direct())
    }

    /// Returns the address for this peer's contact.
    pub fn get_advertised(&self) -> Option<SocketAddr> {
        self.relayed.map(RelayedAddress::pack).or(self.address)
    }
}

/// The NAT state of one transport. None of its locks is held while taking another.
pub(crate) struct Nat {
    listen_address: SocketAddr,
    pub own_address: watch::Sender<OwnAddress>,
    /// Notified when this peer's address may have changed.
    pub probe_wakeup: Notify,
    /// The source address of this peer's connections, as other peers last saw it.
    observed_ip: Mutex<Option<IpAddr>>,
    /// True if a peer has dialled the listener since the last failed probe.
    pub has_accepted_session: AtomicBool,
    /// The nonce of the probe in progress.
    pending_probe: Mutex<Option<(service::Nonce, oneshot::Sender<()>)>>,
    pub clients: Mutex<registration::Clients>,
    relay_state: Mutex<relay::RelayState>,
    load_meter: Mutex<relay_load::LoadMeter>,
    /// The load that this peer's relay has last reported.
    relay_load_percent: AtomicU8,
    pub forwarded_bytes: AtomicU64,
}

impl Nat {
    pub fn new(listen_address: SocketAddr, advertised_address: Option<SocketAddr>) -> Nat {
        let address = advertised_address
            .or(Some(listen_address).filter(|address| !address.ip().is_unspecified()));
        let reachability =
            if address.is_some() { Reachability::Configured } else { Reachability::Unknown };
        Nat {
            listen_address,
            own_address: watch::Sender::new(OwnAddress { reachability, address, relayed: None }),
            probe_wakeup: Notify::new(),
            observed_ip: Mutex::default(),
            has_accepted_session: AtomicBool::new(false),
            pending_probe: Mutex::default(),
            clients: Mutex::default(),
            relay_state: Mutex::default(),
            load_meter: Mutex::new(relay_load::LoadMeter::new()),
            relay_load_percent: AtomicU8::new(0),
            forwarded_bytes: AtomicU64::new(0),
        }
    }

    pub fn get_own_address(&self) -> OwnAddress {
        *self.own_address.borrow()
    }

    /// Replaces the own address with what `update` returns for it, if anything.
    fn update_own_address(&self, update: impl FnOnce(OwnAddress) -> Option<OwnAddress>) {
        self.own_address.send_if_modified(|own| {
            let Some(new) = update(*own).filter(|new| new != own) else { return false };
            *own = new;
            match new.address.filter(|_| new.reachability != Reachability::Unknown) {
                Some(address) => tracing::info!(%address, "reachability: {}", new.reachability),
                None => tracing::info!("reachability: {}", new.reachability),
            }
            true
        });
    }

    /// Sets the reachability to `Unknown` if `condition` holds for it.
    fn forget_reachability(&self, condition: impl FnOnce(Reachability) -> bool) {
        let reachability = Reachability::Unknown;
        self.update_own_address(|own| {
            condition(own.reachability).then_some(OwnAddress { reachability, ..own })
        });
    }

    /// Advertises `address`, unless other peers can dial this one.
    pub fn set_relayed_address(&self, address: RelayedAddress) {
        self.update_own_address(|own| {
            (!own.reachability.is_direct()).then_some(OwnAddress {
                reachability: Reachability::Relayed,
                address: Some(address.relay),
                relayed: Some(address),
            })
        });
    }

    fn create_announcement(&self) -> Announcement {
        let own = self.get_own_address();
        match own.relayed.filter(|_| own.reachability == Reachability::Relayed) {
            Some(address) => Announcement {
                relay_load_percent: self.relay_load_percent.load(Ordering::Relaxed),
                ..address.into()
            },
            None => Announcement { udp_address: own.get_direct(), ..Announcement::default() },
        }
    }
}
