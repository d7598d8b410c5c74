//! Asks the router, by UPnP, PCP or NAT-PMP, to forward a TCP port to the listener.
//!
//! A peer asks when a probe has failed, and also when its dials reach no other peer. After a power
//! cut, no peer can be dialled to make a probe until one of them has its mapping again.

use std::{
    num::NonZeroU16,
    sync::atomic::{AtomicBool, Ordering},
};

use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use crate::transport::Shared;

/// The most silence timeouts between two requests of a peer that reaches no other.
const MAX_RETRY_TIMEOUTS: u64 = 8;

#[derive(Default)]
pub(super) struct PortMapping {
    /// The public port that the router has granted.
    pub port: watch::Sender<Option<u16>>,
    request_wakeup: Notify,
    is_lost: AtomicBool,
}

impl PortMapping {
    /// Requests a mapping if there is none, or if the router may have forgotten it (`is_lost`).
    pub fn request_mapping(&self, is_lost: bool) {
        self.is_lost.fetch_or(is_lost, Ordering::Relaxed);
        self.request_wakeup.notify_one();
    }
}

/// Serves the requests for a mapping, if port mapping is enabled.
pub(super) async fn run_port_mapping(shared: &Shared) {
    if shared.options.is_port_mapping_enabled {
        tokio::join!(serve_requests(shared), request_while_isolated(shared));
    }
}

fn create_mapper() -> portmapper::Client {
    let protocol = portmapper::Protocol::Tcp;
    portmapper::Client::new(portmapper::Config { protocol, ..Default::default() })
}

async fn send_request(shared: &Shared, mapper: &portmapper::Client) {
    // The library requests a mapping with the protocols that this finds.
    let _ = mapper.probe().await;
    let port = NonZeroU16::new(shared.nat.listen_address.port());
    mapper.update_local_port(port.expect("a bound listener has a port"));
    mapper.procure_mapping();
}

/// Requests a mapping without releasing the present one, and returns its public port.
async fn repeat_request(shared: &Shared) -> Option<u16> {
    let mapper = create_mapper();
    let mut address = mapper.watch_external_address();
    send_request(shared, &mapper).await;
    let result = timeout(shared.options.silence_timeout, address.wait_for(Option::is_some)).await;
    result.ok()?.ok()?.map(|address| address.port())
}

async fn serve_requests(shared: &Shared) {
    let state = &shared.nat.port_mapping;
    state.request_wakeup.notified().await;
    let mapper = create_mapper();
    let mut address = mapper.watch_external_address();
    let publish_ports = async {
        while address.changed().await.is_ok() {
            state.port.send_replace(address.borrow_and_update().map(|address| address.port()));
        }
    };
    let send_requests = async {
        loop {
            if state.is_lost.swap(false, Ordering::Relaxed) {
                mapper.deactivate();
            }
            send_request(shared, &mapper).await;
            state.request_wakeup.notified().await;
        }
    };
    tokio::join!(publish_ports, send_requests);
}

/// Requests a mapping, at growing intervals, while this peer has dialled and no direct connection has
/// input. An open connection shows nothing, because an idle one outlives its path.
async fn request_while_isolated(shared: &Shared) {
    let (nat, mut timeout_count, mut has_other_port) = (&shared.nat, 0u64, false);
    loop {
        sleep(shared.options.silence_timeout).await;
        if nat.has_direct_input.swap(false, Ordering::Relaxed)
            || shared.dial_count.load(Ordering::Relaxed) == 0
        {
            (timeout_count, has_other_port) = (0, false);
            continue;
        }
        timeout_count += 1;
        let is_due = timeout_count > 1
            && (timeout_count.is_power_of_two()
                || timeout_count.is_multiple_of(MAX_RETRY_TIMEOUTS));
        let port = *nat.port_mapping.port.borrow();
        match port {
            None if is_due => nat.port_mapping.request_mapping(false),
            // Other peers know only this port, and the router may still forward it, so it is not
            // released. Repeated requests would fill the table of a router that grants other ports.
            Some(port) if is_due && !has_other_port => {
                has_other_port = repeat_request(shared).await.is_some_and(|other| other != port);
            }
            _ => {}
        }
    }
}
