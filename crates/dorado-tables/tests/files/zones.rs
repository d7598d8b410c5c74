//! Time zones that a header or a Parquet type states.

use std::sync::Arc;

use dorado_readings::time::parse_time_zone;
use dorado_tables::import::ImportOptions;
use parquet::{
    basic::{BrotliLevel, Compression},
    data_type::{DataType, Int32Type, Int96, Int96Type},
    file::{properties::WriterProperties, writer::SerializedFileWriter},
    schema::parser::parse_message_type,
};

use crate::fixture::{create_options, import_bytes};

const PACIFIC_TIME: &str = "PST8PDT,M3.2.0,M11.1.0";

/// Returns the time of day in the key of the first row.
fn import_time(contents: impl AsRef<[u8]>, zone: &str) -> Result<String, String> {
    let mut options: ImportOptions = create_options();
    options.time.time_zone = Some(parse_time_zone(zone).unwrap());
    Ok(import_bytes(contents, &options)?[0][16..21].to_owned())
}

/// Returns a Parquet file with one row, and a column for each of `values`.
fn create_parquet<T: DataType>(columns: &str, values: &[T::T], codec: Compression) -> Vec<u8> {
    let schema = parse_message_type(&format!("message table {{ {columns} }}")).unwrap();
    let properties = WriterProperties::builder().set_compression(codec).build();
    let mut writer =
        SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties)).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for value in values {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<T>().write_batch(std::slice::from_ref(value), None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn offset_in_the_header_takes_precedence() {
    for (header, expected) in [
        ("Time (GMT)", "09:00"),
        ("Time (UTC+02:00)", "07:00"),
        ("\"Date Time, GMT-05:00\"", "14:00"),
        ("Time (MEZ = UTC+1)", "08:00"),
        ("Time (PST/PDT)", "16:00"),
        ("time,b\nUTC,mm\n", "09:00"),
    ] {
        let header = if header.contains('\n') { header.into() } else { format!("{header},a\n") };
        let time = import_time(header + "2026-08-03 09:00,1\n", PACIFIC_TIME);
        assert_eq!(time.as_deref(), Ok(expected));
    }
}

#[test]
fn standard_time_is_not_read_as_daylight_saving_time() {
    for header in ["Time (LST)", "Time (PST)", "Timestamp (local standard time)"] {
        let winter = format!("{header},a\n2026-01-03 09:00,1\n");
        assert_eq!(import_time(winter, PACIFIC_TIME).as_deref(), Ok("17:00"));
        for time in ["2026-08-03 09:00", "2026-03-08 02:30"] {
            let error = import_time(format!("{header},a\n{time},1\n"), PACIFIC_TIME).unwrap_err();
            assert!(error.ends_with("set --time-zone -08:00"), "{error}");
        }
        let summer = format!("{header},a\n2026-08-03 09:00,1\n");
        assert_eq!(import_time(summer, "-08:00").as_deref(), Ok("17:00"));
    }
}

#[test]
fn parquet_instants_ignore_the_time_zone_in_every_codec() {
    // 1970-01-01 is Julian day 2,440,588.
    let instant = Int96::from(vec![0, 0, 2_440_588]);
    let columns = "required int32 date (DATE); required int32 time (TIME(MILLIS,true));";
    for codec in
        [Compression::LZ4, Compression::LZ4_RAW, Compression::BROTLI(BrotliLevel::default())]
    {
        let file = create_parquet::<Int96Type>("required int96 time;", &[instant], codec);
        assert_eq!(import_time(file, PACIFIC_TIME).as_deref(), Ok("00:00"));
        let file = create_parquet::<Int32Type>(columns, &[20_000, 3_600_000], codec);
        assert_eq!(import_time(file, PACIFIC_TIME).as_deref(), Ok("01:00"));
    }
}

#[test]
fn name_of_a_zone_in_the_header_of_the_time_applies() {
    for (header, expected) in [
        ("Date (Asia/Seoul);temp", "03:00"),
        ("time [America/Argentina/Buenos_Aires];temp", "15:00"),
        ("Date/Time, US/Pacific;temp", "19:00"),
        ("time;temp\nAsia/Seoul;degC", "03:00"),
        ("Time (America/New York);temp", "16:00"),
        ("Time (Europe/Berlin without daylight saving);temp", "12:00"),
        ("Date/Time;temp", "12:00"),
    ] {
        let time = import_time(format!("{header}\n2026-05-19 12:00:00;21.5\n"), "UTC");
        assert_eq!(time.as_deref(), Ok(expected), "{header}");
    }
}

#[test]
fn name_of_a_zone_before_other_words_replaces_no_flag() {
    let import_header = |words, zone| {
        import_time(format!("Date (Europe/Paris {words}),t\n2026-07-01 12:00,1\n"), zone)
    };
    for words in ["heure d'hiver", "wintertijd", "ora solare"] {
        assert_eq!(import_header(words, "+01:00").as_deref(), Ok("11:00"), "{words}");
    }
    assert!(import_header("talviaika", "+01:00").unwrap_err().contains("another offset"));
    assert_eq!(import_header("wall clock", "Europe/Paris").as_deref(), Ok("10:00"));
}

#[test]
fn column_with_the_same_time_in_utc_must_agree_with_the_zone() {
    for (header, cells) in [
        ("observed", ["2026-07-14T11:00:00Z", "2026-07-14T12:00:20Z"]),
        ("observed_utc", ["2026-07-14 11:00", "2026-07-14 12:00"]),
        ("ts", ["1784026800", "1784030400"]),
        ("observed_utc", ["NA", "14/07/2026 12:00"]),
    ] {
        let [first, second] = cells;
        let contents = format!(
            "date,time,{header},temp\n2026-07-14,12:00,{first},1\n2026-07-14,13:00,{second},2\n"
        );
        let error = import_time(&contents, "Europe/Berlin").unwrap_err();
        assert!(error.contains("differs by 60 minutes"), "{error}");
        assert_eq!(import_time(&contents, "+01:00").as_deref(), Ok("11:00"));
    }
    let gusts = "date,time,gust_time\n2026-07-14,12:00,2026-07-14T09:45Z\n2026-07-14,13:00,2026-07-14T10:52Z\n";
    assert_eq!(import_time(gusts, "Europe/Berlin").as_deref(), Ok("10:00"));
}
