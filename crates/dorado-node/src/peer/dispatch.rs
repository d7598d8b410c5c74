//! Routes each request to the component whose state it is about.
//!
//! Handlers are synchronous, except those that call other peers. Each returns the store's
//! sequence number that its answer depends on, and the answer leaves only once that is durable.

use bytes::Bytes;
use dorado_core::{PeerId, RangeId, wire};
use dorado_net::ResponseEncoder;

use super::Peer;
use crate::{
    holder::RequestedKeys,
    rpc::{
        Outcome, Reply,
        messages::{
            DeliverCall, ForwardCall, HeldIntervals, Message, PeerRequest, RangeRequest, Refusal,
            Request,
        },
    },
};

/// Calls `handler`, and checks that it returns the response type of `request`.
fn serve_request<M: Message>(
    request: M,
    handler: impl FnOnce(M) -> Outcome<M::Response>,
) -> Outcome<Bytes> {
    handler(request).map(encode_reply::<M>)
}

fn encode_reply<M: Message>(Reply { value, sequence }: Reply<M::Response>) -> Reply<Bytes> {
    Reply { value: wire::encode(&Ok::<_, Refusal>(value)), sequence }
}

/// Does the same for a handler whose answer does not depend on the disk.
fn serve_now<M: Message>(
    request: M,
    handler: impl FnOnce(M) -> Result<M::Response, Refusal>,
) -> Outcome<Bytes> {
    serve_request(request, |request| handler(request).map(Reply::from))
}

pub async fn dispatch_request(
    peer: &Peer,
    sender: PeerId,
    request: Bytes,
    encode: ResponseEncoder,
) -> Bytes {
    let decoded = Request::decode(&request);
    let name = decoded.as_ref().ok().filter(|_| sender != peer.rpc.peer_id).map(Request::get_name);
    // The response to a delivery counts as that to the request in it.
    let name = name.filter(|name| *name != DeliverCall::NAME);
    let mut admitted = Default::default();
    let decoded = decoded.and_then(|decoded| {
        admitted = peer.holder.admit_request(sender, &decoded, request.len())?;
        Ok(decoded)
    });
    let outcome = match decoded {
        Ok(Request::Peer(request)) => {
            if let PeerRequest::Gossip(_) = request {
                peer.ring.record_gossip_answer(sender);
            }
            dispatch_peer_request(peer, sender, request).await
        }
        // Revoked peers accept each other, and would otherwise go on with a range among themselves.
        Ok(Request::Range(..)) if peer.rpc.get_revocation_refusal().is_some() => {
            Err(Refusal::NotSynced)
        }
        Ok(Request::Range(range, request)) => {
            let keys = RequestedKeys::from_request(&request);
            let outcome = dispatch_range_request(peer, sender, &range, request);
            if keys.is_some() && peer.holder.take_ended_period() {
                peer.maintenance.wake_overloaded_ranges();
            }
            outcome.map_err(|refusal| peer.holder.add_redirect(&range, keys, refusal))
        }
        Err(refusal) => Err(refusal),
    };
    drop(request);
    let outcome = outcome.map(|Reply { value, sequence }| {
        let value = (value.len(), peer.holder.charge_response(&admitted, encode(value)));
        Reply { value, sequence }
    });
    let (byte_count, payload) =
        peer.holder.wait_for_commit(outcome).await.unwrap_or_else(|refusal| {
            let response = wire::encode(&Err::<(), _>(refusal));
            (response.len(), encode(response))
        });
    name.into_iter().for_each(|name| peer.rpc.sent_bytes.record_message(name, byte_count));
    payload
}

async fn dispatch_peer_request(
    peer: &Peer,
    sender: PeerId,
    request: PeerRequest,
) -> Outcome<Bytes> {
    use PeerRequest as R;
    let Peer { rpc, ring, holder, coordinator, maintenance, .. } = peer;
    match request {
        R::ReadClock(body) => serve_now(body, |_| Ok(rpc.runtime.get_unix_time())),

        R::FindPublicKey(body) => {
            let public_key = Box::pin(rpc.handle_find_public_key(&body)).await;
            serve_now(body, |_| Ok(public_key))
        }
        R::ForwardCall(body) => {
            let response = Box::pin(rpc.handle_forward_call(sender, body)).await;
            // Its length was unknown when the request was admitted.
            Ok(encode_reply::<ForwardCall>(response.filter(|_| holder.has_backlog_room()).into()))
        }
        R::DeliverCall(body) => {
            Ok(encode_reply::<DeliverCall>(Box::pin(rpc.handle_deliver_call(body)).await.into()))
        }

        R::ReadCensus(body) => {
            let reply = Box::pin(peer.read_census()).await;
            serve_now(body, |_| Ok(reply))
        }
        R::CollectRoster(body) => {
            let roster = Box::pin(peer.collect_roster(body)).await;
            serve_now(body, |_| Ok(roster))
        }
        R::CollectCensus(body) => {
            let census = Box::pin(peer.collect_census(body.ids, body.timeout)).await;
            serve_now(body, |_| Ok(census))
        }

        R::Gossip(body) => serve_now(body, |body| Ok(ring.handle_gossip(body))),
        R::Lookup(body) => serve_now(body, |body| Ok(ring.handle_lookup(body))),
        R::Publish(body) => serve_now(body, |body| Ok(ring.handle_publish(body))),
        R::OfferGeneration(body) => {
            let is_open = Box::pin(ring.handle_offer(&body)).await;
            serve_now(body, |_| Ok(is_open))
        }
        R::CheckOffer(body) => serve_now(body, |body| Ok(ring.is_offer_open(&body.0))),
        R::RecallPosition(body) => serve_now(body, |body| Ok(ring.handle_recall_position(body))),
        R::CheckSubstitute(body) => serve_now(body, |body| Ok(ring.can_substitute(body.0))),
        R::ListFormerHolders(body) => {
            serve_now(body, |body| Ok(ring.handle_list_former_holders(body)))
        }
        R::ListAbsentWitnesses(body) => serve_now(body, |_| Ok(ring.list_absent_witnesses())),
        R::ListAbsentAddresses(body) => serve_now(body, |_| Ok(ring.list_absent_addresses())),
        R::CheckPeers(body) => {
            let states = ring.handle_check_peers(&body).await;
            serve_now(body, |_| Ok(states))
        }
        R::ListHeldIntervals(body) => serve_now(body, |body| match body.0 == ring.get_id() {
            true => holder.regions.list_held_intervals().map(HeldIntervals::Listed),
            false => Ok(HeldIntervals::NearestPeers(ring.list_nearest_ids(body.0))),
        }),
        R::ReadCutoffs(body) => serve_now(body, |body| Ok(holder.regions.read_cutoffs(&body.0))),
        R::ExchangePolicy(body) => serve_request(body, |body| ring.handle_exchange_policy(body)),
        R::ExchangeRevocations(body) => serve_request(body, |body| ring.handle_revocations(body)),

        R::Probe(body) => serve_now(body, |body| Ok(holder.handle_probe(body))),
        R::ProbeTraffic(body) => serve_now(body, |body| Ok(holder.handle_probe_traffic(body))),
        R::MeasureSync(body) => {
            let latency = Box::pin(holder.measure_sync_latency()).await;
            serve_now(body, |_| latency)
        }
        R::ReadVote(body) => serve_now(body, |body| Ok(maintenance.handle_read_vote(&body.0))),
        R::CheckIntactEntries(body) => {
            serve_now(body, |body| Ok(holder.regions.has_intact_entries(body.0)))
        }
        R::FindUnlistedReplicas(body) => {
            serve_now(body, |body| holder.regions.handle_find_unlisted(body))
        }
        R::FindArchives(body) => serve_now(body, |body| {
            ring.learn_descriptors(&body.descriptors);
            let registered = peer.archive_registry.list_peers(&body.interval, rpc.runtime.now());
            Ok((holder.regions.find_archives(&body)?, registered))
        }),
        R::RegisterArchive(body) => serve_now(body, |body| {
            peer.archive_registry.handle_registration(body, rpc.runtime.now(), &ring.timing);
            Ok(())
        }),
        R::ReadArchives(body) => serve_now(body, |body| holder.regions.handle_read_archives(body)),
        R::ArchiveRows(body) => {
            serve_request(body, |body| holder.regions.handle_archive_rows(body))
        }
        R::StoreArchive(body) => serve_request(body, |body| match holder.is_leaving() {
            true => Err(Refusal::Full),
            false => holder.regions.handle_store_archive(body),
        }),
        R::DiscardArchivedRows(body) => {
            serve_request(body, |body| holder.regions.handle_discard_archived_rows(body))
        }
        R::ConfirmCaching(body) => serve_now(body, |body| {
            holder.handle_confirm_caching(body);
            Ok(())
        }),
        R::ListPageEnds(body) => serve_now(body, |body| holder.handle_list_page_ends(body)),
        R::FetchFragments(body) => serve_now(body, |body| holder.handle_fetch(body)),
        R::FetchInterval(body) => serve_now(body, |body| holder.handle_fetch_interval(body)),
        R::FetchBlock(body) => serve_now(body, |body| holder.handle_fetch_block(body)),
        R::FetchShares(body) => serve_now(body, |body| holder.handle_fetch_shares(body)),
        R::ListFragments(body) => serve_now(body, |body| holder.handle_list_fragments(body)),

        R::FetchSegments(body) => {
            serve_now(body, |body| Ok(coordinator.handle_fetch_segments(body)))
        }
        R::FetchCachedFragments(body) => {
            let fragments = coordinator.handle_fetch_cached(&body).await;
            serve_now(body, |_| Ok(fragments))
        }

        R::AnnounceStart(body) => serve_now(body, |body| {
            maintenance.handle_announce_start(body);
            Ok(())
        }),
    }
}

fn dispatch_range_request(
    peer: &Peer,
    sender: PeerId,
    range: &RangeId,
    request: RangeRequest,
) -> Outcome<Bytes> {
    use RangeRequest as R;
    let Peer { holder, maintenance, .. } = peer;
    holder.regions.refuse_expired_writes(range, &request)?;
    match request {
        R::RequestAdmission(body) => {
            serve_now(body, |body| holder.handle_request_admission(sender, range, body))
        }
        R::ReserveQuota(body) => serve_now(body, |body| holder.handle_reserve_quota(range, body)),
        R::StoreFragments(body) => {
            let is_overrun = holder.admit_fragments(range, &body)?;
            maintenance.record_store(range);
            maintenance.postpone_garbage_collection(range, body.rows.0.len());
            serve_request(body, |body| {
                let Reply { value: promises, sequence } =
                    holder.handle_store(sender, range, body)?;
                let has_slow_disk = holder.is_disk_slow();
                Ok(Reply {
                    value: crate::rpc::messages::StoreReply { promises, is_overrun, has_slow_disk },
                    sequence,
                })
            })
        }
        R::CommitEntries(body) => serve_request(body, |body| {
            maintenance.postpone_seal(&body.0.0);
            holder.handle_commit(range, body).inspect(|_| maintenance.check_range_size(range))
        }),
        R::ReleaseVersions(body) => serve_request(body, |body| holder.handle_release(range, body)),
        R::DiscardFragments(body) => {
            maintenance.resume_garbage_collection(range);
            serve_request(body, |body| holder.handle_discard(range, body))
        }
        R::ReadPage(body) => serve_request(body, |body| holder.handle_read(range, body)),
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
        R::PrepareKeys(body) => serve_request(body, |body| holder.handle_prepare_keys(range, body)),
        R::ReleaseWrites(body) => {
            serve_request(body, |body| holder.handle_release_writes(range, body))
        }
        R::UpdateSpare(body) => {
            serve_request(body, |body| maintenance.handle_update_spare(sender, range, body))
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
