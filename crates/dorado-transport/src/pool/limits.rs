//! Shares the connection limit among dials, accepted sockets and established connections.
//!
//! A free socket goes first to a foreground introduction, then to a waiting dial, and last to any other peer.
//! No socket stays unused for this order, except for a dial-back. See `journal/bug-connection-limit-fails-puts.md`.

use std::{cmp::Reverse, net::IpAddr, sync::atomic::Ordering, time::Duration};

use dorado_core::PeerId;
use dorado_net::CallError;
use tokio::time::Instant;

use super::{Dial, Entry, Pool};
use crate::{
    dial_queue::{DialCapacity, DialUrgency},
    tls::ConnectionError,
};

const MAX_RECLAIM_INTERVAL: Duration = Duration::from_secs(1);
/// The polls of blocked dials in one reclaim interval.
const RECLAIM_POLL_COUNT: u32 = 20;
/// How long a foreground call reserves its connection. It covers the dials of a cold read.
const RESERVATION_DURATION: Duration = Duration::from_millis(1500);
/// The holders and spares of one range. A higher connection limit does not evict those as least recently used.
const MAX_RESERVED_COUNT: usize = 28;

/// A dial that waits for `relay` to introduce it to `target`.
pub(super) struct Introduction {
    target: PeerId,
    relay: PeerId,
    /// The address from which `target` will dial back, once `relay` has named it.
    dial_back_ip: Option<IpAddr>,
}

impl Pool {
    /// Returns the number of sockets that are left for introductions with foreground calls. Those are nearer their
    /// ends than a new dial, and a refused dial-back loses several round trips. The bound leaves room for dials to
    /// their relays.
    fn count_introduction_sockets(&self) -> usize {
        let max_count = self.limits.foreground_count - self.limits.background_count;
        self.count_foreground_introductions().min(max_count)
    }

    fn count_foreground_introductions(&self) -> usize {
        let ids = self.introductions.keys();
        ids.filter(|id| self.entries[id].connection.has_foreground_calls()).count()
    }

    /// Returns the socket count at which only dial-backs are accepted. While a dial waits, it is below that at
    /// which dials wait, or the connections of other peers would take every socket that the dial frees.
    fn get_inbound_limit(&self) -> usize {
        let is_room_required = self.dial_queue.count_urgent_dials() > 0
            || self.introductions.values().any(|other| other.dial_back_ip.is_some());
        match is_room_required {
            true => self.limits.inbound_count - self.count_introduction_sockets(),
            false => self.limits.inbound_count,
        }
    }

    pub fn has_room_for_handshake(&self, source: IpAddr) -> bool {
        let is_dial_back = || {
            let mut ips = self.introductions.values().map(|other| other.dial_back_ip);
            ips.any(|ip| ip == Some(source.to_canonical()))
        };
        let socket_count = self.get_socket_count();
        self.handshakes.get_count() < self.limits.handshake_count
            && (socket_count < self.get_inbound_limit()
                || socket_count < self.limits.foreground_count && is_dial_back())
    }

    /// Returns true if a few more connections would cause evictions.
    pub fn is_nearly_full(&self) -> bool {
        self.get_socket_count() + self.introductions.len() >= self.limits.idle_count * 4 / 5
    }

    pub fn count_introductions(&self) -> usize {
        self.introductions.len()
    }

    /// Stops counting the dial of the connection `id` as a socket.
    pub fn start_introduction(&mut self, id: u64, target: PeerId, relay: PeerId) {
        if self.entries.contains_key(&id) {
            self.introductions.insert(id, Introduction { target, relay, dial_back_ip: None });
            self.wake_dial_scheduler();
        }
    }

    /// Admits sockets from `ip` in the room that is left for the introduction of the connection `id`.
    pub fn expect_dial_back(&mut self, id: u64, ip: IpAddr) {
        if let Some(introduction) = self.introductions.get_mut(&id) {
            introduction.dial_back_ip = Some(ip.to_canonical());
        }
    }

    /// Counts the dial of the connection `id` as a socket again. Returns false if there is no room yet.
    pub fn finish_introduction(&mut self, id: u64) -> bool {
        if self.get_socket_count() < self.limits.foreground_count {
            self.introductions.remove(&id);
        } else {
            self.reclaim_connections(0);
        }
        !self.introductions.contains_key(&id)
    }

    /// Counts a socket that was accepted from `target` as that of the dial that has asked for it.
    pub fn record_dial_back(&mut self, target: PeerId) {
        self.introductions.extract_if(|_, introduction| introduction.target == target).next();
    }

    fn update_dial_urgencies(&mut self) {
        let Pool { dial_queue, entries, introductions, .. } = self;
        dial_queue.update_urgencies(|id, destination| {
            if introductions.values().any(|other| Some(other.relay) == destination.peer) {
                DialUrgency::Relay
            } else if entries[&id].connection.has_awaited_calls() {
                DialUrgency::Awaited
            } else {
                DialUrgency::Unawaited
            }
        });
    }

    /// Returns the dials that start now, and when to poll again.
    pub fn poll_dials(&mut self) -> (Vec<Dial>, Option<Instant>) {
        let (socket_count, limits) = (self.get_socket_count(), self.limits);
        let dialling_count = socket_count - self.handshakes.get_count() - self.established_count;
        let get_capacity = |max_socket_count: usize, max_dialling_count: usize| {
            (max_socket_count.saturating_sub(socket_count))
                .min(max_dialling_count.saturating_sub(dialling_count))
        };
        self.update_dial_urgencies();
        let schedule = self.dial_queue.poll_dials(DialCapacity {
            foreground_count: get_capacity(
                limits.foreground_count - self.count_introduction_sockets(),
                2 * limits.handshake_count,
            ),
            background_count: get_capacity(limits.background_count, limits.handshake_count),
        });
        let mut dials = Vec::new();
        for (id, destination) in schedule.started {
            let entry = self.entries.get_mut(&id).expect("a waiting dial has an entry");
            entry.has_socket = true;
            dials.push((entry.connection.clone(), destination));
        }
        for (id, reason) in schedule.expired {
            self.remove_connection(id, &CallError::Refused(reason));
        }
        let mut next_poll_at = schedule.next_poll_at;
        if schedule.blocked_count > 0 && self.get_socket_count() >= limits.background_count {
            // Background dials together free one socket at a time.
            let count = schedule.blocked_count.min(self.dial_queue.count_urgent_dials().max(1));
            self.reclaim_connections(count.min(limits.handshake_count));
            // Nothing signals that a busy connection has become idle.
            next_poll_at = next_poll_at
                .min(Some(Instant::now() + self.get_reclaim_interval() / RECLAIM_POLL_COUNT));
        }
        (dials, next_poll_at)
    }

    /// Drains the least recently used idle connections beyond the idle limit. A foreground dial that waits
    /// for an introduction counts already, so that there is room when its target connects.
    /// `new_id` is exempt, because its first request has not arrived yet.
    pub fn evict_excess_connections(&mut self, new_id: Option<u64>) {
        let excess_count = (self.established_count - self.established_draining_count
            + self.count_foreground_introductions())
        .saturating_sub(self.limits.idle_count);
        self.drain_idle_connections(excess_count, |id, is_relaying| {
            Some(id) == new_id || is_relaying
        });
    }

    pub(super) fn get_reclaim_interval(&self) -> Duration {
        (self.dial_timeout / 5).min(MAX_RECLAIM_INTERVAL)
    }

    /// Starts to free `count` sockets, and one for each introduction without room, when the connection limit is reached.
    /// An idle connection whose other end does not answer its `Close` is closed without that answer.
    pub fn reclaim_connections(&mut self, count: usize) {
        if self.get_socket_count() < self.limits.background_count.min(self.get_inbound_limit()) {
            return;
        }
        let (max_age, mut closing_count) = (self.get_reclaim_interval(), 0);
        for Entry { connection, is_draining, found_idle, .. } in self.entries.values_mut() {
            if *is_draining && connection.is_idle() {
                closing_count += 1;
                let last_use = connection.last_use.load(Ordering::Relaxed);
                found_idle.take_if(|(_, earlier_use)| *earlier_use != last_use);
                if found_idle.get_or_insert((Instant::now(), last_use)).0.elapsed() > max_age {
                    connection.close(&CallError::Refused(ConnectionError::Evicted.to_string()));
                }
            }
        }
        let missing_count = (self.get_socket_count() + self.introductions.len())
            .saturating_sub(self.limits.foreground_count);
        let excess_count = (count + missing_count).saturating_sub(closing_count);
        self.drain_idle_connections(excess_count, |_, _| false);
    }

    /// Returns true if `entry` is pinned, or has just carried the packets of this peer's foreground calls.
    fn is_required(&self, entry: &Entry) -> bool {
        entry.own_packets_at.is_some_and(|time| time.elapsed() < self.get_reclaim_interval())
            || entry.handshake.is_some_and(|(peer, _)| self.is_pinned(peer))
    }

    /// Returns the ids of the connections with the latest foreground calls, which are not evicted. A read
    /// leaves a holder's connection idle from its answer until the quorum, and then requests blocks on it.
    /// They are at most 4/5 of the idle limit, and together with the required ones at most all of it, so that
    /// other dials and accepted sockets find room.
    fn list_reserved_connections(&self) -> Vec<u64> {
        let open = self.entries.iter().filter(|(_, entry)| !entry.is_draining);
        let required_count = open.clone().filter(|(_, entry)| self.is_required(entry)).count();
        let mut calls: Vec<_> = open
            .filter(|(_, entry)| entry.handshake.is_some() || entry.connection.has_awaited_calls())
            .filter_map(|(id, entry)| Some((Reverse(entry.foreground_call_at?), *id)))
            .filter(|(Reverse(time), _)| time.elapsed() < RESERVATION_DURATION)
            .collect();
        calls.sort_unstable();
        let max_count = (self.limits.idle_count * 4 / 5).min(MAX_RESERVED_COUNT);
        let latest_ids = calls.into_iter().take(max_count).map(|(_, id)| id);
        latest_ids
            .filter(|id| !self.is_required(&self.entries[id]))
            .take(self.limits.idle_count.saturating_sub(required_count))
            .collect()
    }

    /// Drains `excess_count` connections without calls or packets of this peer, and last those that are
    /// relaying the packets of others.
    /// `is_exempt` takes the id of one, and whether it is relaying.
    fn drain_idle_connections(
        &mut self,
        excess_count: usize,
        is_exempt: impl Fn(u64, bool) -> bool,
    ) {
        if excess_count == 0 {
            return;
        }
        let is_recent = |time: Instant| time.elapsed() < self.get_reclaim_interval();
        let reserved_ids = self.list_reserved_connections();
        let mut candidates: Vec<((bool, u64), u64)> = (self.entries.iter())
            .filter(|(id, _)| !reserved_ids.contains(id))
            .filter(|(_, entry)| !entry.is_draining && entry.connection.is_idle())
            .filter(|(_, entry)| entry.handshake.is_some() && !self.is_required(entry))
            .map(|(id, Entry { relayed_at, connection, .. })| {
                (
                    (
                        relayed_at.is_some_and(is_recent),
                        connection.last_use.load(Ordering::Relaxed),
                    ),
                    *id,
                )
            })
            .filter(|((is_relaying, _), id)| !is_exempt(*id, *is_relaying))
            .collect();
        if excess_count < candidates.len() {
            candidates.select_nth_unstable(excess_count);
        }
        for (_, id) in candidates.into_iter().take(excess_count) {
            self.drain_connection(id);
        }
    }
}
