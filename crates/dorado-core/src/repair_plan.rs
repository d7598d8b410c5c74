//! The order in which a holder obtains the missing fragments of its slot.
//!
//! 1. It copies what an earlier holder of the slot still has, which costs a tenth of a rebuild.
//! 2. Where several holders lack fragments of the same values, they divide those values among them.
//!    Each rebuilds all the missing fragments of its part from one read of 10, and delivers them.
//!    It then waits for the others' deliveries, and takes over what they stop delivering.
//! 3. It rebuilds whatever is left.
//!
//! Each step works on the rows that still lack their fragment, so a plan keeps no progress of its own.

use crate::{
    SlotSet, WriteId,
    placement::PeerLoad,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    region::Role,
    survey::{FillState, Reports},
};

/// The other slots of a range that cannot serve some of its fragments, or not soon.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Deficit {
    /// Holders that do not answer.
    pub silent: SlotSet,
    /// Holders that answer, but lack fragments.
    pub lacking: SlotSet,
    /// The bytes in each holder's send queue, or 0 if it was not asked.
    pub queued_bytes: [u64; SLOT_COUNT],
    /// The bytes that repair may store on each holder, or 0 if it was not asked.
    pub repairable_bytes: [u64; SLOT_COUNT],
}

impl Deficit {
    /// Returns what `reports` show of the slots other than `slot_index`.
    pub fn from_reports(reports: &Reports, slot_index: usize) -> Deficit {
        let others = SlotSet::from_predicate(|index| index != slot_index);
        let lacking = reports.select_slots(|report| {
            report.fill_state != FillState::Complete
                && (report.role != Role::Synced || report.summary.missing_count > 0)
        });
        let list_loads = |select: fn(&PeerLoad) -> u64| {
            std::array::from_fn(|index| {
                reports.0[index].as_ref().map_or(0, |report| select(&report.load))
            })
        };
        Deficit {
            silent: others - reports.get_slots_with_role(Role::Unsynced),
            lacking: others & lacking,
            queued_bytes: list_loads(|load| load.queued_bytes),
            repairable_bytes: list_loads(PeerLoad::get_repairable_bytes),
        }
    }
}

/// Returns true if a value can be decoded without the `unavailable` slots, given the indexes of the
/// fragments that earlier holders have. Reading any other would only take bandwidth from the repairs
/// that can succeed.
pub fn is_decodable(unavailable: SlotSet, earlier_indexes: SlotSet) -> bool {
    ((SlotSet::ALL - unavailable) | earlier_indexes).len() >= DATA_FRAGMENT_COUNT
}

/// The values that one of several lacking holders rebuilds for all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValuePart {
    index: u64,
    count: u64,
}

impl ValuePart {
    /// Every value.
    pub const ALL: ValuePart = ValuePart { index: 0, count: 1 };

    /// Returns true if the value of `write_id` is in this part. Write ids are random.
    pub fn contains_write(self, write_id: WriteId) -> bool {
        write_id.0 % self.count == self.index
    }
}

/// The next thing that a repairing holder does. `missing_count` is the number of fragments that the
/// values of a pass lack, which sets its urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairStep {
    /// Finds the [`Deficit`], and passes it to [`RepairPlan::handle_deficit`].
    Survey,
    /// Copies from the earlier holders of the slot. If no other slot lacks anything, `missing_count`
    /// is 0: the copy is only a move.
    Copy {
        /// See [`RepairStep`].
        missing_count: usize,
    },
    /// Rebuilds those values of `part` that other holders lack too, and delivers their fragments.
    RebuildJointly {
        /// The values.
        part: ValuePart,
        /// See [`RepairStep`].
        missing_count: usize,
    },
    /// Waits while the other holders deliver their parts.
    AwaitDeliveries,
    /// Rebuilds every value that is left.
    RebuildRemainder {
        /// See [`RepairStep`].
        missing_count: usize,
    },
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    FirstSurvey,
    Copy,
    OwnPart,
    Deliveries,
    Takeover,
    SecondSurvey,
    Remainder,
    Finished,
}

/// One attempt to fill a slot.
#[derive(Debug)]
pub struct RepairPlan {
    slot_index: usize,
    next_phase: Phase,
    deficit: Deficit,
}

impl RepairPlan {
    /// Starts an attempt for the holder of `slot_index`.
    pub fn new(slot_index: usize) -> RepairPlan {
        RepairPlan { slot_index, next_phase: Phase::FirstSurvey, deficit: Deficit::default() }
    }

    /// Records the result of a [`RepairStep::Survey`].
    pub fn handle_deficit(&mut self, deficit: Deficit) {
        self.deficit = deficit;
    }

    /// Returns the result of the last survey.
    pub fn get_deficit(&self) -> Deficit {
        self.deficit
    }

    /// Returns the next step once the last one has ended, or `None` at the end of the attempt. The
    /// caller may stop as soon as the slot is complete.
    pub fn poll_step(&mut self) -> Option<RepairStep> {
        let Deficit { silent, lacking, .. } = self.deficit;
        let other_count = (silent | lacking).len();
        let rebuild_jointly =
            |part| RepairStep::RebuildJointly { part, missing_count: other_count + 1 };
        let (step, next_phase) = match self.next_phase {
            Phase::FirstSurvey => (RepairStep::Survey, Phase::Copy),
            Phase::Copy => {
                let missing_count = if other_count == 0 { 0 } else { other_count + 1 };
                let next_phase = if lacking.is_empty() { Phase::Remainder } else { Phase::OwnPart };
                (RepairStep::Copy { missing_count }, next_phase)
            }
            Phase::OwnPart => {
                let index = lacking.into_iter().filter(|index| *index < self.slot_index).count();
                let part = ValuePart { index: index as u64, count: lacking.len() as u64 + 1 };
                (rebuild_jointly(part), Phase::Deliveries)
            }
            Phase::Deliveries => (RepairStep::AwaitDeliveries, Phase::Takeover),
            Phase::Takeover => (rebuild_jointly(ValuePart::ALL), Phase::SecondSurvey),
            Phase::SecondSurvey => (RepairStep::Survey, Phase::Remainder),
            Phase::Remainder => {
                (RepairStep::RebuildRemainder { missing_count: silent.len() + 1 }, Phase::Finished)
            }
            Phase::Finished => return None,
        };
        self.next_phase = next_phase;
        Some(step)
    }
}
