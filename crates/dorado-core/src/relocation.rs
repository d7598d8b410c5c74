//! When a peer moves its position to another part of the ring.
//!
//! Slot moves even out the load within a window. A relocation hands off every slot of a peer, so it
//! is only for a light peer, and for a window whose forecast load is high as a whole.

use std::time::Duration;

use crate::{load::LoadLevel, placement::PeerLoad};

/// Peers of the whole ring that one attempt probes.
pub const SAMPLE_SIZE: usize = 3;
/// Peers of the heaviest one's window that it probes next.
pub const WINDOW_SAMPLE_SIZE: usize = 4;
/// The growth of the network that a relocation prepares for.
const FORECAST_GROWTH: f32 = 0.1;
/// A peer below this pressure moves to a window above that one, and above this multiple of its own.
const MAX_OWN_PRESSURE: f32 = 0.95;
const MIN_TARGET_PRESSURE: f32 = 1.33;
const MIN_PRESSURE_RATIO: f32 = 1.4;
/// The longest time after a fruitless attempt, and the shortest after a move, in failure timeouts.
const MAX_INTERVAL_TIMEOUTS: u32 = 16;
const MAX_BACKOFF_DOUBLINGS: u32 = 5;
/// The writes, as a fraction of the network's data, that pay for the attempts of one longest interval.
const GROWTH_PER_INTERVAL: f32 = 0.01;
/// The intervals for which a peer keeps attempting after its start, or after the writes have stopped.
const MAX_INTERVAL_CREDIT: f32 = 16.0;

/// Compares forecast loads with the network's mean.
#[derive(Clone, Copy)]
pub struct Forecast {
    seconds: f32,
    mean_bytes: f32,
}

impl Forecast {
    /// Returns the forecast of a network whose mean load is `mean`.
    pub fn new(mean: LoadLevel) -> Forecast {
        let seconds = mean.compute_growth_seconds(FORECAST_GROWTH);
        Forecast { seconds, mean_bytes: mean.forecast_bytes(seconds).max(1.0) }
    }

    /// Returns the forecast load of a peer, over the mean.
    pub fn compute_pressure(&self, load: &PeerLoad) -> f32 {
        load.get_level().forecast_bytes(self.seconds) / self.mean_bytes
    }

    /// Returns the fraction of a peer's forecast load that is yet to be written.
    pub fn compute_unwritten_fraction(&self, load: &PeerLoad) -> f32 {
        let level = load.get_level();
        1.0 - level.bytes / level.forecast_bytes(self.seconds).max(1.0)
    }

    /// Returns true if a peer that has a position is light enough to look for another.
    pub fn is_light(&self, own: &PeerLoad) -> bool {
        self.compute_pressure(own) < MAX_OWN_PRESSURE
    }

    /// Returns the index of the sampled peer whose window is worth a look.
    ///
    /// The slot counts keep peers from moving when there are too few ranges to occupy them. A peer
    /// that has no position yet takes one as soon as the data has more than one range.
    pub fn choose_target<'a>(
        &self,
        own: &PeerLoad,
        has_position: bool,
        sample: impl IntoIterator<Item = &'a PeerLoad>,
    ) -> Option<usize> {
        let pressures = sample.into_iter().map(|load| (self.compute_pressure(load), load));
        let (index, (pressure, load)) =
            pressures.enumerate().max_by(|(_, first), (_, second)| first.0.total_cmp(&second.0))?;
        let is_target = match has_position {
            true => load.slot_count >= own.slot_count + 3 && pressure > MIN_TARGET_PRESSURE,
            false => load.slot_count >= 2,
        };
        is_target.then_some(index)
    }

    /// Returns true if the peer with the load `own` should move to the window that `sample` is from.
    ///
    /// Peers that have just moved there are in the sample, which ends the inflow.
    pub fn should_relocate(&self, own: &PeerLoad, sample: &[PeerLoad]) -> bool {
        let total: f32 = sample.iter().map(|load| self.compute_pressure(load)).sum();
        let required = MIN_TARGET_PRESSURE.max(MIN_PRESSURE_RATIO * self.compute_pressure(own));
        total > required * sample.len() as f32
    }
}

/// The times between a peer's attempts to relocate.
///
/// A relocation need not make the loads more even, as when a small zone keeps its peers loaded, or a
/// small routing table hides the newcomer. So attempts cost a credit that only writes replenish.
pub struct RelocationSchedule {
    /// The time until the next attempt.
    pub interval: Duration,
    failure_timeout: Duration,
    move_count: u32,
    interval_credit: f32,
}

impl RelocationSchedule {
    /// Returns the schedule of a peer that has just started.
    pub fn new(failure_timeout: Duration) -> RelocationSchedule {
        RelocationSchedule {
            interval: failure_timeout / 4,
            failure_timeout,
            move_count: 0,
            interval_credit: MAX_INTERVAL_CREDIT,
        }
    }

    /// Accounts for an `interval` in which the network's load was `mean`. Returns true if a peer that
    /// has a position may look for another.
    pub fn claim_attempt(&mut self, mean: LoadLevel) -> bool {
        let growth = mean.bytes_per_second * self.interval.as_secs_f32() / mean.bytes.max(1.0);
        let credit = (self.interval_credit + growth / GROWTH_PER_INTERVAL).min(MAX_INTERVAL_CREDIT);
        let cost = self.interval.div_duration_f32(self.failure_timeout * MAX_INTERVAL_TIMEOUTS);
        // Less than one interval is kept, so that slow writes add up.
        self.interval_credit = if credit < 1.0 { credit } else { (credit - cost).max(0.0) };
        credit >= cost.max(1.0)
    }

    /// Sets the interval after an attempt.
    pub fn record_attempt(&mut self, has_moved: bool) {
        let timeout = self.failure_timeout;
        if has_moved {
            // Slots take time to arrive. A peer that gets none, wherever it goes, slows down.
            self.interval = timeout * (MAX_INTERVAL_TIMEOUTS << self.move_count);
            self.move_count = (self.move_count + 1).min(MAX_BACKOFF_DOUBLINGS);
        } else {
            self.interval = (self.interval.max(timeout) * 2).min(timeout * MAX_INTERVAL_TIMEOUTS);
            self.move_count = self.move_count.saturating_sub(1);
        }
    }
}
