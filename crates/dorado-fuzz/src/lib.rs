//! Fuzz targets for Dorado's decoders.
//!
//! A target is a function of bytes that panics if the product misbehaves. `cargo test` runs each
//! on seeded mutations of valid inputs, and the crate in `fuzz/` runs the same functions under
//! libFuzzer. `docs/testing/fuzzing.md` has the commands.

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
mod simulation;
mod store;
mod texts;
mod transport_messages;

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
];

/// Returns the target called `name`.
pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}
