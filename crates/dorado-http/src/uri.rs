//! Keys in paths, and query parameters.
//!
//! Nothing is normalized or guessed: a misspelled parameter or a stray `%` that was ignored would
//! silently read or write other keys than the client meant.

use std::{borrow::Cow, fmt::Display, ops::RangeInclusive, time::Duration};

use dorado_client::{DEFAULT_TIMEOUT, MAX_TIMEOUT};
use dorado_core::Key;
use percent_encoding::percent_decode_str;

use crate::error::{ApiError, ErrorCode};

/// The parameter that every route accepts.
pub const TIMEOUT_PARAMETER: &str = "timeout_ms";

/// The parameters that may be given more than once. Their values may contain any separator.
const LIST_PARAMETERS: [&str; 3] = ["station", "field", "aggregate"];

/// Returns the key of a path of the form `/v1/{resource}/{key}`.
pub fn parse_path_key(path: &str) -> Result<Key, ApiError> {
    let encoded_key = path.splitn(4, '/').nth(3).unwrap_or_default();
    let key = decode_text(encoded_key)
        .map_err(|cause| ErrorCode::InvalidKey.with_message(format!("key {cause}")))?;
    let key = Key::from(key.into_owned());
    key.validate()?;
    Ok(key)
}

/// Decodes percent-encoded UTF-8. An error is the predicate of a sentence about the text.
fn decode_text(encoded: &str) -> Result<Cow<'_, str>, String> {
    for (offset, _) in encoded.match_indices('%') {
        let digits = encoded.as_bytes().get(offset + 1..offset + 3);
        if !digits.is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit)) {
            return Err(format!(
                "has invalid percent-encoding at byte {offset}: expected two hexadecimal digits \
                 after %, or %25 for a percent sign"
            ));
        }
    }
    percent_decode_str(encoded).decode_utf8().map_err(|_| "is not valid UTF-8".to_owned())
}

/// The query parameters of a request. An empty value is the same as an absent parameter.
#[derive(Debug)]
pub struct Query {
    parameters: Vec<(String, String)>,
}

impl Query {
    /// Parses a form-encoded `query` whose names are `timeout_ms` or in `route_names`.
    pub fn parse(query: &str, route_names: &[impl AsRef<str>]) -> Result<Query, ApiError> {
        let known_names = || route_names.iter().map(AsRef::as_ref).chain([TIMEOUT_PARAMETER]);
        let mut parameters = Vec::new();
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let (encoded_name, encoded_value) = pair.split_once('=').unwrap_or((pair, ""));
            let decoded_name = percent_decode_str(encoded_name).decode_utf8_lossy();
            let Some(name) = known_names().find(|name| *name == decoded_name) else {
                let expected_names = known_names().collect::<Vec<_>>().join(", ");
                let cause = format!("is unknown, expected one of: {expected_names}");
                return Err(create_parameter_error(&decoded_name, &cause));
            };
            if !LIST_PARAMETERS.contains(&name)
                && parameters.iter().any(|(earlier_name, _)| *earlier_name == name)
            {
                return Err(create_parameter_error(name, "is given more than once"));
            }
            // A bare `reverse` looks like a flag, so treating it as absent would mislead.
            if !pair.contains('=') {
                return Err(create_parameter_error(name, "has no `=` and no value"));
            }
            let encoded_value = encoded_value.replace('+', " ");
            let value = decode_text(&encoded_value)
                .map_err(|cause| create_parameter_error(name, &cause))?;
            parameters.push((name.to_owned(), value.into_owned()));
        }
        Ok(Query { parameters })
    }

    pub fn get_text(&self, name: &str) -> Option<&str> {
        let (_, value) = self.parameters.iter().find(|(other_name, _)| *other_name == name)?;
        Some(value.as_str()).filter(|value| !value.is_empty())
    }

    /// Returns every value of a parameter that may be repeated, also the empty ones.
    pub fn list_texts(&self, name: &'static str) -> impl Iterator<Item = &str> {
        let parameters = self.parameters.iter().filter(move |(other_name, _)| other_name == name);
        parameters.map(|(_, value)| value.as_str())
    }

    /// Parses a parameter. An error of `parse` is the predicate of a sentence about it.
    pub fn parse_with<T, E: Display>(
        &self,
        name: &str,
        parse: impl Fn(&str) -> Result<T, E>,
    ) -> Result<Option<T>, ApiError> {
        self.get_text(name)
            .map(parse)
            .transpose()
            .map_err(|cause| create_parameter_error(name, cause))
    }

    /// Returns a Boolean parameter, which is false if absent.
    pub fn parse_flag(&self, name: &str) -> Result<bool, ApiError> {
        match self.get_text(name).map(str::to_ascii_lowercase).as_deref() {
            Some("true" | "1") => Ok(true),
            Some("false" | "0") | None => Ok(false),
            Some(value) => {
                Err(create_parameter_error(name, format!("is {value:?}, expected true or false")))
            }
        }
    }

    pub fn parse_integer(
        &self,
        name: &str,
        bounds: RangeInclusive<u64>,
    ) -> Result<Option<u64>, ApiError> {
        let Some(value) = self.get_text(name) else { return Ok(None) };
        value.parse().ok().filter(|integer| bounds.contains(integer)).map(Some).ok_or_else(|| {
            let (minimum, maximum) = bounds.into_inner();
            let cause = format!("is {value:?}, expected an integer from {minimum} to {maximum}");
            create_parameter_error(name, &cause)
        })
    }

    pub fn parse_timeout(&self) -> Result<Duration, ApiError> {
        let timeout_ms =
            self.parse_integer(TIMEOUT_PARAMETER, 1..=MAX_TIMEOUT.as_millis() as u64)?;
        Ok(timeout_ms.map_or(DEFAULT_TIMEOUT, Duration::from_millis))
    }
}

pub fn create_parameter_error(name: &str, cause: impl Display) -> ApiError {
    ErrorCode::InvalidParameter.with_message(format!("query parameter `{name}` {cause}"))
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn encoded_text_round_trips_in_path_and_query(text in "(?s)(.|[%+/&=?# ]){1,64}") {
            let encoded = utf8_percent_encode(&text, NON_ALPHANUMERIC).to_string();
            let key = parse_path_key(&format!("/v1/kv/{}", encoded.replace("%2F", "/")));
            prop_assert_eq!(key, Ok(Key::from(text.as_str())));
            let query = Query::parse(&format!("start={}", encoded.replace("%20", "+")), &["start"]);
            let query = query.unwrap();
            prop_assert_eq!(query.get_text("start"), Some(text.as_str()));
        }

        #[test]
        fn arbitrary_path_is_a_valid_key_or_a_key_error(suffix in "[%0-9a-fé/]{0,8}") {
            match parse_path_key(&format!("/v1/kv/{suffix}")) {
                Ok(key) => prop_assert_eq!(key.len(), suffix.len() - 2 * suffix.matches('%').count()),
                Err(error) => prop_assert_eq!(error.code, ErrorCode::InvalidKey),
            }
        }
    }

    #[test]
    fn plus_is_literal_in_a_path() {
        assert_eq!(parse_path_key("/v1/kv/a+b"), Ok("a+b".into()));
    }

    #[test]
    fn empty_values_are_absent() {
        let names = ["start", "limit", "reverse"];
        let query = Query::parse("start=&limit=&reverse=&timeout_ms=&", &names).unwrap();
        assert_eq!(query.get_text("start"), None);
        assert_eq!(query.parse_integer("limit", 1..=9), Ok(None));
        assert_eq!(query.parse_flag("reverse"), Ok(false));
        assert_eq!(query.parse_timeout(), Ok(DEFAULT_TIMEOUT));
    }
}
