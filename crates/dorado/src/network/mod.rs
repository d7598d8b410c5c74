//! A network's credentials, and the commands that sign with its root key.
//!
//! Two first descriptors would be two histories of the same keys. So a signature leaves this
//! process only after it was read back from a file that is created once and never replaced.

mod credential;
mod directory;
mod invite;
mod ledger;
mod login;
mod loss;
mod revoke;
mod secrets;

use std::{
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, ensure};
use clap::Subcommand;
use dorado_client::{Client, SignedDescriptor};

use self::directory::{
    API_TOKEN_NAME, FIRST_DESCRIPTOR_NAME, INVITATION_NAME, OfflineNetwork, ROOT_KEY_NAME,
};
pub use self::{
    directory::{NetworkArgument, NetworkDirectory},
    secrets::read_secret,
};
use crate::{client::Target, files};

/// The commands that create a network, and grant or withdraw access to it.
#[derive(Subcommand)]
pub enum AdmissionCommand {
    /// Create or initialize a network, list what its root key has issued, or declare a range lost
    #[command(subcommand)]
    Network(NetworkCommand),
    /// Create the code with which a volunteer's peer joins
    Invite(invite::InviteArguments),
    /// Create the token of a station, a reader or an operator
    Credential(credential::CredentialArguments),
    /// Permanently revoke an invitation, a peer or a credential
    Revoke(revoke::RevokeArguments),
    /// Manage the passwords with which stations' consoles upload to a peer
    #[command(subcommand)]
    Login(login::LoginCommand),
}

/// Runs `command`.
pub async fn run_admission_command(command: AdmissionCommand) -> anyhow::Result<()> {
    match command {
        AdmissionCommand::Network(command) => run_network_command(command).await,
        AdmissionCommand::Invite(arguments) => invite::run_invite(arguments).await,
        AdmissionCommand::Credential(arguments) => credential::run_credential(arguments),
        AdmissionCommand::Revoke(arguments) => revoke::run_revoke(arguments).await,
        AdmissionCommand::Login(command) => login::run_login_command(command),
    }
}

/// The subcommands of `dorado network`.
#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Create the root key, the invitation and the API token of a new network
    Create(NetworkArgument),
    /// Sign and install the first descriptor, after which the network accepts writes
    Init {
        #[command(flatten)]
        network: NetworkArgument,
        #[command(flatten)]
        target: Target,
    },
    /// Print each invitation, credential and revoked peer with its id, as JSON lines
    List(OfflineNetwork),
    /// Discard the data of a range that has too few holders left, so that it accepts writes again
    DeclareLost {
        /// Any key in the range
        key: String,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        network: NetworkArgument,
        #[command(flatten)]
        target: Target,
    },
}

async fn run_network_command(command: NetworkCommand) -> anyhow::Result<()> {
    match command {
        NetworkCommand::Create(network) => {
            let network = network.resolve_directory()?;
            let path = network.get_path().display();
            ensure!(network.create_if_absent()?, "{path} is not empty: refusing to overwrite it");
            println!("Created a network in {path}.");
            println!("Back it up, and keep it to yourself: {ROOT_KEY_NAME} signs for the network,");
            println!("and {API_TOKEN_NAME} writes every key.");
            println!("Start a peer with `dorado node`, then admit others with `dorado invite`.");
        }
        NetworkCommand::Init { network, target } => {
            let network = network.resolve_directory()?;
            network.initialize_network(&network.connect_to_peer(&target).await?).await?;
            println!("The network is initialized.");
        }
        NetworkCommand::List(network) => {
            for entry in network.resolve_directory()?.list_ledger_entries()? {
                print_json_line(&entry)?;
            }
        }
        NetworkCommand::DeclareLost { key, yes, network, target } => {
            let network = network.resolve_directory()?;
            let client = network.connect_to_peer(&target).await?;
            loss::declare_loss(&network, &client, &key, yes).await?;
        }
    }
    Ok(())
}

fn print_json_line(value: &impl serde::Serialize) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{}", serde_json::to_string(value)?) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write standard output"),
    }
}

impl NetworkDirectory {
    /// Returns a client that sends this network's token. A peer of another network refuses it,
    /// before the root key signs anything.
    async fn connect_to_peer(&self, target: &Target) -> anyhow::Result<Client> {
        let api_token = self.read_api_token()?;
        let address = target.connect().await?.get_address();
        Ok(Client::new(address, api_token).with_timeout(target.get_timeout()))
    }

    /// Installs the network's only first descriptor through `client`. Signs one if none is saved.
    pub async fn initialize_network(&self, client: &Client) -> anyhow::Result<()> {
        let path = self.path.join(FIRST_DESCRIPTOR_NAME);
        if !self.has_first_descriptor() {
            // A concurrent run may have saved and installed its descriptor in the meantime.
            let result = self.sign_first_descriptor(client, &path).await;
            if !self.has_first_descriptor() {
                return result;
            }
        }
        let SignedDescriptor { descriptor, signature } =
            files::parse_file(&path, |text| serde_json::from_str(text))?;
        // The run that created the file may not have synced its name yet.
        files::sync_directory(&self.path)
            .with_context(|| format!("cannot sync {}", self.path.display()))?;
        (client.install_signed_descriptor(&descriptor, &signature).await).with_context(|| {
            format!(
                "cannot install the first descriptor, which is saved in {} (if its holders have \
                 restarted since it was signed, create a new network with empty data directories, \
                 or run `dorado network declare-lost`)",
                path.display()
            )
        })
    }

    async fn sign_first_descriptor(&self, client: &Client, path: &Path) -> anyhow::Result<()> {
        let root_key = self.read_root_key()?;
        let descriptor = (client.propose_first_descriptor().await)
            .with_context(|| format!("peer {} proposed no descriptor", client.get_address()))?;
        let signature = root_key.sign_message(&descriptor);
        let contents = files::encode_json(&SignedDescriptor { descriptor, signature })?;
        files::create_file_if_absent(path, &contents)
    }
}
