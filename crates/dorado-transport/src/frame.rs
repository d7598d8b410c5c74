//! The frame format, and a decoder with no I/O.
//!
//! The decoder validates a header before it allocates. It holds at most [`WINDOW_BYTES`] of
//! incomplete messages for each class, and its output does not depend on how the input is split.

use bytes::Bytes;
pub use dorado_net::{CHUNK_BYTES, FRAME_HEADER_BYTES as HEADER_BYTES};
use dorado_net::{MAX_MESSAGE_BYTES, TrafficClass};
use rustc_hash::FxHashMap;

use crate::priority::PerClass;

/// The minimum payload length of every chunk but a message's last.
pub const MIN_CHUNK_BYTES: usize = 1 << 10;
/// The limit on the total length of one class's messages that are started but not complete.
pub const WINDOW_BYTES: usize = 2 * MAX_MESSAGE_BYTES + CHUNK_BYTES;

/// The type of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FrameKind {
    /// A chunk of a request.
    Request = 1,
    /// A chunk of a response.
    Response = 2,
    /// A chunk of the UTF-8 reason why a request has no response.
    Refusal = 3,
    /// Asks for a `Pong`.
    Ping = 4,
    /// Answers a `Ping`.
    Pong = 5,
    /// The sender has no outstanding call on the connection, and will start none.
    Close = 6,
    /// Lets the other end send `call_id` more bytes of frames in the header's class. With 0, it
    /// reports that a message is still arriving.
    Credit = 7,
    /// The caller no longer needs the response.
    Cancel = 8,
    /// Ends a cancelled call, in place of the rest of its response.
    Abort = 9,
    /// The sender's clock, in wrapping microseconds, in `call_id`.
    Timestamp = 10,
    /// Answers `Timestamp` frames. `call_id` holds their queueing delay and the bytes delivered.
    DelayReport = 11,
    /// A chunk of a request that the other end's transport answers itself.
    Service = 12,
    /// QUIC packets that the other end, as a relay, passes to the peer named in the payload.
    Forward = 13,
    /// QUIC packets that a relay has received from the peer named in the payload.
    Delivery = 14,
    /// Ends a request in place of its rest. The call has no answer.
    Withdrawal = 15,
    /// The sender has `call_id` more bytes queued in the foreground class.
    Backlog = 16,
}

impl FrameKind {
    fn from_code(code: u8) -> Option<FrameKind> {
        use FrameKind::*;
        [
            Request,
            Response,
            Refusal,
            Ping,
            Pong,
            Close,
            Credit,
            Cancel,
            Abort,
            Timestamp,
            DelayReport,
            Service,
            Forward,
            Delivery,
            Withdrawal,
            Backlog,
        ]
        .into_iter()
        .find(|kind| *kind as u8 == code)
    }

    /// Returns true for the kinds whose last frame completes a call.
    pub(crate) fn is_answer(self) -> bool {
        matches!(self, FrameKind::Response | FrameKind::Refusal | FrameKind::Abort)
    }

    /// Returns true for the kinds that carry the packets of a relayed connection.
    pub(crate) fn is_datagram(self) -> bool {
        matches!(self, FrameKind::Forward | FrameKind::Delivery)
    }

    /// Returns the kind of the incomplete message that a frame of this kind ends.
    fn get_truncated_kind(self) -> Option<FrameKind> {
        match self {
            FrameKind::Abort => Some(FrameKind::Response),
            FrameKind::Withdrawal => Some(FrameKind::Request),
            _ => None,
        }
    }

    fn has_payload(self) -> bool {
        use FrameKind::*;
        matches!(self, Request | Response | Refusal | Service | Forward | Delivery)
    }
}

/// Why a byte stream is not a sequence of frames.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The first byte of a header is not a [`FrameKind`].
    #[error("unknown frame kind {0}")]
    UnknownKind(u8),
    /// The second byte of a header is not a [`TrafficClass`].
    #[error("unknown traffic class {0}")]
    UnknownClass(u8),
    /// The lengths are not valid for a frame of this kind.
    #[error("invalid lengths in {0:?}")]
    InvalidLength(Header),
    /// The message is over [`MAX_MESSAGE_BYTES`].
    #[error("message of {0} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    OversizedMessage(u64),
    /// The chunk contradicts the earlier chunks of its message.
    #[error("{0:?} does not continue the earlier chunks of its message")]
    InconsistentChunk(Header),
    /// The sender started more messages than [`WINDOW_BYTES`] allows.
    #[error("incomplete messages of class {0:?} exceed the limit of {WINDOW_BYTES} bytes")]
    WindowExceeded(TrafficClass),
}

/// The header of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// The type of the frame.
    pub kind: FrameKind,
    /// The priority of the call.
    pub class: TrafficClass,
    /// The length of this frame's payload.
    pub chunk_bytes: u16,
    /// The caller's number for the call. Each end of a connection numbers its own calls.
    pub call_id: u32,
    /// The bytes of the message that follow in later frames.
    pub remaining_bytes: u32,
}

impl Header {
    /// Returns the header of a `Ping`, a `Pong` or a `Close`.
    pub fn new_signal(kind: FrameKind) -> Header {
        let class = TrafficClass::Control;
        Header { kind, class, chunk_bytes: 0, call_id: 0, remaining_bytes: 0 }
    }

    /// Returns the header's wire format.
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0] = self.kind as u8;
        bytes[1] = self.class.get_priority_index() as u8;
        bytes[2..4].copy_from_slice(&self.chunk_bytes.to_le_bytes());
        bytes[4..8].copy_from_slice(&self.call_id.to_le_bytes());
        bytes[8..].copy_from_slice(&self.remaining_bytes.to_le_bytes());
        bytes
    }

    /// Returns the length of the frame, header included.
    pub fn get_frame_bytes(&self) -> usize {
        HEADER_BYTES + usize::from(self.chunk_bytes)
    }

    /// Returns true if the frame is sent against the credit of its class.
    pub(crate) fn uses_credit(&self) -> bool {
        self.class != TrafficClass::Control && (self.kind.has_payload() || self.kind.is_answer())
    }

    /// Returns true if the frame is part of a background call.
    pub(crate) fn is_paced(&self) -> bool {
        self.class.is_background() && self.uses_credit()
    }

    fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<Header, FrameError> {
        let header = Header {
            kind: FrameKind::from_code(bytes[0]).ok_or(FrameError::UnknownKind(bytes[0]))?,
            class: *TrafficClass::ALL
                .get(usize::from(bytes[1]))
                .ok_or(FrameError::UnknownClass(bytes[1]))?,
            chunk_bytes: u16::from_le_bytes([bytes[2], bytes[3]]),
            call_id: u32::from_le_bytes([bytes[4], bytes[5], bytes[6], bytes[7]]),
            remaining_bytes: u32::from_le_bytes([bytes[8], bytes[9], bytes[10], bytes[11]]),
        };
        let message_bytes = u64::from(header.chunk_bytes) + u64::from(header.remaining_bytes);
        if message_bytes > MAX_MESSAGE_BYTES as u64 {
            return Err(FrameError::OversizedMessage(message_bytes));
        }
        let is_valid = match header.kind.has_payload() {
            true => (MIN_CHUNK_BYTES.min(message_bytes as usize)..=CHUNK_BYTES)
                .contains(&usize::from(header.chunk_bytes)),
            false => message_bytes == 0,
        };
        if is_valid { Ok(header) } else { Err(FrameError::InvalidLength(header)) }
    }
}

/// A decoded frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The frame's header.
    pub header: Header,
    /// The whole message if this frame completes it, and `None` if more chunks follow.
    pub message: Option<Bytes>,
}

#[derive(Debug)]
struct PartialMessage {
    class: TrafficClass,
    total_bytes: usize,
    received_bytes: usize,
    /// `None` if the message is discarded.
    payload: Option<Vec<u8>>,
}

/// Splits a byte stream into frames, and reassembles their messages.
///
/// Each payload byte is copied once, into a buffer of exactly its message's length.
#[derive(Debug, Default)]
pub struct Decoder {
    header_buffer: [u8; HEADER_BYTES],
    header_length: usize,
    current_frame: Option<(Header, PartialMessage)>,
    partial_messages: FxHashMap<(FrameKind, u32), PartialMessage>,
    window_bytes: PerClass<usize>,
    /// The sum of `remaining_bytes` over `partial_messages`.
    missing_bytes: PerClass<usize>,
}

impl Decoder {
    /// Consumes `input` up to the end of the next frame and returns that frame, or consumes all of
    /// `input` and returns `None`. After an error, the rest of the stream has no meaning.
    pub fn decode_frame(&mut self, input: &mut &[u8]) -> Result<Option<Frame>, FrameError> {
        let (header, mut message) = match self.current_frame.take() {
            Some(frame) => frame,
            None => match self.read_header(input)? {
                Some(header) => (header, self.start_or_resume_message(header)?),
                None => return Ok(None),
            },
        };
        let chunk_end = message.total_bytes - header.remaining_bytes as usize;
        let bytes = take_prefix(input, chunk_end - message.received_bytes);
        message.received_bytes += bytes.len();
        message.payload.iter_mut().for_each(|payload| payload.extend_from_slice(bytes));
        if message.received_bytes < chunk_end {
            self.current_frame = Some((header, message));
            return Ok(None);
        }
        if header.remaining_bytes > 0 {
            self.missing_bytes[header.class.get_priority_index()] +=
                header.remaining_bytes as usize;
            self.partial_messages.insert((header.kind, header.call_id), message);
            return Ok(Some(Frame { header, message: None }));
        }
        if let Some(kind) = header.kind.get_truncated_kind()
            && let Some(truncated) = self.remove_partial_message(kind, header.call_id)
        {
            self.window_bytes[truncated.class.get_priority_index()] -= truncated.total_bytes;
        }
        if message.total_bytes > usize::from(header.chunk_bytes) {
            self.window_bytes[header.class.get_priority_index()] -= message.total_bytes;
        }
        Ok(Some(Frame { header, message: Some(message.payload.unwrap_or_default().into()) }))
    }

    /// Frees the incomplete request `call_id`, and skips its rest. Its last frame has an empty message.
    pub(crate) fn discard_request(&mut self, call_id: u32) {
        let request = self.partial_messages.get_mut(&(FrameKind::Request, call_id));
        request.into_iter().for_each(|request| request.payload = None);
    }

    /// Does the same for each incomplete response for whose call id `is_abandoned` is true.
    pub(crate) fn discard_responses(&mut self, is_abandoned: impl Fn(u32) -> bool) {
        for (&(kind, call_id), message) in &mut self.partial_messages {
            if kind == FrameKind::Response {
                message.payload.take_if(|_| is_abandoned(call_id));
            }
        }
    }

    /// Returns true if the input so far ends inside a frame or a message.
    pub fn has_partial_input(&self) -> bool {
        self.header_length > 0 || self.current_frame.is_some() || !self.partial_messages.is_empty()
    }

    /// Returns the bytes of started messages of `class` that later frames will bring.
    pub(crate) fn get_missing_bytes(&self, class: TrafficClass) -> usize {
        let current = self.current_frame.as_ref().filter(|(header, _)| header.class == class);
        self.missing_bytes[class.get_priority_index()]
            + current.map_or(0, |(header, _)| {
                usize::from(header.chunk_bytes) + header.remaining_bytes as usize
            })
    }

    pub(crate) fn release_memory(&mut self) {
        self.partial_messages.shrink_to_fit();
    }

    fn read_header(&mut self, input: &mut &[u8]) -> Result<Option<Header>, FrameError> {
        let bytes = take_prefix(input, HEADER_BYTES - self.header_length);
        self.header_buffer[self.header_length..][..bytes.len()].copy_from_slice(bytes);
        self.header_length += bytes.len();
        if self.header_length < HEADER_BYTES {
            return Ok(None);
        }
        self.header_length = 0;
        Header::decode(&self.header_buffer).map(Some)
    }

    fn remove_partial_message(&mut self, kind: FrameKind, call_id: u32) -> Option<PartialMessage> {
        let message = self.partial_messages.remove(&(kind, call_id))?;
        self.missing_bytes[message.class.get_priority_index()] -=
            message.total_bytes - message.received_bytes;
        Some(message)
    }

    fn start_or_resume_message(&mut self, header: Header) -> Result<PartialMessage, FrameError> {
        let missing_bytes = usize::from(header.chunk_bytes) + header.remaining_bytes as usize;
        if let Some(message) = self.remove_partial_message(header.kind, header.call_id) {
            let is_consistent = message.class == header.class
                && message.received_bytes + missing_bytes == message.total_bytes;
            return is_consistent.then_some(message).ok_or(FrameError::InconsistentChunk(header));
        }
        if header.remaining_bytes > 0 {
            let window_bytes = &mut self.window_bytes[header.class.get_priority_index()];
            if *window_bytes + missing_bytes > WINDOW_BYTES {
                return Err(FrameError::WindowExceeded(header.class));
            }
            *window_bytes += missing_bytes;
        }
        let payload = Some(Vec::with_capacity(missing_bytes));
        Ok(PartialMessage {
            class: header.class,
            total_bytes: missing_bytes,
            received_bytes: 0,
            payload,
        })
    }
}

/// Removes and returns the first `max_bytes` of `input`, or all of it if it is shorter.
fn take_prefix<'a>(input: &mut &'a [u8], max_bytes: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(max_bytes.min(input.len()));
    *input = rest;
    prefix
}
