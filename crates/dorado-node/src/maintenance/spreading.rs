//! Moves the slots of a hot range away from peers that have other hot slots.
//!
//! One live holder is replaced per epoch, and only while all 14 are synced. A new partition needs up
//! to 14 such moves, and has almost no data. So its leader waits only for each newcomer's Sync, and
//! looks for the next one meanwhile. The fragments follow once, from the earlier holders, at the end.

use std::sync::Arc;

use dorado_core::{
    Activity, Contact, Descriptor, SlotSet,
    hotspot::{HOT_CANDIDATE_COUNT, SPREADING_SEARCH_COUNT, choose_hot_move},
    placement::{PeerLoad, estimate_slot_bytes},
    quorum::{MAX_EARLIER_HOLDERS, MAX_JOINING_SLOTS},
    reconfiguration::Successor,
    region::Role,
    survey::{FillState, Reports},
};
use dorado_net::TrafficClass;
use futures::future::{join, join_all};

use super::{Maintenance, task::RangeTask};
use crate::rpc::{
    Encoded,
    messages::{ProbeTraffic, Survey, TrafficReply},
};

pub enum SpreadingStep {
    Moved,
    /// A holder is not ready for the next move.
    Waiting,
    /// No move would even out the hot slots.
    Even,
}

impl Maintenance {
    /// Delays the transfers of an epoch that will probably end before they do.
    pub(super) async fn wait_while_spreading(&self, descriptor: &Descriptor) {
        if descriptor.activity == Activity::Spreading {
            self.runtime.sleep(self.timing.failure_timeout).await;
        }
    }

    /// Returns those of `contacts` that answer, with their loads.
    pub(super) async fn probe_traffic(
        self: &Arc<Self>,
        contacts: Vec<Contact>,
    ) -> Vec<(Contact, TrafficReply)> {
        let probe_peer = async |contact: Contact| {
            let probe = self.ring.send_control(contact, ProbeTraffic::default());
            Some((contact, self.ring.rpc.await_briefly(probe).await?))
        };
        join_all(contacts.into_iter().map(probe_peer)).await.into_iter().flatten().collect()
    }

    /// Applies at most one move to `successor`. Every holder must have answered the survey.
    pub(super) async fn move_hot_slot(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        successor: &mut Successor,
    ) -> SpreadingStep {
        let current = &task.route.descriptor;
        let unsynced = SlotSet::ALL - reports.get_slots_with_role(Role::Synced);
        let filling = reports.select_slots(|report| report.fill_state == FillState::Filling);
        let is_ready = match current.is_partition() {
            true => unsynced.len() <= 1,
            false => unsynced.is_empty() && filling.is_empty(),
        };
        if !is_ready {
            return SpreadingStep::Waiting;
        }
        // The holders that may fail next must fit in the list too.
        let listed_count = successor.get_descriptor().earlier_holders.len();
        let find_move = async {
            let has_space = listed_count + MAX_JOINING_SLOTS < MAX_EARLIER_HOLDERS;
            if has_space { self.find_hot_move(task, reports).await } else { None }
        };
        let await_sync = async {
            for index in unsynced {
                let incarnation = current.slots[index].incarnation;
                self.wait_for_sync(task, index).await?;
                successor.record_holder(index, true, incarnation);
            }
            Some(())
        };
        match join(find_move, await_sync).await {
            (_, None) => SpreadingStep::Waiting,
            (None, _) => SpreadingStep::Even,
            (Some((index, contact, load)), _) => {
                successor.replace_holder(index, contact, load.incarnation);
                SpreadingStep::Moved
            }
        }
    }

    /// Returns once the holder of slot `index` is synced, or `None` after a failure timeout.
    async fn wait_for_sync(self: &Arc<Self>, task: &RangeTask, index: usize) -> Option<()> {
        let descriptor = &task.route.descriptor;
        let timeout = self.timing.failure_timeout;
        let request = Encoded::for_range(descriptor, Survey::default());
        let poll_holder = async {
            loop {
                self.runtime.sleep(self.timing.sync_poll_interval).await;
                let call =
                    self.ring.call_holder(descriptor, index, &request, TrafficClass::Control, None);
                if call.await.ok()?.0.role == Role::Synced {
                    return Some(());
                }
            }
        };
        self.runtime.run_with_timeout(timeout, poll_holder).await?
    }

    /// Returns a slot, and a peer that has reserved it.
    async fn find_hot_move(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
    ) -> Option<(usize, Contact, PeerLoad)> {
        let current = &task.route.descriptor;
        let holders =
            reports.0.iter().flatten().map(|report| (report.load.clone(), report.traffic));
        let holders = Vec::from_iter(holders);
        let loads = reports.list_loads();
        holders.iter().find(|(_, traffic)| traffic.hot_slot_count >= 2)?;
        let summary = reports.find_largest_summary()?;
        let slot_bytes = estimate_slot_bytes(&summary);
        let size_filter = self.build_size_filter(current, reports, &summary);
        // The leader's slot goes first, which takes the proposals off the congested holders.
        let choose_slot = |reply: &TrafficReply| {
            choose_hot_move(&holders, (&reply.load, reply.traffic), slot_bytes, task.slot_index?)
        };
        let is_spreading = current.activity == Activity::Spreading;
        for _ in 0..if is_spreading { SPREADING_SEARCH_COUNT } else { 1 } {
            let contacts = self.choose_contacts(current, &loads, 0, HOT_CANDIDATE_COUNT);
            let mut candidates = self.probe_traffic(contacts).await;
            candidates.retain(|(_, reply)| {
                size_filter.accepts_peer(&reply.load) && choose_slot(reply).is_some()
            });
            candidates.sort_by_key(|(_, reply)| (reply.traffic.hot_slot_count, reply.traffic.load));
            for (contact, TrafficReply { traffic, .. }) in candidates {
                // Other ranges may have chosen the same peer since.
                let reservation = Some((task.range.rectangle.clone(), traffic.hot_slot_count));
                let probe = self.ring.send_control(contact, ProbeTraffic { reservation });
                let replies = join(self.ring.rpc.await_briefly(probe), self.has_slow_disk(contact));
                if let (Some(reply), has_slow_disk) = replies.await
                    && reply.traffic.hot_slot_count <= traffic.hot_slot_count
                    && let Some(index) = choose_slot(&reply)
                    && (loads[index].has_slow_disk || !has_slow_disk)
                {
                    return Some((index, contact, reply.load));
                }
            }
        }
        None
    }
}
