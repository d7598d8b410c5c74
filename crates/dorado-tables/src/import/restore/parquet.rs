//! The rows of an export in Parquet.

use std::{
    fs::File,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use anyhow::ensure;
use jiff::Timestamp;

use super::{Mismatch, Record, RowVisitor, create_record};
use crate::{
    attributes::split_type_prefix,
    import::{
        ImportOptions,
        headers::has_export_headers,
        source::{Cell, RowSink, open_stored_forms, read_rows},
    },
    stored_forms::StoredFormReader,
};

pub fn visit_rows(
    path: &Path,
    progress: Arc<AtomicU64>,
    visit: &mut RowVisitor,
) -> anyhow::Result<()> {
    let stored_forms = open_stored_forms(File::open(path)?)?;
    read_rows(
        path,
        &ImportOptions::default(),
        progress,
        &mut RecordSink { labels: Vec::new(), stored_forms, visit },
    )
}

struct RecordSink<'a, 'b> {
    labels: Vec<String>,
    stored_forms: Option<StoredFormReader>,
    visit: &'a mut RowVisitor<'b>,
}

impl RowSink for RecordSink<'_, '_> {
    fn set_headers(&mut self, headers: &[String]) -> anyhow::Result<()> {
        ensure!(has_export_headers(headers), "export does not start with station and time");
        self.labels = headers.iter().map(|header| split_type_prefix(header).1.into()).collect();
        Ok(())
    }

    fn accept_row(&mut self, number: u64, cells: &[Cell]) -> anyhow::Result<()> {
        let get_value = |index: usize| match &cells[index] {
            Cell::Typed(value) => Some(value),
            _ => None,
        };
        let time = cells[1].get_text().parse::<Timestamp>();
        let time = time.map(|time| format!("{time:.3}")).unwrap_or_default();
        let values = (2..cells.len()).filter_map(|index| {
            Some((self.labels[index].as_str(), get_value(index)?.as_borrowed()))
        });
        let station = get_value(0).map_or("", |station| station.as_str());
        let stored =
            self.stored_forms.as_mut().map_or(Ok(None), StoredFormReader::read_stored_form)?;
        let record = create_record(station, &time, values.collect());
        let record =
            record.map(|record| Record { value: stored.unwrap_or(record.value), ..record });
        (self.visit)(number, record).map(drop)
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        (self.visit)(number, Err(Mismatch::Damaged(reason))).map(drop)
    }
}
