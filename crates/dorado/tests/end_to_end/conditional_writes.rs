//! Compare-and-set through the commands, and by concurrent clients while peers fail.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    fs,
    time::{Duration, Instant},
};

use dorado_client::{Client, ClientError, Precondition, RegionQuery, StationDetails};
use futures::future::{join, join_all};
use rustix::process::Signal;

use crate::harness::*;

const COUNTER_KEY: &str = "counter";
const CLIENT_COUNT: usize = 8;

#[tokio::test]
async fn commands_write_only_if_their_condition_holds() {
    let cluster = Cluster::start(14, "").await;
    for name in ["first", "second"] {
        fs::write(cluster.get_path(name), name).unwrap();
    }
    cluster.run_dorado("put key first --if-match *").await.assert_exit(6, "has no value");
    cluster.run_dorado("put key first --if-none-match *").await.assert_success();
    let value = cluster.run_dorado("get key --version-file version").await.assert_success();
    assert_eq!(value, "first");
    let version = fs::read_to_string(cluster.get_path("version")).unwrap();
    cluster.run_dorado("put key second --if-none-match *").await.assert_exit(6, version.trim());
    cluster.run_dorado(&format!("put key second --if-match {version}")).await.assert_success();
    cluster.run_dorado(&format!("delete key --if-match {version}")).await.assert_exit(6, "412");
    cluster.run_dorado("delete key --if-match=").await.assert_exit(2, "--if-match");
    assert_eq!(cluster.run_dorado("get key").await.assert_success(), "second");
    cluster.run_dorado("delete key --if-match *").await.assert_success();
    cluster.run_dorado("get key").await.assert_exit(3, "not found");
}

/// The increments of a counter whose value lists the id of each.
#[derive(Default)]
struct Increments {
    next_id: Cell<u32>,
    /// By client.
    acknowledged_ids: RefCell<[Vec<u32>; CLIENT_COUNT]>,
    unknown_ids: RefCell<BTreeSet<u32>>,
}

impl Increments {
    async fn increment_counter(&self, client: &Client, index: usize) -> Result<(), ClientError> {
        let found = client.get(COUNTER_KEY).await?.expect("the counter is never deleted");
        let id = self.next_id.replace(self.next_id.get() + 1);
        let value = [&found.value[..], &id.to_le_bytes()].concat();
        match client.put_if(COUNTER_KEY, value, &Precondition::HasVersion(found.version)).await {
            Ok(_) => self.acknowledged_ids.borrow_mut()[index].push(id),
            Err(error) if error.may_take_effect() => drop(self.unknown_ids.borrow_mut().insert(id)),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    async fn wait_for_progress(&self, phase: &str) {
        let count_ids = || self.acknowledged_ids.borrow().each_ref().map(Vec::len);
        let first_counts = count_ids();
        wait_until(&format!("each client has an increment {phase}"), async || {
            let counts = count_ids();
            let has_progress = counts.iter().zip(first_counts).all(|(count, first)| *count > first);
            has_progress.then_some(()).ok_or((first_counts, counts))
        })
        .await;
    }
}

#[tokio::test]
async fn concurrent_increments_are_neither_lost_nor_repeated_while_peers_fail() {
    let mut cluster = Cluster::start(16, SHORT_FAILURE_TIMEOUT_FLAG).await;
    let clients: Vec<_> = (0..CLIENT_COUNT).map(|index| cluster.create_client(index)).collect();
    clients[0].put_if(COUNTER_KEY, "", &Precondition::IsAbsent).await.unwrap();
    let (increments, is_finished) = (Increments::default(), Cell::new(false));
    let writers = clients.iter().enumerate().map(async |(index, client)| {
        while !is_finished.get() {
            let result = increments.increment_counter(client, index).await;
            if result.is_err_and(|error| !error.is_precondition_failure()) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    });
    let faults = async {
        increments.wait_for_progress("without faults").await;
        cluster.kill_peers([0, 8]).await;
        cluster.restart_peers([0]).await;
        send_signal(cluster.get_pid(9), Signal::STOP);
        increments.wait_for_progress("with one peer dead and one paused").await;
        send_signal(cluster.get_pid(9), Signal::CONT);
        send_signal(cluster.get_pid(1), Signal::STOP);
        cluster.restart_peers([8]).await;
        send_signal(cluster.get_pid(1), Signal::CONT);
        increments.wait_for_progress("after the faults").await;
        is_finished.set(true);
    };
    tokio::join!(join_all(writers), faults);

    let value = clients[0].get(COUNTER_KEY).await.unwrap().unwrap().value;
    let mut applied_ids: Vec<_> =
        value.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes)).collect();
    applied_ids.sort();
    assert!(applied_ids.is_sorted_by(|first, second| first < second), "an id is applied twice");
    applied_ids.retain(|id| !increments.unknown_ids.borrow().contains(id));
    let mut acknowledged_ids = increments.acknowledged_ids.take().concat();
    acknowledged_ids.sort();
    assert_eq!(applied_ids, acknowledged_ids);
}

#[tokio::test]
async fn unconditional_writers_of_one_key_are_never_refused() {
    let cluster = Cluster::start(16, "").await;
    let writers = (0..CLIENT_COUNT).map(async |index| {
        let client = cluster.create_client(index);
        for number in 0..30 {
            client.put(COUNTER_KEY, format!("{index} {number}")).await.unwrap();
        }
    });
    join_all(writers).await;
}

/// The pause begins at another point of each first update, and so also between its index key and its entry.
#[tokio::test]
async fn station_whose_update_is_paused_across_a_removal_stays_in_its_region() {
    const STATION_COUNT: u32 = 60;
    let cluster = Cluster::start(14, "").await;
    let (paused_client, client) = (cluster.create_client(0), cluster.create_client(1));
    let details =
        StationDetails { latitude: Some(52.5), longitude: Some(13.1), ..Default::default() };
    for index in 0..STATION_COUNT {
        let start_time = Instant::now();
        paused_client.update_station(&format!("lone{index}"), &details).await.unwrap();
        let (station, delay) =
            (format!("paused{index}"), start_time.elapsed() * index / STATION_COUNT);
        let set_and_remove = async {
            tokio::time::sleep(delay).await;
            send_signal(cluster.get_pid(0), Signal::STOP);
            drop(client.update_station(&station, &details).await);
            drop(client.remove_station(&station).await);
            send_signal(cluster.get_pid(0), Signal::CONT);
        };
        drop(join(paused_client.update_station(&station, &details), set_and_remove).await);
    }
    let region = RegionQuery { bbox: Some("13,52,14,53".into()), ..Default::default() };
    let registered = client.list_stations("").await.unwrap().stations;
    assert_eq!(client.list_stations_in(&region, "").await.unwrap().stations, registered);
}
