//! The typed columns of Parquet and Arrow: their values in a block, and their names in a table.

use dorado_readings::{Label, Value};
use jiff::Timestamp;
use parquet::data_type::ByteArray;

use super::{Row, columns::Columns};
use crate::attributes::{Attributes, BOOLEAN_PREFIX, TEXT_PREFIX, name_columns};

/// The types of a field's values, and the prefix that the column of each has unless it is the first.
/// So one text among numbers does not turn them into strings.
const FIELD_TYPES: [(ColumnType, &str); 3] = [
    (ColumnType::Number, ""),
    (ColumnType::Boolean, BOOLEAN_PREFIX),
    (ColumnType::Text, TEXT_PREFIX),
];

/// The label of a field, and an index of [`FIELD_TYPES`].
pub type TypedField = (Label<'static>, usize);

/// The types of fields are first, in the order in which they claim the name of their field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColumnType {
    Number,
    Boolean,
    Text,
    Time,
}

impl ColumnType {
    pub fn from_value(value: &Value) -> ColumnType {
        match value {
            Value::Number(_) => ColumnType::Number,
            Value::Boolean(_) => ColumnType::Boolean,
            Value::Text(_) => ColumnType::Text,
        }
    }
}

/// The values of one column of a block. Only the vector of its type has any.
pub struct ColumnBuilder {
    pub column_type: ColumnType,
    /// The rows that have a value. A flag for each row would make sparse columns long.
    row_indexes: Vec<u16>,
    pub numbers: Vec<f64>,
    pub flags: Vec<bool>,
    pub texts: Vec<ByteArray>,
    pub times: Vec<i64>,
}

impl ColumnBuilder {
    pub fn new(column_type: ColumnType) -> ColumnBuilder {
        let (row_indexes, numbers, flags, texts, times) = Default::default();
        ColumnBuilder { column_type, row_indexes, numbers, flags, texts, times }
    }

    fn mark_present(&mut self, row_index: usize) {
        self.row_indexes.push(row_index.try_into().expect("a block has at most 65,536 rows"));
    }

    /// Returns `T::from(true)` for each of `row_count` rows that has a value.
    pub fn list_validity<T: Clone + From<bool>>(&self, row_count: usize) -> Vec<T> {
        let mut validity = vec![T::from(false); row_count];
        self.row_indexes.iter().for_each(|index| validity[usize::from(*index)] = true.into());
        validity
    }

    pub fn add_time(&mut self, row_index: usize, time: Timestamp) {
        self.mark_present(row_index);
        self.times.push(time.as_millisecond());
    }

    /// Adds `value`, which has the type of the column.
    pub fn add_value(&mut self, row_index: usize, value: &Value) {
        self.mark_present(row_index);
        match value {
            Value::Number(number) => self.numbers.push(number.to_f64()),
            Value::Boolean(flag) => self.flags.push(*flag),
            Value::Text(text) => {
                let repeated = self.texts.last().filter(|last| last.data() == text.as_bytes());
                self.texts.push(repeated.cloned().unwrap_or_else(|| (&**text).into()));
            }
        }
    }
}

/// The columns of one block of rows.
pub struct BlockBuilder {
    pub row_count: usize,
    stations: ColumnBuilder,
    times: ColumnBuilder,
    columns: Columns<[Option<ColumnBuilder>; 3]>,
}

impl BlockBuilder {
    pub fn new() -> BlockBuilder {
        let [stations, times] = [ColumnType::Text, ColumnType::Time].map(ColumnBuilder::new);
        BlockBuilder { row_count: 0, stations, times, columns: Columns::default() }
    }

    pub fn add_row(&mut self, row: &Row) {
        if let Some(key) = row.key {
            self.stations.add_value(self.row_count, &Value::Text(key.station.into()));
            self.times.add_time(self.row_count, key.time);
        }
        let mut cursor = 0;
        for field in row.fields.get_fields() {
            let column_type = ColumnType::from_value(&field.value);
            let builders = self.columns.get_or_insert(&field.label, &mut cursor, Default::default);
            builders[column_type as usize]
                .get_or_insert_with(|| ColumnBuilder::new(column_type))
                .add_value(self.row_count, &field.value);
        }
        self.row_count += 1;
    }

    /// Returns the sorted fields, and the columns of the station, the time and those fields.
    pub fn finish(self) -> (Vec<TypedField>, Vec<ColumnBuilder>) {
        let (mut fields, mut columns) = (Vec::new(), vec![self.stations, self.times]);
        for (label, builders) in self.columns.entries {
            for (type_index, builder) in builders.into_iter().enumerate() {
                if let Some(builder) = builder {
                    columns.push(builder);
                    fields.push((label.clone(), type_index));
                }
            }
        }
        (fields, columns)
    }
}

/// The fields of all blocks. For each of [`FIELD_TYPES`], true if the field has such a value.
#[derive(Default)]
pub struct SchemaBuilder(Columns<[bool; 3]>);

impl SchemaBuilder {
    pub fn add_fields(&mut self, fields: &[TypedField]) {
        let mut cursor = 0;
        for (label, type_index) in fields {
            self.0.get_or_insert(label, &mut cursor, Default::default)[*type_index] = true;
        }
    }

    pub fn finish(self) -> Schema {
        let labels: Vec<_> = self.0.entries.iter().map(|(label, _)| label).collect();
        let (field_names, attributes) = name_columns(&labels);
        let mut names = vec!["station".to_owned(), "time".to_owned()];
        let mut types = vec![ColumnType::Text, ColumnType::Time];
        let mut fields = Vec::new();
        for ((label, has_type), name) in self.0.entries.iter().zip(field_names) {
            for (rank, type_index) in (0..has_type.len()).filter(|at| has_type[*at]).enumerate() {
                let (column_type, prefix) = FIELD_TYPES[type_index];
                names.push(if rank == 0 { name.clone() } else { format!("{prefix}{name}") });
                types.push(column_type);
                fields.push((label.clone(), type_index));
            }
        }
        Schema { names, types, attributes, fields }
    }
}

/// The columns of a table: the station, the time, and then the fields.
pub struct Schema {
    pub names: Vec<String>,
    pub types: Vec<ColumnType>,
    pub attributes: Attributes,
    fields: Vec<TypedField>,
}

impl Schema {
    /// Returns for each column whether a block with the sorted `block_fields` has it.
    pub fn list_presence(&self, block_fields: &[TypedField]) -> impl Iterator<Item = bool> {
        let has_field = self.fields.iter().map(|field| block_fields.binary_search(field).is_ok());
        [true; 2].into_iter().chain(has_field)
    }
}
