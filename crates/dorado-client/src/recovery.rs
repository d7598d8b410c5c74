//! The requests that find damage, and their bodies.

use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use utoipa::ToSchema;

use crate::{Client, ClientError, MissingInterval};

impl Client {
    /// Makes the peer survey the first ranges from `start` to `end`.
    pub async fn list_ranges(
        &self,
        start: &str,
        end: Option<&str>,
    ) -> Result<RangePage, ClientError> {
        self.fetch_page("/v1/ranges", Vec::new(), start, end).await
    }

    /// Makes the peer read the first values from `start` to `end`, and returns the keys that have too
    /// few fragments.
    pub async fn list_unavailable_keys(
        &self,
        start: &str,
        end: Option<&str>,
    ) -> Result<UnavailablePage, ClientError> {
        self.fetch_page("/v1/unavailable", Vec::new(), start, end).await
    }

    /// Like [`Client::list_unavailable_keys`], but its status is 503 if silent peers, or peers with a failed
    /// store, may have the missing fragments of a listed key.
    pub async fn list_lost_keys(
        &self,
        start: &str,
        end: Option<&str>,
    ) -> Result<UnavailablePage, ClientError> {
        self.fetch_page("/v1/unavailable", vec![("confirm", "true".into())], start, end).await
    }

    pub(crate) async fn fetch_page<T: DeserializeOwned>(
        &self,
        path: &str,
        mut query: Vec<(&str, String)>,
        start: &str,
        end: Option<&str>,
    ) -> Result<T, ClientError> {
        query.push(("start", start.to_owned()));
        query.extend(end.map(|end| ("end", end.to_owned())));
        self.fetch_json(self.build_request(Method::GET, path, &query), Bytes::new()).await
    }
}

/// The first ranges of an interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RangePage {
    /// The ranges, by their start. A partition that reaches beyond `next_key` is in the next page too.
    pub ranges: Vec<RangeState>,
    /// The intervals for which no descriptor was found.
    pub unknown: Vec<MissingInterval>,
    /// The `start` of the next page, or null after the last page.
    pub next_key: Option<String>,
}

/// A range, and the answers of its 14 holders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RangeState {
    /// Inclusive lower bound of its keys.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
    /// Its hash partition, such as `1/4`, or null if it has all hashes.
    pub partition: Option<String>,
    /// 0, or the generation in which it was last declared lost.
    pub generation: u32,
    /// The holders that answered and can vote. With fewer than 9 the range is lost.
    pub voter_count: usize,
    /// Those of them that can answer a read, which needs 10.
    pub synced_count: usize,
    /// Those of them that have every fragment.
    pub complete_count: usize,
    /// True if fewer than 10 holders are synced, or fewer than 10 can obtain every fragment.
    pub unreadable: bool,
    /// True if it is lost, but `dorado network accept-restore` would let it go on from restored disks.
    pub restorable: bool,
    /// True from the declaration of a loss until it is closed.
    pub open_loss: bool,
    /// For the keys from each one on, the Unix time in seconds before which readings have expired.
    #[serde(default)]
    pub cutoffs: std::collections::BTreeMap<String, u64>,
}

/// The keys with too few fragments in the first part of an interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnavailablePage {
    /// The keys, in ascending order.
    pub keys: Vec<UnavailableKey>,
    /// The part, if too few holders answered to know all of its keys, or else null.
    pub unreadable: Option<MissingInterval>,
    /// The `start` of the next page, or null after the last page.
    pub next_key: Option<String>,
}

/// A key whose newest value has too few fragments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnavailableKey {
    /// The key.
    pub key: String,
    /// Its newest version.
    pub version: String,
    /// Length of the value in bytes.
    pub size: u32,
    /// The first 16 bytes of the value's BLAKE3 hash.
    #[serde(with = "crate::codec::base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub hash: Vec<u8>,
    /// The cause, for people.
    pub reason: String,
}
