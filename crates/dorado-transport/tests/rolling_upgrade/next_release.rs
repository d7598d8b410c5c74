//! A release after this one: it has a higher wire version, two added fields and an added request.
//!
//! It is the production peer behind a layer that translates to and from the newer messages.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use dorado_core::{
    PeerId, RangeId,
    wire::{self, Added},
};
use dorado_net::{
    CallError, Destination, Progress, RequestHandler, TrafficClass, TrafficCounters, Transport,
};
use dorado_node::messages::{PageReply, PeerRequest, RangeRequest, Refusal, Request};
use dorado_transport::SocketTransport;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

/// Tags that no product message will reach.
const SENDER_TAG: u32 = u32::MAX;
const RANGE_TAG: u32 = u32::MAX - 1;

#[derive(Serialize, Deserialize)]
struct NextRequest {
    sender: Added<SENDER_TAG, PeerId>,
    request: Request,
}

#[derive(Serialize, Deserialize)]
struct NextPageReply {
    range: Added<RANGE_TAG, RangeId>,
    reply: PageReply,
}

/// The encoding of `Request::Peer` with a variant after the last one. It returns `number + 1`.
#[derive(Serialize, Deserialize)]
struct Increment {
    variant_indexes: [u32; 2],
    number: u64,
}

const INCREMENT_INDEXES: [u32; 2] = [0, PeerRequest::VARIANT_COUNT];

/// How often something new was absent and present, over all upgraded peers.
#[derive(Debug, Default)]
pub struct Observations {
    pub request_field_counts: [AtomicU64; 2],
    pub response_field_counts: [AtomicU64; 2],
}

fn record_field<T: PartialEq + std::fmt::Debug>(
    counts: &[AtomicU64; 2],
    field: Option<T>,
    expected: T,
) {
    counts[usize::from(field.is_some())].fetch_add(1, Ordering::Relaxed);
    assert!(field.as_ref().is_none_or(|value| *value == expected), "{field:?} != {expected:?}");
}

fn get_read_range(request: &Request) -> Option<RangeId> {
    match request {
        Request::Range(range, RangeRequest::ReadPage(_)) => Some(range.clone()),
        _ => None,
    }
}

pub struct NextTransport {
    pub transport: Arc<SocketTransport>,
    pub peer_id: PeerId,
    pub observations: Arc<Observations>,
}

/// Sends the added request.
pub async fn call_increment(
    transport: &SocketTransport,
    destination: Destination,
    number: u64,
) -> Result<Result<u64, Refusal>, CallError> {
    let request = wire::encode(&Increment { variant_indexes: INCREMENT_INDEXES, number });
    let response = transport.call(destination, TrafficClass::Control, request, None).await?;
    Ok(wire::decode(&response).unwrap())
}

impl Transport for NextTransport {
    fn start_serving(&self, handler: Arc<dyn RequestHandler>) {
        let observations = self.observations.clone();
        self.transport.start_serving(Arc::new(NextHandler { handler, observations }));
    }

    fn call(
        &self,
        destination: Destination,
        class: TrafficClass,
        request: Bytes,
        progress: Option<Progress>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let request = wire::decode(&request).unwrap();
        let read_range = get_read_range(&request);
        let request = wire::encode(&NextRequest { sender: Added(Some(self.peer_id)), request });
        let call = self.transport.call(destination, class, request, progress);
        let observations = self.observations.clone();
        Box::pin(async move {
            let response = call.await?;
            if let Some(range) = read_range
                && let Ok(page) = wire::decode::<Result<NextPageReply, Refusal>>(&response).unwrap()
            {
                record_field(&observations.response_field_counts, page.range.0, range);
            }
            Ok(response)
        })
    }

    fn get_counters(&self) -> TrafficCounters {
        self.transport.get_counters()
    }
}

struct NextHandler {
    handler: Arc<dyn RequestHandler>,
    observations: Arc<Observations>,
}

impl RequestHandler for NextHandler {
    fn handle_request(&self, sender: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        if let Ok(Increment { variant_indexes: INCREMENT_INDEXES, number }) = wire::decode(&request)
        {
            return Box::pin(std::future::ready(wire::encode(&Ok::<_, Refusal>(number + 1))));
        }
        let decoded: NextRequest = wire::decode(&request).unwrap();
        record_field(&self.observations.request_field_counts, decoded.sender.0, sender);
        let response = self.handler.handle_request(sender, request);
        let Some(range) = get_read_range(&decoded.request) else { return response };
        Box::pin(async move {
            let result: Result<PageReply, Refusal> = wire::decode(&response.await).unwrap();
            wire::encode(&result.map(|reply| NextPageReply { range: Added(Some(range)), reply }))
        })
    }
}
