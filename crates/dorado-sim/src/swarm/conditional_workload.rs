//! The conditional writes of a random run.

use dorado_core::{Key, Version};
use dorado_node::{Condition, Write, WriteRequest};

use super::Round;
use crate::Random;

/// The share of the conditional writes that are deletes.
const DELETE_SHARE: f64 = 0.25;
/// A value of this length is unique. An equal value would meet some conditions.
const MIN_VALUE_BYTES: usize = 12;

impl Round {
    /// Reads `key`, and replaces the version that it read. It continues from each acknowledged version.
    pub(super) async fn compare_and_set(&self, key: &Key, random: &mut Random) {
        let cluster = &self.cluster;
        let Ok(record) = cluster.get(cluster.choose_running_peer(), key.clone()).await else {
            return;
        };
        let mut version = record.map(|record| record.version);
        for _ in 0..random.generate_in(1..=3) {
            let condition = version.map_or(Condition::IsAbsent, Condition::HasVersion);
            let request = self.generate_conditional_write(key, condition, random);
            let is_put = request.write.value.is_some();
            let Ok(receipt) = cluster.write(cluster.choose_running_peer(), request).await else {
                return;
            };
            version = is_put.then_some(receipt.version);
        }
    }

    /// Writes `key` if it has a value, or if it has none.
    pub(super) async fn write_by_presence(&self, key: &Key, random: &mut Random) {
        use Condition::*;
        let condition = random.choose_item(&[IsAbsent, IsAbsentOrEqual, IsPresent]);
        let request = self.generate_conditional_write(key, condition, random);
        drop(self.cluster.write(self.cluster.choose_running_peer(), request).await);
    }

    /// Sends one put several times, as an import does after a timeout.
    pub(super) async fn repeat_put(&self, key: &Key, random: &mut Random) {
        let Some(base) = self.read_base(key).await else { return };
        let delays: Vec<_> = (0..random.generate_in(2..=3))
            .map(|_| random.generate_skewed_duration(self.plan.failure_timeout))
            .collect();
        let value = self.generate_unique_value(random);
        self.cluster.repeat_put(key.clone(), value, base, &delays).await;
    }

    /// Writes one batch, which has a base for each of `keys`, and an unconditional write.
    pub(super) async fn write_conditional_batch(&self, keys: &[Key], random: &mut Random) {
        let mut requests = vec![self.generate_append(random).into()];
        for key in keys {
            let Some(base) = self.read_base(key).await else { continue };
            requests.push(self.generate_conditional_write(key, Condition::HasBase(base), random));
        }
        drop(self.cluster.write_batch(self.cluster.choose_running_peer(), requests).await);
    }

    async fn read_base(&self, key: &Key) -> Option<Version> {
        self.cluster.read_base(self.cluster.choose_running_peer(), key.clone()).await.ok()
    }

    fn generate_conditional_write(
        &self,
        key: &Key,
        condition: Condition,
        random: &mut Random,
    ) -> WriteRequest {
        let is_put = !random.generate_bool(DELETE_SHARE);
        let value = is_put.then(|| self.generate_unique_value(random));
        WriteRequest { write: Write { key: key.clone(), value }, condition }
    }

    fn generate_unique_value(&self, random: &mut Random) -> bytes::Bytes {
        self.cluster.generate_value(random.generate_in(MIN_VALUE_BYTES..=self.plan.max_value_bytes))
    }
}
