//! `dorado login`: the short secrets with which stations' consoles upload to a peer.

use std::{fs, path::PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use dorado_client::Client;
use dorado_core::PeerId;
use dorado_net::{AccessCredential, LoginOptions, LoginRecord, Scope, StationLogin, Subject};

use super::{
    NetworkDirectory, OfflineNetwork, ROOT_KEY_NAME, ledger::list_files, secrets::read_secret,
};
use crate::{
    client::{connect_to_peer, parse_station},
    files,
    node::resolve_peer_directory,
    terminal::print_json_line,
};

/// Has no characters that look alike, or that a URL escapes.
const PASSWORD_ALPHABET: &[u8] = b"abcdefghijkmnpqrstuvwxyz23456789";
/// 80 bits.
const PASSWORD_LENGTH: usize = 16;
const MIN_SECRET_LENGTH: usize = 8;

/// The subcommands of `dorado login`.
#[derive(Subcommand)]
pub enum LoginCommand {
    /// Let a station's console upload, and print its new password
    Add(AddArguments),
    /// Print each login's station, kind, credential id and revocation as JSON lines
    List(LoginDirectory),
    /// Remove a station's logins. Its credential stays valid until `dorado revoke`
    Remove {
        /// The name of the station
        station: String,
        #[command(flatten)]
        directory: LoginDirectory,
    },
}

/// The arguments of `dorado login add`.
#[derive(Args)]
pub struct AddArguments {
    /// The name of the station, which is the console's ID
    #[arg(value_parser = parse_station)]
    station: String,
    /// File with the station's credential, or - for standard input [default: that of the
    /// peer's enrolment code, or a new one, which requires the root key]
    #[arg(long, value_name = "FILE")]
    credential_file: Option<PathBuf>,
    /// File with the password to use instead of a random one, or - for standard input
    #[arg(long, value_name = "FILE", conflicts_with = "passkey_file")]
    password_file: Option<PathBuf>,
    /// File with the PASSKEY of an Ecowitt console, which has no password, or - for standard input
    #[arg(long, value_name = "FILE")]
    passkey_file: Option<PathBuf>,
    /// Also send each upload to URL, whose parameters replace the console's, such as its ID and
    /// PASSWORD. With - the URL is read from standard input
    #[arg(long, value_name = "URL")]
    forward: Option<String>,
    /// Neither store nor forward the field NAME, or with `indoor` any indoor field. May be repeated
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    omit_field: Vec<String>,
    #[command(flatten)]
    directory: LoginDirectory,
}

/// The flags that select the network directory of the peer that consoles upload to.
#[derive(Args)]
pub struct LoginDirectory {
    /// Data directory of a peer that joined with --invite [default: the default peer, if it did]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["network", "cluster"])]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    network: OfflineNetwork,
}

impl LoginDirectory {
    fn resolve_directory(&self) -> anyhow::Result<NetworkDirectory> {
        let data_path = resolve_peer_directory(self.data_dir.clone())?;
        let invited = NetworkDirectory::for_invited_peer(&data_path);
        let is_invited =
            self.data_dir.is_some() || self.network.is_default() && invited.has_invitation();
        let network = if is_invited { invited } else { self.network.resolve_directory()? };
        ensure!(
            network.has_invitation(),
            "{} is no network directory: name the one that the peer uses with --network, \
             --cluster or --data-dir",
            network.get_path().display()
        );
        Ok(network)
    }
}

/// Runs a subcommand of `dorado login`.
pub async fn run_login_command(command: LoginCommand) -> anyhow::Result<()> {
    match command {
        LoginCommand::Add(arguments) => add_login(arguments)?,
        LoginCommand::List(directory) => print_logins(&directory).await?,
        LoginCommand::Remove { station, directory } => {
            let network = directory.resolve_directory()?;
            let mut logins = list_logins(&network)?;
            logins.retain(|(other, ..)| *other == station);
            ensure!(!logins.is_empty(), "station {station:?} has no login");
            logins.iter().try_for_each(|(_, path, _)| remove_login(&network, path))?;
        }
    }
    Ok(())
}

/// Prints the logins. The operator's ledger has the revocations, and an invited peer has them while it runs.
async fn print_logins(directory: &LoginDirectory) -> anyhow::Result<()> {
    let network = directory.resolve_directory()?;
    let has_root_key = network.get_path().join(ROOT_KEY_NAME).exists();
    let data_path = resolve_peer_directory(directory.data_dir.clone())?;
    let peer = match NetworkDirectory::for_invited_peer(&data_path).get_path() == network.get_path()
    {
        true => connect_to_peer(&data_path).await.ok(),
        false => None,
    };
    for (station, path, credential) in list_logins(&network)? {
        let is_revoked = match &peer {
            Some(peer) => query_revocation(peer, &credential).await,
            None => {
                has_root_key.then(|| network.is_revoked(Subject::Credential(credential.get_id())))
            }
        };
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let (kind, id) = (name.split('-').next(), credential.get_id().to_string());
        let options = files::parse_file(&path, LoginRecord::from_text)?.options;
        let url = options.forward_url.and_then(|url| dorado_http::parse_forward_url(&url).ok());
        print_json_line(&serde_json::json!({
            "station": station, "kind": kind, "credential": id, "revoked": is_revoked,
            "forward_host": url.as_ref().and_then(|url| url.host_str()),
            "omitted_fields": options.omitted_fields,
        }))?;
    }
    Ok(())
}

/// Returns whether `peer` refuses `credential`, which `login add` has verified, or `None` without an answer.
async fn query_revocation(peer: &Client, credential: &AccessCredential) -> Option<bool> {
    match peer.with_token(credential.to_token()).get_status().await {
        Ok(_) => Some(false),
        Err(error) => (error.get_status() == Some(401)).then_some(true),
    }
}

fn remove_login(network: &NetworkDirectory, path: &std::path::Path) -> anyhow::Result<()> {
    (fs::remove_file(path))
        .and_then(|()| files::sync_directory(network.get_station_logins().get_directory()))
        .with_context(|| format!("cannot remove {}", path.display()))
}

impl NetworkDirectory {
    /// Returns the tokens of the logins and the enrolment of `station`. For `None`, that is the only station.
    pub fn list_station_tokens(&self, station: Option<&str>) -> anyhow::Result<Vec<String>> {
        let mut logins = Vec::from_iter(
            list_logins(self)?.into_iter().map(|(station, _, credential)| (station, credential)),
        );
        if let Some(credential) = self.read_enrolled_credential()?
            && let Scope::Station(station) = credential.get_scope().clone()
        {
            logins.push((station, credential));
        }
        let mut stations = Vec::from_iter(logins.iter().map(|(station, ..)| station.as_str()));
        stations.dedup();
        let station = station.or_else(|| (stations.len() == 1).then(|| stations[0]));
        let logins = logins.iter().filter(|(other, ..)| Some(other.as_str()) == station);
        Ok(logins.map(|(.., credential)| credential.to_token()).collect())
    }
}

/// Returns the station, the file and the credential of each login, by station.
fn list_logins(
    network: &NetworkDirectory,
) -> anyhow::Result<Vec<(String, PathBuf, AccessCredential)>> {
    let mut logins = Vec::new();
    for path in list_files(network.get_station_logins().get_directory())? {
        let contents =
            fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let Ok(LoginRecord { credential, .. }) =
            LoginRecord::from_text(&String::from_utf8_lossy(&contents))
        else {
            eprintln!("warning: {} is damaged, and admits no upload", path.display());
            continue;
        };
        if let Scope::Station(station) = credential.get_scope().clone() {
            logins.push((station, path, credential));
        }
    }
    logins.sort_by(|first, second| (&first.0, &first.1).cmp(&(&second.0, &second.1)));
    Ok(logins)
}

fn add_login(arguments: AddArguments) -> anyhow::Result<()> {
    let AddArguments {
        station,
        credential_file,
        password_file,
        passkey_file,
        forward,
        omit_field,
        directory,
    } = arguments;
    let network = directory.resolve_directory()?;
    let forward_url = match forward.as_deref() {
        Some("-") => Some(read_secret("-".as_ref(), "URL")?),
        _ => forward,
    };
    if let Some(Err(cause)) = forward_url.as_deref().map(dorado_http::parse_forward_url) {
        return Err(crate::create_usage_error(format_args!("--forward: {cause}")));
    }
    let omitted_fields = omit_field.iter().map(|name| name.trim().to_owned()).collect();
    let mut options = LoginOptions { forward_url, omitted_fields };
    let secret = match (&password_file, &passkey_file) {
        (Some(path), _) => read_secret(path, "password")?,
        (_, Some(path)) => read_secret(path, "passkey")?,
        _ => generate_password(),
    };
    ensure!(
        secret.chars().count() >= MIN_SECRET_LENGTH,
        "a password or passkey requires at least {MIN_SECRET_LENGTH} characters"
    );
    let login = match passkey_file {
        Some(_) => StationLogin::Passkey(&secret),
        None => StationLogin::Password { station: &station, password: &secret },
    };
    let (logins, scope) = (network.get_station_logins(), Scope::Station(station.clone()));
    let path = logins.get_record_path(login);
    let old_record = files::parse_file(&path, LoginRecord::from_text).ok();
    let old_credential = old_record.map(|record| record.credential);
    ensure!(
        old_credential.is_none_or(|credential| *credential.get_scope() == scope),
        "another station has this passkey: remove its login first"
    );
    let credential = match (credential_file, network.read_enrolled_credential()?) {
        (Some(path), _) => {
            let credential = AccessCredential::from_token(&read_secret(&path, "credential")?)?;
            verify_credential(&network, credential, &scope)?
        }
        (None, Some(credential)) => verify_credential(&network, credential, &scope)?,
        (None, None) => (network.issue_credential(
            scope,
            Default::default(),
            Some("dorado login add".to_owned()),
        ))
        .context("cannot create the station's credential: pass it with --credential-file")?,
    };
    // A new password must neither publish private fields nor end the other service's feed.
    for (_, other_path, _) in list_logins(&network)?.iter().filter(|login| login.0 == station) {
        let earlier = files::parse_file(other_path, LoginRecord::from_text)?.options;
        if options.omitted_fields.is_empty() {
            options.omitted_fields = earlier.omitted_fields;
        }
        options.forward_url = options.forward_url.or(earlier.forward_url);
    }
    let id = credential.get_id();
    let mut record = LoginRecord::new(login, credential);
    record.options = options;
    files::create_private_directory(logins.get_directory())?;
    files::replace_file(&path, record.to_text().as_bytes())?;
    if passkey_file.is_some() {
        let password_path =
            logins.get_record_path(StationLogin::Password { station: &station, password: "" });
        for (other_station, other_path, _) in list_logins(&network)? {
            if other_station == station && other_path != path && other_path != password_path {
                remove_login(&network, &other_path)?;
                eprintln!("The earlier passkey of station {station:?} is no longer valid.");
            }
        }
    }
    eprintln!("Station {station:?} can upload with credential {id}.");
    match record.options.omitted_fields.join(", ").as_str() {
        "" => eprintln!(
            "The network can read every field. `--omit-field indoor` keeps indoor ones private."
        ),
        names => eprintln!("These fields stay private: {names}."),
    }
    if password_file.is_none() && passkey_file.is_none() {
        println!("{secret}");
    }
    Ok(())
}

fn verify_credential(
    network: &NetworkDirectory,
    credential: AccessCredential,
    expected_scope: &Scope,
) -> anyhow::Result<AccessCredential> {
    let (root, any_peer) = (network.read_invitation()?.get_root_public_key(), PeerId::default());
    let scope = credential.create_proof(any_peer).verify(&root, any_peer)?.clone();
    ensure!(scope == *expected_scope, "the credential is for {scope:?}, not {expected_scope:?}");
    Ok(credential)
}

fn generate_password() -> String {
    let draw_character = |_| PASSWORD_ALPHABET[rand::random_range(..PASSWORD_ALPHABET.len())];
    (0..PASSWORD_LENGTH).map(draw_character).map(char::from).collect()
}
