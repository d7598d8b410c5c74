//! Default locations of the directories that commands use.

use std::{env, path::PathBuf};

use anyhow::Context;

/// Returns `$DORADO_HOME`, or else `dorado` in the user's data directory.
///
/// It holds `cluster/`, `peer/`, `network/` and `positions/`. This function creates nothing.
pub fn get_default_directory() -> anyhow::Result<PathBuf> {
    match env::var_os("DORADO_HOME").filter(|home| !home.is_empty()) {
        Some(home) => Ok(home.into()),
        None => dirs::data_local_dir()
            .map(|directory| directory.join("dorado"))
            .context("cannot determine the user's data directory: set DORADO_HOME"),
    }
}

/// Returns the absolute form of `argument`, or of `default_name` in the default directory.
pub fn resolve_directory(argument: Option<PathBuf>, default_name: &str) -> anyhow::Result<PathBuf> {
    let directory = match argument {
        Some(directory) => directory,
        None => get_default_directory()?.join(default_name),
    };
    std::path::absolute(&directory).with_context(|| format!("cannot resolve {directory:?}"))
}
