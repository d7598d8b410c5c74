//! The messages that wait to be written to one connection, and the order of their chunks.
//!
//! Classes are ordered by [`ClassSelector`], and each but control sends only while it has credit.
//! Within a class, short messages go in order, and alternate with the chunks of long ones, which go
//! shortest first. A long message starts only when it fits the receiver's window with room for the
//! one short message that can be partly sent, so a correct sender never exceeds the window.

use std::{
    collections::VecDeque,
    mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use dorado_net::{MAX_MESSAGE_BYTES, Progress, TrafficClass};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    credit::INITIAL_CREDIT_BYTES,
    frame::{CHUNK_BYTES, FrameKind, HEADER_BYTES, Header, MIN_CHUNK_BYTES, WINDOW_BYTES},
    priority::{ClassSelector, PerClass, ShortestFirstQueue},
};

/// The limits on unsent bytes of one connection. Each class has its own, so that a backlog in one
/// class never causes a refusal in another.
const MAX_CONNECTION_QUEUE_BYTES: PerClass<usize> =
    [32 << 20, 64 << 20, 32 << 20, 32 << 20, 32 << 20, 32 << 20, 32 << 20];
/// The limits on unsent bytes of all connections. A put of the largest value queues 24 MB.
const MAX_TOTAL_QUEUE_BYTES: PerClass<usize> =
    [64 << 20, 448 << 20, 64 << 20, 64 << 20, 64 << 20, 128 << 20, 64 << 20];
/// The foreground limit of all connections is the upload of this many seconds.
const FOREGROUND_QUEUE_SECONDS: usize = 4;
/// The lower bound on that limit. One stalled connection fills only half of it.
const MIN_FOREGROUND_QUEUE_BYTES: usize = 128 << 20;
/// A connection's foreground queue uses a measured limit above that bound only up to this size.
const MAX_MEASURED_SHARE_BYTES: usize = MIN_FOREGROUND_QUEUE_BYTES / 4;
/// Messages up to this length overtake a backlog, so they may exceed a connection's share. The
/// limit on outstanding calls bounds such requests at 16 MiB.
const MAX_SHARE_EXEMPT_BYTES: usize = 4 << 10;

/// The limits on unsent bytes of all connections. No request budget counts those bytes, and a slow
/// uplink lets them reach their limit.
pub(crate) struct TotalLimits {
    upload_bytes_per_second: Option<u64>,
    created_at: Instant,
    /// A ring buffer of seconds since `created_at`, each with the foreground bytes sent in it.
    sent_bytes: Mutex<[(usize, u64); FOREGROUND_QUEUE_SECONDS]>,
}

impl TotalLimits {
    pub fn new(upload_bytes_per_second: Option<u64>) -> Arc<TotalLimits> {
        let (created_at, sent_bytes) = (Instant::now(), Mutex::default());
        Arc::new(TotalLimits { upload_bytes_per_second, created_at, sent_bytes })
    }

    fn record_foreground_bytes(&self, byte_count: usize) {
        let second = self.created_at.elapsed().as_secs() as usize;
        let bucket = &mut self.sent_bytes.lock()[second % FOREGROUND_QUEUE_SECONDS];
        *bucket = (second, byte_count as u64 + if bucket.0 == second { bucket.1 } else { 0 });
    }

    /// Returns the limit of `class`. Without an upload limit, it follows the measured upload.
    fn compute_limit(&self, class: TrafficClass) -> usize {
        let max_bytes = MAX_TOTAL_QUEUE_BYTES[class.get_priority_index()];
        let byte_count = match self.upload_bytes_per_second {
            _ if class != TrafficClass::Foreground => return max_bytes,
            Some(rate) => rate.saturating_mul(FOREGROUND_QUEUE_SECONDS as u64),
            None => {
                let second = self.created_at.elapsed().as_secs() as usize;
                let buckets = (*self.sent_bytes.lock()).into_iter();
                let recent = buckets.filter(|bucket| bucket.0 + FOREGROUND_QUEUE_SECONDS > second);
                recent.map(|(_, byte_count)| byte_count).sum()
            }
        };
        byte_count.clamp(MIN_FOREGROUND_QUEUE_BYTES as u64, max_bytes as u64) as usize
    }

    /// Returns the limit on one connection's foreground queue: the part of `total_limit` that
    /// `total_bytes` leaves free. Slow connections therefore leave capacity for the others.
    fn compute_foreground_share(&self, total_limit: usize, total_bytes: usize) -> usize {
        let free_bytes = total_limit.saturating_sub(total_bytes);
        if self.upload_bytes_per_second.is_some() {
            return free_bytes;
        }
        // A measured limit can fall to its lower bound long before a slow connection drains.
        let min_free_bytes = MIN_FOREGROUND_QUEUE_BYTES.saturating_sub(total_bytes);
        free_bytes.min(min_free_bytes.max(MAX_MEASURED_SHARE_BYTES))
    }
}

/// The unsent bytes of all the outboxes of one transport.
pub(crate) type TotalQueuedBytes = Arc<PerClass<AtomicUsize>>;

pub(crate) struct Message {
    pub kind: FrameKind,
    pub class: TrafficClass,
    pub call_id: u32,
    pub payload: Bytes,
    pub progress: Option<Progress>,
}

/// A frame that is ready to be encrypted.
pub(crate) struct Chunk {
    pub header: Header,
    pub payload: Bytes,
}

impl Message {
    /// Returns a message of a kind that has no payload.
    pub fn new_signal(kind: FrameKind, class: TrafficClass, call_id: u32) -> Message {
        Message { kind, class, call_id, payload: Bytes::new(), progress: None }
    }

    /// Returns the length that counts in the queue limits. The number of chunks is not known yet.
    fn get_queued_bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }

    fn is_withdrawn(&self) -> bool {
        self.progress.as_ref().is_some_and(Progress::is_withdrawn)
    }

    /// Returns the next chunk, and the payload bytes that leave the queue with it.
    fn split_chunk(&mut self, max_bytes: usize) -> (Chunk, usize) {
        if self.is_withdrawn() {
            let signal = Header::new_signal(FrameKind::Withdrawal);
            let header = Header { class: self.class, call_id: self.call_id, ..signal };
            return (Chunk { header, payload: Bytes::new() }, mem::take(&mut self.payload).len());
        }
        let payload = self.payload.split_to(self.payload.len().min(max_bytes));
        if !self.payload.is_empty() {
            self.progress.iter().for_each(Progress::record_chunk);
        }
        let header = Header {
            kind: self.kind,
            class: self.class,
            chunk_bytes: payload.len() as u16,
            call_id: self.call_id,
            remaining_bytes: self.payload.len() as u32,
        };
        (Chunk { header, payload }, header.chunk_bytes.into())
    }
}

#[derive(Default)]
struct ClassQueue {
    /// Messages of at most `CHUNK_BYTES`.
    short_messages: VecDeque<Message>,
    /// Long messages in the window, with their full lengths.
    started_messages: ShortestFirstQueue<(Message, usize)>,
    waiting_messages: VecDeque<Message>,
    window_bytes: usize,
    /// Bytes of short messages since the last chunk of a long one.
    short_run_bytes: usize,
    queued_bytes: usize,
}

impl ClassQueue {
    fn fill_window(&mut self) {
        while let Some(message) = self.waiting_messages.pop_front_if(|message| {
            self.window_bytes + message.payload.len() <= WINDOW_BYTES - CHUNK_BYTES
        }) {
            let total_bytes = message.payload.len();
            self.window_bytes += total_bytes;
            self.started_messages.push_item((message, total_bytes));
        }
    }

    fn pop_chunk(&mut self, max_bytes: usize) -> Option<(Chunk, usize)> {
        if (self.short_run_bytes < CHUNK_BYTES || self.started_messages.is_empty())
            && let Some(message) = self.short_messages.front_mut()
        {
            let (chunk, payload_bytes) = message.split_chunk(max_bytes);
            self.short_messages.pop_front_if(|message| message.payload.is_empty());
            if !matches!(chunk.header.kind, FrameKind::Abort | FrameKind::Withdrawal) {
                self.short_run_bytes =
                    (self.short_run_bytes + chunk.header.get_frame_bytes()).min(CHUNK_BYTES);
            }
            return Some((chunk, payload_bytes));
        }
        let (mut message, total_bytes) =
            self.started_messages.pop_item(|(message, _)| message.payload.len())?;
        let (chunk, payload_bytes) = message.split_chunk(max_bytes);
        self.short_run_bytes = 0;
        if message.payload.is_empty() {
            self.window_bytes -= total_bytes;
            self.fill_window();
        } else {
            self.started_messages.push_item((message, total_bytes));
        }
        Some((chunk, payload_bytes))
    }

    /// Replaces the rest of the response to `call_id` with an `Abort`, if it is in this queue.
    /// Returns the payload bytes that were discarded.
    fn abort_response(&mut self, call_id: u32) -> Option<usize> {
        let is_match =
            |message: &Message| message.kind == FrameKind::Response && message.call_id == call_id;
        let remove_message =
            |messages: &mut VecDeque<Message>| messages.remove(messages.iter().position(is_match)?);
        let message = match self.started_messages.remove_item(|item| is_match(&item.0)) {
            Some((message, total_bytes)) => {
                self.window_bytes -= total_bytes;
                message
            }
            None => remove_message(&mut self.short_messages)
                .or_else(|| remove_message(&mut self.waiting_messages))?,
        };
        self.fill_window();
        // The receiver releases the window when the `Abort` arrives, so it precedes other chunks.
        self.short_messages.push_front(Message::new_signal(
            FrameKind::Abort,
            message.class,
            call_id,
        ));
        self.short_run_bytes = 0;
        Some(message.payload.len())
    }

    /// Replaces the rest of each withdrawn request with a `Withdrawal`. Returns the payload bytes
    /// that were discarded.
    fn discard_withdrawn_requests(&mut self) -> usize {
        let mut requests = Vec::new();
        while let Some((request, total_bytes)) =
            self.started_messages.remove_item(|(message, _)| message.is_withdrawn())
        {
            self.window_bytes -= total_bytes;
            requests.push(request);
        }
        for messages in [&mut self.short_messages, &mut self.waiting_messages] {
            if messages.iter().any(Message::is_withdrawn) {
                let (withdrawn, kept) = messages.drain(..).partition(Message::is_withdrawn);
                *messages = kept;
                requests.extend(withdrawn);
            }
        }
        self.fill_window();
        // Like an `Abort`, a `Withdrawal` precedes the chunks that reuse its part of the window.
        for &Message { class, call_id, .. } in &requests {
            self.short_messages.push_front(Message::new_signal(
                FrameKind::Withdrawal,
                class,
                call_id,
            ));
            self.short_run_bytes = 0;
        }
        requests.iter().map(|request| request.payload.len()).sum()
    }
}

pub(crate) struct Outbox {
    queues: PerClass<ClassQueue>,
    /// The frame bytes that the receiver still accepts. The last chunk may overdraw it.
    credit_bytes: PerClass<isize>,
    /// The foreground bytes of the last `Backlog` frame, less those sent since.
    reported_backlog_bytes: usize,
    selector: ClassSelector,
    total_queued_bytes: TotalQueuedBytes,
    total_limits: Arc<TotalLimits>,
}

impl Outbox {
    pub fn new(total_queued_bytes: TotalQueuedBytes, total_limits: Arc<TotalLimits>) -> Outbox {
        let credit_bytes = TrafficClass::ALL.map(|class| match class {
            TrafficClass::Control => isize::MAX,
            _ => INITIAL_CREDIT_BYTES,
        });
        let (queues, selector) = Default::default();
        Outbox {
            queues,
            credit_bytes,
            reported_backlog_bytes: 0,
            selector,
            total_queued_bytes,
            total_limits,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.queued_bytes == 0)
    }

    /// Returns the queued bytes that each class has credit for.
    pub fn get_sendable_bytes(&self) -> PerClass<usize> {
        std::array::from_fn(|index| {
            self.queues[index].queued_bytes.min(self.credit_bytes[index].max(0) as usize)
        })
    }

    /// Returns the unsent bytes of the message of `class` that would finish first.
    pub fn get_shortest_remainder(&self, class: TrafficClass) -> usize {
        let queue = &self.queues[class.get_priority_index()];
        let get_shortest = || queue.started_messages.iter().map(|item| item.0.payload.len()).min();
        let short_bytes = queue.short_messages.front().map(|message| message.payload.len());
        short_bytes.or_else(get_shortest).unwrap_or(0)
    }

    /// Lowers each of `allowances` to the short messages of its class, if those go before a long one.
    pub fn limit_to_short_messages(&self, allowances: &mut PerClass<usize>) {
        for (queue, allowance) in self.queues.iter().zip(allowances) {
            if queue.started_messages.is_empty() || queue.short_run_bytes >= CHUNK_BYTES {
                continue;
            }
            let lengths = queue.short_messages.iter().map(Message::get_queued_bytes);
            let short_bytes = lengths.take(*allowance / HEADER_BYTES).reduce(|x, y| x + y);
            *allowance = short_bytes.unwrap_or(usize::MAX).min(*allowance);
        }
    }

    pub fn add_credit(&mut self, class: TrafficClass, byte_count: u32) {
        let credit_bytes = &mut self.credit_bytes[class.get_priority_index()];
        *credit_bytes = credit_bytes.saturating_add_unsigned(byte_count as usize);
    }

    /// Replaces the unsent rest of the response to `call_id` with an `Abort`.
    pub fn abort_response(&mut self, call_id: u32) {
        for class in TrafficClass::ALL.into_iter().filter(|class| *class != TrafficClass::Control) {
            let index = class.get_priority_index();
            if let Some(byte_count) = self.queues[index].abort_response(call_id) {
                self.release_bytes(index, byte_count);
            }
        }
    }

    /// Frees the payloads of withdrawn requests, whose turns may be minutes away.
    pub fn discard_withdrawn_requests(&mut self) {
        for index in 0..self.queues.len() {
            let byte_count = self.queues[index].discard_withdrawn_requests();
            self.release_bytes(index, byte_count);
        }
    }

    fn release_bytes(&mut self, index: usize, byte_count: usize) {
        self.queues[index].queued_bytes -= byte_count;
        self.total_queued_bytes[index].fetch_sub(byte_count, Ordering::Relaxed);
    }

    /// Returns the reason if a message of `payload_bytes` may not be queued.
    pub fn check_capacity(&self, class: TrafficClass, payload_bytes: usize) -> Result<(), String> {
        if payload_bytes > MAX_MESSAGE_BYTES {
            return Err(format!(
                "message of {payload_bytes} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes"
            ));
        }
        let index = class.get_priority_index();
        let total_bytes = self.total_queued_bytes[index].load(Ordering::Relaxed);
        let total_limit = self.total_limits.compute_limit(class);
        let mut connection_limit = MAX_CONNECTION_QUEUE_BYTES[index];
        if class == TrafficClass::Foreground && payload_bytes > MAX_SHARE_EXEMPT_BYTES {
            let share_bytes = self.total_limits.compute_foreground_share(total_limit, total_bytes);
            connection_limit = connection_limit.min(share_bytes);
        }
        for (scope, queued_bytes, limit) in [
            ("all connections", total_bytes, total_limit),
            ("the connection", self.queues[index].queued_bytes, connection_limit),
        ] {
            if queued_bytes + payload_bytes > limit {
                return Err(format!(
                    "the send queue of {scope} holds {queued_bytes} bytes, and {payload_bytes} \
                     more exceed the limit of {limit} bytes for class {class:?}"
                ));
            }
        }
        Ok(())
    }

    pub fn push_message(&mut self, message: Message) {
        let queued_bytes = message.get_queued_bytes();
        self.total_queued_bytes[message.class.get_priority_index()]
            .fetch_add(queued_bytes, Ordering::Relaxed);
        let queue = &mut self.queues[message.class.get_priority_index()];
        queue.queued_bytes += queued_bytes;
        if message.payload.len() <= CHUNK_BYTES {
            queue.short_messages.push_back(message);
        } else {
            queue.waiting_messages.push_back(message);
            queue.fill_window();
        }
    }

    /// Appends the next chunks to `batch`. It stops once they reach `batch_bytes`, and skips a class
    /// once its chunks reach its `allowances`.
    pub fn pop_batch(
        &mut self,
        mut allowances: PerClass<usize>,
        batch_bytes: usize,
        batch: &mut Vec<Chunk>,
    ) {
        let (mut popped_bytes, mut foreground_bytes) = (0, 0);
        while popped_bytes < batch_bytes {
            let is_ready = std::array::from_fn(|index| {
                self.queues[index].queued_bytes > 0
                    && allowances[index] > 0
                    && self.credit_bytes[index] > 0
            });
            let Some(index) = self.selector.select_class(is_ready) else { break };
            let max_bytes = (allowances[index].min(self.credit_bytes[index] as usize))
                .clamp(MIN_CHUNK_BYTES, CHUNK_BYTES);
            let (chunk, payload_bytes) =
                self.queues[index].pop_chunk(max_bytes).expect("queued_bytes is positive");
            let frame_bytes = chunk.header.get_frame_bytes();
            let is_last = chunk.header.remaining_bytes == 0;
            let header_bytes = if is_last { HEADER_BYTES } else { 0 };
            self.release_bytes(index, header_bytes + payload_bytes);
            if chunk.header.uses_credit() {
                self.credit_bytes[index] -= frame_bytes as isize;
            }
            self.selector.record_turn(is_ready, index, frame_bytes);
            allowances[index] =
                allowances[index].saturating_sub(header_bytes + chunk.payload.len());
            popped_bytes += frame_bytes;
            if index == TrafficClass::Foreground.get_priority_index() {
                foreground_bytes += frame_bytes;
            }
            batch.push(chunk);
        }
        if foreground_bytes > 0 {
            self.total_limits.record_foreground_bytes(foreground_bytes);
        }
        self.reported_backlog_bytes = self.reported_backlog_bytes.saturating_sub(foreground_bytes);
    }

    /// Returns a `Backlog` frame if the foreground messages need more credit than the receiver knows,
    /// or less. It sees only the messages that have started.
    pub fn take_backlog_report(&mut self) -> Option<Header> {
        let index = TrafficClass::Foreground.get_priority_index();
        let queued_bytes = self.queues[index].queued_bytes;
        let is_due = match queued_bytes.checked_sub(self.reported_backlog_bytes) {
            Some(growth_bytes) => {
                growth_bytes >= CHUNK_BYTES && queued_bytes as isize > self.credit_bytes[index]
            }
            None => queued_bytes == 0 || self.reported_backlog_bytes - queued_bytes >= CHUNK_BYTES,
        };
        is_due.then(|| {
            self.reported_backlog_bytes = queued_bytes;
            Header { call_id: queued_bytes as u32, ..Header::new_signal(FrameKind::Backlog) }
        })
    }

    /// Discards every message, and frees the queues.
    pub fn clear(&mut self) {
        for (total_bytes, queue) in self.total_queued_bytes.iter().zip(&mut self.queues) {
            total_bytes.fetch_sub(mem::take(queue).queued_bytes, Ordering::Relaxed);
        }
    }
}
