//! Draws churn: when which peer departs, and what replaces it.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::schedule::{Fault, Replacement, Schedule, ScheduledFault};
use crate::{
    clock::{parse_duration, parse_positive_duration},
    load::{arrivals::sample_poisson_gap, plan::Layout},
};

/// The time from the start of a peer until it is expected to be live, and so may depart.
const JOIN_PERIOD: Duration = Duration::from_secs(15);

/// The churn of a run.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Churn")]
pub struct ChurnOptions {
    /// Kill a random peer and start a replacement at this interval
    #[arg(long, value_parser = parse_positive_duration)]
    pub churn_interval: Option<Duration>,
    /// Kill and replace peers so that sessions are exponential with this median
    #[arg(long, value_parser = parse_positive_duration)]
    pub median_session: Option<Duration>,
    /// Share of killed peers that restart with their disks, instead of being replaced
    #[arg(long, default_value_t = 0.0, value_parser = parse_fraction)]
    pub return_fraction: f64,
    /// Time from a kill to the restart of a returning peer
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    pub return_delay: Duration,
    /// Share of the peers that a storm kills. No fresh peer replaces them
    #[arg(long, value_parser = parse_fraction)]
    pub storm_fraction: Option<f64>,
    /// Time from the start of the load to the storm
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub storm_start: Duration,
    /// Time over which the storm's kills are spread
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub storm_duration: Duration,
    /// Let peers depart without closing or refusing a connection, as in a power cut
    #[arg(long)]
    pub silent_departures: bool,
}

/// Makes `flag` a usage error together with a flag of [`ChurnOptions`] that kills peers.
pub fn forbid_with_churn(flag: clap::Arg) -> clap::Arg {
    flag.conflicts_with_all(["churn_interval", "median_session", "storm_fraction"])
}

/// Parses a flag between 0 and 1.
pub fn parse_fraction(text: &str) -> Result<f64> {
    let fraction = text.parse()?;
    anyhow::ensure!((0.0..=1.0).contains(&fraction), "fraction must be between 0 and 1");
    Ok(fraction)
}

/// The peers from which the churn draws.
pub struct Population {
    layout: Layout,
    /// The peers that no host may fall below.
    min_peer_count: usize,
    /// The peers of all hosts, in the order of their `live_at`.
    members: Vec<Member>,
    /// The index of each host's next fresh peer.
    fresh_indexes: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Member {
    host_index: usize,
    peer_index: usize,
    live_at: Duration,
}

impl Population {
    /// Returns the peers of `layout`. Each host keeps `min_peer_count`, and gives its fresh peers the
    /// indexes from `first_fresh_index`.
    pub fn new(layout: Layout, min_peer_count: usize, first_fresh_index: usize) -> Population {
        let create_member = |index| Member {
            host_index: index / layout.peers_per_host,
            peer_index: index % layout.peers_per_host,
            live_at: Duration::ZERO,
        };
        Population {
            layout,
            min_peer_count,
            members: (0..layout.count_peers()).map(create_member).collect(),
            fresh_indexes: vec![first_fresh_index; layout.host_count],
        }
    }

    /// Returns the positions of those among the first `member_count` members that their hosts can spare.
    fn list_candidates(&self, member_count: usize) -> Vec<usize> {
        let members = &self.members[..member_count];
        let mut counts = vec![0; self.layout.host_count];
        members.iter().for_each(|member| counts[member.host_index] += 1);
        (0..member_count).filter(|&i| counts[members[i].host_index] > self.min_peer_count).collect()
    }

    /// Removes a random peer that is live at `time`. If no host can spare one, it removes the peer
    /// that is live next, whose departure then waits for that.
    fn remove_member(&mut self, time: Duration, random: &mut StdRng) -> Option<Member> {
        let live_count = self.members.partition_point(|member| member.live_at <= time);
        let position = match &self.list_candidates(live_count)[..] {
            [] => *self.list_candidates(self.members.len()).iter().find(|&&i| i >= live_count)?,
            candidates => candidates[random.random_range(0..candidates.len())],
        };
        Some(self.members.remove(position))
    }

    /// Adds the peer `peer_index` of a host, which starts at `time`.
    fn insert_member(&mut self, host_index: usize, peer_index: usize, time: Duration) {
        let live_at = time + JOIN_PERIOD;
        let position = self.members.partition_point(|member| member.live_at <= live_at);
        self.members.insert(position, Member { host_index, peer_index, live_at });
    }
}

/// A departure whose peer is not drawn yet.
struct Departure {
    time: Duration,
    is_replaced: bool,
    returns: bool,
}

impl ChurnOptions {
    /// Returns the period of the storm, timed from the start of the load.
    pub fn get_storm_period(&self) -> Option<Range<Duration>> {
        self.storm_fraction.map(|_| self.storm_start..self.storm_start + self.storm_duration)
    }

    /// Returns the departures of `population` within `duration` that fall on host `host_index`.
    pub fn generate_schedule(
        &self,
        mut population: Population,
        host_index: usize,
        duration: Duration,
        seed: u64,
    ) -> Result<Schedule> {
        let random = &mut StdRng::seed_from_u64(seed);
        let departures = self.draw_departures(population.layout.count_peers(), duration, random);
        let mut faults = Vec::new();
        for Departure { time, is_replaced, returns } in departures {
            let member = population
                .remove_member(time, random)
                .with_context(|| format!("the churn leaves too few peers at {time:?}"))?;
            let peer_index = member.peer_index;
            let replacement = if returns {
                population.insert_member(member.host_index, peer_index, time + self.return_delay);
                Replacement::Restart { delay: self.return_delay }
            } else if is_replaced {
                let fresh_index = population.fresh_indexes[member.host_index];
                population.fresh_indexes[member.host_index] += 1;
                population.insert_member(member.host_index, fresh_index, time);
                Replacement::FreshPeer { peer_index: fresh_index }
            } else {
                Replacement::None
            };
            if member.host_index == host_index {
                let is_silent = self.silent_departures;
                let fault = Fault::Departure { peer_index, is_silent, replacement };
                faults.push(ScheduledFault::at(time, fault));
            }
        }
        Ok(Schedule::from_independent_faults(faults))
    }

    /// Returns the departures within `duration` from `peer_count` peers, in time order.
    fn draw_departures(
        &self,
        peer_count: usize,
        duration: Duration,
        random: &mut StdRng,
    ) -> Vec<Departure> {
        let mut departures = Vec::new();
        let mut add_steady_departures = |sample_gap: &mut dyn FnMut() -> Duration| {
            let mut time = sample_gap();
            while time < duration {
                departures.push(Departure { time, is_replaced: true, returns: false });
                time = time.saturating_add(sample_gap());
            }
        };
        if let Some(interval) = self.churn_interval {
            add_steady_departures(&mut || interval);
        }
        if let Some(median) = self.median_session {
            let rate = peer_count as f64 * std::f64::consts::LN_2 / median.as_secs_f64();
            add_steady_departures(&mut || sample_poisson_gap(rate, random));
        }
        let storm_size = (self.storm_fraction.unwrap_or(0.0) * peer_count as f64).round() as usize;
        for _ in 0..storm_size {
            let time = self.storm_start + self.storm_duration.mul_f64(random.random());
            departures.push(Departure { time, is_replaced: false, returns: false });
        }
        departures.retain(|departure| departure.time < duration);
        for departure in &mut departures {
            departure.returns = random.random_bool(self.return_fraction);
        }
        departures.sort_by_key(|departure| departure.time);
        departures
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// The time, the peer and the replacement of a departure.
    type Row = (Duration, usize, Replacement);

    fn generate_rows(
        options: &ChurnOptions,
        peer_count: usize,
        seconds: u64,
        seed: u64,
    ) -> Vec<Row> {
        let population = Population::new(Layout::for_one_host(peer_count), 2, peer_count);
        let schedule = options.generate_schedule(population, 0, Duration::from_secs(seconds), seed);
        let build_row = |scheduled: &ScheduledFault| match scheduled.fault {
            Fault::Departure { peer_index, replacement, .. } => {
                (scheduled.start_period.start, peer_index, replacement)
            }
            _ => panic!("churn has only departures"),
        };
        schedule.unwrap().list_faults().map(build_row).collect()
    }

    #[test]
    fn median_session_sets_the_kill_rate_and_return_fraction_the_restarts() {
        let median_session = Some(Duration::from_secs(100));
        let options = ChurnOptions { median_session, return_fraction: 0.9, ..Default::default() };
        let rows = generate_rows(&options, 1000, 1000, 1);
        // 1,000 peers × ln 2 / 100 s × 1,000 s is 6,931.
        assert!((6700..7200).contains(&rows.len()), "{} departures", rows.len());
        let is_fresh = |row: &&Row| matches!(row.2, Replacement::FreshPeer { .. });
        let fresh_count = rows.iter().filter(is_fresh).count();
        assert!((600..800).contains(&fresh_count), "{fresh_count} fresh peers");
    }

    #[test]
    fn storm_kills_its_fraction_within_its_period_without_replacement() {
        let options = ChurnOptions {
            storm_fraction: Some(0.15),
            storm_start: Duration::from_secs(10),
            storm_duration: Duration::from_secs(60),
            ..Default::default()
        };
        let rows = generate_rows(&options, 1000, 100, 1);
        let period = options.get_storm_period().unwrap();
        assert_eq!(rows.len(), 150);
        assert!(rows.iter().all(|row| period.contains(&row.0) && row.2 == Replacement::None));
    }

    #[test]
    fn seed_fixes_the_departing_peers_and_each_is_live_when_it_departs() {
        let median_session = Some(Duration::from_secs(300));
        let options = ChurnOptions { median_session, ..ChurnOptions::default() };
        let rows = generate_rows(&options, 100, 600, 1);
        assert_eq!(rows, generate_rows(&options, 100, 600, 1));
        assert_ne!(rows, generate_rows(&options, 100, 600, 2));
        assert_eq!(rows.iter().map(|row| row.1).collect::<HashSet<_>>().len(), rows.len());
        let fresh_rows: Vec<&Row> = rows.iter().filter(|row| row.1 >= 100).collect();
        assert!(!fresh_rows.is_empty());
        for &&(time, peer_index, _) in &fresh_rows {
            let (join_time, _, replacement) = rows[peer_index - 100];
            assert_eq!(replacement, Replacement::FreshPeer { peer_index });
            assert!(join_time + JOIN_PERIOD <= time);
        }
    }

    #[test]
    fn churn_faster_than_the_joins_takes_the_peers_that_are_live_next() {
        let churn_interval = Some(Duration::from_millis(100));
        let rows = generate_rows(&ChurnOptions { churn_interval, ..Default::default() }, 14, 2, 1);
        assert!(rows[12..].iter().map(|row| row.1).eq(14..21), "{rows:?}");
    }

    #[test]
    fn hosts_divide_a_storm_and_each_keeps_a_peer() {
        let count_departures = |storm_fraction, host_index| {
            let churn = ChurnOptions { storm_fraction: Some(storm_fraction), ..Default::default() };
            let population = Population::new(Layout { host_count: 4, peers_per_host: 25 }, 1, 25);
            let schedule = churn.generate_schedule(population, host_index, JOIN_PERIOD, 1);
            schedule.map(|schedule| schedule.list_faults().count()).ok()
        };
        assert_eq!([0, 1, 2, 3].map(|index| count_departures(0.96, index)), [Some(24); 4]);
        assert_eq!(count_departures(0.97, 0), None);
    }
}
