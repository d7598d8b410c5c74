//! Imports and exports in memory.

use dorado_readings::time::TimeOptions;
use dorado_tables::{
    export::{ExportFormat, create_exporter},
    import::{ImportOptions, ReadingSink, read_file},
};

/// Each reading as `KEY VALUE`, and each rejected row as `NUMBER: REASON`.
#[derive(Default)]
struct Lines(Vec<String>, Vec<Pair>);

type Pair = (String, Vec<u8>);

impl ReadingSink for Lines {
    fn accept_reading(&mut self, _number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        self.0.push(format!("{key} {}", String::from_utf8_lossy(value)));
        self.1.push((key.into(), value.into()));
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
    import_files(&[contents], options)
}

pub fn import_files(
    files: &[impl AsRef<[u8]>],
    options: &ImportOptions,
) -> Result<Vec<String>, String> {
    import_files_with_suffix(files, "", options)
}

/// As [`import_files`], with file names that end in `suffix`.
pub fn import_files_with_suffix(
    files: &[impl AsRef<[u8]>],
    suffix: &str,
    options: &ImportOptions,
) -> Result<Vec<String>, String> {
    read_files(files, suffix, options).map(|lines| lines.0)
}

/// As [`import_bytes`], for a file with others beside it.
pub fn import_path(path: &std::path::Path, options: &ImportOptions) -> Vec<String> {
    let mut lines = Lines::default();
    read_file(path, options, Default::default(), &mut Default::default(), &mut lines).unwrap();
    lines.0
}

/// Returns the key and the value of each row that is not rejected.
pub fn import_pairs(contents: &[u8]) -> Result<Vec<Pair>, String> {
    read_files(&[contents], "", &ImportOptions::default()).map(|lines| lines.1)
}

fn read_files(
    files: &[impl AsRef<[u8]>],
    suffix: &str,
    options: &ImportOptions,
) -> Result<Lines, String> {
    let mut lines = Lines::default();
    let mut previous_times = Default::default();
    for contents in files {
        let file = tempfile::NamedTempFile::with_suffix(suffix).unwrap();
        std::fs::write(&file, contents).unwrap();
        let result =
            read_file(file.path(), options, Default::default(), &mut previous_times, &mut lines);
        lines.0.extend(result.map_err(|error| format!("{error:#}"))?.warnings);
    }
    Ok(lines)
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
    let split_record = |record: &[u8]| {
        let (key, value) = record.split_at(record.iter().position(|byte| *byte == b' ').unwrap());
        (str::from_utf8(key).unwrap().into(), value[1..].to_vec())
    };
    export_pairs(format, &Vec::from_iter(records.iter().map(AsRef::as_ref).map(split_record)))
}

pub fn export_pairs(format: ExportFormat, records: &[Pair]) -> (Vec<u8>, u64) {
    let mut output = Vec::new();
    let mut exporter = create_exporter(format, &mut output);
    for (key, value) in records {
        exporter.add_record(key.clone(), value.clone().into()).unwrap();
    }
    let count = exporter.finish().unwrap().count;
    (output, count)
}
