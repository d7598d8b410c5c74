//! Decides the public address of the UDP socket from what other peers see.
//!
//! A symmetric NAT shows each of them another port. But one of them may also see a wrong port,
//! because its own router has changed it. So the address is one on which two observers agree.

use std::{collections::VecDeque, net::SocketAddr};

use dorado_core::PeerId;

const MAX_OBSERVER_COUNT: usize = 8;

/// The last observation of each observer, newest first.
#[derive(Default)]
pub(super) struct Observations(VecDeque<(PeerId, SocketAddr)>);

impl Observations {
    pub fn record_observation(&mut self, observer: PeerId, address: SocketAddr) {
        if self
            .find_mapped_address()
            .is_some_and(|mapped| mapped != address && self.0.contains(&(observer, mapped)))
        {
            // The NAT has made a new mapping.
            self.0.clear();
        }
        self.0.retain(|(other, old)| *other != observer && old.ip() == address.ip());
        self.0.truncate(MAX_OBSERVER_COUNT - 1);
        self.0.push_front((observer, address));
    }

    /// Returns the address that is the same for all destinations, if there is one.
    pub fn find_mapped_address(&self) -> Option<SocketAddr> {
        let addresses = || self.0.iter().map(|(_, address)| *address);
        let required_count = self.0.len().min(2);
        addresses()
            .find(|address| addresses().filter(|other| other == address).count() >= required_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapped_address_is_the_only_observation_or_one_that_two_observers_share() {
        let mut observations = Observations::default();
        for (observer, port, expected) in [
            (1, 10, Some(10)),
            (2, 20, None),
            (2, 20, None),
            (3, 20, Some(20)),
            (4, 40, Some(20)),
            (2, 50, Some(50)),
        ] {
            observations.record_observation(PeerId([observer; 16]), ([192, 0, 2, 1], port).into());
            assert_eq!(observations.find_mapped_address().map(|address| address.port()), expected);
        }
    }
}
