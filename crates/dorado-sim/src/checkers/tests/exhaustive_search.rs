//! Compares the linearizability checker with a search of every order, on small random histories.

use dorado_node::Condition;

use super::build_version;
use crate::{History, Random, history::Tick};

const HISTORY_COUNT: usize = 50_000;

#[derive(Clone, Copy, Debug)]
enum Action {
    Put(u64),
    Delete(u64),
    Get(Option<u64>),
    /// An acknowledged put of the first counter, which required the second or no value.
    PutIf(u64, Option<u64>),
    /// A rejected write, which found this value.
    Reject(Option<u64>),
}

#[derive(Clone, Copy, Debug)]
struct Operation {
    action: Action,
    invoked: Tick,
    returned: Option<Tick>,
}

/// `counter` is the highest known version so far, and `value` the version that a get returns.
fn has_linearization(remaining: &[Operation], counter: u64, value: Option<u64>) -> bool {
    let Some(first_return) = remaining.iter().filter_map(|operation| operation.returned).min()
    else {
        return true;
    };
    remaining.iter().enumerate().any(|(index, operation)| {
        let (counter, value) = match operation.action {
            _ if operation.invoked > first_return => return false,
            Action::Delete(_) if operation.returned.is_none() => (counter, None),
            Action::Delete(next) if next > counter => (next, None),
            Action::Put(next) if next > counter => (next, Some(next)),
            Action::PutIf(next, expected) if next > counter && expected == value => {
                (next, Some(next))
            }
            Action::Get(answer) | Action::Reject(answer) if answer == value => (counter, value),
            _ => return false,
        };
        has_linearization(&[&remaining[..index], &remaining[index + 1..]].concat(), counter, value)
    })
}

/// Returns a correct history, except that each get and condition sees a random value with some probability.
fn generate_operations(random: &mut Random, has_conditions: bool) -> Vec<Operation> {
    let (mut value, mut put_counters) = (None, vec![None]);
    let generate_operation = |counter: u64| {
        let seen =
            if random.generate_bool(0.4) { random.choose_item(&put_counters) } else { value };
        let action = match random.generate_below(if has_conditions { 10 } else { 7 }) {
            0 | 1 => Action::Put(counter),
            2 | 3 => Action::Delete(counter),
            4..=6 => Action::Get(seen),
            7 | 8 => Action::PutIf(counter, seen),
            _ => Action::Reject(seen),
        };
        match action {
            Action::Put(_) | Action::PutIf(..) => {
                value = Some(counter);
                put_counters.push(value);
            }
            Action::Delete(_) => value = None,
            Action::Get(_) | Action::Reject(_) => {}
        }
        // The low bits make every tick distinct.
        let [before, after] = [(); 2].map(|()| random.choose_item(&[0, 0, 1, 2, 4]));
        let has_returned =
            !matches!(action, Action::Put(_) | Action::Delete(_)) || random.generate_bool(0.7);
        let returned = has_returned.then_some((counter + 4 + after) * 64 + 32 + counter);
        Operation { action, invoked: (counter + 4 - before) * 64 + counter, returned }
    };
    let mut operations: Vec<_> = (1..=9).map(generate_operation).collect();
    operations.sort_by_key(|operation| operation.invoked);
    operations
}

fn build_history(operations: &[Operation]) -> History {
    let add_operation = |history: History, &Operation { action, invoked, returned }| match action {
        Action::Put(counter) => history.add_put(counter, invoked, returned),
        Action::Delete(counter) => history.add_delete(counter, invoked, returned),
        Action::Get(answer) => history.add_get(answer, invoked, returned.unwrap()),
        Action::PutIf(counter, expected) => {
            let condition =
                expected.map(build_version).map_or(Condition::IsAbsent, Condition::HasVersion);
            history.add_put(counter, invoked, returned).with_condition(condition)
        }
        Action::Reject(current) => {
            let condition = Condition::HasVersion(build_version(0));
            history.add_rejection(condition, current, invoked, returned.unwrap())
        }
    };
    operations.iter().fold(History::default(), add_operation)
}

/// Returns the number of histories that are not linearizable, and those that the checker accepts.
fn compare_with_search(has_conditions: bool) -> (usize, Vec<Vec<Operation>>) {
    let mut random = Random::from_seed(0);
    let (mut wrong_count, mut missed_histories) = (0, Vec::new());
    for _ in 0..HISTORY_COUNT {
        let operations = generate_operations(&mut random, has_conditions);
        let violation = build_history(&operations).find_violation();
        if has_linearization(&operations, 0, None) {
            assert_eq!(violation, None, "{operations:?}");
        } else {
            wrong_count += 1;
            missed_histories.extend(violation.is_none().then_some(operations));
        }
    }
    assert!(wrong_count > HISTORY_COUNT / 20, "only {wrong_count} histories were wrong");
    (wrong_count, missed_histories)
}

#[test]
fn checker_agrees_with_exhaustive_search() {
    let (_, missed_histories) = compare_with_search(false);
    assert!(missed_histories.is_empty(), "{:?}", missed_histories[0]);
}

/// The checker does not know the versions of the puts that only a condition has seen.
#[test]
fn checker_finds_nearly_every_wrong_history_with_conditions() {
    let (wrong_count, missed_histories) = compare_with_search(true);
    println!("missed {} of {wrong_count}", missed_histories.len());
    assert!(missed_histories.len() * 100 < wrong_count, "{:?}", missed_histories[0]);
}
