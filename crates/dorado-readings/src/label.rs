//! The name of a field together with its unit.

use std::{borrow::Cow, fmt};

use crate::unit_symbols::{is_unit, is_unit_of};

/// `name[unit]`, or `name` if the unit is unknown or the field has none.
///
/// The unit is part of a field's identity, so values in different units never share a column.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Label<'a>(pub(crate) Cow<'a, str>);

impl<'a> Label<'a> {
    /// Returns the label of a field. An empty `unit` is no unit. A reserved `name` gets the prefix
    /// `_`, and brackets in `unit` become parentheses.
    pub fn new(name: &str, unit: &str) -> Label<'static> {
        let label = Label(Cow::Owned(match unit {
            "" => name.to_owned(),
            _ => format!("{name}[{}]", unit.replace('[', "(").replace(']', ")")),
        }));
        if is_reserved_name(label.get_name()) { Label(format!("_{label}").into()) } else { label }
    }

    /// Returns the label for a column's header. Its unit is in brackets, or is a known unit in
    /// parentheses or at the end. A qualifier such as `(2m)` or `[10 min]` stays in the name.
    pub fn from_header(header: &str) -> Label<'static> {
        Label::parse_header(header, true)
    }

    /// Returns true if the import of some release has stored `header` as a label, unchanged. Exports have such
    /// labels without quotes, so a new form of a header must not change the result.
    pub fn is_stored_header(header: &str) -> bool {
        Label::parse_header(header, false).as_str() == header
    }

    fn parse_header(header: &str, allows_final_remark: bool) -> Label<'static> {
        let header = header.trim();
        if let Some((name, unit)) = split_unit(header, "[", ']') {
            let (name, unit) = (name.trim_end(), unit.trim());
            let is_qualifier = unit.starts_with(|c| matches!(c, '1'..='9'))
                && unit.contains(char::is_alphabetic)
                && !unit.starts_with("1e")
                && !unit.starts_with("10^")
                && !is_unit(unit);
            return match is_qualifier {
                true => Label::parse_header(&format!("{name} ({unit})"), allows_final_remark),
                false => Label::new(name, unit),
            };
        }
        // A remark may follow the unit, as in `Temp, °F (LGR S/N: 1001)`.
        if let Some((start, remark)) = split_unit(header, " (", ')')
            && remark.contains(':')
            && let Some((name, unit)) = start
                .rsplit_once(", ")
                .filter(|(name, unit)| is_unit_of(name, unit))
                .or_else(|| split_final_unit(start))
        {
            return Label::new(&format!("{name} ({remark})"), unit);
        }
        // So it does in `Temp (°F) LGR S/N: 1001` and `Temp (°F) #1001`.
        if allows_final_remark
            && let Some((start, remark)) = header.split_once(") ")
            && remark.contains([':', '#'])
            && let Some((name, unit)) = start.rsplit_once('(')
            && !name.is_empty()
            && is_unit_of(name, unit)
        {
            return Label::new(&format!("{} {remark}", name.trim_end()), unit);
        }
        let in_parentheses = (split_unit(header, "(", ')').or(split_unit(header, "（", '）')))
            .filter(|(name, unit)| is_unit_of(name, unit.trim()));
        let (name, unit) =
            in_parentheses.or_else(|| split_final_unit(header)).unwrap_or((header, ""));
        Label::new(name.trim_end(), unit.trim())
    }

    /// Returns the label that an export has written as `header`.
    pub fn from_exported_header(header: &str) -> Label<'static> {
        Label::new(header, "")
    }

    /// Returns the label of a column that an export adds, such as `$text`.
    pub const fn from_reserved(name: &'static str) -> Label<'static> {
        Label(Cow::Borrowed(name))
    }

    /// Returns the name without the unit.
    pub fn get_name(&self) -> &str {
        split_unit(&self.0, "[", ']').map_or(&self.0, |(name, _)| name)
    }

    /// Returns the unit, or the empty string.
    pub fn get_unit(&self) -> &str {
        split_unit(&self.0, "[", ']').map_or("", |(_, unit)| unit)
    }

    /// Returns the whole label.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns a label that borrows from this one.
    pub fn as_borrowed(&self) -> Label<'_> {
        Label(Cow::Borrowed(&self.0))
    }

    /// Returns a label that borrows nothing.
    pub fn into_owned(self) -> Label<'static> {
        Label(Cow::Owned(self.0.into_owned()))
    }
}

impl fmt::Display for Label<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Returns true for the names of the columns that an export adds. SQL ignores their letter case.
pub(crate) fn is_reserved_name(name: &str) -> bool {
    name.starts_with('$')
        || name.eq_ignore_ascii_case("station")
        || name.eq_ignore_ascii_case("time")
}

/// Splits `Temp °C`, `Wind, m/s` and `Temperatur in °C`. A unit of only letters may be a word.
fn split_final_unit(header: &str) -> Option<(&str, &str)> {
    let (name, unit) = header.rsplit_once(' ')?;
    let name = name.strip_suffix(" in").unwrap_or(name).trim_end_matches([',', '/', ' ']);
    let has_symbol = unit.contains(['°', 'º', '℃', '℉', '%', '/']);
    (has_symbol && !name.is_empty() && is_unit(unit)).then_some((name, unit))
}

fn split_unit<'a>(label: &'a str, opening: &str, closing: char) -> Option<(&'a str, &'a str)> {
    let (name, unit) = label.strip_suffix(closing)?.rsplit_once(opening)?;
    (!name.is_empty() && !unit.is_empty() && !unit.contains(closing)).then_some((name, unit))
}
