//! The stored form: one flat JSON object, whose first member is the version of the form.
//!
//! The encoding is canonical. Fields are sorted by label and numbers are in their shortest form, so
//! two readings are equal exactly if their bytes are.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{Error, MapAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::{
    Label, Number, Value,
    label::is_reserved_name,
    limits::{ExceededLimit, RowLimits},
};

const VERSION_NAME: &str = "$v";
/// The start of every version of the stored form.
const VERSION_PREFIX: &str = r#"{"$v":"#;
const VERSION: &str = "1";

/// One field of a reading.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field<'a> {
    /// Its name and unit.
    pub label: Label<'a>,
    /// Its value.
    pub value: Value<'a>,
}

/// The fields of one reading, sorted by label. The station and the time are in its key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reading<'a> {
    pub(crate) fields: Vec<Field<'a>>,
}

/// Two fields of a reading have this label.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("field {0:?} occurs twice")]
pub struct DuplicateField(pub String);

/// Why a stored value is not a reading.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The value is some other data.
    #[error("value is not a reading")]
    NotReading,
    /// The value is a reading in this version of the form.
    #[error("reading has version {0} of the stored form, and this program reads {VERSION}")]
    UnknownVersion(String),
    /// The value is too large for a reading.
    #[error(transparent)]
    TooLarge(#[from] ExceededLimit),
}

impl<'a> Reading<'a> {
    /// Returns the reading with `fields`, in any order.
    pub fn new(mut fields: Vec<Field<'a>>) -> Result<Reading<'a>, DuplicateField> {
        if !fields.is_sorted_by(|left, right| left.label < right.label) {
            fields.sort_unstable_by(|left, right| left.label.cmp(&right.label));
            if let Some(pair) = fields.windows(2).find(|pair| pair[0].label == pair[1].label) {
                return Err(DuplicateField(pair[0].label.to_string()));
            }
        }
        Ok(Reading { fields })
    }

    /// Returns the fields, sorted by label.
    pub fn get_fields(&self) -> &[Field<'a>] {
        &self.fields
    }

    /// Returns true if a column of floats would change one of the numbers.
    pub fn has_inexact_number(&self) -> bool {
        let is_inexact =
            |field: &Field| matches!(&field.value, Value::Number(number) if !number.is_exact());
        self.get_fields().iter().any(is_inexact)
    }

    /// Returns the stored form.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(16 + 24 * self.fields.len());
        output.extend_from_slice(VERSION_PREFIX.as_bytes());
        output.extend_from_slice(VERSION.as_bytes());
        self.append_json_members(&mut output);
        output.push(b'}');
        output
    }

    /// Returns the stored form with each number in its shortest spelling, which a decoded reading
    /// need not have.
    pub fn encode_canonically(&self) -> Vec<u8> {
        let fields = self.fields.iter().map(|Field { label, value }| Field {
            label: Label(label.as_str().into()),
            value: match value {
                Value::Number(number) => Value::Number(number.to_canonical()),
                _ => value.as_borrowed(),
            },
        });
        Reading { fields: fields.collect() }.encode()
    }

    /// Appends `,"label":value` for each field.
    pub fn append_json_members(&self, output: &mut Vec<u8>) {
        for Field { label, value } in &self.fields {
            output.push(b',');
            append_json_string(output, label.as_str());
            output.push(b':');
            match value {
                Value::Text(text) => append_json_string(output, text),
                _ => output.extend_from_slice(value.as_str().as_bytes()),
            }
        }
    }

    /// Parses the stored form. Other writers may add whitespace and nulls, and use any member order.
    /// A value beyond the [limits](crate::limits) is not parsed.
    pub fn decode(stored: &'a [u8]) -> Result<Reading<'a>, DecodeError> {
        Reading::decode_within(stored, RowLimits::READINGS)
    }

    /// Does the same for a row with other `limits`.
    pub fn decode_within(stored: &'a [u8], limits: RowLimits) -> Result<Reading<'a>, DecodeError> {
        limits.check_size(stored.len(), 0)?;
        if let Some(version) = find_leading_version(stored).filter(|version| *version != VERSION) {
            return Err(DecodeError::UnknownVersion(version.into()));
        }
        let text = str::from_utf8(stored).map_err(|_| DecodeError::NotReading)?;
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let mut fields = Vec::with_capacity(16);
        let result = deserializer.deserialize_map(ReadingVisitor(&mut fields, limits));
        limits.check_size(stored.len(), fields.len())?;
        result.and_then(|()| deserializer.end()).map_err(|_| DecodeError::NotReading)?;
        let reading = Reading::new(fields).map_err(|_| DecodeError::NotReading)?;
        limits.check_row(&reading, stored.len())?;
        Ok(reading)
    }
}

/// Returns the version if it is the first member. The rest of another version may not be JSON.
fn find_leading_version(stored: &[u8]) -> Option<&str> {
    let rest = ["{", "\"$v\"", ":"].iter().try_fold(stored.trim_ascii_start(), |rest, token| {
        Some(rest.strip_prefix(token.as_bytes())?.trim_ascii_start())
    })?;
    let digit_count = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
    str::from_utf8(&rest[..digit_count]).ok().filter(|version| !version.is_empty())
}

fn append_json_string(output: &mut Vec<u8>, text: &str) {
    serde_json::to_writer(output, text).expect("a string serializes into a Vec");
}

/// Serde borrows a `Cow` only if it is the direct type of a field.
#[derive(Deserialize)]
struct JsonString<'a>(#[serde(borrow)] Cow<'a, str>);

/// Appends the fields, and stops at the first one beyond the limit.
struct ReadingVisitor<'a, 'b>(&'b mut Vec<Field<'a>>, RowLimits);

impl<'a> Visitor<'a> for ReadingVisitor<'a, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a reading")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut members: M) -> Result<(), M::Error> {
        let mut has_version = false;
        while let Some((JsonString(label), json)) = members.next_entry::<_, &RawValue>()? {
            let json = json.get();
            if label == VERSION_NAME && !has_version && json.parse() == Ok(1.0) {
                has_version = true;
                continue;
            }
            let value = match json.as_bytes()[0] {
                b'n' => continue,
                b't' | b'f' => Value::Boolean(json == "true"),
                b'-' | b'0'..=b'9' => Value::Number(Number(json.into())),
                _ => {
                    Value::Text(serde_json::from_str::<JsonString>(json).map_err(Error::custom)?.0)
                }
            };
            let label = Label(label);
            if is_reserved_name(label.get_name()) {
                return Err(Error::custom("reserved name"));
            }
            self.0.push(Field { label, value });
            self.1.check_size(0, self.0.len()).map_err(Error::custom)?;
        }
        if !has_version {
            return Err(Error::missing_field(VERSION_NAME));
        }
        Ok(())
    }
}
