//! The payload of a `Forward` or `Delivery` frame, and of an `Introduction` datagram.

use std::net::SocketAddr;

use bytes::Bytes;
use dorado_core::{PeerId, packing, wire};
use serde::{Deserialize, Serialize};

use crate::{frame::CHUNK_BYTES, tls::ConnectionError, udp::FlowId};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Envelope {
    /// The relay replaces it with the peer of the connection, except in an introduction.
    pub sender: PeerId,
    pub target: PeerId,
    /// The target's end of the flow.
    pub flow_id: FlowId,
    pub content: Content,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Content {
    Packets {
        announcement: Announcement,
        /// True if the relay is not the target's own, so the target may still be connecting to it.
        may_wait: bool,
        /// The length of each packet but the last.
        packet_bytes: u16,
        #[serde(deserialize_with = "packing::deserialize_shared")]
        packets: Bytes,
    },
    /// The relay has no connection to `sender`.
    NoRoute,
    /// `sender` does not have the flow, as after a restart.
    Reset,
}

/// How the sender of an envelope is reached now.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Announcement {
    /// The public address of its UDP socket, as far as that is known.
    pub udp_address: Option<SocketAddr>,
    /// Its relay, and the use of that relay's uplink.
    pub relay: Option<SocketAddr>,
    pub relay_load_percent: u8,
    /// True if it has a relay, and no public UDP address that is the same for all destinations.
    pub is_unpunchable: bool,
    /// The target's relay, if the sender is connected or connecting to it.
    pub linked_relay: Option<SocketAddr>,
}

impl Envelope {
    pub fn decode(payload: &Bytes) -> Result<Envelope, ConnectionError> {
        if payload.len() > CHUNK_BYTES {
            return Err(ConnectionError::Protocol(format!("envelope of {} bytes", payload.len())));
        }
        wire::decode(payload)
            .map_err(|error| ConnectionError::Protocol(format!("malformed envelope: {error}")))
    }

    /// Returns a copy without any packet but the first.
    pub fn copy_first_packet(&self) -> Envelope {
        let mut copy = self.clone();
        if let Content::Packets { packets, packet_bytes, .. } = &mut copy.content {
            packets.truncate(usize::from(*packet_bytes));
        }
        copy
    }

    /// Returns an envelope with `content` that goes back to the sender of this one.
    pub fn create_reply(&self, content: Content) -> Envelope {
        let flow_id = self.flow_id.get_other_end();
        Envelope { sender: self.target, target: self.sender, flow_id, content }
    }
}
