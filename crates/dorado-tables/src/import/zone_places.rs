//! Finds a zone that prose names by its place, as in `Sydney time`, `hora de Chile` or `Türkiye saatine göre`.

use dorado_readings::time::parse_time_zone;

/// Words for the time of a place, in lower case. One that ends in `*` may have any ending.
const TIME_WORDS: &str = "time timezone zeit ortszeit zeitzone heure hora horario horário ora orario tijd tid \
    tiden aika aikaa czas czasu čas času čase idő időben saat* время времени час часом ώρα waktu giờ";
/// Words that may lie between such a word and its place.
const FILLER_WORDS: &str =
    "de di da do del della d la le of in local locale legale oficial zone dilimi";
/// `Berlin time series` names no zone.
const COMPOUND_WORDS: &str = "series step steps range period span reihe";
const ZONE_AREAS: [&str; 7] =
    ["Europe", "America", "Asia", "Australia", "Africa", "Pacific", "Atlantic"];
/// Cities of the time zone database that have another meaning, or a namesake in another zone.
const AMBIGUOUS_CITIES: &str = "easter wake midway north south west victoria cordoba córdoba stanley jersey \
    santiago merida vancouver halifax perth";
/// Countries with one main zone, and cities whose own spelling the time zone database lacks.
const PLACES: &[(&str, &str)] = &[
    ("Europe/Istanbul", "türk* turk* i̇stanbul"),
    ("Europe/London", "uk british londres londra"),
    ("Europe/Dublin", "ireland irish"),
    ("Europe/Lisbon", "portugal portugues* lisboa"),
    ("Europe/Madrid", "españ* peninsular spain"),
    ("Europe/Paris", "france français* french"),
    ("Europe/Berlin", "deutsch* german* österreich* schweiz* swiss wien* berliner"),
    ("Europe/Rome", "itali* italy roma"),
    ("Europe/Amsterdam", "nederland* dutch belgi*"),
    ("Europe/Stockholm", "svensk* swedish norsk* norwegian dansk* danish"),
    ("Europe/Warsaw", "polsk* polish poland warszaw* česk* czech slovensk* magyar*"),
    ("Europe/Helsinki", "suome* finnish finland eesti latvijas lietuvos"),
    ("Europe/Athens", "ελλάδ* greek greece român* българ*"),
    ("Europe/Kyiv", "київ* киев* україн* ukrain*"),
    ("Europe/Moscow", "москв* москов*"),
    ("Atlantic/Reykjavik", "íslensk* iceland*"),
    ("Asia/Jerusalem", "israel*"),
    ("Asia/Tehran", "iran*"),
    ("Asia/Karachi", "pakistan*"),
    ("Asia/Kolkata", "india indian"),
    ("Asia/Bangkok", "thai* việt vietnam*"),
    ("Asia/Shanghai", "china taiwan philippine* malaysia*"),
    ("Asia/Tokyo", "japan*"),
    ("Asia/Seoul", "korea*"),
    ("Pacific/Auckland", "nz zealand"),
    ("Pacific/Honolulu", "hawaii*"),
    ("America/Anchorage", "alaska*"),
    ("America/Phoenix", "arizona"),
    ("America/Los_Angeles", "california"),
    ("America/Bogota", "colombia* bogotá perú peru peruana ecuador"),
    ("America/Santiago", "chile*"),
    ("America/Argentina/Buenos_Aires", "argentina uruguay*"),
];

fn is_listed(word: &str, list: &str) -> bool {
    let word = word.to_lowercase();
    (list.split(' '))
        .any(|name| name.strip_suffix('*').map_or(name == word, |stem| word.starts_with(stem)))
}

/// Returns the zone of the place that `words` start with, or with `is_reversed` end with.
fn find_place(words: &[&str], is_reversed: bool) -> Option<String> {
    let word = if is_reversed { words.last() } else { words.first() }?;
    if let Some((zone, _)) = PLACES.iter().find(|(_, names)| is_listed(word, names)) {
        return Some((*zone).to_owned()).filter(|zone| parse_time_zone(zone).is_ok());
    }
    let cities = (1..=words.len().min(2)).rev().map(|count| match is_reversed {
        true => words[words.len() - count..].join("_"),
        false => words[..count].join("_"),
    });
    let cities = cities
        .filter(|city| city.starts_with(char::is_uppercase) && !is_listed(city, AMBIGUOUS_CITIES));
    let mut zones = cities.flat_map(|city| ZONE_AREAS.map(|area| format!("{area}/{city}")));
    zones.find(|zone| parse_time_zone(zone).is_ok())
}

/// Returns the zone of the place before or after the word at `index`, if that word means time.
pub fn find_zone_of_place(words: &[&str], index: usize) -> Option<String> {
    let (before, after) = (&words[..index], &words[index + 1..]);
    if !is_listed(words[index], TIME_WORDS)
        || after.first().is_some_and(|next| is_listed(next, COMPOUND_WORDS))
    {
        return None;
    }
    let is_filler = |word: &&&str| is_listed(word, FILLER_WORDS);
    let before = &before[..before.len() - before.iter().rev().take_while(is_filler).count()];
    let after = &after[after.iter().take_while(is_filler).count()..];
    find_place(after, false).or_else(|| find_place(before, true))
}
