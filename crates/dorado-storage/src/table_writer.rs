//! Writes the new tables of one maintenance step.
//!
//! Output is streamed in chunks, and each chunk is admitted against the storage limit before it
//! is written. The tables are not part of the store until a manifest names them.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use crate::{
    File,
    body::get_row_bytes,
    engine::Engine,
    error::{IoContext, Result},
    files::FileId,
    table::{Run, TableBuilder},
};

const CHUNK_BYTES: usize = 64 << 10;

pub struct TableWriter<'a> {
    engine: &'a Engine,
    first_table_id: u64,
    /// The id of the table in progress.
    pub next_table_id: u64,
    /// The target size of a table.
    pub table_bytes: u64,
    builder: TableBuilder,
    /// The file of the table in progress, once it has a chunk.
    file: Option<Arc<dyn File>>,
    reserved_bytes: u64,
}

impl<'a> TableWriter<'a> {
    pub fn new(engine: &'a Engine, first_table_id: u64) -> TableWriter<'a> {
        let builder = TableBuilder::default();
        let next_table_id = first_table_id;
        TableWriter {
            engine,
            first_table_id,
            next_table_id,
            table_bytes: engine.options.table_bytes,
            builder,
            file: None,
            reserved_bytes: 0,
        }
    }

    /// Returns true if the table has rows, and this one would probably take it beyond its last
    /// allocation unit.
    pub fn is_table_full(&self, key: &[u8], body: &[u8]) -> bool {
        let max_bytes = self.engine.options.get_allocated_bytes(self.table_bytes);
        self.builder.get_length() > 0
            && self.builder.estimate_next_file_bytes(get_row_bytes(key, body)) >= max_bytes
    }

    /// Like [`TableWriter::add_row`], but first appends the table to `run` if it is full.
    pub fn add_row_to_run(&mut self, run: &mut Run, key: &[u8], body: &[u8]) -> Result<()> {
        if self.is_table_full(key, body) {
            self.finish_table(run)?;
        }
        self.add_row(key, body)
    }

    pub fn has_finished_tables(&self) -> bool {
        self.next_table_id > self.first_table_id
    }

    /// Requires `key` to be above every key added before.
    pub fn add_row(&mut self, key: &[u8], body: &[u8]) -> Result<()> {
        self.builder.add_row(key, body, self.engine.options.block_bytes);
        if self.builder.get_finished_bytes() >= CHUNK_BYTES {
            self.write_chunk()?;
        }
        Ok(())
    }

    /// Completes and syncs the table in progress, and appends it to `run` unless it has no rows.
    pub fn finish_table(&mut self, run: &mut Run) -> Result<()> {
        let Some(table) = self.builder.finish_table(self.next_table_id) else { return Ok(()) };
        let file = self.write_chunk()?;
        self.engine.files.sync_file(FileId::Table(self.next_table_id), &*file)?;
        (self.builder, self.file) = Default::default();
        self.next_table_id += 1;
        run.push_table(table);
        Ok(())
    }

    fn write_chunk(&mut self) -> Result<Arc<dyn File>> {
        let id = FileId::Table(self.next_table_id);
        let (offset, chunk) = self.builder.take_chunk();
        let [old_bytes, new_bytes] = [offset, offset + chunk.len() as u64]
            .map(|length| self.engine.options.get_allocated_bytes(length));
        self.engine.reserve_space(new_bytes - old_bytes)?;
        self.reserved_bytes += new_bytes - old_bytes;
        let create_file = || self.engine.files.file_system.create_file(&id.to_string());
        let file =
            self.file.take().map_or_else(create_file, Ok).add_context_or_full("create", id)?;
        file.write_at(offset, &chunk).add_context_or_full("write", id)?;
        Ok(self.file.insert(file).clone())
    }

    /// Removes every table that this writer started, and releases their space.
    pub fn discard_tables(self) -> Result<()> {
        for id in self.first_table_id..=self.next_table_id {
            self.engine.files.remove_file(FileId::Table(id))?;
        }
        self.engine.state.read().file_bytes.fetch_sub(self.reserved_bytes, Relaxed);
        Ok(())
    }
}
