//! JSON Lines. Each row names its fields, so a block is written as soon as it is encoded.

use std::io::Write;

use bytes::Bytes;
use dorado_readings::{Decoder, limits::RowLimits};

use super::{BlockWriter, Resources, Row};
use crate::spelling::needs_literal_mark;

/// Appends `prefix` and a JSON object for each of `records`, which are keys and values.
pub fn append_json_rows(
    text: &mut Vec<u8>,
    prefix: &[u8],
    records: &[(String, Bytes)],
    limits: RowLimits,
) {
    let (mut decoder, mut other_values) = (Decoder::new(limits), Default::default());
    for (key, value) in records {
        text.extend_from_slice(prefix);
        append_row(text, Row::decode(key, value, &mut decoder, &mut other_values, true));
    }
}

fn append_row(text: &mut Vec<u8>, Row { key, fields, json_members, .. }: Row) {
    let parts = [
        ("{\"station\":", key.map(|key| key.station)),
        (",\"time\":", key.map(|key| key.time_text)),
    ];
    for (name, part) in parts {
        text.extend_from_slice(name.as_bytes());
        serde_json::to_writer(&mut *text, &part).expect("a string serializes into a Vec");
    }
    match json_members {
        Some(members) => text.extend_from_slice(members.as_bytes()),
        None => fields.append_json_members(text),
    }
    let needs_mark = fields
        .get_fields()
        .iter()
        .any(|field| needs_literal_mark(field.label.as_str(), &field.value));
    text.extend_from_slice(if needs_mark { b"} " } else { b"}" });
}

pub struct JsonLinesWriter;

impl BlockWriter for JsonLinesWriter {
    type Block = Vec<u8>;
    const KEEPS_DIGITS: bool = true;
    const HAS_COLUMNS: bool = false;

    fn new(_: Resources) -> JsonLinesWriter {
        JsonLinesWriter
    }

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<Vec<u8>> {
        let mut text = Vec::with_capacity(rows.size_hint().1.unwrap_or(0) * 320);
        for row in rows {
            append_row(&mut text, row);
            text.push(b'\n');
        }
        Ok(text)
    }

    fn add_block(&mut self, text: Vec<u8>, output: &mut dyn Write) -> anyhow::Result<()> {
        Ok(output.write_all(&text)?)
    }

    fn finish(self, _output: &mut (dyn Write + Send)) -> anyhow::Result<()> {
        Ok(())
    }
}
