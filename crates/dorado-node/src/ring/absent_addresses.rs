//! Calls the remembered addresses at which no live peer is known.
//!
//! A directory of a release without witnesses has no other record of the peers that were live when it
//! was written. An address has no peer id, so `CheckPeers` does not apply, and only this peer calls it.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use dorado_core::Contact;
use dorado_net::{CallError, Destination, TrafficClass};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::Ring;
use crate::rpc::{
    Encoded, RpcError,
    messages::{ListAbsentAddresses, Lookup, LookupReply},
};

const CONCURRENT_CALL_COUNT: usize = 64;

/// The addresses that one operator request has found silent, so that it awaits each only once.
#[derive(Default)]
pub struct SilentAddressCache(Mutex<BTreeSet<SocketAddr>>);

impl Ring {
    /// Returns the absent addresses of this peer and of `peers`.
    pub(super) async fn collect_absent_addresses(
        self: &Arc<Self>,
        peers: &BTreeSet<Contact>,
        timeout: Duration,
    ) -> BTreeSet<SocketAddr> {
        let calls = peers.iter().map(|&peer| (peer, self.send_control(peer, ListAbsentAddresses)));
        let outcomes = self.collect_outcomes(calls.collect(), timeout).await;
        let addresses = outcomes.into_iter().flatten().flatten().flatten();
        addresses.chain(self.list_absent_addresses()).collect()
    }

    /// Sends `lookup` to those of `addresses` that are not in `cache`, and returns the replies that arrive
    /// within `timeout`. Leaves in `addresses` those with neither a reply nor a closed port.
    pub(super) async fn query_addresses(
        &self,
        addresses: &mut BTreeSet<SocketAddr>,
        lookup: Lookup,
        cache: &SilentAddressCache,
        timeout: Duration,
    ) -> Vec<LookupReply> {
        let request = Encoded::for_peer(lookup);
        let call_address = async |address| {
            let (destination, class) = (Destination { address, peer: None }, TrafficClass::Control);
            (address, self.rpc.call_destination(destination, &request, class, None).await)
        };
        let calls: Vec<_> =
            addresses.difference(&cache.0.lock()).copied().map(call_address).collect();
        let mut outcomes = stream::iter(calls).buffer_unordered(CONCURRENT_CALL_COUNT);
        let mut replies = Vec::new();
        let collect_replies = async {
            while let Some((address, outcome)) = outcomes.next().await {
                if matches!(outcome, Ok(_) | Err(RpcError::Transport(CallError::Absent(_)))) {
                    addresses.remove(&address);
                }
                replies.extend(outcome);
            }
        };
        self.runtime.run_with_timeout(timeout, collect_replies).await;
        cache.0.lock().extend(addresses.iter());
        replies
    }
}
