//! A holder's deadlines count from its own failure, whatever the age of the epoch, and the rebuild
//! of its slot does not wait for it.

use crate::fixture::*;

#[test]
fn holder_that_restarts_in_an_old_epoch_keeps_its_slot() {
    run_on_range(16, async |cluster, _, _| {
        put_value(cluster, 0, KEY).await;
        let mut last_change = (get_descriptor(cluster), cluster.get_time());
        wait_until(cluster, "the epoch is older than the deadline of Sync", || {
            if get_descriptor(cluster) != last_change.0 {
                last_change = (get_descriptor(cluster), cluster.get_time());
            }
            cluster.get_time() > last_change.1 + 25 * FAILURE_TIMEOUT
        })
        .await;
        let holders = cluster.list_holders(KEY.as_bytes());
        change_epoch(cluster, holders[7]).await;
        assert_eq!(cluster.list_holders(KEY.as_bytes()), holders);
    });
}

#[test]
fn holder_that_answers_no_survey_is_replaced_although_epochs_keep_changing() {
    // A refusal, as after a disk failure, raises no suspicion. The delay exceeds the timeout of a survey.
    for verdict in [Verdict::Unsupported, Verdict::Delay(3 * FAILURE_TIMEOUT)] {
        run_on_range(16, async |cluster, holders, _| {
            let failed = holders[7];
            cluster.get_network().add_filter(move |message| match message.decode_range_request() {
                Some(RangeRequest::Survey(_)) if message.target == failed => verdict,
                _ => Verdict::Deliver,
            });
            for _ in 0..6 {
                change_epoch(cluster, holders[3]).await;
                cluster.sleep(FAILURE_TIMEOUT).await;
            }
            assert!(!cluster.list_holders(KEY.as_bytes()).contains(&failed), "{verdict:?}");
        });
    }
}

#[test]
fn new_holder_stops_asking_the_silent_earlier_holder() {
    const KEY_COUNT: usize = 120;
    const VALUE_BYTES: usize = 100_000;
    let options = ClusterOptions { durability_check_share: 0.0, ..ClusterOptions::default() };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        // Slowly enough that the range does not split for its load.
        for index in 0..KEY_COUNT {
            let value = Some(cluster.generate_value(VALUE_BYTES));
            cluster.write(0, Write { key: format!("{KEY}/{index}").into(), value }).await.unwrap();
            cluster.sleep(Duration::from_secs(1)).await;
        }
        wait_until_stable(cluster).await;
        assert_eq!(cluster.list_ranges().len(), 1);
        let failed = cluster.list_holders(KEY.as_bytes())[7];
        isolate_peers(cluster, &[failed]);
        cluster.sleep(5 * FAILURE_TIMEOUT).await;

        // A peer that joins now never hears of that failure.
        let spare = cluster.add_peer(Default::default());
        wait_until_replaced(cluster, failed).await;
        let start = cluster.get_time();
        wait_until(cluster, "the slot is rebuilt", || {
            let stored_bytes = cluster.get_node(spare).unwrap().get_status().stored_bytes;
            stored_bytes >= (KEY_COUNT * VALUE_BYTES / 10) as u64
        })
        .await;
        let duration = cluster.get_time() - start;
        assert!(duration < 6 * FAILURE_TIMEOUT, "the rebuild took {duration:?} of virtual time");
    });
}
