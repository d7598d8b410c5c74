//! Derives a policy from its predecessor, and publishes it.
//!
//! Neither source of the predecessor is certain to be the newest policy. The peers may be restored or
//! partitioned, and the directory's record may be a backup's, or that of a command that has failed. So
//! only `retention set` shortens a period, and only its serial outranks a change that it has not seen.

use std::{fs::File, time::SystemTime};

use anyhow::{Context, ensure};
use dorado_client::Client;
use dorado_core::{packing, retention::RetentionPolicy};
use dorado_net::RootKey;

use super::{
    NetworkDirectory,
    retention::{fetch_policy, format_periods},
};

/// The least increase of the serial by `retention set`. Other commands add 1.
const PERIOD_SERIAL_STEP: u64 = 1000;

/// A policy that is being changed, under the lock of the root key.
pub(super) struct PolicyChange<'a> {
    /// The newer of the peers' policy and the recorded one. If that is the recorded one, each station has
    /// the longer of its two periods.
    pub policy: RetentionPolicy,
    fetched: RetentionPolicy,
    /// The recorded policy, if the peers lack it and have no newer one.
    unconfirmed: Option<RetentionPolicy>,
    directory: &'a NetworkDirectory,
    client: &'a Client,
    root_key: RootKey,
    _lock: File,
}

impl<'a> PolicyChange<'a> {
    pub async fn start(
        directory: &'a NetworkDirectory,
        client: &'a Client,
    ) -> anyhow::Result<PolicyChange<'a>> {
        let root_key = directory.read_root_key()?;
        // A concurrent command would sign a policy without the change of this one.
        let _lock = directory.lock_root_key()?;
        let fetched = fetch_policy(client).await?;
        // No peer has accepted an invalid policy.
        let unconfirmed = directory.read_policy_record()?.filter(|recorded| {
            recorded.serial >= fetched.serial && *recorded != fetched && recorded.validate().is_ok()
        });
        let policy = (unconfirmed.as_ref())
            .map_or_else(|| fetched.clone(), |recorded| recorded.lengthen_periods(&fetched));
        Ok(PolicyChange { policy, fetched, unconfirmed, directory, client, root_key, _lock })
    }

    /// Returns true if the peers lack a recorded period that is shorter than theirs.
    pub fn has_unconfirmed_shorter_period(&self) -> bool {
        self.unconfirmed.as_ref().is_some_and(|recorded| recorded.has_shorter_period(&self.fetched))
    }

    /// Returns the periods of both sources, if they differ.
    fn describe_conflict(&self) -> Option<String> {
        let (recorded, fetched) = (self.unconfirmed.as_ref()?, &self.fetched);
        (recorded.has_shorter_period(fetched) || fetched.has_shorter_period(recorded)).then(|| {
            format!(
                "the peers have other retention periods ({}) than the last policy that was signed \
                 with {} ({}), and either may be outdated",
                format_periods(fetched).join("; "),
                self.directory.path.display(),
                format_periods(recorded).join("; ")
            )
        })
    }

    /// Publishes the policy of `retention set`, whose periods the operator has seen.
    pub async fn publish_periods(&mut self) -> anyhow::Result<()> {
        let unix_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.publish_policy(self.policy.serial.saturating_add(PERIOD_SERIAL_STEP).max(unix_time_ms))
            .await
    }

    /// Publishes periods that no majority has confirmed. They outrank up to 499 other commands since their
    /// predecessor, but no `retention set` that this one has not seen.
    pub async fn publish_unconfirmed_periods(&mut self) -> anyhow::Result<()> {
        self.publish_policy(self.policy.serial.saturating_add(PERIOD_SERIAL_STEP / 2)).await
    }

    /// Publishes a change of anything but the periods.
    pub async fn publish_settings(mut self) -> anyhow::Result<()> {
        self.report_conflict();
        self.publish_policy(self.policy.serial.saturating_add(1)).await
    }

    fn report_conflict(&self) {
        if let Some(conflict) = self.describe_conflict() {
            eprintln!(
                "warning: {conflict}. The longer periods apply until `dorado network retention set`"
            );
        }
    }

    async fn publish_policy(&mut self, serial: u64) -> anyhow::Result<()> {
        self.policy.serial = serial;
        self.policy.validate()?;
        // A peer refuses the predecessor if it, or one of the peers that it asks, has a newer policy.
        let peer_count = self.send_policy(&self.fetched).await.context("nothing was changed")?;
        ensure!(
            peer_count > 0,
            "nothing was changed, because no other peer has confirmed the policy of peer {}: wait \
             until it has joined the network, or use another peer",
            self.client.get_address()
        );
        self.directory.write_policy_record(&self.policy)?;
        let advice = "the policy is signed, and may take effect; repeat the command to be certain";
        let peer_count = self.send_policy(&self.policy).await.context(advice)?;
        ensure!(peer_count > 0, "{advice}: no other peer has confirmed it");
        println!(
            "The selected peer and {peer_count} others have the policy; gossip does the rest."
        );
        Ok(())
    }

    /// Returns how many other peers have confirmed `policy`.
    async fn send_policy(&self, policy: &RetentionPolicy) -> anyhow::Result<usize> {
        let signed = packing::encode(&self.root_key.sign_policy(policy.clone()));
        (self.client.install_retention_policy(&signed).await).with_context(|| {
            format!("peer {} did not confirm the retention policy", self.client.get_address())
        })
    }
}

/// Gives restored or empty peers the recorded policy, but none of its periods that is shorter than theirs.
///
/// With `restores_backups` such a period is an error, because without it expired readings would return.
pub(super) async fn send_policy_again(
    directory: &NetworkDirectory,
    client: &Client,
    restores_backups: bool,
) -> anyhow::Result<()> {
    if directory.read_policy_record()?.is_none() {
        return Ok(());
    }
    let mut change = PolicyChange::start(directory, client).await?;
    if change.unconfirmed.is_none() {
        return Ok(());
    }
    if let Some(conflict) = change.describe_conflict() {
        ensure!(
            !(restores_backups && change.has_unconfirmed_shorter_period()),
            "nothing was signed, because {conflict}: run `dorado network retention set` with the \
             period that should apply, or with `forever` if there are several, and then this command again"
        );
    }
    change.report_conflict();
    change.policy.serial = change.policy.serial.saturating_add(1);
    directory.write_policy_record(&change.policy)?;
    change.send_policy(&change.policy).await.map(drop)
}
