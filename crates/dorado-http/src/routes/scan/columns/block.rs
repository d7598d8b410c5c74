//! Columns in the memory layout of Apache Arrow, and the frame that carries one block of them.

use bytes::{BufMut, Bytes};
use serde::Serialize;

/// Arrow requires that each buffer starts at a multiple of this.
const BUFFER_ALIGNMENT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ColumnType {
    Float64,
    Uint32,
    /// One byte for each row, 0 or 1.
    Boolean,
    /// Milliseconds since the Unix epoch, as an i64.
    Timestamp,
    String,
    Binary,
}

impl ColumnType {
    /// Returns the bytes of each value, or `None` if the column has offsets.
    fn get_width(self) -> Option<usize> {
        match self {
            ColumnType::Float64 | ColumnType::Timestamp => Some(8),
            ColumnType::Uint32 => Some(4),
            ColumnType::Boolean => Some(1),
            ColumnType::String | ColumnType::Binary => None,
        }
    }
}

/// A row that gets no value is null.
pub struct Column {
    column_type: ColumnType,
    row_count: usize,
    null_rows: Vec<usize>,
    /// Little-endian: 0, and then the end of each row in `data`. Empty for a fixed width.
    offsets: Vec<u8>,
    data: Vec<u8>,
}

impl Column {
    /// Reserves memory for `row_count` rows, and `data_bytes` if they have no fixed width.
    pub fn new(column_type: ColumnType, row_count: usize, data_bytes: usize) -> Column {
        let mut offsets = Vec::new();
        if column_type.get_width().is_none() {
            offsets.reserve(4 * (row_count + 1));
            offsets.put_u32_le(0);
        }
        let capacity = column_type.get_width().map_or(data_bytes, |width| width * row_count);
        let data = Vec::with_capacity(capacity);
        Column { column_type, row_count: 0, null_rows: Vec::new(), offsets, data }
    }

    /// Sets the value of `row_index`, which is after every row that has one. A number is
    /// little-endian.
    #[inline(always)]
    pub fn set_value(&mut self, row_index: usize, value: &[u8]) {
        if self.row_count < row_index {
            self.append_nulls(row_index);
        }
        self.data.extend_from_slice(value);
        self.end_row();
    }

    #[cold]
    fn append_nulls(&mut self, row_count: usize) {
        while self.row_count < row_count {
            self.null_rows.push(self.row_count);
            self.data.put_bytes(0, self.column_type.get_width().unwrap_or(0));
            self.end_row();
        }
    }

    #[inline(always)]
    fn end_row(&mut self) {
        self.row_count += 1;
        if !self.offsets.is_empty() {
            self.offsets.extend_from_slice(&(self.data.len() as u32).to_le_bytes());
        }
    }

    /// Returns the validity bitmap, which is empty if no row is null, the offsets and the data.
    fn into_buffers(mut self, row_count: usize) -> [Vec<u8>; 3] {
        self.append_nulls(row_count);
        let bitmap_bytes = if self.null_rows.is_empty() { 0 } else { row_count.div_ceil(8) };
        let mut validity = vec![u8::MAX; bitmap_bytes];
        self.null_rows.iter().for_each(|row| validity[row / 8] &= !(1 << (row % 8)));
        [validity, self.offsets, self.data]
    }
}

#[derive(Serialize)]
struct ColumnHeader {
    name: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    unit: String,
    #[serde(rename = "type")]
    column_type: ColumnType,
    lengths: [usize; 3],
}

/// The header of a block's frame, and the buffers that make up its value.
#[derive(Serialize)]
pub struct Block {
    row_count: usize,
    columns: Vec<ColumnHeader>,
    #[serde(skip)]
    buffers: Vec<Vec<u8>>,
}

impl Block {
    pub fn new(row_count: usize) -> Block {
        Block { row_count, columns: Vec::new(), buffers: Vec::new() }
    }

    pub fn add_column(&mut self, name: &str, unit: &str, column: Column) {
        let column_type = column.column_type;
        let buffers = column.into_buffers(self.row_count);
        let lengths = buffers.each_ref().map(Vec::len);
        self.columns.push(ColumnHeader {
            name: name.into(),
            unit: unit.into(),
            column_type,
            lengths,
        });
        self.buffers.extend(buffers);
    }

    pub fn encode_frame(&self) -> Bytes {
        let header = serde_json::to_vec(self).expect("a struct serializes into a Vec");
        let pad_length = |buffer: &Vec<u8>| buffer.len().next_multiple_of(BUFFER_ALIGNMENT);
        let value_length: usize = self.buffers.iter().map(pad_length).sum();
        let mut frame = Vec::with_capacity(8 + header.len() + value_length);
        frame.put_u32(header.len() as u32);
        frame.put_u32(value_length as u32);
        frame.extend_from_slice(&header);
        for buffer in &self.buffers {
            frame.extend_from_slice(buffer);
            frame.put_bytes(0, pad_length(buffer) - buffer.len());
        }
        frame.into()
    }
}
