//! The scans of one station, with a queue at the uplink of each holder, cache and relay.
//!
//! Every scan comes from another peer, without a descriptor. A reader that has confirmed its page
//! has it. Every transfer begins in TCP's slow start, and may wait behind those of other stations.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use dorado_core::{
    quorum::{DATA_FRAGMENT_COUNT, READ_QUORUM, SLOT_COUNT},
    referral::{
        CACHING_UTILIZATION, ForwarderPool, MAX_ASKED_READER_COUNT, MAX_READER_COUNT,
        MIN_FORWARDED_FRAGMENT_BYTES, UplinkCounters, UplinkMeter, compute_naming_interval,
        is_candidate_reader, push_bounded,
    },
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{LOOKUP_HOPS, Network};

/// Encoded lengths: an entry with its key, a segment's digest, and a reply without segments.
const ENTRY_BYTES: f64 = 36.0;
const DIGEST_BYTES: f64 = 20.0;
const REPLY_BYTES: f64 = 200.0;
const SEGMENT_ENTRIES: f64 = 64.0;
/// The time for which a holder lists a changed segment unasked.
const UNSETTLED_S: f64 = 1.5;
/// A scan that waits longer for a holder's uplink fails.
const TIMEOUT_S: f64 = 4.0;
/// TCP's initial window. It doubles in each round trip.
const INITIAL_WINDOW_BYTES: f64 = 10.0 * 1448.0;
/// The share of an uplink that foreground traffic keeps while critical repair saturates it.
const STORM_UPLINK_SHARE: f64 = 2.0 / 3.0;

/// Whom a busy holder names. The peer does the last, and the others show what each part gains.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Referrals {
    None,
    Caches,
    CachesAndRelays,
}

/// The scans and the writes of one station.
#[derive(Clone, Copy)]
pub struct Station {
    /// The records of a scan, and the length of each.
    pub record_count: usize,
    pub value_bytes: f64,
    pub scan_rate: f64,
    pub write_rate: f64,
    /// The bytes per second that each peer sends for other stations.
    pub other_rate: f64,
    /// True if critical repair saturates every uplink.
    pub is_in_storm: bool,
}

#[derive(Default)]
struct Holder {
    idle_s: f64,
    sent_bytes: f64,
    meter: UplinkMeter,
    /// The indexes of the scans whose readers it has asked to cache.
    asked_readers: VecDeque<usize>,
    readers: VecDeque<Reader>,
    relays: ForwarderPool<usize>,
    /// When each relay has the fragment of each write.
    relayed_s: BTreeMap<(usize, usize), f64>,
}

struct Reader {
    scan: usize,
    confirmation_time: Duration,
    /// When it may be named again.
    next_time: Duration,
}

/// A scan, and the uplink of its peer.
#[derive(Default)]
struct Scan {
    start_s: f64,
    /// The writes before it.
    write_count: usize,
    /// When its last byte arrived, unless it failed.
    end_s: Option<f64>,
    idle_s: f64,
    referrals: Vec<Referral>,
}

struct Referral {
    holder: usize,
    cache: usize,
    /// The newest records, which the cache lacks, and the relay that sends them.
    new_count: usize,
    relay: Option<usize>,
}

enum Step {
    Fetch,
    Confirm,
}

struct Simulation<'a> {
    network: &'a Network,
    link: Link,
    station: Station,
    referrals: Referrals,
    random: StdRng,
    holders: [Holder; SLOT_COUNT],
    scans: Vec<Scan>,
    /// By the bits of their time, which have its order, and by their scan.
    steps: BTreeMap<(u64, usize), Step>,
}

impl Station {
    fn get_fragment_bytes(&self) -> f64 {
        self.value_bytes / DATA_FRAGMENT_COUNT as f64
    }

    pub fn get_page_bytes(&self) -> f64 {
        self.record_count as f64 * self.value_bytes
    }

    /// Returns the bytes of one holder's answer.
    fn compute_answer_bytes(&self, referral: Option<&Referral>, is_unsettled: bool) -> f64 {
        let count = self.record_count as f64;
        let new_count = referral.map_or(count, |referral| referral.new_count as f64);
        // The first and the last segment are always listed. Each entry is listed by 2 holders.
        let listed_count = count.min(2.0 * SEGMENT_ENTRIES + new_count);
        let unsettled_count = if is_unsettled { count.min(SEGMENT_ENTRIES) } else { 0.0 };
        let is_relayed = referral.is_some_and(|referral| referral.relay.is_some());
        REPLY_BYTES
            + (count / SEGMENT_ENTRIES).ceil() * DIGEST_BYTES
            + (listed_count - new_count)
            + (2.0 * listed_count / READ_QUORUM as f64 + unsettled_count) * ENTRY_BYTES
            + new_count * if is_relayed { ENTRY_BYTES } else { self.get_fragment_bytes() }
    }
}

/// The uplink of any peer.
struct Link {
    bytes_per_second: f64,
    round_trip_s: f64,
    /// The share of it that other stations use, and the time of one of their transfers.
    other_utilization: f64,
    other_transfer_s: f64,
    random: StdRng,
}

impl Link {
    /// Queues `byte_count` bytes at `now_s` on an uplink that is idle from `idle_s`, and returns their end.
    fn send_bytes(&mut self, idle_s: &mut f64, now_s: f64, byte_count: f64) -> f64 {
        let transfer_s = byte_count / self.bytes_per_second;
        *idle_s = idle_s.max(now_s) + transfer_s;
        // The shortest message goes first, so each other transfer delays this one by at most its own time.
        let other_count =
            (0..100).take_while(|_| self.random.random_bool(self.other_utilization)).count();
        let wait_s = other_count as f64 * self.other_transfer_s.min(transfer_s);
        let round_count = (byte_count / INITIAL_WINDOW_BYTES + 1.0).log2().ceil() - 1.0;
        let last_round_bytes = byte_count - INITIAL_WINDOW_BYTES * (round_count.exp2() - 1.0);
        let slow_start_s =
            round_count * self.round_trip_s + last_round_bytes / self.bytes_per_second;
        idle_s.max(now_s + slow_start_s) + wait_s
    }
}

impl Simulation<'_> {
    /// Lets one holder decide on the newest scan, as `plan_delegation` does.
    fn plan_referral(&mut self, holder_index: usize, now_s: f64) -> Option<Referral> {
        let (holder, now) = (&mut self.holders[holder_index], Duration::from_secs_f64(now_s));
        let (scans, upload_rate) = (&self.scans, self.network.get_upload_rate());
        let sent_bytes =
            holder.sent_bytes - (holder.idle_s - now_s).max(0.0) * self.link.bytes_per_second;
        let foreground_bytes = (sent_bytes + self.station.other_rate * now_s) as u64;
        let idle_bytes = ((upload_rate * now_s) as u64).saturating_sub(foreground_bytes);
        let repair_bytes = if self.station.is_in_storm { idle_bytes } else { 0 };
        let counters = UplinkCounters { foreground_bytes, repair_bytes, ..Default::default() };
        let (_, utilization) =
            holder.meter.measure_utilization(now, counters, Some(upload_rate as u64))?;
        if utilization < CACHING_UTILIZATION || self.referrals == Referrals::None {
            return None;
        }
        push_bounded(&mut holder.asked_readers, scans.len() - 1, MAX_ASKED_READER_COUNT);
        if !holder.meter.requires_referrals(upload_rate) {
            return None;
        }
        let (mut candidates, page_bytes) = (Vec::new(), self.station.get_page_bytes() as usize);
        for (index, reader) in holder.readers.iter().enumerate().rev() {
            let age = now.saturating_sub(reader.confirmation_time);
            if now >= reader.next_time
                && is_candidate_reader(age, candidates.len(), page_bytes, upload_rate)
            {
                candidates.push(index);
            }
        }
        let spare = holder.readers[*candidates.choose(&mut self.random)?].scan;
        let reader = &mut holder.readers[*candidates.choose(&mut self.random)?];
        reader.next_time = now + compute_naming_interval(page_bytes, upload_rate);
        let cache = reader.scan;
        let new_count = scans[scans.len() - 1].write_count - scans[cache].write_count;
        let new_count = new_count.min(self.station.record_count);
        let fragment_bytes = self.station.get_fragment_bytes() as usize;
        let is_relayed = self.referrals == Referrals::CachesAndRelays
            && new_count > 0
            && fragment_bytes >= MIN_FORWARDED_FRAGMENT_BYTES;
        let relay = holder.relays.choose_forwarder(now, spare).filter(|_| is_relayed);
        if let Some(relay) = relay {
            holder.relays.charge_forwarder(now, relay, new_count * fragment_bytes, upload_rate);
        }
        Some(Referral { holder: holder_index, cache, new_count, relay })
    }

    /// Returns when the holders have answered the newest scan, unless it fails.
    fn answer_scan(&mut self, now_s: f64, is_unsettled: bool) -> Option<f64> {
        let first = self.random.random_range(0..SLOT_COUNT);
        let asked = (first..=first + READ_QUORUM).map(|index| index % SLOT_COUNT);
        if asked.clone().any(|index| self.holders[index].idle_s > now_s + TIMEOUT_S) {
            return None;
        }
        let mut answers = Vec::new();
        for index in asked {
            let referral = self.plan_referral(index, now_s);
            let byte_count = self.network.get_handshake_bytes()
                + self.station.compute_answer_bytes(referral.as_ref(), is_unsettled);
            let holder = &mut self.holders[index];
            holder.sent_bytes += byte_count;
            answers.push((self.link.send_bytes(&mut holder.idle_s, now_s, byte_count), referral));
        }
        // The reader does without one answer: the only one with a referral, or else the last.
        answers.sort_by(|first, second| first.0.total_cmp(&second.0));
        if answers.iter().filter(|(_, referral)| referral.is_some()).count() == 1 {
            answers.retain(|(_, referral)| referral.is_none());
        }
        answers.truncate(READ_QUORUM);
        let answered_s = answers.last()?.0;
        self.scans.last_mut()?.referrals.extend(answers.into_iter().filter_map(|answer| answer.1));
        Some(answered_s)
    }

    fn confirm_reader(&mut self, index: usize, now: Duration) {
        for holder in &mut self.holders {
            if holder.asked_readers.binary_search(&index).is_ok() {
                let reader = Reader { scan: index, confirmation_time: now, next_time: now };
                push_bounded(&mut holder.readers, reader, MAX_READER_COUNT);
            }
        }
    }

    fn schedule_step(&mut self, time_s: f64, index: usize, step: Step) {
        self.steps.insert((time_s.to_bits(), index), step);
    }

    fn run_until(&mut self, end_s: f64) {
        while let Some(entry) = self.steps.first_entry().filter(|e| e.key().0 <= end_s.to_bits()) {
            match entry.remove_entry() {
                ((time, index), Step::Fetch) => {
                    let end_s = self.fetch_referred(index, f64::from_bits(time));
                    self.scans[index].end_s = Some(end_s);
                    self.schedule_step(
                        end_s + self.network.get_round_trip_s(),
                        index,
                        Step::Confirm,
                    );
                }
                ((time, index), Step::Confirm) => {
                    self.confirm_reader(index, Duration::from_secs_f64(f64::from_bits(time)))
                }
            }
        }
    }

    /// Completes scan `index` from its caches and relays, which it asks at `now_s`. Returns its end.
    fn fetch_referred(&mut self, index: usize, now_s: f64) -> f64 {
        let (network, station) = (self.network, self.station);
        let (fragment_bytes, round_trip_s) =
            (station.get_fragment_bytes(), network.get_round_trip_s());
        let download_s = station.get_page_bytes() / network.get_download_rate();
        let (referrals, write_count) =
            (std::mem::take(&mut self.scans[index].referrals), self.scans[index].write_count);
        if referrals.is_empty() {
            return now_s.max(self.scans[index].start_s + download_s);
        }
        // Whole segments come with their entries, and the first and the last in a second call.
        let has_segments = station.record_count as f64 > 2.0 * SEGMENT_ENTRIES;
        let row_bytes =
            fragment_bytes + if has_segments { ENTRY_BYTES / READ_QUORUM as f64 } else { 0.0 };
        let mut sent_s = now_s + download_s;
        let mut send_rows = |link: &mut Link, peer: usize, byte_count: f64| {
            let byte_count = byte_count + network.get_handshake_bytes();
            link.send_bytes(&mut self.scans[peer].idle_s, now_s, byte_count)
        };
        for Referral { holder, cache, new_count, relay } in referrals {
            sent_s = sent_s.max(send_rows(
                &mut self.link,
                cache,
                (station.record_count - new_count) as f64 * row_bytes,
            ));
            let (Some(relay), holder) = (relay, &mut self.holders[holder]) else { continue };
            let mut fetched_s = now_s;
            for write in write_count - new_count..write_count {
                let relayed_s = holder.relayed_s.entry((relay, write)).or_insert_with(|| {
                    holder.sent_bytes += fragment_bytes;
                    self.link.send_bytes(&mut holder.idle_s, now_s, fragment_bytes) + round_trip_s
                });
                fetched_s = fetched_s.max(*relayed_s);
            }
            let relayed_s = send_rows(&mut self.link, relay, new_count as f64 * fragment_bytes);
            sent_s = sent_s.max(relayed_s + fetched_s - now_s);
        }
        let second_call_s = if has_segments { round_trip_s } else { 0.0 };
        sent_s + network.get_call_s() + second_call_s
    }
}

/// The figures of one station.
pub struct Outcome {
    /// The time of each measured scan, in order. It is infinite for a failure.
    pub latencies_s: Vec<f64>,
    /// Of a holder's uplink.
    pub utilization: f64,
    /// The time of the last failed scan. The scans begin at their full rate, with empty caches.
    pub last_failure_s: f64,
}

/// Runs twice `scan_count` scans of `station`, and measures the second half.
pub fn simulate(
    network: &Network,
    station: Station,
    referrals: Referrals,
    scan_count: usize,
) -> Outcome {
    let mut random = StdRng::seed_from_u64(network.seed);
    let (holders, scans, steps) = Default::default();
    let share = if station.is_in_storm { STORM_UPLINK_SHARE } else { 1.0 };
    let bytes_per_second = network.get_upload_rate() * share;
    let mut simulation = Simulation {
        network,
        link: Link {
            bytes_per_second,
            round_trip_s: network.get_round_trip_s(),
            other_utilization: (station.other_rate / bytes_per_second).min(1.0),
            other_transfer_s: station.compute_answer_bytes(None, false) / bytes_per_second,
            random: StdRng::from_rng(&mut random),
        },
        station,
        referrals,
        random: StdRng::from_rng(&mut random),
        holders,
        scans,
        steps,
    };
    let mut draw_gap_s = |rate: f64| -(1.0 - random.random::<f64>()).ln() / rate;
    let (mut now_s, mut last_write_s, mut next_write_s) =
        (0.0, f64::MIN, draw_gap_s(station.write_rate));
    let mut write_count = 0;
    for index in 0..2 * scan_count {
        now_s += draw_gap_s(station.scan_rate);
        while next_write_s < now_s {
            (last_write_s, write_count) = (next_write_s, write_count + 1);
            next_write_s += draw_gap_s(station.write_rate);
        }
        simulation.run_until(now_s);
        simulation.scans.push(Scan { start_s: now_s, write_count, ..Scan::default() });
        if let Some(time_s) = simulation.answer_scan(now_s, now_s < last_write_s + UNSETTLED_S) {
            simulation.schedule_step(time_s, index, Step::Fetch);
        }
    }
    simulation.run_until(f64::INFINITY);
    let route_s = (LOOKUP_HOPS + 1.0) * network.get_call_s();
    let get_latency =
        |scan: &Scan| scan.end_s.map_or(f64::INFINITY, |end_s| route_s + end_s - scan.start_s);
    let latencies_s = simulation.scans[scan_count..].iter().map(get_latency).collect();
    let utilization = simulation.holders[0].sent_bytes / network.get_upload_rate() / now_s;
    let last_failure = simulation.scans.iter().rfind(|scan| scan.end_s.is_none());
    let last_failure_s = last_failure.map_or(0.0, |scan| scan.start_s);
    Outcome { latencies_s, utilization, last_failure_s }
}

/// Returns the latency below which `percent` of `latencies_s` lie.
pub fn compute_percentile(latencies_s: &[f64], percent: usize) -> f64 {
    let index = latencies_s.len() * percent / 100;
    *latencies_s.to_vec().select_nth_unstable_by(index, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATION: Station = Station {
        record_count: 20,
        value_bytes: 100_000.0,
        scan_rate: 5.0,
        write_rate: 2.0,
        other_rate: 0.0,
        is_in_storm: false,
    };

    fn compute_p99(station: Station, referrals: Referrals, scan_count: usize) -> f64 {
        let network = crate::create_home_network(300);
        compute_percentile(&simulate(&network, station, referrals, scan_count).latencies_s, 99)
    }

    #[test]
    fn lone_scan_takes_3_calls_and_3_more_round_trips_of_slow_start() {
        let p99_s = compute_p99(
            Station { scan_rate: 1e-3, write_rate: 1e-6, ..STATION },
            Referrals::None,
            100,
        );
        // 7 initial windows precede the last round.
        assert!((p99_s - (6.0 * 0.08 + (200e3 - 7.0 * 14_480.0) / 2.5e6)).abs() < 0.002, "{p99_s}");
    }

    #[test]
    fn uplink_without_a_cache_carries_a_tenth_of_11_scans_in_14() {
        let network = crate::create_home_network(300);
        let Outcome { utilization, .. } = simulate(&network, STATION, Referrals::None, 20_000);
        assert!((utilization - 5.0 * 11.0 / 14.0 * 200e3 / 2.5e6).abs() < 0.01, "{utilization}");
        let busy = Station { scan_rate: 50.0, ..STATION };
        assert_eq!(compute_p99(busy, Referrals::None, 2000), f64::INFINITY);
    }

    #[test]
    fn relays_keep_new_readings_from_overloading_the_holders() {
        let busy = Station { scan_rate: 140.0, ..STATION };
        assert!(compute_p99(busy, Referrals::Caches, 4000) > 4.0);
        assert!(compute_p99(busy, Referrals::CachesAndRelays, 4000) < 2.0);
    }
}
