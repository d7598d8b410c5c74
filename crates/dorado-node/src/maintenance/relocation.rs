//! Moves this peer's position to where the data is.
//!
//! A light peer takes as its position a key drawn from a heavy peer's data or recent writes. Positions are
//! therefore samples of the key distribution, and ring ranks track its quantiles. Keys never move:
//! the peer leaves the windows of its old ranges and enters those of new ones, and each range's
//! leader moves slots accordingly.

use std::sync::Arc;

use dorado_core::{
    Contact, Key,
    relocation::{Forecast, RelocationSchedule, SAMPLE_SIZE, WINDOW_SAMPLE_SIZE},
};

use super::Maintenance;
use crate::rpc::messages::{Probe, Site};

impl Maintenance {
    pub async fn run_relocation(self: Arc<Self>) {
        let mut schedule = RelocationSchedule::new(self.timing.failure_timeout);
        loop {
            let interval = self.runtime.add_jitter(schedule.interval);
            self.runtime.run_with_timeout(interval, self.first_slot_signal.notified()).await;
            if !self.ring.is_initialized() {
                continue;
            }
            let has_position = !self.ring.get_table().get_own_record().position.is_empty();
            let is_due = !has_position || schedule.claim_attempt(self.ring.get_mean_load());
            let position = match is_due && !self.holder.is_leaving() {
                true => self.choose_position(has_position).await,
                false => None,
            };
            schedule.record_attempt(position.is_some());
            self.ring.finish_relocation(position);
        }
    }

    async fn choose_position(self: &Arc<Self>, has_position: bool) -> Option<Key> {
        let own_load = self.holder.get_load();
        let forecast = Forecast::new(self.ring.get_mean_load());
        if has_position && !forecast.is_light(&own_load) {
            return None;
        }
        if !has_position {
            // A peer that already holds data stays with it when it takes its first position.
            if self.list_tasks().iter().any(|task| task.has_slot_in_divided_keys()) {
                return Some(self.holder.draw_site()?.position);
            }
            if self.ring.get_table().is_data_unspread() {
                return None;
            }
        }
        let sample = self.ring.probe_candidates(self.sample_uniformly(SAMPLE_SIZE)).await;
        let loads = sample.iter().map(|(_, load)| load);
        let (target, _) = sample[forecast.choose_target(&own_load, has_position, loads)?];
        let probe =
            self.ring.send_control(target, Probe { includes_site: true, ..Probe::default() });
        let Site { position, mut window_sample } = self.ring.rpc.await_briefly(probe).await?.site?;
        if !has_position {
            return Some(position);
        }
        window_sample.truncate(WINDOW_SAMPLE_SIZE);
        let window = self.ring.probe_candidates(window_sample).await;
        let loads: Vec<_> = window.into_iter().map(|(_, load)| load).collect();
        forecast.should_relocate(&own_load, &loads).then_some(position)
    }

    /// Returns up to `count` other live peers, drawn regardless of their positions.
    fn sample_uniformly(&self, count: usize) -> Vec<Contact> {
        let table = &self.ring.get_table();
        let is_sampled = |peer: &Contact| table.get_horizon().is_none_or(|h| h.is_sampled(peer.id));
        self.runtime.sample_items(table.walk_ids().filter(is_sampled).collect(), count)
    }
}
