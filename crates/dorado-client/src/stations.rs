//! The list of stations.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ClosedLoss, MissingInterval};

/// One page of the stations, in the order of their keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StationPage {
    /// The stations. It may be empty even if `next_key` is not null.
    pub stations: Vec<Station>,
    /// True if the page omits no station, and its times are exact.
    pub complete: bool,
    /// The intervals of keys that could not be read.
    pub missing: Vec<MissingInterval>,
    /// The closed losses that the search met, oldest first. They may have removed whole stations.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub closed_losses: Vec<ClosedLoss>,
    /// The `start` of the next page, or null after the last page.
    pub next_key: Option<String>,
}

/// A name that precedes the first `/` of at least one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Station {
    /// The name.
    pub station: String,
    /// The time of its first reading, or null if none was found.
    pub first_time: Option<String>,
    /// The time of its last reading, or null. One over a day ahead counts only if there is no other.
    pub last_time: Option<String>,
}
