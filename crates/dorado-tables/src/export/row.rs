//! One record of a scan as a row of a table.

use std::{borrow::Cow, fmt::Display};

use dorado_readings::{
    Decoder, Field, Label, Reading, Value, decode_reading_key, limits::MAX_READING_BYTES,
    split_registry_key,
};
use jiff::Timestamp;

use super::OtherValues;

pub struct Row<'a> {
    pub key: Option<ReadingKey<'a>>,
    /// The fields of a reading, or else the key and the value under reserved labels.
    pub fields: Reading<'a>,
    /// The fields as members of a JSON object, if the stored value has them in that form.
    pub json_members: Option<&'a str>,
    /// The stored value, unless `fields` has it under a reserved label.
    pub stored: Option<&'a [u8]>,
}

#[derive(Clone, Copy)]
pub struct ReadingKey<'a> {
    pub station: &'a str,
    pub time: Timestamp,
    pub time_text: &'a str,
}

impl ReadingKey<'_> {
    fn parse(key: &str) -> Option<ReadingKey<'_>> {
        let (station, time) = decode_reading_key(key)?;
        Some(ReadingKey { station, time, time_text: &key[station.len() + 1..] })
    }
}

fn create_field<'a>(name: &'static str, text: Cow<'a, str>) -> Field<'a> {
    Field { label: Label::from_reserved(name), value: Value::Text(text) }
}

/// Returns the name of the column of a value that is not a reading, and its cell. Escapes can make
/// text six times as long, so a value beyond the length of a reading is in the shorter form.
pub fn encode_other_value(value: &[u8]) -> (&'static str, Cow<'_, str>) {
    let count_escape_bytes = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' => 1,
        ..0x20 => 5,
        _ => 0,
    };
    let is_compact = |_: &&str| {
        value.len() <= MAX_READING_BYTES
            || value.iter().map(count_escape_bytes).sum::<usize>() <= value.len() / 3
    };
    match str::from_utf8(value).ok().filter(is_compact) {
        Some(text) => ("$text", text.into()),
        None => ("$base64", base64_simd::STANDARD.encode_to_string(value).into()),
    }
}

impl<'a> Row<'a> {
    /// Counts the record in `other_values` if it is not a reading. Unless the format `keeps_digits`, a
    /// reading with a number that it would change also has its stored form in `$text`.
    pub fn decode(
        key: &'a str,
        value: &'a [u8],
        decoder: &mut Decoder<'a>,
        other_values: &mut OtherValues,
        keeps_digits: bool,
    ) -> Row<'a> {
        let reading_key = ReadingKey::parse(key);
        let cause = match reading_key.map(|_| decoder.decode_reading(value)) {
            Some(Ok((fields, _))) if !keeps_digits && fields.has_inexact_number() => {
                let mut fields = fields.get_fields().to_vec();
                fields.push(create_field("$text", String::from_utf8_lossy(value)));
                let fields = Reading::new(fields).expect("a reading has no reserved label");
                return Row { key: reading_key, fields, json_members: None, stored: None };
            }
            Some(Ok((fields, json_members))) => {
                return Row { key: reading_key, fields, json_members, stored: Some(value) };
            }
            Some(Err(error)) => error.to_string(),
            None => "key is not a station and a time".to_owned(),
        };
        Row::from_stored(key, value, cause, other_values)
    }

    /// Returns the row that has `value` under a reserved label, and counts it in `other_values`.
    pub fn from_stored(
        key: &'a str,
        value: &'a [u8],
        cause: impl Display,
        other_values: &mut OtherValues,
    ) -> Row<'a> {
        // Every backup has the registry, so it is no reason for a warning.
        if split_registry_key(key.as_bytes()).is_none() {
            other_values.count += 1;
            other_values.first.get_or_insert_with(|| (key.to_owned(), cause.to_string()));
        }
        let reading_key = ReadingKey::parse(key);
        let (name, text) = encode_other_value(value);
        let mut fields = vec![create_field(name, text)];
        fields.extend(reading_key.is_none().then(|| create_field("$key", key.into())));
        Row {
            key: reading_key,
            fields: Reading::new(fields).expect("the labels differ"),
            json_members: None,
            stored: None,
        }
    }
}
