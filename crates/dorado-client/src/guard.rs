//! Guarded writes, which may be sent again without replacing a newer write.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BatchWrite, Client, ClientError, ErrorDetail, WriteReceipt, codec::StreamFormat};

/// The error code of a guarded write whose key has, or may soon have, another version than its base.
pub const CONFLICT_CODE: &str = "conflict";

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

/// The state of a key that a guarded write is to replace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyBase {
    /// Names the state. For a key with a value, it is the value's version.
    pub base: String,
    /// True if the key has a value, readable or not.
    pub has_value: bool,
    /// True if the key's last write is a delete that has not been purged.
    pub has_tombstone: bool,
}

/// A write that replaces only `base`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuardedWrite {
    /// The put or the delete.
    pub write: BatchWrite,
    /// A [`KeyBase::base`], or the version of a record.
    pub base: String,
}

impl Client {
    /// Returns the base of each of `keys`, in order.
    pub async fn read_bases(&self, keys: Vec<String>) -> Result<Vec<KeyBase>, ClientError> {
        let key_count = keys.len();
        let BaseResponse { results } = self.post_json("/v1/bases", &BaseRequest { keys }).await?;
        if results.len() != key_count {
            let cause = format!("{} results for {key_count} keys", results.len());
            return Err(self.create_response_error(cause));
        }
        Ok(results)
    }

    /// Sends `writes` as [`Client::write_batch`] does.
    pub async fn write_guarded_batch(
        &self,
        writes: &[&GuardedWrite],
    ) -> Result<Vec<Result<WriteReceipt, ErrorDetail>>, ClientError> {
        let mut body = Vec::new();
        for GuardedWrite { write, base } in writes {
            StreamFormat::Frames.append_guarded_write(&mut body, write, Some(base));
        }
        self.send_batch(body, writes.len()).await
    }
}
