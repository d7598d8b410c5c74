//! Files as loggers, archives and spreadsheets write them.

use std::io::Write;

use dorado_readings::time::{DateOrder, TimeOptions};
use dorado_tables::{
    export::ExportFormat,
    import::{DecimalMark, Encoding, ImportOptions, RepeatedHour},
};
use flate2::{Compression, write::GzEncoder};
use jiff::tz::TimeZone;

use crate::fixture::{create_options, export_records, import_bytes};

const CLEAN: &str =
    "time,temp,pressure\n2027-01-13T15:00:00Z,-1.5,1013.25\n2027-01-13T16:00:00Z,,998\n";
const EXPECTED: [&str; 2] = [
    r#"8812/2027-01-13T15:00:00.000Z {"$v":1,"pressure":1013.25,"temp":-1.5}"#,
    r#"8812/2027-01-13T16:00:00.000Z {"$v":1,"pressure":998}"#,
];

fn assert_fails(contents: impl AsRef<[u8]>, options: &ImportOptions, expected: &str) {
    let error = import_bytes(contents, options).unwrap_err();
    assert!(error.contains(expected), "{error}");
}

#[test]
fn spellings_of_one_table_give_the_same_readings() {
    for contents in [
        CLEAN,
        "dateTime,temp,pressure\n1799852400,-1.50,1013.25\n1799856000,None,998.0",
        "\u{feff}sep=;\r\nReport;\r\nDate;13.01.2027\r\n\r\nDatum;Zeit;temp;pressure;\r\n13.01.2027;15:00;-1,5;1.013,25;\r\n;;;;\r\n13.01.2027;16:00;;998;\r\n",
        "Date\t Time \ttemp\tpressure\n1/13/2027\t3:00 PM\t −1.5 \t\"1,013.25\"\n1/13/2027\t4:00 PM\t#N/A\t998\n",
        "DATE|temp|pressure\n2027-01-13T15:00:00|-1.5|1013.25\nDATE|temp|pressure\n2027-01-13T16:00:00|-9999|998\n",
        "year,month,day,hour,temp,pressure\r2027,1,13,15,\"-1,5\",\"1013,25\"\r2027,1,13,16,NaN,998\r",
        "date,hour,temp,pressure\n2027-01-13,15,-1.5,1.01325e3\n2027-01-13,16,--,+998\n",
        "{\"createdAt\":\"2027-01-13T16:00:00+01:00\",\"temp\":-1.5,\"pressure\":\"1013.25\"}\n\n{\"pressure\":998,\"temp\":null,\"createdAt\":1799856000000}",
    ] {
        assert_eq!(import_bytes(contents, &create_options()).unwrap(), EXPECTED, "{contents}");
    }
}

#[test]
fn compressed_and_utf16_files_give_the_same_readings() {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(CLEAN.as_bytes()).unwrap();
    let compressed = encoder.finish().unwrap();
    let utf16: Vec<u8> =
        format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let zstandard = zstd::encode_all(CLEAN.as_bytes(), 1).unwrap();
    let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    encoder.write_all(CLEAN.as_bytes()).unwrap();
    for contents in [&compressed, &utf16, &zstandard, &encoder.finish().unwrap()] {
        assert_eq!(import_bytes(contents, &create_options()).unwrap(), EXPECTED);
    }
    assert!(import_bytes(&compressed[..compressed.len() - 9], &create_options()).is_err());
}

#[test]
fn log_without_a_header_needs_its_columns_and_its_date_order() {
    let log = "13/01/27;15:00;-1,5;1013,25\n13/01/27;16:00;;998\n";
    let mut options = create_options();
    assert_fails(log, &options, "--columns");
    options.column_names = ["date", "time", "temp", "pressure"].map(String::from).into();
    assert_fails(log, &options, "--date-order");
    options.time.date_order = Some(DateOrder::Dmy);
    assert_eq!(import_bytes(log, &options).unwrap(), EXPECTED);
}

#[test]
fn ambiguous_files_name_the_flag() {
    let options = create_options();
    assert_fails("time,a\n01/02/2027 10:00,1\n", &options, "--date-order");
    assert_fails("time,a\n13/02/2027 10:00,1\n02/13/2027 10:00,1\n", &options, "--date-order");
    assert_fails("time,a\n46394.625,1\n", &options, "--time-format");
    assert_fails("time;a\n2027-01-13;1.234\n", &options, "--decimal-mark");
    assert_fails("time;a\n2027-01-13;1.5\n2027-01-14;1,5\n", &options, "--decimal-mark");
    assert_fails(
        "time,a,b\n2027-01-13,1,2\ntime,b,a\n2027-01-14,2,1\n",
        &options,
        "line 3 is a header",
    );
    assert_fails(
        "time,a\n2027-01-13,1\ntime,a,b\n2027-01-14,1,2\n",
        &options,
        "line 3 is a header",
    );
    assert_fails("when,a\n2027-01-13,1\n", &options, "--time-column");
    assert_fails("time,a[m],a (m)\n2027-01-13,1,2\n", &options, "columns 2 and 3");
    assert_fails(b"time,t (\xb0C)\n2027-01-13,1\n", &options, "--encoding");
    assert_fails("[\n{\"time\": 1}]", &options, "JSON array");
    assert_fails(
        format!("time,a\n2027-01-13,\"{}", "x".repeat(2 << 20)),
        &options,
        "closing quote",
    );
    assert_fails("station,time\na,2027-01-13 10:00\n", &ImportOptions::default(), "--time-zone");
    assert_fails(CLEAN, &ImportOptions::default(), "--station");
}

#[test]
fn later_rows_decide_the_date_order_and_the_decimal_mark() {
    let lines = import_bytes("time;a\n01/02/2027;1.234\n13/02/2027;0,5\n", &create_options());
    assert_eq!(lines.unwrap()[0], r#"8812/2027-02-01T00:00:00.000Z {"$v":1,"a":1234}"#);
}

#[test]
fn flags_resolve_units_marks_and_encodings() {
    let options = ImportOptions {
        time_columns: vec!["WHEN".into()],
        encoding: Encoding::for_label(b"windows-1252"),
        decimal_mark: Some(DecimalMark::Comma),
        units: vec![("p".into(), "hPa".into())],
        ignored_columns: vec!["note".into()],
        missing_values: vec!["999,9".into()],
        ..create_options()
    };
    let contents = b"when;t (\xb0C);p;tempf;note;gust;firmware;code\n2027-01-13;1,5;1.013;34,7;x;999,9;1.2;007\n";
    let expected = r#"8812/2027-01-13T00:00:00.000Z {"$v":1,"code":"007","firmware":"1.2","p[hPa]":1013,"t[°C]":1.5,"tempf[degF]":34.7}"#;
    let lines = import_bytes(contents, &options).unwrap();
    assert_eq!(lines.len(), 2, "{lines:#?}");
    assert_eq!(lines[0], expected);
    assert!(lines[1].starts_with("column \"p\" is read with thousands"), "{lines:#?}");
}

#[test]
fn archives_name_their_station_and_time() {
    let options = ImportOptions { time: TimeOptions::from_utc(), ..Default::default() };
    for (contents, expected) in [
        (
            "sensor_id;lat;timestamp;P1;P2\n92;48.123;2018-12-01T00:00:18;5.10;\n",
            r#"92/2018-12-01T00:00:18.000Z {"$v":1,"P1":5.1,"lat":48.123}"#,
        ),
        (
            "STATION|Station_name|DATE|Year|Hour\nUS1|A, B|1952-01-01T06:00:00|1952|6\n",
            r#"US1/1952-01-01T06:00:00.000Z {"$v":1,"Hour":6,"Station_name":"A, B","Year":1952}"#,
        ),
        (
            r#"{"station":7,"time":"2027-01-13","wind":{"speed":2},"tags":[1],"a":"\\\"NaN\\\\","b":NaN}"#,
            r#"7/2027-01-13T00:00:00.000Z {"$v":1,"a":"\\\"NaN\\\\","tags":"[1]","wind.speed":2}"#,
        ),
    ] {
        assert_eq!(import_bytes(contents, &options).unwrap(), [expected]);
    }
}

#[test]
fn faulty_rows_are_rejected_with_their_lines() {
    let contents = "station,time,a\r\nx,2027-01-13Z,1,2\r\nx,2027-01-13T00:00Z\r\n\r\nx/y,2027-01-13T00:00Z,1\r\n\
                    ,2027-01-13T00:00Z,1\r\nx,2027-02-30T00:00Z,1\r\nx,,1\r\n\
                    x,2027-01-13T00:00Z,\"open\r\nx,2027-01-14T00:00Z,1\r\n";
    let lines = import_bytes(contents, &ImportOptions::default()).unwrap();
    let expected = [
        "2: row has 4 columns",
        "3: row has 2 columns",
        "5: station \"x/y\" contains",
        "6: station is empty",
        "7: time \"2027-02-30T00:00Z\" is not",
        "8: row has no time",
        "9: a quoted cell contains further rows",
        "10: a quoted cell contains further rows",
    ];
    assert_eq!(lines.len(), expected.len(), "{lines:#?}");
    assert!(lines.iter().zip(expected).all(|(line, start)| line.starts_with(start)), "{lines:#?}");
}

#[test]
fn repeated_hour_is_resolved_only_by_its_flag() {
    let contents =
        "time,a\n2026-10-25 02:00,1\n2026-10-25 02:30,2\n2026-10-25 02:00,3\n2026-10-25 02:30,4\n";
    let mut options = create_options();
    options.time.time_zone = Some(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap());
    assert_fails(contents, &options, "--repeated-hour");
    options.repeated_hour = Some(RepeatedHour::FileOrder);
    let lines = import_bytes(contents, &options).unwrap();
    let times: Vec<_> = lines.iter().map(|line| &line[16..21]).collect();
    assert_eq!(times, ["00:00", "00:30", "01:00", "01:30"]);
}

#[test]
fn file_order_follows_each_station_and_requires_ascending_times() {
    let mut options =
        ImportOptions { repeated_hour: Some(RepeatedHour::FileOrder), ..Default::default() };
    options.time.time_zone = Some(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap());
    let create_file = |rows: &str| {
        let rows = rows.split(' ').map(|row| row.replacen(',', ",2026-10-25 ", 1) + "\n");
        "station,time,t\n".to_owned() + &rows.collect::<String>()
    };
    let lines =
        import_bytes(create_file("a,02:05,1 b,02:03,1 a,02:05,2 b,02:03,2"), &options).unwrap();
    let times: Vec<_> = lines.iter().map(|line| &line[13..18]).collect();
    assert_eq!(times, ["00:05", "00:03", "01:05", "01:03"]);
    // Newest first, and a duplicate row that would be taken for the change of the clocks.
    for rows in ["a,03:00,1 a,02:30,1", "a,02:10,1 a,02:10,1 a,02:40,1 a,02:10,1"] {
        assert_fails(create_file(rows), &options, "ascending time order");
    }
}

#[test]
fn rows_above_a_header_are_imported_or_rejected() {
    let (header, rows) = CLEAN.split_once('\n').unwrap();
    let (first, second) = rows.split_once('\n').unwrap();
    let concatenated = format!("{header}\n,,\n{first}\n{header}\n{second}");
    assert_eq!(import_bytes(concatenated, &create_options()).unwrap(), EXPECTED);
    let lines = import_bytes(format!("{first}\n{header}\n{second}"), &create_options()).unwrap();
    assert_eq!(lines, ["1: row has a time and a number, but is above the header", EXPECTED[1]]);
}

#[test]
fn unmatched_quotes_do_not_merge_rows() {
    let contents = "time,note,a\n2027-01-13,\"light,1\n2027-01-14,\"heavy,2\n\
                    2027-01-15,\"rain, hail,\nsnow\",3\n";
    let lines = import_bytes(contents, &create_options()).unwrap();
    assert!(lines[0].starts_with("2: a quoted cell contains further rows"), "{lines:#?}");
    assert!(lines[1].starts_with("3: a quoted cell contains further rows"), "{lines:#?}");
    assert!(lines[2].ends_with(r#""a":3,"note":"rain, hail,\nsnow"}"#), "{lines:#?}");
}

#[test]
fn time_of_day_is_not_dropped_or_guessed() {
    let (contents, mut options) = ("Date;Heure;a\n2027-01-13;06:00;1\n", create_options());
    assert_fails(contents, &options, "column \"Heure\" has the time of day");
    assert_fails("Date UTC,Time UTC\n2027-01-13,06:00\n", &options, "--time-column");
    assert_fails("date,hour\n2027-01-13,15.25\n2027-01-13,15.5\n", &options, "--hour-fraction");
    assert_fails("date,time\n2027-01-13,15\n2027-01-13,100\n", &options, "\"100\"");
    assert!(import_bytes("dateTime,sunrise\n1799852400,06:00\n", &options).is_ok());
    for (columns, expected) in [("Date,Heure", "T06:00:00.000Z"), ("Date", "T00:00:00.000Z")] {
        options.time_columns = columns.split(',').map(String::from).collect();
        assert!(import_bytes(contents, &options).unwrap()[0].contains(expected));
    }
}

#[test]
fn missing_number_matches_in_any_spelling() {
    let options = ImportOptions { missing_values: vec!["-999.0".into()], ..create_options() };
    let lines = import_bytes("time;a;b;c\n2027-01-13;-999;-999,00;999\n", &options);
    assert_eq!(lines.unwrap(), [r#"8812/2027-01-13T00:00:00.000Z {"$v":1,"c":999}"#]);
}

#[test]
fn fields_of_an_export_may_have_the_names_of_time_columns() {
    let records = [
        r#"a/2027-01-13T15:00:00.000Z {"$v":1,"date":"2027-01-14"}"#,
        r#"a/2027-01-13T16:00:00.000Z {"$v":1,"timestamp":1799000000}"#,
    ];
    for format in [ExportFormat::Csv, ExportFormat::JsonLines, ExportFormat::Parquet] {
        let (contents, _) = export_records(format, &records);
        assert_eq!(import_bytes(contents, &ImportOptions::default()).unwrap(), records);
    }
    let lines = import_bytes("station,time,date\na,15:00,2027-01-13\n", &create_options());
    assert!(lines.unwrap()[0].starts_with("8812/2027-01-13T15:00:00.000Z"));
}
