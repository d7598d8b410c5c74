//! JSON Lines. The columns are the names seen so far, and a nested member is named `outer.inner`.

use std::{
    borrow::Cow,
    collections::HashMap,
    fmt,
    io::{BufRead, BufReader, Read},
};

use anyhow::{Context, ensure};
use dorado_readings::{Number, Value};
use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;

use super::{Cell, MAX_ROW_BYTES, NUL_REASON, RowSink, create_encoding_error, is_comment};
use crate::import::quote_text;

/// Objects that are nested deeper are kept as JSON text, as arrays are.
const MAX_DEPTH: usize = 8;

type Members<'a> = Vec<(Cow<'a, str>, Cell<'a>)>;

pub fn read_rows(text: impl Read, sink: &mut dyn RowSink) -> anyhow::Result<()> {
    let mut reader = BufReader::new(text);
    let (mut line, mut columns) = (Vec::new(), Columns::default());
    for number in 1.. {
        line.clear();
        let length = (&mut reader).take(MAX_ROW_BYTES as u64 + 1).read_until(b'\n', &mut line)?;
        ensure!(length <= MAX_ROW_BYTES, "line {number} has more than {MAX_ROW_BYTES} bytes");
        if length == 0 {
            break;
        }
        let line = str::from_utf8(&line).map_err(|_| create_encoding_error(number))?.trim();
        let line = match line.rsplit_once('\0') {
            Some(("", appended_line)) => appended_line,
            Some((_, appended_line)) => {
                sink.reject_row(number, NUL_REASON.into())?;
                Some(appended_line).filter(|line| line.starts_with('{')).unwrap_or_default()
            }
            None => line,
        };
        let line = &*replace_non_finite(line);
        let mut members = Vec::with_capacity(columns.names.len());
        match parse_object(line, "", 0, &mut members) {
            _ if line.is_empty() => continue,
            _ if is_comment_line(line) => {
                // A row that was commented out states nothing about the others.
                if !line.ends_with('}') || !line.contains("\":") || columns.names.is_empty() {
                    let text = line.trim_matches(|c| "#/*%;!` ".contains(c));
                    sink.add_comment_row(vec![text.into()]);
                }
                continue;
            }
            Err(error) if columns.names.is_empty() && error.is_eof() => {
                return Err(error)
                    .context("expected one whole object on each line, as `jq -c` writes");
            }
            Err(error) => {
                let cause = error.to_string().replace(" at line 1 ", " at ");
                sink.reject_row(number, format!("line is not a JSON object: {cause}"))?;
                continue;
            }
            Ok(()) => {}
        }
        let column_count = columns.names.len();
        let cells = columns.arrange_cells(members);
        if columns.names.len() > column_count || column_count == 0 {
            sink.set_headers(&columns.names).with_context(|| format!("line {number}"))?;
        }
        match cells {
            Ok(cells) => sink.accept_row(number, &cells)?,
            Err(reason) => sink.reject_row(number, reason)?,
        }
    }
    Ok(())
}

/// Returns true for a comment, and for the further lines of a block comment.
pub fn is_comment_line(line: &str) -> bool {
    is_comment(line) || line.starts_with(['*', ';']) || line.ends_with("*/") && !line.contains('{')
}

/// Replaces `NaN` outside strings with `null`, and `Infinity` with text. Python writes both.
fn replace_non_finite(line: &str) -> Cow<'_, str> {
    if !line.contains("NaN") && !line.contains("Infinity") {
        return line.into();
    }
    let (mut is_in_string, mut is_escaped) = (false, false);
    let parts = line.split_inclusive(['"', '\\']).map(|part| {
        let replaced = match is_in_string {
            true => part.into(),
            false => (part.replace("NaN", "null").replace("-Infinity", "\"-inf\""))
                .replace("Infinity", "\"inf\""),
        };
        let is_syntax = !is_escaped || part.len() > 1;
        is_in_string ^= is_syntax && part.ends_with('"');
        is_escaped = is_syntax && part.ends_with('\\');
        replaced
    });
    parts.collect::<String>().into()
}

#[derive(Default)]
struct Columns {
    names: Vec<String>,
    indices: HashMap<String, usize>,
}

impl Columns {
    /// Returns the cell of each column, after adding the columns that are new.
    fn arrange_cells<'a>(&mut self, members: Members<'a>) -> Result<Vec<Cell<'a>>, String> {
        let mut cells = vec![Cell::Missing; self.names.len()];
        for (position, (name, cell)) in members.into_iter().enumerate() {
            let index = match self.names.get(position) {
                Some(expected) if *expected == name => position,
                _ => *self.indices.entry(name.to_string()).or_insert_with(|| {
                    self.names.push(name.to_string());
                    cells.push(Cell::Missing);
                    cells.len() - 1
                }),
            };
            if !matches!(std::mem::replace(&mut cells[index], cell), Cell::Missing) {
                return Err(format!("member {} occurs twice", quote_text(&name)));
            }
        }
        Ok(cells)
    }
}

fn parse_object<'a>(
    json: &'a str,
    prefix: &str,
    depth: usize,
    members: &mut Members<'a>,
) -> serde_json::Result<()> {
    for (JsonString(name), json) in list_members(json)? {
        let name = if prefix.is_empty() { name } else { format!("{prefix}.{name}").into() };
        let json = json.get();
        let value = match json.as_bytes()[0] {
            b'n' => None,
            b'{' if depth < MAX_DEPTH => {
                parse_object(json, &name, depth + 1, members)?;
                continue;
            }
            b't' | b'f' => Some(Value::Boolean(json == "true")),
            b'"' => Some(Value::Text(serde_json::from_str::<JsonString>(json)?.0)),
            _ if json.contains(['e', 'E']) && json.parse::<f64>().is_ok() => {
                json.parse().ok().and_then(Value::from_f64)
            }
            _ => Some(Number::parse(json).map_or(Value::Text(json.into()), Value::Number)),
        };
        members.push((name, value.map_or(Cell::Missing, Cell::Typed)));
    }
    Ok(())
}

pub fn list_members(json: &str) -> serde_json::Result<Vec<(JsonString<'_>, &RawValue)>> {
    let mut deserializer = serde_json::Deserializer::from_str(json);
    let members = deserializer.deserialize_map(MemberVisitor)?;
    deserializer.end().map(|()| members)
}

#[derive(Deserialize)]
pub struct JsonString<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// Keeps repeated names, which a map would merge.
struct MemberVisitor;

impl<'a> Visitor<'a> for MemberVisitor {
    type Value = Vec<(JsonString<'a>, &'a RawValue)>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut members: M) -> Result<Self::Value, M::Error> {
        std::iter::from_fn(|| members.next_entry().transpose()).collect()
    }
}
