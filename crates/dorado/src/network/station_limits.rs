//! `dorado network rate`, `dorado suspend` and `dorado resume`, which change the signed policy.

use anyhow::ensure;
use dorado_core::station_limits::{StationLimits, WriteRate};
use dorado_tables::export::escape_for_terminal;

use super::{OnlineNetwork, policy_change::PolicyChange, retention::fetch_policy};
use crate::{
    client::parse_station,
    units::{format_write_rate, parse_write_rate},
};

/// A rate, or none.
#[derive(Clone, Copy)]
struct RateSetting(Option<WriteRate>);

fn parse_rate_setting(text: &str) -> Result<RateSetting, String> {
    let is_unlimited = text.trim().eq_ignore_ascii_case("unlimited");
    (!is_unlimited).then(|| parse_write_rate(text)).transpose().map(RateSetting)
}

/// The arguments of `dorado network rate`.
#[derive(clap::Args)]
pub struct RateArguments {
    /// A rate such as 10MB/day, or `unlimited`. Without it, the command prints the current one
    #[arg(value_parser = parse_rate_setting)]
    rate: Option<RateSetting>,
    #[command(flatten)]
    network: OnlineNetwork,
}

/// The arguments of `dorado suspend`.
#[derive(clap::Args)]
pub struct SuspendArguments {
    /// The name of the station. Without it, the command lists the suspended stations
    #[arg(value_parser = parse_station)]
    station: Option<String>,
    #[command(flatten)]
    network: OnlineNetwork,
}

/// The arguments of `dorado resume`.
#[derive(clap::Args)]
pub struct ResumeArguments {
    /// The name of the station
    #[arg(value_parser = parse_station)]
    station: String,
    #[command(flatten)]
    network: OnlineNetwork,
}

async fn fetch_limits(network: &OnlineNetwork) -> anyhow::Result<StationLimits> {
    Ok(fetch_policy(&network.target.connect().await?).await?.station_limits)
}

async fn change_limits(
    network: &OnlineNetwork,
    apply_change: impl FnOnce(&mut StationLimits) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let directory = network.resolve_directory()?;
    // The error for an absent root key comes before any about the peer.
    directory.read_root_key()?;
    let client = network.connect_to_peer().await?;
    let mut change = PolicyChange::start(&directory, &client).await?;
    apply_change(&mut change.policy.station_limits)?;
    change.publish_settings().await
}

/// Runs `dorado network rate`.
pub async fn run_rate_command(
    RateArguments { rate, network }: RateArguments,
) -> anyhow::Result<()> {
    let Some(RateSetting(rate)) = rate else {
        let rate = fetch_limits(&network).await?.default_rate;
        println!("{}", rate.map_or("unlimited".into(), format_write_rate));
        return Ok(());
    };
    change_limits(&network, |limits| {
        limits.default_rate = rate;
        Ok(())
    })
    .await
}

/// Runs `dorado suspend`.
pub async fn run_suspend(arguments: SuspendArguments) -> anyhow::Result<()> {
    let SuspendArguments { station, network } = arguments;
    let Some(station) = station else {
        for station in fetch_limits(&network).await?.suspended_stations {
            println!("{}", escape_for_terminal(&station));
        }
        return Ok(());
    };
    if !network.resolve_directory()?.list_credential_stations()?.contains(&station) {
        eprintln!("warning: `dorado network list` has no credential of station {station:?}");
    }
    change_limits(&network, |limits| {
        limits.suspended_stations.insert(station);
        Ok(())
    })
    .await
}

/// Runs `dorado resume`.
pub async fn run_resume(
    ResumeArguments { station, network }: ResumeArguments,
) -> anyhow::Result<()> {
    // An interrupted command may have recorded the change without sending it.
    let is_enforced = fetch_limits(&network).await?.suspended_stations.contains(&station);
    change_limits(&network, |limits| {
        let was_suspended = limits.suspended_stations.remove(&station) || is_enforced;
        ensure!(was_suspended, "station {station:?} is not suspended; see `dorado suspend`");
        Ok(())
    })
    .await
}
