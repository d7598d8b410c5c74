//! A router's NAT-PMP server (RFC 6886), for TCP. Its mappings do not expire.

use std::{
    fs::File,
    io::ErrorKind,
    net::{Ipv4Addr, UdpSocket},
    os::fd::AsFd,
    sync::{
        Arc, Weak,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::home::{GATEWAY_IP, MACHINE_IP, run_in};
use crate::log_progress;

const SERVER_PORT: u16 = 5351;
/// The first port that is granted. It is not the listener's, so that a peer has to read the response.
const PUBLIC_PORT: u16 = 17_400;
const LIFETIME_SECONDS: u32 = 7200;

/// Has the port for a request that suggests none. Dropping the server ends its thread.
pub struct Server(Arc<AtomicU16>);

impl Server {
    pub fn start(namespace: File, public_ip: Ipv4Addr) -> Result<Server> {
        let owner = Arc::new(AtomicU16::new(PUBLIC_PORT));
        let weak_owner = Arc::downgrade(&owner);
        std::thread::Builder::new().spawn(move || {
            if let Err(error) = serve_requests(namespace, public_ip, weak_owner) {
                log_progress(format_args!("the NAT-PMP server has failed: {error:#}"));
            }
        })?;
        Ok(Server(owner))
    }

    pub fn change_default_port(&self) {
        self.0.fetch_add(1, Relaxed);
    }
}

fn serve_requests(namespace: File, public_ip: Ipv4Addr, owner: Weak<AtomicU16>) -> Result<()> {
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
    let socket = UdpSocket::bind((GATEWAY_IP, SERVER_PORT))?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    let mut buffer = [0; 1100];
    while let Some(default_port) = owner.upgrade() {
        let (length, client) = match socket.recv_from(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            result => result?,
        };
        let body = match buffer[..length] {
            [0, 0] => public_ip.octets().to_vec(),
            [0, 2, _, _, high, low, ..] => {
                let is_suggested = buffer[6..8] == PUBLIC_PORT.to_be_bytes();
                let port = if is_suggested { PUBLIC_PORT } else { default_port.load(Relaxed) };
                let target = format!("{MACHINE_IP}:{}", u16::from_be_bytes([high, low]));
                let rule = format!("iifname wan tcp dport {port} dnat to {target}");
                run_in(None, &format!("nft add rule ip router mappings {rule}"))?;
                [&[high, low][..], &port.to_be_bytes(), &LIFETIME_SECONDS.to_be_bytes()].concat()
            }
            _ => continue,
        };
        // The version, the operation, the result and the seconds since the router's start.
        let header = [0, 128 + buffer[1], 0, 0, 0, 0, 0, 1];
        socket.send_to(&[&header[..], &body].concat(), client)?;
    }
    Ok(())
}
