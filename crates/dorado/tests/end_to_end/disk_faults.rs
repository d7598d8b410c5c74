//! Corrupt files, full disks and failed starts, from which peers recover without an operator.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, ensure};
use dorado_runtime::TokioRuntime;
use dorado_storage::{DirectoryFileSystem, Store, StoreOptions, WriteBatch};
use rustix::process::Signal;

use crate::harness::*;

#[tokio::test]
async fn scrub_replaces_a_corrupt_fragment() {
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --scrub-interval 500ms");
    let cluster = Cluster::start(14, &flags).await;
    let records = generate_records("a", 5, 1_000_000);
    cluster.write_all_fragments(0, &records).await;
    let holder = cluster.find_holders("a/00002").await[3];
    let client = cluster.create_client(holder);
    let old_count = client.get_status().await.unwrap().fragments_repaired;
    corrupt_fragment(&cluster.get_peer(holder).data_dir, &records["a/00002"], 3);

    // No request reads the fragment meanwhile, so only the scrub can find it.
    wait_until("the fragment is repaired", async || {
        ensure!(client.get_status().await?.fragments_repaired > old_count);
        Ok(())
    })
    .await;
    cluster.wait_for_repair(0, &records).await;
    assert_eq!(client.get_status().await.unwrap().last_store_failure, None);
    cluster.assert_contents_with_fragments_of(holder, &records).await;
}

#[tokio::test]
async fn corrupt_source_does_not_block_a_rebuild() {
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --scrub-interval 20s");
    let mut cluster = Cluster::start(14, &flags).await;
    let records = generate_records("a", 3, 100_000);
    cluster.write_all_fragments(0, &records).await;
    let holders = cluster.find_holders("a/00000").await;
    cluster.kill_peers([holders[0]]).await;
    fs::remove_dir_all(cluster.get_peer(holders[0]).data_dir).unwrap();
    for value in records.values() {
        corrupt_fragment(&cluster.get_peer(holders[1]).data_dir, value, 1);
    }
    cluster.restart_peers([holders[0]]).await;

    cluster.wait_for_repair(holders[2], &records).await;
    cluster.kill_peers(holders[2..6].to_vec()).await;
    assert_contents(&cluster.create_client(holders[13]), &records).await;
}

#[tokio::test]
async fn running_peer_refills_a_store_with_a_damaged_table() {
    // The limit shrinks the memtable, so that these records reach a table.
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --scrub-interval 500ms --storage-limit 8MB");
    let cluster = Cluster::start(14, &flags).await;
    let records = generate_records("a", 200, 9000);
    cluster.write_all_fragments(0, &records).await;

    let (client, peer) = (cluster.create_client(1), cluster.get_peer(1));
    let failure = wait_until("the peer reports the damage", async || {
        corrupt_store_files(&peer.data_dir, "table", |contents| Some(contents.len() / 2));
        client.get_status().await?.last_store_failure.context("no failure")
    })
    .await;
    assert!(failure.contains(".table"), "{failure}");
    assert_contents(&client, &records).await;

    cluster.wait_for_repair(0, &records).await;
    assert_eq!(cluster.get_pid(1), peer.pid);
    cluster.assert_contents_with_fragments_of(1, &records).await;
}

#[tokio::test]
async fn starting_peer_keeps_its_fragments_despite_a_damaged_manifest() {
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let records = generate_records("a", 20, 20_000);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers([1]).await;
    let data_directory = cluster.get_peer(1).data_dir;
    assert_eq!(corrupt_store_files(&data_directory, "manifest", |_| Some(16)), 1);

    cluster.restart_peers([1]).await;
    assert_contents(&cluster.create_client(1), &records).await;
    cluster.wait_for_repair(0, &records).await;
    assert_eq!(cluster.create_client(1).get_status().await.unwrap().fragments_repaired, 0);
    cluster.assert_contents_with_fragments_of(1, &records).await;
}

#[tokio::test]
async fn scrub_heals_every_peer_before_a_restart_of_all() {
    /// In the magic number of the manifest, and in the first header of the log.
    const OFFSET: usize = 4;
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --scrub-interval 500ms");
    let mut cluster = Cluster::start(14, &flags).await;
    let records = generate_records("a", 20, 200);
    cluster.write_all_fragments(0, &records).await;

    let mut damaged_files = Vec::new();
    for peer in cluster.read_cluster_file().peers {
        for name in ["peer.key", "format.json", "store/store.manifest", "store/store-00000001.log"]
        {
            let path = peer.data_dir.join(name);
            let byte = !fs::read(&path).unwrap()[OFFSET];
            File::options()
                .write(true)
                .open(&path)
                .unwrap()
                .write_all_at(&[byte], OFFSET as u64)
                .unwrap();
            damaged_files.push((path, byte));
        }
    }
    for (path, byte) in damaged_files {
        wait_until("the file is rewritten or removed", async || {
            let is_damaged = fs::read(&path).is_ok_and(|contents| contents[OFFSET] == byte);
            (!is_damaged).then_some(()).ok_or(&path)
        })
        .await;
    }
    cluster.kill_peers(0..14).await;
    cluster.restart_peers(0..14).await;
    assert_contents(&cluster.create_client(0), &records).await;
}

#[tokio::test]
async fn metadata_record_that_does_not_decode_stops_the_start_and_changes_no_file() {
    let cluster = Cluster::start(14, "").await;
    cluster.write_all_fragments(0, &generate_records("a", 5, 20_000)).await;
    cluster.kill_peers(0..14).await;
    for (index, prefix) in ["region/", "revocation/", "ring", "version"].into_iter().enumerate() {
        let peer = cluster.get_peer(index);
        let path = peer.data_dir.join("store");
        append_byte_to_record(&path, prefix).await;
        let files = read_files(&path);
        let mut command = cluster.build_program_command(Path::new(&peer.command[0]), "");
        command.args(&peer.command[1..]);
        let output = cluster.spawn_command(command).wait_for_exit().await;
        output.assert_exit(1, &format!("unknown store format: metadata record \"{prefix}"));
        assert!(read_files(&path) == files, "{prefix}");
    }
}

/// Gives the first record with `prefix` in the stopped store in `path` one more field, as a later
/// release might. If there is no such record, it creates one with only that field.
async fn append_byte_to_record(path: &Path, prefix: &str) {
    let open_directory = async || DirectoryFileSystem::open(path).map(Arc::new);
    let file_system = wait_until("the store is unlocked", open_directory).await;
    let runtime = Arc::new(TokioRuntime::from_current());
    let store = Store::open(file_system, runtime, StoreOptions::default()).unwrap();
    let mut records = store.list_metadata().into_iter();
    let (name, record) = records
        .find(|(name, _)| name.starts_with(prefix.as_bytes()))
        .unwrap_or_else(|| (prefix.into(), Default::default()));
    let mut batch = WriteBatch::default();
    batch.put_metadata(name, Some([&record[..], &[0]].concat().into()));
    store.wait_until_durable(store.write_batch(batch).unwrap()).await.unwrap();
    store.close().await;
    drop(store);
    wait_until("the store is unlocked", open_directory).await;
}

#[tokio::test]
async fn peer_exits_with_the_cause_when_its_directory_is_mounted_again() {
    let flags = format!("{SHORT_FAILURE_TIMEOUT_FLAG} --scrub-interval 500ms");
    let mut cluster = Cluster::start(14, &flags).await;
    let records = generate_records("a", 20, 20_000);
    cluster.write_all_fragments(0, &records).await;
    cluster.kill_peers([1]).await;
    let peer = cluster.get_peer(1);
    let mut command = cluster.build_program_command(Path::new(&peer.command[0]), "");
    command.args(&peer.command[1..]);
    let mut process = cluster.spawn_command(command);
    process.wait_for_text("serving the HTTP API").await;

    // As after a new mount, the path names the same files in a directory that the peer has not locked.
    let (store, detached) = (peer.data_dir.join("store"), cluster.get_path("detached"));
    send_signal(process.get_pid(), Signal::STOP);
    fs::rename(&store, &detached).unwrap();
    fs::create_dir(&store).unwrap();
    for entry in fs::read_dir(&detached).unwrap().map(Result::unwrap) {
        fs::rename(entry.path(), store.join(entry.file_name())).unwrap();
    }
    send_signal(process.get_pid(), Signal::CONT);
    process.wait_for_exit().await.assert_exit(1, "was replaced or mounted again");

    cluster.restart_peers([1]).await;
    cluster.wait_for_repair(0, &records).await;
    cluster.assert_contents_with_fragments_of(1, &records).await;
}

#[tokio::test]
async fn full_peer_gives_up_its_slot_while_writes_continue() {
    const LIMIT_BYTES: usize = 2_000_000;
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.kill_peers([1]).await;
    cluster.restart_peers_with_flags([1], &format!("--storage-limit {LIMIT_BYTES}")).await;
    cluster.write_all_fragments(0, &generate_records("a", 1, 100)).await;

    // The fragments of each slot are 1.5 times the limit, and no other peer can take the slot yet.
    let mut records = generate_records("a", 60, 500_000);
    write_records(&cluster.create_client(1), &records).await;
    cluster.run_dorado("cluster add --peers 1").await.assert_success();
    let later_records = generate_records("b", 10, 500_000);
    write_records(&cluster.create_client(1), &later_records).await;
    records.extend(later_records);

    cluster.wait_for_repair(0, &records).await;
    assert!(!cluster.find_holders("a/00000").await.contains(&1));
    assert_contents(&cluster.create_client(1), &records).await;
    cluster.kill_peers([1]).await;
    let size_bytes: usize = read_files(&cluster.get_peer(1).data_dir).values().map(Vec::len).sum();
    assert!(size_bytes <= LIMIT_BYTES, "the data directory has {size_bytes} bytes");
}

#[tokio::test]
async fn start_with_too_few_file_descriptors_loses_nothing() {
    let mut cluster = Cluster::start(14, "").await;
    let records = generate_records("a", 20, 20_000);
    cluster.write_all_fragments(0, &records).await;
    // With 9 other peers, nothing can repair a loss in the store of peer 0, and each read needs it.
    cluster.kill_peers([0, 10, 11, 12, 13]).await;

    // Each higher limit fails at a later step of the start, until one suffices.
    let mut errors = Vec::new();
    for limit in 4..64 {
        let mut command = cluster.build_program_command(Path::new("sh"), "-c");
        command.arg(format!("ulimit -n {limit} && exec \"$@\"")).arg("sh");
        command.args(cluster.get_peer(0).command);
        let mut process = cluster.spawn_command(command);
        let has_exited = wait_until("the peer exits or starts", async || {
            let has_started = dorado_client::PeerFile::read(&cluster.get_peer(0).data_dir)
                .is_ok_and(|file| file.pid == process.get_pid());
            let has_exited = process.has_exited();
            (has_started || has_exited).then_some(has_exited).ok_or("it is starting")
        })
        .await;
        if !has_exited {
            break;
        }
        let output = process.wait_for_exit().await;
        assert!(
            !output.status.success() && output.stderr.contains("Too many open files"),
            "{limit}: {}",
            output.stderr
        );
        errors.push(output.stderr);
    }
    assert!(errors.iter().any(|error| error.contains("store")), "{errors:#?}");

    cluster.restart_peers([0]).await;
    // The peer answers only after its Sync.
    let client = cluster.create_client(0);
    let timeout = std::time::Duration::from_secs(60);
    assert!(client.clone().with_timeout(timeout).get("absent").await.unwrap().is_none());
    assert_contents(&client, &records).await;
}

#[tokio::test]
async fn close_loss_finds_a_corrupt_value_before_the_scrub() {
    let cluster = Cluster::start(14, "").await;
    let mut records = generate_records("a", 3, 100_000);
    cluster.write_all_fragments(0, &records).await;
    for (key, argument) in [("a/00000", ""), ("a/00001", "a/00001")] {
        cluster.wait_for_repair(0, &records).await;
        let value = records.remove(key).unwrap();
        let holders = cluster.find_holders(key).await;
        for (slot_index, &holder) in holders[..5].iter().enumerate() {
            corrupt_fragment(&cluster.get_peer(holder).data_dir, &value, slot_index);
        }
        let command = format!("network close-loss {argument} --yes --cluster cluster");
        let output = cluster.run_dorado(&command).await;
        assert!(output.assert_success().contains("deleted 1 keys"), "{}", output.assert_success());
        assert_contents(&cluster.create_client(0), &records).await;
    }
}
