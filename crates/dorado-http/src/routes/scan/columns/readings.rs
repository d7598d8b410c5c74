//! Turns stored readings into columns.

use std::collections::BTreeMap;

use dorado_node::Record;
use dorado_readings::{Decoder, Label, Reading, Value, split_reading_key};

use super::{
    block::{Block, Column, ColumnType},
    build_column,
};

/// A reading with more fields is returned as text.
const MAX_FIELD_COUNT: usize = 4096;
/// A block ends at this many rows times labels, so that sparse fields cannot inflate it.
const MAX_CELL_COUNT: usize = 1 << 17;

/// The columns of the labels that a block has so far.
#[derive(Default)]
struct Fields {
    /// Sorted by label. A label has a column for each type of value that occurs.
    entries: Vec<(Label<'static>, [Option<Column>; 3])>,
}

impl Fields {
    /// A new column reserves memory for up to `expected_row_count` rows.
    fn add_reading(&mut self, row_index: usize, reading: &Reading, expected_row_count: usize) {
        let label_count = 1 + self.entries.len() + reading.get_fields().len();
        let capacity = || expected_row_count.min(MAX_CELL_COUNT / label_count);
        let create = |column_type| move || Column::new(column_type, capacity(), 0);
        let mut index = 0;
        for field in reading.get_fields() {
            // The fields are sorted too, and most readings have the same ones.
            if self.entries.get(index).is_none_or(|(label, _)| *label != field.label) {
                index += self.entries[index..].partition_point(|(label, _)| *label < field.label);
                if self.entries.get(index).is_none_or(|(label, _)| *label != field.label) {
                    self.entries
                        .insert(index, (field.label.clone().into_owned(), Default::default()));
                }
            }
            let [numbers, flags, texts] = &mut self.entries[index].1;
            match &field.value {
                Value::Number(number) => (numbers.get_or_insert_with(create(ColumnType::Float64)))
                    .set_value(row_index, &number.to_f64().to_le_bytes()),
                Value::Boolean(flag) => (flags.get_or_insert_with(create(ColumnType::Boolean)))
                    .set_value(row_index, &[(*flag).into()]),
                Value::Text(text) => (texts.get_or_insert_with(create(ColumnType::String)))
                    .set_value(row_index, text.as_bytes()),
            }
            index += 1;
        }
    }
}

/// Returns a block of the first of `records`, and their number.
pub fn build_block(records: &[Record], keys_only: bool) -> (Block, usize) {
    let (mut decoder, mut fields) = (Decoder::default(), Fields::default());
    let mut stations = Column::new(ColumnType::String, records.len(), 0);
    let mut times = Column::new(ColumnType::Timestamp, records.len(), 0);
    let mut other_values = BTreeMap::new();
    let mut row_count = 0;
    for (row_index, Record { key, value, .. }) in records.iter().enumerate() {
        if row_index * fields.entries.len() > MAX_CELL_COUNT {
            break;
        }
        row_count += 1;
        let reading_key = str::from_utf8(key).ok().and_then(split_reading_key);
        if let Some((station, time)) = reading_key {
            stations.set_value(row_index, station.as_bytes());
            times.set_value(row_index, &time.as_millisecond().to_le_bytes());
        }
        if keys_only {
            continue;
        }
        if let Some(Ok((reading, _))) = reading_key.map(|_| decoder.decode_reading(value))
            && reading.get_fields().len() <= MAX_FIELD_COUNT
        {
            fields.add_reading(row_index, &reading, records.len());
            continue;
        }
        let mut set_text = |name, text: &[u8]| {
            let create = || Column::new(ColumnType::String, 0, 0);
            other_values.entry(name).or_insert_with(create).set_value(row_index, text);
        };
        match str::from_utf8(value) {
            Ok(_) => set_text("$text", value),
            Err(_) => set_text("$base64", base64_simd::STANDARD.encode_to_string(value).as_bytes()),
        }
    }
    let mut block = Block::new(row_count);
    let keys = build_column(ColumnType::String, &records[..row_count], |record| &record.key);
    let key_columns = [("$key", keys), ("station", stations), ("time", times)];
    for (name, column) in key_columns.into_iter().chain(other_values) {
        block.add_column(name, "", column);
    }
    for (label, columns) in fields.entries {
        for column in columns.into_iter().flatten() {
            block.add_column(label.get_name(), label.get_unit(), column);
        }
    }
    (block, row_count)
}
