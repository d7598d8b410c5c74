//! Decides which spares this peer keeps. It gives one up by asking the leader to delist it, and then
//! leaves the range as a former holder does.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{
    Direction, HashInterval, PeerId, RangeId,
    descriptor::EarlierHolder,
    packing,
    placement::estimate_slot_bytes,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    region::Role,
    spares::{MAX_SPARES_PER_SLOT, SpareChange},
};
use futures::future::join;

use crate::{
    maintenance::{Maintenance, task::RangeTask},
    rpc::{
        Outcome,
        messages::{Refusal, UpdateSpare},
    },
};

impl Maintenance {
    pub fn handle_update_spare(
        &self,
        sender: PeerId,
        range: &RangeId,
        request: UpdateSpare,
    ) -> Outcome<bool> {
        if let Ok(task) = self.get_task(range) {
            task.state.lock().last_update_time = Some(self.runtime.now());
        }
        if !request.rows.0.is_empty() {
            let budget = self.holder.get_spare_budget();
            if budget.get_excess_bytes() > 0 {
                self.spare_transfers.excess_signal.notify_one();
            }
            if !budget.accepts_updates() {
                return Err(Refusal::Full);
            }
        }
        let outcome = self.regions.update_spare(range, &request);
        if matches!(outcome, Err(Refusal::Superseded(_))) && !request.rows.0.is_empty() {
            self.regions.keep_late_rows(sender, range, &request);
        }
        outcome
    }

    /// The task of a spare, which runs until the epoch ends.
    pub(in crate::maintenance) async fn keep_spare(self: &Arc<Self>, task: &RangeTask) {
        join(self.release_former_fragments(task), self.watch_range(task)).await;
    }

    /// Hands off the fragments that a former holder has, and the present one has no entry for.
    async fn release_former_fragments(self: &Arc<Self>, task: &RangeTask) {
        let read_state = || {
            self.regions.read_region(&task.range, Role::Unsynced, |held| {
                let surplus_count = held.summary.unreferenced_count + held.summary.foreign_count;
                (surplus_count, held.region.has_only_copies)
            })
        };
        loop {
            match read_state().map(|reply| reply.value) {
                Ok((0, true)) => return,
                Ok((1.., _)) => self.hand_off_surplus(task).await,
                _ => self.sleep_with_jitter(self.timing.spare_update_interval).await,
            }
        }
    }

    /// Notices that this peer was delisted without being told.
    async fn watch_range(self: &Arc<Self>, task: &RangeTask) {
        let mut delay = self.timing.spare_update_interval;
        loop {
            self.sleep_with_jitter(delay).await;
            delay = self.timing.spare_check_interval;
            let last_update_time = task.state.lock().last_update_time;
            let is_recent = |time| self.runtime.now() < time + self.timing.spare_contact_timeout;
            if !last_update_time.is_some_and(is_recent) {
                let reports = self.survey_holders(task).await;
                if reports.get_slots_with_role(Role::Unsynced).len() < PAXOS_QUORUM {
                    self.ring.start_refresh(&task.route);
                }
            }
        }
    }

    /// Gives up spares whenever they exceed this peer's budget.
    pub(in crate::maintenance) async fn limit_spares(&self) {
        loop {
            let interval = self.runtime.add_jitter(self.timing.spare_update_interval);
            let signal = self.spare_transfers.excess_signal.notified();
            if self.runtime.run_with_timeout(interval, signal).await.is_some() {
                self.runtime.sleep(self.timing.admission_lifetime).await;
            }
            let budget = self.holder.get_spare_budget();
            let mut excess_bytes = budget.get_excess_bytes();
            self.regions.publish_evictable_bytes();
            if excess_bytes == 0 && budget.keeps_redundant_spares() {
                continue;
            }
            let mut spares: Vec<_> = (self.list_tasks().into_iter())
                .filter_map(|task| {
                    let spares = task.route.descriptor.list_spares(task.spare_index?);
                    let mut live_spares =
                        spares.filter(|spare| !self.ring.is_suspected(spare.contact.id));
                    let is_redundant = live_spares.next()?.contact.id != self.ring.get_id();
                    let has_other = is_redundant || live_spares.next().is_some();
                    Some((is_redundant, has_other, task.clone()))
                })
                .collect();
            // A slot with another spare loses least. Otherwise each peer has its own order, so that
            // the spares that a split has inherited do not all leave the same part.
            spares.sort_by_cached_key(|(is_redundant, has_other, task)| {
                let name = packing::encode(&(self.ring.get_id(), &task.range.rectangle));
                (!is_redundant, !has_other, HashInterval::from_key(&name).get_start())
            });
            for (is_redundant, _, task) in spares {
                if (excess_bytes > 0 || is_redundant && !budget.keeps_redundant_spares())
                    && let Ok(summary) = self.regions.get_summary(&task.range, Role::Unsynced)
                {
                    excess_bytes = excess_bytes.saturating_sub(estimate_slot_bytes(&summary));
                    self.request_spare_change(&task, SpareChange::Remove(self.ring.get_id()));
                }
            }
        }
    }

    /// Asks to be listed as a spare, if this peer has returned with a copy that the range no longer
    /// counts. Completes if that is not granted.
    pub(in crate::maintenance) async fn offer_spare(self: &Arc<Self>, task: &RangeTask) {
        if !task.was_removed_in_absence {
            return;
        }
        let deadline = task.start_time + self.timing.spare_offer_duration;
        while self.runtime.now() < deadline
            && let Some(slot_index) = self.find_offered_slot(task)
        {
            let spare = EarlierHolder { contact: self.ring.get_contact(), slot_index };
            self.request_spare_change(task, SpareChange::Add(spare));
            self.sleep_with_jitter(self.timing.spare_update_interval).await;
        }
    }

    /// Returns the slot whose fragments this peer has, if both have room for it as a spare.
    fn find_offered_slot(&self, task: &RangeTask) -> Option<u8> {
        let mut slot_index = None;
        let scan = self.regions.scan_rows(&task.range.rectangle, Direction::Forward, |row| {
            slot_index = row.fragments.first().map(|info| info.index % SLOT_COUNT as u8);
            if slot_index.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        let slot_index = scan.ok().and(slot_index)?;
        let summary = self.regions.get_summary(&task.range, Role::Unsynced).ok()?;
        let load = self.holder.get_load_for(&task.range.rectangle);
        let spare_count = task.route.descriptor.list_spares(slot_index.into()).count();
        let keeps_redundant = self.holder.get_spare_budget().keeps_redundant_spares();
        let max_count = if keeps_redundant { MAX_SPARES_PER_SLOT } else { 1 };
        (spare_count < max_count && load.can_keep_spare(estimate_slot_bytes(&summary)))
            .then_some(slot_index)
    }
}
