//! Reads the whole store in the background, so that corruption is found before a second fault.
//!
//! The store heals its manifest, its log and its indexes from memory. A fragment that fails its
//! checksum is removed from its row, which makes it a missing fragment for repair. A block of rows
//! that fails its checksum makes the store fail, and the supervisor salvage it.
//!
//! A long pass saves its position, so a peer that restarts often still reaches every key.

use std::{sync::Arc, time::Duration};

use dorado_core::{FragmentInfo, Key, KeyInterval, Rectangle, region::Role};
use dorado_runtime::Instant;
use dorado_storage::{ScrubTarget, StoreError};

use super::{Holder, regions::StoreTotals};
use crate::{FIRST_SCRUB_DELAY_DIVISOR, ring::LocalStore, rpc::messages::Refusal};

/// The metadata record with the key at which the next pass starts. Any bytes are a valid position.
const POSITION_RECORD_NAME: &[u8] = b"scrub";
/// A pass saves its position each time that this fraction of the interval has passed.
const POSITION_SAVE_DIVISOR: u32 = 64;
/// The files are verified within this fraction of the interval.
const FILE_PHASE_DIVISOR: u32 = 16;
/// The same for the fragments.
const FRAGMENT_PHASE_DIVISOR: u32 = 2;
/// The cost of a row, as bytes of fragments.
const ROW_COST_BYTES: u64 = 32;

/// The progress of one phase of a scrub.
struct Phase {
    deadline: Instant,
    remaining_cost: u64,
}

impl Phase {
    /// Counts a step of `cost`, and returns its share of the time until the deadline.
    fn record_step(&mut self, cost: u64, now: Instant) -> Duration {
        let share = cost as f64 / self.remaining_cost.max(cost).max(1) as f64;
        self.remaining_cost = self.remaining_cost.saturating_sub(cost);
        self.deadline.saturating_sub(now).mul_f64(share)
    }
}

impl Holder {
    pub async fn run_scrub(self: Arc<Self>) {
        let mut delay = self.config.scrub_interval / FIRST_SCRUB_DELAY_DIVISOR;
        // The older rows that took the place of lost ones may refer to fragments that are gone.
        if self.regions.has_lost_rows || self.regions.store.has_missing_log_file() {
            delay = delay.min(self.timing.scrub_delay_after_loss);
        }
        loop {
            let jittered_delay = self.runtime.add_jitter(delay);
            self.runtime.run_with_timeout(jittered_delay, self.scrub_request.notified()).await;
            let next_start_time = self.runtime.now() + self.config.scrub_interval;
            self.scrub_files().await;
            if let Err(error) = self.scrub_fragments().await {
                tracing::warn!("cannot scrub the fragments: {error}");
            }
            delay = next_start_time.saturating_sub(self.runtime.now());
        }
    }

    fn start_phase(&self, interval_divisor: u32, cost: u64) -> Phase {
        let deadline = self.runtime.now() + self.config.scrub_interval / interval_divisor;
        Phase { deadline, remaining_cost: cost }
    }

    /// Pauses after a step of `cost`, but only for so long that `phase` ends in time.
    async fn pause_scrub(&self, phase: &mut Phase, cost: u64) {
        let pause = phase.record_step(cost, self.runtime.now());
        self.runtime.sleep(pause.min(self.timing.scrub_pause)).await;
    }

    async fn scrub_files(&self) {
        let targets = self.regions.store.list_scrub_targets();
        let mut phase = self.start_phase(FILE_PHASE_DIVISOR, targets.len() as u64);
        for target in targets {
            self.scrub_file(target).await;
            self.pause_scrub(&mut phase, 1).await;
        }
    }

    pub(super) async fn scrub_file(&self, target: ScrubTarget) {
        match self.regions.store.scrub_target(target).await {
            Ok(None) => {}
            Ok(Some(finding)) => tracing::warn!("{finding}; writing it again from memory"),
            Err(error) => tracing::warn!("cannot scrub the store: {error}"),
        }
    }

    /// Verifies the rows from the saved position to the last key, and then those before it.
    async fn scrub_fragments(&self) -> Result<(), StoreError> {
        let mut records = self.regions.list_records().into_iter();
        let record = records.find(|(name, _)| name == POSITION_RECORD_NAME);
        let position = record.map(|(_, key)| Key::from(&key[..])).unwrap_or_default();
        let StoreTotals { summary, spare_load_bytes, .. } = self.regions.get_totals();
        let total_cost =
            summary.fragment_bytes + summary.entry_count * ROW_COST_BYTES + spare_load_bytes;
        let mut phase = self.start_phase(FRAGMENT_PHASE_DIVISOR, total_cost);
        let mut save_time = self.runtime.now();
        let mut intervals = vec![KeyInterval { start: position.clone(), end: None }];
        if !position.is_empty() {
            intervals.insert(0, KeyInterval { start: Key::default(), end: Some(position) });
        }
        while let Some(interval) = intervals.pop() {
            let (cost, remainder) = match self.scrub_first_rows(interval.clone()) {
                Err(StoreError::ReadTimeout) => {
                    // The retry gets the late result. Until then, requests can use the disk.
                    self.runtime.sleep(self.runtime.add_jitter(self.timing.max_retry_delay)).await;
                    (0, Some(interval))
                }
                result => result?,
            };
            intervals.extend(remainder);
            if let Some(next) = intervals.last()
                && self.runtime.now()
                    >= save_time + self.config.scrub_interval / POSITION_SAVE_DIVISOR
            {
                save_time = self.runtime.now();
                // Without space for the record, a restart repeats more of the pass.
                let record = (POSITION_RECORD_NAME.to_vec(), next.start.to_vec().into());
                drop(self.regions.write_records(vec![record]));
            }
            self.pause_scrub(&mut phase, cost).await;
        }
        Ok(())
    }

    /// Verifies one batch of rows. Returns its cost, and the part of `interval` that it has not visited.
    fn scrub_first_rows(
        &self,
        interval: KeyInterval,
    ) -> Result<(u64, Option<KeyInterval>), StoreError> {
        let (mut data, mut cost) = (Vec::new(), 0);
        let batch =
            self.regions.select_rows(&Rectangle::default().with_interval(interval), |row| {
                let corrupt = row.fragments.iter().enumerate().filter(|(position, _)| {
                    data.clear();
                    !row.read_fragment(*position, &mut data)
                });
                let corrupt: Vec<FragmentInfo> = corrupt.map(|(_, info)| *info).collect();
                let fragment_bytes: usize =
                    row.fragments.iter().map(|info| info.length as usize).sum();
                cost += fragment_bytes as u64 + ROW_COST_BYTES;
                Some((corrupt, fragment_bytes))
            })?;
        for (key, corrupt) in batch.rows {
            corrupt.into_iter().try_for_each(|info| self.remove_corrupt_fragment(&key, info))?;
        }
        Ok((cost, batch.remainder.map(|remainder| remainder.interval)))
    }

    /// The next pass covers a row whose region is changing or has failed. Fails only on a read timeout.
    fn remove_corrupt_fragment(&self, key: &Key, info: FragmentInfo) -> Result<(), StoreError> {
        let keys = Rectangle::default().with_interval(KeyInterval::from_key(key));
        let regions = self.regions.list_regions(&keys);
        let Some(piece) = regions.iter().find(|piece| piece.rectangle.hashes.contains_key(key))
        else {
            return Ok(());
        };
        let range = piece.value.region.descriptor.get_id();
        // A writer may have stored it again since it was read.
        let outcome = self.regions.edit_region(&range, Role::Unsynced, |transaction| {
            transaction.remove_if_corrupt(key, info.write_id, info.index)
        });
        match outcome {
            Ok(reply) if reply.value => {
                tracing::warn!(%key, index = info.index, "removing a corrupt fragment")
            }
            Err(Refusal::StorageFailed(cause)) if cause == StoreError::ReadTimeout.to_string() => {
                return Err(StoreError::ReadTimeout);
            }
            _ => {}
        }
        Ok(())
    }
}
