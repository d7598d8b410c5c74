//! Nothing expires early, and nothing that has expired comes back.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Key, KeyInterval,
    retention::{Cutoffs, RetentionPolicy},
};

use super::linearizability::KeyHistory;
use crate::{History, Violation, ViolationKind};

/// Fails if a cutoff is higher than any of `policies` permits at the true `unix_time`.
pub(crate) fn check_cutoffs_permitted(
    Descriptor { interval, cutoffs, .. }: &Descriptor,
    policies: &[RetentionPolicy],
    unix_time: Duration,
) -> Result<(), Violation> {
    if cutoffs.get_step_count() == 0 {
        return Ok(());
    }
    let permitted = policies.iter().fold(Cutoffs::default(), |permitted, policy| {
        permitted.raise(&policy.compute_cutoffs(unix_time), interval)
    });
    match cutoffs.is_within(&permitted, interval) {
        true => Ok(()),
        false => Err(ViolationKind::InvalidDescriptor.with_detail(format!(
            "{interval:?} has {:?}, but the policies permit {permitted:?}",
            cutoffs
        ))),
    }
}

/// Fails if the cutoff of a key falls within a generation.
pub(super) fn check_cutoffs_rise(
    descriptor: &Descriptor,
    overlapping: &[Arc<Descriptor>],
) -> Result<(), String> {
    for known in overlapping {
        let (earlier, later) = match known.epoch < descriptor.epoch {
            true => (&**known, descriptor),
            false => (descriptor, &**known),
        };
        let [old, new] = [earlier, later].map(|descriptor| &descriptor.cutoffs);
        if old.get_step_count() > 0 && earlier.get_generation() == later.get_generation() {
            let shared = earlier.interval.intersect(&later.interval);
            if !old.is_within(new, &shared) {
                return Err(format!("a cutoff fell: {earlier:?} and {later:?}"));
            }
        }
    }
    Ok(())
}

impl KeyHistory<'_> {
    /// Removes the "absent" answers that the expiry of `key` explains. If no delete can explain one, it
    /// fails unless its scan reported the expiry, and no later operation wrote or read a value.
    pub(super) fn remove_expired_reads(
        &mut self,
        key: &Key,
        history: &History,
    ) -> Result<(), Violation> {
        let Some(proposed) = history.find_expiry_tick(key) else { return Ok(()) };
        let removed =
            self.reads.extract_if(.., |read| read.record.is_none() && read.returned > proposed);
        let removed: Vec<_> = removed.collect();
        if self.writes.iter().any(|write| write.value.is_none()) {
            return Ok(());
        }
        let puts = self.writes.iter().filter_map(|put| Some((put.invoked, put.acknowledged?.0)));
        let reads = self.reads.iter().filter(|read| read.record.is_some());
        let values = puts.chain(reads.map(|read| (read.invoked, read.returned)));
        let first_return = values.clone().map(|(_, returned)| returned).min();
        let last_invocation = values.map(|(invoked, _)| invoked).max();
        let Some((first, last)) = first_return.zip(last_invocation) else { return Ok(()) };
        for read in removed.iter().filter(|read| first < read.invoked) {
            let (operation, invoked) = (read.operation, read.invoked);
            if read.returned < last {
                return Err(ViolationKind::StaleRead.with_detail(format!(
                    "{operation} #{invoked} found the key expired, but it had a value for operation #{last}"
                )));
            }
            let scan = history.scans.iter().find(|scan| scan.invoked == invoked);
            let Some((_, summary)) = scan.and_then(|scan| scan.summary.as_ref()) else { continue };
            let reported_s = summary.expired_before_s.unwrap_or(0);
            if !Cutoffs::from_interval(&KeyInterval::default(), reported_s).is_expired(key) {
                return Err(ViolationKind::MissingKey.with_detail(format!(
                    "scan #{invoked} omitted the key, and reported an expiry only before {reported_s} s"
                )));
            }
        }
        Ok(())
    }
}
