//! Scripted churn: when peers are killed, and what replaces them.
//!
//! The script is drawn from the seed before the run, so a slow join never delays a later kill.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use rand::{RngExt, rngs::StdRng};
use serde::Serialize;
use tokio::task::JoinSet;

use super::Cluster;
use crate::{
    arrivals::sample_poisson_gap,
    clock::{Clock, parse_duration, parse_positive_duration},
    history::{Event, History},
    statistics::MessageGroups,
};

/// The churn of a run. Every departure is a SIGKILL.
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

/// What follows a kill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replacement {
    None,
    FreshPeer,
    Restart { delay: Duration },
}

/// One kill, timed from the start of the load.
#[derive(Clone, Copy, Debug)]
pub struct Departure {
    /// The time of the kill.
    pub time: Duration,
    /// What follows it.
    pub replacement: Replacement,
}

impl ChurnOptions {
    /// Returns the period of the storm, timed from the start of the load.
    pub fn get_storm_period(&self) -> Option<Range<Duration>> {
        self.storm_fraction.map(|_| self.storm_start..self.storm_start + self.storm_duration)
    }

    /// Returns the departures within `duration` from a cluster of `peer_count` peers.
    pub fn generate_script(
        &self,
        peer_count: usize,
        duration: Duration,
        random: &mut StdRng,
    ) -> Vec<Departure> {
        let mut kills: Vec<(Duration, Replacement)> = Vec::new();
        let mut add_steady_kills = |sample_gap: &mut dyn FnMut() -> Duration| {
            let mut time = sample_gap();
            while time < duration {
                kills.push((time, Replacement::FreshPeer));
                time = time.saturating_add(sample_gap());
            }
        };
        if let Some(interval) = self.churn_interval {
            add_steady_kills(&mut || interval);
        }
        if let Some(median) = self.median_session {
            let rate = peer_count as f64 * std::f64::consts::LN_2 / median.as_secs_f64();
            add_steady_kills(&mut || sample_poisson_gap(rate, random));
        }
        let storm_size = (self.storm_fraction.unwrap_or(0.0) * peer_count as f64).round() as usize;
        for _ in 0..storm_size {
            let time = self.storm_start + self.storm_duration.mul_f64(random.random());
            kills.push((time, Replacement::None));
        }
        let restart = Replacement::Restart { delay: self.return_delay };
        let build_departure = |(time, replacement)| {
            let returns = random.random_bool(self.return_fraction);
            Departure { time, replacement: if returns { restart } else { replacement } }
        };
        kills.into_iter().filter(|(time, _)| *time < duration).map(build_departure).collect()
    }
}

/// The churn that took place.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ChurnReport {
    /// Peers that were killed.
    pub kill_count: usize,
    /// Fresh peers that joined.
    pub join_count: usize,
    /// Killed peers that restarted with their disks.
    pub restart_count: usize,
    /// The steps of the script that failed.
    pub errors: MessageGroups,
}

/// Runs `script` from `start`, and returns once every replacement is ready or has failed.
pub async fn run_script(
    script: Vec<Departure>,
    cluster: Arc<Cluster>,
    history: Arc<History>,
    clock: Clock,
    start: Duration,
) -> ChurnReport {
    let mut tasks = JoinSet::new();
    for departure in script {
        let (cluster, history) = (cluster.clone(), history.clone());
        tasks.spawn(async move {
            let record_event = |action, peer| {
                history.record(&Event::Churn { time_us: clock.now().as_micros(), action, peer });
            };
            clock.sleep_until(start + departure.time).await;
            let victim = cluster.kill_random_peer()?;
            record_event("kill", Some(victim.index));
            match departure.replacement {
                Replacement::None => {}
                Replacement::FreshPeer => {
                    cluster.add_peer().await?;
                    record_event("join", None);
                }
                Replacement::Restart { delay } => {
                    tokio::time::sleep(delay).await;
                    cluster.restart_peer(&victim).await?;
                    record_event("restart", Some(victim.index));
                }
            }
            anyhow::Ok(departure.replacement)
        });
    }
    let mut report = ChurnReport::default();
    for outcome in tasks.join_all().await {
        match outcome {
            Ok(Replacement::None) => {}
            Ok(Replacement::FreshPeer) => report.join_count += 1,
            Ok(Replacement::Restart { .. }) => report.restart_count += 1,
            Err(error) => report.errors.record(&format!("{error:#}")),
        }
    }
    report.kill_count = cluster.count_kills();
    report
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn generate_script(options: &ChurnOptions, duration_s: u64) -> Vec<Departure> {
        let duration = Duration::from_secs(duration_s);
        options.generate_script(1000, duration, &mut StdRng::seed_from_u64(1))
    }

    #[test]
    fn median_session_sets_the_kill_rate_and_return_fraction_the_restarts() {
        let median_session = Some(Duration::from_secs(100));
        let options = ChurnOptions { median_session, return_fraction: 0.9, ..Default::default() };
        let script = generate_script(&options, 1000);
        // 1,000 peers × ln 2 / 100 s × 1,000 s is 6,931.
        assert!((6700..7200).contains(&script.len()), "{} departures", script.len());
        let fresh_count = script.iter().filter(|d| d.replacement == Replacement::FreshPeer).count();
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
        let script = generate_script(&options, 100);
        let period = options.get_storm_period().unwrap();
        assert_eq!(script.len(), 150);
        assert!(
            script.iter().all(|d| period.contains(&d.time) && d.replacement == Replacement::None)
        );
    }
}
