//! Finds a zone that prose names by its place, as in `Sydney time`, `hora de Chile` or `Türkiye saatine göre`.

use dorado_readings::time::parse_time_zone;

/// Words for the time of a place, in lower case. One that ends in `*` may have any ending.
const TIME_WORDS: &str = "time timezone zeit ortszeit zeitzone heure hora horario horário ora orario tijd tid \
    tiden aika aikaa czas czasu čas času čase idő időben saat saati* время времени час часом ώρα waktu giờ";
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
/// Places that name a zone in `London time`, but may be a smaller namesake in `local time in London`.
const NAMESAKE_PLACES: &str = "london melbourne sydney brisbane dublin athens paris rome moscow vienna berlin \
    amsterdam warsaw lisbon madrid belgrade prague stockholm copenhagen cairo lima kingston toronto boise \
    monticello panama havana manila peru poland china turkey";
/// Words that make a place the site of the readings, instead of the name of a zone.
const SITE_WORDS: &str = "local in ortszeit";
/// Countries with one main zone, and cities whose own spelling the time zone database lacks.
const PLACES: &[(&str, &str)] = &[
    ("Europe/Istanbul", "türkiye türk turkiye turkey turkish i̇stanbul"),
    ("Europe/London", "uk british londres londra"),
    ("Europe/Dublin", "ireland irish"),
    ("Europe/Lisbon", "portugal portugues* lisboa"),
    ("Europe/Madrid", "españ* peninsular spain"),
    ("Europe/Paris", "france français* french"),
    (
        "Europe/Berlin",
        "deutsche deutschen deutscher deutschland german germany österreich* schweiz* swiss wien wiener berliner",
    ),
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
    ("Asia/Bangkok", "thai thailand việt vietnam*"),
    ("Asia/Shanghai", "china taiwan philippine* malaysia*"),
    ("Asia/Tokyo", "japan*"),
    ("Asia/Seoul", "korea*"),
    ("Pacific/Auckland", "nz zealand"),
    ("Pacific/Honolulu", "hawaii*"),
    ("America/Anchorage", "alaska*"),
    ("America/Phoenix", "arizona"),
    ("America/Los_Angeles", "california"),
    ("America/Bogota", "colombia* bogotá perú peru peruana ecuador"),
    ("America/Santiago", "chile chilena chileno chilean"),
    ("America/Argentina/Buenos_Aires", "argentina uruguay*"),
];

fn is_listed(word: &str, list: &str) -> bool {
    let word = word.to_lowercase();
    (list.split(' '))
        .any(|name| name.strip_suffix('*').map_or(name == word, |stem| word.starts_with(stem)))
}

/// Returns the zone of `place`, whose words are joined by underscores.
fn find_zone(place: &str) -> Option<String> {
    let is_city = place.starts_with(char::is_uppercase) && !is_listed(place, AMBIGUOUS_CITIES);
    let listed = PLACES.iter().filter(|(_, names)| !place.contains('_') && is_listed(place, names));
    let cities = ZONE_AREAS.iter().filter(|_| is_city).map(|area| format!("{area}/{place}"));
    let mut zones = listed.map(|(zone, _)| (*zone).to_owned()).chain(cities);
    zones.find(|zone| parse_time_zone(zone).is_ok())
}

/// Returns the zone of the place before or after the word at `index`, if that word means time.
pub fn find_zone_of_place(words: &[&str], index: usize) -> Option<String> {
    let (before, after) = (&words[..index], &words[index + 1..]);
    if !is_listed(words[index], TIME_WORDS)
        || before.last().is_some_and(|previous| is_listed(previous, "real"))
        || after.first().is_some_and(|next| is_listed(next, COMPOUND_WORDS))
    {
        return None;
    }
    let is_filler = |word: &&&str| is_listed(word, FILLER_WORDS);
    let start = index - before.iter().rev().take_while(is_filler).count();
    let end = index + 1 + after.iter().take_while(is_filler).count();
    let may_be_namesake = |place: &str, fillers: &[&str]| {
        is_listed(place, NAMESAKE_PLACES) && fillers.iter().any(|word| is_listed(word, SITE_WORDS))
    };
    // A capitalized word continues the name, as in `Indian Creek`.
    let is_name_end = |next_index: &usize| {
        !words.get(*next_index).is_some_and(|next| next.starts_with(char::is_uppercase))
    };
    let following = [end + 2, end + 1].into_iter().filter(is_name_end);
    let following = following.filter_map(|next_index| words.get(end..next_index));
    let preceding =
        [2, 1].into_iter().filter_map(|count| words.get(start.checked_sub(count)?..start));
    let following = following.map(|place| (place.join("_"), &words[start..end]));
    let preceding = preceding.map(|place| (place.join("_"), &words[start..=index]));
    (following.chain(preceding))
        .filter(|(place, fillers)| !may_be_namesake(place, fillers))
        .find_map(|(place, _)| find_zone(&place))
}
