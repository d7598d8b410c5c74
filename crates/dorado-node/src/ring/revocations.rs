//! Stores revocations, and spreads them.
//!
//! Every gossip reply has the digest of its sender's revocations. A peer that sees another digest
//! than its own exchanges the differing buckets in both directions. So equal sets cost 8 bytes per
//! ping, and a peer that was offline catches up at its first gossip.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::packing;
use dorado_net::{
    AccessError, BucketDigests, CredentialLimits, Destination, KeyId, Revocation, RevocationSet,
    Scope, Subject, TrafficClass,
};
use dorado_storage::{Sequence, StoreError};
use futures::future::join_all;

use super::Ring;
use crate::{
    RequestError,
    metadata_record::decode_record,
    rpc::{
        Encoded, Outcome, Reply,
        messages::{ExchangeRevocations, Refusal},
    },
};

/// A message ends with the bucket that reaches this count. Verifying it blocks for about 15 ms.
const MAX_MESSAGE_REVOCATIONS: usize = 256;
/// Peers to which an operator's revocation is sent before the request returns.
const INITIAL_PEER_COUNT: usize = 8;

pub const REVOCATION_RECORD_PREFIX: &[u8] = b"revocation/";

/// Adds the revocations in `records` to `enforced`. Returns the digests of those in `records`.
pub(super) fn load_revocations(
    records: &[(Vec<u8>, Bytes)],
    enforced: &RevocationSet,
) -> Result<(u64, BucketDigests), StoreError> {
    let saved = RevocationSet::default();
    for (name, record) in records {
        if name.starts_with(REVOCATION_RECORD_PREFIX) {
            let revocation: Revocation = decode_record(name, record)?;
            saved.insert(revocation.clone());
            enforced.insert(revocation);
        }
    }
    Ok((saved.get_digest(), saved.get_bucket_digests()))
}

impl Ring {
    /// Fails if `credential` is revoked, or has expired by this peer's clock.
    pub fn check_credential(
        &self,
        credential: KeyId,
        limits: CredentialLimits,
    ) -> Result<(), AccessError> {
        if self.config.revocations.contains(Subject::Credential(credential)) {
            return Err(AccessError::Revoked(credential));
        }
        match limits.has_expired(self.runtime.get_unix_time()) {
            true => Err(AccessError::Expired(credential)),
            false => Ok(()),
        }
    }

    /// Fails if `scope` is that of a suspended station.
    pub fn check_not_suspended(&self, scope: &Scope) -> Result<(), AccessError> {
        let Scope::Station(station) = scope else { return Ok(()) };
        let policy = self.get_policy();
        match policy
            .is_some_and(|signed| signed.policy.station_limits.suspended_stations.contains(station))
        {
            true => Err(AccessError::Suspended(station.clone())),
            false => Ok(()),
        }
    }

    /// Writes the revocations that the store lacks. Returns the sequence number that covers them.
    fn save_revocations(&self) -> Result<Sequence, StoreError> {
        let mut saved_digests = self.saved_revocation_digests.lock();
        let revocations = &self.config.revocations;
        if revocations.get_digest() != saved_digests.0 {
            // Read first: a concurrent insertion then only causes its bucket to be written twice.
            let digests = (revocations.get_digest(), revocations.get_bucket_digests());
            let mut records = Vec::new();
            for revocation in revocations.list_differences(&saved_digests.1, usize::MAX) {
                let name =
                    [REVOCATION_RECORD_PREFIX, &packing::encode(&revocation.subject)].concat();
                records.push((name, packing::encode(&revocation)));
            }
            self.local_store.write_records(records)?;
            *saved_digests = digests;
        }
        Ok(self.local_store.get_last_sequence())
    }

    /// Verifies, enforces and saves the new ones of `revocations`. They apply even if the store
    /// fails, and are then saved later.
    fn merge_revocations(&self, revocations: Vec<Revocation>) -> Outcome<()> {
        for revocation in revocations {
            let subject = revocation.subject;
            if self.config.revocations.contains(subject) {
                continue;
            }
            if !revocation.is_signed_by(&self.config.root_public_key) {
                let reason = format!("this network's root key did not revoke {subject}");
                return Err(Refusal::Forbidden(reason));
            }
            if self.config.revocations.insert(revocation) {
                tracing::info!("{subject} is revoked");
            }
        }
        Ok(Reply { value: (), sequence: self.save_revocations()? })
    }

    fn create_exchange(&self, other: Option<&BucketDigests>) -> ExchangeRevocations {
        let own = &self.config.revocations;
        let revocations = other.map(|other| own.list_differences(other, MAX_MESSAGE_REVOCATIONS));
        ExchangeRevocations {
            revocations: revocations.unwrap_or_default(),
            bucket_digests: own.get_bucket_digests(),
        }
    }

    pub fn handle_revocations(&self, request: ExchangeRevocations) -> Outcome<ExchangeRevocations> {
        let sequence = match request.revocations.is_empty() {
            true => Sequence::default(),
            false => self.merge_revocations(request.revocations)?.sequence,
        };
        Ok(Reply { value: self.create_exchange(Some(&request.bucket_digests)), sequence })
    }

    /// Starts an exchange with `destination` if its gossip showed other revocations.
    pub fn compare_revocations(self: &Arc<Self>, destination: Destination, digest: u64) {
        if let Err(error) = self.save_revocations() {
            tracing::debug!(%error, "cannot save revocations");
        }
        if digest != self.config.revocations.get_digest()
            && let Ok(permit) = self.revocation_exchange_permit.clone().try_acquire_owned()
        {
            let ring = self.clone();
            self.runtime.spawn(async move {
                ring.exchange_revocations(destination, ring.config.failure_timeout).await;
                drop(permit);
            });
        }
    }

    /// Returns true once `destination` has the same revocations as this peer. Each call may take
    /// `timeout`.
    async fn exchange_revocations(
        self: &Arc<Self>,
        destination: Destination,
        timeout: Duration,
    ) -> bool {
        let mut previous_state: Option<(BucketDigests, u64)> = None;
        loop {
            let other_digests = previous_state.as_ref().map(|(digests, _)| digests);
            let request = Encoded::for_peer(self.create_exchange(other_digests));
            let call =
                self.rpc.call_destination(destination, &request, TrafficClass::Control, None);
            let Some(Ok(reply)) = self.runtime.run_with_timeout(timeout, call).await else {
                return false;
            };
            if let Err(error) = self.merge_revocations(reply.revocations) {
                tracing::warn!(address = %destination.address, "cannot merge revocations: {error}");
                return false;
            }
            if reply.bucket_digests == self.config.revocations.get_bucket_digests() {
                return true;
            }
            let state = Some((reply.bucket_digests, self.config.revocations.get_digest()));
            if state == previous_state {
                return false;
            }
            previous_state = state;
        }
    }

    /// Waits up to `timeout` until the records are durable whose writing had `outcome`.
    pub(super) async fn wait_until_saved(
        &self,
        outcome: Result<(), Refusal>,
        timeout: Duration,
    ) -> Result<(), Refusal> {
        outcome?;
        let sync = self.local_store.wait_for_earlier_writes();
        let result = (self.runtime.run_with_timeout(timeout, sync).await)
            .ok_or_else(|| Refusal::StorageFailed(format!("no sync within {timeout:?}")))?;
        Ok(result?)
    }

    /// Returns true if this peer has the revocation of itself or of its invitation.
    fn has_own_revocation(&self) -> bool {
        let (id, revocations) = (self.get_contact().id, &self.config.revocations);
        let invitation = self.rpc.find_invitation(id).map(Subject::Invitation);
        invitation.into_iter().chain([Subject::Peer(id)]).any(|own| revocations.contains(own))
    }

    /// Makes an operator's revocation durable here and on a few other peers. Returns how many of
    /// those have confirmed it. Fails if this peer was revoked earlier, because only revoked peers
    /// then accept its messages.
    pub async fn install_revocation(
        self: &Arc<Self>,
        revocation: &[u8],
        timeout: Duration,
    ) -> Result<usize, RequestError> {
        let revocation = packing::decode::<Revocation>(revocation)
            .ok()
            .filter(|revocation| revocation.is_signed_by(&self.config.root_public_key))
            .ok_or_else(|| {
                RequestError::Rejected("not a revocation by this network's root key".into())
            })?;
        let was_revoked = self.has_own_revocation() || self.rpc.get_revocation_refusal().is_some();
        (self.wait_until_saved(self.merge_revocations(vec![revocation]).map(drop), timeout).await)
            .map_err(|error| RequestError::Unavailable(format!("revocation not saved: {error}")))?;
        let contacts = self.sample_peers(INITIAL_PEER_COUNT).into_iter();
        let exchanges = contacts.map(|contact| self.exchange_revocations(contact.into(), timeout));
        let confirmations = join_all(exchanges).await;
        if was_revoked || !self.has_own_revocation() && self.rpc.get_revocation_refusal().is_some()
        {
            return Err(RequestError::Unavailable(
                "this peer is revoked, so it cannot spread the revocation: select another peer"
                    .into(),
            ));
        }
        Ok(confirmations.into_iter().filter(|is_equal| *is_equal).count())
    }
}
