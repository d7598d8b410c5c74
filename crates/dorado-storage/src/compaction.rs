//! Incremental compaction: merges consecutive runs, one output table per step.
//!
//! A step moves the rows below some key from the input runs to the output run, and raises the
//! start of every input to that key. Output and inputs are then disjoint, so each step yields a
//! complete, valid set of runs. A crash loses only one step, and the extra disk space is about one
//! table per run instead of a copy of all inputs.

use std::ops::{ControlFlow, Range};

use dorado_core::{Direction, Key, KeyInterval};

use crate::{
    body::get_row_bytes,
    engine::Engine,
    error::Result,
    scan::{Scan, check_progress},
    table::Run,
    table_writer::TableWriter,
};

/// The progress of one merge. Indexes stay valid because runs are added only after its inputs.
#[derive(Clone)]
pub struct Compaction {
    /// Once a step has run, the output is the run before these.
    pub inputs: Range<usize>,
    /// The first key that is not merged yet, or `None` before the first step.
    next_key: Option<Key>,
}

impl Compaction {
    pub fn new(inputs: Range<usize>) -> Compaction {
        Compaction { inputs, next_key: None }
    }

    /// Writes the next table and updates `runs`. Returns the rest of the compaction, if any.
    pub fn run_step(
        &self,
        engine: &Engine,
        runs: &mut Vec<Run>,
        writer: &mut TableWriter,
    ) -> Result<Option<Compaction>> {
        let mut inputs = self.inputs.clone();
        if self.next_key.is_none() {
            runs.insert(inputs.start, Run::default());
            inputs = inputs.start + 1..inputs.end + 1;
        }
        let output_index = inputs.start - 1;
        let interval = KeyInterval { start: self.next_key.clone().unwrap_or_default(), end: None };
        let mut next_key = None;
        let mut dropped_bytes = 0;
        let memtables = std::iter::empty();
        let input_runs = &runs[inputs.clone()];
        let scan = Scan::new(&engine.files, memtables, input_runs, &interval, Direction::Forward);
        scan.visit_rows(|row| {
            if writer.is_table_full(row.key, row.body)
                || dropped_bytes >= 4 * engine.options.table_bytes
            {
                next_key = Some(Key::from(row.key));
                return Ok(ControlFlow::Break(()));
            }
            // A deleted row is needed only while an older run may have its key.
            if row.body.is_empty() && output_index == 0 {
                dropped_bytes += get_row_bytes(row.key, row.body);
            } else {
                writer.add_row(row.key, row.body)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        check_progress(&interval.start, next_key.as_ref())?;

        writer.finish_table(&mut runs[output_index])?;
        let Some(start) = &next_key else {
            let is_output_empty = runs[output_index].tables.is_empty();
            runs.drain(if is_output_empty { output_index } else { inputs.start }..inputs.end);
            return Ok(None);
        };
        runs[inputs.clone()].iter_mut().for_each(|run| run.trim_below(start));
        Ok(Some(Compaction { inputs, next_key }))
    }
}
