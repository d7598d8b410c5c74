//! `dorado credential`.

use std::time::{Duration, SystemTime};

use dorado_core::station_limits::WriteRate;
use dorado_net::{AccessCredential, CredentialLimits, Scope, Subject};

use super::{NetworkDirectory, OfflineNetwork, secrets::SecretOutput};
use crate::{client::parse_station, units};

/// The flags of `dorado credential`.
#[derive(clap::Args)]
pub struct CredentialArguments {
    #[command(flatten)]
    role: RoleArguments,
    #[command(flatten)]
    limits: LimitArguments,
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

/// The flags that limit a credential.
#[derive(clap::Args)]
pub struct LimitArguments {
    /// What the station may write, such as 10MB/day [default: that of `dorado network rate`]
    #[arg(long, value_name = "SIZE/PERIOD", value_parser = units::parse_write_rate)]
    rate: Option<WriteRate>,
    /// The time after which peers refuse the credential, such as 1y [default: never]
    #[arg(long, value_name = "DURATION", value_parser = units::parse_long_duration)]
    expires: Option<Duration>,
}

impl LimitArguments {
    /// Returns the limits of a credential that is issued now.
    pub fn resolve_limits(&self) -> CredentialLimits {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let expiry_time_s = self.expires.map(|lifetime| (now + lifetime).as_secs() + 1);
        CredentialLimits { rate: self.rate, expiry_time_s }
    }
}

impl NetworkDirectory {
    /// Signs a new credential, and records it in the ledger.
    pub(super) fn issue_credential(
        &self,
        scope: Scope,
        limits: CredentialLimits,
        name: Option<String>,
    ) -> anyhow::Result<AccessCredential> {
        let credential = self.read_root_key()?.issue_limited_credential(scope, limits);
        let subject = Subject::Credential(credential.get_id());
        self.record_issue(subject, Some(&credential), name)?;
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
    let limits = arguments.limits.resolve_limits();
    if limits.rate.is_some() && !matches!(scope, Scope::Station(_)) {
        return Err(crate::create_usage_error("--rate requires --station"));
    }
    let credential =
        arguments.network.resolve_directory()?.issue_credential(scope, limits, arguments.name)?;
    arguments.output.write_secret(&credential.to_token())?;
    eprintln!(
        "Created credential {}. Every peer accepts it as a bearer token.",
        credential.get_id()
    );
    Ok(())
}
