//! Reads and shows secrets without putting them in a command line or a file that others can read.

use std::{
    fs,
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};

use crate::files;

/// The `--output` flag.
#[derive(clap::Args)]
pub struct SecretOutput {
    /// Write the secret to a new FILE that only you can read [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl SecretOutput {
    /// Fails if the file exists, so that no secret is issued in vain.
    pub fn check_file_is_absent(&self) -> anyhow::Result<()> {
        match self.output.as_ref().filter(|path| path.exists()) {
            Some(path) => anyhow::bail!("{} exists: refusing to overwrite it", path.display()),
            None => Ok(()),
        }
    }

    /// Writes `secret` and a line break. It never replaces a file, which may have another secret.
    pub fn write_secret(&self, secret: &str) -> anyhow::Result<()> {
        let Some(path) = &self.output else {
            return writeln!(io::stdout(), "{secret}").context("cannot write standard output");
        };
        let (path, line) = (std::path::absolute(path)?, format!("{secret}\n"));
        files::create_file_if_absent(&path, line.as_bytes())?;
        let is_written = fs::read(&path).is_ok_and(|contents| contents == line.as_bytes());
        ensure!(is_written, "{} exists: refusing to overwrite it", path.display());
        Ok(())
    }
}

/// Returns the trimmed text of the file at `path`, or of standard input for `-`. On a terminal it
/// asks for one line, which is called `name`.
pub fn read_secret(path: &Path, name: &str) -> anyhow::Result<String> {
    let text = if path != "-" {
        fs::read_to_string(path)
    } else if io::stdin().is_terminal() {
        eprint!("Paste the {name}: ");
        io::stdin().lines().next().unwrap_or(Ok(String::new()))
    } else {
        io::read_to_string(io::stdin())
    };
    // The path is not shown, because a user may have passed the secret in its place.
    let text = text.with_context(|| format!("cannot read the {name} from its file"))?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}
