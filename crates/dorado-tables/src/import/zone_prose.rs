//! Finds the zones that a line names in prose, or in a cell without a name.

use dorado_readings::time::{ZoneLabel, parse_time_zone};

use super::{layout::is_meridiem, zone_places::find_zone_of_place};

/// The zone of a line that names standard time, and no offset.
pub const STANDARD_TIME: &str = "standard time";

/// Abbreviations of which one applies, and the names of that zone in lower case. A space stands for an apostrophe.
const ZONE_NAMES: &[(&[&str], &str)] = &[
    (
        &["UTC"],
        "universal time, greenwich mean time, zulu time, weltzeit, temps universel, heure universelle, \
         tiempo universal, hora universal, tempo universal, tempo universale, wereldtijd, universele tijd, \
         czas uniwersalny, světový čas, universell tid, всемирное время, всемирному времени, 世界时, 世界時",
    ),
    (&["AEST"], "australian eastern standard time"),
    (&["AEDT"], "australian eastern daylight, australian eastern summer time"),
    (&["AEST", "AEDT"], "australian eastern time"),
    (&["ACST"], "australian central standard time"),
    (&["ACDT"], "australian central daylight, australian central summer time"),
    (&["ACST", "ACDT"], "australian central time"),
    (&["AWST"], "australian western standard time, australian western time"),
    (&["EST"], "eastern standard time, heure normale de l est"),
    (&["EDT"], "eastern daylight time, heure avancée de l est"),
    (&["EST", "EDT"], "eastern time, heure de l est"),
    (&["CST"], "central standard time"),
    (&["CDT"], "central daylight time"),
    (&["CST", "CDT"], "central time"),
    (&["MST"], "mountain standard time"),
    (&["MDT"], "mountain daylight time"),
    (&["MST", "MDT"], "mountain time"),
    (&["PST"], "pacific standard time"),
    (&["PDT"], "pacific daylight time"),
    (&["PST", "PDT"], "pacific time"),
    (
        &["CEST"],
        "central european summer time, mitteleuropäische sommerzeit, mitteleuropäischer sommerzeit",
    ),
    (
        &["CET", "CEST"],
        "central european time, mitteleuropäische zeit, mitteleuropäischer zeit, heure d europe centrale, \
         hora central europea, midden-europese tijd, czas środkowoeuropejski, středoevropský čas",
    ),
    (&["MSK"], "moscow time, мск, московское время, московскому времени, время московское"),
    (&["BRT"], "horário de brasília, hora de brasília"),
    (&["+08:00"], "beijing time, 北京时间, 北京時間"),
    (&["JST"], "japan standard time, 日本時間, 日本標準時"),
    (&["KST"], "korea standard time, 한국 표준시, 한국표준시"),
    (
        &[STANDARD_TIME],
        "standard time, winter time, normalzeit, winterzeit, heure normale, heure d hiver, hora estándar, \
         horario de invierno, horário padrão, ora solare, wintertijd, normaltid, vintertid, czas zimowy",
    ),
];
/// The most words that one of those names has.
const MAX_NAME_WORD_COUNT: usize = 5;
/// Abbreviations with another meaning, as in `KEY WEST`. They are zones only after [`LINKING_WORDS`].
const HOMONYMS: &[&str] =
    &["ART", "CAT", "EAT", "LST", "MET", "TU", "UT", "WAT", "WEST", "WET", "WIT"];
const LINKING_WORDS: &[&str] = &[
    "in", "is", "are", "time", "times", "zone", "hour", "hours", "en", "heure", "heures", "hora",
    "horas", "zeit", "zeiten",
];
/// A zone after one of these is not that of the times, as in `converted from UTC`.
const RELATION_WORDS: &[&str] = &["not", "nicht", "from", "of", "behind", "than", "relative"];
/// Words for daylight saving time, and those that join it with standard time, as in `summer and winter time`.
const SUMMER_WORDS: &[&str] = &[
    "summer",
    "daylight",
    "sommer-",
    "sommerzeit",
    "été",
    "legale",
    "verano",
    "zomer-",
    "zomertijd",
    "sommar-",
    "sommartid",
    "letni",
];
const CONJUNCTIONS: &[&str] =
    &["and", "or", "&", "und", "oder", "bzw", "et", "ou", "e", "o", "y", "en", "och", "i"];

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
    if zones.is_empty() {
        zones.extend(list_zones_of_places(&words));
    }
    if zones.iter().any(|zone| zone != STANDARD_TIME) {
        zones.retain(|zone| zone != STANDARD_TIME);
    }
    zones.dedup();
    zones
}

/// A place and its word for time are in one cell, unless each word is a cell, as in aligned text.
fn list_zones_of_places(words: &[Word]) -> Vec<String> {
    let list_zones = |cell: &[Word]| {
        let texts = Vec::from_iter(cell.iter().map(|word| word.text));
        // In `at 09:00 Sydney time`, the time of day precedes the place.
        let applies = |index: &usize| {
            !(index.saturating_sub(2)..=*index).any(|index| describes_other_time(cell, index))
        };
        let indices = (0..cell.len()).filter(applies);
        Vec::from_iter(indices.filter_map(|index| find_zone_of_place(&texts, index)))
    };
    let is_aligned = words.iter().all(|word| word.starts_cell);
    words.chunk_by(|_, next| is_aligned || !next.starts_cell).flat_map(list_zones).collect()
}

fn split_words(cell: &str) -> impl Iterator<Item = Word<'_>> {
    let parts = cell.split(|c: char| c.is_whitespace() || "()[]=#\"'’（）：，。".contains(c));
    let parts = parts.flat_map(split_scripts);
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

/// Chinese and Japanese have no space around a word in another script.
fn is_unspaced(character: char) -> bool {
    ('\u{3040}'..='\u{9fff}').contains(&character)
}

/// Splits `text` wherever a script without spaces starts or ends.
fn split_scripts(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let is_first_unspaced = is_unspaced(text.chars().next()?);
        let length = text.find(|c| is_unspaced(c) != is_first_unspaced).unwrap_or(text.len());
        let part;
        (part, text) = text.split_at(length);
        Some(part)
    })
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

/// Returns true if a conjunction joins the name of standard time at `index` with one of daylight saving time.
fn is_joined_with_summer_time(words: &[Word], index: usize) -> bool {
    let is_joined = |neighbors: &mut dyn Iterator<Item = &Word>| {
        let is_filler = |word: &&Word| {
            word.is_among(&["time", "saving", "savings", "heure", "d", "hiver", "ora", "solare"])
        };
        let mut neighbors = neighbors.filter(|word| !is_filler(word));
        neighbors.next().is_some_and(|word| word.is_among(CONJUNCTIONS))
            && neighbors.next().is_some_and(|word| word.is_among(SUMMER_WORDS))
    };
    is_joined(&mut words[..index].iter().rev()) || is_joined(&mut words[index + 1..].iter())
}

/// Returns the zone that starts at the word `index`, or both of `CET/CEST`.
fn parse_zones(words: &[Word], index: usize) -> Vec<String> {
    let text = words[index].text;
    let following = words[index..].iter().map(|word| word.text);
    let phrase =
        Vec::from_iter(following.clone().take(MAX_NAME_WORD_COUNT)).join(" ").to_lowercase();
    let has_name = |name: &str| match name.starts_with(is_unspaced) {
        true => text.contains(name),
        false => {
            phrase.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest.starts_with(' '))
        }
    };
    if let Some((zones, _)) = ZONE_NAMES.iter().find(|(_, names)| names.split(", ").any(has_name)) {
        let is_other_name = *zones != [STANDARD_TIME]
            && words[..index].last().is_some_and(|word| word.is_among(&["australian"]))
            || words.get(index + 2).is_some_and(|word| word.is_among(&["series"]))
            || *zones == [STANDARD_TIME] && is_joined_with_summer_time(words, index);
        return zones.iter().filter(|_| !is_other_name).map(ToString::to_string).collect();
    }
    let following = Vec::from_iter(following.take(3));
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
        "TU" | "UT" | "UTC" | "GMT" => Some("UTC".to_owned()),
        "LST" => Some(STANDARD_TIME.to_owned()),
        _ => ZoneLabel::from_abbreviation(name).map(|_| name.to_owned()),
    };
    text.split('/').filter_map(parse_abbreviation).collect()
}
