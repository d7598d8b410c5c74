//! Decides which requests of other peers a holder refuses.
//!
//! A read needs 10 holders and a write 12. If each refused a third of its requests independently,
//! almost none would have a quorum. So a request has one [`Priority`] at all its holders, and each
//! raises its threshold with its backlog: all of them refuse the same requests.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::SHEDDING_DURATION;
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

/// The order in which overloaded holders refuse requests, lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority(u8);

impl Priority {
    /// For a request whose refusal would waste earlier work. It needs only memory, and is repeated
    /// until its timeout.
    pub const HIGHEST: Priority = Priority(u8::MAX);

    /// Returns a uniformly distributed priority below the highest, also for successive `seed`s.
    pub fn from_seed(seed: u64) -> Priority {
        Priority((xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) % u64::from(u8::MAX)) as u8)
    }

    /// Returns true if the client of a request with this priority may be refused.
    pub fn is_refusable(self) -> bool {
        self < Priority::HIGHEST
    }

    /// Returns true if `backlog` is low enough. The lowest priority gets half of `limit`.
    pub(super) fn is_admitted(self, backlog: usize, limit: usize) -> bool {
        backlog < limit / 2 + limit / 2 / usize::from(u8::MAX) * usize::from(self.0)
    }
}

/// The writes that a holder has not made durable, and the pages that it has not sent.
#[derive(Debug)]
pub struct HolderBacklog {
    max_memory_bytes: usize,
    memory_bytes: usize,
    page_bytes_by_reader: BTreeMap<PeerId, usize>,
    shedding_end: Duration,
}

impl HolderBacklog {
    /// Returns an empty backlog.
    pub fn new(max_memory_bytes: usize) -> HolderBacklog {
        HolderBacklog {
            max_memory_bytes,
            memory_bytes: 0,
            page_bytes_by_reader: BTreeMap::new(),
            shedding_end: Duration::ZERO,
        }
    }

    /// Returns false if a write with `priority` is refused.
    pub fn admit_write(&self, priority: Priority) -> bool {
        priority.is_admitted(self.memory_bytes, self.max_memory_bytes)
    }

    /// Returns false if a read with `priority` is refused. Without a rate, only memory bounds the pages.
    pub fn admit_read(
        &mut self,
        priority: Priority,
        uplink_bytes_per_second: Option<u64>,
        now: Duration,
    ) -> bool {
        if !priority.is_admitted(self.memory_bytes, self.max_memory_bytes) {
            return false;
        }
        let Some(rate) = uplink_bytes_per_second.filter(|_| priority.is_refusable()) else {
            return true;
        };
        let convert_seconds =
            |seconds| (rate as usize).saturating_mul(seconds).max(MIN_BACKLOG_BYTES);
        let max_bytes = convert_seconds(MAX_BACKLOG_SECONDS);
        let shares = self.page_bytes_by_reader.values();
        let page_bytes = shares.map(|bytes| (max_bytes / READER_SHARE_DIVISOR).min(*bytes)).sum();
        let is_admitted = match now < self.shedding_end {
            true => priority.is_admitted(page_bytes, convert_seconds(SHEDDING_BACKLOG_SECONDS)),
            false => page_bytes < max_bytes,
        };
        if !is_admitted {
            self.shedding_end = now + SHEDDING_DURATION;
        }
        is_admitted
    }

    /// Returns the bytes of all writes and pages.
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Adds a page for `reader`, or without one a write.
    pub fn add_bytes(&mut self, reader: Option<PeerId>, byte_count: usize) {
        self.memory_bytes += byte_count;
        if let Some(reader) = reader {
            *self.page_bytes_by_reader.entry(reader).or_default() += byte_count;
        }
    }

    /// Removes what [`HolderBacklog::add_bytes`] has added with the same arguments.
    pub fn remove_bytes(&mut self, reader: Option<PeerId>, byte_count: usize) {
        self.memory_bytes -= byte_count;
        let Some(reader) = reader else { return };
        match self.page_bytes_by_reader.get_mut(&reader) {
            Some(page_bytes) if *page_bytes > byte_count => *page_bytes -= byte_count,
            _ => drop(self.page_bytes_by_reader.remove(&reader)),
        }
    }
}
