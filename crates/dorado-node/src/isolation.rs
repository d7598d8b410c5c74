//! Whether a running peer still has the network.

use crate::Node;

impl Node {
    /// Returns true if other peers have answered this process before, but none has recently.
    pub fn is_isolated(&self) -> bool {
        let rpc = &self.supervisor.get_peer().rpc;
        rpc.get_health().is_isolated(rpc.runtime.now())
    }
}
