//! The columns of a block or of a table.

use dorado_readings::Label;

/// A value for each label, sorted by label.
pub struct Columns<T> {
    pub entries: Vec<(Label<'static>, T)>,
}

impl<T> Default for Columns<T> {
    fn default() -> Self {
        Columns { entries: Vec::new() }
    }
}

impl<T> Columns<T> {
    /// Returns the value of `label`, which `create` makes if it is new.
    ///
    /// `cursor` starts at 0 for each row. Rows usually have the same labels, and they are sorted,
    /// so the entry at the cursor is tried first.
    pub fn get_or_insert(
        &mut self,
        label: &Label,
        cursor: &mut usize,
        create: impl FnOnce() -> T,
    ) -> &mut T {
        let index = match self.entries.get(*cursor) {
            Some((expected, _)) if expected == label => Ok(*cursor),
            _ => self.entries.binary_search_by(|(other, _)| other.as_str().cmp(label.as_str())),
        };
        if let Err(index) = index {
            self.entries.insert(index, (label.clone().into_owned(), create()));
        }
        let (Ok(index) | Err(index)) = index;
        *cursor = index + 1;
        &mut self.entries[index].1
    }
}
