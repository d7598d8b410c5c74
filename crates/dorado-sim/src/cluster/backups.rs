//! Backups of a peer's files, and the two ways back to one that leave evidence in the file system.

use dorado_core::PeerId;
use dorado_storage::{FileSystem, LogPosition, MemoryFileSystem, read_marked_position};

use super::Cluster;
use crate::CrashKind;

/// The files of a peer, as a backup program has copied them.
pub struct Backup {
    peer_id: PeerId,
    files: MemoryFileSystem,
    position: LogPosition,
}

impl Cluster {
    /// Copies the files of `peer`. Returns `None` if a fault has left its store without a mark, because
    /// that copy would be like a snapshot.
    pub fn back_up_files(&self, peer: usize) -> Option<Backup> {
        let seed = self.fork_random().generate_u64();
        self.update_peer(peer, |peer| {
            let files = peer.disk.copy_files(seed);
            Some(Backup { peer_id: peer.id, position: read_marked_position(&files)?, files })
        })
    }

    /// Kills `peer` and gives it the files of `backup`. Returns false if it has another id by now.
    pub fn restore_files(&self, peer: usize, backup: Backup) -> bool {
        let is_same_peer = self.get_contact(peer).id == backup.peer_id;
        if is_same_peer {
            tracing::info!("restore the files of p{peer}");
            self.replace_disk(peer, backup.files);
        }
        is_same_peer
    }

    /// Kills `peer` and cuts its last log log file back to where it was at `backup`. Returns false if
    /// that would cut off nothing that the mark covers.
    pub fn truncate_log(&self, peer: usize, backup: &Backup) -> bool {
        self.crash_peer(peer, CrashKind::Kill);
        let files = self.update_peer(peer, |peer| peer.disk.snapshot());
        let Some(end) = read_marked_position(&files) else { return false };
        let length =
            if end.log_file_id == backup.position.log_file_id { backup.position.offset } else { 0 };
        let has_later_segment =
            files.open_file(&format!("store-{:08}.log", end.log_file_id + 1)).is_ok();
        if length >= end.offset || has_later_segment {
            return false;
        }
        tracing::info!("truncate the log of p{peer} from {end:?} to {length}");
        let log_file = files.open_file(&format!("store-{:08}.log", end.log_file_id));
        log_file.and_then(|log_file| log_file.set_length(length)).expect("the log_file exists");
        files.sync_all();
        self.replace_disk(peer, files);
        true
    }
}
