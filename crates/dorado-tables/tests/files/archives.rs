//! Forms in which services and loggers keep their archives.

use std::fs;

use dorado_readings::time::TimeFormat;
use dorado_tables::import::ImportOptions;
use rusqlite::Connection;

use crate::fixture::{create_options, import_bytes, import_path};

/// Returns the time of each reading up to its minute, and `rejected` for each other row.
fn import_times(contents: &str, options: &ImportOptions) -> Vec<String> {
    let select_time =
        |line: String| line.strip_prefix("8812/").map_or("rejected", |key| &key[..16]).into();
    import_bytes(contents, options).unwrap().into_iter().map(select_time).collect()
}

#[test]
fn row_without_values_may_have_further_separators() {
    let contents = "time;t;rh;\n2026-09-14 00:00;16,5;71;\n2026-09-14 00:10;16,5;71;\n\
                    2026-09-14 00:20;;;;\n2026-09-14 00:30;;16,5;;\n2026-09-14 00:40;16,5;71;\n";
    assert_eq!(import_times(contents, &create_options())[2..4], ["2026-09-14T00:20", "rejected"]);
}

#[test]
fn months_start_at_their_first_day() {
    let expected = ["2026-01-01T00:00", "2026-10-01T00:00"];
    for [first, second] in [
        ["2026-01", "2026-10"],
        ["2026/1", "2026/10"],
        ["01.2026", "10.2026"],
        ["Jan 2026", "Oct 2026"],
    ] {
        for separator in [",", "   "] {
            let contents = format!(
                "DATE    {separator}TAVG\n{first:8}{separator}2.5\n{second:8}{separator}4.5\n"
            );
            assert_eq!(import_times(&contents, &create_options()), expected, "{contents}");
        }
    }
    let mut options = create_options();
    options.time.format = TimeFormat::Pattern("%Y%m".into());
    assert_eq!(import_times("date,t\n202601,1\n202610,2\n", &options), expected);
    options.time.format = TimeFormat::Pattern("%Y".into());
    assert_eq!(import_times("date,t\n2026,1\n", &options), expected[..1]);
}

#[test]
fn month_is_no_time_beside_dates_or_if_it_may_be_a_season_or_have_a_day() {
    let options = create_options();
    assert_eq!(import_times("t,date\n1,2026-01-30\n2,2026-01\n", &options)[1], "rejected");
    assert_eq!(import_times("date,t\n2001-02,1\n2002-03,2\n", &options), ["rejected"; 2]);
    let error = import_bytes("date,dag,t\n2026-01,15,1\n2026-02,16,2\n", &options).unwrap_err();
    assert!(error.contains("--time-column date,dag --time-format '%Y-%m %d'"), "{error}");
}

#[test]
fn title_comment_or_field_that_names_weeks_rules_out_months() {
    let import_file =
        |lines| import_bytes(format!("{lines}\n2025-01,1.5\n2025-07,2.5\n"), &create_options());
    for lines in ["Weekly means\ndate,t", "date,t\n# Wochenwerte", "date,rain_week"] {
        assert!(!format!("{:?}", import_file(lines)).contains("8812/"), "{lines}");
    }
    for lines in
        ["Monthly means of weekly samples\ndate,t", "date (YYYY-MM),rain_week", "date,power (kW)"]
    {
        assert!(import_file(lines).unwrap()[1].starts_with("8812/2025-07-01"), "{lines}");
    }
}

/// ISO 8601 writes months in this way, and weeks as `2025-W01`.
#[test]
#[should_panic(expected = "weeks are stored as months")]
fn first_twelve_weeks_of_a_year_are_no_months_although_no_word_names_them() {
    let result = import_bytes("date,t\n2025-01,1\n2025-07,2\n", &create_options());
    assert!(!format!("{result:?}").contains("8812/"), "weeks are stored as months");
}

#[test]
fn weeks_quarters_seasons_and_decimal_numbers_are_no_months() {
    for (header, times) in [
        ("date", "2025-11 2025-12 2025-13"),
        ("date", "11/2025 12/2025 13/2025"),
        ("date", "2025-00 2025-01 2025-07"),
        ("date (YYYY-WW)", "2025-01 2025-12"),
        ("time (year-week)", "2025-01 2025-12"),
        ("date", "2024-03 2024-04 2025-01"),
        ("date", "2025-1 2025-4"),
        ("date", "2001-02 2002-03 2001-11"),
        ("time", "1.2000 7.2000"),
        ("time", "01.2500 07.5000"),
        ("time", "10.1990 11.2000"),
    ] {
        let rows = String::from_iter(times.split(' ').map(|time| format!("{time},1\n")));
        let result = import_bytes(format!("{header},t\n{rows}"), &create_options());
        assert!(!format!("{result:?}").contains("8812/"), "{times}: {result:?}");
    }
}

#[test]
fn fraction_of_a_date_and_unused_part_of_a_time_are_refused() {
    for (contents, expected) in [
        ("year,month,day,t\n2025,1,2,1\n2025,1,2.5,1\n", "has a fraction"),
        ("year,month,day,t\n2025.0,1.0,2.5,1\n", "has a fraction"),
        ("year;month;day;t\n2025;1;2,5;1\n", "has a fraction"),
        ("year,month,t\n2025,1.5,1\n", "has a fraction"),
        ("date,t\n2025-01-02.5,1\n", "has a fraction"),
        ("date,t\n2025 01 13.5,1\n", "has a fraction"),
        ("year,month,day,hour,minute,t\n2025,1,2,9.75,10,1\n", "has a fraction"),
        ("YYYY,MM,DD,HH24,MI,t\n2025,01,02,09,30,1\n", "--time-column YYYY,MM,DD,HH24"),
        ("yyyy,mm,dd,hh,nn,t\n2025,01,02,09,30,1\n", "--time-column yyyy,mm,dd,hh,nn"),
    ] {
        let result = import_bytes(contents, &create_options());
        assert!(
            result.as_ref().is_err_and(|error| error.contains(expected)),
            "{contents}: {result:?}"
        );
    }
}

#[test]
fn each_header_of_ndbc_has_its_time_and_missing_values() {
    let options = ImportOptions { time: Default::default(), ..create_options() };
    for (header, time, expected) in [
        ("YY MM DD hh", "86 02 21 03", "1986-02-21T03:00"),
        ("YYYY MM DD hh", "1999 02 21 03", "1999-02-21T03:00"),
        ("YYYY MM DD hh mm", "2005 02 21 03 50", "2005-02-21T03:50"),
    ] {
        let contents = format!("{header} WD   WSPD  BAR    ATMP\n{time} 999 03.1 9999.0  25.5\n");
        let expected = format!(r#"8812/{expected}:00.000Z {{"$v":1,"ATMP":25.5,"WSPD":3.1}}"#);
        assert_eq!(import_bytes(contents, &options).unwrap(), [expected]);
    }
}

#[test]
fn columns_that_spell_a_format_are_the_time() {
    let contents = "t,YYYY,MM,DD,HH,MM,SS\n1,2026,7,1,12,10,0\n";
    assert_eq!(import_times(contents, &create_options()), ["2026-07-01T12:10"]);
    let contents = "YYYY,MM,DD,mm\n2026,7,1,12\n";
    assert_eq!(import_times(contents, &create_options()), ["2026-07-01T00:00"]);
}

#[test]
fn parts_of_a_time_may_be_floats() {
    let contents = "year,month,day,hour,minute,t\n2026.0,7.0,1.0,12.0,10.0,1\n";
    assert_eq!(import_times(contents, &create_options()), ["2026-07-01T12:10"]);
    assert_eq!(
        import_times("year,month,t\n2026.0,7.0,1\n", &create_options()),
        ["2026-07-01T00:00"]
    );
}

#[test]
fn table_with_a_blank_first_column_is_not_empty() {
    let contents = ";time;t\n;2026-07-01 12:10;1\n\n";
    assert_eq!(import_times(contents, &create_options()), ["2026-07-01T12:10"]);
}

#[test]
fn database_with_a_hot_journal_has_its_committed_rows_and_stays_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    let connection = Connection::open(get_path("live")).unwrap();
    let statements = "CREATE TABLE archive (dateTime INTEGER PRIMARY KEY, usUnits, outTemp);
        WITH RECURSIVE times(t) AS (SELECT 1 UNION ALL SELECT t + 1 FROM times WHERE t < 3000)
        INSERT INTO archive SELECT 1700000000 + t, 17, 12.5 FROM times;
        PRAGMA cache_size = 1; BEGIN; UPDATE archive SET outTemp = 40.5;";
    connection.execute_batch(statements).unwrap();
    let read_files = |name| {
        ["", "-journal"].map(|suffix| fs::read(get_path(&format!("{name}{suffix}"))).unwrap())
    };
    let contents = read_files("live");
    fs::write(get_path("copy"), &contents[0]).unwrap();
    fs::write(get_path("copy-journal"), &contents[1]).unwrap();

    let lines = import_path(&get_path("copy"), &create_options());
    assert_eq!(lines.iter().filter(|line| line.ends_with(":12.5}")).count(), 3000);
    assert!(read_files("copy") == contents);
}
