//! A relay's part: it passes envelopes between two of its connections.
//!
//! It keeps no state for a pair. Both hops are admitted connections, within the rate limits of every
//! peer on the way. Only an *introduction*, the first packet of a handshake, is taken from anyone:
//! at a limited rate, it gives a client what an open port gives a reachable peer. As on any datagram
//! path, what cannot be sent is dropped.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{PeerId, wire};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use super::envelope::{Content, Envelope};
use crate::{
    frame::FrameKind, pool::Pool, quic::PACKET_BYTES, tls::ConnectionError, transport::Shared,
    udp::is_handshake,
};

/// How long envelopes wait for their target to connect. It covers a handshake with one lost packet.
const MAX_WAIT: Duration = Duration::from_millis(500);
/// The limits on the envelopes that wait.
const MAX_WAITING_BYTES: usize = 4 << 20;
const MAX_WAITING_TARGET_COUNT: usize = 1024;
/// The limit on introductions in each second. They are then 5% of a home's upload limit.
const MAX_INTRODUCTION_COUNT: u32 = 100;

#[derive(Default)]
pub(crate) struct RelayState {
    waiting_envelopes: FxHashMap<PeerId, Vec<(Envelope, usize)>>,
    waiting_bytes: usize,
    /// The start of the current second, and its introductions.
    introductions: Option<(Instant, u32)>,
}

impl RelayState {
    fn take_envelopes(&mut self, target: PeerId) -> Vec<Envelope> {
        let envelopes = self.waiting_envelopes.remove(&target).unwrap_or_default();
        self.waiting_bytes -= envelopes.iter().map(|(_, byte_count)| byte_count).sum::<usize>();
        envelopes.into_iter().map(|(envelope, _)| envelope).collect()
    }

    fn admit_introduction(&mut self) -> bool {
        self.introductions.take_if(|(started_at, _)| started_at.elapsed().as_secs() > 0);
        let (_, count) = self.introductions.get_or_insert((Instant::now(), 0));
        *count += 1;
        *count <= MAX_INTRODUCTION_COUNT
    }
}

/// Queues `envelope` for its target. Returns false if that has no direct connection.
fn deliver_envelope(shared: &Shared, pool: &Pool, envelope: &Envelope) -> bool {
    let Some(connection) = pool.find_direct_connection(envelope.target) else { return false };
    let payload = wire::encode(envelope);
    let byte_count = payload.len() as u64;
    if connection.submit_datagram(FrameKind::Delivery, envelope.sender, payload) {
        shared.record_use(connection);
        shared.nat.forwarded_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }
    true
}

/// Passes on the payload of a `Forward` frame from `sender`.
pub(crate) fn forward_envelope(
    shared: &Arc<Shared>,
    sender: PeerId,
    payload: Bytes,
) -> Result<(), ConnectionError> {
    let envelope = Envelope { sender, ..Envelope::decode(&payload)? };
    // The lock keeps the target from connecting between the attempt and the wait.
    let pool = shared.pool.lock();
    if deliver_envelope(shared, &pool, &envelope) {
        return Ok(());
    }
    match envelope.content {
        Content::Packets { may_wait: true, .. } => {
            add_waiting_envelope(shared, envelope, payload.len())
        }
        Content::Packets { .. } => {
            deliver_envelope(shared, &pool, &envelope.create_reply(Content::NoRoute));
        }
        Content::NoRoute | Content::Reset => {}
    }
    Ok(())
}

fn add_waiting_envelope(shared: &Arc<Shared>, envelope: Envelope, byte_count: usize) {
    let mut state = shared.nat.relay_state.lock();
    if state.waiting_bytes + byte_count > MAX_WAITING_BYTES
        || state.waiting_envelopes.len() >= MAX_WAITING_TARGET_COUNT
    {
        return;
    }
    state.waiting_bytes += byte_count;
    let target = envelope.target;
    let envelopes = state.waiting_envelopes.entry(target).or_default();
    envelopes.push((envelope, byte_count));
    if envelopes.len() == 1 {
        let shared = shared.clone();
        tokio::spawn(async move {
            sleep(MAX_WAIT).await;
            release_envelopes(&shared, target);
        });
    }
}

/// Delivers the envelopes that wait for `target`, or tells their senders that it is not connected.
pub(crate) fn release_envelopes(shared: &Shared, target: PeerId) {
    let pool = shared.pool.lock();
    let mut envelopes = shared.nat.relay_state.lock().take_envelopes(target);
    envelopes.retain(|envelope| !deliver_envelope(shared, &pool, envelope));
    envelopes.dedup_by_key(|envelope| envelope.flow_id);
    for envelope in envelopes {
        deliver_envelope(shared, &pool, &envelope.create_reply(Content::NoRoute));
    }
}

/// Passes on the payload of an `Introduction` from `source`. Returns false if it has no route.
pub(crate) fn forward_introduction(shared: &Shared, source: SocketAddr, payload: &[u8]) -> bool {
    let Ok(mut envelope) = Envelope::decode(&Bytes::copy_from_slice(payload)) else { return true };
    let Content::Packets { announcement, packets, .. } = &mut envelope.content else { return true };
    announcement.udp_address = Some(source);
    // A dialler pads its first packet to the full length, which bounds what the answer amplifies.
    let is_first_packet = is_handshake(packets) && packets.len() == usize::from(PACKET_BYTES);
    if !is_first_packet || !shared.nat.relay_state.lock().admit_introduction() {
        return true;
    }
    deliver_envelope(shared, &shared.pool.lock(), &envelope)
}
