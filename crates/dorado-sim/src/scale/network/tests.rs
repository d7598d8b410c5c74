//! The times of calls, against the round trips that the protocols require.

use std::sync::Arc;

use dorado_net::{CallError, Destination, RequestHandler, Transport};
use futures::{channel::oneshot::Receiver, future::BoxFuture};

use super::*;
use crate::{
    Random,
    network::get_host_address,
    scale::{
        critical_path::{Breakdown, ScanTrace},
        simulation::Simulation,
    },
};

const ROUND_TRIP: Duration = Duration::from_millis(80);

/// Answers with as many bytes as the request names.
struct ByteSource;

impl RequestHandler for ByteSource {
    fn handle_request(&self, _: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        let byte_count = usize::from_le_bytes(request[..].try_into().unwrap());
        Box::pin(std::future::ready(vec![0; byte_count].into()))
    }
}

fn start_hosts(routers: &[Router], options: TransportOptions) -> Simulation {
    let hosts = routers
        .iter()
        .map(|&router| (PeerId::default(), AccessLink { router, ..AccessLink::HOME }));
    let network = Network::new(hosts, ROUND_TRIP, ConnectionModel::TCP, options);
    let simulation = Simulation::new(network, &mut Random::from_seed(1));
    for host in &simulation.hosts {
        host.endpoint.start_serving(Arc::new(ByteSource));
        *simulation.network.sites[host.index].presence.write() = Presence::Running;
    }
    simulation
}

fn start_reachable_hosts(host_count: usize) -> Simulation {
    start_hosts(&vec![Router::Reachable; host_count], TransportOptions::default())
}

struct TimedCall {
    round_trips: f64,
    result: Result<Bytes, CallError>,
    breakdown: Breakdown,
}

fn start_call(
    simulation: &Simulation,
    source: usize,
    target: usize,
    byte_count: usize,
) -> Receiver<TimedCall> {
    let host = &simulation.hosts[source];
    let endpoint = host.endpoint.clone();
    let process = host.process.clone();
    let start_time = simulation.get_time();
    host.spawn_task(async move {
        let destination = Destination { address: get_host_address(target), peer: None };
        let request = byte_count.to_le_bytes().to_vec().into();
        let trace = ScanTrace::default();
        let call =
            async { endpoint.call(destination, TrafficClass::Foreground, request, None).await };
        let result = trace.trace_future(call).await;
        let end_time = process.as_runtime().now();
        TimedCall {
            round_trips: (end_time - start_time).div_duration_f64(ROUND_TRIP),
            result,
            breakdown: trace.finish_trace(start_time.as_nanos() as u64, end_time.as_nanos() as u64),
        }
    })
}

fn run_calls(
    simulation: &mut Simulation,
    pairs: impl Iterator<Item = (usize, usize)>,
    byte_count: usize,
) -> Vec<TimedCall> {
    let calls = pairs.map(|(source, target)| start_call(simulation, source, target, byte_count));
    simulation.run_tasks(calls.collect()).into_iter().flatten().collect()
}

fn run_call(
    simulation: &mut Simulation,
    source: usize,
    target: usize,
    byte_count: usize,
) -> TimedCall {
    run_calls(simulation, [(source, target)].into_iter(), byte_count).remove(0)
}

#[track_caller]
fn assert_round_trips(call: &TimedCall, expected: f64) {
    assert!((call.round_trips - expected).abs() < 0.1, "{} round trips", call.round_trips);
}

#[test]
fn first_call_takes_3_round_trips_until_the_connection_has_been_idle_too_long() {
    let mut simulation = start_reachable_hosts(2);
    assert_round_trips(&run_call(&mut simulation, 0, 1, 100), 3.0);
    assert_round_trips(&run_call(&mut simulation, 1, 0, 100), 1.0);
    simulation.run_for(TransportOptions::default().idle_timeout);
    assert_round_trips(&run_call(&mut simulation, 0, 1, 100), 3.0);
}

#[test]
fn slow_start_adds_3_round_trips_to_the_first_long_response_only() {
    const RESPONSE_BYTES: usize = 125_000;
    let mut simulation = start_reachable_hosts(2);
    for _ in 0..200 {
        run_call(&mut simulation, 0, 1, 1000);
    }
    // Windows of 10, 20 and 40 packets precede the last 17.
    let first = run_call(&mut simulation, 0, 1, RESPONSE_BYTES);
    assert!((4.0..4.4).contains(&first.round_trips), "{} round trips", first.round_trips);
    let slow_start = Duration::from_nanos(first.breakdown.slow_start_ns);
    assert!((2 * ROUND_TRIP..4 * ROUND_TRIP).contains(&slow_start), "{:?}", first.breakdown);
    simulation.run_for(Duration::from_secs(2));
    // The uplink needs 52 ms for those bytes with their headers.
    assert_round_trips(&run_call(&mut simulation, 0, 1, RESPONSE_BYTES), 1.0 + 52.0 / 80.0);
}

#[test]
fn responses_share_the_uplink_of_their_sender_and_the_downlink_of_their_receiver() {
    let mut simulation = start_reachable_hosts(11);
    let mut measure_slowest = |get_pair: fn(usize) -> (usize, usize)| {
        run_calls(&mut simulation, (1..=10).map(get_pair), 1_000_000);
        let calls = run_calls(&mut simulation, (1..=10).map(get_pair), 1_000_000);
        calls.iter().map(|call| call.round_trips).fold(0.0, f64::max)
    };
    // With its headers, 10 MB takes 4.15 s at 20 Mbit/s and 0.83 s at 100.
    assert!((measure_slowest(|other| (other, 0)) - 1.0 - 4.15 / 0.08).abs() < 0.3);
    assert!((measure_slowest(|other| (0, other)) - 1.0 - 0.83 / 0.08).abs() < 0.3);
}

#[test]
fn first_call_behind_nats_takes_up_to_7_round_trips() {
    use Router::{ConeNat, Reachable, SymmetricNat};
    for (dialler, destination, first_round_trips, later_round_trips) in [
        (ConeNat, Reachable, 3.0, 1.0),
        (Reachable, ConeNat, 6.5, 1.0),
        (ConeNat, ConeNat, 5.0, 1.0),
        (ConeNat, SymmetricNat, 6.0, 2.0),
    ] {
        let routers = [dialler, Reachable, Reachable, ConeNat, destination];
        let mut simulation = start_hosts(&routers, TransportOptions::default());
        // Host 0 is not the relay of host 4.
        assert_round_trips(&run_call(&mut simulation, 0, 4, 100), first_round_trips);
        assert_round_trips(&run_call(&mut simulation, 0, 4, 100), later_round_trips);
    }
}

#[test]
fn least_recently_used_connection_is_closed_at_both_ends() {
    let options = TransportOptions { max_connection_count: 20, ..TransportOptions::default() };
    let idle_count = options.get_connection_limits().idle_count;
    let mut simulation = start_hosts(&[Router::Reachable; 20], options);
    for target in 1..=idle_count + 1 {
        run_call(&mut simulation, 0, target, 100);
    }
    assert_round_trips(&run_call(&mut simulation, 2, 0, 100), 1.0);
    assert_round_trips(&run_call(&mut simulation, 1, 0, 100), 3.0);
}

#[test]
fn dials_beyond_the_dial_rate_or_the_handshake_limit_wait() {
    let options = TransportOptions { dials_per_second: 1, ..TransportOptions::default() };
    let handshake_count = options.get_connection_limits().handshake_count;
    let count_prompt = |calls: &[TimedCall]| calls.iter().filter(|c| c.round_trips < 3.9).count();
    let mut simulation = start_hosts(&[Router::Reachable; 101], options.clone());
    let calls = run_calls(&mut simulation, (1..=100).map(|target| (0, target)), 100);
    // The burst has 34 dials, and 5 more start within the silence timeout.
    assert_eq!(calls.iter().filter(|call| call.result.is_ok()).count(), 39);
    assert!(matches!(calls[99].result, Err(CallError::Refused(_))));

    let mut simulation = start_hosts(&[Router::Reachable; 101], options);
    let calls = run_calls(&mut simulation, (1..=100).map(|source| (source, 0)), 100);
    assert!(calls.iter().all(|call| call.result.is_ok()));
    assert_eq!(count_prompt(&calls), handshake_count);
}

#[test]
fn departure_fails_calls_after_a_reset_or_after_the_silence_timeout() {
    let silence_round_trips =
        TransportOptions::default().silence_timeout.div_duration_f64(ROUND_TRIP);
    for (presence, pending_round_trips, dial_round_trips) in [
        (Presence::Refusing, 0.5, 1.0),
        (Presence::Silent, silence_round_trips, silence_round_trips),
    ] {
        let mut simulation = start_reachable_hosts(2);
        let pending_call = start_call(&simulation, 0, 1, 1_000_000);
        simulation.run_for(4 * ROUND_TRIP);
        simulation.kill_host(1, presence);
        let pending_call = simulation.run_tasks(vec![pending_call]).remove(0).unwrap();
        assert_round_trips(&pending_call, 4.0 + pending_round_trips);
        let later_call = run_call(&mut simulation, 0, 1, 100);
        assert_round_trips(&later_call, dial_round_trips);
        for call in [pending_call, later_call] {
            assert!(matches!(call.result, Err(CallError::Unreachable(_))));
        }
    }
}
