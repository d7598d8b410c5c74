//! `dorado systemd-unit`: a system service that runs this user's peer in a sandbox.
//!
//! The service has the same user and directories as `dorado node`, so every other command finds the
//! peer without flags or `sudo`.

use std::{
    env,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use dorado_storage::SMBIOS_UUID_PATH;

use crate::{
    node::{ConfigurationArguments, DataDirectory, create_position_directory, read_upload_address},
    paths,
    terminal::write_output,
};

const TEMPLATE: &str = include_str!("dorado.service");

/// The flags of `dorado systemd-unit`.
#[derive(clap::Args)]
pub struct UnitArguments {
    /// The peer's configuration file [default: config.toml in the default data directory]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Prints the unit for the peer that the configuration file describes.
pub fn print_unit(UnitArguments { config }: UnitArguments) -> anyhow::Result<()> {
    let configuration = ConfigurationArguments { config, no_config: false };
    let (arguments, mut readable_paths) = configuration.load_node_arguments()?;
    let data_path = paths::resolve_directory(arguments.data_dir.clone(), "peer")?;
    ensure!(
        DataDirectory::read_network_id(&data_path)?.is_some(),
        "{} has no peer yet: run `dorado node` once with its invitation, stop it, and repeat this \
         command as the same user",
        data_path.display()
    );
    let (program, home) =
        (env::current_exe()?, std::path::absolute(paths::get_default_directory()?)?);
    let mut command = format!("{} node", quote_path("", &program)?);
    if let Some(path) = configuration.find_file() {
        command += &format!(" {}", quote_path("--config=", &path)?);
        readable_paths.push(path);
    }
    if arguments.uploads.is_none()
        && let Some(address) = read_upload_address(&data_path)?
    {
        eprintln!("The service has --uploads {address}, with which this peer has run.");
        // The scope of an IPv6 address follows a `%`, which starts a specifier in a unit.
        command += &format!(" --uploads={address}").replace('%', "%%");
    }
    readable_paths.extend([program, home.clone()]);
    readable_paths.retain(|path| *path != data_path);
    // The prefix makes systemd skip a path that does not exist.
    let readable_paths = readable_paths.iter().map(|path| quote_path("-", path));
    let root_key_path = arguments.network.resolve_directory()?.get_path().join("root.key");
    let mut writable_paths = quote_path("", &data_path)?;
    if let Some(path) = create_position_directory(&DataDirectory::get_store_path_in(&data_path))? {
        writable_paths += &format!(" {}", quote_path("-", &path)?);
    }
    let values = [
        ("{uuid_credential}", format_uuid_credential()),
        ("{writable_paths}", writable_paths),
        ("{user_id}", data_path.metadata()?.uid().to_string()),
        ("{home_variable}", quote_path("DORADO_HOME=", &home)?),
        ("{command}", command),
        ("{data_directory}", quote_path("", &data_path)?),
        ("{readable_paths}", readable_paths.collect::<anyhow::Result<Vec<_>>>()?.join(" ")),
        ("{root_key}", quote_path("-", &root_key_path)?),
    ];
    let unit =
        values.iter().fold(TEMPLATE.to_owned(), |text, (name, value)| text.replace(name, value));
    write_output(unit.as_bytes()).map(drop)
}

/// Returns the settings that pass the SMBIOS UUID. The default lets the unit start on a machine without one.
fn format_uuid_credential() -> String {
    let default = "SetCredential=machine-uuid:unknown";
    // In a user namespace the file has another owner, and a failure to read it would fail the unit.
    match Path::new(SMBIOS_UUID_PATH).metadata().is_ok_and(|metadata| metadata.uid() == 0) {
        true => format!("LoadCredential=machine-uuid:{SMBIOS_UUID_PATH}\n{default}"),
        false => default.into(),
    }
}

/// Returns `prefix` and `path` as one word of a unit file. Refuses the characters whose escape
/// differs between systemd's settings.
fn quote_path(prefix: &str, path: &Path) -> anyhow::Result<String> {
    let is_special = |character: char| character.is_control() || "\"'\\$%:{}".contains(character);
    let text = path.to_str().filter(|text| !text.contains(is_special));
    let text = text.with_context(|| {
        format!("a unit cannot name {path:?}: use a UTF-8 path without any of \"'\\$%:{{}}")
    })?;
    Ok(format!("\"{prefix}{text}\""))
}
