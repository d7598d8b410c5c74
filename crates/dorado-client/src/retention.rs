//! The network's retention policy.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
};

use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Client, ClientError, codec::base64_field};

impl Client {
    /// Returns the newest policy that the peer and a few others know.
    pub async fn get_retention_policy(&self) -> Result<RetentionPolicy, ClientError> {
        self.fetch_json(self.build_request(Method::GET, "/v1/retention", &[]), Bytes::new()).await
    }

    /// Delivers an encoded signed policy, and returns how many other peers confirmed it. Idempotent.
    pub async fn install_retention_policy(&self, policy: &[u8]) -> Result<usize, ClientError> {
        let body = SignedPolicy { policy: policy.into() };
        let receipt: PolicyReceipt = self.post_json("/v1/admin/retention", &body).await?;
        Ok(receipt.confirmed_peer_count)
    }
}

/// How long readings are kept. A period is in seconds, and null is for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetentionPolicy {
    /// The policy with the highest serial number applies. It is 0 if none was ever set.
    pub serial: u64,
    /// The period of every station that is not in `station_periods_s`.
    pub default_period_s: Option<u64>,
    /// The stations with a period of their own.
    pub station_periods_s: BTreeMap<String, Option<u64>>,
    /// True if the operator has turned spares off.
    pub disables_spares: bool,
    /// The rate of each station whose credential has none. Null is unlimited.
    pub default_station_rate: Option<StationRate>,
    /// The stations that may not write.
    pub suspended_stations: BTreeSet<String>,
}

/// The bytes of keys and values that a station may write in a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StationRate {
    /// The bytes.
    #[schema(value_type = u64, minimum = 1)]
    pub byte_count: NonZeroU64,
    /// The period.
    #[schema(value_type = u64, minimum = 1)]
    pub period_s: NonZeroU64,
}

/// A retention policy with the signature of the root key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedPolicy {
    /// The encoded policy and signature.
    #[serde(with = "base64_field")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub policy: Vec<u8>,
}

/// The acknowledgement of a retention policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyReceipt {
    /// The other peers, up to 8, that have confirmed it so far.
    pub confirmed_peer_count: usize,
}
