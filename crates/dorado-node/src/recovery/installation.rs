//! Delivers a signed descriptor to its holders, and checks a declaration before any peer learns it.
//!
//! A peer that has learned it spreads it whenever it can, even long after a failed installation. So it
//! is not sent if its installation would fail, or if it has arrived after the recovery of its range.

use std::{pin::pin, sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Direction, Key, KeyInterval, Rectangle,
    descriptor_versions::decode_signed_descriptor,
    quorum::{SLOT_COUNT, STORE_QUORUM},
    region::Role,
};
use futures::future::{Either, join_all, select};

use super::Recovery;
use crate::{
    RequestError,
    quorum::collect_reports,
    ring::{OFFER_QUORUM, Route},
    rpc::messages::{FindArchives, Probe, Survey},
};

const INSTALLATION_POLL_INTERVAL: Duration = Duration::from_millis(25);

impl Recovery {
    pub async fn check_installation(
        &self,
        encoded: &[u8],
        signature: &[u8],
    ) -> Result<(), RequestError> {
        let declared = self.verify_descriptor(encoded, signature)?;
        if !(declared.starts_empty() && declared.has_open_loss) {
            return Ok(());
        }
        self.require_lost_ranges(&declared).await?;
        self.require_running_holders(&declared).await
    }

    /// Fails unless every known range that `declared` would replace is lost.
    async fn require_lost_ranges(&self, declared: &Descriptor) -> Result<(), RequestError> {
        let rectangle = declared.get_rectangle();
        let gaps = self.ring.get_directory().list_gaps(&rectangle);
        let mut parts = rectangle.subtract_all(&gaps);
        while let Some(part) = parts.pop() {
            let range = (self
                .coordinator
                .survey_first_range(&part, Direction::Forward, self.timeout)
                .await)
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

    /// Fails unless enough of the processes that `declared` names answer, or this peer already knows it
    /// or a newer descriptor.
    async fn require_running_holders(&self, declared: &Descriptor) -> Result<(), RequestError> {
        let ring = &self.ring;
        if ring.knows_descriptor(declared) {
            return Ok(());
        }
        let calls = (declared.slots.iter())
            .map(|slot| (slot.contact, ring.send_control(slot.contact, Probe::default())));
        let outcomes = ring.collect_outcomes(calls.collect(), self.timeout).await;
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

    fn verify_descriptor(
        &self,
        encoded: &[u8],
        signature: &[u8],
    ) -> Result<Descriptor, RequestError> {
        if !self.ring.config.root_public_key.verify_signature(encoded, signature) {
            let message = "descriptor is not signed by this network's root key";
            return Err(RequestError::Rejected(message.into()));
        }
        decode_signed_descriptor(encoded).map_err(|error| RequestError::Rejected(error.to_string()))
    }

    /// Sleeps for the timeout, apart from the time in which full holders move their rows to archives.
    async fn wait_for_installation_timeout(&self, descriptor: &Arc<Descriptor>) {
        self.ring.runtime.sleep(self.timeout / 2).await;
        if descriptor.get_generation() > 0 {
            // A request for no keys waits for the adoption itself.
            let interval = KeyInterval { start: Key::default(), end: Some(Key::default()) };
            let descriptors = vec![descriptor.clone()];
            let holders = descriptor.slots.map(|slot| slot.contact);
            self.wait_for_archives(&holders, FindArchives { interval, descriptors }).await;
        }
        self.ring.runtime.sleep(self.timeout / 2).await;
    }

    pub async fn record_saved_generations(
        &self,
        encoded: &[u8],
        signature: &[u8],
        parts: Vec<(u32, Rectangle)>,
    ) -> Result<(), RequestError> {
        let descriptor = self.verify_descriptor(encoded, signature)?;
        let records = parts.into_iter().filter_map(|(generation, part)| {
            let part = part.intersect(&descriptor.get_rectangle())?;
            Some(self.record_generation(&descriptor, generation, part))
        });
        join_all(records).await;
        Ok(())
    }

    pub async fn install_signed_descriptor(
        &self,
        encoded: &[u8],
        signature: &[u8],
    ) -> Result<(), RequestError> {
        let descriptor = Arc::new(self.verify_descriptor(encoded, signature)?);
        self.coordinator.send_policy_to_holders(&descriptor).await?;
        if descriptor.get_generation() > 0 {
            self.record_superseded_generations(&descriptor).await;
            let open_count = self.ring.offer_generation(descriptor.clone()).await;
            if !self.ring.knows_descriptor(&descriptor) {
                return Err(RequestError::Unavailable(format!(
                    "installation failed: {open_count} of {SLOT_COUNT} holders confirmed the descriptor, \
                     {OFFER_QUORUM} required"
                )));
            }
        }
        self.ring.learn_descriptors(std::slice::from_ref(&descriptor));
        let route = Route::for_whole_range(descriptor);
        let mut holder_count = 0;
        let wait_for_holders = async {
            // A descriptor that has a successor was installed before.
            while holder_count < STORE_QUORUM && !self.ring.is_route_superseded(&route) {
                self.ring.runtime.sleep(INSTALLATION_POLL_INTERVAL).await;
                let reports =
                    collect_reports(&self.ring, &route.descriptor, Survey::default(), None).await;
                holder_count = reports.get_slots_with_role(Role::StandIn).len();
            }
        };
        let timer = self.wait_for_installation_timeout(&route.descriptor);
        let is_installed =
            matches!(select(pin!(wait_for_holders), pin!(timer)).await, Either::Left(_));
        is_installed.then_some(()).ok_or_else(|| {
            RequestError::Unavailable(format!(
                "installation failed: {holder_count} of {SLOT_COUNT} holders adopted the descriptor, {STORE_QUORUM} required"
            ))
        })
    }
}
