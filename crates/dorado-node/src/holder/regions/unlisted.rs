//! Finds the entries that no survey counts: a backup of a range that no longer names this peer, the
//! remainder of a range whose other keys have a newer descriptor, and those of a former holder or a spare.

use std::ops::ControlFlow;

use dorado_core::{Direction, Rectangle, region::Region, restore::UnlistedReplica};

use super::{HeldRegion, RegionStore};
use crate::rpc::messages::{FindUnlistedReplicas, Refusal};

impl RegionStore {
    pub fn handle_find_unlisted(
        &self,
        FindUnlistedReplicas(rectangles): FindUnlistedReplicas,
    ) -> Result<Vec<Vec<(Rectangle, UnlistedReplica)>>, Refusal> {
        rectangles.iter().map(|rectangle| self.find_unlisted_replicas(rectangle)).collect()
    }

    /// Returns the entries of all of `rectangle`, or else of each part that this peer has.
    fn find_unlisted_replicas(
        &self,
        rectangle: &Rectangle,
    ) -> Result<Vec<(Rectangle, UnlistedReplica)>, Refusal> {
        let state = self.state.read();
        if let Some(error) = &state.failure {
            return Err(Refusal::StorageFailed(error.to_string()));
        }
        if rectangle.interval.is_empty() {
            return Err(Refusal::Malformed(format!("{rectangle:?} is empty")));
        }
        // A holder that has postponed an adoption answers no survey, although it has its entries.
        let is_postponed = |held: &HeldRegion| held.is_superseded && held.region.has_marks();
        if state.regions.find_overlapping(rectangle).any(|piece| is_postponed(&piece.value)) {
            return Err(Refusal::Full);
        }
        let pieces = state.regions.find_overlapping(rectangle);
        let regions = pieces.map(|piece| (&piece.rectangle, &piece.value.region));
        let mut marks = Region::list_marks(rectangle, regions);
        if let Some(mark) = Region::combine_marks(rectangle, &marks) {
            marks = vec![(rectangle.clone(), mark)];
        }
        let describe_part = |(part, mark)| {
            let fragment_index = self.find_fragment_index(&part)?;
            let is_restored =
                state.regions.find_overlapping(&part).any(|piece| piece.value.region.is_restored);
            let incarnation = self.incarnation;
            Ok((part, UnlistedReplica { incarnation, mark, fragment_index, is_restored }))
        };
        marks.into_iter().map(describe_part).collect()
    }

    /// Returns the index of the first fragment in `rectangle`.
    fn find_fragment_index(&self, rectangle: &Rectangle) -> Result<Option<u8>, Refusal> {
        let mut fragment_index = None;
        self.scan_rows(rectangle, Direction::Forward, |row| {
            fragment_index = row.fragments.first().map(|fragment| fragment.index);
            if fragment_index.is_some() {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })?;
        Ok(fragment_index)
    }
}
