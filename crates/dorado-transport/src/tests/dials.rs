//! The dial rate, the order of dials, and backoff.

use futures::{FutureExt, future::join_all};
use tokio::time::{Instant, advance};

use super::*;
use crate::dial_queue::{DialCapacity, DialQueue, FailureCost, MAX_WAITING_DIALS};

const AMPLE_CAPACITY: DialCapacity =
    DialCapacity { foreground_count: usize::MAX, background_count: usize::MAX };

fn create_destination(index: u64) -> Destination {
    let peer = Some(PeerId(u128::from(index).to_le_bytes()));
    Destination { address: get_loopback_address(), peer }
}

fn push_dials(queue: &mut DialQueue, ids: std::ops::Range<u64>, class: TrafficClass) {
    ids.for_each(|id| queue.push_dial(id, create_destination(id), class));
}

fn list_started_ids(queue: &mut DialQueue) -> Vec<u64> {
    queue.poll_dials(AMPLE_CAPACITY).started.iter().map(|(id, _)| *id).collect()
}

#[tokio::test(start_paused = true)]
async fn dials_keep_their_rate_and_background_dials_leave_a_burst_for_a_scan() {
    let options = TransportOptions { dials_per_second: 10, ..create_options(LONG_TIMEOUT) };
    let mut queue = DialQueue::new(&options);
    push_dials(&mut queue, 0..500, Repair(Risk::Critical));
    assert_eq!(list_started_ids(&mut queue).len(), 20);
    let mut started_count = 0;
    for _ in 0..80 {
        advance(Duration::from_millis(125)).await;
        started_count += list_started_ids(&mut queue).len();
    }
    assert_eq!(started_count, 100);
    push_dials(&mut queue, 500..528, Foreground);
    assert_eq!(list_started_ids(&mut queue), Vec::from_iter(500..528));
}

#[tokio::test(start_paused = true)]
async fn dials_start_in_the_order_of_their_highest_class() {
    let mut queue = DialQueue::new(&create_options(LONG_TIMEOUT));
    for (id, class) in (0..).zip([Rebalance, Rebalance, Repair(Risk::Low), Foreground, Control]) {
        queue.push_dial(id, create_destination(id), class);
    }
    assert!(queue.raise_class(1, Foreground) && !queue.raise_class(4, Foreground));
    assert_eq!(list_started_ids(&mut queue), [4, 1, 3, 2, 0]);
}

#[tokio::test(start_paused = true)]
async fn control_and_foreground_dials_share_scarce_sockets() {
    let mut queue = DialQueue::new(&create_options(LONG_TIMEOUT));
    push_dials(&mut queue, 0..2, Foreground);
    push_dials(&mut queue, 2..6, Control);
    let capacity = DialCapacity { foreground_count: 1, background_count: 0 };
    let started_ids = [(); 6].map(|()| queue.poll_dials(capacity).started[0].0);
    assert_eq!(started_ids, [2, 0, 3, 1, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn backoff_doubles_up_to_a_limit_that_depends_on_the_cost() {
    let mut queue = DialQueue::new(&create_options(Duration::from_millis(3200)));
    let destination = create_destination(0);
    let key = (destination.address, destination.peer);
    for (cost, expected) in [
        (FailureCost::Low, [0, 50, 100, 200, 400, 400]),
        (FailureCost::High, [0, 400, 800, 1600, 3200, 3200]),
    ] {
        let delays = expected.map(|_| {
            queue.record_failure(key, cost, 0.0);
            queue.push_dial(0, destination, Control);
            let poll_at = queue.poll_dials(AMPLE_CAPACITY).next_poll_at;
            queue.remove_dial(0);
            poll_at.map_or(0, |time| (time - Instant::now()).as_millis())
        });
        assert_eq!(delays, expected);
        queue.clear_backoff(key);
    }
}

#[tokio::test(start_paused = true)]
async fn rejected_dial_restarts_the_backoff_of_failed_handshakes() {
    let mut queue = DialQueue::new(&create_options(LONG_TIMEOUT));
    let destination = create_destination(0);
    for cost in [FailureCost::High, FailureCost::High, FailureCost::Low] {
        queue.record_failure((destination.address, destination.peer), cost, 0.0);
    }
    queue.push_dial(0, destination, Control);
    assert_eq!(list_started_ids(&mut queue), [0]);
}

/// Returns a destination that refuses connections, and the socket that reserves its port.
fn create_closed_destination() -> (Destination, tokio::net::TcpSocket) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(get_loopback_address()).unwrap();
    (Destination { address: socket.local_addr().unwrap(), peer: None }, socket)
}

#[tokio::test]
async fn dial_that_waits_too_long_for_the_rate_limit_is_refused() {
    let options = TransportOptions { dials_per_second: 1, ..create_options(SHORT_TIMEOUT) };
    let client = TestPeer::start_with(options).await;
    let (Destination { address, .. }, _socket) = create_closed_destination();
    let start_call =
        |index| client.send_request(Destination { address, ..create_destination(index) }, "echo");
    let results = join_all((0..200).map(start_call)).await;
    let dial_count = client.get_counters().dial_count as usize;
    assert!((32..200).contains(&dial_count), "{dial_count}");
    for (index, result) in results.into_iter().enumerate() {
        match index < dial_count {
            true => assert_error(result, CallError::Absent, ""),
            false => assert_error(result, CallError::Refused, "limit of 1 dials per second"),
        }
    }
}

#[tokio::test]
async fn peer_that_connects_takes_the_calls_that_wait_for_its_backoff() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let (Destination { address, .. }, _socket) = create_closed_destination();
    let destination = Destination { address, ..server.destination };
    for _ in 0..2 {
        assert_error(client.send_request(destination, "echo").await, CallError::Absent, "");
    }
    let call = client.send_request(destination, "echo");
    assert_eq!(client.get_counters().waiting_dial_count, 1);
    server.assert_echo(client.destination).await;
    assert_eq!(call.await.unwrap(), "echo");
    assert_eq!(client.get_counters().dial_count, 2);
}

#[tokio::test]
async fn waiting_dials_are_bounded() {
    let client = TestPeer::start().await;
    let start_call = |index: &u64| {
        let destination =
            Destination { peer: create_destination(*index).peer, ..client.destination };
        client.send_request(destination, "echo").now_or_never()
    };
    let admitted_count = (0..10_000).take_while(|index| start_call(index).is_none()).count();
    assert_eq!(admitted_count, MAX_WAITING_DIALS + client.get_counters().dial_count as usize);
    assert_error(start_call(&u64::MAX).unwrap(), CallError::Refused, "waiting dials");
}
