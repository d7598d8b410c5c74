//! Procedures that call the holders of one range, for the coordinator and for maintenance.
//!
//! They keep no state between calls, and use only the ring.

mod blocks;
mod fetch;
mod interval_fetch;
mod locate;
mod page_window;
mod pages;
mod poll;
mod predecessors;
mod prefetch;
mod referral;
mod registers;
mod round;
mod source_speeds;
mod sources;

pub use blocks::{BlockFetch, PendingGuard, enqueue_for_lock};
pub use fetch::{FragmentSet, decode_values, fetch_fragments, recover_values};
pub use locate::locate_key;
pub use page_window::PageWindow;
pub use pages::{CachedContent, PageOptions, PartialAnswers, QuorumAnswers, collect_answers};
pub use poll::{collect_reports, poll_holders, send_check_request};
pub use predecessors::encode_predecessor_read;
pub use prefetch::Prefetch;
pub use registers::Registers;
pub use round::{Responders, Round, RoundEvent, Superseded};
pub use source_speeds::{HolderReports, SourceSpeeds};
pub use sources::{Source, is_urgent, list_sources, rank_slots};
