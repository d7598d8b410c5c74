//! One record of a scan as a row of a table.

use std::borrow::Cow;

use dorado_readings::{
    Decoder, Field, Label, Reading, Value, split_reading_key, split_registry_key,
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
        let (station, time) = split_reading_key(key)?;
        Some(ReadingKey { station, time, time_text: &key[station.len() + 1..] })
    }
}

fn create_field<'a>(name: &'static str, text: Cow<'a, str>) -> Field<'a> {
    Field { label: Label::from_reserved(name), value: Value::Text(text) }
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
        // Every backup has the registry, so it is no reason for a warning.
        if split_registry_key(key.as_bytes()).is_none() {
            other_values.count += 1;
            other_values.first.get_or_insert_with(|| (key.to_owned(), cause));
        }
        Row::from_stored(key, value)
    }

    /// Returns the row that has `value` under a reserved label.
    pub fn from_stored(key: &'a str, value: &'a [u8]) -> Row<'a> {
        let reading_key = ReadingKey::parse(key);
        let mut fields = vec![match str::from_utf8(value) {
            Ok(text) => create_field("$text", text.into()),
            Err(_) => create_field("$base64", base64_simd::STANDARD.encode_to_string(value).into()),
        }];
        fields.extend(reading_key.is_none().then(|| create_field("$key", key.into())));
        Row {
            key: reading_key,
            fields: Reading::new(fields).expect("the labels differ"),
            json_members: None,
            stored: None,
        }
    }
}
