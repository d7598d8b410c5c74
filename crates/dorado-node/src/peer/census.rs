//! Collects the totals of the network on request. [`dorado_core::census`] chooses whom to ask.
//!
//! A range is reported by its holders. One whose holders are all gone is found by the peer whose
//! position precedes its first key.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Direction, KeyInterval, Rectangle,
    census::{Census, IdInterval},
};
use dorado_runtime::Instant;
use futures::future::{join, join_all};
use parking_lot::Mutex;

use super::Peer;
use crate::rpc::messages::{CollectCensus, Message, PeerRequest, ReadCensus};

/// The peers that are asked in turn for the network's totals, before this one collects them.
const MAX_SOURCE_COUNT: usize = 3;
/// The intervals without a known live holder that one peer surveys.
const MAX_SURVEYED_INTERVAL_COUNT: usize = 8;
/// The samples over which the growth of the slots is measured.
const GROWTH_SAMPLE_COUNT: usize = 60;

#[derive(Default)]
pub struct CensusState {
    /// The network's totals, and when they were collected. It stays locked while they are renewed.
    last_census: tokio::sync::Mutex<Option<(Census, Instant)>>,
    /// The growth of this peer's slots up to earlier times, oldest first.
    growth_samples: Mutex<VecDeque<(Instant, i64)>>,
}

impl Peer {
    pub(super) async fn run_growth_sampler(self: Arc<Self>) {
        loop {
            let sample = (self.rpc.runtime.now(), self.holder.regions.get_growth_bytes());
            {
                let mut samples = self.census.growth_samples.lock();
                samples.push_back(sample);
                if samples.len() > GROWTH_SAMPLE_COUNT {
                    samples.pop_front();
                }
            }
            self.rpc.runtime.sleep(self.rpc.timing.growth_sample_interval).await;
        }
    }

    /// Returns the totals of the network, and their age.
    pub async fn read_census(&self) -> (Census, Duration) {
        let runtime = &self.rpc.runtime;
        let mut last_census = self.census.last_census.lock().await;
        let is_recent = |(_, time): &(Census, Instant)| {
            runtime.now().saturating_sub(*time) < self.rpc.timing.max_census_age
        };
        let (census, time) = match last_census.take().filter(is_recent) {
            Some(recent) => recent,
            None => {
                let (census, age) = self.renew_census().await;
                (census, runtime.now().saturating_sub(age))
            }
        };
        *last_census = Some((census.clone(), time));
        (census, runtime.now().saturating_sub(time))
    }

    async fn renew_census(&self) -> (Census, Duration) {
        let timeout = self.rpc.timing.census_timeout;
        let mut sources = self.ring.get_table().list_census_sources();
        sources.retain(|source| !self.ring.is_suspected(source.id));
        for source in sources.into_iter().take(MAX_SOURCE_COUNT) {
            let call = self.ring.send_control(source, ReadCensus);
            match self
                .rpc
                .runtime
                .run_with_timeout(self.rpc.timing.census_source_timeout, call)
                .await
            {
                Some(Ok(reply)) => return reply,
                Some(Err(_)) => {}
                None => break,
            }
        }
        (self.collect_census(IdInterval::ALL, timeout).await, Duration::ZERO)
    }

    /// Returns the totals of the peers with `ids`.
    pub(super) async fn collect_census(&self, ids: IdInterval, timeout: Duration) -> Census {
        let timeout = timeout.min(self.rpc.timing.census_timeout);
        if !ids.contains_id(self.ring.get_id()) {
            return self.request_census(ids, timeout).await;
        }
        let (own_ids, other_parts) = self.ring.get_table().divide_ids(ids);
        let requests = other_parts.into_iter().map(|part| self.request_census(part, timeout));
        let search = self.rpc.runtime.run_with_timeout(timeout, self.find_ranges_without_holders());
        let (parts, found) = join(join_all(requests), search).await;
        let mut census = self.count_own_totals();
        census.dead_peer_count = self.ring.get_table().count_dead_peers(own_ids);
        census.merge(found.unwrap_or_else(Census::create_partial));
        parts.into_iter().for_each(|part| census.merge(part));
        census
    }

    async fn request_census(&self, ids: IdInterval, timeout: Duration) -> Census {
        let dead_peer_count = {
            let table = self.ring.get_table();
            table.count_dead_peers(ids) + table.list_collectors(ids).len() as u64
        };
        match self.ask_collectors(ids, timeout, |timeout| CollectCensus { ids, timeout }).await {
            Ok(census) => census,
            Err(true) => Census { dead_peer_count, ..Census::default() },
            Err(false) => Census::create_partial(),
        }
    }

    /// Asks other peers in turn to collect from `ids`. Without an answer, it returns whether `ids` is
    /// known to have no live peer.
    pub(super) async fn ask_collectors<M: Message + Into<PeerRequest>>(
        &self,
        ids: IdInterval,
        timeout: Duration,
        create_request: impl Fn(Duration) -> M,
    ) -> Result<M::Response, bool> {
        let runtime = &self.rpc.runtime;
        let deadline = runtime.now() + timeout;
        let mut collectors = self.ring.get_table().list_collectors(ids);
        collectors.sort_by_cached_key(|collector| self.ring.is_suspected(collector.id));
        let ask_in_turn = async {
            for collector in collectors {
                let reply_time = runtime.now() + self.rpc.timing.census_reply_margin;
                let timeout = deadline.checked_sub(reply_time).ok_or(false)?;
                if let Ok(reply) = self.ring.send_control(collector, create_request(timeout)).await
                {
                    return Ok(reply);
                }
            }
            Err(self.ring.get_table().covers_ids(ids))
        };
        runtime.run_with_timeout(timeout, ask_in_turn).await.unwrap_or(Err(false))
    }

    fn count_own_totals(&self) -> Census {
        let load = self.holder.get_load();
        let growth_bytes_per_hour =
            self.census.growth_samples.lock().front().map_or(0, |(time, bytes)| {
                let period = self.rpc.runtime.now().saturating_sub(*time);
                // The growth of a peer's first minutes, such as an import, is not extrapolated.
                let window =
                    self.rpc.timing.growth_sample_interval * (GROWTH_SAMPLE_COUNT as u32 - 1);
                let hours = period.max(window).as_secs_f64() / 3600.0;
                ((self.holder.regions.get_growth_bytes() - bytes) as f64 / hours) as i64
            });
        Census {
            live_peer_count: 1,
            failed_store_count: self.has_store_failed().into(),
            stored_bytes: self.holder.regions.get_totals().summary.fragment_bytes,
            spared_bytes: self.maintenance.count_spared_bytes(),
            releases: [(env!("CARGO_PKG_VERSION").into(), 1)].into(),
            used_bytes: self.holder.regions.get_usage().disk_bytes,
            free_bytes: load.free_bytes.filter(|_| !load.is_leaving).unwrap_or(0),
            growth_bytes_per_hour,
            ..self.maintenance.count_range_totals()
        }
    }

    /// Returns the keys from this peer's position to its successor's. These parts tile all keys.
    fn find_own_keys(&self) -> KeyInterval {
        let table = self.ring.get_table();
        let own_point = table.get_own_point();
        let own_id = self.ring.get_id();
        let others =
            || table.get_ring().walk_from(&own_point).filter(|(_, peer)| peer.id != own_id);
        let is_after = |(position, peer): &(&_, dorado_core::Contact)| {
            (*position, peer.id) > own_point.get_parts()
        };
        let is_first = others().next_back().is_none_or(|entry| is_after(&entry));
        KeyInterval {
            start: if is_first {
                Default::default()
            } else {
                table.get_own_record().position.clone()
            },
            end: others().next().filter(is_after).map(|(position, _)| position.clone()),
        }
    }

    /// Counts the ranges that start in this peer's keys, and of which no holder can answer.
    async fn find_ranges_without_holders(&self) -> Census {
        let mut census = Census::default();
        let own_keys = self.find_own_keys();
        if own_keys.is_empty() || !self.ring.is_initialized() {
            return census;
        }
        let rectangle = Rectangle::from(own_keys.clone());
        let gaps = self.ring.get_directory().list_gaps(&rectangle);
        let known =
            self.ring.get_directory().list_descriptors(&rectangle, Direction::Forward, usize::MAX);
        let lacks_live_holder = |descriptor: &Descriptor| {
            let table = self.ring.get_table();
            descriptor.slots.iter().all(|slot| table.find_live(slot.contact.id).is_none())
        };
        // A live peer with a failed store reports no range, and the holders may share this one's fault.
        let has_store_failed = self.has_store_failed();
        let mut intervals: Vec<_> = (known.iter())
            .filter(|descriptor| has_store_failed || lacks_live_holder(descriptor))
            .map(|descriptor| descriptor.interval.intersect(&own_keys))
            .chain(gaps.into_iter().map(|gap| gap.interval))
            .collect();
        intervals.sort_by(|left, right| left.start.cmp(&right.start));
        intervals.dedup_by(|next, last| {
            let is_adjacent = last.end.as_ref().is_none_or(|end| *end >= next.start);
            if is_adjacent {
                *last = last.extend(next);
            }
            is_adjacent
        });
        census.is_partial = intervals.len() > MAX_SURVEYED_INTERVAL_COUNT;
        intervals.truncate(MAX_SURVEYED_INTERVAL_COUNT);
        let timeout = self.rpc.timing.failure_timeout;
        let surveys =
            intervals.into_iter().map(|interval| self.coordinator.list_ranges(interval, timeout));
        for page in join_all(surveys).await.into_iter().flatten() {
            census.is_partial |= page.next_key.is_some();
            let silent = page.ranges.iter().filter(|range| range.synced_count == 0);
            let silent = silent
                .map(|range| (&range.rectangle.interval, lacks_live_holder(&range.descriptor)));
            let unknown = page.unknown.iter().map(|gap| (&gap.interval, true));
            for (interval, is_unreported) in silent.chain(unknown) {
                let is_counted = is_unreported && own_keys.contains_key(&interval.start);
                census.range_count += u64::from(is_counted);
                census.degraded_range_count += u64::from(is_counted);
                census.unreadable_ranges.add_range(interval, is_counted);
            }
        }
        census
    }
}
