//! Writes of one key that share a counter, and take effect one after another while clients read.
//!
//! Each must propose before any is accepted, and then lose to the lower ones in turn. Independent delays almost
//! never produce that order. Nothing here asserts an outcome, because the history is checked.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{Key, Version};
use dorado_node::{Condition, Write, WriteRequest};
use futures::future::{join, join_all};
use parking_lot::Mutex;

use super::Cluster;
use crate::{Message, Verdict, messages::RangeRequest};

/// A value of this length is unique.
const VALUE_BYTES: usize = 100;
/// Failure timeouts for which a race waits for a step of a purge.
const PURGE_TIMEOUT_COUNT: u32 = 10;

/// The step of a purge that covers the counter of a race.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PurgeStep {
    /// The floor rises before the first write takes effect.
    Floor,
    /// The seal follows the first write, while one unreachable holder has the entry of the second.
    Seal,
}

/// The parameters of [`Cluster::run_counter_race`].
#[derive(Clone, Debug)]
pub struct CounterRace {
    /// The key.
    pub key: Key,
    /// A distinct peer for each write, and true for a put.
    pub writers: Vec<(usize, bool)>,
    /// The peer of the reads, and of the puts with a base.
    pub reader: usize,
    /// The step that the race waits for.
    pub purge_step: Option<PurgeStep>,
}

#[derive(Default)]
struct RaceState {
    /// The first version that each writer has proposed.
    versions: BTreeMap<usize, Version>,
    /// The writers whose accepts are reset.
    stalled_writers: Vec<usize>,
    finished_writers: Vec<usize>,
    /// A holder that answers no read, and the version that it alone is asked to accept.
    hidden_accept: Option<(usize, Version)>,
}

impl RaceState {
    fn is_blocked(&mut self, key: &Key, message: &Message<'_>) -> bool {
        let hidden_version =
            self.hidden_accept.filter(|(holder, _)| *holder == message.target).map(|(_, v)| v);
        let is_stalled = self.stalled_writers.contains(&message.source);
        match message.decode_range_request() {
            Some(RangeRequest::CommitEntries(entries)) if is_stalled => {
                let row = entries.0.0.iter().find(|(row_key, _)| row_key == key);
                row.is_some_and(|(_, entry)| {
                    self.versions.entry(message.source).or_insert(entry.version);
                    hidden_version != Some(entry.version)
                })
            }
            // An abandoned version stays readable, so that a get shows it.
            Some(RangeRequest::ReleaseWrites(_)) => is_stalled,
            Some(
                RangeRequest::StoreFragments(_)
                | RangeRequest::PrepareKeys(_)
                | RangeRequest::InspectEntries(_)
                | RangeRequest::ReadPage(_),
            ) => hidden_version.is_some(),
            _ => false,
        }
    }
}

impl Cluster {
    /// Lets the writes of `race` take effect in version order, and then puts with each base that was read
    /// between them. `start_purge` deletes other keys of the range. Returns false if the order was not reached.
    pub async fn run_counter_race(
        &self,
        race: &CounterRace,
        start_purge: impl Future<Output = ()>,
    ) -> bool {
        let stalled_writers = race.writers.iter().map(|(peer, _)| *peer).collect();
        let state = Arc::new(Mutex::new(RaceState { stalled_writers, ..RaceState::default() }));
        let (filter_state, key) = (state.clone(), race.key.clone());
        let filter = self.get_network().add_filter(move |message| {
            match filter_state.lock().is_blocked(&key, message) {
                true => Verdict::Reset,
                false => Verdict::Deliver,
            }
        });
        let writes = race.writers.iter().map(async |&(peer, is_put)| {
            let value = is_put.then(|| self.generate_value(VALUE_BYTES));
            let write = Write { key: race.key.clone(), value };
            drop(self.write_with_timeout(peer, write, 2 * self.get_purge_timeout()).await);
            state.lock().finished_writers.push(peer);
        });
        let order_writes = async {
            let bases = self.order_stalled_writes(race, &state, start_purge).await;
            self.get_network().remove_fault(filter);
            bases
        };
        let (_, bases) = join(join_all(writes), order_writes).await;
        for &base in bases.iter().flatten() {
            let value = Some(self.generate_value(VALUE_BYTES));
            let write = Write { key: race.key.clone(), value };
            let request = WriteRequest { write, condition: Condition::HasBase(base) };
            drop(self.write(race.reader, request).await);
        }
        bases.is_some()
    }

    fn get_purge_timeout(&self) -> Duration {
        self.0.options.failure_timeout * PURGE_TIMEOUT_COUNT
    }

    /// Returns the bases that were read before each write.
    async fn order_stalled_writes(
        &self,
        CounterRace { key, writers, reader, purge_step }: &CounterRace,
        state: &Mutex<RaceState>,
        start_purge: impl Future<Output = ()>,
    ) -> Option<Vec<Version>> {
        let (failure_timeout, timeout) = (self.0.options.failure_timeout, self.get_purge_timeout());
        let has_versions = || state.lock().versions.len() == writers.len();
        self.wait_until(timeout, has_versions).await.then_some(())?;
        let mut order = Vec::from_iter(state.lock().versions.clone());
        order.sort_by_key(|(_, version)| *version);
        let get_counters =
            || self.find_descriptor(key).map(|range| range.counters).unwrap_or_default();
        if purge_step.is_some() {
            start_purge.await;
        }
        let mut bases = Vec::new();
        for (index, (writer, version)) in order.into_iter().enumerate() {
            match (purge_step, index) {
                (Some(PurgeStep::Floor), 0) => {
                    let has_floor = || get_counters().floor >= version.counter;
                    self.wait_until(timeout, has_floor).await.then_some(())?;
                }
                (Some(PurgeStep::Seal), 1) => {
                    let holder = *self.list_holders(key).last()?;
                    state.lock().hidden_accept = Some((holder, version));
                    let is_sealed = || get_counters().is_sealed(version);
                    self.wait_until(timeout, is_sealed).await.then_some(())?;
                    self.sleep(failure_timeout / 2).await;
                    state.lock().hidden_accept = None;
                    drop(self.get(holder, key.clone()).await);
                }
                _ => {}
            }
            bases.extend(self.read_base(*reader, key.clone()).await);
            state.lock().stalled_writers.retain(|peer| *peer != writer);
            let is_finished = || state.lock().finished_writers.contains(&writer);
            self.wait_until(timeout, is_finished).await.then_some(())?;
            drop(self.get(*reader, key.clone()).await);
        }
        Some(bases)
    }
}
