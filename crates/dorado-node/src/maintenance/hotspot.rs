//! Splits a range for its load, and marks it cold when the load has gone.
//!
//! A load that a key divides is split there. An append point is cut off from the keys behind and
//! beyond it, and partitioned by hash. [`dorado_core::hotspot`] has the thresholds, `spreading.rs`
//! moves the children's slots apart, and `merge.rs` joins them again.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use dorado_core::{
    Activity, Direction, Key, KeyInterval, SlotSet,
    hotspot::{NETWORK_SAMPLE_SIZE, NetworkLoad, is_divided_by_key},
    paxos::Decree,
    reconfiguration::Successor,
    survey::Reports,
    traffic::AppendPoint,
};

use super::{Maintenance, spreading::SpreadingStep, task::RangeTask};

/// How a range's load can be divided, and that load.
enum Division {
    ByKey(Key, f64),
    ByHash(AppendPoint, f64),
}

impl Division {
    fn get_load(&self) -> f64 {
        let (Division::ByKey(_, load) | Division::ByHash(_, load)) = self;
        *load
    }
}

impl Maintenance {
    /// Wakes the ranges that this peer leads and that may split for the last period's load.
    pub fn wake_overloaded_ranges(&self) {
        let policy = &self.config.hotspot_policy;
        let samples = self.holder.access_meter(|meter| {
            let samples = meter.list_last_samples();
            let load = self.holder.convert_to_load(samples.iter().map(|(_, count)| count).sum());
            if load < policy.min_load / 16.0 { Vec::new() } else { samples.to_vec() }
        });
        let mut loads = BTreeMap::new();
        for (sample, byte_count) in samples {
            if let Some(task) = self.find_task(&sample.first_key, sample.hashes) {
                let entry = loads.entry(task.route.rectangle.get_corner()).or_insert((task, 0.0));
                entry.1 += self.holder.convert_to_load(byte_count);
            }
        }
        let network = self.get_sampled_network();
        for (task, load) in loads.into_values() {
            let descriptor = &task.route.descriptor;
            let is_reheating = descriptor.is_partition()
                && descriptor.activity == Activity::Cold
                && self.has_sustained_load(&task);
            let may_split = || {
                policy.is_significant(load, descriptor.hashes)
                    && network
                        .is_none_or(|known| policy.is_overloaded(load, descriptor.hashes, &known))
                    && self.find_division(&task).is_some()
            };
            if self.ring.guess_leader(descriptor) == task.slot_index
                && (is_reheating || may_split())
            {
                task.wakeup.notify_one();
            }
        }
    }

    /// Returns the decree if the range's load changes it. `size_keys` are those at which it splits
    /// for its size, and `successor` has every change that cannot wait.
    pub(super) async fn plan_hotspot(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        successor: &Successor,
        size_keys: &[Key],
    ) -> Option<Decree> {
        let current = &task.route.descriptor;
        let next = successor.get_descriptor();
        let has_newcomer = next.slots.iter().any(|slot| slot.entry_epoch == next.epoch);
        let staying = reports.select_slots(|report| !report.load.is_leaving);
        let mut changed = successor.clone();
        let mut is_changed = staying == SlotSet::ALL
            && !has_newcomer
            && self.update_activity(task, reports, &mut changed).await;
        // Writes wait for a spreading range, so one that cannot move goes on as a hot one.
        let stall_time = task.start_time + self.timing.spreading_timeout;
        if current.activity == Activity::Spreading
            && !is_changed
            && self.runtime.now() >= stall_time
        {
            changed.set_activity(Activity::Hot);
            is_changed = true;
        }
        // Congestion makes holders miss a survey, and only the split ends it. A failed one is repaired first.
        if current.activity != Activity::Spreading
            && !is_changed
            && !has_newcomer
            && self.ring.get_suspected_slots(current).is_empty()
            && let Some(decree) = self.plan_load_split(task, successor).await
        {
            return Some(decree);
        }
        if !current.is_partition() || next.activity == Activity::Cold || size_keys.is_empty() {
            return (is_changed && size_keys.is_empty()).then(|| changed.finish(&[]));
        }
        // Only the child with the append point stays hot. It keeps the holders, except for a move.
        let point =
            self.holder.access_meter(|meter| meter.find_append_point(&task.range.rectangle));
        let is_reverse = point.is_some_and(|point| point.direction == Direction::Reverse);
        let hot_index = if is_reverse { 0 } else { size_keys.len() };
        let mut decree = successor.clone().finish_with_parts(size_keys, |_| (Activity::Cold, 0));
        decree.successors[hot_index] = changed.finish(size_keys).successors.swap_remove(hot_index);
        Some(decree)
    }

    /// Applies a change of activity or a move to `successor`, and returns true if there is one.
    async fn update_activity(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        successor: &mut Successor,
    ) -> bool {
        let current = &task.route.descriptor;
        let policy = &self.config.hotspot_policy;
        let load = reports.find_range_load();
        // Just after a split, the meters still have the writes from before it, or too few since.
        let is_epoch_mature = self.runtime.now() >= task.start_time + self.timing.mature_epoch_age;
        // Such a partition costs every scan its requests, and one range could carry the load.
        let is_needless = || {
            current.is_partition()
                && !policy.is_warm(load, current.hashes)
                && is_divided_by_key(&self.regions.list_recent_keys(&current.interval))
        };
        let activity = match current.activity {
            Activity::Cold
                if current.is_partition() && is_epoch_mature && self.has_sustained_load(task) =>
            {
                successor.set_merging(false);
                Activity::Hot
            }
            Activity::Cold => return false,
            _ if is_epoch_mature && policy.has_cooled(load, current.hashes) => Activity::Cold,
            Activity::Hot if is_epoch_mature && is_needless() => Activity::Cold,
            _ => match self.move_hot_slot(task, reports, successor).await {
                SpreadingStep::Moved if current.is_partition() => Activity::Spreading,
                SpreadingStep::Moved => Activity::Hot,
                SpreadingStep::Even if current.activity == Activity::Spreading => Activity::Hot,
                SpreadingStep::Even | SpreadingStep::Waiting => return false,
            },
        };
        successor.set_activity(activity);
        true
    }

    /// Returns true if the partition of `task` has been too warm to merge for several periods.
    pub(super) fn has_sustained_load(&self, task: &RangeTask) -> bool {
        let rectangle = &task.range.rectangle;
        let byte_count = self.holder.access_meter(|meter| meter.get_sustained_bytes(rectangle));
        self.config
            .hotspot_policy
            .is_warm(self.holder.convert_to_load(byte_count), rectangle.hashes)
    }

    fn find_division(&self, task: &RangeTask) -> Option<Division> {
        let descriptor = &task.route.descriptor;
        let rectangle = &task.range.rectangle;
        let policy = &self.config.hotspot_policy;
        let division = self.holder.access_meter(|meter| {
            let load = self.holder.convert_to_load(meter.get_recent_bytes(rectangle));
            // A range that has just split off has only a part of its append point's load.
            if load < policy.min_load / 32.0 {
                return None;
            }
            if let Some((key, byte_count)) = meter.find_split_key(rectangle) {
                return Some(Division::ByKey(key, self.holder.convert_to_load(byte_count)));
            }
            // The partitions of a range with an open loss could not merge.
            let point = meter.find_append_point(rectangle).filter(|_| !descriptor.has_open_loss)?;
            let load = self.holder.convert_to_load(point.byte_count);
            let is_bulk_load = point.is_batched
                && !descriptor.is_partition()
                && self.holder.convert_to_load(point.last_byte_count) < policy.min_batch_load;
            (!is_bulk_load).then_some(Division::ByHash(point, load))
        })?;
        policy.is_significant(division.get_load(), descriptor.hashes).then_some(division)
    }

    async fn plan_load_split(
        self: &Arc<Self>,
        task: &RangeTask,
        successor: &Successor,
    ) -> Option<Decree> {
        let policy = &self.config.hotspot_policy;
        let hashes = task.range.rectangle.hashes;
        let division = self.find_division(task)?;
        let network = self.sample_network(task).await;
        let mut successor = successor.clone();
        successor.set_merging(false);
        match division {
            Division::ByKey(key, load) => {
                successor.set_activity(Activity::Hot);
                policy.is_overloaded(load, hashes, &network).then(|| successor.finish(&[key]))
            }
            Division::ByHash(point, _) => {
                let load = self.holder.convert_to_load(point.last_byte_count);
                let depth = policy.choose_split_depth(load, hashes, &network);
                let tail = self.find_hot_tail(task, &point)?;
                let own = &task.range.rectangle.interval;
                let bounds = [Some(&tail.start), tail.end.as_ref()].into_iter().flatten();
                let keys: Vec<_> = bounds.filter(|key| own.is_split_key(key)).cloned().collect();
                let plan_part = |part: &KeyInterval| match *part == tail {
                    true => (Activity::Spreading, depth),
                    false => (Activity::Cold, 0),
                };
                (depth > 0).then(|| successor.finish_with_parts(&keys, plan_part))
            }
        }
    }

    /// Returns the keys from `point` on, up to the first stored key that is unrelated to it, such as
    /// the next station's. Few of them are stored yet, so the partitions move with little data.
    fn find_hot_tail(&self, task: &RangeTask, point: &AppendPoint) -> Option<KeyInterval> {
        let own = &task.range.rectangle;
        let direction = point.direction;
        let behind = KeyInterval { start: point.key.clone(), end: Some(point.key.clone()) };
        let mut tail = own.interval.get_remainder(&behind, direction)?;
        let prefix = &point.key[..point.fixed_length];
        let visited = self.regions.scan_rows(&own.with_interval(tail.clone()), direction, |row| {
            if row.key.starts_with(prefix) {
                return ControlFlow::Continue(());
            }
            let (start, end) = match direction {
                Direction::Forward => {
                    (Key::default(), Some(Key::find_separator(&point.key, row.key)))
                }
                Direction::Reverse => (Key::find_separator(row.key, &point.key), None),
            };
            tail = tail.intersect(&KeyInterval { start, end });
            ControlFlow::Break(())
        });
        (visited.is_ok() && !tail.is_empty()).then_some(tail)
    }

    fn get_sampled_network(&self) -> Option<NetworkLoad> {
        let (network, expiry_time) = (*self.network_sample.lock())?;
        (self.runtime.now() < expiry_time).then_some(network)
    }

    /// Returns the load of random peers that do not hold the range.
    async fn sample_network(self: &Arc<Self>, task: &RangeTask) -> NetworkLoad {
        if let Some(network) = self.get_sampled_network() {
            return network;
        }
        let mut contacts = self.ring.sample_peers(NETWORK_SAMPLE_SIZE);
        contacts.retain(|contact| task.route.descriptor.find_slot(contact.id).is_none());
        let replies = self.probe_traffic(contacts).await;
        let sample: Vec<_> = replies.iter().map(|(_, reply)| reply.traffic).collect();
        let peer_count = self.ring.get_table().estimate_peer_count() as f64;
        let network = NetworkLoad::from_sample(peer_count, &sample);
        *self.network_sample.lock() =
            Some((network, self.runtime.now() + self.timing.failure_timeout));
        network
    }

    /// Returns true if a holder has so much client traffic that optional work on partitions waits.
    pub(super) fn has_busy_holder(&self, reports: &Reports) -> bool {
        let min_load = self.config.hotspot_policy.min_load;
        !reports.select_slots(|report| report.traffic.load as f64 >= min_load).is_empty()
    }
}
