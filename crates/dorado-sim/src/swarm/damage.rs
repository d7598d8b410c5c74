//! Faults that corrupt parts of a store, within the budget of disks and beyond it.

use std::sync::Arc;

use dorado_core::Key;
use dorado_storage::{FileSystem, MemoryFileSystem};

use super::{Round, faults::Injection};
use crate::{CrashKind, Random};

/// The ends of the names of the files that a restart reads.
const FILE_SUFFIXES: [&str; 3] = [".table", ".log", ".manifest"];

/// Returns the name and length of each file that ends with `suffix`. The listing is of a copy, so
/// that it triggers no injected failure.
fn list_files(disk: &MemoryFileSystem, suffix: &str) -> Vec<(String, u64)> {
    let mut files = disk.snapshot().list_files().expect("a snapshot has no injected failure");
    files.retain(|(name, length)| name.ends_with(suffix) && *length > 0);
    files
}

/// Flips one byte of one file that ends with `suffix`, and returns where.
fn flip_byte(disk: &MemoryFileSystem, suffix: &str, random: &mut Random) -> Option<(String, u64)> {
    let (name, length) = random.sample_items(list_files(disk, suffix), 1).pop()?;
    let offset = random.generate_below(length as usize) as u64;
    disk.flip_byte(&name, offset).then_some((name, offset))
}

/// Flips every `step_bytes`th byte of the files that end with `suffix`, and each copy of `key` in
/// them. With `flips_last_byte`, no table keeps its index. Returns the last location.
fn flip_many_bytes(
    disk: &MemoryFileSystem,
    suffix: &str,
    step_bytes: usize,
    flips_last_byte: bool,
    key: &[u8],
) -> Option<(String, u64)> {
    let copy = disk.snapshot();
    let mut last_location = None;
    for (name, _) in list_files(disk, suffix) {
        let contents = copy.read_file(&name).expect("the file was listed");
        for offset in 0..contents.len() {
            if offset % step_bytes == 0
                || flips_last_byte && offset + 1 == contents.len()
                || contents[offset..].starts_with(key)
            {
                disk.flip_byte(&name, offset as u64);
                last_location = Some((name.clone(), offset as u64));
            }
        }
    }
    last_location
}

impl Injection {
    /// Flips a few bytes on the disk of `peer`. Each kind of file is as likely, whatever its size.
    pub(super) fn corrupt_bytes(&mut self, peer: usize) {
        for _ in 0..self.random.choose_item(&[1, 1, 3, 20]) {
            let suffix = self.random.choose_item(&FILE_SUFFIXES);
            self.round.cluster.corrupt_disk(peer, |disk| flip_byte(disk, suffix, &mut self.random));
        }
    }
}

impl Round {
    /// Damages one kind of file on up to two thirds of the peers, and cuts them off from the others.
    /// If a quorum of a range loses the same entries, only the loss of their synced marks prevents a
    /// wrong answer.
    pub(super) async fn run_excess_damage(self: Arc<Self>) {
        let (cluster, mut random) = (&self.cluster, self.cluster.fork_random());
        cluster.sleep(self.plan.round_duration / 2).await;
        cluster.add_to_counter("faults.excess_damage", 1);
        let key = Key::from(format!("{}/damaged", self.choose_contended_key(&mut random)));
        let write = self.generate_put(key.clone(), &mut random);
        drop(cluster.write(cluster.choose_running_peer(), write).await);
        let holders = cluster.list_holders(&key);
        let peer_count = cluster.get_peer_count();
        let mut peers = random.sample_items(Vec::from_iter(0..peer_count), peer_count);
        peers.sort_by_key(|peer| !holders.contains(peer));
        let (damaged, others) = peers.split_at(peer_count * random.choose_item(&[1, 2, 2, 2]) / 3);
        cluster.get_network().add_partition(damaged, others);
        let suffix = random.choose_item(&[".table", ".table", ".log", ".log", ".manifest"]);
        let step_bytes = random.choose_item(&[100, 400, 1600, usize::MAX]);
        let flips_last_byte = random.generate_bool(0.5);
        for &peer in damaged {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.corrupt_disk(peer, |disk| {
                flip_many_bytes(disk, suffix, step_bytes, flips_last_byte, &key)
            });
        }
        damaged.iter().for_each(|&peer| self.restart_peer(peer));
        loop {
            drop(cluster.get(random.choose_item(damaged), key.clone()).await);
            cluster.sleep(self.plan.failure_timeout / 2).await;
        }
    }
}
