//! Promise 1 against ground truth: what the disks would hold if every peer lost power now.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use dorado_core::{Direction, Key, KeyInterval, WriteId, row::RowState};
use dorado_node::WriteReceipt;
use dorado_storage::{MemoryFileSystem, Store, StoreError, StoreOptions};

use crate::{Executor, Process, ProcessOptions, Random, Violation, ViolationKind};

/// Checks that crashed copies of `disks` hold as many distinct fragments as `receipt` states, on
/// as many disks. Requires that no other write of `key` began, and no disk was damaged or lost.
pub(crate) fn check_durable_fragments(
    disks: &[MemoryFileSystem],
    key: &Key,
    receipt: WriteReceipt,
    random: &mut Random,
) -> Result<(), Violation> {
    let (mut indexes, mut disk_count) = (BTreeSet::new(), 0);
    for (disk_index, disk) in disks.iter().enumerate() {
        let disk_indexes = list_durable_fragments(disk, key, receipt.version.write_id, random)
            .map_err(|error| {
                let detail = format!("a crashed copy of disk {disk_index} is unreadable: {error}");
                ViolationKind::NotDurable.with_detail(detail)
            })?;
        disk_count += usize::from(!disk_indexes.is_empty());
        indexes.extend(disk_indexes);
        if indexes.len().min(disk_count) >= receipt.durable_fragment_count {
            return Ok(());
        }
    }
    Err(ViolationKind::NotDurable.with_detail(format!(
        "key {key:?}: {receipt:?}, but a power loss leaves fragments {indexes:?} on \
         {disk_count} disks"
    )))
}

/// Checks that the store on `disk` opens. A peer salvages a damaged store and other peers restore
/// it, which would hide a recovery bug. Requires that the disk was not corrupted.
pub(crate) fn check_store_opens(peer: usize, disk: &MemoryFileSystem) -> Result<(), Violation> {
    open_store(disk.snapshot()).map(drop).map_err(|error| {
        ViolationKind::StoreFailure.with_detail(format!("a copy of the disk of p{peer}: {error}"))
    })
}

/// Returns the row of `key` in `copy`, a disk that no peer uses.
pub(crate) fn read_stored_row(copy: MemoryFileSystem, key: &[u8]) -> Result<RowState, StoreError> {
    let row = open_store(copy)?
        .read_row(key, |row| RowState { entry: row.entry, fragments: row.fragments.to_vec() })?;
    Ok(row.unwrap_or_default())
}

/// Returns every row in `copy`.
pub(crate) fn read_stored_rows(
    copy: MemoryFileSystem,
) -> Result<BTreeMap<Key, RowState>, StoreError> {
    let mut rows = BTreeMap::new();
    open_store(copy)?.scan_rows(&KeyInterval::default(), Direction::Forward, |row| {
        rows.insert(
            row.key.into(),
            RowState { entry: row.entry, fragments: row.fragments.to_vec() },
        );
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

/// Opens a copy of a disk. The store's background tasks go to a process that is already dead.
fn open_store(copy: MemoryFileSystem) -> Result<Store, StoreError> {
    copy.set_capacity(None);
    let executor = Executor::new(Random::from_seed(0));
    let process = Process::new(&executor, Random::from_seed(0), ProcessOptions::default());
    process.kill();
    Store::open(Arc::new(copy), Arc::new(process), StoreOptions::for_simulation())
}

fn list_durable_fragments(
    disk: &MemoryFileSystem,
    key: &Key,
    write_id: WriteId,
    random: &mut Random,
) -> Result<Vec<u8>, StoreError> {
    let copy = disk.snapshot();
    copy.crash(random.generate_u64());
    let store = open_store(copy)?;
    let indexes = store.read_row(key, |row| {
        let fragments = row.fragments.iter().enumerate().filter(|(position, info)| {
            info.write_id == write_id && row.read_fragment(*position, &mut Vec::new())
        });
        fragments.map(|(_, info)| info.index).collect()
    })?;
    Ok(indexes.unwrap_or_default())
}
