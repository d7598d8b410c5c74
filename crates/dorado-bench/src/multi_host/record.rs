//! What one host sent and received. A request is named by its position in the host's share of the
//! schedule, so ten million of them take about 30 MB.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::schedule::Plan;
use crate::statistics::MessageGroups;

/// The first bytes of a record, with the version of its format.
const MAGIC: &[u8] = b"dorado-host-record-1\n";
const LATENCY_UNIT: Duration = Duration::from_micros(100);

/// The outcome of a request. A latency counts from the scheduled time, in units of 100 µs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub enum Completion {
    /// Both attempts failed.
    #[default]
    Failed,
    /// The first attempt succeeded.
    First(u32),
    /// The retry through another peer succeeded.
    Retried(u32),
}

impl Completion {
    /// Returns a success after `latency`, which is rounded up.
    pub fn from_success(latency: Duration, is_retry: bool) -> Completion {
        let unit_count = latency.div_duration_f64(LATENCY_UNIT).ceil() as u32;
        if is_retry { Completion::Retried(unit_count) } else { Completion::First(unit_count) }
    }

    /// Returns the latency of a successful first attempt.
    pub fn get_first_latency(self) -> Option<Duration> {
        self.get_latency().filter(|_| matches!(self, Completion::First(_)))
    }

    /// Returns the latency of a success in either attempt.
    pub fn get_latency(self) -> Option<Duration> {
        match self {
            Completion::Failed => None,
            Completion::First(count) | Completion::Retried(count) => Some(LATENCY_UNIT * count),
        }
    }
}

/// The readings that one attempt of a scan claimed to be absent, though their writes were
/// scheduled before it began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Absence {
    /// When the attempt began, from the start of the load.
    pub time: Duration,
    /// The station.
    pub station: u32,
    /// The first and last index of each run of readings.
    pub index_runs: Vec<(u32, u32)>,
}

/// The state of one host at one time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HostSample {
    /// The fragments that its peers lack.
    pub missing_fragment_count: u64,
    /// The cores that all its processes used since the previous sample.
    pub busy_cores: f32,
    /// Those that the generator used.
    pub generator_cores: f32,
    /// The resident memory of its largest peer.
    pub max_rss_bytes: u64,
}

/// The replies and failures of one host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observations {
    /// Its writes, in the order of the schedule.
    pub writes: Vec<Completion>,
    /// Its scans in that order, each with whether its first attempt had the descriptor cached.
    pub scans: Vec<(Completion, bool)>,
    /// The absences in the scans of the load and of the audit.
    pub absences: Vec<Absence>,
    /// The records of its complete scans during the load.
    pub scanned_count: u64,
    /// The complete scans with fewer records than the profile's count.
    pub short_scan_count: u64,
    /// The records of its share of the audit.
    pub audited_count: u64,
    /// The longest time from a request's scheduled time to its start.
    pub max_generator_lag: Duration,
    /// One sample for each second of the load.
    pub samples: Vec<HostSample>,
    /// The fragments that its peers lacked after the wait for repair. Moves of slots count too.
    pub final_missing_fragment_count: u64,
    /// The peers that it killed.
    pub kill_count: usize,
    /// The failures of all attempts of the load.
    pub request_errors: MessageGroups,
    /// The failures of the churn, the recovery and the audit.
    pub run_failures: MessageGroups,
    /// The broken promises that this host could see alone.
    pub violations: MessageGroups,
}

/// The file that one host writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostRecord {
    /// The parameters.
    pub plan: Plan,
    /// The host.
    pub host_index: usize,
    /// Its cores.
    pub core_count: usize,
    /// Its replies and failures.
    pub observations: Observations,
}

impl HostRecord {
    /// Writes the record to `path`.
    pub fn write(&self, path: &Path) -> Result<()> {
        fs::write(path, [MAGIC, &postcard::to_vec(self)?].concat())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads the record at `path`.
    pub fn read(path: &Path) -> Result<HostRecord> {
        let read_record = || {
            let bytes = fs::read(path)?;
            ensure!(bytes.starts_with(MAGIC), "it is no host record of format 1");
            Ok(postcard::from_bytes(&bytes[MAGIC.len()..])?)
        };
        read_record().with_context(|| format!("cannot read {}", path.display()))
    }
}
