//! Passes on a busy holder's fragments of new values, which no cache has yet.
//!
//! The holder sends each such fragment once to a relay, and not to every reader. Readers that ask
//! while it is in flight wait for the same call.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use dorado_core::{Contact, Key, WriteId, packing::Rows};
use dorado_net::{MAX_MESSAGE_BYTES, TrafficClass};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};

use crate::{
    peer::Peer,
    rpc::{
        Encoded,
        messages::{FetchFragments, FetchedFragment, RelayFragments},
    },
};

/// The fragments that a relay keeps, and that one request may name.
const MAX_FRAGMENT_COUNT: usize = 256;
const CAPACITY_BYTES: usize = 1 << 20;

type PendingFragment = Shared<BoxFuture<'static, Option<Bytes>>>;

/// The fragments that this peer has recently relayed, oldest first, by write and index.
#[derive(Default)]
pub struct RelayedFragments(VecDeque<((WriteId, u8), PendingFragment)>);

impl RelayedFragments {
    /// Forgets the calls that failed, and the oldest fragments beyond the limits.
    fn evict_fragments(&mut self) {
        self.0.retain(|(_, fragment)| fragment.peek() != Some(&None));
        let mut byte_count = 0;
        let has_space = |(_, fragment): &&(_, PendingFragment)| {
            byte_count += fragment.peek().and_then(Option::as_ref).map_or(0, Bytes::len);
            byte_count <= CAPACITY_BYTES
        };
        let kept_count = self.0.iter().rev().take(MAX_FRAGMENT_COUNT).take_while(has_space).count();
        self.0.drain(..self.0.len() - kept_count);
    }
}

impl Peer {
    /// Returns the requested fragments that the holder has, as far as they fit in one message.
    pub async fn handle_relay(self: &Arc<Self>, request: &RelayFragments) -> Vec<FetchedFragment> {
        let (holder, fragment_index) = (request.holder, request.fetch.fragment_index);
        let writes = request.fetch.writes.0.iter().take(MAX_FRAGMENT_COUNT).cloned();
        let pending: Vec<_> =
            writes.map(|write| self.start_relaying(holder, write, fragment_index)).collect();
        let (mut fragments, mut byte_count) = (Vec::new(), 0);
        for (row_index, fragment) in (0..).zip(pending) {
            if let Some(data) = fragment.await.filter(|_| byte_count < MAX_MESSAGE_BYTES / 2) {
                byte_count += data.len();
                fragments.push(FetchedFragment { row_index, fragment_index, data });
            }
        }
        self.relayed_fragments.lock().evict_fragments();
        fragments
    }

    /// Asks `holder` for a fragment, unless this peer has it or has asked already.
    fn start_relaying(
        self: &Arc<Self>,
        holder: Contact,
        write: (Key, WriteId),
        fragment_index: u8,
    ) -> PendingFragment {
        let (relayed, id) = (&mut self.relayed_fragments.lock().0, (write.1, fragment_index));
        if let Some((_, fragment)) = relayed.iter().find(|(other, _)| *other == id) {
            return fragment.clone();
        }
        let request =
            Encoded::for_peer(FetchFragments { writes: Rows(vec![write]), fragment_index });
        let call = self.call_peer(holder, &request, TrafficClass::Foreground, None);
        let fragment = async move {
            let mut fetched = call.await.ok()?.into_iter();
            Some(fetched.find(|fragment| fragment.fragment_index == fragment_index)?.data)
        };
        let fragment = fragment.boxed().shared();
        // The call refers to this peer, so it must end even if every reader gives up.
        self.runtime.spawn(fragment.clone().map(drop));
        relayed.push_back((id, fragment.clone()));
        fragment
    }
}
