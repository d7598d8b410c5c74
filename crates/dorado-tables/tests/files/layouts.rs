//! Aligned columns, headers of several rows, comments, and the remains of a power cut.

use dorado_tables::import::ImportOptions;

use crate::fixture::{create_options, import_bytes, import_fields};

fn create_headerless_options(names: &str) -> ImportOptions {
    ImportOptions { column_names: names.split(',').map(String::from).collect(), ..create_options() }
}

#[test]
fn aligned_layouts_give_the_same_readings() {
    let expected = [
        r#"8812/2027-01-13T03:00:00.000Z {"$v":1,"gust":12,"temp":-0.5}"#,
        r#"8812/2027-01-13T13:30:00.000Z {"$v":1,"gust":7,"temp":11.5}"#,
    ];
    for contents in [
        "date       time   temp gust\n2027-01-13 03:00  -0.5   12\n2027-01-13 13:30  11.5    7\n",
        "timestamp         temp  gust\n=========  ==\n2027-01-13 03:00  -0.5  12\n2027-01-13 13:30  11.5  7\n",
        "\"time\" \"temp\" \"gust\"\n\"2027-01-13 03:00\" -0.5 12\n\"2027-01-13 13:30\" 11.5 7\n",
        "# date time temp gust\n1/13/2027  3:00 a -0.5 12\n# restart at noon\n1/13/2027 1:30 PM 11.5 7\n",
        "Hill station\n\n year month day hour minute temp gust\n 2027 1 13  3  0 -0.5 12\n 2027 1 13 13 30 11.5  7\n",
    ] {
        assert_eq!(import_bytes(contents, &create_options()).unwrap(), expected, "{contents}");
    }
    let contents = "  20270113 0300  -0.5  12\n  20270113 1330  11.5   7\n";
    for separator in [None, Some(b' ')] {
        let options =
            ImportOptions { separator, ..create_headerless_options("date,time,temp,gust") };
        assert_eq!(import_bytes(contents, &options).unwrap(), expected);
    }
}

#[test]
fn blank_cell_is_located_by_its_position_or_rejects_its_row() {
    let options =
        ImportOptions { allows_short_rows: true, ..create_headerless_options("date,a,b,c") };
    let aligned = "2027-01-10   1.5  20  3\n2027-01-11        21  4\n2027-01-12  12.5      5\n";
    assert_eq!(import_fields(aligned, &options), ["a:1.5,b:20,c:3", "b:21,c:4", "a:12.5,c:5"]);
    let no_complete_row =
        "date          a   b   c\n2027-01-10  1.5       3\n2027-01-11       21   4\n";
    assert_eq!(import_fields(no_complete_row, &create_options()), ["a:1.5,c:3", "b:21,c:4"]);
    let close_names = "date        temp rain\n2027-01-10   1.5     \n2027-01-11        0.2\n\
                       2027-01-12   2.5  0.4\n";
    assert_eq!(import_fields(close_names, &create_options())[..2], ["temp:1.5", "rain:0.2"]);
    let mostly_blank =
        "2027-01-10       2  3  4\n2027-01-11       2  3  4\n2027-01-12  1.5  2  3  4\n";
    let fields = import_fields(mostly_blank, &create_headerless_options("date,a,b"));
    assert_eq!(fields[0], "b:2,column_4:3,column_5:4");
    let decimal_commas = "2027-01-10  1,5  2,5  3,5\n";
    assert_eq!(import_fields(decimal_commas, &options), ["a:1.5,b:2.5,c:3.5"]);
    let unpadded = "2027-01-10 1.5 20 3\n2027-01-11  21 4\n";
    assert_eq!(import_fields(unpadded, &options)[1], "b:21,c:4");
    let ragged = "2027-01-10 1.5 20 3\n2027-01-11 100.25 2 3\n2027-01-12 21 4\n";
    assert!(import_fields(ragged, &options)[2].contains("does not show which are blank"));
}

#[test]
fn rows_around_the_header_give_names_and_units() {
    for (contents, expected) in [
        (
            "              Out    In\nDate         Temp  Temp  Rain\n2027-01-10    1.5  20.5     2\n",
            "In Temp:20.5,Out Temp:1.5,Rain:2",
        ),
        (
            "Date        Air Temp (°C)  Wind Dir\n2027-01-10 1.5 NW\n",
            "Air Temp[°C]:1.5,Wind Dir:NW",
        ),
        ("date,t,t\n,max,min\n2027-01-10,5,1\n", "t max:5,t min:1"),
        ("date;t;p\nTT.MM.;(°C);[hPa]\n2027-01-10;5;990\n", "p[hPa]:990,t[°C]:5"),
        ("TIMESTAMP,t,v\nTS,Deg C,m/s\n,Avg,Max\n2027-01-10,5,2\n", "t[Deg C]:5,v[m/s]:2"),
        (
            "unit,K,mm\nlevel,2 m,sfc\ndate,t (2m),rain\n2027-01-10,280,2\n",
            "rain[mm]:2,t (2m)[K]:280",
        ),
        ("\"date\" \"t\"\n\"1\" 2027-01-10 5\n", "column_1:1,t:5"),
        ("\"date\";\"t\"\n\"1\";2027-01-10;5\n", "column_1:1,t:5"),
        ("date,qc,t,qc,qc_2\n2027-01-10,A,5,B,C\n", "qc:A,qc_2:C,qc_3:B,t:5"),
    ] {
        assert_eq!(import_fields(contents, &create_options()), [expected], "{contents}");
    }
    // Both values lie below the first name.
    let contents = "Date        Air Temp (°C)  Wind Dir\n2027-01-10  1.5 NW\n";
    let error = import_bytes(contents, &create_options()).unwrap_err();
    assert!(error.contains("may be one name or several"), "{error}");
}

#[test]
fn table_with_other_units_or_times_is_refused() {
    for (contents, expected) in [
        ("date,t\n,degC\n2027-01-10,5\ndate,t\n,degF\n2027-01-11,41\n", "line 5 is a header"),
        ("date,a,date,b\n2027-01-10,1,2027-01-11,2\n", "two tables"),
    ] {
        let error = import_bytes(contents, &create_options()).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn comments_and_notes_are_skipped() {
    for comment in ["# sensor 2, replaced", "// moved", "% v1.2", "/* mast */", "#2027-01-10,9"] {
        let csv = format!("{comment}\ndate,a\n{comment}\n2027-01-10,1\n");
        let json = format!("{comment}\n{{\"date\":\"2027-01-10\",\"a\":1}}\n{comment}\n");
        for contents in [csv, json] {
            assert_eq!(import_fields(&contents, &create_options()), ["a:1"], "{contents}");
        }
    }
    let lines = import_fields("date,a\n2027-01-10,1\n\nSource: our own mast\n", &create_options());
    assert!(lines[0] == "a:1" && lines[1].contains("skipped as notes: 1"), "{lines:?}");
}

#[test]
fn damaged_row_is_not_taken_for_a_comment() {
    for row in ["#VALUE!,2", "########,2", "2027-01-", "Total,3", "ERR"] {
        let lines = import_fields(format!("date,a\n2027-01-10,1\n{row}\n"), &create_options());
        assert!(lines[1].starts_with("3: "), "{lines:?}");
    }
    let contents = "station,time,a\n#4,7 Jan 2027 0:00 UTC,x\n# 5,2027-01-10T00:00:00.000Z,y\n";
    assert_eq!(import_fields(contents, &ImportOptions::default()), ["a:x", "a:y"]);
    let contents = "{\"date\":\"2027-01-10\"}\n{\"date\":\"2027-01-11\"} /* late */\n";
    assert!(import_fields(contents, &create_options())[1].starts_with("2: "));
}

#[test]
fn nul_bytes_reject_only_the_row_that_they_cut_off() {
    let padding = "\0".repeat(2 << 20);
    for contents in [
        format!("date,a\r\n{padding}2027-01-10,1.5\r\n2027-01-11,2.\0\0\r\n{padding}"),
        format!("\0\0\n{{\"date\":\"2027-01-10\",\"a\":1.5}}\n{{\"date\":\"2027-01-11\"{padding}"),
    ] {
        let lines = import_fields(contents, &create_options());
        assert_eq!(lines, ["a:1.5", "3: row has NUL bytes, so a part of it was never written"]);
    }
}

#[test]
fn row_that_follows_a_cut_off_row_is_imported() {
    for contents in [
        "date,a\n2027-01-10,1.\0\x002027-01-11,2\n",
        "\n{\"a\":1.\0{\"date\":\"2027-01-11\",\"a\":2}",
    ] {
        let lines = import_fields(contents, &create_options());
        assert!(lines[0].starts_with("2: row has NUL") && lines[1] == "a:2", "{lines:?}");
    }
    let lines = import_fields("a,date\n1\x005,2027-01-10\n", &create_options());
    assert_eq!(lines.len(), 1, "{lines:?}");
}

#[test]
fn message_names_a_column_as_its_flag_accepts_it() {
    let contents = "Date;Klokke (UTC), hh:mm;a\n2027-01-10;06:30;1\n";
    let error = import_bytes(contents, &create_options()).unwrap_err();
    let names = error.split_once("--time-column '").unwrap().1.split_once('\'').unwrap().0;
    let time_columns = names.split(',').map(String::from).collect();
    let lines = import_bytes(contents, &ImportOptions { time_columns, ..create_options() });
    assert_eq!(lines.unwrap(), [r#"8812/2027-01-10T06:30:00.000Z {"$v":1,"a":1}"#]);
}
