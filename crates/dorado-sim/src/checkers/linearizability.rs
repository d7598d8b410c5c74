//! Linearizability of one key, in O(n log n).
//!
//! Versions are visible, so the order of writes need not be searched for: it is the version order.
//! Define an operation's *floor* as the highest version of any operation that returned before it
//! was invoked. The operations that carry a version are linearizable in version order exactly if
//! every write is above its floor and every read is at or above it.
//!
//! An "absent" answer has no version. It needs a tombstone, or the initial state, at or above its
//! floor and below its *ceiling*, the lowest version of any operation invoked after it returned.
//! A delete with an unknown outcome may be that tombstone, but it has one version, so it explains
//! only answers whose version intervals intersect. These conditions are necessary, so the checker
//! never reports a linearizable history. [`conditions`](super::conditions) adds those of conditional writes.

use std::collections::{BTreeMap, BTreeSet};

use dorado_core::Version;
use dorado_node::Record;

use super::conditions::{Absence, ConditionConstraints};
use crate::{
    Violation, ViolationKind,
    history::{AbsentBase, Rejection, Tick, WriteOperation},
};

const REJECTION_NAME: &str = "rejected write";

/// What a get or a scan answered for one key.
pub(super) struct Observation<'a> {
    pub(super) operation: &'static str,
    pub(super) invoked: Tick,
    pub(super) returned: Tick,
    pub(super) record: Option<&'a Record>,
    /// False in a scan of keys only.
    pub(super) has_value: bool,
}

#[derive(Default)]
pub(super) struct KeyHistory<'a> {
    /// In the order of invocation, without the rejected ones.
    pub(super) writes: Vec<&'a WriteOperation>,
    pub(super) rejections: Vec<&'a Rejection>,
    pub(super) absent_bases: Vec<&'a AbsentBase>,
    pub(super) reads: Vec<Observation<'a>>,
}

/// An operation whose version is known.
#[derive(Clone, Copy)]
struct Event {
    operation: &'static str,
    invoked: Tick,
    /// `Tick::MAX` for a write that was never acknowledged.
    returned: Tick,
    version: Version,
}

impl std::fmt::Display for Event {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Event { operation, invoked, version, .. } = self;
        write!(formatter, "{operation} #{invoked} with version {version}")
    }
}

struct Timeline {
    /// By return tick, each with the highest event up to it.
    floors: Vec<(Tick, Event)>,
    /// By descending invocation tick, each with the lowest event up to it.
    ceilings: Vec<(Tick, Event)>,
}

impl Timeline {
    fn new(events: &[Event]) -> Timeline {
        let mut floors: Vec<_> = events.iter().map(|event| (event.returned, *event)).collect();
        let mut ceilings: Vec<_> = events.iter().map(|event| (event.invoked, *event)).collect();
        floors.sort_by_key(|(tick, _)| *tick);
        ceilings.sort_by_key(|(tick, _)| std::cmp::Reverse(*tick));
        for index in 1..events.len() {
            if floors[index - 1].1.version >= floors[index].1.version {
                floors[index].1 = floors[index - 1].1;
            }
            if ceilings[index - 1].1.version < ceilings[index].1.version {
                ceilings[index].1 = ceilings[index - 1].1;
            }
        }
        Timeline { floors, ceilings }
    }

    fn find_floor(&self, invoked: Tick) -> Option<Event> {
        let count = self.floors.partition_point(|(returned, _)| *returned < invoked);
        self.floors[..count].last().map(|(_, event)| *event)
    }

    fn find_ceiling(&self, returned: Tick) -> Option<Event> {
        let count = self.ceilings.partition_point(|(invoked, _)| *invoked > returned);
        self.ceilings[..count].last().map(|(_, event)| *event)
    }
}

impl Observation<'_> {
    fn matches_write(&self, write: &WriteOperation) -> bool {
        let (Some(record), Some(value)) = (self.record, &write.value) else { return false };
        let expected_bytes = if self.has_value { &value[..] } else { &[] };
        record.value_length as usize == value.len() && record.value == expected_bytes
    }
}

#[derive(Clone, Copy)]
pub(super) struct VersionedWrite<'a> {
    pub(super) write: &'a WriteOperation,
    /// False if another write with an unknown outcome may have the version instead.
    pub(super) is_certain: bool,
}

pub(super) type WritesByVersion<'a> = BTreeMap<Version, VersionedWrite<'a>>;

impl<'a> KeyHistory<'a> {
    pub(super) fn check_linearizable(&self) -> Result<(), Violation> {
        let writes = self.assign_versions()?;
        let mut events = Vec::new();
        for (&version, VersionedWrite { write, .. }) in &writes {
            let operation = if write.value.is_some() { "put" } else { "delete" };
            let returned = write.acknowledged.map_or(Tick::MAX, |(tick, _)| tick);
            events.push(Event { operation, invoked: write.invoked, returned, version });
        }
        for &Observation { operation, invoked, returned, record, .. } in &self.reads {
            let version = record.map(|record| record.version);
            events.extend(version.map(|version| Event { operation, invoked, returned, version }));
        }
        for &&Rejection { invoked, returned, current, .. } in &self.rejections {
            let operation = REJECTION_NAME;
            events.extend(current.map(|version| Event { operation, invoked, returned, version }));
        }
        let timeline = Timeline::new(&events);
        for (index, event) in events.iter().enumerate() {
            let Some(floor) = timeline.find_floor(event.invoked) else { continue };
            let kind = match index < writes.len() {
                true if event.version <= floor.version => ViolationKind::VersionOrder,
                false if event.version < floor.version => ViolationKind::StaleRead,
                _ => continue,
            };
            return Err(kind.with_detail(format!("{event} began after {floor} had returned")));
        }
        self.check_absent_bases(&writes, |tick| Some(timeline.find_ceiling(tick)?.version))?;
        self.check_absences(&writes, &timeline, self.check_conditions(&writes)?)
    }

    /// Finds the write of every version that was acknowledged or read, and checks the bytes.
    fn assign_versions(&self) -> Result<WritesByVersion<'a>, Violation> {
        let mut writes = WritesByVersion::new();
        for &write in &self.writes {
            let Some((_, version)) = write.acknowledged else { continue };
            if let Some(other) = writes.insert(version, VersionedWrite { write, is_certain: true })
            {
                let (first, second) = (other.write.invoked, write.invoked);
                let detail = format!("writes #{first} and #{second} both have version {version}");
                return Err(ViolationKind::VersionOrder.with_detail(detail));
            }
        }
        let mut reads_by_version = BTreeMap::<Version, Vec<&Observation<'_>>>::new();
        for read in &self.reads {
            let Some(record) = read.record else { continue };
            reads_by_version.entry(record.version).or_default().push(read);
        }
        let mut unassigned = self.writes.clone();
        unassigned.retain(|write| write.acknowledged.is_none());
        // A version with one candidate takes it first. The others take the earliest candidate in
        // version order, which is the assignment that real time constrains least.
        for is_last_pass in [false, true] {
            for (&version, reads) in &reads_by_version {
                if writes.contains_key(&version) {
                    continue;
                }
                let mut candidates = (0..unassigned.len()).filter(|&index| {
                    reads.iter().all(|read| read.matches_write(unassigned[index]))
                });
                if let Some(index) = candidates.next()
                    && (is_last_pass || candidates.next().is_none())
                {
                    let write = unassigned.remove(index);
                    writes.insert(version, VersionedWrite { write, is_certain: !is_last_pass });
                }
            }
        }
        for (version, reads) in &reads_by_version {
            let is_wrong = |read: &&&Observation<'_>| {
                !writes.get(version).is_some_and(|known| read.matches_write(known.write))
            };
            if let Some(read) = reads.iter().find(is_wrong) {
                let supplier = self.writes.iter().find(|write| read.matches_write(write));
                return Err(ViolationKind::WrongValue.with_detail(format!(
                    "{} #{} returned version {version}, which belongs to write {:?}, with the \
                     value of write {:?}",
                    read.operation,
                    read.invoked,
                    writes.get(version).map(|known| known.write.invoked),
                    supplier.map(|write| write.invoked),
                )));
            }
        }
        Ok(writes)
    }

    fn check_absences(
        &self,
        writes: &WritesByVersion<'_>,
        timeline: &Timeline,
        mut constraints: ConditionConstraints,
    ) -> Result<(), Violation> {
        let tombstones = writes.iter().filter(|(_, known)| known.write.value.is_none());
        let tombstones: BTreeSet<Version> = tombstones.map(|(version, _)| *version).collect();
        let is_below = |version, ceiling: Option<Version>| ceiling.is_none_or(|c| version < c);
        let reads = (self.reads.iter().filter(|read| read.record.is_none()))
            .map(|read| (read.operation, read.invoked, read.returned));
        let rejections = (self.rejections.iter().filter(|rejection| rejection.current.is_none()))
            .map(|rejection| (REJECTION_NAME, rejection.invoked, rejection.returned));
        let mut unexplained = std::mem::take(&mut constraints.absences);
        for (operation, invoked, returned) in reads.chain(rejections) {
            let Some(Event { version: floor, .. }) = timeline.find_floor(invoked) else { continue };
            let ceiling = timeline.find_ceiling(returned).map(|event| event.version);
            if !tombstones.range(floor..).next().is_some_and(|&version| is_below(version, ceiling))
            {
                unexplained.push(Absence { operation, invoked, returned, floor, ceiling });
            }
        }
        unexplained.iter_mut().for_each(|absence| constraints.narrow_bounds(absence));
        // This greedy pass selects absences whose intervals are disjoint. Each needs a delete of
        // its own that was invoked before the operation returned.
        unexplained
            .sort_by_key(|absence| (absence.ceiling.is_none(), absence.ceiling, absence.returned));
        let mut unknown_deletes = self
            .writes
            .iter()
            .filter(|write| write.value.is_none() && write.acknowledged.is_none());
        let mut selected_ceiling = None;
        for Absence { operation, invoked, returned, floor, ceiling } in unexplained {
            if selected_ceiling.is_some_and(|selected| is_below(floor, selected)) {
                continue;
            }
            selected_ceiling = Some(ceiling);
            let has_delete = unknown_deletes.next().is_some_and(|delete| {
                let delete_floor = timeline.find_floor(delete.invoked);
                delete.invoked < returned
                    && delete_floor.is_none_or(|event| is_below(event.version, ceiling))
            });
            if !has_delete || !is_below(floor, ceiling) {
                let ceiling = ceiling.map(|version| format!(" and before {version}"));
                return Err(ViolationKind::MissingKey.with_detail(format!(
                    "{operation} #{invoked} found no value after version {floor}{}, and no delete \
                     explains it",
                    ceiling.unwrap_or_default()
                )));
            }
        }
        Ok(())
    }
}
