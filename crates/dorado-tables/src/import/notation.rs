//! Numbers in the notations of spreadsheets and web pages, such as `9.6 °C`, `1E5` and `1.5-`.

use dorado_readings::is_unit;

use super::cells::NumberMeanings;

/// A cell that is no plain number, but may be a number.
pub struct Notation<'a> {
    /// The plain number, with the decimal mark of the cell.
    pub number: String,
    /// The unit after it, or the empty string.
    pub unit: &'a str,
    pub ambiguity: Option<Ambiguity>,
}

/// Why the rest of the column must decide whether a cell is a number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ambiguity {
    /// `12E3` may be an identifier.
    UnsignedExponent,
    /// `8s` may be a value with a quality flag.
    LetterUnit,
    /// `(1.5)` is negative in a spreadsheet, and uncertain in the tables of weather services.
    Parentheses,
}

impl<'a> Notation<'a> {
    pub fn parse(text: &'a str) -> Option<Notation<'a>> {
        if !text.starts_with(|c: char| c.is_numeric() || "+-−–－.,('=".contains(c)) {
            return None;
        }
        let strip = |opening, closing| text.strip_prefix(opening)?.strip_suffix(closing);
        if let Some(inner) = strip("(", ')') {
            let inner = Notation::parse(inner.trim())?;
            let number = format!("-{}", inner.number);
            return (NumberMeanings::new(&number).is_number()).then_some(Notation {
                number,
                ambiguity: Some(Ambiguity::Parentheses),
                ..inner
            });
        }
        // A spreadsheet keeps both forms from being converted.
        let text = strip("=\"", '"').or(text.strip_prefix('\'')).unwrap_or(text);
        let is_unit_start = |(index, c): &(usize, char)| {
            let is_exponent = || {
                let exponent = text[index + 1..].trim_start_matches(['+', '-']);
                exponent.starts_with(|c: char| c.is_ascii_digit())
            };
            (c.is_alphabetic() || "°%‰℃℉".contains(*c)) && !("eE".contains(*c) && is_exponent())
        };
        let unit_index = text.char_indices().find(is_unit_start).map_or(text.len(), |(at, _)| at);
        let (digits, unit) = text.split_at(unit_index);
        let mut number = normalize_digits(digits.trim_end());
        let mut ambiguity = None;
        if let Some(index) = number.find(['e', 'E'])
            && !NumberMeanings::new(&number).is_number()
        {
            number.insert(index + 1, '+');
            ambiguity = Some(Ambiguity::UnsignedExponent);
        } else if unit.len() == 1 && unit != "%" {
            ambiguity = Some(Ambiguity::LetterUnit);
        }
        (NumberMeanings::new(&number).is_number() && (unit.is_empty() || is_unit(unit)))
            .then_some(Notation { number, unit, ambiguity })
    }
}

/// Returns true if `text` is a number whatever the other cells of its column are.
pub fn is_number_notation(text: &str) -> bool {
    Notation::parse(text).is_some_and(|notation| notation.ambiguity.is_none())
        && !has_leading_zero(text)
        && !text.contains(',')
}

/// Returns `text` in ASCII, with its sign directly before its digits.
fn normalize_digits(text: &str) -> String {
    let convert = |c: char| match c {
        '−' | '–' => '-',
        '！'..='～' => char::from((u32::from(c) - u32::from('！')) as u8 + b'!'),
        _ => c,
    };
    let text: String = text.chars().map(convert).collect();
    match (text.strip_suffix('-'), text.split_at_checked(1)) {
        (Some(digits), _) => format!("-{}", digits.trim_end()),
        (_, Some((sign @ ("+" | "-"), digits))) => format!("{sign}{}", digits.trim_start()),
        _ => text,
    }
}

/// Returns true if `text` has the form of `+0096,1`: in NOAA's archives a value of fixed width and
/// its quality code, and elsewhere a number with a decimal comma.
pub fn may_have_quality_code(text: &str) -> bool {
    let Some((value, code)) = text.split_once(',') else { return false };
    let digits = value.trim_start_matches(['+', '-']);
    code.len() == 1
        && digits.bytes().all(|byte| byte.is_ascii_digit())
        && match digits.len() {
            ..3 => false,
            3 => value.starts_with('+') || digits.starts_with('0'),
            4 => digits.len() < value.len() || digits.starts_with('0'),
            _ => true,
        }
}

/// What the cells of one column have in common.
#[derive(Clone, Copy, Default)]
pub struct ColumnProfile {
    /// A number without leading zeros or any notation.
    pub has_plain_number: bool,
    /// A cell that is no number in any notation.
    pub has_text: bool,
    /// The length of the cells for which [`may_have_quality_code`] holds.
    coded_length: Option<usize>,
    /// A number for which it does not hold, or one of another length.
    has_uncoded_number: bool,
    has_padded_value: bool,
}

impl ColumnProfile {
    /// Adds a cell that is not a missing value.
    pub fn add_cell(&mut self, text: &str) {
        let is_number = NumberMeanings::new(text).is_number();
        self.has_plain_number |= is_number && !has_leading_zero(text);
        self.has_text = self.has_text || !is_number && Notation::parse(text).is_none();
        if may_have_quality_code(text) && *self.coded_length.get_or_insert(text.len()) == text.len()
        {
            let unsigned = text.trim_start_matches(['+', '-']);
            self.has_padded_value |= unsigned.starts_with('0') && unsigned.find(',') >= Some(4);
        } else {
            self.has_uncoded_number |= is_number;
        }
    }

    /// Returns true if a further plain number would not change the profile.
    pub fn is_numeric(&self) -> bool {
        self.has_plain_number && self.has_uncoded_number
    }

    /// Returns true if every number may have a quality code, and all have one width.
    pub fn has_coded_form(&self) -> bool {
        self.coded_length.is_some() && !self.has_uncoded_number
    }

    /// Returns true if the numbers have that form, and are also padded with zeros to four digits.
    pub fn has_padded_codes(&self) -> bool {
        self.has_coded_form() && self.has_padded_value
    }
}

/// Returns true for an integer such as `045`.
pub fn has_leading_zero(text: &str) -> bool {
    text.len() > 1 && text.starts_with('0') && text.bytes().all(|byte| byte.is_ascii_digit())
}
