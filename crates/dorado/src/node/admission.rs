//! Where a peer's invitation and API token come from, and `--invite`.
//!
//! An invited peer keeps them in a network directory inside its data directory, so it restarts
//! without flags, and shares no secret with other peers on its machine.

use std::{
    env,
    ffi::OsString,
    io::{self, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, ensure};
use dorado_transport::Invitation;

use super::{NodeArguments, data_directory::DataDirectory};
use crate::network::{NetworkDirectory, read_secret, split_enrolment_code};

const INVITE_VARIABLE: &str = "DORADO_INVITE";
/// A pipe holds at least this much, so writing a code to one never blocks.
const MAX_ARGUMENT_CODE_BYTES: usize = 4096;

/// The flags that supply an invitation code.
#[derive(clap::Args)]
pub struct InvitationArguments {
    /// Join with a code from `dorado invite` or `dorado enrol`, or - to read it from standard input. It is saved, so
    /// later starts need no flag [env: DORADO_INVITE]
    #[arg(long, value_name = "CODE", conflicts_with_all = ["invite_file", "network"])]
    invite: Option<String>,
    /// File that contains the code
    #[arg(long, value_name = "FILE", conflicts_with = "network")]
    invite_file: Option<PathBuf>,
}

impl InvitationArguments {
    fn read_code(&self) -> anyhow::Result<Option<String>> {
        match (self.invite.as_deref(), &self.invite_file) {
            (Some("-"), _) => read_secret(Path::new("-"), "invitation code").map(Some),
            (Some(code), _) => Ok(Some(code.to_owned())),
            (_, Some(path)) => read_secret(path, "invitation code").map(Some),
            _ => Ok(env::var(INVITE_VARIABLE).ok().filter(|code| !code.is_empty())),
        }
    }
}

/// If the command line has `--invite CODE`, replaces this process with one that has
/// `--invite -` and the code on its standard input. Every user can read a command line.
pub fn hide_invitation_code() -> anyhow::Result<()> {
    let mut words: Vec<OsString> = env::args_os().collect();
    let mut code = None;
    for index in 2..words.iter().position(|word| word == "--").unwrap_or(words.len()) {
        let word = words[index].to_string_lossy().into_owned();
        let (value, replacement) = match word.strip_prefix("--invite=") {
            Some(value) => (value, "--invite=-"),
            None if words[index - 1] == "--invite" => (word.as_str(), "-"),
            None => continue,
        };
        if !value.starts_with('-') {
            code = Some(value.to_owned());
            words[index] = replacement.into();
        }
    }
    let Some(code) = code else { return Ok(()) };
    ensure!(
        code.len() <= MAX_ARGUMENT_CODE_BYTES,
        "--invite has over {MAX_ARGUMENT_CODE_BYTES} bytes: use --invite-file"
    );
    let replace_process = || {
        let (reader, mut writer) = io::pipe()?;
        writer.write_all(code.as_bytes())?;
        drop(writer);
        Err(Command::new(env::current_exe()?)
            .arg0(&words[0])
            .args(&words[1..])
            .stdin(reader)
            .exec())
    };
    replace_process().context("cannot remove the code from the command line: use --invite-file")
}

/// What admits a peer to its network.
pub struct Admission {
    pub data_directory: DataDirectory,
    pub network: NetworkDirectory,
    pub invitation: Invitation,
    pub api_token: String,
}

impl Admission {
    /// Locks the data directory at `data_path`. An invalid code or another network's changes nothing.
    pub fn load(arguments: &NodeArguments, data_path: PathBuf) -> anyhow::Result<Admission> {
        let is_new_peer = DataDirectory::read_network_id(&data_path)?.is_none();
        let invited = NetworkDirectory::for_invited_peer(&data_path);
        let is_default = arguments.network.is_default();
        if is_default && let Some(code) = arguments.invitation.read_code()? {
            let (code, credential) =
                split_enrolment_code(&code).context("invalid invitation code")?;
            let (invitation, join_names) =
                Invitation::from_code(code).context("invalid invitation code")?;
            let data_directory = DataDirectory::open(data_path, &invitation.get_root_public_key())?;
            invited.save_invitation(&invitation, &join_names)?;
            credential
                .iter()
                .try_for_each(|credential| invited.save_enrolled_credential(credential))?;
            let api_token = invited.read_api_token()?;
            return Ok(Admission { data_directory, network: invited, invitation, api_token });
        }
        let network = select_network_directory(arguments, &data_path)?;
        if is_new_peer && !arguments.has_join_flag() && network.create_if_absent()? {
            let directory = network.get_path().display();
            tracing::info!(
                "created a new network in {directory}, as there is no --invite or --join"
            );
        }
        network.check_credentials_exist()?;
        let (invitation, api_token) = (network.read_invitation()?, network.read_api_token()?);
        let data_directory = DataDirectory::open(data_path, &invitation.get_root_public_key())?;
        Ok(Admission { data_directory, network, invitation, api_token })
    }
}

/// Returns the network directory of a peer that starts without an invitation code.
pub fn select_network_directory(
    arguments: &NodeArguments,
    data_path: &Path,
) -> anyhow::Result<NetworkDirectory> {
    let invited = NetworkDirectory::for_invited_peer(data_path);
    let is_invited = arguments.network.is_default() && invited.has_invitation();
    if is_invited { Ok(invited) } else { arguments.network.resolve_directory() }
}
