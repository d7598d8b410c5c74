//! The list of stations, and their registry.

use bytes::Bytes;
use hyper::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Client, ClientError, ClosedLoss, MissingInterval};

/// One page of the stations, in the order of their keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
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
    /// The retention policy may have deleted readings before this time, also all of an unlisted station.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expired_before: Option<String>,
    /// The `start` of the next page, or null after the last page.
    pub next_key: Option<String>,
}

/// A name that precedes the first `/` of at least one key, or that is in the registry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Station {
    /// The name.
    pub station: String,
    /// The time of its first reading, or null if none was found.
    pub first_time: Option<String>,
    /// The time of its last reading, or null. One over a day ahead counts only if there is no other.
    pub last_time: Option<String>,
    /// Its entry in the registry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<StationDetails>,
}

/// An entry of the registry. In an update, an absent member keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StationDetails {
    /// Degrees north, from -90 to 90.
    pub latitude: Option<f64>,
    /// Degrees east, from -180 to 180.
    pub longitude: Option<f64>,
    /// Meters above sea level.
    pub elevation: Option<f64>,
    /// A name for people, of up to 256 bytes.
    pub name: Option<String>,
}

/// The parameters that select stations by their coordinates. The default selects every station.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegionQuery {
    /// `LATITUDE,LONGITUDE`.
    pub near: Option<String>,
    /// The distance from `near`, such as `50km`.
    pub radius: Option<String>,
    /// `WEST,SOUTH,EAST,NORTH`.
    pub bbox: Option<String>,
}

impl RegionQuery {
    pub(crate) fn list_query_parameters(&self) -> Vec<(&'static str, String)> {
        let values = [("near", &self.near), ("radius", &self.radius), ("bbox", &self.bbox)];
        values.into_iter().filter_map(|(name, value)| Some((name, value.clone()?))).collect()
    }
}

impl Client {
    /// Returns the page of stations from `start`: the empty string, or a page's `next_key`.
    pub async fn list_stations(&self, start: &str) -> Result<StationPage, ClientError> {
        self.list_stations_in(&RegionQuery::default(), start).await
    }

    /// Does the same for the stations in `region`.
    pub async fn list_stations_in(
        &self,
        region: &RegionQuery,
        start: &str,
    ) -> Result<StationPage, ClientError> {
        let mut parameters = region.list_query_parameters();
        parameters.push(("start", start.into()));
        let request = self.build_request(Method::GET, "/v1/stations", &parameters);
        self.fetch_json(request, Bytes::new()).await
    }

    /// Sets the members that `update` has in the registry, and returns the whole entry.
    pub async fn update_station(
        &self,
        station: &str,
        update: &StationDetails,
    ) -> Result<StationDetails, ClientError> {
        let request =
            self.build_request(Method::POST, "/v1/registry", &[("station", station.into())]);
        let body = serde_json::to_vec(update).expect("a struct of numbers and text serializes");
        self.fetch_json(request, body.into()).await
    }

    /// Removes `station` from the registry, and returns the entry that it had. Its readings stay.
    pub async fn remove_station(&self, station: &str) -> Result<StationDetails, ClientError> {
        let request =
            self.build_request(Method::DELETE, "/v1/registry", &[("station", station.into())]);
        self.fetch_json(request, Bytes::new()).await
    }
}
