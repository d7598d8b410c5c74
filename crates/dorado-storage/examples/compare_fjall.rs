//! Runs one workload on this store or on fjall, and verifies what it reads.
//!
//! Usage: `compare_fjall <dorado|fjall-default|fjall-small> <empty directory> <rows> <fragment bytes>`
//!
//! A reading is written as a peer does: first its pending fragment, then its entry. fjall keeps a
//! small fragment beside its entry, and a large one in a second keyspace with key-value separation,
//! so that it is written once.

use std::{
    error::Error,
    fs,
    ops::ControlFlow,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use dorado_core::{Direction, Entry, FragmentInfo, Key, KeyInterval, Version, WriteId};
use dorado_runtime::TokioRuntime;
use dorado_storage::{DirectoryFileSystem, Fragment, Row, Store, StoreOptions, WriteBatch};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use rand::{Rng, RngExt};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ROWS_PER_STATION: u64 = 10_000;
const ROWS_PER_COMMIT: u64 = 200;
/// The length of an encoded entry with its flags.
const ENTRY_BYTES: usize = 28;

trait Engine {
    fn write_reading(&self, key: &Key, data: Vec<u8>) -> Result<()>;
    fn commit(&self) -> Result<()>;
    fn scan_fragments(&self, start: &Key, end: &Key, visitor: &mut dyn FnMut(&[u8])) -> Result<()>;
}

struct Dorado(Store, tokio::runtime::Runtime);

impl Engine for Dorado {
    fn write_reading(&self, key: &Key, data: Vec<u8>) -> Result<()> {
        let (write_id, length) = (WriteId(rand::random()), data.len() as u32);
        let entry = Entry::new(Version { counter: 1, write_id }, Some(key));
        let entry = Entry { value_length: 10 * length, ..entry };
        let info = FragmentInfo { write_id, index: 3, counter: 1, stored_epoch: 0, length };
        let pending_info = FragmentInfo { counter: 0, stored_epoch: 5, ..info };
        let pending = Fragment { info: pending_info, data: Some(data.into()) };
        for (entry, fragment) in [(None, pending), (Some(entry), Fragment { info, data: None })] {
            let mut batch = WriteBatch::default();
            batch.put_row(key.clone(), Row { entry, fragments: vec![fragment] });
            self.0.write_batch(batch)?;
        }
        Ok(())
    }

    fn commit(&self) -> Result<()> {
        Ok(self.1.block_on(self.0.wait_until_durable(self.0.get_last_sequence()))?)
    }

    fn scan_fragments(&self, start: &Key, end: &Key, visitor: &mut dyn FnMut(&[u8])) -> Result<()> {
        let interval = KeyInterval { start: start.clone(), end: Some(end.clone()) };
        let mut data = Vec::new();
        self.0.scan_rows(&interval, Direction::Forward, |row| {
            data.clear();
            assert!(row.entry.is_some() && row.read_fragment(0, &mut data));
            visitor(&data);
            ControlFlow::Continue(())
        })?;
        Ok(())
    }
}

struct Fjall {
    database: Database,
    rows: Keyspace,
    large_fragments: Option<Keyspace>,
}

impl Fjall {
    fn open(directory: &Path, is_small: bool, fragment_bytes: usize) -> Result<Fjall> {
        let mut builder = Database::builder(directory).manual_journal_persist(true);
        let mut options = KeyspaceCreateOptions::default().manual_journal_persist(true);
        if is_small {
            builder = builder.worker_threads(2).cache_size(4 << 20).max_journaling_size(64 << 20);
            options = options.max_memtable_size(4 << 20);
        }
        let database = builder.open()?;
        let separated = options.clone().with_kv_separation(Some(KvSeparationOptions::default()));
        let large_fragments = (fragment_bytes > 1024)
            .then(|| database.keyspace("fragments", || separated))
            .transpose()?;
        Ok(Fjall { rows: database.keyspace("rows", || options)?, database, large_fragments })
    }
}

impl Engine for Fjall {
    fn write_reading(&self, key: &Key, data: Vec<u8>) -> Result<()> {
        let mut row = vec![0; ENTRY_BYTES];
        rand::rng().fill_bytes(&mut row);
        match &self.large_fragments {
            Some(fragments) => fragments.insert(&key[..], data)?,
            None => {
                row.extend(data);
                // A pending fragment has a write id and a few counters, but no entry.
                self.rows.insert(&key[..], &row[ENTRY_BYTES - 14..])?;
            }
        }
        Ok(self.rows.insert(&key[..], row)?)
    }

    fn commit(&self) -> Result<()> {
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    fn scan_fragments(&self, start: &Key, end: &Key, visitor: &mut dyn FnMut(&[u8])) -> Result<()> {
        let mut fragments = self.large_fragments.as_ref().map(|x| x.range(&start[..]..&end[..]));
        for row in self.rows.range(&start[..]..&end[..]) {
            let row = row.value()?;
            match &mut fragments {
                Some(fragments) => visitor(&fragments.next().ok_or("no fragment")?.value()?),
                None => visitor(&row[ENTRY_BYTES..]),
            }
        }
        Ok(())
    }
}

fn read_process_field(file_name: &str, field_name: &str) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/self/{file_name}"))?;
    let line = text.lines().find(|line| line.starts_with(field_name)).ok_or("no such field")?;
    Ok(line.split_whitespace().nth(1).ok_or("no value")?.parse()?)
}

/// Returns the user and system time of all threads, in seconds at 100 ticks per second.
fn read_cpu_seconds() -> Result<f64> {
    let text = fs::read_to_string("/proc/self/stat")?;
    let fields: Vec<&str> = text.split_whitespace().collect();
    Ok((fields[13].parse::<f64>()? + fields[14].parse::<f64>()?) / 100.0)
}

fn measure_disk_bytes(path: &Path) -> u64 {
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    let child_bytes: u64 = children.map(|child| measure_disk_bytes(&child.path())).sum();
    child_bytes + fs::metadata(path).map_or(0, |metadata| metadata.blocks() * 512)
}

fn run_workload(
    engine: &dyn Engine,
    directory: &Path,
    row_count: u64,
    length: usize,
) -> Result<()> {
    let station_count = row_count.div_ceil(ROWS_PER_STATION);
    let create_key = |number: u64| -> Key {
        let (station, minutes) = (1000 + number % station_count, number / station_count);
        let (day, hour, minute) = (1 + minutes / 1440, minutes / 60 % 24, minutes % 60);
        format!("{station}/2027-01-{day:02}T{hour:02}:{minute:02}:00.000Z").into()
    };
    let write_row = |number: u64| {
        let mut data = vec![0; length];
        rand::rng().fill_bytes(&mut data[8..]);
        data[..8].copy_from_slice(&number.to_le_bytes());
        engine.write_reading(&create_key(number), data)
    };
    let start_time = Instant::now();
    for number in 0..row_count {
        write_row(number)?;
        if (number + 1) % ROWS_PER_COMMIT == 0 {
            engine.commit()?;
        }
    }
    print!("rows/s {:.0}", row_count as f64 / start_time.elapsed().as_secs_f64());
    // Background work has ended once the process writes nothing for 2 s.
    let mut written_bytes = 0.0;
    while written_bytes + 1000.0 < read_process_field("io", "wchar")? {
        written_bytes = read_process_field("io", "wchar")?;
        std::thread::sleep(Duration::from_secs(2));
    }
    print!(", CPU us/row {:.1}", read_cpu_seconds()? * 1e6 / row_count as f64);
    print!(", written/row {:.0}", written_bytes / row_count as f64);
    print!(", disk/row {:.1}", measure_disk_bytes(directory) as f64 / row_count as f64);

    let (scan_row_count, mut times) = (if length > 1024 { 20 } else { 5000 }, Vec::new());
    for _ in 0..1000 {
        let span = scan_row_count * station_count;
        let first_number = rand::rng().random_range(0..row_count - span);
        let (start, end) = (create_key(first_number), create_key(first_number + span));
        let (start_time, mut number) = (Instant::now(), first_number);
        engine.scan_fragments(&start, &end, &mut |data| {
            assert!(data.len() == length && data[..8] == number.to_le_bytes());
            number += station_count;
        })?;
        times.push(start_time.elapsed());
        assert_eq!(number, first_number + span);
    }
    times.sort();
    print!(", scan of {scan_row_count} us {}", times[500].as_micros());

    times.clear();
    for number in row_count..row_count + 500 {
        let start_time = Instant::now();
        write_row(number).and_then(|()| engine.commit())?;
        times.push(start_time.elapsed());
    }
    times.sort();
    print!(", durable write us {}", times[250].as_micros());
    println!(", peak MB {:.0}", read_process_field("status", "VmHWM")? * 1024.0 / 1e6);
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [name, directory, row_count, length] = &arguments[..] else {
        return Err("expected <engine> <empty directory> <rows> <fragment bytes>".into());
    };
    let (directory, length) = (Path::new(directory), length.parse()?);
    let engine: Box<dyn Engine> = match name.as_str() {
        "dorado" => {
            let tokio = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build()?;
            let runtime = Arc::new(tokio.block_on(async { TokioRuntime::from_current() }));
            let file_system = Arc::new(DirectoryFileSystem::open(directory)?);
            Box::new(Dorado(Store::open(file_system, runtime, StoreOptions::default())?, tokio))
        }
        "fjall-default" => Box::new(Fjall::open(directory, false, length)?),
        "fjall-small" => Box::new(Fjall::open(directory, true, length)?),
        _ => return Err(format!("unknown engine {name:?}").into()),
    };
    run_workload(&*engine, directory, row_count.parse()?, length)
}
