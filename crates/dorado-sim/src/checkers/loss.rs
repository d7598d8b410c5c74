//! Recovery from more failures than the code tolerates, with an operator's help.
//!
//! A declared loss does not excuse a wrong answer. Every request enters the history, in which a
//! closed loss is a delete of the versions from before its declaration. Two faults would pass that
//! check, so they are checked here: a lost value or an absent key while the loss is open, and a scan
//! that does not name the loss once it is closed.

use std::{cell::RefCell, time::Duration};

use dorado_core::{Descriptor, Key, KeyInterval, loss::ClosedLoss, packing};
use dorado_node::{LossDeclaration, MissingCause};
use futures::future::join_all;

use super::{archives::SurvivingRows, recovery::Recovery};
use crate::{Cluster, Violation, ViolationKind, history::Tick};

/// Failure timeouts for which returned holders run before the lost keys are read again.
const RETURN_TIMEOUT_COUNT: u32 = 6;
/// The share of the lost keys that are written again before the loss is closed.
const RESTORED_SHARE: f64 = 0.3;
/// The keys that are added to a closed range, so that it splits in most runs.
const ADDED_KEY_COUNT: usize = 48;

struct Declaration {
    descriptor: Descriptor,
    /// When it was signed.
    tick: Tick,
    /// False if the installation failed, so that its outcome is unknown.
    is_installed: bool,
}

fn choose_generation(declarations: &[Declaration]) -> u32 {
    declarations.last().map_or(0, |last| last.descriptor.get_generation()) + 1
}

impl Declaration {
    fn create_closed_loss(&self) -> ClosedLoss {
        ClosedLoss {
            interval: self.descriptor.interval.clone(),
            unix_time_s: self.descriptor.get_generation(),
        }
    }
}

/// Declares every lost range, starts `returning_peers`, clears the unavailable keys, restores some lost
/// ones, merges the archives and closes the losses. Checks that no lost value is returned before that, and that within `timeout` every
/// key can be read and written.
pub async fn check_loss_recovery(
    cluster: &Cluster,
    returning_peers: &[usize],
    timeout: Duration,
) -> Result<(), Violation> {
    let recovery = Recovery { cluster, deadline: cluster.get_time() + timeout };
    recovery.retry_check("readiness", async || cluster.check_peers_ready()).await?;
    let declarations = RefCell::new(Vec::new());
    let mut random = cluster.fork_random();
    if random.generate_bool(0.5) {
        cluster.force_only_after_refusal();
    }
    let surviving_rows = SurvivingRows::read_disks(cluster, returning_peers);
    // Half of the operators go key by key first. Some partitions have no probe key, so all end with the
    // declaration of every lost range. With silent holders each key costs the operator 2 to 4 request
    // timeouts, so the ranges that remain after half of `timeout` are left to that declaration.
    if random.generate_bool(0.5) {
        let has_time = |_: &Key| cluster.get_time() + timeout / 2 < recovery.deadline;
        for key in recovery.list_probe_keys().into_iter().take_while(has_time) {
            let restore_range = async || recovery.restore_range(&key, &declarations).await;
            recovery.retry_check("declaration", restore_range).await?;
        }
    }
    let restore_all = async || recovery.restore_all_ranges(&declarations).await;
    recovery.retry_check("declaration", restore_all).await?;
    let declarations = declarations.into_inner();
    // A closure is interrupted after its merge, which the archives of `returning_peers` may supersede.
    if !declarations.is_empty() && random.generate_bool(0.5) {
        drop(cluster.merge_archives(cluster.choose_running_peer(), KeyInterval::default()).await);
    }
    check_open_losses(cluster, &declarations).await?;
    returning_peers.iter().for_each(|&peer| cluster.start_peer(peer));
    cluster.sleep(cluster.get_options().failure_timeout * RETURN_TIMEOUT_COUNT).await;
    check_open_losses(cluster, &declarations).await?;

    let recovery = Recovery { cluster, deadline: cluster.get_time() + timeout };
    let keys = cluster.list_written_keys();
    let is_lost = |key: &Key| declarations.iter().any(|lost| lost.descriptor.contains_key(key));
    let clear_key = async |key: &Key| {
        if is_lost(key) {
            return Ok(());
        }
        // A get may succeed from one peer's cache, although the key has too few fragments.
        let is_unavailable = cluster.is_key_unavailable(cluster.choose_running_peer(), key).await;
        if matches!(is_unavailable, Ok(false)) && recovery.check_presence(key).await.is_ok() {
            return Ok(());
        }
        let result = cluster.clear_unavailable_key(cluster.choose_running_peer(), key.clone());
        result.await.map_err(|error| error.to_string())?;
        recovery.check_presence(key).await.map(drop)
    };
    recovery.check_keys("clear", keys.clone(), clear_key).await?;
    let put_value = async |key: &Key| recovery.put_value(key).await;
    let check_get = async |key: &Key| recovery.check_presence(key).await.map(drop);
    let restored = keys.iter().filter(|key| is_lost(key) && random.generate_bool(RESTORED_SHARE));
    let restored: Vec<_> = restored.cloned().collect();
    recovery.check_keys("restore", restored.clone(), put_value).await?;
    for declaration in &declarations {
        recovery.retry_check("closure", async || recovery.close_loss(declaration).await).await?;
    }
    if !declarations.is_empty() {
        let lost_keys = keys.iter().filter(|key| is_lost(key) && !restored.contains(key));
        let lost_keys = lost_keys.cloned().collect();
        let present_keys = surviving_rows.check_merged_keys(&recovery, lost_keys).await?;
        recovery.write_keys(&present_keys, Some(20)).await?;
    }
    for declaration in &declarations {
        cluster.record_closed_loss(&declaration.descriptor, declaration.tick);
    }
    recovery.check_keys("get", keys.clone(), check_get).await?;
    if let Some(Declaration { descriptor, .. }) = declarations.last() {
        let create_key = |index| Key::from(format!("{}!added/{index}", descriptor.interval.start));
        recovery
            .check_keys("write", (0..ADDED_KEY_COUNT).map(create_key).collect(), put_value)
            .await?;
        cluster.sleep(cluster.get_options().failure_timeout).await;
    }
    for declaration in &declarations {
        recovery.check_closed_loss(declaration).await?;
    }
    recovery.check_keys("write", keys.clone(), put_value).await?;
    recovery.check_keys("get", keys, check_get).await
}

impl Recovery<'_> {
    /// Succeeds if `key` takes a write. Otherwise declares its range lost, if a peer agrees.
    async fn restore_range(
        &self,
        key: &Key,
        declarations: &RefCell<Vec<Declaration>>,
    ) -> Result<(), String> {
        let Err(refusal) = self.put_value(key).await else { return Ok(()) };
        let peer = self.cluster.choose_running_peer();
        let generation = choose_generation(&declarations.borrow());
        let proposal = self.cluster.propose_loss_declaration(peer, key.clone(), generation).await;
        let proposal = proposal.map_err(|error| format!("{key:?}: {refusal}; {error}"))?;
        self.declare_loss(peer, proposal, declarations).await?;
        self.put_value(key).await
    }

    /// Declares every range lost for which a peer proposes that. Succeeds if a scan then lists all keys.
    async fn restore_all_ranges(
        &self,
        declarations: &RefCell<Vec<Declaration>>,
    ) -> Result<(), String> {
        let (cluster, peer) = (self.cluster, self.cluster.choose_running_peer());
        let mut next_key = Some(Key::default());
        while let Some(start) = next_key {
            let generation = choose_generation(&declarations.borrow());
            let page = cluster.propose_loss_declarations(peer, start, generation).await;
            let page = page.map_err(|error| error.to_string())?;
            for proposal in page.declarations {
                self.declare_loss(peer, proposal, declarations).await?;
            }
            next_key = page.next_key;
        }
        let scan = cluster.scan_keys(peer, KeyInterval::default()).await;
        let (_, summary) = scan.map_err(|error| error.to_string())?;
        let gap = summary.missing.iter().find(|gap| gap.cause == MissingCause::Unreadable);
        gap.map_or(Ok(()), |gap| Err(format!("through p{peer}: {gap:?}")))
    }

    async fn declare_loss(
        &self,
        peer: usize,
        proposal: LossDeclaration,
        declarations: &RefCell<Vec<Declaration>>,
    ) -> Result<(), String> {
        let cluster = self.cluster;
        let LossDeclaration { rectangle, voter_count, descriptor: encoded, .. } = proposal;
        tracing::info!("declare {rectangle:?} lost: {voter_count} voters");
        // No holder has failed since the first declaration, so a second one would discard live data.
        let is_declared = |earlier: &Declaration| {
            earlier.is_installed && earlier.descriptor.get_rectangle().overlaps(&rectangle)
        };
        assert!(
            !declarations.borrow().iter().any(is_declared),
            "p{peer} proposed to declare {rectangle:?} lost again"
        );
        cluster.add_to_counter("operator.declared_losses", 1);
        let descriptor = packing::decode(&encoded).expect("a peer proposes a valid descriptor");
        let tick = cluster.advance_tick();
        let installation = cluster.install_descriptor(peer, encoded).await;
        declarations.borrow_mut().push(Declaration {
            descriptor,
            tick,
            is_installed: installation.is_ok(),
        });
        installation.map_err(|error| format!("{rectangle:?}: {error}"))
    }

    /// Succeeds once the loss is closed, or later declarations have replaced all of its ranges.
    async fn close_loss(&self, declaration: &Declaration) -> Result<(), String> {
        let generation = declaration.descriptor.get_generation();
        if self.cluster.list_ranges().iter().all(|range| range.get_generation() != generation) {
            return Ok(());
        }
        let peer = self.cluster.choose_running_peer();
        let loss = declaration.create_closed_loss();
        let close = async {
            self.cluster.merge_archives(peer, loss.interval.clone()).await?;
            self.cluster.close_loss(peer, loss.clone(), generation).await?;
            self.cluster.merge_archives(peer, loss.interval.clone()).await
        };
        close.await.map(drop).map_err(|error| error.to_string())
    }

    /// Waits for a complete scan of the lost interval, and fails unless it names a closed loss.
    async fn check_closed_loss(&self, declaration: &Declaration) -> Result<(), Violation> {
        let interval = &declaration.descriptor.interval;
        let scan_keys = async || {
            let scan = self.cluster.scan_keys(self.cluster.choose_running_peer(), interval.clone());
            let (_, summary) = scan.await.map_err(|error| error.to_string())?;
            summary.missing.first().map_or(Ok(summary.closed_losses), |gap| Err(format!("{gap:?}")))
        };
        let losses = self.retry_check("scan", scan_keys).await?;
        let named: Vec<_> = losses.iter().map(|loss| loss.interval.clone().into()).collect();
        if declaration.descriptor.get_rectangle().subtract_all(&named).is_empty() {
            return Ok(());
        }
        let detail = format!("a complete scan of the lost {interval:?} named only {losses:?}");
        Err(ViolationKind::MissingKey.with_detail(detail))
    }
}

/// Scans each lost interval, and fails if a record predates its declaration or the scan is complete.
async fn check_open_losses(
    cluster: &Cluster,
    declarations: &[Declaration],
) -> Result<(), Violation> {
    for Declaration { descriptor, .. } in declarations {
        let (peer, interval) = (cluster.choose_running_peer(), &descriptor.interval);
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
        join_all(keys.map(|key| cluster.get(cluster.choose_running_peer(), key))).await;
    }
    // The history does not have the closed losses yet, so they excuse no absent key.
    cluster.check_history_so_far()
}
