//! How often an idle peer does each of its periodic jobs. No rate grows with the network.

use crate::Contact;

/// The longest interval between surveys, in failure timeouts.
pub const MAX_IDLE_TIMEOUTS: u32 = 40;
const MIN_IDLE_TIMEOUTS: u64 = 10;
const SLOTS_PER_IDLE_TIMEOUT: u64 = 3;

/// Surveys after which a descriptor is published again to the same peers.
pub const REPUBLICATION_SURVEY_COUNT: u32 = 4;
/// The most surveys between two searches for a move.
pub const MAX_SKIPPED_SURVEYS: u32 = 3;
/// Searches for a move start over once one in this many peers of the window is new.
const PEERS_PER_WINDOW_CHANGE: usize = 16;

/// Gossip ticks between saves of the membership.
pub const HOUSEKEEPING_TICKS: u64 = 24;
/// Gossip ticks after which the descriptors of a peer's arc are compared again.
pub const ARC_REFRESH_TICKS: u64 = 240;
const PEERS_PER_DISTANT_PING: usize = 64;
const MAX_DISTANT_PING_INTERVAL: usize = 16;

/// Returns the failure timeouts between the surveys of an idle range. They grow with the
/// `slot_count` of a holder, so that an idle peer's traffic does not.
pub fn get_idle_survey_timeouts(slot_count: u64) -> u32 {
    (slot_count / SLOTS_PER_IDLE_TIMEOUT).clamp(MIN_IDLE_TIMEOUTS, MAX_IDLE_TIMEOUTS.into()) as u32
}

/// Returns the housekeepings between two pings of a peer that is no partner. In a larger network
/// each peer pings less often, because all together have enough attempts.
pub fn get_distant_ping_interval(peer_count: usize) -> usize {
    (peer_count / PEERS_PER_DISTANT_PING).clamp(1, MAX_DISTANT_PING_INTERVAL)
}

/// Returns true if a range should look for a move at once, although it found none in `previous`.
/// Under churn, a large window has some new peer at every survey.
pub fn has_window_changed(previous: &[Contact], window: &[Contact]) -> bool {
    let new_count = window.iter().filter(|contact| !previous.contains(contact)).count();
    new_count >= (window.len() / PEERS_PER_WINDOW_CHANGE).max(1)
}
