//! A network's credentials, and the commands that sign with its root key.

mod acceptance;
mod archive;
mod closure;
mod credential;
pub mod cutoff_record;
mod directory;
pub mod enrolment;
mod flags;
mod generations;
mod health;
mod initialization;
mod invite;
mod ledger;
mod login;
mod loss;
mod peers;
mod policy_change;
pub mod policy_record;
mod retention;
mod revoke;
mod secrets;
mod spares;
mod station_limits;

use std::process::ExitCode;

use anyhow::ensure;
use clap::Subcommand;
use dorado_core::recovery::Force;

pub use self::{
    directory::NetworkDirectory, enrolment::split_enrolment_code, flags::NetworkArgument,
    secrets::read_secret,
};
use self::{
    directory::{API_TOKEN_NAME, FIRST_DESCRIPTOR_NAME, INVITATION_NAME, ROOT_KEY_NAME},
    flags::{OfflineNetwork, OnlineNetwork},
};
use crate::client::bounds::ScanBounds;
use crate::terminal::print_json_line;

/// The commands that create a network, and grant or withdraw access to it.
#[derive(Subcommand)]
pub enum AdmissionCommand {
    /// Create or initialize a network, list what its root key has issued, or give up lost data
    #[command(subcommand)]
    Network(NetworkCommand),
    /// Create the code with which a volunteer's peer joins
    Invite(invite::InviteArguments),
    /// Create one code for each volunteer in a file, for both their peer and their station
    #[command(alias = "enroll")]
    Enrol(enrolment::EnrolArguments),
    /// Create the token of a station, a reader or an operator
    Credential(credential::CredentialArguments),
    /// Permanently revoke an invitation, a peer or a credential
    Revoke(revoke::RevokeArguments),
    /// Refuse a station's writes until `dorado resume`, or list the suspended stations
    Suspend(station_limits::SuspendArguments),
    /// Let a suspended station write again
    Resume(station_limits::ResumeArguments),
    /// Manage the passwords with which stations' consoles upload to a peer
    #[command(subcommand)]
    Login(login::LoginCommand),
}

/// Runs `command`.
pub async fn run_admission_command(command: AdmissionCommand) -> anyhow::Result<ExitCode> {
    match command {
        AdmissionCommand::Network(command) => return run_network_command(command).await,
        AdmissionCommand::Invite(arguments) => invite::run_invite(arguments).await,
        AdmissionCommand::Enrol(arguments) => enrolment::run_enrol(arguments).await,
        AdmissionCommand::Credential(arguments) => credential::run_credential(arguments),
        AdmissionCommand::Revoke(arguments) => revoke::run_revoke(arguments).await,
        AdmissionCommand::Suspend(arguments) => station_limits::run_suspend(arguments).await,
        AdmissionCommand::Resume(arguments) => station_limits::run_resume(arguments).await,
        AdmissionCommand::Login(command) => login::run_login_command(command).await,
    }?;
    Ok(ExitCode::SUCCESS)
}

/// The assertion of a command that starts a generation.
#[derive(clap::Args)]
pub struct ForceArgument {
    /// Count silent peers as lost. If they are only partitioned or paused, they go on serving old values.
    /// `--force=unknown-peers` asserts only that no range has moved to peers beyond a network partition
    #[arg(long, value_name = "unknown-peers", num_args = 0..=1, require_equals = true)]
    #[arg(default_value = "false", default_missing_value = "true", hide_default_value = true)]
    force: Force,
}

/// The subcommands of `dorado network`.
#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Create the root key, the invitation and the API token of a new network
    Create(NetworkArgument),
    /// Sign and install the first descriptor, after which the network accepts writes
    Init {
        /// Also sign with a copied directory. If another copy has initialized the network, this loses data
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        network: OnlineNetwork,
    },
    /// Show the peers, the capacity and the ranges of the whole network
    Health(health::HealthArguments),
    /// List every peer with its owner, release, space, link rate and last contact
    Peers(peers::PeersArguments),
    /// Show or set how long readings are kept
    #[command(subcommand)]
    Retention(retention::RetentionCommand),
    /// Show whether peers keep spare copies, or turn them on or off for the whole network
    Spares(spares::SparesArguments),
    /// Show or set how much a station may write, unless its credential has a rate
    Rate(station_limits::RateArguments),
    /// Print each invitation, credential and revoked peer with its id, as JSON lines
    List(OfflineNetwork),
    /// Let the ranges that have too many restored holders go on with the data of those backups
    AcceptRestore {
        #[command(flatten)]
        bounds: ScanBounds,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        force: ForceArgument,
        #[command(flatten)]
        network: OnlineNetwork,
    },
    /// Give new, empty holders to the ranges that have too few left, so that they accept writes again
    DeclareLost {
        /// Declare only the range of this key [default: every lost range]
        #[arg(conflicts_with = "ScanBounds")]
        key: Option<String>,
        #[command(flatten)]
        bounds: ScanBounds,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        force: ForceArgument,
        #[command(flatten)]
        network: OnlineNetwork,
    },
    /// Print the writes that peers keep from superseded generations, as JSON lines
    ExportArchive {
        #[command(flatten)]
        bounds: ScanBounds,
        #[command(flatten)]
        network: OnlineNetwork,
    },
    /// Apply the writes of an exported archive to the keys that have no later one
    RestoreArchive {
        /// Lines of `dorado network export-archive`
        file: std::path::PathBuf,
        #[command(flatten)]
        network: OnlineNetwork,
    },
    /// Permanently delete the archived writes that a file names
    DiscardArchive {
        /// Lines of `dorado network export-archive`
        file: std::path::PathBuf,
        /// Also delete unconfirmed writes and those whose values the file lacks, although absent peers may complete them
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        network: OnlineNetwork,
    },
    /// Merge the archives of lost ranges and give up their other keys. Run it again when further peers return
    CloseLoss {
        /// Close only the loss in the range of this key [default: every loss]
        #[arg(conflicts_with = "ScanBounds")]
        key: Option<String>,
        #[command(flatten)]
        bounds: ScanBounds,
        /// Leave the archives unmerged, as when the network has no space for them. They stay exportable
        #[arg(long)]
        skip_merge: bool,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
        /// Count silent peers as lost. If they are only partitioned or paused, this destroys intact data
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        network: OnlineNetwork,
    },
}

async fn run_network_command(command: NetworkCommand) -> anyhow::Result<ExitCode> {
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
        NetworkCommand::Init { force, network } => {
            let client = network.connect_to_peer().await?;
            network.resolve_directory()?.initialize_network(&client, force).await?;
            println!("The network is initialized.");
        }
        NetworkCommand::Health(arguments) => return health::run_health(arguments).await,
        NetworkCommand::Peers(arguments) => return peers::run_peers(arguments).await,
        NetworkCommand::Retention(command) => retention::run_retention_command(command).await?,
        NetworkCommand::Spares(arguments) => spares::run_spares_command(arguments).await?,
        NetworkCommand::Rate(arguments) => station_limits::run_rate_command(arguments).await?,
        NetworkCommand::List(network) => {
            for entry in network.resolve_directory()?.list_ledger_entries()? {
                print_json_line(&entry)?;
            }
        }
        NetworkCommand::ExportArchive { bounds, network } => {
            let interval = bounds.create_interval()?;
            archive::export_archive(&network.connect_to_peer().await?, &interval).await?;
        }
        NetworkCommand::RestoreArchive { file, network } => {
            archive::restore_archive(&network.connect_to_peer().await?, &file).await?;
        }
        NetworkCommand::DiscardArchive { file, force, network } => {
            archive::discard_archive(&network.connect_to_peer().await?, &file, force).await?;
        }
        NetworkCommand::CloseLoss { key, bounds, skip_merge, yes, force, network } => {
            let interval = bounds.create_interval()?;
            let client = network.connect_to_peer().await?.with_force(force);
            closure::close_loss(&client, key.as_deref(), interval, !skip_merge, yes).await?;
        }
        NetworkCommand::DeclareLost {
            key,
            bounds,
            yes,
            force: ForceArgument { force },
            network,
        } => {
            let interval = bounds.create_interval()?;
            let client = network.connect_to_peer().await?.with_force_value(force.as_str());
            let remedy = loss::Remedy::DeclareLoss(key.as_deref());
            loss::start_generations(&network.resolve_directory()?, &client, remedy, interval, yes)
                .await?;
        }
        NetworkCommand::AcceptRestore { bounds, yes, force: ForceArgument { force }, network } => {
            let interval = bounds.create_interval()?;
            let client = network.connect_to_peer().await?.with_force_value(force.as_str());
            let (directory, remedy) = (network.resolve_directory()?, loss::Remedy::AcceptRestore);
            loss::start_generations(&directory, &client, remedy, interval.clone(), yes).await?;
            archive::accept_archives(&client, &interval, force == Force::SilentPeers, yes).await?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
