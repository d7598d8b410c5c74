//! The conventions of a file, as a pure function of its profile and the flags.

use dorado_readings::time::{DateOrder, TimeFormat};

use super::{
    DecimalMark, HourFraction, ImportOptions,
    notation::ColumnProfile,
    profile::{DATE_ORDERS, FileProfile},
    zone_columns::{ZoneStatement, find_qualified_zone, list_zone_statements},
};

/// A convention is `None` if the file leaves it open. That is an ambiguity if a cell depends on it.
pub struct ImportSchema {
    pub date_order: Option<DateOrder>,
    pub hour_fraction: Option<HourFraction>,
    /// The pattern of the times, if they are months and no flag sets their format.
    pub month_pattern: Option<&'static str>,
    /// True if `AM` in a field can belong to the time.
    pub may_have_meridiem: bool,
    /// The message for a field that may be the day of a year and a month.
    pub day_ambiguity: Option<String>,
    /// What the rows above the header and the comments say about the zone.
    pub zone_statements: Vec<ZoneStatement>,
    pub separator: Option<u8>,
    pub decimal_mark: Option<DecimalMark>,
    /// True if some column has zero-padded values with a quality code.
    pub has_padded_codes: bool,
    /// True if the zone in the time's header is among `zone_statements`, and so replaces no `--time-zone`.
    pub has_qualified_zone: bool,
    columns: Vec<ColumnSchema>,
}

#[derive(Clone, Copy, Default)]
pub struct ColumnSchema {
    pub profile: ColumnProfile,
    /// True if a number of the column requires the file's decimal mark, so the other one groups digits.
    pub confirms_decimal_mark: bool,
}

pub fn infer_schema(profile: &FileProfile, options: &ImportOptions) -> ImportSchema {
    let decimal_mark = options.decimal_mark.or(profile.first_decimal_mark);
    let create_column = |(index, column): (usize, &ColumnProfile)| ColumnSchema {
        profile: *column,
        confirms_decimal_mark: decimal_mark
            .is_some_and(|mark| profile.column_marks.contains(&(index, mark))),
    };
    let descriptions =
        profile.preamble.iter().chain(&profile.comments).flatten().chain(&profile.field_headers);
    let month_pattern = (profile.months.infer_pattern(&profile.time_headers, descriptions))
        .filter(|_| options.time.format == TimeFormat::Automatic);
    let mut zone_statements =
        list_zone_statements(&[&profile.preamble[..], &profile.comments].concat());
    let qualified_zone = find_qualified_zone(&profile.time_headers.join("; "));
    let has_qualified_zone = qualified_zone.is_some();
    zone_statements.extend(qualified_zone);
    ImportSchema {
        has_qualified_zone,
        month_pattern,
        date_order: options.time.date_order.or_else(|| infer_date_order(profile)),
        hour_fraction: options.hour_fraction.or_else(|| profile.hours.infer_fraction()),
        may_have_meridiem: !profile.has_24_hour_time,
        day_ambiguity: (profile
            .day_columns
            .describe_ambiguity(&profile.time_headers, month_pattern))
        .filter(|_| options.time_columns.is_empty()),
        zone_statements,
        separator: profile.separator,
        decimal_mark,
        has_padded_codes: profile.columns.iter().any(ColumnProfile::has_padded_codes),
        columns: profile.columns.iter().enumerate().map(create_column).collect(),
    }
}

/// Returns the only order that the dates allow, or the one of them that a header such as
/// `Date (MM/DD/YYYY)` states.
fn infer_date_order(profile: &FileProfile) -> Option<DateOrder> {
    let mut orders = DATE_ORDERS.to_vec();
    orders.retain(|order| !profile.excludes_date_order[*order as usize]);
    if orders.len() > 1 {
        let header = profile.time_headers.first()?.to_lowercase().replace(['/', '.', '-'], "");
        orders.retain(|order| header.contains(["ddmmyy", "mmddyy", "yymmdd"][*order as usize]));
    }
    (orders.len() == 1).then(|| orders[0])
}

impl ImportSchema {
    pub fn get_column(&self, index: usize) -> ColumnSchema {
        self.columns.get(index).copied().unwrap_or_default()
    }

    /// Returns the conventions that no flag has set, each after a comma.
    pub fn describe_inferences(&self, options: &ImportOptions) -> String {
        let order = self.date_order.filter(|_| options.time.date_order.is_none());
        let fraction = self.hour_fraction.filter(|_| options.hour_fraction.is_none());
        let descriptions = [
            order.map(|order| format!(", date order {order:?}")),
            fraction.map(|fraction| format!(", hour fraction {fraction:?}")),
            self.month_pattern.map(|_| ", each month at its first day".into()),
        ];
        descriptions.into_iter().flatten().collect::<String>().to_lowercase()
    }
}
