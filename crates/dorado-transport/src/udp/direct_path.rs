//! Decides where a flow's packets may be sent without a relay. It has no I/O, and is handed the time.
//!
//! An address is a *candidate* until it has answered, and gets only a handshake's bytes and rare
//! probes. It has answered the dialler once a packet of the flow comes from it. It has answered the
//! acceptor once it has echoed the token that was sent to it. The handshake's own packets do both,
//! so confirmation takes no round trip.

use std::{
    hash::{BuildHasher, RandomState},
    net::SocketAddr,
    time::Duration,
};

use tokio::time::Instant;

/// What an address that a contact or a relay has named may be sent: a handshake and one repetition.
const CANDIDATE_BYTES: usize = 6_000;
/// An unconfirmed address may be sent this many times the bytes that came from it (RFC 9000, 8.1).
const AMPLIFICATION_FACTOR: usize = 3;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Shorter than a NAT's memory of a mapping, so that the probes of two ends still meet.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(20);
/// The wait for an answer after which a path is silent. It is far below the silence timeout, so that
/// a connection moves to a relay before it fails.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(1200);

/// What to send directly for one batch of packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DirectAction {
    SendPackets(SocketAddr),
    SendProbe(SocketAddr),
    Skip,
}

pub(crate) struct DirectPath {
    /// The key of an acceptor's tokens. A dialler has none.
    token_key: Option<RandomState>,
    /// The token of the packets to the confirmed address.
    token: u32,
    confirmed: Option<SocketAddr>,
    candidate: Option<SocketAddr>,
    candidate_bytes: usize,
    next_probe_at: Instant,
    probe_interval: Duration,
    answered_at: Instant,
    /// The first packet since `answered_at` that requires an answer.
    awaited_since: Option<Instant>,
}

impl DirectPath {
    pub fn new(is_dialler: bool, now: Instant) -> DirectPath {
        DirectPath {
            token_key: (!is_dialler).then(RandomState::new),
            token: 0,
            confirmed: None,
            candidate: None,
            candidate_bytes: 0,
            next_probe_at: now,
            probe_interval: MIN_PROBE_INTERVAL,
            answered_at: now,
            awaited_since: None,
        }
    }

    /// Returns the path to a listener. QUIC sends it nothing but a handshake until it answers.
    pub fn to_listener(address: SocketAddr, now: Instant) -> DirectPath {
        DirectPath { confirmed: Some(address), ..DirectPath::new(true, now) }
    }

    pub fn get_confirmed_address(&self) -> Option<SocketAddr> {
        self.confirmed
    }

    pub fn get_candidate(&self) -> Option<SocketAddr> {
        self.candidate
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.awaited_since.is_some_and(|time| now - time >= SILENCE_THRESHOLD)
    }

    /// Records that a packet which requires an answer is sent.
    pub fn await_answer(&mut self, now: Instant) {
        if self.confirmed.is_some() {
            self.awaited_since.get_or_insert(now);
        }
    }

    /// Records that the other end has sent through a relay. Unless that packet was overtaken by
    /// direct ones, it has found this path silent.
    pub fn record_relayed_packet(&mut self, now: Instant) {
        if self.confirmed.is_some() && now - self.answered_at >= SILENCE_THRESHOLD {
            self.awaited_since = Some(self.answered_at);
        }
    }

    /// Returns the token of a datagram to `address`.
    pub fn get_token(&self, address: SocketAddr) -> u32 {
        match &self.token_key {
            Some(key) if self.confirmed != Some(address) => key.hash_one(address) as u32,
            _ => self.token,
        }
    }

    /// Makes `address`, which a contact or a relay has named, the candidate.
    pub fn set_candidate(&mut self, address: SocketAddr, now: Instant) {
        self.candidate = Some(address);
        self.candidate_bytes = CANDIDATE_BYTES;
        self.next_probe_at = now;
        self.probe_interval = MIN_PROBE_INTERVAL;
    }

    /// Makes a silent address a candidate again. The caller has a relay to use meanwhile.
    pub fn abandon_silent_address(&mut self, now: Instant) {
        if self.is_silent(now)
            && let Some(address) = self.confirmed.take()
        {
            self.awaited_since = None;
            self.set_candidate(address, now);
        }
    }

    /// Applies a datagram of the flow. Returns true if `source` is an unconfirmed address that gets
    /// no packets, and so needs a probe to be confirmed.
    pub fn handle_datagram(
        &mut self,
        source: SocketAddr,
        token: u32,
        byte_count: usize,
        now: Instant,
    ) -> bool {
        let has_answered = match self.token_key {
            _ if self.confirmed == Some(source) => true,
            Some(_) => token == self.get_token(source),
            None => self.confirmed.is_none(),
        };
        if has_answered {
            if self.token_key.is_none() || self.confirmed != Some(source) {
                self.token = token;
            }
            self.confirmed = Some(source);
            self.answered_at = now;
            self.awaited_since = None;
            return false;
        }
        if self.candidate.replace(source) != Some(source) {
            self.candidate_bytes = 0;
        }
        self.candidate_bytes += AMPLIFICATION_FACTOR * byte_count;
        self.token_key.is_some() && self.confirmed.is_some()
    }

    /// Returns what to send directly for packets of `byte_count`, and records it as sent.
    pub fn select_action(&mut self, byte_count: usize, now: Instant) -> DirectAction {
        if let Some(address) = self.confirmed {
            return DirectAction::SendPackets(address);
        }
        let Some(address) = self.candidate else { return DirectAction::Skip };
        if let Some(remaining_bytes) = self.candidate_bytes.checked_sub(byte_count) {
            self.candidate_bytes = remaining_bytes;
            return DirectAction::SendPackets(address);
        }
        if now < self.next_probe_at {
            return DirectAction::Skip;
        }
        self.next_probe_at = now + self.probe_interval;
        self.probe_interval = MAX_PROBE_INTERVAL.min(2 * self.probe_interval);
        DirectAction::SendProbe(address)
    }
}

#[cfg(test)]
mod tests {
    use super::{DirectAction::*, *};

    const BULK_BYTES: usize = 12_000;

    fn create_address(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    #[test]
    fn candidate_gets_a_handshake_and_then_only_probes_with_backoff() {
        let (now, address) = (Instant::now(), create_address(1));
        let mut path = DirectPath::new(true, now);
        path.set_candidate(address, now);
        let actions = Vec::from_iter(
            (0..1000).map(|index| path.select_action(1200, now + Duration::from_millis(index))),
        );
        let count_actions = |action| actions.iter().filter(|other| **other == action).count();
        assert_eq!(count_actions(SendPackets(address)), 5);
        assert_eq!(count_actions(SendProbe(address)), 4);
    }

    #[test]
    fn acceptor_sends_bulk_data_only_to_the_address_that_has_echoed_its_token() {
        let now = Instant::now();
        let [first, second] = [1, 2].map(create_address);
        let mut path = DirectPath::new(false, now);
        path.handle_datagram(first, 0, 1200, now);
        assert_eq!(path.select_action(3600, now), SendPackets(first));
        assert_eq!(path.select_action(1, now), SendProbe(first));
        let first_token = path.get_token(first);
        assert!(!path.handle_datagram(first, first_token, 50, now));
        assert_eq!(path.select_action(BULK_BYTES, now), SendPackets(first));

        assert!(path.handle_datagram(second, first_token, BULK_BYTES, now));
        assert_eq!(path.select_action(BULK_BYTES, now), SendPackets(first));
        assert!(!path.handle_datagram(second, path.get_token(second), 13, now));
        assert_eq!(path.select_action(BULK_BYTES, now), SendPackets(second));
    }

    #[test]
    fn dialler_follows_a_new_source_only_after_its_confirmed_address_went_silent() {
        let mut now = Instant::now();
        let [first, second] = [1, 2].map(create_address);
        let mut path = DirectPath::new(true, now);
        path.handle_datagram(first, 7, 1200, now);
        path.handle_datagram(second, 8, 1200, now);
        assert_eq!((path.get_confirmed_address(), path.get_token(first)), (Some(first), 7));
        now += Duration::from_secs(25);
        path.await_answer(now);
        assert!(!path.is_silent(now));
        now += SILENCE_THRESHOLD;
        path.abandon_silent_address(now);
        path.handle_datagram(second, 8, 1200, now);
        assert_eq!((path.get_confirmed_address(), path.get_token(second)), (Some(second), 8));
    }
}
