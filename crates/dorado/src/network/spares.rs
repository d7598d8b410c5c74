//! `dorado network spares`.

use anyhow::ensure;

use super::{OnlineNetwork, policy_change::PolicyChange};
use crate::terminal::{check_input_is_terminal, read_answer};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum SpareSetting {
    On,
    Off,
}

/// The arguments of `dorado network spares`.
#[derive(clap::Args)]
pub struct SparesArguments {
    /// Without it, the command prints the current setting
    setting: Option<SpareSetting>,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    network: OnlineNetwork,
}

/// Runs `dorado network spares`.
pub async fn run_spares_command(arguments: SparesArguments) -> anyhow::Result<()> {
    let SparesArguments { setting, yes, network } = arguments;
    let client = network.connect_to_peer().await?;
    let Some(setting) = setting else {
        let is_disabled = client.get_retention_policy().await?.disables_spares;
        println!("Spares are {}.", if is_disabled { "off" } else { "on" });
        return Ok(());
    };
    let directory = network.resolve_directory()?;
    let mut change = PolicyChange::start(&directory, &client).await?;
    change.policy.disables_spares = setting == SpareSetting::Off;
    if change.policy.disables_spares && !yes {
        check_input_is_terminal()?;
        let answer = read_answer(
            "Without spares, values are lost if peers leave faster than repair runs. Type \"yes\" to sign:",
        )?;
        ensure!(answer == "yes", "not confirmed; the setting is unchanged");
    }
    change.publish_settings().await
}
