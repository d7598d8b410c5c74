//! Finds the ranges that a revocation would leave with too few complete holders.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Key, KeyInterval, PeerId,
    quorum::{DATA_FRAGMENT_COUNT, STORE_QUORUM},
    region::Role,
    survey::FillState,
};
use dorado_net::Subject;
use futures::{StreamExt, TryStreamExt, stream};

use super::range_listing::{CONCURRENT_SURVEY_COUNT, survey_holders};
use crate::{RangeState, RequestError, coordinator::Coordinator};

impl Coordinator {
    pub async fn check_revocation(
        self: &Arc<Self>,
        subject: Subject,
        start: Key,
        timeout: Duration,
    ) -> Result<Option<Key>, RequestError> {
        if self.config.revocations.contains(subject)
            || self.ring.has_joined() && !self.ring.is_initialized()
        {
            return Ok(None);
        }
        let mut page = self.list_ranges(KeyInterval { start, end: None }, timeout).await?;
        if let Some(gap) = page.unknown.pop() {
            return Err(RequestError::Unavailable(gap.reason));
        }
        let checks: Vec<_> = page
            .ranges
            .iter()
            .map(|range| self.check_remaining_holders(range, subject, timeout))
            .collect();
        stream::iter(checks).buffered(CONCURRENT_SURVEY_COUNT).try_collect::<()>().await?;
        Ok(page.next_key)
    }

    async fn check_remaining_holders(
        &self,
        range: &RangeState,
        subject: Subject,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        // Only a connection shows a peer's invitation, so a holder without one may have any.
        let may_be_revoked = |peer: PeerId| match subject {
            Subject::Peer(id) => peer == id,
            Subject::Invitation(id) => {
                self.ring.rpc.find_invitation(peer).is_none_or(|own| own == id)
            }
            Subject::Credential(_) => false,
        };
        let outcomes = survey_holders(&self.ring, &range.descriptor, timeout).await;
        let earlier_holders = range.descriptor.list_fragment_sources();
        let mut revoked_count =
            earlier_holders.filter(|holder| may_be_revoked(holder.contact.id)).count();
        let mut remaining_count = 0;
        for (slot, outcome) in range.descriptor.slots.iter().zip(outcomes) {
            if may_be_revoked(slot.contact.id) {
                revoked_count += 1;
            } else if let Some(Ok(report)) = outcome {
                let is_filled =
                    report.fill_state == FillState::Complete || report.summary.missing_count == 0;
                remaining_count += usize::from(report.role == Role::Synced && is_filled);
            }
        }
        let rectangle = &range.rectangle;
        if !self.ring.get_directory().list_newer(rectangle, range.descriptor.epoch).is_empty() {
            let message =
                format!("the holders of range {rectangle:?} have just changed: try again");
            return Err(RequestError::Unavailable(message));
        }
        let required_count = match subject {
            Subject::Credential(_) => 0,
            // A peer that the descriptor no longer lists may have the fragment that a value lacks.
            _ if revoked_count == 0 => DATA_FRAGMENT_COUNT,
            _ => STORE_QUORUM,
        };
        if remaining_count >= required_count {
            return Ok(());
        }
        Err(RequestError::Rejected(format!(
            "range {rectangle:?} would keep {remaining_count} holders that are known to have every \
             fragment, and {required_count} are required"
        )))
    }
}
