//! Measures the store on time series of readings, and verifies what it reads.
//!
//! Usage: `measure_store <empty directory> <row count> <fragment bytes>`

use std::{
    error::Error,
    ops::ControlFlow,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use dorado_core::{Direction, Entry, FragmentInfo, Key, KeyInterval, Version, WriteId};
use dorado_runtime::TokioRuntime;
use dorado_storage::{
    DirectoryFileSystem, FileSystem, Fragment, Row, Store, StoreError, StoreOptions, WriteBatch,
};
use rand::RngExt;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ROWS_PER_STATION: u64 = 10_000;
const ROWS_PER_SCAN: u64 = 5000;
const ROWS_PER_COMMIT: u64 = 200;

struct Workload {
    store: Store,
    row_count: u64,
    station_count: u64,
    fragment_bytes: u32,
}

impl Workload {
    /// Stations take turns, and each reports once a minute.
    fn create_key(&self, number: u64) -> Key {
        let (station, minutes) = (1000 + number % self.station_count, number / self.station_count);
        let (day, hour, minute) = (1 + minutes / 1440, minutes / 60 % 24, minutes % 60);
        format!("{station}/2027-01-{day:02}T{hour:02}:{minute:02}:00.000Z").into()
    }

    /// Writes a reading as a peer does: first the pending fragment, then the entry.
    fn write_reading(&self, number: u64) -> Result<Duration> {
        let (key, length) = (self.create_key(number), self.fragment_bytes);
        let version = Version { counter: 1, write_id: WriteId(rand::random()) };
        let write_id = version.write_id;
        let entry = Entry { value_length: 10 * length, ..Entry::new(version, Some(&key)) };
        let info = FragmentInfo { write_id, index: 3, counter: 1, stored_epoch: 0, length };
        let pending = Fragment {
            info: FragmentInfo { counter: 0, stored_epoch: 5, ..info },
            data: Some(vec![write_id.0 as u8; length as usize].into()),
        };
        let start = Instant::now();
        for (entry, fragment) in [(None, pending), (Some(entry), Fragment { info, data: None })] {
            let mut batch = WriteBatch::default();
            batch.put_row(key.clone(), Row { entry, fragments: vec![fragment] });
            self.store.write_batch(batch)?;
        }
        Ok(start.elapsed())
    }

    async fn wait_for_commit(&self) -> std::result::Result<(), StoreError> {
        self.store.wait_until_durable(self.store.get_last_sequence()).await
    }

    async fn measure_writes(&self) -> Result<()> {
        let (start, mut call_time) = (Instant::now(), Duration::ZERO);
        for number in 0..self.row_count {
            call_time += self.write_reading(number)?;
            if number % ROWS_PER_COMMIT == 0 {
                self.wait_for_commit().await?;
            }
        }
        let rate = self.row_count as f64 / start.elapsed().as_secs_f64();
        let call_time = call_time / (2 * self.row_count as u32);
        println!("write: {rate:.0} rows/s, {call_time:?} per write_batch");
        Ok(())
    }

    async fn measure_commit_latency(&self) -> Result<()> {
        let mut times = Vec::new();
        for number in self.row_count..self.row_count + 1000 {
            let start = Instant::now();
            self.write_reading(number)?;
            self.wait_for_commit().await?;
            times.push(start.elapsed());
        }
        print_percentiles("durable write of one reading", times);
        Ok(())
    }

    fn measure_scans(&self, direction: Direction) -> Result<()> {
        let (mut times, mut output) = (Vec::new(), Vec::new());
        let span = ROWS_PER_SCAN * self.station_count;
        for _ in 0..(5_000_000 / self.fragment_bytes).min(2000) / 2 {
            let number = rand::rng().random_range(0..self.row_count - span);
            let (start, end) = (self.create_key(number), Some(self.create_key(number + span)));
            let (start_time, mut row_count) = (Instant::now(), 0);
            self.store.scan_rows(&KeyInterval { start, end }, direction, |row| {
                output.clear();
                assert!(row.read_fragment(0, &mut output));
                assert_eq!(output[0], row.fragments[0].write_id.0 as u8);
                row_count += 1;
                ControlFlow::Continue(())
            })?;
            times.push(start_time.elapsed() / ROWS_PER_SCAN as u32);
            assert_eq!(row_count, ROWS_PER_SCAN);
        }
        print_percentiles(&format!("{direction:?} scan, per row"), times);
        Ok(())
    }

    fn measure_reads(&self, label: &str, first_number: u64) -> Result<()> {
        let mut times = Vec::new();
        for _ in 0..100_000 {
            let number = first_number + rand::rng().random_range(0..self.row_count);
            let (key, start) = (self.create_key(number), Instant::now());
            let is_present = self.store.read_row(&key, |_| ())?.is_some();
            times.push(start.elapsed());
            assert_eq!(is_present, number < self.row_count);
        }
        print_percentiles(label, times);
        Ok(())
    }

    /// Deletes every row in key order, as a range handoff does.
    async fn measure_deletions(&self) -> Result<()> {
        let (start, mut interval) = (Instant::now(), KeyInterval::default());
        loop {
            let (mut batch, mut keys) = (WriteBatch::default(), Vec::new());
            self.store.scan_rows(&interval, Direction::Forward, |row| {
                keys.push(Key::from(row.key));
                if keys.len() < 2000 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            let Some(last_key) = keys.last() else { break };
            interval.start = last_key.get_successor();
            keys.into_iter().for_each(|key| batch.put_row(key, Row::default()));
            self.store.write_batch(batch)?;
            self.wait_for_commit().await?;
        }
        println!("delete: {:.0} rows/s", self.row_count as f64 / start.elapsed().as_secs_f64());
        Ok(())
    }

    /// Waits until background work has stopped, then prints the use of resources.
    async fn print_resources(&self, file_system: &dyn FileSystem) -> Result<()> {
        let mut sync_count = u64::MAX;
        while std::mem::replace(&mut sync_count, self.store.get_usage().sync_count) != sync_count {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let files = file_system.list_files()?;
        let disk_bytes: u64 = files.iter().map(|(_, length)| length).sum();
        let row_bytes = disk_bytes as f64 / self.row_count as f64;
        print!("  disk: {disk_bytes} bytes, {row_bytes:.1} per row, {} files,", files.len());
        print!(" {sync_count} syncs,");
        let process = ["status", "io"].map(|x| std::fs::read_to_string(format!("/proc/self/{x}")));
        for line in process.iter().flatten().flat_map(|text| text.lines()) {
            if ["RssAnon", "VmHWM", "wchar"].iter().any(|name| line.starts_with(name)) {
                line.split_whitespace().for_each(|word| print!(" {word}"));
            }
        }
        println!();
        Ok(())
    }
}

fn print_percentiles(label: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    println!("{label}: p50 {p50:?}, p99 {p99:?}");
}

async fn run_measurements(directory: &Path, row_count: u64, fragment_bytes: u32) -> Result<()> {
    let file_system = Arc::new(DirectoryFileSystem::open(directory)?);
    let open_store = || {
        let runtime = Arc::new(TokioRuntime::from_current());
        let start = Instant::now();
        let store = Store::open(file_system.clone(), runtime, StoreOptions::default());
        println!("open: {:?}", start.elapsed());
        store
    };
    let station_count = row_count.div_ceil(ROWS_PER_STATION);
    let mut workload = Workload { store: open_store()?, row_count, station_count, fragment_bytes };
    workload.print_resources(&*file_system).await?;
    workload.measure_writes().await?;
    workload.print_resources(&*file_system).await?;
    workload.measure_scans(Direction::Forward)?;
    workload.measure_scans(Direction::Reverse)?;
    workload.measure_reads("read_row, present", 0)?;
    workload.measure_reads("read_row, absent", row_count)?;
    workload.measure_commit_latency().await?;
    workload.store.close().await;
    workload.store = open_store()?;
    workload.measure_deletions().await?;
    workload.print_resources(&*file_system).await
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, row_count, fragment_bytes] = &arguments[..] else {
        return Err("usage: measure <empty directory> <row count> <fragment bytes>".into());
    };
    let (row_count, fragment_bytes) = (row_count.parse()?, fragment_bytes.parse()?);
    if row_count < ROWS_PER_STATION || !(1..=1_000_000).contains(&fragment_bytes) {
        return Err("expected at least 10000 rows, and 1 to 1000000 fragment bytes".into());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    runtime.block_on(run_measurements(Path::new(directory), row_count, fragment_bytes))
}
