//! The flags that select an interval of keys.

use std::time::Duration;

use dorado_client::{ScanParameters, Timestamp, format_reading_key};
use dorado_readings::{check_station, time::TimeOptions};

use crate::create_usage_error;

/// How far `--last` reaches past the current time, as a station's clock may be ahead of this one.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// The flags that select an interval of keys.
#[derive(Clone, Debug, clap::Args)]
pub struct ScanBounds {
    /// Inclusive lower bound
    #[arg(long, value_name = "KEY")]
    start: Option<String>,
    /// Exclusive lower bound. It takes a `next_key` from which a shell has removed the final NUL
    #[arg(long, value_name = "KEY", conflicts_with = "start")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    after: Option<String>,
    /// Exclusive upper bound
    #[arg(long, value_name = "KEY")]
    end: Option<String>,
    /// Only keys with this prefix
    #[arg(long)]
    prefix: Option<String>,
    /// Only the readings of this station
    #[arg(long, conflicts_with = "prefix", value_parser = parse_station)]
    station: Option<String>,
    /// Only readings from this long ago until now, such as 30d or 12h
    #[arg(long, value_name = "DURATION")]
    #[arg(conflicts_with_all = ["start", "prefix"], value_parser = humantime::parse_duration)]
    last: Option<Duration>,
    /// Only readings at this time and later, such as 2027-01-07 or
    /// 2027-01-07T15:00+01:00. Without an offset it is UTC
    #[arg(long, value_name = "TIME")]
    #[arg(conflicts_with_all = ["start", "prefix", "last"], value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Only readings before this time
    #[arg(long, visible_alias = "before", value_name = "TIME")]
    #[arg(conflicts_with_all = ["end", "prefix"], value_parser = parse_time)]
    until: Option<Timestamp>,
}

impl ScanBounds {
    /// Returns true if the flags select by time.
    pub fn has_period(&self) -> bool {
        self.last.is_some() || self.since.is_some() || self.until.is_some()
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
        if let Some((since, until)) = self.find_start_time(now).zip(self.until)
            && since > until
        {
            let message = format!("the period starts at {since}, which is after --until {until}");
            return Err(create_usage_error(message));
        }
        let mut parameters = match &self.station {
            Some(station) => self.create_station_parameters(station, now),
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

    fn find_start_time(&self, now: Timestamp) -> Option<Timestamp> {
        self.since.or(self.last.map(|duration| now.checked_sub(duration).unwrap_or(Timestamp::MIN)))
    }

    fn find_end_time(&self, now: Timestamp) -> Option<Timestamp> {
        self.until.or(self.last.map(|_| now + MAX_CLOCK_SKEW))
    }

    /// Returns the parameters of a forward scan of the period of `station`.
    pub fn create_station_parameters(&self, station: &str, now: Timestamp) -> ScanParameters {
        let (mut start, mut end) = (self.start.clone(), self.end.clone());
        if self.has_period() {
            // A time starts with a digit, so these bounds exclude keys such as `8812/notes`.
            let format_bound = |time: Option<Timestamp>, default| {
                time.map_or(format!("{station}/{default}"), |time| {
                    format_reading_key(station, time)
                })
            };
            start.get_or_insert_with(|| format_bound(self.find_start_time(now), '0'));
            end.get_or_insert_with(|| format_bound(self.find_end_time(now), ':'));
        }
        ScanParameters { start, end, ..ScanParameters::from_station(station, None) }
    }
}

/// Parses the value of `--station`.
pub fn parse_station(station: &str) -> anyhow::Result<String> {
    Ok(check_station(station).map(|()| station.to_owned())?)
}

/// Keys have whole milliseconds, so a bound between two is rounded up.
fn parse_time(text: &str) -> Result<Timestamp, String> {
    let rounding = jiff::TimestampRound::new().smallest(jiff::Unit::Millisecond);
    (TimeOptions::from_utc().parse_time(text))
        .map(|time| time.round(rounding.mode(jiff::RoundMode::Ceil)).unwrap_or(time))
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
