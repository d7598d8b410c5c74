//! The path of a message: filters, the sender's uplink, latency, and the receiver's downlink.
//!
//! A message is sent in chunks. Each chunk enters the uplink when the previous one has left it, so
//! large messages share a link fairly and a small one waits for at most one chunk of each.

use std::{hash::Hash, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::PeerId;
use dorado_net::{CallError, MAX_MESSAGE_BYTES, Progress, TrafficClass};

use super::{Call, Connection, Message, Network, State, Verdict};
use crate::Process;

const CHUNK_BYTES: usize = 16 << 10;
const CHUNK_HEADER_BYTES: usize = 16;
/// Names no call. The response to a duplicated request carries it.
const NO_CALL_ID: u64 = 0;

#[derive(Clone)]
pub(super) struct Envelope {
    pub(super) call_id: u64,
    pub(super) source: usize,
    pub(super) target: usize,
    pub(super) class: TrafficClass,
    /// In a request, the caller and the peer that must answer. `None` in a response.
    pub(super) request_peers: Option<(PeerId, Option<PeerId>)>,
    pub(super) sending_process: Process,
    pub(super) payload: Bytes,
}

#[derive(Clone)]
struct Chunk {
    envelope: Envelope,
    offset: usize,
    /// The time from the sender's uplink to the receiver's downlink.
    latency_ns: u64,
}

impl Chunk {
    fn get_wire_length(&self) -> usize {
        CHUNK_HEADER_BYTES + CHUNK_BYTES.min(self.envelope.payload.len() - self.offset)
    }

    fn is_last(&self) -> bool {
        self.offset + CHUNK_BYTES >= self.envelope.payload.len()
    }
}

impl State {
    fn mark_call_lost(&mut self, call_id: u64) {
        self.calls.entry(call_id).and_modify(|call| call.is_lost = true);
    }

    fn finish_call(&mut self, call_id: u64, result: Result<Bytes, CallError>) {
        if let Some(call) = self.calls.remove(&call_id) {
            drop(call.result_sender.send(result));
        }
    }

    /// Counts a chunk of the call. As in the real transport, a chunk of a response also counts for the
    /// other calls whose responses wait on the same connection.
    fn record_progress(&self, call_id: u64, is_response: bool) {
        let Some(moving) = self.calls.get(&call_id) else { return };
        if !is_response {
            return moving.progress.iter().for_each(Progress::record_chunk);
        }
        let queued = self.calls.iter().filter(|&(&id, call)| {
            let has_response = call.is_delivered && !call.is_being_handled && !call.is_lost;
            let connection = (call.source, call.target, call.class);
            id == call_id
                || has_response && connection == (moving.source, moving.target, moving.class)
        });
        queued.filter_map(|(_, call)| call.progress.as_ref()).for_each(Progress::record_chunk);
    }

    fn generate_latency(&mut self, source: usize, target: usize) -> Duration {
        let [source, target] = [source, target].map(|index| self.hosts[index].options);
        source.latency + target.latency + self.random.generate_duration(source.max_jitter)
    }
}

impl Network {
    /// Runs `action` on the state at `time_ns`.
    fn schedule_action(
        self: &Arc<Self>,
        time_ns: u64,
        action: impl FnOnce(&Arc<Network>, &mut State) + Send + 'static,
    ) {
        let network = self.clone();
        self.executor.schedule_event(time_ns, move || action(&network, &mut network.state.lock()));
    }

    fn reset_call(self: &Arc<Self>, call_id: u64, delay: Duration, error: CallError) {
        let time_ns = self.executor.get_time_ns() + delay.as_nanos() as u64;
        self.schedule_action(time_ns, move |_, state| {
            state.finish_call(call_id, Err(error));
        });
    }

    pub(super) fn send_message(self: &Arc<Self>, state: &mut State, envelope: Envelope) {
        let Envelope { call_id, source, target, class, .. } = envelope;
        let payload = &envelope.payload;
        if payload.len() > MAX_MESSAGE_BYTES {
            let cause =
                format!("message has {} bytes, the limit is {MAX_MESSAGE_BYTES}", payload.len());
            return state.finish_call(call_id, Err(CallError::Refused(cause)));
        }
        if source == target {
            return self.deliver_message(state, envelope);
        }
        let is_request = envelope.request_peers.is_some();
        let time = self.executor.get_time();
        let message = Message { time, source, target, class, is_request, payload };
        let verdict = state.faults.apply_filters(&message);
        tracing::trace!(
            "call {call_id} p{source} to p{target} {class:?} is_request={is_request} {} B \
             {verdict:?}",
            payload.len()
        );
        let mut latency = state.generate_latency(source, target);
        match verdict {
            Verdict::Drop => return state.mark_call_lost(call_id),
            Verdict::Reset => {
                let error = CallError::Unreachable("connection was reset".into());
                return self.reset_call(call_id, 2 * latency, error);
            }
            Verdict::Unsupported => {
                let refusal = Err::<(), _>(crate::messages::Refusal::Unsupported);
                return state.finish_call(call_id, Ok(dorado_core::wire::encode(&refusal)));
            }
            Verdict::Delay(delay) => {
                latency += delay;
                if delay.as_nanos() as u64 > self.silence_timeout_ns {
                    state.mark_call_lost(call_id);
                }
            }
            Verdict::Duplicate(delay) if is_request => {
                let envelope = Envelope { call_id: NO_CALL_ID, ..envelope.clone() };
                let latency_ns = (latency + delay).as_nanos() as u64;
                self.send_chunk(state, Chunk { envelope, offset: 0, latency_ns });
            }
            Verdict::Duplicate(_) | Verdict::Deliver => {}
        }
        self.send_chunk(
            state,
            Chunk { envelope, offset: 0, latency_ns: latency.as_nanos() as u64 },
        );
    }

    fn send_chunk(self: &Arc<Self>, state: &mut State, chunk: Chunk) {
        let Envelope { call_id, source, target, class, .. } = chunk.envelope;
        if chunk.envelope.sending_process.is_killed() || state.faults.is_blocked(source, target) {
            return state.mark_call_lost(call_id);
        }
        let progress = state.calls.get(&call_id).and_then(|call| call.progress.as_ref());
        if chunk.envelope.request_peers.is_some() && progress.is_some_and(Progress::is_withdrawn) {
            return state.finish_call(call_id, Err(CallError::Refused("withdrawn".into())));
        }
        // As in the real transport, a caller cancels a long response that it no longer awaits.
        let is_abandoned = |call: &Call| call.result_sender.is_canceled();
        if chunk.envelope.request_peers.is_none()
            && chunk.offset > 0
            && class != TrafficClass::Control
            && state.calls.get(&call_id).is_some_and(is_abandoned)
        {
            return state.finish_call(call_id, Err(CallError::Refused("cancelled".into())));
        }
        let host = &mut state.hosts[source];
        let wire_length = chunk.get_wire_length();
        host.counters.sent_bytes[class.get_counter_index()] += wire_length as u64;
        let sent_ns = host.uplink.reserve_bytes(self.executor.get_time_ns(), class, wire_length);
        if !chunk.is_last() {
            let next = Chunk { offset: chunk.offset + CHUNK_BYTES, ..chunk.clone() };
            self.schedule_action(sent_ns, |network, state| network.send_chunk(state, next));
        }
        self.schedule_action(sent_ns + chunk.latency_ns, |network, state| {
            network.receive_chunk(state, chunk);
        });
    }

    fn receive_chunk(self: &Arc<Self>, state: &mut State, chunk: Chunk) {
        let Envelope { call_id, target, class, .. } = chunk.envelope;
        let now_ns = self.executor.get_time_ns();
        let host = &mut state.hosts[target];
        let wire_length = chunk.get_wire_length();
        // An idle downlink carried the chunk while the uplink did, and adds no delay.
        let start_ns = now_ns.saturating_sub(host.downlink.get_transfer_time_ns(wire_length));
        let received_ns = host.downlink.reserve_bytes(start_ns, class, wire_length);
        let finish_chunk = move |network: &Arc<Network>, state: &mut State| {
            let counters = &mut state.hosts[target].counters;
            counters.received_bytes[class.get_counter_index()] += wire_length as u64;
            if chunk.is_last() {
                network.deliver_message(state, chunk.envelope);
            } else {
                state.record_progress(call_id, chunk.envelope.request_peers.is_none());
            }
        };
        if received_ns <= now_ns {
            finish_chunk(self, state);
        } else {
            self.schedule_action(received_ns, finish_chunk);
        }
    }

    fn deliver_message(self: &Arc<Self>, state: &mut State, envelope: Envelope) {
        let Envelope { call_id, source, target, class, payload, .. } = envelope;
        // A crash loses what was still in the sender's buffers, which is any part of a broadcast.
        if envelope.sending_process.is_killed() && state.random.generate_bool(0.5) {
            return state.mark_call_lost(call_id);
        }
        state.delivered_message_count += 1;
        (self.executor.get_time_ns(), source, target, &payload).hash(&mut state.delivery_hasher);
        // The sender counts a message as unsent until it is dropped, so the receiver gets a copy.
        let payload = Bytes::copy_from_slice(&payload);
        let Some((caller_id, expected_id)) = envelope.request_peers else {
            return state.finish_call(call_id, Ok(payload));
        };
        let server = state.hosts[target].listener.as_ref().and_then(|listener| {
            let is_expected = expected_id.is_none_or(|id| id == listener.peer_id);
            is_expected.then_some((
                listener.peer_id,
                listener.process.clone(),
                listener.handler.clone()?,
            ))
        });
        let Some((peer_id, process, handler)) = server else {
            let error = CallError::Absent("connection was refused".into());
            return self.abandon_call(state, call_id, error);
        };
        if !envelope.sending_process.is_killed() {
            let caller = Connection { host_index: source, peer_id: caller_id };
            state.use_connection(caller, Connection { host_index: target, peer_id });
        }
        state
            .calls
            .entry(call_id)
            .and_modify(|call| (call.is_being_handled, call.is_delivered) = (true, true));
        let mut pending_call = PendingCall { network: self.clone(), call_id };
        process.clone().as_runtime().spawn(async move {
            // Like compression, the copy drops every guard of the original.
            let copy_response = |response: Bytes| Bytes::copy_from_slice(&response);
            let response = Envelope {
                payload: handler.create_payload(caller_id, payload, copy_response).await,
                call_id,
                source: target,
                target: source,
                class,
                request_peers: None,
                sending_process: process,
            };
            pending_call.send_response(response);
        });
    }

    /// Fails a call that its target will not answer, as the target's kernel would.
    fn abandon_call(self: &Arc<Self>, state: &mut State, call_id: u64, error: CallError) {
        let Some(&super::Call { source, target, .. }) = state.calls.get(&call_id) else { return };
        if state.hosts[target].is_silent || state.faults.is_blocked(target, source) {
            return state.mark_call_lost(call_id);
        }
        state.close_connection(source, target);
        self.reset_call(call_id, state.generate_latency(target, source), error);
    }
}

/// A call in its handler. It is abandoned if the handler's process is killed.
struct PendingCall {
    network: Arc<Network>,
    call_id: u64,
}

impl PendingCall {
    fn send_response(&mut self, response: Envelope) {
        self.call_id = NO_CALL_ID;
        let state = &mut *self.network.state.lock();
        state.calls.entry(response.call_id).and_modify(|call| {
            (call.is_being_handled, call.byte_count) = (false, response.payload.len());
        });
        self.network.send_message(state, response);
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        if self.call_id != NO_CALL_ID {
            let state = &mut *self.network.state.lock();
            let error = CallError::Unreachable("connection was closed".into());
            self.network.abandon_call(state, self.call_id, error);
        }
    }
}
