//! Recovery from more failures than the code tolerates, with an operator's help.
//!
//! A declared loss does not excuse a wrong answer. Every request enters the history, so a read
//! that calls a lost key absent is a `MissingKey`. A lost value would pass that check while it is
//! still the key's last, so it is checked here.

use std::{cell::RefCell, time::Duration};

use dorado_core::{Descriptor, Key, KeyInterval};
use dorado_node::LossDeclaration;

use super::recovery::Recovery;
use crate::{Cluster, Violation, ViolationKind};

/// Failure timeouts for which returned holders run before the lost keys are read again.
const RETURN_TIMEOUT_COUNT: u32 = 6;

/// Declares every lost range, starts `returning_peers`, and clears the unavailable keys. Checks
/// that no lost value is returned, and that within `timeout` every key can be written and read.
pub async fn check_loss_recovery(
    cluster: &Cluster,
    returning_peers: &[usize],
    timeout: Duration,
) -> Result<(), Violation> {
    let recovery = Recovery { cluster, deadline: cluster.get_time() + timeout };
    recovery.retry_check("readiness", async || cluster.check_peers_ready()).await?;
    let declarations = RefCell::new(Vec::new());
    for key in recovery.list_probe_keys() {
        let restore_range = async || recovery.restore_range(&key, &declarations).await;
        recovery.retry_check("declaration", restore_range).await?;
    }
    let declarations = declarations.into_inner();
    check_lost_keys(cluster, &declarations).await?;
    returning_peers.iter().for_each(|&peer| cluster.start_peer(peer));
    cluster.sleep(cluster.get_options().failure_timeout * RETURN_TIMEOUT_COUNT).await;
    check_lost_keys(cluster, &declarations).await?;

    let recovery = Recovery { cluster, deadline: cluster.get_time() + timeout };
    let keys = cluster.list_written_keys();
    let is_lost = |key: &Key| declarations.iter().any(|lost| lost.rectangle.contains_key(key));
    let clear_key = async |key: &Key| {
        if is_lost(key) || recovery.check_presence(key).await.is_ok() {
            return Ok(());
        }
        let result = cluster.clear_unavailable_key(cluster.choose_running_peer(), key.clone());
        result.await.map_err(|error| error.to_string())?;
        recovery.check_presence(key).await.map(drop)
    };
    recovery.check_keys("clear", keys.clone(), clear_key).await?;
    recovery.check_keys("write", keys.clone(), async |key| recovery.put_value(key).await).await?;
    recovery.check_keys("get", keys, async |key| recovery.check_presence(key).await.map(drop)).await
}

impl Recovery<'_> {
    /// Succeeds if `key` takes a write. Otherwise declares its range lost, if a peer agrees.
    async fn restore_range(
        &self,
        key: &Key,
        declarations: &RefCell<Vec<LossDeclaration>>,
    ) -> Result<(), String> {
        let Err(refusal) = self.put_value(key).await else { return Ok(()) };
        let (cluster, peer) = (self.cluster, self.cluster.choose_running_peer());
        let generation = declarations.borrow().last().map_or(0, |last| last.generation) + 1;
        let proposal = cluster.propose_loss_declaration(peer, key.clone(), generation).await;
        let declaration = proposal.map_err(|error| format!("{key:?}: {refusal}; {error}"))?;
        tracing::info!(
            "declare {:?} lost: {} voters",
            declaration.rectangle,
            declaration.voter_count
        );
        cluster.add_to_counter("operator.declared_losses", 1);
        declarations.borrow_mut().push(declaration.clone());
        let installation = cluster.install_descriptor(peer, declaration.descriptor).await;
        installation.map_err(|error| format!("{key:?}: {error}"))?;
        self.put_value(key).await
    }
}

/// Scans each lost interval, and fails if a record predates its declaration.
async fn check_lost_keys(
    cluster: &Cluster,
    declarations: &[LossDeclaration],
) -> Result<(), Violation> {
    for declaration in declarations {
        let descriptor: Descriptor = dorado_core::packing::decode(&declaration.descriptor)
            .expect("a peer proposes a valid descriptor");
        let (peer, interval) = (cluster.choose_running_peer(), &declaration.rectangle.interval);
        let Ok((records, summary)) = cluster.scan_keys(peer, interval.clone()).await else {
            continue;
        };
        if let Some(record) = records
            .iter()
            .find(|r| descriptor.contains_key(&r.key) && descriptor.counters.is_sealed(r.version))
        {
            let detail =
                format!("p{peer} returned {record:?} after {interval:?} was declared lost");
            return Err(ViolationKind::StaleRead.with_detail(detail));
        }
        if summary.missing.is_empty() && *interval != KeyInterval::from_key(&interval.start) {
            let detail = format!("p{peer} reported a complete scan of the lost {interval:?}");
            return Err(ViolationKind::MissingKey.with_detail(detail));
        }
        let keys = cluster.list_written_keys().into_iter().filter(|key| interval.contains_key(key));
        futures::future::join_all(keys.map(|key| cluster.get(cluster.choose_running_peer(), key)))
            .await;
    }
    Ok(())
}
