//! Finds the values that an export would have [marked](needs_literal_mark), in a file that has not.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use dorado_readings::{Field, Reading, Value};

use super::visit_text_records;
use crate::{
    import::{
        ImportOptions, headers::is_ignored, layout::FieldColumn, sentinels::SentinelStatistics,
    },
    spelling::{has_other_meaning, needs_literal_mark},
};

/// The marks that one row lacks.
#[derive(Clone, Default)]
pub struct AbsentMarks {
    /// True if a value has another meaning in every file that is not an export.
    pub has_other_meaning: bool,
    /// The columns with a number such as 999.9, which is a sentinel only as an outlier.
    pub labels: Vec<String>,
}

impl AbsentMarks {
    pub fn add_unmarked_value(&mut self, label: &str, value: &Value) {
        if needs_literal_mark(label, value) {
            match has_other_meaning(value) {
                true => self.has_other_meaning = true,
                false => self.labels.push(label.to_owned()),
            }
        }
    }
}

/// Returns true if one of the columns `labels` has an outlier that no flag explains.
pub fn has_unmarked_outlier(
    path: &Path,
    options: &ImportOptions,
    labels: BTreeSet<String>,
) -> anyhow::Result<bool> {
    let mut columns = BTreeMap::new();
    for label in labels.into_iter().filter(|label| !is_ignored(label, options)) {
        let column = FieldColumn::new(0, std::slice::from_ref(&label), options, true);
        columns.insert(label, (column, SentinelStatistics::default()));
    }
    if columns.is_empty() {
        return Ok(false);
    }
    visit_text_records(path, options, |row_number, _, stored| {
        for Field { label, value } in Reading::decode(stored).unwrap_or_default().get_fields() {
            if let Some((column, statistics)) = columns.get_mut(label.as_str())
                && let Value::Number(number) = value
                && !column.is_missing_number(value)
            {
                statistics.add_number(row_number, number.to_f64(), None);
            }
        }
    })?;
    Ok(columns.values().any(|(column, statistics)| statistics.list_outliers(column).count() > 0))
}
