//! The moves that leaders have announced to this peer, and that its regions do not show yet.
//!
//! Without them, every range would move a slot to the same light peer at once, or away from the same
//! full one, and then all would move back.

use std::sync::atomic::Ordering;

use dorado_core::{Rectangle, placement::PeerLoad, region::Role};
use dorado_runtime::Instant;

use super::Holder;
use crate::rpc::messages::{Probe, ProbeReply};

const MAX_RESERVATION_COUNT: usize = 256;
const MAX_RESERVED_BYTES: u64 = 1 << 48;

pub struct Reservation {
    rectangle: Rectangle,
    slot_bytes: u64,
    is_departure: bool,
    expiry_time: Instant,
}

impl Holder {
    /// Returns the load from before the reservation in `request`.
    pub fn handle_probe(&self, request: Probe) -> ProbeReply {
        let Probe { includes_site, rectangle, reserved_bytes, is_departure } = request;
        let site = includes_site.then(|| self.draw_site()).flatten();
        let reservations = &mut *self.reservations.lock();
        if let Some(rectangle) = &rectangle {
            reservations.retain(|reservation| !reservation.rectangle.overlaps(rectangle));
        }
        let load = self.project_load(reservations, rectangle.as_ref(), is_departure);
        if reserved_bytes > 0 && reservations.len() < MAX_RESERVATION_COUNT {
            reservations.extend(rectangle.map(|rectangle| Reservation {
                rectangle,
                slot_bytes: reserved_bytes.min(MAX_RESERVED_BYTES),
                is_departure,
                expiry_time: self.runtime.now() + self.timing.move_reservation_lifetime,
            }));
        }
        ProbeReply { load, site }
    }

    /// Returns this peer's load as a holder of `rectangle`, without the other slots that are about to leave.
    pub fn get_load_for(&self, rectangle: &Rectangle) -> PeerLoad {
        self.project_load(&mut self.reservations.lock(), Some(rectangle), true)
    }

    /// A reserved move may yet be cancelled, so it must not justify another. A holder therefore counts only
    /// the departures of other ranges than `rectangle`, and a candidate only their arrivals.
    fn project_load(
        &self,
        reservations: &mut Vec<Reservation>,
        rectangle: Option<&Rectangle>,
        is_holder: bool,
    ) -> PeerLoad {
        reservations.retain(|reservation| self.is_move_pending(reservation));
        let counted = reservations.iter().filter(|reservation| {
            reservation.is_departure == is_holder
                && !rectangle.is_some_and(|keys| keys.overlaps(&reservation.rectangle))
        });
        let reserved_bytes = counted.map(|reservation| reservation.slot_bytes).sum();
        let mut load = self.measure_load(if is_holder { reserved_bytes } else { 0 });
        // A hash partition may be held anywhere.
        load.is_misplaced = rectangle.is_some_and(|keys| {
            keys.hashes == Default::default() && self.ring.get_table().is_misplaced(&keys.interval)
        });
        if !is_holder {
            let is_conserving = self.is_conserving.load(Ordering::Relaxed);
            let free_bytes = load.free_bytes.unwrap_or(0);
            let withheld_bytes =
                if is_conserving { free_bytes } else { reserved_bytes.min(free_bytes) };
            load.load_bytes += reserved_bytes;
            // Only a repair without another candidate uses the reserve.
            load.free_bytes = Some(free_bytes - withheld_bytes);
            load.repair_reserve_bytes = load.repair_reserve_bytes.saturating_add(withheld_bytes);
            if is_conserving {
                load.spares.room_bytes = 0;
            }
        }
        load
    }

    /// A new slot shows its size only once its entries are synced.
    fn is_move_pending(&self, reservation: &Reservation) -> bool {
        let state = self.regions.state.read();
        let pieces = state.regions.find_overlapping(&reservation.rectangle);
        let mut slots = pieces.map(|piece| &piece.value).filter(|held| held.slot_index.is_some());
        self.runtime.now() < reservation.expiry_time
            && match reservation.is_departure {
                true => slots.next().is_some(),
                false => slots.all(|held| held.role != Role::Synced),
            }
    }
}
