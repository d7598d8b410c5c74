use dorado_core::{
    SlotSet, WriteId,
    repair_plan::{Deficit, RepairPlan, RepairStep, ValuePart, is_decodable},
    survey::FillState,
};

use crate::fixture::*;

/// Returns the steps of the holder of `slot_index`, whose surveys find `deficits` in turn.
fn list_steps(slot_index: usize, deficits: &[Deficit]) -> Vec<RepairStep> {
    let mut plan = RepairPlan::new(slot_index);
    let mut deficits = deficits.iter();
    let take_step = || {
        let step = plan.poll_step()?;
        if step == RepairStep::Survey {
            plan.handle_deficit(*deficits.next().expect("each survey has a deficit"));
        }
        Some(step)
    };
    std::iter::from_fn(take_step).collect()
}

#[test]
fn lone_new_holder_copies_as_a_move_and_then_rebuilds() {
    let expected = [
        RepairStep::Survey,
        RepairStep::Copy { missing_count: 0 },
        RepairStep::RebuildRemainder { missing_count: 1 },
    ];
    assert_eq!(list_steps(3, &[Deficit::default()]), expected);
}

#[test]
fn lacking_holders_divide_the_values_and_then_take_over() {
    let lacking = create_slot_set(&[2, 5, 11]);
    let silent = create_slot_set(&[0]);
    let mut parts = Vec::new();
    for slot_index in lacking {
        let first = Deficit {
            silent,
            lacking: lacking - create_slot_set(&[slot_index]),
            ..Deficit::default()
        };
        let steps = list_steps(slot_index, &[first, Deficit { silent, ..Deficit::default() }]);
        let RepairStep::RebuildJointly { part, missing_count: 4 } = steps[2] else {
            panic!("{steps:?}")
        };
        let expected = [
            RepairStep::AwaitDeliveries,
            RepairStep::RebuildJointly { part: ValuePart::ALL, missing_count: 4 },
            RepairStep::Survey,
            RepairStep::RebuildRemainder { missing_count: 2 },
        ];
        assert_eq!(steps[3..], expected);
        parts.push(part);
    }
    for write_id in (0..100).map(WriteId) {
        assert_eq!(parts.iter().filter(|part| part.contains_write(write_id)).count(), 1);
    }
}

#[test]
fn deficit_has_the_other_slots_that_are_silent_or_lack_fragments() {
    let mut reports = create_reports(&[1]);
    for (index, missing_count) in [(2, 7), (3, 7), (4, 0)] {
        let report = reports.0[index].as_mut().expect("it has answered");
        report.fill_state = FillState::Filling;
        report.summary.missing_count = missing_count;
    }
    let deficit = Deficit::from_reports(&reports, 2);
    assert_eq!((deficit.silent, deficit.lacking), (create_slot_set(&[1]), create_slot_set(&[3])));
}

#[test]
fn earlier_holder_makes_a_value_decodable_only_with_a_lacking_index() {
    let unavailable = create_slot_set(&[0, 1, 2, 3, 4]);
    assert!(!is_decodable(unavailable, SlotSet::EMPTY));
    assert!(!is_decodable(unavailable, create_slot_set(&[5])));
    assert!(is_decodable(unavailable, create_slot_set(&[4])));
}
