//! Checks the conditions of one key's writes against the version order.
//!
//! A write that names a version is that version's immediate successor, so no other write lies between
//! the two. Any other condition is a read of the state just below the write's version. A rejected write
//! is a read of the version that it reports, and that version must make its condition false.

use std::collections::BTreeMap;

use dorado_core::{Version, WriteId};
use dorado_node::Condition;

use super::linearizability::{KeyHistory, VersionedWrite, WritesByVersion};
use crate::{
    Violation, ViolationKind,
    history::{AbsentBase, Rejection, Tick},
};

/// An operation that found no value in some state from `floor` to before `ceiling`.
pub(super) struct Absence {
    pub(super) operation: &'static str,
    pub(super) invoked: Tick,
    pub(super) returned: Tick,
    pub(super) floor: Version,
    pub(super) ceiling: Option<Version>,
}

/// What the conditions imply for the deletes whose versions are unknown.
#[derive(Default)]
pub(super) struct ConditionConstraints {
    /// The version of each write that named its predecessor, by that predecessor.
    successors: BTreeMap<Version, Version>,
    /// The inverse of `successors`.
    predecessors: BTreeMap<Version, Version>,
    /// The writes that required a key without a value.
    pub(super) absences: Vec<Absence>,
}

impl ConditionConstraints {
    /// Narrows the bounds of `absence` to the versions that a further delete can have.
    pub(super) fn narrow_bounds(&self, absence: &mut Absence) {
        while let Some(&successor) = self.successors.get(&absence.floor) {
            absence.floor = successor;
        }
        while let Some(&predecessor) = absence.ceiling.and_then(|c| self.predecessors.get(&c)) {
            absence.ceiling = Some(predecessor);
        }
    }
}

/// Returns true if `condition` holds for every key whose value has the version `current`.
fn is_certainly_met(condition: Condition, current: Option<Version>) -> bool {
    match condition {
        Condition::Always => true,
        Condition::IsAbsent | Condition::IsAbsentOrEqual => current.is_none(),
        Condition::IsPresent => current.is_some(),
        Condition::HasVersion(version) | Condition::HasBase(version) => current == Some(version),
        _ => false,
    }
}

/// Returns true if a write with `condition` replaces no value.
fn requires_absence(condition: Condition) -> bool {
    match condition {
        Condition::IsAbsent | Condition::IsAbsentOrEqual => true,
        // The base of a key without a value.
        Condition::HasBase(base) => base.write_id == WriteId(u64::MAX),
        _ => false,
    }
}

impl KeyHistory<'_> {
    pub(super) fn check_conditions(
        &self,
        writes: &WritesByVersion<'_>,
    ) -> Result<ConditionConstraints, Violation> {
        // Whether each known version has a value.
        let mut versions: BTreeMap<Version, bool> =
            writes.iter().map(|(version, known)| (*version, known.write.value.is_some())).collect();
        for &&Rejection { condition, invoked, returned, current, .. } in &self.rejections {
            if is_certainly_met(condition, current) {
                let detail =
                    format!("write #{invoked} found {current:?}, which meets {condition:?}");
                return Err(ViolationKind::WrongCondition.with_detail(detail));
            }
            let Some(version) = current else { continue };
            if !*versions.entry(version).or_insert_with(|| self.has_unknown_put(writes, returned)) {
                let detail = format!("write #{invoked} found {version}, which is no put's version");
                return Err(ViolationKind::WrongValue.with_detail(detail));
            }
        }
        let mut constraints = ConditionConstraints::default();
        for (&version, &VersionedWrite { write, is_certain }) in writes {
            let (invoked, condition) = (write.invoked, write.condition);
            if !is_certain || condition == Condition::Always {
                continue;
            }
            let returned = write.acknowledged.map_or(Tick::MAX, |(tick, _)| tick);
            let previous = versions.range(..version).next_back().map(|(v, is_put)| (*v, *is_put));
            let may_be_present = || self.has_unknown_put(writes, returned);
            let is_met = match condition {
                Condition::HasVersion(named) => {
                    previous == Some((named, true))
                        || named < version
                            && previous.is_none_or(|(previous, _)| previous < named)
                            && may_be_present()
                }
                // A delete of a key without a value may be acknowledged without an entry.
                Condition::HasBase(named) if requires_absence(condition) => {
                    named < version && !versions.range(named..version).any(|(_, is_put)| *is_put)
                }
                Condition::HasBase(named) => {
                    named < version && previous.is_none_or(|(previous, _)| previous <= named)
                }
                Condition::IsPresent => {
                    previous.is_some_and(|(_, is_put)| is_put) || may_be_present()
                }
                _ => true,
            };
            if !is_met {
                return Err(ViolationKind::WrongCondition.with_detail(format!(
                    "write #{invoked} with {condition:?} has version {version}, and follows {:?}",
                    previous.map(|(previous, _)| previous.to_string())
                )));
            }
            if let Condition::HasVersion(named) | Condition::HasBase(named) = condition {
                constraints.successors.insert(named, version);
                // The named version itself may be a delete's.
                if previous == Some((named, true)) {
                    constraints.predecessors.insert(version, named);
                }
            }
            if let Some((floor, true)) = previous.filter(|_| requires_absence(condition)) {
                let (operation, ceiling) = ("conditional write", Some(version));
                constraints.absences.push(Absence { operation, invoked, returned, floor, ceiling });
            }
        }
        Ok(constraints)
    }

    /// Checks that no put lies between the first read of a base without a value and a write with that base.
    /// `find_ceiling` returns the lowest version of any operation that was invoked after a tick.
    pub(super) fn check_absent_bases(
        &self,
        writes: &WritesByVersion<'_>,
        find_ceiling: impl Fn(Tick) -> Option<Version>,
    ) -> Result<(), Violation> {
        for (&version, VersionedWrite { write, .. }) in
            writes.iter().filter(|(_, known)| known.is_certain)
        {
            let is_base = |read: &&&AbsentBase| write.condition == Condition::HasBase(read.base);
            let Some(read) = self.absent_bases.iter().find(is_base) else { continue };
            let Some(ceiling) = find_ceiling(read.returned) else { continue };
            let mut later_writes = writes.range(ceiling.min(version)..version);
            if let Some((put, _)) = later_writes.find(|(_, known)| known.write.value.is_some()) {
                return Err(ViolationKind::WrongCondition.with_detail(format!(
                    "write #{} has the base {} of read #{}, which version {put} followed",
                    write.invoked, read.base, read.returned
                )));
            }
        }
        Ok(())
    }

    /// Returns true if a put that was invoked before `tick` may have a version that is not in `writes`.
    fn has_unknown_put(&self, writes: &WritesByVersion<'_>, tick: Tick) -> bool {
        let is_known = |invoked| {
            writes.values().any(|known| known.is_certain && known.write.invoked == invoked)
        };
        (self.writes.iter().filter(|write| write.acknowledged.is_none() && write.invoked < tick))
            .any(|write| write.value.is_some() && !is_known(write.invoked))
    }
}
