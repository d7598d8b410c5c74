//! Stored values, through the statistics of a question, and through every export and its import.
//!
//! An input is lines of a key, a tab and a value. A Parquet export, which is also the file of a mirror, must
//! restore exactly those rows. A text export must restore every key.

use std::collections::BTreeMap;

use dorado_core::Key;
use dorado_readings::{
    Decoder, Reading, decode_reading_key,
    query::{Aggregation, Aggregator, BucketSize, Projection, Projector, Statistic, UnitSystem},
    time::parse_time_zone,
};
use dorado_tables::{
    export::{
        ExportFormat::{self, Arrow, Csv, JsonLines, Parquet, Table},
        create_exporter,
    },
    import::{FileKind, ImportOptions},
};

use crate::{Target, imports::import_rows};

pub const TARGET: Target = Target { name: "exports", check_input, build_seeds };

pub type Rows = BTreeMap<String, Vec<u8>>;

const SEEDS: [&str; 3] = [
    concat!(
        "8812/2027-01-07T15:00:00.000Z\t",
        r#"{"$v":1,"note":"=1, \"é\"","tempf[degF]":71.2,"winddir[deg]":350}"#,
        "\n8812/2027-01-07T15:10:00.000Z\t",
        r#"{"$v":1,"ok":true,"tempf[degF]":"n/a","winddir[deg]":1e21}"#,
    ),
    concat!("a b/2026-10-25T00:30:00.000Z\t", r#"{"$v": 1, "time": 20.0, "rain[in]": -0}"#),
    "8812/notes\ttext\n/.registry/entry/8812/\t\nb/2027-01-07T15:00:00.000Z\t{}",
];

fn parse_rows(input: &[u8]) -> Rows {
    let parse_row = |line: &[u8]| {
        let (key, value) = line.split_at(line.iter().position(|byte| *byte == b'\t')?);
        let key = str::from_utf8(key).ok().filter(|key| Key::from(*key).validate().is_ok())?;
        Some((key.to_owned(), value[1..].to_vec()))
    };
    input.split(|byte| *byte == b'\n').filter_map(parse_row).collect()
}

pub fn build_rows() -> Rows {
    parse_rows(SEEDS.join("\n").as_bytes())
}

pub fn export_rows(rows: &Rows, format: ExportFormat) -> anyhow::Result<Vec<u8>> {
    let mut contents = Vec::new();
    let mut exporter = create_exporter(format, &mut contents);
    rows.iter()
        .try_for_each(|(key, value)| exporter.add_record(key.clone(), value.clone().into()))?;
    exporter.finish()?;
    Ok(contents)
}

/// Each reading must be counted in one bucket, which has its time. Returns true if there is a reading.
fn check_statistics(rows: &Rows, units: Option<UnitSystem>, bucket_size: BucketSize) -> bool {
    let mut decoder = Decoder::default();
    let decode_row = |(key, value): (&String, _)| {
        let reading = decoder.decode_reading(Vec::as_slice(value)).ok().map(|(reading, _)| reading);
        assert_eq!(reading, Reading::decode(value).ok());
        Some((decode_reading_key(key)?.1, reading?))
    };
    let readings = BTreeMap::from_iter(rows.iter().filter_map(decode_row));
    let statistics = vec![Statistic::Mean, Statistic::Min, Statistic::Max];
    // Its clocks change by half an hour.
    let time_zone = parse_time_zone("Australia/Lord_Howe").expect("the zone exists");
    let mut aggregator = Aggregator::new(Aggregation { statistics, bucket_size, time_zone });
    let mut projector = Projector::new(&Projection { field_names: Vec::new(), units });
    for (time, reading) in &readings {
        let projected = projector.project_reading(reading);
        let stored = projected.encode();
        assert_eq!(Reading::decode(&stored).is_ok(), projected.check_limits(stored.len()).is_ok());
        aggregator.add_reading(*time, &projected);
    }
    let mut total_count = 0;
    for (bucket, row) in aggregator.finish() {
        let row: serde_json::Value = serde_json::from_slice(&row).expect("a row is JSON");
        let reading_count = readings.range(bucket).count();
        assert_eq!(row["reading_count"], reading_count);
        total_count += reading_count;
    }
    assert_eq!(total_count, readings.len());
    total_count > 0
}

fn check_input(input: &[u8]) -> bool {
    let rows = parse_rows(input);
    // Only its extension tells an export without rows from a truncated file.
    if rows.is_empty() {
        return false;
    }
    let options = ImportOptions { file_kind: Some(FileKind::Export), ..Default::default() };
    for format in [Parquet, JsonLines, Csv] {
        let contents = export_rows(&rows, format).expect("any rows can be exported");
        let (restored, rejections) = import_rows(&contents, &options).expect("an export is valid");
        assert_eq!(rejections, [""; 0], "{format:?}");
        assert!(restored.keys().eq(rows.keys()), "{format:?}: {:?}", restored.keys());
        assert!(matches!(format, JsonLines | Csv) || restored == rows, "{restored:?}");
    }
    drop([Arrow, Table].map(|format| export_rows(&rows, format)));
    check_statistics(&rows, None, BucketSize::Hour);
    check_statistics(&rows, Some(UnitSystem::Us), BucketSize::Hour);
    check_statistics(&rows, Some(UnitSystem::Metric), BucketSize::Day)
}

fn build_seeds() -> Vec<Vec<u8>> {
    SEEDS.map(Vec::from).into_iter().chain([SEEDS.join("\n").into()]).collect()
}
