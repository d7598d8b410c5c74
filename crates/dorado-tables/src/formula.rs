//! Keeps a spreadsheet from evaluating text in a CSV file, with a leading apostrophe.

/// Returns true if `text` gets an apostrophe. Text that has one gets another, so that
/// [`remove_apostrophe`] is the exact inverse.
pub fn needs_apostrophe(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.starts_with(['\t', '\r', '\n'])
        || text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// Returns the text of `cell`, if an export has added an apostrophe to it.
pub fn remove_apostrophe(cell: &str) -> Option<&str> {
    cell.strip_prefix('\'').filter(|text| needs_apostrophe(text))
}
