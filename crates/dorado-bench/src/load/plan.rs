//! The schedule of the main job's requests. Every host and the report derive it from the same [`Plan`].

use std::{ops::Range, time::Duration};

use jiff::Timestamp;
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

use super::arrivals::{SCAN_SKEW, WRITE_SKEW, generate_arrivals};
use crate::{
    driver::ScanRequest,
    workload::{
        DESIGN_SCAN_RATE, DESIGN_WRITE_RATE, OLD_READING_COUNT, Profile, Reading, Workload,
    },
};

/// The age from which an appended reading moves the 30 days of a small scan forward.
const WINDOW_LAG: Duration = Duration::from_secs(5);

/// The size of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The machines that have a load generator.
    pub host_count: usize,
    /// The peers of each at the start.
    pub peers_per_host: usize,
}

impl Layout {
    /// Returns the layout of `peer_count` peers with one load generator.
    pub fn for_one_host(peer_count: usize) -> Layout {
        Layout { host_count: 1, peers_per_host: peer_count }
    }

    /// Returns the number of peers at the start.
    pub fn count_peers(self) -> usize {
        self.host_count * self.peers_per_host
    }

    /// Returns the index, among those of its host, of the peer through which `station` writes.
    pub fn get_local_index(self, station: u32) -> u32 {
        (station as usize / self.host_count % self.peers_per_host) as u32
    }
}

/// The parameters of a load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The hosts and peers.
    pub layout: Layout,
    /// The keys and values.
    pub workload: Workload,
    /// The multiple of the design load in each step.
    pub loads: Vec<f64>,
    /// The duration of each step.
    pub step_duration: Duration,
    /// The period of the storm.
    pub storm_period: Option<Range<Duration>>,
    /// True if each station writes through a peer of its own.
    pub has_station_peers: bool,
    /// True if every scan reads the most popular station.
    pub scans_one_station: bool,
    /// The seed of the arrivals, the rankings and the churn.
    pub seed: u64,
    /// The Unix time at which the load starts.
    pub start_time_ms: i64,
}

/// The type of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// A put or a delete.
    Write,
    /// A scan. It succeeds only if it is complete.
    Scan,
}

/// One request.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// The time from the start of the load.
    pub time: Duration,
    /// The type.
    pub kind: RequestKind,
    /// The station.
    pub station: u32,
    /// The writes of that station that precede this request in the plan.
    pub earlier_write_count: u32,
    /// The host that sends it.
    pub host_index: usize,
}

impl Plan {
    /// Returns a plan of one step on one host, without a storm, which starts now.
    pub fn new(
        workload: Workload,
        peer_count: usize,
        load: f64,
        duration: Duration,
        seed: u64,
    ) -> Plan {
        Plan {
            layout: Layout::for_one_host(peer_count),
            workload,
            loads: vec![load],
            step_duration: duration,
            storm_period: None,
            has_station_peers: false,
            scans_one_station: false,
            seed,
            start_time_ms: Timestamp::now().as_millisecond(),
        }
    }

    /// Returns the duration of all steps.
    pub fn get_duration(&self) -> Duration {
        self.step_duration * self.loads.len() as u32
    }

    /// Returns when the load starts.
    pub fn get_start_time(&self) -> Timestamp {
        Timestamp::from_millisecond(self.start_time_ms).expect("it was taken from a timestamp")
    }

    /// Returns true if `time` is within the storm.
    pub fn is_in_storm(&self, time: Duration) -> bool {
        self.storm_period.as_ref().is_some_and(|period| period.contains(&time))
    }

    /// Returns the requests of all hosts in time order. The stations keep their ranks in all steps.
    pub fn generate_requests(&self) -> impl Iterator<Item = Request> {
        let mut writes = self.generate_kind(RequestKind::Write).peekable();
        let mut scans = self.generate_kind(RequestKind::Scan).peekable();
        let mut write_counts = vec![0; self.workload.station_count as usize];
        std::iter::from_fn(move || {
            let write_time = writes.peek().map_or(Duration::MAX, |write| write.time);
            let request = scans.next_if(|scan| scan.time < write_time).or_else(|| writes.next())?;
            let write_count = &mut write_counts[request.station as usize];
            let earlier_write_count = *write_count;
            *write_count += u32::from(request.kind == RequestKind::Write);
            Some(Request { earlier_write_count, ..request })
        })
    }

    fn generate_kind(&self, kind: RequestKind) -> impl Iterator<Item = Request> {
        // An infinite exponent leaves only the first rank a weight.
        let scan_skew = if self.scans_one_station { f64::INFINITY } else { SCAN_SKEW };
        let (rate, skew, stream) = match kind {
            RequestKind::Write => (DESIGN_WRITE_RATE, WRITE_SKEW, 1),
            RequestKind::Scan => (DESIGN_SCAN_RATE, scan_skew, 2),
        };
        // The arrivals are drawn at the design load, and each step compresses its part of them.
        let arrivals = generate_arrivals(
            rate * self.layout.count_peers() as f64,
            skew,
            self.workload.station_count,
            self.step_duration.mul_f64(self.loads.iter().sum()),
            StdRng::seed_from_u64(self.seed.rotate_left(2) ^ stream),
        );
        let is_by_station = kind == RequestKind::Write && self.has_station_peers;
        arrivals.enumerate().map(move |(index, (time, station))| Request {
            time: self.compress_time(time),
            kind,
            station,
            earlier_write_count: 0,
            host_index: if is_by_station { station as usize } else { index }
                % self.layout.host_count,
        })
    }

    fn compress_time(&self, design_time: Duration) -> Duration {
        let mut remainder = design_time;
        let mut time = Duration::ZERO;
        for &load in &self.loads {
            let part = remainder.min(self.step_duration.mul_f64(load));
            remainder -= part;
            time += part.div_f64(load);
        }
        time
    }
}

/// The scheduled time of every appended reading.
pub struct WriteTimes {
    preload_count: u32,
    /// Indexed by station, then by the reading's index less `preload_count`.
    times: Vec<Vec<Duration>>,
}

impl WriteTimes {
    /// Returns the times of the writes of `plan`.
    pub fn collect(plan: &Plan) -> WriteTimes {
        let mut times = vec![Vec::new(); plan.workload.station_count as usize];
        for write in plan.generate_kind(RequestKind::Write) {
            times[write.station as usize].push(write.time);
        }
        WriteTimes { preload_count: plan.workload.profile.get_preload_count(), times }
    }

    /// Returns the number of readings of `station` that are preloaded or scheduled before `time`.
    pub fn count_readings(&self, station: u32, time: Duration) -> u32 {
        self.preload_count + self.times[station as usize].partition_point(|t| *t < time) as u32
    }

    /// Returns the profile's scan of `station` at `time`.
    ///
    /// At many times the design load a station appends more readings than were preloaded. The 30
    /// days of a small scan therefore move with its readings, but lag, so that pending and refused
    /// writes do not leave it short of the profile's count.
    pub fn build_scan(&self, workload: &Workload, station: u32, time: Duration) -> ScanRequest {
        let request = workload.build_profile_scan(station);
        if workload.profile == Profile::Large {
            return request;
        }
        let reading_count = self.count_readings(station, time.saturating_sub(WINDOW_LAG));
        let offset = (f64::from(reading_count - self.preload_count) * 0.99) as u32;
        let start = workload.generate_key(Reading { station, index: OLD_READING_COUNT + offset });
        ScanRequest { start, ..request }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Returns a plan of 4 hosts with 25 peers each, in steps of 10 s.
    pub fn build_plan(loads: &[f64]) -> Plan {
        Plan {
            layout: Layout { host_count: 4, peers_per_host: 25 },
            workload: Workload::new(Profile::Small, 10),
            loads: loads.to_vec(),
            step_duration: Duration::from_secs(10),
            storm_period: None,
            has_station_peers: false,
            scans_one_station: false,
            seed: 1,
            start_time_ms: 0,
        }
    }

    #[test]
    fn each_step_has_its_multiple_of_the_design_rate() {
        let mut counts = [0; 2];
        for request in build_plan(&[10.0, 40.0]).generate_kind(RequestKind::Write) {
            counts[request.time.as_secs() as usize / 10] += 1;
        }
        assert!((7200..7800).contains(&counts[0]), "{counts:?}");
        assert!((29_400..30_600).contains(&counts[1]), "{counts:?}");
    }

    #[test]
    fn requests_are_in_time_order_and_number_the_writes_of_each_station() {
        let plan = build_plan(&[1.0]);
        let requests: Vec<Request> = plan.generate_requests().collect();
        assert!(requests.is_sorted_by_key(|request| request.time));
        let writes = requests.iter().filter(|r| r.kind == RequestKind::Write && r.station == 3);
        let write_count = WriteTimes::collect(&plan).times[3].len() as u32;
        assert!(write_count > 0 && writes.map(|r| r.earlier_write_count).eq(0..write_count));
    }

    #[test]
    fn scans_of_one_station_keep_their_rate_and_read_the_most_popular() {
        let count_scans = |scans_one_station| {
            let mut counts = [0; 10];
            let plan = Plan { scans_one_station, ..build_plan(&[10.0]) };
            plan.generate_kind(RequestKind::Scan).for_each(|r| counts[r.station as usize] += 1);
            counts
        };
        let mixed_counts = count_scans(false);
        let most_popular = (0..10).max_by_key(|&station| mixed_counts[station]).unwrap();
        let mut expected = [0; 10];
        expected[most_popular] = mixed_counts.iter().sum();
        assert_eq!(count_scans(true), expected);
    }
}
