//! Writes of one key that share a counter. The checks of the history find the violations.

use dorado_sim::{CounterRace, PurgeStep};

use crate::fixture::*;

/// Write ids are random, so one race has the relevant order with a probability of a third or more.
const RACE_COUNT: usize = 16;

/// Runs races of a put for each true of `kinds`, and a delete for each false.
fn run_races(kinds: &[bool], purge_step: Option<PurgeStep>) {
    run_on_range_without_spares(17, async |cluster, holders, outsiders| {
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        if purge_step.is_none() {
            // With these entries, the tombstones start no purge.
            put_values(cluster, holders[0], 4 * RACE_COUNT, 20).await;
        }
        let mut ordered_count = 0;
        for index in 0..RACE_COUNT {
            let key = format!("race/{index}");
            let writers = outsiders.iter().copied().zip(kinds.iter().copied()).collect();
            let race = CounterRace { key: key.into(), writers, reader: holders[1], purge_step };
            let start_purge = async {
                for index in 0..RACE_COUNT {
                    delete_key(cluster, holders[0], &format!("other/{index}")).await;
                }
            };
            ordered_count += usize::from(cluster.run_counter_race(&race, start_purge).await);
            wait_until_stable(cluster).await;
        }
        // The epochs for the fragments of a stalled put can postpone a purge.
        assert!(2 * ordered_count > RACE_COUNT, "only {ordered_count} races had their order");
    });
}

#[test]
fn sealed_put_takes_no_second_version_while_a_holder_has_its_first() {
    run_races(&[true, true], Some(PurgeStep::Seal));
}

#[test]
fn base_of_a_tombstone_ends_with_a_put_and_a_delete_of_its_counter() {
    run_races(&[false, true, false], None);
}

#[test]
fn base_above_the_floor_ends_with_a_put_and_a_delete_below_it() {
    run_races(&[true, false], Some(PurgeStep::Floor));
}
