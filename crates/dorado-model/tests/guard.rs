//! Checks that a guarded write replaces no acknowledged write that is newer than its base.

use dorado_model::{
    guard::{
        GuardModel, KEEPS_NEWER_WRITES, KEEPS_VALUES_DELETED,
        Mutation::{self, *},
        WriteKind::{self, *},
    },
    search::check_model,
};

/// Requires that the rules are safe, and that each of `mutations` is not.
fn check_writers(kinds: &[WriteKind], epoch_count: u64, mutations: &[Mutation]) {
    check_variants(kinds, |mutation| GuardModel::new(kinds, epoch_count, mutation), mutations);
}

fn check_variants(
    kinds: &[WriteKind],
    create_model: impl Fn(Option<Mutation>) -> GuardModel,
    mutations: &[Mutation],
) {
    let report = check_model(create_model(None));
    println!("{kinds:?}: {report}");
    assert!(report.counterexample.is_none(), "{report}");
    assert!(report.witnesses.contains("every write acknowledged"), "{report}");
    for mutation in mutations {
        let report = check_model(create_model(Some(*mutation)));
        let property = report.counterexample.map(|counterexample| counterexample.property);
        assert_eq!(property, Some(KEEPS_NEWER_WRITES), "{mutation:?}");
    }
}

#[test]
fn two_guarded_puts_while_holders_change() {
    let mutations = [
        NoCheckBeforeCommit,
        IgnorePendingFragments,
        BallotWithoutEpoch,
        BallotNeverExpires,
        AnyEntryIsSuccessor,
    ];
    check_writers(&[GuardedPut, GuardedPut], 2, &mutations);
}

#[test]
fn retried_put_and_another_guarded_put_while_holders_change() {
    let kinds = [GuardedPut, GuardedPut];
    let create_model = |mutation| GuardModel::new(&kinds, 2, mutation).enable_retries();
    check_variants(&kinds, create_model, &[AdoptOutbidEntry, AdoptExpiredEntry]);
}

#[test]
fn retried_put_and_a_guarded_delete_while_holders_change() {
    let kinds = [GuardedPut, GuardedDelete];
    let create_model = |mutation| GuardModel::new(&kinds, 2, mutation).enable_retries();
    check_variants(&kinds, create_model, &[]);
    let report = check_model(create_model(Some(DeleteBelowIdenticalBallot)));
    let property = report.counterexample.map(|counterexample| counterexample.property);
    assert_eq!(property, Some(KEEPS_VALUES_DELETED));
}

/// The third epoch replaces a holder of the second ballot, so an inspection can miss its fragments.
#[test]
#[should_panic(expected = "no second version of a put outranks")]
fn retried_put_stays_deleted_after_the_holders_of_its_second_ballot_are_replaced() {
    let kinds = [GuardedPut, GuardedDelete];
    check_variants(&kinds, |mutation| GuardModel::new(&kinds, 3, mutation).enable_retries(), &[]);
}

#[test]
fn guarded_delete_and_two_guarded_puts() {
    check_writers(&[GuardedPut, GuardedPut, GuardedDelete], 1, &[]);
}

#[test]
fn guarded_writes_and_an_unguarded_put() {
    check_writers(&[GuardedPut, GuardedDelete, Put], 2, &[NoUnguardedFlag]);
}

#[test]
fn guarded_put_and_two_unguarded_puts() {
    check_writers(
        &[AtomicPut, StoringPut, GuardedPut],
        2,
        &[IgnoreInterveningPuts, IgnoreLaterBallots],
    );
}

#[test]
fn guarded_delete_and_two_unguarded_puts() {
    check_writers(&[Put, Put, GuardedDelete], 1, &[]);
}

#[test]
fn guarded_put_and_an_unguarded_put_and_delete() {
    check_writers(&[StoringPut, Delete, GuardedPut], 1, &[NoUnguardedPutFlag]);
}

#[test]
fn two_guarded_puts_and_an_unguarded_delete_after_the_last_ballot_of_an_epoch() {
    let kinds = [GuardedPut, GuardedPut, Delete];
    let create_model = |mutation| GuardModel::new(&kinds, 2, mutation).exhaust_ballots();
    check_variants(&kinds, create_model, &[CommitAnyBallot]);
}

#[test]
fn two_guarded_puts_and_an_unguarded_put_that_releases_fragments() {
    check_writers(&[GuardedPut, GuardedPut, AtomicPut], 1, &[UnguardedEntryIsSuccessor]);
}
