//! Finds the confirmed readings that are unreadable, without reading the others.
//!
//! Every confirmed reading is located. One is readable if 10 live holders report its fragment, as
//! those are also a quorum for its entry. Any other is a *suspect*, because earlier holders may have
//! the rest. A range's suspects are read until one fails every attempt, which makes the range
//! unreadable. That includes a frozen range.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use dorado_client::Location;
use futures::{StreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::Serialize;

use super::range_map::{ClientsById, RangeMap, index_clients, locate_key};
use crate::{
    checker::DATA_FRAGMENT_COUNT,
    clock::{Clock, retry_until_timeout},
    cluster::Cluster,
    driver::{ScanRequest, complete_request},
    faults::injector::{KillRecord, ProcessControl},
    log_progress,
    session::Session,
    statistics::MessageGroups,
    workload::Reading,
};

/// The holders whose loss an acknowledged write must survive.
const TOLERATED_LOSS_COUNT: usize = 2;
const LOCATE_CONCURRENCY: usize = 512;
/// Ranges that are read at once, for each live peer. A failing read mostly waits for its timeout.
const READS_PER_PEER: usize = 2;
/// The attempts of a read, each through a random live holder.
const READ_ATTEMPT_COUNT: usize = 3;
/// The time for reading the other suspects of the unreadable ranges, to check those replies too.
const REPLY_CHECK_PERIOD: Duration = Duration::from_secs(10);

/// A range with at least one unreadable reading.
#[derive(Debug, Serialize)]
pub struct UnreadableRange {
    /// The start of the range.
    pub start: String,
    /// Its suspects that were not read successfully. The first failed every attempt.
    pub readings: Vec<Reading>,
    /// True if fewer than 10 of its holders answer, so that no key of it can be read or written.
    pub is_frozen: bool,
    /// When each peer that was seen to hold it was killed.
    pub holder_kill_times_s: Vec<f64>,
}

/// The outcome of the audit.
#[derive(Default, Serialize)]
pub struct Audit {
    /// The confirmed readings. Each was located.
    pub reading_count: usize,
    /// The ranges that own them.
    pub range_count: usize,
    /// The readings with fewer than 10 fragments on their present holders.
    pub suspect_count: usize,
    /// The losses.
    pub unreadable_ranges: Vec<UnreadableRange>,
    /// The errors of all gets.
    pub read_errors: MessageGroups,
    /// The gets that answered with "not found" or with a wrong value.
    pub wrong_replies: MessageGroups,
    /// The duration of the audit.
    pub duration_s: f64,
}

impl Audit {
    /// Returns the suspects of the unreadable ranges that were not read successfully.
    pub fn list_unreadable_readings(&self) -> Vec<Reading> {
        self.unreadable_ranges.iter().flat_map(|range| &range.readings).copied().collect()
    }

    /// Returns the number of unreadable ranges that lost too few holders to be excused.
    pub fn count_covered_losses(&self) -> usize {
        let kill_counts =
            self.unreadable_ranges.iter().map(|range| range.holder_kill_times_s.len());
        kill_counts.filter(|count| *count <= TOLERATED_LOSS_COUNT).count()
    }
}

/// Checks gets, and collects their failures.
struct Reader<'a> {
    session: &'a Arc<Session>,
    cluster: &'a Cluster,
    map: &'a RangeMap,
    clients: ClientsById,
    errors: Mutex<MessageGroups>,
    wrong_replies: Mutex<MessageGroups>,
}

impl<'a> Reader<'a> {
    fn new(session: &'a Arc<Session>, cluster: &'a Cluster, map: &'a RangeMap) -> Reader<'a> {
        let clients = index_clients(cluster);
        Reader {
            session,
            cluster,
            map,
            clients,
            errors: Mutex::default(),
            wrong_replies: Mutex::default(),
        }
    }

    fn get_concurrency(&self) -> usize {
        READS_PER_PEER * self.cluster.list_live_peers().len()
    }

    /// Gets `reading` once, and returns true if the reply is its value. The get enters through a
    /// holder, so that another peer's stale route is not counted as a loss.
    async fn read_value(&self, reading: Reading) -> bool {
        let workload = self.session.get_workload();
        let key = workload.generate_key(reading);
        let client = self.map.choose_client(&key, &self.clients, self.cluster);
        match complete_request(client.get(&key)).await {
            Ok(Some(reply)) if reply.value == workload.generate_value(reading) => return true,
            Ok(Some(_)) => self.wrong_replies.lock().record(&format!("{key} has a wrong value")),
            Ok(None) => self.wrong_replies.lock().record(&format!("{key} is reported absent")),
            Err(message) => self.errors.lock().record(&message),
        }
        false
    }

    /// Returns the index of the first of `suspects` that fails every attempt, and scans that key.
    /// The checker reports a scan that omits it silently.
    async fn find_loss(&self, suspects: &[Suspect]) -> Option<usize> {
        for (index, Suspect { reading, key, .. }) in suspects.iter().enumerate() {
            let attempts = stream::iter(0..READ_ATTEMPT_COUNT);
            if !attempts.any(|_| self.read_value(*reading)).await {
                let (start, end) = (key.clone(), format!("{key}0"));
                let request = ScanRequest { start, end, limit: None, reverse: false };
                let peer = self.cluster.choose_peer(None);
                self.session.scan_station(&peer.client, reading.station, request).await;
                return Some(index);
            }
        }
        None
    }
}

/// A reading with fewer than 10 fragments on its present holders.
struct Suspect {
    reading: Reading,
    key: String,
    fragment_count: usize,
    /// The holders that answered.
    answer_count: usize,
}

/// Audits every confirmed reading. `maps` are the holders over time, and are not empty.
pub async fn audit_readings(
    session: &Arc<Session>,
    cluster: &Arc<Cluster>,
    maps: &[RangeMap],
    kills: &[KillRecord],
) -> Audit {
    let (clock, workload) = (Clock::start(), session.get_workload());
    let (last_map, clients) = (&maps[maps.len() - 1], index_clients(cluster));
    let mut readings: Vec<Reading> = (0..workload.station_count)
        .flat_map(|station| session.checker.list_confirmed_readings(station))
        .collect();
    // This order spreads the requests in flight over all holders.
    readings.sort_unstable_by_key(|reading| reading.index);
    let mut audit = Audit { reading_count: readings.len(), ..Audit::default() };
    let locate_reading = |reading| {
        let key = workload.generate_key(reading);
        let client = last_map.choose_client(&key, &clients, cluster);
        tokio::spawn(async move { (reading, locate_key(&client, &key).await.ok(), key) })
    };
    let mut locations =
        stream::iter(readings).map(locate_reading).buffer_unordered(LOCATE_CONCURRENCY);
    let mut ranges: BTreeMap<String, Vec<Suspect>> = BTreeMap::new();
    while let Some(result) = locations.next().await {
        let (reading, location, key) = result.expect("a locate does not panic");
        let start = location.as_ref().map_or(last_map.find_range(&key).0, |l| &l.start).clone();
        let suspects = ranges.entry(start).or_default();
        let fragment_count = count_holders(location.as_ref(), |has| has == Some(true));
        if fragment_count < DATA_FRAGMENT_COUNT {
            let answer_count = count_holders(location.as_ref(), |has| has.is_some());
            suspects.push(Suspect { reading, key, fragment_count, answer_count });
            audit.suspect_count += 1;
        }
    }
    audit.range_count = ranges.len();
    log_progress(format_args!("{} readings have fewer than 10 fragments", audit.suspect_count));

    let reader = Reader::new(session, cluster, last_map);
    let audit_range = async |(start, mut suspects): (String, Vec<Suspect>)| {
        suspects.sort_by_key(|suspect| suspect.fragment_count);
        let suspects = &suspects[reader.find_loss(&suspects).await?..];
        let holders: HashSet<&String> =
            maps.iter().flat_map(|map| map.find_range(&suspects[0].key).1).collect();
        let holder_kills = kills.iter().filter(|kill| holders.contains(&kill.peer_id));
        Some(UnreadableRange {
            start,
            readings: suspects.iter().map(|suspect| suspect.reading).collect(),
            is_frozen: suspects.iter().all(|suspect| suspect.answer_count < DATA_FRAGMENT_COUNT),
            holder_kill_times_s: holder_kills.map(|kill| kill.time_s).collect(),
        })
    };
    let outcomes = stream::iter(ranges).map(audit_range).buffer_unordered(reader.get_concurrency());
    audit.unreadable_ranges = outcomes.filter_map(async |range| range).collect().await;

    let mut others = audit.list_unreadable_readings();
    others.shuffle(&mut rand::rng());
    let reads = stream::iter(others).map(|reading| reader.read_value(reading));
    let reads = reads.buffer_unordered(reader.get_concurrency());
    reads.take_until(tokio::time::sleep(REPLY_CHECK_PERIOD)).count().await;
    (audit.read_errors, audit.wrong_replies) =
        (reader.errors.into_inner(), reader.wrong_replies.into_inner());
    audit.duration_s = clock.now().as_secs_f64();
    audit
}

fn count_holders(location: Option<&Location>, accepts: fn(Option<bool>) -> bool) -> usize {
    let holders = location.into_iter().flat_map(|location| &location.holders);
    holders.filter(|holder| accepts(holder.has_fragment)).count()
}

/// The outcome of the killed peers' return.
#[derive(Serialize)]
pub struct Return {
    /// The peers that restarted with their disks.
    pub peer_count: usize,
    /// The time from the restart until the last read.
    pub duration_s: f64,
    /// The readings that had not been read by then.
    pub unreadable_count: usize,
    /// The gets that answered with "not found" or with a wrong value.
    pub wrong_replies: MessageGroups,
}

/// Restarts the peers of `kills`, and reads the losses of `audit` until all succeed or `timeout`.
pub async fn return_peers(
    session: &Arc<Session>,
    cluster: &Cluster,
    kills: &[KillRecord],
    audit: &Audit,
    map: &RangeMap,
    timeout: Duration,
) -> anyhow::Result<Return> {
    log_progress(format_args!("restarting {} peers with their disks", kills.len()));
    let clock = Clock::start();
    try_join_all(kills.iter().map(|kill| cluster.restart_peer(&kill.entry))).await?;
    let reader = &Reader::new(session, cluster, map);
    let mut readings = audit.list_unreadable_readings();
    readings.shuffle(&mut rand::rng());
    let wait_until_readable = |&reading| {
        retry_until_timeout(timeout, move || async move {
            reader.read_value(reading).await.then_some(()).ok_or(())
        })
    };
    let reads = stream::iter(&readings).map(wait_until_readable);
    let reads =
        reads.buffer_unordered(reader.get_concurrency()).take_until(tokio::time::sleep(timeout));
    let read_count = reads.filter_map(async |result| result.ok()).count().await;
    Ok(Return {
        peer_count: kills.len(),
        duration_s: clock.now().as_secs_f64(),
        unreadable_count: readings.len() - read_count,
        wrong_replies: reader.wrong_replies.lock().clone(),
    })
}
