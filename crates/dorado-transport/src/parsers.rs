//! The parsers above the frames, for `dorado-fuzz`. This is no stable interface.

use bytes::Bytes;

pub use crate::nat::reencode_service_message;

/// Returns the payload that carries `message` on a slow link.
pub fn compress_message(message: Bytes) -> Bytes {
    crate::compression::encode_message(message, true)
}

/// Returns the message that `payload` carries, unless it is malformed.
pub fn decompress_message(payload: Bytes) -> Option<Bytes> {
    crate::compression::decode_message(payload).ok()
}
