//! The text formats that have a header: CSV and aligned columns.

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    io::{Read, Write},
    marker::PhantomData,
    sync::Arc,
};

use dorado_readings::Value;
use unicode_width::UnicodeWidthStr;

use super::{BlockWriter, Resources, Row, columns::Columns, resources::Spool, workers::Workers};
use crate::{
    formula::needs_apostrophe,
    import::SentinelStatistics,
    spelling::{
        COMMENT_MARKERS, has_other_meaning, has_spaced_unit, is_foreign_spelling,
        needs_literal_mark, parse_unquoted_cell,
    },
};

/// Separates the cells of a block that is not yet aligned. A cell has it only in escaped form.
const UNIT_SEPARATOR: u8 = 0x1f;
/// Aligned text is cut to this many characters.
const MAX_ALIGNED_CHARACTER_COUNT: usize = 100;

/// How the cells of a text table are written.
pub trait TextStyle: 'static {
    const SEPARATOR: u8;
    const IS_ALIGNED: bool;

    /// Returns `text` so that it stays one cell of text.
    fn escape_text(text: &str) -> Cow<'_, str>;

    /// Does the same, and in CSV also quotes text that `is_ambiguous` for an import.
    fn quote_text(text: &str, is_ambiguous: bool) -> Cow<'_, str> {
        let escaped = Self::escape_text(text);
        let needs_quotes = !Self::IS_ALIGNED && is_ambiguous && !escaped.starts_with('"');
        if needs_quotes { format!("\"{escaped}\"").into() } else { escaped }
    }
}

pub struct Csv;

impl TextStyle for Csv {
    const SEPARATOR: u8 = b',';
    const IS_ALIGNED: bool = false;

    fn escape_text(text: &str) -> Cow<'_, str> {
        // A spreadsheet may also split at semicolons and tabs.
        let needs_quotes = text.bytes().any(|byte| b",;\t\"\r\n\0".contains(&byte));
        let apostrophe = if needs_apostrophe(text) { "'" } else { "" };
        match (needs_quotes, apostrophe) {
            (true, _) => format!("\"{apostrophe}{}\"", text.replace('"', "\"\"")).into(),
            (false, "") => text.into(),
            (false, _) => format!("{apostrophe}{text}").into(),
        }
    }
}

pub struct Aligned;

impl TextStyle for Aligned {
    const SEPARATOR: u8 = UNIT_SEPARATOR;
    const IS_ALIGNED: bool = true;

    fn escape_text(text: &str) -> Cow<'_, str> {
        if text.len() <= MAX_ALIGNED_CHARACTER_COUNT && !text.contains(char::is_control) {
            return text.into();
        }
        let (mut escaped, mut characters) = (String::new(), text.chars());
        for character in characters.by_ref().take(MAX_ALIGNED_CHARACTER_COUNT) {
            match character.is_control() {
                true => escaped.extend(character.escape_default()),
                false => escaped.push(character),
            }
        }
        escaped.extend(characters.next().map(|_| '…'));
        escaped.into()
    }
}

/// Returns `text` for a terminal: of bounded length, and with control characters escaped.
pub fn escape_for_terminal(text: &str) -> Cow<'_, str> {
    Aligned::escape_text(text)
}

/// The widths of the station, the time and each field.
#[derive(Default)]
pub struct Widths {
    key: [usize; 2],
    fields: Columns<usize>,
}

/// The labels of the columns that have a value without quotes that [needs a mark](needs_literal_mark).
type LiteralLabels = HashSet<String>;

/// Returns those of `labels` that may be misread. That excludes a column whose only marked values are
/// numbers such as 999.9 among similar ones, so the header of an ordinary export has no quotes.
fn select_misreadable(labels: LiteralLabels, rows: &[Row]) -> LiteralLabels {
    if labels.is_empty() {
        return labels;
    }
    let create_column = |label| (label, (false, SentinelStatistics::default()));
    let mut columns: HashMap<String, _> = labels.into_iter().map(create_column).collect();
    for field in rows.iter().flat_map(|row| row.fields.get_fields()) {
        let Some((is_ambiguous, statistics)) = columns.get_mut(field.label.as_str()) else {
            continue;
        };
        match &field.value {
            Value::Number(number) => statistics.add_number(0, number.to_f64(), None),
            value => *is_ambiguous |= has_other_meaning(value),
        }
    }
    columns.retain(|_, (is_ambiguous, statistics)| *is_ambiguous || statistics.may_have_outlier());
    columns.into_keys().collect()
}

pub struct TextWriter<S> {
    spool: Spool,
    thread_count: usize,
    widths: Widths,
    literal_labels: LiteralLabels,
    /// The length of each block in the spool, and its columns. Equal neighbours share them.
    blocks: Vec<(usize, Arc<Vec<String>>)>,
    style: PhantomData<S>,
}

impl<S: TextStyle> BlockWriter for TextWriter<S> {
    type Block = (Vec<u8>, Widths, LiteralLabels);

    fn new(resources: Resources) -> Self {
        let (spool, thread_count) = (resources.create_spool(), resources.get_thread_count());
        let (widths, literal_labels, blocks) = Default::default();
        TextWriter { spool, thread_count, widths, literal_labels, blocks, style: PhantomData }
    }

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<Self::Block> {
        let (rows, mut widths): (Vec<Row>, _) = (rows.collect(), Widths::default());
        for row in &rows {
            let mut cursor = 0;
            for field in row.fields.get_fields() {
                widths.fields.get_or_insert(&field.label, &mut cursor, || 0);
            }
        }
        let mut text = Vec::with_capacity(Self::BLOCK_ROW_COUNT * 128);
        let mut literal_labels = LiteralLabels::new();
        for Row { key, fields, .. } in &rows {
            let (station, time) = key.map_or(("", ""), |key| (key.station, key.time_text));
            append_cell::<S>(
                &mut text,
                &S::quote_text(station, station.starts_with(COMMENT_MARKERS)),
                &mut widths.key[0],
            );
            append_cell::<S>(&mut text, time, &mut widths.key[1]);
            let has_every_field = fields.get_fields().len() == widths.fields.entries.len();
            let mut fields = fields.get_fields().iter().peekable();
            for (label, width) in &mut widths.fields.entries {
                let field = fields.next_if(|field| has_every_field || field.label == *label);
                let cell_offset = text.len();
                match field.map(|field| &field.value) {
                    Some(Value::Text(cell)) => {
                        let is_text = matches!(parse_unquoted_cell(cell), Some(Value::Text(_)));
                        append_cell::<S>(
                            &mut text,
                            &S::quote_text(cell, !is_text || is_foreign_spelling(cell)),
                            width,
                        )
                    }
                    value => append_cell::<S>(&mut text, value.map_or("", Value::as_str), width),
                }
                if field.is_some_and(|field| needs_literal_mark(label.as_str(), &field.value))
                    && !matches!(text[cell_offset], b'"' | b'\'')
                    && !literal_labels.contains(label.as_str())
                {
                    literal_labels.insert(label.to_string());
                }
            }
            text.pop();
            text.push(b'\n');
        }
        Ok((text, widths, select_misreadable(literal_labels, &rows)))
    }

    fn add_block(&mut self, block: Self::Block, _: &mut dyn Write) -> anyhow::Result<()> {
        let (text, widths, literal_labels) = block;
        self.literal_labels.extend(literal_labels);
        self.spool.append_bytes(&text)?;
        self.widths.key = [0, 1].map(|index| self.widths.key[index].max(widths.key[index]));
        let (mut cursor, mut labels) = (0, Vec::new());
        for (label, width) in widths.fields.entries {
            let maximum = self.widths.fields.get_or_insert(&label, &mut cursor, || 0);
            *maximum = width.max(*maximum);
            labels.push(label.to_string());
        }
        let shared = self.blocks.last().map(|(_, last)| last).filter(|last| ***last == labels);
        self.blocks.push((text.len(), shared.cloned().unwrap_or_else(|| labels.into())));
        Ok(())
    }

    fn finish(self, output: &mut (dyn Write + Send)) -> anyhow::Result<()> {
        let fields = &self.widths.fields.entries;
        let labels = || fields.iter().map(|(label, _)| label.as_str());
        let mut widths: Vec<usize> =
            self.widths.key.into_iter().chain(fields.iter().map(|(_, width)| *width)).collect();
        let mut header = Vec::new();
        for (name, width) in ["station", "time"].into_iter().chain(labels()).zip(&mut widths) {
            let needs_quotes = has_spaced_unit(name) || self.literal_labels.contains(name);
            append_cell::<S>(&mut header, &S::quote_text(name, needs_quotes), width);
        }
        header.pop();
        header.push(b'\n');
        let widths: Arc<[usize]> = widths.into();
        output.write_all(&widen_block::<S>(header, &vec![true; widths.len()], &widths))?;
        let mut spool = self.spool.into_reader()?;
        let mut workers = Workers::new(self.thread_count);
        for (length, block_labels) in self.blocks {
            let mut text = vec![0; length];
            spool.read_exact(&mut text)?;
            let has_label = labels().map(|label| {
                block_labels.binary_search_by(|other| other.as_str().cmp(label)).is_ok()
            });
            let is_present: Vec<bool> = [true; 2].into_iter().chain(has_label).collect();
            let widths = widths.clone();
            if let Some(text) =
                workers.submit_job(move || widen_block::<S>(text, &is_present, &widths))?
            {
                output.write_all(&text)?;
            }
        }
        while let Some(text) = workers.join_oldest() {
            output.write_all(&text)?;
        }
        Ok(())
    }
}

fn append_cell<S: TextStyle>(text: &mut Vec<u8>, cell: &str, max_width: &mut usize) {
    if S::IS_ALIGNED {
        *max_width = measure_width(cell.as_bytes()).max(*max_width);
    }
    text.extend_from_slice(cell.as_bytes());
    text.push(S::SEPARATOR);
}

fn measure_width(cell: &[u8]) -> usize {
    if cell.is_ascii() { cell.len() } else { String::from_utf8_lossy(cell).width() }
}

/// Adds an empty cell for each column that is not present, and aligns the cells if `S` does.
fn widen_block<S: TextStyle>(text: Vec<u8>, is_present: &[bool], widths: &[usize]) -> Vec<u8> {
    if !S::IS_ALIGNED && !is_present.contains(&false) {
        return text;
    }
    let mut is_quoted = false;
    let mut cells = text.split(|&byte| {
        is_quoted ^= !S::IS_ALIGNED && byte == b'"';
        !is_quoted && (byte == S::SEPARATOR || byte == b'\n')
    });
    let (mut output, mut remaining_bytes) = (Vec::with_capacity(2 * text.len()), text.len());
    while remaining_bytes > 0 {
        for (&is_present, width) in is_present.iter().zip(widths) {
            let cell = is_present.then(|| cells.next()).flatten();
            remaining_bytes -= cell.map_or(0, |cell| cell.len() + 1);
            let cell = cell.unwrap_or_default();
            output.extend_from_slice(cell);
            match S::IS_ALIGNED {
                true => output.resize(output.len() + width + 2 - measure_width(cell), b' '),
                false => output.push(S::SEPARATOR),
            }
        }
        let padding = output.iter().rev().take_while(|byte| **byte == b' ').count();
        output.truncate(output.len() - if S::IS_ALIGNED { padding } else { 1 });
        output.push(b'\n');
    }
    output
}
