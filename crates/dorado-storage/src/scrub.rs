//! Verifies the files that a restart reads, while the store still has their contents in memory.
//!
//! The manifest, the log to replay and the indexes of tables are read only at open, so their damage
//! would otherwise stay unseen until then. Each is read from the device, not from the page cache.

use tokio::sync::oneshot;

use crate::{
    StoreError,
    engine::Engine,
    error::{Result, catch_damage},
    files::{FileId, list_log_files},
    manifest::{MANIFEST_NAME, Manifest},
    replay::replay_log,
    table_repair::rebuild_table,
};

/// A part of the store that one step of a scrub verifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScrubTarget {
    /// The manifest.
    Manifest,
    /// The frames that a restart would replay, without the data of their large fragments.
    Log,
    /// The blocks and the index of the table with this id.
    Table(u64),
}

pub struct ScrubRequest {
    pub target: ScrubTarget,
    /// Receives the description of the damage that was healed, if there was any.
    pub reply: oneshot::Sender<Result<Option<String>>>,
}

/// How the maintenance task heals damage from memory.
pub enum Remedy {
    RewriteManifest,
    /// The flush makes the damaged frames obsolete.
    FlushMemtable,
    ReplaceTable {
        table_id: u64,
        contents: Vec<u8>,
    },
}

/// Returns the damage of `target` with its remedy, or fails with damage that has none. Only the
/// maintenance task calls this, so `manifest` is current and no file is removed meanwhile.
pub fn verify_target(
    engine: &Engine,
    manifest: &Manifest,
    target: ScrubTarget,
) -> Result<Option<(String, Remedy)>> {
    let (result, remedy) = match target {
        ScrubTarget::Manifest => (verify_manifest(engine, manifest), Remedy::RewriteManifest),
        ScrubTarget::Log => (verify_log(engine, manifest), Remedy::FlushMemtable),
        ScrubTarget::Table(table_id) => return verify_table(engine, table_id),
    };
    Ok(catch_damage(result)?.err().map(|finding| (finding, remedy)))
}

fn verify_manifest(engine: &Engine, manifest: &Manifest) -> Result<()> {
    if Manifest::decode(&engine.files.read_manifest()?)?.encode() != manifest.encode() {
        return Err(StoreError::Damaged(format!("{MANIFEST_NAME} is not the last one written")));
    }
    Ok(())
}

fn verify_log(engine: &Engine, manifest: &Manifest) -> Result<()> {
    // Commits continue, but change nothing below this position.
    let expected = engine.log_writer.lock().tail;
    let mut log_files = list_log_files(&engine.files.list_files()?);
    log_files.retain(|id, _| *id <= expected.log_file_id);
    log_files
        .entry(expected.log_file_id)
        .and_modify(|length| *length = expected.offset.min(*length));
    // Flushed log files are included for the caller, which reads their fragments next.
    engine.files.close_all_files();
    for id in log_files.keys() {
        // Whoever needs a file that cannot be opened finds that damage again.
        _ = catch_damage(engine.files.evict_file(FileId::LogFile(*id)))?;
    }
    let (tail, _) = replay_log(&engine.files, manifest, &log_files, &mut |_| Ok(()))?;
    let is_only_log_file = expected.log_file_id == manifest.checkpoint.first_log_file_id;
    if (tail.log_file_id, tail.offset) != (expected.log_file_id, expected.offset)
        || !is_only_log_file && tail.previous_log_file_end != expected.previous_log_file_end
    {
        let id = FileId::LogFile(expected.log_file_id);
        let end = expected.offset;
        return Err(StoreError::Damaged(format!(
            "the log is not intact up to offset {end} of {id}"
        )));
    }
    Ok(())
}

fn verify_table(engine: &Engine, table_id: u64) -> Result<Option<(String, Remedy)>> {
    let state = engine.state.read();
    let mut tables = state.runs.iter().flat_map(|run| &run.tables);
    // A compaction may have replaced the table since it was listed.
    let Some(table) = tables.find(|table| table.info.id == table_id).cloned() else {
        return Ok(None);
    };
    drop(state);
    let id = FileId::Table(table_id);
    engine.files.evict_file(id)?;
    let rebuilt = rebuild_table(&engine.files, table_id, Some(&table))?;
    if !rebuilt.lost_intervals.is_empty() {
        let lost_count = rebuilt.lost_intervals.len();
        let block_count = table.get_block_count();
        return Err(StoreError::Damaged(format!(
            "{lost_count} of the {block_count} blocks of {id} are corrupt or unreadable"
        )));
    }
    let remedy = Remedy::ReplaceTable { table_id, contents: rebuilt.contents };
    Ok((!rebuilt.is_file_intact).then(|| (format!("the index of {id} is damaged"), remedy)))
}
