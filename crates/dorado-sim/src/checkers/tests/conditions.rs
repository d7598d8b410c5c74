//! Histories with conditional writes.

use dorado_node::Condition::{self, *};

use super::*;
use crate::history::{AbsentBase, Rejection};

impl History {
    /// Gives `condition` to the last write.
    pub(super) fn with_condition(mut self, condition: Condition) -> History {
        self.writes.last_mut().unwrap().condition = condition;
        self
    }

    pub(super) fn add_rejection(
        mut self,
        condition: Condition,
        counter: Option<u64>,
        invoked: Tick,
        returned: Tick,
    ) -> History {
        let current = counter.map(build_version);
        self.rejections.push(Rejection { key: "k".into(), condition, invoked, returned, current });
        self
    }
}

#[test]
fn version_has_one_conditional_successor() {
    for condition in [HasVersion(build_version(1)), HasBase(build_version(1))] {
        let history = build_first_put().add_put(3, 3, Some(9)).with_condition(condition);
        assert_eq!(history.find_violation(), None);
        let second_successor = history.clone().add_put(4, 4, Some(10)).with_condition(condition);
        assert_eq!(second_successor.find_violation(), Some(WrongCondition));
        let lost_update = history.clone().add_put(2, 4, Some(10));
        assert_eq!(lost_update.find_violation(), Some(WrongCondition));
        let unacknowledged = history.add_put(4, 4, None).with_condition(condition);
        assert_eq!(unacknowledged.find_violation(), None);
        assert_eq!(unacknowledged.add_get(Some(4), 11, 12).find_violation(), Some(WrongCondition));
    }
}

#[test]
fn no_unacknowledged_delete_lies_between_a_version_and_its_successor() {
    let history =
        build_first_put().add_delete(2, 3, None).add_get(None, 4, 5).add_put(3, 6, Some(7));
    assert_eq!(history.find_violation(), None);
    let condition = HasVersion(build_version(1));
    assert_eq!(history.with_condition(condition).find_violation(), Some(MissingKey));
}

#[test]
fn write_by_presence_requires_a_matching_predecessor() {
    let overwrite = |history: History, condition| {
        history.add_put(9, 10, Some(11)).with_condition(condition).find_violation()
    };
    assert_eq!(overwrite(History::default(), IsAbsent), None);
    assert_eq!(overwrite(History::default(), IsPresent), Some(WrongCondition));
    assert_eq!(overwrite(History::default().add_put(1, 1, None), IsPresent), None);
    assert_eq!(overwrite(build_first_put(), IsAbsent), Some(MissingKey));
    assert_eq!(overwrite(build_first_put(), IsPresent), None);
    assert_eq!(overwrite(build_first_put().add_delete(2, 3, None), IsAbsent), None);
    let deleted = build_first_put().add_delete(2, 3, Some(4));
    assert_eq!(overwrite(deleted.clone(), IsAbsent), None);
    assert_eq!(overwrite(deleted.clone(), IsPresent), Some(WrongCondition));
    assert_eq!(overwrite(deleted, HasVersion(build_version(2))), Some(WrongCondition));
}

#[test]
fn base_of_a_key_without_a_value_ends_with_its_next_value() {
    let condition = HasBase(Version { counter: 0, write_id: WriteId(u64::MAX) });
    let put_at_base = |history: History| {
        history.add_put(9, 10, Some(11)).with_condition(condition).find_violation()
    };
    assert_eq!(put_at_base(History::default().add_delete(1, 1, Some(2))), None);
    assert_eq!(put_at_base(build_first_put()), Some(WrongCondition));
    let deleted = build_first_put().add_delete(2, 5, Some(6));
    assert_eq!(put_at_base(deleted), Some(WrongCondition));
}

#[test]
fn base_ends_with_a_value_of_a_lower_counter_that_is_read_later() {
    let base = Version { counter: 5, write_id: WriteId(u64::MAX) };
    let put_at_base = |base_tick| {
        let history = History::default().add_put(1, 1, Some(8)).add_delete(2, 2, Some(9));
        let mut history =
            history.add_get(Some(1), 5, 6).add_put(9, 10, Some(11)).with_condition(HasBase(base));
        history.absent_bases.push(AbsentBase { key: "k".into(), returned: base_tick, base });
        history.find_violation()
    };
    assert_eq!(put_at_base(7), None);
    assert_eq!(put_at_base(4), Some(WrongCondition));
}

#[test]
fn rejection_is_a_read_that_makes_its_condition_false() {
    let reject = |condition, counter| {
        let history = build_first_put().add_put(2, 3, Some(4));
        history.add_rejection(condition, counter, 5, 6).find_violation()
    };
    assert_eq!(reject(IsAbsent, Some(2)), None);
    assert_eq!(reject(HasVersion(build_version(2)), Some(2)), Some(WrongCondition));
    assert_eq!(reject(HasVersion(build_version(2)), Some(1)), Some(StaleRead));
    assert_eq!(reject(HasVersion(build_version(2)), Some(3)), Some(WrongValue));
    assert_eq!(reject(IsPresent, None), Some(MissingKey));
}

#[test]
fn rejected_write_never_takes_effect() {
    let mut history = build_first_put().add_put(2, 3, None).add_get(Some(2), 5, 6);
    assert_eq!(history.find_violation(), None);
    history.writes[1].is_rejected = true;
    assert_eq!(history.find_violation(), Some(WrongValue));
}
