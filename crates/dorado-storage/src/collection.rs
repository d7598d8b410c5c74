//! Garbage collection: copies the live fragments of mostly dead log files to the end of the log.
//!
//! A relocation is an ordinary batch, and applies only if the row still refers to the old
//! location, so it cannot undo a concurrent write. Collection itself removes nothing: a later
//! flush removes the log files that no row refers to any more.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use dorado_core::{Direction, Key, KeyInterval};

use crate::{
    Sequence, StoreError, WriteBatch, batch::RowChange, body::list_locations, engine::Engine,
    error::Result, scan::check_progress,
};

/// Bounds the time for which one step blocks writers.
const MAX_ROWS_PER_STEP: usize = 32_768;
/// Steps that share a commit, unless they have queued `MAX_BYTES_PER_COMMIT`. A step of a small store
/// relocates so little that a slow disk would otherwise collect less garbage than it is given.
const MAX_STEPS_PER_COMMIT: usize = 16;
const MAX_BYTES_PER_COMMIT: u64 = 1 << 20;

/// One pass over all rows.
pub struct LogCollection {
    pub log_file_ids: BTreeSet<u64>,
    /// The first key that is not examined yet, or `None` after the last step.
    next_key: Option<Key>,
}

impl LogCollection {
    pub fn new(log_file_ids: BTreeSet<u64>) -> LogCollection {
        LogCollection { log_file_ids, next_key: Some(Key::default()) }
    }

    pub fn is_finished(&self) -> bool {
        self.next_key.is_none()
    }

    /// Relocates the fragments for one commit, and returns the sequence of the last batch. A step that
    /// fails can be repeated.
    pub fn run_steps(&mut self, engine: &Arc<Engine>) -> Result<Sequence> {
        let mut sequence = self.run_step(engine)?;
        for _ in 1..MAX_STEPS_PER_COMMIT {
            if self.is_finished() || engine.log.lock().unwritten_bytes >= MAX_BYTES_PER_COMMIT {
                break;
            }
            sequence = self.run_step(engine)?;
        }
        Ok(sequence)
    }

    fn run_step(&mut self, engine: &Arc<Engine>) -> Result<Sequence> {
        let interval = KeyInterval { start: self.next_key.clone().unwrap_or_default(), end: None };
        let mut next_key = None;
        let mut fragments = Vec::new();
        let mut fragment_bytes = 0;
        let mut row_count = 0;
        let state = engine.state.read();
        state.start_scan(&engine.timed_files, &interval, Direction::Forward).visit_rows(|row| {
            if row_count == MAX_ROWS_PER_STEP || fragment_bytes > engine.options.log_file_bytes / 16
            {
                next_key = Some(row.key.into());
                return Ok(ControlFlow::Break(()));
            }
            row_count += 1;
            for (location, length) in list_locations(row.body)? {
                if self.log_file_ids.contains(&location.log_file_id) {
                    fragments.push((Key::from(row.key), location, length));
                    fragment_bytes += u64::from(length);
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        drop(state);
        check_progress(&interval.start, next_key.as_ref())?;

        let mut batch = WriteBatch::default();
        for (key, location, length) in fragments {
            let mut data = Vec::new();
            match engine.read_logged(location, length, &mut data) {
                Ok(()) => batch.rows.push((key, RowChange::Relocate(location, data.into()))),
                // The fragment is lost. Its log file stays until the row is repaired or deleted.
                Err(StoreError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        engine.write_batch(&batch).inspect(|_| self.next_key = next_key)
    }
}
