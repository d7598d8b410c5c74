//! The parameters of a run.

use std::time::Duration;

use bytesize::ByteSize;
use clap::{ValueEnum, builder::RangedU64ValueParser, value_parser};
use dorado_core::duration::parse_duration;

/// The size of a reading and the form of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// Readings of 250 B. A scan reads a station's last 5,000.
    Small,
    /// Readings of 100 KB. A scan reads a station's newest 20.
    Large,
}

/// The links and the routers of the peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Setting {
    /// 20 Mbit/s up, 100 down, a round trip of 80 ms, and no NAT. A departed peer refuses dials.
    Home,
    /// Of 7 peers, 4 are behind cone NATs and 1 behind a symmetric one. A fifth have 5 Mbit/s up and
    /// 25 down, and a fifth 100 and 300. 0.2% of the packets are lost. A departed peer is silent.
    Field,
}

/// The parameters of `dorado-sim scale`.
#[derive(Clone, Debug, clap::Parser)]
pub struct ScaleOptions {
    /// The number of peers.
    #[arg(long, default_value_t = 1000, value_parser = RangedU64ValueParser::<usize>::new().range(28..=1_000_000))]
    pub peers: usize,
    /// The number of stations. The default is one for each peer.
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(1..=1_000_000))]
    pub stations: Option<usize>,
    /// The size of a reading and the form of a scan.
    #[arg(long, value_enum, default_value = "small")]
    pub profile: Profile,
    /// Preloads this many small readings as one value of their total size, which saves memory.
    /// A station with at least one scan per second keeps its single readings.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=100))]
    pub readings_per_value: u32,
    /// The links and the routers of the peers.
    #[arg(long, value_enum, default_value = "home")]
    pub setting: Setting,
    /// A multiple of the design load, which is 0.75 writes and 0.125 scans per second and peer.
    #[arg(long, default_value_t = 1.0, value_parser = |text: &str| parse_number(text, 100.0))]
    pub load: f64,
    /// How long the load runs before the first measured period. Its scans rise to their full rate
    /// meanwhile, so that the popular stations get caches.
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    pub warmup: Duration,
    /// The scans per second of a crowd, which reads the top station from the end of the warm-up on.
    #[arg(long, default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 10_000.0))]
    pub crowd_scan_rate: f64,
    /// The readings per second that the top station appends, besides its share of the load.
    #[arg(long, default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 100.0))]
    pub crowd_write_rate: f64,
    /// The length of each measured period.
    #[arg(long, default_value = "45s", value_parser = parse_positive_duration)]
    pub duration: Duration,
    /// The number of measured periods.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=1000))]
    pub periods: u32,
    /// The median time after which a peer departs, and a new one joins.
    #[arg(long, default_value = "3h", value_parser = parse_positive_duration)]
    pub median_session: Duration,
    /// The share of the peers that also depart in the first period, and that none replaces.
    #[arg(long, default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 0.9))]
    pub storm_fraction: f64,
    /// The share of the departed peers that restart with their disks, and are not replaced.
    #[arg(long, default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 1.0))]
    pub return_fraction: f64,
    /// The time until such a restart.
    #[arg(long, default_value = "20s", value_parser = parse_positive_duration)]
    pub return_delay: Duration,
    /// Makes departed peers silent in the `home` setting too.
    #[arg(long)]
    pub silent_departures: bool,
    /// The time without load and churn before the audit.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub recovery: Duration,
    /// Every peer's `--range-size`.
    #[arg(long, default_value = "4MB")]
    pub range_size: ByteSize,
    /// Every peer's `--routing-table-size`.
    #[arg(long, default_value_t = 1024, value_parser = RangedU64ValueParser::<usize>::new().range(28..))]
    pub routing_table_size: usize,
    /// Determines the whole run.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of threads, which does not change the result. The default is one for each core.
    #[arg(long)]
    pub threads: Option<std::num::NonZeroUsize>,
}

impl ScaleOptions {
    /// Returns the time from the start of the load to its end.
    pub(super) fn get_load_duration(&self) -> Duration {
        self.warmup + self.duration * self.periods
    }
}

fn parse_number(text: &str, maximum: f64) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.0..=maximum).contains(number));
    number.ok_or_else(|| format!("expected a number from 0 to {maximum}"))
}

fn parse_positive_duration(text: &str) -> Result<Duration, String> {
    let duration = parse_duration(text).map_err(|error| error.to_string())?;
    if duration.is_zero() { Err("expected a duration above 0".into()) } else { Ok(duration) }
}
