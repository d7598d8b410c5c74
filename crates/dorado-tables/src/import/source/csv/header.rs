//! Finds the dialect and the header of a table in its first rows.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
    ops::Range,
};

use anyhow::{Context, bail};
use csv::StringRecord;
use dorado_readings::{
    Label, is_unit, is_unit_of,
    time::{HeaderZone, TimeError, TimeOptions, find_named_zone},
};

use super::{
    aligned::{Alignment, Spacing, get_cell, list_positions, split_line},
    joined_names::{assign_names, check_joined_names},
    rows::{Dialect, Rows, is_decoration, is_unit_row, starts_with_digit, trim_unit},
    sample_row::{Row, join_words},
    shape::TableShape,
};
use crate::{
    formula::remove_apostrophe,
    import::{
        ImportOptions,
        cells::NumberMeanings,
        headers::{
            self, create_distinct_headers, find_time_columns, format_flag_names, format_flag_value,
            is_month_name, is_quantity_name,
        },
        known_sources::identify_source,
        months::parse_month,
        quote_text,
        source::{MAX_PREAMBLE_ROW_COUNT, is_comment},
        time_reader::{is_time, is_zone},
    },
};

/// In order of preference. A comma is last, as it may also be a decimal mark.
const SEPARATORS: [u8; 4] = [b'\t', b';', b'|', b','];
/// Below the header of aligned columns, one of this many rows has no blank cell.
const MAX_INCOMPLETE_ROW_COUNT: usize = 50;
const FIRST_ROW_NAME: &str = "\"1\"";
/// Words that mark a row of units above the header.
const UNIT_WORDS: [&str; 4] = ["unit", "units", "einheit", "unité"];

pub struct Header {
    pub dialect: Dialect,
    /// The indices of the rows that the header occupies.
    pub row_indices: Range<usize>,
    pub names: Vec<String>,
    pub shape: TableShape,
    /// A name below which `min` may be the unit or a statistic.
    undecided_unit_name: Option<String>,
    /// True if names repeat, and the words of an adjacent row of names belong to no certain columns.
    has_unaligned_names: bool,
}

/// Returns the first row that names the time and is followed by one that has a time. Failing that,
/// it returns the widest row that names the time.
pub fn find_header(sample: &[u8], options: &ImportOptions) -> anyhow::Result<Header> {
    let text = String::from_utf8_lossy(sample);
    let lines: Vec<&str> =
        text.lines().filter(|line| line.contains(|c| c != ' ' && c != '\t')).collect();
    let separators = match &options.separator {
        Some(b' ') => &[],
        Some(separator) => std::slice::from_ref(separator),
        None => &SEPARATORS[..],
    };
    let may_be_aligned = options.separator.is_none_or(|separator| separator == b' ');
    let tables: Vec<(u8, Vec<Row>)> =
        separators.iter().map(|&separator| (separator, split_rows(&text, separator))).collect();
    if !options.column_names.is_empty() {
        if may_be_aligned && let Some(header) = align_named_columns(&lines, options) {
            return Ok(header);
        }
        let header = match name_delimited_columns(&tables, options) {
            Some((header, true)) => Some(header),
            other => (may_be_aligned.then(|| name_aligned_columns(&lines, options)).flatten())
                .or(other.map(|(header, _)| header)),
        };
        let header = header.with_context(|| {
            format!("no row has the {} --columns: set --separator", options.column_names.len())
        })?;
        check_zone_column(&header, &lines, options)?;
        return Ok(header);
    }
    let header = match find_delimited_header(&tables, options) {
        Some((header, true)) => Some(header),
        other => (may_be_aligned.then(|| find_aligned_header(&lines, options)).flatten())
            .transpose()?
            .or(other.map(|(header, _)| header)),
    };
    let header = header.map(|mut header| {
        let row_count = identify_source(&text).map_or(0, |(source, _)| source.header_row_count);
        let is_header_line = |line: &&&str| !starts_with_digit(line.trim_start_matches('"'));
        header.row_indices.end += lines
            .iter()
            .take(row_count)
            .skip(header.row_indices.end)
            .take_while(is_header_line)
            .count();
        header
    });
    if header.as_ref().is_some_and(|header| header.has_unaligned_names) {
        bail!(
            "the header has several rows, whose words are not aligned with each other: name the \
             columns with --columns"
        );
    }
    if let Some(name) = header.as_ref().and_then(|header| header.undecided_unit_name.as_ref()) {
        bail!(
            "\"min\" below {} may be minutes or the minimum: set --unit {}, or --unit {}",
            quote_text(name),
            format_flag_value(name, "min"),
            format_flag_value(&join_words(name, "min"), "UNIT")
        );
    }
    header.with_context(|| {
        if let Some(name) = find_unnamed_time(&tables).filter(|_| options.time_columns.is_empty()) {
            return format!(
                "no header names the time, and column {} has times: set --time-column {}",
                quote_text(&name),
                format_flag_names(&[&name])
            );
        }
        format!(
            "no header names the time and has as many columns as the rows; the file starts with \
             {}: set --time-column, or --separator, or --columns if there is no header",
            quote_text(lines.first().unwrap_or(&""))
        )
    })
}

/// Returns the name, for `--time-column`, of the first column that has a time below a row of names.
fn find_unnamed_time(tables: &[(u8, Vec<Row>)]) -> Option<String> {
    let mut pairs = tables.iter().flat_map(|(_, rows)| rows.array_windows());
    pairs.find_map(|[header, row]| {
        let names = decode_names(&header.cells);
        let has_names = names.len() > 1 && !names.iter().any(|name| starts_with_digit(name));
        let is_date = |cell: &str| cell.contains(['-', '/', ':']) && is_time(cell.trim());
        let index = (row.cells.iter().position(is_date))
            .filter(|_| has_names && row.cells.len() == names.len())?;
        Some(create_distinct_headers(&names).swap_remove(index))
    })
}

fn split_rows(text: &str, separator: u8) -> Vec<Row> {
    let mut reader = Rows::new(text.as_bytes(), Dialect::Delimited(separator));
    let read_row = || {
        let line = text.lines().nth(reader.read_row().ok()?? as usize - 1)?;
        let has_first_row_name = line.starts_with(FIRST_ROW_NAME);
        Some(Row { cells: reader.record.clone(), positions: Vec::new(), has_first_row_name })
    };
    add_row_name_column(std::iter::from_fn(read_row).take(MAX_PREAMBLE_ROW_COUNT).collect())
}

fn measure_shape(rows: &[Row], time_indices: &[usize], name_count: usize) -> TableShape {
    let records: Vec<_> = rows.iter().map(|row| &row.cells).collect();
    TableShape::new(&records, time_indices, name_count)
}

fn split_aligned_rows(lines: &[&str], spacing: Spacing) -> Vec<Row> {
    let split_row = |line: &&str| {
        let spans = split_line(line, spacing);
        Row {
            cells: spans.iter().map(|span| get_cell(line, span)).collect(),
            positions: list_positions(line, &spans),
            has_first_row_name: line.starts_with(FIRST_ROW_NAME),
        }
    };
    add_row_name_column(lines.iter().take(MAX_PREAMBLE_ROW_COUNT).map(split_row).collect())
}

/// R's `write.table` starts each row with its number in quotes, and has no header for that column.
fn add_row_name_column(mut rows: Vec<Row>) -> Vec<Row> {
    if let [header, first, ..] = &mut rows[..]
        && first.has_first_row_name
        && first.cells.len() == header.cells.len() + 1
        && !first.cells[header.cells.len()].is_empty()
    {
        header.cells = std::iter::once("").chain(&header.cells).collect();
        header.positions.clear();
    }
    rows
}

pub fn decode_names(record: &StringRecord) -> Vec<String> {
    record.iter().map(|name| remove_apostrophe(name).unwrap_or(name.trim()).to_owned()).collect()
}

/// Returns the time columns and the number of names, if `row` may be a header.
fn examine_header(row: &Row, options: &ImportOptions) -> Option<(Vec<usize>, usize)> {
    let names = decode_names(&row.cells);
    let name_count = names.iter().filter(|name| !name.is_empty()).count();
    let time_indices = find_time_columns(&names, options)?;
    // A data frame's index has no name.
    let has_unnamed_time = names[time_indices[0]].is_empty();
    // The file of a typical year lists its months above the readings.
    let lists_months =
        matches!(time_indices[..], [_, month] if is_month_name(&names[month])) && names.len() == 2;
    (name_count + usize::from(has_unnamed_time) > 1 && !lists_months)
        .then_some((time_indices, name_count))
}

/// Returns true if `row` has the width of `header`, and what may be a time in its time column.
fn matches_header(row: &Row, header: &Row, time_index: usize) -> bool {
    row.cells.len() == header.cells.len() && may_be_time(&row.cells[time_index])
}

/// Returns true for a time, and for a number such as a year.
fn may_be_time(text: &str) -> bool {
    TimeOptions::from_utc().parse_time(text) != Err(TimeError::Invalid)
        || parse_month(text).is_some()
}

/// Returns the header, and true if a row with a time follows it.
fn find_delimited_header(
    tables: &[(u8, Vec<Row>)],
    options: &ImportOptions,
) -> Option<(Header, bool)> {
    let ranks = tables.iter().enumerate().flat_map(|(table_index, (_, rows))| {
        rows.iter().enumerate().filter_map(move |(index, row)| {
            let (time_indices, name_count) = examine_header(row, options)?;
            let next_row = rows[index + 1..].iter().find(|next| {
                !is_decoration(&next.cells, &time_indices)
                    && !is_unit_row(&next.cells, &time_indices)
            });
            let starts_table =
                next_row.is_some_and(|next| matches_header(next, row, time_indices[0]));
            let position = if starts_table { index } else { usize::MAX };
            Some((position, Reverse(name_count), table_index, index))
        })
    });
    let (position, _, table_index, index) = ranks.min()?;
    let (separator, rows) = &tables[table_index];
    // The first of several equal headers may be followed by a faulty row.
    let index = rows.iter().position(|row| row.cells == rows[index].cells)?;
    let header = merge_rows(rows, index, Dialect::Delimited(*separator), options)?;
    Some((header, position != usize::MAX))
}

/// Returns the rows as candidates for a header.
fn split_header_rows(lines: &[&str], spacing: Spacing) -> Vec<Row> {
    let mut rows = split_aligned_rows(lines, spacing);
    // A header may be written as a comment. An indented `%` is the unit of its column.
    for row in &mut rows {
        let is_indented = row.positions.first().is_some_and(|position| position.start > 0);
        let markers = if is_indented { &['#'][..] } else { &['#', '%'] };
        if let Some(name) = row.cells[0].strip_prefix(markers).map(str::trim_start) {
            row.positions.drain(..usize::from(name.is_empty()));
            let name = Some(name).filter(|name| !name.is_empty());
            row.cells = name.into_iter().chain(row.cells.iter().skip(1)).collect();
        }
    }
    rows
}

/// Fails if one name of the header may be two.
fn find_aligned_header(lines: &[&str], options: &ImportOptions) -> Option<anyhow::Result<Header>> {
    let header_tables = [Spacing::Wide, Spacing::Words].map(|s| split_header_rows(lines, s));
    let (rows, index, alignment) = align_header(lines, &header_tables, options)?;
    let time_indices = find_time_columns(&decode_names(&rows[index].cells), options)?;
    let data_lines = Vec::from_iter(select_data_lines(&lines[index + 1..]));
    match check_joined_names(&rows[index], &time_indices, &data_lines) {
        Ok(()) => merge_rows(rows, index, Dialect::Aligned(alignment), options).map(Ok),
        Err(error) => Some(Err(error)),
    }
}

/// Returns the header whose words are those of `--columns`, which then only shows where each name ends.
fn align_named_columns(lines: &[&str], options: &ImportOptions) -> Option<Header> {
    let mut header_tables = [split_header_rows(lines, Spacing::Words)];
    let [rows] = &mut header_tables;
    let (named_index, header) = (rows.iter().enumerate())
        .find_map(|(index, row)| Some((index, assign_names(row, &options.column_names)?)))?;
    rows[named_index] = header;
    let (rows, index, alignment) =
        align_header(lines, &header_tables, options).filter(|found| found.1 == named_index)?;
    merge_rows(rows, index, Dialect::Aligned(alignment), options)
}

/// Tries each of `header_tables` with each spacing of the rows, until their widths agree. Returns that table, and
/// the index of its header.
fn align_header<'a>(
    lines: &[&str],
    header_tables: &'a [Vec<Row>],
    options: &ImportOptions,
) -> Option<(&'a [Row], usize, Alignment)> {
    let spacings = [Spacing::Words, Spacing::WordsAndTimestamps, Spacing::Wide];
    let tables = spacings.map(|spacing| split_aligned_rows(lines, spacing));
    let is_delimited = |line: &str| {
        options.separator.is_none() && line.bytes().any(|byte| SEPARATORS.contains(&byte))
    };
    for index in (0..tables[0].len()).filter(|index| !is_delimited(lines[*index])) {
        let spacing_pairs = (spacings.into_iter().zip(&tables))
            .flat_map(|table| header_tables.iter().map(move |header_rows| (table, header_rows)));
        let candidates = spacing_pairs.filter_map(|((spacing, rows), header_rows)| {
            let rank = rank_spacing(&header_rows[index], &rows[index + 1..], spacing, options)?;
            Some((rank, spacing, header_rows))
        });
        if let Some((_, spacing, header_rows)) = candidates.min_by_key(|(rank, ..)| *rank) {
            let data_lines = select_data_lines(&lines[index + 1..]);
            let header = &header_rows[index];
            let has_joined_names =
                header.cells.iter().any(|name| split_line(name, Spacing::Words).len() > 1);
            let alignment = Alignment::new(
                data_lines,
                spacing,
                header.cells.len(),
                &header.positions,
                has_joined_names,
            );
            return Some((header_rows, index, alignment));
        }
        // Without a complete row, each value must lie below its name.
        let data_lines = select_data_lines(&lines[index + 1..]).take(MAX_INCOMPLETE_ROW_COUNT);
        let data_lines: Vec<&str> = data_lines.collect();
        for header_rows in header_tables.iter().filter(|_| !data_lines.is_empty()) {
            let header = &header_rows[index];
            let Some((time_indices, _)) = examine_header(header, options) else { continue };
            let alignment =
                Alignment::from_header(header.positions.clone(), select_spacing(&time_indices));
            let has_time =
                |cells: Vec<&str>| cells.get(time_indices[0]).is_some_and(|c| may_be_time(c));
            if data_lines.iter().all(|line| alignment.arrange_cells(line).is_some_and(has_time)) {
                return Some((header_rows, index, alignment));
            }
        }
    }
    None
}

/// Returns the numbers of `rows` that are wider than `header` and that match it, or `None` if none
/// matches. A row with a blank cell matches a header in which two names were taken for one, so the
/// wider rows count first.
fn rank_spacing(
    header: &Row,
    rows: &[Row],
    spacing: Spacing,
    options: &ImportOptions,
) -> Option<(usize, Reverse<usize>)> {
    let (time_indices, _) = examine_header(header, options)?;
    let is_complete = |row: &&Row| {
        matches_header(row, header, time_indices[0]) && !splits_timestamp(row, &time_indices)
    };
    let is_wider = |row: &&Row| {
        row.cells.len() > header.cells.len() && may_be_time(&row.cells[time_indices[0]])
    };
    let has_complete_row = rows.iter().take(MAX_INCOMPLETE_ROW_COUNT).any(|row| is_complete(&row));
    // Wide spacing may also take two values for one.
    let joins_values = spacing == Spacing::Wide
        && rows.iter().filter(is_complete).any(|row| {
            let mut cells = row.cells.iter().enumerate();
            cells.any(|(index, cell)| !time_indices.contains(&index) && has_two_numbers(cell))
        });
    (has_complete_row
        && !joins_values
        && (spacing != Spacing::WordsAndTimestamps || time_indices.len() == 1))
        .then(|| {
            (rows.iter().filter(is_wider).count(), Reverse(rows.iter().filter(is_complete).count()))
        })
}

/// Returns the spacing with which a time has as many cells as there are `time_indices`.
fn select_spacing(time_indices: &[usize]) -> Spacing {
    if time_indices.len() == 1 { Spacing::WordsAndTimestamps } else { Spacing::Words }
}

/// Returns true if the only time column has a date, and the next column has its time of day.
fn splits_timestamp(row: &Row, time_indices: &[usize]) -> bool {
    matches!(time_indices, &[index] if !row.cells[index].contains(':')
        && row.cells.get(index + 1).is_some_and(|cell| cell.contains(':')))
}

fn select_data_lines<'a>(lines: &[&'a str]) -> impl Iterator<Item = &'a str> {
    let is_data = |line: &&str| {
        !is_comment(line)
            && line.split(' ').any(|word| starts_with_digit(word.trim_start_matches('"')))
    };
    lines.iter().copied().filter(is_data)
}

/// Returns the header at `index`, with the units and the rest of the names from the rows around it.
fn merge_rows(
    rows: &[Row],
    index: usize,
    dialect: Dialect,
    options: &ImportOptions,
) -> Option<Header> {
    let header = &rows[index];
    let mut names = decode_names(&header.cells);
    let time_indices = find_time_columns(&names, options)?;
    let align_row = |index: usize| rows.get(index)?.align_cells(header);
    let continues_names = |cells: &StringRecord| {
        time_indices.iter().all(|index| cells[*index].is_empty())
            && cells.iter().any(|cell| cell.contains(char::is_alphabetic))
            && !cells.iter().any(|cell| cell.parse::<f64>().is_ok())
    };
    let mut row_indices = index..index + 1;
    let has_width = |index: &usize| rows[*index].cells.len() == header.cells.len();
    let mut units = (0..index).rev().filter(has_width).filter_map(align_row).find(|cells| {
        cells.iter().any(|cell| UNIT_WORDS.contains(&cell.to_lowercase().as_str()))
            && is_unit_row(cells, &time_indices)
    });
    let find_flag_unit = |name: &str| {
        options
            .units
            .iter()
            .find(|(other, _)| headers::matches_header(name, other))
            .map(|(_, unit)| unit.as_str())
    };
    let mut undecided_unit_name = None;
    while let Some(cells) = align_row(row_indices.end) {
        let may_have_units = is_unit_row(&cells, &time_indices);
        // `min` and `std` are also statistics. They are units only of a name such as `sunshine`, and
        // never below another row of units.
        let has_certain_unit = (names.iter().zip(&cells)).any(|(name, cell)| match units {
            Some(_) => is_unit_of("", trim_unit(cell)),
            None => {
                is_unambiguous_unit(cell)
                    || is_unit_of(name, trim_unit(cell))
                    || find_flag_unit(name) == Some(cell)
            }
        });
        let has_other_unit_row = units.is_some()
            || align_row(row_indices.end + 1).is_some_and(|next_row| {
                is_unit_row(&next_row, &time_indices) && next_row.iter().any(is_unambiguous_unit)
            });
        if may_have_units && (has_certain_unit || !continues_names(&cells)) {
            units = Some(cells);
        } else if continues_names(&cells)
            && (has_repeated_name(&names) || may_have_units && !has_other_unit_row)
        {
            let has_only_min =
                !has_repeated_name(&names) && cells.iter().all(|cell| ["", "min"].contains(&cell));
            for (name, cell) in names.iter_mut().zip(&cells) {
                let joined = join_words(name, cell);
                if has_only_min
                    && cell == "min"
                    && !is_quantity_name(name)
                    && find_flag_unit(&joined).is_none()
                {
                    undecided_unit_name.get_or_insert(name.clone());
                }
                *name = joined;
            }
        } else if !(continues_names(&cells) && has_other_unit_row
            || is_decoration(&rows[row_indices.end].cells, &time_indices))
        {
            break;
        }
        row_indices.end += 1;
    }
    if let Some(cells) = index.checked_sub(1).and_then(align_row).filter(continues_names) {
        row_indices.start -= 1;
        if has_repeated_name(&names) {
            names.iter_mut().zip(&cells).for_each(|(name, cell)| *name = join_words(cell, name));
        }
    }
    let mut adjacent_indices =
        row_indices.start.checked_sub(1).into_iter().chain([row_indices.end]);
    let has_unaligned_names = has_repeated_name(&names)
        && adjacent_indices.any(|index| {
            rows.get(index).is_some_and(|row| row.may_continue_names(header, &time_indices))
                && align_row(index).is_none()
        });
    for (index, (name, unit)) in names.iter_mut().zip(units.iter().flatten()).enumerate() {
        let unit = trim_unit(unit);
        let applies = match time_indices.contains(&index) {
            true => HeaderZone::from_header(unit).is_some() || find_named_zone(unit).is_some(),
            false => Label::from_header(name).get_unit().is_empty() && !name.is_empty(),
        };
        let is_marker = UNIT_WORDS.contains(&unit.to_lowercase().as_str());
        if applies && !is_marker && !["", "-", "1"].contains(&unit) {
            *name = format!("{name} [{unit}]");
        }
    }
    let shape = measure_shape(&rows[row_indices.end..], &time_indices, names.len());
    Some(Header { dialect, row_indices, names, shape, undecided_unit_name, has_unaligned_names })
}

/// Returns true if `cell` is a unit that cannot be the name of a statistic.
pub fn is_unambiguous_unit(cell: &str) -> bool {
    let unit = trim_unit(cell);
    let is_statistic = ["min", "std"].iter().any(|name| unit.eq_ignore_ascii_case(name));
    is_unit(unit) && (!is_statistic || cell.starts_with('['))
}

fn has_repeated_name(names: &[String]) -> bool {
    let mut distinct_names = HashSet::new();
    !names.iter().filter(|name| !name.is_empty()).all(|name| distinct_names.insert(name))
}

/// Returns the header of `--columns`, with an empty name for each further column, and false if the
/// commas that separate its columns may instead be decimal marks.
fn name_delimited_columns(
    tables: &[(u8, Vec<Row>)],
    options: &ImportOptions,
) -> Option<(Header, bool)> {
    let names = &options.column_names;
    let time_indices = find_time_columns(names, options).unwrap_or(vec![0]);
    let time_index = time_indices[0];
    tables.iter().find_map(|(separator, rows)| {
        let shape = measure_shape(rows, &time_indices, names.len());
        let mut rows = rows.iter().filter(|row| !is_decoration(&row.cells, &[time_index]));
        let usual_width =
            shape.width.filter(|width| *width >= names.len() && !options.allows_short_rows);
        let column_count = usual_width.or(rows.clone().map(|row| row.cells.len()).max())?;
        let has_numbers = |row: &Row| row.cells.iter().skip(1).any(has_two_numbers);
        let has_time = |row: &Row| row.cells.get(time_index).is_some_and(may_be_time);
        let is_certain = *separator != b',' || rows.any(|row| has_time(row) && !has_numbers(row));
        (column_count >= names.len().max(2)).then(|| {
            let header = create_header(Dialect::Delimited(*separator), names, column_count);
            (Header { shape, ..header }, is_certain)
        })
    })
}

/// Returns true for a cell such as `5  12`, which lies between the decimal commas of `1,5  12,5`.
fn has_two_numbers(cell: &str) -> bool {
    cell.split_whitespace().filter(|word| NumberMeanings::new(word).is_number()).count() > 1
}

/// Returns the header of `--columns` for aligned columns.
fn name_aligned_columns(lines: &[&str], options: &ImportOptions) -> Option<Header> {
    let names = &options.column_names;
    let spacing = select_spacing(&find_time_columns(names, options).unwrap_or_default());
    let mut row_counts: BTreeMap<usize, usize> = BTreeMap::new();
    for line in select_data_lines(lines) {
        *row_counts.entry(split_line(line, spacing).len()).or_default() += 1;
    }
    let mut widths = row_counts.range(names.len().max(2)..);
    let (&frequent_width, _) = widths.clone().min_by_key(|(_, row_count)| Reverse(**row_count))?;
    // If the names fit most rows, a wider row has a cell with a space. Otherwise the narrower rows
    // have blank cells.
    let column_count =
        if frequent_width == names.len() { frequent_width } else { *widths.next_back()?.0 };
    let alignment = Alignment::new(select_data_lines(lines), spacing, column_count, &[], false);
    Some(create_header(Dialect::Aligned(alignment), names, column_count))
}

/// Fails if aligned rows have more columns than `--columns`, and a zone or an offset after the time.
/// The flag may or may not count that as a column.
fn check_zone_column(
    header: &Header,
    lines: &[&str],
    options: &ImportOptions,
) -> anyhow::Result<()> {
    let Dialect::Aligned(alignment) = &header.dialect else { return Ok(()) };
    let time_indices = find_time_columns(&header.names, options).unwrap_or_default();
    let Some(index) = time_indices.last().map(|index| index + 1) else { return Ok(()) };
    let mut cells = select_data_lines(lines).filter_map(|line| {
        let spans = split_line(line, alignment.spacing);
        spans
            .get(index)
            .filter(|_| spans.len() == header.names.len())
            .map(|span| get_cell(line, span))
    });
    let is_hour_offset = |cell: &str| cell.len() == 3 && is_zone(&format!("{cell}:00"));
    if (index + 1..header.names.len()).contains(&options.column_names.len())
        && let Some(zone) = cells.next().filter(|cell| is_zone(cell) || is_hour_offset(cell))
        // A column that varies between `-10` and `-11` has measurements.
        && cells.all(|cell| is_zone(cell) || cell == zone || cell.starts_with('+') && is_hour_offset(cell))
    {
        bail!(
            "{} after the time is a column of its own: if it is the zone, put date,time,zone in \
             --columns and set --time-column date,time,zone; otherwise name all {} columns",
            quote_text(zone),
            header.names.len()
        );
    }
    Ok(())
}

fn create_header(dialect: Dialect, names: &[String], column_count: usize) -> Header {
    let mut names = names.to_vec();
    names.resize(column_count, String::new());
    Header {
        dialect,
        row_indices: 0..0,
        names,
        shape: TableShape::default(),
        undecided_unit_name: None,
        has_unaligned_names: false,
    }
}
