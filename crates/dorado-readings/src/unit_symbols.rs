//! Tells a unit, such as `km/h`, from other text in a header or a cell, such as `2m` or `max`.

/// Symbols whose letter case matters: `S`, `N` and `M` are directions and flags.
const LETTER_SYMBOLS: &str = "% ‰ ° º ℃ ℉ C F K m s h d g l L V A W J";
/// In lower case, and without a final `s` for the plural.
const WORD_SYMBOLS: &str = "\
    °c °f °k ºc ºf degc degf degk degt deg degree grad celsius centigrade fahrenheit kelvin \
    percent pct prozent %rh rh% %rf ppm ppb ppt psu ntu dbm db dba dbz okta octa uvi du \
    pa hpa kpa mpa mb mbar millibar bar cb cbar centibar inhg mmhg hg torr psi atm \
    nm um µm μm mm cm dm km ft feet foot in inch inche mi mile nmi meter metre millimeter \
    millimetre centimeter centimetre kilometer kilometre \
    ns us µs μs ms sec second min minute hr hour std day \
    mph kph kmh kmph mps kt kn knot bft beaufort \
    mw kw wh kwh kj mj ly langley lx lux klx klux fc umol µmol μmol mmol mol \
    ug µg μg ng mg kg ml mv ma mah hz khz rpm ohm bq usv µsv μsv";
/// Words that qualify a unit without changing its kind, as in `degrees_north` and `% RH`.
const QUALIFIERS: [&str; 6] = ["per", "north", "east", "true", "rh", "vol"];
/// Words of a name before which `(in)` means inches, and not indoors.
const LENGTH_WORDS: &str = "rain precip prcp snow depth height level press baro altim evap";
/// Words of a name before which `(min)` means minutes, and not the minimum.
const DURATION_WORDS: &str = "sun sonne duration dauer interval time period wet";

/// Returns true if `text` is a product or quotient of known symbols, such as `W m-2` or `0.1 mm`.
pub fn is_unit(text: &str) -> bool {
    let scales = ["0.1", "0,1", "0.01", "0,01", "1/10", "1/8", "1/"];
    let text = scales.iter().find_map(|scale| text.strip_prefix(scale)).unwrap_or(text);
    let mut factors =
        text.split(['/', ' ', '\u{a0}', '_', '·', '*', '.']).filter(|f| !f.is_empty());
    factors.next().is_some_and(is_symbol)
        && factors.all(|factor| {
            is_symbol(factor) || QUALIFIERS.iter().any(|word| word.eq_ignore_ascii_case(factor))
        })
}

fn is_symbol(factor: &str) -> bool {
    let symbol = factor.strip_suffix(['1', '2', '3', '¹', '²', '³']).unwrap_or(factor);
    let symbol = symbol.trim_end_matches(['-', '⁻', '^']);
    let word = symbol.to_lowercase();
    let singular = word.strip_suffix('s').unwrap_or(&word);
    LETTER_SYMBOLS.split(' ').any(|known| known == symbol)
        || WORD_SYMBOLS.split(' ').any(|known| known == word || known == singular)
        || ["Wm", "wm", "w", "H"].contains(&symbol)
}

/// Returns true if `text`, in parentheses after `name`, is its unit.
pub fn is_unit_of(name: &str, text: &str) -> bool {
    let name = name.to_lowercase();
    let has_word = |words: &str| words.split(' ').any(|word| name.contains(word));
    match text.to_ascii_lowercase().as_str() {
        "in" => has_word(LENGTH_WORDS),
        "min" => has_word(DURATION_WORDS),
        "day" | "hour" | "std" => has_word(DURATION_WORDS) && !name.contains("temp"),
        _ => is_unit(text),
    }
}

/// Returns true if two spellings, such as `degC` and `°C`, name one unit.
pub fn is_same_unit(left: &str, right: &str) -> bool {
    left == right || normalize_unit(left) == normalize_unit(right)
}

/// Returns the text that all spellings of a unit have in common.
pub(crate) fn normalize_unit(unit: &str) -> String {
    let unit = unit.replace('℃', "C").replace('℉', "F").replace('²', "2").replace('³', "3");
    unit.replace("deg", "").replace(['°', 'º', ' ', '^'], "")
}
