//! Tables of readings and of other values.

use bytes::Bytes;
use dorado_readings::create_reading_key;
use dorado_tables::export::{
    ExportFormat::{self, *},
    Resources, create_limited_exporter,
};
use jiff::Timestamp;
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    schema::printer::print_schema,
};

use crate::fixture::{export_records, import_bytes};

fn export_text(format: ExportFormat, records: &[impl AsRef<[u8]>]) -> String {
    String::from_utf8(export_records(format, records).0).unwrap()
}

/// Several blocks of every format, whose fields and types differ.
fn generate_records() -> Vec<String> {
    let generate_record = |index: i64| {
        let fields = match index {
            0..35_000 => format!(r#""a[mm]":{}.5,"code":{index},"ok":true"#, index % 7),
            35_000 => r#""a[in]":1e-20,"note":"=1+1,\"x\"\nü","ok":false"#.into(),
            _ => r#""a[mm]":-2,"code":"B7""#.into(),
        };
        let key = create_reading_key("@8812", Timestamp::from_second(index - 9).unwrap()).unwrap();
        format!(r#"{key} {{"$v":1,{fields}}}"#)
    };
    (0..36_000).map(generate_record).collect()
}

#[test]
fn exports_import_to_the_same_readings() {
    let records = generate_records();
    for format in [JsonLines, Csv, Parquet] {
        let (file, other_count) = export_records(format, &records);
        assert_eq!(other_count, 0);
        let lines = import_bytes(file, &Default::default()).unwrap();
        assert_eq!(lines.len(), records.len());
        assert_eq!(lines.iter().zip(&records).find(|(line, record)| line != record), None);
    }
}

#[test]
fn parquet_has_typed_columns_and_units() {
    let file = Bytes::from(export_records(Parquet, &generate_records()).0);
    let reader = SerializedFileReader::new(file).unwrap();
    let metadata = reader.metadata().file_metadata();
    let mut schema = Vec::new();
    print_schema(&mut schema, metadata.schema());
    let expected = "message readings {
  OPTIONAL BYTE_ARRAY station (STRING);
  OPTIONAL INT64 time (TIMESTAMP(MILLIS,true));
  OPTIONAL DOUBLE a[in];
  OPTIONAL DOUBLE a[mm];
  OPTIONAL DOUBLE code;
  OPTIONAL BYTE_ARRAY $text:code (STRING);
  OPTIONAL BYTE_ARRAY note (STRING);
  OPTIONAL BOOLEAN ok;
}
";
    assert_eq!(str::from_utf8(&schema), Ok(expected));
    let record = r#"s/2027-01-07T15:00:00.000Z {"$v":1,"t[degC]":1}"#;
    let file = export_records(Parquet, &[record]).0;
    assert!(String::from_utf8_lossy(&file).contains(r#"{"units":{"t[degC]":"degC"}}"#));
    assert_eq!(import_bytes(file, &Default::default()).unwrap(), [record]);
}

#[test]
fn parquet_keeps_mixed_types_and_names_that_differ_in_case() {
    let records = [
        r#"s/2027-01-07T15:00:00.000Z {"$v":1,"UV":1,"uv":2,"uv_2":3,"x[mm]":4}"#,
        r#"s/2027-01-07T16:00:00.000Z {"$v":1,"uv":"12","x[mm]":true}"#,
        r#"s/2027-01-07T17:00:00.000Z {"$v":1,"x[mm]":"2 mm"}"#,
    ];
    let file = Bytes::from(export_records(Parquet, &records).0);
    let reader = SerializedFileReader::new(file.clone()).unwrap();
    let columns = reader.metadata().file_metadata().schema_descr().columns();
    let names: Vec<&str> = columns[2..].iter().map(|column| column.name()).collect();
    assert_eq!(
        names,
        ["UV", "uv_3", "$text:uv_3", "uv_2", "x[mm]", "$boolean:x[mm]", "$text:x[mm]"]
    );
    assert_eq!(import_bytes(file, &Default::default()).unwrap(), records);
}

#[test]
fn formulas_stay_text_in_csv() {
    let record = r#"=cmd()/2027-01-07T15:00:00.000Z {"$v":1,"+name":"@SUM(A1)","a":-1.5,"b":"-1+1","c":"\t=1","d":" =1;=2","e":"'=1"}"#;
    let expected = "station,time,'+name,a,b,c,d,e\n\
                    '=cmd(),2027-01-07T15:00:00.000Z,'@SUM(A1),-1.5,'-1+1,\"'\t=1\",\"' =1;=2\",''=1\n";
    assert_eq!(export_text(Csv, &[record]), expected);
    assert_eq!(import_bytes(expected, &Default::default()).unwrap(), [record]);
}

#[test]
fn other_values_are_exported_and_restored() {
    let records: [&[u8]; 4] = [
        b"a/2027-01-07T15:00:00.000Z {\"$v\":1,\"t\":1}",
        b"a/2027-01-07T16:00:00.000Z \xff",
        b"a/2027-01-07T17:00:00.000Z {\"$v\":2}",
        b"config \x1b[2J",
    ];
    let expected = r#"station  time                      $base64  $key    $text      t
a        2027-01-07T15:00:00.000Z                              1
a        2027-01-07T16:00:00.000Z  /w==
a        2027-01-07T17:00:00.000Z                   {"$v":2}
                                            config  \u{1b}[2J
"#;
    assert_eq!(export_text(Table, &records), expected);
    for format in [JsonLines, Csv, Parquet] {
        let (file, other_count) = export_records(format, &records);
        let lines = import_bytes(file, &Default::default()).unwrap();
        assert_eq!(other_count, 3);
        assert_eq!(lines, records.map(String::from_utf8_lossy));
    }
}

#[test]
fn empty_scan_is_an_empty_table() {
    assert_eq!(export_text(Csv, &[""; 0]), "station,time\n");
    assert_eq!(import_bytes(export_records(Parquet, &[""; 0]).0, &Default::default()), Ok(vec![]));
}

fn create_wide_record(station: &str, second: i64, indexes: std::ops::Range<i64>) -> String {
    let key = create_reading_key(station, Timestamp::from_second(second).unwrap()).unwrap();
    let members: String = indexes.map(|index| format!(r#","f{index:05}":1"#)).collect();
    format!(r#"{key} {{"$v":1{members}}}"#)
}

#[test]
fn readings_without_room_for_columns_are_exported_and_restored() {
    let mut records = vec![r#"a/0000-01-01T00:00:00.000Z {"$v":1,"x":1}"#.to_owned()];
    // The first 2,048 fit, and span two blocks of text.
    records.extend((0..2100).map(|index| create_wide_record("a", index, index..index + 1)));
    records.push(create_wide_record("b", 0, 0..2049));
    records.push(create_wide_record("c", 0, 3000..5043));
    records.push(create_wide_record("d", 0, 6000..6001));
    records.push(create_wide_record("e", 0, 0..2));
    for format in [Csv, Parquet] {
        let (file, other_count) = export_records(format, &records);
        assert_eq!(other_count, 1 + 52 + 1 + 1);
        assert!(import_bytes(file, &Default::default()).unwrap() == records, "{format:?}");
    }
}

#[test]
fn export_in_memory_fails_before_its_blocks_exceed_the_limit() {
    let mut output = Vec::new();
    let resources = Resources::InMemory { max_bytes: 1 << 20 };
    let mut exporter = create_limited_exporter(Arrow, Default::default(), resources, &mut output);
    let result = (0..1024).try_for_each(|second| {
        let record = create_wide_record("a", second, 0..if second == 0 { 2000 } else { 1 });
        let (key, value) = record.split_once(' ').unwrap();
        exporter.add_record(key.into(), value.to_owned().into())
    });
    assert_eq!(result.unwrap_err().to_string(), "table has more than 1048576 bytes");
}
