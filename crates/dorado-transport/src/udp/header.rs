//! The header that precedes the QUIC packets in each UDP datagram.

/// The length of a [`Header`].
pub(crate) const HEADER_BYTES: usize = 13;
const OVERFLOW_FLAG: u8 = 0x10;

/// Names one end of a flow. The dialler draws it at random, so only those who see the flow's packets
/// know it. The two ends differ in the lowest bit, so a peer can dial itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct FlowId(pub u64);

impl FlowId {
    pub fn generate_for_dialler() -> FlowId {
        FlowId(rand::random::<u64>() & !1)
    }

    pub fn is_dialler(self) -> bool {
        self.0 & 1 == 0
    }

    pub fn get_other_end(self) -> FlowId {
        FlowId(self.0 ^ 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DatagramKind {
    /// QUIC packets follow.
    Packets = 1,
    /// Asks for a `ProbeReply`. It also opens the mapping of its sender's NAT.
    Probe = 2,
    ProbeReply = 3,
    /// The sender does not have the flow, as after a restart.
    Reset = 4,
    /// An envelope follows, for the receiver to pass to one of its clients.
    Introduction = 5,
    /// Answers an `Introduction` to a peer that is not connected.
    NoRoute = 6,
    /// Only opens the mapping of its sender's NAT.
    Punch = 7,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: DatagramKind,
    /// The sender has just lost many packets of this flow.
    pub has_overflowed: bool,
    /// The receiver's end of the flow.
    pub flow_id: FlowId,
    /// From the acceptor, a secret for the destination address. From the dialler, the last one that
    /// it has received.
    pub token: u32,
}

impl Header {
    pub fn new(kind: DatagramKind, flow_id: FlowId) -> Header {
        Header { kind, has_overflowed: false, flow_id, token: 0 }
    }

    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0] = self.kind as u8 | if self.has_overflowed { OVERFLOW_FLAG } else { 0 };
        bytes[1..9].copy_from_slice(&self.flow_id.0.to_le_bytes());
        bytes[9..].copy_from_slice(&self.token.to_le_bytes());
        bytes
    }

    /// Returns the header of `datagram` and the rest, or `None` if it has no known header.
    pub fn decode(datagram: &[u8]) -> Option<(Header, &[u8])> {
        use DatagramKind::*;
        let (first_byte, rest) = datagram.split_first()?;
        let (flow_id, rest) = rest.split_first_chunk()?;
        let (token, rest) = rest.split_first_chunk()?;
        let kind = [Packets, Probe, ProbeReply, Reset, Introduction, NoRoute, Punch]
            .into_iter()
            .find(|kind| *kind as u8 == first_byte & !OVERFLOW_FLAG)?;
        let header = Header {
            kind,
            has_overflowed: first_byte & OVERFLOW_FLAG != 0,
            flow_id: FlowId(u64::from_le_bytes(*flow_id)),
            token: u32::from_le_bytes(*token),
        };
        Some((header, rest))
    }
}

/// Returns true if `packets` start with a long header, which only a handshake uses (RFC 8999).
pub(crate) fn is_handshake(packets: &[u8]) -> bool {
    packets.first().is_some_and(|byte| byte & 0x80 != 0)
}
