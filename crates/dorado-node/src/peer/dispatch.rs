//! Routes each request to the component whose state it is about.
//!
//! Handlers are synchronous, except those that call other peers. Each returns the store's
//! sequence number that its answer depends on. A handler that reads rows must be listed in `serving.rs`.

use bytes::Bytes;
use dorado_core::{PeerId, RangeId, wire};
use dorado_storage::Sequence;
use futures::FutureExt;

use super::Peer;
use crate::{
    holder::RequestedKeys,
    rpc::{
        Outcome, Reply,
        messages::{Message, PeerRequest, RangeRequest, Refusal, Request},
    },
};

/// Calls `handler`, and checks that it returns the response type of `request`.
fn serve_request<M: Message>(
    request: M,
    handler: impl FnOnce(M) -> Outcome<M::Response>,
) -> Outcome<Bytes> {
    let Reply { value, sequence } = handler(request)?;
    Ok(Reply { value: wire::encode(&Ok::<_, Refusal>(value)), sequence })
}

/// Does the same for a handler whose answer does not depend on the disk.
fn serve_now<M: Message>(
    request: M,
    handler: impl FnOnce(M) -> Result<M::Response, Refusal>,
) -> Outcome<Bytes> {
    serve_request(request, |request| {
        Ok(Reply { value: handler(request)?, sequence: Sequence::default() })
    })
}

/// Does the same for a handler that waits, and whose answer is durable when it returns.
async fn serve_later<M: Message, F: Future<Output = Result<M::Response, Refusal>>>(
    request: M,
    handler: impl FnOnce(M) -> F,
) -> Outcome<Bytes> {
    let value = wire::encode(&Ok::<_, Refusal>(handler(request).await?));
    Ok(Reply { value, sequence: Sequence::default() })
}

pub async fn dispatch_request(peer: &Peer, sender: PeerId, request: Request) -> Outcome<Bytes> {
    match request {
        Request::Peer(request) => dispatch_peer_request(peer, sender, request).await,
        Request::Range(range, request) => {
            let keys = RequestedKeys::from_request(&request);
            let outcome = dispatch_range_request(peer, sender, &range, request).await;
            if keys.is_some() && peer.holder.take_ended_period() {
                peer.maintenance.wake_overloaded_ranges();
            }
            outcome.map_err(|refusal| peer.holder.add_redirect(&range, keys, refusal))
        }
    }
}

async fn dispatch_peer_request(
    peer: &Peer,
    sender: PeerId,
    request: PeerRequest,
) -> Outcome<Bytes> {
    use PeerRequest as R;
    let Peer { rpc, ring, deliveries, holder, coordinator, maintenance, .. } = peer;
    match request {
        R::ReadClock(body) => serve_now(body, |_| Ok(rpc.runtime.get_unix_time())),

        R::ReadCensus(body) => {
            let reply = peer.read_census().boxed().await;
            serve_now(body, |_| Ok(reply))
        }
        R::CollectCensus(body) => {
            let census = peer.collect_census(body.ids, body.timeout).boxed().await;
            serve_now(body, |_| Ok(census))
        }

        R::Gossip(body) => serve_now(body, |body| Ok(ring.handle_gossip(body))),
        R::Lookup(body) => serve_now(body, |body| Ok(ring.handle_lookup(body))),
        R::Publish(body) => serve_now(body, |body| Ok(ring.handle_publish(body))),
        R::RecallPosition(body) => serve_now(body, |body| Ok(ring.handle_recall_position(body))),
        R::ExchangePolicy(body) => serve_now(body, |body| ring.handle_exchange_policy(body)),
        R::ExchangeRevocations(body) => serve_request(body, |body| ring.handle_revocations(body)),

        R::Probe(body) => serve_now(body, |body| Ok(holder.handle_probe(body))),
        R::ProbeTraffic(body) => serve_now(body, |body| Ok(holder.handle_probe_traffic(body))),
        R::ReadVote(body) => serve_now(body, |body| Ok(holder.regions.read_vote(&body.0))),
        R::ListPageEnds(body) => serve_now(body, |body| holder.handle_list_page_ends(body)),
        R::FetchFragments(body) => serve_now(body, |body| holder.handle_fetch(body)),
        R::FetchInterval(body) => serve_now(body, |body| holder.handle_fetch_interval(body)),
        R::FetchShares(body) => serve_now(body, |body| holder.handle_fetch_shares(body)),
        R::ListFragments(body) => serve_now(body, |body| holder.handle_list_fragments(body)),

        R::AbandonForwarding(body) => serve_now(body, |body| {
            deliveries.handle_abandonment(body);
            Ok(())
        }),
        R::DeliverPart(body) => serve_now(body, |body| Ok(deliveries.handle_part(body))),
        R::DelegateDelivery(body) => {
            serve_later(body, |body| deliveries.handle_delegation(body)).await
        }
        R::ForwardRead(body) => {
            serve_later(body, |body| coordinator.handle_forward_read(body)).await
        }

        R::AnnounceStop(body) => serve_now(body, |body| {
            maintenance.handle_announce_stop(sender, body);
            Ok(())
        }),
        R::AnnounceStart(body) => serve_now(body, |body| {
            maintenance.handle_announce_start(body);
            Ok(())
        }),
    }
}

async fn dispatch_range_request(
    peer: &Peer,
    sender: PeerId,
    range: &RangeId,
    request: RangeRequest,
) -> Outcome<Bytes> {
    use RangeRequest as R;
    let Peer { holder, maintenance, .. } = peer;
    match request {
        R::StoreFragments(body) => {
            serve_request(body, |body| holder.handle_store(sender, range, body))
        }
        R::CommitEntries(body) => serve_request(body, |body| {
            holder.handle_commit(range, body).inspect(|_| maintenance.check_range_size(range))
        }),
        R::ReleaseVersions(body) => serve_request(body, |body| holder.handle_release(range, body)),
        R::ReadPage(body) => serve_later(body, |body| peer.answer_read(range, body)).await,
        R::RequestDelivery(body) => serve_later(body, |body| peer.deliver_page(range, body)).await,
        R::InspectRows(body) => serve_request(body, |body| holder.handle_inspect(range, body)),
        R::InspectEntries(body) => {
            serve_request(body, |body| holder.handle_inspect_entries(range, body))
        }
        R::ListUnreferencedFragments(body) => {
            serve_request(body, |body| holder.handle_list_unreferenced(range, body))
        }
        R::MarkSettled(body) => serve_request(body, |_| holder.handle_mark_settled(range)),
        R::Prepare(body) => serve_request(body, |body| holder.handle_prepare(range, body)),
        R::Accept(body) => serve_request(body, |body| holder.handle_accept(range, body)),

        R::Survey(body) => serve_request(body, |body| maintenance.handle_survey(range, body)),
        R::RequestCheck(body) => serve_now(body, |_| maintenance.handle_request_check(range)),
        R::RequestMerge(body) => {
            serve_request(body, |body| maintenance.handle_request_merge(range, body))
        }
        R::RequestClosure(body) => {
            serve_now(body, |body| maintenance.handle_request_closure(range, body))
        }
        R::UpdateSpare(body) => {
            serve_request(body, |body| maintenance.handle_update_spare(range, body))
        }
        R::CompareSpare(body) => serve_now(body, |body| holder.regions.compare_spare(range, &body)),
        R::RequestSpareChange(body) => {
            serve_now(body, |body| maintenance.handle_spare_change(range, body))
        }
        R::OfferFragments(body) => {
            serve_request(body, |body| maintenance.handle_offer(range, body))
        }
        R::PutFragments(body) => serve_request(body, |body| maintenance.handle_put(range, body)),
    }
}
