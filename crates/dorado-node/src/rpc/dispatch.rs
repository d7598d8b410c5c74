//! Routes incoming requests to their handlers.
//!
//! Handlers are synchronous, except a relay's. Each returns the store's sequence number that its answer depends on,
//! and the answer leaves only once that is durable.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{Descriptor, PeerId, RangeId, packing};
use dorado_net::RequestHandler;
use dorado_storage::Sequence;
use futures::future::BoxFuture;

use super::{
    messages::{Message, PeerRequest, Publish, RangeRequest, Refusal, Request},
    redirect::RequestedKeys,
};
use crate::{
    holder::{MAX_REDIRECT_COUNT, Outcome, Reply},
    peer::Peer,
    supervisor::Supervisor,
};

impl RequestHandler for Supervisor {
    fn handle_request(&self, sender: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(self.get_peer().answer_request(sender, request))
    }
}

/// Calls `handler`, and checks that it returns the response type of `request`.
fn serve_request<M: Message>(
    request: M,
    handler: impl FnOnce(M) -> Outcome<M::Response>,
) -> Outcome<Bytes> {
    let Reply { value, sequence } = handler(request)?;
    Ok(Reply { value: packing::encode(&Ok::<_, Refusal>(value)), sequence })
}

/// Wraps an answer that does not depend on the disk.
fn reply_now<T>(value: T) -> Outcome<T> {
    Ok(Reply { value, sequence: Sequence::default() })
}

impl Peer {
    pub(super) async fn answer_request(self: Arc<Self>, sender: PeerId, request: Bytes) -> Bytes {
        let outcome = match packing::decode_shared(&request) {
            Ok(Request::Peer(request)) => self.dispatch_peer_request(request).await,
            Ok(Request::Range(range, request)) => {
                let keys = RequestedKeys::from_request(&request);
                self.dispatch_range_request(sender, &range, request)
                    .map_err(|refusal| self.add_redirect(&range, keys, refusal))
            }
            Err(error) => Err(Refusal::Malformed(error.to_string())),
        };
        drop(request);
        match self.holder.wait_until_durable(outcome).await {
            Ok(response) => response,
            Err(refusal) => packing::encode(&Err::<(), _>(refusal)),
        }
    }

    async fn dispatch_peer_request(self: &Arc<Self>, request: PeerRequest) -> Outcome<Bytes> {
        use PeerRequest as R;
        match request {
            R::Gossip(body) => serve_request(body, |body| reply_now(self.handle_gossip(body))),
            R::Probe(body) => serve_request(body, |body| reply_now(self.handle_probe(body))),
            R::ProbeTraffic(body) => {
                serve_request(body, |body| reply_now(self.handle_probe_traffic(body)))
            }
            R::Lookup(body) => serve_request(body, |body| reply_now(self.handle_lookup(body))),
            R::Publish(body) => serve_request(body, |Publish(descriptors)| {
                self.learn_descriptors(&descriptors);
                let directory = self.directory.lock();
                let list_newer = |known: &Arc<Descriptor>| {
                    directory.list_newer(&known.get_rectangle(), known.epoch)
                };
                reply_now(
                    descriptors.iter().flat_map(list_newer).take(MAX_REDIRECT_COUNT).collect(),
                )
            }),
            R::ExchangeRevocations(body) => {
                serve_request(body, |body| self.handle_revocations(body))
            }
            R::FetchSegments(body) => {
                serve_request(body, |body| reply_now(self.handle_fetch_segments(body)))
            }
            R::ReadVote(body) => {
                serve_request(body, |body| reply_now(self.holder.read_vote(&body.0)))
            }
            R::RecallPosition(body) => {
                serve_request(body, |body| reply_now(self.witness.lock().recall_position(body.0)))
            }
            R::ConfirmCaching(body) => serve_request(body, |body| {
                self.confirm_reader(body);
                reply_now(())
            }),
            R::AnnounceStart(body) => serve_request(body, |body| {
                self.handle_announce_start(body);
                reply_now(())
            }),
            R::ListPageEnds(body) => {
                serve_request(body, |body| reply_now(self.handle_list_page_ends(body)?))
            }
            R::RelayFragments(body) => {
                let fragments = self.handle_relay(&body).await;
                serve_request(body, |_| reply_now(fragments))
            }
            R::ReadClock(body) => serve_request(body, |_| reply_now(self.runtime.get_unix_time())),
            R::FetchInterval(body) => {
                serve_request(body, |body| reply_now(self.handle_fetch_interval(body)?))
            }
            R::FetchShares(body) => {
                serve_request(body, |body| reply_now(self.holder.handle_fetch_shares(body)?))
            }
            R::ListFragments(body) => {
                serve_request(body, |body| reply_now(self.holder.handle_list_fragments(body)?))
            }
            R::FetchFragments(body) => {
                serve_request(body, |body| reply_now(self.handle_fetch(body)?))
            }
        }
    }

    fn dispatch_range_request(
        self: &Arc<Self>,
        sender: PeerId,
        range: &RangeId,
        request: RangeRequest,
    ) -> Outcome<Bytes> {
        use RangeRequest as R;
        let holder = &self.holder;
        match request {
            R::StoreFragments(body) => {
                self.record_writes(&body);
                serve_request(body, |body| self.handle_store(sender, range, body))
            }
            R::CommitEntries(body) => serve_request(body, |body| self.handle_commit(range, body)),
            R::ReleaseVersions(body) => {
                serve_request(body, |body| holder.handle_release(range, body))
            }
            R::ReadPage(body) => serve_request(body, |body| self.handle_read(range, body)),
            R::InspectRows(body) => serve_request(body, |body| holder.handle_inspect(range, body)),
            R::InspectEntries(body) => {
                serve_request(body, |body| self.handle_inspect_entries(range, body))
            }
            R::Survey(body) => serve_request(body, |body| self.handle_survey(range, body)),
            R::RequestCheck(body) => serve_request(body, |_| {
                self.tasks.get_task(range)?.request_check();
                reply_now(())
            }),
            R::RequestMerge(body) => {
                serve_request(body, |body| self.handle_request_merge(range, body))
            }
            R::RequestClosure(body) => {
                serve_request(body, |body| reply_now(self.handle_request_closure(range, body)?))
            }
            R::MarkSettled(body) => serve_request(body, |_| self.handle_mark_settled(range)),
            R::Prepare(body) => serve_request(body, |body| self.handle_prepare(range, body)),
            R::Accept(body) => serve_request(body, |body| self.handle_accept(range, body)),
            R::ListLooseFragments(body) => {
                serve_request(body, |body| holder.handle_list_loose(range, body))
            }
            R::OfferFragments(body) => serve_request(body, |body| self.handle_offer(range, body)),
            R::PutFragments(body) => serve_request(body, |body| self.handle_put(range, body)),
        }
    }
}
