//! The zone of a peer that has none configured: the prefix of its address.
//!
//! Peers of one provider or building share a prefix, and fail together. But a zone with over a seventh of the
//! peers cannot be limited to 2 slots of 14 without overloading the others, so it is divided by a longer prefix.

use std::net::{IpAddr, Ipv6Addr};

use crate::{placement::MAX_ZONE_SLOTS, quorum::SLOT_COUNT};

/// The prefix lengths of a provider's region, a neighbourhood and a site.
const IPV4_PREFIX_LENGTHS: [u32; 3] = [16, 24, 32];
const IPV6_PREFIX_LENGTHS: [u32; 3] = [32, 48, 64];

fn get_network_address(address: IpAddr, length: u32) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V4(ip) => IpAddr::V4((ip.to_bits() & u32::MAX << (32 - length.min(32))).into()),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & u128::MAX << (128 - length)).into(),
    }
}

/// Returns the zone of the peer at `own`, given the addresses of the `others` that it knows. It is empty if no
/// other shares it. The `current` zone may grow by half before it is given up, so that churn does not move slots.
pub fn choose_default_zone(own: IpAddr, others: &[IpAddr], current: &str) -> String {
    let lengths = match own.to_canonical() {
        IpAddr::V4(_) => IPV4_PREFIX_LENGTHS,
        IpAddr::V6(_) => IPV6_PREFIX_LENGTHS,
    };
    let find_zone = |length| {
        let network = get_network_address(own, length);
        let is_member = |other: &&IpAddr| get_network_address(**other, length) == network;
        let member_count = 1 + others.iter().filter(is_member).count();
        let zone = format!("{network}/{length}");
        let slot_limit = MAX_ZONE_SLOTS + usize::from(zone == current);
        (member_count > 1 && member_count * SLOT_COUNT <= (others.len() + 1) * slot_limit)
            .then_some(zone)
    };
    lengths.into_iter().find_map(find_zone).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the zone of `own` among 70 peers: `groups` of equal addresses, and the rest in unrelated networks.
    fn choose_zone(own: &str, groups: &[(&str, usize)], current: &str) -> String {
        let addresses = groups.iter().flat_map(|(ip, count)| vec![ip.parse().unwrap(); *count]);
        let others: Vec<IpAddr> =
            addresses.chain((0..).map(|x| [10, x, 0, 1].into())).take(69).collect();
        choose_default_zone(own.parse().unwrap(), &others, current)
    }

    #[test]
    fn zone_is_the_shortest_prefix_with_at_most_a_seventh_of_the_peers() {
        let own = "198.51.100.7";
        assert_eq!(choose_zone(own, &[], ""), "");
        assert_eq!(choose_zone(own, &[("198.51.3.1", 9)], ""), "198.51.0.0/16");
        assert_eq!(
            choose_zone(own, &[("198.51.3.1", 9), ("198.51.100.1", 1)], ""),
            "198.51.100.0/24"
        );
        assert_eq!(choose_zone(own, &[("198.51.100.1", 30), (own, 1)], ""), "198.51.100.7/32");
        assert_eq!(choose_zone(own, &[(own, 69)], ""), "");
        assert_eq!(choose_zone("::ffff:198.51.100.7", &[("198.51.3.1", 1)], ""), "198.51.0.0/16");
        assert_eq!(choose_zone("2001:db8:1::1", &[("2001:db8:2::1", 1)], ""), "2001:db8::/32");
    }

    #[test]
    fn current_zone_may_grow_by_half() {
        let (own, zone) = ("198.51.100.7", "198.51.0.0/16");
        assert_eq!(choose_zone(own, &[("198.51.3.1", 14)], zone), zone);
        assert_eq!(choose_zone(own, &[("198.51.3.1", 15)], zone), "");
    }
}
