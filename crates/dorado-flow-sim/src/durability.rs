//! Estimates losses that are too rare to simulate.
//!
//! A range is lost through its fragments, or through its quorum. For either, a range at level `k` has
//! 14 - `k` slots left, each of which fails at the rate that was measured at level 0. So each entry into a
//! level is followed by one into the next with that rate times the time spent at the level per entry. The
//! simulator measures those times up to an anchor level, and the anchor's time is used above it.
//! Slots are replaced independently, so a range without `k` voters regains one in 1 / `k` of the time.
//! Their repairs share links and reads, so no such gain is assumed for fragments.

use dorado_core::quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT};

use crate::{Config, LevelSums, range::UNREADABLE_LEVEL};

/// Entries into a level from which its time per entry counts as measured.
const MIN_ENTRY_COUNT: u64 = 200;
const YEAR_S: f64 = 365.25 * 86_400.0;

/// Returns the highest readable level that was entered often enough, if any was.
pub fn find_anchor_level(sums: &LevelSums) -> Option<usize> {
    (1..sums.get_loss_level()).rfind(|level| sums.entry_counts[*level] >= MIN_ENTRY_COUNT)
}

/// Returns how often one range becomes unreadable per year, from the levels up to `anchor_level`.
pub fn estimate_unreadable_rate(sums: &LevelSums, anchor_level: usize) -> f64 {
    let slot_failure_rate = sums.entry_counts[1] as f64 / sums.seconds[0] / SLOT_COUNT as f64;
    let entry_count = sums.entry_counts[anchor_level] as f64;
    let residence_s = sums.seconds[anchor_level] / entry_count;
    let get_rise_probability = |level: usize| {
        let speedup =
            if sums.is_recovery_independent { level as f64 / anchor_level as f64 } else { 1.0 };
        (SLOT_COUNT - level) as f64 * residence_s / speedup * slot_failure_rate
    };
    let probability: f64 =
        (anchor_level..sums.get_loss_level()).map(get_rise_probability).product();
    convert_to_yearly_rate(sums, entry_count * probability)
}

/// Converts a count of events during the period of `sums` to events per range and year.
pub fn convert_to_yearly_rate(sums: &LevelSums, event_count: f64) -> f64 {
    event_count * YEAR_S / sums.seconds.iter().sum::<f64>()
}

/// Returns the probability that an unreadable value loses 5 disks before 10 are online together.
///
/// Nothing is repaired meanwhile, so this is the absorption probability of a Markov chain over the
/// counts of online and destroyed disks. The 5 absent disks return with probability `return_share`
/// each, except that a return grace hides some of those that do; the result neglects that, and the spares.
pub fn compute_permanent_share(config: &Config) -> f64 {
    const ITERATION_COUNT: usize = 20_000;
    let return_share = config.return_share;
    let mut loss = [[0.0; UNREADABLE_LEVEL + 1]; DATA_FRAGMENT_COUNT + 1];
    loss[..DATA_FRAGMENT_COUNT].iter_mut().for_each(|row| row[UNREADABLE_LEVEL] = 1.0);
    for _ in 0..ITERATION_COUNT {
        for online in 0..DATA_FRAGMENT_COUNT {
            for destroyed in 0..UNREADABLE_LEVEL {
                let return_rate = (SLOT_COUNT - online - destroyed) as f64 / config.mean_downtime_s;
                let departure_rate = online as f64 / config.get_mean_session_s();
                let fewer = loss[online.saturating_sub(1)];
                let after_departure =
                    return_share * fewer[destroyed] + (1.0 - return_share) * fewer[destroyed + 1];
                loss[online][destroyed] = (return_rate * loss[online + 1][destroyed]
                    + departure_rate * after_departure)
                    / (return_rate + departure_rate);
            }
        }
    }
    let weigh_start = |destroyed: usize| {
        compute_binomial_probability(UNREADABLE_LEVEL, destroyed, 1.0 - return_share)
            * loss[DATA_FRAGMENT_COUNT - 1][destroyed]
    };
    (0..=UNREADABLE_LEVEL).map(weigh_start).sum()
}

/// Returns the probability of exactly `count` events in `trial_count` independent trials.
pub fn compute_binomial_probability(trial_count: usize, count: usize, probability: f64) -> f64 {
    let coefficient: f64 =
        (0..count).map(|index| (trial_count - index) as f64 / (index + 1) as f64).product();
    coefficient
        * probability.powi(count as i32)
        * (1.0 - probability).powi((trial_count - count) as i32)
}
