//! `dorado login`: the short secrets with which stations' consoles upload to a peer.

mod options;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use dorado_client::Client;
use dorado_core::PeerId;
use dorado_net::{AccessCredential, LoginRecord, Scope, StationLogin, Subject};

use self::options::{OptionArguments, add_omitted_fields, print_options};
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
    /// station's login or of the peer's enrolment code, or a new one, which requires the root key]
    #[arg(long, value_name = "FILE")]
    credential_file: Option<PathBuf>,
    /// File with the password to use instead of a random one, or - for standard input
    #[arg(long, value_name = "FILE", conflicts_with = "passkey_file")]
    password_file: Option<PathBuf>,
    /// File with the PASSKEY of an Ecowitt console, which has no password, or - for standard input
    #[arg(long, value_name = "FILE")]
    passkey_file: Option<PathBuf>,
    #[command(flatten)]
    options: OptionArguments,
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

    /// Returns a client of the running peer whose data directory contains `network`.
    async fn connect_to_invited_peer(
        &self,
        network: &NetworkDirectory,
    ) -> anyhow::Result<Option<Client>> {
        let data_path = resolve_peer_directory(self.data_dir.clone())?;
        Ok(match NetworkDirectory::for_invited_peer(&data_path).get_path() == network.get_path() {
            true => connect_to_peer(&data_path).await.ok(),
            false => None,
        })
    }
}

/// Runs a subcommand of `dorado login`.
pub async fn run_login_command(command: LoginCommand) -> anyhow::Result<()> {
    match command {
        LoginCommand::Add(arguments) => add_login(arguments).await?,
        LoginCommand::List(directory) => print_logins(&directory).await?,
        LoginCommand::Remove { station, directory } => {
            let network = directory.resolve_directory()?;
            let logins = list_station_logins(&network, &station)?;
            ensure!(!logins.is_empty(), "station {station:?} has no login");
            logins.iter().try_for_each(|login| remove_login(&network, &login.path))?;
        }
    }
    Ok(())
}

async fn print_logins(directory: &LoginDirectory) -> anyhow::Result<()> {
    let network = directory.resolve_directory()?;
    let peer = directory.connect_to_invited_peer(&network).await?;
    for login in list_logins(&network)? {
        let LoginRecord { credential, options, .. } = &login.record;
        print_json_line(&serde_json::json!({
            "station": login.station, "kind": login.get_kind(),
            "credential": credential.get_id().to_string(),
            "revoked": query_revocation(&network, peer.as_ref(), credential).await,
            "forward_host": options::get_forward_host(options),
            "omitted_fields": options.omitted_fields,
        }))?;
    }
    Ok(())
}

/// Returns whether `credential`, which `login add` has verified, is refused, or `None` if that is unknown. An
/// invited `peer` knows it while it runs, and the operator's ledger has the revocations.
async fn query_revocation(
    network: &NetworkDirectory,
    peer: Option<&Client>,
    credential: &AccessCredential,
) -> Option<bool> {
    let Some(peer) = peer else {
        let subject = Subject::Credential(credential.get_id());
        return has_root_key(network).then(|| network.is_revoked(subject));
    };
    match peer.with_token(credential.to_token()).get_status().await {
        Ok(_) => Some(false),
        Err(error) => (error.get_status() == Some(401)).then_some(true),
    }
}

fn has_root_key(network: &NetworkDirectory) -> bool {
    network.get_path().join(ROOT_KEY_NAME).exists()
}

fn remove_login(network: &NetworkDirectory, path: &Path) -> anyhow::Result<()> {
    (fs::remove_file(path))
        .and_then(|()| files::sync_directory(network.get_station_logins().get_directory()))
        .with_context(|| format!("cannot remove {}", path.display()))
}

impl NetworkDirectory {
    /// Returns the tokens of the logins of `station`, and then that of its enrolment. For `None`, that is the
    /// only station.
    pub fn list_station_tokens(&self, station: Option<&str>) -> anyhow::Result<Vec<String>> {
        let mut logins = Vec::from_iter(
            list_logins(self)?.into_iter().map(|login| (login.station, login.record.credential)),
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

    /// Returns true if any station has a login.
    pub fn has_station_logins(&self) -> anyhow::Result<bool> {
        Ok(!list_files(self.get_station_logins().get_directory())?.is_empty())
    }

    /// Makes the logins of the station of `credential` use it.
    pub(super) fn replace_login_credentials(
        &self,
        credential: &AccessCredential,
    ) -> anyhow::Result<()> {
        let Scope::Station(station) = credential.get_scope() else { return Ok(()) };
        for mut login in list_station_logins(self, station)? {
            login.record.credential =
                verify_credential(self, credential.clone(), credential.get_scope())?;
            login.save_record()?;
        }
        Ok(())
    }
}

/// A login and its file.
struct SavedLogin {
    station: String,
    path: PathBuf,
    record: LoginRecord,
}

impl SavedLogin {
    /// Returns `password` or `passkey`. A station has one login of each kind.
    fn get_kind(&self) -> &str {
        let name = self.path.file_name().and_then(|name| name.to_str());
        name.and_then(|name| name.split('-').next()).unwrap_or_default()
    }

    fn save_record(&self) -> anyhow::Result<()> {
        files::replace_file(&self.path, self.record.to_text().as_bytes())
    }
}

/// Returns the logins, by station.
fn list_logins(network: &NetworkDirectory) -> anyhow::Result<Vec<SavedLogin>> {
    let mut logins = Vec::new();
    for path in list_files(network.get_station_logins().get_directory())? {
        let contents =
            fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let Ok(record) = LoginRecord::from_text(&String::from_utf8_lossy(&contents)) else {
            eprintln!("warning: {} is damaged, and admits no upload", path.display());
            continue;
        };
        if let Scope::Station(station) = record.credential.get_scope().clone() {
            logins.push(SavedLogin { station, path, record });
        }
    }
    logins.sort_by(|first, second| {
        (&first.station, &first.path).cmp(&(&second.station, &second.path))
    });
    Ok(logins)
}

fn list_station_logins(
    network: &NetworkDirectory,
    station: &str,
) -> anyhow::Result<Vec<SavedLogin>> {
    Ok(list_logins(network)?.into_iter().filter(|login| login.station == station).collect())
}

async fn add_login(arguments: AddArguments) -> anyhow::Result<()> {
    let AddArguments { station, credential_file, password_file, passkey_file, options, directory } =
        arguments;
    let network = directory.resolve_directory()?;
    let requested_options = options.parse_options()?;
    let secret = match (&password_file, &passkey_file) {
        (Some(path), _) => read_secret(path, "password")?,
        (_, Some(path)) => read_secret(path, "passkey")?,
        _ => generate_password(),
    };
    ensure!(
        secret.chars().count() >= MIN_SECRET_LENGTH,
        "a password or passkey requires at least {MIN_SECRET_LENGTH} characters"
    );
    let (login, kind) = match passkey_file {
        Some(_) => (StationLogin::Passkey(&secret), "passkey"),
        None => (StationLogin::Password { station: &station, password: &secret }, "password"),
    };
    let (logins, scope) = (network.get_station_logins(), Scope::Station(station.clone()));
    let path = logins.get_record_path(login);
    let old_record = files::parse_file(&path, LoginRecord::from_text).ok();
    let old_credential = old_record.map(|record| record.credential);
    ensure!(
        old_credential.is_none_or(|credential| *credential.get_scope() == scope),
        "another station has this passkey: remove its login first"
    );
    let (replaced_logins, mut other_logins): (Vec<_>, Vec<_>) =
        list_station_logins(&network, &station)?
            .into_iter()
            .partition(|login| login.get_kind() == kind);
    let credential = match credential_file {
        Some(path) => AccessCredential::from_token(&read_secret(&path, "credential")?)?,
        None => {
            let earlier_logins = replaced_logins.iter().chain(&other_logins);
            let credentials = earlier_logins.map(|login| login.record.credential.clone()).collect();
            select_credential(&directory, &network, &scope, credentials).await?
        }
    };
    let mut record = LoginRecord::new(login, verify_credential(&network, credential, &scope)?);
    record.options = requested_options.resolve_options(&replaced_logins, &other_logins);
    let new_login = SavedLogin { station: station.clone(), path, record };

    files::create_private_directory(logins.get_directory())?;
    for other in &mut other_logins {
        if add_omitted_fields(&mut other.record.options, requested_options.get_omitted_fields()) {
            other.save_record()?;
        }
    }
    new_login.save_record()?;
    for replaced in replaced_logins.iter().filter(|replaced| replaced.path != new_login.path) {
        remove_login(&network, &replaced.path)?;
        eprintln!("The earlier passkey of station {station:?} is no longer valid.");
    }
    let id = new_login.record.credential.get_id();
    eprintln!("Station {station:?} can upload with credential {id}.");
    [&new_login].into_iter().chain(&other_logins).for_each(print_options);
    if password_file.is_none() && passkey_file.is_none() {
        println!("{secret}");
    }
    Ok(())
}

/// Returns a new credential on the operator's peer. Otherwise returns the first that is not known to be refused,
/// among `login_credentials` and then that of the enrolment code.
async fn select_credential(
    directory: &LoginDirectory,
    network: &NetworkDirectory,
    scope: &Scope,
    login_credentials: Vec<AccessCredential>,
) -> anyhow::Result<AccessCredential> {
    let enrolled_credential = network.read_enrolled_credential()?;
    if enrolled_credential.is_none() && (login_credentials.is_empty() || has_root_key(network)) {
        let name = Some("dorado login add".to_owned());
        return (network.issue_credential(scope.clone(), Default::default(), name))
            .context("cannot create the station's credential: pass it with --credential-file");
    }
    let peer = directory.connect_to_invited_peer(network).await?;
    for credential in login_credentials.into_iter().chain(enrolled_credential) {
        if query_revocation(network, peer.as_ref(), &credential).await != Some(true) {
            return Ok(credential);
        }
    }
    anyhow::bail!(
        "the station's credential is revoked, expired or suspended: pass a valid one with --credential-file"
    )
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
