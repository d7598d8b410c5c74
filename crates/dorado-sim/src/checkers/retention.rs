//! Nothing expires early, and nothing that has expired comes back.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Descriptor,
    retention::{Cutoffs, RetentionPolicy},
};

use super::linearizability::KeyHistory;
use crate::{Violation, ViolationKind, history::Tick};

/// Fails if a cutoff is higher than any of `policies` permits at the true `unix_time`.
pub(crate) fn check_cutoffs_permitted(
    Descriptor { interval, extensions, .. }: &Descriptor,
    policies: &[RetentionPolicy],
    unix_time: Duration,
) -> Result<(), Violation> {
    if extensions.cutoffs.get_step_count() == 0 {
        return Ok(());
    }
    let permitted = policies.iter().fold(Cutoffs::default(), |permitted, policy| {
        permitted.raise(&policy.compute_cutoffs(unix_time), interval)
    });
    match permitted.raise(&extensions.cutoffs, interval) == permitted {
        true => Ok(()),
        false => Err(ViolationKind::InvalidDescriptor.with_detail(format!(
            "{interval:?} has {:?}, but the policies permit {permitted:?}",
            extensions.cutoffs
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
        let [old, new] = [earlier, later].map(|descriptor| &descriptor.extensions.cutoffs);
        if old.get_step_count() > 0 && earlier.get_generation() == later.get_generation() {
            let shared = earlier.interval.intersect(&later.interval);
            if new.raise(old, &shared) != new.restrict(&shared) {
                return Err(format!("a cutoff fell: {earlier:?} and {later:?}"));
            }
        }
    }
    Ok(())
}

impl KeyHistory<'_> {
    /// Removes the "absent" answers that an expiry after `permitted` explains. Fails if the key has
    /// a value or takes a write after one that nothing else explains.
    pub(super) fn remove_expired_reads(&mut self, permitted: Tick) -> Result<(), Violation> {
        let removed =
            self.reads.extract_if(.., |read| read.record.is_none() && read.returned > permitted);
        let removed: Vec<_> = removed.collect();
        let acknowledged = self.writes.iter().filter(|write| write.acknowledged.is_some());
        let values = (acknowledged
            .flat_map(|write| write.acknowledged.map(|(tick, _)| (write.invoked, tick))))
        .chain(
            self.reads
                .iter()
                .filter(|read| read.record.is_some())
                .map(|read| (read.invoked, read.returned)),
        );
        let has_delete = self.writes.iter().any(|write| write.value.is_none());
        let first_return = values.clone().map(|(_, returned)| returned).min();
        let last_invocation = values.map(|(invoked, _)| invoked).max();
        let Some((first, last)) = first_return.zip(last_invocation).filter(|_| !has_delete) else {
            return Ok(());
        };
        match removed.iter().find(|read| first < read.invoked && read.returned < last) {
            None => Ok(()),
            Some(read) => Err(ViolationKind::StaleRead.with_detail(format!(
                "{} #{} found the key expired, but it had a value for operation #{last}",
                read.operation, read.invoked
            ))),
        }
    }
}
