//! Moves this peer's position to where the data is.
//!
//! A light peer takes as its position a key drawn from a heavy peer's data or recent writes. Positions are
//! therefore samples of the key distribution, and ring ranks track its quantiles. Keys never move:
//! the peer leaves the windows of its old ranges and enters those of new ones, and each range's
//! leader moves slots accordingly.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{
    Contact, Direction, Key, KeyInterval, Rectangle,
    placement::estimate_slot_bytes,
    relocation::{Forecast, RelocationSchedule, SAMPLE_SIZE, WINDOW_SAMPLE_SIZE},
};

use crate::{
    peer::Peer,
    rpc::messages::{Probe, Site},
};

impl Peer {
    pub async fn run_relocation(self: Arc<Self>) {
        let mut schedule = RelocationSchedule::new(self.config.failure_timeout);
        loop {
            self.runtime.sleep(self.runtime.add_jitter(schedule.interval)).await;
            if !self.is_initialized() {
                continue;
            }
            let position = if self.is_leaving() { None } else { self.choose_position().await };
            schedule.record_attempt(position.is_some());
            if let Some(position) = position {
                tracing::debug!(%position, "moving on the ring");
                self.membership.lock().table.update_own_record(|record| record.position = position);
                self.save_membership();
            }
            self.membership.lock().awaits_position = false;
        }
    }

    async fn choose_position(self: &Arc<Self>) -> Option<Key> {
        let has_position = !self.membership.lock().table.get_own_record().position.is_empty();
        let (own_load, forecast) = (self.get_load(), Forecast::new(self.get_mean_load()));
        if has_position && !forecast.is_light(&own_load) {
            return None;
        }
        let sample = self.probe_candidates(self.sample_uniformly(SAMPLE_SIZE)).await;
        let loads = sample.iter().map(|(_, load)| load);
        let (target, _) = sample[forecast.choose_target(&own_load, has_position, loads)?];
        // A peer that already holds data stays with it when it takes its first position.
        if !has_position && own_load.slot_count > 0 {
            return Some(self.draw_site()?.position);
        }
        let probe = self.send_control(target, Probe { includes_site: true, ..Probe::default() });
        let Site { position, mut window_sample } = self.await_briefly(probe).await?.site?;
        if !has_position {
            return Some(position);
        }
        window_sample.truncate(WINDOW_SAMPLE_SIZE);
        let window = self.probe_candidates(window_sample).await;
        let loads: Vec<_> = window.into_iter().map(|(_, load)| load).collect();
        forecast.should_relocate(&own_load, &loads).then_some(position)
    }

    /// Returns up to `count` other live peers, drawn regardless of their positions.
    fn sample_uniformly(&self, count: usize) -> Vec<Contact> {
        let table = &self.membership.lock().table;
        let is_sampled = |peer: &Contact| table.get_horizon().is_none_or(|h| h.is_sampled(peer.id));
        self.runtime.sample_items(table.walk_ids().filter(is_sampled).collect(), count)
    }

    /// Draws one of the keys that this peer holds or is forecast to hold.
    pub(super) fn draw_site(&self) -> Option<Site> {
        let unwritten_share =
            Forecast::new(self.get_mean_load()).compute_unwritten_share(&self.get_load());
        let position = match (self.runtime.generate_below(1000) as f32) < 1000.0 * unwritten_share {
            true => {
                self.runtime.sample_items(self.list_recent_keys(&KeyInterval::default()), 1).pop()
            }
            false => self.draw_stored_key(),
        }?;
        let window = self.membership.lock().table.find_window(&KeyInterval::from_key(&position));
        Some(Site {
            position,
            window_sample: self.runtime.sample_items(window, WINDOW_SAMPLE_SIZE),
        })
    }

    /// Draws a held range by size, and then one of its keys.
    fn draw_stored_key(&self) -> Option<Key> {
        let mut regions = self.holder.list_regions(&Rectangle::default());
        regions.retain(|piece| piece.value.summary.entry_count > 0);
        let weights =
            regions.iter().map(|piece| estimate_slot_bytes(&piece.value.summary) as usize);
        let mut offset = self.runtime.generate_below(weights.clone().sum());
        let index = weights
            .take_while(|weight| {
                offset.checked_sub(*weight).inspect(|rest| offset = *rest).is_some()
            })
            .count();
        let piece = regions.get(index)?;
        let mut skip_count = self.runtime.generate_below(piece.value.summary.entry_count as usize);
        let mut key = None;
        let visited = self.holder.scan_rows(&piece.rectangle, Direction::Forward, |row| {
            if skip_count == 0 {
                key = Some(row.key.into());
                return ControlFlow::Break(());
            }
            skip_count -= 1;
            ControlFlow::Continue(())
        });
        visited.ok().and(key)
    }
}
