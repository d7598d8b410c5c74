//! What the text of a CSV cell means: a number with either decimal mark, or text.

use dorado_readings::{Number, Value};

use super::{DecimalMark, quote_text};

/// Characters that group thousands and are never a decimal mark.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{2009}', '\u{a0}', '\u{202f}', '\'', '’'];

/// The number that a cell spells with each decimal mark.
pub struct NumberMeanings<'a> {
    with_point: Option<Number<'a>>,
    with_comma: Option<Number<'a>>,
}

impl<'a> NumberMeanings<'a> {
    pub fn new(text: &'a str) -> NumberMeanings<'a> {
        if !text.starts_with(|c: char| c.is_ascii_digit() || ['-', '+', '.', ',', '−'].contains(&c))
        {
            return NumberMeanings { with_point: None, with_comma: None };
        }
        let Some(number) = Number::parse(text) else {
            let (with_point, with_comma) =
                (parse_grouped(text, '.', ','), parse_grouped(text, ',', '.'));
            return NumberMeanings { with_point, with_comma };
        };
        let with_comma = match text.bytes().rev().position(|byte| byte == b'.') {
            None => Some(number.clone()),
            Some(3) => parse_grouped(text, ',', '.'),
            Some(_) => None,
        };
        NumberMeanings { with_point: Some(number), with_comma }
    }

    pub fn is_number(&self) -> bool {
        self.with_point.is_some() || self.with_comma.is_some()
    }

    /// Returns the only mark with which the cell is a number.
    pub fn find_required_mark(&self) -> Option<DecimalMark> {
        match (&self.with_point, &self.with_comma) {
            (Some(_), None) => Some(DecimalMark::Point),
            (None, Some(_)) => Some(DecimalMark::Comma),
            _ => None,
        }
    }

    /// Returns true if the cell has the same meaning with both marks.
    pub fn is_independent_of_mark(&self) -> bool {
        self.with_point == self.with_comma
    }

    pub fn into_number(self, mark: DecimalMark) -> Option<Number<'a>> {
        match mark {
            DecimalMark::Point => self.with_point,
            DecimalMark::Comma => self.with_comma,
        }
    }
}

fn parse_grouped(text: &str, decimal_mark: char, group_mark: char) -> Option<Number<'static>> {
    let unsigned = text.strip_prefix(['-', '+', '−']).unwrap_or(text);
    let integer = unsigned.split(decimal_mark).next()?;
    let fraction = unsigned[integer.len()..].strip_prefix(decimal_mark);
    let mut plain = String::from(if text.starts_with(['-', '−']) { "-" } else { "" });
    for (index, group) in
        integer.split(|c| c == group_mark || GROUP_SEPARATORS.contains(&c)).enumerate()
    {
        let is_valid = match index {
            0 if group.len() == integer.len() => true,
            0 => (1..=3).contains(&group.len()) && !group.starts_with('0'),
            _ => group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit()),
        };
        is_valid.then(|| plain.push_str(group))?;
    }
    if let Some(fraction) = fraction {
        plain.extend([".", fraction]);
    }
    Number::parse(&plain).map(Number::into_owned)
}

/// The types of the values of one column, for a warning about numbers that stayed text.
#[derive(Default)]
pub struct ColumnTypes {
    has_number: bool,
    text_count: u64,
    /// The row and the start of the first text.
    first_text: Option<(u64, String)>,
}

impl ColumnTypes {
    pub fn count_value(&mut self, row_number: u64, value: &Value) {
        match value {
            Value::Number(_) => self.has_number = true,
            _ => {
                self.text_count += 1;
                self.first_text.get_or_insert_with(|| (row_number, quote_text(value.as_str())));
            }
        }
    }

    pub fn describe_mixture(&self, header: &str) -> Option<String> {
        let (row_number, text) = self.first_text.as_ref().filter(|_| self.has_number)?;
        Some(format!(
            "column {} has numbers, but {text} in row {row_number} is kept as text ({} such values); \
             --missing would drop it",
            quote_text(header),
            self.text_count
        ))
    }
}
