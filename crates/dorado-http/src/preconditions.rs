//! `ETag`, `If-Match` and `If-None-Match` (RFC 9110, sections 8.8.3 and 13.1), and their fields in a batch.

use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use dorado_client::Precondition;
use dorado_core::{Version, WriteId};
use dorado_node::{Condition, RequestError};

use crate::error::{ApiError, ErrorCode};

/// No write has the counter 0.
const NEVER_MET: Condition = Condition::HasVersion(Version { counter: 0, write_id: WriteId(0) });

/// Returns the `ETag` header of a value with `version`.
pub fn create_etag_header(version: Version) -> [(HeaderName, String); 1] {
    [(header::ETAG, format!("\"{version}\""))]
}

/// Returns the condition of a put or a delete with `headers`.
pub fn parse_condition_headers(headers: &HeaderMap) -> Result<Condition, ApiError> {
    let [if_match, if_none_match] = [header::IF_MATCH, header::IF_NONE_MATCH]
        .map(|name| Vec::from_iter(headers.get_all(name).iter().map(HeaderValue::as_bytes)));
    let condition = match (&if_match[..], &if_none_match[..]) {
        ([], []) => Ok(Condition::Always),
        ([b"*"], []) => Ok(Condition::IsPresent),
        ([], [b"*"]) => Ok(Condition::IsAbsent),
        ([], _) => Err("If-None-Match of a write must be *"),
        ([tag], []) => parse_entity_tag(tag).ok_or("If-Match must be * or one version in quotes"),
        (_, []) => Err("If-Match is repeated"),
        _ => Err("a write cannot have both If-Match and If-None-Match"),
    };
    condition.map_err(|message| ErrorCode::InvalidHeader.with_message(message))
}

/// Returns false if the client of a get with `headers` already has the value with `version`.
/// Fails if it expects another one.
pub fn check_read_conditions(headers: &HeaderMap, version: Version) -> Result<bool, ApiError> {
    let lists_version = |name, allows_weak_tag: bool| {
        let lists = headers.get_all(name).iter().map(HeaderValue::as_bytes);
        let mut tags =
            lists.flat_map(|list| list.split(|byte| *byte == b',')).map(<[u8]>::trim_ascii);
        tags.any(|tag| {
            let strong_tag = tag.strip_prefix(b"W/").filter(|_| allows_weak_tag).unwrap_or(tag);
            tag == b"*" || parse_entity_tag(strong_tag) == Some(Condition::HasVersion(version))
        })
    };
    if headers.contains_key(header::IF_MATCH) && !lists_version(header::IF_MATCH, false) {
        return Err(RequestError::ConditionFailed { current: Some(version) }.into());
    }
    Ok(!lists_version(header::IF_NONE_MATCH, true))
}

/// Returns the condition of a write of a batch that has these fields.
pub fn parse_condition_fields(
    if_match: Option<&str>,
    if_none_match: Option<&str>,
    base: Option<&str>,
) -> Result<Condition, ApiError> {
    let condition = match (if_match.map(Precondition::from_if_match), if_none_match, base) {
        (None, None, None) => Ok(Condition::Always),
        (Some(Precondition::HasVersion(text)), None, None) => Ok(match_version(text.as_bytes())),
        (Some(_), None, None) => Ok(Condition::IsPresent),
        (None, Some("*"), None) => Ok(Condition::IsAbsent),
        (None, Some(_), None) => Err("`if_none_match` must be \"*\""),
        (None, None, Some(base)) => (Version::parse_digits(base).map(Condition::HasBase))
            .ok_or("`base` is not 32 hexadecimal digits"),
        _ => Err("expected at most one of `if_match`, `if_none_match` and `base`"),
    };
    condition.map_err(|message| ErrorCode::InvalidBody.with_message(message))
}

/// Returns `None` unless `tag` is one entity tag. A weak one never matches in `If-Match`.
fn parse_entity_tag(tag: &[u8]) -> Option<Condition> {
    let weak_tag = tag.strip_prefix(b"W/");
    let text = weak_tag.unwrap_or(tag).strip_prefix(b"\"")?.strip_suffix(b"\"")?;
    (!text.contains(&b'"')).then(|| weak_tag.map_or(match_version(text), |_| NEVER_MET))
}

/// A version is opaque to clients, so any other text is a version that the key does not have.
fn match_version(text: &[u8]) -> Condition {
    let version = str::from_utf8(text).ok().and_then(Version::parse_digits);
    version.map_or(NEVER_MET, Condition::HasVersion)
}
