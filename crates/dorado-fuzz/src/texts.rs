//! The small parsers of text: flags, URLs, regions, times, keys, uploads and the list of volunteers.
//!
//! An input is a byte that selects the parser, and a text. A line break separates its arguments.

use dorado::parsers::{is_valid_command_line, parse_volunteers};
use dorado_client::ApiUrl;
use dorado_core::{Version, reading_key::shift_reading_key, registry_key::split_registry_key};
use dorado_readings::{
    Label, Reading, UploadForm, create_reading_key, extract_query,
    query::Period,
    region::{Coordinates, Region},
    split_reading_key,
    time::{TimeFormat, TimeOptions, parse_time_zone},
};

use crate::Target;

pub const TARGET: Target = Target { name: "texts", check_input, build_seeds };

/// Returns true if the text is valid.
type CheckText = fn(&str) -> bool;

/// Each parser, and valid texts.
const PARSERS: &[(CheckText, &[&str])] = &[
    (check_flag_value, &["10MB/day", "400d", "1.5GiB", "20Mbit", "-52.5", "unlimited"]),
    (
        check_url,
        &["https://example.invalid:8443/base", "[::1]:7001", "http://example.invalid/a?b=c"],
    ),
    (check_region, &["52.5,13.3\n50km\n52.52,13.4", "179,-17,-179,-16\n\n-16.8,180"]),
    (
        check_time,
        &[
            "2027-01-07T15:00+01:00",
            "7 Jan 2027 3:00 PM\nEurope/Berlin",
            "20270107:1500\n+05:30\n%Y%m%d:%H%M",
        ],
    ),
    (
        check_key,
        &[
            "8812/2027-01-07T15:00:00.000Z",
            "/.registry/entry/8812/",
            "0000000000000001000000000000000a",
        ],
    ),
    (
        check_upload,
        &["/u.php?ID=a&PASSWORD=b&dateutc=2027-01-07+15%3A00%3A00&tempf=71.20&note=x y"],
    ),
    (check_header, &["Temp (°C)", "wind[m/s]"]),
    (check_volunteers, &["Volunteers\n\nName;Station\r\n\"Hill; north\";0812\nCoast;9"]),
];

/// No flag here takes an address, whose name would be looked up.
const COMMAND_PREFIXES: &[&str] = &[
    "network retention set --",
    "network rate --",
    "node --memory-limit",
    "node --monthly-limit",
    "node --upload-limit",
    "station set a --latitude",
    "credential --station a --expires",
];

fn check_flag_value(text: &str) -> bool {
    let is_valid = |prefix: &&&str| {
        is_valid_command_line(&Vec::from_iter(
            ["dorado"].into_iter().chain(prefix.split(' ')).chain([text]),
        ))
    };
    COMMAND_PREFIXES.iter().filter(is_valid).count() > 0
}

fn check_url(text: &str) -> bool {
    let api_url = text.parse::<ApiUrl>().inspect(|url| {
        assert_eq!(url.to_string().parse::<ApiUrl>().ok().as_ref(), Some(url));
        drop(url.format_socket_name());
    });
    api_url.is_ok()
        | dorado_http::parse_origin(text).is_ok()
        | dorado_http::parse_forward_url(text).is_ok()
}

fn split_arguments<const COUNT: usize>(text: &str) -> [&str; COUNT] {
    let mut lines = text.split('\n');
    [(); COUNT].map(|()| lines.next().unwrap_or_default())
}

/// A search reads only the cells of the region, so they must include each of its positions.
fn check_region(text: &str) -> bool {
    let [shape, radius, position] = split_arguments(text);
    let region = match radius {
        "" => Region::parse(None, None, Some(shape)),
        _ => Region::parse(Some(shape), Some(radius), None),
    };
    let Ok(Some(region)) = region else { return false };
    let cells = region.list_cells();
    let parse_position = || {
        let (latitude, longitude) = position.split_once(',')?;
        Coordinates::new(latitude.parse().ok()?, longitude.parse().ok()?).ok()
    };
    if let Some(position) = parse_position().filter(|position| region.contains(*position)) {
        assert!(cells.iter().any(|cells| cells.contains(&position.find_cell())));
    }
    true
}

/// A reading is in the period that starts at its time, and not in the one that ends there.
fn check_time(text: &str) -> bool {
    let [time, zone, pattern] = split_arguments(text);
    let mut options = TimeOptions::from_utc();
    options.time_zone = parse_time_zone(zone).ok().or(options.time_zone);
    if !pattern.is_empty() {
        options.format = TimeFormat::Pattern(pattern.into());
    }
    let Ok(time) = options.parse_time(time) else { return false };
    let Ok(key) = create_reading_key("a", time) else { return false };
    let (_, time) = split_reading_key(&key).expect("the key of a reading parses");
    let [start, end] = Period { since: Some(time), until: Some(time) }.format_bounds("a");
    assert_eq!([&start, &end], [&key; 2]);
    true
}

fn check_key(text: &str) -> bool {
    let reading = split_reading_key(text).inspect(|(station, time)| {
        assert_eq!(dorado_client::format_reading_key(station, *time), text);
    });
    if let Some(later) = shift_reading_key(text.as_bytes(), 1) {
        assert!(*later > *text.as_bytes());
    }
    let version = Version::parse_digits(text)
        .inspect(|version| assert!(version.to_string().eq_ignore_ascii_case(text)));
    reading.is_some() | version.is_some() | split_registry_key(text.as_bytes()).is_some()
}

fn check_upload(text: &str) -> bool {
    let query = extract_query(text);
    let mut form = UploadForm::default();
    form.add_parameters(query.as_bytes());
    form.remove_fields(&["indoor".into(), "note".into()]);
    let reading = form.create_reading();
    let stored = reading.encode();
    let expected = reading.check_limits(stored.len()).map(|()| reading).ok();
    assert_eq!(Reading::decode(&stored).ok(), expected);
    form.parse_time().is_ok()
}

fn check_header(text: &str) -> bool {
    let label = Label::from_header(text);
    drop(Label::from_exported_header(text));
    !label.get_unit().is_empty()
}

fn check_volunteers(text: &str) -> bool {
    parse_volunteers(text).is_ok()
}

fn check_input(input: &[u8]) -> bool {
    let Some((index, text)) = input.split_first() else { return false };
    PARSERS[usize::from(*index) % PARSERS.len()].0(&String::from_utf8_lossy(text))
}

fn build_seeds() -> Vec<Vec<u8>> {
    let build_group = |(index, (_, texts)): (u8, &(_, &'static [&str]))| {
        texts.iter().map(move |text| [&[index], text.as_bytes()].concat())
    };
    (0..).zip(PARSERS).flat_map(build_group).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_is_valid_and_every_flag_accepts_one() {
        assert!(build_seeds().iter().all(|seed| check_input(seed)));
        for prefix in COMMAND_PREFIXES {
            let words = Vec::from_iter(["dorado"].into_iter().chain(prefix.split(' ')));
            let is_valid = |text: &&str| is_valid_command_line(&[&words[..], &[text]].concat());
            assert!(PARSERS[0].1.iter().any(is_valid), "{prefix}");
        }
    }
}
