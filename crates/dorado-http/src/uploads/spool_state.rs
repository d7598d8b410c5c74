//! The uploads of the spool, and the records that its file lacks. It does no I/O.
//!
//! Every change is a [`Record`], so applying the records of the file restores the state.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use super::{
    key_selection::Attempt,
    spool_file::{FORMAT_VERSION, Record, SpoolPosition, encode_record},
    writer::{Upload, UploadError},
};

/// The obsolete bytes that the file may have in addition to as many as the current ones.
const COMPACTION_SLACK_BYTES: usize = 64 << 10;
/// An upper bound of an entry's `Attempted` and `Acknowledged` records.
const PROGRESS_RECORD_BYTES: usize = 220;
/// An upper bound of a position in a record.
const POSITION_BYTES: usize = 68;

/// An upload in the spool.
#[derive(Clone)]
pub struct SpoolEntry {
    pub id: u64,
    pub upload: Arc<Upload>,
    /// The final result. Each write holds the lock, so a console's retry never races the replay.
    pub outcome: Arc<tokio::sync::Mutex<Option<Result<(), UploadError>>>>,
    /// [`dorado_node::Node::get_restore_rank`] at the arrival.
    pub restore_rank: Option<u64>,
    /// True if an earlier process has added it.
    pub is_loaded: bool,
    /// True once this process has failed to write it, and has kept it for a retry.
    pub is_deferred: Arc<AtomicBool>,
    /// True once a write is acknowledged, also if the spool does not contain the entry.
    pub has_succeeded: Arc<AtomicBool>,
    last_attempt: Option<Attempt>,
    is_attempt_saved: bool,
    is_acknowledged: bool,
    reserved_bytes: usize,
}

impl SpoolEntry {
    fn new(id: u64, upload: Arc<Upload>, restore_rank: Option<u64>) -> SpoolEntry {
        let record = encode_record(&Record::Added {
            id,
            upload: upload.clone(),
            restore_rank,
            position: None,
        });
        SpoolEntry {
            id,
            upload,
            outcome: Arc::default(),
            restore_rank,
            is_loaded: false,
            is_deferred: Arc::default(),
            has_succeeded: Arc::default(),
            last_attempt: None,
            is_attempt_saved: true,
            is_acknowledged: false,
            reserved_bytes: record.len() + PROGRESS_RECORD_BYTES,
        }
    }

    /// Returns true if `upload` has the same value, and is at most `retry_period` apart.
    pub fn is_repeated_by(&self, upload: &Upload, retry_period: Duration) -> bool {
        let age_ms = upload.unix_time_ms.abs_diff(self.upload.unix_time_ms);
        self.upload.value == upload.value && Duration::from_millis(age_ms) <= retry_period
    }

    /// Returns true if a write of it is acknowledged.
    pub fn is_stored(&self) -> bool {
        self.has_succeeded.load(Relaxed)
    }

    /// Without `is_retryable`, the records fix the upload's time. The later upload that has ended the retries may
    /// have no record any more.
    fn list_records(
        &self,
        is_retryable: bool,
        position: Option<SpoolPosition>,
    ) -> impl Iterator<Item = Record> {
        let upload = match self.upload.is_arrival_time && !is_retryable {
            true => Arc::new(Upload { is_arrival_time: false, ..(*self.upload).clone() }),
            false => self.upload.clone(),
        };
        let id = self.id;
        [Record::Added { id, upload, restore_rank: self.restore_rank, position }]
            .into_iter()
            .chain(self.last_attempt.clone().map(|attempt| Record::Attempted {
                id,
                attempt,
                position: None,
            }))
            .chain(self.is_acknowledged.then_some(Record::Acknowledged { id }))
    }
}

/// What an upload shares with its retries.
#[derive(PartialEq, Eq, Hash)]
enum RetryKey {
    /// Without a time, only the last upload of a credential can be retried.
    Token(String),
    Upload(Arc<Upload>),
}

impl RetryKey {
    fn new(upload: &Arc<Upload>) -> RetryKey {
        match upload.is_arrival_time {
            true => RetryKey::Token(upload.token.clone()),
            false => RetryKey::Upload(upload.clone()),
        }
    }
}

/// The records that bring the file up to date. Those of a whole file are encoded only as they are written.
pub enum FileUpdate {
    Append(String),
    Replace(Vec<Record>),
}

#[derive(Default)]
pub struct SpoolState {
    entries: BTreeMap<u64, SpoolEntry>,
    ids: HashMap<RetryKey, u64>,
    /// The time and the id of each unacknowledged entry.
    pending_times: BTreeSet<(i64, u64)>,
    next_id: u64,
    /// `None` if no record has one, as in a file of an earlier release.
    position: Option<SpoolPosition>,
    /// That of the loaded records. The store may lack it.
    loaded_position: SpoolPosition,
    /// The file has no entry from this id on. The second is the same before the last update.
    file_end_id: u64,
    previous_file_end_id: u64,
    reserved_bytes: usize,
    max_reserved_bytes: usize,
    /// An upper bound of the length of the file with `unwritten_records`.
    file_bytes: usize,
    /// `None` if the file has to be replaced.
    unwritten_records: Option<String>,
}

impl SpoolState {
    /// Restores the state from `records`. The file and its replacement stay within `max_disk_bytes`.
    pub fn new(records: impl IntoIterator<Item = Record>, max_disk_bytes: usize) -> SpoolState {
        let mut state = SpoolState { max_reserved_bytes: max_disk_bytes / 3, ..Default::default() };
        // Records that follow a backup, or a corrupt record, skip some attempts of the entries before them.
        let mut gap_end_id = 0;
        for record in records {
            if state.position.is_some_and(|position| record.skips_attempts(position)) {
                gap_end_id = state.next_id;
            }
            state.apply_record(record);
        }
        state.entries.range_mut(..gap_end_id).for_each(|(_, entry)| entry.restore_rank = None);
        if state.position.is_none() {
            // An earlier release recorded its 200 only after sending it, so an equal upload may be a new reading.
            let ids = Vec::from_iter(state.list_entries(true).map(|entry| entry.id));
            ids.into_iter().for_each(|id| state.apply_record(Record::Removed { id }));
        }
        for entry in state.entries.values_mut() {
            (entry.is_attempt_saved, entry.is_loaded) = (true, true);
        }
        state.file_end_id = state.next_id;
        state
    }

    /// Compares the loaded records with the `saved_counts` of the store, by spool id. Records without a position
    /// belong to `default_id`. If they are from a backup, each entry may lack an attempt.
    pub fn check_position(&mut self, saved_counts: &BTreeMap<u64, u64>, default_id: u64) {
        let position =
            (self.position).get_or_insert(SpoolPosition { spool_id: default_id, attempt_count: 0 });
        let saved_count = saved_counts.get(&position.spool_id).copied().unwrap_or(0);
        if position.attempt_count < saved_count {
            // The first update replaces the file, so both changes become durable together.
            position.attempt_count = saved_count;
            self.entries.values_mut().for_each(|entry| entry.restore_rank = None);
        }
        self.loaded_position = *position;
    }

    /// Returns the position that the store needs before a write of the entry `id`, if the file cannot be updated.
    pub fn get_loaded_position(&self, id: u64) -> Option<SpoolPosition> {
        self.entries.get(&id)?.is_loaded.then_some(self.loaded_position)
    }

    /// Returns true if a backup of the file may have the entry `id`, and take it for one that was never attempted.
    pub fn needs_saved_position(&self, id: u64) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.restore_rank.is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Records `attempt`, and returns the position that the next update makes durable.
    pub fn add_attempt(&mut self, id: u64, attempt: Attempt) -> SpoolPosition {
        let mut position = self.position.unwrap_or_default();
        if self.entries.get(&id).is_some_and(|entry| entry.last_attempt.as_ref() != Some(&attempt))
        {
            position.attempt_count += 1;
            self.apply_record(Record::Attempted { id, attempt, position: Some(position) });
        }
        position
    }

    /// Returns the entry of which `upload` is a retry, or else a new one. If the spool is full, it
    /// does not contain that entry. `retry_period` applies only to an upload without a time.
    pub fn add_upload(
        &mut self,
        upload: Upload,
        retry_period: Duration,
        restore_rank: Option<u64>,
    ) -> SpoolEntry {
        let upload = Arc::new(upload);
        if let Some(entry) = self.ids.get(&RetryKey::new(&upload)).map(|id| &self.entries[id])
            && entry.is_repeated_by(&upload, retry_period)
        {
            return entry.clone();
        }
        let entry = SpoolEntry::new(self.next_id, upload.clone(), restore_rank);
        self.next_id += 1;
        if !self.has_space_for(&entry) {
            // No record shows that the earlier upload's retries have ended.
            if self.ids.remove(&RetryKey::new(&upload)).is_some() {
                self.unwritten_records = None;
            }
            return entry;
        }
        self.apply_record(Record::Added {
            id: entry.id,
            upload,
            restore_rank,
            position: self.position,
        });
        self.entries[&entry.id].clone()
    }

    pub fn has_space_for(&self, entry: &SpoolEntry) -> bool {
        self.reserved_bytes + entry.reserved_bytes <= self.max_reserved_bytes
    }

    /// Applies `record`, and queues it for the file unless it changes nothing.
    pub fn apply_record(&mut self, record: Record) {
        if self.update_entries(record.clone()) != Some(true) {
            return;
        }
        let Some(unwritten_records) = &mut self.unwritten_records else { return };
        let encoded = encode_record(&record);
        *unwritten_records += &encoded;
        self.file_bytes += encoded.len();
        let max_file_bytes = 2 * self.reserved_bytes + COMPACTION_SLACK_BYTES;
        if self.file_bytes > max_file_bytes.min(2 * self.max_reserved_bytes) {
            self.unwritten_records = None;
        }
    }

    /// Returns whether the entries have changed, or `None` if the entry of `record` is absent.
    fn update_entries(&mut self, record: Record) -> Option<bool> {
        match record {
            Record::FormatVersion(_) => return Some(false),
            Record::Added { id, upload, restore_rank, position } => {
                self.position = self.position.max(position);
                self.next_id = self.next_id.max(id + 1);
                let last_id = self.ids.entry(RetryKey::new(&upload)).or_insert(id);
                *last_id = id.max(*last_id);
                self.pending_times.insert((upload.unix_time_ms, id));
                let entry = SpoolEntry::new(id, upload, restore_rank);
                self.reserved_bytes += entry.reserved_bytes;
                self.entries.insert(id, entry);
            }
            Record::Attempted { id, attempt, position } => {
                self.position = self.position.max(position);
                let entry = self.entries.get_mut(&id)?;
                (entry.last_attempt, entry.is_attempt_saved) = (Some(attempt), false);
            }
            Record::Acknowledged { id } => {
                let entry = self.entries.get_mut(&id)?;
                self.pending_times.remove(&(entry.upload.unix_time_ms, id));
                entry.is_acknowledged = true;
                entry.has_succeeded.store(true, Relaxed);
                entry.outcome = Arc::new(Some(Ok(())).into());
            }
            Record::Removed { id } => {
                let entry = self.entries.remove(&id)?;
                self.pending_times.remove(&(entry.upload.unix_time_ms, id));
                self.reserved_bytes -= entry.reserved_bytes;
                let key = RetryKey::new(&entry.upload);
                if self.ids.get(&key) == Some(&id) {
                    self.ids.remove(&key);
                }
            }
        }
        Some(true)
    }

    /// Makes the next update replace the file.
    pub fn request_replacement(&mut self) {
        self.unwritten_records = None;
    }

    /// Makes the next update replace the file. Only an append can have been written in part.
    pub fn handle_failed_update(&mut self, update: &FileUpdate) {
        self.unwritten_records = None;
        if matches!(update, FileUpdate::Replace(_)) {
            self.file_end_id = self.previous_file_end_id;
        }
    }

    /// Undoes the removal of `entry`, which is acknowledged.
    pub fn restore_acknowledged_entry(&mut self, entry: &SpoolEntry) {
        let (id, upload, restore_rank) = (entry.id, entry.upload.clone(), entry.restore_rank);
        if !self.contains_entry(id) {
            self.apply_record(Record::Added { id, upload, restore_rank, position: self.position });
            self.apply_record(Record::Acknowledged { id });
        }
    }

    /// Returns true if an update may have added the entry to the file.
    pub fn may_file_contain_entry(&self, id: u64) -> bool {
        id < self.file_end_id
    }

    /// Returns true if the file may have the entry, but not its last attempt.
    pub fn may_file_lack_attempt(&self, id: u64) -> bool {
        self.may_file_contain_entry(id)
            && self.entries.get(&id).is_some_and(|entry| !entry.is_attempt_saved)
    }

    pub fn mark_attempt_saved(&mut self, id: u64) {
        self.entries.entry(id).and_modify(|entry| entry.is_attempt_saved = true);
    }

    /// Returns the changes since the last call, if there are any.
    pub fn take_update(&mut self) -> Option<FileUpdate> {
        self.previous_file_end_id = std::mem::replace(&mut self.file_end_id, self.next_id);
        if let Some(records) = self.unwritten_records.replace(String::new()) {
            return (!records.is_empty()).then_some(FileUpdate::Append(records));
        }
        let header = Record::FormatVersion(FORMAT_VERSION);
        self.file_bytes = encode_record(&header).len() + 2 * POSITION_BYTES + self.reserved_bytes;
        let records = self.entries.values().enumerate().flat_map(|(index, entry)| {
            // One corrupt record does not lose the position.
            let position = self.position.filter(|_| index == 0 || index + 1 == self.entries.len());
            let is_retryable = self.ids.get(&RetryKey::new(&entry.upload)) == Some(&entry.id);
            entry.list_records(is_retryable, position)
        });
        Some(FileUpdate::Replace([header].into_iter().chain(records).collect()))
    }

    pub fn contains_entry(&self, id: u64) -> bool {
        self.entries.contains_key(&id)
    }

    /// Returns the oldest unacknowledged entry before `entry` that has its station and time.
    pub fn find_predecessor(&self, entry: &SpoolEntry) -> Option<SpoolEntry> {
        let time_ms = entry.upload.unix_time_ms;
        let ids = self.pending_times.range((time_ms, 0)..(time_ms, entry.id));
        let mut entries = ids.map(|(_, id)| &self.entries[id]);
        entries.find(|other| other.upload.station == entry.upload.station).cloned()
    }

    pub fn get_last_attempt(&self, id: u64) -> Option<Attempt> {
        self.entries.get(&id)?.last_attempt.clone()
    }

    /// Returns the acknowledged entries or the others, oldest first.
    pub fn list_entries(&self, is_acknowledged: bool) -> impl Iterator<Item = &SpoolEntry> {
        self.entries.values().filter(move |entry| entry.is_acknowledged == is_acknowledged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_upload(state: &mut SpoolState, second: i64, is_arrival_time: bool, value: &str) -> u64 {
        let (station, token, value) = ("8812".into(), "token".into(), value.into());
        let upload = Upload { station, token, unix_time_ms: second * 1000, is_arrival_time, value };
        state.add_upload(upload, Duration::from_secs(30), Some(0)).id
    }

    #[test]
    fn retry_without_a_time_equals_the_last_upload_within_the_retry_period() {
        let state = &mut SpoolState::new(Vec::new(), 1 << 20);
        let uploads = [(0, "a"), (30, "a"), (31, "a"), (32, "b"), (33, "a")];
        let ids = uploads.map(|(second, value)| add_upload(state, second, true, value));
        assert_eq!(ids, [0, 0, 1, 2, 3]);
        state.apply_record(Record::Removed { id: 3 });
        assert_eq!(add_upload(state, 34, true, "a"), 4);
    }

    #[test]
    fn later_upload_ends_the_retries_although_the_file_has_no_record_of_it() {
        // The second value does not fit in the spool.
        for later_value in ["b".into(), "b".repeat(2000)] {
            let state = &mut SpoolState::new(Vec::new(), 6000);
            add_upload(state, 0, true, "a");
            let id = add_upload(state, 10, true, &later_value);
            state.apply_record(Record::Removed { id });
            let Some(FileUpdate::Replace(records)) = state.take_update() else { panic!("no file") };
            assert_ne!(add_upload(&mut SpoolState::new(records, 6000), 20, true, "a"), 0);
            assert_ne!(add_upload(state, 20, true, "a"), 0);
        }
    }

    #[test]
    fn acknowledged_upload_of_an_earlier_release_has_no_retry() {
        for (position, is_retry) in [(None, false), (Some(SpoolPosition::default()), true)] {
            let state = &mut SpoolState { position, ..SpoolState::new(Vec::new(), 1 << 20) };
            let id = add_upload(state, 0, true, "a");
            state.apply_record(Record::Acknowledged { id });
            let Some(FileUpdate::Replace(records)) = state.take_update() else { panic!("no file") };
            let loaded = &mut SpoolState::new(records, 1 << 20);
            assert_eq!(add_upload(loaded, 10, true, "a") == id, is_retry);
        }
    }

    #[test]
    fn entries_before_a_gap_in_the_attempt_counts_count_as_attempted() {
        let attempt = Attempt { key_index: 0, tombstone: None, min_counter: None };
        let state = &mut SpoolState::new(Vec::new(), 1 << 20);
        state.check_position(&BTreeMap::new(), 0);
        let id = add_upload(state, 0, false, "a");
        let Some(FileUpdate::Replace(backup)) = state.take_update() else { panic!("no file") };
        let position = Some(state.add_attempt(id, attempt.clone()));
        let attempted = Record::Attempted { id, attempt, position };
        let upload = state.entries[&id].upload.clone();
        let added = Record::Added { id: 1, upload, restore_rank: Some(0), position };
        for (appended, expected) in [(vec![attempted, added.clone()], Some(0)), (vec![added], None)]
        {
            let loaded = SpoolState::new([backup.clone(), appended].concat(), 1 << 20);
            let ranks = Vec::from_iter(loaded.list_entries(false).map(|entry| entry.restore_rank));
            assert_eq!(ranks, [expected, Some(0)]);
        }
    }

    #[test]
    fn retry_with_a_time_equals_any_upload() {
        let state = &mut SpoolState::new(Vec::new(), 1 << 20);
        let uploads = [(0, "a"), (0, "b"), (1, "a"), (0, "a")];
        let ids = uploads.map(|(second, value)| add_upload(state, second, false, value));
        assert_eq!(ids, [0, 1, 2, 0]);
    }

    #[test]
    fn predecessor_is_the_oldest_unacknowledged_entry_with_the_same_time() {
        let state = &mut SpoolState::new(Vec::new(), 1 << 20);
        for (second, value) in [(0, "a"), (1, "b"), (0, "c"), (0, "d")] {
            add_upload(state, second, false, value);
        }
        let list_predecessors = |state: &SpoolState| -> Vec<_> {
            let entries = state.list_entries(false);
            entries.map(|entry| state.find_predecessor(entry).map(|other| other.id)).collect()
        };
        assert_eq!(list_predecessors(state), [None, None, Some(0), Some(0)]);
        state.apply_record(Record::Acknowledged { id: 0 });
        assert_eq!(list_predecessors(state), [None, None, Some(2)]);
        state.apply_record(Record::Removed { id: 2 });
        assert_eq!(list_predecessors(state), [None, None]);
    }

    #[test]
    fn file_and_its_replacement_stay_within_the_limit() {
        const MAX_DISK_BYTES: usize = 30_000;
        let state = &mut SpoolState::new(Vec::new(), MAX_DISK_BYTES);
        let mut file_bytes = 0;
        for second in 0..2000 {
            let id = add_upload(state, second, false, "value");
            if second % 20 != 0 {
                state.apply_record(Record::Removed { id });
            }
            match state.take_update() {
                Some(FileUpdate::Append(records)) => file_bytes += records.len(),
                Some(FileUpdate::Replace(records)) => {
                    let records = String::from_iter(records.iter().map(encode_record));
                    assert!(file_bytes + records.len() <= MAX_DISK_BYTES);
                    file_bytes = records.len();
                }
                None => {}
            }
            assert!(file_bytes <= MAX_DISK_BYTES);
        }
        assert!(state.contains_entry(0) && state.contains_entry(400));
        assert!(!state.contains_entry(1980));
    }
}
