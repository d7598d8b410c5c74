//! Finds the rows of expired readings, with one seek per station, and refuses new ones.

use std::ops::ControlFlow;

use dorado_core::{
    Direction, Key, KeyInterval, RangeId, Rectangle, region::Role, retention::Cutoffs,
};
use dorado_storage::StoreError;

use super::{
    RegionStore,
    selection::{MAX_BATCH_ROW_COUNT, RowBatch},
};
use crate::rpc::messages::{RangeRequest, Refusal};

/// The seeks after which a batch ends, so that its caller can let other tasks run.
const MAX_BATCH_SEEK_COUNT: usize = 64;

impl RegionStore {
    /// Refuses the writes below `cutoffs` until the epoch of `range` ends. A decree that one holder has
    /// accepted may be decided at any later time, whatever the policy is by then.
    pub fn announce_cutoffs(&self, range: &RangeId, cutoffs: &Cutoffs) {
        if let Some(held) = self.state.write().regions.get_mut(&range.rectangle)
            && held.region.descriptor.epoch == range.epoch
        {
            held.announced_cutoffs =
                held.announced_cutoffs.raise(cutoffs, &range.rectangle.interval);
        }
    }

    /// Fails if `request` is a writer's, and has a key below the present or the announced cutoffs of
    /// `range`. Its row would be discarded, so no answer may count towards an acknowledgement.
    pub fn refuse_expired_writes(
        &self,
        range: &RangeId,
        request: &RangeRequest,
    ) -> Result<(), Refusal> {
        match request {
            RangeRequest::StoreFragments(body) => self.refuse_expired_rows(range, &body.rows.0),
            RangeRequest::CommitEntries(body) => self.refuse_expired_rows(range, &body.0.0),
            _ => Ok(()),
        }
    }

    fn refuse_expired_rows<T>(&self, range: &RangeId, rows: &[(Key, T)]) -> Result<(), Refusal> {
        let state = self.state.read();
        // The request's handler answers for any other epoch.
        let Ok(held) = state.check_range(range, Role::Unsynced) else { return Ok(()) };
        let is_expiring = |key: &Key| {
            held.region.descriptor.cutoffs.is_expired(key) || held.announced_cutoffs.is_expired(key)
        };
        match rows.iter().find(|(key, _)| is_expiring(key)) {
            Some((key, _)) => Err(Refusal::Malformed(format!("key {key:?} has expired"))),
            None => Ok(()),
        }
    }

    /// Returns for each key of `rectangle` the highest cutoff of any region that has it.
    pub fn read_cutoffs(&self, rectangle: &Rectangle) -> Cutoffs {
        let mut descriptors = self.list_descriptors();
        descriptors.retain(|held| held.get_rectangle().overlaps(rectangle));
        let parts = descriptors.iter().map(|held| (&held.interval, &held.cutoffs));
        Cutoffs::combine(&Vec::from_iter(parts), &rectangle.interval)
    }

    /// Collects the first rows of `rectangle` that have expired under `cutoffs`. The batch may be
    /// empty although its remainder is not.
    pub fn select_expired_rows(
        &self,
        rectangle: &Rectangle,
        cutoffs: &Cutoffs,
    ) -> Result<RowBatch<()>, StoreError> {
        let mut batch = RowBatch { rows: Vec::new(), remainder: Some(rectangle.clone()) };
        for _ in 0..MAX_BATCH_SEEK_COUNT {
            let is_open = batch.rows.len() < MAX_BATCH_ROW_COUNT;
            let Some(unvisited) = batch.remainder.take_if(|_| is_open) else { break };
            let (part, is_at_limit) = self.scan_until_kept_reading(&unvisited, cutoffs)?;
            batch.rows.extend(part.rows);
            batch.remainder = part.remainder;
            if is_at_limit {
                break;
            }
        }
        Ok(batch)
    }

    /// Collects expired rows until later ones can be skipped. Also returns whether it has stopped at
    /// the limit of rows instead.
    fn scan_until_kept_reading(
        &self,
        rectangle: &Rectangle,
        cutoffs: &Cutoffs,
    ) -> Result<(RowBatch<()>, bool), StoreError> {
        let (mut rows, mut visited_count) = (Vec::new(), 0);
        let mut next_start: Option<Key> = None;
        self.scan_rows(rectangle, Direction::Forward, |row| {
            visited_count += 1;
            if visited_count > MAX_BATCH_ROW_COUNT {
                next_start = Some(row.key.into());
            } else if cutoffs.is_expired(row.key) {
                rows.push((row.key.into(), ()));
            } else {
                next_start = cutoffs.find_next_candidate(row.key);
            }
            if next_start.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        let interval = next_start.map(|start| KeyInterval { start, ..rectangle.interval.clone() });
        let interval = interval.filter(|interval| !interval.is_empty());
        let remainder = interval.map(|interval| rectangle.with_interval(interval));
        Ok((RowBatch { rows, remainder }, visited_count > MAX_BATCH_ROW_COUNT))
    }
}
