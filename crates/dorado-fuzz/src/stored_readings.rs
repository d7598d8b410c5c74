//! One station's stored values, through every kind of question about all stations.
//!
//! An input is lines of a time, a tab and a value. In a value, `<N:text>` stands for N copies of the text,
//! in each of which `#` is a new number. So a short input reaches the limits of a reading. Every answer must
//! still have the fields of another station.

use crate::{
    Target,
    api_request::create_request,
    shared_network::{ORDINARY_KEY, send_to_network},
};

pub const TARGET: Target = Target { name: "stored_readings", check_input, build_seeds };

const MAX_VALUE_COUNT: usize = 4;
const MAX_TIME_BYTES: usize = 100;
/// Beyond the length of a reading.
const MAX_VALUE_BYTES: usize = 1_100_000;
const COLUMNS: &str = "application/x-dorado-reading-columns-v1";

/// A query, a media type, and a label that the answer must have.
const QUESTIONS: [(&str, &str, &str); 7] = [
    ("", "", r#""tempf[degF]":41"#),
    ("latest=true&units=metric", "", r#""temperature[degC]":5"#),
    (
        "aggregate=mean&aggregate=max&every=day&time_zone=Pacific/Apia",
        "",
        r#""tempf_mean[degF]":41"#,
    ),
    ("format=csv", "", "winddir[deg]"),
    ("format=arrow&units=us", "", "wind_direction[deg]"),
    ("format=parquet&aggregate=min&every=hour", "", "tempf_min[degF]"),
    ("", COLUMNS, r#""name":"winddir","unit":"deg""#),
];

const SEEDS: [&str; 6] = [
    "2020-01-01T00:00:00.000Z\t{\"$v\":1,\"temp[K]\":280.5,\"WDIR[degT]\":350,\"note\":\"=\\u00e9\"}",
    "0001-01-01T00:00:00.000Z\t{\"$v\":1,\"a\":1e308}\n9999-12-30T22:00:00.000Z\t{\"$v\":1,\"a\":true}",
    "2020-01-01T00:00:00.000Z\t{\"$v\":1<2048:,\"f#[in]\":999.9>}",
    "2020-01-01T00:00:00.000Z\t{\"$v\":1<1500:,\"#\":1>}\n2020-01-01T00:00:01.000Z\t{\"$v\":1<900:,\"#\":\"\">}",
    "2020-01-01T00:00:00.000Z\t{\"$v\":1,\"a[<500:^>]\":<400:9>}",
    "notes\t<9:\u{1}>",
];

fn expand_value(template: &[u8], next_number: &mut u32) -> Option<Vec<u8>> {
    let mut parts = template.split(|byte| *byte == b'<');
    let mut value = parts.next()?.to_vec();
    for part in parts {
        let (count, rest) = split_at_byte(part, b':')?;
        let (text, suffix) = split_at_byte(rest, b'>').filter(|(text, _)| !text.is_empty())?;
        for _ in 0..str::from_utf8(count).ok()?.parse::<u64>().ok()? {
            *next_number += 1;
            for byte in text {
                match byte {
                    b'#' => value.extend(next_number.to_string().bytes()),
                    _ => value.push(*byte),
                }
            }
            if value.len() > MAX_VALUE_BYTES {
                break;
            }
        }
        value.extend(suffix);
    }
    Some(value)
}

fn split_at_byte(bytes: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let index = bytes.iter().position(|byte| *byte == separator)?;
    Some((&bytes[..index], &bytes[index + 1..]))
}

/// Returns true if a value was stored.
fn check_input(input: &[u8]) -> bool {
    let mut next_number = 0;
    let parse_line = |line| {
        let (time, template) = split_at_byte(line, b'\t')?;
        let time = str::from_utf8(time).ok().filter(|time| time.len() <= MAX_TIME_BYTES)?;
        let time: String = time.bytes().map(|byte| format!("%{byte:02X}")).collect();
        Some((
            format!("/v1/kv/a/{time}?timeout_ms=3600000"),
            expand_value(template, &mut next_number)?,
        ))
    };
    let lines = input.split(|byte| *byte == b'\n');
    let writes: Vec<_> = lines.filter_map(parse_line).take(MAX_VALUE_COUNT).collect();
    if writes.is_empty() {
        return false;
    }
    let puts = writes.iter().map(|(uri, value)| create_request("PUT", uri, "", value.clone()));
    let questions = QUESTIONS.map(|(query, media_type, _)| {
        let uri = format!("/v1/readings?timeout_ms=3600000&{query}");
        create_request("GET", &uri, media_type, Vec::new())
    });
    let listing = create_request("GET", "/v1/stations?timeout_ms=3600000", "", Vec::new());
    let deletes = writes.iter().map(|(uri, _)| create_request("DELETE", uri, "", Vec::new()));
    let responses =
        send_to_network(puts.chain(questions).chain([listing]).chain(deletes).collect());
    assert!(responses.iter().all(|(status, _)| status.is_success()), "{responses:?}");
    let expected_texts = QUESTIONS.map(|(.., text)| text).into_iter().chain([&ORDINARY_KEY[2..]]);
    for ((_, body), text) in responses[writes.len()..].iter().zip(expected_texts) {
        assert!(String::from_utf8_lossy(body).contains(text), "an answer lacks {text}");
    }
    true
}

fn build_seeds() -> Vec<Vec<u8>> {
    SEEDS.map(Vec::from).into()
}
