//! Checks that the register of a key is linearizable, and that it needs each of its rules.

use std::collections::BTreeSet;

use dorado_model::{
    register::{
        Action::*,
        Event::{self, *},
        IS_LINEARIZABLE, KEEPS_FRAGMENTS, KEEPS_SETTLED,
        Mutation::{self, *},
        Operation::{self, *},
        RegisterModel,
    },
    search::{Model, check_model},
};

const DEFAULT: RegisterModel = RegisterModel {
    holder_count: 3,
    has_initial_value: true,
    operations: &[],
    stalled_writer_count: 0,
    max_prepare_count: 3,
    events: &[],
    other_tombstone_counter: 0,
    tracks_fragments: false,
    tracks_bases: false,
    mutation: None,
};
const ABSENT_KEY: RegisterModel = RegisterModel { has_initial_value: false, ..DEFAULT };

/// Requires that the rules are safe, and that each of `mutations` is not.
fn check_variants(model: RegisterModel, mutations: &[Mutation]) {
    let report = check_model(model);
    println!("{:?} {:?}: {report}", model.operations, model.events);
    assert!(report.counterexample.is_none(), "{report}");
    assert!(report.witnesses.contains("every event and response"), "{report}");
    for &mutation in mutations {
        let report = check_model(RegisterModel { mutation: Some(mutation), ..model });
        println!("{mutation:?}: {report}");
        let expected = match mutation {
            SealOnlyTombstones => KEEPS_SETTLED,
            _ if model.tracks_fragments => KEEPS_FRAGMENTS,
            _ => IS_LINEARIZABLE,
        };
        let property = report.counterexample.map(|counterexample| counterexample.property);
        assert_eq!(property, Some(expected), "{mutation:?}");
    }
}

#[test]
fn two_swaps_across_a_restart() {
    let model = RegisterModel { operations: &[Swap, Swap], events: &[Restart], ..DEFAULT };
    check_variants(model, &[IgnorePromises, AcceptAcrossEpochs, TrustHighestEntry]);
}

#[test]
fn two_inserts_with_many_ballots() {
    let model = RegisterModel { operations: &[Insert, Insert], max_prepare_count: 5, ..ABSENT_KEY };
    check_variants(model, &[UnequalPromises, SpreadHighestEntry]);
}

#[test]
fn put_swap_and_read_across_a_split() {
    let model = RegisterModel { operations: &[Put, Swap, Read], events: &[Split], ..DEFAULT };
    check_variants(model, &[ForgetConditions]);
}

/// Checks a race of three writes that continues in a second epoch.
fn check_race(operations: &'static [Operation; 3]) {
    check_variants(RegisterModel { operations, events: &[Split], ..DEFAULT }, &[]);
}

#[test]
fn swap_and_two_puts() {
    check_race(&[Swap, Put, Put]);
}

#[test]
fn swap_a_put_and_a_delete() {
    check_race(&[Swap, Put, Delete]);
}

#[test]
fn two_swaps_and_a_put() {
    check_race(&[Swap, Swap, Put]);
}

#[test]
fn two_swaps_and_a_delete() {
    check_race(&[Swap, Swap, Delete]);
}

#[test]
fn conditional_delete_a_swap_and_a_put() {
    check_race(&[DeleteIfPresent, Swap, Put]);
}

#[test]
fn conditional_delete_and_two_swaps() {
    check_race(&[Swap, Swap, DeleteIfUnchanged]);
}

#[test]
fn conditional_delete_and_two_puts() {
    check_race(&[Put, Put, DeleteIfUnchanged]);
}

#[test]
#[ignore = "needs 2 GB"]
fn two_puts_a_delete_and_a_read() {
    check_variants(RegisterModel { operations: &[Put, Delete, Put, Read], ..DEFAULT }, &[]);
}

#[test]
fn two_swaps_while_two_of_four_holders_are_replaced() {
    let model = RegisterModel {
        operations: &[Swap, Swap],
        events: &[Replacement; 2],
        holder_count: 4,
        ..DEFAULT
    };
    check_variants(model, &[CountCopies]);
}

#[test]
fn retried_put_stays_deleted_after_the_holders_of_its_second_ballot_are_replaced() {
    let model = RegisterModel {
        operations: &[Insert, DeleteIfPresent],
        events: &[Replacement; 2],
        max_prepare_count: 4,
        ..ABSENT_KEY
    };
    check_variants(model, &[RepeatUnknownWrite]);
}

#[test]
fn put_and_delete_during_a_purge() {
    let model = RegisterModel {
        operations: &[Put, Delete],
        events: &[PurgeStep; 3],
        max_prepare_count: 4,
        ..DEFAULT
    };
    check_variants(model, &[SealOnlyTombstones]);
}

/// The deletes of other keys start a purge that seals the counter of the racing writes.
const SEALED_RACE: RegisterModel = RegisterModel {
    events: &[PurgeStep; 3],
    stalled_writer_count: 2,
    other_tombstone_counter: 2,
    ..DEFAULT
};

#[test]
fn two_puts_share_a_counter_that_a_purge_seals() {
    let model = RegisterModel {
        operations: &[Put, Put],
        events: &[PurgeStep; 2],
        tracks_fragments: true,
        ..SEALED_RACE
    };
    check_variants(model, &[]);
}

#[test]
fn put_and_swap_share_a_counter_that_a_purge_seals() {
    for operations in [&[Put, Swap], &[Swap, Put]] {
        check_variants(RegisterModel { operations, ..SEALED_RACE }, &[]);
    }
}

#[test]
fn put_and_delete_share_a_counter_that_a_purge_seals() {
    check_variants(RegisterModel { operations: &[Put, Delete], ..SEALED_RACE }, &[IgnoreSeal]);
}

#[test]
fn two_deletes_share_a_counter_that_a_purge_seals() {
    check_variants(RegisterModel { operations: &[Delete, Delete], ..SEALED_RACE }, &[]);
}

#[test]
fn base_ends_with_a_put_between_two_deletes_of_its_counter() {
    let model = RegisterModel {
        operations: &[Delete, Put, Delete],
        stalled_writer_count: 3,
        tracks_bases: true,
        ..DEFAULT
    };
    check_variants(model, &[]);
}

#[test]
fn base_ends_with_a_put_and_a_delete_that_began_before_the_floor_rose() {
    let operations = &[Put, Delete];
    let model =
        RegisterModel { operations, has_initial_value: false, tracks_bases: true, ..SEALED_RACE };
    check_variants(model, &[]);
}

#[test]
fn base_ends_with_a_read_of_an_overwritten_put() {
    let model = RegisterModel {
        operations: &[Put, Delete, Read],
        events: &[PurgeStep],
        other_tombstone_counter: 2,
        tracks_bases: true,
        ..ABSENT_KEY
    };
    check_variants(model, &[]);
}

#[test]
fn sealed_put_starts_again_only_if_no_holder_has_it() {
    let model = RegisterModel {
        operations: &[Put, DeleteIfPresent],
        events: &[PurgeStep; 2],
        max_prepare_count: 4,
        other_tombstone_counter: 1,
        ..ABSENT_KEY
    };
    check_variants(model, &[QuorumIsUnanimous]);
}

#[test]
fn insert_with_a_base_outlasts_the_purge_of_other_keys() {
    let model = RegisterModel {
        operations: &[Put, InsertWithBase, DeleteIfPresent],
        stalled_writer_count: 1,
        other_tombstone_counter: 2,
        events: &[PurgeStep; 3],
        ..ABSENT_KEY
    };
    check_variants(model, &[]);
}

#[test]
fn insert_and_its_delete_during_a_purge() {
    let model = RegisterModel {
        operations: &[Insert, DeleteIfPresent],
        events: &[PurgeStep; 3],
        ..ABSENT_KEY
    };
    check_variants(model, &[IgnorePurge]);
}

#[test]
fn insert_with_a_base_replaces_no_later_delete_during_a_purge() {
    let model = RegisterModel {
        operations: &[InsertWithBase, Put, DeleteIfPresent],
        events: &[PurgeStep; 3],
        ..ABSENT_KEY
    };
    check_variants(model, &[IgnorePurge]);
}

/// The insert's first prepare misses the only holder with the tombstone. Raising its base to `sealed`
/// then would let it replace that tombstone.
#[test]
fn insert_with_a_base_replaces_no_delete_that_is_chosen_after_the_seal() {
    let mut model = RegisterModel {
        operations: &[InsertWithBase, Put, DeleteIfPresent],
        events: &[PurgeStep; 2],
        ..ABSENT_KEY
    };
    let prepare = |client, mask| Prepare { client, mask, is_retry: true };
    let accept = |proposal, holder| Accept { proposal, holder };
    let schedule = [
        [prepare(Some(1), 0b011), accept(0, 0)],
        [prepare(Some(2), 0b011), accept(1, 0)],
        [EndEpoch { holder: 0 }; 2],
        [prepare(Some(0), 0b110), prepare(None, 0b011)],
        [accept(1, 0), accept(1, 1)],
        [Inspect { client: 2, mask: 0b011 }, prepare(Some(0), 0b011)],
        [accept(2, 0), accept(2, 1)],
    ];
    let apply_action = |state, action| model.apply_action(&state, action).expect("it is enabled");
    let state =
        schedule.concat().into_iter().fold(model.clone().create_initial_state(), apply_action);
    let violation = model.find_violation(&state);
    assert_eq!(violation, None, "the insert has replaced a delete that is later than its base");
}

#[test]
fn fragments_of_a_put_and_a_swap_survive_garbage_collection_and_a_rollback() {
    let model = RegisterModel {
        operations: &[Put, Swap],
        events: &[Rollback],
        tracks_fragments: true,
        ..DEFAULT
    };
    check_variants(model, &[CollectCurrentEpoch]);
}

#[test]
fn fragments_of_a_retried_put_survive_garbage_collection_after_a_split() {
    let model =
        RegisterModel { operations: &[Put], events: &[Split], tracks_fragments: true, ..DEFAULT };
    check_variants(model, &[CollectBeforeDecision, StoreOnce, ReleaseOnAccept]);
}

#[test]
fn repeated_upload_competes_with_its_first_attempt_and_a_delete() {
    let operations = &[Upload, Upload, DeleteIfPresent];
    check_variants(RegisterModel { operations, tracks_bases: true, ..ABSENT_KEY }, &[]);
}

#[test]
fn fragments_of_two_equal_uploads_survive_garbage_collection() {
    let model = RegisterModel {
        operations: &[Upload, Upload],
        events: &[Split],
        tracks_fragments: true,
        ..ABSENT_KEY
    };
    check_variants(model, &[]);
}

/// This model has too many states to visit, so it follows pseudorandom schedules.
#[test]
fn sampled_schedules_of_seven_clients_with_every_event() {
    let model = RegisterModel {
        holder_count: 4,
        operations: &[Put, Swap, Delete, Upload, Upload, Insert, Read],
        max_prepare_count: 40,
        events: &[
            Rollback,
            Replacement,
            PurgeStep,
            PurgeStep,
            PurgeStep,
            Replacement,
            Split,
            Restart,
        ],
        other_tombstone_counter: 2,
        tracks_fragments: true,
        tracks_bases: true,
        ..DEFAULT
    };
    assert!(sample_schedules(model, 20_000).contains("every event and response"));
}

/// Every three writes start with one counter, and meet a purge and the loss of a disk in each order.
#[test]
fn sampled_schedules_of_every_race_of_three_stalled_writes() {
    let writes = [Put, Delete, Upload, InsertWithBase, Swap, DeleteIfPresent];
    let event_orders: [&[Event]; 4] = [
        &[PurgeStep; 6],
        &[Replacement, PurgeStep, PurgeStep, PurgeStep],
        &[PurgeStep, Rollback, PurgeStep, PurgeStep],
        &[PurgeStep, PurgeStep, Replacement, PurgeStep],
    ];
    for index in 0..writes.len().pow(3) {
        let [first, second, third] =
            [0, 1, 2].map(|digit| writes[index / writes.len().pow(digit) % writes.len()]);
        let operations = vec![first, second, third, Read, Read].leak();
        for (events, has_initial_value) in
            event_orders.into_iter().flat_map(|events| [(events, false), (events, true)])
        {
            let model = RegisterModel {
                holder_count: 4,
                has_initial_value,
                operations,
                stalled_writer_count: 3,
                max_prepare_count: 16,
                events,
                other_tombstone_counter: 2,
                tracks_fragments: true,
                tracks_bases: true,
                mutation: None,
            };
            sample_schedules(model, 40);
        }
    }
}

/// Requires that pseudorandom schedules are safe, and returns the witnesses of their last states.
fn sample_schedules(mut model: RegisterModel, schedule_count: usize) -> BTreeSet<&'static str> {
    let (mut random, mut witnesses) = (1_u64, BTreeSet::new());
    for _ in 0..schedule_count {
        let mut state = model.create_initial_state();
        let (mut actions, mut schedule) = (model.list_actions(&state), Vec::new());
        while !actions.is_empty() {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let action = actions.swap_remove((random >> 33) as usize % actions.len());
            // Most steps are prepares, which would preempt nearly every accept.
            if matches!(action, Prepare { .. }) && random >> 61 > 0 {
                continue;
            }
            let Some(next) = model.apply_action(&state, action) else { continue };
            schedule.push(action);
            assert_eq!(model.find_violation(&next), None, "{model:?} {schedule:?}");
            (actions, state) = (model.list_actions(&next), next);
        }
        model.record_witnesses(&state, &mut witnesses);
    }
    witnesses
}
