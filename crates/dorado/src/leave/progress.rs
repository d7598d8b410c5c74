//! The progress of a handoff, from the leaving peer's status alone.
//!
//! A byte counts as handed off only when the peer has deleted it, which it does after the new
//! holder has confirmed a durable copy. Bytes that are merely sent are shown separately.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use dorado_client::Status;
use dorado_core::quorum::SLOT_COUNT;
use indicatif::ProgressBar;

use crate::terminal::create_progress_bar;

/// Minimum time between two lines when standard error is not a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(2);
/// Sent bytes that count as progress. Less may be only requests for fragments.
const MIN_PROGRESS_BYTES: u64 = 16 << 10;

/// A progress bar on standard error, or plain lines if that is not a terminal.
pub struct ProgressDisplay {
    bar: ProgressBar,
    initial_sent_bytes: u64,
    last_line: String,
    next_line_time: Instant,
}

impl ProgressDisplay {
    pub fn new(status: &Status) -> ProgressDisplay {
        ProgressDisplay {
            bar: create_progress_bar(0, "[{elapsed_precise}] [{wide_bar}] {msg}"),
            initial_sent_bytes: get_sent_bytes(status),
            last_line: String::new(),
            next_line_time: Instant::now(),
        }
    }

    pub fn show_status(&mut self, status: &Status) {
        let sent_size = format_size(get_sent_bytes(status).saturating_sub(self.initial_sent_bytes));
        let line = format!("{}, {sent_size} sent", describe_remainder(status));
        // Each region adds 1, so that the bar is not full while a range without bytes is left.
        let remainder = count_held_bytes(status) + status.region_count;
        // Writes reach the peer until its slots have moved, so the total may grow.
        let total = remainder.max(self.bar.length().unwrap_or(0));
        self.bar.set_message(line.clone());
        self.bar.set_length(total);
        self.bar.set_position(total - remainder);
        let is_line_due = remainder == 0 || Instant::now() >= self.next_line_time;
        if self.bar.is_hidden() && is_line_due && line != self.last_line {
            eprintln!("{line}");
            (self.last_line, self.next_line_time) = (line, Instant::now() + LINE_INTERVAL);
        }
    }

    pub fn print_warning(&self, message: &str) {
        self.bar.suspend(|| eprintln!("warning: {message}"));
    }
}

fn count_held_bytes(status: &Status) -> u64 {
    status.stored_bytes + status.spare_bytes
}

/// Returns text such as `1.5 MB in 3 ranges left`.
pub fn describe_remainder(status: &Status) -> String {
    let noun = if status.region_count == 1 { "range" } else { "ranges" };
    format!("{} in {} {noun} left", format_size(count_held_bytes(status)), status.region_count)
}

/// Returns true if the handoff advanced from `earlier` to `later`. Sent bytes count, because a
/// range is deleted only after all of it is copied, which takes long on a slow link.
pub fn has_progressed(earlier: &Status, later: &Status) -> bool {
    count_held_bytes(later) < count_held_bytes(earlier)
        || later.range_count < earlier.range_count
        || later.region_count < earlier.region_count
        || get_sent_bytes(later) >= get_sent_bytes(earlier) + MIN_PROGRESS_BYTES
}

/// Returns true if a peer with `status` holds a slot or data, and knows no peer that could take it.
pub fn lacks_spare_peer(status: &Status) -> bool {
    status.range_count > 0 && status.known_peer_count <= SLOT_COUNT as u64
        || status.region_count > 0 && status.known_peer_count <= 1
}

/// Returns the most probable reason why a peer with `status` hands nothing off.
pub fn explain_stall(status: &Status) -> String {
    let Status { range_count, degraded_range_count, region_count, .. } = *status;
    let other_peer_count = status.known_peer_count.saturating_sub(1);
    if let (0, Some(failure)) = (range_count + status.stored_bytes, &status.last_store_failure) {
        format!("this peer may not have loaded its ranges since its store failed: {failure}")
    } else if range_count == 0 && other_peer_count > 0 {
        format!(
            "every slot has moved, but the new holders have not confirmed this peer's fragments \
             (region_count is {region_count}); they may be unreachable, full or still repairing"
        )
    } else if lacks_spare_peer(status) {
        format!(
            "a range requires {SLOT_COUNT} holders, and this peer knows {other_peer_count} other \
             live peers; add a peer"
        )
    } else if degraded_range_count > 0 {
        format!(
            "{degraded_range_count} of this peer's {range_count} ranges are degraded, and a slot \
             moves only after its range is repaired"
        )
    } else {
        format!(
            "no peer has accepted a slot (range_count is {range_count}); the peers that could may \
             be leaving, unreachable or at their --storage-limit; add a peer"
        )
    }
}

fn get_sent_bytes(status: &Status) -> u64 {
    status.rebalance_sent_bytes + status.repair_sent_bytes
}

fn format_size(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copying_is_progress_but_new_writes_and_small_requests_are_not() {
        let earlier = Status { stored_bytes: 100, range_count: 1, ..Status::default() };
        let with_changes = |stored_bytes, rebalance_sent_bytes| Status {
            stored_bytes,
            rebalance_sent_bytes,
            ..earlier.clone()
        };
        assert!(has_progressed(&earlier, &with_changes(99, 0)));
        assert!(has_progressed(&earlier, &with_changes(100, MIN_PROGRESS_BYTES)));
        assert!(!has_progressed(&earlier, &with_changes(200, 500)));
    }

    #[test]
    fn stall_is_explained_by_the_first_unmet_requirement() {
        for (range_count, known_peer_count, degraded_range_count, expected_text) in [
            (0, 14, 0, "have not confirmed"),
            (3, 14, 2, "knows 13 other live peers"),
            (3, 15, 2, "2 of this peer's 3 ranges are degraded"),
            (3, 15, 0, "no peer has accepted a slot"),
        ] {
            let status =
                Status { range_count, known_peer_count, degraded_range_count, ..Status::default() };
            assert!(explain_stall(&status).contains(expected_text), "{status:?}");
        }
    }
}
