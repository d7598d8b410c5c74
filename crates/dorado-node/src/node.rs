//! The public handle of a running peer.

use std::{collections::BTreeSet, net::SocketAddr, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Key, KeyInterval, PeerId, archive::Origin, recovery::Force, survey::RangeHealth,
};
use dorado_net::{AccessError, Scope, Subject};
use dorado_storage::StoreError;
use futures::{
    future::{Either, select},
    stream::BoxStream,
};

use crate::{
    Environment, Location, MemoryAccount, NodeConfig, NodeStatus, RangePage, Record, RequestError,
    ScanEvent, ScanRequest, WriteBase, WriteReceipt, WriteRequest,
    coordinator::{Authority, ScanAdmission},
    peer::Overview,
    ring::LocalStore,
    supervisor::Supervisor,
};

/// The wall clock may jump, or advance while the machine is suspended.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A running peer. Any peer serves every key.
///
/// A handle from [`Node::start`] cannot write. [`Node::authorize`] returns one that can.
///
/// Each `timeout` bounds the time without progress, not the duration of the request.
#[derive(Clone)]
pub struct Node {
    pub(crate) supervisor: Arc<Supervisor>,
    authority: Option<Arc<Authority>>,
    pub(crate) force: Force,
    pub(crate) account: Option<Arc<MemoryAccount>>,
    /// `None` if each scan is a request of its own.
    scan_admission: Option<Arc<ScanAdmission>>,
}

impl Node {
    /// Opens the store, starts serving other peers, and joins the network in the background.
    ///
    /// If the store fails later, the peer reopens it under a new incarnation.
    pub fn start(config: NodeConfig, environment: Environment) -> Result<Node, StoreError> {
        Ok(Node {
            supervisor: Supervisor::start(config, environment)?,
            authority: None,
            force: Force::None,
            account: None,
            scan_admission: None,
        })
    }

    /// Completes if the store fails in a way that this process cannot recover from. It should then exit.
    pub async fn wait_for_fatal_failure(&self) -> StoreError {
        self.supervisor.wait_for_fatal_failure().await
    }

    /// Returns a handle whose writes restore a backup. A merge replaces them with any newer archived write.
    pub fn with_backup_origin(self) -> Node {
        let authority = self.authority.as_ref().map(|x| Arc::new(x.with_origin(Origin::Backup)));
        Node { authority, ..self }
    }

    /// Returns a handle of the same peer that writes with the credential `token`.
    ///
    /// Only the first call for a token verifies signatures, so this suits every request.
    pub fn authorize(&self, token: &str) -> Result<Node, AccessError> {
        let authority = self.supervisor.get_peer().coordinator.verify_token(token)?;
        Ok(Node { authority: Some(authority), ..self.clone() })
    }

    /// Returns a handle whose requests that discard data rely on the operator's assertion `force`. Without one they
    /// count only peers whose hosts say that they have stopped.
    pub fn with_force(self, force: impl Into<Force>) -> Node {
        Node { force: force.into(), ..self }
    }

    /// Returns the handle of one request. Its reads wait for room in `account`, and count there until
    /// their records are dropped. Only its first scan can be refused as overloaded.
    pub fn with_memory_account(self, account: Arc<MemoryAccount>) -> Node {
        Node { account: Some(account), scan_admission: Some(Arc::default()), ..self }
    }

    /// Completes if the first scan of this handle's request is refused as overloaded.
    pub async fn wait_for_scan_refusal(&self) -> RequestError {
        let Some(admission) = &self.scan_admission else { return std::future::pending().await };
        RequestError::Overloaded(admission.refusal.wait().await.clone())
    }

    /// Completes once this peer knows that this handle's credential is revoked, or has expired.
    pub async fn wait_until_revoked(&self) -> AccessError {
        let Some(authority) = &self.authority else { return std::future::pending().await };
        let revocations = self.supervisor.get_peer().ring.config.revocations.clone();
        let runtime = self.supervisor.get_peer().rpc.runtime.clone();
        let revocation =
            pin!(revocations.wait_until_revoked([Subject::Credential(authority.id); 2]));
        let expiry = pin!(async {
            let Some(time_s) = authority.limits.expiry_time_s else {
                return std::future::pending().await;
            };
            while !authority.limits.has_expired(runtime.get_unix_time()) {
                let remaining = Duration::from_secs(time_s).saturating_sub(runtime.get_unix_time());
                runtime.sleep(remaining.min(EXPIRY_CHECK_INTERVAL)).await;
            }
        });
        match select(revocation, expiry).await {
            Either::Left(_) => AccessError::Revoked(authority.id),
            Either::Right(_) => AccessError::Expired(authority.id),
        }
    }

    /// Returns the scope of this handle's credential. Fails if it has none, or a revoked one.
    pub fn get_scope(&self) -> Result<&Scope, AccessError> {
        self.get_authority().map(|authority| &authority.scope)
    }

    pub(crate) fn get_authority(&self) -> Result<&Arc<Authority>, AccessError> {
        let authority = self.authority.as_ref().ok_or(AccessError::NoCredential)?;
        self.supervisor.get_peer().ring.check_credential(authority.id, authority.limits)?;
        Ok(authority)
    }

    /// Applies and spreads an encoded [`dorado_net::Revocation`]. Once it is durable here, returns
    /// how many other peers have confirmed it so far. Repeating it is harmless.
    pub async fn install_revocation(
        &self,
        revocation: &[u8],
        timeout: Duration,
    ) -> Result<usize, RequestError> {
        self.supervisor.get_peer().ring.install_revocation(revocation, timeout).await
    }

    /// Returns the newest retention policy that this peer and a few others know.
    pub async fn read_retention_policy(&self) -> dorado_core::retention::RetentionPolicy {
        self.supervisor.get_peer().ring.read_policy().await.0
    }

    /// Applies and spreads an encoded [`dorado_net::SignedPolicy`]. Returns how many other peers
    /// have confirmed it so far. Repeating it is harmless.
    pub async fn install_retention_policy(
        &self,
        signed: &[u8],
        timeout: Duration,
    ) -> Result<usize, RequestError> {
        self.supervisor.get_peer().ring.install_policy(signed, timeout).await
    }

    /// Returns up to `count` distinct addresses through which others can join: the one that this
    /// peer advertises, and those of random live peers.
    pub fn sample_join_addresses(&self, count: usize) -> Vec<SocketAddr> {
        let peer = self.supervisor.get_peer();
        let own_contact = peer.ring.get_table().get_own_record().contact;
        let contacts = [own_contact].into_iter().chain(peer.ring.sample_peers(usize::MAX));
        // Peers may share the address of a relay, and this one may have no address yet.
        let mut seen = BTreeSet::new();
        let is_usable =
            |address: &SocketAddr| !address.ip().is_unspecified() && seen.insert(*address);
        contacts.map(|contact| contact.address).filter(is_usable).take(count).collect()
    }

    /// Returns one result per write, in order. The batch is not atomic. Writes of one key apply
    /// in order.
    pub async fn write_batch(
        &self,
        writes: Vec<impl Into<WriteRequest>>,
        timeout: Duration,
    ) -> Vec<Result<WriteReceipt, RequestError>> {
        match self.get_authority() {
            Ok(authority) => {
                let writes: Vec<_> = writes.into_iter().map(Into::into).collect();
                if let Err(error) =
                    self.supervisor.get_peer().coordinator.check_rate(&writes, authority)
                {
                    return vec![Err(error); writes.len()];
                }
                self.supervisor
                    .get_peer()
                    .coordinator
                    .submit_batch(writes, authority, timeout)
                    .await
            }
            Err(error) => vec![Err(error.into()); writes.len()],
        }
    }

    /// Puts or deletes one key.
    pub async fn write(
        &self,
        write: impl Into<WriteRequest>,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let (peer, authority, request) =
            (self.supervisor.get_peer(), self.get_authority()?, write.into());
        peer.coordinator.check_rate(std::slice::from_ref(&request), authority)?;
        peer.coordinator.submit_write(request, authority, timeout).await
    }

    /// Returns true once `value` is acknowledged at `key`, also if an earlier request has stored it there.
    /// Returns false, and never takes effect, if the key has another value.
    pub async fn write_unless_occupied(
        &self,
        key: Key,
        value: &Bytes,
        timeout: Duration,
    ) -> Result<bool, RequestError> {
        let (peer, authority) = (self.supervisor.get_peer(), self.get_authority()?);
        peer.coordinator.insert_value(key, value, authority, timeout).await
    }

    /// Writes `request`, which has a condition, as an upload: in an open loss it
    /// [replaces no archived reading](dorado_core::displaced_readings).
    ///
    /// `approve` gets the lowest counter that the write can propose, once its fragments are stored. The write
    /// cannot take effect before the output is true, and fails as for a false condition if it is false.
    pub async fn write_upload<F: Future<Output = bool>>(
        &self,
        request: WriteRequest,
        approve: impl FnOnce(u64) -> F,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let (peer, authority) = (self.supervisor.get_peer(), self.get_authority()?);
        peer.coordinator.write_upload(request, approve, authority, timeout).await
    }

    /// Returns a number that changes when the data directory is recognized as restored. A restart or a
    /// confirmed move keeps it.
    pub fn get_restore_rank(&self) -> u64 {
        self.supervisor.get_peer().holder.regions.get_flagged_rank()
    }

    /// Returns true while a witness may still reveal the data directory as restored.
    pub fn is_waiting_for_witnesses(&self) -> bool {
        self.supervisor.get_peer().ring.is_waiting_for_witnesses()
    }

    /// Reads one key. Returns `None` only if the key provably has no acknowledged value.
    pub async fn get(&self, key: Key, timeout: Duration) -> Result<Option<Record>, RequestError> {
        self.supervisor.get_peer().coordinator.get_record(key, self.account.as_ref(), timeout).await
    }

    /// Returns the base for a conditional write of each of `keys`. Unlike a get, it succeeds for a key
    /// with too few fragments, and for one that was declared lost, which has no entry.
    pub async fn read_bases(
        &self,
        keys: &[Key],
        timeout: Duration,
    ) -> Result<Vec<WriteBase>, RequestError> {
        self.supervisor.get_peer().coordinator.read_bases(keys, timeout).await
    }

    /// Starts a scan. It reads a bounded amount ahead, and ends when the stream is dropped.
    pub fn scan(&self, request: ScanRequest) -> BoxStream<'static, ScanEvent> {
        self.start_scan(request, true)
    }

    /// Starts a scan that reports a key as missing if its holders have too few fragments, even if a
    /// cache has its value.
    pub fn scan_without_caches(&self, request: ScanRequest) -> BoxStream<'static, ScanEvent> {
        self.start_scan(request, false)
    }

    fn start_scan(&self, request: ScanRequest, uses_caches: bool) -> BoxStream<'static, ScanEvent> {
        let admission = self.scan_admission.clone().unwrap_or_default();
        self.supervisor.get_peer().coordinator.start_scan(
            request,
            uses_caches,
            self.account.clone(),
            admission,
        )
    }

    /// Returns the range that owns `key`, and which of its holders have the key's fragments.
    pub async fn locate(&self, key: Key, timeout: Duration) -> Result<Location, RequestError> {
        self.supervisor.get_peer().coordinator.locate_key(key, timeout).await
    }

    /// Returns a digest of the first keys of `interval`, at a small part of the cost of a scan.
    pub async fn compute_digest(
        &self,
        interval: dorado_core::KeyInterval,
        timeout: Duration,
    ) -> crate::IntervalDigest {
        self.supervisor
            .get_peer()
            .coordinator
            .compute_digest(interval, timeout, |request| self.scan(request))
            .await
    }

    /// Returns the key that identifies the network.
    pub fn get_root_public_key(&self) -> dorado_net::RootPublicKey {
        self.supervisor.get_peer().ring.config.root_public_key.clone()
    }

    /// Returns [`NodeStatus::is_ready`], without the cost of the other members.
    pub fn is_ready(&self) -> bool {
        self.supervisor.get_peer().maintenance.has_announced_start()
    }

    /// Returns the state of this peer.
    pub fn get_status(&self) -> NodeStatus {
        let peer = self.supervisor.get_peer();
        let totals = peer.holder.regions.get_totals();
        let usage = peer.holder.regions.get_usage();
        let rollback = peer.holder.regions.get_rollback();
        let degraded_range_count = peer.maintenance.count_ranges(RangeHealth::Degraded);
        let unreadable_range_count = peer.maintenance.count_ranges(RangeHealth::Unreadable);
        let position = peer.ring.get_table().get_own_record().position.clone();
        let [spare_update_bytes, spare_copy_bytes] = peer.maintenance.get_spare_sent_bytes();
        let kept_spare_count = if peer.holder.is_leaving() { 0 } else { totals.spare_count };
        let archive_count = match peer.holder.is_leaving() {
            true => peer.holder.regions.list_archives_to_hand_off().map_or(1, |list| list.len()),
            false => 0,
        };
        let quarantine_count =
            u64::from(peer.holder.is_leaving() && peer.holder.regions.has_orphaned_quarantine());
        let known_peer_count = peer.ring.get_table().get_ring().len() as u64;
        let (queued_request_count, overloaded_request_count) =
            peer.coordinator.work_queues.count_requests();
        NodeStatus {
            peer_id: peer.ring.get_id(),
            has_joined: peer.ring.has_joined(),
            is_ready: peer.maintenance.has_announced_start(),
            position,
            known_peer_count,
            stored_bytes: totals.summary.fragment_bytes + peer.holder.regions.get_archived_bytes(),
            spare_bytes: totals.spare_fragment_bytes,
            spare_count: totals.spare_count,
            spared_slot_count: peer.maintenance.count_slots_with_spare(),
            spared_bytes: peer.maintenance.count_spared_bytes(),
            spare_backlog_bytes: peer.holder.measure_spare_backlog(&Default::default()).0,
            client_space_bytes: peer.holder.measure_client_space(),
            spare_update_bytes,
            spare_copy_bytes,
            request_sent_bytes: peer.rpc.sent_bytes.get_counts(),
            disk_bytes: usage.disk_bytes,
            range_count: totals.slot_count,
            region_count: totals.region_count - kept_spare_count
                + archive_count as u64
                + quarantine_count,
            is_leaving: peer.holder.is_leaving(),
            degraded_range_count,
            unreadable_range_count,
            missing_fragment_count: totals.summary.missing_count,
            fragments_written: peer.holder.get_written_fragment_count(),
            fragments_repaired: peer.holder.get_repaired_fragment_count(),
            reconfiguration_count: peer.maintenance.get_reconfiguration_count(),
            lookup_count: peer.ring.get_lookup_count(),
            revocation_count: peer.ring.config.revocations.get_count() as u64,
            lookup_hop_counts: peer.ring.get_lookup_hop_counts(),
            queued_request_count,
            overloaded_request_count,
            holder_backlog_bytes: peer.holder.count_backlog_bytes() as u64,
            disk_sync_count: usage.sync_count,
            last_store_failure: self.supervisor.get_last_failure(),
            rollback,
            traffic: peer.rpc.get_traffic_counters(),
        }
    }

    /// Returns this peer's view of the ring and of its ranges, with the loads of `probed_peers`.
    /// It leaves out the answers that take longer than `timeout`.
    pub async fn collect_overview(&self, probed_peers: &[PeerId], timeout: Duration) -> Overview {
        self.supervisor.get_peer().collect_overview(probed_peers, timeout).await
    }

    /// Returns the totals of the whole network, and their age.
    pub async fn read_census(
        &self,
    ) -> Result<(dorado_core::census::Census, Duration), RequestError> {
        let peer = self.supervisor.get_peer();
        peer.coordinator.require_initialized()?;
        Ok(peer.read_census().await)
    }

    /// Returns about `peer_count` peers from the id `start` on, and the start of the next page.
    pub async fn list_peers(
        &self,
        start: PeerId,
        peer_count: usize,
    ) -> (crate::messages::Roster, Option<PeerId>) {
        self.supervisor.get_peer().list_peers(start, peer_count.max(1)).await
    }

    /// Calls a few other peers, and returns the results with the state of the store.
    pub async fn diagnose(&self, timeout: Duration) -> crate::Diagnosis {
        self.supervisor.get_peer().diagnose(timeout).await
    }

    /// Adds to the addresses that this peer joins through, and calls each of them once.
    pub fn add_join_addresses(&self, addresses: impl Iterator<Item = std::net::SocketAddr>) {
        self.supervisor.get_peer().ring.add_seed_addresses(addresses);
    }

    /// Surveys the first ranges of `interval`.
    pub async fn list_ranges(
        &self,
        interval: KeyInterval,
        timeout: Duration,
    ) -> Result<RangePage, RequestError> {
        self.supervisor.get_peer().coordinator.list_ranges(interval, timeout).await
    }

    /// Starts or cancels handing off everything that this peer holds. The handoff is complete when
    /// [`NodeStatus::region_count`] is 0.
    pub fn set_leaving(&self, is_leaving: bool) {
        self.supervisor.get_peer().set_leaving(is_leaving);
    }

    /// Makes this peer the last choice for new slots and no choice for spares, or ends that. It lasts
    /// until the store is reopened.
    pub fn set_conserving(&self, is_conserving: bool) {
        let holder = &self.supervisor.get_peer().holder;
        holder.is_conserving.store(is_conserving, std::sync::atomic::Ordering::Relaxed);
    }

    /// Tells other peers that this one is stopping, and waits for its store. Takes at most 3 s.
    pub async fn announce_departure(&self) {
        let peer = self.supervisor.get_peer();
        let departure = futures::future::join(
            peer.ring.announce_departure(),
            peer.holder.regions.wait_for_earlier_writes(),
        );
        peer.rpc.runtime.run_with_timeout(Duration::from_secs(3), departure).await;
    }

    /// Returns the descriptors that this peer has adopted as a present or former holder.
    pub fn list_adopted_descriptors(&self) -> Vec<Arc<Descriptor>> {
        self.supervisor.get_peer().holder.regions.list_descriptors()
    }
}
