//! A network's credentials, and `dorado network`.
//!
//! Two first descriptors would be two histories of the same keys. So a signature leaves this
//! process only after it was read back from a file that is created once and never replaced.

mod loss;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use dorado_client::{Client, SignedDescriptor};
use dorado_net::{Invitation, RootKey, Scope};

use crate::{client::Target, files, paths};

const ROOT_KEY_NAME: &str = "root.key";
const INVITATION_NAME: &str = "invitation.pem";
const API_TOKEN_NAME: &str = "api-token";
const FIRST_DESCRIPTOR_NAME: &str = "first-descriptor.json";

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

/// The `--network` flag.
#[derive(Args)]
pub struct NetworkArgument {
    /// Directory of the network's credentials [default: network/ in the default data directory]
    #[arg(long, value_name = "DIR")]
    network: Option<PathBuf>,
}

impl NetworkArgument {
    /// Returns the directory that the flag or its default names.
    pub fn resolve_directory(&self) -> anyhow::Result<NetworkDirectory> {
        paths::resolve_directory(self.network.clone(), "network").map(NetworkDirectory::new)
    }
}

/// Runs a subcommand of `dorado network`.
pub async fn run_network_command(command: NetworkCommand) -> anyhow::Result<()> {
    match command {
        NetworkCommand::Create(network) => {
            let network = network.resolve_directory()?;
            let path = network.get_path().display();
            ensure!(network.create_if_absent()?, "{path} is not empty: refusing to overwrite it");
            println!("Created a network in {path}.");
            println!(
                "Copy {INVITATION_NAME} and {API_TOKEN_NAME} to every machine that runs a peer."
            );
            println!("Keep {ROOT_KEY_NAME} to yourself: `dorado network` signs with it.");
        }
        NetworkCommand::Init { network, target } => {
            let network = network.resolve_directory()?;
            network.initialize_network(&network.connect_to_peer(&target).await?).await?;
            println!("The network is initialized.");
        }
        NetworkCommand::DeclareLost { key, yes, network, target } => {
            let network = network.resolve_directory()?;
            let client = network.connect_to_peer(&target).await?;
            loss::declare_loss(&network, &client, &key, yes).await?;
        }
    }
    Ok(())
}

/// The directory of one network's credentials. A peer reads only the invitation and the token.
pub struct NetworkDirectory {
    path: PathBuf,
}

impl NetworkDirectory {
    /// Names the directory at the absolute `path`, which need not exist.
    pub fn new(path: PathBuf) -> NetworkDirectory {
        NetworkDirectory { path }
    }

    /// Returns the absolute path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Fails, saying what to copy, unless the directory has the files that a peer reads.
    pub fn check_credentials_exist(&self) -> anyhow::Result<()> {
        ensure!(
            [INVITATION_NAME, API_TOKEN_NAME].iter().all(|name| self.path.join(name).exists()),
            "{} has no network credentials: copy {INVITATION_NAME} and {API_TOKEN_NAME} into it \
             from the network directory of a running peer, or name their directory with --network",
            self.path.display()
        );
        Ok(())
    }

    /// Creates a new network if the directory is absent or empty. Returns true if it did.
    pub fn create_if_absent(&self) -> anyhow::Result<bool> {
        if self.has_files() {
            return Ok(false);
        }
        // One rename publishes all the files, and it fails if another process was faster.
        let parent = self.path.parent().context("the network directory cannot be /")?;
        files::create_directory(parent)?;
        let describe_failure = || format!("cannot create a network in {}", self.path.display());
        let staging = tempfile::tempdir_in(parent).with_context(describe_failure)?;
        let root_key = RootKey::generate();
        let api_token = root_key.issue_credential(Scope::Operator).to_token() + "\n";
        for (name, contents) in [
            (ROOT_KEY_NAME, root_key.to_pem()),
            (INVITATION_NAME, root_key.create_invitation().to_pem()),
            (API_TOKEN_NAME, api_token),
        ] {
            files::replace_file(&staging.path().join(name), contents.as_bytes())?;
        }
        match fs::rename(staging.path(), &self.path).and_then(|()| files::sync_directory(parent)) {
            Ok(()) => Ok(true),
            Err(_) if staging.path().exists() && self.has_files() => Ok(false),
            Err(error) => Err(error).with_context(describe_failure),
        }
    }

    fn has_files(&self) -> bool {
        fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some())
    }

    /// Returns true if the root key has signed the first descriptor.
    pub fn has_first_descriptor(&self) -> bool {
        self.path.join(FIRST_DESCRIPTOR_NAME).exists()
    }

    /// Reads the invitation, with which a peer certifies its key.
    pub fn read_invitation(&self) -> anyhow::Result<Invitation> {
        files::parse_file(&self.path.join(INVITATION_NAME), Invitation::from_pem)
    }

    /// Reads the bearer token of the HTTP API.
    pub fn read_api_token(&self) -> anyhow::Result<String> {
        files::parse_file(&self.path.join(API_TOKEN_NAME), |text| {
            let token = text.trim();
            let is_valid = !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic());
            ensure!(is_valid, "expected one line of printable ASCII characters without spaces");
            Ok(token.to_owned())
        })
    }

    fn read_root_key(&self) -> anyhow::Result<RootKey> {
        files::parse_file(&self.path.join(ROOT_KEY_NAME), RootKey::from_pem)
    }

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
