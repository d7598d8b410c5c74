//! The first pass over a file. It collects evidence, and decides nothing.

use std::{collections::HashSet, path::Path};

use dorado_readings::{
    Value, is_missing_spelling,
    time::{DateOrder, TimeError, TimeOptions},
};

use super::{
    DecimalMark, ImportOptions,
    cells::NumberMeanings,
    day_columns::DayColumns,
    hours::{FractionalHour, HourStatistics},
    layout::Layout,
    months::MonthTimes,
    notation::{ColumnProfile, Notation, may_have_quality_code},
    source::{Cell, MAX_PREAMBLE_ROW_COUNT, RowSink, read_rows},
    time_reader::is_time,
};

pub const DATE_ORDERS: [DateOrder; 3] = [DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd];

/// What the rows of a file show. Its size does not depend on their number.
#[derive(Default)]
pub struct FileProfile {
    pub separator: Option<u8>,
    /// The cells of the rows above the header.
    pub preamble: Vec<Vec<String>>,
    /// The cells of the first comments and notes below the header.
    pub comments: Vec<Vec<String>>,
    pub time_headers: Vec<String>,
    pub field_headers: Vec<String>,
    /// By index in [`DATE_ORDERS`], true if a date is invalid in that order and valid in another.
    pub excludes_date_order: [bool; 3],
    pub day_columns: DayColumns,
    pub months: MonthTimes,
    pub hours: HourStatistics,
    /// True if some time has an hour that no 12-hour clock shows.
    pub has_24_hour_time: bool,
    /// The mark of the first number that only one mark explains, in a column without its own mark.
    pub first_decimal_mark: Option<DecimalMark>,
    /// Each column index with each mark that one of its measurements requires.
    pub column_marks: HashSet<(usize, DecimalMark)>,
    /// By column index.
    pub columns: Vec<ColumnProfile>,
}

pub fn profile_file(
    path: &Path,
    options: &ImportOptions,
    is_export: bool,
) -> anyhow::Result<FileProfile> {
    let (layout, profile) = Default::default();
    let mut profiler = Profiler { options, is_export, layout, profile, last_marks: Vec::new() };
    read_rows(path, options, Default::default(), &mut profiler)?;
    let field_headers = profiler.layout.fields.into_iter().map(|field| field.header).collect();
    Ok(FileProfile {
        time_headers: profiler.layout.time_headers,
        field_headers,
        ..profiler.profile
    })
}

struct Profiler<'a> {
    options: &'a ImportOptions,
    is_export: bool,
    layout: Layout,
    profile: FileProfile,
    /// By column index, the mark that its latest decisive number required.
    last_marks: Vec<Option<DecimalMark>>,
}

impl Profiler<'_> {
    fn add_time(&mut self, cells: &[Cell]) {
        let time_of_day = self.layout.get_time_of_day(cells);
        self.profile.hours.count_cell(time_of_day);
        // The meaning of a fraction does not affect the validity of the date.
        let time = self.layout.join_time(cells, FractionalHour::parse(time_of_day).map(|_| "0"));
        self.profile.has_24_hour_time = self.profile.has_24_hour_time || is_24_hour_time(&time);
        self.profile.months.add_time(&time);
        if time.bytes().take_while(u8::is_ascii_digit).count() >= 4 {
            return;
        }
        // A sheet may have a row for 30 February, which must not rule out its order.
        let limit_day = |part: &str| match part.trim_end_matches(|c: char| !c.is_ascii_digit()) {
            "29" | "30" | "31" => format!("28{}", &part[2..]),
            _ => part.to_owned(),
        };
        let text: String =
            time.split_inclusive(|c: char| !c.is_ascii_digit()).map(limit_day).collect();
        let is_invalid = DATE_ORDERS.map(|order| {
            let parser = TimeOptions { date_order: Some(order), ..TimeOptions::from_utc() };
            parser.parse_time(&text) == Err(TimeError::Invalid)
        });
        if is_invalid.contains(&false) {
            let pairs = self.profile.excludes_date_order.iter_mut().zip(is_invalid);
            pairs.for_each(|(is_excluded, is_invalid)| *is_excluded |= is_invalid);
        }
    }

    fn add_fields(&mut self, cells: &[Cell]) {
        for field in &self.layout.fields {
            let text = cells[field.index].get_text();
            let column = &mut self.profile.columns[field.index];
            // Most cells have only digits and the mark that their column has already shown.
            let mark_byte = self.last_marks[field.index]
                .map(|mark| if mark == DecimalMark::Point { b'.' } else { b',' });
            let mut other_bytes =
                text.trim_start_matches('-').bytes().filter(|b| !b.is_ascii_digit());
            let adds_no_evidence = column.is_numeric()
                && other_bytes.next().is_none_or(|byte| Some(byte) == mark_byte)
                && other_bytes.next().is_none();
            if adds_no_evidence
                || field.is_missing_text(text)
                || is_missing_spelling(text)
                || field.is_missing_number(&Value::from_text(text, true))
            {
                continue;
            }
            column.add_cell(text);
            let Some((mark, number)) = find_required_mark(text) else { continue };
            if field.decimal_mark.is_none() && !field.is_coordinate {
                self.profile.first_decimal_mark.get_or_insert(mark);
            }
            if !field.is_missing_number(&number) {
                self.profile.column_marks.insert((field.index, mark));
                self.last_marks[field.index] = Some(mark);
            }
        }
    }
}

fn is_24_hour_time(time: &str) -> bool {
    // Some 12-hour clocks show 00:30.
    let has_nonzero_hour = time.split_once(':').is_some_and(|(start, _)| {
        start.bytes().rev().take(2).take_while(u8::is_ascii_digit).any(|digit| digit != b'0')
    });
    has_nonzero_hour && is_time(time) && !is_time(&format!("{time} AM"))
}

/// Returns the only mark with which `text` is a number, and that number.
fn find_required_mark(text: &str) -> Option<(DecimalMark, Value<'static>)> {
    let notation = Notation::parse(text).filter(|_| !may_have_quality_code(text))?;
    let meanings = NumberMeanings::new(&notation.number);
    let mark = meanings.find_required_mark()?;
    Some((mark, Value::Number(meanings.into_number(mark)?.into_owned())))
}

impl RowSink for Profiler<'_> {
    fn set_separator(&mut self, separator: u8) {
        self.profile.separator = Some(separator);
    }

    fn add_preamble_row(&mut self, cells: Vec<String>) {
        self.profile.preamble.push(cells);
    }

    fn add_comment_row(&mut self, cells: Vec<String>) {
        if self.profile.comments.len() < MAX_PREAMBLE_ROW_COUNT {
            self.profile.comments.push(cells);
        }
    }

    fn set_headers(&mut self, headers: &[String]) -> anyhow::Result<()> {
        self.layout = self.layout.add_columns(headers, self.options, self.is_export)?;
        self.profile.columns.resize(headers.len(), ColumnProfile::default());
        self.last_marks.resize(headers.len(), None);
        Ok(())
    }

    fn accept_row(&mut self, _number: u64, cells: &[Cell]) -> anyhow::Result<()> {
        self.add_time(cells);
        self.profile.day_columns.add_row(&self.layout, cells);
        self.add_fields(cells);
        Ok(())
    }

    fn reject_row(&mut self, _number: u64, _reason: String) -> anyhow::Result<()> {
        Ok(())
    }
}
