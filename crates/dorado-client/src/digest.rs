//! Digests of intervals, by which a copy finds what has changed.

use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Client, ClientError, ClosedLoss};

/// The state of the first part of an interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IntervalDigest {
    /// Equal digests of one part imply equal keys and values. Null if some of it is unreadable.
    pub digest: Option<String>,
    /// The end of the part and the start of the rest, or null if the part is the whole interval.
    pub next_key: Option<String>,
    /// The closed losses that overlap the part.
    pub closed_losses: Vec<ClosedLoss>,
    /// The public root key of the network.
    pub network: String,
}

impl Client {
    /// Returns the digest of the first keys from `start` to before `end`.
    pub async fn read_digest(
        &self,
        start: &str,
        end: Option<&str>,
    ) -> Result<IntervalDigest, ClientError> {
        let parameters = [("start", start.into()), ("end", end.unwrap_or_default().into())];
        self.fetch_json(self.build_request(Method::GET, "/v1/digest", &parameters), Bytes::new())
            .await
    }
}
