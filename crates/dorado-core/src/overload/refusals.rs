//! Lets a coordinator refuse the writes that a range's holders would refuse.
//!
//! A refusal by the holders costs 14 calls, which is half of a small put. The holders refuse by priority,
//! so one refusal stands for every lower priority until their load changes.

use std::{collections::VecDeque, time::Duration};

use super::{Priority, SHEDDING_DURATION};
use crate::RangeId;

const MAX_REFUSAL_COUNT: usize = 64;

/// The recent refusals of ranges, oldest first, each with its expiry time.
#[derive(Debug, Default)]
pub struct RefusalHistory(VecDeque<(RangeId, Priority, Duration)>);

impl RefusalHistory {
    /// Records that the holders of `range` have refused a write with `priority`.
    pub fn handle_refusal(&mut self, range: RangeId, priority: Priority, now: Duration) {
        if self.0.len() == MAX_REFUSAL_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((range, priority, now + SHEDDING_DURATION));
    }

    /// Returns true if they have recently refused one with at least `priority`.
    pub fn predict_refusal(&mut self, range: &RangeId, priority: Priority, now: Duration) -> bool {
        while self.0.pop_front_if(|(.., expiry_time)| *expiry_time <= now).is_some() {}
        self.0.iter().any(|(other, refused, _)| *refused >= priority && other == range)
    }
}
