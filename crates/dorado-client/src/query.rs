//! Questions about the readings of many stations.

use bytes::Bytes;
use hyper::{Method, body::Incoming, header::ACCEPT};

use crate::{Client, ClientError, RegionQuery, Scan, Timestamp, codec::StreamFormat};

/// The encoded stations of one request. The peer and common proxies limit the length of a URL.
const MAX_STATION_QUERY_BYTES: usize = 4000;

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
    /// Returns the same question for groups of its stations that fit in a URL, in the order of their keys.
    fn split_stations(&self) -> Vec<ReadingsQuery> {
        let mut stations = self.stations.clone();
        stations.sort_by_cached_key(|station| format!("{station}/"));
        stations.dedup();
        let template = ReadingsQuery { stations: Vec::new(), ..self.clone() };
        let (mut parts, mut byte_count) = (vec![template.clone()], 0);
        for station in stations {
            if byte_count >= MAX_STATION_QUERY_BYTES {
                parts.push(template.clone());
                byte_count = 0;
            }
            let count_bytes = |byte: u8| if byte.is_ascii_alphanumeric() { 1 } else { "%XX".len() };
            byte_count += "&station=".len() + station.bytes().map(count_bytes).sum::<usize>();
            parts.last_mut().expect("there is a part").stations.push(station);
        }
        parts
    }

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
    /// A long list of stations takes several requests, one after another.
    pub async fn query_readings(&self, query: &ReadingsQuery) -> Result<Scan, ClientError> {
        let mut parts = query.split_stations();
        let body = self.start_query(&parts.remove(0)).await?;
        Ok(Scan::new(self.clone(), body).with_later_queries(parts))
    }

    pub(crate) async fn start_query(&self, query: &ReadingsQuery) -> Result<Incoming, ClientError> {
        let request = self
            .build_request(Method::GET, "/v1/readings", &query.list_query_parameters())
            .header(ACCEPT, StreamFormat::Frames.get_media_type());
        Ok(self.send_request(request, Bytes::new()).await?.into_body())
    }
}
