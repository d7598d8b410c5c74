//! Turns stored readings into columns.
//!
//! A station's readings repeat the same labels. So after the general decoder has read one, the
//! others are matched against the bytes of the known labels, and only their values are parsed. A
//! reading that differs in any way goes to the general decoder, which defines the result.
//!
//! `dorado_readings::Decoder` matches labels too, but returns text and allocates for each reading.
//! That costs over twice as much; see `journal/python-columns.md`.

use std::collections::BTreeMap;

use dorado_node::Record;
use dorado_readings::{
    Label, Reading, Value, decode_reading_key,
    limits::{ColumnQuota, RowLimits},
};
use dorado_tables::export::encode_other_value;

use super::{
    block::{Block, Column, ColumnType},
    build_column,
};

/// A block ends at this many rows times labels, so that sparse fields cannot inflate it.
const MAX_CELL_COUNT: usize = 1 << 17;
/// A decimal of at most 15 digits and these powers are exact in an `f64`, so their quotient is
/// correctly rounded.
const POWERS_OF_TEN: [f64; 16] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15];

#[derive(Clone, Copy)]
enum Cell<'a> {
    Number(f64),
    Boolean(bool),
    Text(&'a str),
}

/// The values of one label, in a column for each type that occurs.
struct FieldColumns {
    /// The stored form of the label: `,"label":`.
    pattern: Vec<u8>,
    columns: [Option<Column>; 3],
}

#[derive(Default)]
struct Fields {
    indexes: BTreeMap<Label<'static>, usize>,
    /// The values of `indexes`, in the order of the stored form.
    sorted_indexes: Vec<usize>,
    fields: Vec<FieldColumns>,
    /// The rows for which a new column reserves memory.
    expected_row_count: usize,
}

impl Fields {
    #[inline(always)]
    fn set_cell(&mut self, field_index: usize, row_index: usize, cell: Cell) {
        let (columns, capacity) = (&mut self.fields[field_index].columns, self.expected_row_count);
        let create = |column_type| move || Column::new(column_type, capacity, 0);
        match cell {
            Cell::Number(number) => (columns[0].get_or_insert_with(create(ColumnType::Float64)))
                .set_value(row_index, &number.to_le_bytes()),
            Cell::Boolean(flag) => (columns[1].get_or_insert_with(create(ColumnType::Boolean)))
                .set_value(row_index, &[flag.into()]),
            Cell::Text(text) => (columns[2].get_or_insert_with(create(ColumnType::String)))
                .set_value(row_index, text.as_bytes()),
        }
    }

    /// Parses `stored` into `cells`, if it is in the canonical form, and has only known labels and
    /// simple values.
    fn match_reading<'a>(&self, stored: &'a [u8], cells: &mut Vec<(usize, Cell<'a>)>) -> bool {
        cells.clear();
        let Some(mut rest) = stored.strip_prefix(br#"{"$v":1"#) else { return false };
        for &index in &self.sorted_indexes {
            if let Some(text) = rest.strip_prefix(&self.fields[index].pattern[..]) {
                let Some((cell, length)) = parse_simple_value(text) else { return false };
                cells.push((index, cell));
                rest = &text[length..];
            }
        }
        rest == b"}"
    }

    fn add_reading(&mut self, row_index: usize, reading: &Reading) {
        let field_count = self.fields.len();
        self.expected_row_count = self
            .expected_row_count
            .min(MAX_CELL_COUNT / (1 + field_count + reading.get_fields().len()));
        for field in reading.get_fields() {
            let index =
                *self.indexes.entry(field.label.clone().into_owned()).or_insert_with(|| {
                    let pattern =
                        format!(",{}:", serde_json::Value::from(field.label.as_str())).into();
                    self.fields.push(FieldColumns { pattern, columns: Default::default() });
                    self.fields.len() - 1
                });
            let cell = match &field.value {
                Value::Number(number) => Cell::Number(number.to_f64()),
                Value::Boolean(flag) => Cell::Boolean(*flag),
                Value::Text(text) => Cell::Text(text),
            };
            self.set_cell(index, row_index, cell);
        }
        if self.fields.len() > field_count {
            self.sorted_indexes = self.indexes.values().copied().collect();
        }
    }
}

/// Parses a boolean, a string without escapes, or a decimal of up to 15 digits. Returns it with its
/// length. The caller's next pattern rejects whatever else follows, such as an exponent.
#[inline(always)]
fn parse_simple_value(text: &[u8]) -> Option<(Cell<'_>, usize)> {
    match *text.first()? {
        b'"' => {
            let length = text[1..].iter().position(|byte| matches!(byte, b'"' | b'\\' | ..0x20))?;
            let contents = str::from_utf8(&text[1..=length]).ok()?;
            (text[length + 1] == b'"').then_some((Cell::Text(contents), length + 2))
        }
        b't' => text.starts_with(b"true").then_some((Cell::Boolean(true), 4)),
        b'f' => text.starts_with(b"false").then_some((Cell::Boolean(false), 5)),
        first_byte => {
            let sign_length = usize::from(first_byte == b'-');
            let (mut length, mut mantissa) = (sign_length, 0u64);
            let mut read_digits = |length: &mut usize| {
                let start = *length;
                while let Some(digit @ b'0'..=b'9') = text.get(*length) {
                    mantissa = mantissa.wrapping_mul(10).wrapping_add((digit - b'0').into());
                    *length += 1;
                }
                (*length > start).then_some(*length - start)
            };
            let integer_length = read_digits(&mut length)?;
            let mut fraction_length = 0;
            if text.get(length) == Some(&b'.') {
                length += 1;
                fraction_length = read_digits(&mut length)?;
            }
            let has_leading_zero = integer_length > 1 && text[sign_length] == b'0';
            if has_leading_zero || integer_length + fraction_length >= POWERS_OF_TEN.len() {
                return None;
            }
            let number = mantissa as i64 as f64 / POWERS_OF_TEN[fraction_length];
            Some((Cell::Number(if sign_length == 1 { -number } else { number }), length))
        }
    }
}

/// Returns a block of the first of `records`, and their number.
pub fn build_block(
    records: &[Record],
    keys_only: bool,
    limits: RowLimits,
    quota: &mut ColumnQuota,
) -> (Block, usize) {
    let mut fields = Fields { expected_row_count: records.len(), ..Fields::default() };
    let mut stations = Column::new(ColumnType::String, records.len(), 0);
    let mut times = Column::new(ColumnType::Timestamp, records.len(), 0);
    let mut other_values = BTreeMap::new();
    let (mut cells, mut row_count) = (Vec::new(), 0);
    for Record { key, value, .. } in records {
        let row_index = row_count;
        if row_index * fields.fields.len() > MAX_CELL_COUNT {
            break;
        }
        row_count += 1;
        let reading_key = str::from_utf8(key).ok().and_then(decode_reading_key);
        if let Some((station, time)) = reading_key {
            stations.set_value(row_index, station.as_bytes());
            times.set_value(row_index, &time.as_millisecond().to_le_bytes());
        }
        if keys_only {
            continue;
        }
        let mut set_text = |name, text: &[u8]| {
            let create = || Column::new(ColumnType::String, 0, 0);
            other_values.entry(name).or_insert_with(create).set_value(row_index, text);
        };
        if reading_key.is_some()
            && fields.match_reading(value, &mut cells)
            && limits.check_size(value.len(), cells.len()).is_ok()
        {
            cells.iter().for_each(|&(index, cell)| fields.set_cell(index, row_index, cell));
        } else if let Some((station, _)) = reading_key
            && let Ok(reading) = Reading::decode_within(value, limits)
            && quota.add_columns(station, &reading).is_ok()
        {
            fields.add_reading(row_index, &reading);
            if reading.has_inexact_number() {
                set_text("$text", value);
            }
        } else {
            let (name, text) = encode_other_value(value);
            set_text(name, text.as_bytes());
        }
    }
    let mut block = Block::new(row_count);
    let keys = build_column(ColumnType::String, &records[..row_count], |record| &record.key);
    for (name, column) in
        [("$key", keys), ("station", stations), ("time", times)].into_iter().chain(other_values)
    {
        block.add_column(name, "", column);
    }
    for (label, &index) in &fields.indexes {
        for column in std::mem::take(&mut fields.fields[index].columns).into_iter().flatten() {
            block.add_column(label.get_name(), label.get_unit(), column);
        }
    }
    (block, row_count)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    const VALUE_PATTERN: &str =
        r#"-?[0-9]{1,9}(\.[0-9]{0,9})?(e-?[0-9])?|"[aé\\"\t]{0,3}"|true|false|null|-"#;

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1), cases: 20_000, ..Default::default()
        })]

        #[test]
        fn matched_reading_equals_the_decoded_one(members in vec(("[a-d]", VALUE_PATTERN), 0..4)) {
            let mut fields = Fields::default();
            fields.add_reading(0, &Reading::decode(br#"{"$v":1,"a":1,"b":1,"c":1}"#).unwrap());
            let members = members.iter().map(|(label, value)| format!(r#","{label}":{value}"#));
            let stored = format!(r#"{{"$v":1{}}}"#, members.collect::<String>());
            let mut cells = Vec::new();
            if fields.match_reading(stored.as_bytes(), &mut cells) {
                let reading = Reading::decode(stored.as_bytes()).unwrap();
                prop_assert_eq!(cells.len(), reading.get_fields().len());
                for ((index, cell), field) in cells.into_iter().zip(reading.get_fields()) {
                    prop_assert_eq!(index, fields.indexes[&field.label.clone().into_owned()]);
                    let is_equal = match (cell, &field.value) {
                        (Cell::Number(left), Value::Number(right)) => left.to_bits() == right.to_f64().to_bits(),
                        (Cell::Boolean(left), Value::Boolean(right)) => left == *right,
                        (Cell::Text(left), Value::Text(right)) => left == right,
                        _ => false,
                    };
                    prop_assert!(is_equal, "{stored}");
                }
            }
        }
    }

    #[test]
    fn canonical_reading_with_known_labels_is_matched() {
        let mut fields = Fields::default();
        let stored = br#"{"$v":1,"a[%]":-0.25,"b":true,"c":"text"}"#;
        fields.add_reading(0, &Reading::decode(stored).unwrap());
        assert!(fields.match_reading(stored, &mut Vec::new()));
        assert!(fields.match_reading(br#"{"$v":1,"b":7}"#, &mut Vec::new()));
    }
}
