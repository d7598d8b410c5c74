//! Spreads chosen entries to the holders that missed their commit. Each then repairs its own fragment.
//!
//! A key whose highest entry is not known to be chosen is decided first.

use std::sync::Arc;

use dorado_core::{
    Entry, Key, SlotSet,
    packing::Rows,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
    read_quorum::PagePurpose,
    repair_policy::Risk,
};
use dorado_net::TrafficClass;
use futures::{FutureExt, future::join_all};

use super::{
    Maintenance,
    suspension::{PassResult, Suspension},
    task::RangeTask,
};
use crate::{
    quorum::{QuorumAnswers, Registers, poll_holders},
    rpc::{
        Encoded, Operation, RpcError,
        messages::{CommitEntries, EntryStatus, MarkSettled, Refusal},
    },
};

/// Entries in one message.
const MAX_BATCH_ENTRIES: usize = 2048;
/// The holders' state after a pass.
struct Spread {
    /// The slots that have, for every key, a chosen entry that is not below any that a holder showed.
    reached: SlotSet,
    /// The slots that had no space for some entries.
    full: SlotSet,
}

impl Maintenance {
    pub(super) async fn run_anti_entropy(self: &Arc<Self>, task: &RangeTask) {
        let mut suspension = Suspension::for_entries();
        loop {
            task.divergence.notified().await;
            let counters = task.route.descriptor.counters;
            let spread = self.spread_entries(task).await;
            if spread.as_ref().is_some_and(|spread| spread.reached == SlotSet::ALL)
                && counters.purged < counters.sealed
            {
                poll_holders(&self.ring, &task.route.descriptor, MarkSettled).await;
                task.request_check();
            }
            self.sleep_with_jitter(self.timing.anti_entropy_interval).await;
            // The leader's surveys start the next pass, also after a failed one.
            let is_blocked = spread.is_some_and(|spread| !spread.full.is_empty());
            let result = if is_blocked { PassResult::StoreFull } else { PassResult::Complete };
            suspension.wait_until_due(self, task, result).await;
        }
    }

    /// A full holder does not keep the others from getting their entries.
    async fn spread_entries(self: &Arc<Self>, task: &RangeTask) -> Option<Spread> {
        let _permit = self.anti_entropy_permits.acquire().await;
        let mut reached = SlotSet::ALL;
        let mut full = SlotSet::EMPTY;
        let descriptor = &task.route.descriptor;
        let mut remainder = Some(task.range.rectangle.interval.clone());
        while let Some(interval) = remainder {
            let query = self.create_entry_query(task, interval);
            let operation =
                Operation::for_maintenance(&self.ring.rpc, TrafficClass::Repair(Risk::Low));
            let read_page = self.compare_entries(
                task,
                &query,
                PagePurpose::AntiEntropy,
                Default::default(),
                SlotSet::EMPTY,
                &operation,
            );
            let QuorumAnswers { answers, quorum: slots, .. } = read_page.await?;
            let merged = answers.merge_pages(slots, &query.interval, query.direction);
            remainder = query.interval.get_remainder(&merged.coverage, query.direction);
            let mut lacking: [Vec<(Key, Entry)>; SLOT_COUNT] = Default::default();
            let mut undecided = Vec::new();
            for row in merged {
                if row.entry.is_copy || row.holders.len() < COMMIT_QUORUM {
                    undecided.push((row.key.clone(), *row.entry));
                    continue;
                }
                for index in slots - row.holders - full {
                    lacking[index].push((row.key.clone(), *row.entry));
                }
            }
            let registers =
                Registers { ring: &self.ring, route: &task.route, operation: &operation };
            match operation.run(registers.decide_entries(&undecided, slots.len())).await {
                Ok(Ok(entries)) => {
                    for ((key, _), entry) in undecided.into_iter().zip(entries) {
                        (slots - full)
                            .into_iter()
                            .for_each(|index| lacking[index].push((key.clone(), entry)));
                    }
                    lacking
                        .iter_mut()
                        .for_each(|rows| rows.sort_by(|first, second| first.0.cmp(&second.0)));
                }
                _ => reached = SlotSet::EMPTY,
            }
            let batches = lacking.iter().enumerate().flat_map(|(index, entries)| {
                entries
                    .chunks(MAX_BATCH_ENTRIES)
                    .map(move |entries| (index, Rows(entries.to_vec())))
            });
            let mut commits = Vec::new();
            for (index, entries) in batches {
                let request =
                    Encoded::for_range(descriptor, CommitEntries(entries, EntryStatus::Chosen));
                let call =
                    self.ring.call_holder(descriptor, index, &request, operation.class, None);
                commits.push(call.map(move |result| (index, result)));
            }
            for (index, result) in operation.run(join_all(commits)).await.ok()? {
                match result {
                    Err(RpcError::Refused(Refusal::Full)) => full.insert(index),
                    result => drop(result.ok()?),
                }
            }
            reached = reached & slots;
        }
        Some(Spread { reached: reached - full, full })
    }
}
