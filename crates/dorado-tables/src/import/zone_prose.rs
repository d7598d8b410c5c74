//! Finds the zones that a line names in prose, or in a cell without a name.

use dorado_readings::time::{ZoneLabel, parse_time_zone};

use super::layout::is_meridiem;

/// The zone of a line that names standard time, and no offset.
pub const STANDARD_TIME: &str = "standard time";

/// The words before `time` in the name of a zone, and its abbreviation.
const ZONE_NAMES: &[(&str, &str)] = &[
    ("universal", "UTC"),
    ("greenwich mean", "UTC"),
    ("zulu", "UTC"),
    ("eastern standard", "EST"),
    ("eastern daylight", "EDT"),
    ("central standard", "CST"),
    ("central daylight", "CDT"),
    ("mountain standard", "MST"),
    ("mountain daylight", "MDT"),
    ("pacific standard", "PST"),
    ("pacific daylight", "PDT"),
];
/// Abbreviations with another meaning, as in `KEY WEST`. They are zones only after [`LINKING_WORDS`].
const HOMONYMS: &[&str] = &["ART", "CAT", "EAT", "LST", "MET", "UT", "WAT", "WEST", "WET", "WIT"];
const LINKING_WORDS: &[&str] = &["in", "is", "are", "time", "times", "zone", "hour", "hours"];
/// A zone after one of these is not that of the times, as in `converted from UTC`.
const RELATION_WORDS: &[&str] = &["not", "nicht", "from", "of", "behind", "than", "relative"];

struct Word<'a> {
    text: &'a str,
    starts_cell: bool,
}

impl Word<'_> {
    fn is_among(&self, names: &[&str]) -> bool {
        self.text.split('/').any(|part| names.iter().any(|name| name.eq_ignore_ascii_case(part)))
    }
}

/// Returns each zone in `cells` that may be that of the file's times.
pub fn list_named_zones(cells: &[String]) -> Vec<String> {
    let words =
        Vec::from_iter(cells.iter().flat_map(|cell| cell.split([',', ';'])).flat_map(split_words));
    let indices = (0..words.len()).filter(|index| !describes_other_time(&words, *index));
    let mut zones = Vec::from_iter(indices.flat_map(|index| parse_zones(&words, index)));
    if zones.iter().any(|zone| zone != STANDARD_TIME) {
        zones.retain(|zone| zone != STANDARD_TIME);
    }
    zones.dedup();
    zones
}

fn split_words(cell: &str) -> impl Iterator<Item = Word<'_>> {
    let parts = cell.split(|c: char| c.is_whitespace() || "()[]=#\"'".contains(c));
    // Only a time of day or an offset has a colon inside it.
    let parts = parts.flat_map(|part| {
        let has_digit = part.contains(|c: char| c.is_ascii_digit());
        let name_end = part
            .find(':')
            .filter(|end| !has_digit || !part[..*end].ends_with(|c: char| c.is_ascii_digit()));
        let (name, value) = part.split_at(name_end.unwrap_or(0));
        [name, value]
    });
    let texts = parts.map(|part| part.trim_matches(['.', ':'])).filter(|text| !text.is_empty());
    texts.enumerate().map(|(index, text)| Word { text, starts_cell: index == 0 })
}

/// Returns true if the word at `index` follows a time of day or a relation, or is part of `UTC offset`.
fn describes_other_time(words: &[Word], index: usize) -> bool {
    let mut preceding = words[..index].iter().rev();
    let follows_time = preceding.clone().next().is_some_and(|word| {
        let is_hour = !words[index].starts_cell && word.text.bytes().all(|b| b.is_ascii_digit());
        let is_time_of_day = word.text.contains(':') && word.text.starts_with(char::is_numeric);
        is_hour || is_time_of_day || is_meridiem(word.text)
    });
    follows_time
        || (preceding.find(|word| !word.is_among(&["in", "to"])))
            .is_some_and(|word| word.is_among(RELATION_WORDS) || word.is_among(&["offset"]))
        || words.get(index + 1).is_some_and(|word| word.is_among(&["offset"]))
}

/// Returns the zone that starts at the word `index`, or both of `CET/CEST`.
fn parse_zones(words: &[Word], index: usize) -> Vec<String> {
    let text = words[index].text;
    let following = Vec::from_iter(words[index..].iter().take(3).map(|word| word.text));
    let phrase = following.join(" ").to_lowercase();
    let spelled_zone = (ZONE_NAMES.iter().chain([&("standard", STANDARD_TIME)]))
        .find(|(name, _)| phrase.strip_prefix(name).is_some_and(|rest| rest.starts_with(" time")));
    if let Some((_, zone)) = spelled_zone {
        return vec![zone.to_string()];
    }
    let is_utc = ["UTC", "GMT"].iter().any(|name| text.to_uppercase().starts_with(name));
    let is_offset = text.starts_with(['+', '-']) && text.len() == 6 && text.contains(':');
    if is_utc || is_offset || text.contains('/') {
        // `UTC + 1` has three words.
        let has_sign = following.get(1).is_some_and(|next| next.starts_with(['+', '-']));
        let max_word_count = if is_utc && has_sign { following.len() } else { 1 };
        let mut spellings = (1..=max_word_count).rev().map(|count| following[..count].concat());
        if let Some(zone) = spellings.find(|zone| parse_time_zone(zone).is_ok()) {
            return vec![zone];
        }
    }
    let is_linked = words[..index].last().is_some_and(|word| word.is_among(LINKING_WORDS));
    let parse_abbreviation = |name: &str| match name {
        _ if name.contains(char::is_lowercase) || HOMONYMS.contains(&name) && !is_linked => None,
        "UT" | "UTC" | "GMT" => Some("UTC".to_owned()),
        "LST" => Some(STANDARD_TIME.to_owned()),
        _ => ZoneLabel::from_abbreviation(name).map(|_| name.to_owned()),
    };
    text.split('/').filter_map(parse_abbreviation).collect()
}
