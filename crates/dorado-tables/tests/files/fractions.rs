//! Numbers whose point or comma has two meanings: in a field, and in the hour.

use dorado_tables::import::{DecimalMark, HourFraction, ImportOptions};

use crate::fixture::{create_options, import_bytes};

/// Imports a decimal-comma file in which the column `header` has `cells`, and returns that
/// column's values, followed by the warnings.
fn import_column(header: &str, cells: &str, options: &ImportOptions) -> Result<String, String> {
    let rows = cells.split(' ').map(|cell| format!("2027-01-13;{cell};1.013,2\n"));
    let contents = format!("time;{header};pressure\n{}", rows.collect::<String>());
    let lines = import_bytes(contents, options)?;
    let values = lines.iter().map(|line| match line.strip_suffix(r#","pressure":1013.2}"#) {
        Some(start) => start.rsplit(':').next().unwrap(),
        None => line,
    });
    Ok(values.collect::<Vec<_>>().join(" "))
}

/// Imports a file whose hour column has `cells`, and returns the times of day.
fn import_hours(cells: &str, options: &ImportOptions) -> Result<String, String> {
    let rows = cells.split(' ').map(|cell| format!("13.01.2027;{cell};1\n"));
    let lines = import_bytes(format!("date;hour;a\n{}", rows.collect::<String>()), options)?;
    let times = lines.iter().map(|line| line.strip_prefix("8812/2027-01-13T"));
    Ok(times.map(|time| time.map_or("rejected", |time| &time[..8])).collect::<Vec<_>>().join(" "))
}

#[test]
fn coordinates_have_no_thousands() {
    for header in ["lat", "Longitude (deg)"] {
        let values = import_column(header, "48.137 -11.575 48.14 48,137", &create_options());
        assert_eq!(values.unwrap(), "48.137 -11.575 48.14 48.137");
    }
    let values = import_column("lat", "48.137 48.138", &create_options());
    assert_eq!(values.unwrap(), "48.137 48.138");
}

#[test]
fn integers_and_other_columns_do_not_prove_thousands() {
    let options = ImportOptions { missing_values: vec!["99.9".into()], ..create_options() };
    for cells in ["48.137 48.138", "48.137 0 999 -999", "48.137 120", "48.137 -9999,0 99,9"] {
        let error = import_column("a", cells, &options).unwrap_err();
        assert!(error.contains("\"48.137\"") && error.contains("a=point"), "{error}");
    }
    let error = import_bytes("time;a;b\n2027-01-13;48,137;1.5\n", &options).unwrap_err();
    assert!(error.contains("a=comma"), "{error}");
}

#[test]
fn own_column_proves_thousands() {
    assert_eq!(import_column("a", "1.013 998,5", &create_options()).unwrap(), "1013 998.5");
}

#[test]
fn column_flag_decides_between_decimals_and_thousands() {
    for (mark, expected) in [(DecimalMark::Point, "48.137"), (DecimalMark::Comma, "48137")] {
        for decimal_mark in [None, Some(DecimalMark::Comma)] {
            let column_decimal_marks = vec![("A".into(), mark)];
            let options = ImportOptions { decimal_mark, column_decimal_marks, ..create_options() };
            assert_eq!(import_column("a [mm]", "48.137", &options).unwrap(), expected);
        }
    }
}

#[test]
fn flag_decides_the_fraction_of_the_hour() {
    for (meaning, expected) in [
        (HourFraction::Decimal, "15:15:00 15:18:00 15:45:00 rejected"),
        (HourFraction::Minutes, "15:25:00 15:30:00 rejected rejected"),
    ] {
        let options = ImportOptions { hour_fraction: Some(meaning), ..create_options() };
        assert_eq!(import_hours("15.25 15,3 15.75 24.25", &options).unwrap(), expected);
    }
}

#[test]
fn ambiguous_hours_name_the_flag() {
    for cells in ["15.25", "15.00 15.25 15.50 16.00", "15,25", "15.25 16.25", "0.25 0.625 0.75"] {
        let error = import_hours(cells, &create_options()).unwrap_err();
        assert!(error.contains("--hour-fraction"), "{cells}: {error}");
    }
}

#[test]
fn hour_column_decides_its_fraction() {
    for (cells, expected) in [
        ("15.25 15.50 15.75 16.00", "15:15:00 15:30:00 15:45:00 16:00:00"),
        ("15,3333333 15,6666667 16", "15:20:00 15:40:00 16:00:00"),
        ("15.15 15.30 15.45 16.00", "15:15:00 15:30:00 15:45:00 16:00:00"),
        ("15.0 16.00", "15:00:00 16:00:00"),
    ] {
        assert_eq!(import_hours(cells, &create_options()).as_deref(), Ok(expected));
    }
}

#[test]
fn fraction_of_the_hour_does_not_displace_the_minute_column() {
    let contents = "date,hour,minute,second\n2027-01-13,15.0,30,1.5\n";
    let lines = import_bytes(contents, &create_options()).unwrap();
    assert!(lines[0].starts_with("8812/2027-01-13T15:30:01.500Z"), "{lines:?}");
}
