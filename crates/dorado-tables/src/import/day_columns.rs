//! Finds the day of a table whose headers name only a year and a month.

use super::{
    headers::{format_flag_names, is_quantity_name},
    layout::Layout,
    quote_text,
    source::Cell,
};

/// The fields beside the year and the month, with the meanings that their cells have ruled out.
#[derive(Default)]
pub struct DayColumns(Option<Vec<DayColumn>>);

struct DayColumn {
    index: usize,
    header: String,
    has_value: bool,
    excludes_day_of_month: bool,
    excludes_day_of_year: bool,
}

impl DayColumns {
    pub fn add_row(&mut self, layout: &Layout, cells: &[Cell]) {
        let Some((indices, first_day)) = layout.find_month(cells) else { return };
        for column in self.0.get_or_insert_with(|| list_candidates(layout, indices)) {
            let text = cells[column.index].get_text();
            if text.is_empty() {
                continue;
            }
            let day = text.trim_end_matches(".0").parse::<i16>().unwrap_or(0);
            let days = 1..=i16::from(first_day.days_in_month());
            column.has_value = true;
            column.excludes_day_of_month |= !days.contains(&day);
            column.excludes_day_of_year |=
                !days.contains(&day.saturating_sub(first_day.day_of_year() - 1));
        }
    }

    /// Returns the message for the first column in which every value is a day of its row's month.
    /// `month_pattern` is that of a time in one column.
    pub fn describe_ambiguity(
        &self,
        time_headers: &[String],
        month_pattern: Option<&str>,
    ) -> Option<String> {
        let column = self.0.iter().flatten().find(|column| {
            column.has_value && !(column.excludes_day_of_month && column.excludes_day_of_year)
        })?;
        let flags = match (time_headers, column.excludes_day_of_month) {
            ([year, _], true) => {
                format_flag_names(&[year, &column.header]) + " --time-format '%Y %j'"
            }
            ([year, month], false) => format_flag_names(&[year, month, &column.header]),
            ([month], false) => {
                let names = format_flag_names(&[month, &column.header]);
                format!("{names} --time-format '{} %d'", month_pattern?)
            }
            _ => return None,
        };
        Some(format!(
            "column {} may be the day: set --time-column {flags}, or --time-column {} if it is a field",
            quote_text(&column.header),
            format_flag_names(&Vec::from_iter(time_headers.iter().map(String::as_str)))
        ))
    }
}

fn list_candidates(layout: &Layout, time_indices: &[usize]) -> Vec<DayColumn> {
    let fields = layout.fields.iter().filter(|field| {
        time_indices.iter().any(|index| index.abs_diff(field.index) == 1)
            && !field.has_unit
            && !is_quantity_name(&field.header)
    });
    Vec::from_iter(fields.map(|field| DayColumn {
        index: field.index,
        header: field.header.clone(),
        has_value: false,
        excludes_day_of_month: false,
        excludes_day_of_year: false,
    }))
}
