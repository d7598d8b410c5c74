//! `dorado credential`.

use dorado_net::{AccessCredential, Scope, Subject};

use super::{NetworkDirectory, OfflineNetwork, secrets::SecretOutput};
use crate::client::parse_station;

/// The flags of `dorado credential`.
#[derive(clap::Args)]
pub struct CredentialArguments {
    #[command(flatten)]
    role: RoleArguments,
    /// Who the credential is for, as `dorado network list` will show it
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    #[command(flatten)]
    output: SecretOutput,
    #[command(flatten)]
    network: OfflineNetwork,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct RoleArguments {
    /// It reads, and writes only the keys that start with STATION/
    #[arg(long, value_name = "STATION", value_parser = parse_station)]
    station: Option<String>,
    /// It only reads
    #[arg(long)]
    reader: bool,
    /// It reads and writes every key, and administers every peer
    #[arg(long)]
    operator: bool,
}

impl NetworkDirectory {
    /// Signs a new credential, and records it in the ledger.
    pub(super) fn issue_credential(
        &self,
        scope: Scope,
        name: Option<String>,
    ) -> anyhow::Result<AccessCredential> {
        let credential = self.read_root_key()?.issue_credential(scope);
        let subject = Subject::Credential(credential.get_id());
        self.record_issue(subject, Some(credential.get_scope()), name)?;
        Ok(credential)
    }
}

/// Creates a credential, and shows its token.
pub fn run_credential(arguments: CredentialArguments) -> anyhow::Result<()> {
    let scope = match arguments.role {
        RoleArguments { station: Some(station), .. } => Scope::Station(station),
        RoleArguments { operator: true, .. } => Scope::Operator,
        _ => Scope::Reader,
    };
    let credential =
        arguments.network.resolve_directory()?.issue_credential(scope, arguments.name)?;
    arguments.output.write_secret(&credential.to_token())?;
    eprintln!(
        "Created credential {}. Every peer accepts it as a bearer token.",
        credential.get_id()
    );
    Ok(())
}
