//! Refuses the writes of expired keys, and carries retention into a new generation.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Key,
    quorum::SLOT_COUNT,
    retention::{CLOCK_QUORUM, Cutoffs, select_agreed_time},
};

use super::Coordinator;
use crate::{RangeState, RequestError, rpc::messages::ReadCutoffs};

/// Every set of holders whose clocks raise a cutoff includes one of this many.
const MIN_INFORMED_HOLDER_COUNT: usize = SLOT_COUNT - CLOCK_QUORUM + 1;

/// Returns the error that ends a write, if `key` has expired in `descriptor`. `has_sent_entry` says
/// that an earlier attempt may have taken effect, before the key expired.
pub(super) fn find_expiry_error(
    descriptor: &Descriptor,
    key: &Key,
    has_sent_entry: bool,
) -> Option<RequestError> {
    descriptor.cutoffs.is_expired(key).then(|| {
        let reason = format!("write refused: the retention policy has expired key {key:?}");
        if has_sent_entry {
            RequestError::Unavailable(reason)
        } else {
            RequestError::Rejected(reason)
        }
    })
}

impl Coordinator {
    /// Returns the highest cutoffs that any member of the lost `range` has, or that the policy sets by
    /// their clocks, so that no backup brings an expired row back. Fails if a surviving holder does not
    /// answer while a policy is known.
    pub async fn collect_cutoffs(
        &self,
        range: &RangeState,
        timeout: Duration,
    ) -> Result<Cutoffs, RequestError> {
        let interval = &range.rectangle.interval;
        let listed = &range.descriptor;
        let mut cutoffs = Cutoffs::combine(&[(&listed.interval, &listed.cutoffs)], interval);
        if self.ring.get_policy().is_none() {
            return Ok(cutoffs);
        }
        let calls = listed.list_members().map(|member| {
            (member, self.ring.send_control(member, ReadCutoffs(range.rectangle.clone())))
        });
        let outcomes = self.ring.collect_outcomes(calls.collect(), timeout).await;
        let mut answering_members = Vec::new();
        for (member, outcome) in listed.list_members().zip(outcomes) {
            let slot_index = listed.find_slot(member.id);
            if let Some(Ok(reported)) = outcome {
                cutoffs = cutoffs.raise(&reported, interval);
                answering_members.push(member);
            } else if range
                .surviving_holders
                .iter()
                .any(|holder| Some(holder.slot_index) == slot_index)
            {
                return Err(RequestError::Unavailable(format!(
                    "peer {} did not report its cutoffs within {timeout:?}: try again",
                    member.id
                )));
            }
        }
        let unix_time = select_agreed_time(self.ring.exchange_policies(answering_members).await);
        if let Some((unix_time, signed)) = unix_time.zip(self.ring.get_policy()) {
            cutoffs = cutoffs.raise(&signed.policy.compute_cutoffs(unix_time), interval);
        }
        Ok(cutoffs)
    }

    /// Gives enough holders of a signed `descriptor` this peer's policy before they can decide
    /// anything. Restored holders may have a policy with shorter periods.
    pub async fn send_policy_to_holders(
        self: &Arc<Self>,
        descriptor: &Descriptor,
    ) -> Result<(), RequestError> {
        if self.ring.get_policy().is_none() {
            return Ok(());
        }
        let holders = descriptor.slots.iter().map(|slot| slot.contact).collect();
        match self.ring.exchange_policies(holders).await.len() {
            count if count >= MIN_INFORMED_HOLDER_COUNT => Ok(()),
            count => Err(RequestError::Unavailable(format!(
                "installation failed: {count} holders confirmed the retention policy, {MIN_INFORMED_HOLDER_COUNT} required"
            ))),
        }
    }
}
