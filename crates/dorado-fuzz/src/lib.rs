//! Fuzz targets for Dorado's decoders.
//!
//! A target is a function of bytes that panics if the product misbehaves. `cargo test` runs each
//! on seeded mutations of valid inputs, and the crate in `fuzz/` runs the same functions under
//! libFuzzer. `docs/testing/fuzzing.md` has the commands.

mod api_parameters;
mod api_request;
mod api_response;
mod codes;
mod exports;
mod frames;
mod identity;
mod imports;
mod local_files;
mod loopback;
mod pages;
mod peer;
mod peer_records;
mod recording;
mod rows;
mod shared_network;
mod simulation;
mod store;
mod stored_readings;
mod texts;
mod transport_messages;
mod upload_request;

/// One decoder under test.
pub struct Target {
    /// The name of the target, and of its corpus directory.
    pub name: &'static str,
    /// Runs the decoder on one input, and panics on a wrong result. Returns true if the input was
    /// accepted, which shows that the seeds reach past the first validation.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns valid inputs. The product's own encoders build them, so they follow its formats.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}

/// Every target.
pub const TARGETS: &[Target] = &[
    rows::TARGET,
    pages::TARGET,
    frames::TARGET,
    identity::TARGET,
    peer::REQUEST_TARGET,
    peer::RESPONSE_TARGET,
    store::DAMAGE_TARGET,
    store::FORMAT_TARGET,
    api_request::TARGET,
    api_request::SESSION_TARGET,
    api_response::TARGET,
    transport_messages::TARGET,
    peer_records::TARGET,
    codes::TARGET,
    texts::TARGET,
    local_files::TARGET,
    imports::TEXT_TARGET,
    imports::BINARY_TARGET,
    exports::TARGET,
    api_parameters::TARGET,
    upload_request::TARGET,
    stored_readings::TARGET,
];

/// Texts at the limits of their types, which a mutation of single bytes rarely produces.
pub const DICTIONARY: &[&str] = &[
    "0",
    "-0",
    "-1",
    "255",
    "512",
    "2048",
    "4096",
    "65535",
    "1048576",
    "2147483647",
    "4294967295",
    "4294967296",
    "9007199254740993",
    "9223372036854775807",
    "-9223372036854775808",
    "18446744073709551615",
    "18446744073709551616",
    "18446744073709551615s 1000ms",
    "ffffffffffffffff",
    "999999999ns",
    "1.7976931348623157e308",
    "1e999",
    "4e-320",
    "NaN",
    "inf",
    "0000-01-01T00:00:00.000Z",
    "0001-01-01T00:00:00.000Z",
    "9999-12-30T22:00:00.999Z",
    "9999-12-31T23:59:59.999Z",
    "-009999-01-02T01:59:59Z",
    "+25:59",
    "-25:59",
    "\u{10ffff}",
];

/// Returns the target called `name`.
pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}
