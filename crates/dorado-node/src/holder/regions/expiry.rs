//! Finds the rows of expired readings, with one seek per station.

use std::ops::ControlFlow;

use dorado_core::{Direction, Key, KeyInterval, Rectangle, retention::Cutoffs};
use dorado_storage::StoreError;

use super::{
    RegionStore,
    selection::{MAX_BATCH_ROW_COUNT, RowBatch},
};

/// The seeks after which a batch ends, so that its caller can let other tasks run.
const MAX_BATCH_SEEK_COUNT: usize = 256;

impl RegionStore {
    /// Collects the first rows of `rectangle` that have expired under `cutoffs`. The batch may be
    /// empty although its remainder is not.
    pub async fn select_expired_rows(
        &self,
        rectangle: &Rectangle,
        cutoffs: &Cutoffs,
    ) -> Result<RowBatch<()>, StoreError> {
        let mut batch = RowBatch { rows: Vec::new(), remainder: Some(rectangle.clone()) };
        for _ in 0..MAX_BATCH_SEEK_COUNT {
            let is_open = batch.rows.len() < MAX_BATCH_ROW_COUNT;
            let Some(unvisited) = batch.remainder.take_if(|_| is_open) else { break };
            // The oldest rows are the least likely to be in the page cache.
            let scan = || self.scan_until_kept_reading(&unvisited, cutoffs);
            let (part, is_at_limit) = self.start_attempts().run_to_end(scan).await?;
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
