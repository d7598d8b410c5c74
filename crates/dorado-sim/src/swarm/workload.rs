//! The clients of a random run.
//!
//! Operations come in bursts of concurrent clients that share one contended key. Races are
//! therefore frequent although the total number of operations is small.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use dorado_core::{Direction, Key, KeyInterval};
use dorado_node::{Condition, Write, WriteRequest};

use super::Round;
use crate::Random;

/// The share of values that span several network chunks.
const LARGE_VALUE_SHARE: f64 = 0.004;
const MAX_LARGE_VALUE_BYTES: usize = 250_000;

#[derive(Clone, Copy, Debug)]
pub(super) enum Operation {
    Put,
    Delete,
    Get,
    Append,
    Batch,
    GetReading,
    DeleteReading,
    PutReading,
    Scan,
    CompareAndSet,
    CompareAndSetReading,
    WriteByPresence,
    RepeatPut,
    ConditionalBatch,
}

impl Operation {
    pub(super) const ALL: &[Operation] = {
        use Operation::*;
        &[
            Put,
            Delete,
            Get,
            Append,
            Batch,
            GetReading,
            DeleteReading,
            PutReading,
            Scan,
            CompareAndSet,
            CompareAndSetReading,
            WriteByPresence,
            RepeatPut,
            ConditionalBatch,
        ]
    };
}

impl Round {
    pub(super) async fn run_workload(self: Arc<Self>) {
        let mut random = self.cluster.fork_random();
        loop {
            self.start_burst(&self.choose_contended_key(&mut random), &mut random);
            self.cluster.sleep(random.generate_duration(2 * self.plan.mean_burst_gap)).await;
        }
    }

    /// Fills a station until its range splits, and deletes it, so that the parts purge and merge.
    /// The next cycle may write the same keys again at any step of that.
    pub(super) async fn run_station_cycles(self: Arc<Self>) {
        let (cluster, mut random) = (&self.cluster, self.cluster.fork_random());
        let failure_timeout = self.plan.failure_timeout;
        loop {
            let prefix = format!("s{}/", random.generate_below(self.plan.station_count));
            let key_count = self.plan.range_entry_limit as usize * random.generate_in(5..=8) / 4;
            let keys = (0..key_count).map(|number| format!("{prefix}{number:04}").into());
            let writes = keys.map(|key| self.generate_put(key, &mut random)).collect();
            drop(cluster.write_batch(cluster.choose_running_peer(), writes).await);
            cluster.sleep(random.generate_duration(6 * failure_timeout)).await;
            let deleted_prefix = random.choose_item(&[&prefix[..], ""]);
            self.delete_interval(&KeyInterval::from_prefix(deleted_prefix)).await;
            cluster.sleep(random.generate_duration(50 * failure_timeout)).await;
        }
    }

    /// Deletes, in one batch, the keys that a listing of `interval` returns. Every other batch deletes
    /// only the listed versions.
    pub(super) async fn delete_interval(&self, interval: &KeyInterval) {
        let (cluster, peer) = (&self.cluster, self.cluster.choose_running_peer());
        let Ok((records, _)) = cluster.scan_keys(peer, interval.clone()).await else { return };
        cluster.add_to_counter("writes.bulk_deletes", 1);
        let is_conditional = cluster.fork_random().generate_bool(0.5);
        let deletes = records.into_iter().map(|record| WriteRequest {
            write: Write { key: record.key, value: None },
            condition: match is_conditional {
                true => Condition::HasBase(record.version),
                false => Condition::Always,
            },
        });
        drop(cluster.write_batch(peer, deletes.collect()).await);
    }

    /// Starts a few clients that contend for `key`.
    pub(super) fn start_burst(self: &Arc<Self>, key: &Key, random: &mut Random) {
        for _ in 0..random.generate_in(1..=4) {
            let client = self.clone().run_client(key.clone(), random.fork_stream());
            self.process.as_runtime().spawn(client);
        }
    }

    async fn run_client(self: Arc<Self>, key: Key, mut random: Random) {
        for _ in 0..random.generate_in(1..=4) {
            self.cluster.sleep(random.generate_skewed_duration(16 * self.plan.max_latency)).await;
            let operation = random.choose_weighted(&self.plan.operation_weights);
            self.run_operation(operation.expect("puts are always enabled"), &key, &mut random)
                .await;
        }
    }

    /// Results are discarded here because the cluster has recorded them for the checkers.
    async fn run_operation(&self, operation: Operation, key: &Key, random: &mut Random) {
        let (cluster, peer) = (&self.cluster, self.cluster.choose_running_peer());
        let write = match operation {
            Operation::Put => self.generate_put(key.clone(), random),
            Operation::Delete => Write { key: key.clone(), value: None },
            Operation::Append => self.generate_append(random),
            Operation::DeleteReading => Write { key: self.choose_reading(random), value: None },
            Operation::PutReading => self.generate_put(self.choose_reading(random), random),
            Operation::Get => return drop(cluster.get(peer, key.clone()).await),
            Operation::GetReading => {
                return drop(cluster.get(peer, self.choose_reading(random)).await);
            }
            Operation::Batch => {
                let writes =
                    (0..random.generate_in(2..=8)).map(|_| match random.generate_below(12) {
                        0 | 1 => self.generate_put(key.clone(), random),
                        2 => Write { key: key.clone(), value: None },
                        _ => self.generate_append(random),
                    });
                return drop(cluster.write_batch(peer, writes.collect()).await);
            }
            Operation::CompareAndSet => return self.compare_and_set(key, random).await,
            Operation::CompareAndSetReading => {
                return self.compare_and_set(&self.choose_reading(random), random).await;
            }
            Operation::WriteByPresence => return self.write_by_presence(key, random).await,
            Operation::RepeatPut => return self.repeat_put(key, random).await,
            Operation::ConditionalBatch => {
                let keys = [key.clone(), self.choose_reading(random), self.choose_reading(random)];
                return self.write_conditional_batch(&keys, random).await;
            }
            Operation::Scan => {
                let mut request = cluster.build_scan_request(self.generate_interval(key, random));
                request.direction = random.choose_item(&[Direction::Forward, Direction::Reverse]);
                request.limit =
                    random.generate_bool(0.4).then(|| random.generate_in(1..=12) as u64);
                request.keys_only = random.generate_bool(0.25);
                return drop(cluster.scan(peer, request).await);
            }
        };
        drop(cluster.write(peer, write).await);
    }

    /// Contended keys lie between the stations, so that splits separate them.
    pub(super) fn choose_contended_key(&self, random: &mut Random) -> Key {
        format!("s{}/état", random.generate_below(self.plan.contended_key_count)).into()
    }

    fn format_reading_key(&self, number: usize) -> Key {
        format!("s{}/{number:04}", number % self.plan.station_count).into()
    }

    /// Returns the key of an earlier append or, rarely, of the next one.
    fn choose_reading(&self, random: &mut Random) -> Key {
        self.format_reading_key(random.generate_in(0..=self.shared.reading_count.load(Relaxed)))
    }

    pub(super) fn generate_append(&self, random: &mut Random) -> Write {
        let number = self.shared.reading_count.fetch_add(1, Relaxed);
        self.generate_put(self.format_reading_key(number), random)
    }

    pub(super) fn generate_put(&self, key: Key, random: &mut Random) -> Write {
        let max_length = match random.generate_fraction() {
            fraction if fraction < LARGE_VALUE_SHARE => MAX_LARGE_VALUE_BYTES,
            fraction if fraction < 0.1 => 11,
            _ => self.plan.max_value_bytes,
        };
        Write { key, value: Some(self.cluster.generate_value(random.generate_in(0..=max_length))) }
    }

    fn generate_interval(&self, key: &Key, random: &mut Random) -> KeyInterval {
        let mut bounds = [self.choose_reading(random), self.choose_reading(random)];
        bounds.sort();
        let [start, end] = bounds;
        match random.generate_below(6) {
            0 => KeyInterval::default(),
            1 => KeyInterval::from_key(key),
            2 => KeyInterval { start, end: None },
            3 => KeyInterval { start, end: Some(end) },
            _ => KeyInterval::from_prefix(&format!("s{}/", random.generate_below(6))),
        }
    }
}
