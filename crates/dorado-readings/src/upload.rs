//! The form that a station sends in the Weather Underground or the Ecowitt protocol.

use std::{
    borrow::Cow,
    collections::{BTreeMap, HashSet},
};

use jiff::Timestamp;

use crate::{
    Field, Label, MISSING_NUMBER, Reading, Value, is_missing_spelling,
    query::find_common_name,
    time::{TimeError, TimeOptions},
    units::{SENDER_TYPE_NAMES, find_ambient_unit, find_protocol_unit, is_ambient_sender},
};

/// Further numbers for a missing value. No field with a unit in the protocols can have them.
const IMPOSSIBLE_NUMBERS: [&str; 6] = ["-999", "-999.9", "-999.99", "-9999.9", "-99999", "-32768"];
/// Parameters whose values are secrets.
const SECRET_NAMES: [&str; 2] = ["PASSWORD", "PASSKEY"];
/// The other parameters that are not fields.
const ENVELOPE_NAMES: [&str; 3] = ["ID", "action", "dateutc"];
/// The fields that the protocols define without a unit.
const UNITLESS_NAMES: [&str; 5] = ["softwaretype", "stationtype", "model", "realtime", "UV"];
/// How the names of the protocols' other measurements start.
const MEASUREMENT_PREFIXES: [&str; 14] = [
    "aq",
    "batt",
    "co2",
    "dew",
    "humi",
    "leak",
    "lightning",
    "pm",
    "rain",
    "soil",
    "temp",
    "uv",
    "visibility",
    "wind",
];
/// The quantities that are indoors with `in` before or after their names, as in `inTemp` and `tempinf`.
const INDOOR_QUANTITIES: &str = "temp tem temperature hum humi humidity dew dewpt dewpoint feelslike \
                                 heat heatindex vpd batt batt_25";
/// After a word that contains one of these, `in` is a unit.
const INCH_QUANTITIES: &str = "rain precip prcp snow hail baro press altim depth height water evap";
/// After one of these words, `in` is a unit or means incoming radiation.
const OUTDOOR_WORDS: &str = "et et0 eto pet slp mslp qnh swe sw lw solar radiation";
/// A shorter secret may occur in a field by chance.
const MIN_DISTINCTIVE_SECRET_BYTES: usize = 8;

/// The decoded parameters of one upload. It has no `Debug`, as they include secrets.
#[derive(Default)]
pub struct UploadForm<'a> {
    parameters: Vec<(Cow<'a, str>, Cow<'a, str>)>,
    /// They are no fields, but may still determine a unit or the treatment of the upload.
    omitted_parameters: Vec<(Cow<'a, str>, Cow<'a, str>)>,
}

impl<'a> UploadForm<'a> {
    /// The name for [`UploadForm::remove_fields`] that selects every indoor field.
    pub const INDOOR_GROUP: &'static str = "indoor";

    /// Adds the parameters of a query or of a form-encoded body.
    pub fn add_parameters(&mut self, encoded: &'a [u8]) {
        self.parameters
            .extend(form_urlencoded::parse(encoded.strip_prefix(b"?").unwrap_or(encoded)));
    }

    /// Returns the names and values in the order in which they were sent, except those with a secret.
    pub fn list_parameters(&self) -> impl Iterator<Item = (&str, &str)> {
        // A passkey is valid in any letter case.
        let secrets = SECRET_NAMES.iter().flat_map(|name| self.list_values(name));
        let secrets = secrets.filter(|secret| secret.len() >= MIN_DISTINCTIVE_SECRET_BYTES);
        let secrets: HashSet<_> = secrets.map(str::to_ascii_lowercase).collect();
        let contains_secret = move |text: &str| {
            let text = text.to_ascii_lowercase();
            secrets.iter().any(|secret| text.contains(secret))
        };
        let parameters = self.parameters.iter().map(|(name, value)| (&**name, &**value));
        parameters.filter(move |(name, value)| {
            !(UploadForm::is_secret_name(name) || contains_secret(name) || contains_secret(value))
        })
    }

    /// Returns true if the value of the parameter `name` is the secret of a login.
    pub fn is_secret_name(name: &str) -> bool {
        SECRET_NAMES.iter().any(|other| other.eq_ignore_ascii_case(name.trim()))
    }

    /// Returns true if the parameter `name` is neither a secret nor a field, so that it cannot be omitted.
    pub fn is_envelope_name(name: &str) -> bool {
        ENVELOPE_NAMES.iter().any(|other| other.eq_ignore_ascii_case(name.trim()))
    }

    /// Removes the fields with `names`, in any letter case. A name is that of a parameter, or any that an answer
    /// shows for its field, with or without a unit. `indoor` is every indoor field.
    pub fn remove_fields(&mut self, names: &[String]) {
        if names.is_empty() {
            return;
        }
        let names: HashSet<_> = names.iter().map(|name| normalize_name(name)).collect();
        // `name_2` is a repetition of the parameter `name`.
        let repeated_names: HashSet<_> = (names.iter().filter_map(|name| name.rsplit_once('_')))
            .filter_map(|(name, suffix)| suffix.parse::<usize>().is_ok().then_some(name))
            .collect();
        let mut seen_names = HashSet::new();
        let omitted_parameters = self.parameters.extract_if(.., |(sent_name, _)| {
            let name = normalize_name(sent_name);
            let is_repeated = !seen_names.insert(sent_name.trim().to_owned());
            let is_selected = |name: &str| {
                names.contains(name) || names.contains(Self::INDOOR_GROUP) && is_indoor_name(name)
            };
            is_field_name(sent_name)
                && (is_selected(&name)
                    || is_selected(&sent_name.trim().to_ascii_lowercase())
                    || find_common_name(&name).is_some_and(|name| is_selected(&name))
                    || is_repeated && repeated_names.contains(name.as_str()))
        });
        self.omitted_parameters.extend(omitted_parameters);
    }

    /// Returns the first parameter with `name`, in any letter case, that is not empty.
    pub fn get_parameter(&self, name: &str) -> Option<&str> {
        self.list_values(name).next()
    }

    fn list_values(&self, name: &str) -> impl Iterator<Item = &str> {
        (self.parameters.iter().chain(&self.omitted_parameters))
            .filter(move |(other, _)| other.trim().eq_ignore_ascii_case(name))
            .map(|(_, value)| value.trim())
            .filter(|value| !value.is_empty())
    }

    /// Returns the time in `dateutc`, or `None` if it is `now` or absent.
    pub fn parse_time(&self) -> Result<Option<Timestamp>, TimeError> {
        let mut texts =
            self.list_values("dateutc").filter(|text| !text.eq_ignore_ascii_case("now"));
        let text = texts.next();
        if texts.any(|other| Some(other) != text) {
            return Err(TimeError::Invalid);
        }
        // Some consoles write `+` for the space, and then percent-encode it.
        let text = text.map(|text| match text.contains([' ', 'T']) {
            true => text.to_owned(),
            false => text.replacen('+', " ", 1),
        });
        text.map(|text| TimeOptions::from_utc().parse_time(&text)).transpose()
    }

    /// Returns every field that has a value and contains no secret. If a name is repeated with
    /// another value, the later fields get the suffixes `_2`, `_3` and so on.
    pub fn create_reading(&self) -> Reading<'_> {
        let mut fields = BTreeMap::new();
        for (name, text) in self.list_parameters() {
            let (name, text) = (name.trim(), text.trim());
            let unit = self.find_unit(name);
            let value = Value::from_text(text, is_measurement(name));
            let is_missing = is_missing_spelling(text)
                || value.as_str() == MISSING_NUMBER
                || !unit.is_empty() && IMPOSSIBLE_NUMBERS.contains(&value.as_str());
            if !is_field_name(name) || is_missing {
                continue;
            }
            let mut label = Label::new(name, unit);
            for ordinal in 2.. {
                if fields.get(&label).is_none_or(|earlier| *earlier == value) {
                    break;
                }
                label = Label::new(&format!("{name}_{ordinal}"), unit);
            }
            fields.insert(label, value);
        }
        let fields = fields.into_iter().map(|(label, value)| Field { label, value });
        Reading::new(fields.collect()).expect("the keys of a map are distinct")
    }

    /// Weather Underground specifies percent for soil moisture and leaf wetness, but WeeWX sends
    /// centibars and an index from 0 to 15. So only an Ecowitt upload has a known unit for them.
    fn find_unit(&self, name: &str) -> &'static str {
        if let Some(unit) = find_ambient_unit(name).filter(|_| self.is_from_ambient_console()) {
            return unit;
        }
        let stem = name.trim_end_matches(|c: char| c.is_ascii_digit());
        let depends_on_client =
            ["soilmoisture", "leafwetness"].iter().any(|other| other.eq_ignore_ascii_case(stem));
        match depends_on_client && self.get_parameter("PASSKEY").is_none() {
            true => "",
            false => find_protocol_unit(name),
        }
    }

    fn is_from_ambient_console(&self) -> bool {
        SENDER_TYPE_NAMES.iter().flat_map(|name| self.list_values(name)).any(is_ambient_sender)
    }

    /// Returns the number of parameters.
    pub fn get_parameter_count(&self) -> usize {
        self.parameters.len()
    }
}

fn is_field_name(name: &str) -> bool {
    !UploadForm::is_secret_name(name) && !UploadForm::is_envelope_name(name)
}

/// Returns the name of the field with `label`, in lower case and with `_` between its words.
fn normalize_name(label: &str) -> String {
    Label::from_header(label).get_name().to_ascii_lowercase().replace([' ', '-'], "_")
}

/// Ecowitt's and Ambient Weather's air quality monitors are for rooms. Their fields have `co2` or `aqin`.
fn is_indoor_name(name: &str) -> bool {
    let is_quantity = |text: &str| INDOOR_QUANTITIES.split(' ').any(|quantity| quantity == text);
    let stem = name.trim_end_matches(|c: char| c.is_ascii_digit());
    // A unit may follow, as in `tempinf`, `humidityin_percent` and `inTemp_F`.
    let has_suffix = stem.match_indices("in").any(|(index, _)| {
        let rest = stem[index + 2..].trim_start_matches(['f', 'c']);
        is_quantity(&stem[..index]) && (rest.is_empty() || rest.starts_with('_'))
    });
    let has_prefix = name.strip_prefix("in").is_some_and(|rest| {
        let rest = rest.trim_start_matches('_');
        INDOOR_QUANTITIES.split(' ').any(|quantity| rest.starts_with(quantity))
    });
    let is_outdoors = INCH_QUANTITIES.split(' ').any(|quantity| name.contains(quantity))
        || name.split('_').any(|part| OUTDOOR_WORDS.split(' ').any(|word| word == part));
    has_prefix
        || has_suffix
        || ["indoor", "inside", "room", "co2", "aqin"].iter().any(|part| name.contains(part))
        || !is_outdoors && name.split('_').skip(1).any(|part| part == "in")
}

fn is_measurement(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    !find_protocol_unit(&name).is_empty()
        || name.ends_with("batt")
        || MEASUREMENT_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

/// Returns true if the protocols define the parameter `name`, and give it no unit.
pub(crate) fn is_protocol_name(name: &str) -> bool {
    let mut names = SECRET_NAMES.iter().chain(&ENVELOPE_NAMES).chain(&UNITLESS_NAMES);
    names.any(|other| other.eq_ignore_ascii_case(name))
}
