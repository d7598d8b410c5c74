//! The names of the columns of a Parquet export, and the metadata that maps them back to labels.

use std::collections::{BTreeMap, HashSet};

use dorado_readings::Label;
use serde::{Deserialize, Serialize};

/// The key of the Parquet metadata from which pandas restores `DataFrame.attrs`.
pub const ATTRIBUTES_KEY: &str = "PANDAS_ATTRS";
/// The name of the root of an export's schema.
pub const SCHEMA_NAME: &str = "readings";
/// Precedes the name of the column with the booleans of a field that also has numbers.
pub const BOOLEAN_PREFIX: &str = "$boolean:";
/// Precedes the name of the column with the text of a field that also has numbers or booleans.
pub const TEXT_PREFIX: &str = "$text:";

/// The value of [`ATTRIBUTES_KEY`]. Both maps are by column name.
#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Attributes {
    pub units: BTreeMap<String, String>,
    /// The label of each column whose name has a suffix.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
}

/// Returns the prefix of a column name, or the empty string, and the rest.
pub fn split_type_prefix(name: &str) -> (&str, &str) {
    let prefix = [BOOLEAN_PREFIX, TEXT_PREFIX].into_iter().find(|prefix| name.starts_with(prefix));
    name.split_at(prefix.map_or(0, str::len))
}

/// Returns the column name of each of `labels`, which is the label. Other programs ignore metadata,
/// so only the name keeps units apart. SQL ignores letter case, so `uv[%]` after `UV[%]` is `uv_2[%]`.
pub fn name_columns(labels: &[&Label]) -> (Vec<String>, Attributes) {
    let mut names: Vec<String> = labels.iter().map(|label| label.to_string()).collect();
    let mut taken_names: HashSet<String> = names.iter().map(|n| n.to_ascii_lowercase()).collect();
    let mut seen_names = HashSet::new();
    let mut attributes = Attributes::default();
    for (name, label) in names.iter_mut().zip(labels) {
        if !seen_names.insert(name.to_ascii_lowercase()) {
            *name = (2..)
                .map(|ordinal| {
                    let (field_name, unit_suffix) = name.split_at(label.get_name().len());
                    format!("{field_name}_{ordinal}{unit_suffix}")
                })
                .find(|candidate| taken_names.insert(candidate.to_ascii_lowercase()))
                .expect("the names are finite");
            attributes.labels.insert(name.clone(), label.to_string());
        }
        if !label.get_unit().is_empty() {
            attributes.units.insert(name.clone(), label.get_unit().to_owned());
        }
    }
    (names, attributes)
}
