//! The rows of an export in JSON Lines.

use std::io::BufRead;

use dorado_readings::{Reading, Value};

use super::{AbsentMarks, Mismatch, Record, RowVisitor, append_line, create_record};
use crate::{
    import::source::{
        NUL_REASON,
        json::{JsonString, is_comment_line, list_members},
    },
    spelling::parse_exported_number,
};

const ROW_PREFIX: &str = r#"{"station":"#;

/// `first_number` is the line number of the start of `text`.
pub fn visit_rows(
    mut text: impl BufRead,
    first_number: u64,
    visit: &mut RowVisitor,
) -> anyhow::Result<()> {
    let mut line = Vec::new();
    for number in first_number.. {
        line.clear();
        if !append_line(&mut text, &mut line)? {
            break;
        }
        // A whole row may follow the NUL bytes that a power cut has left.
        let row = line.rsplit(|byte| *byte == 0).next().unwrap_or_default();
        let row = if row.starts_with(ROW_PREFIX.as_bytes()) { row } else { &line };
        let has_truncated_row = line[..line.len() - row.len()].iter().any(|byte| *byte != 0);
        if has_truncated_row && !visit(number, Err(Mismatch::Damaged(NUL_REASON.into())))?
            || !row.trim_ascii().is_empty()
                && !is_comment_line(&String::from_utf8_lossy(row))
                && !visit(number, parse_row(row))?
        {
            break;
        }
    }
    Ok(())
}

fn parse_row(line: &[u8]) -> Result<Record, Mismatch> {
    let line = str::from_utf8(line).map_err(|_| Mismatch::Damaged("line is not UTF-8".into()))?;
    let members = list_members(line).map_err(|error| {
        let is_foreign = ["NaN", "Infinity"].iter().any(|text| line.contains(text));
        match is_foreign {
            true => Mismatch::Foreign,
            false => Mismatch::Damaged(format!("line is not a JSON object: {error}")),
        }
    })?;
    let [(JsonString(first), station), (JsonString(second), time), fields @ ..] = &members[..]
    else {
        return Err(Mismatch::Foreign);
    };
    if first != "station" || second != "time" || !fields.is_sorted_by(|a, b| a.0.0 < b.0.0) {
        return Err(Mismatch::Foreign);
    }
    let [station, time] = [station, time].map(|json| {
        serde_json::from_str::<Option<String>>(json.get()).map_err(|_| Mismatch::Foreign)
    });
    let cells = fields.iter().map(|(name, json)| Some((&*name.0, parse_value(json.get())?)));
    let cells = cells.collect::<Option<Vec<_>>>().ok_or(Mismatch::Foreign)?;
    let mut absent_marks = AbsentMarks::default();
    if !line.trim_end_matches(['\r', '\n']).ends_with(' ') {
        cells.iter().for_each(|(label, value)| absent_marks.add_unmarked_value(label, value));
    }
    let record = create_record(&station?.unwrap_or_default(), &time?.unwrap_or_default(), cells)?;
    Ok(Record { absent_marks, ..record })
}

/// Returns `None` for a null, an array and an object.
fn parse_value(json: &str) -> Option<Value<'_>> {
    if json.starts_with('"') {
        return Some(Value::Text(serde_json::from_str::<JsonString>(json).ok()?.0));
    }
    parse_exported_number(json).map(Value::Number).or_else(|| {
        // A boolean, or a number that keeps its digits because no float has them.
        let stored = format!(r#"{{"$v":1,"value":{json}}}"#);
        Some(
            Reading::decode(stored.as_bytes())
                .ok()?
                .get_fields()
                .first()?
                .value
                .clone()
                .into_owned(),
        )
    })
}
