//! Common names, conversions and statistics.
#![cfg(test)]

use dorado_readings::{
    Reading, UploadForm,
    query::{Aggregation, Aggregator, BucketSize, Projection, Projector, Statistic, UnitSystem},
    time::parse_time_zone,
};
use proptest::{collection::btree_map, prelude::*, test_runner::RngSeed};

fn format_members(stored: &[u8]) -> String {
    let text = str::from_utf8(stored).unwrap().replace('"', "");
    text["{$v:1".len()..].trim_matches([',', '}']).to_owned()
}

fn project_reading(reading: &Reading, units: Option<UnitSystem>, field_names: &[&str]) -> String {
    let field_names = field_names.iter().map(|name| name.to_string()).collect();
    format_members(
        &Projector::new(&Projection { field_names, units }).project_reading(reading).encode(),
    )
}

fn project_members(members: &str, units: UnitSystem) -> String {
    let stored = format!(r#"{{"$v":1,{members}}}"#);
    project_reading(&Reading::decode(stored.as_bytes()).unwrap(), Some(units), &[])
}

#[test]
fn both_protocols_give_the_same_names_and_units() {
    let expected = "hourly_rain[mm]:2.54,indoor_humidity[%]:40,indoor_temperature[degC]:20,\
                    sea_level_pressure[hPa]:1015.916592,temperature[degC]:5,temperature_2[degC]:-40,\
                    uv_index:3,wind_speed[m/s]:4.4704";
    for query in [
        "tempf=41&temp2f=-40&indoortempf=68&indoorhumidity=40&baromin=30&rainin=0.1&UV=3&windspeedmph=10",
        "tempf=41&temp2f=-40&tempinf=68&humidityin=40&baromrelin=30&hourlyrainin=0.1&uv=3&windspeedmph=10",
    ] {
        let mut form = UploadForm::default();
        form.add_parameters(query.as_bytes());
        let reading = form.create_reading();
        assert_eq!(project_reading(&reading, Some(UnitSystem::Metric), &[]), expected);
        assert_eq!(project_reading(&reading, None, &["Temperature", "absent"]), "tempf[degF]:41");
        assert_eq!(
            project_reading(&reading, Some(UnitSystem::Us), &["tempf"]),
            "temperature[degF]:41"
        );
    }
}

#[test]
fn every_spelling_of_a_unit_converts_in_both_directions() {
    for (members, metric, us) in [
        (r#""t[°C]":100"#, "t[degC]:100", "t[degF]:212"),
        (r#""t[K]":273.15"#, "t[degC]:0", "t[degF]:32"),
        (r#""tempf":50"#, "temperature[degC]:10", "temperature[degF]:50"),
        (r#""p[Pa]":101325"#, "p[hPa]:1013.25", "p[inHg]:29.921256"),
        (r#""v[km/h]":36"#, "v[m/s]:10", "v[mph]:22.369363"),
        (r#""v[kt]":1"#, "v[m/s]:0.514444", "v[mph]:1.150779"),
        (r#""r[cm]":2.54"#, "r[mm]:25.4", "r[in]:1"),
        (r#""r[in/h]":2"#, "r[mm/h]:50.8", "r[in/h]:2"),
        (r#""h[ft]":10,"s[km]":1.609344"#, "h[m]:3.048,s[km]:1.609344", "h[ft]:10,s[mi]:1"),
        (r#""temp":7,"x[M]":1"#, "temperature:7,x[M]:1", "temperature:7,x[M]:1"),
    ] {
        assert_eq!(project_members(members, UnitSystem::Metric), metric);
        assert_eq!(project_members(members, UnitSystem::Us), us);
    }
}

#[test]
fn field_that_cannot_be_converted_stays_as_it_is_stored() {
    for (members, expected) in [
        (r#""tempf[degF]":"low""#, "tempf[degF]:low"),
        (r#""temp[degF]":32,"temperature[degC]":1"#, "temp[degF]:32,temperature[degC]:1"),
    ] {
        assert_eq!(project_members(members, UnitSystem::Metric), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 3000, ..Default::default() })]

    #[test]
    fn projection_loses_no_field(
        members in btree_map(
            r"(temp|tempf|Temperature|temperature|temp2f|temperature_2|uv|UV|t\[a\])(\[(degC|°C|degF|K|%)\])?",
            r#"1|1e999|"a""#,
            0..8,
        ),
        is_metric: bool,
    ) {
        let members: String = members.iter().map(|(label, value)| format!(r#","{label}":{value}"#)).collect();
        let stored = format!(r#"{{"$v":1{members}}}"#);
        let reading = Reading::decode(stored.as_bytes()).unwrap();
        let units = Some(if is_metric { UnitSystem::Metric } else { UnitSystem::Us });
        let mut projector = Projector::new(&Projection { field_names: Vec::new(), units });
        prop_assert_eq!(projector.project_reading(&reading).get_fields().len(), reading.get_fields().len());
        aggregate_rows(BucketSize::Day, "UTC", &[("2027-01-07T00:00Z", members.trim_start_matches(','))]);
    }
}

fn aggregate_rows(bucket_size: BucketSize, zone: &str, rows: &[(&str, &str)]) -> Vec<String> {
    let statistics = vec![Statistic::Max, Statistic::Mean, Statistic::Min, Statistic::Max];
    let time_zone = parse_time_zone(zone).unwrap();
    let mut aggregator = Aggregator::new(Aggregation { statistics, bucket_size, time_zone });
    for (time, members) in rows {
        let stored = format!(r#"{{"$v":1,{members}}}"#).replace(",}", "}");
        aggregator.add_reading(time.parse().unwrap(), &Reading::decode(stored.as_bytes()).unwrap());
    }
    let rows = aggregator.finish().into_iter();
    rows.map(|(bucket, row)| format!("{} {}", bucket.start, format_members(&row))).collect()
}

#[test]
fn statistics_keep_units_apart_and_skip_text() {
    let rows = [
        ("2027-01-07T10:00Z", r#""t[degC]":1,"note":"a""#),
        ("2027-01-07T10:30Z", r#""t[degC]":"low","t[degF]":50"#),
        ("2027-01-07T10:59:59.999Z", r#""t[degC]":4"#),
        ("2027-01-07T12:00Z", r#""note":"b""#),
    ];
    let expected = [
        "2027-01-07T10:00:00Z reading_count:3,t_max[degC]:4,t_max[degF]:50,t_mean[degC]:2.5,\
         t_mean[degF]:50,t_min[degC]:1,t_min[degF]:50",
        "2027-01-07T12:00:00Z reading_count:1",
    ];
    assert_eq!(aggregate_rows(BucketSize::Hour, "UTC", &rows), expected);
}

#[test]
fn mean_direction_is_that_of_the_unit_vectors() {
    for (directions, expected) in
        [([350, 20], ",winddir_mean[deg]:5"), ([350, 10], ",winddir_mean[deg]:0"), ([0, 180], "")]
    {
        let members = directions.map(|degrees| format!(r#""winddir[deg]":{degrees}"#));
        let rows = [("2027-01-07T10:00Z", &*members[0]), ("2027-01-07T11:00Z", &*members[1])];
        let expected = format!("2027-01-07T00:00:00Z reading_count:2{expected}");
        assert_eq!(aggregate_rows(BucketSize::Day, "UTC", &rows), [expected]);
    }
}

#[test]
fn buckets_follow_the_local_clock() {
    let times =
        ["2026-10-24T21:59Z", "2026-10-24T22:00Z", "2026-10-25T22:59Z", "2026-10-25T23:00Z"];
    let rows = times.map(|time| (time, ""));
    let berlin = "CET-1CEST,M3.5.0,M10.5.0/3";
    let expected = [
        "2026-10-23T22:00:00Z reading_count:1",
        "2026-10-24T22:00:00Z reading_count:2",
        "2026-10-25T23:00:00Z reading_count:1",
    ];
    assert_eq!(aggregate_rows(BucketSize::Day, berlin, &rows), expected);
    let expected = ["2026-10-24T21:30:00Z reading_count:2"];
    assert_eq!(aggregate_rows(BucketSize::Hour, "+05:30", &rows[..2]), expected);
}

fn aggregate_pair(label: &str, numbers: [f64; 2]) -> String {
    let members = numbers.map(|number| format!(r#""{label}":{number}"#));
    let rows = [("2027-01-07T10:00Z", &*members[0]), ("2027-01-07T11:00Z", &*members[1])];
    aggregate_rows(BucketSize::Day, "UTC", &rows).remove(0)
}

#[test]
fn direction_has_a_mean_only_on_a_known_scale() {
    for (label, numbers, expected_mean) in [
        ("WDIR[degT]", [350.0, 20.0], Some("5")),
        ("WD10m[deg]", [350.0, 20.0], Some("5")),
        ("WindDir[Deg]", [350.0, 20.0], Some("5")),
        ("WindDir_D1_WVT[Degrees]", [350.0, 20.0], Some("5")),
        ("wind_from_direction[degrees true]", [350.0, 20.0], Some("5")),
        ("Windrichtung[Grad]", [350.0, 20.0], Some("5")),
        ("winddir_avg10m", [350.0, 20.0], Some("5")),
        ("wind_dir[rad]", [6.2, 0.2], Some("0.058407")),
        ("wind_dir", [15.0, 1.0], None),
        ("wind_dir[16 points]", [15.0, 1.0], None),
        ("winddir[deg]", [990.0, 10.0], None),
        ("theta[°]", [350.0, 20.0], None),
        ("WindDir_SD1_WVT[Deg]", [10.0, 20.0], Some("15")),
        ("SWDIR[W/m2]", [350.0, 20.0], Some("185")),
        ("direct_radiation", [350.0, 20.0], Some("185")),
        ("t[degC]", [350.0, 20.0], Some("185")),
        ("Temp[°]", [10.0, 20.0], Some("15")),
    ] {
        let row = aggregate_pair(label, numbers);
        let mean = row.split(',').find(|member| member.contains("_mean"));
        assert_eq!(mean.and_then(|member| member.rsplit(':').next()), expected_mean, "{row}");
    }
}

#[test]
fn day_has_one_row_if_clocks_change_across_midnight() {
    // The clocks go back from 00:01 to 23:01.
    let newfoundland = "NST3:30NDT,M3.2.0/0:01,M11.1.0/0:01";
    let times =
        ["2009-11-01T02:00Z", "2009-11-01T02:45Z", "2009-11-01T03:00Z", "2009-11-01T04:00Z"];
    let expected = ["2009-10-31T02:30:00Z reading_count:1", "2009-11-01T02:30:00Z reading_count:3"];
    assert_eq!(
        aggregate_rows(BucketSize::Day, newfoundland, &times.map(|time| (time, ""))),
        expected
    );

    // The clocks go forward from 23:30 to 00:30.
    let toronto = "EST5EDT,M3.5.0/23:30,M10.5.0";
    let times = ["2019-04-01T04:30Z", "2019-04-01T04:45Z", "2019-04-01T12:00Z"];
    let expected = ["2019-04-01T04:30:00Z reading_count:3"];
    assert_eq!(aggregate_rows(BucketSize::Day, toronto, &times.map(|time| (time, ""))), expected);
}

#[test]
fn pressure_in_a_unit_of_length_is_not_converted_as_rain() {
    let members =
        r#""Pressure[in]":30.05,"baro_trend[in/h]":0.02,"rain[in]":1,"rainRate[cm/h]":0.36"#;
    assert_eq!(
        project_members(members, UnitSystem::Metric),
        "Pressure[in]:30.05,baro_trend[in/h]:0.02,rain[mm]:25.4,rain_rate[mm/h]:3.6"
    );
    assert_eq!(project_members(r#""Luftdruck[mm]":760"#, UnitSystem::Us), "Luftdruck[mm]:760");
}

#[test]
fn field_may_be_a_label_or_a_list() {
    let reading = Reading::decode(br#"{"$v":1,"a, b":1,"tempf[degF]":41,"uv":3}"#).unwrap();
    assert_eq!(project_reading(&reading, None, &["tempf[degF]"]), "tempf[degF]:41");
    assert_eq!(project_reading(&reading, None, &["UV, temperature[degC]"]), "tempf[degF]:41,uv:3");
    assert_eq!(project_reading(&reading, None, &["a, b"]), "a, b:1");
}
