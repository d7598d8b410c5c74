//! The open connections of each host, in a run that limits them. Peers then forward their calls.
//!
//! A dial takes no time, and an eviction fails no call, as with the real transport's drain. A connection
//! to a host that has lost power stays listed until a call on it fails.

use dorado_core::PeerId;

use super::{Network, State};

/// The other end of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Connection {
    pub host_index: usize,
    pub peer_id: PeerId,
}

/// Returns a stand-in for the public key of `peer`, whose simulated id is not the hash of a key.
pub(super) fn create_public_key(peer: PeerId) -> [u8; 32] {
    std::array::from_fn(|index| peer.0[index % peer.0.len()])
}

impl Network {
    /// Makes each host keep its `capacity` most recently used connections, and report them to its peer.
    pub fn limit_connections(&self, capacity: usize) {
        self.state.lock().connection_capacity = Some(capacity);
    }

    /// Closes the connections of host `index`, without failing a call.
    pub fn close_connections(&self, index: usize) {
        self.state.lock().close_connections(index);
    }
}

impl State {
    /// Records a request that is delivered from `source` to `target`, which has dialled if necessary.
    pub(super) fn use_connection(&mut self, source: Connection, target: Connection) {
        let Some(capacity) = self.connection_capacity.filter(|_| source != target) else { return };
        let host = &mut self.hosts[source.host_index];
        host.counters.dial_count += u64::from(!host.connections.contains(&target));
        self.close_connection(source.host_index, target.host_index);
        for (end, other) in [(source, target), (target, source)] {
            let connections = &mut self.hosts[end.host_index].connections;
            connections.push(other);
            if connections.len() > capacity {
                let evicted_index = connections[0].host_index;
                self.close_connection(end.host_index, evicted_index);
            }
        }
    }

    pub(super) fn close_connection(&mut self, first_index: usize, second_index: usize) {
        for (index, other_index) in [(first_index, second_index), (second_index, first_index)] {
            self.hosts[index].connections.retain(|other| other.host_index != other_index);
        }
    }

    pub(super) fn close_connections(&mut self, index: usize) {
        for other in self.hosts[index].connections.clone() {
            self.close_connection(index, other.host_index);
        }
    }

    /// Returns the host index of `peer`, if host `index` is connected to it.
    pub(super) fn find_connection(&self, index: usize, peer: PeerId) -> Option<usize> {
        let mut connections = self.hosts[index].connections.iter();
        Some(connections.find(|other| other.peer_id == peer)?.host_index)
    }
}
