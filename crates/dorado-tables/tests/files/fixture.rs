//! Imports and exports in memory.

use dorado_readings::time::TimeOptions;
use dorado_tables::{
    export::{ExportFormat, create_exporter},
    import::{ImportOptions, ReadingSink, read_file},
};

/// Each reading as `KEY VALUE`, and each rejected row as `NUMBER: REASON`.
#[derive(Default)]
struct Lines(Vec<String>);

impl ReadingSink for Lines {
    fn accept_reading(&mut self, _number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        self.0.push(format!("{key} {}", str::from_utf8(value)?));
        Ok(())
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        self.0.push(format!("{number}: {reason}"));
        Ok(())
    }
}

pub fn import_bytes(
    contents: impl AsRef<[u8]>,
    options: &ImportOptions,
) -> Result<Vec<String>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    let mut lines = Lines::default();
    let result = read_file(file.path(), options, Default::default(), &mut lines);
    result.map(|summary| [lines.0, summary.warnings].concat()).map_err(|error| format!("{error:#}"))
}

/// As [`import_bytes`], with only the fields of each reading, and without their quotes.
pub fn import_fields(contents: impl AsRef<[u8]>, options: &ImportOptions) -> Vec<String> {
    let select_fields = |line: String| match line.split_once(r#"{"$v":1"#) {
        Some((_, fields)) => fields.trim_matches([',', '}']).replace('"', ""),
        None => line,
    };
    import_bytes(contents, options).unwrap().into_iter().map(select_fields).collect()
}

/// Returns the options `--station 8812 --time-zone UTC`.
pub fn create_options() -> ImportOptions {
    ImportOptions {
        station: Some("8812".into()),
        time: TimeOptions::from_utc(),
        ..Default::default()
    }
}

/// Exports `records`, each of which is `KEY VALUE`, and returns the count of other values too.
pub fn export_records(format: ExportFormat, records: &[impl AsRef<[u8]>]) -> (Vec<u8>, u64) {
    let mut output = Vec::new();
    let mut exporter = create_exporter(format, &mut output);
    for record in records.iter().map(AsRef::as_ref) {
        let (key, value) = record.split_at(record.iter().position(|byte| *byte == b' ').unwrap());
        exporter
            .add_record(str::from_utf8(key).unwrap().into(), value[1..].to_vec().into())
            .unwrap();
    }
    let count = exporter.finish().unwrap().count;
    (output, count)
}
