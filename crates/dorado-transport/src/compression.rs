//! Compresses requests and responses with zstd.
//!
//! A payload is compressed if and only if it starts with zstd's magic number. So a message that
//! starts with those bytes is always compressed, and every other one only if that shortens it.

use bytes::Bytes;
use dorado_net::MAX_MESSAGE_BYTES;

use crate::tls::ConnectionError;

const MAGIC_NUMBER: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
const LEVEL: i32 = 1;
/// A shorter message fits in one packet.
const MIN_MESSAGE_BYTES: usize = 1 << 10;
/// A message is sent compressed if that saves its length divided by this.
const SAVING_DIVISOR: usize = 32;

/// Returns the payload that carries `message`. `is_link_slow` says that bytes cost more than CPU time.
pub(crate) fn encode_message(message: Bytes, is_link_slow: bool) -> Bytes {
    let is_required = message.starts_with(&MAGIC_NUMBER);
    let is_useful = is_link_slow && message.len() >= MIN_MESSAGE_BYTES;
    // The outbox refuses an oversized message by its length.
    if !is_required && !is_useful || message.len() > MAX_MESSAGE_BYTES {
        return message;
    }
    let payload = zstd::bulk::compress(&message, LEVEL).expect("the buffer has zstd's bound");
    match is_required || payload.len() < message.len() - message.len() / SAVING_DIVISOR {
        // The send queue's limits count lengths, so the spare capacity is freed.
        true => payload.into_boxed_slice().into(),
        false => message,
    }
}

/// Returns the length of the message that `payload` carries, which is at most [`MAX_MESSAGE_BYTES`].
pub(crate) fn read_message_length(payload: &[u8]) -> Result<usize, ConnectionError> {
    if !payload.starts_with(&MAGIC_NUMBER) {
        return Ok(payload.len());
    }
    match zstd::zstd_safe::get_frame_content_size(payload) {
        Ok(Some(byte_count)) if byte_count <= MAX_MESSAGE_BYTES as u64 => Ok(byte_count as usize),
        _ => Err(ConnectionError::Protocol(format!(
            "compressed message states no length of at most {MAX_MESSAGE_BYTES} bytes"
        ))),
    }
}

/// Returns the message that `payload` carries. It allocates at most [`MAX_MESSAGE_BYTES`].
pub(crate) fn decode_message(payload: Bytes) -> Result<Bytes, ConnectionError> {
    if !payload.starts_with(&MAGIC_NUMBER) {
        return Ok(payload);
    }
    let message = zstd::bulk::decompress(&payload, read_message_length(&payload)?);
    let to_error =
        |error| ConnectionError::Protocol(format!("compressed message is malformed: {error}"));
    message.map(Bytes::from).map_err(to_error)
}
