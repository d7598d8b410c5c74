//! Finds the parameters in the request target of a console.
//!
//! A console appends its parameters to the path that its owner typed, and adds no `?` or `&`. So the
//! first parameter may follow any text, as in `/upload.phpID=8812` or `/upload?site=1ID=8812`.

use crate::{units::find_protocol_unit, upload::is_protocol_name};

/// The longest name that the protocols define, with a sensor number.
const MAX_NAME_BYTES: usize = 24;

/// Returns the form-encoded parameters of `target`, which is the path and any query.
pub fn extract_query(target: &str) -> String {
    let Some(equals_index) = target.find('=') else { return String::new() };
    let prefix = &target[..equals_index];
    let name_index = prefix.rfind(['?', '&']).map_or_else(|| find_name(prefix), |index| index + 1);
    let mut query = target[name_index..].to_owned();
    let has_parameter = |query: &str, name: &str| {
        let mut names = query.split('&').filter_map(|pair| Some(pair.split_once('=')?.0));
        names.any(|other| other.eq_ignore_ascii_case(name))
    };
    for name in ["PASSKEY", "PASSWORD", "ID", "dateutc"] {
        let is_expected = name != "ID" || has_parameter(&query, "PASSWORD");
        if is_expected
            && !has_parameter(&query, name)
            && let Some(index) = query.find(&format!("{name}="))
            // A later parameter such as `lastdateutc` is a field.
            && (name != "dateutc" || query[..index].rfind('&') <= query[..index].rfind('=') || !query[..index].ends_with(|c: char| c.is_ascii_alphabetic() || c == '_'))
        {
            let separator_index = query[..index].trim_end_matches('?').len();
            query.replace_range(separator_index..index, "&");
        }
    }
    query
}

/// Returns the index of the longest suffix of `path` that is the name of a known parameter, or else
/// that of its last segment.
fn find_name(path: &str) -> usize {
    let segment_index = path.rfind('/').map_or(0, |index| index + 1);
    let is_known = |name: &str| {
        name.starts_with(|c: char| c.is_ascii_alphabetic())
            && (is_protocol_name(name) || !find_protocol_unit(name).is_empty())
    };
    (segment_index.max(path.len().saturating_sub(MAX_NAME_BYTES))..path.len())
        .find(|index| path.get(*index..).is_some_and(is_known))
        .unwrap_or(segment_index)
}
