//! Turns a damaged store into one that opens, with everything that is intact and a [`Loss`].
//!
//! It reads every file before it changes any. It then replaces each damaged table under its own
//! name, and last the manifest. Until then the old manifest does not match the replaced tables, so a
//! crash leaves a store that is still damaged, and a second salvage keeps the same rows.
//!
//! An intact log is left alone, so that the next open still finds a truncation of it.
//!
//! Data with a read error may be intact, so it is either left alone or kept in [quarantine](crate::quarantine).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    time::Duration,
};

use dorado_core::{Direction, Key, KeyInterval, packing};
use dorado_runtime::Runtime;

use crate::{
    Loss, Metadata, ROLLBACK_RECORD_NAME, Rollback, StoreError, StoreOptions,
    body::list_locations,
    continuity::{check_mark_files, remove_mark_files},
    error::{Result, catch_damage},
    files::{FileId, Files, Listing, list_log_files},
    frame::{HEADER_BYTES, Header, Record},
    manifest::{Checkpoint, MANIFEST_NAME, Manifest},
    quarantine::{
        ReadErrorPolicy, create_record, finish_replacements, has_quarantined_table,
        quarantine_table,
    },
    replay::{replay_intact_frames, replay_log},
    reserve::RESERVE_NAME,
    scan::Scan,
    state::{LiveBytes, State},
    table::{Run, Table, TableBuilder, TableInfo},
    table_repair::rebuild_table,
};

/// A table whose file must be replaced. Its contents are rebuilt again then, to bound the memory.
struct Replacement {
    original: Option<Table>,
    info: TableInfo,
}

struct Salvage<'a> {
    files: &'a Files,
    listing: Listing,
    /// The rebuilt runs, with the changes in the log.
    state: State,
    replacements: Vec<Replacement>,
    /// The tables without an intact block.
    dropped_table_ids: Vec<u64>,
    lost_intervals: Vec<KeyInterval>,
    /// The highest log file that has a fragment of a table's row.
    last_flushed_log_file_id: u64,
    findings: Vec<String>,
}

/// Salvages the store in `files`, and returns descriptions of the damage. `check_metadata`
/// can refuse the result before anything has changed, and also sees one that `policy` refuses.
pub fn salvage_store(
    files: &Files,
    options: &StoreOptions,
    runtime: &dyn Runtime,
    policy: ReadErrorPolicy,
    check_metadata: &dyn Fn(&Metadata) -> Result<()>,
) -> Result<Vec<String>> {
    let (random_number, unix_time) = (runtime.generate_u64(), runtime.get_unix_time());
    finish_replacements(files)?;
    let mut salvage = Salvage {
        files,
        listing: files.list_files()?,
        state: State::default(),
        replacements: Vec::new(),
        dropped_table_ids: Vec::new(),
        lost_intervals: Vec::new(),
        last_flushed_log_file_id: 0,
        findings: Vec::new(),
    };
    let contents = files.read_manifest();
    let (mut manifest, are_batches_lost) =
        match catch_damage(contents.and_then(|contents| Manifest::decode(&contents)))? {
            Ok(manifest) => {
                let is_log_intact = salvage.read_with_manifest(&manifest)?;
                (manifest, !is_log_intact)
            }
            Err(finding) => {
                salvage.findings.push(finding);
                (salvage.read_without_manifest(random_number)?, true)
            }
        };
    let mark_finding = catch_damage(check_mark_files(files))?.err();
    let is_mark_unreadable = mark_finding.is_some();
    salvage.findings.extend(mark_finding);
    if salvage.findings.is_empty() {
        return Ok(Vec::new());
    }
    if is_mark_unreadable {
        // The next open writes this record, and `check_metadata` must see that consequence.
        let record = salvage.state.metadata.entry(ROLLBACK_RECORD_NAME.to_vec());
        record.or_insert(packing::encode(&Rollback::Copied));
    }
    let loss = match are_batches_lost {
        true => Some(Loss::Batches),
        false if salvage.lost_intervals.is_empty() => None,
        false => Some(Loss::Rows(std::mem::take(&mut salvage.lost_intervals))),
    };
    let needs_quarantine = loss.is_some() && !files.list_unreadable_names().is_empty();
    if let Some(loss) = loss {
        loss.insert_record(&mut salvage.state.metadata, random_number);
        loss.insert_record(&mut manifest.checkpoint.metadata, random_number);
    }
    check_metadata(&salvage.state.metadata)?;
    let kept_table_ids = match needs_quarantine {
        _ if is_mark_unreadable && policy == ReadErrorPolicy::Refuse => None,
        true => salvage.select_quarantined_tables(policy, options, files.get_available_bytes()?),
        false => Some(BTreeSet::new()),
    };
    let Some(kept_table_ids) = kept_table_ids else {
        return Err(StoreError::Unreadable(salvage.findings.swap_remove(0)));
    };

    files.remove_file_by_name(RESERVE_NAME)?;
    // A journaling file system reuses the blocks only once the removal is committed.
    files.sync_directory()?;
    if is_mark_unreadable {
        remove_mark_files(files)?;
    }
    salvage.replace_tables(&kept_table_ids, unix_time)?;
    let first_replayed_id = manifest.checkpoint.first_log_file_id;
    if are_batches_lost {
        salvage.flush_log(&mut manifest, options)?;
    }
    let Manifest { salt, next_table_id, mut checkpoint, .. } = manifest;
    let live = salvage.measure_live_bytes()?;
    // An interrupted salvage may have quarantined the tables, so that this one had no read error.
    if needs_quarantine || has_quarantined_table(&salvage.listing) {
        for id in list_log_files(&salvage.listing).into_keys() {
            let get_bytes = |live: &LiveBytes| live.log_file_bytes.get(&id).copied();
            if get_bytes(&live) != get_bytes(&checkpoint.live)
                || are_batches_lost && (id >= first_replayed_id || get_bytes(&live).is_none())
            {
                checkpoint.metadata.extend([create_record(id, unix_time)]);
            }
        }
    }
    let checkpoint = Checkpoint { live, ..checkpoint };
    let manifest = Manifest::new(salt, next_table_id, checkpoint, &salvage.state.runs);
    files.replace_file(MANIFEST_NAME, &manifest.encode())?;
    Ok(salvage.findings)
}

/// Unlike at open, the row that a record replaces is not read: it may be in a damaged block.
fn apply_record(state: &mut State, record: Record) -> Result<()> {
    match record {
        Record::Row { key, body } => {
            list_locations(body)?;
            state.memtable.insert_row(key, body.into(), 0);
        }
        Record::Metadata { name, value } => state.apply_metadata(name, value),
    }
    Ok(())
}

impl Salvage<'_> {
    /// Reads the tables and the log of `manifest`. Returns true if the log is intact.
    fn read_with_manifest(&mut self, manifest: &Manifest) -> Result<bool> {
        for (start, tables) in &manifest.runs {
            self.read_run(start, tables)?;
        }
        self.state.metadata = manifest.checkpoint.metadata.clone();
        let log_files = list_log_files(&self.listing);
        let result = replay_log(self.files, manifest, &log_files, &mut |record| {
            apply_record(&mut self.state, record)
        });
        let Err(finding) = catch_damage(result)? else { return Ok(true) };
        self.findings.push(finding);
        self.replay_damaged_log(manifest, false).map(|()| false)
    }

    fn read_run(&mut self, start: &Key, tables: &[TableInfo]) -> Result<()> {
        let mut run = Run { start: start.clone(), tables: Vec::new() };
        let mut lost_intervals = Vec::new();
        // Without its index, the keys of a table are known only to lie between its neighbours.
        let mut unknown_start = None;
        for info in tables {
            let original = catch_damage(Table::open(self.files, *info))?;
            let original = original.map_err(|finding| self.findings.push(finding)).ok();
            let has_index = original.is_some();
            let (table, lost_block_intervals) = self.read_table(info.id, original)?;
            lost_intervals.extend(lost_block_intervals);
            if !has_index && table.as_ref().map(|table| table.info) != Some(*info) {
                let previous_key =
                    run.tables.last().map(|table| Key::from(table.get_last_key()).get_successor());
                unknown_start.get_or_insert(previous_key.unwrap_or_default());
            } else if let Some(table) = &table {
                let end = Some(table.get_first_key().into());
                lost_intervals.extend(unknown_start.take().map(|start| KeyInterval { start, end }));
            }
            table.into_iter().for_each(|table| run.push_table(table));
        }
        lost_intervals.extend(unknown_start.map(|start| KeyInterval { start, end: None }));
        let run_interval = KeyInterval { start: start.clone(), end: None };
        let lost_intervals = lost_intervals.iter().map(|lost| lost.intersect(&run_interval));
        self.lost_intervals.extend(lost_intervals.filter(|lost| !lost.is_empty()));
        self.state.runs.push(run);
        Ok(())
    }

    /// Returns the rebuilt table, and the keys of the damaged blocks that `original` lists.
    fn read_table(
        &mut self,
        table_id: u64,
        original: Option<Table>,
    ) -> Result<(Option<Table>, Vec<KeyInterval>)> {
        let rebuilt = rebuild_table(self.files, table_id, original.as_ref())?;
        self.last_flushed_log_file_id = self.last_flushed_log_file_id.max(rebuilt.last_log_file_id);
        if !rebuilt.is_file_intact {
            let block_count = rebuilt.table.as_ref().map_or(0, Table::get_block_count);
            let id = FileId::Table(table_id);
            self.findings.push(format!("keeping the {block_count} intact blocks of {id}"));
            let info = rebuilt.table.as_ref().map(|table| table.info);
            self.dropped_table_ids.extend(info.is_none().then_some(table_id));
            self.replacements.extend(info.map(|info| Replacement { original, info }));
        }
        Ok((rebuilt.table, rebuilt.lost_intervals))
    }

    /// Reads every table and the newest log files, and returns a manifest without runs for them.
    ///
    /// A table with a higher id is taken to be newer. That is wrong only for the output of a
    /// compaction during which a flush ran, and the [`Loss`] allows for older rows.
    fn read_without_manifest(&mut self, random_salt: u64) -> Result<Manifest> {
        let ids = self.listing.keys().filter_map(|name| FileId::parse_name(name));
        let mut ids: Vec<_> = ids.collect();
        ids.sort();
        let mut next_table_id = 1;
        for id in ids {
            let FileId::Table(table_id) = id else { continue };
            next_table_id = table_id + 1;
            let (Some(table), _) = self.read_table(table_id, None)? else { continue };
            let runs = &mut self.state.runs;
            let previous = runs.last().and_then(|run| run.tables.last());
            if previous.is_none_or(|previous| previous.get_last_key() >= table.get_first_key()) {
                runs.push(Run::default());
            }
            runs.last_mut().expect("a run was just added").push_table(table);
        }
        // A flush starts a new log file, so no table refers to a log file that is still to be replayed.
        let first_log_file_id = self.last_flushed_log_file_id + 1;
        let checkpoint = Checkpoint { first_log_file_id, ..Checkpoint::default() };
        let salt = self.find_salt(&list_log_files(&self.listing))?.unwrap_or(random_salt);
        let manifest = Manifest::new(salt, next_table_id, checkpoint, &[]);
        self.replay_damaged_log(&manifest, true).map(|()| manifest)
    }

    /// Returns the salt in the first header of the newest log file that has an intact one.
    fn find_salt(&self, log_files: &BTreeMap<u64, u64>) -> Result<Option<u64>> {
        for &id in log_files.keys().rev() {
            let header = self.files.read_partially(FileId::LogFile(id), HEADER_BYTES)?;
            if let Some(salt) = Header::recover_salt(&header.bytes, id, 0) {
                return Ok(Some(salt));
            }
        }
        Ok(None)
    }

    /// With `has_guessed_salt`, it prefers each file's own, because an earlier salvage may have drawn another.
    fn replay_damaged_log(&mut self, manifest: &Manifest, has_guessed_salt: bool) -> Result<()> {
        for (&id, &length) in
            list_log_files(&self.listing).range(manifest.checkpoint.first_log_file_id..)
        {
            let contents = self.files.read_partially(FileId::LogFile(id), length)?;
            let own_salt =
                Header::recover_salt(&contents.bytes, id, 0).filter(|_| has_guessed_salt);
            replay_intact_frames(
                &contents.bytes,
                own_salt.unwrap_or(manifest.salt),
                id,
                &mut |record| apply_record(&mut self.state, record),
            )?;
        }
        Ok(())
    }

    /// Returns the tables with a read error whose originals are kept, or `None` if `policy` forbids the salvage.
    fn select_quarantined_tables(
        &self,
        policy: ReadErrorPolicy,
        options: &StoreOptions,
        available_bytes: u64,
    ) -> Option<BTreeSet<u64>> {
        let limit_bytes = options.storage_limit_bytes.unwrap_or(u64::MAX);
        let files = self.listing.iter().filter(|(name, _)| *name != RESERVE_NAME);
        let used_bytes: u64 = files.map(|(_, length)| options.get_allocated_bytes(*length)).sum();
        let headroom_bytes = options.get_headroom_bytes(limit_bytes);
        let mut free_bytes = match policy {
            ReadErrorPolicy::Refuse => return None,
            ReadErrorPolicy::Quarantine => {
                limit_bytes.saturating_sub(used_bytes + headroom_bytes / 2)
            }
            // The other half is for the repair of the lost rows.
            ReadErrorPolicy::QuarantineWithinLimit => {
                limit_bytes.saturating_sub(used_bytes + headroom_bytes) / 2
            }
        };
        // The reserve file has space for one replacement at a time, and must then be refilled.
        if policy == ReadErrorPolicy::QuarantineWithinLimit {
            free_bytes = free_bytes.min(available_bytes);
        }
        let unreadable_names = self.files.list_unreadable_names();
        let is_unreadable = |id: &u64| unreadable_names.contains(&FileId::Table(*id).to_string());
        let mut kept_ids: BTreeSet<_> =
            self.dropped_table_ids.iter().copied().filter(is_unreadable).collect();
        for info in self.replacements.iter().map(|x| x.info).filter(|info| is_unreadable(&info.id))
        {
            match free_bytes.checked_sub(options.get_allocated_bytes(info.file_bytes)) {
                Some(remaining_bytes) => {
                    free_bytes = remaining_bytes;
                    kept_ids.insert(info.id);
                }
                None if policy == ReadErrorPolicy::Quarantine => return None,
                None => {}
            }
        }
        Some(kept_ids)
    }

    /// Quarantines the original of each of `kept_table_ids` at `unix_time`.
    fn replace_tables(&self, kept_table_ids: &BTreeSet<u64>, unix_time: Duration) -> Result<()> {
        let get_quarantine_time =
            |table_id| kept_table_ids.contains(&table_id).then_some(unix_time);
        for Replacement { original, info } in &self.replacements {
            let rebuilt = rebuild_table(self.files, info.id, original.as_ref())?;
            if rebuilt.table.is_none_or(|table| table.info != *info) {
                let id = FileId::Table(info.id);
                return Err(StoreError::Io(format!("two reads of {id} returned different bytes")));
            }
            match get_quarantine_time(info.id) {
                Some(time) => quarantine_table(self.files, info.id, Some(&rebuilt.contents), time)?,
                None => self.files.replace_table(info.id, &rebuilt.contents)?,
            }
        }
        for &table_id in &self.dropped_table_ids {
            if let Some(time) = get_quarantine_time(table_id) {
                quarantine_table(self.files, table_id, None, time)?;
            }
        }
        Ok(())
    }

    /// Writes the replayed rows to one table, and moves the checkpoint to a new, empty log file.
    fn flush_log(&mut self, manifest: &mut Manifest, options: &StoreOptions) -> Result<()> {
        let checkpoint = &mut manifest.checkpoint;
        let mut last_log_file_id = checkpoint.first_log_file_id;
        for (&log_file_id, _) in list_log_files(&self.listing).range(checkpoint.first_log_file_id..)
        {
            let id = FileId::LogFile(log_file_id);
            // No replayed row refers to a file that cannot be opened.
            if let Ok(file) = catch_damage(self.files.open_file(id))? {
                self.files.sync_file(id, &*file)?;
            }
            last_log_file_id = log_file_id;
        }
        let mut builder = TableBuilder::default();
        for row in self.state.memtable.iterate_rows(&KeyInterval::default()) {
            builder.add_row(row.key, row.body, options.block_bytes);
        }
        if let Some(table) = builder.finish_table(manifest.next_table_id) {
            self.files.replace_table(table.info.id, &builder.take_chunk().1)?;
            manifest.next_table_id += 1;
            let mut run = Run::default();
            run.push_table(table);
            self.state.runs.push(run);
        }
        checkpoint.first_log_file_id = last_log_file_id + 1;
        checkpoint.metadata = self.state.metadata.clone();
        self.files.create_file(FileId::LogFile(checkpoint.first_log_file_id))?;
        self.files.sync_directory()
    }

    /// Counts the rows of the runs. The old counts include lost rows, and lack the rows that those
    /// shadowed, so a log file with live fragments could come to count as empty.
    fn measure_live_bytes(&self) -> Result<LiveBytes> {
        let mut live = LiveBytes::default();
        let runs = &self.state.runs;
        let all_keys = KeyInterval::default();
        let scan = Scan::new(self.files, std::iter::empty(), runs, &all_keys, Direction::Forward);
        scan.visit_rows(|row| {
            live.add_row(row.key, row.body, &list_locations(row.body)?);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(live)
    }
}
