//! JSON Lines. Each row names its fields, so a block is written as soon as it is encoded.

use std::io::Write;

use super::{BlockWriter, Row};
use crate::spelling::needs_literal_mark;

pub struct JsonLinesWriter;

impl BlockWriter for JsonLinesWriter {
    type Block = Vec<u8>;
    const KEEPS_DIGITS: bool = true;

    fn encode_block<'a>(rows: impl Iterator<Item = Row<'a>>) -> anyhow::Result<Vec<u8>> {
        let mut text = Vec::with_capacity(rows.size_hint().0 * 320);
        for Row { key, fields, json_members, .. } in rows {
            text.extend_from_slice(b"{\"station\":");
            serde_json::to_writer(&mut text, &key.map(|key| key.station))?;
            text.extend_from_slice(b",\"time\":");
            serde_json::to_writer(&mut text, &key.map(|key| key.time_text))?;
            match json_members {
                Some(members) => text.extend_from_slice(members.as_bytes()),
                None => fields.append_json_members(&mut text),
            }
            let needs_mark = fields
                .get_fields()
                .iter()
                .any(|field| needs_literal_mark(field.label.as_str(), &field.value));
            text.extend_from_slice(if needs_mark { b"} \n" } else { b"}\n" });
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
