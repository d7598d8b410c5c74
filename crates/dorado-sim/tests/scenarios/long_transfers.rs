//! Puts and gets that span epoch changes.

use std::pin::pin;

use bytes::Bytes;
use dorado_core::quorum::READ_QUORUM;
use dorado_sim::{LinkOptions, messages::StoredFragment};
use futures::future::{Either, join, select};

use crate::fixture::*;

const VALUE_BYTES: usize = 2_000_000;
/// A get takes 20 s over it, and a put 28 s.
const SLOW_BYTES_PER_SECOND: u64 = 100_000;

/// Runs `script` on one range. It receives the holders, and a peer with no slot whose link carries
/// `bytes_per_second`.
fn run_with_slow_peer(bytes_per_second: u64, script: impl AsyncFnOnce(&Cluster, &[usize], usize)) {
    run_on_range(14, async |cluster, holders, _| {
        let slow_peer = cluster.add_peer(LinkOptions {
            uplink_bytes_per_second: bytes_per_second,
            downlink_bytes_per_second: bytes_per_second,
            ..LinkOptions::default()
        });
        block_placement(cluster, slow_peer);
        wait_until_ready(cluster, slow_peer).await;
        script(cluster, holders, slow_peer).await;
        scan_all(cluster, slow_peer).await;
        // The final check limits the duration of a get, whatever the link.
        let (network, link) = (cluster.get_network(), LinkOptions::default());
        network.set_uplink(slow_peer, link.uplink_bytes_per_second);
        network.set_downlink(slow_peer, link.downlink_bytes_per_second);
    });
}

/// Counts the bytes of the foreground messages that `peer` sends and is sent.
fn count_foreground_bytes(cluster: &Cluster, peer: usize) -> Arc<Mutex<usize>> {
    let byte_count = Arc::new(Mutex::new(0));
    let counter = byte_count.clone();
    cluster.get_network().add_filter(move |message| {
        if [message.source, message.target].contains(&peer)
            && message.class == dorado_net::TrafficClass::Foreground
        {
            *counter.lock() += message.payload.len();
        }
        Verdict::Deliver
    });
    byte_count
}

/// Runs `request` while `restarted_holder` restarts 3 times. Returns its output, and the bytes of
/// the foreground messages that `peer` sent and was sent.
async fn measure_across_epochs<T>(
    cluster: &Cluster,
    peer: usize,
    restarted_holder: usize,
    request: impl Future<Output = T>,
) -> (T, usize) {
    let byte_count = count_foreground_bytes(cluster, peer);
    let change_epochs = async {
        for _ in 0..3 {
            cluster.sleep(FAILURE_TIMEOUT).await;
            change_epoch(cluster, restarted_holder).await;
        }
    };
    let output = match select(pin!(request), pin!(change_epochs)).await {
        Either::Left(_) => panic!("the request ended before the third epoch change"),
        Either::Right(((), request)) => request.await,
    };
    (output, *byte_count.lock())
}

/// Puts a value of `VALUE_BYTES`, and waits until its row no longer counts as recently changed.
async fn put_large_value(cluster: &Cluster, writer: usize) -> Bytes {
    let value = cluster.generate_value(VALUE_BYTES);
    let write = Write { key: KEY.into(), value: Some(value.clone()) };
    cluster.write(writer, write).await.unwrap();
    cluster.sleep(FAILURE_TIMEOUT).await;
    value
}

/// Allows 2 fragments beyond `fragment_count`.
fn assert_transferred_once(byte_count: usize, fragment_count: usize) {
    let expected = fragment_count * VALUE_BYTES / 10..(fragment_count + 2) * VALUE_BYTES / 10;
    assert!(expected.contains(&byte_count), "{byte_count} bytes, expected {expected:?}");
}

fn assert_put_is_sent_once(bytes_per_second: u64) {
    run_with_slow_peer(bytes_per_second, async |cluster, holders, writer| {
        let value = cluster.generate_value(VALUE_BYTES);
        let put = cluster.write(writer, Write { key: KEY.into(), value: Some(value) });
        let (receipt, byte_count) = measure_across_epochs(cluster, writer, holders[13], put).await;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(receipt.unwrap().version)));
        assert_transferred_once(byte_count, 14);
    });
}

fn assert_get_is_received_once(bytes_per_second: u64) {
    run_with_slow_peer(bytes_per_second, async |cluster, holders, reader| {
        let value = put_large_value(cluster, holders[0]).await;
        let get = cluster.get(reader, KEY.into());
        let (record, byte_count) = measure_across_epochs(cluster, reader, holders[13], get).await;
        assert!(record.unwrap().unwrap().value == value);
        assert_transferred_once(byte_count, 10);
    });
}

#[test]
fn large_put_sends_its_fragments_once_across_epoch_changes() {
    assert_put_is_sent_once(SLOW_BYTES_PER_SECOND);
}

#[test]
fn large_get_receives_its_fragments_once_across_epoch_changes() {
    assert_get_is_received_once(SLOW_BYTES_PER_SECOND);
}

#[test]
fn large_get_keeps_its_fragments_when_a_replying_holder_restarts() {
    run_with_slow_peer(SLOW_BYTES_PER_SECOND, async |cluster, holders, reader| {
        let value = put_large_value(cluster, holders[0]).await;
        let byte_count = count_foreground_bytes(cluster, reader);
        let reads = record_requests(cluster, move |message, request| match request {
            Request::Range(range, RangeRequest::ReadPage(_)) if message.source == reader => {
                Some((message.target, range.epoch))
            }
            _ => None,
        });
        // A reply that has left its sender would arrive in spite of the restart. The read has one
        // spare holder, so two replies are lost.
        let requests = reads.clone();
        cluster.get_network().add_filter(move |message| {
            let is_first_reply = message.payload.len() >= VALUE_BYTES / 10
                && requests.lock().iter().take(2).any(|&(source, _)| source == message.source)
                && requests.lock().len() == READ_QUORUM + 1;
            if is_first_reply { Verdict::Drop } else { Verdict::Deliver }
        });
        let restart = async {
            cluster.sleep(FAILURE_TIMEOUT / 3).await;
            // The first holder that is asked also lists the entries.
            let (source, epoch) = reads.lock()[0];
            change_epoch(cluster, source).await;
            epoch
        };
        let (record, first_epoch) = join(cluster.get(reader, KEY.into()), restart).await;
        assert!(record.unwrap().unwrap().value == value);
        let is_repeated = reads.lock().iter().any(|&(_, epoch)| epoch > first_epoch);
        assert!(is_repeated, "the get ended at epoch {first_epoch}");
        // The lost replies count too.
        assert_transferred_once(*byte_count.lock(), 12);
    });
}

#[test]
fn transfers_survive_gaps_between_chunks_that_exceed_the_stall_timeout() {
    assert_get_is_received_once(SLOW_BYTES_PER_SECOND / 2);
    assert_put_is_sent_once(SLOW_BYTES_PER_SECOND / 4);
}

#[test]
fn holder_that_cannot_confirm_its_fragment_is_sent_it_again() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (writer, first_epoch) = (outsiders[0], get_descriptor(cluster).epoch);
        block_placement(cluster, writer);
        // For each store at a later epoch: the holder, and whether it had the fragment's data.
        let retries = record_requests(cluster, move |message, request| match request {
            Request::Range(range, RangeRequest::StoreFragments(store))
                if range.epoch > first_epoch =>
            {
                Some((message.target, matches!(store.rows.0[0].1, StoredFragment::Data(..))))
            }
            _ => None,
        });
        // Only 11 holders store at the first epoch, and repair does not supply the others.
        let lacking_holders = holders[..3].to_vec();
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Range(range, RangeRequest::StoreFragments(_)))
                if range.epoch == first_epoch && lacking_holders.contains(&message.target) =>
            {
                Verdict::Drop
            }
            Some(Request::Range(_, RangeRequest::ListUnreferencedFragments(_))) => Verdict::Drop,
            _ => Verdict::Deliver,
        });
        let restart = async {
            cluster.sleep(FAILURE_TIMEOUT / 3).await;
            change_epoch(cluster, holders[13]).await;
        };
        let (version, ()) = join(put_value(cluster, writer, KEY), restart).await;
        for (index, &holder) in holders.iter().enumerate() {
            assert!(retries.lock().contains(&(holder, false)), "slot {index} did not confirm");
            assert_eq!(retries.lock().contains(&(holder, true)), index < 3, "slot {index}");
            let row = cluster.read_durable_row(holder, KEY.as_bytes());
            assert!(row.find_fragment(version.write_id, index as u8).is_some(), "slot {index}");
        }
    });
}

#[test]
fn put_of_fragments_that_each_fit_in_one_chunk_outlasts_its_timeout() {
    // Each fragment takes a second, so 12 of them take longer than the request timeout.
    run_with_slow_peer(8000, async |cluster, _, slow_peer| {
        let start_time = cluster.get_time();
        let write = Write { key: KEY.into(), value: Some(cluster.generate_value(80_000)) };
        cluster.write(slow_peer, write).await.unwrap();
        assert!(cluster.get_time() - start_time > cluster.get_options().request_timeout);
    });
}

#[test]
fn get_outlasts_its_timeout_behind_the_responses_to_another() {
    run_with_slow_peer(SLOW_BYTES_PER_SECOND, async |cluster, holders, slow_peer| {
        put_large_value(cluster, holders[0]).await;
        put_value(cluster, holders[0], "small").await;
        let get_small_value = async {
            cluster.sleep(FAILURE_TIMEOUT).await;
            let start_time = cluster.get_time();
            assert!(cluster.get(slow_peer, "small".into()).await.unwrap().is_some());
            assert!(cluster.get_time() - start_time > cluster.get_options().request_timeout);
        };
        join(cluster.get(slow_peer, KEY.into()), get_small_value).await.0.unwrap();
    });
}

/// Resends that no longer count as progress must still be withdrawn.
#[test]
fn refused_put_withdraws_fragments_that_it_has_resent_many_times() {
    run_with_slow_peer(SLOW_BYTES_PER_SECOND, async |cluster, _, writer| {
        let mut attempt_counts = [0; 15];
        block_requests(cluster, move |message, request| {
            let is_store = matches!(request, RangeRequest::StoreFragments(_));
            attempt_counts[message.target] += usize::from(is_store);
            is_store && attempt_counts[message.target] <= 4
        });
        let write = Write { key: KEY.into(), value: Some(cluster.generate_value(VALUE_BYTES)) };
        let request = cluster.run_request(writer, "write_batch", async |node| {
            Ok(node.write_batch(vec![write], 2 * FAILURE_TIMEOUT).await)
        });
        assert!(request.await.unwrap()[0].is_err());
        cluster.sleep(FAILURE_TIMEOUT).await;
        let is_foreground = |class| class == dorado_net::TrafficClass::Foreground;
        assert_eq!(cluster.get_network().measure_pending_calls(writer, is_foreground), (0, 0));
    });
}
