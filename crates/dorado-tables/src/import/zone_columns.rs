//! Compares `--time-zone` with the zones that a file states in its fields and above its header.

use dorado_readings::time::{HeaderZone, TimeOptions, ZoneLabel, find_named_zone, parse_time_zone};
use jiff::{Timestamp, tz::Offset};

use super::{headers::normalize_name, time_reader::is_zone, zone_prose::list_named_zones};

/// A normalized name with one of these has a zone as its value.
const ZONE_HEADER_PARTS: &str = "timezone utcoff gmtoff zoneoffset offsetutc fromutc zeitzone \
    fuseauhoraire zonahoraria husohorario fusohorário fusoorario tijdzone tidszon tidssone \
    aikavyöhyke strefaczasowa часовойпояс 时区 タイムゾーン";

/// How strongly the header of a field indicates a time zone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ZoneColumn {
    /// As for `utc_offset` and `tz_cd`.
    Explicit,
    /// As for `offset`, `zone` and `T_zone`, in which a plain number has another meaning.
    Ambiguous,
    /// Any other header. Only a cell that can be nothing but a zone counts.
    Other,
}

impl ZoneColumn {
    pub fn from_header(header: &str) -> ZoneColumn {
        let name = normalize_name(header);
        let first_word = header.split(|c: char| !c.is_alphanumeric()).next();
        if matches!(first_word, Some("tz" | "TZ"))
            || first_word.is_some_and(|word| word.eq_ignore_ascii_case("tzone"))
            || name.starts_with("tzoff")
            || ZONE_HEADER_PARTS.split(' ').any(|part| name.contains(part))
        {
            return ZoneColumn::Explicit;
        }
        match name.starts_with("tz") || ["offset", "timeoffset", "zone"].contains(&name.as_str()) {
            true => ZoneColumn::Ambiguous,
            false => ZoneColumn::Other,
        }
    }

    /// Returns true if the cell `text` is a zone that does not have `offset` at `time`. A number may
    /// count hours, minutes or seconds.
    pub fn contradicts_offset(self, text: &str, offset: Offset, time: Timestamp) -> bool {
        if self == ZoneColumn::Other {
            if text.len() < 5 || !text.bytes().any(|byte| matches!(byte, b':' | b'/' | b'T')) {
                return false;
            }
            if text.starts_with(|c: char| c.is_ascii_digit()) {
                return repeats_local_time(text, offset, time);
            }
            let is_offset = text.starts_with(['+', '-'])
                && text.len() == 6
                && [":00", ":30", ":45"].iter().any(|minutes| text.ends_with(minutes));
            if !is_offset
                && !text.starts_with("UTC")
                && !text.starts_with("GMT")
                && !text.contains('/')
            {
                return false;
            }
        }
        // `West` and `wet` are words, unlike the abbreviations `WEST` and `WET`.
        let is_word =
            text.contains(char::is_lowercase) && ZoneLabel::from_abbreviation(text).is_some();
        if self == ZoneColumn::Ambiguous && (is_word || !is_zone(text)) && !text.contains('/') {
            return false;
        }
        if let Some(ZoneLabel::Abbreviation(_, minutes)) = ZoneLabel::from_abbreviation(text) {
            return !minutes.contains(&(offset.seconds() / 60));
        }
        let matches_number = text.replace(',', ".").parse::<f64>().ok().map(|number| {
            [3600.0, 60.0, 1.0].iter().any(|unit| number * unit == f64::from(offset.seconds()))
        });
        let matches_zone = || parse_time_zone(text).ok().map(|zone| zone.to_offset(time) == offset);
        matches_number != Some(true) && matches_zone().or(matches_number) == Some(false)
    }
}

/// Returns true if `text` is the local time that `time` has at `offset`, but with another offset.
fn repeats_local_time(text: &str, offset: Offset, time: Timestamp) -> bool {
    let parser = TimeOptions { time_zone: Some(offset.to_time_zone()), ..TimeOptions::default() };
    TimeOptions::default().parse_time(text).is_ok_and(|other| other != time)
        && text
            .rfind(['+', '-', 'Z'])
            .is_some_and(|end| parser.parse_time(&text[..end]) == Ok(time))
}

/// A name such as `utc_offset_seconds` or a line of prose, and the zones of which one must apply.
pub struct ZoneStatement {
    pub name: String,
    pub values: Vec<String>,
}

/// Returns the zone that `header` names, if words follow that name. They may select other offsets.
pub fn find_qualified_zone(header: &str) -> Option<ZoneStatement> {
    let name = find_named_zone(header)
        .filter(|_| HeaderZone::from_header(header).is_none())?
        .iana_name()?
        .to_owned();
    let city = name.rsplit(['/', '_']).next()?.to_ascii_lowercase();
    let lowercase = header.to_ascii_lowercase();
    let rest = lowercase.rsplit_once(&city)?.1.split([')', ']', ';']).next()?;
    let mut words = rest.split(|c: char| !c.is_alphabetic());
    (words.any(|word| !["", "local", "time", "zone", "timezone"].contains(&word)))
        .then(|| ZoneStatement { name: header.into(), values: vec![name] })
}

/// Returns the zones in `preamble`. A value follows its name in one cell, beside it or below it.
pub fn list_zone_statements(preamble: &[Vec<String>]) -> Vec<ZoneStatement> {
    let is_value = |text: &&str| {
        text.parse::<f64>().is_ok()
            || parse_time_zone(text).is_ok()
            || ZoneLabel::from_abbreviation(text).is_some()
    };
    let (mut statements, mut prose_statements) = (Vec::new(), Vec::new());
    // The index of the first row after those that have values of a name.
    let mut next_prose_index = 0;
    for (row_index, row) in preamble.iter().enumerate() {
        let next_rows = preamble[row_index + 1..].iter().take_while(|next| next.len() == row.len());
        for (index, cell) in row.iter().enumerate() {
            let (name, rest) = cell.split_once([':', '=']).unwrap_or((cell, ""));
            let create_statement =
                |value: &str| ZoneStatement { name: name.into(), values: vec![value.into()] };
            // In aligned text, each word of a name is a cell.
            let first_word = row[..index].last().filter(|_| cell.ends_with([':', '=']));
            let whole_name = first_word.map(|word| format!("{word} {name}"));
            let is_explicit = |name: &str| {
                ZoneColumn::from_header(name.trim_start_matches(['#', ' '])) == ZoneColumn::Explicit
            };
            if !is_explicit(name) && !whole_name.is_some_and(|name| is_explicit(&name)) {
                continue;
            }
            let neighbors = [rest].into_iter().chain(row.get(index + 1).map(String::as_str));
            match neighbors.map(str::trim).find(is_value) {
                Some(value) => {
                    statements.push(create_statement(value));
                    next_prose_index = next_prose_index.max(row_index + 1);
                }
                // A list of sites has a row for each. Rows of two cells are names with values.
                None => {
                    let cells = next_rows.clone().map(|next| next[index].trim());
                    let values = (row_index + 1..).zip(cells).filter(|(_, cell)| is_value(cell));
                    let max_count = if row.len() > 2 { usize::MAX } else { 1 };
                    for (value_row_index, value) in values.take(max_count) {
                        statements.push(create_statement(value));
                        next_prose_index = next_prose_index.max(value_row_index + 1);
                    }
                }
            }
        }
        let values = list_named_zones(row);
        if row_index >= next_prose_index && !values.is_empty() {
            prose_statements.push(ZoneStatement { name: row.join(" "), values });
        }
    }
    statements.append(&mut prose_statements);
    // Beside an offset, a `Local Time Zone` or a zone's name describes the site and not the times.
    let describes_site = |statement: &ZoneStatement| {
        statement.values.iter().all(|value| value.contains('/'))
            || normalize_name(&statement.name).contains("local")
    };
    if !statements.iter().all(describes_site) {
        statements.retain(|statement| !describes_site(statement));
    }
    statements
}
