//! The state of one connection that callers, handlers and the connection's driver share.
//!
//! A call is in `calls` from its submission until its response, its refusal or the connection's
//! failure removes it, so it completes exactly once. The caller limits its outstanding calls, and
//! the other end closes the connection if it does not. That one limit bounds the handlers and the
//! queued refusals.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::Waker,
    time::Duration,
};

use bytes::Bytes;
use dorado_core::PeerId;
use dorado_net::{CallError, Progress, TrafficClass, WaitPhase};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    frame::{Frame, FrameKind, Header},
    nat::DatagramQueue,
    outbox::{Chunk, Message, Outbox},
    priority::PerClass,
    quic::NEARBY_ROUND_TRIP,
    tls::{ConnectionError, MAX_IO_BYTES},
};

/// How many earlier calls on its connection a moving response counts as progress for.
const MAX_OVERTAKEN_CALLS: u32 = 64;

/// A call takes one delivery report as progress for each so many bytes of its request, up to a limit.
/// The reports may be about later messages, and a call that is never answered must time out.
const BYTES_PER_DELIVERY_REPORT: usize = 1 << 10;
const MAX_DELIVERY_REPORTS: usize = 32;

/// The limit on a connection's outstanding calls, for each class and direction. It is part of the
/// protocol.
pub(crate) const MAX_OUTSTANDING_CALLS: usize = 4096;
/// The limit on the total length of a connection's requests in handlers, for each class.
const MAX_HANDLER_BYTES: usize = 64 << 20;
/// Datagrams enter the outbox, which is FIFO, only while it has fewer bytes of them than this.
const MAX_OUTBOX_DATAGRAM_BYTES: usize = 16 << 10;

/// A longer time to an answer is that of a slow handler, not the round trip of the path.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);

/// The caller's end of a call. Dropping it cancels the response, except in the control class.
pub(crate) struct PendingCall {
    receiver: oneshot::Receiver<Result<Bytes, CallError>>,
    /// The connection and the id of an incomplete call.
    cancellation: Option<(Arc<Connection>, u32)>,
}

impl PendingCall {
    pub async fn wait_for_result(mut self) -> Result<Bytes, CallError> {
        let result = (&mut self.receiver).await;
        self.cancellation = None;
        result
            .unwrap_or_else(|_| Err(CallError::Unreachable(ConnectionError::Shutdown.to_string())))
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        if let Some((connection, call_id)) = self.cancellation.take() {
            let mut state = connection.state.lock();
            if state.cancel_dropped_call(call_id) {
                unlock_and_wake(state);
            }
        }
    }
}

struct OutgoingCall {
    class: TrafficClass,
    sender: oneshot::Sender<Result<Bytes, CallError>>,
    progress: Option<Progress>,
    /// The delivery reports that still count as its progress.
    remaining_report_count: usize,
    /// One of the two conditions for a `Cancel` holds, or that of a foreground call is queued.
    has_cancel_condition: bool,
    has_response_started: bool,
    /// When the last chunk of its request left the outbox.
    sent_at: Option<Instant>,
    /// The bytes of [`Progress::with_reserved_bytes`] that have not arrived.
    reserved_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    /// The pool gives the connection new calls.
    Open,
    /// It gets no new calls, and closes when the calls of both ends are complete.
    Draining,
    Closed,
}

/// What the driver needs to know to choose its next step.
pub(crate) struct Status {
    pub phase: Phase,
    /// The queued bytes that each class has credit for.
    pub sendable_bytes: PerClass<usize>,
    pub has_outgoing_calls: bool,
    pub has_outgoing_foreground_calls: bool,
    pub has_incoming_calls: bool,
    /// True if the control messages of the next batch do not wait for the upload limit.
    pub is_control_expedited: bool,
    /// The sum of the outgoing calls' `reserved_bytes`.
    pub reserved_bytes: usize,
    /// `None` before the first answer.
    pub round_trip: Option<Duration>,
}

struct State {
    phase: Phase,
    /// False until the handshake has ended.
    is_established: bool,
    is_control_expedited: bool,
    outbox: Outbox,
    calls: FxHashMap<u32, OutgoingCall>,
    outgoing_call_counts: PerClass<usize>,
    reserved_bytes: usize,
    last_call_id: u32,
    /// The shortest time from the end of a request to a frame of its answer.
    min_round_trip: Option<Duration>,
    /// Requests that were received, and whose answers have not left the outbox.
    incoming_call_counts: PerClass<usize>,
    handler_bytes: PerClass<usize>,
    /// The background calls that are in handlers, and not cancelled.
    cancellable_call_ids: FxHashSet<u32>,
    datagrams: DatagramQueue,
    /// The unsent payload bytes of the datagrams in the outbox.
    outbox_datagram_bytes: usize,
    driver_waker: Option<Waker>,
}

impl State {
    fn move_datagrams_to_outbox(&mut self) {
        while self.outbox_datagram_bytes < MAX_OUTBOX_DATAGRAM_BYTES
            && let Some(message) = self.datagrams.pop_datagram()
        {
            self.outbox_datagram_bytes += message.payload.len();
            self.outbox.push_message(message);
        }
    }

    fn remove_call(&mut self, call_id: u32) -> Option<OutgoingCall> {
        let call = self.calls.remove(&call_id)?;
        self.outgoing_call_counts[call.class.get_priority_index()] -= 1;
        self.reserved_bytes -= call.reserved_bytes;
        Some(call)
    }

    fn record_round_trip(&mut self, call_id: u32) {
        if let Some(sent_at) = self.calls.get(&call_id).and_then(|call| call.sent_at) {
            let previous = self.min_round_trip.unwrap_or(MAX_ROUND_TRIP);
            self.min_round_trip = Some(previous.min(sent_at.elapsed()));
        }
    }

    /// Applies the drop of a call by its caller. Returns true if a `Cancel` may have been queued.
    ///
    /// A distant peer would send a round trip of a foreground response before the first chunk causes
    /// its `Cancel`, so it gets one at once. That has no effect if the handler is still running.
    fn cancel_dropped_call(&mut self, call_id: u32) -> bool {
        let Some(call) = self.calls.get(&call_id) else { return false };
        if call.class.is_background() {
            self.record_cancel_condition(call_id);
            return true;
        }
        let is_useful = call.sent_at.is_some()
            && self.min_round_trip.is_none_or(|time| time >= NEARBY_ROUND_TRIP);
        if is_useful {
            let cancel = Message::new_signal(FrameKind::Cancel, TrafficClass::Control, call_id);
            self.outbox.push_message(cancel);
        }
        is_useful
    }

    /// Queues a `Cancel` for each foreground call that its caller has dropped. Returns true if there
    /// was one. Most of those have short responses that are about to arrive, so this waits for a
    /// response in several chunks, which suggests a queue at the other end.
    fn cancel_dropped_foreground_calls(&mut self) -> bool {
        let mut has_cancelled = false;
        for (&call_id, call) in &mut self.calls {
            if call.class == TrafficClass::Foreground
                && call.sender.is_closed()
                && !std::mem::replace(&mut call.has_cancel_condition, true)
            {
                let cancel = Message::new_signal(FrameKind::Cancel, TrafficClass::Control, call_id);
                self.outbox.push_message(cancel);
                has_cancelled = true;
            }
        }
        has_cancelled
    }

    /// Records that the request of a background call has left the outbox, or that its caller has
    /// dropped it. The second of the two queues a `Cancel`, which so never overtakes its request.
    fn record_cancel_condition(&mut self, call_id: u32) {
        if let Some(call) = self.calls.get_mut(&call_id)
            && std::mem::replace(&mut call.has_cancel_condition, true)
        {
            let cancel = Message::new_signal(FrameKind::Cancel, TrafficClass::Control, call_id);
            self.outbox.push_message(cancel);
        }
    }
}

fn unlock_and_wake(mut state: MutexGuard<State>) {
    let waker = state.driver_waker.take();
    drop(state);
    waker.into_iter().for_each(Waker::wake);
}

pub(crate) struct Connection {
    pub id: u64,
    /// The pool's use counter at the connection's last call, in either direction.
    pub last_use: AtomicU64,
    /// Set by the handshake.
    pub is_traversal: AtomicBool,
    /// The kind of path at the driver's last step.
    pub is_relayed: AtomicBool,
    state: Mutex<State>,
}

impl Connection {
    pub fn new(id: u64, outbox: Outbox) -> Connection {
        let state = Mutex::new(State {
            phase: Phase::Open,
            is_established: false,
            is_control_expedited: false,
            outbox,
            calls: FxHashMap::default(),
            reserved_bytes: 0,
            last_call_id: 0,
            min_round_trip: None,
            outgoing_call_counts: PerClass::default(),
            incoming_call_counts: PerClass::default(),
            handler_bytes: PerClass::default(),
            cancellable_call_ids: FxHashSet::default(),
            datagrams: DatagramQueue::default(),
            outbox_datagram_bytes: 0,
            driver_waker: None,
        });
        Connection {
            id,
            last_use: AtomicU64::new(id),
            is_traversal: false.into(),
            is_relayed: false.into(),
            state,
        }
    }

    pub fn is_traversal(&self) -> bool {
        self.is_traversal.load(Ordering::Relaxed)
    }

    /// Records that the handshake has ended, for the traces of the calls that waited for it.
    pub fn record_establishment(&self) {
        let mut state = self.state.lock();
        state.is_established = true;
        let progresses = state.calls.values().filter_map(|call| call.progress.as_ref());
        progresses.for_each(|progress| progress.enter_phase(WaitPhase::Queue));
    }

    /// Queues a request. The pool guarantees that the phase is `Open`.
    pub fn submit_call(
        self: &Arc<Self>,
        kind: FrameKind,
        class: TrafficClass,
        payload: Bytes,
        progress: Option<Progress>,
    ) -> Result<PendingCall, CallError> {
        let mut state = self.state.lock();
        state.outbox.check_capacity(class, payload.len()).map_err(CallError::Refused)?;
        if state.outgoing_call_counts[class.get_priority_index()] >= MAX_OUTSTANDING_CALLS {
            return Err(CallError::Refused(format!(
                "the connection is at its limit of {MAX_OUTSTANDING_CALLS} outstanding calls for \
                 class {class:?}"
            )));
        }
        state.outgoing_call_counts[class.get_priority_index()] += 1;
        let mut call_id = state.last_call_id.wrapping_add(1);
        while state.calls.contains_key(&call_id) {
            call_id = call_id.wrapping_add(1);
        }
        state.last_call_id = call_id;
        if let Some(progress) = progress.as_ref().filter(|_| !state.is_established) {
            progress.enter_phase(WaitPhase::Connection);
            if state.calls.is_empty() {
                progress.record_new_connection();
            }
        }
        let (sender, receiver) = oneshot::channel();
        let remaining_report_count =
            (payload.len() / BYTES_PER_DELIVERY_REPORT).min(MAX_DELIVERY_REPORTS);
        let reserved_bytes = progress.as_ref().map_or(0, Progress::get_reserved_bytes);
        state.reserved_bytes += reserved_bytes;
        state.calls.insert(
            call_id,
            OutgoingCall {
                class,
                sender,
                progress: progress.clone(),
                remaining_report_count,
                has_cancel_condition: false,
                has_response_started: false,
                sent_at: None,
                reserved_bytes,
            },
        );
        state.outbox.push_message(Message { kind, class, call_id, payload, progress });
        unlock_and_wake(state);
        let cancellation = (class != TrafficClass::Control).then(|| (self.clone(), call_id));
        Ok(PendingCall { receiver, cancellation })
    }

    /// Queues a `Forward` to `peer` or a `Delivery` from it. Returns false if it was dropped.
    pub fn submit_datagram(
        &self,
        kind: FrameKind,
        peer: PeerId,
        packet_bytes: u32,
        payload: Bytes,
    ) -> bool {
        let (mut state, class) = (self.state.lock(), TrafficClass::Foreground);
        let message = Message { kind, class, call_id: packet_bytes, payload, progress: None };
        if state.outbox.check_capacity(class, message.payload.len()).is_err()
            || !state.datagrams.push_datagram(peer, message)
        {
            return false;
        }
        state.move_datagrams_to_outbox();
        unlock_and_wake(state);
        true
    }

    /// Sends the control messages that are queued now without waiting for the upload limit.
    pub fn expedite_control_messages(&self) {
        let mut state = self.state.lock();
        state.is_control_expedited =
            state.outbox.get_sendable_bytes()[TrafficClass::Control.get_priority_index()] > 0;
        unlock_and_wake(state);
    }

    pub fn submit_ping(&self) {
        let mut state = self.state.lock();
        state.outbox.push_message(Message::new_signal(FrameKind::Ping, TrafficClass::Control, 0));
        unlock_and_wake(state);
    }

    /// Returns true if the caller of `call_id` no longer waits for its response.
    pub fn is_abandoned(&self, call_id: u32) -> bool {
        self.state.lock().calls.get(&call_id).is_none_or(|call| call.sender.is_closed())
    }

    /// Applies a frame of a response, a refusal or an abort to its call.
    pub fn handle_answer(&self, Frame { header, message }: Frame) -> Result<(), ConnectionError> {
        let to_error =
            || ConnectionError::Protocol(format!("answer to unknown call_id {}", header.call_id));
        let mut state = self.state.lock();
        // `close` has failed the calls, and the driver has not stopped yet.
        if state.phase == Phase::Closed {
            return Ok(());
        }
        state.record_round_trip(header.call_id);
        let Some(message) = message else {
            let call = state.calls.get_mut(&header.call_id).ok_or_else(to_error)?;
            let arrived_bytes = call.reserved_bytes.min(header.chunk_bytes.into());
            call.reserved_bytes -= arrived_bytes;
            let is_first_chunk = !std::mem::replace(&mut call.has_response_started, true);
            state.reserved_bytes -= arrived_bytes;
            let call = &state.calls[&header.call_id];
            call.progress.iter().for_each(|progress| progress.enter_phase(WaitPhase::Transfer));
            if is_first_chunk
                && let Some(meter) = call.progress.as_ref().and_then(Progress::get_meter)
            {
                meter.record_buffer(
                    usize::from(header.chunk_bytes) + header.remaining_bytes as usize,
                );
            }
            // Calls that are queued behind a moving response are not stalled. Much older ones do not
            // count, or a call that the peer never answers would advance for ever.
            let first_id = header.call_id.wrapping_sub(MAX_OVERTAKEN_CALLS);
            let is_queued = |(id, other): &(&u32, &OutgoingCall)| {
                other.class == call.class && id.wrapping_sub(first_id) < u32::MAX / 2
            };
            let queued = state.calls.iter().filter(is_queued);
            queued
                .filter_map(|(_, other)| other.progress.as_ref())
                .for_each(Progress::record_chunk);
            if state.cancel_dropped_foreground_calls() {
                unlock_and_wake(state);
            }
            return Ok(());
        };
        let call = state.remove_call(header.call_id).ok_or_else(to_error)?;
        drop(state);
        // The caller may have dropped its future.
        let _ = call.sender.send(match header.kind {
            FrameKind::Response => Ok(message),
            _ => Err(CallError::Refused(String::from_utf8_lossy(&message).into_owned())),
        });
        Ok(())
    }

    /// Applies the other end's `Credit`. One of 0 bytes is a delivery report.
    pub fn add_credit(&self, class: TrafficClass, byte_count: u32) {
        let mut state = self.state.lock();
        if byte_count > 0 {
            return state.outbox.add_credit(class, byte_count);
        }
        for call in state
            .calls
            .values_mut()
            .filter(|call| call.class == class && call.remaining_report_count > 0)
        {
            call.remaining_report_count -= 1;
            call.progress.iter().for_each(Progress::record_chunk);
        }
    }

    /// Applies the other end's `Cancel`. It has no effect if the response has left.
    pub fn cancel_response(&self, call_id: u32) {
        let mut state = self.state.lock();
        if !state.cancellable_call_ids.remove(&call_id) {
            state.outbox.abort_response(call_id);
        }
    }

    pub fn discard_withdrawn_requests(&self) {
        self.state.lock().outbox.discard_withdrawn_requests();
    }

    pub fn get_shortest_remainder(&self, class: TrafficClass) -> usize {
        self.state.lock().outbox.get_shortest_remainder(class)
    }

    /// Accounts for a received request. Returns `None` if it was refused.
    pub fn admit_request(
        self: &Arc<Self>,
        header: Header,
        request_bytes: usize,
    ) -> Result<Option<IncomingCall>, ConnectionError> {
        let mut state = self.state.lock();
        let index = header.class.get_priority_index();
        if state.incoming_call_counts[index] >= MAX_OUTSTANDING_CALLS {
            let reason = format!("more than {MAX_OUTSTANDING_CALLS} outstanding calls");
            return Err(ConnectionError::Protocol(reason));
        }
        state.incoming_call_counts[index] += 1;
        state.handler_bytes[index] += request_bytes;
        if header.class.is_background() {
            state.cancellable_call_ids.insert(header.call_id);
        }
        let handler_bytes = state.handler_bytes[index];
        drop(state);
        let call = IncomingCall { connection: self.clone(), header, request_bytes, answer: None };
        if handler_bytes <= MAX_HANDLER_BYTES {
            return Ok(Some(call));
        }
        call.send_answer(Err(format!(
            "{handler_bytes} bytes of requests in progress exceed the peer's limit of \
             {MAX_HANDLER_BYTES} bytes"
        )));
        Ok(None)
    }

    /// Returns the status, and arranges for `waker` to be woken at its next change.
    pub fn watch_status(&self, waker: &Waker) -> Status {
        let mut state = self.state.lock();
        state.driver_waker.get_or_insert_with(|| waker.clone());
        Status {
            phase: state.phase,
            sendable_bytes: state.outbox.get_sendable_bytes(),
            has_outgoing_calls: !state.calls.is_empty(),
            has_outgoing_foreground_calls: state.outgoing_call_counts
                [TrafficClass::Foreground.get_priority_index()]
                > 0,
            has_incoming_calls: state.incoming_call_counts != PerClass::default(),
            is_control_expedited: state.is_control_expedited,
            reserved_bytes: state.reserved_bytes,
            round_trip: state.min_round_trip,
        }
    }

    /// Removes the next chunks to write, within the `allowances` of their classes. Also returns
    /// true if more could be sent.
    ///
    /// A limiter serves the shortest message first. So with `is_limited`, a long one does not use the
    /// rest of that grant, or a round of 14 short calls would take 14 full grants.
    pub fn pop_batch(
        &self,
        mut allowances: PerClass<usize>,
        is_limited: bool,
    ) -> (Vec<Chunk>, bool) {
        let mut batch = Vec::new();
        let mut state = self.state.lock();
        if is_limited {
            state.outbox.limit_to_short_messages(&mut allowances);
        }
        state.outbox.pop_batch(allowances, MAX_IO_BYTES, &mut batch);
        state.is_control_expedited &= allowances[TrafficClass::Control.get_priority_index()] == 0;
        for Chunk { header, .. } in batch.iter().filter(|chunk| chunk.header.remaining_bytes == 0) {
            if header.kind.is_answer() {
                state.incoming_call_counts[header.class.get_priority_index()] -= 1;
            } else if header.kind == FrameKind::Withdrawal {
                let refusal = Err(CallError::Refused("the caller has withdrawn it".to_owned()));
                drop(state.remove_call(header.call_id).map(|call| call.sender.send(refusal)));
            } else if matches!(header.kind, FrameKind::Request | FrameKind::Service) {
                if let Some(call) = state.calls.get_mut(&header.call_id) {
                    call.sent_at = Some(Instant::now());
                }
                if header.class.is_background() {
                    state.record_cancel_condition(header.call_id);
                }
            }
        }
        let datagrams = batch.iter().filter(|chunk| chunk.header.kind.is_datagram());
        state.outbox_datagram_bytes -= datagrams.map(|chunk| chunk.payload.len()).sum::<usize>();
        state.move_datagrams_to_outbox();
        let has_backlog = state.outbox.get_sendable_bytes() != PerClass::default();
        (batch, has_backlog)
    }

    pub fn take_backlog_report(&self) -> Option<Header> {
        self.state.lock().outbox.take_backlog_report()
    }

    /// Returns the highest class among the outstanding calls of this end.
    pub fn get_highest_class(&self) -> Option<TrafficClass> {
        let counts = self.state.lock().outgoing_call_counts;
        TrafficClass::ALL.into_iter().find(|class| counts[class.get_priority_index()] > 0)
    }

    /// Returns `None` before the first answer.
    pub fn get_round_trip(&self) -> Option<Duration> {
        self.state.lock().min_round_trip
    }

    /// Returns true if a caller still waits for one of the calls of this end.
    pub fn has_awaited_calls(&self) -> bool {
        self.state.lock().calls.values().any(|call| !call.sender.is_closed())
    }

    /// Returns true if this end awaits the answer to a foreground call, or has one to send.
    pub fn has_foreground_calls(&self) -> bool {
        let (state, class) = (self.state.lock(), TrafficClass::Foreground);
        state.incoming_call_counts[class.get_priority_index()] > 0
            || state.calls.values().any(|call| call.class == class && !call.sender.is_closed())
    }

    /// Returns true if this end has an outstanding call of another class than control.
    pub fn has_outgoing_transfers(&self) -> bool {
        self.state.lock().calls.values().any(|call| call.class != TrafficClass::Control)
    }

    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        state.calls.is_empty() && state.incoming_call_counts == PerClass::default()
    }

    /// Frees the capacity that earlier calls left in the collections.
    pub fn release_memory(&self) {
        let mut state = self.state.lock();
        state.calls.shrink_to_fit();
        state.datagrams.release_memory();
        state.cancellable_call_ids.shrink_to_fit();
        if state.outbox.is_empty() {
            state.outbox.clear();
        }
    }

    pub fn start_draining(&self) {
        let mut state = self.state.lock();
        state.phase = state.phase.max(Phase::Draining);
        unlock_and_wake(state);
    }

    /// Fails every outstanding call with `error`, and stops the driver.
    pub fn close(&self, error: &CallError) {
        let mut state = self.state.lock();
        state.phase = Phase::Closed;
        state.datagrams = DatagramQueue::default();
        state.outbox.clear();
        let calls = std::mem::take(&mut state.calls);
        unlock_and_wake(state);
        for call in calls.into_values() {
            let _ = call.sender.send(Err(error.clone()));
        }
    }
}

/// A received request. Dropping it queues its answer, so that a handler's panic gives a refusal.
pub(crate) struct IncomingCall {
    connection: Arc<Connection>,
    header: Header,
    request_bytes: usize,
    answer: Option<Result<Bytes, String>>,
}

impl IncomingCall {
    /// Queues a response, or a refusal with its reason.
    pub fn send_answer(mut self, answer: Result<Bytes, String>) {
        self.answer = Some(answer);
    }
}

impl Drop for IncomingCall {
    fn drop(&mut self) {
        let Header { class, call_id, .. } = self.header;
        let answer = self.answer.take();
        let answer = answer.unwrap_or_else(|| Err("the handler did not complete".to_owned()));
        let mut state = self.connection.state.lock();
        state.handler_bytes[class.get_priority_index()] -= self.request_bytes;
        if state.phase == Phase::Closed {
            return;
        }
        let answer = answer.and_then(|response| {
            let capacity = state.outbox.check_capacity(class, response.len());
            capacity.map(|()| response).map_err(|reason| format!("no response was sent: {reason}"))
        });
        let is_cancelled = class.is_background() && !state.cancellable_call_ids.remove(&call_id);
        let (kind, payload) = match answer {
            _ if is_cancelled => (FrameKind::Abort, Bytes::new()),
            Ok(response) => (FrameKind::Response, response),
            Err(reason) => (FrameKind::Refusal, reason.into()),
        };
        state.outbox.push_message(Message { kind, class, call_id, payload, progress: None });
        unlock_and_wake(state);
    }
}
