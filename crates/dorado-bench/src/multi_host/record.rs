//! What one host sent and received. A request is named by its position in the host's share of the
//! schedule, so ten million of them take about 120 MB.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    faults::injector::FaultReport,
    load::{plan::Plan, stations::Replies},
    session::foreign_writes::Absence,
    statistics::MessageGroups,
};

/// The first bytes of a record, with the version of its format.
const MAGIC: &[u8] = b"dorado-host-record-2\n";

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
    /// The replies to its requests, in the order of the schedule.
    pub replies: Replies,
    /// The absences in the scans of the load and of the audit.
    pub absences: Vec<Absence>,
    /// The records of its share of the audit.
    pub audited_count: u64,
    /// One sample for each second of the load.
    pub samples: Vec<HostSample>,
    /// The fragments that its peers lacked after the wait for repair. Moves of slots count too.
    pub final_missing_fragment_count: u64,
    /// Its share of the churn.
    pub churn: FaultReport,
    /// The failures of the recovery and the audit.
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
            ensure!(bytes.starts_with(MAGIC), "it is no host record of format 2");
            Ok(postcard::from_bytes(&bytes[MAGIC.len()..])?)
        };
        read_record().with_context(|| format!("cannot read {}", path.display()))
    }
}
