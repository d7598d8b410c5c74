//! The transport of one process: its calls, and the packets that reach it.

use std::sync::Arc;

use bytes::Bytes;
use dorado_net::{
    CallError, Destination, MAX_MESSAGE_BYTES, Progress, RequestHandler, TrafficClass,
    TrafficCounters, Transport,
};
use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    Content, Network, Packet, Segment,
    pool::Pool,
    uplink::{Message, Uplink},
};
use crate::{
    Executor, Process, Random,
    network::{find_host_index, link::Link},
    scale::critical_path::{CallTiming, ScanTrace, SenderDelays},
};

type CallResult = Result<(Bytes, SenderDelays), CallError>;

/// A handle to the transport of one process.
#[derive(Clone)]
pub(in crate::scale) struct Endpoint(Arc<Shared>);

struct Shared {
    index: usize,
    network: Arc<Network>,
    executor: Arc<Executor>,
    process: Process,
    state: Mutex<State>,
}

pub(super) struct State {
    pub random: Random,
    pub pool: Pool,
    pub uplink: Uplink,
    pub counters: TrafficCounters,
    downlink: Link,
    handler: Option<Arc<dyn RequestHandler>>,
    calls: FxHashMap<u64, Call>,
    last_call_id: u64,
}

struct Call {
    target: usize,
    class: TrafficClass,
    start_ns: u64,
    progress: Option<Progress>,
    trace: Option<ScanTrace>,
    result_sender: oneshot::Sender<Result<Bytes, CallError>>,
}

/// An endpoint with its state locked, at one instant.
pub(super) struct Stack<'a> {
    pub index: usize,
    pub now_ns: u64,
    pub network: &'a Network,
    pub state: &'a mut State,
    endpoint: &'a Endpoint,
}

impl Endpoint {
    /// Returns the transport of `process`, which runs on the host `index`.
    pub fn new(
        network: &Arc<Network>,
        index: usize,
        executor: &Arc<Executor>,
        process: &Process,
        random: Random,
    ) -> Endpoint {
        let state = State {
            random,
            pool: Pool::default(),
            uplink: Uplink::default(),
            counters: TrafficCounters::default(),
            downlink: Link::new(network.sites[index].link.downlink_bytes_per_second),
            handler: None,
            calls: FxHashMap::default(),
            // A response to an earlier process of this host must match no call.
            last_call_id: executor.get_time_ns(),
        };
        Endpoint(Arc::new(Shared {
            index,
            network: network.clone(),
            executor: executor.clone(),
            process: process.clone(),
            state: Mutex::new(state),
        }))
    }

    /// Returns the handler that the peer has installed.
    pub fn get_handler(&self) -> Option<Arc<dyn RequestHandler>> {
        self.0.state.lock().handler.clone()
    }

    /// Drops the handler, the calls and the connections of a process that was killed.
    pub fn close(&self) {
        let mut state = self.0.state.lock();
        state.pool = Pool::default();
        let _discarded = (state.handler.take(), std::mem::take(&mut state.calls));
        drop(state);
    }

    /// Ends the connections with those of `indexes` that have departed.
    pub fn handle_departures(&self, indexes: &[usize]) {
        self.run_action(|stack| indexes.iter().for_each(|&index| stack.handle_departure(index)));
    }

    /// Handles `packet` at its arrival time.
    pub fn schedule_arrival(&self, packet: Packet) {
        self.schedule_action(packet.arrival_ns, |stack| stack.receive_packet(packet));
    }

    fn schedule_action(&self, time_ns: u64, action: impl FnOnce(&mut Stack) + Send + 'static) {
        let endpoint = self.clone();
        self.0.executor.schedule_event(time_ns, move || endpoint.run_action(action));
    }

    fn run_action<T>(&self, action: impl FnOnce(&mut Stack) -> T) -> T {
        action(&mut Stack {
            index: self.0.index,
            now_ns: self.0.executor.get_time_ns(),
            network: &self.0.network,
            state: &mut self.0.state.lock(),
            endpoint: self,
        })
    }
}

impl Transport for Endpoint {
    fn start_serving(&self, handler: Arc<dyn RequestHandler>) {
        self.0.state.lock().handler = Some(handler);
    }

    fn call(
        &self,
        destination: Destination,
        class: TrafficClass,
        request: Bytes,
        progress: Option<Progress>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        let receiver =
            self.run_action(|stack| stack.send_request(destination, class, request, progress));
        match receiver {
            Ok(receiver) => Box::pin(receiver.map(|result| {
                result.unwrap_or_else(|_| Err(CallError::Refused("the process has ended".into())))
            })),
            Err(error) => Box::pin(std::future::ready(Err(error))),
        }
    }

    fn get_counters(&self) -> TrafficCounters {
        let state = self.0.state.lock();
        let connection_count = state.pool.connections.len() as u64;
        TrafficCounters {
            open_connection_count: connection_count,
            socket_count: connection_count,
            downlink_bytes_per_second: Some(state.downlink.bytes_per_second),
            ..state.counters
        }
    }
}

impl Stack<'_> {
    pub(super) fn schedule_action(
        &self,
        time_ns: u64,
        action: impl FnOnce(&mut Stack) + Send + 'static,
    ) {
        self.endpoint.schedule_action(time_ns, action);
    }

    /// Sends `content` at `departure_ns`. It is too short to wait for a link.
    pub(super) fn send_signal(&self, target: usize, departure_ns: u64, content: Content) {
        let arrival_ns = departure_ns + self.network.latency_ns;
        self.network
            .send_packet(target, Packet { arrival_ns, source: self.index, target, content });
    }

    fn send_request(
        &mut self,
        destination: Destination,
        class: TrafficClass,
        payload: Bytes,
        progress: Option<Progress>,
    ) -> Result<oneshot::Receiver<Result<Bytes, CallError>>, CallError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            let length = payload.len();
            let cause = format!("message has {length} bytes, the limit is {MAX_MESSAGE_BYTES}");
            return Err(CallError::Refused(cause));
        }
        let target = find_host_index(destination.address)
            .filter(|_| !self.endpoint.0.process.is_killed())
            .ok_or_else(|| {
                CallError::Unreachable(format!("no route to {}", destination.address))
            })?;
        self.start_outgoing_call(target, class)?;
        let trace = ScanTrace::get_current();
        if class == TrafficClass::Foreground && self.get_ready_ns(target) > self.now_ns {
            trace.iter().for_each(ScanTrace::record_cold_call);
        }
        let (result_sender, result_receiver) = oneshot::channel();
        self.state.last_call_id += 1;
        let call_id = self.state.last_call_id;
        let call = Call {
            target,
            class,
            start_ns: self.now_ns,
            progress: progress.clone(),
            trace,
            result_sender,
        };
        self.state.calls.insert(call_id, call);
        self.queue_message(Message {
            peer: target,
            call_id,
            class,
            progress,
            is_response: false,
            payload,
            handler_ns: 0,
        });
        Ok(result_receiver)
    }

    fn get_ready_ns(&self, peer: usize) -> u64 {
        self.state.pool.connections.get(&peer).map_or(0, |connection| connection.ready_ns)
    }

    pub(super) fn finish_call(&mut self, call_id: u64, result: CallResult) {
        let Some(call) = self.state.calls.remove(&call_id) else { return };
        if let Some(trace) = call.trace.filter(|_| !call.result_sender.is_canceled()) {
            trace.record_call(CallTiming {
                class: call.class,
                start_ns: call.start_ns,
                connected_ns: self.get_ready_ns(call.target).clamp(call.start_ns, self.now_ns),
                end_ns: self.now_ns,
                response_delays: result.as_ref().ok().map(|(_, delays)| *delays),
            });
        }
        self.end_call(call.target);
        drop(call.result_sender.send(result.map(|(payload, _)| payload)));
    }

    pub(super) fn fail_calls(&mut self, target: usize, error: &CallError) {
        let calls = self.state.calls.iter().filter(|(_, call)| call.target == target);
        for call_id in calls.map(|(call_id, _)| *call_id).collect::<Vec<_>>() {
            self.finish_call(call_id, Err(error.clone()));
        }
    }

    fn receive_packet(&mut self, packet: Packet) {
        let Content::Segment(Segment { class, wire_bytes, .. }) = packet.content else {
            return self.handle_packet(packet);
        };
        // An idle downlink carried the segment while the sender's uplink did, and adds no delay.
        let downlink = &mut self.state.downlink;
        let start_ns = self.now_ns.saturating_sub(downlink.get_transfer_time_ns(wire_bytes));
        let received_ns = downlink.reserve_bytes(start_ns, class, wire_bytes);
        if received_ns <= self.now_ns {
            self.handle_packet(packet);
        } else {
            self.schedule_action(received_ns, |stack| stack.handle_packet(packet));
        }
    }

    fn handle_packet(&mut self, packet: Packet) {
        let source = packet.source;
        match packet.content {
            // A killed relay still forwards what was sent to it, in place of the retransmission
            // through the next relay.
            Content::Segment(Segment { wire_bytes, .. }) if packet.target != self.index => {
                self.forward_packet(packet, wire_bytes);
            }
            _ if self.state.handler.is_none() => {}
            Content::Open { ready_ns } => self.handle_open(source, ready_ns),
            Content::Busy => self.handle_busy(source),
            Content::Close => self.handle_close(source),
            Content::Cancel { call_id } => self.cancel_response(source, call_id),
            Content::Segment(segment) => self.handle_segment(source, segment),
        }
    }

    fn handle_segment(&mut self, source: usize, segment: Segment) {
        let Segment { call_id, class, is_response, wire_bytes, ends_chunk, message } = segment;
        self.state.counters.received_bytes[class.get_counter_index()] += wire_bytes as u64;
        match message {
            Some(message) if is_response => {
                self.finish_call(call_id, Ok((Bytes::copy_from_slice(&message.0), message.1)))
            }
            Some(message) => self.spawn_handler(source, call_id, class, message.0),
            None if is_response => {
                let Some(call) = self.state.calls.get(&call_id) else { return };
                if call.result_sender.is_canceled() && class != TrafficClass::Control {
                    self.send_signal(source, self.now_ns, Content::Cancel { call_id });
                    self.finish_call(call_id, Err(CallError::Refused("cancelled".into())));
                } else if ends_chunk {
                    call.progress.iter().for_each(Progress::record_chunk);
                }
            }
            None => {}
        }
    }

    fn spawn_handler(&mut self, peer: usize, call_id: u64, class: TrafficClass, request: Bytes) {
        let Some(handler) = self.state.handler.clone() else { return };
        self.start_call(peer);
        let sender_id = self.network.sites[peer].peer_id;
        let start_ns = self.now_ns;
        let endpoint = self.endpoint.clone();
        self.endpoint.0.process.as_runtime().spawn(async move {
            let payload = handler.handle_request(sender_id, request).await;
            endpoint.run_action(|stack| {
                stack.queue_message(Message {
                    peer,
                    call_id,
                    class,
                    progress: None,
                    is_response: true,
                    payload,
                    handler_ns: stack.now_ns - start_ns,
                });
            });
        });
    }
}
