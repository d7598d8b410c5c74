//! Conditional writes, which take effect only if their key has a given state.

use bytes::Bytes;
use hyper::{
    Method,
    header::{IF_MATCH, IF_NONE_MATCH},
    http::request::Builder,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BatchWrite, Client, ClientError, ErrorDetail, WriteReceipt, codec::StreamFormat};

/// The error code of a write whose [`Precondition`] is false. The write never takes effect.
pub const PRECONDITION_FAILED_CODE: &str = "precondition_failed";
/// The error code of a write whose key no longer has its base. The write never takes effect.
pub const CONFLICT_CODE: &str = "conflict";

/// The state that a key must have for a put or a delete to take effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Precondition {
    /// The key has a value with this version: `If-Match: "VERSION"`.
    HasVersion(String),
    /// The key has a value: `If-Match: *`.
    IsPresent,
    /// The key has no value: `If-None-Match: *`.
    IsAbsent,
}

impl Precondition {
    /// Parses a version with or without the quotes of its `ETag`, or `*` for any version.
    pub fn from_if_match(text: &str) -> Precondition {
        match text {
            "*" => Precondition::IsPresent,
            _ => Precondition::HasVersion(text.trim_matches('"').to_owned()),
        }
    }

    fn add_header(&self, request: Builder) -> Builder {
        match self {
            Precondition::HasVersion(version) => request.header(IF_MATCH, format!("\"{version}\"")),
            Precondition::IsPresent => request.header(IF_MATCH, "*"),
            Precondition::IsAbsent => request.header(IF_NONE_MATCH, "*"),
        }
    }
}

/// The condition of one write of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchCondition {
    /// As for a single write.
    Precondition(Precondition),
    /// The key has this [`KeyBase::base`], or a value with this version. A put also succeeds if the key
    /// already has its value, so it may be sent again and still takes only one version.
    HasBase(String),
}

impl BatchCondition {
    /// Returns the name and the value of its field in a line or a frame.
    pub(crate) fn get_field(&self) -> (&'static str, &str) {
        match self {
            BatchCondition::Precondition(Precondition::HasVersion(version)) => {
                ("if_match", version)
            }
            BatchCondition::Precondition(Precondition::IsPresent) => ("if_match", "*"),
            BatchCondition::Precondition(Precondition::IsAbsent) => ("if_none_match", "*"),
            BatchCondition::HasBase(base) => ("base", base),
        }
    }
}

/// One write of a batch, with its condition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConditionalWrite {
    /// The put or the delete.
    pub write: BatchWrite,
    /// The state that its key must have.
    pub condition: BatchCondition,
}

/// The body of a request for bases.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BaseRequest {
    /// Up to 10,000 keys.
    pub keys: Vec<String>,
}

/// The body of its response.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BaseResponse {
    /// One result for each key, in request order.
    pub results: Vec<KeyBase>,
}

/// The state of a key that a write is to replace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyBase {
    /// Names the state. For a key with a value, it is the value's version.
    pub base: String,
    /// True if the key has a value, readable or not.
    pub has_value: bool,
    /// True if the key's last write is a delete that has not been purged.
    pub has_tombstone: bool,
}

impl ClientError {
    /// Returns true if the [`Precondition`] of a write was false.
    pub fn is_precondition_failure(&self) -> bool {
        matches!(self, ClientError::Api { code, .. } if code == PRECONDITION_FAILED_CODE)
    }
}

impl Client {
    /// Writes `value` under `key` if `precondition` holds.
    pub async fn put_if(
        &self,
        key: &str,
        value: impl Into<Bytes>,
        precondition: &Precondition,
    ) -> Result<WriteReceipt, ClientError> {
        let request = self.build_key_request(Method::PUT, "kv", key);
        self.fetch_json(precondition.add_header(request), value.into()).await
    }

    /// Deletes `key` if `precondition` holds.
    pub async fn delete_if(
        &self,
        key: &str,
        precondition: &Precondition,
    ) -> Result<WriteReceipt, ClientError> {
        let request = self.build_key_request(Method::DELETE, "kv", key);
        self.fetch_json(precondition.add_header(request), Bytes::new()).await
    }

    /// Returns the base of each of `keys`, in order.
    pub async fn read_bases(&self, keys: Vec<String>) -> Result<Vec<KeyBase>, ClientError> {
        let key_bytes = Vec::from_iter(keys.iter().map(|key| key.len() + r#""","#.len()));
        let send_part = |part: std::ops::Range<usize>| self.read_bases_once(keys[part].to_vec());
        let (bases, error) = self.send_in_parts(&key_bytes, send_part).await;
        error.map_or(Ok(bases), Err)
    }

    async fn read_bases_once(&self, keys: Vec<String>) -> Result<Vec<KeyBase>, ClientError> {
        let key_count = keys.len();
        let BaseResponse { results } = self.post_json("/v1/bases", &BaseRequest { keys }).await?;
        if results.len() != key_count {
            let cause = format!("{} results for {key_count} keys", results.len());
            return Err(self.create_response_error(cause));
        }
        Ok(results)
    }

    /// Sends `writes` as [`Client::write_batch`] does. Each condition applies to its own write only.
    pub async fn write_conditional_batch(
        &self,
        writes: &[&ConditionalWrite],
    ) -> Result<Vec<Result<WriteReceipt, ErrorDetail>>, ClientError> {
        let mut body = Vec::new();
        for ConditionalWrite { write, condition } in writes {
            StreamFormat::Frames.append_conditional_write(&mut body, write, Some(condition));
        }
        self.send_batch(body, writes.len()).await
    }
}
