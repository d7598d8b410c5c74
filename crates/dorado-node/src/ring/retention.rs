//! Stores the newest retention policy, and spreads it.
//!
//! Every gossip reply has the rank of its sender's policy. A peer that sees another rank than its
//! own exchanges the two policies, and both keep the higher.

use std::{sync::Arc, time::Duration};

use dorado_core::{Contact, packing, retention::RetentionPolicy};
use dorado_net::{Destination, PolicyRank, SignedPolicy, TrafficClass};
use dorado_storage::StoreError;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::Ring;
use crate::{
    RequestError,
    rpc::{
        Encoded, Outcome, Reply,
        messages::{ExchangePolicy, PolicyReply, Refusal},
    },
};

/// Peers with which an operator's request exchanges the policy before it returns.
const INITIAL_PEER_COUNT: usize = 8;

pub const POLICY_RECORD_NAME: &[u8] = b"retention";

pub(super) struct KnownPolicy {
    newest: Mutex<Option<(PolicyRank, Arc<SignedPolicy>)>>,
    /// The rank of the policy in the store.
    saved_rank: Mutex<Option<PolicyRank>>,
    change_signal: Notify,
    exchange_permit: Arc<Semaphore>,
}

impl KnownPolicy {
    pub fn new(stored: Option<SignedPolicy>) -> KnownPolicy {
        KnownPolicy {
            saved_rank: Mutex::new(stored.as_ref().map(SignedPolicy::compute_rank)),
            newest: Mutex::new(stored.map(|signed| (signed.compute_rank(), Arc::new(signed)))),
            change_signal: Notify::new(),
            exchange_permit: Arc::new(Semaphore::new(1)),
        }
    }
}

impl Ring {
    pub fn get_policy(&self) -> Option<Arc<SignedPolicy>> {
        self.policy.newest.lock().as_ref().map(|(_, signed)| signed.clone())
    }

    pub(super) fn get_policy_rank(&self) -> Option<PolicyRank> {
        self.policy.newest.lock().as_ref().map(|(rank, _)| *rank)
    }

    /// Completes once the policy has changed since the last call.
    pub async fn wait_for_new_policy(&self) {
        self.policy.change_signal.notified().await;
    }

    /// Applies `signed`, unless a policy of at least its rank is known.
    fn merge_policy(&self, signed: Arc<SignedPolicy>) -> Result<(), Refusal> {
        let rank = signed.compute_rank();
        let mut newest = self.policy.newest.lock();
        if newest.as_ref().is_some_and(|(known_rank, _)| *known_rank >= rank) {
            return Ok(());
        }
        if !signed.is_signed_by(&self.config.root_public_key) {
            return Err(Refusal::Forbidden("this network's root key did not sign it".into()));
        }
        tracing::info!(policy = ?signed.policy, "the retention policy has changed");
        *newest = Some((rank, signed));
        drop(newest);
        self.policy.change_signal.notify_one();
        if let Err(error) = self.save_policy() {
            tracing::warn!(%error, "cannot save the retention policy; each gossip tries again");
        }
        Ok(())
    }

    /// Writes the policy, unless the store has it.
    fn save_policy(&self) -> Result<(), StoreError> {
        let mut saved_rank = self.policy.saved_rank.lock();
        let newest = self.policy.newest.lock().clone();
        if let Some((rank, signed)) = newest.filter(|(rank, _)| Some(*rank) != *saved_rank) {
            let record = (POLICY_RECORD_NAME.to_vec(), packing::encode(&signed));
            self.local_store.write_records(vec![record])?;
            *saved_rank = Some(rank);
        }
        Ok(())
    }

    /// The reply to a new policy leaves once its record is durable.
    pub fn handle_exchange_policy(&self, request: ExchangePolicy) -> Outcome<PolicyReply> {
        let sent_rank = request.0.as_ref().map(|signed| signed.compute_rank());
        let is_new = sent_rank > self.get_policy_rank();
        request.0.into_iter().try_for_each(|signed| self.merge_policy(signed))?;
        let value = PolicyReply {
            newer_policy: self.get_policy().filter(|own| Some(own.compute_rank()) > sent_rank),
            unix_time: self.runtime.get_unix_time(),
        };
        Ok(Reply { value, sequence: if is_new { self.local_store.get_last_sequence() } else { 0 } })
    }

    /// Starts an exchange with `destination` if its gossip showed another policy.
    pub(super) fn compare_policy(
        self: &Arc<Self>,
        destination: Destination,
        rank: Option<PolicyRank>,
    ) {
        if let Err(error) = self.save_policy() {
            tracing::debug!(%error, "cannot save the retention policy");
        }
        if rank != self.get_policy_rank()
            && let Ok(permit) = self.policy.exchange_permit.clone().try_acquire_owned()
        {
            let ring = self.clone();
            self.runtime.spawn(async move {
                ring.exchange_policy(destination).await;
                drop(permit);
            });
        }
    }

    /// Returns the Unix time of `destination`, once both peers have the newer policy.
    async fn exchange_policy(self: &Arc<Self>, destination: Destination) -> Option<Duration> {
        let request = Encoded::for_peer(ExchangePolicy(self.get_policy()));
        let call = self.rpc.call_destination(destination, &request, TrafficClass::Control, None);
        let reply = self.runtime.run_with_timeout(self.config.failure_timeout, call).await?.ok()?;
        reply.newer_policy.into_iter().try_for_each(|signed| self.merge_policy(signed)).ok()?;
        Some(reply.unix_time)
    }

    /// Exchanges the policy with `contacts`. Returns the Unix time of each that has answered.
    pub async fn exchange_policies(self: &Arc<Self>, contacts: Vec<Contact>) -> Vec<Duration> {
        let exchanges = contacts.into_iter().map(|contact| self.exchange_policy(contact.into()));
        join_all(exchanges).await.into_iter().flatten().collect()
    }

    /// Returns the newest policy of this peer and a few others, and how many of those have it now.
    pub async fn read_policy(self: &Arc<Self>) -> (RetentionPolicy, usize) {
        let peer_count = self.exchange_policies(self.sample_peers(INITIAL_PEER_COUNT)).await.len();
        (self.get_policy().map(|signed| signed.policy.clone()).unwrap_or_default(), peer_count)
    }

    /// Makes an operator's policy durable here, and sends it to a few other peers. Returns how many of
    /// those have confirmed it.
    pub async fn install_policy(
        self: &Arc<Self>,
        signed: &[u8],
        timeout: Duration,
    ) -> Result<usize, RequestError> {
        let reject = |reason: String| RequestError::Rejected(format!("policy refused: {reason}"));
        let signed = packing::decode::<SignedPolicy>(signed)
            .ok()
            .filter(|signed| signed.is_signed_by(&self.config.root_public_key))
            .ok_or_else(|| reject("this network's root key did not sign it".into()))?;
        signed.policy.validate().map_err(|error| reject(error.to_string()))?;
        let policy = signed.policy.clone();
        self.merge_policy(Arc::new(signed)).map_err(|refusal| reject(refusal.to_string()))?;
        let saving = self.wait_until_saved(self.save_policy().map_err(Refusal::from), timeout);
        (saving.await)
            .map_err(|error| RequestError::Unavailable(format!("policy not saved: {error}")))?;
        match self.read_policy().await {
            (newest, peer_count) if newest == policy => Ok(peer_count),
            (newest, _) => Err(reject(format!("the one with serial {} is newer", newest.serial))),
        }
    }
}
