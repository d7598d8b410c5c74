//! An export restores what was stored.

use dorado_readings::{Field, Label, Reading, Value, create_reading_key};
use dorado_tables::{
    export::ExportFormat::{self, Csv, JsonLines, Parquet},
    import::{DecimalMark, FileKind, ImportOptions, MarkedRows},
};
use jiff::Timestamp;
use proptest::{collection::btree_map, prelude::*, sample::select, test_runner::RngSeed};

use crate::fixture::{
    export_pairs, export_records, import_bytes, import_fields, import_files,
    import_files_with_suffix, import_pairs,
};

const FORMATS: [ExportFormat; 3] = [Csv, JsonLines, Parquet];
/// Names and texts to which the import of another file gives a meaning.
const SPECIAL_TEXTS: &str = "|date|dateTime|_time|epoch|created_at|tempf|tempf[degF]|Temp (°C)|temp [°C]|UV|uv|\
    uv_2|parameter|__index_level_0__|#4|# 4| a |NA|NaN|null| 3.5|--|12.50|007|1e15|12E3|1,013|41,5|5 mm|true|-9999|'=1|'|\"|\
    a\r\nb|\0|\u{1a}|\u{feff}|12345678901234567890|(1.5)";

fn generate_text() -> impl Strategy<Value = String> {
    let special = select(SPECIAL_TEXTS.split('|').collect::<Vec<_>>()).prop_map(String::from);
    prop_oneof![4 => special, 1 => "[ -~]{0,6}", 1 => "[\\[\\]() ,.$:a1\"\n]{0,6}", 1 => ".{0,4}"]
}

fn generate_reading() -> impl Strategy<Value = Vec<u8>> {
    let number = prop_oneof![any::<f64>(), select(&[-9999.0, -999.0, 1e15, 1.013, 0.0][..])];
    let value = prop_oneof![
        number.prop_filter_map("NaN", Value::from_f64),
        generate_text().prop_map(|text| Value::Text(text.into())),
        any::<bool>().prop_map(Value::Boolean),
    ];
    btree_map(generate_text().prop_map(|name| Label::new(&name, "")), value, 0..5).prop_map(
        |fields| {
            let fields = fields.into_iter().map(|(label, value)| Field { label, value });
            Reading::new(fields.collect()).unwrap().encode()
        },
    )
}

fn generate_key() -> impl Strategy<Value = String> {
    let reading_key = (generate_text(), -60_000_000_000_000..250_000_000_000_000_i64)
        .prop_filter_map("invalid station", |(station, millisecond)| {
            create_reading_key(&station, Timestamp::from_millisecond(millisecond).unwrap()).ok()
        });
    prop_oneof![8 => reading_key, 1 => generate_text().prop_filter("empty", |key| !key.is_empty())]
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::with_cases(500)
    })]

    #[test]
    fn arbitrary_records_are_restored_byte_for_byte(
        records in btree_map(generate_key(), prop_oneof![
            8 => generate_reading(),
            1 => generate_text().prop_map(String::into_bytes),
            1 => any::<Vec<u8>>(),
        ], 1..6),
    ) {
        let records = Vec::from_iter(records);
        for format in FORMATS {
            prop_assert_eq!(import_pairs(&export_pairs(format, &records).0), Ok(records.clone()), "{:?}", format);
        }
    }
}

#[test]
fn numbers_that_no_float_has_keep_their_digits() {
    let records = [
        r#"a/2027-01-07T15:00:00.000Z {"$v":1,"a":12345678901234567891,"b":1e999,"c":12E3}"#,
        r#"b/2027-01-07T15:00:00.000Z {"$v":1,"a":-9223372036854775808,"b":-1e999,"c":-12E3}"#,
    ];
    for format in FORMATS {
        let lines = import_bytes(export_records(format, &records).0, &Default::default()).unwrap();
        assert_eq!(lines[..2], records, "{format:?}");
    }
}

#[test]
fn limits_of_other_files_do_not_apply() {
    let fields: String = (0..5000).map(|index| format!(r#","f{index:04}":1"#)).collect();
    let large_field = format!(r#","image":"{}""#, "x".repeat(3 << 20));
    for (formats, fields) in [(&[JsonLines][..], fields), (&FORMATS, large_field)] {
        let records = [format!(r#"a/2027-01-07T15:00:00.000Z {{"$v":1{fields}}}"#)];
        for format in formats {
            let lines = import_bytes(export_records(*format, &records).0, &Default::default());
            assert!(lines.unwrap() == records, "{format:?}");
        }
    }
}

#[test]
fn parquet_export_with_any_flipped_bit_gives_no_other_reading() {
    let records = [r#"a/2027-01-07T15:00:00.000Z {"$v":1,"sky":"clear","temp[degC]":21.37}"#];
    let file = export_records(Parquet, &records).0;
    for bit_index in 0..8 * file.len() {
        let mut damaged = file.clone();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(lines) = import_bytes(damaged, &Default::default()) {
            assert_eq!(lines, records, "bit {bit_index}");
        }
    }
}

#[test]
fn truncated_export_restores_only_its_whole_rows() {
    let records = [
        r#"a/2027-01-07T15:00:00.000Z {"$v":1,"tempf":21.5}"#,
        r#"a/2027-01-07T16:00:00.000Z {"$v":1,"tempf":22.5}"#,
    ];
    for format in [Csv, JsonLines] {
        let file = export_records(format, &records).0;
        let lines = import_bytes(&file[..file.len() - 4], &Default::default()).unwrap();
        assert_eq!((lines.len(), lines[0].as_str()), (2, records[0]));
        assert!(!lines[1].starts_with("a/"), "{lines:?}");
    }
}

#[test]
fn flag_changes_only_what_it_names() {
    let record =
        r#"a/2027-01-07T15:00:00.000Z {"$v":1,"date":"x","depth":-9999,"id":"12.50","tempf":4}"#;
    let options = ImportOptions { station: Some("b".into()), ..Default::default() };
    let conversion = ImportOptions { ignored_columns: vec!["station".into()], ..options.clone() };
    for (format, options) in [(Csv, &options), (JsonLines, &conversion), (Parquet, &conversion)] {
        let lines = import_bytes(export_records(format, &[record]).0, options).unwrap();
        assert_eq!(lines[0], record.replacen('a', "b", 1));
    }
}

#[test]
fn flag_for_another_file_does_not_convert_an_export() {
    let record = r#"a/2027-01-07T15:00:00.000Z {"$v":1,"id":"12.50","tempf":4}"#;
    let short_rows = ImportOptions { allows_short_rows: true, ..Default::default() };
    let comma = ImportOptions { decimal_mark: Some(DecimalMark::Comma), ..short_rows.clone() };
    for (format, options) in [(Csv, &short_rows), (JsonLines, &short_rows), (Parquet, &comma)] {
        let lines = import_bytes(export_records(format, &[record]).0, options).unwrap();
        assert_eq!(lines, [record], "{format:?}");
    }
}

#[test]
fn parquet_restores_the_bytes_that_a_json_library_wrote() {
    let values = [
        r#"{"$v":1,"a":20,"b":"é"}"#,
        r#"{"$v":1,"a":20.0,"b":"é"}"#,
        r#"{"$v":1,"a":1e-05,"b":"é"}"#,
        r#"{"$v":1,"a":-0,"b":"é"}"#,
        r#"{"$v":1,"a":20,"b":"\u00e9"}"#,
        r#"{"$v": 1, "a": 20}"#,
        r#"{"b":2,"a":1,"c":null,"$v":1}"#,
    ];
    let records: Vec<_> = (values.iter().enumerate())
        .map(|(index, value)| {
            (format!("a/2027-01-07T15:00:0{index}.000Z"), value.as_bytes().to_vec())
        })
        .collect();
    assert_eq!(import_pairs(&export_pairs(Parquet, &records).0), Ok(records));
}

#[test]
fn other_lines_do_not_change_how_the_rows_of_an_export_are_restored() {
    let records = [r#"8812/2027-01-07T15:00:00.000Z {"$v":1,"id":"12.50","tempf":4}"#];
    for (format, line, rejected_count) in [
        (Csv, "station,time,id,tempf\n", 0),
        (Csv, "#8812,2027-01-07T15:01:00.000Z,a,85\n", 0),
        (Csv, "8812,2027-01-07T15:01:00.000Z,a\n", 1),
        (JsonLines, "# comment\n", 0),
        (JsonLines, "\0\0\0", 1),
    ] {
        let file = [&export_records(format, &records).0, line.as_bytes()].concat();
        let lines = import_bytes(file, &Default::default()).unwrap();
        assert_eq!((lines[0].as_str(), lines.len()), (records[0], 1 + rejected_count), "{line}");
    }
}

#[test]
fn quote_in_a_comment_hides_no_row() {
    for comment in ["# an 8\" funnel", "#a,2027-01-07T15:30:00.000Z,8\" funnel"] {
        let file = format!(
            "station,time,p\na,2027-01-07T15:00:00.000Z,1\n{comment}\na,2027-01-07T16:00:00.000Z,2\n"
        );
        assert_eq!(import_fields(file, &Default::default()), ["p:1", "p:2"], "{comment}");
    }
}

#[test]
fn rows_below_another_header_do_not_get_the_labels_of_the_first() {
    for header in ["station,time,q", "\u{feff}station,time,q", "Station,Time,q", "station,time,q,r"]
    {
        let file = format!(
            "station,time,p\na,2027-01-07T15:00:00.000Z,1\n{header}\na,2027-01-07T16:00:00.000Z,2\n"
        );
        let result = import_bytes(file, &Default::default());
        assert!(
            result.as_ref().is_err_and(|error| error.contains("split")),
            "{header}: {result:?}"
        );
    }
}

#[test]
fn other_file_in_the_form_of_an_export_is_converted_on_any_sign() {
    let create_file = |cell| format!("station,time,p\na,2027-01-07T15:00:00.000Z,{cell}\n");
    for (cell, expected) in [("NaN", ""), ("null", ""), (" 3.5", "p:3.5")] {
        assert_eq!(import_fields(create_file(cell), &Default::default()), [expected]);
    }
    let options = ImportOptions { decimal_mark: Some(DecimalMark::Comma), ..Default::default() };
    assert_eq!(import_fields(create_file("\"998,5\""), &options), ["p:998.5"]);
    let options = ImportOptions { allows_short_rows: true, ..Default::default() };
    let file = "station,time,p,q\na,2027-01-07T15:00:00.000Z,1,2\na,2027-01-07T16:00:00.000Z,3\n";
    assert_eq!(import_fields(file, &options).last().unwrap(), "p:3");
}

#[test]
fn edited_row_of_a_text_export_does_not_change_the_others() {
    let record = r#"a/2027-01-07T15:00:00.000Z {"$v":1,"tempf":4}"#;
    for (format, line, line_index, rejected_count) in [
        (Csv, "a,2027-01-07T16:00Z,5", 2, 1),
        (Csv, "a,2027-01-07T14:00:00.000Z,NA", 1, 1),
        (Csv, ",,", 2, 0),
        (Csv, "# backup of the roof", 0, 0),
        (JsonLines, r#"{"time":"2027-01-07T14:00Z","station":"a"}"#, 0, 1),
        (JsonLines, r#"{"station":"a","time":"2027-01-07T16:00:00.000Z","tempf":null}"#, 1, 1),
    ] {
        let export = String::from_utf8(export_records(format, &[record]).0).unwrap();
        let mut lines = Vec::from_iter(export.split('\n'));
        lines.insert(line_index, line);
        let import_file = |file_kind| {
            import_bytes(lines.join("\n"), &ImportOptions { file_kind, ..Default::default() })
        };
        assert!(import_file(None).unwrap_err().contains("--file-kind other"), "{line}");
        let mut restored = import_file(Some(FileKind::Export)).unwrap();
        assert_eq!(restored.len(), 1 + rejected_count, "{restored:?}");
        restored.retain(|row| row.starts_with("a/"));
        assert_eq!(restored, [record], "{line}");
        let converted = import_file(Some(FileKind::Other)).unwrap();
        assert!(converted.contains(&record.replace("tempf", "tempf[degF]")), "{converted:?}");
    }
}

#[test]
fn file_with_some_rows_in_the_form_of_an_export_needs_a_flag_only_if_they_have_two_meanings() {
    let file =
        "station,time,p,q\na,2027-01-07T15:00:00.000Z,1.50,-999\na,2027-01-07T16:00:00.000Z,NA,2\n";
    let options = ImportOptions { missing_values: vec!["-999".into()], ..Default::default() };
    assert_eq!(import_fields(file, &options), ["p:1.5", "q:2"]);
    assert_eq!(import_fields(file.replace("-999", ""), &Default::default()), ["p:1.5", "q:2"]);
    let error = import_bytes(file.replace("p,q", "tempf,u"), &options).unwrap_err();
    assert!(error.contains("line 2 has another meaning"), "{error}");
}

#[test]
fn row_that_may_be_commented_out_does_not_create_a_station() {
    // Only the first time has an export's form.
    for time in ["2027-01-07T15:00:00.000Z", "2027-01-07T15:00Z"] {
        for (marked, row_count) in [("#b", 1), ("# b", 1), ("%b", 1), ("#a", 300)] {
            let marked_rows = format!("{marked},{time},85\n").repeat(row_count);
            let file = format!("station,time,p\n{marked_rows}a,{time},1\n");
            let import_file = |marked_rows| {
                import_bytes(&file, &ImportOptions { marked_rows, ..Default::default() })
            };
            assert!(import_file(None).unwrap_err().contains("--marked-rows"), "{marked}");
            assert!(import_file(Some(MarkedRows::Comment)).unwrap()[0].starts_with("a/"));
            assert!(import_file(Some(MarkedRows::Data)).unwrap()[0].starts_with(marked));
        }
        let file = format!("station,time,p\na,{time},1\n\"#a\",{time},2\n");
        assert_eq!(import_fields(file, &Default::default()), ["p:1", "p:2"]);
    }
}

#[test]
fn whole_row_after_nul_bytes_is_restored() {
    let records = [15, 16, 17]
        .map(|hour| format!(r#"8812/2027-01-07T{hour}:00:00.000Z {{"$v":1,"tempf":22.5}}"#));
    for format in [Csv, JsonLines] {
        let export = export_records(format, &records).0;
        let last_start = 1 + export.trim_ascii().iter().rposition(|byte| *byte == b'\n').unwrap();
        // The second run of NUL bytes also replaces the start of the last row.
        for (end, expected) in [(last_start, &[0, 2][..]), (last_start + 2, &[0])] {
            let mut file = export.clone();
            file[last_start - 4..end].fill(0);
            let mut lines = import_bytes(file, &Default::default()).unwrap();
            assert!(lines.remove(1).contains(": "), "expected a rejected row");
            assert_eq!(lines, Vec::from_iter(expected.iter().map(|index| &*records[*index])));
        }
    }
}

/// Release c30ed86 exports the same bytes for a stored -9999.
#[test]
fn other_file_with_the_bytes_of_an_export_is_converted() {
    for file in [
        "station,time,p,q\na,2027-01-07T15:00:00.000Z,1,-9999\n",
        r#"{"station":"a","time":"2027-01-07T15:00:00.000Z","p":1,"q":-9999}"#,
    ] {
        let create_options = |kind| ImportOptions { file_kind: Some(kind), ..Default::default() };
        assert_eq!(import_fields(file, &create_options(FileKind::Other)), ["p:1"]);
        assert_eq!(import_fields(file, &create_options(FileKind::Export))[0], "p:1,q:-9999");
        for file in [file.to_owned(), file.replace("-9999", "-999.0")] {
            let error = import_bytes(file, &Default::default()).unwrap_err();
            assert!(error.contains("--file-kind export"), "{error}");
        }
    }
}

#[test]
fn positive_sentinel_in_the_form_of_an_export_is_refused() {
    let file = "station,time,t\na,2027-01-07T15:00:00.000Z,1\na,2027-01-07T16:00:00.000Z,999.9\n";
    import_bytes(file, &Default::default()).unwrap_err();
}

#[test]
fn outlier_in_an_export_is_restored_by_its_mark_or_a_flag() {
    for (outlier, format) in ["999.9", "99.9", "-127", "-1500", "1e+30"]
        .into_iter()
        .flat_map(|n| [(n, Csv), (n, JsonLines)])
    {
        let outlier = dorado_readings::Value::from_f64(outlier.parse().unwrap()).unwrap();
        let records = [(15, "1"), (16, outlier.as_str())].map(|(hour, number)| {
            format!(r#"a/2027-01-07T{hour}:00:00.000Z {{"$v":1,"t":{number}}}"#)
        });
        let marked = String::from_utf8(export_records(format, &records).0).unwrap();
        assert_eq!(import_bytes(&marked, &Default::default()).unwrap()[..2], records);

        let unmarked = marked.replace("} \n", "}\n").replace(",\"t\"\n", ",t\n");
        let error = import_bytes(&unmarked, &Default::default()).unwrap_err();
        assert!(error.contains("--missing") && error.contains("--file-kind export"), "{error}");
        let options = ImportOptions { file_kind: Some(FileKind::Export), ..Default::default() };
        assert_eq!(import_bytes(&unmarked, &options).unwrap()[..2], records);
        let flag = vec![outlier.as_str().to_owned()];
        let options = ImportOptions { valid_numbers: flag.clone(), ..Default::default() };
        assert_eq!(import_bytes(&unmarked, &options).unwrap(), records);
        let options = ImportOptions { missing_values: flag, ..Default::default() };
        assert!(import_bytes(&unmarked, &options).unwrap()[1].ends_with(r#"{"$v":1}"#));
    }
}

#[test]
fn unmarked_export_of_a_barometer_is_restored_without_a_flag() {
    let rows = ["1000.3", "999.9", "999.6"].iter().enumerate();
    let rows =
        rows.map(|(hour, pressure)| format!("a,2027-01-07T0{hour}:00:00.000Z,{pressure},99\n"));
    let file = format!("station,time,p,rh\n{}", String::from_iter(rows));
    let lines = import_bytes(&file, &Default::default()).unwrap();
    assert_eq!(lines[1], r#"a/2027-01-07T01:00:00.000Z {"$v":1,"p":999.9,"rh":99}"#);
    assert_eq!(export_records(Csv, &lines).0, file.as_bytes());
}

#[test]
fn export_marks_only_the_values_that_other_files_give_another_meaning() {
    let records = [
        r#"a/2027-01-07T15:00:00.000Z {"$v":1,"id":"007","p":-500,"q":-9999,"r":"True"}"#,
        r#"a/2027-01-07T16:00:00.000Z {"$v":1,"id":"007","p":1,"q":2,"r":"dry"}"#,
    ];
    let [csv, json] = [Csv, JsonLines].map(|format| export_records(format, &records).0);
    assert!(csv.starts_with(b"station,time,id,p,\"q\",\"r\"\n"));
    let marks = str::from_utf8(&json).unwrap().lines().map(|line| line.ends_with(' '));
    assert_eq!(Vec::from_iter(marks), [true, false]);
    // The headers of concatenated exports have different marks.
    let files = [records[1], records[0]].map(|record| export_records(Csv, &[record]).0);
    let lines = import_bytes(files.concat(), &Default::default()).unwrap();
    assert_eq!(lines[..2], [records[1], records[0]]);
}

#[test]
fn export_without_rows_does_not_prevent_the_restore_of_other_files() {
    let record = r#"8812/2026-07-15T10:00:00.000Z {"$v":1,"t":1}"#;
    for (format, suffix) in [(Csv, ".csv"), (JsonLines, ".jsonl"), (Parquet, ".parquet")] {
        let files = [&[][..], &[record]].map(|records| export_records(format, records).0);
        for file_kind in [None, Some(FileKind::Export)] {
            let options = ImportOptions { file_kind, ..Default::default() };
            let result = import_files_with_suffix(&files, suffix, &options);
            assert!(
                result.as_ref().is_ok_and(|lines| lines.last().unwrap() == record),
                "{format:?}: {result:?}"
            );
        }
    }
}

#[test]
fn station_flag_does_not_merge_the_stations_of_exports() {
    let records = [
        r#"a/2027-01-07T15:00:00.000Z {"$v":1,"t":1}"#,
        r#"b/2027-01-07T15:01:00.000Z {"$v":1,"t":2}"#,
    ];
    let options = ImportOptions { station: Some("c".into()), ..Default::default() };
    let conversion = ImportOptions { missing_values: vec!["x".into()], ..options.clone() };
    for format in [Csv, JsonLines, Parquet] {
        let separate_files = records.map(|record| export_records(format, &[record]).0);
        for options in [&options, &conversion] {
            for files in [&[export_records(format, &records).0][..], &separate_files] {
                let error = import_files(files, options).unwrap_err();
                assert!(error.contains("--station would merge"), "{error}");
            }
            let lines = import_bytes(&separate_files[0], options).unwrap();
            assert_eq!(lines, [records[0].replacen('a', "c", 1)]);
        }
    }
}

#[test]
fn flag_applies_to_every_parquet_column_of_a_field() {
    let records = ["1", "true", "\"ERR\""]
        .map(|value| format!(r#"a/2027-01-07T15:00:00.000Z {{"$v":1,"t[degC]":{value},"u":5}}"#));
    let file = export_records(Parquet, &records).0;
    for name in ["t", "t[degC]"] {
        let options = ImportOptions { ignored_columns: vec![name.into()], ..Default::default() };
        assert_eq!(import_fields(&file, &options), ["u:5"; 3]);
    }
    let options = ImportOptions { missing_values: vec!["t=ERR".into()], ..Default::default() };
    assert_eq!(import_fields(&file, &options)[..3], ["t[degC]:1,u:5", "t[degC]:true,u:5", "u:5"]);
}

#[test]
fn empty_file_is_refused_unless_its_extension_is_json_lines() {
    let empty_gzip = b"\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0";
    let import_file = |contents: &[u8], suffix| {
        import_files_with_suffix(&[contents], suffix, &Default::default())
    };
    for suffix in ["", ".csv", ".parquet", ".jsonl.csv", ".jsonl.gz"] {
        assert!(import_file(b"", suffix).unwrap_err().contains("file is empty"), "{suffix}");
    }
    assert!(import_file(empty_gzip, ".csv.gz").unwrap_err().contains("file is empty"));
    assert_eq!(import_file(empty_gzip, ".jsonl.gz").unwrap(), ["file has no rows"]);
    assert_eq!(import_file(b"", ".ndjson").unwrap(), ["file has no rows"]);
}

/// Release d77054e3 has stored this header as a label, and exports it without quotes.
#[test]
fn export_of_an_earlier_release_keeps_a_label_that_import_now_splits() {
    let contents = "station,time,Temp (°F) #1001\nhobo,2025-01-01T00:00:00.000Z,41.5\n";
    assert_eq!(import_fields(contents, &ImportOptions::default()), ["Temp (°F) #1001:41.5"]);
}

/// A known issue: a979d28 stored this header unchanged, and later releases split it.
#[test]
#[should_panic(expected = "the label is renamed")]
fn export_of_the_first_release_keeps_a_label_with_a_trailing_unit() {
    let contents = "station,time,Temp °C\n8812,2025-01-01T00:00:00.000Z,1.5\n";
    let fields = import_fields(contents, &ImportOptions::default());
    assert_eq!(fields, ["Temp °C:1.5"], "the label is renamed");
}
