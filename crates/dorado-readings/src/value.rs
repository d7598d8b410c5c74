//! The value of one field.
//!
//! A number is kept as its shortest decimal text. So equal numbers have equal bytes whatever their
//! source, and the text formats are imported and exported without a conversion to binary.

use std::borrow::Cow;

/// Every decimal with this many digits survives a round trip through an `f64`.
const MAX_EXACT_DIGIT_COUNT: usize = 15;
/// The number that consoles and archives write for a missing value.
pub const MISSING_NUMBER: &str = "-9999";
/// Spellings of a missing value, in any letter case.
const MISSING_SPELLINGS: [&str; 8] = ["na", "n/a", "#n/a", "nan", "null", "none", "\\n", "<na>"];

/// The value of a field. A missing value is an absent field.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    /// A finite number.
    Number(Number<'a>),
    /// Any text.
    Text(Cow<'a, str>),
    /// True or false.
    Boolean(bool),
}

/// The text of a JSON number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Number<'a>(pub(crate) Cow<'a, str>);

impl<'a> Value<'a> {
    /// Returns the number, or `None` for NaN. An infinity becomes text.
    pub fn from_f64(number: f64) -> Option<Value<'static>> {
        match Number::from_f64(number) {
            Some(number) => Some(Value::Number(number)),
            None => (!number.is_nan()).then(|| Value::Text(number.to_string().into())),
        }
    }

    /// Returns the number that `text` spells with a decimal point, or else the text.
    ///
    /// An integer with leading zeros is taken for a code, such as `007`, unless `has_unit`.
    pub fn from_text(text: &'a str, has_unit: bool) -> Value<'a> {
        let is_code = matches!(text.as_bytes(), [b'0', rest @ ..]
            if !has_unit && !rest.is_empty() && rest.iter().all(u8::is_ascii_digit));
        match Number::parse(text) {
            Some(number) if !is_code => Value::Number(number),
            _ => Value::Text(text.into()),
        }
    }

    /// Returns the value as text, without quotes.
    pub fn as_str(&self) -> &str {
        match self {
            Value::Number(Number(text)) | Value::Text(text) => text,
            Value::Boolean(true) => "true",
            Value::Boolean(false) => "false",
        }
    }

    /// Returns a value that borrows from this one.
    pub fn as_borrowed(&self) -> Value<'_> {
        match self {
            Value::Number(Number(text)) => Value::Number(Number(Cow::Borrowed(text))),
            Value::Text(text) => Value::Text(Cow::Borrowed(text)),
            Value::Boolean(flag) => Value::Boolean(*flag),
        }
    }

    /// Returns a value that borrows nothing.
    pub fn into_owned(self) -> Value<'static> {
        match self {
            Value::Number(number) => Value::Number(number.into_owned()),
            Value::Text(text) => Value::Text(text.into_owned().into()),
            Value::Boolean(flag) => Value::Boolean(flag),
        }
    }
}

impl<'a> Number<'a> {
    /// Returns `None` unless `number` is finite.
    pub fn from_f64(number: f64) -> Option<Number<'static>> {
        let text = match number.abs() {
            0.0 => "0".to_owned(),
            1e-15..1e15 => number.to_string(),
            _ => format!("{number:e}"),
        };
        number.is_finite().then_some(Number(text.into()))
    }

    /// Parses a decimal number. Returns `None` for other text, for an integer that an `f64` would
    /// round, and for text such as `12E3`, which is more often an identifier.
    pub fn parse(text: &'a str) -> Option<Number<'a>> {
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        let integer_length = count_leading_digits(unsigned);
        let (fraction_length, rest) = match unsigned[integer_length..].strip_prefix('.') {
            Some(fraction) => (count_leading_digits(fraction), fraction),
            None => (0, &unsigned[integer_length..]),
        };
        let (exponent, digit_count) = (&rest[fraction_length..], integer_length + fraction_length);
        let has_point = integer_length + rest.len() < unsigned.len();
        if digit_count == 0 {
            return None;
        }
        if exponent.is_empty() && digit_count <= MAX_EXACT_DIGIT_COUNT {
            let is_plain = !text.starts_with('+')
                && (integer_length == 1 || integer_length > 1 && !unsigned.starts_with('0'));
            if is_plain {
                let text = if has_point { text.trim_end_matches('0') } else { text };
                let text = text.strip_suffix('.').unwrap_or(text);
                return Some(Number(Cow::Borrowed(if text == "-0" { "0" } else { text })));
            }
        }
        let number: f64 = text.parse().ok()?;
        let is_number = match (has_point, exponent.is_empty()) {
            (true, _) => true,
            (false, true) => number.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64,
            (false, false) => exponent.contains(['-', '+']),
        };
        Number::from_f64(number).filter(|_| is_number)
    }

    /// Returns the shortest spelling of this number, such as `20` for `20.0`.
    pub fn to_canonical(&self) -> Number<'_> {
        Number::parse(&self.0).unwrap_or(Number(Cow::Borrowed(&self.0)))
    }

    /// Returns a number that borrows nothing.
    pub fn into_owned(self) -> Number<'static> {
        Number(self.0.into_owned().into())
    }

    /// Returns false for a number that changes as an `f64`, such as an integer of 20 digits.
    pub fn is_exact(&self) -> bool {
        Number::parse(&self.0).is_some()
            || Number::from_f64(self.to_f64()).is_some_and(|number| number.0 == self.0)
    }

    /// Returns the nearest `f64`.
    pub fn to_f64(&self) -> f64 {
        self.0.parse().expect("a JSON number is a valid f64")
    }
}

/// Returns true if `text` is empty, a word such as `N/A`, or dashes such as `--` and `--.-`.
pub fn is_missing_spelling(text: &str) -> bool {
    if text.as_bytes().last().is_some_and(u8::is_ascii_digit) {
        return false;
    }
    text.chars().all(|c| matches!(c, '-' | '–' | '—' | '.' | ','))
        || text.len() <= 4 && MISSING_SPELLINGS.iter().any(|other| other.eq_ignore_ascii_case(text))
}

fn count_leading_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_digit).count()
}
