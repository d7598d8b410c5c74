//! Time zones as a flag, a header or a time spells them.

use jiff::{
    Timestamp,
    civil::{DateTime, date},
    fmt::temporal::DateTimeParser,
    tz::{Offset, TimeZone},
};

use super::spelling::parse_offset;

/// Abbreviations, and the offsets in minutes that each of them has in some country.
const ABBREVIATIONS: &[(&[&str], &[i32])] = &[
    (&["WET"], &[0]),
    (&["CET", "MET", "MEZ", "WEST", "WAT"], &[60]),
    (&["CEST", "MEST", "MESZ", "EET", "SAST", "CAT"], &[120]),
    (&["EEST", "MSK", "EAT", "IDT", "TRT"], &[180]),
    (&["BST"], &[60, 360]),
    (&["IST"], &[60, 120, 330]),
    (&["PKT"], &[300]),
    (&["WIB", "ICT"], &[420]),
    (&["AWST", "HKT", "SGT", "WITA", "PHT"], &[480]),
    (&["JST", "KST", "WIT"], &[540]),
    (&["ACST"], &[570]),
    (&["AEST"], &[600]),
    (&["ACDT"], &[630]),
    (&["AEDT"], &[660]),
    (&["NZST"], &[720]),
    (&["NZDT"], &[780]),
    (&["NDT"], &[-150]),
    (&["ADT", "BRT", "ART"], &[-180]),
    (&["NST"], &[-210]),
    (&["AST"], &[-240, 180]),
    (&["EDT"], &[-240]),
    (&["EST"], &[-300, 600]),
    (&["CDT"], &[-300, -240]),
    (&["CST"], &[-360, -300, 480, 570]),
    (&["MDT"], &[-360]),
    (&["MST", "PDT"], &[-420]),
    (&["PST"], &[-480, 480]),
    (&["AKDT"], &[-480]),
    (&["AKST", "HDT"], &[-540]),
    (&["HST"], &[-600]),
];
/// Words with which a header says that its times ignore daylight saving time.
const STANDARD_TIME_WORDS: &[&str] = &[
    "LST",
    "HNL",
    "STD",
    "STANDARD",
    "NORMALE",
    "NORMALZEIT",
    "NORMALTID",
    "WINTER",
    "WINTERZEIT",
    "WINTERTIJD",
    "VINTERTID",
    "HIVER",
    "SOLARE",
    "INVIERNO",
    "ZIMOWY",
];

/// Words with which a header that has `GMT` means another offset, as in `GMT Daylight Time`.
const LOCAL_TIME_WORDS: &[&str] = &["DAYLIGHT", "DST", "SUMMER", "SOMMERZEIT", "LOCAL"];
const NEGATION_WORDS: &[&str] = &["NO", "NON", "NOT", "WITHOUT", "OHNE", "KEINE", "SANS"];
/// Words that do not change the meaning of `UTC` beside them.
const NEUTRAL_WORDS: &str =
    "GMT ETC IN ISO DATE TIME DATETIME TIMESTAMP HOUR HOURS HRS ZONE TIMEZONE DATUM ZEIT";
/// Words that name a region, beside which an offset may be only that of its standard time.
const REGION_WORDS: &str =
    "PACIFIC MOUNTAIN CENTRAL EASTERN WESTERN ATLANTIC ALASKA AMERICA AUSTRALIA EUROPE";
/// Words that relate another zone to `UTC`, as in `Eastern time from UTC`.
const RELATION_WORDS: &[&str] =
    &["FROM", "BEHIND", "AHEAD", "BEFORE", "AFTER", "OFFSET", "VS", "MINUS", "PLUS"];

/// What a header or a time says about its zone, without giving the offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ZoneLabel {
    /// An abbreviation such as `CET`, and its possible offsets in minutes.
    Abbreviation(&'static str, &'static [i32]),
    /// Local standard time.
    StandardTime,
    /// An offset beside a word such as `DST` or `Pacific`. Daylight saving time may be added to it.
    Offset(Offset),
}

/// What the header of a time column says about the zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeaderZone {
    /// As in `dateutc` and `Time (GMT-07:00)`.
    Offset(Offset),
    /// As in `Time (CET)` and `Date/Time (LST)`.
    Label(ZoneLabel),
}

/// Why the text of a flag is not one time zone.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidZone {
    /// The text is an offset in POSIX notation, such as `Etc/GMT+1` or `EST5`.
    #[error(
        "POSIX and the time zone database invert the sign of this name, so it has two meanings: \
         give the offset alone, as +HH:MM east of Greenwich or -HH:MM west of it"
    )]
    InvertedSign,
    /// The text is neither an offset nor a name in the time zone database.
    #[error("expected UTC, an offset such as +01:00 or UTC-3:30, or a name such as Europe/Berlin")]
    Unknown,
}

/// Parses a zone. An offset is positive east of Greenwich, also after `UTC` or `GMT`.
pub fn parse_time_zone(text: &str) -> Result<TimeZone, InvalidZone> {
    let text = text.trim().trim_start_matches('(').trim_end_matches(')');
    if let Some(offset) = parse_offset(text) {
        return Ok(TimeZone::fixed(offset));
    }
    let zone = DateTimeParser::new().parse_time_zone(text).map_err(|_| InvalidZone::Unknown)?;
    // A POSIX zone with transition rules, such as `CET-1CEST,M3.5.0,M10.5.0/3`, has one meaning.
    let is_posix_offset = text.ends_with(|c: char| c.is_ascii_digit()) && !text.contains(',');
    if is_posix_offset && zone.to_offset(Timestamp::UNIX_EPOCH) != Offset::UTC {
        return Err(InvalidZone::InvertedSign);
    }
    Ok(zone)
}

/// Returns the zone of the time zone database that `header` names, as in `Date (Asia/Seoul)`, if there is one.
/// A word such as that of `Europe/Berlin, no DST` may select other offsets, so the result is then `None`.
pub fn find_named_zone(header: &str) -> Option<TimeZone> {
    const MAX_NAME_BYTES: usize = 40;
    let qualifiers =
        [STANDARD_TIME_WORDS, LOCAL_TIME_WORDS, NEGATION_WORDS, RELATION_WORDS].concat();
    let is_qualifier = |word: String| word != "LOCAL" && qualifiers.contains(&word.as_str());
    if list_words(header).any(|(word, _)| is_qualifier(word.to_ascii_uppercase())) {
        return None;
    }
    // `time_Europe/Berlin` has the name after another word, and `America/New York` has a space in it.
    let find_zone = |phrase: &str| {
        let starts = phrase.match_indices(['/', '_', '-', ' ']).map(|(index, _)| index + 1);
        [0].into_iter().chain(starts).find_map(|start| {
            let rest = &phrase[start..phrase.len().min(start + MAX_NAME_BYTES)];
            let ends = [rest.len()].into_iter().chain(rest.rmatch_indices(' ').map(|(end, _)| end));
            let mut names = ends.map(|end| &rest[..end]).filter(|name| name.contains('/'));
            names.find_map(|name| parse_time_zone(&name.replace(' ', "_")).ok())
        })
    };
    let phrases = header.split(|c: char| !c.is_ascii_alphanumeric() && !"/_+- ".contains(c));
    let mut zones = phrases.filter_map(find_zone);
    let first = zones.next()?;
    zones.all(|other| other == first).then_some(first)
}

impl ZoneLabel {
    /// Returns the label for an abbreviation in any letter case.
    pub fn from_abbreviation(word: &str) -> Option<ZoneLabel> {
        ABBREVIATIONS.iter().find_map(|(names, offsets)| {
            let name = names.iter().find(|name| name.eq_ignore_ascii_case(word))?;
            Some(ZoneLabel::Abbreviation(name, offsets))
        })
    }

    /// Returns true if the time `civil` with this label may have `offset` in `zone`.
    pub(super) fn allows_offset(self, offset: Offset, zone: &TimeZone, civil: DateTime) -> bool {
        match self {
            ZoneLabel::Abbreviation(name, minutes) => {
                minutes.contains(&(offset.seconds() / 60))
                    && (minutes.len() == 1 || !has_other_abbreviation(zone, offset, civil, name))
            }
            ZoneLabel::Offset(expected) => offset == expected,
            ZoneLabel::StandardTime => Some(offset) == find_standard_offset(zone, civil.year()),
        }
    }

    /// Returns the offset that this label means in `zone` in the year of `civil`, if there is only one.
    pub(super) fn find_offset(self, zone: &TimeZone, civil: DateTime) -> Option<Offset> {
        match self {
            ZoneLabel::Abbreviation(_, [minutes]) => Offset::from_seconds(minutes * 60).ok(),
            ZoneLabel::Offset(offset) => Some(offset),
            _ => find_standard_offset(zone, civil.year())
                .filter(|offset| self.allows_offset(*offset, zone, civil)),
        }
    }

    /// Returns the name for a message.
    pub fn get_name(self) -> &'static str {
        match self {
            ZoneLabel::Abbreviation(name, _) => name,
            ZoneLabel::StandardTime => "standard time",
            ZoneLabel::Offset(_) => "one offset",
        }
    }
}

/// Returns true if `zone` has `offset` at `civil` under another abbreviation than `name`. Chicago's
/// -05:00 is CDT, although it is CST in Cuba. `AEST` is also known as `EST`.
fn has_other_abbreviation(zone: &TimeZone, offset: Offset, civil: DateTime, name: &str) -> bool {
    offset.to_timestamp(civil).is_ok_and(|time| {
        let information = zone.to_offset_info(time);
        let abbreviation = information.abbreviation();
        information.offset() == offset
            && abbreviation.starts_with(char::is_alphabetic)
            && !abbreviation.ends_with(name)
    })
}

/// Returns the smaller of the offsets in January and July. The daylight saving flag of the time zone
/// database does not give it, as Europe/Dublin has that flag in winter.
fn find_standard_offset(zone: &TimeZone, year: i16) -> Option<Offset> {
    let times = [1, 7].map(|month| Offset::UTC.to_timestamp(date(year, month, 15).at(0, 0, 0, 0)));
    times.into_iter().flatten().map(|time| zone.to_offset(time)).min()
}

impl HeaderZone {
    /// Returns the zone that `header` names, or `None` if it names none, or two as in `CET/CEST`.
    pub fn from_header(header: &str) -> Option<HeaderZone> {
        // POSIX inverts the sign of `Etc/GMT-1`.
        let offsets = list_signed_offsets(header);
        if header.to_ascii_uppercase().contains("ETC/") && !offsets.is_empty() {
            return None;
        }
        let words: Vec<_> =
            list_words(header).map(|(word, suffix)| (word.to_ascii_uppercase(), suffix)).collect();
        let is_negated_zone = |[word, next]: &[&str; 2]| {
            NEGATION_WORDS.contains(word)
                && (is_utc_word(next) || ZoneLabel::from_abbreviation(next).is_some())
        };
        let main_words = words.iter().map(|(word, _)| word.as_str()).filter(|word| *word != "IN");
        if Vec::from_iter(main_words).array_windows().any(is_negated_zone) {
            return None;
        }
        let is_local = words.iter().any(|(word, _)| LOCAL_TIME_WORDS.contains(&word.as_str()))
            && !words.iter().any(|(word, _)| NEGATION_WORDS.contains(&word.as_str()));
        // `UTC+1 with DST` has two offsets, and `UTC+1 DST off` has one.
        let is_seasonal = |word: &str| word != "LOCAL" && LOCAL_TIME_WORDS.contains(&word);
        if is_local && !offsets.is_empty() && words.iter().any(|(word, _)| is_seasonal(word)) {
            let offset = offsets[0].filter(|_| offsets.len() == 1)?;
            return Some(HeaderZone::Label(ZoneLabel::Offset(offset)));
        }
        // With an unknown word, as in `UTC minus 5`, the option has to confirm the offset.
        let is_qualified = header.split(';').any(has_qualified_utc)
            || offsets.is_empty()
                && words
                    .iter()
                    .any(|(word, suffix)| is_utc_word(word) && starts_with_hour_count(suffix));
        let utc_zone = match is_qualified {
            true => HeaderZone::Label(ZoneLabel::Abbreviation("UTC", &[0])),
            false => HeaderZone::Offset(Offset::UTC),
        };
        let zones = words.iter().filter_map(|(word, suffix)| {
            if is_utc_word(word) {
                let has_number = suffix.trim_start().starts_with(|c: char| c.is_ascii_digit())
                    || starts_with_unsigned_offset(suffix);
                let zone = (!is_local && !has_number).then_some(utc_zone);
                offsets.is_empty().then_some(zone)
            } else if STANDARD_TIME_WORDS.contains(&word.as_str()) {
                Some(Some(HeaderZone::Label(ZoneLabel::StandardTime)))
            } else {
                ZoneLabel::from_abbreviation(word).map(|label| Some(HeaderZone::Label(label)))
            }
        });
        let mut zones = zones.chain(offsets.iter().map(|offset| offset.map(HeaderZone::Offset)));
        let first = zones.next()??;
        // `Standard time (UTC-8)` and `MEZ (UTC+1)` name one zone twice.
        let zone = zones.try_fold(first, |zone, other| match (zone, other?) {
            (zone, other) if zone == other => Some(zone),
            (HeaderZone::Offset(offset), HeaderZone::Label(label))
            | (HeaderZone::Label(label), HeaderZone::Offset(offset)) => {
                let is_consistent = label.allows_offset(
                    offset,
                    &TimeZone::fixed(offset),
                    DateTime::constant(2000, 1, 1, 0, 0, 0, 0),
                );
                is_consistent.then_some(HeaderZone::Offset(offset))
            }
            _ => None,
        })?;
        // `(UTC-08:00) Pacific Time` is the name of a zone that has -07:00 in summer.
        let has_region =
            words.iter().any(|(word, _)| REGION_WORDS.split(' ').any(|region| region == word))
                && !words.iter().any(|(word, _)| STANDARD_TIME_WORDS.contains(&word.as_str()));
        Some(match zone {
            HeaderZone::Offset(offset) if !offsets.is_empty() && (is_qualified || has_region) => {
                HeaderZone::Label(ZoneLabel::Offset(offset))
            }
            zone => zone,
        })
    }
}

/// Returns true for a `suffix` of `UTC` such as `.07.00`, `_7` or `_m7`: an offset whose sign a program
/// has replaced to make the header an identifier.
fn starts_with_unsigned_offset(suffix: &str) -> bool {
    let text = trim_separators(suffix);
    // In brackets the whole text must be an offset, which `(0-23)` is not.
    let is_bracketed = suffix[..suffix.len() - text.len()].contains(['(', '[']);
    let is_delimiter = |c: char| if is_bracketed { ")]".contains(c) } else { !c.is_alphanumeric() };
    let text = text.strip_prefix(['m', 'M']).unwrap_or(text);
    let (number, remainder) = text.split_once(is_delimiter).unwrap_or((text, ""));
    parse_offset(&format!("+{number}")).is_some()
        && !remainder.to_ascii_lowercase().starts_with("min")
}

/// Returns true for a `suffix` of `UTC` such as `_7h` or `(5.5)`, which is an offset or a sampling interval.
fn starts_with_hour_count(suffix: &str) -> bool {
    (trim_separators(suffix).split_once(['h', 'H', '.', ',', ' ']))
        .is_some_and(|(number, _)| parse_offset(&format!("+{number}")).is_some())
}

/// Removes the punctuation at the start of `suffix`, up to the end of its bracket or column.
fn trim_separators(suffix: &str) -> &str {
    suffix.trim_start_matches(|c: char| !c.is_alphanumeric() && !")],;".contains(c))
}

fn is_utc_word(word: &str) -> bool {
    word.ends_with("UTC") || word == "GMT"
}

/// Returns true if the name of one column has `UTC` and a relation, or if an unknown word follows
/// `UTC` before the next comma, or is beside it after a bracket or a comma.
fn has_qualified_utc(header: &str) -> bool {
    let is_known = |word: &String| {
        is_utc_word(word)
            || ZoneLabel::from_abbreviation(word).is_some()
            || word.chars().all(|letter| "YMDHSTZ".contains(letter))
            || NEUTRAL_WORDS.split(' ').any(|neutral| neutral == word)
            || [STANDARD_TIME_WORDS, LOCAL_TIME_WORDS, NEGATION_WORDS]
                .concat()
                .contains(&word.as_str())
    };
    let list_uppercase_words =
        |text| Vec::from_iter(list_words(text).map(|(word, _)| word.to_ascii_uppercase()));
    let all_words = list_uppercase_words(header);
    let has_relation = all_words.iter().any(|word| RELATION_WORDS.contains(&word.as_str()));
    let has_unknown_word = |text, is_name: bool| {
        let words = list_uppercase_words(text);
        let position = words.iter().position(|word| is_utc_word(word));
        position.is_some_and(|position| {
            has_relation || !words[if is_name { position } else { 0 }..].iter().all(is_known)
        })
    };
    header.split(',').any(|clause| has_unknown_word(clause, true))
        || header
            .split(['(', ')', '[', ']', ','])
            .skip(1)
            .any(|phrase| has_unknown_word(phrase, false))
}

/// Returns each signed number that follows `UTC` or `GMT`, or that has the form `+01:00`. `None` is
/// one that is no offset, or that has an alternative, as in `UTC+1/2` but not `UTC+1 / 24h`.
fn list_signed_offsets(header: &str) -> Vec<Option<Offset>> {
    let read_offset = |(index, sign): (usize, &str)| {
        let rest = &header[index + sign.len()..];
        let suffix = rest.trim_start_matches(|c: char| c.is_ascii_digit() || ":. ".contains(c));
        let number = rest[..rest.len() - suffix.len()].trim();
        let has_alternative = suffix.strip_prefix('/').is_some_and(|alternative| {
            let digits = alternative.trim_start_matches([' ', '+', '-', '−', '–']);
            let end = digits.trim_start_matches(|c: char| c.is_ascii_digit());
            end.len() < digits.len() && !["12", "24"].contains(&&digits[..digits.len() - end.len()])
                || alternative.trim_start().starts_with(['+', '-', '−', '–'])
        });
        let prefix = header[..index].trim_end_matches([' ', '(', '[', '_']).to_ascii_uppercase();
        let follows_utc = prefix.ends_with("UTC") || prefix.ends_with("GMT");
        let is_alone = header[..index].ends_with([' ', '(', '['])
            && rest.starts_with(|c: char| c.is_ascii_digit());
        (!number.is_empty() && (follows_utc || is_alone)).then(|| {
            parse_offset(&format!("{sign}{number}"))
                .filter(|_| !has_alternative && (follows_utc || number.len() >= 4))
        })
    };
    header.match_indices(['+', '-', '−', '–']).filter_map(read_offset).collect()
}

/// Returns each word, and the text after it. `TimeEST` has two words.
fn list_words(mut text: &str) -> impl Iterator<Item = (&str, &str)> {
    std::iter::from_fn(move || {
        text = text.trim_start_matches(|c: char| !c.is_ascii_alphabetic());
        let is_boundary = |[left, right]: &[u8; 2]| {
            !right.is_ascii_alphabetic() || left.is_ascii_lowercase() && right.is_ascii_uppercase()
        };
        let last_index = text.as_bytes().array_windows().position(is_boundary);
        let (word, suffix) = text.split_at(last_index.map_or(text.len(), |index| index + 1));
        text = suffix;
        (!word.is_empty()).then_some((word, suffix))
    })
}
