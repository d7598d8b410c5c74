//! `dorado import` of text files, and of Parquet and SQLite files.
//!
//! An input is a byte that selects the flags, and the contents of a file. Each row that is converted must
//! have the key and the stored form of a reading.

use std::fs;

use dorado_readings::{
    Reading, split_reading_key,
    time::{DateOrder, parse_time_zone},
};
use dorado_tables::{
    export::ExportFormat,
    import::{FileKind, ImportOptions, ReadingSink, RepeatedHour, read_file},
};

use crate::{
    Target,
    exports::{Rows, build_rows, export_rows},
};

pub const TEXT_TARGET: Target =
    Target { name: "import_text", check_input, build_seeds: build_text_seeds };
pub const BINARY_TARGET: Target =
    Target { name: "import_binary", check_input, build_seeds: build_binary_seeds };

const STATION_FLAG: u8 = 1;
const ZONE_FLAG: u8 = 2;
const DATE_ORDER_FLAG: u8 = 4;
const SHORT_ROWS_FLAG: u8 = 8;
const EXPORT_FLAG: u8 = 16;
const OTHER_KIND_FLAG: u8 = 32;

#[derive(Default)]
struct RowCollector {
    rows: Rows,
    rejections: Vec<String>,
}

impl ReadingSink for RowCollector {
    fn accept_reading(&mut self, _number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        self.rows.insert(key.into(), value.to_vec());
        Ok(())
    }

    fn reject_row(&mut self, _number: u64, reason: String) -> anyhow::Result<()> {
        self.rejections.push(reason);
        Ok(())
    }
}

/// Returns the rows of a file with `contents`, and why the others were rejected.
pub fn import_rows(
    contents: &[u8],
    options: &ImportOptions,
) -> anyhow::Result<(Rows, Vec<String>)> {
    let file = tempfile::NamedTempFile::new().expect("the temporary directory is writable");
    fs::write(&file, contents).expect("the temporary file is writable");
    let mut collector = RowCollector::default();
    read_file(file.path(), options, Default::default(), &mut Default::default(), &mut collector)?;
    Ok((collector.rows, collector.rejections))
}

fn check_input(input: &[u8]) -> bool {
    let Some((&flags, contents)) = input.split_first() else { return false };
    let has_flag = |flag| flags & flag != 0;
    let mut options = ImportOptions {
        station: has_flag(STATION_FLAG).then(|| "a".into()),
        allows_short_rows: has_flag(SHORT_ROWS_FLAG),
        file_kind: (has_flag(EXPORT_FLAG).then_some(FileKind::Export))
            .or(has_flag(OTHER_KIND_FLAG).then_some(FileKind::Other)),
        ..Default::default()
    };
    options.time.date_order = has_flag(DATE_ORDER_FLAG).then_some(DateOrder::Dmy);
    if has_flag(ZONE_FLAG) {
        options.time.time_zone = parse_time_zone("Europe/Berlin").ok();
        options.repeated_hour = Some(RepeatedHour::FileOrder);
    }
    let Ok((rows, _)) = import_rows(contents, &options) else { return false };
    // An export may have any key and value.
    for (key, value) in rows.iter().filter(|_| options.file_kind == Some(FileKind::Other)) {
        assert!(split_reading_key(key).is_some(), "{key:?}");
        assert_eq!(Reading::decode(value).expect("a converted row decodes").encode(), *value);
    }
    !rows.is_empty()
}

fn add_flags(contents: Vec<u8>) -> [Vec<u8>; 2] {
    let flags = STATION_FLAG | ZONE_FLAG | DATE_ORDER_FLAG | OTHER_KIND_FLAG;
    [0, flags].map(|flags| [&[flags], &contents[..]].concat())
}

fn build_text_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "station,time,Temp (°C),rain[mm],note\n8812,2027-01-07T15:00Z,1.5,-9999,\"a, b\"\n8812,2027-01-07T15:10Z,2,0,\n",
        "\u{feff}Wetter\r\n# Zeit in MEZ\r\nDatum;Uhrzeit;Druck;Temp\r\n;;hPa;°C\r\n25.10.2026;02:30;1.013,2;(1,5)\r\n25.10.2026;02:10;1.012,9;---\r\n",
        "Year\tDOY\tHour\ttz\tT\n2026\t45\t15.5\tCET\t3\n2026\t45\t24\tCET\tNaN\n",
        "\"TOA5\",\"x\",\"CR1000\"\n\"TIMESTAMP\",\"RECORD\",\"AirT\"\n\"TS\",\"RN\",\"Deg C\"\n\"\",\"\",\"Avg\"\n\"2026-01-01 00:00:00\",1,\"NAN\"\n\"2026-01-01 00:10:00\",2,4\n",
        "#YY  MM DD hh mm WDIR WSPD\n#yr  mo dy hr mn degT m/s\n2026 01 01 00 00  999 5.0\n2026 01 01 00 10   20  MM\n",
        "latitude,longitude,elevation,utc_offset_seconds,timezone,timezone_abbreviation\n52,13,38,3600,Europe/Berlin,CET\n\ntime,rain (mm)\n2026-01-01T00:00,0.1\n",
        "time,G(i),T2m\n20200101:0010,0.0,1.5\n20200101:0110,0.0,1.25\n",
        "{\"time\":1767225600,\"station\":\"a\",\"wind\":{\"speed\":1e1},\"ok\":true}\n{\"time\":1767225660,\"station\":\"a\",\"wind\":null}\n",
        "| date | time | t |\n| --- | --- | --- |\n| Jan 7, 2027 | 3:00 PM | 71 °F |\n",
    ];
    let exports = [ExportFormat::Csv, ExportFormat::JsonLines]
        .map(|format| export_rows(&build_rows(), format).expect("the seed rows can be exported"));
    texts.map(Vec::from).into_iter().chain(exports).flat_map(add_flags).collect()
}

fn build_weewx_archive() -> anyhow::Result<Vec<u8>> {
    let file = tempfile::NamedTempFile::new()?;
    rusqlite::Connection::open(file.path())?.execute_batch(
        "PRAGMA page_size = 512;
         CREATE TABLE archive (dateTime INTEGER PRIMARY KEY, usUnits INTEGER, rain REAL, note TEXT);
         INSERT INTO archive VALUES (1767225600, 1, 0.5, 'a'), (1767225660, 16, 1.27, NULL);",
    )?;
    Ok(fs::read(file)?)
}

fn build_binary_seeds() -> Vec<Vec<u8>> {
    let readings =
        build_rows().into_iter().filter(|(key, _)| key.starts_with("8812/2027")).collect();
    let mut files = vec![build_weewx_archive().expect("the seed can be written")];
    for rows in [build_rows(), readings] {
        let file = export_rows(&rows, ExportFormat::Parquet).expect("the seed can be written");
        // A checksum would refuse every mutation. The second copy looks like another program's file.
        let file = erase_word(file, b"blake3");
        files.extend([file.clone(), erase_word(file, b"readings")]);
    }
    files.into_iter().flat_map(add_flags).collect()
}

fn erase_word(mut contents: Vec<u8>, word: &[u8]) -> Vec<u8> {
    while let Some(offset) = contents.windows(word.len()).position(|window| window == word) {
        contents[offset..][..word.len()].fill(b'x');
    }
    contents
}
