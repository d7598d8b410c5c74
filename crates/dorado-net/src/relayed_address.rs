//! The address of a peer behind a NAT, in the form of one socket address.
//!
//! Contacts are stored in descriptors, whose encoding is pinned. So, as in Teredo (RFC 4380), the
//! two IPv4 addresses that a dialler needs are packed into one IPv6 address with a reserved prefix.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

/// A unique local prefix (RFC 4193), `fd64:6f72:6164::/48`.
const PREFIX: [u8; 6] = *b"\xfddorad";

/// How a peer that cannot be dialled is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayedAddress {
    /// The listener of its relay.
    pub relay: SocketAddr,
    /// The public address of its UDP socket, if that is the same for all destinations.
    pub mapped: Option<SocketAddr>,
}

impl RelayedAddress {
    /// Returns the address for the peer's contact. With an IPv6 relay, that is the relay's own.
    pub fn pack(self) -> SocketAddr {
        let SocketAddr::V4(relay) = self.relay else { return self.relay };
        let mapped = match self.mapped {
            Some(SocketAddr::V4(mapped)) => mapped,
            _ => SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0),
        };
        let mut octets = [0; 16];
        octets[..6].copy_from_slice(&PREFIX);
        octets[6..10].copy_from_slice(&relay.ip().octets());
        octets[10..14].copy_from_slice(&mapped.ip().octets());
        octets[14..].copy_from_slice(&mapped.port().to_be_bytes());
        (Ipv6Addr::from(octets), relay.port()).into()
    }

    /// Returns the parts of a packed `address`, or `None` for the address of a listener.
    pub fn unpack(address: SocketAddr) -> Option<RelayedAddress> {
        let SocketAddr::V6(address) = address else { return None };
        let octets = address.ip().octets();
        let (relay_ip, rest) = octets.strip_prefix(&PREFIX)?.split_first_chunk::<4>()?;
        let (mapped_ip, mapped_port) = rest.split_first_chunk::<4>()?;
        let mapped_port = u16::from_be_bytes(*mapped_port.first_chunk()?);
        Some(RelayedAddress {
            relay: (*relay_ip, address.port()).into(),
            mapped: (mapped_port != 0).then(|| (*mapped_ip, mapped_port).into()),
        })
    }
}

/// Returns the listener in a contact's `address`: the peer's own, or its relay's.
pub fn get_listener_address(address: SocketAddr) -> SocketAddr {
    RelayedAddress::unpack(address).map_or(address, |address| address.relay)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_address_has_a_pinned_form_and_round_trips() {
        let relay = "192.0.2.1:7400".parse().unwrap();
        for (mapped, expected) in [
            ("198.51.100.2:258".parse().ok(), "[fd64:6f72:6164:c000:201:c633:6402:102]:7400"),
            (None, "[fd64:6f72:6164:c000:201::]:7400"),
        ] {
            let address = RelayedAddress { relay, mapped };
            assert_eq!(address.pack().to_string(), expected);
            assert_eq!(RelayedAddress::unpack(address.pack()), Some(address));
            assert_eq!(get_listener_address(address.pack()), relay);
        }
    }

    #[test]
    fn address_of_a_listener_is_unchanged() {
        for address in ["192.0.2.1:7400", "[2001:db8::1]:7400"].map(|text| text.parse().unwrap()) {
            assert_eq!(RelayedAddress::unpack(address), None);
            assert_eq!(get_listener_address(address), address);
        }
    }
}
