//! A generated table imports exactly in every spelling, or is refused with the flags that it needs.

use dorado_readings::time::{DateOrder, parse_time_zone};
use dorado_tables::import::{DecimalMark, ImportOptions};
use jiff::{SignedDuration, Timestamp, ZonedDateTime, tz};
use proptest::{collection::vec, option, prelude::*, sample::select, test_runner::RngSeed};

use crate::fixture::import_bytes;

/// The name, the unit, the lowest value and the width of the range of each field, sorted by name.
/// No range contains a sentinel.
const FIELDS: [(&str, &str, i64, i64); 4] = [
    ("humidity", "%", 10, 80),
    ("pressure", "hPa", 1001, 40),
    ("rain", "mm", 0, 9),
    ("temp", "°C", -30, 70),
];
const DATE_PATTERNS: [(&str, DateOrder); 10] = [
    ("%Y-%m-%d", DateOrder::Ymd),
    ("%Y/%m/%d", DateOrder::Ymd),
    ("%Y-%-m-%-d", DateOrder::Ymd),
    ("%d.%m.%Y", DateOrder::Dmy),
    ("%-d/%-m/%Y", DateOrder::Dmy),
    ("%d-%m-%Y", DateOrder::Dmy),
    ("%m/%d/%Y", DateOrder::Mdy),
    ("%-m/%-d/%Y", DateOrder::Mdy),
    ("%d-%b-%Y", DateOrder::Dmy),
    ("%B %-d, %Y", DateOrder::Mdy),
];
const CLOCK_PATTERNS: [&str; 5] = ["%H:%M", "%H:%M:%S", "%-H:%M", "%-I:%M %p", "%I:%M:%S %p"];
/// The last one is aligned with spaces.
const SEPARATORS: [&str; 6] = [",", ", ", ";", "\t", "|", "  "];

#[derive(Clone, Copy, Debug, PartialEq)]
enum TimeLayout {
    OneColumn,
    DateAndTime,
    Parts,
    Rfc3339,
    UnixSeconds,
    UnixMilliseconds,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum UnitLayout {
    Brackets,
    Parentheses,
    Row,
    Cells,
}

#[derive(Clone, Debug)]
struct Table {
    times: Vec<ZonedDateTime>,
    /// By row and field, in thousandths.
    values: Vec<Vec<Option<i64>>>,
    decimal_count: usize,
}

#[derive(Clone, Debug)]
struct Spelling {
    time_layout: TimeLayout,
    date_pattern: (&'static str, DateOrder),
    clock_pattern: &'static str,
    has_header_offset: bool,
    has_upper_case_time_names: bool,
    is_time_last: bool,
    unit_layout: UnitLayout,
    separator: &'static str,
    decimal_mark: DecimalMark,
    missing_text: &'static str,
    quotes_every_cell: bool,
    preamble: &'static str,
    row_terminator: &'static str,
}

prop_compose! {
    fn generate_table()(
        first_minute in 29_000_000..31_000_000_i64,
        interval_minutes in select(&[1, 10, 60, 1440, 7200][..]),
        offset_hours in -8..=9_i8,
        decimal_count in 0..=3_usize,
        rows in vec(vec(option::weighted(0.85, 0..1000_i64), FIELDS.len()), 2..12),
    ) -> Table {
        let first_time = Timestamp::from_second(60 * first_minute).unwrap();
        let create_time = |index| {
            let time = first_time + SignedDuration::from_mins(index * interval_minutes);
            time.to_zoned_datetime(tz::offset(offset_hours).to_time_zone())
        };
        let step = 10_i64.pow(3 - decimal_count as u32);
        let scale_row = |row: &Vec<Option<i64>>| {
            let pairs = row.iter().zip(FIELDS);
            pairs.map(|(share, (.., low, width))| Some(1000 * low + (*share)? * width / step * step)).collect()
        };
        let times = (0..rows.len() as i64).map(create_time).collect();
        Table { times, values: rows.iter().map(scale_row).collect(), decimal_count }
    }
}

prop_compose! {
    fn generate_spelling()(
        time_layout in {
            use TimeLayout::*;
            select(&[OneColumn, OneColumn, DateAndTime, DateAndTime, Parts, Rfc3339, UnixSeconds, UnixMilliseconds][..])
        },
        date_pattern in select(&DATE_PATTERNS[..]),
        clock_pattern in select(&CLOCK_PATTERNS[..]),
        [has_header_offset, has_upper_case_time_names, is_time_last, quotes_every_cell] in any::<[bool; 4]>(),
        unit_layout in select(&[UnitLayout::Brackets, UnitLayout::Parentheses, UnitLayout::Row, UnitLayout::Cells][..]),
        separator in select(&SEPARATORS[..]),
        decimal_mark in select(&[DecimalMark::Point, DecimalMark::Comma][..]),
        missing_text in select(&["", "NA", "NaN", "--", "null", "-9999"][..]),
        preamble in select(&["", "\u{feff}", "Roof station\n\n", "# exported by the logger\n"][..]),
        row_terminator in select(&["\n", "\r\n", "\n\n"][..]),
    ) -> Spelling {
        // Blank aligned cells have tests of their own, as they may reject a row.
        let missing_text = if separator == "  " && missing_text.is_empty() { "NA" } else { missing_text };
        // Quotes after a space do not keep a comma from separating cells, which rejects the row.
        let has_commas = decimal_mark == DecimalMark::Comma || date_pattern.0.contains(',');
        let separator = if separator == ", " && has_commas { "," } else { separator };
        Spelling {
            time_layout, date_pattern, clock_pattern, has_header_offset, has_upper_case_time_names,
            is_time_last, unit_layout, separator, decimal_mark, missing_text, quotes_every_cell,
            preamble, row_terminator,
        }
    }
}

impl Spelling {
    /// Returns the header and the pattern of each time column.
    fn list_time_columns(&self) -> Vec<(&str, String)> {
        let (date, clock) = (self.date_pattern.0, self.clock_pattern);
        let columns = match self.time_layout {
            TimeLayout::OneColumn => return vec![("Timestamp", format!("{date} {clock}"))],
            TimeLayout::DateAndTime => vec![("Date", date), ("Time", clock)],
            TimeLayout::Parts => {
                let names = ["year", "month", "day", "hour", "minute"];
                names.into_iter().zip(["%Y", "%-m", "%-d", "%-H", "%-M"]).collect()
            }
            TimeLayout::Rfc3339 => vec![("time", "%Y-%m-%dT%H:%M:%S%:z")],
            TimeLayout::UnixSeconds => vec![("dateTime", "%s")],
            TimeLayout::UnixMilliseconds => vec![("dateutc", "%s000")],
        };
        columns.into_iter().map(|(name, pattern)| (name, pattern.into())).collect()
    }

    fn has_written_date(&self) -> bool {
        matches!(self.time_layout, TimeLayout::OneColumn | TimeLayout::DateAndTime)
    }

    fn format_value(&self, thousandths: Option<i64>, unit: &str, decimal_count: usize) -> String {
        let Some(thousandths) = thousandths else { return self.missing_text.into() };
        let mark = if self.decimal_mark == DecimalMark::Comma { "," } else { "." };
        let number = format!("{:.decimal_count$}", thousandths as f64 / 1000.0).replace('.', mark);
        if self.unit_layout == UnitLayout::Cells { format!("{number} {unit}") } else { number }
    }

    fn list_rows(&self, table: &Table) -> Vec<Vec<String>> {
        let time_columns = self.list_time_columns();
        let mut time_names = Vec::from_iter(time_columns.iter().map(|(name, _)| {
            if self.has_upper_case_time_names { name.to_uppercase() } else { name.to_string() }
        }));
        if self.has_header_offset && self.has_written_date() {
            *time_names.last_mut().unwrap() += &table.times[0].strftime(" (UTC%:z)").to_string();
        }
        let field_names = FIELDS.map(|(name, unit, ..)| match self.unit_layout {
            UnitLayout::Brackets => format!("{name} [{unit}]"),
            UnitLayout::Parentheses => format!("{name} ({unit})"),
            UnitLayout::Row | UnitLayout::Cells => name.into(),
        });
        let mut rows = vec![[time_names, field_names.into()]];
        if self.unit_layout == UnitLayout::Row {
            let units = FIELDS.map(|(_, unit, ..)| unit.to_owned());
            rows.push([vec![String::new(); time_columns.len()], units.into()]);
        }
        for (time, values) in table.times.iter().zip(&table.values) {
            let times = time_columns.iter().map(|(_, pattern)| time.strftime(pattern).to_string());
            let cells = (values.iter().zip(FIELDS))
                .map(|(value, (_, unit, ..))| self.format_value(*value, unit, table.decimal_count));
            rows.push([times.collect(), cells.collect()]);
        }
        let join_parts = |mut parts: [Vec<String>; 2]| {
            parts.rotate_left(self.is_time_last.into());
            parts.concat()
        };
        rows.into_iter().map(join_parts).collect()
    }

    fn format_table(&self, table: &Table) -> String {
        let rows = self.list_rows(table);
        let format_cell = |(index, cell): (usize, &String)| match self.separator {
            "  " => {
                let width = rows.iter().map(|row| row[index].chars().count()).max().unwrap();
                format!("{cell:>width$}")
            }
            _ if self.quotes_every_cell || cell.contains(&self.separator[..1]) => {
                format!("\"{cell}\"")
            }
            _ => cell.clone(),
        };
        let format_row = |row: &Vec<String>| {
            let cells = Vec::from_iter(row.iter().enumerate().map(format_cell));
            cells.join(self.separator) + self.row_terminator
        };
        self.preamble.to_owned() + &String::from_iter(rows.iter().map(format_row))
    }

    /// Returns the flags without which the text of `table` has a second meaning.
    fn list_required_flags(&self, table: &Table) -> Vec<&'static str> {
        let lacks_zone = self.time_layout == TimeLayout::Parts
            || self.has_written_date() && !self.has_header_offset;
        let lacks_order = self.has_written_date()
            && self.date_pattern.1 != DateOrder::Ymd
            && !self.date_pattern.0.contains(['b', 'B'])
            && table.times.iter().all(|time| time.day() <= 12)
            && table.times.iter().any(|time| time.day() != time.month());
        let flags = [("--time-zone", lacks_zone), ("--date-order", lacks_order)];
        flags.into_iter().filter_map(|(flag, is_required)| is_required.then_some(flag)).collect()
    }
}

impl Table {
    fn list_readings(&self) -> Vec<String> {
        let format_reading = |(time, values): (&ZonedDateTime, &Vec<Option<i64>>)| {
            let fields = values.iter().zip(FIELDS).filter_map(|(value, (name, unit, ..))| {
                Some(format!(r#","{name}[{unit}]":{}"#, (*value)? as f64 / 1000.0))
            });
            format!(r#"8812/{:.3} {{"$v":1{}}}"#, time.timestamp(), String::from_iter(fields))
        };
        self.times.iter().zip(&self.values).map(format_reading).collect()
    }

    /// Returns true if every number may have thousands in place of its decimals, as `12.345` does.
    fn may_have_thousands(&self) -> bool {
        let mut values = self.values.iter().flatten().flatten();
        self.decimal_count == 3 && values.all(|value| (1000..1_000_000).contains(&value.abs()))
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::with_cases(1000)
    })]

    #[test]
    fn table_is_imported_exactly_or_refused_with_its_flags(
        table in generate_table(),
        spelling in generate_spelling(),
    ) {
        let (contents, expected) = (spelling.format_table(&table), table.list_readings());
        let required_flags = spelling.list_required_flags(&table);
        let mut options = ImportOptions { station: Some("8812".into()), ..Default::default() };
        if !required_flags.is_empty() {
            let result = import_bytes(&contents, &options);
            let names_flags = |error: &String| required_flags.iter().all(|flag| error.contains(flag));
            prop_assert!(result.as_ref().is_err_and(names_flags), "{contents}\n{result:?}");
        }
        if required_flags.contains(&"--time-zone") {
            let offset = table.times[0].strftime("%:z").to_string();
            options.time.time_zone = Some(parse_time_zone(&offset).unwrap());
        }
        options.time.date_order = required_flags.contains(&"--date-order").then_some(spelling.date_pattern.1);
        // A comma or a pipe as the separator makes a point the decimal mark, so the flag may be optional.
        if table.may_have_thousands()
            && import_bytes(&contents, &options).is_err_and(|error| error.contains("--decimal-mark"))
        {
            options.decimal_mark = Some(spelling.decimal_mark);
        }
        prop_assert_eq!(import_bytes(&contents, &options), Ok(expected), "{}", contents);
    }
}
