//! Takes another peer's request through the holder's budgets, its handler and the disk.
//!
//! A handler never waits for the disk. If its rows are not in the page cache, they are loaded on
//! another thread and it runs again. Its answer leaves once what it depends on is durable.

use bytes::Bytes;
use dorado_core::{PeerId, admission::Priority, wire};
use futures::FutureExt;

use super::{Peer, dispatch::dispatch_request};
use crate::{
    admission::MemoryPermit,
    ring::LocalStore,
    rpc::{
        Outcome, Reply,
        messages::{PeerRequest, RangeRequest, Refusal, Request},
    },
};

/// What a request counts as in the holder's budgets.
enum HolderAdmission {
    /// Its response is small, or its sender bounds how many it has in flight.
    Exempt,
    /// Its fragments count until they are durable.
    Store { _memory: MemoryPermit },
    /// Its response counts until it is sent.
    Page,
}

/// Refuses only the first step of a read or a write, so no work that was done is lost. A request of
/// this peer itself already counts in the coordinator's budgets.
fn admit_request(
    peer: &Peer,
    sender: PeerId,
    request: &Request,
    request_bytes: usize,
) -> Result<HolderAdmission, Refusal> {
    let admission = match request {
        _ if sender == peer.rpc.peer_id => Some(HolderAdmission::Exempt),
        Request::Range(_, RangeRequest::StoreFragments(store)) => {
            let memory = peer.budgets.admit_store(store.priority, request_bytes);
            memory.map(|memory| HolderAdmission::Store { _memory: memory })
        }
        Request::Range(_, RangeRequest::ReadPage(read)) => {
            peer.budgets.admit_read(read.priority).then_some(HolderAdmission::Page)
        }
        Request::Range(_, RangeRequest::RequestDelivery(read)) => peer
            .budgets
            .admit_read(read.recipient.get_priority())
            .then_some(HolderAdmission::Exempt),
        _ => Some(HolderAdmission::Exempt),
    };
    admission.ok_or(Refusal::Overloaded)
}

/// Returns true if the handler of `request` is synchronous, reads rows and may be repeated.
fn is_repeatable(request: &Request) -> bool {
    use PeerRequest as P;
    use RangeRequest as R;
    matches!(
        request,
        Request::Peer(
            P::FetchFragments(_)
                | P::FetchInterval(_)
                | P::FetchShares(_)
                | P::ListFragments(_)
                | P::ListPageEnds(_),
        ) | Request::Range(
            _,
            R::StoreFragments(_)
                | R::CommitEntries(_)
                | R::ReleaseVersions(_)
                | R::InspectRows(_)
                | R::InspectEntries(_)
                | R::ListUnreferencedFragments(_)
                | R::OfferFragments(_)
                | R::PutFragments(_)
                | R::UpdateSpare(_)
                | R::CompareSpare(_),
        )
    )
}

/// Runs the handler of `request`, which was decoded from `message`.
async fn run_handler(
    peer: &Peer,
    sender: PeerId,
    request: Request,
    message: Bytes,
) -> Outcome<Bytes> {
    if !is_repeatable(&request) {
        return dispatch_request(peer, sender, request).await;
    }
    let mut decoded = Some(request);
    let dispatch_now = || {
        let request = decoded.take().map_or_else(|| Request::decode(&message), Ok)?;
        let outcome = dispatch_request(peer, sender, request).now_or_never();
        outcome.expect("a handler that reads rows is synchronous")
    };
    run_until_loaded(peer, Priority::HIGHEST, dispatch_now).await
}

/// Runs `handler`, and again once the rows that were not in the page cache have been loaded.
pub(super) async fn run_until_loaded<T>(
    peer: &Peer,
    priority: Priority,
    mut handler: impl FnMut() -> Outcome<T>,
) -> Outcome<T> {
    let regions = &peer.holder.regions;
    let mut attempts = regions.start_attempts();
    if let Some(outcome) = attempts.run_attempt(&mut handler) {
        return outcome;
    }
    if !priority.fits_in_disk_queue(regions.estimate_load_delay()) {
        return Err(Refusal::Overloaded);
    }
    let repeat_handler = async {
        attempts.load_misses().await;
        attempts.run_to_end(handler).await
    };
    let Reply { value, .. } = Box::pin(repeat_handler).await?;
    // An attempt that was discarded may have applied a batch before it missed the page cache.
    Ok(Reply { value, sequence: regions.get_last_sequence() })
}

/// Returns the encoded response to `message`.
pub async fn serve_message(peer: &Peer, sender: PeerId, message: Bytes) -> Bytes {
    let serve_request = async {
        let request = Request::decode(&message)?;
        let admission = admit_request(peer, sender, &request, message.len())?;
        let mut reply = run_handler(peer, sender, request, message).await?;
        if let HolderAdmission::Page = admission {
            reply.value = peer.budgets.track_page(sender, reply.value);
        }
        peer.holder.regions.wait_until_durable(Ok(reply)).await
    };
    serve_request.await.unwrap_or_else(|refusal| wire::encode(&Err::<(), _>(refusal)))
}
