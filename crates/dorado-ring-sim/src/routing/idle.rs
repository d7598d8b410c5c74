//! What an idle peer sends besides gossip, from the rates of its periodic jobs.
//!
//! Each call is counted with its answer, since a peer answers as many as it makes. The lengths of
//! messages are estimates. Repair is not counted.

use std::{f64::consts::LN_2, fmt};

use dorado_core::{
    distribution::get_window_size,
    gossip::TICKS_PER_TIMEOUT,
    hotspot::DESCRIPTOR_BYTES,
    maintenance::{
        ARC_REFRESH_TICKS, HOUSEKEEPING_TICKS, MAX_SKIPPED_SURVEYS, PEERS_PER_WINDOW_CHANGE,
        REPUBLICATION_SURVEY_COUNT, get_distant_ping_interval, get_idle_survey_timeouts,
    },
    placement::MOVE_CANDIDATE_COUNT,
    quorum::SLOT_COUNT,
    relocation::{MAX_INTERVAL_TIMEOUTS, SAMPLE_SIZE},
    search::PUBLICATION_COUNT,
};

use super::{
    RoutingOptions, TICK_SECONDS,
    peer::{HANDSHAKE_BYTES, MESSAGE_OVERHEAD_BYTES},
};

const TIMEOUT_SECONDS: f64 = TICK_SECONDS * TICKS_PER_TIMEOUT as f64;
/// The time after which an unused connection is closed.
const CONNECTION_SECONDS: f64 = 300.0;
/// The bodies of a request and its answer.
const SURVEY_BYTES: f64 = 70.0 + 130.0;
const PROBE_BYTES: f64 = 60.0 + 50.0;
const PING_BYTES: f64 = 2.0 * 140.0;
/// The share of the peers that are light enough to look for another position.
const LIGHT_SHARE: f64 = 0.45;

/// The bytes per second of each job, with headers and handshakes.
#[derive(Clone, Debug)]
pub struct IdleTraffic(Vec<(&'static str, f64)>);

impl IdleTraffic {
    /// Returns the traffic of a peer that sends `gossip_rate` bytes per second to its partners.
    pub fn estimate(options: &RoutingOptions, gossip_rate: f64) -> IdleTraffic {
        let peer_count = options.peers as usize;
        let led_count = options.slots as f64 / SLOT_COUNT as f64;
        let survey_seconds = f64::from(get_idle_survey_timeouts(options.slots)) * TIMEOUT_SECONDS;
        let survey_rate = led_count / survey_seconds;
        // Surveys keep a peer connected to the holders that it leads, and to its leaders.
        let connection_count = 2.0 * led_count * (SLOT_COUNT - 1) as f64;
        // A leader may be anywhere in its range's window, so its calls spread over twice that.
        let nearby_count = (2 * get_window_size(peer_count)).min(peer_count) as f64;
        let nearby_cold_share = (-connection_count / nearby_count).exp();
        let connected_share = (1.0 - nearby_cold_share) * nearby_count / peer_count as f64;
        let measure_calls = |rate: f64, body_bytes: f64, cold_share: f64| {
            let handshake_bytes = cold_share * 2.0 * HANDSHAKE_BYTES as f64;
            rate * (body_bytes + 2.0 * MESSAGE_OVERHEAD_BYTES as f64 + handshake_bytes)
        };
        // Peers relocate as often as they are replaced. A new series of searches has 1.5 more.
        let new_share_rate = 2.0 * LN_2 / options.median_session_s;
        let restart_rate = led_count * new_share_rate * PEERS_PER_WINDOW_CHANGE as f64;
        let search_rate = survey_rate / f64::from(MAX_SKIPPED_SURVEYS + 1) + 1.5 * restart_rate;
        let probe_rate = search_rate.min(survey_rate) * MOVE_CANDIDATE_COUNT as f64;
        let publication_rate =
            survey_rate / f64::from(REPUBLICATION_SURVEY_COUNT) * PUBLICATION_COUNT as f64;
        // Both ends of a probe or a publication also keep its connection for a while.
        let kept_count = 2.0 * (probe_rate + publication_rate) * CONNECTION_SECONDS;
        let cold_share = nearby_cold_share * (-kept_count / nearby_count).exp();
        let relocation_rate =
            LIGHT_SHARE * SAMPLE_SIZE as f64 / (f64::from(MAX_INTERVAL_TIMEOUTS) * TIMEOUT_SECONDS);
        let ping_ticks = HOUSEKEEPING_TICKS * get_distant_ping_interval(peer_count) as u64;
        let fingerprint_bytes = 4.0 * led_count * PUBLICATION_COUNT as f64;
        let arc_rate = 2.0 / (ARC_REFRESH_TICKS as f64 * TICK_SECONDS);
        IdleTraffic(vec![
            ("gossip", gossip_rate),
            ("surveys", measure_calls(survey_rate * (SLOT_COUNT - 1) as f64, SURVEY_BYTES, 0.0)),
            ("publications", measure_calls(publication_rate, DESCRIPTOR_BYTES as f64, cold_share)),
            ("searches for moves", measure_calls(probe_rate, PROBE_BYTES, cold_share)),
            ("relocation", measure_calls(relocation_rate, PROBE_BYTES, 1.0 - connected_share)),
            (
                "distant pings",
                measure_calls(
                    1.0 / (ping_ticks as f64 * TICK_SECONDS),
                    PING_BYTES,
                    1.0 - connected_share,
                ),
            ),
            ("arcs", measure_calls(arc_rate, PING_BYTES + fingerprint_bytes, 0.0)),
        ])
    }

    /// Returns the bytes per second of all jobs.
    pub fn sum_rates(&self) -> f64 {
        self.0.iter().map(|(_, rate)| rate).sum()
    }
}

impl fmt::Display for IdleTraffic {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts: Vec<_> = self.0.iter().map(|(job, rate)| format!("{job} {rate:.0}")).collect();
        write!(output, "idle traffic: {:.0} B/s ({})", self.sum_rates(), parts.join(", "))
    }
}
