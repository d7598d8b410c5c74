//! The parameters of a run. The presets follow the peer's defaults. The policies that they switch
//! off are trials, whose gains are in `journal/repair-simulation.md`.

use dorado_core::spares::MAX_SPARES_PER_SLOT;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The fields by which replacement candidates are ranked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CandidateRanking {
    /// The repair queue and then the load, as in the peer.
    Queue,
    /// The load alone.
    Load,
}

/// The order in which a holder rebuilds the values that other holders lack too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SharedOrder {
    /// Ascending keys.
    Ascending,
    /// Descending keys.
    Descending,
    /// The values with the most missing fragments first.
    MostMissing,
}

/// A parameter that is unknown or out of bounds.
#[derive(Debug, thiserror::Error)]
#[error("invalid parameter {parameter}: {reason}")]
pub struct ConfigError {
    parameter: String,
    reason: String,
}

/// The network, its churn and its repair policy.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Peers that are online outside a storm.
    pub peer_count: usize,
    /// Fragment bytes for each of them.
    pub peer_bytes: f64,
    /// The part of a peer's capacity that those take. It limits only the spares.
    pub fill: f64,
    /// A range has between half and all of this many value bytes.
    pub range_size_bytes: f64,
    /// The size of one value.
    pub value_bytes: f64,
    /// Each peer's uplink.
    pub upload_mbit_s: f64,
    /// Each peer's downlink.
    pub download_mbit_s: f64,
    /// The round trip between any two peers.
    pub round_trip_s: f64,
    /// Foreground load, as a multiple of 0.75 writes/s and 0.125 scans/s of 20 values per peer.
    pub foreground_load: f64,
    /// The Zipf exponent of scans over stations. At 0, caches spread the scans evenly.
    pub scan_skew: f64,

    /// The median of the exponential session length.
    pub median_session_s: f64,
    /// The share of departures, outside the storm, after which the peer returns with its disk.
    pub return_share: f64,
    /// The mean of the exponential time until a peer returns.
    pub mean_downtime_s: f64,
    /// True if a departed peer is silent, false if its host refuses connections.
    pub is_departure_silent: bool,
    /// The unmeasured start of the run.
    pub warmup_s: f64,
    /// The measured period before the storm.
    pub calm_s: f64,
    /// The share of peers that leave in the storm, never to return. At 0 there is no storm.
    pub storm_share: f64,
    /// The duration of the storm.
    pub storm_s: f64,
    /// The longest period after the storm. The run ends earlier if redundancy is normal.
    pub max_recovery_s: f64,
    /// Refills a range as soon as it is unreadable, so that a long run stays stationary.
    pub restores_unreadable_ranges: bool,

    /// False if no holder is ever replaced.
    pub is_repair_enabled: bool,
    /// True for the baseline with one queue and one traffic class.
    pub is_first_come: bool,
    /// True if a value that lacks exactly one fragment is repaired from parts of the other 13.
    pub uses_clay_repair: bool,
    /// True if leaders move slots to even out the load.
    pub is_rebalancing_enabled: bool,
    /// True if a holder reads the fragments of values that it cannot decode.
    pub reads_unreadable_values: bool,
    /// The peer's failure timeout.
    pub failure_timeout_s: f64,
    /// Multiplies the failure timeout in the replacement delay.
    pub replacement_delay_scale: f64,
    /// The longest return grace, in failure timeouts.
    pub max_grace_timeouts: f64,
    /// The most spares of one slot. At 0, no returning or outgoing holder keeps its copy either.
    pub max_spares_per_slot: usize,
    /// The window. Without a value, a quarter of the peers, between 28 and 256.
    pub window_size: Option<usize>,
    /// Peers probed for a replacement.
    pub candidate_count: usize,
    /// How they are ranked.
    pub candidate_ranking: CandidateRanking,
    /// The order of a shared pass.
    pub shared_order: SharedOrder,
    /// Failure timeouts without a delivery after which a holder takes over the others' shares.
    pub takeover_timeouts: f64,
    /// The share of a saturated link that each repair class below critical is guaranteed.
    pub guaranteed_share: f64,
    /// True if the highest waiting repair class gets the share of critical repair.
    pub promotes_highest_class: bool,
    /// The foreground share of its uplink above which a source is used last, and not for Clay
    /// repair. Without a value, foreground traffic does not affect the choice.
    pub busy_source_share: Option<f64>,
    /// True if the sources are those with the shortest send queues, and false if they are random.
    pub prefers_short_queues: bool,
    /// Sources read beyond the 10 that a batch waits for, in the classes above low risk.
    pub spare_source_count: usize,
    /// Ranges that a peer repairs at a time in each queue.
    pub concurrent_range_count: usize,
    /// Batches of one range in flight.
    pub pipeline_depth: usize,
    /// Bytes of one slot in a batch. The peer's is 64 KiB. More is faster to simulate.
    pub batch_bytes: f64,
    /// The time step.
    pub step_s: f64,
}

impl Config {
    /// Returns 40,000 peers with 20 TB on home links, and a storm of 15% in 10 minutes.
    pub fn for_home() -> Config {
        Config {
            peer_count: 40_000,
            peer_bytes: 700e6,
            fill: 1.0 / 14.0,
            range_size_bytes: 64e6,
            value_bytes: 100e3,
            upload_mbit_s: 20.0,
            download_mbit_s: 100.0,
            round_trip_s: 0.08,
            foreground_load: 1.0,
            scan_skew: 0.0,
            median_session_s: 3.0 * 3600.0,
            return_share: 0.0,
            mean_downtime_s: 120.0,
            is_departure_silent: true,
            warmup_s: 300.0,
            calm_s: 200.0,
            storm_share: 0.15,
            storm_s: 600.0,
            max_recovery_s: 900.0,
            restores_unreadable_ranges: false,
            is_repair_enabled: true,
            is_first_come: false,
            uses_clay_repair: true,
            is_rebalancing_enabled: true,
            reads_unreadable_values: true,
            failure_timeout_s: 3.0,
            replacement_delay_scale: 1.0,
            max_grace_timeouts: 100.0,
            max_spares_per_slot: MAX_SPARES_PER_SLOT,
            window_size: None,
            candidate_count: 8,
            candidate_ranking: CandidateRanking::Queue,
            shared_order: SharedOrder::Ascending,
            takeover_timeouts: 0.5,
            guaranteed_share: 1.0 / 33.0,
            promotes_highest_class: false,
            busy_source_share: None,
            prefers_short_queues: true,
            spare_source_count: 1,
            concurrent_range_count: 2,
            pipeline_depth: 3,
            batch_bytes: 800e3,
            step_s: 0.2,
        }
    }

    /// Returns the setting of `dorado-bench storm-lab`, with 1,000 peers.
    pub fn for_storm_lab() -> Config {
        Config {
            peer_count: 1000,
            peer_bytes: 20e6,
            range_size_bytes: 4e6,
            upload_mbit_s: 5.7,
            download_mbit_s: 28.6,
            round_trip_s: 0.005,
            foreground_load: 0.285,
            median_session_s: 18.0 * 60.0,
            is_departure_silent: false,
            warmup_s: 15.0,
            calm_s: 30.0,
            storm_s: 60.0,
            max_recovery_s: 120.0,
            batch_bytes: 65_536.0,
            step_s: 0.01,
            ..Config::for_home()
        }
    }

    /// Returns a copy with the parameter of `assignment`, which has the form `name=value`.
    pub fn apply_assignment(&self, assignment: &str) -> Result<Config, ConfigError> {
        let build_error = |reason: String| ConfigError { parameter: assignment.into(), reason };
        let (name, text) =
            assignment.split_once('=').ok_or_else(|| build_error("expected name=value".into()))?;
        let mut fields = serde_json::to_value(self).expect("a configuration is a JSON object");
        fields[name] = serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
        serde_json::from_value(fields).map_err(|error| build_error(error.to_string()))
    }

    /// Fails if a parameter is outside the bounds within which a run is meaningful and finite.
    pub fn check_bounds(&self) -> Result<(), ConfigError> {
        let range_count = self.get_range_count() as f64;
        let bounds = [
            ("peer_count", self.peer_count as f64, 50.0, 1e6),
            ("fill", self.fill, 1e-6, 1.0),
            ("value_bytes", self.value_bytes, 1.0, 1e9),
            ("range_size_bytes", self.range_size_bytes, 2.0 * self.value_bytes, 1e12),
            ("peer_count * peer_bytes / range_size_bytes, in ranges", range_count, 1.0, 1e7),
            ("upload_mbit_s", self.upload_mbit_s, 0.01, 1e6),
            ("download_mbit_s", self.download_mbit_s, 0.01, 1e6),
            ("round_trip_s", self.round_trip_s, 0.0, 10.0),
            ("foreground_load", self.foreground_load, 0.0, 1e3),
            ("scan_skew", self.scan_skew, 0.0, 10.0),
            ("median_session_s", self.median_session_s, 10.0, 1e15),
            ("return_share", self.return_share, 0.0, 1.0),
            ("mean_downtime_s", self.mean_downtime_s, 1.0, 100.0 * self.median_session_s),
            ("step_s", self.step_s, 1e-3, 10.0),
            ("warmup_s", self.warmup_s, 0.0, 1e7),
            ("calm_s", self.calm_s, self.step_s, 1e7),
            ("storm_share", self.storm_share, 0.0, 0.5),
            ("storm_s", self.storm_s, 0.0, 1e7),
            ("max_recovery_s", self.max_recovery_s, 0.0, 1e7),
            ("failure_timeout_s", self.failure_timeout_s, self.step_s, 1e4),
            ("replacement_delay_scale", self.replacement_delay_scale, 0.0, 1e3),
            ("max_grace_timeouts", self.max_grace_timeouts, 0.01, 1e6),
            ("max_spares_per_slot", self.max_spares_per_slot as f64, 0.0, 16.0),
            ("window_size", self.get_window_size() as f64, 28.0, self.peer_count as f64),
            ("candidate_count", self.candidate_count as f64, 1.0, 256.0),
            ("takeover_timeouts", self.takeover_timeouts, 0.0, 1e3),
            ("concurrent_range_count", self.concurrent_range_count as f64, 1.0, 1e3),
            ("guaranteed_share", self.guaranteed_share, 0.0, 0.2),
            ("spare_source_count", self.spare_source_count as f64, 0.0, 3.0),
            ("pipeline_depth", self.pipeline_depth as f64, 1.0, 64.0),
            ("batch_bytes", self.batch_bytes, 1.0, 1e12),
        ];
        match bounds.into_iter().find(|(_, value, min, max)| !(min..=max).contains(&value)) {
            Some((parameter, value, min, max)) => Err(ConfigError {
                parameter: parameter.into(),
                reason: format!("{value} is not between {min} and {max}"),
            }),
            None => Ok(()),
        }
    }

    /// Returns the mean session length.
    pub fn get_mean_session_s(&self) -> f64 {
        self.median_session_s / std::f64::consts::LN_2
    }

    /// Returns the number of ranges. Their mean is 0.75 of the range size, at 1.4 bytes per byte.
    pub fn get_range_count(&self) -> usize {
        (self.peer_count as f64 * self.peer_bytes / (1.4 * 0.75 * self.range_size_bytes)) as usize
    }

    pub(crate) fn get_window_size(&self) -> usize {
        self.window_size.unwrap_or((self.peer_count / 4).clamp(28, 256))
    }

    /// Returns the value bytes that each peer writes per second.
    pub fn get_write_bytes_s(&self) -> f64 {
        self.foreground_load * 0.75 * self.value_bytes
    }

    /// Returns the fragment bytes that each peer's scans read per second, with one hedged request.
    pub(crate) fn get_scan_bytes_s(&self) -> f64 {
        self.foreground_load * 0.125 * 20.0 * self.value_bytes * 1.1
    }
}
