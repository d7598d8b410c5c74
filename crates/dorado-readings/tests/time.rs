//! The spellings of times.
#![cfg(test)]

use dorado_readings::time::*;
use jiff::{Timestamp, tz::TimeZone};

fn parse_instant(text: &str) -> Timestamp {
    text.parse().unwrap()
}

#[test]
fn spellings_of_one_instant_agree() {
    for text in [
        "2027-01-07T15:00:00.000Z",
        "2027-01-07 15:00",
        "2027-1-7 15:0:0",
        "2027/01/07 15.00",
        "2027-01-07 15",
        "2027-01-07 15:0.0",
        "2027-01-07 3:00:00 PM",
        "2027-01-07 3:00\u{202f}p.m.",
        "2027-01-07 3:00p",
        "2027-01-07 3:00 p. m.",
        "2027-01-07 16:00 GMT +1",
        "2027-01-07 16:00:00 +0100 CET",
        "2027-01-07T16:00:00+01:00",
        "2027-01-07 09:30:00 -0530",
        "2027-01-07 15:00:00 UTC",
        "Thu, 07 Jan 2027 15:00:00 GMT",
        "January 7th, 2027 3 pm",
        "7-Jan-2027 15:00",
        "20270107T150000Z",
        "202701071500",
        "1799334000",
        "1799334000.0",
        "1799334000000",
        "1799334000000000000",
    ] {
        let expected = parse_instant("2027-01-07T15:00:00Z");
        assert_eq!(TimeOptions::from_utc().parse_time(text), Ok(expected), "{text}");
    }
}

#[test]
fn options_decide_ambiguous_text() {
    use {DateOrder::*, TimeError::*, TimeFormat::*};
    for (text, error, format, date_order, expected) in [
        ("07/01/27 15:00", UnknownDateOrder, Automatic, Some(Dmy), "2027-01-07T15:00:00Z"),
        ("07/01/27 12:00 AM", UnknownDateOrder, Automatic, Some(Ymd), "2007-01-27T00:00:00Z"),
        ("1/13/1999 24:00", UnknownDateOrder, Automatic, Some(Mdy), "1999-01-14T00:00:00Z"),
        ("46394,625", UnknownUnit, SpreadsheetDays, None, "2027-01-07T15:00:00Z"),
        ("-1.5", UnknownUnit, UnixSeconds, None, "1969-12-31T23:59:58.5Z"),
        ("2027010715", UnknownUnit, Pattern("%Y%m%d%H".into()), None, "2027-01-07T15:00:00Z"),
    ] {
        assert_eq!(TimeOptions::from_utc().parse_time(text), Err(error), "{text}");
        let options = TimeOptions { format, date_order, ..TimeOptions::from_utc() };
        assert_eq!(options.parse_time(text), Ok(parse_instant(expected)), "{text}");
    }
}

#[test]
fn local_times_need_a_zone_and_respect_its_transitions() {
    assert_eq!(
        TimeOptions::default().parse_time("2027-01-07 15:00"),
        Err(TimeError::UnknownTimeZone)
    );
    let time_zone = Some(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap());
    let options = TimeOptions { time_zone, ..TimeOptions::default() };
    assert_eq!(options.parse_time("2026-07-01 12:00"), Ok(parse_instant("2026-07-01T10:00Z")));
    assert_eq!(options.parse_time("2026-03-29 02:30"), Err(TimeError::Skipped));
    let [earlier, later] = ["2026-10-25T00:30Z", "2026-10-25T01:30Z"].map(parse_instant);
    assert_eq!(options.parse_time("2026-10-25 02:30"), Err(TimeError::Repeated { earlier, later }));
}

#[test]
fn malformed_times_are_invalid() {
    for text in [
        "",
        "Total",
        "15:00",
        "2027-02-30 10:00",
        "2027-01-07 25:00",
        "2027-01-07 10:61",
        "2027-01-07 10:30.5",
        "2027-01-07 13:00 PM",
        "2027-01-07 15:00 ERR",
        "2027-01-07 15:00 x",
        "2027-01-07é",
        "32/13/2027",
        "1.79933E+09",
    ] {
        assert_eq!(TimeOptions::from_utc().parse_time(text), Err(TimeError::Invalid), "{text}");
    }
}

#[test]
fn ambiguous_abbreviation_is_refused_without_a_zone_that_has_it() {
    for options in [TimeOptions::default(), TimeOptions::from_utc()] {
        let result = options.parse_time("2027-01-07 15:00 CST");
        assert!(result.is_err(), "{result:?}");
    }
}

#[test]
fn offset_of_a_zone_is_positive_east_of_greenwich() {
    for (text, expected_minutes) in [
        ("utc", 0),
        ("UTC+1", 60),
        ("GMT+2", 120),
        ("UTC-03:30", -210),
        ("UTC −5", -300),
        ("(GMT+05:45)", 345),
        ("+530", 330),
    ] {
        let offset = parse_time_zone(text).unwrap().to_fixed_offset().unwrap();
        assert_eq!(offset.seconds(), expected_minutes * 60, "{text}");
    }
    for text in ["CET-1", "EST+5", "PST8", "UTC1", "UTC+15"] {
        assert_eq!(parse_time_zone(text), Err(InvalidZone::InvertedSign), "{text}");
    }
    for text in ["Etc/GMT+1", "UTC+5.5", "Europe/Atlantis"] {
        assert!(parse_time_zone(text).is_err(), "{text}");
    }
}

#[test]
fn abbreviation_must_agree_with_the_zone() {
    let time_zone = Some(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap());
    let options = TimeOptions { time_zone, ..TimeOptions::default() };
    for (text, expected) in [
        ("2026-01-05 12:00 MEZ", "2026-01-05T11:00Z"),
        ("2026-10-25 02:30 CEST", "2026-10-25T00:30Z"),
        ("2026-10-25 02:30 (CET)", "2026-10-25T01:30Z"),
    ] {
        assert_eq!(options.parse_time(text), Ok(parse_instant(expected)), "{text}");
    }
    for text in ["2026-07-01 12:00 CET", "2026-01-05 11:00 PST", "2026-01-05 11:00 AST"] {
        assert!(matches!(options.parse_time(text), Err(TimeError::ZoneMismatch { .. })), "{text}");
    }
}
