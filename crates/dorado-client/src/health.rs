//! The health of the whole network.

use std::collections::BTreeMap;

use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Client, ClientError};

/// The totals of every peer that could be reached.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NetworkHealth {
    /// False if some peers or keys could not be examined in time, so that the totals may be too low.
    pub complete: bool,
    /// The seconds since the totals were collected.
    pub age_s: f64,
    /// The peers that answered.
    pub live_peer_count: u64,
    /// The peers that others remember, and that have left or do not answer.
    pub dead_peer_count: u64,
    /// The live peers whose store has failed, or whose disk is unusable.
    pub failed_store_count: u64,
    /// The live peers by release, for the 8 most common releases.
    pub versions: BTreeMap<String, u64>,
    /// The bytes of the stores' files.
    pub used_bytes: u64,
    /// The bytes of fragments, except those of spares.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that a live spare has confirmed.
    pub spared_bytes: u64,
    /// The bytes of new fragments that the peers accept from clients.
    pub free_bytes: u64,
    /// The net growth by writes, deletes and expiry during the last hour.
    pub growth_bytes_per_hour: i64,
    /// The seconds until that growth has used the free bytes: 0 while a range is full, null without growth.
    pub full_in_s: Option<u64>,
    /// All ranges.
    pub range_count: u64,
    /// Those with a holder that is not known to be reachable, synced and complete.
    pub degraded_range_count: u64,
    /// Those of them with keys that cannot be read.
    pub unreadable_range_count: u64,
    /// The ranges with a declared loss that has not been closed.
    pub lost_range_count: u64,
    /// The ranges that refuse puts, because too many of their holders are full.
    pub full_range_count: u64,
    /// The keys of the first 8 unreadable ranges.
    pub unreadable_intervals: Vec<KeyBounds>,
    /// The keys of the first 8 lost ranges.
    pub lost_intervals: Vec<KeyBounds>,
    /// The keys of the first 8 full ranges.
    pub full_intervals: Vec<KeyBounds>,
    /// A uniform sample of up to 64 of the ranges that have a live holder, in key order.
    #[serde(default)]
    pub sampled_ranges: Vec<RangeSize>,
}

/// The size of a range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RangeSize {
    /// Its keys. Each bound is truncated to 48 characters.
    pub keys: KeyBounds,
    /// The total length of its values.
    pub value_bytes: u64,
}

/// An interval of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyBounds {
    /// Inclusive lower bound.
    pub start: String,
    /// Exclusive upper bound, or null for no bound.
    pub end: Option<String>,
}

impl Client {
    /// Returns the health of the whole network.
    pub async fn get_network_health(&self) -> Result<NetworkHealth, ClientError> {
        self.fetch_json(self.build_request(Method::GET, "/v1/network", &[]), Bytes::new()).await
    }
}
