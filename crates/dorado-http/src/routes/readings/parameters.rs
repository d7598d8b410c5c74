//! Parses the parameters of a question.

use std::time::Duration;

use dorado_client::Timestamp;
use dorado_core::{KeyInterval, duration::parse_duration};
use dorado_readings::{
    check_station,
    query::{Aggregation, MAX_CLOCK_SKEW, Period, Projection, Statistic},
    region::Region,
    time::{TimeOptions, parse_time_zone},
};
use jiff::tz::TimeZone;

use crate::{
    error::{ApiError, ErrorCode},
    request::ApiRequest,
    routes::{registry::parse_region, scan::parse_bounds},
    uri::{Query, create_parameter_error},
};

/// What is returned for each station.
pub enum Rows {
    All,
    Latest,
    Statistics(Aggregation),
}

pub struct Question {
    /// In the order of their keys. Empty for all stations.
    pub stations: Vec<String>,
    /// Of those, only the ones in this region.
    pub region: Option<Region>,
    pub period: Period,
    /// No key outside these bounds is read.
    pub bounds: KeyInterval,
    pub projection: Projection,
    pub rows: Rows,
    pub keys_only: bool,
    pub timeout: Duration,
}

pub fn parse_question(request: &ApiRequest) -> Result<Question, ApiError> {
    let query = &request.query;
    let refuse = |message: String| ErrorCode::InvalidParameter.with_message(message);
    let mut stations = Vec::new();
    for station in query.list_texts("station") {
        check_station(station).map_err(|error| refuse(error.to_string()))?;
        stations.push(station.to_owned());
    }
    stations.sort_by_cached_key(|station| format!("{station}/"));
    stations.dedup();

    let parse_time = |text: &str| TimeOptions::from_utc().parse_time(text);
    let last = query.parse_with("last", |text| {
        parse_duration(text).map_err(|error| format!("is {text:?}, {error}"))
    })?;
    let since = query.parse_with("since", parse_time)?;
    let until = query.parse_with("until", parse_time)?;
    let now = Timestamp::now();
    let mut period =
        Period::new(last, since, until, now).map_err(|error| refuse(error.to_string()))?;

    let rows = match (query.parse_flag("latest")?, parse_aggregation(query)?) {
        (true, Some(_)) => {
            return Err(refuse("`latest` and `aggregate` are mutually exclusive".into()));
        }
        (true, None) => {
            // One upload with a wrong year would otherwise be the latest for ever.
            period.until.get_or_insert(now + MAX_CLOCK_SKEW);
            Rows::Latest
        }
        (false, Some(aggregation)) => Rows::Statistics(aggregation),
        (false, None) => Rows::All,
    };
    let keys_only = query.parse_flag("keys_only")?;
    if keys_only && matches!(rows, Rows::Statistics(_)) {
        return Err(refuse("`keys_only` and `aggregate` are mutually exclusive".into()));
    }
    let projection = Projection {
        field_names: query.list_texts("field").map(String::from).collect(),
        units: query.parse_with("units", str::parse)?,
    };
    let (region, bounds) = (parse_region(query)?, parse_bounds(request));
    Ok(Question {
        stations,
        region,
        period,
        bounds,
        projection,
        rows,
        keys_only,
        timeout: request.timeout,
    })
}

fn parse_aggregation(query: &Query) -> Result<Option<Aggregation>, ApiError> {
    let statistics: Vec<Statistic> = (query.list_texts("aggregate").map(str::parse))
        .collect::<Result<_, _>>()
        .map_err(|error| create_parameter_error("aggregate", error))?;
    let time_zone = query.parse_with("time_zone", |text| {
        parse_time_zone(text).map_err(|error| format!("is {text:?}: {error}"))
    })?;
    match (statistics.is_empty(), query.parse_with("every", str::parse)?) {
        (true, Some(_)) => Err(create_parameter_error("every", "requires `aggregate`")),
        (false, None) => Err(create_parameter_error("aggregate", "requires `every`")),
        (true, None) if time_zone.is_some() => {
            Err(create_parameter_error("time_zone", "requires `aggregate`"))
        }
        (true, None) => Ok(None),
        (false, Some(bucket_size)) => {
            let time_zone = time_zone.unwrap_or(TimeZone::UTC);
            Ok(Some(Aggregation { statistics, bucket_size, time_zone }))
        }
    }
}
