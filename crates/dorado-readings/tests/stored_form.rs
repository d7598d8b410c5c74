//! The stored form and the key of a reading.
#![cfg(test)]

use dorado_readings::*;
use jiff::Timestamp;
use proptest::{
    collection::{btree_map, vec},
    prelude::*,
    test_runner::RngSeed,
};

fn generate_value() -> impl Strategy<Value = Value<'static>> {
    prop_oneof![
        any::<f64>().prop_filter_map("NaN", Value::from_f64),
        "(?s).{0,12}".prop_map(|text| Value::Text(text.into())),
        any::<bool>().prop_map(Value::Boolean),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn readings_round_trip(
        fields in btree_map(("(?s).{1,8}", ".{0,4}").prop_map(|(name, unit)| Label::new(&name, &unit)), generate_value(), 0..8),
    ) {
        let fields = fields.into_iter().rev().map(|(label, value)| Field { label, value });
        let reading = Reading::new(fields.collect()).unwrap();
        let stored = reading.encode();
        prop_assert_eq!(Reading::decode(&stored), Ok(reading));
    }

    #[test]
    fn decoder_agrees_with_the_json_parser(
        members in vec(r#"(,"[abc]":(-?[01]{0,2}(\.5?)?(e1)?|"[é\\"\n,]{0,2}"|true) ?){0,3}"#, 20),
    ) {
        let first = br#"{"$v":1,"a":1,"b":2,"c":3}"#;
        for members in members {
            let (stored, mut decoder) = (format!(r#"{{"$v":1{members}}}"#), Decoder::default());
            decoder.decode_reading(first).unwrap();
            let decoded = decoder.decode_reading(stored.as_bytes()).map(|(reading, _)| reading);
            prop_assert_eq!(decoded, Reading::decode(stored.as_bytes()));
        }
    }

    #[test]
    fn text_and_binary_numbers_have_one_form(text in "[-+]?[0-9]{0,9}\\.[0-9]{1,12}(e-?[0-9]{1,2})?|-?[0-9]{1,15}") {
        prop_assert_eq!(Number::parse(&text), Number::from_f64(text.parse().unwrap()));
    }

    #[test]
    fn keys_round_trip(station in "[^/]{1,12}", millisecond in -62_135_596_800_000i64..253_402_000_000_000) {
        let time = Timestamp::from_millisecond(millisecond).unwrap();
        let key = create_reading_key(&station, time).unwrap();
        prop_assert_eq!(split_reading_key(&key), Some((station.as_str(), time)));
    }
}

#[test]
fn codes_and_long_integers_stay_text() {
    for text in
        ["007", "12E3", "9007199254740993", "1e+999", "NaN", "inf", "1+1", "-", ".", "1.2.3"]
    {
        assert_eq!(Value::from_text(text, false), Value::Text(text.into()));
    }
    assert_eq!(Value::from_text("045", true), Value::from_f64(45.0).unwrap());
}

#[test]
fn headers_become_labels() {
    for (header, expected) in [
        (" Temp (°C) ", "Temp[°C]"),
        ("wind [m/s]", "wind[m/s]"),
        ("f(x)", "f(x)"),
        ("Gust(km/h)", "Gust[km/h]"),
        ("Outdoor(℉)", "Outdoor[℉]"),
        ("Solar (W m-2)", "Solar[W m-2]"),
        ("Feuchte in %", "Feuchte[%]"),
        ("Rain (in)", "Rain[in]"),
        ("Temp (in)", "Temp (in)"),
        ("Temp (min)", "Temp (min)"),
        ("Wind (10 m)", "Wind (10 m)"),
        ("Wind [10m]", "Wind (10m)"),
        ("Rain (since noon)", "Rain (since noon)"),
        ("Time", "_Time"),
        ("$v", "_$v"),
    ] {
        assert_eq!(Label::from_header(header).as_str(), expected);
    }
}

#[test]
fn other_writers_may_use_whitespace_nulls_and_any_order() {
    for stored in [
        r#"{"$v": 1, "b": "x", "c": null, "a[mm]": 2}"#,
        " {\r\n  \"$v\" : 1,\r\n  \"a[mm]\": 2,\r\n  \"b\": \"x\"\r\n}\r\n",
        r#"{"a[mm]":2,"b":"x","$v":1.0}"#,
    ] {
        let reading = Reading::decode(stored.as_bytes()).unwrap();
        assert_eq!(reading.encode(), br#"{"$v":1,"a[mm]":2,"b":"x"}"#);
    }
}

#[test]
fn other_values_are_not_readings() {
    for stored in [
        "12.5",
        r#"{"a":1}"#,
        r#"{"a":1,"$v":2}"#,
        r#"{"$v":1,"a":1"#,
        r#"{"$v":1,"a":1} x"#,
        r#"{"$v":1,"a":[1]}"#,
        r#"{"$v":1,"a":1,"a":2}"#,
        r#"{"$v":1,"time":1}"#,
    ] {
        assert_eq!(Reading::decode(stored.as_bytes()), Err(DecodeError::NotReading), "{stored}");
    }
    assert_eq!(Reading::decode(br#"{"$v":12}"#), Err(DecodeError::UnknownVersion("12".into())));
}

#[test]
fn other_keys_are_not_reading_keys() {
    for key in
        ["a", "/2027-01-07T15:00:00.000Z", "a/2027-01-07T15:00:00Z", "a/2027-02-30T15:00:00.000Z"]
    {
        assert_eq!(split_reading_key(key), None, "{key}");
    }
}

#[test]
fn both_decoders_accept_a_reading_at_each_limit_and_none_beyond() {
    use dorado_readings::limits::*;
    let encode_members = |members: String| format!(r#"{{"$v":1{members}}}"#);
    for excess in [0, 1] {
        let fields = (0..MAX_FIELD_COUNT + excess).map(|index| format!(r#","{index:04}":1"#));
        let text = "x".repeat(MAX_READING_BYTES + excess - r#"{"$v":1,"a":""}"#.len());
        for (members, limit) in [
            (fields.collect(), ExceededLimit::Fields(MAX_FIELD_COUNT)),
            (
                format!(r#","a":"{text}""#),
                ExceededLimit::Bytes(MAX_READING_BYTES + 1, MAX_READING_BYTES),
            ),
            (
                format!(r#","{}":1"#, "a".repeat(MAX_LABEL_BYTES + excess)),
                ExceededLimit::LabelBytes(MAX_LABEL_BYTES + 1, MAX_LABEL_BYTES),
            ),
        ] {
            let stored = encode_members(members);
            let expected = (excess == 1).then_some(DecodeError::TooLarge(limit));
            assert_eq!(Reading::decode(stored.as_bytes()).err(), expected);
            let mut decoder = Decoder::default();
            decoder.decode_reading(br#"{"$v":1,"a":1}"#).unwrap();
            assert_eq!(decoder.decode_reading(stored.as_bytes()).err(), expected);
        }
    }
}
