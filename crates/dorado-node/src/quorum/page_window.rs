//! One page's use of its reader's [`DownlinkWindow`].

use std::time::Duration;

use dorado_core::{
    PeerId,
    block_schedule::BLOCK_BYTES,
    downlink_window::{DownlinkState, DownlinkWindow, QUEUE_DELAY, RequestId},
};
use dorado_runtime::Instant;
use parking_lot::Mutex;

use super::SourceSpeeds;
use crate::ring::Ring;

/// How often a page without room asks again.
pub(super) const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(8);
/// A longer response would fill the window alone. The transport's credit paces it instead.
const MAX_WINDOWED_BYTES: usize = 4 * BLOCK_BYTES;

#[derive(Clone, Copy)]
pub struct PageWindow<'a> {
    ring: &'a Ring,
    speeds: &'a SourceSpeeds,
    page_start: Instant,
}

/// A request's share of the window, until it is dropped.
#[derive(Default)]
pub(super) struct Reservation<'a> {
    /// `None` if the request is outside the window.
    request: Option<(&'a Mutex<DownlinkWindow>, RequestId)>,
    byte_count: usize,
}

impl Reservation<'_> {
    /// Returns the bytes for which the source gets credit with the request.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn record_response(&self, now: Instant) {
        self.request.iter().for_each(|(window, id)| window.lock().record_response(*id, now));
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.request.iter().for_each(|(window, id)| window.lock().remove_request(*id));
    }
}

impl<'a> PageWindow<'a> {
    pub fn new(ring: &'a Ring, speeds: &'a SourceSpeeds) -> PageWindow<'a> {
        PageWindow { ring, speeds, page_start: ring.runtime.now() }
    }

    /// Returns `None` if the transport does not measure the downlink. There is no window then.
    pub(super) fn measure_link(&self) -> Option<DownlinkState> {
        self.speeds.measure_downlink(self.ring).0
    }

    pub(super) fn poll_room(&self, link: Option<DownlinkState>) -> bool {
        let (window, now) = (&self.speeds.window, self.ring.runtime.now());
        link.is_none_or(|link| window.lock().poll_room(self.page_start, link, now))
    }

    pub(super) fn has_short_queue(&self) -> bool {
        self.speeds.window.lock().has_short_queue(self.ring.runtime.now())
    }

    /// Reserves a response of `byte_count` bytes from `peer`, whose answers have taken `latency`.
    /// Returns `None` if there is no room, unless the request `is_forced`.
    pub(super) fn reserve_response(
        &self,
        link: Option<DownlinkState>,
        (peer, latency): (PeerId, Duration),
        byte_count: usize,
        is_forced: bool,
    ) -> Option<Reservation<'a>> {
        let is_windowed = peer != self.ring.get_id() && byte_count <= MAX_WINDOWED_BYTES;
        let Some(link) = link.filter(|_| is_windowed) else { return Some(Reservation::default()) };
        (is_forced || self.poll_room(Some(link))).then(|| {
            // The answers may have waited in this peer's own queue, but only a source's is longer.
            let latency = (self.ring.rpc.find_round_trip(peer))
                .map_or(latency, |time| time.max(latency.saturating_sub(2 * QUEUE_DELAY)));
            let window = &self.speeds.window;
            let id =
                window.lock().insert_request(byte_count, latency, link, self.ring.runtime.now());
            Reservation { request: Some((window, id)), byte_count }
        })
    }
}
