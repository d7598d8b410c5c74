//! The background task that flushes, compacts, collects garbage and heals what a scrub finds.
//!
//! It runs one bounded step at a time, and it alone changes the runs and the manifest or removes
//! files, so steps cannot conflict. A step syncs its new tables, replaces the manifest, publishes
//! the new runs, and only then removes files. A flush starts only once the log is durable up to
//! its memtable, because its rows refer to large fragments in the log. There are no timers.
//!
//! The live byte counts only select work. Even if they are wrong the work ends, because a log file
//! is collected at most once, and all runs are compacted at most once per flush.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use dorado_core::KeyInterval;

use crate::{
    Sequence, StoreError,
    collection::LogCollection,
    compaction::Compaction,
    engine::Engine,
    error::Result,
    files::FileId,
    log::UnlinkedLogFile,
    manifest::{Checkpoint, MANIFEST_NAME, Manifest},
    memtable::Memtable,
    policy::{self, GarbageThreshold},
    scrub::{Remedy, ScrubRequest, verify_target},
    space::{Space, SpaceClass},
    table::Run,
    table_split::{find_oversize_table, split_table, truncate_table},
    table_writer::TableWriter,
};

/// `Some` if a step made progress. The next step starts once that sequence is durable.
type Progress = Option<Sequence>;

pub struct Maintenance {
    engine: Arc<Engine>,
    /// The manifest on disk.
    manifest: Manifest,
    /// The frozen memtable, and the checkpoint that its flush establishes.
    flush: Option<(Arc<Memtable>, Checkpoint)>,
    /// A stack: while a long compaction is in progress, newer runs are merged first.
    compactions: Vec<Compaction>,
    collection: Option<LogCollection>,
    /// The existing log files that a finished collection has covered.
    collected_log_file_ids: BTreeSet<u64>,
    is_flush_requested: bool,
    /// True if the next flush must start a new log file even if the current one has no frame.
    is_log_damaged: bool,
    /// True if a compaction of all runs has started since the last flush.
    is_fully_compacted: bool,
    /// True once a step of this process has found nothing to do.
    has_been_idle: bool,
}

impl Maintenance {
    pub fn new(engine: Arc<Engine>, manifest: Manifest) -> Maintenance {
        Maintenance {
            engine,
            manifest,
            flush: None,
            compactions: Vec::new(),
            collection: None,
            collected_log_file_ids: BTreeSet::new(),
            is_flush_requested: false,
            is_log_damaged: false,
            is_fully_compacted: false,
            has_been_idle: false,
        }
    }

    /// Runs until the store fails or is closed.
    pub async fn run_steps(mut self) {
        let engine = self.engine.clone();
        while engine.status.lock().check_writable().is_ok() {
            let result;
            (result, self) = engine.runtime.run_blocking(move || (self.run_step(), self)).await;
            match result {
                // The loop condition reports a failed commit.
                Ok(Some(sequence)) => _ = engine.wait_until_durable(sequence).await,
                // A flush that lacks space cannot end a stall, and may need the writers' deletions.
                Ok(None) => {
                    engine.end_stall();
                    engine.maintenance_request.notified().await;
                }
                Err(_) if engine.status.lock().is_closed => break,
                Err(error) => engine.record_failure(&error),
            }
        }
        engine.update_status(|status| {
            status.has_maintenance_ended = true;
            status.scrub_requests.clear();
        });
    }

    fn run_step(&mut self) -> Result<Progress> {
        let unlinked_log_file = self.engine.log.lock().unlinked_log_file;
        if let Some(file) = unlinked_log_file {
            return self.flush_before_failure(file);
        }
        self.serve_scrub_request()?;
        let progress = self.reclaim_space()?;
        let engine = &self.engine;
        engine.is_reclaiming.store(progress.is_some(), Relaxed);
        if (progress.is_some() || self.flush.is_some())
            && engine.files.reserve.is_disk_exhausted.load(Relaxed)
        {
            // The space of removed files is available only once their removal is committed.
            engine.files.sync_directory()?;
        }
        engine.resize_reserve().map(|()| progress)
    }

    fn reclaim_space(&mut self) -> Result<Progress> {
        let has_many_runs = self.engine.state.read().runs.len() >= policy::MAX_RUNS;
        let mut steps = [
            Self::flush_memtable,
            Self::collect_garbage,
            Self::fit_tables_to_limit,
            Self::compact_runs,
        ];
        steps.rotate_right(usize::from(has_many_runs));
        let mut has_timed_out = false;
        for step in steps {
            match step(self) {
                // Another step may free space. Otherwise a refused batch or a disk check causes a retry.
                Ok(None) | Err(StoreError::Full(_)) => {}
                Err(StoreError::ReadTimeout) => has_timed_out = true,
                result => return result,
            }
        }
        if has_timed_out { Ok(None) } else { self.allow_excess_if_blocked() }
    }

    /// Admission leaves deletions their space once all garbage is reclaimed. If they have none by the
    /// first time that it is, the limit was lowered, and the store can shrink only by exceeding it.
    fn allow_excess_if_blocked(&mut self) -> Result<Progress> {
        if self.has_been_idle {
            return Ok(None);
        }
        let (space, _) = self.measure_space()?;
        let is_blocked = space.are_deletions_blocked();
        if is_blocked {
            self.engine.excess_allowance_bytes.store(space.get_required_allowance(), Relaxed);
        }
        self.has_been_idle = true;
        Ok(is_blocked.then_some(0))
    }

    /// Saves the rows and the metadata of `file`, which are only in memory, and then fails.
    fn flush_before_failure(&mut self, file: UnlinkedLogFile) -> Result<Progress> {
        self.is_flush_requested = true;
        if self.manifest.checkpoint.first_log_file_id <= file.id
            && let Ok(Some(sequence)) = self.flush_memtable()
        {
            return Ok(Some(sequence));
        }
        Err(file.to_error())
    }

    fn serve_scrub_request(&mut self) -> Result<()> {
        let engine = self.engine.clone();
        let request = engine.status.lock().scrub_requests.pop();
        let Some(ScrubRequest { target, reply }) = request else { return Ok(()) };
        // Other requests may be waiting, and one wakeup stands for all of them.
        engine.maintenance_request.notify_one();
        let result = match verify_target(&engine, &self.manifest, target) {
            Ok(None) => Ok(None),
            Ok(Some((finding, remedy))) => match self.apply_remedy(remedy) {
                result @ (Ok(()) | Err(StoreError::Full(_))) => result.map(|()| Some(finding)),
                Err(error) => return Err(error),
            },
            Err(error) => {
                engine.record_failure(&error);
                Err(error)
            }
        };
        drop(reply.send(result));
        engine.status.lock().check_writable()
    }

    fn apply_remedy(&mut self, remedy: Remedy) -> Result<()> {
        match remedy {
            Remedy::RewriteManifest => {
                self.change_runs(self.manifest.checkpoint.clone(), |_, _| Ok(()))
            }
            Remedy::FlushMemtable => {
                (self.is_flush_requested, self.is_log_damaged) = (true, true);
                Ok(())
            }
            Remedy::ReplaceTable { table_id, contents } => {
                let file_bytes = self.engine.options.get_allocated_bytes(contents.len() as u64);
                self.engine.reserve_space(file_bytes)?;
                self.engine.files.replace_table(table_id, &contents)?;
                self.engine.state.read().file_bytes.fetch_sub(file_bytes, Relaxed);
                Ok(())
            }
        }
    }

    /// Returns the use of space, and the available bytes of the disk.
    fn measure_space(&self) -> Result<(Space<'_>, u64)> {
        let available_bytes = self.engine.files.get_available_bytes()?;
        let state = self.engine.state.read();
        Ok((self.engine.measure_space(&state, &self.engine.log.lock()), available_bytes))
    }

    fn flush_memtable(&mut self) -> Result<Progress> {
        let Some((memtable, checkpoint)) = self.flush.clone() else {
            return self.freeze_memtable();
        };
        self.change_runs(checkpoint, |runs, writer| {
            let mut run = Run::default();
            for row in memtable.iterate_rows(&KeyInterval::default()) {
                writer.add_row_to_run(&mut run, row.key, row.body)?;
            }
            writer.finish_table(&mut run)?;
            runs.extend((!run.tables.is_empty()).then_some(run));
            Ok(())
        })?;
        // Until here, readers saw the flushed rows twice, which is harmless.
        self.engine.state.write().frozen_memtable = None;
        (self.flush, self.is_fully_compacted) = (None, false);
        self.remove_obsolete_log_files()?;
        Ok(Some(0))
    }

    fn freeze_memtable(&mut self) -> Result<Progress> {
        let (engine, (space, available_bytes)) = (&self.engine, self.measure_space()?);
        let is_due = {
            let state = engine.state.read();
            let log = engine.log.lock();
            let is_collecting = self.collection.is_some();
            policy::is_flush_due(
                &state,
                &log,
                &engine.options,
                &space,
                available_bytes,
                is_collecting,
            )
        };
        // A failure to start the new log file would fail the store.
        let has_space = space.get_disk_free_bytes(SpaceClass::Maintenance, available_bytes) > 0;
        if !(has_space && (is_due || self.is_flush_requested)) {
            return Ok(None);
        }
        engine.files.check_file_creation()?;
        self.is_flush_requested = false;
        let mut state = engine.state.write();
        let mut log = engine.log.lock();
        let first_log_file_id =
            log.rotate_log_file(u64::from(!std::mem::take(&mut self.is_log_damaged)));
        log.memtable_log_file_id = first_log_file_id;
        // Once this empty batch is durable, so are the older log files and the new one's name.
        let sequence = log.append_batch(Vec::new(), &[]);
        let memtable = Arc::new(std::mem::take(&mut state.memtable));
        state.frozen_memtable = Some(memtable.clone());
        let live = state.live.clone();
        let metadata = state.metadata.clone();
        self.flush = Some((memtable, Checkpoint { first_log_file_id, live, metadata }));
        drop((state, log));
        engine.end_stall();
        engine.schedule_commit();
        Ok(Some(sequence))
    }

    /// Requires that the memtable of the manifest's checkpoint is no longer visible to readers.
    fn remove_obsolete_log_files(&mut self) -> Result<()> {
        let log_file_ids: Vec<u64> =
            self.engine.log.lock().sealed_log_files.keys().copied().collect();
        for id in log_file_ids {
            if self.manifest.checkpoint.is_log_file_obsolete(id) {
                self.engine.files.remove_file(FileId::LogFile(id))?;
                self.engine.log.lock().remove_log_file(id);
                self.collected_log_file_ids.remove(&id);
            }
        }
        Ok(())
    }

    fn collect_garbage(&mut self) -> Result<Progress> {
        // Only a flush turns relocations into free space, and this one lacks the space to finish.
        if self.flush.is_some() {
            return Ok(None);
        }
        let engine = &self.engine;
        let mut collection = match self.collection.take() {
            Some(collection) => collection,
            None => {
                let (space, available_bytes) = self.measure_space()?;
                let state = engine.state.read();
                let log = engine.log.lock();
                let options = &engine.options;
                match policy::select_log_files_to_collect(
                    &state,
                    &log,
                    options,
                    &space,
                    available_bytes,
                    &self.collected_log_file_ids,
                ) {
                    log_file_ids if log_file_ids.is_empty() => return Ok(None),
                    log_file_ids => LogCollection::new(log_file_ids),
                }
            }
        };
        let result = collection.run_steps(engine);
        if let Err(error @ StoreError::ReadTimeout) = result {
            self.collection = Some(collection);
            return Err(error);
        }
        let sequence = result?;
        if collection.is_finished() {
            self.is_flush_requested = true;
            self.collected_log_file_ids.extend(collection.log_file_ids);
        } else {
            self.collection = Some(collection);
        }
        Ok(Some(sequence))
    }

    /// Splits the tables that were written under a higher limit, before the free space is used up.
    fn fit_tables_to_limit(&mut self) -> Result<Progress> {
        let max_bytes = 4 * self.measure_space()?.0.get_max_table_bytes();
        let state = self.engine.state.read();
        let indexes = find_oversize_table(&state.runs, 0..state.runs.len(), usize::MAX, max_bytes);
        drop(state);
        indexes.map_or(Ok(None), |indexes| self.split_table(indexes))
    }

    fn split_table(&mut self, (run_index, table_index): (usize, usize)) -> Result<Progress> {
        let engine = self.engine.clone();
        let (space, available_bytes) = self.measure_space()?;
        let table_bytes = space.choose_table_bytes(available_bytes);
        let moved_bytes = space.get_free_bytes(SpaceClass::Maintenance, available_bytes) / 3;
        let old_info = engine.state.read().runs[run_index].tables[table_index].info;
        let (info, contents) =
            self.change_runs(self.manifest.checkpoint.clone(), |runs, writer| {
                writer.table_bytes = table_bytes;
                split_table(&engine.files, &mut runs[run_index], table_index, moved_bytes, writer)
            })?;
        truncate_table(&engine.files, info, &contents)?;
        let [old_bytes, new_bytes] =
            [old_info, info].map(|info| engine.options.get_allocated_bytes(info.file_bytes));
        engine.state.read().file_bytes.fetch_sub(old_bytes - new_bytes, Relaxed);
        Ok(Some(0))
    }

    fn compact_runs(&mut self) -> Result<Progress> {
        let runs = self.engine.state.read().runs.clone();
        let first_idle_index = self.compactions.last().map_or(0, |last| last.inputs.end);
        let start = self.choose_compaction(&runs, first_idle_index)?;
        let mut compactions = self.compactions.clone();
        compactions.extend(start.map(|start| Compaction::new(start..runs.len())));
        let Some(compaction) = compactions.pop() else { return Ok(None) };

        let engine = self.engine.clone();
        let checkpoint = self.manifest.checkpoint.clone();
        let (space, available_bytes) = self.measure_space()?;
        let table_bytes = space.choose_table_bytes(available_bytes);
        let free_bytes = space.get_free_bytes(SpaceClass::Maintenance, available_bytes);
        // An input table is removed only once all its rows are copied.
        let max_input_bytes =
            (free_bytes / 2 / compaction.inputs.len() as u64).max(2 * table_bytes);
        if let Some(indexes) =
            find_oversize_table(&runs, compaction.inputs.clone(), 1, max_input_bytes)
        {
            return self.split_table(indexes);
        }
        let rest = self.change_runs(checkpoint, |runs, writer| {
            writer.table_bytes = table_bytes;
            compaction.run_step(&engine, runs, writer)
        })?;
        compactions.extend(rest);
        self.compactions = compactions;
        self.is_fully_compacted |= start == Some(0);
        Ok(Some(0))
    }

    /// Returns the index from which `runs` should be merged now, which is at least `first_idle_index`.
    fn choose_compaction(&self, runs: &[Run], first_idle_index: usize) -> Result<Option<usize>> {
        let (space, available_bytes) = self.measure_space()?;
        let Engine { options, excess_allowance_bytes, .. } = &*self.engine;
        if self.compactions.is_empty() {
            excess_allowance_bytes.fetch_min(space.get_required_allowance(), Relaxed);
        }
        let threshold = GarbageThreshold::new(options, &space, available_bytes);
        if first_idle_index == 0
            && !self.is_fully_compacted
            && policy::is_full_compaction_due(&self.manifest, &threshold)
        {
            return Ok(Some(0));
        }
        Ok(policy::find_compaction_start(&runs[first_idle_index..])
            .map(|index| first_idle_index + index))
    }

    /// Lets `change` write tables and edit a copy of the runs, then makes that copy and
    /// `checkpoint` current. If space runs out, fails with [`StoreError::Full`] and has no effect.
    fn change_runs<T>(
        &mut self,
        checkpoint: Checkpoint,
        change: impl FnOnce(&mut Vec<Run>, &mut TableWriter) -> Result<T>,
    ) -> Result<T> {
        let engine = &*self.engine;
        let files = &self.engine.files;
        let mut runs = engine.state.read().runs.clone();
        let mut writer = TableWriter::new(engine, self.manifest.next_table_id);
        let result = change(&mut runs, &mut writer).and_then(|output| {
            let manifest =
                Manifest::new(self.manifest.salt, writer.next_table_id, checkpoint, &runs);
            let contents = manifest.encode();
            engine.reserve_space(contents.len() as u64)?;
            if writer.has_finished_tables() {
                files.sync_directory()?;
            }
            let result = files.replace_file_if_space(MANIFEST_NAME, &contents);
            if let Err(StoreError::Full(_)) = result {
                engine.state.read().file_bytes.fetch_sub(contents.len() as u64, Relaxed);
            }
            result.map(|()| (output, manifest, contents))
        });
        if let Err(StoreError::Full(_)) = result {
            writer.discard_tables()?;
        }
        let (output, manifest, contents) = result?;

        let mut state = engine.state.write();
        state.runs = runs;
        let mut removed_bytes = std::mem::replace(&mut state.manifest_bytes, contents.len() as u64);
        drop(state);
        let old_manifest = std::mem::replace(&mut self.manifest, manifest);
        for table in old_manifest.get_tables().filter(|table| !self.manifest.has_table(table.id)) {
            files.remove_file(FileId::Table(table.id))?;
            removed_bytes += engine.options.get_allocated_bytes(table.file_bytes);
        }
        engine.state.read().file_bytes.fetch_sub(removed_bytes, Relaxed);
        Ok(output)
    }
}
