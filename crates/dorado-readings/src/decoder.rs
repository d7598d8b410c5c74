//! Decodes a sequence of readings, using that neighbours usually have the same labels.

use std::borrow::Cow;

use crate::{DecodeError, Field, Label, Number, Reading, Value, limits::RowLimits};

const OPENING: &str = r#"{"$v":1"#;
const MIN_MATCHED_BYTES_PER_LABEL: usize = 4;

/// Gives the results of [`Reading::decode`]. A canonical reading that has only labels of the last
/// fully parsed one is matched against those, which are already checked and sorted.
#[derive(Default)]
pub struct Decoder<'a> {
    limits: RowLimits,
    labels: Vec<&'a str>,
}

impl<'a> Decoder<'a> {
    /// Returns a decoder of rows with `limits`. The default has those of readings.
    pub fn new(limits: RowLimits) -> Decoder<'a> {
        Decoder { limits, labels: Vec::new() }
    }

    /// Parses the stored form. If it was matched, also returns its text for
    /// [`Reading::append_json_members`].
    pub fn decode_reading(
        &mut self,
        stored: &'a [u8],
    ) -> Result<(Reading<'a>, Option<&'a str>), DecodeError> {
        self.limits.check_size(stored.len(), 0)?;
        let members = str::from_utf8(stored)
            .ok()
            .and_then(|text| text.strip_prefix(OPENING)?.strip_suffix('}'));
        if let Some(fields) = members.and_then(|members| self.match_fields(members)) {
            return Ok((Reading { fields }, members));
        }
        let reading = Reading::decode_within(stored, self.limits)?;
        // A label is borrowed only if it has no escapes.
        let labels = reading.fields.iter().filter_map(|field| match field.label.0 {
            Cow::Borrowed(label) => Some(label),
            Cow::Owned(_) => None,
        });
        self.labels = labels.collect();
        Ok((reading, None))
    }

    fn match_fields(&self, mut members: &'a str) -> Option<Vec<Field<'a>>> {
        // Otherwise each short reading would cost as much as the long one before it.
        if self.labels.len() * MIN_MATCHED_BYTES_PER_LABEL > members.len() {
            return None;
        }
        let mut fields = Vec::with_capacity(self.labels.len());
        for label in &self.labels {
            let after_label = members.strip_prefix(",\"").and_then(|rest| rest.strip_prefix(label));
            if let Some(json) = after_label.and_then(|rest| rest.strip_prefix("\":")) {
                let (value, length) = match_value(json)?;
                fields.push(Field { label: Label(Cow::Borrowed(label)), value });
                members = &json[length..];
            }
        }
        members.is_empty().then_some(fields)
    }
}

/// Returns the plain decimal or unescaped string at the start of `json`, and its length.
fn match_value(json: &str) -> Option<(Value<'_>, usize)> {
    let bytes = json.as_bytes();
    if let Some(text) = json.strip_prefix('"') {
        let length = text.bytes().position(|byte| matches!(byte, b'"' | b'\\' | ..0x20))?;
        return (bytes[length + 1] == b'"')
            .then(|| (Value::Text(text[..length].into()), length + 2));
    }
    let skip_digits = |start: usize| {
        let count = bytes[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(start + count)
    };
    let start = usize::from(json.starts_with('-'));
    let mut end = if bytes.get(start) == Some(&b'0') { start + 1 } else { skip_digits(start)? };
    if bytes.get(end) == Some(&b'.') {
        end = skip_digits(end + 1)?;
    }
    Some((Value::Number(Number(json[..end].into())), end))
}
