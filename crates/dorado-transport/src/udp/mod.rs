//! The one UDP socket, and the choice of a path for each QUIC packet.
//!
//! QUIC knows the other end of a connection by a made-up address, which names a [`Flow`]. The flow
//! sends packets directly, through a relay or both, so a connection changes its path without a
//! handshake and without QUIC's knowledge. This layer is not authenticated. Like TCP's, it can be
//! disturbed only by someone who sees the flow's packets.

mod direct_path;
mod flow;
mod header;
#[cfg(target_os = "linux")]
mod icmp;
mod quic_socket;

use std::{
    cell::RefCell,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, atomic::Ordering},
};

use noq_udp::{EcnCodepoint, Transmit, UdpSocketState};
use tokio::{net::UdpSocket, time::Instant};

use self::direct_path::DirectAction;
pub(crate) use self::{
    direct_path::DirectPath,
    flow::{Flow, FlowFailure, FlowTable},
    header::{DatagramKind, FlowId, HEADER_BYTES, Header, is_handshake},
    quic_socket::{QuicSocket, RelayedPackets},
};
use crate::{nat, transport::Shared};

/// Each of the kernel's two buffers, which all connections share. The kernel may grant less.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;

thread_local! {
    static SEND_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Returns an IPv4 address in its own form, which a socket of both families does not report.
fn to_canonical(address: SocketAddr) -> SocketAddr {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => (ip, address.port()).into(),
        IpAddr::V6(_) => address,
    }
}

pub(crate) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    is_ipv6: bool,
    pub flows: Arc<FlowTable>,
    /// Stands for a NAT that cannot be punched.
    #[cfg(test)]
    pub is_punching_blocked: std::sync::atomic::AtomicBool,
}

impl DatagramSocket {
    pub fn bind(address: SocketAddr) -> io::Result<DatagramSocket> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        #[cfg(target_os = "linux")]
        icmp::enable_errors(&socket)?;
        Ok(DatagramSocket {
            socket: UdpSocket::from_std(socket)?,
            state,
            is_ipv6: address.is_ipv6(),
            flows: Arc::default(),
            #[cfg(test)]
            is_punching_blocked: false.into(),
        })
    }

    #[cfg(test)]
    pub fn get_local_address(&self) -> SocketAddr {
        self.socket.local_addr().unwrap()
    }

    /// Sends one datagram of `header` and `payload`.
    pub fn send_datagram(&self, destination: SocketAddr, header: Header, payload: &[u8]) {
        self.send_datagrams((None, destination), header, None, [payload].into_iter());
    }

    /// Sends `header` before each of `payloads`, which have equal lengths except for a shorter last
    /// one. What the kernel does not take is lost, as on any full link.
    fn send_datagrams<'a>(
        &self,
        (src_ip, mut destination): (Option<IpAddr>, SocketAddr),
        header: Header,
        ecn: Option<EcnCodepoint>,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) {
        if let (true, IpAddr::V4(ip)) = (self.is_ipv6, destination.ip()) {
            destination.set_ip(ip.to_ipv6_mapped().into());
        }
        SEND_BUFFER.with_borrow_mut(|contents| {
            contents.clear();
            let mut segment_size = None;
            for payload in payloads {
                contents.extend_from_slice(&header.encode());
                contents.extend_from_slice(payload);
                segment_size.get_or_insert(contents.len());
            }
            let transmit = Transmit { destination, ecn, contents, segment_size, src_ip };
            let send = || self.state.try_send((&self.socket).into(), &transmit);
            // The first call may only report the ICMP error of an earlier datagram.
            if let Err(error) = send().or_else(|_| send()) {
                tracing::trace!(%destination, "cannot send a datagram: {error}");
            }
        });
    }

    /// Sends QUIC's `transmit` on the paths of its flow.
    /// `shared` is `None` after a shutdown, whose last packets tell the direct connections of it.
    fn send_packets(&self, shared: Option<&Arc<Shared>>, transmit: &Transmit) {
        let Some(flow) = self.flows.find_by_quic_address(transmit.destination) else { return };
        let (now, contents) = (Instant::now(), transmit.contents);
        flow.record_sent_bytes(contents.len());
        let packet_bytes = transmit.segment_size.unwrap_or(contents.len());
        let direct_send = flow.update_paths(|paths| {
            if flow.is_answer_required.swap(false, Ordering::Relaxed) {
                paths.direct.await_answer(now);
            }
            if paths.route.is_some() {
                paths.direct.abandon_silent_address(now);
                #[cfg(test)]
                if self.is_punching_blocked.load(Ordering::Relaxed) {
                    return None;
                }
            }
            let (kind, address) = match paths.direct.select_action(contents.len(), now) {
                DirectAction::SendPackets(address) => (DatagramKind::Packets, address),
                DirectAction::SendProbe(address) => (DatagramKind::Probe, address),
                DirectAction::Skip => return None,
            };
            let header = Header {
                has_overflowed: flow.has_overflowed.swap(false, Ordering::Relaxed),
                token: paths.direct.get_token(address),
                ..Header::new(kind, flow.id.get_other_end())
            };
            Some(((paths.local_ip, address), header))
        });
        match direct_send {
            Some((addresses, header)) if header.kind == DatagramKind::Packets => {
                self.send_datagrams(addresses, header, transmit.ecn, contents.chunks(packet_bytes));
            }
            Some((addresses, header)) => self.send_signal(addresses, header),
            None => {}
        }
        if let Some(shared) = shared.filter(|_| flow.is_relayed()) {
            nat::send_through_relay(shared, &flow, contents, packet_bytes);
        }
    }

    fn send_signal(&self, addresses: (Option<IpAddr>, SocketAddr), header: Header) {
        self.send_datagrams(addresses, header, None, [&[][..]].into_iter());
    }

    /// Applies a datagram from `source` to `local_ip`. Returns its flow if `payload` is for QUIC.
    fn handle_datagram(
        &self,
        shared: &Shared,
        (local_ip, source): (Option<IpAddr>, SocketAddr),
        header: Header,
        payload: &[u8],
    ) -> Option<Arc<Flow>> {
        use DatagramKind::*;
        let send_reply = |kind, token| {
            let reply = Header { token, ..Header::new(kind, header.flow_id.get_other_end()) };
            self.send_signal((local_ip, source), reply);
        };
        match header.kind {
            Packets | Probe | ProbeReply => {}
            Punch => return None,
            Introduction => {
                if !nat::forward_introduction(shared, source, payload) {
                    send_reply(NoRoute, 0);
                }
                return None;
            }
            Reset | NoRoute => {
                let failure =
                    if header.kind == Reset { FlowFailure::Reset } else { FlowFailure::NoRoute };
                self.flows.find_flow(header.flow_id)?.record_failure(failure);
                return None;
            }
        }
        let Some(flow) = self.flows.find_or_add_flow(header.flow_id, payload) else {
            // A probe may overtake the relayed packet that starts its flow.
            if header.kind == Packets {
                send_reply(Reset, 0);
            }
            return None;
        };
        let reply = flow.update_paths(|paths| {
            if !flow.id.is_dialler() {
                paths.local_ip = local_ip;
            }
            let byte_count = HEADER_BYTES + payload.len();
            let kind = match paths.direct.handle_datagram(
                source,
                header.token,
                byte_count,
                Instant::now(),
            ) {
                true => Probe,
                false if header.kind == Probe => ProbeReply,
                false => return None,
            };
            // A dialler echoes the token of the probe, which need not be that of its other packets.
            let is_echo = flow.id.is_dialler();
            Some((kind, if is_echo { header.token } else { paths.direct.get_token(source) }))
        });
        // Replies to replies would never end.
        if let Some((kind, token)) = reply.filter(|_| header.kind != ProbeReply) {
            send_reply(kind, token);
        }
        if header.has_overflowed && flow.is_authenticated() {
            shared.downlink.record_overflow_report(flow.id.0);
        }
        (header.kind == Packets).then_some(flow)
    }

    /// Fails each flow whose datagrams meet a closed port. An error must quote the flow's id.
    #[cfg(target_os = "linux")]
    pub async fn run_error_reader(self: Arc<Self>) {
        while let Ok(error) = icmp::receive_error(&self.socket).await {
            let Some((header, destination)) = error else { continue };
            let Some(flow) = self.flows.find_flow(header.flow_id.get_other_end()) else { continue };
            if header.kind == DatagramKind::Introduction {
                flow.record_failure(FlowFailure::NoRoute);
            } else if flow.get_direct_address() == Some(to_canonical(destination)) {
                flow.record_failure(FlowFailure::PortClosed);
            }
        }
    }
}
