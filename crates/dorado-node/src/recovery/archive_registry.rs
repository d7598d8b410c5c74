//! Lets the holders of a range know which peers have its archives.
//!
//! In a large network the operator's peer knows few of those peers, and they may have moved away from the
//! range. So each tells the present holders, again and again, because those keep it only in memory.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{Contact, KeyInterval, PeerId, timing::Timing};
use dorado_runtime::Instant;
use parking_lot::Mutex;

use crate::{
    coordinator::Coordinator, holder::RegionStore, ring::Ring, rpc::messages::RegisterArchive,
};

/// The peers that one holder remembers. The oldest registration is evicted first.
const MAX_REGISTRATION_COUNT: usize = 1024;
/// The intervals after which a registration ends that was not repeated.
const MAX_MISSED_INTERVAL_COUNT: u32 = 3;

/// The peers that have archives of the ranges that this one holds.
#[derive(Default)]
pub struct ArchiveRegistry(Mutex<BTreeMap<PeerId, (RegisterArchive, Instant)>>);

impl ArchiveRegistry {
    pub fn handle_registration(&self, mut request: RegisterArchive, now: Instant, timing: &Timing) {
        let registrations = &mut *self.0.lock();
        registrations.retain(|_, (_, expiry_time)| now < *expiry_time);
        if let Some((known, _)) = registrations.get(&request.contact.id) {
            request.interval = request.interval.extend(&known.interval);
        }
        let expiry_time = now + timing.archive_registration_interval * MAX_MISSED_INTERVAL_COUNT;
        registrations.insert(request.contact.id, (request, expiry_time));
        if registrations.len() > MAX_REGISTRATION_COUNT
            && let Some((&oldest, _)) = registrations.iter().min_by_key(|(_, (_, time))| *time)
        {
            registrations.remove(&oldest);
        }
    }

    pub fn list_peers(&self, interval: &KeyInterval, now: Instant) -> Vec<Contact> {
        (self.0.lock().values())
            .filter(|(known, expiry_time)| now < *expiry_time && known.interval.overlaps(interval))
            .map(|(known, _)| known.contact)
            .collect()
    }
}

/// Registers this peer's archives once in each interval, and soon after it has created one.
pub(super) async fn run_archive_registration(
    ring: Arc<Ring>,
    coordinator: Arc<Coordinator>,
    regions: Arc<RegionStore>,
) {
    let Ring { runtime, timing, .. } = &*ring;
    let (mut registered, mut due_time) = (Vec::new(), runtime.now());
    loop {
        runtime.sleep(timing.failure_timeout).await;
        if runtime.now() >= due_time {
            (registered, due_time) =
                (Vec::new(), runtime.now() + timing.archive_registration_interval);
        }
        for interval in regions.list_archive_intervals().unwrap_or_default() {
            if !registered.contains(&interval) {
                register_interval(&ring, &coordinator, interval.clone()).await;
                registered.push(interval);
            }
        }
    }
}

async fn register_interval(
    ring: &Arc<Ring>,
    coordinator: &Arc<Coordinator>,
    interval: KeyInterval,
) {
    let timeout = ring.timing.failure_timeout;
    let Ok(page) = coordinator.list_ranges(interval.clone(), timeout).await else { return };
    let request = RegisterArchive { contact: ring.get_contact(), interval };
    let holders = page.ranges.iter().flat_map(|range| &range.descriptor.slots);
    let holders: BTreeMap<_, _> = holders.map(|slot| (slot.contact.id, slot.contact)).collect();
    let calls = holders.into_values().map(|peer| (peer, ring.send_control(peer, request.clone())));
    ring.collect_outcomes(calls.collect(), timeout).await;
}
