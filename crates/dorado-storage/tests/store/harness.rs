//! A store on a simulated disk, with a runtime that runs background work only when told to.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    pin::pin,
    sync::Arc,
    task::{Context, Waker},
};

use bytes::Bytes;
use dorado_core::{Direction, Entry, FragmentInfo, Key, KeyInterval, Version, WriteId};
use dorado_runtime::{Instant, Runtime};
use dorado_storage::{
    FileSystem, Fragment, Loss, MemoryFileSystem, Row, RowView, Sequence, Store, StoreError,
    StoreOptions, WriteBatch,
};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;

#[derive(Default)]
pub struct ManualRuntime {
    tasks: Mutex<Vec<BoxFuture<'static, ()>>>,
    jobs: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
    /// Added to every random number.
    seed: u64,
}

impl Runtime for ManualRuntime {
    fn get_unix_time(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    fn now(&self) -> Instant {
        panic!("the store must not read the clock")
    }

    fn sleep_until(&self, _: Instant) -> BoxFuture<'static, ()> {
        panic!("the store must not set timers")
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.tasks.lock().push(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.jobs.lock().push(job);
    }

    fn generate_u64(&self) -> u64 {
        0x5eed_5eed_5eed_5eed + self.seed
    }
}

impl ManualRuntime {
    /// Polls every task, then runs the job that `selector` picks. Returns false if there is none.
    pub fn run_job(&self, selector: usize) -> bool {
        let mut context = Context::from_waker(Waker::noop());
        self.tasks.lock().retain_mut(|task| task.poll_unpin(&mut context).is_pending());
        let mut jobs = self.jobs.lock();
        let Some(index) = selector.checked_rem(jobs.len()) else { return false };
        let job = jobs.remove(index);
        drop(jobs);
        job();
        true
    }

    /// Runs the queued jobs without polling a task, so that maintenance makes no progress.
    pub fn run_commits(&self) {
        let jobs = std::mem::take(&mut *self.jobs.lock());
        jobs.into_iter().for_each(|job| job());
    }

    pub fn run_until_idle(&self) {
        assert!((0..100_000).any(|_| !self.run_job(0)), "background work does not terminate");
    }
}

/// Rows with all fragment data. `data: None` stands for an unreadable fragment.
pub type Rows = BTreeMap<Key, Row>;

pub struct TestStore {
    pub store: Store,
    pub runtime: Arc<ManualRuntime>,
}

impl Drop for TestStore {
    fn drop(&mut self) {
        self.runtime.tasks.lock().clear();
        self.runtime.jobs.lock().clear();
    }
}

impl TestStore {
    pub fn open(disk: &MemoryFileSystem, options: &StoreOptions) -> Result<TestStore, StoreError> {
        let runtime = Arc::new(ManualRuntime::default());
        let store = Store::open(Arc::new(disk.clone()), runtime.clone(), options.clone())?;
        Ok(TestStore { store, runtime })
    }

    /// Writes a batch of `rows`, and completes all background work.
    pub fn write_rows(
        &self,
        rows: impl IntoIterator<Item = (Key, Row)>,
    ) -> Result<Sequence, StoreError> {
        let result = self.store.write_batch(create_batch(rows));
        self.runtime.run_until_idle();
        result
    }

    pub fn is_durable(&self, sequence: Sequence) -> bool {
        matches!(self.store.wait_until_durable(sequence).now_or_never(), Some(Ok(())))
    }

    pub fn list_losses(&self) -> Vec<Loss> {
        let records = Loss::list_records(&self.store.list_metadata().into_iter().collect());
        records.unwrap().into_iter().map(|(_, loss)| loss).collect()
    }

    /// Scrubs every target, and returns the damage that was healed.
    pub fn run_scrub(&self) -> Result<Vec<String>, StoreError> {
        let mut findings = Vec::new();
        for target in self.store.list_scrub_targets() {
            let mut request = pin!(self.store.scrub_target(target));
            let result = request.as_mut().now_or_never().unwrap_or_else(|| {
                self.runtime.run_until_idle();
                request.now_or_never().expect("the request was served")
            });
            findings.extend(result?);
        }
        Ok(findings)
    }

    pub fn get_failure(&self) -> Option<StoreError> {
        self.runtime.run_until_idle();
        self.store.wait_for_failure().now_or_never()
    }
}

pub fn salvage_store(disk: impl FileSystem) -> Result<Vec<String>, StoreError> {
    let options = StoreOptions::for_simulation();
    Store::salvage(Arc::new(disk), &ManualRuntime::default(), &options, |_| Ok(()))
}

/// Salvages `disk` as a peer does once its read errors have outlasted the timeout.
pub fn quarantine_store(disk: impl FileSystem) -> Result<Vec<String>, StoreError> {
    let (options, policy) =
        (StoreOptions::for_simulation(), dorado_storage::ReadErrorPolicy::Quarantine);
    // A salt that the salvage draws must differ from the store's.
    let runtime = ManualRuntime { seed: 1, ..ManualRuntime::default() };
    Store::salvage_with_policy(Arc::new(disk), &runtime, &options, policy, |_| Ok(()))
}

pub fn create_batch(rows: impl IntoIterator<Item = (Key, Row)>) -> WriteBatch {
    let mut batch = WriteBatch::default();
    rows.into_iter().for_each(|(key, row)| batch.put_row(key, row));
    batch
}

pub fn copy_row(view: &RowView) -> Row {
    let mut row = view.to_row();
    for (position, fragment) in row.fragments.iter_mut().enumerate() {
        let mut output = vec![0xaa];
        let is_intact = view.read_fragment(position, &mut output);
        assert!(is_intact || output == [0xaa], "a failed read changed the output");
        fragment.data = is_intact.then(|| Bytes::from(output).slice(1..));
    }
    row
}

pub fn read_all_rows(store: &Store) -> Result<Rows, StoreError> {
    let mut rows = Rows::new();
    store.scan_rows(&KeyInterval::default(), Direction::Forward, |view| {
        rows.insert(view.key.into(), copy_row(view));
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

pub fn create_key(number: u64) -> Key {
    format!("{}/2027-01-07T{:02}:{:02}:00.000Z", number % 7, number / 420, number / 7 % 60).into()
}

/// Returns a row with an entry and its fragment, whose contents depend on `number`.
pub fn create_row(number: u64, fragment_length: u32) -> Row {
    let write_id = WriteId(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let version = Version { counter: 1 + number % 3, write_id };
    let value_length = 10 * fragment_length;
    let entry = Entry { value_length, ..Entry::new(version, Some(&number.to_le_bytes())) };
    let (index, counter) = ((number % 14) as u8, version.counter);
    let info = FragmentInfo { write_id, index, counter, stored_epoch: 0, length: fragment_length };
    let data =
        write_id.0.to_le_bytes().into_iter().cycle().take(fragment_length as usize).collect();
    Row { entry: Some(entry), fragments: vec![Fragment { info, data: Some(data) }] }
}

pub fn create_rows(numbers: impl IntoIterator<Item = u64>, fragment_length: u32) -> Rows {
    numbers
        .into_iter()
        .map(|number| (create_key(number), create_row(number, fragment_length)))
        .collect()
}

pub fn create_deletions(numbers: impl IntoIterator<Item = u64>) -> Rows {
    numbers.into_iter().map(|number| (create_key(number), Row::default())).collect()
}

pub fn read_files(disk: &MemoryFileSystem) -> BTreeMap<String, Vec<u8>> {
    let names = disk.list_files().unwrap().into_iter().map(|(name, _)| name);
    names.map(|name| (name.clone(), disk.read_file(&name).unwrap())).collect()
}

/// A store with several runs, flushed log files and a log to replay, in which rows shadow others.
pub struct LayeredStore {
    pub disk: MemoryFileSystem,
    pub rows: Rows,
    /// Every row that a key has had.
    pub history: BTreeMap<Key, Vec<Row>>,
}

impl LayeredStore {
    pub const METADATA: (&[u8], &[u8]) = (b"name", b"139");

    /// Writes each row in a frame of its own, together with a metadata record.
    pub fn create() -> LayeredStore {
        let disk = MemoryFileSystem::new();
        let test = TestStore::open(&disk, &StoreOptions::for_simulation()).unwrap();
        let mut history = BTreeMap::<_, Vec<_>>::new();
        for number in 0..140 {
            let is_new_key = number % 8 < 7;
            let key = create_key(if is_new_key { number } else { number / 3 });
            let row = match number % 16 {
                15 => Row::default(),
                _ => create_row(number, if number % 5 == 0 { 100 } else { 25 }),
            };
            history.entry(key.clone()).or_default().push(row.clone());
            let mut batch = create_batch([(key, row)]);
            batch.put_metadata(Self::METADATA.0.to_vec(), Some(number.to_string().into()));
            test.store.write_batch(batch).unwrap();
            test.runtime.run_until_idle();
        }
        let rows = read_all_rows(&test.store).unwrap();
        disk.kill_process();
        LayeredStore { disk, rows, history }
    }

    /// Returns a name and an offset for every `step`th byte of the files that have contents.
    pub fn list_offsets(&self, step: usize) -> Vec<(String, u64)> {
        let files = self.disk.list_files().unwrap().into_iter();
        let files =
            files.filter(|(name, _)| name.starts_with("store-") || name == "store.manifest");
        let list_file_offsets = |(name, length): (String, u64)| {
            (0..length).step_by(step).map(move |offset| (name.clone(), offset))
        };
        files.flat_map(list_file_offsets).collect()
    }
}
