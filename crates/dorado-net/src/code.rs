//! The text form of secrets that people copy: `dorado_{kind}_{version}_{base64url}`.
//!
//! The payload ends in a checksum, so that a truncated or mistyped code is told apart from one of
//! another network. No error contains any part of the payload.

use base64_simd::URL_SAFE_NO_PAD;
use dorado_core::packing;
use serde::{Serialize, de::DeserializeOwned};

const FORMAT_VERSION: &str = "1";
const CHECKSUM_BYTES: usize = 4;

/// Why a text is not a valid code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodeError {
    /// The text is no code of the expected kind.
    #[error("expected a code that starts with `dorado_{0}_`")]
    WrongKind(&'static str),
    /// The code is from another release.
    #[error("the {0} has an unknown format version, expected {FORMAT_VERSION}")]
    UnknownVersion(&'static str),
    /// The checksum or the encoding is wrong.
    #[error("the {0} is truncated or mistyped")]
    Damaged(&'static str),
}

fn compute_checksum(payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    blake3::hash(payload).as_bytes().as_chunks().0[0]
}

/// Returns the code of `kind` that contains `value`.
pub fn encode_code(kind: &str, value: &impl Serialize) -> String {
    let payload = packing::encode(value);
    let text =
        URL_SAFE_NO_PAD.encode_to_string([&payload, &compute_checksum(&payload)[..]].concat());
    format!("dorado_{kind}_{FORMAT_VERSION}_{text}")
}

/// Returns `text` without the payload of any code or private key in PEM, which a user may have put in the
/// wrong argument.
pub fn redact_codes(text: &str) -> String {
    const KEY_LABEL_END: &str = "PRIVATE KEY-----";
    if let Some((prefix, key)) = text.split_once(KEY_LABEL_END) {
        let suffix = key.rsplit_once(KEY_LABEL_END).map_or("\n", |(_, suffix)| suffix);
        return redact_codes(prefix) + KEY_LABEL_END + "[secret]" + &redact_codes(suffix);
    }
    let is_payload = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
    let redact_word = |word: &str| {
        let (prefix, code) = word.split_once("dorado_")?;
        let (kind, rest) = code.split_once(&format!("_{FORMAT_VERSION}_"))?;
        Some(format!("{prefix}dorado_{kind}_[secret]{}", rest.trim_start_matches(is_payload)))
    };
    let words = text.split_inclusive(|c| !is_payload(c));
    words.map(|word| redact_word(word).unwrap_or_else(|| word.into())).collect()
}

/// Parses a code of `kind`. Ignores whitespace anywhere in `text`, because mail programs wrap long
/// lines.
pub fn decode_code<T: DeserializeOwned>(kind: &'static str, text: &str) -> Result<T, CodeError> {
    let text: String = text.trim_start_matches('\u{feff}').split_whitespace().collect();
    let text = text.strip_prefix(&format!("dorado_{kind}_")).ok_or(CodeError::WrongKind(kind))?;
    let (version, text) = text.split_once('_').ok_or(CodeError::Damaged(kind))?;
    if version != FORMAT_VERSION {
        return Err(CodeError::UnknownVersion(kind));
    }
    let bytes = URL_SAFE_NO_PAD.decode_to_vec(text).unwrap_or_default();
    (bytes.split_last_chunk())
        .filter(|(payload, checksum)| compute_checksum(payload) == **checksum)
        .and_then(|(payload, _)| packing::decode(payload).ok())
        .ok_or(CodeError::Damaged(kind))
}
