//! Reads the time of each row, with what the flags and the other rows say about it.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, anyhow, bail, ensure};
use dorado_readings::time::{
    DateOrder, HeaderZone, TimeError, TimeFormat, TimeOptions, ZoneLabel, find_named_zone,
};
use jiff::{Timestamp, tz::TimeZone};

use super::{
    ImportOptions, RepeatedHour,
    absolute_times::AbsoluteTimes,
    convert::RowResult,
    file_order::StationHistory,
    headers::format_flag_names,
    hours::FractionalHour,
    layout::{Layout, is_meridiem, strip_midnight},
    profile::DATE_ORDERS,
    quote_text,
    schema::ImportSchema,
    source::Cell,
    time_forms::TimeForms,
    zone_columns::{ZoneColumn, ZoneStatement},
    zone_prose::STANDARD_TIME,
};

/// Names of the time zone database that have daylight saving time, and are also the abbreviations of
/// a standard time, in which many loggers stay all year.
const AMBIGUOUS_ZONE_NAMES: [&str; 4] = ["CET", "EET", "MET", "WET"];

/// Each station's valid rows in the files of one import. Only for
/// [`RepeatedHour::FileOrder`].
pub type PreviousTimes = HashMap<String, StationHistory>;

pub struct TimeReader<'a> {
    schema: &'a ImportSchema,
    options: &'a ImportOptions,
    parser: TimeOptions,
    /// The ambiguities after which a placeholder was used, to find further ones.
    pub ambiguities: Vec<anyhow::Error>,
    header_zone: Option<HeaderZone>,
    has_valid_time: bool,
    previous_times: &'a mut PreviousTimes,
    /// By station, a first or duplicate time that occurs twice, until a later row has stepped back.
    undecided_times: BTreeMap<String, String>,
    forms: TimeForms,
    absolute_times: AbsoluteTimes,
    /// While every time is a midnight, the result of checking them as dates. Afterwards `None`.
    midnight_check: Option<anyhow::Result<()>>,
}

impl<'a> TimeReader<'a> {
    pub fn new(
        schema: &'a ImportSchema,
        options: &'a ImportOptions,
        previous_times: &'a mut PreviousTimes,
    ) -> Self {
        let mut parser = TimeOptions { date_order: schema.date_order, ..options.time.clone() };
        if let Some(pattern) = schema.month_pattern {
            parser.format = TimeFormat::Pattern(pattern.into());
        }
        TimeReader {
            schema,
            options,
            parser,
            ambiguities: Vec::new(),
            header_zone: None,
            has_valid_time: false,
            previous_times,
            undecided_times: BTreeMap::new(),
            forms: TimeForms::default(),
            absolute_times: AbsoluteTimes::default(),
            midnight_check: Some(Ok(())),
        }
    }

    /// Applies what the header says about the zone. Its offset, or its zone's name, takes precedence over
    /// `--time-zone`.
    pub fn set_header_zone(&mut self, layout: &Layout) {
        let header_zone = layout.header_zone;
        let zone_name = self.options.time.time_zone.as_ref().and_then(TimeZone::iana_name);
        self.parser.zone_label = match header_zone {
            Some(HeaderZone::Offset(offset)) => {
                self.parser.time_zone = Some(TimeZone::fixed(offset));
                None
            }
            Some(HeaderZone::Label(label)) => Some(label),
            None if let Some(zone) = find_named_zone(&layout.time_headers.join("; "))
                && !(self.schema.has_qualified_zone && self.options.time.time_zone.is_some()) =>
            {
                self.parser.time_zone = Some(zone);
                None
            }
            None => (zone_name.filter(|name| AMBIGUOUS_ZONE_NAMES.contains(name)))
                .and_then(ZoneLabel::from_abbreviation),
        };
        self.header_zone = header_zone;
    }

    /// Fails if the whole file has shown that times were read with a doubtful meaning.
    pub fn check_file(&self, layout: &Layout) -> anyhow::Result<()> {
        if let Some((field, difference_s)) = self.absolute_times.find_contradiction(&layout.fields)
        {
            let names = Vec::from_iter(layout.time_headers.iter().map(String::as_str));
            bail!(
                "column {} differs by {} minutes from the time that --time-zone gives its row: set \
                 --time-column {} to use that column, or --time-column {} if it is another time",
                quote_text(&field.header),
                difference_s.abs() / 60,
                format_flag_names(&[&field.header]),
                format_flag_names(&names)
            );
        }
        if let Some(text) = self.undecided_times.values().next() {
            bail!(
                "time {} occurs twice, and the order of the rows does not show which is meant: set \
                 --repeated-hour to earlier or later, or import the preceding file with this one; if \
                 two equal rows are separate readings, split the file between them",
                quote_text(text)
            );
        }
        if let Some(Err(error)) = &self.midnight_check {
            bail!("{error}");
        }
        if let Some(message) = &self.schema.day_ambiguity {
            bail!("{message}");
        }
        self.forms.check_unix_times()?;
        self.forms.check_intervals()
    }

    pub fn read_time(
        &mut self,
        layout: &Layout,
        cells: &[Cell],
        station: &str,
    ) -> RowResult<Timestamp> {
        if self.parser.format != TimeFormat::Automatic {
            let text = layout.join_time(cells, None);
            if self.options.time_columns.is_empty() {
                check_unused_time_of_day(&text, layout, cells, false)?;
            }
            return self.parse_time(&text, station, layout, cells);
        }
        if let Some(header) = &layout.duration_header {
            let text = layout.get_time_of_day(cells);
            ensure!(
                text.is_empty() || text.contains(':'),
                "{} in column {} is a duration, not a time of day: write it as HH:MM:SS",
                quote_text(text),
                quote_text(header)
            );
        }
        let time_of_day = match self.convert_hour(layout.get_time_of_day(cells))? {
            Ok(time_of_day) => time_of_day,
            Err(reason) => return Ok(Err(reason)),
        };
        let text = layout.join_time(cells, time_of_day.as_deref());
        check_fractions(&text, time_of_day.as_deref())?;
        if self.options.time_columns.is_empty() {
            check_unused_time_of_day(&text, layout, cells, self.schema.may_have_meridiem)?;
            if !text.is_empty() {
                let state = self
                    .midnight_check
                    .take()
                    .filter(|_| layout.time_headers.len() == 1)
                    .zip(strip_midnight(&text));
                self.midnight_check = state.map(|(result, date)| {
                    result.and_then(|()| check_unused_time_of_day(date, layout, cells, false))
                });
            }
        }
        // `Jul 25` and `1800` would be a date of that year.
        if !text.contains(':')
            && !text.is_empty()
            && let Some(date) = layout.find_date(cells).filter(|date| !is_time(date))
        {
            return Ok(Err(format!("{} is not a valid date", quote_text(date))));
        }
        if layout.lacks_month_header(cells) && !text.is_empty() {
            let message = format!(
                "column {} of time {} may not be the month: set --time-format to a pattern that starts \
                 with %Y-%m-%d, or with %Y-%j for a day of the year",
                quote_text(&layout.time_headers[1]),
                quote_text(text.trim())
            );
            return if self.has_valid_time { Ok(Err(message)) } else { Err(anyhow!(message)) };
        }
        self.forms.add_time(&text)?;
        self.parse_time(&text, station, layout, cells)
    }

    /// Returns the time of day if `text` is an hour with a fraction, and `None` for other text.
    fn convert_hour(&mut self, text: &str) -> RowResult<Option<String>> {
        let Some(hour) = FractionalHour::parse(text) else {
            return check_time_of_day(text).map(|()| Ok(None));
        };
        if let Some(whole_hour) = hour.get_whole_hour() {
            return Ok(Ok(Some(whole_hour.to_string())));
        }
        let meaning = self.schema.hour_fraction.with_context(|| {
            format!(
                "time of day {} may be decimal hours or HH.MM: set --hour-fraction to \
                 decimal (15.25 is 15:15) or minutes (15.25 is 15:25)",
                quote_text(text)
            )
        })?;
        let time_of_day = hour.format_time(meaning).map(Some);
        Ok(time_of_day.ok_or_else(|| format!("time of day {} is not HH.MM", quote_text(text))))
    }

    fn parse_time(
        &mut self,
        text: &str,
        station: &str,
        layout: &Layout,
        cells: &[Cell],
    ) -> RowResult<Timestamp> {
        let list_fields =
            || layout.fields.iter().map(|field| cells[field.index].get_text().to_owned()).collect();
        let result = match self.parser.parse_time(text) {
            Err(TimeError::UnknownDateOrder) => self.parse_in_every_order(text),
            result => result,
        };
        let describe = |error: &TimeError| format!("time {} {error}", quote_text(text));
        let time = match &result {
            Ok(time) => *time,
            Err(_) if text.is_empty() => return Ok(Err("row has no time".into())),
            Err(error @ TimeError::UnknownDateOrder) => {
                self.ambiguities
                    .push(anyhow!("{}: set --date-order to dmy, mdy or ymd", describe(error)));
                self.parser.date_order = Some(DateOrder::Dmy);
                return self.parse_time(text, station, layout, cells);
            }
            Err(error @ TimeError::UnknownTimeZone) => {
                let example = match self.header_zone {
                    Some(HeaderZone::Label(ZoneLabel::Offset(_))) => {
                        "the offset in its header, if every time has that offset".into()
                    }
                    Some(HeaderZone::Label(label)) => {
                        format!("the offset of the {} that its header names", label.get_name())
                    }
                    _ => "the zone of the station's clock, as a name or an offset".into(),
                };
                self.ambiguities.push(anyhow!("{}: set --time-zone to {example}", describe(error)));
                Timestamp::UNIX_EPOCH
            }
            Err(error @ TimeError::UnknownUnit) => {
                let message = format!(
                    "{}: set --time-format to unix, unix-ms, spreadsheet or a pattern such as %Y%m%d%H",
                    describe(error)
                );
                return if self.has_valid_time { Ok(Err(message)) } else { Err(anyhow!(message)) };
            }
            Err(error @ TimeError::Repeated { earlier, later }) => {
                match self.options.repeated_hour {
                    None => bail!(
                        "{}: set --repeated-hour to earlier, later or file-order",
                        describe(error)
                    ),
                    Some(RepeatedHour::FileOrder) => {
                        if !self.previous_times.contains_key(station) {
                            self.undecided_times.insert(station.to_owned(), text.to_owned());
                        }
                        let history = self.previous_times.entry(station.to_owned()).or_default();
                        let time = (history.select_time(*earlier, *later, list_fields()))
                            .map_err(|reason| anyhow!("{}, and {reason}", describe(error)))?;
                        if time == *later {
                            self.undecided_times.remove(station);
                        } else if history.is_last_time(time) {
                            // Only a later transition proves that this row is a duplicate.
                            self.undecided_times.insert(station.to_owned(), text.to_owned());
                        }
                        time
                    }
                    Some(RepeatedHour::Later) => *later,
                    Some(RepeatedHour::Earlier) => *earlier,
                }
            }
            Err(TimeError::ZoneMismatch { label, offset }) => {
                let source = match self.header_zone {
                    _ if self.parser.zone_label != Some(*label) => "it",
                    Some(_) => "its header",
                    None => "--time-zone",
                };
                let name = label.get_name();
                let advice = match offset.map(|offset| offset.seconds() / 60) {
                    Some(minutes) => format!(
                        "if every time is in {name}, set --time-zone {}{:02}:{:02}",
                        if minutes < 0 { '-' } else { '+' },
                        minutes.abs() / 60,
                        minutes.abs() % 60
                    ),
                    None => format!("set --time-zone to the offset or the city of this {name}"),
                };
                let alternative = if name == "UTC" || matches!(label, ZoneLabel::Offset(_)) {
                    ", or rename the column"
                } else {
                    ""
                };
                bail!(
                    "time {}: {source} says {name}, but the zone has another offset at that time: \
                     {advice}{alternative}",
                    quote_text(text)
                )
            }
            Err(error @ TimeError::Skipped) => return Ok(Err(describe(error))),
            Err(error @ TimeError::Invalid) => {
                let hint = "; --time-column, --date-order or --time-format may apply";
                return Ok(Err(describe(error) + if self.has_valid_time { "" } else { hint }));
            }
        };
        self.check_zone_columns(text, time, layout, cells)?;
        self.has_valid_time = true;
        if self.options.repeated_hour == Some(RepeatedHour::FileOrder) {
            self.previous_times
                .entry(station.to_owned())
                .or_default()
                .add_time(time, list_fields());
        }
        Ok(Ok(time))
    }

    /// Returns the result that all valid date orders have, as for `08.08.2027`.
    fn parse_in_every_order(&self, text: &str) -> Result<Timestamp, TimeError> {
        let parse = |order, time_zone| {
            TimeOptions { date_order: Some(order), time_zone, ..self.parser.clone() }
                .parse_time(text)
        };
        let times = (DATE_ORDERS.into_iter())
            .filter_map(|order| Some((order, parse(order, Some(TimeZone::UTC)).ok()?)));
        // If only one order is valid, other rows have contradicted it.
        match Vec::from_iter(times)[..] {
            [(order, time), ref others @ ..]
                if !others.is_empty() && others.iter().all(|(_, other)| *other == time) =>
            {
                parse(order, self.parser.time_zone.clone())
            }
            _ => Err(TimeError::UnknownDateOrder),
        }
    }

    /// Fails if `--time-zone` has turned `text` into `time`, and the file states another zone.
    fn check_zone_columns(
        &mut self,
        text: &str,
        time: Timestamp,
        layout: &Layout,
        cells: &[Cell],
    ) -> anyhow::Result<()> {
        let has_header_offset = matches!(self.header_zone, Some(HeaderZone::Offset(_)));
        let Some(zone) = self.parser.time_zone.as_ref().filter(|_| !has_header_offset) else {
            return Ok(());
        };
        let has_time_flag = !self.options.time_columns.is_empty();
        let offset = zone.to_offset(time);
        let uses_zone = || {
            (TimeOptions { time_zone: None, ..self.parser.clone() }).parse_time(text)
                == Err(TimeError::UnknownTimeZone)
        };
        let is_overridden = || has_time_flag && zone.to_fixed_offset().is_ok();
        let is_contradicted = |value: &String| {
            if value != STANDARD_TIME {
                return ZoneColumn::Explicit.contradicts_offset(value, offset, time);
            }
            let zone_label = Some(ZoneLabel::StandardTime);
            let result = TimeOptions { zone_label, ..self.parser.clone() }.parse_time(text);
            matches!(result, Err(TimeError::ZoneMismatch { .. }))
        };
        for ZoneStatement { name, values } in &self.schema.zone_statements {
            ensure!(
                !values.iter().all(is_contradicted) || is_overridden() || !uses_zone(),
                "time {}: {} in the time's name, in a comment or above the header is {}, but --time-zone has another offset: set \
                 --time-zone to that zone; if it does not apply, set an offset and --time-column",
                quote_text(text),
                quote_text(name),
                quote_text(&values.join(" or "))
            );
        }
        for field in layout.fields.iter().filter(|_| !has_time_flag) {
            let zone_text = cells[field.index].get_text();
            if field.zone_column.contradicts_offset(zone_text, offset, time) && uses_zone() {
                let mut names: Vec<&str> = layout.time_headers.iter().map(String::as_str).collect();
                let time_names = format_flag_names(&names);
                names.push(&field.header);
                let advice = match is_zone(zone_text) && zone_text.starts_with(['+', '-']) {
                    true => format!("--time-column {}", format_flag_names(&names)),
                    false => "--time-zone to that zone".into(),
                };
                bail!(
                    "time {}: column {} has the zone {}, but --time-zone has another offset: set \
                     {advice}, or --time-column {time_names} if the column does not apply to the time",
                    quote_text(text),
                    quote_text(&field.header),
                    quote_text(zone_text)
                );
            }
        }
        if !has_time_flag {
            self.absolute_times.add_row(&layout.fields, cells, time, uses_zone);
        }
        Ok(())
    }
}

/// Fails if the parser would take a fraction in `time` for the next part: `2026-1-2.5` is not 05:00. `hour` is the
/// result of [`TimeReader::convert_hour`], whose minutes must not precede a column of minutes.
fn check_fractions(time: &str, hour: Option<&str>) -> anyhow::Result<()> {
    let has_fraction = |part: &str| {
        part.split_once(['.', ',']).is_some_and(|(integer, fraction)| {
            integer.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit())
                && fraction.bytes().any(|digit| digit != b'0')
        })
    };
    let first_word = time.split(' ').next().unwrap_or_default();
    let has_spaces = first_word.len() <= 4 && first_word.bytes().all(|byte| byte.is_ascii_digit());
    let date_parts = match has_spaces {
        true => Vec::from_iter(time.split_whitespace().take(3)),
        false => Vec::from_iter(first_word.split(['-', '/'])),
    };
    let mut date_parts = date_parts.into_iter();
    ensure!(
        !(date_parts.clone().any(has_fraction)
            && date_parts.clone().count() == 3
            && date_parts.next().is_some_and(|part| part.starts_with(char::is_numeric))),
        "the date of time {} has a fraction: write whole days and a time of day, or set --time-format",
        quote_text(time)
    );
    ensure!(
        !hour.is_some_and(|hour| hour.contains(':') && time.contains(&format!("{hour}:"))),
        "the hour of time {} has a fraction, and a minute follows: set --time-column without the minute",
        quote_text(time)
    );
    Ok(())
}

/// Fails for `130` and `1530.5`. In their columns, `15` is not 15:00.
fn check_time_of_day(text: &str) -> anyhow::Result<()> {
    let (integer, fraction) = text.split_once(['.', ',']).unwrap_or((text, "0"));
    let is_number = integer.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    ensure!(
        !is_number || integer.len() != 3 && (fraction == "0" || fraction.len() == 2),
        "time of day {} is a number whose unit is ambiguous: write the column as HH:MM, or set \
         --time-format",
        quote_text(text)
    );
    Ok(())
}

/// Fails if a field has what may be the rest of `time`: the time of day of a date, the minute of an
/// hour, or AM or PM.
fn check_unused_time_of_day(
    time: &str,
    layout: &Layout,
    cells: &[Cell],
    may_have_meridiem: bool,
) -> anyhow::Result<()> {
    let is_meridiem = |text| may_have_meridiem && is_meridiem(text);
    let has_minutes = time.contains(':');
    for field in &layout.fields {
        let text = cells[field.index].get_text();
        let is_time_of_day =
            || !has_minutes && (text.contains(':') || field.is_time_of_day && !text.is_empty());
        let (problem, part, joined) = if is_meridiem(text) {
            ("has no AM or PM", "the half of the day", format!("{time} {text}"))
        } else if is_time_of_day() {
            // `7h30` is French.
            let time_of_day = text.trim_end_matches('h').replace('h', ":");
            ("is only a date", "the time of day", format!("{time} {time_of_day}"))
        } else if !has_minutes && field.is_minute && layout.time_headers.len() > 1 {
            ("has no minute", "the minute", format!("{time}:{text}"))
        } else {
            continue;
        };
        ensure!(
            !is_time(&joined),
            "time {} {problem}, and column {} has {part} {}: set --time-column {}; \
             if that is a field, such as the time of sunrise, leave it out of the flag",
            quote_text(time),
            quote_text(&field.header),
            quote_text(text),
            format_flag_names(
                &layout
                    .time_headers
                    .iter()
                    .chain([&field.header])
                    .map(String::as_str)
                    .collect::<Vec<_>>()
            )
        );
    }
    Ok(())
}

/// Returns true for `UTC`, `CEST`, `+0200` and `-03`, but not for a plain number such as `-3`.
pub fn is_zone(text: &str) -> bool {
    let is_padded =
        |digits: &str| digits.len() >= 4 || digits.len() == 2 && digits.starts_with('0');
    (text.starts_with(char::is_alphabetic) || text.strip_prefix(['+', '-']).is_some_and(is_padded))
        && is_time(&format!("2000-01-01 00:00 {text}"))
}

/// Returns true if `text` is a date or a time, in some date order and time zone.
pub fn is_time(text: &str) -> bool {
    let result = TimeOptions::from_utc().parse_time(text);
    !matches!(result, Err(TimeError::Invalid | TimeError::UnknownUnit))
}
