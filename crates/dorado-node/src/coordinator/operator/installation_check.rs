//! Checks a signed declaration of a loss before any peer learns it.
//!
//! A peer that has learned it spreads it whenever it can, even long after a failed installation. So it
//! is not sent if its installation would fail, or if it has arrived after the recovery of its range.

use std::{sync::Arc, time::Duration};

use dorado_core::{Descriptor, Direction, quorum::STORE_QUORUM};
use futures::future::select_ok;

use crate::{
    RequestError,
    coordinator::Coordinator,
    rpc::messages::{Probe, Publish},
};

impl Coordinator {
    pub async fn check_installation(
        self: &Arc<Self>,
        encoded: &[u8],
        signature: &[u8],
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let declared = self.verify_descriptor(encoded, signature)?;
        if !(declared.starts_empty() && declared.has_open_loss) {
            return Ok(());
        }
        self.require_lost_ranges(&declared, timeout).await?;
        self.require_running_holders(&declared, timeout).await
    }

    /// Fails unless every known range that `declared` would replace is lost.
    async fn require_lost_ranges(
        self: &Arc<Self>,
        declared: &Descriptor,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let rectangle = declared.get_rectangle();
        let gaps = self.ring.get_directory().list_gaps(&rectangle);
        let mut parts = rectangle.subtract_all(&gaps);
        while let Some(part) = parts.pop() {
            let range = (self.survey_first_range(&part, Direction::Forward, timeout).await)
                .map_err(|reason| {
                    RequestError::Unavailable(format!("the declaration was not sent: {reason}"))
                })?;
            if range.descriptor.epoch < declared.epoch && !range.is_lost() {
                return Err(RequestError::Rejected(format!(
                    "the declaration was not sent: range {:?} is not lost, because {} of its holders can vote",
                    range.rectangle, range.voter_count
                )));
            }
            parts.extend(part.subtract(&range.rectangle));
        }
        Ok(())
    }

    /// Returns true if this peer knows `declared` or a newer descriptor.
    fn knows_descriptor(&self, declared: &Descriptor) -> bool {
        let directory = self.ring.get_directory();
        !directory.list_newer(&declared.get_rectangle(), declared.epoch - 1).is_empty()
    }

    /// Sends `declared` to its other holders, and fails unless one confirms it. A peer that has been cut
    /// off must not learn it, or it would spread it whenever it returned.
    pub(super) async fn send_to_other_holders(
        &self,
        declared: &Arc<Descriptor>,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        if declared.get_generation() == 0 || self.knows_descriptor(declared) {
            return Ok(());
        }
        let others = declared.slots.iter().filter(|slot| slot.contact.id != self.ring.get_id());
        let calls = others
            .map(|slot| self.ring.send_control(slot.contact, Publish(vec![declared.clone()])));
        match self.runtime.run_with_timeout(timeout, select_ok(calls)).await {
            Some(Ok(_)) => Ok(()),
            _ => Err(RequestError::Unavailable(
                "installation failed: no other holder confirmed the descriptor".into(),
            )),
        }
    }

    /// Fails unless enough of the processes that `declared` names answer, or this peer already knows it
    /// or a newer descriptor.
    async fn require_running_holders(
        &self,
        declared: &Descriptor,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let ring = &self.ring;
        if self.knows_descriptor(declared) {
            return Ok(());
        }
        let calls = (declared.slots.iter())
            .map(|slot| (slot.contact, ring.send_control(slot.contact, Probe::default())));
        let outcomes = ring.collect_outcomes(calls.collect(), timeout).await;
        let running_count = (declared.slots.iter().zip(outcomes))
            .filter(|(slot, outcome)| {
                matches!(outcome, Some(Ok(reply)) if reply.load.incarnation == slot.incarnation)
            })
            .count();
        if running_count < STORE_QUORUM {
            return Err(RequestError::Unavailable(format!(
                "the declaration was not sent: {running_count} of its holders answered and have not \
                 restarted, {STORE_QUORUM} required"
            )));
        }
        Ok(())
    }
}
