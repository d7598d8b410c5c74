//! Questions about the readings of many stations.

use bytes::Bytes;
use hyper::{Method, header::ACCEPT};

use crate::{Client, ClientError, RegionQuery, Scan, Timestamp, codec::StreamFormat};

/// The parameters of `GET /v1/readings`. The default is every reading of every station.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadingsQuery {
    /// The stations, or none for all.
    pub stations: Vec<String>,
    /// Of those, only the ones in this region.
    pub region: RegionQuery,
    /// The inclusive start of the period.
    pub since: Option<Timestamp>,
    /// Its exclusive end.
    pub until: Option<Timestamp>,
    /// True for only each station's last reading of the period.
    pub latest: bool,
    /// The stored or common names of the fields, or none for all.
    pub fields: Vec<String>,
    /// `metric` or `us`.
    pub units: Option<String>,
    /// Any of `mean`, `min` and `max`.
    pub statistics: Vec<String>,
    /// `hour` or `day`: the period of one row of statistics.
    pub every: Option<String>,
    /// The zone in which those begin.
    pub time_zone: Option<String>,
    /// True to read no values.
    pub keys_only: bool,
}

impl ReadingsQuery {
    fn list_query_parameters(&self) -> Vec<(&'static str, String)> {
        let single_values = [
            ("since", self.since.map(|time| time.to_string())),
            ("until", self.until.map(|time| time.to_string())),
            ("latest", self.latest.then(|| true.to_string())),
            ("units", self.units.clone()),
            ("every", self.every.clone()),
            ("time_zone", self.time_zone.clone()),
            ("keys_only", self.keys_only.then(|| true.to_string())),
        ];
        let mut parameters: Vec<_> =
            single_values.into_iter().filter_map(|(name, value)| Some((name, value?))).collect();
        for (name, values) in
            [("station", &self.stations), ("field", &self.fields), ("aggregate", &self.statistics)]
        {
            parameters.extend(values.iter().map(|value| (name, value.clone())));
        }
        parameters.extend(self.region.list_query_parameters());
        parameters
    }
}

impl Client {
    /// Starts a question. Each row is a record in the stored form of a reading.
    pub async fn query_readings(&self, query: &ReadingsQuery) -> Result<Scan, ClientError> {
        let request = self
            .build_request(Method::GET, "/v1/readings", &query.list_query_parameters())
            .header(ACCEPT, StreamFormat::Frames.get_media_type());
        let response = self.send_request(request, Bytes::new()).await?;
        Ok(Scan::new(self.clone(), response.into_body()))
    }
}
