//! `--monthly-limit`: counts the traffic to and from other peers, and applies its [`budget`].
//!
//! The file of the totals is written ahead of the traffic, so a crash can only make them too high.

mod budget;
mod switch;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use bytesize::ByteSize;
use dorado_node::Node;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinHandle, spawn_blocking};

use self::budget::{MonthlyUsage, TrafficMode};
pub use self::{budget::compute_max_download_rate, switch::TransportSwitch};
use crate::files;

const FORMAT_VERSION: u32 = 1;
/// The file is padded to this length and overwritten in place, which works on a full disk.
const FILE_BYTES: usize = 256;
/// The saved totals are at most this far ahead, and at most 1/32 of the limit.
const MAX_ADVANCE_BYTES: u64 = 16_000_000;
/// No link is assumed to be faster. It sets the poll interval.
const MAX_BYTES_PER_SECOND: f64 = 1e9;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of the mean traffic.
const RATE_SECONDS: f64 = 60.0;

#[derive(Serialize, Deserialize)]
struct UsageFile {
    format_version: u32,
    #[serde(flatten)]
    usage: MonthlyUsage,
}

fn encode_usage(usage: MonthlyUsage) -> String {
    let file = UsageFile { format_version: FORMAT_VERSION, usage };
    format!("{:FILE_BYTES$}", serde_json::to_string(&file).expect("it has only integers"))
}

/// Parses the file of the totals.
pub fn parse_usage(text: &str) -> anyhow::Result<MonthlyUsage> {
    let UsageFile { format_version: version, usage } = serde_json::from_str(text)?;
    ensure!(version == FORMAT_VERSION, "format version {version}, expected {FORMAT_VERSION}");
    Ok(usage)
}

/// The limit of one peer, and its totals.
pub struct MonthlyLimit {
    limit_bytes: u64,
    path: PathBuf,
    usage: MonthlyUsage,
    saved_usage: MonthlyUsage,
    /// The transport's count that `usage` includes.
    counted_bytes: u64,
    pending_save: Option<JoinHandle<()>>,
    start_time: Instant,
}

impl MonthlyLimit {
    /// Reads the totals at `path`, or creates that file.
    pub fn load(limit_bytes: u64, path: PathBuf) -> MonthlyLimit {
        let now = Timestamp::now();
        let read_usage = || {
            if !path.exists() {
                files::replace_file(&path, encode_usage(MonthlyUsage::new(now)).as_bytes())?;
            }
            files::parse_file(&path, parse_usage)
        };
        let saved_usage = read_usage().unwrap_or_else(|error| {
            tracing::warn!("{error:#}; assuming that this month's traffic has had an even pace");
            MonthlyUsage::estimate_at_even_pace(limit_bytes, now)
        });
        let mut usage = saved_usage;
        usage.update_month(now, Duration::ZERO);
        MonthlyLimit {
            limit_bytes,
            path,
            usage,
            saved_usage,
            counted_bytes: 0,
            pending_save: None,
            start_time: Instant::now(),
        }
    }

    /// Returns true if the peer must not connect to others.
    pub fn is_exhausted(&self) -> bool {
        self.usage.compute_remaining_bytes(self.limit_bytes) == 0
    }

    /// Adds the traffic since the last call, and returns it.
    fn count_traffic(&mut self, switch: &TransportSwitch) -> u64 {
        let total_bytes = switch.get_link_bytes();
        let new_bytes = total_bytes - std::mem::replace(&mut self.counted_bytes, total_bytes);
        self.usage.update_month(Timestamp::now(), self.start_time.elapsed());
        self.usage.used_bytes += new_bytes;
        new_bytes
    }

    fn start_save(&mut self, usage: MonthlyUsage) {
        let (path, contents) = (self.path.clone(), encode_usage(usage));
        self.saved_usage = usage;
        self.pending_save = Some(spawn_blocking(move || {
            if let Err(error) = files::overwrite_file(&path, contents.as_bytes()) {
                tracing::warn!("{error:#}; a restart will forget a part of this month's traffic");
            }
        }));
    }

    /// Keeps the saved totals ahead of the traffic. A slow disk does not delay the limit.
    fn save_ahead(&mut self) {
        let advance_bytes = MAX_ADVANCE_BYTES.min(self.limit_bytes / 32);
        let saved_bytes = self.saved_usage.used_bytes;
        let is_current = MonthlyUsage { used_bytes: saved_bytes, ..self.usage } == self.saved_usage
            && saved_bytes >= self.usage.used_bytes + advance_bytes / 2;
        if !is_current && self.pending_save.as_ref().is_none_or(JoinHandle::is_finished) {
            let used_bytes = self.usage.used_bytes + advance_bytes;
            self.start_save(MonthlyUsage { used_bytes, ..self.usage });
        }
    }

    /// Applies the limit until the future is dropped.
    pub async fn enforce_limit(&mut self, node: &Node, switch: &Arc<TransportSwitch>) {
        let (mut mode, mut bytes_per_second, mut poll_time) = (None, 0.0, Instant::now());
        loop {
            let new_bytes = self.count_traffic(switch);
            let seconds = std::mem::replace(&mut poll_time, Instant::now()).elapsed().as_secs_f64();
            bytes_per_second *= (-seconds / RATE_SECONDS).exp();
            bytes_per_second += new_bytes as f64 / RATE_SECONDS;
            let status = node.get_status();
            let load = (status.stored_bytes + status.spare_bytes, bytes_per_second);
            let new_mode = self.usage.choose_mode(self.limit_bytes, load, Timestamp::now());
            let old_mode = mode.replace(new_mode);
            if old_mode != mode {
                self.log_mode(new_mode);
            }
            node.set_conserving(new_mode >= TrafficMode::Conserving);
            // It leaves alone a `dorado leave` that it has not started.
            let must_leave = new_mode >= TrafficMode::Withdrawn;
            if must_leave != status.is_leaving
                && (must_leave || old_mode >= Some(TrafficMode::Withdrawn))
            {
                node.set_leaving(must_leave);
            }
            if new_mode == TrafficMode::Offline {
                switch.close_transport();
            } else {
                match switch.open_transport().await {
                    Ok(transport) => transport.set_relay_withdrawn(must_leave),
                    Err(error) => tracing::warn!("{error:#}"),
                }
            }
            self.save_ahead();
            let remaining_bytes = self.usage.compute_remaining_bytes(self.limit_bytes);
            let interval = match new_mode {
                TrafficMode::Offline => MAX_POLL_INTERVAL,
                _ => Duration::from_secs_f64(remaining_bytes as f64 / MAX_BYTES_PER_SECOND),
            };
            tokio::time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }

    fn log_mode(&self, mode: TrafficMode) {
        let [used, limit] =
            [self.usage.used_bytes, self.limit_bytes].map(|bytes| ByteSize(bytes).display().si());
        let action = match mode {
            TrafficMode::Normal => "taking a full share of work",
            TrafficMode::Conserving => "taking no new slots while that is ahead of the month",
            TrafficMode::Withdrawn => "handing off every slot until next month",
            TrafficMode::Offline => "offline until next month; uploads wait in the spool",
        };
        tracing::info!("{used} of --monthly-limit {limit} are used: {action}");
    }

    /// Closes the transport, and saves the exact totals.
    pub async fn save_final_totals(&mut self, switch: &TransportSwitch) {
        switch.close_transport();
        self.count_traffic(switch);
        futures::future::join_all(self.pending_save.take()).await;
        self.start_save(self.usage);
        futures::future::join_all(self.pending_save.take()).await;
    }
}
