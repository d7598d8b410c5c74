//! Decides which requests of other peers a holder refuses.
//!
//! A read needs 10 holders and a write 12. If each refused a third of its requests independently,
//! almost none would have a quorum. So a request has one [`Priority`] at all its holders, and each
//! raises its threshold with its backlog: all of them refuse the same requests.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{MemoryBudget, SHEDDING_DURATION};
use crate::PeerId;

/// The time to send the backlog, at which a holder begins to refuse. It is the default timeout.
const MAX_BACKLOG_SECONDS: usize = 4;
/// The same, at which it refuses every new read for as long as the overload lasts.
const SHEDDING_BACKLOG_SECONDS: usize = 2;
/// The least of either limit, which is 16 full pages. With fewer, one page would move the threshold
/// so far that the holders of a range disagree.
const MIN_BACKLOG_BYTES: usize = 4 << 20;
/// One reader counts as at most one in this many parts of the longest backlog. Its own downlink may
/// be what its pages wait for.
const READER_SHARE_DIVISOR: usize = 8;

/// The queue of the disk at which every new read that needs the disk is refused. A reader sees no
/// progress meanwhile, so it is well below the default timeout.
const MAX_DISK_DELAY: Duration = Duration::from_secs(2);

/// The order in which overloaded holders refuse requests, lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority(u8);

impl Priority {
    /// For a request whose refusal would waste earlier work, or save none. It needs only memory.
    pub const HIGHEST: Priority = Priority(u8::MAX);

    /// Returns a uniformly distributed priority below the highest, also for successive `seed`s.
    pub fn from_seed(seed: u64) -> Priority {
        Priority((xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) % u64::from(u8::MAX)) as u8)
    }

    /// Returns true if `backlog` is low enough. The lowest priority gets half of `limit`.
    pub fn is_admitted(self, backlog: usize, limit: usize) -> bool {
        backlog < limit / 2 + limit / 2 / usize::from(u8::MAX) * usize::from(self.0)
    }

    /// Returns true if a read with this priority may wait for a disk whose queue takes `delay`.
    pub fn fits_in_disk_queue(self, delay: Duration) -> bool {
        self == Priority::HIGHEST
            || self.is_admitted(delay.as_micros() as usize, MAX_DISK_DELAY.as_micros() as usize)
    }

    /// Returns true if the holder's `memory` admits a request with this priority.
    pub fn fits_in_memory(self, memory: &MemoryBudget) -> bool {
        let (used_bytes, limit_bytes) = memory.get_holder_usage();
        used_bytes == 0 || self.is_admitted(used_bytes, limit_bytes)
    }
}

/// The pages that a holder has produced and not sent.
#[derive(Debug)]
pub struct ResponseBacklog {
    /// Without a limit the rate is unknown, and only memory bounds the backlog.
    upload_bytes_per_second: Option<usize>,
    reader_bytes: BTreeMap<PeerId, usize>,
    shedding_end: Duration,
}

impl ResponseBacklog {
    /// Returns an empty backlog.
    pub fn new(upload_bytes_per_second: Option<u64>) -> ResponseBacklog {
        ResponseBacklog {
            upload_bytes_per_second: upload_bytes_per_second.map(|rate| rate as usize),
            reader_bytes: BTreeMap::new(),
            shedding_end: Duration::ZERO,
        }
    }

    /// Returns false if a read with `priority` is refused.
    pub fn handle_read(&mut self, priority: Priority, now: Duration) -> bool {
        let Some(rate) = self.upload_bytes_per_second.filter(|_| priority < Priority::HIGHEST)
        else {
            return true;
        };
        let convert_seconds = |seconds| rate.saturating_mul(seconds).max(MIN_BACKLOG_BYTES);
        let max_bytes = convert_seconds(MAX_BACKLOG_SECONDS);
        let shares = self.reader_bytes.values();
        let backlog_bytes =
            shares.map(|bytes| (max_bytes / READER_SHARE_DIVISOR).min(*bytes)).sum();
        let is_admitted = match now < self.shedding_end {
            true => priority.is_admitted(backlog_bytes, convert_seconds(SHEDDING_BACKLOG_SECONDS)),
            false => backlog_bytes < max_bytes,
        };
        if !is_admitted {
            self.shedding_end = now + SHEDDING_DURATION;
        }
        is_admitted
    }

    /// Returns the bytes of the pages that wait for the uplink, or for their readers' acknowledgement.
    pub fn count_bytes(&self) -> usize {
        self.reader_bytes.values().sum()
    }

    /// Records that a page for `reader` waits for the uplink.
    pub fn handle_page_queued(&mut self, reader: PeerId, byte_count: usize) {
        *self.reader_bytes.entry(reader).or_default() += byte_count;
    }

    /// Records that it was sent or discarded.
    pub fn handle_page_sent(&mut self, reader: PeerId, byte_count: usize) {
        match self.reader_bytes.get_mut(&reader) {
            Some(queued_bytes) if *queued_bytes > byte_count => *queued_bytes -= byte_count,
            _ => drop(self.reader_bytes.remove(&reader)),
        }
    }
}
