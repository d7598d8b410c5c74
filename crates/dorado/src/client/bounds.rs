//! The flags that select an interval of keys.

use std::time::Duration;

use dorado_client::{ReadingsQuery, ScanParameters, Timestamp};
use dorado_readings::{check_station, query::Period, time::TimeOptions};

use super::selection::Selection;
use crate::create_usage_error;

/// The flags that select an interval of keys.
#[derive(Clone, Debug, clap::Args)]
pub struct ScanBounds {
    /// Inclusive lower bound
    #[arg(long, value_name = "KEY", conflicts_with_all = ["last", "since"])]
    start: Option<String>,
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
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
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
    /// Returns true if the flags select by time.
    pub fn has_period(&self) -> bool {
        let PeriodFlags { last, since, until } = self.period;
        last.is_some() || since.is_some() || until.is_some()
    }

    /// Returns these keys in ascending order.
    pub fn create_selection(&self, keys_only: bool, now: Timestamp) -> anyhow::Result<Selection> {
        let period = self.period.create_period(now)?;
        let ScanBounds { mut start, mut end, mut prefix, .. } = self.clone();
        if let Some(station) = &self.station {
            prefix = Some(format!("{station}/"));
            if self.has_period() {
                let [period_start, period_end] = period.format_bounds(station);
                start.get_or_insert(period_start);
                end.get_or_insert(period_end);
            }
        } else if self.has_period() {
            if start.is_some() || end.is_some() {
                return Err(create_usage_error("--start or --end with a time requires --station"));
            }
            let Period { since, until } = period;
            let query = ReadingsQuery { since, until, keys_only, ..Default::default() };
            return Ok(Selection::Readings(query));
        }
        Ok(Selection::Interval(ScanParameters {
            start,
            end,
            prefix,
            keys_only,
            ..Default::default()
        }))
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
        match ScanBounds::from_arg_matches(&matches).unwrap().create_selection(false, now) {
            Ok(Selection::Interval(parameters)) => Ok(parameters),
            Ok(Selection::Readings(query)) => panic!("expected one interval, got {query:?}"),
            Err(error) => Err(error.downcast::<clap::Error>().unwrap().kind()),
        }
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
