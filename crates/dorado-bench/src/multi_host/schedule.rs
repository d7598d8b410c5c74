//! The global schedule, which every host and the report derive from the same [`Plan`].

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result};
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};

use super::host::Layout;
use crate::{
    arrivals::{SCAN_SKEW, WRITE_SKEW, generate_arrivals},
    availability::RequestKind,
    cluster::churn::{ChurnOptions, Departure, Replacement},
    driver::ScanRequest,
    workload::{
        DESIGN_SCAN_RATE, DESIGN_WRITE_RATE, OLD_READING_COUNT, Profile, Reading, Workload,
    },
};

/// The age from which an appended reading moves the 30 days of a small scan forward.
const WINDOW_LAG: Duration = Duration::from_secs(5);

/// The parameters that all hosts share.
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
    /// The seed of the arrivals, the rankings and the churn.
    pub seed: u64,
    /// The Unix time at which the load starts.
    pub start_time_ms: i64,
}

/// One request.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// The time from the start of the load.
    pub time: Duration,
    /// The station.
    pub station: u32,
    /// The host that sends it.
    pub host_index: usize,
}

impl Plan {
    /// Returns the duration of all steps.
    pub fn get_duration(&self) -> Duration {
        self.step_duration * self.loads.len() as u32
    }

    /// Returns the requests of `kind` in time order. The stations keep their ranks in all steps.
    pub fn generate_requests(&self, kind: RequestKind) -> impl Iterator<Item = Request> {
        let (rate, skew, stream) = match kind {
            RequestKind::Write => (DESIGN_WRITE_RATE, WRITE_SKEW, 1),
            RequestKind::Scan => (DESIGN_SCAN_RATE, SCAN_SKEW, 2),
        };
        // The arrivals are drawn at the design load, and each step compresses its part of them.
        let arrivals = generate_arrivals(
            rate * self.layout.count_peers() as f64,
            skew,
            self.workload.station_count,
            self.step_duration.mul_f64(self.loads.iter().sum()),
            self.create_generator(stream),
        );
        let is_by_station = kind == RequestKind::Write && self.has_station_peers;
        arrivals.enumerate().map(move |(index, (time, station))| Request {
            time: self.compress_time(time),
            station,
            host_index: if is_by_station { station as usize } else { index }
                % self.layout.host_count,
        })
    }

    /// Returns the departures on host `host_index`. No host loses its last peer.
    pub fn generate_departures(
        &self,
        churn: &ChurnOptions,
        host_index: usize,
    ) -> Result<Vec<Departure>> {
        let mut random = self.create_generator(3);
        let mut script =
            churn.generate_script(self.layout.count_peers(), self.get_duration(), &mut random);
        script.sort_by_key(|departure| departure.time);
        let mut peer_counts = vec![self.layout.peers_per_host; self.layout.host_count];
        let mut departures = Vec::new();
        for departure in script {
            let hosts = (0..peer_counts.len()).filter(|&index| peer_counts[index] > 1);
            let victims = hosts.flat_map(|index| std::iter::repeat_n(index, peer_counts[index]));
            let index = victims.choose(&mut random).context("the storm leaves too few peers")?;
            peer_counts[index] -= usize::from(departure.replacement == Replacement::None);
            departures.extend((index == host_index).then_some(departure));
        }
        Ok(departures)
    }

    fn create_generator(&self, stream: u64) -> StdRng {
        StdRng::seed_from_u64(self.seed.rotate_left(2) ^ stream)
    }

    fn compress_time(&self, design_time: Duration) -> Duration {
        let (mut remainder, mut time) = (design_time, Duration::ZERO);
        for &load in &self.loads {
            let part = remainder.min(self.step_duration.mul_f64(load));
            (remainder, time) = (remainder - part, time + part.div_f64(load));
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
    /// Returns the times of the writes of `plan`, and shows each write with its reading to `visit`.
    pub fn collect(plan: &Plan, mut visit: impl FnMut(Request, Reading)) -> WriteTimes {
        let preload_count = plan.workload.profile.get_preload_count();
        let mut times = vec![Vec::new(); plan.workload.station_count as usize];
        for request @ Request { time, station, .. } in plan.generate_requests(RequestKind::Write) {
            let times = &mut times[station as usize];
            visit(request, Reading { station, index: preload_count + times.len() as u32 });
            times.push(time);
        }
        WriteTimes { preload_count, times }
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
            seed: 1,
            start_time_ms: 0,
        }
    }

    #[test]
    fn each_step_has_its_multiple_of_the_design_rate() {
        let mut counts = [0; 2];
        for request in build_plan(&[10.0, 40.0]).generate_requests(RequestKind::Write) {
            counts[request.time.as_secs() as usize / 10] += 1;
        }
        assert!((7200..7800).contains(&counts[0]), "{counts:?}");
        assert!((29_400..30_600).contains(&counts[1]), "{counts:?}");
    }

    #[test]
    fn hosts_divide_a_storm_and_each_keeps_a_peer() {
        let churn = ChurnOptions { storm_fraction: Some(0.96), ..Default::default() };
        let plan = build_plan(&[1.0]);
        let count_departures = |index| plan.generate_departures(&churn, index).unwrap().len();
        assert_eq!([0, 1, 2, 3].map(count_departures), [24; 4]);
    }
}
