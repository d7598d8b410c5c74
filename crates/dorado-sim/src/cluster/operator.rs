//! An operator's requests, signed with the cluster's root key.

use dorado_core::{
    Descriptor, Key, KeyInterval, Version, WriteId, loss::ClosedLoss, quorum::MAX_EARLIER_HOLDERS,
    recovery::Force,
};
use dorado_net::RootKey;
use dorado_node::{
    ArchivedWrite, LossDeclaration, LossDeclarationPage, MergeClosure, Node, RequestError,
    WriteReceipt,
};

use super::{ClientError, Cluster};
use crate::{
    Violation, check_history,
    history::{Tick, WriteOperation},
};

/// The failure timeouts for which an operator forces requests after a refusal.
const FORCE_TIMEOUT_COUNT: u32 = 30;

/// Runs `request`, and again with force if its only obstacle is that a range may have moved to unknown peers.
pub async fn confirm_known_holders<T, F: Future<Output = Result<T, RequestError>>>(
    node: Node,
    request: impl FnOnce(Node) -> F + Clone,
) -> Result<T, RequestError> {
    match request.clone()(node.clone()).await {
        Err(error) if error.to_string().contains("may have moved to unknown peers") => {
            request(node.with_force(Force::UnknownPeers)).await
        }
        result => result,
    }
}

impl Cluster {
    /// Returns the key that signs for the network.
    pub fn get_root_key(&self) -> &RootKey {
        &self.0.root_key
    }

    /// Runs a request that discards data. The operator knows which machines have lost power, and
    /// forces the request only while there are any, or while a range may have evicted earlier holders.
    async fn run_operator_request<T: Send + 'static, F>(
        &self,
        peer: usize,
        name: &'static str,
        request: impl FnOnce(Node) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, RequestError>> + Send + 'static,
    {
        let force_end_time = self.0.state.lock().force_end_time;
        let is_forced = match force_end_time {
            Some(end_time) => self.get_time() < end_time,
            None => {
                self.get_network().has_silent_host()
                    || (self.list_ranges().iter())
                        .any(|range| range.earlier_holders.len() >= MAX_EARLIER_HOLDERS)
            }
        };
        let result = self.run_request(peer, name, |node| request(node.with_force(is_forced))).await;
        let is_refused = result.as_ref().is_err_and(|error| error.to_string().contains("--force"));
        if is_refused && force_end_time.is_some() {
            let duration = self.0.options.failure_timeout * FORCE_TIMEOUT_COUNT;
            self.0.state.lock().force_end_time = Some(self.get_time() + duration);
        }
        let counter = match is_forced {
            true => "operator.forced_requests",
            false if is_refused => "operator.requests_that_needed_force",
            false => "operator.unforced_requests",
        };
        self.add_to_counter(counter, 1);
        result
    }

    /// Makes the operator force requests only for some time after an error has asked for that.
    pub(crate) fn force_only_after_refusal(&self) {
        self.0.state.lock().force_end_time = Some(Default::default());
    }

    /// Returns the writes of `key` in the history.
    pub(crate) fn list_writes(&self, key: &Key) -> Vec<WriteOperation> {
        let writes = &self.0.state.lock().history.writes;
        writes.iter().filter(|write| write.key == *key && !write.is_rejected).cloned().collect()
    }

    /// Returns true if a fault may have changed the data on the disk of `peer`.
    pub(crate) fn is_disk_corrupted(&self, peer: usize) -> bool {
        self.0.state.lock().peers[peer].is_corrupted
    }

    /// Signs the encoded `descriptor`, and installs it through `peer`.
    pub async fn install_descriptor(
        &self,
        peer: usize,
        descriptor: Vec<u8>,
    ) -> Result<(), ClientError> {
        let timeout = self.0.options.request_timeout;
        dorado_core::packing::decode(&descriptor)
            .iter()
            .for_each(|signed| self.record_cutoffs(signed));
        let signature = self.0.root_key.sign_message(&descriptor);
        let request = self.run_request(peer, "install", async move |node| {
            node.install_signed_descriptor(descriptor, signature, timeout).await
        });
        request.await
    }

    /// Asks `peer` for the declaration that the range of `key` is lost.
    pub async fn propose_loss_declaration(
        &self,
        peer: usize,
        key: Key,
        minimum_generation: u32,
    ) -> Result<LossDeclaration, ClientError> {
        let timeout = self.0.options.request_timeout;
        let propose = async move |node: Node| {
            node.propose_loss_declaration(key, minimum_generation, timeout).await
        };
        let request = |node| confirm_known_holders(node, propose);
        self.run_operator_request(peer, "propose_loss", request).await
    }

    /// Asks `peer` for the declarations of the lost ones among the first ranges from `start`.
    pub async fn propose_loss_declarations(
        &self,
        peer: usize,
        start: Key,
        minimum_generation: u32,
    ) -> Result<LossDeclarationPage, ClientError> {
        let timeout = self.0.options.request_timeout;
        let propose = async move |node: Node| {
            let interval = KeyInterval { start, end: None };
            node.propose_loss_declarations(interval, minimum_generation, timeout).await
        };
        let request = |node| confirm_known_holders(node, propose);
        self.run_operator_request(peer, "propose_losses", request).await
    }

    /// Closes `loss` through `peer`, and returns the unavailable keys that this deleted. The history
    /// records those deletes.
    pub async fn close_loss(
        &self,
        peer: usize,
        loss: ClosedLoss,
        generation: u32,
    ) -> Result<Vec<Key>, ClientError> {
        let timeout = self.0.options.request_timeout;
        let invoked = self.advance_tick();
        let request = self.run_operator_request(peer, "close_loss", async move |node| {
            node.close_loss(loss, generation, None, timeout).await
        });
        let receipts = request.await?;
        tracing::info!("#{invoked} closed a loss, and deleted {} keys", receipts.len());
        self.add_to_counter("operator.closed_losses", 1);
        for (key, receipt) in &receipts {
            self.record_delete(key.clone(), invoked, receipt.version);
        }
        Ok(receipts.into_iter().map(|(key, _)| key).collect())
    }

    /// Merges the archives of `interval` through `peer`, and returns the number of merged values.
    pub async fn merge_archives(
        &self,
        peer: usize,
        interval: KeyInterval,
    ) -> Result<usize, ClientError> {
        self.merge_archives_with_closure(peer, interval, None).await
    }

    /// Does the same, and lets `peer` close the merged keys whenever their holders are full.
    pub async fn merge_archives_with_closure(
        &self,
        peer: usize,
        interval: KeyInterval,
        closure: Option<MergeClosure>,
    ) -> Result<usize, ClientError> {
        let timeout = self.0.options.request_timeout;
        let (mut next_key, mut merged_count) = (Some(interval.start), 0);
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: interval.end.clone() };
            let closure = closure.clone();
            let merge = async move |node: Node| {
                node.merge_archived_writes(interval, closure, timeout).await
            };
            let report = self.run_operator_request(peer, "merge_archives", merge).await?;
            (next_key, merged_count) = (report.next_key, merged_count + report.merged_count);
        }
        self.add_to_counter("operator.merged_values", merged_count as u64);
        Ok(merged_count)
    }

    /// Returns every archived write that `peer` finds.
    pub async fn list_archived_writes(
        &self,
        peer: usize,
    ) -> Result<Vec<ArchivedWrite>, ClientError> {
        let timeout = self.0.options.request_timeout;
        let (mut next_key, mut writes) = (Some(Key::default()), Vec::new());
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: None };
            let list = async move |node: Node| node.list_archived_writes(interval, timeout).await;
            let page = self.run_operator_request(peer, "list_archived_writes", list).await?;
            writes.extend(page.writes);
            next_key = page.next_key;
        }
        Ok(writes)
    }

    /// Records the closed loss of `declared` as a delete of each of its keys. Each began at the tick
    /// `declared_at`, and replaces exactly the versions of earlier generations.
    pub(crate) fn record_closed_loss(&self, declared: &Descriptor, declared_at: Tick) {
        let version = Version { counter: declared.counters.sealed, write_id: WriteId(0) };
        for key in self.list_written_keys().into_iter().filter(|key| declared.contains_key(key)) {
            self.record_delete(key, declared_at, version);
        }
    }

    /// Checks every answer up to now.
    pub(crate) fn check_history_so_far(&self) -> Result<(), Violation> {
        check_history(&self.0.state.lock().history)
    }

    fn record_delete(&self, key: Key, invoked: Tick, version: Version) {
        let acknowledged = Some((self.advance_tick(), version));
        self.0.state.lock().history.writes.push(WriteOperation::new(
            key,
            None,
            invoked,
            acknowledged,
        ));
    }

    /// Clears `key` through `peer`. Unless it is rejected, the history records it as a delete.
    /// Requires that no other write of `key` begins meanwhile, and that `peer` keeps running.
    pub async fn clear_unavailable_key(
        &self,
        peer: usize,
        key: Key,
    ) -> Result<WriteReceipt, ClientError> {
        let (cluster, timeout) = (self.clone(), self.0.options.request_timeout);
        let request = self.run_operator_request(peer, "clear", async move |node| {
            let invoked = cluster.advance_tick();
            let result = node.clear_unavailable_key(key.clone(), timeout).await;
            tracing::info!("#{invoked} clear {key:?} returned {result:?}");
            if !matches!(result, Err(RequestError::Rejected(_))) {
                let acknowledged =
                    result.as_ref().ok().map(|r| (cluster.advance_tick(), r.version));
                let delete = WriteOperation::new(key, None, invoked, acknowledged);
                cluster.0.state.lock().history.writes.push(delete);
            }
            cluster.add_to_counter("operator.cleared_keys", u64::from(result.is_ok()));
            result
        });
        request.await
    }
}
