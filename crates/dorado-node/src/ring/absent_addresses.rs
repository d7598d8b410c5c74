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
    messages::{ListAbsentAddresses, Message, PeerRequest},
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

    /// Returns the peers in the routing tables of the remembered addresses for which this table has no
    /// record, live or dead. After a restart, those may be almost all addresses.
    pub async fn discover_missing_peers(
        &self,
        cache: &SilentAddressCache,
        timeout: Duration,
    ) -> Vec<Contact> {
        let mut addresses = BTreeSet::from_iter(self.list_absent_addresses());
        for record in self.get_table().list_others() {
            addresses.remove(&record.contact.address);
        }
        let query = self.get_table().create_complete_query();
        let request = self.create_ping(query);
        let replies = self.query_addresses(&mut addresses, request, cache, timeout).await;
        let records = replies.into_iter().flat_map(|reply| reply.table.records);
        let contacts: BTreeSet<_> = records.map(|record| record.contact).collect();
        contacts.into_iter().collect()
    }

    /// Sends `request` to those of `addresses` that are not in `cache`, and returns the replies that arrive
    /// within `timeout`. Leaves in `addresses` those with neither a reply nor a closed port.
    pub(super) async fn query_addresses<M: Message + Into<PeerRequest>>(
        &self,
        addresses: &mut BTreeSet<SocketAddr>,
        request: M,
        cache: &SilentAddressCache,
        timeout: Duration,
    ) -> Vec<M::Response> {
        let request = Encoded::for_peer(request);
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
