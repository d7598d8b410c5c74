//! Files of known sources, and what one run reports about a file.

use dorado_readings::time::{TimeFormat, TimeOptions, parse_time_zone};
use dorado_tables::import::ImportOptions;
use rusqlite::Connection;

use crate::fixture::{create_options, import_bytes, import_fields};

/// Returns the options `--station 8812`, with `--time-zone` unless `zone` is empty.
fn create_station_options(zone: &str) -> ImportOptions {
    let time_zone = (!zone.is_empty()).then(|| parse_time_zone(zone).unwrap());
    ImportOptions { time: TimeOptions { time_zone, ..Default::default() }, ..create_options() }
}

/// Each of `expected` is the time of a reading to the minute, and its fields without quotes.
#[track_caller]
fn assert_readings(contents: impl AsRef<[u8]>, options: &ImportOptions, expected: &[&str]) {
    let shorten_line = |line: &String| {
        let line = line.replace(r#":00.000Z {"$v":1,"#, " ").replace(['"', '}'], "");
        line.trim_start_matches("8812/").to_owned()
    };
    let lines = import_bytes(contents, options).unwrap();
    assert_eq!(Vec::from_iter(lines.iter().map(shorten_line)), expected);
}

#[test]
fn open_meteo_times_have_the_offset_above_the_header() {
    let contents = "latitude,longitude,elevation,utc_offset_seconds,timezone,timezone_abbreviation\n\
                    48.2,16.4,171.0,7200,Europe/Vienna,GMT+2\n\n\
                    time,temperature_2m (°C)\n2026-02-03T06:00,-2.5\n";
    let expected = ["2026-02-03T04:00 temperature_2m[°C]:-2.5"];
    for zone in ["", "Europe/Vienna", "+02:00"] {
        assert_readings(contents, &create_station_options(zone), &expected);
    }
    for separator in [";", "\t", ", "] {
        assert_readings(contents.replace(',', separator), &create_options(), &expected);
    }
}

#[test]
fn zone_above_the_header_must_agree_with_the_flag() {
    let sentence = "# All times are UTC-7.";
    for preamble in
        [sentence, "# timezone: -07:00", "Time Zone,-7", "site,utc_offset\n,s\nroof,-25200\n"]
    {
        let contents = format!("{preamble}\ntime,t,u\n2026-07-15 12:00,1,2\n");
        let error = import_bytes(&contents, &create_station_options("America/Denver")).unwrap_err();
        assert!(error.contains("above the header"), "{error}");
        assert_readings(contents, &create_station_options("-07:00"), &["2026-07-15T19:00 t:1,u:2"]);
    }
}

#[test]
fn zone_of_every_site_above_the_header_must_agree_with_the_flag() {
    let contents = "site,elevation,utc_offset_seconds,timezone\n0,38,0,GMT\n1,10,-18000,EST\n\n\
                    site,time,t\n0,2026-01-14T00:00,1\n1,2026-01-14T01:00,2\n";
    let error = import_bytes(contents, &create_options()).unwrap_err();
    assert!(error.contains("above the header is \"-18000\""), "{error}");
}

#[test]
fn sentence_about_another_time_states_no_zone() {
    for sentence in ["# Times were converted from UTC", "# Dates as of 2026-01-01 10:00 UTC"] {
        let contents = format!("{sentence}\ntime,t\n2026-07-15 12:00,1\n");
        assert_readings(contents, &create_station_options("-07:00"), &["2026-07-15T19:00 t:1"]);
    }
}

#[test]
fn offset_in_an_unnamed_index_must_agree_with_the_flag() {
    let contents = ",Year,Month,Day,Hour,Minute,t\n2026-07-15 12:00:00-07:00,2026,7,15,12,0,1\n";
    let error = import_bytes(contents, &create_station_options("America/Denver")).unwrap_err();
    assert!(error.contains("--time-zone has another offset"), "{error}");
    let lines = import_bytes(contents, &create_station_options("-07:00")).unwrap();
    assert!(lines[0].starts_with("8812/2026-07-15T19:00"), "{lines:?}");
}

#[test]
fn passkey_is_not_stored() {
    let contents = r#"{"dateutc":1784059500000,"t":1,"PASSKEY":"A1B2C3D4E5","loc":"a1b2c3d4e5/1"}"#;
    let lines = import_fields(contents, &create_options());
    assert!(lines[0] == "t:1" && lines[1].contains("were omitted"), "{lines:?}");
}

#[test]
fn hobo_fields_have_the_unit_before_the_serial_number() {
    let contents = "\"Plot Title: Roof\"\n\
                    \"#\",\"Date Time, GMT-05:00\",\"Temp, °C (LGR S/N: 7, SEN S/N: 7)\"\n\
                    1,03/15/2026 02:00:00 PM,8.5\n";
    let expected = ["2026-03-15T19:00 #:1,Temp (LGR S/N: 7, SEN S/N: 7)[°C]:8.5"];
    assert_readings(contents, &create_station_options(""), &expected);
}

#[test]
fn pattern_pads_the_time_of_day_after_a_day_of_the_year() {
    let mut options = create_options();
    options.time_columns = ["year", "doy", "hhmm"].map(String::from).into();
    options.time.format = TimeFormat::Pattern("%Y-%j-%H%M".into());
    let contents = "year,doy,hhmm,t\n2026,32,7,1\n2026,32,845,2\n2026,32,1845,3\n";
    let expected = ["2026-02-01T00:07 t:1", "2026-02-01T08:45 t:2", "2026-02-01T18:45 t:3"];
    assert_readings(contents, &options, &expected);
}

#[test]
fn monthly_row_has_the_start_of_its_month() {
    let expected = ["2025-12-01T00:00 t:1", "2026-01-01T00:00 t:2"];
    assert_readings("year,month,t\n2025,12,1\n2026,1,2\n", &create_options(), &expected);
}

#[test]
fn toa5_header_has_four_rows_although_it_has_no_units() {
    let contents = "TOA5,Roof,CR300,7,CR300.Std.11,CPU:roof.CR300,1,Hourly\n\
                    TIMESTAMP,RECORD,t,t_Min\nTS,RN,,\n,,Smp,Min\n2026-03-15 14:00:00,4,NAN,8\n";
    assert_readings(contents, &create_options(), &["2026-03-15T14:00 RECORD:4,t_Min:8"]);
}

#[test]
fn unnamed_index_is_the_time_of_a_single_field() {
    let contents = ",t\n2026-03-15 14:00:00+01:00,8.5\n";
    let error = import_bytes(contents, &create_options()).unwrap_err();
    assert!(error.ends_with("set --time-column column_1"), "{error}");
    let options = ImportOptions { time_columns: vec!["column_1".into()], ..create_options() };
    assert_readings(contents, &options, &["2026-03-15T13:00 t:8.5"]);
}

#[test]
fn time_with_one_meaning_needs_no_flag() {
    for (contents, zone, expected_fields) in [
        (
            "#YY  MM DD hh mm WDIR WSPD   PRES\n#yr  mo dy hr mn degT  m/s    hPa\n\
             2026 03 04 14 10  999   MM 1001.5\n",
            "",
            "PRES[hPa]:1001.5",
        ),
        (
            "month,year\n3,2026\ntime(UTC),T2m,RH,G(h),x\n20260304:1410,8.5,,,\n",
            "",
            "T2m[degC]:8.5",
        ),
        ("time,G(i),T2m\n20260304:1410,80,8.5\n", "", "G(i)[W/m2]:80,T2m[degC]:8.5"),
        ("Serial Number:7\n\nDate Time - GMT +01:00,t\n2026-03-04 15:10:00,1\n", "", "t:1"),
        ("TOACI1,Roof,Hourly\nTMSTAMP,RECNBR,t\n2026-03-04 14:10:00,4,1\n", "UTC", "RECNBR:4,t:1"),
        ("valid,t\n2026-03-04 14:10,1\n", "UTC", "t:1"),
        ("Observation Time (UTC),t\n2026-03-04 14:10,1\n", "Asia/Tokyo", "t:1"),
        ("UTC Time,t\n2026-03-04 14:10,1\n", "Asia/Tokyo", "t:1"),
        ("Date (MM/DD/YYYY),Time (HH:MM),t\n03/04/2026,14:10,1\n", "UTC", "t:1"),
    ] {
        let expected = format!("2026-03-04T14:10 {expected_fields}");
        assert_readings(contents, &create_station_options(zone), &[&expected]);
    }
}

#[test]
fn one_run_names_the_flag_of_every_ambiguity() {
    let contents = "time;t;p;d\n03/04/2026 10:00;-999;1.013;(2)\n03/04/2026 11:00;5;1.014;3\n";
    let error = import_bytes(contents, &ImportOptions::default()).unwrap_err();
    for flag in ["station", "date-order", "time-zone", "missing", "decimal-mark", "parentheses"] {
        assert!(error.contains(&format!("--{flag} ")), "{flag}: {error}");
    }
}

fn create_database(statements: &str) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    Connection::open(&file).unwrap().execute_batch(statements).unwrap();
    std::fs::read(file).unwrap()
}

#[test]
fn weewx_row_has_the_units_of_its_own_system() {
    let database = create_database(
        "CREATE TABLE archive (dateTime INTEGER PRIMARY KEY, usUnits INTEGER, rain REAL, own REAL);
         INSERT INTO archive VALUES (1767225600, 1, 0.5, 7), (1767225660, 16, 1.27, NULL),
                                    (1767225720, 17, 12.7, NULL), (1767225780, 2, 1, NULL);",
    );
    let expected = [
        "2026-01-01T00:00 own:7,rain[in]:0.5",
        "2026-01-01T00:01 rain[cm]:1.27",
        "2026-01-01T00:02 rain[mm]:12.7",
        "4: usUnits is 2, expected 1, 16 or 17",
    ];
    assert_readings(database, &create_station_options("Asia/Tokyo"), &expected);
}

#[test]
fn weewx_archive_with_unordered_rows_is_refused() {
    let mut database = create_database(
        "PRAGMA page_size = 512;
         CREATE TABLE archive (dateTime INTEGER PRIMARY KEY, usUnits INTEGER, rain REAL);
         INSERT INTO archive VALUES (1767225600, 1, 0), (1767225660, 1, 0), (1767225720, 1, 0);",
    );
    // The offsets of the rows follow the header of the second page. The first row becomes the last.
    database[512 + 8..][..6].rotate_left(2);
    let error = import_bytes(database, &create_station_options("UTC")).unwrap_err();
    assert!(error.contains("SQLite file is damaged: row 3"), "{error}");
}

#[test]
fn other_sqlite_database_is_refused() {
    let database = create_database("CREATE TABLE readings (time TEXT, t REAL)");
    let error = import_bytes(database, &create_options()).unwrap_err();
    assert!(error.contains("as a WeeWX archive: no such table: archive"), "{error}");
}

#[test]
fn zone_in_prose_or_an_unnamed_cell_must_agree_with_the_flag() {
    for (line, zone) in [
        ("# Time is UTC", "UTC"),
        ("# Times are GMT, and mark the end of the interval", "UTC"),
        ("# Alle Zeiten in UTC", "UTC"),
        ("# Times are Coordinated Universal Time", "UTC"),
        ("# Hours are UT, not CEST", "UTC"),
        ("# HH = Stunde/hour (UT)", "UTC"),
        ("# Time zone: UTC (Coordinated Universal Time)", "UTC"),
        ("# Time zone: (UTC-05:00) Bogota", "-05:00"),
        ("# Time stamps are in UTC + 10", "+10:00"),
        ("# Logger clock:PST", "-08:00"),
        ("# Recorded in Eastern Standard Time", "-05:00"),
        ("# All times are local standard time", "+01:00"),
        ("# Times are in MET", "+01:00"),
        ("# Alle Angaben in Weltzeit", "UTC"),
        ("# Heures en temps universel", "UTC"),
        ("# Heures TU", "UTC"),
        ("# Fuseau horaire: -5", "-05:00"),
        ("# Dati in ora solare", "+01:00"),
        ("# Время московское", "+03:00"),
        ("# 时间均为北京时间", "+08:00"),
        ("# 時刻はJSTです", "+09:00"),
        ("# Times are Pacific Time", "-07:00"),
        ("# All readings are in Sydney time", "+10:00"),
        ("# Clock is on Australian Eastern Time", "+10:00"),
        ("# Local standard time and no daylight saving", "+01:00"),
        ("Site 4,UTC,100 m", "UTC"),
        ("Site 4,-07:00,100 m", "-07:00"),
        ("Site 4,Asia/Tokyo,100 m", "+09:00"),
    ] {
        for contents in [
            format!("{line}\ntime,t\n2026-07-15 12:00,1\n"),
            format!("time,t\n# {line}\n2026-07-15 12:00,1\n"),
            format!("time,t\n2026-07-15 12:00,1\n# {line}\n"),
            format!("{line}\ntime              t\n2026-07-15 12:00  1\n"),
            format!("// {line}\n{{\"time\": \"2026-07-15 12:00\", \"t\": 1}}\n"),
            format!("{{\"time\": \"2026-07-15 12:00\", \"t\": 1}}\n/* {line} */\n"),
        ] {
            let result = import_bytes(&contents, &create_station_options("Europe/Berlin"));
            assert!(result.is_err_and(|error| error.contains("another offset")), "{contents}");
            let result = import_bytes(&contents, &create_station_options(zone));
            assert!(result.is_ok(), "{contents}: {result:?}");
        }
    }
}

#[test]
fn zone_that_is_named_by_its_place_must_agree_with_the_flag() {
    for (line, zone) in [
        ("Saatler Türkiye saatine göredir", "+03:00"),
        ("Saat dilimi: Türkiye", "+03:00"),
        ("All readings in Sydney time", "+10:00"),
        ("New York local time", "-04:00"),
        ("Local time in New York", "-04:00"),
        ("London time in 24 h", "+01:00"),
        ("Time zone: Tokyo", "+09:00"),
        ("Datos en hora de Chile", "-04:00"),
        ("Ajat ovat Suomen aikaa", "+03:00"),
        ("За київським часом", "+03:00"),
    ] {
        let contents = format!("# {line}\ntime,t\n2026-07-15 12:00,1\n");
        let error = import_bytes(&contents, &create_station_options("Europe/Berlin")).unwrap_err();
        assert!(error.contains("but --time-zone has another offset"), "{line}: {error}");
        assert!(import_bytes(&contents, &create_station_options(zone)).is_ok(), "{line}");
    }
}

#[test]
fn australian_standard_time_contradicts_a_flag_with_daylight_saving_time() {
    let import_file = |name: &str, zone: &str| {
        let contents = format!("# Times are Australian {name}\ntime,t\n2026-01-13 12:00,1\n");
        import_bytes(contents, &create_station_options(zone))
    };
    for (name, wrong_zone, zone, expected_time) in [
        ("Eastern Standard Time", "Australia/Sydney", "Australia/Brisbane", "02:00"),
        ("Central Standard Time", "Australia/Adelaide", "Australia/Darwin", "02:30"),
        ("Western Standard Time", "Australia/Brisbane", "Australia/Perth", "04:00"),
        ("Standard Time", "Australia/Sydney", "+10:00", "02:00"),
        ("Eastern Daylight Time", "Australia/Brisbane", "Australia/Sydney", "01:00"),
        ("Central Daylight Time", "Australia/Darwin", "Australia/Adelaide", "01:30"),
        ("Eastern Time", "Australia/Perth", "Australia/Sydney", "01:00"),
    ] {
        let result = import_file(name, wrong_zone);
        assert!(result.is_err_and(|error| error.contains("another offset")), "{name}");
        let readings = import_file(name, zone).unwrap();
        assert!(readings[0].starts_with(&format!("8812/2026-01-13T{expected_time}")), "{name}");
    }
}

#[test]
fn name_of_a_site_near_a_word_for_time_states_no_zone() {
    let cases = [
        ("Turku local time", "Europe/Helsinki"),
        ("Germantown local time", "America/New_York"),
        ("Türkheim Ortszeit", "Europe/Berlin"),
        ("Local time in London, Ontario", "America/Toronto"),
        ("Local time in Melbourne, Florida", "America/New_York"),
        ("Athens local time", "America/New_York"),
        ("Local time Indian Creek gauge", "America/Chicago"),
        ("Real time Turkey Creek gauge", "America/Chicago"),
        ("Near real time UK rainfall", "UTC"),
        ("Saatlik Türkiye verileri", "UTC"),
        ("Australian Central Coast weather", "Australia/Sydney"),
    ];
    let refused_cases = Vec::from_iter(cases.into_iter().filter(|(line, zone)| {
        let contents = format!("# {line}\ntime,t\n2026-01-13 12:00,1\n2026-07-13 12:00,2\n");
        !import_bytes(contents, &create_station_options(zone)).is_ok_and(|rows| rows.len() == 2)
    }));
    assert_eq!(refused_cases, []);
}

/// A known issue: the site may be London in Ontario.
#[test]
#[should_panic(expected = "the city in the comment is ignored")]
fn local_time_of_a_city_with_a_namesake_must_agree_with_the_flag() {
    let contents = "# London local time\ntime,t\n2026-07-15 12:00,1\n";
    let result = import_bytes(contents, &create_station_options("Europe/Berlin"));
    assert!(result.is_err(), "the city in the comment is ignored");
}

/// A known issue: no list has every name of every zone.
#[test]
#[should_panic(expected = "the zone in the comment is ignored")]
fn zone_with_an_unlisted_name_must_agree_with_the_flag() {
    let contents = "# Saa za Afrika Mashariki\ntime,t\n2026-07-15 12:00,1\n";
    let result = import_bytes(contents, &create_station_options("Europe/Berlin"));
    assert!(result.is_err(), "the zone in the comment is ignored");
}

#[test]
fn prose_that_agrees_or_states_no_zone_is_accepted() {
    for line in [
        "# Times are CET/CEST",
        "# UTC+1 in winter, UTC+2 in summer",
        "# Times are UTC+1/+2",
        "# Times are not in UTC",
        "# Retrieved: Jul 16 2026 4:00 PM EST",
        "# Rain is read at 06 UTC",
        "# Time series of the MET tower at KEY WEST",
        "# Moab, UT",
        "# Messfeld der TU Berlin",
        "# Mitteleuropäische Zeit",
        "# Wind in m/s",
        "# Sydney time series",
        "# Logger from Tokyo, time in 24 h",
        "# Downloaded at 09:00 Sydney time",
        "# Converted from Tokyo time",
        "# Ora italiana",
        "# Local time (summer and winter time)",
        "# Ortszeit mit Sommer- und Winterzeit",
        "# Heure d'hiver et heure d'été",
        "# Mountain time series",
    ] {
        let contents = format!("{line}\ntime,t\n2026-07-15 12:00,1\n");
        let options = create_station_options("Europe/Berlin");
        assert_readings(contents, &options, &["2026-07-15T10:00 t:1"]);
    }
}

#[test]
fn possible_day_beside_year_and_month_requires_the_flag() {
    for (contents, names) in [
        ("year,month,dag,t\n2026,1,17,1\n2026,2,9,2\n", "year,month,dag"),
        ("giorno,month,year,t\n17,1,2026,1\n9,2,2026,2\n", "year,month,giorno"),
        ("year,month,jday,t\n2026,1,17,1\n2026,2,40,2\n", "year,jday"),
    ] {
        let error = import_bytes(contents, &create_options()).unwrap_err();
        assert!(error.contains(&format!("--time-column {names}")), "{error}");
        let mut options = create_options();
        options.time_columns = names.split(',').map(String::from).collect();
        if options.time_columns.len() == 2 {
            options.time.format = TimeFormat::Pattern("%Y %j".into());
        }
        assert!(import_bytes(contents, &options).unwrap()[1].starts_with("8812/2026-02-09"));
        options = create_options();
        options.time_columns = vec!["year".into(), "month".into()];
        assert!(import_bytes(contents, &options).unwrap()[1].starts_with("8812/2026-02-01"));
    }
    for value in ["0", "30", "4.5"] {
        let contents = format!("year,month,frost\n2026,1,17\n2026,2,{value}\n");
        assert!(import_bytes(contents, &create_options()).is_ok(), "{value}");
    }
}

#[test]
fn rdb_column_formats_are_not_a_row() {
    let contents = "# Discharge\nagency_cd\tdatetime\tflow\n5s\t20d\t14n\nUSGS\t2026-09-01\t191\n";
    assert_readings(contents, &create_options(), &["2026-09-01T00:00 agency_cd:USGS,flow:191"]);
}

#[test]
fn unknown_units_in_square_brackets_are_a_row_of_units() {
    let contents =
        "date,time,H,LE\n[yyyy-mm-dd],[HH:MM],[W+1m-2],[W+1m-2]\n2026-03-29,01:30,-9,5\n";
    assert_readings(contents, &create_options(), &["2026-03-29T01:30 H[W+1m-2]:-9,LE[W+1m-2]:5"]);
}
