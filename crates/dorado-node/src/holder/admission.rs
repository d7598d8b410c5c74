//! A holder's side of [admission](dorado_core::admission).

use std::{collections::VecDeque, time::Duration};

use dorado_core::{
    PeerId, RangeId, Rectangle,
    admission::{Admission, can_rebalance, compute_slot_limit, compute_spare_ratio},
    hotspot::HOME_UPLOAD_BYTES_PER_SECOND,
    placement::estimate_slot_bytes,
    quorum::SLOT_COUNT,
    region::Role,
    spares::SpareBudget,
};
use dorado_runtime::Instant;
use dorado_storage::StoreUsage;

use super::Holder;
use crate::rpc::messages::{Refusal, RequestAdmission, StoreFragments, StoredFragment};

/// The writers among which the rest of the backlog limit is divided.
const MAX_WRITER_COUNT: usize = 256;

#[derive(Default)]
pub struct AdmissionState {
    /// The client space at the last measurement, less the fragments that were admitted since.
    client_space_bytes: u64,
    next_measurement_time: Instant,
    /// When the uplink would have copied the admitted fragments, if it did nothing else.
    copy_end_time: Instant,
    /// The backlog of all slots at its last measurement.
    backlog_bytes: u64,
    next_backlog_measurement_time: Instant,
    /// The recent requests for admission, oldest first.
    writers: VecDeque<Writer>,
    refusal_series: Option<RefusalSeries>,
}

/// A peer's last request for admission to one range.
struct Writer {
    peer: PeerId,
    rectangle: Rectangle,
    is_batch: bool,
    expiry_time: Instant,
}

/// Requests for admission that were refused for lack of space, between which no slot moved away.
struct RefusalSeries {
    start_time: Instant,
    last_time: Instant,
    last_load_bytes: u64,
}

impl Holder {
    /// Returns false if the operator has turned spares off.
    pub fn keeps_spares(&self) -> bool {
        self.config.keeps_spares
            && !self.ring.get_policy().is_some_and(|signed| signed.policy.disables_spares)
    }

    /// Returns the fraction of the network's slots that can have a spare.
    pub(super) fn get_spare_ratio(&self) -> f64 {
        match self.keeps_spares() {
            true => compute_spare_ratio(self.ring.get_table().estimate_peer_count()),
            false => 0.0,
        }
    }

    /// Returns the bytes that clients may add to slots of `load_bytes`.
    pub(super) fn compute_client_space(&self, load_bytes: u64, usage: StoreUsage) -> u64 {
        let limit_bytes = compute_slot_limit(usage.get_capacity_bytes(), self.get_spare_ratio());
        limit_bytes.saturating_sub(load_bytes).min(usage.writable_bytes)
    }

    /// Returns the bytes that clients may still add to this peer's slots.
    pub fn measure_client_space(&self) -> u64 {
        self.compute_client_space(self.regions.get_totals().load_bytes, self.regions.get_usage())
    }

    /// Refuses a client's fragments if they would take the space of spares or of repair. Returns
    /// true if writers must ask for grants: fragments arrive faster than the uplink could copy them, or
    /// it would need over `max_backlog_period` for those that no spare has.
    pub fn admit_fragments(
        &self,
        range: &RangeId,
        request: &StoreFragments,
    ) -> Result<bool, Refusal> {
        let lengths = request.rows.0.iter().map(|(_, row)| match row {
            StoredFragment::Data(_, data) => data.len() as u64,
            _ => 0,
        });
        let (byte_count, now) = (lengths.sum::<u64>(), self.runtime.now());
        if !request.is_merge {
            self.check_client_space(range, byte_count, now)?;
        }
        let upload_rate = self.ring.get_uplink_rate().unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND);
        let duration = Duration::from_secs_f64(byte_count as f64 / upload_rate.max(1) as f64);
        let max_backlog_bytes = upload_rate as f64 * self.timing.max_backlog_period.as_secs_f64();
        let is_backlog_excessive = self.estimate_backlog_bytes(now) as f64 > max_backlog_bytes;
        let mut state = self.admission.lock();
        state.copy_end_time =
            (state.copy_end_time.max(now) + duration).min(now + 2 * self.timing.overrun_period);
        Ok(is_backlog_excessive || state.copy_end_time > now + self.timing.overrun_period)
    }

    /// Returns the backlog of all slots. A measurement visits every write in it, so it is reused.
    fn estimate_backlog_bytes(&self, now: Instant) -> u64 {
        let mut state = self.admission.lock();
        if now < state.next_backlog_measurement_time {
            return state.backlog_bytes;
        }
        state.next_backlog_measurement_time = now + self.timing.admission_lifetime;
        drop(state);
        let (backlog_bytes, _) = self.measure_spare_backlog(&Rectangle::default());
        self.admission.lock().backlog_bytes = backlog_bytes;
        backlog_bytes
    }

    fn check_client_space(
        &self,
        range: &RangeId,
        required_bytes: u64,
        now: Instant,
    ) -> Result<(), Refusal> {
        {
            let mut state = self.admission.lock();
            let is_current = required_bytes == 0 || now < state.next_measurement_time;
            if is_current && required_bytes <= state.client_space_bytes {
                state.client_space_bytes -= required_bytes;
                return Ok(());
            }
        }
        let Some(remaining_bytes) = self.measure_client_space().checked_sub(required_bytes) else {
            // A writer with a stale descriptor needs the redirect instead.
            self.regions.get_summary(range, Role::Synced)?;
            self.record_space_refusal(required_bytes);
            return Err(Refusal::Full);
        };
        let mut state = self.admission.lock();
        // Entries and moved slots take space too, so only a part is admitted without a measurement.
        state.client_space_bytes = remaining_bytes / 4;
        state.next_measurement_time = now + self.timing.admission_lifetime;
        Ok(())
    }

    /// Returns the bytes that must reach a spare before bulk writes to `rectangle`, and their limit.
    pub fn measure_spare_backlog(&self, rectangle: &Rectangle) -> (u64, u64) {
        let expects_spares = self.get_spare_ratio() >= 1.0;
        let (backlog_bytes, limit_bytes) =
            self.regions.measure_spare_backlog(rectangle, expects_spares, &self.timing);
        // A load moves slots to peers whose spares have confirmed nothing yet, and three such holders
        // would set its rate.
        let upload_rate = self.ring.get_uplink_rate().unwrap_or(0);
        let min_limit_bytes = upload_rate as f64 * self.timing.overrun_period.as_secs_f64();
        (backlog_bytes, limit_bytes.max(min_limit_bytes as u64))
    }

    pub fn handle_request_admission(
        &self,
        sender: PeerId,
        range: &RangeId,
        RequestAdmission { required_bytes, is_batch }: RequestAdmission,
    ) -> Result<Admission, Refusal> {
        let summary = self.regions.get_summary(range, Role::Unsynced)?;
        let space_bytes = self.measure_client_space();
        if space_bytes < required_bytes {
            self.record_space_refusal(required_bytes);
            let SpareBudget { load_bytes, share_bytes, slot_limit_bytes, .. } =
                self.get_spare_budget();
            let slot_bytes = estimate_slot_bytes(&summary).max(required_bytes);
            // The mean load does not show whether the peers with space can take these slots.
            let is_temporary = self.extend_refusal_series(load_bytes)
                < self.timing.space_refusal_lifetime
                && (self.get_load().get_eventual_free_bytes() >= required_bytes
                    || self.ring.get_table().estimate_peer_count() > SLOT_COUNT
                        && can_rebalance(share_bytes, slot_limit_bytes, slot_bytes));
            return Ok(if is_temporary { Admission::Rebalancing } else { Admission::Full });
        }
        let writer_count = self.register_writer(sender, &range.rectangle, is_batch);
        let (backlog_bytes, limit_bytes) = self.measure_spare_backlog(&range.rectangle);
        if backlog_bytes >= limit_bytes / 2 {
            self.backlog_signal.notify_waiters();
        }
        let has_spares = self.get_spare_ratio() > 0.0;
        if !has_spares && !self.is_disk_slow() {
            return Ok(Admission::Granted(space_bytes / writer_count));
        }
        // A write that times out in the queue of a slow disk is never committed, and so in no backlog.
        let queued_bytes =
            if self.is_disk_slow() { self.regions.store.get_unwritten_bytes() } else { 0 };
        let waiting_bytes = queued_bytes + if has_spares { backlog_bytes } else { 0 };
        Ok(match limit_bytes.saturating_sub(waiting_bytes) {
            0 => Admission::Backlogged,
            free_bytes => Admission::Granted(free_bytes.min(space_bytes) / writer_count),
        })
    }

    /// Records a refusal at `load_bytes`. Returns for how long the refusals have gone on while the load
    /// has not fallen.
    fn extend_refusal_series(&self, load_bytes: u64) -> Duration {
        let now = self.runtime.now();
        let mut state = self.admission.lock();
        let continued = state.refusal_series.take().filter(|series| {
            load_bytes >= series.last_load_bytes
                && now < series.last_time + self.timing.space_refusal_lifetime
        });
        let start_time = continued.map_or(now, |series| series.start_time);
        state.refusal_series =
            Some(RefusalSeries { start_time, last_time: now, last_load_bytes: load_bytes });
        now.saturating_sub(start_time)
    }

    /// Returns the number of recent pairs of a writer and a range, including this one.
    fn register_writer(&self, peer: PeerId, rectangle: &Rectangle, is_batch: bool) -> u64 {
        let now = self.runtime.now();
        let writers = &mut self.admission.lock().writers;
        writers.retain(|writer| now < writer.expiry_time && !writer.matches(peer, rectangle));
        if writers.len() == MAX_WRITER_COUNT {
            writers.pop_front();
        }
        let expiry_time = now + self.timing.failure_timeout;
        writers.push_back(Writer { peer, rectangle: rectangle.clone(), is_batch, expiry_time });
        writers.len() as u64
    }

    /// Returns true if `peer` has recently asked to write a batch to `rectangle`.
    pub(super) fn is_writing_batch(&self, peer: PeerId, rectangle: &Rectangle) -> bool {
        let now = self.runtime.now();
        self.admission.lock().writers.iter().any(|writer| {
            writer.is_batch && now < writer.expiry_time && writer.matches(peer, rectangle)
        })
    }
}

impl Writer {
    fn matches(&self, peer: PeerId, rectangle: &Rectangle) -> bool {
        self.peer == peer && self.rectangle.overlaps(rectangle)
    }
}
