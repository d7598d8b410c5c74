//! Splits a table that is too large to compact in the free space, without needing space for a copy.
//!
//! A step copies the last blocks to new tables, and replaces the manifest with one in which the old
//! table ends before them. Only then does it write that table's new index over the copied blocks, and
//! truncate the file. The index is a function of the blocks, so after a crash between the two, the
//! open computes it again.

use std::{ops::Range, sync::Arc};

use crate::{
    block::RowBuffer,
    error::{IoContext, Result},
    files::{FileId, Files, Listing},
    table::{Run, Table, TableInfo},
    table_repair::rebuild_indexed_blocks,
    table_writer::TableWriter,
};

/// Returns the indexes of the run and the table of one that is larger than `max_bytes`, among the first
/// `table_count` tables of the runs at `run_indexes`.
pub fn find_oversize_table(
    runs: &[Run],
    mut run_indexes: Range<usize>,
    table_count: usize,
    max_bytes: u64,
) -> Option<(usize, usize)> {
    let is_oversize =
        |table: &Arc<Table>| table.info.file_bytes > max_bytes && table.get_block_count() > 1;
    run_indexes.find_map(|index| {
        Some((index, runs[index].tables.iter().take(table_count).position(is_oversize)?))
    })
}

/// Moves up to about `moved_bytes` from the end of a table of `run` to new tables. Returns the
/// arguments of [`truncate_table`] for the rest.
pub fn split_table(
    files: &Files,
    run: &mut Run,
    table_index: usize,
    moved_bytes: u64,
    writer: &mut TableWriter,
) -> Result<(TableInfo, Vec<u8>)> {
    let table = run.tables[table_index].clone();
    let block_count = table.get_block_count();
    let kept_bytes = table.info.index_offset.saturating_sub(moved_bytes);
    let kept_count = (1..block_count)
        .find(|&count| table.get_block_offset(count) as u64 >= kept_bytes)
        .unwrap_or(block_count - 1);
    let (kept, contents) = rebuild_indexed_blocks(files, &table, kept_count)?;
    let info = kept.info;
    let mut pieces = Run { tables: vec![Arc::new(kept)], ..Run::default() };
    let mut buffer = RowBuffer::default();
    for block_index in kept_count..block_count {
        table.load_block(files, block_index, &mut buffer)?;
        for row in (0..buffer.get_row_count()).map(|index| buffer.get_row(index)) {
            writer.add_row_to_run(&mut pieces, row.key, row.body)?;
        }
    }
    writer.finish_table(&mut pieces)?;
    run.tables.splice(table_index..=table_index, pieces.tables);
    Ok((info, contents))
}

/// Writes the index in `contents` to the file of a table, and removes all that follows it. Requires that
/// the manifest has `info`.
pub fn truncate_table(files: &Files, info: TableInfo, contents: &[u8]) -> Result<()> {
    let id = FileId::Table(info.id);
    let file = files.open_file(id)?;
    file.write_at(info.index_offset, &contents[info.index_offset as usize..])
        .add_context("write", id)?;
    // The length shows that the index may be missing, so it must not change before that is durable.
    files.sync_file(id, &*file)?;
    file.set_length(info.file_bytes).add_context("truncate", id)?;
    files.sync_file(id, &*file)
}

/// Truncates each table of `runs` whose file is longer in `listing`.
pub fn finish_interrupted_splits(files: &Files, runs: &[Run], listing: &Listing) -> Result<()> {
    for table in runs.iter().flat_map(|run| &run.tables) {
        if listing.get(&FileId::Table(table.info.id).to_string()) > Some(&table.info.file_bytes) {
            let (_, contents) = rebuild_indexed_blocks(files, table, table.get_block_count())?;
            truncate_table(files, table.info, &contents)?;
        }
    }
    Ok(())
}
