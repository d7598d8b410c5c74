//! Describes the held ranges for display. A call sends a bounded number of surveys.

use std::{sync::Arc, time::Duration};

use dorado_core::{Descriptor, Rectangle, SlotSet, quorum::SLOT_COUNT};
use futures::future::join_all;

use super::Maintenance;
use crate::{HeldRange, quorum::collect_reports, rpc::messages::Survey};

/// Degraded ranges whose holders one call surveys, at most.
const MAX_SURVEY_COUNT: usize = 16;

impl Maintenance {
    pub async fn describe_ranges(self: &Arc<Self>, timeout: Duration) -> Vec<HeldRange> {
        let mut ranges = Vec::new();
        for piece in self.regions.list_regions(&Rectangle::default()) {
            let Some(slot_index) = piece.value.slot_index.map(usize::from) else { continue };
            let descriptor = piece.value.region.descriptor.clone();
            let range = HeldRange {
                interval: piece.rectangle.interval,
                summary: piece.value.summary,
                live_fragment_count: self.estimate_live_fragments(&descriptor),
                is_surveyed: false,
                has_open_loss: descriptor.has_open_loss,
            };
            ranges.push((range, descriptor, slot_index));
        }
        // A descriptor lists a holder as filling until every holder has settled, so the estimate
        // is too low exactly where it matters.
        let mut degraded: Vec<_> = ranges
            .iter_mut()
            .filter(|(range, ..)| range.live_fragment_count < SLOT_COUNT)
            .collect();
        degraded.sort_by_key(|(range, ..)| range.live_fragment_count);
        degraded.truncate(MAX_SURVEY_COUNT);
        join_all(degraded.into_iter().map(async |(range, descriptor, slot_index)| {
            let survey = collect_reports(&self.ring, descriptor, Survey::default(), None);
            let Some(reports) = self.runtime.run_with_timeout(timeout, survey).await else {
                return;
            };
            // This peer refuses its own survey if the descriptor was superseded meanwhile.
            if reports.0[*slot_index].is_some() {
                range.live_fragment_count = reports.count_assured_fragments();
                range.is_surveyed = true;
            }
        }))
        .await;
        ranges.into_iter().map(|(range, ..)| range).collect()
    }

    fn estimate_live_fragments(&self, descriptor: &Descriptor) -> usize {
        let filled = SlotSet::from_predicate(|index| {
            descriptor.slots[index].is_recorded_synced() && !descriptor.is_slot_filling(index)
        });
        let task = self.get_task(&descriptor.get_id());
        let is_degraded = task.is_ok_and(|task| task.is_degraded());
        let live_count = (filled - self.ring.get_suspected_slots(descriptor)).len();
        live_count.min(SLOT_COUNT - usize::from(is_degraded))
    }
}
