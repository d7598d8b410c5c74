//! Carries a holder's page to its reader outside the response to a call: directly, or through mirrors.
//!
//! [`dorado_core::delivery`] has the argument for why such a page counts as an answer, and
//! [`dorado_core::mirrors`] the choice of its sender.

mod inbox;
mod piece_store;
mod sending;

pub use inbox::{Inbox, InboxEvent, PageSubscription};
pub use sending::Delivery;

use std::sync::{Arc, Weak};

use dorado_core::{
    delivery::{DeliveredPage, Recipient, hash_piece},
    hotspot::HOME_UPLOAD_BYTES_PER_SECOND,
    mirrors::DeliveryPlanner,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::piece_store::PieceStore;
use crate::{
    admission::Budgets,
    recent_map::RecentMap,
    ring::Ring,
    rpc::messages::{AbandonForwarding, DeliverPart},
};

/// A read that took two routes arrives twice within a second.
const ANSWERED_READ_CAPACITY: usize = 1024;

pub struct Deliveries {
    ring: Arc<Ring>,
    budgets: Arc<Budgets>,
    /// The inboxes of this peer's unfinished reads, by their nonces.
    inboxes: Mutex<FxHashMap<u64, Weak<Inbox>>>,
    /// The forwarded reads that this peer has answered, by their nonce and the hash of their first key.
    answered_reads: Mutex<RecentMap<(u64, u64), ()>>,
    planner: Mutex<DeliveryPlanner>,
    /// What this peer has as the mirror of others.
    pieces: Arc<PieceStore>,
}

/// Returns the upload limit. A peer without one is taken to have a home link.
fn get_upload_rate(ring: &Ring) -> u64 {
    ring.config.upload_bytes_per_second.unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND)
}

impl Deliveries {
    pub fn new(ring: Arc<Ring>, budgets: Arc<Budgets>) -> Deliveries {
        Deliveries {
            inboxes: Mutex::default(),
            answered_reads: Mutex::new(RecentMap::new(ANSWERED_READ_CAPACITY)),
            planner: Mutex::new(DeliveryPlanner::new(get_upload_rate(&ring))),
            pieces: Arc::new(PieceStore::new(ring.runtime.clone())),
            budgets,
            ring,
        }
    }

    /// Returns true unless this peer has answered the query of `page` for `recipient` already.
    pub fn claim_page(&self, recipient: Recipient, page: &DeliveredPage) -> bool {
        let first_key = page.query.interval.get_first_bound(page.query.direction);
        let id = (recipient.nonce, first_key.map_or(0, |key| hash_piece(key)));
        let answered_reads = &mut *self.answered_reads.lock();
        let is_new = answered_reads.get(&id).is_none();
        answered_reads.insert(id, ());
        is_new
    }

    /// Passes a part to its read. Returns false if that has ended.
    pub fn handle_part(&self, request: DeliverPart) -> bool {
        self.find_inbox(request.nonce).map(|inbox| inbox.insert_part(request)).is_some()
    }

    pub fn handle_abandonment(&self, request: AbandonForwarding) {
        if let Some(inbox) = self.find_inbox(request.nonce) {
            inbox.record_abandonment(request);
        }
    }

    fn find_inbox(&self, nonce: u64) -> Option<Arc<Inbox>> {
        self.inboxes.lock().get(&nonce)?.upgrade()
    }
}
