//! The keys of the station registry: `/.registry/{section}/{station}/`.
//!
//! They start with `/`, so they belong to no station's readings. They end with `/`, so a section
//! has its stations in the order of their readings.

/// The start of every key of the registry.
pub const REGISTRY_PREFIX: &str = "/.registry/";

/// Returns the key of `station` in `section`. Neither contains `/`.
pub fn format_registry_key(section: &str, station: &str) -> String {
    format!("{REGISTRY_PREFIX}{section}/{station}/")
}

/// Returns the section and the station, if [`format_registry_key`] could have returned `key`.
pub fn split_registry_key(key: &[u8]) -> Option<(&str, &str)> {
    let path = str::from_utf8(key).ok()?.strip_prefix(REGISTRY_PREFIX)?.strip_suffix('/')?;
    path.split_once('/').filter(|(_, station)| !station.is_empty() && !station.contains('/'))
}
