//! Files that have an obvious wrong reading. Each gives the right one, a rejected row or an error.

use dorado_readings::time::{DateOrder, TimeFormat, parse_time_zone};
use dorado_tables::import::{FileKind, ImportOptions, RepeatedHour};

use crate::fixture::{create_options, import_bytes, import_fields, import_files};

fn create_zone_options(zone: &str) -> ImportOptions {
    let mut options = create_options();
    options.time.time_zone = Some(parse_time_zone(zone).unwrap());
    options
}

/// Returns the time of each reading to the minute, and `rejected` for any other line.
fn list_times(lines: Vec<String>) -> Vec<String> {
    let get_time =
        |line: &String| line.strip_prefix("8812/").map_or("rejected", |time| &time[..16]).into();
    lines.iter().map(get_time).collect()
}

#[track_caller]
fn assert_times(contents: &str, options: &ImportOptions, expected: &[&str]) {
    assert_eq!(list_times(import_bytes(contents, options).unwrap()), expected, "{contents:?}");
}

#[track_caller]
fn assert_refused(contents: &str, options: &ImportOptions, expected_message: &str) {
    let result = import_bytes(contents, options);
    assert!(
        result.as_ref().is_err_and(|error| error.contains(expected_message)),
        "{contents:?}: {result:?}"
    );
}

#[test]
fn abbreviation_has_the_meaning_that_the_zone_gives_it() {
    let chicago = create_zone_options("America/Chicago");
    assert_refused("Time (CST),t\n2026-07-15 12:00,1\n", &chicago, "--time-zone -06:00");
    let repeated_hour = "time,t\n2026-11-01 01:10 CDT,1\n2026-11-01 01:30 CST,2\n";
    assert_times(repeated_hour, &chicago, &["2026-11-01T06:10", "2026-11-01T07:30"]);
    let winter = "time,t\n2026-01-15 12:00 CST,1\n";
    assert_refused(winter, &create_zone_options("America/New_York"), "--time-zone");
    assert_times(winter, &create_zone_options("America/Havana"), &["2026-01-15T17:00"]);
    assert_times(winter, &create_zone_options("+08:00"), &["2026-01-15T04:00"]);
}

#[test]
fn comment_ends_with_its_line() {
    let create_file = |line| format!("time,t\n2026-07-15 10:00,1\n{line}\"2026-07-15 11:00\",2\n");
    for comment in ["# replaced,\"Hellmann\n", "# 5\" gauge,\"new\n", "#\"2026-07-15 10:30\",\"1\n"]
    {
        assert_times(
            &create_file(comment),
            &create_options(),
            &["2026-07-15T10:00", "2026-07-15T11:00"],
        );
        assert_times(
            &format!("{comment}time,t\n2026-07-15 10:00,1\n"),
            &create_options(),
            &["2026-07-15T10:00"],
        );
    }
    let expected = ["2026-07-15T10:00", "rejected", "2026-07-15T11:00"];
    assert_times(&create_file("# logger resta\0\0"), &create_options(), &expected);
}

#[test]
fn each_line_after_an_open_quote_is_rejected() {
    let contents = "time,t,u\n2026-07-15 10:00,1,2\n\"Gauge replaced\n2026-07-15 11:00,2,3\n";
    assert_times(contents, &create_options(), &["2026-07-15T10:00", "rejected", "rejected"]);
}

#[test]
fn row_that_is_commented_out_is_skipped() {
    let contents = "station,time,t\n8812,2026-07-15 09:00Z,1\n#8812,2026-07-15 10:00Z,85\n8812,2026-07-15 10:00Z,2\n";
    assert_eq!(
        import_fields(contents, &ImportOptions::default()),
        ["t:1", "t:2", "rows that start like a comment were skipped: 1, from line 3"]
    );
    let contents = "n,time,t\n1,2026-07-15 09:00,1\n#2,2026-07-15 10:00,85\n";
    assert_times(contents, &create_options(), &["2026-07-15T09:00", "rejected"]);
}

#[test]
fn second_header_is_an_error_in_any_spelling() {
    for (first, second) in [
        ("#time,t,wind", "#time,wind,t"),
        ("time,t,wind", "# time,wind,t"),
        ("time,t,10m wind", "time,10m wind,t"),
        ("time,t,10m wind", "10m wind,t,time"),
        ("time,t,wind", "ts,wind,t"),
    ] {
        let contents = format!("{first}\n2026-07-15 12:00,21,5\n{second}\n2026-07-15 13:00,5,21\n");
        assert_refused(&contents, &create_options(), "line 3 is a header");
    }
}

#[test]
fn rows_of_an_earlier_table_are_counted() {
    let contents =
        "time,t,u\n2026-07-15 10:00,1\n2026-07-15 11:00,1,2\nt,u,time\n1,2,2026-07-15 12:00\n";
    assert_times(contents, &create_options(), &["rejected", "rejected", "2026-07-15T12:00"]);
}

#[test]
fn row_must_have_the_width_of_the_other_rows() {
    let columns =
        ImportOptions { column_names: vec!["time".into(), "t".into()], ..create_options() };
    for (header, usual, other, options) in [
        ("time,wind,t,remark\n", "5,21,", "5,5,21,", &create_options()),
        ("time,wind,t\n", "5,21,", "21,", &create_options()),
        ("time,wind,t,\n", "5,21,", "21,", &create_options()),
        ("", "21,81", "21,6,81", &columns),
        ("", "21,81", "81", &columns),
    ] {
        let contents = format!(
            "{header}2026-07-15 10:00,{usual}\n2026-07-15 11:00,{other}\n2026-07-15 12:00,{usual}\n"
        );
        assert_times(&contents, options, &["2026-07-15T10:00", "rejected", "2026-07-15T12:00"]);
    }
}

#[test]
fn hyphen_in_a_time_of_day_is_no_offset() {
    let options = create_zone_options("Europe/Berlin");
    for time in ["2026-07-15_10-05", "2026-07-15 06:00 - 07:00", "2026-07-15 6-7"] {
        assert_times(&format!("time,t\n{time},1\n"), &options, &["rejected"]);
    }
    for [first, second] in [["06:00-07:00", "07:00-08:00"], ["0600-0630", "0630-0700"]] {
        assert_refused(
            &format!("date,time,t\n2026-07-15,{first},1\n2026-07-15,{second},1\n"),
            &options,
            "interval",
        );
    }
    let offsets = "time,t\n2026-07-15 05:00-07:00,1\n2026-07-15 06:00 -07:00,1\n";
    assert_times(offsets, &options, &["2026-07-15T12:00", "2026-07-15T13:00"]);
}

#[test]
fn header_gives_its_own_offset_or_none() {
    for (header, zone, expected) in [
        ("Time UTC(+2)", "UTC", "2026-07-15T10:00"),
        ("Time (+01:00 UTC)", "UTC", "2026-07-15T11:00"),
        ("Time (+01:00)", "Europe/Berlin", "2026-07-15T11:00"),
        ("Time (Etc/GMT-1)", "+01:00", "2026-07-15T11:00"),
        ("Time (GMT Daylight Time)", "Europe/London", "2026-07-15T11:00"),
        ("Time (local not UTC)", "+01:00", "2026-07-15T11:00"),
        ("Time (ISO-8601)", "+01:00", "2026-07-15T11:00"),
    ] {
        assert_times(
            &format!("{header},t\n2026-07-15 12:00,1\n"),
            &create_zone_options(zone),
            &[expected],
        );
    }
}

#[test]
fn unpadded_time_of_day_needs_its_pattern() {
    for (pattern, late, early) in [("%H%M", "2330", "15"), ("%H%M%S", "233000", "1500")] {
        let contents = format!("date,time,t\n20260715,{late},1\n20260716,{early},1\n");
        let mut options = create_options();
        assert_refused(&contents, &options, "--time-format");
        options.time.format = TimeFormat::Pattern(format!("%Y%m%d {pattern}"));
        assert_times(&contents, &options, &["2026-07-15T23:30", "2026-07-16T00:15"]);
    }
}

#[test]
fn pattern_requires_every_digit_of_a_year_and_of_adjacent_numbers() {
    for (pattern, time, expected) in [
        ("%d.%m.%Y %H:%M", "15.07.26 12:00", "rejected"),
        ("%Y%m%d%H%M", "20260715130", "rejected"),
        ("%d.%m.%Y %H:%M", "5.7.2026 2:00", "2026-07-05T02:00"),
    ] {
        let mut options = create_options();
        options.time.format = TimeFormat::Pattern(pattern.into());
        assert_times(&format!("time,t\n{time},1\n"), &options, &[expected]);
    }
}

#[test]
fn column_that_may_belong_to_the_time_is_not_ignored() {
    for contents in [
        "date,time,half,t\n2026-07-15,2:00,PM,1\n",
        "date,time,half,t\n2026-07-15,00:30,AM,1\n2026-07-15,3:00,PM,1\n",
        "date,year,hour,t\n2026-07-15,2026,14,1\n",
        "Date UTC,Time UTC,t\n2026-07-15,1400,1\n",
        "observed_at,created_at,t\n2026-07-15 14:00,2026-09-01 00:00,1\n",
    ] {
        assert_refused(contents, &create_options(), "--time-column");
    }
    let time_columns = ["date", "time", "half"].map(String::from).into();
    let options = ImportOptions { time_columns, ..create_options() };
    assert_times("date,time,half,t\n2026-07-15,2:00,PM,1\n", &options, &["2026-07-15T14:00"]);
    let options = ImportOptions { ignored_columns: vec!["created_at".into()], ..create_options() };
    assert_times(
        "time,created_at\n2026-07-15 14:00,2026-09-01 00:00\n",
        &options,
        &["2026-07-15T14:00"],
    );
    assert_times("date,time,t\nJul 25,1800,1\n", &create_options(), &["rejected"]);
}

#[test]
fn later_json_member_does_not_become_the_time() {
    let contents = r#"{"time":"2026-07-15T12:00Z"}
{"time":"2026-07-15T13:00Z","created_at":"2026-09-01T00:00Z"}"#;
    assert_times(contents, &create_options(), &["2026-07-15T12:00", "2026-07-15T13:00"]);
}

#[test]
fn file_order_continues_in_the_next_file() {
    let mut options = create_zone_options("Europe/Berlin");
    options.repeated_hour = Some(RepeatedHour::FileOrder);
    let files =
        ["time,t\n2026-10-25 01:50,1\n2026-10-25 02:50,1\n", "time,t\n2026-10-25 02:10,1\n"];
    let expected = ["2026-10-24T23:50", "2026-10-25T00:50", "2026-10-25T01:10"];
    assert_eq!(list_times(import_files(&files, &options).unwrap()), expected);
    assert_refused(files[1], &options, "--repeated-hour");
}

#[test]
fn truncated_number_is_rejected() {
    for contents in [
        "time,t\n\"2026-07-15 10:00\",\"21.5\"\n\"2026-07-15 11:00\",\"2",
        "t,time\n21.5,2026-07-15 10:00\n\0\x002.5,2026-07-15 11:00\n",
    ] {
        assert_times(contents, &create_options(), &["2026-07-15T10:00", "rejected"]);
    }
    let contents = "time,t\n2026-07-15 10:00,1\n2026-07-\0\x002026-07-15 11:00,2\n";
    assert_times(
        contents,
        &create_options(),
        &["2026-07-15T10:00", "rejected", "2026-07-15T11:00"],
    );
}

#[test]
fn sentinel_far_from_its_column_is_refused() {
    for (header, measurement, sentinel) in [
        ("pressure [kPa]", "101.2", "999.9"),
        ("solar [W/m2]", "130", "999.9"),
        ("t", "12.5", "-99999.99"),
        ("t", "12.5", "99999.999"),
        ("t", "12.5", "-2147483648"),
        ("t", "12.5", "-4321"),
    ] {
        let contents =
            format!("time,{header}\n2026-07-15 10:00,{measurement}\n2026-07-15 11:00,{sentinel}\n");
        assert_refused(&contents, &create_options(), "--missing");
    }
    for header in ["temp [°C],wind", "wind,temp"] {
        let contents = format!("station,time,{header}\na,2026-07-15T10:00:00.000Z,-999,-999\n");
        assert_refused(&contents, &ImportOptions::default(), "--missing");
    }
}

#[test]
fn missing_flag_accepts_a_decimal_comma_and_a_list() {
    for value in ["999,9", "-99.9,999.9"] {
        let options = ImportOptions { missing_values: vec![value.into()], ..create_options() };
        let contents = "time;p\n2026-07-15 10:00;998,50\n2026-07-15 11:00;999,90\n";
        assert_eq!(import_fields(contents, &options), ["p:998.5", ""]);
    }
}

#[test]
fn pressure_of_999_9_hectopascals_is_imported() {
    let contents = "time,p [hPa]\n2026-07-15 10:00,1000.2\n2026-07-15 11:00,999.9\n";
    assert_eq!(import_fields(contents, &create_options()), ["p[hPa]:1000.2", "p[hPa]:999.9"]);
}

#[test]
fn sentinel_near_its_column_is_refused() {
    let contents = "time,p [hPa]\n2026-07-15 10:00,1003.5\n2026-07-15 11:00,999.9\n";
    let lines = import_bytes(contents, &create_options()).unwrap_or_default();
    assert!(
        !lines.iter().any(|line| line.contains(":999.9")),
        "a sentinel is stored as a pressure"
    );
}

/// A station that has measured 999.9 hPa writes the same bytes.
#[test]
#[should_panic(expected = "p[hPa]")]
fn sentinel_within_the_variation_of_its_column_is_refused() {
    let rows = ["1012.5", "1004.1", "999.9", "1001.6"].iter().enumerate();
    let rows = rows.map(|(index, pressure)| format!("2026-07-1{index},{pressure}\n"));
    let contents = format!("date,p [hPa]\n{}", String::from_iter(rows));
    assert_refused(&contents, &create_options(), "--missing");
}

#[test]
fn sentinel_that_is_a_spike_is_refused_beside_a_larger_spike() {
    let pressures = ["1020.1", "1020.2", "0.0", "1020.1", "1020.2", "999.9", "1020.3", "1020.2"];
    let rows = pressures.iter().enumerate();
    let rows = rows.map(|(index, pressure)| format!("2026-07-1{index},{pressure}\n"));
    let contents = format!("date,p [hPa]\n{}", String::from_iter(rows));
    assert_refused(&contents, &create_options(), "--missing");
}

fn build_pressure_file(pressures: &str) -> String {
    let rows = pressures.split(' ').enumerate();
    let rows = rows.map(|(minute, pressure)| format!("2026-07-10T00:{minute:02}Z;{pressure}\n"));
    format!("time;p [hPa]\n{}", String::from_iter(rows))
}

#[test]
fn sentinel_with_other_decimals_than_its_fixed_column_is_refused() {
    let integers = String::from_iter((980..1020).map(|number| format!("{number} ")));
    for pressures in [
        "1000.02 999.9 999.80",
        "1000,02 999,90 999,9 999,80",
        "1000.0 999 998.7",
        "1000.02 999.999 999.80",
        &format!("{}1020", integers.replace("999 ", "999.9 ")),
    ] {
        assert_refused(&build_pressure_file(pressures), &create_options(), "--missing");
    }
}

#[test]
fn measurement_is_imported_unless_its_column_shows_fixed_decimals() {
    for pressures in [
        "1000.02 999.90 999.80",
        "1000.02 999.9 999.81",
        "1000.02 999.9 999.80 999.7",
        "1000.0 999.9 999.99 1000.1",
        "1000 999.9 1000",
    ] {
        assert_eq!(
            import_fields(build_pressure_file(pressures), &create_options())[1],
            "p[hPa]:999.9"
        );
    }
}

#[test]
fn spike_is_a_measurement_only_in_a_column_with_frequent_spikes() {
    let build_file = |dropout_interval: usize| {
        let rows = (0..1000).map(|index| {
            let number = match index {
                501 => "999.9",
                _ if index % dropout_interval == 4 => "0.0",
                _ => "1020.2",
            };
            format!("2026-07-10T{:02}:{:02}Z,{number}\n", index / 60, index % 60)
        });
        format!("time,x\n{}", String::from_iter(rows))
    };
    assert_refused(&build_file(200), &create_options(), "--missing");
    assert_eq!(import_fields(build_file(20), &create_options())[501], "x:999.9");
}

#[test]
fn unit_is_not_invented() {
    let contents =
        "Time\tT\tWind\nJan 7, 2026 12:04 AM\t41.5 °F\tW\nJan 7, 2026 12:09 AM\t41.6 °F\tSW\n";
    assert_eq!(
        import_fields(contents, &create_options()),
        ["T[°F]:41.5,Wind:W", "T[°F]:41.6,Wind:SW"]
    );
    for (header, expected) in [
        ("BaroMin,x", "BaroMin:1003,x:1010"),
        ("baromin,baromax", "baromax:1010,baromin:1003"),
        ("baromin,x", "baromin[inHg]:1003,x:1010"),
    ] {
        assert_eq!(
            import_fields(format!("date,{header}\n2026-07-15,1003,1010\n"), &create_options()),
            [expected]
        );
    }
}

#[test]
fn long_integer_keeps_its_digits_as_a_time_and_as_a_station() {
    let lines = import_bytes(
        r#"{"station":1234567890123456,"time":1784116800000000}"#,
        &Default::default(),
    );
    assert_eq!(lines.unwrap(), [r#"1234567890123456/2026-07-15T12:00:00.000Z {"$v":1}"#]);
}

#[test]
fn unix_time_is_not_a_date() {
    let contents = "time,t\n190105200,1\n190148400,2\n";
    assert_times(contents, &create_options(), &["1976-01-10T07:00", "1976-01-10T19:00"]);
    // Alone, the first is also day 52 of 1901.
    assert_refused("time,t\n190105200,1\n", &create_options(), "--time-format");
}

#[test]
fn impossible_day_does_not_decide_the_date_order() {
    assert_refused(
        "date,t\n27/02/26,1\n28/02/26,2\n29/02/26,\n",
        &create_options(),
        "--date-order",
    );
}

#[test]
fn name_of_two_words_does_not_fill_a_blank_cell() {
    let contents = "date        site        t     rain\n\
                    2026-07-13  Bonn        21.5  0.5\n\
                    2026-07-14  Bad Ems           1.5\n\
                    2026-07-15  Trier       22.5  2.5\n";
    assert_times(
        contents,
        &create_options(),
        &["2026-07-13T00:00", "rejected", "2026-07-15T00:00"],
    );
}

#[test]
fn unambiguous_files_need_no_flag() {
    for (contents, expected) in [
        ("date,time,t\n19/01/2027,1300,1\n", &["2027-01-19T13:00"][..]),
        (
            "time,t\n2027-01-07T10-05:00,1\n2027-01-07 11 AM -0500,1\n",
            &["2027-01-07T15:00", "2027-01-07T16:00"],
        ),
        (
            "time,state\n2027-01-07 10:00,AM\n2027-01-07 13:00,AM\n",
            &["2027-01-07T10:00", "2027-01-07T13:00"],
        ),
        ("date,wind,t\n2027-01-07,1,2\n# recalibrated: rain, wind, t\n", &["2027-01-07T00:00"]),
        (
            "date sky t u\n2027-01-07 cloudy 10  1\n2027-01-08 fog 10  1\n2027-01-09 cloudy 10  1\n",
            &["2027-01-07T00:00", "2027-01-08T00:00", "2027-01-09T00:00"],
        ),
    ] {
        assert_times(contents, &create_options(), expected);
    }
    for header in ["Time (Etc/UTC)", "Time (GMT no DST)"] {
        let contents = format!("{header},t\n2026-07-15 10:00,1\n");
        assert_times(&contents, &create_zone_options("Europe/London"), &["2026-07-15T10:00"]);
    }
}

#[test]
fn first_cell_that_starts_like_a_comment_loses_no_row_silently() {
    for cell in ["#N/D", "//./", "#2 sensor replaced"] {
        let contents = format!("a,time,t\n1,2026-07-15 09:00,1\n{cell},2026-07-15 10:00,2\n");
        assert!(import_bytes(contents, &create_options()).unwrap().len() > 1, "{cell}");
    }
}

#[test]
fn missing_flag_with_one_comma_is_a_list_in_a_file_with_points() {
    let options = ImportOptions { missing_values: vec!["999,9999".into()], ..create_options() };
    let contents = "time,p\n2026-07-15 10:00,998.5\n2026-07-15 11:00,999\n";
    assert_refused(contents, &options, "repeat --missing");
}

#[test]
fn qualified_utc_in_a_header_does_not_override_the_flag() {
    let create_file = |zone| format!("\"Time ({zone})\",t\n2026-07-01 12:00,5\n");
    let options = create_zone_options("Europe/Berlin");
    for (zone, expected) in [
        ("non-UTC", "2026-07-01T10:00"),
        ("not in UTC", "2026-07-01T10:00"),
        ("in UTC", "2026-07-01T12:00"),
        ("YYYY-MM-DD hh:mm UTC", "2026-07-01T12:00"),
        ("UTC, end of interval", "2026-07-01T12:00"),
    ] {
        assert_times(&create_file(zone), &options, &[expected]);
    }
    for zone in ["UTC minus 5", "utc_plus_1", "two hours ahead of UTC"] {
        assert_refused(&create_file(zone), &options, "--time-zone");
    }
    assert_times(&create_file("UTC start"), &create_options(), &["2026-07-01T12:00"]);
}

#[test]
fn part_of_the_time_under_another_name_is_not_dropped() {
    for (header, row, expected) in [
        ("year,month,day,hour,min", "2026,7,1,12,50", "2026-07-01T12:50"),
        ("date,hour,minutes", "2026-07-01,12,50", "2026-07-01T12:50"),
        ("year,month,day,hours,minutes", "2026,7,1,12,50", "2026-07-01T12:50"),
        ("year,month,day,h,min", "2026,7,1,12,50", "2026-07-01T12:50"),
        ("year,month,day,hour_utc,minute_utc", "2026,7,1,12,50", "2026-07-01T12:50"),
        ("year,month,day,hour,minute_utc", "2026,7,1,12,50", "2026-07-01T12:50"),
        ("year,month,day,hr", "2026,7,1,12", "2026-07-01T12:00"),
        ("date,time,ampm", "2026-07-01,1:00,P", "2026-07-01T13:00"),
    ] {
        let contents = format!("{header},t\n{row},5\n");
        assert_refused(&contents, &create_options(), &format!("--time-column {header}"));
        let time_columns = header.split(',').map(String::from).collect();
        assert_times(&contents, &ImportOptions { time_columns, ..create_options() }, &[expected]);
    }
}

#[test]
fn words_around_utc_in_a_header_do_not_override_the_flag() {
    for header in [
        "Time (UTC) minus 5",
        "Eastern time from UTC",
        "Time [GMT] (Eastern)",
        "Time 5 h behind GMT",
    ] {
        let contents = format!("{header},t\n2026-01-15 12:00,5\n");
        let times =
            import_bytes(&contents, &create_zone_options("America/New_York")).map(list_times);
        let is_utc = times.is_ok_and(|times| times == ["2026-01-15T12:00"]);
        assert!(!is_utc, "a header that only mentions UTC overrides --time-zone: {header}");
    }
}

#[test]
fn times_of_ten_digits_that_are_all_dates_too_are_refused() {
    for times in [["2601071200", "2601071300"], ["1893010106", "1893010107"], ["701071200"; 2]] {
        let contents = format!("time,t\n{},1\n{},2\n", times[0], times[1]);
        assert_refused(&contents, &create_options(), "--time-format");
    }
    let unix_times = "time,t\n1801011200,1\n1801011260,2\n";
    assert_times(unix_times, &create_options(), &["2027-01-27T00:53", "2027-01-27T00:54"]);
    assert_times("time,t\n1801011300,1\n", &create_options(), &["2027-01-27T00:55"]);
}

#[test]
fn offset_with_daylight_saving_time_in_a_header_does_not_override_the_flag() {
    for zone in ["UTC+1/+2", "GMT+1/2"] {
        let contents = format!("Time ({zone}),t\n2026-01-15 12:00,1\n2026-07-15 12:00,2\n");
        let options = create_zone_options("Europe/Berlin");
        assert_times(&contents, &options, &["2026-01-15T11:00", "2026-07-15T10:00"]);
    }
    let create_file = |zone| format!("Time ({zone}),t\n2026-07-15 12:00,2\n");
    let berlin = create_zone_options("Europe/Berlin");
    for zone in ["UTC+1 + DST", "UTC+01:00 with daylight saving", "UTC+1 DST off"] {
        assert_refused(&create_file(zone), &berlin, "--time-zone +01:00, or rename");
        assert_times(&create_file(zone), &create_zone_options("+01:00"), &["2026-07-15T11:00"]);
    }
    for zone in ["UTC+1 no DST", "UTC+01:00 / 24h"] {
        assert_times(&create_file(zone), &berlin, &["2026-07-15T11:00"]);
    }
}

#[test]
fn date_is_not_joined_with_the_time_of_another_zone() {
    for contents in [
        "Date,Local Time,UTC Date,Time UTC,t\n2026-07-15,01:00,2026-07-14,23:00,1\n",
        "Date,Local Time,Time UTC,t\n2026-07-15,01:00,23:00,1\n",
        "Date (local),Date (UTC),Time (UTC),t\n2026-07-15,2026-07-14,23:00,1\n",
    ] {
        assert_refused(contents, &create_options(), "may be in different zones");
    }
    assert_times("Date,Time UTC,t\n2026-07-14,23:00,1\n", &create_options(), &["2026-07-14T23:00"]);
}

#[test]
fn time_of_day_beside_a_midnight_or_an_hour_is_not_dropped() {
    for (contents, columns) in [
        ("Date;Heure;t\n2026-01-07 00:00:00;07:30;1\n", "Date,Heure"),
        ("date,year,hour,t\n2026-01-07T00:00:00,2026,7,1\n", "date,hour"),
        ("date,time,minute,t\n2026-01-07,7,30,1\n", "date,time,minute"),
        ("Date;Heure;t\n2026-01-07;7h30;1\n", "Date,Heure"),
    ] {
        assert_refused(contents, &create_options(), &format!("--time-column {columns}"));
    }
    let mut options = create_options();
    options.time.format = TimeFormat::Pattern("%d/%m/%Y".into());
    assert_refused("Date;Heure;t\n07/01/2026;07:30;1\n", &options, "--time-column Date,Heure");
    let hourly = "date,sunrise,t\n2026-01-07 00:00:00,07:30,1\n2026-01-07 01:00:00,07:30,1\n";
    assert_times(hourly, &create_options(), &["2026-01-07T00:00", "2026-01-07T01:00"]);
}

#[test]
fn second_header_is_noticed_after_a_row_without_a_line_break() {
    let create_file = |row: &str, header: &str| {
        format!("time,t,w\n2026-01-01 00:00,1,50\n{row}{header}\n2026-01-01 00:02,52,3\n")
    };
    for row in ["2026-01-01 00:01,2,51", "2026-01-01 00:01,2,", "2026-01-01 00:01,-"] {
        for header in ["time,w,t", "w,time,t", "time,rain,sun"] {
            assert_refused(&create_file(row, header), &create_options(), "split the file there");
        }
        let expected = ["2026-01-01T00:00", "rejected", "2026-01-01T00:02"];
        assert_times(&create_file(row, "time,t,w"), &create_options(), &expected);
    }
}

#[test]
fn second_header_of_an_export_is_noticed_after_a_marker_or_a_truncated_row() {
    let create_file = |prefix: &str, labels: &str| {
        format!(
            "station,time,t,w\n8812,2026-01-01T00:00:00.000Z,1,50\n{prefix}station,time,{labels}\n\
             8812,2026-01-01T00:02:00.000Z,51,2\n"
        )
    };
    let options = ImportOptions::default();
    for prefix in ["#", "# ", "8812,2026-01-01T00:01:00.000Z,2,5"] {
        assert_refused(&create_file(prefix, "rain,t"), &options, "split the file there");
        let times = list_times(import_bytes(create_file(prefix, "t,w"), &options).unwrap());
        assert_eq!(times.last().unwrap(), "2026-01-01T00:02");
    }
}

#[test]
fn byte_order_mark_of_a_second_file_is_skipped() {
    for (header, separator) in [("time,t", ','), ("\"time\";\"t\"", ';'), ("time t", ' ')] {
        let create_part = |day| format!("\u{feff}{header}\n2026-01-0{day}T00:00Z{separator}1\n");
        let contents = create_part(1) + &create_part(2);
        assert_times(&contents, &create_options(), &["2026-01-01T00:00", "2026-01-02T00:00"]);
    }
    let create_export =
        |day| format!("\u{feff}station,time,t\n8812,2026-01-0{day}T00:00:00.000Z,1\n");
    let contents = create_export(1) + &create_export(2);
    assert_times(&contents, &ImportOptions::default(), &["2026-01-01T00:00", "2026-01-02T00:00"]);
}

#[test]
fn aligned_row_with_a_blank_cell_and_a_further_word_is_rejected() {
    for contents in [
        "time              temp  wind  rain  sky\n\
         2026-01-13 11:00        12.0  0.4   light rain\n\
         2026-01-13 11:10  5.6   10.0  0.0   fog\n",
        "            time  temp  rain           sky\n2026-01-13 11:00   5.6          light rain\n",
        "Time                    temp  hum\n2026-07-07 06:00 +0200  21.5\n",
    ] {
        let times = list_times(import_bytes(contents, &create_options()).unwrap());
        assert_eq!(times[0], "rejected", "{contents}");
    }
}

#[test]
fn value_below_two_names_that_were_taken_for_one_is_not_moved_to_a_blank_column() {
    let contents = "            time  gust    T solar_radiation\n\
                    2026-03-07 02:00       20.8               0\n\
                    2026-03-07 02:10 -0.15                    0\n";
    assert_refused(contents, &create_options(), "may be one name or several");
}

/// Release 3119c58 exports these cells for text that a station has uploaded.
#[test]
fn value_that_a_spreadsheet_has_respelled_in_an_export_keeps_its_type() {
    let options = ImportOptions { file_kind: Some(FileKind::Other), ..Default::default() };
    for (cell, expected) in [(".5", "0.5"), ("-.5", "-0.5"), ("−1.5", "-1.5"), ("TRUE", "true")] {
        let contents = format!(
            "station,time,v\n1,2026-01-01T00:00:00.000Z,{cell}\n1,2026-01-01T00:01:00.000Z,2.5\n"
        );
        // An export has an apostrophe before a sign, so `-.5` shows that it has been edited.
        if cell == "-.5" {
            assert_eq!(import_fields(&contents, &ImportOptions::default()), ["v:-0.5", "v:2.5"]);
        } else {
            assert_refused(&contents, &ImportOptions::default(), "--file-kind other");
        }
        let lines = import_bytes(contents, &options).unwrap();
        assert!(
            lines[0].ends_with(&format!(r#""v":{expected}}}"#)),
            "the cell has become text: {lines:?}"
        );
    }
}

/// `Wind Dir` is one name, with the same positions.
#[test]
fn aligned_words_that_no_value_spans_may_be_one_name_or_two() {
    for (first, second) in [("vent", "neig"), ("wind", "rain"), ("snow", "temp"), ("Wind", "Gust")]
    {
        let contents = format!("time              {first} {second}\n2026-01-13 11:00        0.4\n");
        let advice =
            format!("--columns 'time,{first} {second}', or --columns time,{first},{second}");
        assert_refused(&contents, &create_options(), &advice);
        for names in [vec!["time", first, second], vec!["time", &format!("{first} {second}")]] {
            let column_names = Vec::from_iter(names.iter().map(ToString::to_string));
            let options = ImportOptions { column_names, ..create_options() };
            assert_eq!(
                import_fields(&contents, &options),
                [format!("{}:0.4", names[names.len() - 1])]
            );
        }
    }
    let alternating = "time              vent neig  t\n2026-01-13 11:00        0.4  1\n\
                       2026-01-13 11:10   3.5       2\n";
    assert_refused(alternating, &create_options(), "may be one name or several");
    let unpadded = "time             wind rain\n2025-01-01T00:00 12.0\n2025-01-01T01:00 12.1\n";
    assert_refused(unpadded, &create_options(), "may be one name or several");
}

#[test]
fn value_that_overflows_its_column_beside_a_blank_one_joins_no_names() {
    for (header, rows) in [
        // The other values have another alignment.
        ("wind rain", &["1013.25", " 1.5"][..]),
        ("wind rain", &["1013.25", "     0.4"]),
        // The rest of the row has moved.
        ("wind rain  humidity", &["1013.2       81"]),
        // The other columns are aligned on the right.
        ("  temp  wind rain", &["   1.5  1013.2"]),
    ] {
        let rows =
            rows.iter().enumerate().map(|(hour, row)| format!("2026-01-13 0{hour}:00  {row}\n"));
        let contents = format!("time              {header}\n{}", String::from_iter(rows));
        assert_refused(&contents, &create_options(), "may be one name or several");
    }
}

/// `Wind Dir` above `270.25` has the same positions.
#[test]
#[should_panic(expected = "two names are joined")]
fn overflow_in_the_last_value_of_a_left_aligned_table_joins_no_names() {
    let contents = "time              wind rain\n2026-01-13 11:00  1013.2\n";
    assert!(import_bytes(contents, &create_options()).is_err(), "two names are joined");
}

#[test]
fn aligned_words_above_one_value_or_with_a_unit_are_one_name() {
    let contents = "time              Wind Dir  Temp °C  Soil 2\n2026-01-13 11:00     270.5        4       5\n";
    assert_eq!(import_fields(contents, &create_options()), ["Soil 2:5,Temp[°C]:4,Wind Dir:270.5"]);
    let contents = "time              Wind Dir  Temp\n2026-01-13 11:00  270.25    4\n2026-01-13 12:00  5         4\n";
    assert_eq!(
        import_fields(contents, &create_options()),
        ["Temp:4,Wind Dir:270.25", "Temp:4,Wind Dir:5"]
    );
}

#[test]
fn measurement_is_neither_the_station_nor_the_hour() {
    let options = ImportOptions { station: None, ..create_options() };
    let contents = "time,Station (hPa),station_id\n2026-01-07 07:00,998.5,8812\n";
    assert_times(contents, &options, &["2026-01-07T07:00"]);
    for unit in ["s", "min"] {
        let contents = format!("Date,Time ({unit}),t\n2026-01-07,10,1\n");
        assert_refused(&contents, &create_options(), "is a duration");
    }
    assert_times(
        "Date,Time (s),t\n2026-01-07,12:00:05,1\n",
        &create_options(),
        &["2026-01-07T12:00"],
    );
}

#[test]
fn uploaded_text_in_an_earlier_export_stays_text() {
    let contents = "station,time,raining\n1,2026-01-01T00:00:00.000Z,True\n";
    assert_refused(contents, &ImportOptions::default(), "--file-kind export");
    let options = ImportOptions { file_kind: Some(FileKind::Export), ..Default::default() };
    assert_eq!(import_fields(contents, &options), ["raining:True"]);
}

#[test]
fn complete_row_is_accepted_although_its_header_is_not_above_it() {
    for contents in [
        " time  wind     T    RH pressure\n2026-03-04T05:00 15.26  14.2  0.03  12.7\n",
        "time              T  RH  wind\n2026-03-04T05:00      1      2      3\n",
    ] {
        assert_times(contents, &create_options(), &["2026-03-04T05:00"]);
    }
}

#[test]
fn row_of_statistics_is_not_a_row_of_units() {
    for (header, expected) in [
        ("time,Wet,T\nTS,mV,Deg F\n,Min,Tot", "T[Deg F]:2,Wet[mV]:1"),
        ("time,T,T\n,min,avg", "T avg:2,T min:1"),
        ("time,T,T\n,mean,std", "T mean:1,T std:2"),
        ("time,T,U\n,min,min", "T min:1,U min:2"),
        ("time,Sun,Sun\n,min,avg", "Sun avg:2,Sun min:1"),
        ("time,Rain,Sun\n,in,min", "Rain[in]:1,Sun[min]:2"),
    ] {
        let contents = format!("{header}\n2026-07-15 10:00,1,2\n");
        assert_eq!(import_fields(contents, &create_options()), [expected]);
    }
}

#[test]
fn changed_unit_row_is_refused_in_the_form_of_a_comment_or_a_note() {
    for table in [
        "#time,temp,wind\n#UTC,UNIT,m/s\n2026-07-15T10:00,21.5,5\n",
        "#time temp wind\n#UTC UNIT m/s\n2026-07-15T10:00 21.5 5\n",
        "# time temp wind\n# UTC UNIT m/s\n2026-07-15T10:00 21.5 5\n",
        "time              temp  wind\n                  UNIT   m/s\n2026-07-15T10:00  21.5     5\n",
    ] {
        let create_file = |unit| {
            table.replace("UNIT", "degC") + "# reset in May\n" + &table.replace("UNIT", unit)
        };
        assert_refused(&create_file("degF"), &create_options(), "split the file");
        assert_times(&create_file("degC"), &create_options(), &["2026-07-15T10:00"; 2]);
    }
}

#[test]
fn header_offset_without_a_sign_does_not_override_the_flag() {
    for (header, expected) in [
        ("Date.Time..GMT.07.00", "2026-07-15T17:00"),
        ("date_time_gmt_0700", "2026-07-15T17:00"),
        ("time_utc_7", "2026-07-15T17:00"),
        ("time_utc_m7", "2026-07-15T17:00"),
        ("Time (UTC\u{2011}7)", "2026-07-15T17:00"),
        ("time_utc_24h", "2026-07-15T10:00"),
        ("time_utc_8601", "2026-07-15T10:00"),
    ] {
        let options =
            ImportOptions { time_columns: vec![header.into()], ..create_zone_options("-07:00") };
        assert_times(&format!("{header},t\n2026-07-15 10:00,1\n"), &options, &[expected]);
    }
}

#[test]
fn row_without_a_valid_time_or_a_plain_number_is_rejected() {
    for row in ["Roof,,21.7 °C,", "#N/A,,21.7 °C,", "Garden,,dry,", "Roof,Okt 1 2026,dry,"] {
        let contents = format!("site,time,t,note\nGarden,2026-07-15 10:00,21.5 °C,\n{row}\n");
        let lines = import_bytes(contents, &create_options()).unwrap();
        assert!(lines.last().unwrap().starts_with("3: "), "{row}: {lines:?}");
    }
}

#[test]
fn file_order_does_not_take_a_duplicate_row_for_the_transition() {
    let mut options = create_zone_options("Europe/Berlin");
    options.repeated_hour = Some(RepeatedHour::FileOrder);
    let create_file = |rows: &str| {
        let rows = rows.split(' ').map(|row| format!("2026-10-25 {row}\n"));
        "time,t\n".to_owned() + &rows.collect::<String>()
    };
    for (rows, expected) in [
        ("01:30,1 02:00,2 02:00,2 02:30,3 02:00,4", "23:30 00:00 00:00 00:30 01:00"),
        ("01:00,0 02:00,0 02:00,0 03:00,0", "23:00 00:00 01:00 02:00"),
        ("02:00,0 02:30,0 02:00,0 02:30,0 02:30,0", "00:00 00:30 01:00 01:30 01:30"),
    ] {
        let lines = import_bytes(create_file(rows), &options).unwrap();
        assert_eq!(Vec::from_iter(lines.iter().map(|line| &line[16..21])).join(" "), expected);
    }
    for rows in [
        "01:00,1 02:00,2 02:00,2 02:00,3",
        "00:00,1 02:00,2 02:00,2 04:00,3",
        "02:00,1 02:10,2 02:20,3 02:10,2 02:20,3",
        "02:00,2 02:00,2",
    ] {
        assert_refused(&create_file(rows), &options, "duplicate");
    }
}

fn split_names(names: &str) -> Vec<String> {
    names.split(',').map(String::from).collect()
}

#[test]
fn time_column_flag_does_not_make_an_hour_a_part_of_the_date() {
    let mut options = create_options();
    options.time.date_order = Some(DateOrder::Mdy);
    for (names, cells, expected) in [
        ("date,hour", "07/15,10", "rejected"),
        ("date,year", "07/15,2026", "2026-07-15T00:00"),
        ("Jahr,Monat,Tag", "2026,2,13", "2026-02-13T00:00"),
    ] {
        options.time_columns = split_names(names);
        assert_times(&format!("{names},t\n{cells},1\n"), &options, &[expected]);
    }
    let contents = "year,doy,hour,t\n2026,2,13,1\n";
    options.time_columns = split_names("year,doy,hour");
    assert_refused(contents, &options, "--time-format");
    options.time.format = TimeFormat::Pattern("%Y-%j-%H".into());
    assert_times(contents, &options, &["2026-01-02T13:00"]);
}

#[test]
fn flag_list_that_spells_one_number_is_not_ignored() {
    for (list, cell) in [("-1,255", "255"), ("-88,88", "-88")] {
        let options = ImportOptions { missing_values: vec![list.into()], ..create_options() };
        for number in ["1.5", "1,5"] {
            let contents = format!("time;t;uv\n2026-07-15 10:00;{number};{cell}\n");
            assert_refused(&contents, &options, "repeat --missing");
        }
        let contents = format!("time;t;uv\n2026-07-15 10:00;{cell};{list}\n");
        assert_eq!(import_fields(contents, &options), [format!("t:{cell}")]);
    }
    let options = ImportOptions { valid_numbers: vec!["-9999,9999".into()], ..create_options() };
    assert_eq!(import_fields("time,t\n2026-07-15 10:00,-9999\n", &options), ["t:-9999"]);
}

#[test]
fn zone_after_a_space_does_not_shift_the_named_columns() {
    for zone in ["+0200", "+02:00", "CEST", "UTC+2"] {
        for time_names in ["time", "date,time"] {
            let contents = format!("2026-07-15 00:00:00 {zone} 21.5 55\n");
            let mut options = create_zone_options("Europe/Berlin");
            options.column_names = split_names(&format!("{time_names},t,u"));
            assert_refused(&contents, &options, "--time-column");
            options.column_names = split_names("date,time,zone,t");
            options.time_columns = split_names("date,time,zone");
            assert_times(&contents, &options, &["2026-07-14T22:00"]);
            assert!(import_fields(&contents, &options)[0].ends_with("t:21.5"));
        }
    }
}

#[test]
fn zone_in_a_pattern_takes_precedence_over_the_flag() {
    let mut options = create_zone_options("Europe/Berlin");
    for (pattern, time, expected) in [
        ("%FT%RZ", "2026-07-15T12:00Z", "2026-07-15T12:00"),
        ("%FT%H:00:00.000Z", "2026-07-15T12:00:00.000Z", "2026-07-15T12:00"),
        ("%b %-d %R UTC %Y", "Jul 15 12:00 UTC 2026", "2026-07-15T12:00"),
        ("%F %R (GMT-7)", "2026-07-15 12:00 (GMT-7)", "2026-07-15T19:00"),
        ("%F %R+05:30", "2026-07-15 12:00+05:30", "2026-07-15T06:30"),
        ("%F %T+00", "2026-07-15 12:00:00+00", "2026-07-15T12:00"),
        ("%F %T-07", "2026-07-15 12:00:00-07", "2026-07-15T19:00"),
        ("%F %R %Q", "2026-07-15 12:00 Asia/Tokyo", "2026-07-15T03:00"),
        ("%F %R UTC%z", "2026-07-15 12:00 UTC+0900", "2026-07-15T03:00"),
        ("%F_%H-%M-00", "2026-07-15_12-00-00", "2026-07-15T10:00"),
        ("%Y-%m-%d-00", "2026-07-01-00", "2026-06-30T22:00"),
    ] {
        options.time.format = TimeFormat::Pattern(pattern.into());
        assert_times(&format!("time,t\n{time},1\n"), &options, &[expected]);
    }
    options.time.format = TimeFormat::Pattern("%F %R CET".into());
    assert_refused("time,t\n2026-07-15 12:00 CET,1\n", &options, "--time-zone +01:00");
}

#[test]
fn zone_column_must_agree_with_the_flag() {
    let mut berlin = create_zone_options("Europe/Berlin");
    let create_file = |header, zone| format!("time,{header},t\n2026-07-15 00:00,{zone},1\n");
    for (header, zone) in [
        ("offset", "-07:00"),
        ("utc_offset", "-7"),
        ("utc_offset_seconds", "-25200"),
        ("tz_cd", "PDT"),
        ("Time Zone", "America/Los_Angeles"),
    ] {
        let contents = create_file(header, zone);
        assert_refused(&contents, &berlin, "--time-column");
        assert_times(&contents, &create_zone_options("-07:00"), &["2026-07-15T07:00"]);
        for (old, new) in [("00:00,", "00:00Z,"), ("time,", "dateutc,")] {
            assert_times(&contents.replace(old, new), &berlin, &["2026-07-15T00:00"]);
        }
    }
    for (header, text) in [("offset", "-7"), ("zone", "3"), ("wind", "WEST"), ("tz", "")] {
        assert_times(&create_file(header, text), &berlin, &["2026-07-14T22:00"]);
    }
    for (names, expected) in [("time,offset", "2026-07-15T07:00"), ("time", "2026-07-14T22:00")] {
        berlin.time_columns = split_names(names);
        assert_times(&create_file("offset", "-07:00"), &berlin, &[expected]);
    }
}

#[test]
fn offset_beside_a_region_in_a_header_does_not_override_the_flag() {
    let options = create_zone_options("America/Los_Angeles");
    for header in [
        "Time (UTC-08:00) Pacific Time",
        "Time (UTC-08:00) Pacific Standard Time",
        "Time (GMT-08:00) Tijuana",
        "Time (Pacific Time (UTC-08:00))",
        "\"Time (America/Los_Angeles, UTC-8)\"",
    ] {
        let winter = format!("{header},t\n2026-01-15 12:00,1\n");
        assert_times(&winter, &options, &["2026-01-15T20:00"]);
        let summer = format!("{header},t\n2026-07-15 12:00,1\n");
        assert_refused(&summer, &options, "--time-zone -08:00, or rename");
        assert_times(&summer, &create_zone_options("-08:00"), &["2026-07-15T20:00"]);
    }
}

#[test]
fn ordinal_date_is_not_read_as_a_unix_time() {
    for (time, pattern) in
        [("202619612", "%Y%j%H"), ("261961200", "%y%j%H%M"), ("2026196120000", "%Y%j%H%M%S")]
    {
        let contents = format!("time,t\n{time},1\n");
        let mut options = create_options();
        assert_refused(&contents, &options, "--time-format");
        options.time.format = TimeFormat::Pattern(pattern.into());
        assert_times(&contents, &options, &["2026-07-15T12:00"]);
    }
    assert_times("time,t\n946684800,1\n", &create_options(), &["2000-01-01T00:00"]);
    assert_times("time,t\n1784120400000,1\n", &create_options(), &["2026-07-15T13:00"]);
    assert_times("time,t\n1784120100000,1\n", &create_options(), &["2026-07-15T12:55"]);
}

#[test]
fn zone_column_with_an_unknown_name_must_agree_with_the_flag() {
    let contents = "time,fuseau,t\n2026-07-15 12:00,-07:00,1\n";
    assert_refused(contents, &create_zone_options("Europe/Berlin"), "--time-column");
}

#[test]
fn ordinal_date_that_is_a_multiple_of_3600_is_refused() {
    assert_refused("time,t\n202618800,1\n", &create_options(), "--time-format");
}

#[test]
fn missing_list_that_spells_a_number_with_group_separators_is_not_ignored() {
    for (list, cell) in [("-999,999.9", "999.9"), ("-99,888,999", "999")] {
        let options = ImportOptions { missing_values: vec![list.into()], ..create_options() };
        assert_refused(&format!("time,p\n2026-07-15 10:00,{cell}\n"), &options, "repeat --missing");
    }
}

#[test]
fn interval_or_range_after_utc_in_a_header_is_not_an_offset() {
    let mut options = create_zone_options("Europe/Berlin");
    options.time_columns = split_names("date,Hour UTC (0-23)");
    assert_times("date,Hour UTC (0-23),t\n2026-07-15,10,1\n", &options, &["2026-07-15T10:00"]);
    for header in ["Timestamp UTC (10 min avg)", "time_utc_10_min", "time_utc_1h", "time_utc_7h"] {
        let contents = format!("{header},t\n2026-07-15 10:00,1\n");
        options.time_columns = split_names(header);
        assert_refused(&contents, &options, "--time-zone +00:00");
        let utc_options = ImportOptions { time_columns: split_names(header), ..create_options() };
        assert_times(&contents, &utc_options, &["2026-07-15T10:00"]);
    }
}

#[test]
fn literal_zone_is_recognized_after_any_directive_and_before_other_text() {
    let mut options = create_zone_options("Europe/Berlin");
    for (pattern, time) in [
        ("%FT%T%.fZ", "2026-07-15T10:00:00.000Z"),
        ("%FT%T.%3fZ", "2026-07-15T10:00:00.000Z"),
        ("%b %d %T %Y -0500", "Jul 15 05:00:00 2026 -0500"),
        ("%F - 00:00 %H", "2026-07-15 - 00:00 12"),
    ] {
        options.time.format = TimeFormat::Pattern(pattern.into());
        assert_times(&format!("time,t\n{time},1\n"), &options, &["2026-07-15T10:00"]);
    }
    options.time.format = TimeFormat::Pattern("%R UTC on %F".into());
    assert_refused("time,t\n10:00 UTC on 2026-07-15,1\n", &options, "--time-zone +00:00");
}

#[test]
fn abbreviation_in_a_zone_directive_has_no_daylight_saving_time() {
    let mut options = create_zone_options("+01:00");
    options.time.format = TimeFormat::Pattern("%F %R %Q".into());
    assert_times("time,t\n2026-07-15 11:00 CET,1\n", &options, &["2026-07-15T10:00"]);
}

#[test]
fn unit_row_applies_to_unknown_names_and_below_statistics() {
    for (header, expected) in [
        ("time,PREC,SNWD\n,in,in", "PREC[in]:1,SNWD[in]:2"),
        ("time,SD,SSD\n,[min],[min]", "SD[min]:1,SSD[min]:2"),
        ("time,t,u\n,Min,Avg\n,°C,%", "t[°C]:1,u[%]:2"),
        ("time,t,u\n,Min,Min\n,°C,%", "t[°C]:1,u[%]:2"),
    ] {
        let contents = format!("{header}\n2026-07-15 10:00,1,2\n");
        assert_eq!(import_fields(contents, &create_options()), [expected]);
    }
}

#[test]
fn changed_zone_in_a_commented_unit_row_is_refused() {
    let table = "#time,t\n#UTC+1,degC\n2026-07-15 11:00,1\n";
    let contents = table.to_owned() + &table.replace("UTC+1", "UTC+2");
    assert_refused(&contents, &create_options(), "split the file");
    assert_times(&table.repeat(2), &create_options(), &["2026-07-15T10:00"; 2]);
}

#[test]
fn file_order_requires_a_transition_after_a_duplicate_row() {
    let mut options = create_zone_options("Europe/Berlin");
    options.repeated_hour = Some(RepeatedHour::FileOrder);
    let rows =
        ["01:00", "01:20", "02:00", "02:00", "03:00"].map(|time| format!("2026-10-25 {time},1\n"));
    assert_refused(&format!("time,t\n{}", rows.concat()), &options, "--repeated-hour");
}

#[test]
fn field_that_resembles_a_zone_column_is_imported() {
    for (header, cell) in [
        ("T_Zuluft", "21.5"),
        ("TZimmer", "21.5"),
        ("T_zone1", "21.5"),
        ("Tz", "3"),
        ("zone", "West"),
        ("zone", "wet"),
    ] {
        let contents = format!("time,{header}\n2026-07-15 12:00,{cell}\n");
        assert_times(&contents, &create_zone_options("Europe/Berlin"), &["2026-07-15T10:00"]);
    }
}

#[track_caller]
fn assert_footer_is_skipped(footer: &str) {
    let contents = format!("time,t,u\n2026-07-15 10:00,1,2\n{footer}\n");
    let lines = import_bytes(contents, &create_options()).unwrap();
    assert!(!lines.iter().any(|line| line.starts_with("3: ")), "footer is rejected: {lines:?}");
}

#[test]
fn legend_with_a_digit_in_an_identifier_is_skipped() {
    for footer in ["T2M,air temperature,", "PM2.5,particles,", "WS_100M,wind speed,"] {
        assert_footer_is_skipped(footer);
    }
}

#[test]
fn compact_date_that_starts_with_the_day_or_month_is_not_a_unix_time() {
    for time in ["0107202610", "3107199910", "0715202610", "0715261000", "715261000"] {
        assert_refused(&format!("time,t\n{time},1\n"), &create_options(), "--time-format");
    }
}

#[test]
fn two_digit_offset_does_not_shift_the_named_columns() {
    let options = ImportOptions { column_names: split_names("time,t"), ..create_options() };
    let create_file = |first, second| {
        format!("2026-07-15 10:00:00 {first} 21.5\n2026-07-15 11:00:00 {second} 21.5\n")
    };
    assert_refused(&create_file("+10", "+11"), &options, "--time-column");
    assert_refused(&create_file("-10", "-10"), &options, "--time-column");
    assert_times(&create_file("-10", "-11"), &options, &["2026-07-15T10:00", "2026-07-15T11:00"]);
}

#[test]
fn footer_with_a_measurement_is_skipped() {
    assert_footer_is_skipped("Elevation,120 m,");
}

#[test]
fn unit_row_of_minutes_applies_to_an_unknown_name() {
    let contents = "time,SD\n,min\n2026-07-15 10:00,1\n";
    assert_refused(contents, &create_options(), "--unit SD=min, or --unit 'SD min=UNIT'");
    for (name, unit, expected) in [("SD", "min", "SD[min]:1"), ("SD min", "cm", "SD min[cm]:1")] {
        let options = ImportOptions { units: vec![(name.into(), unit.into())], ..create_options() };
        assert_eq!(import_fields(contents, &options), [expected]);
    }
}

#[test]
fn file_order_refuses_an_hourly_duplicate_if_the_other_occurrence_is_absent() {
    let mut options = create_zone_options("Europe/Berlin");
    options.repeated_hour = Some(RepeatedHour::FileOrder);
    let rows = ["00:00,1", "01:00,2", "02:00,3", "02:00,3", "03:00,5"]
        .map(|row| format!("2026-10-25 {row}\n"));
    assert_refused(&format!("time,t\n{}", rows.concat()), &options, "--repeated-hour");
}

/// A complete file of a rain gauge has the same bytes.
#[test]
#[should_panic(expected = "8812/2026-10-25T01:00")]
fn file_order_refuses_an_hourly_duplicate_of_a_station_with_constant_readings() {
    let mut options = create_zone_options("Europe/Berlin");
    options.repeated_hour = Some(RepeatedHour::FileOrder);
    let rows = ["00:00,0", "01:00,0", "02:00,0", "02:00,0", "03:00,5"]
        .map(|row| format!("2026-10-25 {row}\n"));
    assert_refused(&format!("time,t\n{}", rows.concat()), &options, "--repeated-hour");
}

#[test]
fn possible_offset_in_brackets_does_not_override_the_flag() {
    for header in ["Time UTC (07.00)", "Time GMT (5.5)", "Time GMT (\u{2011}7 h)"] {
        let options =
            ImportOptions { time_columns: split_names(header), ..create_zone_options("-07:00") };
        assert_refused(&format!("{header},t\n2026-07-15 10:00,1\n"), &options, "--time-zone");
    }
}

#[test]
fn column_named_tzone_must_agree_with_the_flag() {
    assert_refused("time,TZone\n2026-07-15 10:00,-7\n", &create_zone_options("UTC"), "TZone");
}
