//! The ranges and their holders, as `locate` reports them.
//!
//! A key is located through a holder of its range. That peer has the descriptor and the
//! connections already, so the observation warms no route that the load would find cold.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fmt,
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use dorado_client::{Client, Location};
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::{
    clock::Clock,
    cluster::{Cluster, monitor::Snapshot},
    driver::complete_request,
    workload::Workload,
};

const LOCATE_CONCURRENCY: usize = 256;
/// The duration of one pass that locates every range, and the longest that one may take.
const SWEEP_PERIOD: Duration = Duration::from_secs(20);
const SWEEP_TIMEOUT: Duration = Duration::from_secs(60);
/// The holders that decide a descriptor.
const MIN_ANSWER_COUNT: usize = 9;
/// The lowest valid key. It locates the first range, whose start is empty.
const FIRST_KEY: &str = "\u{1}";

/// The clients of the live peers, by peer id.
pub type ClientsById = HashMap<String, Client>;

/// Returns the clients of the peers that are live now.
pub fn index_clients(cluster: &Cluster) -> ClientsById {
    let peers = cluster.list_live_peers();
    peers.iter().map(|peer| (peer.entry.peer_id.clone(), peer.client.clone())).collect()
}

/// The peer ids of each range's holders, by the range's start. The first start is empty.
#[derive(Clone, Default)]
pub struct RangeMap(pub BTreeMap<String, Vec<String>>);

impl RangeMap {
    /// Returns a map without holders that is cut at each station, to be refreshed in parallel.
    pub fn from_stations(workload: &Workload) -> RangeMap {
        let starts = (0..workload.station_count).map(|s| workload.build_full_scan(s).start);
        RangeMap(starts.chain([String::new()]).map(|start| (start, Vec::new())).collect())
    }

    /// Returns the start and the holders of the range that owns `key`.
    pub fn find_range(&self, key: &str) -> (&String, &Vec<String>) {
        let mut preceding = self.0.range::<str, _>((Bound::Unbounded, Bound::Included(key)));
        preceding.next_back().expect("the first range starts at the empty key")
    }

    /// Returns the client of a live holder of `key`, or else of any live peer.
    pub fn choose_client(&self, key: &str, clients: &ClientsById, cluster: &Cluster) -> Client {
        let holders = self.find_range(key).1.iter().filter(|peer_id| !cluster.is_dead(peer_id));
        let holder_clients: Vec<&Client> = holders.filter_map(|id| clients.get(id)).collect();
        match holder_clients.len() {
            0 => cluster.choose_peer(None).client.clone(),
            count => holder_clients[rand::random_range(0..count)].clone(),
        }
    }

    /// Locates every range again, spread over `duration`. A range that cannot be located keeps its
    /// holders. Also returns the number of those.
    pub async fn refresh(&self, cluster: &Arc<Cluster>, duration: Duration) -> (RangeMap, usize) {
        let (clock, clients) = (Clock::start(), &index_clients(cluster));
        let ends = self.0.keys().skip(1).cloned().map(Some).chain([None]);
        let locate_range = async |(index, (start, end)): (usize, (&String, Option<String>))| {
            clock.sleep_until(duration.mul_f64(index as f64 / self.0.len() as f64)).await;
            let client = self.choose_client(start, clients, cluster);
            let walk = tokio::spawn(locate_interval(client, start.clone(), end));
            (start.clone(), walk.await.expect("a walk does not panic"))
        };
        let mut walks = stream::iter(self.0.keys().zip(ends).enumerate())
            .map(locate_range)
            .buffer_unordered(LOCATE_CONCURRENCY);
        let (mut refreshed, mut failure_count) = (RangeMap::default(), 0);
        while let Some((start, result)) = walks.next().await {
            let Ok(locations) = result else {
                failure_count += 1;
                refreshed.0.entry(start.clone()).or_insert_with(|| self.0[&start].clone());
                continue;
            };
            refreshed.0.extend(locations.into_iter().map(|location| {
                (location.start, location.holders.into_iter().map(|h| h.peer_id).collect())
            }));
        }
        (refreshed, failure_count)
    }

    /// Returns how evenly and how independently the ranges are placed on the peers of `snapshot`.
    pub fn measure_placement(&self, snapshot: &Snapshot) -> Placement {
        let mut co_holders: HashMap<&String, HashSet<&String>> = HashMap::new();
        for holders in self.0.values() {
            holders.iter().for_each(|holder| co_holders.entry(holder).or_default().extend(holders));
        }
        let co_holder_count: usize = co_holders.values().map(|peers| peers.len() - 1).sum();
        let neighbours = self.0.values().zip(self.0.values().skip(1));
        let shared_count: usize =
            neighbours.map(|(left, right)| left.iter().filter(|h| right.contains(h)).count()).sum();
        let stored_bytes: Vec<u64> = snapshot.list_statuses().map(|s| s.stored_bytes).collect();
        let peer_count = stored_bytes.len() as f64;
        let mean_stored_bytes = stored_bytes.iter().sum::<u64>() as f64 / peer_count;
        let max_stored_bytes = stored_bytes.iter().copied().max().unwrap_or(0);
        Placement {
            range_count: self.0.len(),
            mean_stored_bytes,
            max_to_mean_stored_bytes: max_stored_bytes as f64 / mean_stored_bytes,
            mean_co_holder_count: co_holder_count as f64 / peer_count,
            mean_shared_holder_count: shared_count as f64 / (self.0.len() - 1) as f64,
        }
    }
}

/// Returns `initial` and one map for each sweep that starts within `duration` from now.
pub async fn track_holders(
    cluster: &Arc<Cluster>,
    initial: RangeMap,
    duration: Duration,
) -> Vec<RangeMap> {
    let clock = Clock::start();
    let mut maps = vec![initial];
    while clock.now() < duration {
        let sweep_end = clock.now() + SWEEP_PERIOD;
        let sweep = maps[maps.len() - 1].refresh(cluster, SWEEP_PERIOD);
        let result = tokio::time::timeout(SWEEP_TIMEOUT, sweep).await;
        maps.extend(result.map(|(map, _)| map));
        clock.sleep_until(sweep_end).await;
    }
    maps
}

/// Locates `key`. Fails if too few holders answer, as the descriptor may then be long superseded.
pub async fn locate_key(client: &Client, key: &str) -> Result<Location, String> {
    let location = complete_request(client.locate(key)).await?;
    match location.holders.iter().filter(|holder| holder.has_fragment.is_some()).count() {
        MIN_ANSWER_COUNT.. => Ok(location),
        count => Err(format!("{count} holders of epoch {} answered for {key}", location.epoch)),
    }
}

/// Locates the ranges that intersect `start..end`. The bounds increase, so the walk ends.
async fn locate_interval(
    client: Client,
    start: String,
    end: Option<String>,
) -> Result<Vec<Location>, String> {
    let (mut key, mut locations) = (start.max(FIRST_KEY.into()), Vec::new());
    loop {
        let location = locate_key(&client, &key).await?;
        let is_inside = |next: &String| *next > key && end.as_ref().is_none_or(|end| next < end);
        let next_key = location.end.clone().filter(is_inside);
        locations.push(location);
        match next_key {
            Some(next_key) => key = next_key,
            None => return Ok(locations),
        }
    }
}

/// The balance and the mixing of a cluster.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Placement {
    /// The number of ranges.
    pub range_count: usize,
    /// The fragment bytes of a peer.
    pub mean_stored_bytes: f64,
    /// Those of the fullest peer, over the mean.
    pub max_to_mean_stored_bytes: f64,
    /// The distinct peers with which a peer shares a range.
    pub mean_co_holder_count: f64,
    /// The holders that two adjacent ranges share. It is 14 after a split, and about 14 × 14 over
    /// the window's size once they are independent.
    pub mean_shared_holder_count: f64,
}

impl fmt::Display for Placement {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{} ranges, {:.1} MB per peer, max/mean {:.2}, {:.0} co-holders per peer, \
             {:.1} holders shared by adjacent ranges",
            self.range_count,
            self.mean_stored_bytes / 1e6,
            self.max_to_mean_stored_bytes,
            self.mean_co_holder_count,
            self.mean_shared_holder_count
        )
    }
}
