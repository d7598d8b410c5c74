//! When a failed holder is replaced, and how urgent a repair is.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    PeerId,
    quorum::{SLOT_COUNT, STORE_QUORUM},
};

/// How close a value is to unreadable. Repairs are served in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Risk {
    /// 4 fragments are missing, so one more loss makes it unreadable.
    Critical,
    /// 3 fragments are missing.
    High,
    /// 2 fragments are missing.
    Elevated,
    /// 1 fragment is missing.
    Low,
}

impl Risk {
    /// Every risk, most urgent first.
    pub const ALL: [Risk; 4] = [Risk::Critical, Risk::High, Risk::Elevated, Risk::Low];

    /// Returns the risk of a value that lacks `missing_count` of its 14 fragments.
    pub fn from_missing_count(missing_count: usize) -> Risk {
        Risk::ALL[Risk::ALL.len() - missing_count.clamp(1, Risk::ALL.len())]
    }
}

/// Returns the risk whose traffic class a repair from shares uses. Such a value lacks one fragment.
///
/// In a storm the links are full, and these repairs cost the fewest bytes for each fragment. If they
/// waited for every value that lacks two, most of them would come to lack two as well. Outside a storm
/// they would only delay those values.
pub fn get_share_repair_risk(is_storm: bool) -> Risk {
    if is_storm { Risk::Elevated } else { Risk::Low }
}

/// Returns how long a holder is silent before it is replaced.
///
/// `unavailable_count` counts the range's slots that are silent or still lack fragments, this one
/// included. A lone failure may wait `return_grace` for the holder to come back with its disk. A
/// range that has lost its write quorum, or would with one more failure, waits less. A grace of zero
/// means that failed peers are known not to return soon, and `None` that too few have failed to tell.
pub fn get_replacement_delay(
    unavailable_count: usize,
    failure_timeout: Duration,
    return_grace: Option<Duration>,
) -> Duration {
    match SLOT_COUNT.saturating_sub(unavailable_count) {
        _ if return_grace == Some(Duration::ZERO) => Duration::ZERO,
        available_count if available_count > STORE_QUORUM => {
            failure_timeout.max(return_grace.unwrap_or_default())
        }
        STORE_QUORUM => failure_timeout * 2 / 3,
        _ => failure_timeout / 3,
    }
}

/// One absence of a peer.
#[derive(Clone, Copy, Debug)]
struct Outage {
    peer: PeerId,
    start: Duration,
    /// Its duration, once the peer has returned.
    length: Option<Duration>,
}

impl Outage {
    fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.start)
    }
}

/// The Kaplan-Meier estimate of the fraction of peers that return within a given time. An outage that
/// has not ended counts for as long as it has lasted, so recent departures weigh in at once.
struct ReturnCurve(Vec<(Duration, f64)>);

impl ReturnCurve {
    fn estimate(outages: &VecDeque<Outage>, now: Duration) -> ReturnCurve {
        let observe = |outage: &Outage| {
            (outage.length.unwrap_or(outage.get_age(now)), outage.length.is_none())
        };
        let mut observations: Vec<_> = outages.iter().map(observe).collect();
        observations.sort_unstable();
        let mut steps = Vec::new();
        let mut absent_fraction = 1.0;
        for (index, (length, is_absent)) in observations.into_iter().enumerate() {
            if !is_absent {
                absent_fraction *= 1.0 - 1.0 / (outages.len() - index) as f64;
                steps.push((length, 1.0 - absent_fraction));
            }
        }
        ReturnCurve(steps)
    }

    fn get_return_fraction(&self, within: Duration) -> f64 {
        let step_count = self.0.partition_point(|(length, _)| *length <= within);
        self.0[..step_count].last().map_or(0.0, |(_, fraction)| *fraction)
    }
}

/// Learns from recent outages how long it pays to wait for a failed peer.
///
/// A peer that returns with its disk needs no rebuild, but waiting leaves its ranges one fragment
/// short. Where peers do not return, or return late, the grace is zero.
#[derive(Debug, Default)]
pub struct ReturnModel {
    outages: VecDeque<Outage>,
}

impl ReturnModel {
    const CAPACITY: usize = 256;
    /// The fewest outages that a grace is judged by, and the number that counts as the latest.
    const MIN_SAMPLE_COUNT: usize = 16;

    /// Records that `peer` was reported dead at the monotonic time `now`.
    pub fn record_departure(&mut self, peer: PeerId, now: Duration) {
        if self.outages.len() == Self::CAPACITY {
            self.outages.pop_front();
        }
        self.outages.push_back(Outage { peer, start: now, length: None });
    }

    /// Records that `peer` is alive at the monotonic time `now`.
    pub fn record_return(&mut self, peer: PeerId, now: Duration) {
        if let Some(outage) = self.outages.iter_mut().rfind(|outage| outage.peer == peer) {
            outage.length.get_or_insert(now.saturating_sub(outage.start));
        }
    }

    /// Returns true if the latest departures came at over 3 times the usual rate. That is the lowest
    /// rate of any 32 consecutive ones, which a long storm does not raise.
    pub fn is_storm(&self, now: Duration) -> bool {
        let Some(latest_index) = self.outages.len().checked_sub(Self::MIN_SAMPLE_COUNT) else {
            return false;
        };
        let latest_span = self.outages[latest_index].get_age(now);
        let ends = self.outages.iter().skip(2 * Self::MIN_SAMPLE_COUNT);
        let mut spans =
            self.outages.iter().zip(ends).map(|(first, last)| first.get_age(last.start));
        spans.any(|span| span > latest_span * 2 * 3)
    }

    /// Returns the grace, up to `max_grace`, that avoids the most rebuilds for its length, or `None`
    /// after too few outages. Any wait has to avoid a tenth of the rebuilds, and all of `max_grace`
    /// half of them. There is none in a storm, whose departed peers may not return as earlier ones did.
    pub fn choose_grace(&self, now: Duration, max_grace: Duration) -> Option<Duration> {
        if self.outages.len() < Self::MIN_SAMPLE_COUNT {
            return None;
        }
        if self.is_storm(now) {
            return Some(Duration::ZERO);
        }
        let curve = ReturnCurve::estimate(&self.outages, now);
        // A burst of false deaths or restarts says nothing about the departures after it. So the
        // curve is scaled down if the latest ones have returned less often than it predicts.
        let latest = self.outages.iter().rev().take(Self::MIN_SAMPLE_COUNT);
        let expected_count: f64 =
            latest.clone().map(|outage| curve.get_return_fraction(outage.get_age(now))).sum();
        let returned_count = latest.filter(|outage| outage.length.is_some()).count() as f64;
        let scale = ((1.5 * returned_count + 0.5) / (expected_count + 0.5)).min(1.0);
        let mut best = (0.0, Duration::ZERO);
        for grace in (1..=20).map(|step| max_grace * step * step / 400) {
            let cost = 0.1 + 0.4 * grace.div_duration_f64(max_grace);
            let benefit = scale * curve.get_return_fraction(grace) - cost;
            if benefit > best.0 {
                best = (benefit, grace);
            }
        }
        Some(best.1)
    }
}
