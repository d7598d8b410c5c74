//! The window on a link of 25 Mbit/s, whose router buffers 100 ms.

use std::time::Duration;

use dorado_core::downlink_window::{DownlinkState, DownlinkWindow, RequestId};

const LINK: DownlinkState = DownlinkState {
    bytes_per_second: 3_125_000.0,
    is_busy: true,
    used_bytes_per_second: 3_125_000.0,
    is_uplink_busy: false,
};
const LATENCY: Duration = Duration::from_millis(80);
const RESPONSE_BYTES: usize = 25_000;
const TRANSFER_TIME: Duration = Duration::from_millis(8);
const START: Duration = Duration::from_secs(1);

fn to_time(offset_ms: u64) -> Duration {
    START + Duration::from_millis(offset_ms)
}

/// Sends requests of the page from `START` for 79 ms, in which no response arrives.
fn fill_window(window: &mut DownlinkWindow) -> Vec<RequestId> {
    let mut ids = Vec::new();
    for now in (0..80).map(to_time) {
        while window.poll_room(START, LINK, now) {
            ids.push(window.insert_request(RESPONSE_BYTES, LATENCY, LINK, now));
        }
    }
    ids
}

#[test]
fn link_stays_busy_and_its_buffer_does_not_overflow_with_an_inexact_estimate() {
    for factor in [0.8, 1.0, 1.1] {
        let link = DownlinkState { bytes_per_second: factor * LINK.bytes_per_second, ..LINK };
        let (mut window, mut arrivals) = (DownlinkWindow::default(), Vec::new());
        let (mut idle_time, mut response_count) = (START, 0);
        for now in (0..1080).map(to_time) {
            for (_, id) in arrivals.extract_if(.., |(time, _)| *time <= now) {
                window.record_response(id, now);
                window.remove_request(id);
                response_count += 1;
            }
            while window.poll_room(START, link, now) {
                idle_time = idle_time.max(now + LATENCY) + TRANSFER_TIME;
                assert!(idle_time - now <= LATENCY + Duration::from_millis(100), "{factor}");
                arrivals
                    .push((idle_time, window.insert_request(RESPONSE_BYTES, LATENCY, link, now)));
            }
        }
        assert!(response_count >= 120, "{factor}: {response_count}");
    }
}

#[test]
fn silent_sources_leave_the_window_once_overtaken_or_once_the_link_is_idle() {
    let mut window = DownlinkWindow::default();
    let ids = fill_window(&mut window);
    assert!(!window.poll_room(START, LINK, to_time(200)));
    window.record_response(ids[ids.len() - 1], to_time(200));
    assert!(window.poll_room(START, LINK, to_time(200)));

    let mut window = DownlinkWindow::default();
    fill_window(&mut window);
    assert!(window.poll_room(START, DownlinkState { is_busy: false, ..LINK }, to_time(200)));
}

#[test]
fn busy_uplink_widens_the_window_only_while_the_downlink_has_room() {
    let mut window = DownlinkWindow::default();
    fill_window(&mut window);
    let link = DownlinkState { is_uplink_busy: true, ..LINK };
    assert!(!window.poll_room(START, link, to_time(100)));
    assert!(window.poll_room(
        START,
        DownlinkState { used_bytes_per_second: 2e6, ..link },
        to_time(100)
    ));
}

#[test]
fn older_page_goes_first_while_it_keeps_asking() {
    let mut window = DownlinkWindow::default();
    fill_window(&mut window).into_iter().for_each(|id| window.remove_request(id));
    assert!(!window.poll_room(to_time(1), LINK, to_time(100)));
    assert!(window.poll_room(to_time(1), LINK, to_time(150)));
}
