//! Cells that are not plain numbers: sentinels, units, quality codes and spreadsheet notations.

use dorado_tables::import::{DecimalMark, ImportOptions, Parentheses};

use crate::fixture::{create_options, import_bytes, import_fields};

/// Returns a tab-separated file with one field, whose cells are separated by `|` in `cells`.
fn create_column(header: &str, cells: &str) -> String {
    let rows = cells.split('|').zip(10..).map(|(cell, day)| format!("2027-01-{day}\t{cell}\n"));
    format!("time\t{header}\n{}", rows.collect::<String>())
}

#[test]
fn sentinel_is_refused_until_a_flag_decides() {
    for (header, cells, sentinel, flag_value) in [
        ("temp", "4.5|-999.0", "-999", "-999"),
        ("temp", "4.5|-99.9", "-99.9", "temp=-99.9"),
        ("gust", "12.5|999.9", "999.9", "gust=999.9"),
        ("rain", "0.25|99.99", "99.99", "rain=99.99"),
        ("pressure", "1013.5|9999", "9999", "pressure=9999"),
        ("level", "4.5|-32768", "-32768", "-32768"),
        ("level", "4.5|9.96921e+36", "9.96921e36", "level=9.96921e36"),
    ] {
        let contents = create_column(header, cells);
        let error = import_bytes(&contents, &create_options()).unwrap_err();
        assert!(error.contains(&format!("set --missing {flag_value} to")), "{error}");
        let options = ImportOptions { missing_values: vec![flag_value.into()], ..create_options() };
        assert_eq!(import_fields(&contents, &options)[1], "");
        let options = ImportOptions { valid_numbers: vec![flag_value.into()], ..create_options() };
        assert_eq!(import_fields(&contents, &options)[1], format!("{header}:{sentinel}"));
    }
    assert!(import_bytes(create_column("soil", "-999|-999"), &create_options()).is_err());
}

#[test]
fn measurement_that_equals_a_sentinel_is_kept() {
    for (header, cells) in [
        ("p", "999.9|1002.5"),
        ("pressure", "999.9"),
        ("humidity", "99.9|30.5"),
        ("rssi", "-99|-40"),
        ("lon", "-99.9"),
        ("visibility", "9999|8000"),
    ] {
        assert!(import_bytes(create_column(header, cells), &create_options()).is_ok(), "{header}");
    }
    let options = ImportOptions { missing_values: vec!["gust=999.9".into()], ..create_options() };
    let contents = "time,gust,pressure\n2027-01-10,999.9,999.9\n";
    assert_eq!(import_fields(contents, &options), ["pressure:999.9"]);
}

#[test]
fn notations_become_numbers_with_their_units() {
    for (header, cells, expected) in [
        ("t", "4.5 °C|-0.5\u{a0}℃|40.5°F", "t[°C]:4.5 t[℃]:-0.5 t[°F]:40.5"),
        ("t [degC]", "4.5 °C|5 C|6", "t[degC]:4.5 t[degC]:5 t[degC]:6"),
        ("rh", "55%|100 %", "rh[%]:55 rh[%]:100"),
        ("p", "998,5 hPa|1.013,5 hPa", "p[hPa]:998.5 p[hPa]:1013.5"),
        ("t", "4.5C|5C", "t[C]:4.5 t[C]:5"),
        ("a", "1e+05|1e5|25E2|1.5E-03|7", "a:100000 a:100000 a:2500 a:0.0015 a:7"),
        ("a", "1.5-|– 2.5|'3.5|'-4.5|=\"5.5\"|６.５", "a:-1.5 a:-2.5 a:3.5 a:-4.5 a:5.5 a:6.5"),
        ("direction", "045|180", "direction:45 direction:180"),
    ] {
        let fields = import_fields(create_column(header, cells), &create_options());
        assert_eq!(fields.join(" "), expected);
    }
}

#[test]
fn identifiers_and_flagged_values_stay_text() {
    for (header, cells) in [
        ("temp", "3s|4"),
        ("temp [degC]", "3s"),
        ("serial", "12E3|12F3"),
        ("serial", "12E3"),
        ("sensor_id", "045|180"),
        ("period", "3-5 min"),
    ] {
        let lines = import_bytes(create_column(header, cells), &create_options()).unwrap();
        let expected = format!(":\"{}\"}}", cells.split('|').next().unwrap());
        assert!(lines[0].ends_with(&expected), "{lines:?}");
    }
}

#[test]
fn parentheses_need_their_flag() {
    let contents = create_column("a", "(1.5)|2");
    assert!(import_bytes(&contents, &create_options()).unwrap_err().contains("--parentheses"));
    for (meaning, expected) in [(Parentheses::Negative, "a:-1.5"), (Parentheses::Text, "a:(1.5)")] {
        let options = ImportOptions { parentheses: Some(meaning), ..create_options() };
        assert_eq!(import_fields(&contents, &options)[0], expected);
    }
}

#[test]
fn value_with_a_quality_code_is_not_a_decimal() {
    for (contents, expected) in [
        ("time,DEW,SLP\n2027-01-10,\"-0031,5\",\"10207,5\"\n", "DEW:-0031,5,SLP:10207,5"),
        ("time;SLP;DEW;z\n2027-01-10;10207,5;+0031,5;1.5\n", "DEW:+0031,5,SLP:10207,5,z:1.5"),
        ("time,SLP\n2027-01-10,\"10207,5\"\n", "SLP:10207,5"),
        ("time,T\n2027-01-10,\"+031,5\"\n", "T:+031,5"),
    ] {
        let lines = import_fields(contents, &create_options());
        assert_eq!(lines[0], expected);
        assert!(lines[1].contains("quality code") && !lines[1].contains("--"), "{lines:?}");
    }
    let contents = "time;lux;p\n2027-01-10;45000,5;0998,5\n2027-01-11;45001,5;1001,5\n";
    assert_eq!(import_fields(contents, &create_options())[0], "lux:45000.5,p:998.5");
    let column_decimal_marks = vec![("a".into(), DecimalMark::Comma)];
    let options = ImportOptions { column_decimal_marks, ..create_options() };
    assert_eq!(import_fields("time;a\n2027-01-10;+0031,5\n", &options), ["a:31.5"]);
}

#[test]
fn export_is_restored_without_inference() {
    let contents = "station,time,gust(m/s),\"note\",\"t\"\n\
                    a,2027-01-10T00:00:00.000Z,3,5 mm,-999\n";
    let lines = import_fields(contents, &ImportOptions::default());
    assert_eq!(lines[0], "gust(m/s):3,note:5 mm,t:-999");
    assert!(lines[1].contains("--missing -999"), "{lines:?}");
}
