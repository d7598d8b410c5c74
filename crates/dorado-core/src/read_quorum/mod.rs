//! Collects a quorum of answers for one page, at one epoch.
//!
//! [`ReadRule`] alone decides which answers are enough. Everything else here affects only time and
//! traffic:
//!
//! - A [`Hedge`] decides how many holders are asked.
//! - Each holder sends a digest and a fragment of the entries of each segment. Where fewer than 10
//!   agree, they are asked again for the segments that differ.
//! - A reader that holds the range itself compares instead: no entries are listed unless they differ
//!   from its own, and a holder with an equal page of entries only says so.
//! - An answer may be a delivery instead of a response, because the read was forwarded to the holder,
//!   or because the holder has delegated it to a mirror. If it does not arrive, the holder is asked.

mod rule;

pub use rule::{PagePurpose, ReadRule, Tally};

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    SlotSet,
    hedge::{Hedge, HedgePolicy},
    page::{Digest, Listing, Page, PageContent, PageQuery},
    quorum::READ_QUORUM,
    region::Role,
    resolve::{Answers, KnownSegment},
};

/// The next thing that the caller of a [`ReadQuorum`] must do.
#[derive(Debug)]
pub enum ReadAction {
    /// Asks a holder for the page, and retries until it answers.
    RequestPage {
        /// Its slot.
        slot_index: usize,
        /// The entries that it should list.
        content: PageContent,
        /// True if it may delegate its answer.
        accepts_delivery: bool,
    },
    /// Merges the pages of these slots.
    Finish(SlotSet),
}

/// One holder's answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct PageAnswer {
    /// Its role in the range.
    pub role: Role,
    /// Its entries or their digests, and its fragments, or `None` if that equals the reader's own page.
    pub page: Option<Page>,
}

/// The choices of a read that affect only its speed.
pub struct ReadOptions {
    /// Every slot, in the order in which they are asked.
    pub ranked_slots: Vec<usize>,
    /// True if the first holder lists every entry, which suits the reader's own slot. Otherwise each
    /// holder sends a fragment of the entries.
    pub has_single_lister: bool,
    /// When further holders are asked.
    pub hedge: HedgePolicy,
    /// The reader's own answer to the query, with every entry listed and no fragment. It need not be
    /// current, because it counts only where a holder sends the same digests.
    pub own_page: Option<Page>,
    /// The segments that the reader has.
    pub cached_segments: Vec<(Digest, KnownSegment)>,
    /// The holders to which another peer has forwarded the read.
    pub forwarded_count: usize,
    /// The holders whose last call failed. Waiting for a silent one again would delay every page.
    pub suspected: SlotSet,
}

/// The holders to which a read is forwarded: a quorum, and one spare.
pub const FORWARDED_HOLDER_COUNT: usize = READ_QUORUM + 1;

/// The state of the read of one page.
pub struct ReadQuorum {
    query: PageQuery,
    purpose: PagePurpose,
    hedge: Hedge,
    actions: VecDeque<ReadAction>,
    answers: Answers,
    own_page: Option<Page>,
    cached_digests: Vec<Digest>,
    /// True if each holder is asked for a fragment of the entries.
    is_coded: bool,
    /// Otherwise, true until one holder has listed the entries that the reader lacks.
    lacks_listing: bool,
    /// The slot from which that listing is awaited.
    lister: Option<usize>,
    /// The slots that have not been asked, best first.
    unasked_slots: VecDeque<usize>,
    /// The deliveries of the forwarded read that are still awaited. Their slots are not known.
    forwarded_count: usize,
    /// The slots whose last request has no response.
    outstanding: SlotSet,
    /// The slots whose delegated answers are awaited.
    delegated: SlotSet,
    /// The slots that have delegated once, and must answer any further request by themselves.
    has_delegated: SlotSet,
    /// The slots whose last request has failed at least once, or got a malformed answer.
    failed: SlotSet,
    /// The slots that were outstanding at a timeout.
    overdue: SlotSet,
    stand_ins: SlotSet,
    restored: SlotSet,
    unreachable: SlotSet,
    suspected: SlotSet,
}

impl ReadQuorum {
    /// Starts the read of `query`.
    pub fn new(
        query: PageQuery,
        purpose: PagePurpose,
        options: ReadOptions,
        now: Duration,
    ) -> ReadQuorum {
        let own_page = options.own_page.filter(|page| !page.segments.is_empty());
        let cached_digests = options.cached_segments.iter().map(|(digest, _)| *digest).collect();
        let mut answers = Answers::from_cached(options.cached_segments);
        own_page.iter().for_each(|page| answers.insert_listed_entries(page));
        let is_coded =
            own_page.is_none() && (options.forwarded_count > 0 || !options.has_single_lister);
        ReadQuorum {
            query,
            purpose,
            hedge: Hedge::new(options.hedge, ReadRule::DEFAULT.get_required_count(purpose), now),
            actions: VecDeque::new(),
            answers,
            cached_digests,
            is_coded,
            lacks_listing: !is_coded,
            own_page,
            lister: None,
            unasked_slots: options.ranked_slots.into(),
            forwarded_count: options.forwarded_count,
            outstanding: SlotSet::EMPTY,
            delegated: SlotSet::EMPTY,
            has_delegated: SlotSet::EMPTY,
            failed: SlotSet::EMPTY,
            overdue: SlotSet::EMPTY,
            stand_ins: SlotSet::EMPTY,
            restored: SlotSet::EMPTY,
            unreachable: SlotSet::EMPTY,
            suspected: options.suspected,
        }
    }

    /// Records the response of the holder of `slot_index` to its last request.
    pub fn handle_answer(&mut self, slot_index: usize, answer: PageAnswer, now: Duration) {
        self.outstanding.remove(slot_index);
        self.insert_answer(slot_index, answer, now);
    }

    /// Records that the holder of `slot_index` has delegated the answer to its last request.
    pub fn handle_delegation(&mut self, slot_index: usize) {
        self.outstanding.remove(slot_index);
        self.failed.remove(slot_index);
        self.has_delegated.insert(slot_index);
        if !self.answers.get_answered_slots().contains(slot_index) {
            self.delegated.insert(slot_index);
        }
    }

    /// Records an answer that the holder of `slot_index` gave at this epoch, and that was delivered.
    pub fn handle_delivery(&mut self, slot_index: usize, answer: PageAnswer, now: Duration) {
        if self.unasked_slots.contains(&slot_index) {
            self.unasked_slots.retain(|unasked| *unasked != slot_index);
            self.forwarded_count = self.forwarded_count.saturating_sub(1);
        }
        self.delegated.remove(slot_index);
        if !self.answers.get_answered_slots().contains(slot_index) {
            self.insert_answer(slot_index, answer, now);
        }
    }

    /// Records that the holder of `slot_index` has answered the forwarded read at an earlier epoch. It
    /// is asked first, because no further delivery will come from it.
    pub fn handle_stale_delivery(&mut self, slot_index: usize) {
        if self.unasked_slots.contains(&slot_index) {
            self.unasked_slots.retain(|unasked| *unasked != slot_index);
            self.unasked_slots.push_front(slot_index);
            self.forwarded_count = self.forwarded_count.saturating_sub(1);
        }
    }

    /// Records that a request to `slot_index` has failed for the first time. It may still be answered.
    pub fn handle_failure(&mut self, slot_index: usize) {
        self.failed.insert(slot_index);
        self.lister.take_if(|lister| *lister == slot_index);
    }

    /// Records the slots whose latest attempts found them `unreachable`, or `restored`.
    pub fn handle_refusals(&mut self, unreachable: SlotSet, restored: SlotSet) {
        self.unreachable = unreachable;
        self.restored = restored;
    }

    /// Records that nothing has arrived for [`ReadQuorum::get_hedge_delay`].
    pub fn handle_timeout(&mut self) {
        self.overdue = self.overdue | self.outstanding;
        let silent_count = ((self.outstanding - self.failed) | self.delegated).len();
        self.hedge.handle_timeout(silent_count + std::mem::take(&mut self.forwarded_count));
        self.unasked_slots.extend(std::mem::take(&mut self.delegated));
        self.lister = None;
    }

    /// Returns the next action, or `None` if the read waits for an answer or a timeout.
    pub fn poll_action(&mut self) -> Option<ReadAction> {
        if let Some(slots) = ReadRule::DEFAULT.select_quorum(self.purpose, self.get_tally()) {
            return Some(ReadAction::Finish(slots));
        }
        self.request_spares();
        let answered = self.answers.get_answered_slots();
        let awaits_entries = match self.is_coded {
            true => answered.len() < READ_QUORUM,
            false => self.lister.is_some(),
        };
        if !awaits_entries {
            for slot_index in answered - self.answers.get_resolved_slots() - self.outstanding {
                self.request_page(slot_index, Listing::Whole);
                // The others probably have the same entries.
                if self.lacks_listing {
                    self.lister = Some(slot_index);
                    break;
                }
            }
        }
        self.actions.pop_front()
    }

    /// Returns true if an answer is on its way as a delivery.
    pub fn awaits_delivery(&self) -> bool {
        self.forwarded_count > 0 || !self.delegated.is_empty()
    }

    /// Returns the digest of a page that a holder need not send.
    pub fn get_known_page(&self) -> Option<Digest> {
        self.own_page.as_ref().filter(|_| !self.query.reads_values).map(Page::compute_digest)
    }

    /// Returns the time without any received data after which the read times out.
    pub fn get_hedge_delay(&self) -> Duration {
        self.hedge.get_delay()
    }

    /// Returns the slots that have caused a timeout, and still have not answered.
    pub fn get_overdue_slots(&self) -> SlotSet {
        self.overdue & self.outstanding
    }

    /// Returns the pages.
    pub fn into_answers(self) -> Answers {
        self.answers
    }

    fn get_tally(&self) -> Tally {
        let resolved = self.answers.get_resolved_slots();
        Tally {
            synced: resolved - self.stand_ins,
            stand_ins: resolved & self.stand_ins,
            restored: self.restored,
            unreachable: self.unreachable | self.suspected,
        }
    }

    /// Returns the holders that have answered, or still may without a further request.
    fn count_usable_holders(&self) -> usize {
        let asked = SlotSet::from_predicate(|index| !self.unasked_slots.contains(&index));
        (asked - self.failed).len() + self.forwarded_count
    }

    fn request_spares(&mut self) {
        let required_count = ReadRule::DEFAULT.get_required_count(self.purpose);
        while self.hedge.is_request_due(required_count, self.count_usable_holders())
            && let Some(slot_index) = self.unasked_slots.pop_front()
        {
            let listing = if self.is_coded {
                Listing::Coded(slot_index as u8)
            } else if self.lacks_listing && self.lister.is_none() && self.own_page.is_none() {
                self.lister = Some(slot_index);
                Listing::Whole
            } else {
                Listing::Omitted
            };
            self.request_page(slot_index, listing);
        }
    }

    fn request_page(&mut self, slot_index: usize, listing: Listing) {
        let mut known_segments = self.answers.list_known_segments(slot_index);
        if known_segments.is_empty() {
            known_segments.clone_from(&self.cached_digests);
        }
        self.actions.push_back(ReadAction::RequestPage {
            slot_index,
            content: PageContent { listing, known_segments },
            accepts_delivery: !(self.has_delegated | self.answers.get_answered_slots())
                .contains(slot_index),
        });
        self.outstanding.insert(slot_index);
    }

    fn insert_answer(&mut self, slot_index: usize, answer: PageAnswer, now: Duration) {
        let PageAnswer { role, page } = answer;
        if !self.answers.get_answered_slots().contains(slot_index) {
            self.hedge.handle_answer(now);
        }
        self.failed.remove(slot_index);
        self.lacks_listing &= self.lister.take_if(|lister| *lister == slot_index).is_none();
        if role == Role::StandIn {
            self.stand_ins.insert(slot_index);
        }
        let page = page.or_else(|| self.own_page.clone());
        let page = page.filter(|page| role >= Role::StandIn && page.is_answer_to(&self.query));
        if page.is_none_or(|page| self.answers.insert_page(slot_index, page).is_err()) {
            self.failed.insert(slot_index);
        }
    }
}
