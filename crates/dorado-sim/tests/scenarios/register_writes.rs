//! Writes that compete for one key, with the conditions of uploads, imports and `delete-range`.

use std::collections::BTreeMap;

use dorado_node::{Condition, WriteReceipt, WriteRequest};
use futures::future::{join, join_all};

use crate::fixture::*;

const CONFLICT: Result<WriteReceipt, ClientError> =
    Err(ClientError::Request(RequestError::ConditionFailed { current: None }));

/// Makes every conflict equal to [`CONFLICT`].
fn erase_version(result: Result<WriteReceipt, ClientError>) -> Result<WriteReceipt, ClientError> {
    match result {
        Err(ClientError::Request(RequestError::ConditionFailed { .. })) => CONFLICT,
        result => result,
    }
}

async fn read_base(cluster: &Cluster, peer: usize, key: &str) -> Version {
    let (keys, timeout) = ([key.into()], cluster.get_options().request_timeout);
    let request = cluster
        .run_request(peer, "read_bases", async move |node| node.read_bases(&keys, timeout).await);
    request.await.unwrap()[0].version
}

async fn write_with_base(
    cluster: &Cluster,
    peer: usize,
    write: Write,
    base: Version,
) -> Result<WriteReceipt, ClientError> {
    let request = WriteRequest { write, condition: Condition::HasBase(base) };
    erase_version(
        cluster.write_with_timeout(peer, request, cluster.get_options().request_timeout).await,
    )
}

/// Puts a new value at `KEY`, with its present base. Only a purge excuses a conflict.
async fn put_conditional(cluster: &Cluster, peer: usize) -> Result<WriteReceipt, ClientError> {
    loop {
        let counters = get_descriptor(cluster).counters;
        let base = read_base(cluster, peer, KEY).await;
        let result = write_with_base(cluster, peer, build_put(cluster, KEY), base).await;
        if result != CONFLICT || get_descriptor(cluster).counters == counters {
            return result;
        }
    }
}

fn build_write(cluster: &Cluster, is_delete: bool) -> Write {
    Write { key: KEY.into(), value: (!is_delete).then(|| cluster.generate_value(100)) }
}

/// Delays the commits that `writer` sends.
fn delay_commits(cluster: &Cluster, writer: usize, delay: Duration) -> FaultId {
    cluster.get_network().add_filter(move |message| match message.decode_range_request() {
        Some(RangeRequest::CommitEntries(_)) if message.source == writer => Verdict::Delay(delay),
        _ => Verdict::Deliver,
    })
}

#[test]
fn exactly_one_of_the_concurrent_puts_of_a_base_is_acknowledged() {
    run_on_range(16, async |cluster, _, _| {
        for key_index in 0..20 {
            let key = &format!("{KEY}/{key_index}");
            let base = read_base(cluster, 0, key).await;
            let puts = (0..4).map(async |peer| {
                cluster.sleep(Duration::from_millis(5 * key_index * peer as u64)).await;
                let (write, mut base) = (build_put(cluster, key), base);
                // Like an upload, it writes again if it finds its own value after a conflict.
                loop {
                    let result = write_with_base(cluster, peer, write.clone(), base).await;
                    match cluster.get(peer, write.key.clone()).await.unwrap() {
                        _ if result != CONFLICT => return result,
                        Some(record) if Some(&record.value) != write.value.as_ref() => {
                            return result;
                        }
                        record => base = record.map_or(base, |record| record.version),
                    }
                }
            });
            let results = join_all(puts).await;
            let versions: Vec<_> =
                results.iter().flatten().map(|receipt| receipt.version).collect();
            let record = cluster.get(0, key.as_str().into()).await.unwrap().unwrap();
            assert_eq!(versions, [record.version], "{results:?}");
        }
    });
}

#[test]
fn put_succeeds_after_contention_while_a_holder_is_down() {
    run_on_range(14, async |cluster, holders, _| {
        cluster.crash_peer(holders[13], CrashKind::Kill);
        for _ in 0..100 {
            join_all(holders[..4].iter().map(|&peer| put_conditional(cluster, peer))).await;
        }
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let result = put_conditional(cluster, holders[0]).await;
        assert_ne!(result, CONFLICT, "a conditional put of an idle key has a conflict");
        result.unwrap();
        cluster.start_peer(holders[13]);
    });
}

#[test]
fn put_is_not_acknowledged_while_a_higher_ballot_may_commit() {
    run_on_range(16, async |cluster, _, outsiders| {
        let base = read_base(cluster, outsiders[0], KEY).await;
        let puts = (0..2).map(async |index| {
            delay_commits(cluster, outsiders[index], FAILURE_TIMEOUT);
            cluster.sleep(FAILURE_TIMEOUT / 3 * index as u32).await;
            write_with_base(cluster, outsiders[index], build_put(cluster, KEY), base).await
        });
        let results = join_all(puts).await;
        assert_eq!(results[0], CONFLICT);
        assert_eq!(get_version(cluster, 0).await, Ok(Some(results[1].clone().unwrap().version)));
    });
}

#[test]
fn refused_put_with_an_entry_on_two_holders_does_not_replace_a_later_put() {
    run_on_range(16, async |cluster, holders, outsiders| {
        let (refused_writer, writer) = (outsiders[0], outsiders[1]);
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        for _ in 0..8 {
            let minority = holders[..2].to_vec();
            let fault = block_requests(cluster, move |message, request| match request {
                RangeRequest::CommitEntries(_) => {
                    message.source != writer && !minority.contains(&message.target)
                }
                _ => message.source != refused_writer && minority.contains(&message.target),
            });
            let base = read_base(cluster, writer, KEY).await;
            write_with_base(cluster, refused_writer, build_put(cluster, KEY), base)
                .await
                .unwrap_err();
            let refused_version = read_durable_version(cluster, holders[0]).unwrap();
            let receipt = write_with_base(cluster, writer, build_put(cluster, KEY), base).await;
            cluster.get_network().remove_fault(fault);
            let version = Some(receipt.unwrap().version);
            assert_eq!(get_version(cluster, holders[0]).await, Ok(version));
            let has_version = |&holder: &usize| read_durable_version(cluster, holder) == version;
            wait_until(cluster, "the later put is everywhere", || holders.iter().all(has_version))
                .await;
            assert_ne!(refused_version, base);
        }
    });
}

#[test]
fn late_commit_does_not_replace_a_newer_write() {
    run_on_range(16, async |cluster, _, outsiders| {
        let (late_writer, writer) = (outsiders[0], outsiders[1]);
        let commits = record_requests(cluster, move |message, request| {
            let is_commit = matches!(request, Request::Range(_, RangeRequest::CommitEntries(_)));
            (is_commit && message.source == late_writer).then_some(())
        });
        delay_commits(cluster, late_writer, FAILURE_TIMEOUT * 3 / 2);
        for index in 0..24 {
            if index % 4 == 3 {
                put_conditional(cluster, writer).await.unwrap();
            }
            let base = read_base(cluster, writer, KEY).await;
            commits.lock().clear();
            let late_write =
                write_with_base(cluster, late_writer, build_write(cluster, index >= 12), base);
            let newer_write = async {
                // A purge can end the late write before it sends a commit.
                let _ =
                    cluster.wait_until(3 * FAILURE_TIMEOUT, || !commits.lock().is_empty()).await;
                match index % 3 {
                    0 => put_value(cluster, writer, KEY).await,
                    1 => delete_key(cluster, writer, KEY).await,
                    _ => put_conditional(cluster, writer).await.unwrap().version,
                }
            };
            let (_, version) = join(late_write, newer_write).await;
            assert_eq!(get_version(cluster, writer).await, Ok((index % 3 != 1).then_some(version)));
        }
    });
}

#[test]
fn late_request_does_not_replace_a_newer_write_even_after_its_purge() {
    run_on_range(14, async |cluster, _, _| {
        let absent_base = read_base(cluster, 0, KEY).await;
        let first_version = put_conditional(cluster, 0).await.unwrap().version;
        let assert_conflicts = async || {
            for (base, is_delete) in
                [(absent_base, false), (first_version, false), (first_version, true)]
            {
                let write = build_write(cluster, is_delete);
                assert_eq!(write_with_base(cluster, 1, write, base).await, CONFLICT);
            }
        };
        put_conditional(cluster, 0).await.unwrap();
        assert_conflicts().await;
        delete_key(cluster, 0, KEY).await;
        assert_conflicts().await;
        wait_until(cluster, "the purge ends", || get_descriptor(cluster).counters.purged > 0).await;
        assert_conflicts().await;
        assert_eq!(get_version(cluster, 0).await, Ok(None));
        put_conditional(cluster, 0).await.unwrap();
    });
}

#[test]
fn key_takes_many_conditional_puts_in_one_epoch() {
    run_on_range(14, async |cluster, _, _| {
        for _ in 0..150 {
            put_conditional(cluster, 0).await.unwrap();
        }
    });
}

#[test]
fn identical_concurrent_puts_are_all_acknowledged() {
    run_on_range(16, async |cluster, _, _| {
        let (write, base) = (build_put(cluster, KEY), read_base(cluster, 0, KEY).await);
        // They are left out of the history, whose checker allows no two writes one version.
        let puts = (0..16).map(|peer| {
            let request =
                WriteRequest { write: write.clone(), condition: Condition::HasBase(base) };
            cluster.run_request(peer, "write", async move |node| {
                node.write(request, 3 * FAILURE_TIMEOUT).await
            })
        });
        let results = join_all(puts).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        let get =
            cluster.run_request(0, "get", async |node| node.get(KEY.into(), FAILURE_TIMEOUT).await);
        assert_eq!(get.await.unwrap().map(|record| record.value), write.value);
        put_value(cluster, 0, KEY).await;
    });
}

#[test]
fn put_through_a_peer_with_an_old_descriptor_outranks_its_base() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let writer = outsiders[0];
        block_placement(cluster, writer);
        read_base(cluster, writer, KEY).await;
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(_)) if [message.source, message.target].contains(&writer) => {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        change_epoch(cluster, holders[13]).await;
        let base = put_conditional(cluster, holders[0]).await.unwrap().version;
        write_with_base(cluster, writer, build_put(cluster, KEY), base).await.unwrap();
    });
}

/// Returns the senders of the commits from now on.
fn record_committers(cluster: &Cluster) -> Arc<Mutex<Vec<usize>>> {
    record_requests(cluster, |message, request| {
        matches!(request, Request::Range(_, RangeRequest::CommitEntries(_)))
            .then_some(message.source)
    })
}

/// The refused put may have an entry on a few holders, which the delete's version need not outrank.
#[test]
fn batch_refuses_the_successor_of_a_write_that_may_still_take_effect() {
    run_on_range(16, async |cluster, holders, outsiders| {
        let writer = outsiders[0];
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        let committers = record_committers(cluster);
        let fault = block_requests(cluster, {
            let committers = committers.clone();
            move |message, request| {
                message.source == writer
                    && (matches!(request, RangeRequest::CommitEntries(_))
                        || committers.lock().contains(&writer))
            }
        });
        let writes = vec![build_write(cluster, false), build_write(cluster, true)];
        let write_batch =
            async |node: dorado_node::Node| Ok(node.write_batch(writes, STEP_TIMEOUT).await);
        let overtake_put = async {
            wait_until(cluster, "the commit is sent", || committers.lock().contains(&writer)).await;
            change_epoch(cluster, holders[13]).await;
            put_value(cluster, holders[0], KEY).await;
            put_conditional(cluster, holders[0]).await.unwrap();
            cluster.get_network().remove_fault(fault);
        };
        let (results, ()) =
            join(cluster.run_request(writer, "batch", write_batch), overtake_put).await;
        let results = results.unwrap();
        let error = results[0].as_ref().unwrap_err().to_string();
        assert!(error.contains("other writes of its key"), "{error}");
        assert!(results[1].is_err(), "the delete after a refused put was acknowledged");
    });
}

/// An unconditional write sends its commit before a conditional write's base is written, and repeats it
/// after the conditional write has sent its own, which arrives last.
fn run_equal_counter_race(
    is_unconditional_delete: bool,
    is_conditional_delete: bool,
    changes_epoch: bool,
) {
    run_on_range(16, async |cluster, holders, outsiders| {
        let (unconditional_writer, conditional_writer) = (outsiders[0], outsiders[1]);
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        // With these entries, one tombstone starts no purge.
        put_values(cluster, holders[0], 4, 100).await;
        let committers = record_committers(cluster);
        let has_committed = |writer| committers.lock().contains(&writer);
        delay_commits(cluster, conditional_writer, FAILURE_TIMEOUT * 3 / 2);
        let mut race_count = 0;
        // Random write ids decide whether the unconditional write outranks the base.
        for _ in 0..40 {
            committers.lock().clear();
            let fault = block_requests(cluster, {
                let committers = committers.clone();
                move |message, request| {
                    message.source == unconditional_writer
                        && (matches!(request, RangeRequest::CommitEntries(_))
                            || committers.lock().contains(&unconditional_writer))
                }
            });
            let write = build_write(cluster, is_unconditional_delete);
            let unconditional_write =
                cluster.write_with_timeout(unconditional_writer, write, STEP_TIMEOUT);
            let conditional_write = async {
                wait_until(cluster, "the commit is sent", || has_committed(unconditional_writer))
                    .await;
                let base = put_value(cluster, holders[0], KEY).await;
                if changes_epoch {
                    change_epoch(cluster, holders[13]).await;
                    wait_until_stable(cluster).await;
                }
                let write = build_write(cluster, is_conditional_delete);
                let request = WriteRequest { write, condition: Condition::HasBase(base) };
                let write = cluster.write_with_timeout(conditional_writer, request, STEP_TIMEOUT);
                let unblock_commits = async {
                    wait_until(cluster, "the commit is sent", || has_committed(conditional_writer))
                        .await;
                    cluster.get_network().remove_fault(fault);
                };
                (base, erase_version(join(write, unblock_commits).await.0))
            };
            let (receipt, (base, result)) = join(unconditional_write, conditional_write).await;
            let version = receipt.unwrap().version;
            let expected_version = if version > base {
                race_count += 1;
                assert_eq!(result, CONFLICT, "a write has replaced a version that is not its base");
                (!is_unconditional_delete).then_some(version)
            } else {
                Some(result.unwrap().version).filter(|_| !is_conditional_delete)
            };
            assert_eq!(get_version(cluster, holders[0]).await, Ok(expected_version));
        }
        assert!(race_count >= 5, "{race_count} of 40 unconditional writes outranked the base");
    });
}

#[test]
fn late_commit_does_not_replace_a_put_that_began_before_its_base() {
    run_equal_counter_race(false, false, false);
}

#[test]
fn late_commit_does_not_replace_a_put_that_began_at_an_earlier_epoch() {
    run_equal_counter_race(false, false, true);
}

#[test]
fn late_delete_does_not_replace_a_put_that_began_before_its_base() {
    run_equal_counter_race(false, true, false);
}

#[test]
fn late_commit_does_not_replace_a_delete_that_began_before_its_base() {
    run_equal_counter_race(true, false, false);
}

/// Garbage collection needs all 14 holders, so the fragments of the refused puts stay.
#[test]
fn put_succeeds_after_abandoned_unconditional_puts_while_a_holder_is_down() {
    run_on_range(14, async |cluster, holders, _| {
        let (writer, refused_writer) = (holders[0], holders[1]);
        put_value(cluster, writer, KEY).await;
        cluster.crash_peer(holders[13], CrashKind::Kill);
        let unreachable = holders[11..].to_vec();
        block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::StoreFragments(_))
                && message.source == refused_writer
                && unreachable.contains(&message.target)
        });
        for _ in 0..8 {
            let put = build_put(cluster, KEY);
            cluster.write_with_timeout(refused_writer, put, FAILURE_TIMEOUT).await.unwrap_err();
        }
        put_conditional(cluster, writer).await.unwrap();
        cluster.start_peer(holders[13]);
    });
}

/// The delete is below a series of conditional puts, so it must not be acknowledged and then be missing.
#[test]
fn late_commit_does_not_replace_a_delete_that_overlaps_many_conditional_puts() {
    run_on_range(16, async |cluster, holders, outsiders| {
        let (deleter, late_writer) = (outsiders[0], outsiders[1]);
        outsiders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        let committers = record_committers(cluster);
        let wait_for_commit = async |writer| {
            wait_until(cluster, "the commit is sent", || committers.lock().contains(&writer)).await;
        };
        delay_commits(cluster, late_writer, FAILURE_TIMEOUT);
        let fault = block_requests(cluster, move |message, request| {
            message.source == deleter && matches!(request, RangeRequest::CommitEntries(_))
        });
        let delete = async {
            cluster.write_with_timeout(deleter, build_write(cluster, true), STEP_TIMEOUT).await
        };
        let conditional_puts = async {
            wait_for_commit(deleter).await;
            let mut base = put_conditional(cluster, holders[0]).await.unwrap().version;
            for _ in 0..100 {
                base = put_conditional(cluster, holders[0]).await.unwrap().version;
            }
            let put = write_with_base(cluster, late_writer, build_put(cluster, KEY), base);
            let unblock_commits = async {
                wait_for_commit(late_writer).await;
                block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
                cluster.get_network().remove_fault(fault);
            };
            join(put, unblock_commits).await.0
        };
        let (delete_result, put_result) = join(delete, conditional_puts).await;
        let expected_version = delete_result.err().map(|_| put_result.unwrap().version);
        assert_eq!(get_version(cluster, holders[0]).await, Ok(expected_version));
    });
}

/// Reads and replaces a conditional put between its commit and the arrival of the answers.
fn replace_put_before_its_acknowledgement(is_delete: bool) {
    run_on_range(15, async |cluster, holders, outsiders| {
        let writer = outsiders[0];
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let committers = record_committers(cluster);
        let fault = cluster.get_network().add_filter(move |message| {
            match message.target == writer && committers.lock().contains(&writer) {
                true => Verdict::Delay(FAILURE_TIMEOUT),
                false => Verdict::Deliver,
            }
        });
        let replace_value = async {
            let has_entry = |&holder: &usize| read_durable_version(cluster, holder).is_some();
            wait_until(cluster, "the put is committed", || holders.iter().all(has_entry)).await;
            let base = get_version(cluster, holders[0]).await.unwrap().unwrap();
            let request = WriteRequest {
                write: build_write(cluster, is_delete),
                condition: Condition::HasBase(base),
            };
            cluster.write_with_timeout(holders[0], request, STEP_TIMEOUT).await.unwrap();
            cluster.get_network().remove_fault(fault);
        };
        let (result, ()) = join(put_conditional(cluster, writer), replace_value).await;
        assert_ne!(result, CONFLICT, "a put that was read and replaced has a conflict");
        result.unwrap();
    });
}

#[test]
fn put_that_is_the_base_of_a_conditional_delete_is_acknowledged() {
    replace_put_before_its_acknowledgement(true);
}

#[test]
fn put_that_is_the_base_of_another_conditional_put_is_acknowledged() {
    replace_put_before_its_acknowledgement(false);
}

/// Lets the commit of `writer` reach only 8 of `holders`, and blocks its later requests.
fn interrupt_commit(cluster: &Cluster, writer: usize, holders: &[usize]) -> FaultId {
    let (committers, mut reachable) = (record_committers(cluster), holders[..8].to_vec());
    block_requests(cluster, move |message, request| {
        if message.source != writer || !committers.lock().contains(&writer) {
            return false;
        }
        let is_commit = matches!(request, RangeRequest::CommitEntries(_));
        reachable.extract_if(.., |holder| is_commit && *holder == message.target).count() == 0
    })
}

/// Runs `replace_value` after anti-entropy has completed the interrupted commit of an upload. Requires that the
/// upload neither stores its value again, nor reports that it belongs at another key.
fn replace_upload_before_its_acknowledgement(replace_value: impl AsyncFnOnce(&Cluster, usize)) {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (uploader, writer) = (outsiders[0], holders[0]);
        block_placement(cluster, uploader);
        let fault = interrupt_commit(cluster, uploader, holders);
        // It is left out of the history, so no read may return its value.
        let value = cluster.generate_value(100);
        let upload = cluster.run_request(uploader, "upload", async move |node| {
            node.write_unless_occupied(KEY.into(), &value, STEP_TIMEOUT).await
        });
        let replacement = async {
            let has_entry = |&holder: &usize| read_durable_version(cluster, holder).is_some();
            wait_until(cluster, "the put is committed", || holders.iter().all(has_entry)).await;
            replace_value(cluster, writer).await;
            let base = read_base(cluster, writer, KEY).await;
            cluster.get_network().remove_fault(fault);
            base
        };
        let (result, base) = join(upload, replacement).await;
        assert_ne!(result, Ok(false), "an upload that has taken effect goes on to the next key");
        assert_eq!(read_base(cluster, writer, KEY).await, base, "the upload is stored again");
    });
}

#[test]
fn upload_that_was_deleted_or_overwritten_does_not_take_effect_again() {
    for is_delete in [false, true] {
        replace_upload_before_its_acknowledgement(async |cluster, writer| {
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
            cluster.write(writer, build_write(cluster, is_delete)).await.unwrap();
        });
    }
}

#[test]
fn upload_that_was_overwritten_twice_does_not_take_effect_again() {
    replace_upload_before_its_acknowledgement(async |cluster, writer| {
        put_conditional(cluster, writer).await.unwrap();
        put_conditional(cluster, writer).await.unwrap();
    });
}

#[test]
fn upload_that_was_deleted_and_purged_does_not_take_effect_again() {
    for is_overwritten in [false, true] {
        replace_upload_before_its_acknowledgement(async |cluster, writer| {
            if is_overwritten {
                put_conditional(cluster, writer).await.unwrap();
            }
            let counter = delete_key(cluster, writer, KEY).await.counter;
            let is_purged = || get_descriptor(cluster).counters.purged >= counter;
            wait_until(cluster, "the purge ends", is_purged).await;
        });
    }
}

/// Runs `interrupt_upload` after anti-entropy has completed the commit of an upload, with the upload's
/// base. A conditional delete of the upload then precedes any further commit of the uploader.
fn delete_interrupted_upload(interrupt_upload: impl AsyncFnOnce(&Cluster, usize, Version)) {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (uploader, writer) = (outsiders[0], holders[0]);
        block_placement(cluster, uploader);
        let base = read_base(cluster, writer, KEY).await;
        let fault = interrupt_commit(cluster, uploader, holders);
        // It is left out of the history, so no read may return its value.
        let value = cluster.generate_value(100);
        let upload = cluster.run_request(uploader, "upload", async move |node| {
            node.write_unless_occupied(KEY.into(), &value, STEP_TIMEOUT).await
        });
        let has_finished = std::cell::Cell::new(false);
        let upload = async {
            let _ = upload.await;
            has_finished.set(true);
        };
        let deletion = async {
            let has_entry = |&holder: &usize| read_durable_version(cluster, holder).is_some();
            wait_until(cluster, "the put is committed", || holders.iter().all(has_entry)).await;
            interrupt_upload(cluster, writer, base).await;
            let epoch_fault =
                block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
            let committers = record_committers(cluster);
            let commit_fault = block_requests(cluster, move |message, request| {
                message.source == uploader && matches!(request, RangeRequest::CommitEntries(_))
            });
            cluster.get_network().remove_fault(fault);
            let has_committed = || has_finished.get() || committers.lock().contains(&uploader);
            wait_until(cluster, "the upload ends or commits again", has_committed).await;
            let version = read_base(cluster, writer, KEY).await;
            write_with_base(cluster, writer, build_write(cluster, true), version).await.unwrap();
            cluster.get_network().remove_fault(commit_fault);
            epoch_fault
        };
        let (_, epoch_fault) = join(upload, deletion).await;
        assert_eq!(get_version(cluster, writer).await, Ok(None), "the upload undid a delete");
        cluster.get_network().remove_fault(epoch_fault);
    });
}

#[test]
fn upload_that_a_purge_interrupted_does_not_undo_a_concurrent_delete() {
    delete_interrupted_upload(async |cluster, writer, _| {
        let counter = delete_key(cluster, writer, "another key").await.counter;
        let is_purged = || get_descriptor(cluster).counters.purged >= counter;
        wait_until(cluster, "the purge ends", is_purged).await;
    });
}

#[test]
fn retried_put_keeps_its_version_and_leaves_no_other_fragments() {
    run_on_range(14, async |cluster, holders, _| {
        let writer = holders[0];
        let (put, base) = (build_put(cluster, KEY), read_base(cluster, writer, KEY).await);
        let version = write_with_base(cluster, writer, put.clone(), base).await.unwrap().version;
        change_epoch(cluster, holders[13]).await;
        wait_until_stable(cluster).await;
        let epoch_fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        // The history has the put once, because its checker requires distinct versions.
        let retry = cluster.run_request(writer, "retry", async move |node| {
            node.write(
                WriteRequest { write: put, condition: Condition::HasBase(base) },
                STEP_TIMEOUT,
            )
            .await
        });
        assert_eq!(retry.await.unwrap().version, version);
        let is_collected = |&holder: &usize| {
            let row = cluster.read_durable_row(holder, KEY.as_bytes());
            row.fragments.iter().all(|fragment| fragment.write_id == version.write_id)
        };
        wait_until(cluster, "the fragments are released", || holders.iter().all(is_collected))
            .await;
        write_with_base(cluster, writer, build_write(cluster, true), version).await.unwrap();
        cluster.get_network().remove_fault(epoch_fault);
        assert_eq!(get_version(cluster, writer).await, Ok(None));
    });
}

#[test]
fn conditional_delete_of_a_retried_put_succeeds_while_a_holder_is_stopped() {
    run_on_range(14, async |cluster, holders, _| {
        let writer = holders[0];
        let (put, base) = (build_put(cluster, KEY), read_base(cluster, writer, KEY).await);
        let version = write_with_base(cluster, writer, put.clone(), base).await.unwrap().version;
        change_epoch(cluster, holders[13]).await;
        wait_until_stable(cluster).await;
        cluster.crash_peer(holders[13], CrashKind::Kill);
        let retry = cluster.run_request(writer, "retry", async move |node| {
            node.write(
                WriteRequest { write: put, condition: Condition::HasBase(base) },
                STEP_TIMEOUT,
            )
            .await
        });
        assert_eq!(retry.await.unwrap().version, version);
        cluster.sleep(120 * FAILURE_TIMEOUT).await;
        let result = write_with_base(cluster, writer, build_write(cluster, true), version).await;
        assert!(result.is_ok(), "the ballot of the retry blocks the delete");
        cluster.start_peer(holders[13]);
    });
}

/// A second version that outbids the other put would outrank the delete too.
#[test]
fn upload_that_another_put_outbid_does_not_undo_a_concurrent_delete() {
    delete_interrupted_upload(async |cluster, writer, base| {
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        // It is left out of the history, because its conflict names the version of the upload.
        let write = Write { key: KEY.into(), value: Some(cluster.generate_value(100)) };
        let request = WriteRequest { write, condition: Condition::HasBase(base) };
        let put = cluster
            .run_request(writer, "write", async |node| node.write(request, STEP_TIMEOUT).await);
        assert_eq!(erase_version(put.await), CONFLICT);
    });
}

/// The first attempt has outbid another upload, whose commit arrives before its own. The repetition must not
/// find that value, and go on to the next key.
#[test]
fn repeated_upload_is_stored_once_although_its_first_attempt_commits_late() {
    run_on_range(16, async |cluster, holders, outsiders| {
        let (other_uploader, uploader) = (outsiders[0], outsiders[1]);
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let committers = record_committers(cluster);
        delay_commits(cluster, other_uploader, FAILURE_TIMEOUT);
        delay_commits(cluster, uploader, FAILURE_TIMEOUT * 3 / 2);
        let has_committed = move || committers.lock().contains(&other_uploader);
        let is_stalled = has_committed.clone();
        let stall = block_requests(cluster, move |message, request| {
            !matches!(request, RangeRequest::CommitEntries(_))
                && message.source == other_uploader
                && is_stalled()
        });
        let upload_value = |peer, value: &'static [u8]| {
            cluster.run_request(peer, "upload", async move |node| {
                node.write_unless_occupied(KEY.into(), &value.into(), STEP_TIMEOUT).await
            })
        };
        let first_attempt = async {
            wait_until(cluster, "the commit is sent", has_committed).await;
            upload_value(uploader, b"repeated").await
        };
        let repetition = async {
            let has_entry = |&holder: &usize| read_durable_version(cluster, holder).is_some();
            wait_until(cluster, "a put is committed", || holders.iter().all(has_entry)).await;
            upload_value(holders[0], b"repeated").await
        };
        let attempts = async {
            let results = join(first_attempt, repetition).await;
            cluster.get_network().remove_fault(stall);
            results
        };
        let (_, results) = join(upload_value(other_uploader, b"other"), attempts).await;
        assert_ne!(results, (Ok(true), Ok(false)), "the upload is stored at two keys");
        // The uploads are not in the history, so no read may return them.
        delete_key(cluster, holders[0], KEY).await;
    });
}

/// The unconditional write releases the fragments of the competing put, so nothing shows which of the two was chosen.
#[test]
fn put_is_not_acknowledged_after_an_unconditional_write_has_replaced_its_competitor() {
    for is_delete in [false, true] {
        run_on_range(15, async |cluster, holders, outsiders| {
            let (late_writer, writer) = (outsiders[0], holders[0]);
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
            let committers = record_committers(cluster);
            let fault = block_requests(cluster, move |message, request| {
                message.source == late_writer && matches!(request, RangeRequest::CommitEntries(_))
            });
            let replace_competitor = async {
                let has_committed = || committers.lock().contains(&late_writer);
                wait_until(cluster, "the commit is sent", has_committed).await;
                let version = put_conditional(cluster, writer).await.unwrap().version;
                let has_entry =
                    |&peer: &usize| read_durable_version(cluster, peer) == Some(version);
                wait_until(cluster, "the put is committed", || holders.iter().all(has_entry)).await;
                let receipt = cluster.write(writer, build_write(cluster, is_delete)).await.unwrap();
                let is_released = |&peer: &usize| {
                    let row = cluster.read_durable_row(peer, KEY.as_bytes());
                    row.fragments.iter().all(|fragment| fragment.write_id != version.write_id)
                };
                wait_until(cluster, "the put is released", || holders.iter().all(is_released))
                    .await;
                cluster.get_network().remove_fault(fault);
                (!is_delete).then_some(receipt.version)
            };
            let (result, version) =
                join(put_conditional(cluster, late_writer), replace_competitor).await;
            assert!(result.is_err(), "two puts of one base are acknowledged");
            cluster.sleep(10 * FAILURE_TIMEOUT).await;
            assert_eq!(get_version(cluster, writer).await, Ok(version));
        });
    }
}

#[test]
fn put_with_the_base_of_another_value_does_not_replace_its_fragments() {
    run_on_range(14, async |cluster, holders, _| {
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let base = read_base(cluster, holders[0], KEY).await;
        let (first, second) = (build_put(cluster, KEY), build_put(cluster, KEY));
        let version = write_with_base(cluster, holders[0], first, base).await.unwrap().version;
        cluster.sleep(FAILURE_TIMEOUT).await;
        write_with_base(cluster, holders[1], second, base).await.unwrap_err();
        assert_eq!(get_version(cluster, holders[2]).await, Ok(Some(version)));
    });
}

/// A holder cannot verify a fragment, so it keeps the first one that it gets for a write id.
#[test]
fn put_with_the_base_of_another_value_leaves_no_fragment_on_holders_that_missed_it() {
    run_on_range(14, async |cluster, holders, _| {
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let base = read_base(cluster, holders[0], KEY).await;
        let (first, second) = (build_put(cluster, KEY), build_put(cluster, KEY));
        let (writer, lagging) = (holders[2], holders[..2].to_vec());
        let fault = block_requests(cluster, move |message, request| match request {
            RangeRequest::StoreFragments(_) => {
                message.source == writer && lagging.contains(&message.target)
            }
            _ => false,
        });
        let version = write_with_base(cluster, writer, first, base).await.unwrap().version;
        write_with_base(cluster, holders[3], second, base).await.unwrap_err();
        cluster.get_network().remove_fault(fault);
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        let partition = isolate_peers(cluster, &holders[10..]);
        let result = get_version(cluster, writer).await;
        assert_eq!(result, Ok(Some(version)), "a holder keeps a fragment of the refused put");
        cluster.get_network().remove_fault(partition);
    });
}

/// The padding makes the fragments of both values equal.
#[test]
fn puts_with_equal_bases_and_equal_fragments_have_different_versions() {
    run_on_range(16, async |cluster, holders, outsiders| {
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let base = read_base(cluster, holders[0], KEY).await;
        // Each commit reaches another half of the holders first.
        for (&writer, half) in outsiders.iter().zip(holders.chunks(7)) {
            let half = half.to_vec();
            cluster.get_network().add_filter(move |message| match message.decode_range_request() {
                Some(RangeRequest::CommitEntries(_)) if message.source == writer => Verdict::Delay(
                    FAILURE_TIMEOUT / if half.contains(&message.target) { 4 } else { 2 },
                ),
                _ => Verdict::Deliver,
            });
        }
        let values: [&[u8]; 2] = [b"x\0\0\0", b"x\0\0\0\0"];
        let puts = outsiders.iter().zip(values).map(|(&writer, value)| {
            let write = Write { key: KEY.into(), value: Some(value.into()) };
            let request = WriteRequest { write, condition: Condition::HasBase(base) };
            cluster.run_request(writer, "write_batch", async |node| {
                Ok(node.write_batch(vec![request], STEP_TIMEOUT).await)
            })
        });
        join_all(puts).await;
        let mut hashes_by_version = BTreeMap::new();
        for &holder in holders {
            let row = cluster.read_durable_row(holder, KEY.as_bytes());
            let Some(entry) = row.entry else { continue };
            let hash = *hashes_by_version.entry(entry.version).or_insert(entry.value_hash);
            assert_eq!(hash, entry.value_hash, "one version has two values");
        }
        // The puts are not in the history, so no read may return them.
        delete_key(cluster, holders[0], KEY).await;
    });
}
