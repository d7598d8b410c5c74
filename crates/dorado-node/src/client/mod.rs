//! The coordinator's side of client requests. There is no leader: any peer talks to the holders.

mod answers;
mod cache;
mod closure;
mod fetch;
mod hot_route;
mod interval_fetch;
mod leftovers;
mod listing;
mod locate;
mod operator;
mod page_budget;
mod page_ends;
mod range_listing;
mod read;
mod read_cache;
mod referral;
mod restore_acceptance;
mod scan;
mod store_round;
mod unavailable;
mod write;
mod write_queue;
mod write_window;

pub use answers::{Collection, PagePurpose};
pub use cache::ValueCache;
pub use fetch::{FragmentSet, Source};
pub use page_budget::PageBudget;
pub use read_cache::{MAX_LISTED_WRITES, ReadCache};
pub use write_queue::WriteQueue;

use crate::{RequestError, peer::Peer};

impl Peer {
    fn require_initialized(&self) -> Result<(), RequestError> {
        if self.is_initialized() {
            return Ok(());
        }
        let peer_count = self.membership.lock().table.get_ring().len();
        Err(RequestError::NotInitialized { peer_count })
    }
}
