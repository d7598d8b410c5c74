//! `dorado demo`: writes readings to a temporary cluster, kills peers and verifies a scan.
//!
//! The launcher and the temporary directory clean up when they are dropped, so they do on an error
//! and on a signal too.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use dorado_client::{
    BatchWrite, Client, ClusterFile, ScanParameters, Timestamp, format_reading_key,
};
use dorado_core::quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT, STORE_QUORUM};

use crate::{
    cluster::{ClusterDirectory, ClusterOptions, Launcher, Startup},
    process::StopSignals,
};

const STATIONS: [&str; 4] = ["8810", "8811", "8812", "8813"];
const SCANNED_STATION: &str = "8812";
/// Readings of each station: 30 days of them.
const READING_COUNT: u32 = 30 * 48;
const READING_INTERVAL: Duration = Duration::from_secs(30 * 60);
/// The holders that an acknowledged write may lose before repair.
const KILLED_PEER_COUNT: usize = STORE_QUORUM - DATA_FRAGMENT_COUNT;
/// Longer than the default, as all the peers may share two cores.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

type Readings = BTreeMap<String, Bytes>;

/// Runs the demonstration, and removes its processes and files.
pub async fn run_demo() -> anyhow::Result<()> {
    let mut signals = StopSignals::register()?;
    let directory = (tempfile::Builder::new().prefix("dorado-demo-").tempdir())
        .context("cannot create a temporary directory")?;
    signals.run_until_signal(run_steps(directory.path())).await?;
    directory.close().context("cannot remove the temporary directory")?;
    println!("5. Stopped the peers and removed their data.");
    Ok(())
}

async fn run_steps(path: &Path) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let directory = ClusterDirectory::resolve(Some(path.to_owned()))?;
    let startup = Startup::prepare(&directory, ClusterOptions::default()).await?;
    println!("1. Starting {} peer processes in {}", startup.get_peer_count(), path.display());
    let mut launcher = Launcher::new(&directory, false)?;
    startup.start_peers(&mut launcher).await?;
    startup.wait_until_ready(&mut launcher).await?;
    directory.publish_cluster_file()?;
    let cluster = ClusterFile::read(path)?;
    let mut clients: Vec<Client> = (cluster.create_clients().into_iter())
        .map(|client| client.with_timeout(REQUEST_TIMEOUT))
        .collect();
    println!("   Ready after {:.1?}.", start_time.elapsed());

    println!("2. Writing {READING_COUNT} readings for each of {} stations", STATIONS.len());
    let (now, start_time) = (Timestamp::now(), Instant::now());
    for (station, client) in STATIONS.iter().zip(&clients) {
        write_readings(client, generate_readings(station, now)).await?;
    }
    println!(
        "   Acknowledged after {:.1?}, each with at least {STORE_QUORUM} of its {SLOT_COUNT} \
         fragments on disk.",
        start_time.elapsed()
    );

    println!(
        "3. Killing {KILLED_PEER_COUNT} peers that hold readings of station {SCANNED_STATION}"
    );
    let location = clients[0].locate(&format_reading_key(SCANNED_STATION, now)).await?;
    for holder in &location.holders[..KILLED_PEER_COUNT] {
        let peer = (cluster.peers.iter().find(|peer| peer.peer_id == holder.peer_id))
            .with_context(|| format!("holder {} is not a peer of the cluster", holder.peer_id))?;
        launcher.kill_peer(peer.index)?;
        clients.retain(|client| client.get_address() != peer.api);
        let (index, pid, fragment_index) = (peer.index, peer.pid, holder.fragment_index);
        println!(
            "   Sent SIGKILL to peer {index} (pid {pid}), which held fragment {fragment_index}."
        );
    }

    println!("4. Scanning the last 30 days of station {SCANNED_STATION}");
    let client = clients.last().expect("most peers are running");
    verify_scan(client, now, &generate_readings(SCANNED_STATION, now)).await
}

/// Returns synthetic readings that end at `now`. They depend only on the arguments.
fn generate_readings(station: &str, now: Timestamp) -> Readings {
    let station_offset = STATIONS.iter().take_while(|other| **other != station).count() as f64;
    let generate_reading = |age: u32| {
        let day_angle = f64::from(age) / 48.0 * std::f64::consts::TAU;
        let value = format!(
            r#"{{"$v":1,"pressure[hPa]":{:.1},"temperature[degC]":{:.1}}}"#,
            1013.0 + 9.0 * (day_angle / 7.3).cos(),
            8.0 + 6.0 * day_angle.sin() + station_offset,
        );
        (format_reading_key(station, now - READING_INTERVAL * age), value.into())
    };
    (0..READING_COUNT).map(generate_reading).collect()
}

async fn write_readings(client: &Client, readings: Readings) -> anyhow::Result<()> {
    let writes: Vec<BatchWrite> =
        readings.into_iter().map(|(key, value)| BatchWrite { key, value: Some(value) }).collect();
    for (write, result) in writes.iter().zip(client.write_batch(&writes).await?) {
        result.with_context(|| format!("cannot write {}", write.key))?;
    }
    Ok(())
}

async fn verify_scan(client: &Client, now: Timestamp, expected: &Readings) -> anyhow::Result<()> {
    let since = now - READING_INTERVAL * READING_COUNT;
    let parameters = ScanParameters::from_station(SCANNED_STATION, Some(since));
    let start_time = Instant::now();
    let (records, summary) = client.scan(&parameters).await?.collect_records().await?;
    let duration = start_time.elapsed();
    ensure!(summary.complete, "the scan is incomplete: {:?}", summary.missing);
    ensure!(
        records.iter().map(|record| (&record.key, &record.value)).eq(expected),
        "the {} scanned readings differ from the {} written ones",
        records.len(),
        expected.len()
    );
    for record in &records[records.len() - 3..] {
        println!("   {} {}", record.key, String::from_utf8_lossy(&record.value));
    }
    println!(
        "   The scan is complete: {} of {} readings in {duration:.1?}, each equal to what was \
         written.",
        records.len(),
        expected.len()
    );
    Ok(())
}
