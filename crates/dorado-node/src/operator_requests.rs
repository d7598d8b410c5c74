//! The public methods for an operator's requests, with their checks of the credential.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{Descriptor, Key, KeyInterval, Rectangle, Version, loss::ClosedLoss};
use dorado_net::{Scope, Subject};

use crate::{
    ArchiveMergeReport, ArchiveRestoreReport, ArchivedWrite, ArchivedWritePage, LossDeclaration,
    LossDeclarationPage, MergeClosure, Node, RequestError, UnavailablePage, WriteReceipt,
    coordinator::Authority, recovery::Recovery,
};

impl Node {
    fn start_recovery(&self, timeout: Duration) -> Recovery {
        let peer = self.supervisor.get_peer();
        Recovery::new(peer.ring.clone(), peer.coordinator.clone(), self.force, timeout)
    }

    /// Chooses 14 live peers, and returns the encoded first descriptor for the root key to sign.
    pub async fn propose_first_descriptor(
        &self,
        timeout: Duration,
    ) -> Result<Vec<u8>, RequestError> {
        self.start_recovery(timeout).propose_first_descriptor().await
    }

    /// Returns a descriptor, with at least `minimum_generation`, that replaces a first descriptor whose
    /// holders restarted before they received it. It is rejected if that one may have been served.
    pub async fn propose_first_replacement(
        &self,
        minimum_generation: u32,
        timeout: Duration,
    ) -> Result<Vec<u8>, RequestError> {
        self.start_recovery(timeout).propose_first_replacement(minimum_generation).await
    }

    /// Fails if revoking `subject` would take a holder from one of the first ranges from `start`, and
    /// leave it fewer than 12 complete ones. Returns the start of the next page.
    pub async fn check_revocation(
        &self,
        subject: Subject,
        start: Key,
        timeout: Duration,
    ) -> Result<Option<Key>, RequestError> {
        self.start_recovery(timeout).check_revocation(subject, start).await
    }

    /// Returns the declaration that the range of `key` is lost, with at least `minimum_generation`.
    /// It is rejected while the range can still recover by itself.
    pub async fn propose_loss_declaration(
        &self,
        key: Key,
        minimum_generation: u32,
        timeout: Duration,
    ) -> Result<LossDeclaration, RequestError> {
        self.start_recovery(timeout).propose_loss_declaration(key, minimum_generation).await
    }

    /// Returns the declarations for the lost ones among the first ranges of `interval`.
    pub async fn propose_loss_declarations(
        &self,
        interval: KeyInterval,
        minimum_generation: u32,
        timeout: Duration,
    ) -> Result<LossDeclarationPage, RequestError> {
        self.start_recovery(timeout).propose_loss_declarations(interval, minimum_generation).await
    }

    /// Closes `loss` in its ranges of `generation`, after which the keys that were not restored are
    /// absent. Returns the receipts for those that had too few fragments. Repeating it is harmless.
    ///
    /// With `listed`, it deletes only those versions.
    pub async fn close_loss(
        &self,
        loss: ClosedLoss,
        generation: u32,
        listed: Option<&BTreeMap<Key, Version>>,
        timeout: Duration,
    ) -> Result<Vec<(Key, WriteReceipt)>, RequestError> {
        let authority = self.require_operator("close a loss")?;
        self.start_recovery(timeout).close_loss(loss, generation, listed, authority).await
    }

    /// Returns the acceptances for those of the first ranges of `interval` that are lost only because
    /// too many of their holders were restored.
    pub async fn propose_restore_acceptances(
        &self,
        interval: KeyInterval,
        minimum_generation: u32,
        timeout: Duration,
    ) -> Result<LossDeclarationPage, RequestError> {
        self.start_recovery(timeout).propose_restore_acceptances(interval, minimum_generation).await
    }

    /// Returns, for each of the first ranges from `start` that `pending` would replace, a descriptor
    /// that keeps its data and outranks `pending`. Fails if `pending` may have taken effect there.
    pub async fn propose_cancellations(
        &self,
        pending: &Descriptor,
        start: Key,
        minimum_generation: u32,
        timeout: Duration,
    ) -> Result<LossDeclarationPage, RequestError> {
        self.start_recovery(timeout).propose_cancellations(pending, start, minimum_generation).await
    }

    /// Returns the first writes in `interval` that reachable peers keep from superseded generations.
    pub async fn list_archived_writes(
        &self,
        interval: KeyInterval,
        timeout: Duration,
    ) -> Result<ArchivedWritePage, RequestError> {
        self.start_recovery(timeout).list_archived_writes(interval).await
    }

    /// Merges the first archived writes of `interval` into their ranges. Outside an open loss it then
    /// deletes the archived writes that the range has. Repeating it is harmless.
    pub async fn merge_archived_writes(
        &self,
        interval: KeyInterval,
        closure: Option<MergeClosure>,
        timeout: Duration,
    ) -> Result<ArchiveMergeReport, RequestError> {
        let authority = self.require_operator("merge archives")?;
        self.start_recovery(timeout)
            .merge_archived_writes(interval, closure.as_ref(), false, authority)
            .await
    }

    /// Does the same with the unconfirmed writes too, as those of a backup.
    pub async fn accept_archived_writes(
        &self,
        interval: KeyInterval,
        timeout: Duration,
    ) -> Result<ArchiveMergeReport, RequestError> {
        let authority = self.require_operator("accept archives")?;
        self.start_recovery(timeout).merge_archived_writes(interval, None, true, authority).await
    }

    /// Applies each of the exported `writes` that a merge would write, also if it has been discarded since.
    pub async fn restore_archived_writes(
        &self,
        writes: Vec<ArchivedWrite>,
        timeout: Duration,
    ) -> Result<ArchiveRestoreReport, RequestError> {
        let authority = self.require_operator("restore archived writes")?;
        writes.iter().try_for_each(|write| write.key.validate())?;
        self.start_recovery(timeout).restore_archived_writes(writes, authority).await
    }

    /// Deletes the archived writes with these `versions`, and returns how many it found.
    pub async fn discard_archived_writes(
        &self,
        versions: &BTreeMap<Key, Vec<Version>>,
        timeout: Duration,
    ) -> Result<usize, RequestError> {
        self.require_operator("discard archived writes")?;
        self.start_recovery(timeout).discard_archived_writes(versions).await
    }

    fn require_operator(&self, action: &str) -> Result<&Arc<Authority>, RequestError> {
        let authority = self.get_authority()?;
        match authority.scope {
            Scope::Operator => Ok(authority),
            _ => Err(RequestError::Forbidden(format!("only an operator credential may {action}"))),
        }
    }

    /// Reads the first values of `interval`, and returns the keys that have too few fragments.
    pub async fn list_unavailable_keys(
        &self,
        interval: KeyInterval,
        timeout: Duration,
    ) -> Result<UnavailablePage, RequestError> {
        self.start_recovery(timeout).list_unavailable_keys(interval, self.account.as_ref()).await
    }

    /// Fails unless every key of `page` is known to be lost, as [`Node::clear_unavailable_key`] requires.
    pub async fn confirm_lost_values(
        &self,
        page: &UnavailablePage,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        self.start_recovery(timeout).confirm_lost_page(page).await
    }

    /// Deletes `key` if too few of its fragments can be found. A readable or absent key is rejected.
    pub async fn clear_unavailable_key(
        &self,
        key: Key,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let authority = self.get_authority()?;
        authority.scope.check_write(&key)?;
        self.start_recovery(timeout).clear_unavailable_key(key, authority).await
    }

    /// Fails if the signed `descriptor` declares the loss of a range that has recovered, or too few of
    /// its holders answer. No peer learns it from this check.
    pub async fn check_installation(
        &self,
        descriptor: &[u8],
        signature: &[u8],
        timeout: Duration,
    ) -> Result<(), RequestError> {
        self.start_recovery(timeout).check_installation(descriptor, signature).await
    }

    /// Tells the holders of the signed `descriptor` the last generation of each of its `parts`, which no running
    /// peer may know. A merge then confirms no earlier write without the holders of that generation.
    pub async fn record_saved_generations(
        &self,
        descriptor: &[u8],
        signature: &[u8],
        parts: Vec<(u32, Rectangle)>,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        self.start_recovery(timeout).record_saved_generations(descriptor, signature, parts).await
    }

    /// Delivers a descriptor that the root key signed to its holders. Repeating it is harmless.
    pub async fn install_signed_descriptor(
        &self,
        descriptor: Vec<u8>,
        signature: Vec<u8>,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        self.start_recovery(timeout).install_signed_descriptor(&descriptor, &signature).await
    }
}
