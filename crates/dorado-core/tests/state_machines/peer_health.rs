use std::time::Duration;

use dorado_core::{
    PeerId,
    peer_health::{PeerHealth, Suspicion},
};

use crate::fixture::*;

const PEER: PeerId = PeerId([1; 16]);
const OTHER_PEER: PeerId = PeerId([2; 16]);
const SECOND: Duration = Duration::from_secs(1);

#[test]
fn calls_on_one_broken_connection_raise_one_unconfirmed_suspicion() {
    let mut health = PeerHealth::new(create_timing());
    health.handle_failure(PEER, SECOND, 2 * SECOND);
    health.handle_failure(PEER, SECOND, 2 * SECOND);
    assert_eq!(health.get_suspicion(PEER), Suspicion::Suspected);
    assert_eq!([health.poll_new_suspect(), health.poll_new_suspect()], [Some(PEER), None]);

    health.handle_failure(PEER, 2 * SECOND, 3 * SECOND);
    assert_eq!(health.get_suspicion(PEER), Suspicion::Confirmed);
    assert_eq!(health.get_failure_start(PEER), Some(SECOND));

    health.handle_answer(PEER, 4 * SECOND);
    assert_eq!(health.get_suspicion(PEER), Suspicion::None);
    assert!(health.is_responsive(PEER));
}

#[test]
fn isolated_peer_does_not_report_a_death_as_soon_as_a_connected_one() {
    let mut health = PeerHealth::new(create_timing());
    health.handle_failure(PEER, SECOND, 2 * SECOND);
    assert!(!health.should_report_death(PEER));
    health.handle_answer(OTHER_PEER, 2 * SECOND);
    assert!(health.should_report_death(PEER));
}

#[test]
fn overdue_peer_is_avoided_briefly_unless_it_has_answered_another_call() {
    let timing = create_timing();
    let mut health = PeerHealth::new(timing.clone());
    health.handle_answer(OTHER_PEER, 2 * SECOND);
    for peer in [PEER, OTHER_PEER] {
        health.handle_overdue_answer(peer, SECOND, 3 * SECOND);
    }
    assert!(health.is_avoided(PEER, 3 * SECOND));
    assert!(!health.is_avoided(OTHER_PEER, 3 * SECOND));
    assert!(!health.is_avoided(PEER, 3 * SECOND + timing.avoidance_duration));
    assert_eq!(health.get_suspicion(PEER), Suspicion::None);
}

#[test]
fn answer_that_was_in_flight_does_not_excuse_an_overdue_peer() {
    let mut health = PeerHealth::new(create_timing());
    health.handle_answer(PEER, SECOND + SECOND / 10);
    health.handle_overdue_answer(PEER, SECOND, 2 * SECOND);
    assert!(health.is_avoided(PEER, 2 * SECOND));
}

#[test]
fn failure_is_forgotten_after_its_retention_or_a_new_live_record() {
    let timing = create_timing();
    let mut health = PeerHealth::new(timing.clone());
    for peer in [PEER, OTHER_PEER] {
        health.handle_failure(peer, Duration::ZERO, SECOND);
    }
    health.handle_gossip(OTHER_PEER, false, SECOND);
    health.handle_tick(timing.failure_retention);
    assert_eq!(health.list_suspects(), [PEER]);
    health.handle_tick(SECOND + timing.failure_retention);
    assert_eq!(health.list_suspects(), []);
}
