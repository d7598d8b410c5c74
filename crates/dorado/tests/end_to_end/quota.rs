//! The size of every data directory, sampled continuously while a load overfills the cluster.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::ensure;
use dorado_client::{BatchWrite, Client};
use futures::future::join_all;

use crate::harness::*;

/// Adds each file and directory under `path` to `sizes`, with the larger of its length and its
/// allocated blocks, so that the limit holds for both `du` and `du --apparent-size`.
fn list_sizes(path: &Path, sizes: &mut Vec<(PathBuf, u64)>) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    sizes.push((path.to_owned(), metadata.len().max(metadata.blocks() * 512)));
    if metadata.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| list_sizes(&entry?.path(), sizes))?;
    }
    Ok(())
}

/// Returns the size of `directory`, or `None` if a file was removed meanwhile: the sum would then
/// count files that never existed at the same time.
fn sample_size(directory: &Path) -> Option<u64> {
    let mut sizes = Vec::new();
    list_sizes(directory, &mut sizes).ok()?;
    sizes.iter().map(|(path, size)| path.exists().then_some(size)).sum()
}

/// Returns the number of samples and the largest, once the other owner has set or dropped `is_done`.
fn sample_until_done(directories: &[PathBuf], is_done: Arc<AtomicBool>) -> (u64, u64) {
    let (mut sample_count, mut max_bytes) = (0, 0);
    while !is_done.load(Relaxed) && Arc::strong_count(&is_done) > 1 {
        for size_bytes in directories.iter().filter_map(|directory| sample_size(directory)) {
            (sample_count, max_bytes) = (sample_count + 1, size_bytes.max(max_bytes));
        }
        thread::sleep(Duration::from_millis(1));
    }
    (sample_count, max_bytes)
}

/// Samples `directories` during `load`. Returns the output of `load`, and the largest sample.
async fn measure_peak_size<F: Future>(directories: Vec<PathBuf>, load: F) -> (F::Output, u64) {
    let is_done = Arc::new(AtomicBool::new(false));
    let sampler = thread::spawn({
        let is_done = is_done.clone();
        move || sample_until_done(&directories, is_done)
    });
    let output = load.await;
    is_done.store(true, Relaxed);
    let (sample_count, max_bytes) = sampler.join().unwrap();
    println!("{sample_count} samples, of which the largest is {max_bytes} bytes");
    (output, max_bytes)
}

/// Writes `records` in batches, until a batch is refused entirely. Returns the acknowledged ones.
async fn write_until_refused(client: &Client, records: Records, batch_bytes: usize) -> Records {
    let batch_size = (batch_bytes / records.values().next().unwrap().len()).clamp(1, 1024);
    let writes: Vec<_> =
        records.into_iter().map(|(key, value)| BatchWrite { key, value: Some(value) }).collect();
    let mut acknowledged = Records::new();
    for batch in writes.chunks(batch_size) {
        let results = client.write_batch(batch).await.unwrap_or_default();
        let stored = batch.iter().zip(&results).filter(|(_, result)| result.is_ok());
        acknowledged
            .extend(stored.map(|(write, _)| (write.key.clone(), write.value.clone().unwrap())));
        if results.iter().all(Result::is_err) {
            break;
        }
    }
    acknowledged
}

/// Overwrites a third of the capacity `round_count` times, with a rebuild of one peer's disk in
/// each round, and then writes beyond the capacity. Last, it raises the limit of 12 peers, so that
/// writes go on and the other two fill their repair reserve.
async fn assert_limit_holds_under_load(limit_bytes: u64, round_count: usize) {
    let limit_flag = format!("--storage-limit {limit_bytes}");
    let mut cluster = Cluster::start(14, SHORT_FAILURE_TIMEOUT_FLAG).await;
    cluster.kill_peers(0..14).await;
    cluster.restart_peers_with_flags(0..14, &limit_flag).await;
    cluster.wait_until_settled(&[0, 1, 2, 3]).await;
    let directories: Vec<_> = (0..14).map(|index| cluster.get_peer(index).data_dir).collect();

    // Each writer has values of one length: fragments in tables, or fragments in the log.
    let clients: Vec<_> =
        (0..4).map(|index| cluster.create_client(index).with_timeout(REFUSAL_TIMEOUT)).collect();
    let write_values = async |prefix: &str, fragment_bytes: u64| {
        let writers = clients.iter().zip([1000, 9000, 20_000, 100_000]).map(|(client, length)| {
            let record_count = fragment_bytes * 10 / clients.len() as u64 / length;
            let records =
                generate_records(&format!("{length}{prefix}"), record_count, length as usize);
            write_until_refused(client, records, (limit_bytes as usize / 20).min(4_000_000))
        });
        join_all(writers).await.into_iter().flatten().collect::<Records>()
    };
    let load = async {
        let mut acknowledged = write_values("a", limit_bytes / 3).await;
        for round in 0..round_count {
            let failed_peer = 13 - round % 10;
            cluster.kill_peers([failed_peer]).await;
            fs::remove_dir_all(cluster.get_peer(failed_peer).data_dir).unwrap();
            cluster.restart_peers_with_flags([failed_peer], &limit_flag).await;
            acknowledged.extend(write_values("a", limit_bytes / 3).await);
            cluster.wait_until_settled(&[0, failed_peer]).await;
        }
        acknowledged.extend(write_values("b", limit_bytes).await);
        acknowledged.extend(write_values("a", limit_bytes / 3).await);
        acknowledged
    };
    let (mut acknowledged, max_bytes) = measure_peak_size(directories.clone(), load).await;
    assert!(max_bytes <= limit_bytes, "a directory had {max_bytes} bytes");

    cluster.kill_peers(0..12).await;
    cluster.restart_peers_with_flags(0..12, &format!("--storage-limit {}", 3 * limit_bytes)).await;
    let load = async {
        cluster.wait_until_settled(&[0, 1, 2, 3]).await;
        acknowledged.extend(write_values("c", limit_bytes / 2).await);
        wait_until("the two peers use their repair reserve", async || {
            let sizes: Vec<_> = directories[12..].iter().map(|path| sample_size(path)).collect();
            ensure!(sizes.iter().all(|size| *size > Some(limit_bytes * 3 / 4)), "{sizes:?}");
            Ok(())
        })
        .await;
    };
    let ((), max_bytes) = measure_peak_size(directories[12..].to_vec(), load).await;
    assert!(max_bytes <= limit_bytes, "a directory had {max_bytes} bytes");
    assert_gets_return(&cluster.create_client(4), &acknowledged).await;
}

#[tokio::test]
async fn a_data_directory_never_exceeds_the_storage_limit() {
    assert_limit_holds_under_load(2_000_000, 2).await;
}

#[tokio::test]
#[ignore = "writes 15 GB; run it with --release"]
async fn a_large_data_directory_never_exceeds_the_storage_limit() {
    assert_limit_holds_under_load(200_000_000, 6).await;
}
