//! Spreads entries to the holders that missed their commit. Each then repairs its own fragment.

use std::sync::Arc;

use dorado_core::repair_policy::Risk;
use dorado_core::{Entry, Key, SlotSet, packing::Rows, quorum::SLOT_COUNT};
use dorado_net::TrafficClass;
use futures::future::join_all;

use super::task::RangeTask;
use crate::{
    client::{Collection, PagePurpose},
    peer::Peer,
    rpc::{
        Encoded, Operation,
        messages::{CommitEntries, MarkSettled},
    },
};

/// Entries in one message.
const MAX_BATCH_ENTRIES: usize = 2048;

impl Peer {
    pub(super) async fn run_anti_entropy(self: &Arc<Self>, task: &RangeTask) {
        loop {
            task.divergence.notified().await;
            let counters = task.route.descriptor.counters;
            if self.spread_entries(task).await == Some(SlotSet::ALL)
                && counters.purged < counters.sealed
            {
                self.poll_holders(&task.route.descriptor, MarkSettled).await;
                task.request_check();
            }
            // A busy range always has writes in flight, and so always looks divergent.
            self.sleep_with_jitter(self.config.failure_timeout * 4).await;
        }
    }

    /// Returns the slots that now have, for every key, the newest entry that any holder showed.
    async fn spread_entries(self: &Arc<Self>, task: &RangeTask) -> Option<SlotSet> {
        let _permit = self.tasks.anti_entropy_permits.acquire().await;
        let mut reached = SlotSet::ALL;
        let descriptor = &task.route.descriptor;
        let mut remainder = Some(task.range.rectangle.interval.clone());
        while let Some(interval) = remainder {
            let query = self.create_entry_query(task, interval);
            let operation = Operation::for_maintenance(self, TrafficClass::Repair(Risk::Low));
            let collection =
                self.collect_answers(&task.route, &query, PagePurpose::AntiEntropy, &operation);
            let Collection { answers, quorum: slots, .. } =
                operation.run(collection).await.ok()?.ok()?;
            let merged = answers.merge_pages(slots, &query.interval, query.direction);
            remainder = query.interval.get_remainder(&merged.coverage, query.direction);
            let mut lacking: [Vec<(Key, Entry)>; SLOT_COUNT] = Default::default();
            for row in merged {
                for index in slots - row.holders {
                    lacking[index].push((row.key.clone(), *row.entry));
                }
            }
            let batches = lacking.iter().enumerate().flat_map(|(index, entries)| {
                entries
                    .chunks(MAX_BATCH_ENTRIES)
                    .map(move |entries| (index, Rows(entries.to_vec())))
            });
            let mut commits = Vec::new();
            for (index, entries) in batches {
                let request = Encoded::for_range(descriptor, CommitEntries(entries));
                commits.push(self.call_holder(descriptor, index, &request, operation.class, None));
            }
            operation.run(join_all(commits)).await.ok()?.into_iter().try_for_each(Result::ok)?;
            reached = reached & slots;
        }
        Some(reached)
    }
}
