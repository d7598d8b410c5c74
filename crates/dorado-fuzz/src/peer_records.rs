//! The metadata records of a peer's store, and its position record.
//!
//! An input is the length of a record's name, that name, and the record's bytes. They replace that record
//! in the store of a holder, which must then refuse to start, or run without a panic.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use dorado_storage::{FileSystem, MemoryFileSystem, Store, StoreOptions, WriteBatch};

use crate::{
    Target,
    recording::{RECORDING, read_rows},
    simulation::{Simulation, build_silent_responder},
};

pub const TARGET: Target = Target { name: "peer_records", check_input, build_seeds };

/// This name selects the position record, which is a file of its own.
const POSITION_RECORD_NAME: &[u8] = b"position";
const POSITION_BODY_BYTES: usize = 96;
/// Exceeds the failure timeout.
const MAINTENANCE_TIME: Duration = Duration::from_secs(4);

static RECORDS: LazyLock<Vec<(Vec<u8>, Bytes)>> = LazyLock::new(|| {
    let simulation = Simulation::new();
    open_store(&simulation, Arc::new(RECORDING.first_disk.snapshot())).list_metadata()
});

fn open_store(simulation: &Simulation, files: Arc<MemoryFileSystem>) -> Store {
    Store::open(files, simulation.get_runtime(), StoreOptions::for_simulation())
        .expect("the recorded disk opens")
}

fn check_input(input: &[u8]) -> bool {
    let split_input = |(length, rest): (&u8, &'_ [u8])| {
        rest.split_at_checked(usize::from(*length))
            .map(|(name, record)| (name.to_vec(), record.to_vec()))
    };
    let Some((name, mut record)) = input.split_first().and_then(split_input) else { return false };
    let (simulation, files) = (Simulation::new(), Arc::new(RECORDING.first_disk.snapshot()));
    let mut position_record = None;
    if name == POSITION_RECORD_NAME {
        record.resize(POSITION_BODY_BYTES, 0);
        record.extend(blake3::hash(&record).as_bytes());
        let file = MemoryFileSystem::new().create_file("position").expect("the disk has no faults");
        file.write_at(0, &record).expect("the disk has no faults");
        position_record = Some(file);
    } else {
        let store = open_store(&simulation, files.clone());
        let mut batch = WriteBatch::default();
        batch.put_metadata(name, Some(record.into()));
        let Ok(sequence) = store.write_batch(batch) else { return false };
        simulation.run_future(store.wait_until_durable(sequence)).expect("the disk has no faults");
        simulation.run_future(store.close());
    }
    let Some(peer) = simulation.restart_peer(0, build_silent_responder(), files, position_record)
    else {
        return false;
    };
    simulation.run_future(read_rows(&peer.node));
    simulation.advance_time(MAINTENANCE_TIME);
    peer.node.get_status();
    true
}

fn build_seeds() -> Vec<Vec<u8>> {
    macro_rules! include_pinned {
        ($name:literal) => {
            &include_bytes!(concat!("../../dorado-node/tests/formats/metadata-4/", $name))[..]
        };
    }
    let region = RECORDS.iter().find(|(name, _)| name.starts_with(b"region/"));
    let region_name = &region.expect("the peer holds a range").0[..];
    let position = [&[1, 23][..], &[1; 16], &[4, 1, 4, 4, 4, 4, 4]].concat();
    let others = [
        (&b"archive1/"[..], include_pinned!("archive.bin")),
        (region_name, include_pinned!("region-with-spares.bin")),
        (region_name, include_pinned!("region-with-votes.bin")),
        (POSITION_RECORD_NAME, &position),
    ];
    let records = RECORDS.iter().map(|(name, record)| (&name[..], &record[..])).chain(others);
    records.map(|(name, record)| [&[name.len() as u8], name, record].concat()).collect()
}
