//! Counts other peers' writes and pages in the [`HolderBacklog`], and refuses those beyond it.

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{
    PeerId,
    overload::{HolderBacklog, Priority},
};
use parking_lot::Mutex;

use super::Holder;
use crate::{
    attach_guard,
    rpc::messages::{
        FetchCachedFragments, FetchFragments, FetchSegments, PeerRequest, RangeRequest, ReadPage,
        Refusal, Request,
    },
};

/// What the task and the buffers of one request count as, besides its messages.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;

/// Memory that counts in the backlog until this is dropped.
struct BacklogCharge {
    backlog: Arc<Mutex<HolderBacklog>>,
    reader: Option<PeerId>,
    byte_count: usize,
}

impl Drop for BacklogCharge {
    fn drop(&mut self) {
        self.backlog.lock().remove_bytes(self.reader, self.byte_count);
    }
}

/// How an admitted request counts in the backlog.
#[derive(Default)]
pub struct AdmittedRequest {
    /// That of a write or a forwarded call, which lasts until its response.
    _write_charge: Option<BacklogCharge>,
    /// The sender of a read.
    reader: Option<PeerId>,
}

impl Holder {
    /// Refuses `request` if this peer is overloaded. Its own requests count at its coordinator.
    pub fn admit_request(
        &self,
        sender: PeerId,
        request: &Request,
        request_bytes: usize,
    ) -> Result<AdmittedRequest, Refusal> {
        let read = AdmittedRequest { reader: Some(sender), _write_charge: None };
        let admitted = match request {
            _ if sender == self.ring.get_id() => Some(AdmittedRequest::default()),
            Request::Range(_, RangeRequest::StoreFragments(store)) if !store.rows.0.is_empty() => {
                let is_admitted = self.check_lag(store.priority)
                    && self.backlog.lock().admit_write(store.priority);
                // The log's frame is a copy of the request.
                let charge = is_admitted.then(|| self.charge_backlog(None, 2 * request_bytes));
                charge.map(|charge| AdmittedRequest { _write_charge: Some(charge), reader: None })
            }
            Request::Range(_, RangeRequest::ReadPage(ReadPage { priority, .. }))
            | Request::Peer(
                PeerRequest::FetchSegments(FetchSegments(_, priority))
                | PeerRequest::FetchCachedFragments(FetchCachedFragments { priority, .. }),
            ) => (self.check_lag(*priority) && self.check_read_backlog(*priority)).then_some(read),
            Request::Peer(PeerRequest::ForwardCall(_) | PeerRequest::FindPublicKey(_)) => {
                self.has_backlog_room().then(|| AdmittedRequest {
                    _write_charge: Some(self.charge_backlog(None, 2 * request_bytes)),
                    ..read
                })
            }
            // The request in it is admitted by itself, but the response is a copy without its charge.
            Request::Peer(PeerRequest::DeliverCall(_)) => Some(read),
            // These complete a page that was admitted, and a refusal would make its keys missing.
            Request::Peer(
                PeerRequest::FetchFragments(FetchFragments(_, true))
                | PeerRequest::FetchInterval(_)
                | PeerRequest::FetchBlock(_),
            ) => Some(read),
            _ => Some(AdmittedRequest::default()),
        };
        admitted.ok_or(Refusal::Overloaded)
    }

    /// Returns false if other peers' requests use all the memory that they may.
    pub fn has_backlog_room(&self) -> bool {
        self.backlog.lock().admit_write(Priority::HIGHEST)
    }

    fn check_read_backlog(&self, priority: Priority) -> bool {
        let uplink_rate = self.ring.get_uplink_rate().or(self.config.upload_bytes_per_second);
        self.backlog.lock().admit_read(priority, uplink_rate, self.runtime.now())
    }

    /// Returns false if a request with `priority` is refused because this process lags.
    fn check_lag(&self, priority: Priority) -> bool {
        let (meter, now) = (&mut *self.lag.lock(), self.runtime.now());
        if let Some(first_deadline) = meter.handle_request(now) {
            let (meter, runtime) = (self.lag.clone(), self.runtime.clone());
            self.runtime.spawn(async move {
                let mut next_deadline = Some(first_deadline);
                while let Some(deadline) = next_deadline {
                    runtime.sleep_until(deadline).await;
                    next_deadline = meter.lock().handle_timer(runtime.now());
                }
            });
        }
        meter.admit_request(priority, now)
    }

    /// Returns `response`. That of a read counts in the backlog until the transport has sent it, so it
    /// must already be compressed: a copy would not have the charge.
    pub fn charge_response(&self, request: &AdmittedRequest, response: Bytes) -> Bytes {
        if request.reader.is_none() {
            return response;
        }
        let charge = self.charge_backlog(request.reader, response.len());
        attach_guard(response, charge)
    }

    /// Returns the memory of other peers' writes and pages.
    pub fn count_backlog_bytes(&self) -> usize {
        self.backlog.lock().get_memory_bytes()
    }

    fn charge_backlog(&self, reader: Option<PeerId>, message_bytes: usize) -> BacklogCharge {
        let byte_count = REQUEST_OVERHEAD_BYTES + message_bytes;
        self.backlog.lock().add_bytes(reader, byte_count);
        BacklogCharge { backlog: self.backlog.clone(), reader, byte_count }
    }
}
