//! The flags that select an interval of keys.

use std::time::Duration;

use dorado_client::{ScanParameters, Timestamp};
use dorado_readings::{check_station, query::Period, time::TimeOptions};

use crate::create_usage_error;

/// The flags that select an interval of keys.
#[derive(Clone, Debug, clap::Args)]
pub struct ScanBounds {
    /// Inclusive lower bound
    #[arg(long, value_name = "KEY", conflicts_with_all = ["last", "since"])]
    start: Option<String>,
    /// Exclusive lower bound. It takes a `next_key` from which a shell has removed the final NUL
    #[arg(long, value_name = "KEY", conflicts_with = "start")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    after: Option<String>,
    /// Exclusive upper bound
    #[arg(long, value_name = "KEY", conflicts_with = "until")]
    end: Option<String>,
    /// Only keys with this prefix
    #[arg(long, conflicts_with_all = ["last", "since", "until"])]
    prefix: Option<String>,
    /// Only the readings of this station
    #[arg(long, conflicts_with = "prefix", value_parser = parse_station)]
    station: Option<String>,
    #[command(flatten)]
    period: PeriodFlags,
}

/// The flags that select a period.
#[derive(Clone, Debug, clap::Args)]
pub struct PeriodFlags {
    /// Only readings from this long ago until now, such as 30d or 12h
    #[arg(long, value_name = "DURATION", value_parser = dorado_core::duration::parse_duration)]
    last: Option<Duration>,
    /// Only readings at this time and later, such as 2027-01-07 or
    /// 2027-01-07T15:00+01:00. Without an offset it is UTC
    #[arg(long, value_name = "TIME", conflicts_with = "last", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Only readings before this time
    #[arg(long, visible_alias = "before", value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
}

impl PeriodFlags {
    pub fn create_period(&self, now: Timestamp) -> anyhow::Result<Period> {
        Period::new(self.last, self.since, self.until, now).map_err(create_usage_error)
    }
}

impl ScanBounds {
    /// Returns the selected period, which has no bounds without flags.
    pub fn create_period(&self, now: Timestamp) -> anyhow::Result<Period> {
        self.period.create_period(now)
    }

    /// Returns true if the flags select by time.
    pub fn has_period(&self) -> bool {
        let PeriodFlags { last, since, until } = self.period;
        last.is_some() || since.is_some() || until.is_some()
    }

    /// Returns true if the flags select a period of every station, which is not one interval.
    pub fn spans_stations(&self) -> bool {
        self.has_period() && self.station.is_none()
    }

    /// Returns the selected keys. Fails if they are not one interval.
    pub fn create_interval(&self) -> anyhow::Result<dorado_core::KeyInterval> {
        if self.spans_stations() {
            return Err(create_usage_error("--last, --since or --until requires --station"));
        }
        let ScanParameters { start, end, prefix, .. } = self.create_parameters(Timestamp::now())?;
        let bounds = super::damage::create_interval(&start.unwrap_or_default(), end.as_deref());
        Ok(bounds.intersect(&dorado_core::KeyInterval::from_prefix(&prefix.unwrap_or_default())))
    }

    /// Returns the parameters of a forward scan of these keys and their values. They have no bounds
    /// if the flags span stations.
    pub fn create_parameters(&self, now: Timestamp) -> anyhow::Result<ScanParameters> {
        if self.spans_stations()
            && (self.start.is_some() || self.after.is_some() || self.end.is_some())
        {
            return Err(create_usage_error(
                "--after, --start or --end with a time requires --station",
            ));
        }
        let period = self.create_period(now)?;
        let mut parameters = match &self.station {
            Some(station) => self.create_station_parameters(station, period),
            None => ScanParameters {
                start: self.start.clone(),
                end: self.end.clone(),
                prefix: self.prefix.clone(),
                ..Default::default()
            },
        };
        parameters.start = parameters.start.max(self.after.as_ref().map(|key| format!("{key}\0")));
        Ok(parameters)
    }

    /// Returns the parameters of a forward scan of the period of `station`.
    pub fn create_station_parameters(&self, station: &str, period: Period) -> ScanParameters {
        let (mut start, mut end) = (self.start.clone(), self.end.clone());
        if self.has_period() {
            let [period_start, period_end] = period.format_bounds(station);
            start.get_or_insert(period_start);
            end.get_or_insert(period_end);
        }
        ScanParameters { start, end, ..ScanParameters::from_station(station, None) }
    }
}

/// Parses the value of `--station`.
pub fn parse_station(station: &str) -> anyhow::Result<String> {
    Ok(check_station(station).map(|()| station.to_owned())?)
}

fn parse_time(text: &str) -> Result<Timestamp, String> {
    (TimeOptions::from_utc().parse_time(text))
        .map_err(|error| format!("it {error}; expected a time such as 2027-01-07T15:00:00Z"))
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches, error::ErrorKind};

    use super::*;

    fn parse_parameters(flags: &str) -> Result<ScanParameters, ErrorKind> {
        let command = ScanBounds::augment_args(Command::new("scan").no_binary_name(true));
        let matches =
            command.try_get_matches_from(flags.split(' ')).map_err(|error| error.kind())?;
        let now = "2027-01-31T15:00:00Z".parse().unwrap();
        let parameters = ScanBounds::from_arg_matches(&matches).unwrap().create_parameters(now);
        parameters.map_err(|error| error.downcast::<clap::Error>().unwrap().kind())
    }

    #[test]
    fn times_become_bounds_within_the_station() {
        for (flags, start, end) in [
            ("--last 30d", "8812/2027-01-01T15:00:00.000Z", "8812/2027-01-31T15:01:00.000Z"),
            ("--since 2027-01-07T16:00+01:00", "8812/2027-01-07T15:00:00.000Z", "8812/:"),
            ("--before 2027-01-07", "8812/0", "8812/2027-01-07T00:00:00.000Z"),
        ] {
            let parameters = parse_parameters(&format!("--station 8812 {flags}")).unwrap();
            let bounds = [parameters.prefix, parameters.start, parameters.end].map(Option::unwrap);
            assert_eq!(bounds, ["8812/", start, end]);
        }
    }

    #[test]
    fn duration_beyond_the_calendar_selects_every_reading() {
        let parameters = parse_parameters("--station 8812 --last 99999years").unwrap();
        assert!(parameters.start.unwrap().as_str() < "8812/0000");
    }

    #[test]
    fn ambiguous_flags_are_usage_errors() {
        for (flags, expected) in [
            ("--prefix a --last 30d", ErrorKind::ArgumentConflict),
            ("--prefix a --until 2027-01-07", ErrorKind::ArgumentConflict),
            ("--station 1 --prefix a", ErrorKind::ArgumentConflict),
            ("--station 1 --last 1d --start a", ErrorKind::ArgumentConflict),
            ("--station 1 --last 1d --since 2027-01-07", ErrorKind::ArgumentConflict),
            ("--station 1 --last 30", ErrorKind::ValueValidation),
            ("--station 1 --until 07/01/2027", ErrorKind::ValueValidation),
            ("--station 1 --until 2027", ErrorKind::ValueValidation),
            ("--station 1 --since 2027-01-08 --until 2027-01-07", ErrorKind::ValueValidation),
            ("--last 1d --before 2027-01-07", ErrorKind::ValueValidation),
            ("--station a/b", ErrorKind::ValueValidation),
        ] {
            assert_eq!(parse_parameters(flags), Err(expected), "{flags}");
        }
    }
}
