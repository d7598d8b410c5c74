//! Collects a quorum of answers for one page, at one epoch.
//!
//! [`ReadRule`] alone decides which answers are enough. Everything else here affects only time and
//! traffic:
//!
//! - A [`Hedge`] decides how many holders are asked.
//! - Each holder lists only a part of the entries, and sends digests of the rest. One whose digests
//!   match no known entries is asked again for the segments that differ.
//! - A reader that holds the range itself compares instead: no entries are listed unless they differ
//!   from its own, and a holder with an equal page of entries only says so.
//! - A busy holder names a cache instead of sending what that cache has.
//! - A reader that fetches the fragments separately asks all holders, since their answers are short.

mod listing;
mod rule;

pub use rule::{PagePurpose, ReadRule, Tally};

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use listing::Listing;

use crate::{
    Contact, Entry, Key, SlotSet,
    hedge::{Hedge, HedgePolicy},
    page::{Digest, LISTING_PART_COUNT, Page, PageContent, PageQuery},
    quorum::{READ_QUORUM, SLOT_COUNT, SYNC_QUORUM},
    referral::Referral,
    region::Role,
    resolve::{Answers, KnownSegment},
};

/// Fewer holders would take longer to list all entries than a dial takes.
const MIN_LISTER_COUNT: usize = 4;

/// The next thing that the caller of a [`ReadQuorum`] must do.
#[derive(Debug)]
pub enum ReadAction {
    /// Asks a holder for the page, and retries until it answers.
    RequestPage {
        /// Its slot.
        slot_index: usize,
        /// The entries that it should list.
        content: PageContent,
        /// True if it may answer with a referral.
        accepts_referral: bool,
    },
    /// Asks the caches for the segments with these digests, and passes each one that arrives to
    /// [`ReadQuorum::handle_cached_segment`] before polling again.
    FetchSegments(Vec<Contact>, Vec<Digest>),
    /// Asks the predecessors of this slot for the page, for [`ReadQuorum::handle_predecessor_page`].
    ReadPredecessor(usize),
    /// Merges the pages of these slots.
    Finish(SlotSet),
}

/// One holder's answer.
#[derive(Debug)]
pub struct PageAnswer {
    /// Its role in the range.
    pub role: Role,
    /// Its entries or their digests, and its fragments, or `None` if that equals the reader's own page.
    pub page: Option<Page>,
    /// The cache that has the segments that it left out.
    pub referral: Option<Referral>,
}

/// The choices of a read that affect only its speed.
pub struct ReadOptions {
    /// The slots, in the order in which they are asked. Any other counts as unreachable.
    pub ranked_slots: Vec<usize>,
    /// True if the first holder lists every entry, which suits the reader's own slot. Otherwise each
    /// holder lists a part.
    pub has_single_lister: bool,
    /// The holders that can answer within one round trip. If they are enough, only they list entries.
    pub connected_slots: SlotSet,
    /// When further holders are asked.
    pub hedge: HedgePolicy,
    /// The reader's own answer to the query, with every entry listed and no fragment. It need not be
    /// current, because it counts only where a holder sends the same digests.
    pub own_page: Option<Page>,
    /// The segments that the reader has.
    pub cached_segments: Vec<(Digest, KnownSegment)>,
    /// True if busy holders may name caches.
    pub accepts_referrals: bool,
    /// The holders whose last call failed. Waiting for a silent one again would delay every page.
    pub suspected: SlotSet,
}

/// The state of the read of one page.
pub struct ReadQuorum {
    query: PageQuery,
    purpose: PagePurpose,
    hedge: Hedge,
    listing: Listing,
    actions: VecDeque<ReadAction>,
    answers: Answers,
    own_page: Option<Page>,
    cached_digests: Vec<Digest>,
    /// The slots that have not been asked, best first.
    unasked_slots: VecDeque<usize>,
    /// The slots that are never asked.
    omitted: SlotSet,
    /// The slots whose last request has no answer.
    outstanding: SlotSet,
    /// The slots whose last request has failed at least once, or got a malformed answer.
    failed: SlotSet,
    /// The slots that were outstanding at a timeout.
    overdue: SlotSet,
    stand_ins: SlotSet,
    restored: SlotSet,
    /// The joining slots whose holders have refused because they are not synced.
    joining: SlotSet,
    /// The slots whose predecessors have been asked, and those that have a predecessor's page.
    asked_predecessors: SlotSet,
    predecessors: SlotSet,
    unreachable: SlotSet,
    suspected: SlotSet,
    /// The slots whose answers are merged in addition to a quorum.
    required: SlotSet,
    accepts_referrals: bool,
    referrals: Vec<(usize, Referral)>,
    /// Up to this many referrals are ignored, because other holders can send the fragments.
    max_ignored_referral_count: usize,
    /// The only answer with a referral, while 10 others may come. Those cost no call to a cache.
    deferred_answer: Option<(usize, PageAnswer)>,
}

impl ReadQuorum {
    /// Starts the read of `query`.
    pub fn new(
        query: PageQuery,
        purpose: PagePurpose,
        options: ReadOptions,
        now: Duration,
    ) -> ReadQuorum {
        let mut quorum = ReadQuorum {
            query,
            purpose,
            hedge: Hedge::new(options.hedge, ReadRule::DEFAULT.get_required_count(purpose), now),
            listing: Listing::default(),
            actions: VecDeque::new(),
            own_page: options.own_page.filter(|page| !page.segments.is_empty()),
            cached_digests: options.cached_segments.iter().map(|(digest, _)| *digest).collect(),
            answers: Answers::from_cached(options.cached_segments),
            omitted: SlotSet::from_predicate(|index| !options.ranked_slots.contains(&index)),
            unasked_slots: options.ranked_slots.into(),
            outstanding: SlotSet::EMPTY,
            failed: SlotSet::EMPTY,
            overdue: SlotSet::EMPTY,
            stand_ins: SlotSet::EMPTY,
            restored: SlotSet::EMPTY,
            joining: SlotSet::EMPTY,
            asked_predecessors: SlotSet::EMPTY,
            predecessors: SlotSet::EMPTY,
            unreachable: SlotSet::EMPTY,
            suspected: options.suspected,
            required: SlotSet::EMPTY,
            accepts_referrals: options.accepts_referrals,
            referrals: Vec::new(),
            max_ignored_referral_count: 0,
            deferred_answer: None,
        };
        if let Some(page) = &quorum.own_page {
            quorum.answers.insert_listed_entries(page);
        } else if !options.has_single_lister {
            quorum.request_parts(
                options.hedge.spare_count,
                options.connected_slots - options.suspected,
            );
        }
        quorum
    }

    /// Makes the read wait for the holders of `slots` too, and merge their answers.
    pub fn require_slots(&mut self, slots: SlotSet) {
        self.required = slots;
    }

    /// Uses no cache unless over 4 holders name one. Fewer caches would each send too much of the page, so
    /// the reader fetches the fragments of those slots elsewhere.
    pub fn ignore_few_referrals(&mut self) {
        self.max_ignored_referral_count = SLOT_COUNT - READ_QUORUM;
    }

    /// Asks the remaining holders too, for digests. It suits a read whose answers have few fragments.
    pub fn request_all_slots(&mut self) {
        self.ignore_few_referrals();
        self.request_spares();
        while let Some(slot_index) = self.unasked_slots.pop_front() {
            self.request_page(slot_index, SlotSet::EMPTY);
        }
    }

    /// Records an answer from the holder of `slot_index`.
    pub fn handle_answer(&mut self, slot_index: usize, answer: PageAnswer, now: Duration) {
        let answered = self.answers.get_answered_slots();
        if !answered.contains(slot_index) {
            self.hedge.handle_answer(now);
        }
        self.outstanding.remove(slot_index);
        self.failed.remove(slot_index);
        if answer.referral.is_some() && !self.unasked_slots.is_empty() {
            let others = (self.outstanding | answered) - self.failed;
            let is_first = self.referrals.is_empty() && self.deferred_answer.is_none();
            if is_first && others.len() >= READ_QUORUM {
                self.listing.release_parts([slot_index]);
                self.deferred_answer = Some((slot_index, answer));
                return;
            }
            self.insert_deferred_answer();
        }
        self.insert_answer(slot_index, answer);
    }

    /// Records that a request to `slot_index` has failed for the first time. It may still be answered.
    pub fn handle_failure(&mut self, slot_index: usize) {
        self.failed.insert(slot_index);
        self.listing.release_parts([slot_index]);
        self.insert_deferred_answer();
    }

    /// Records the slots whose latest attempts found them `unreachable`, `restored`, or `joining` and
    /// not synced.
    pub fn handle_refusals(&mut self, unreachable: SlotSet, restored: SlotSet, joining: SlotSet) {
        self.unreachable = unreachable | self.omitted;
        self.restored = restored;
        self.joining = joining;
    }

    /// Records the `page` of a predecessor, unless the holder of `slot_index` has answered meanwhile.
    pub fn handle_predecessor_page(&mut self, slot_index: usize, page: Page) {
        if !self.answers.get_answered_slots().contains(slot_index)
            && page.is_answer_to(&self.query)
            && self.answers.insert_page(slot_index, page).is_ok()
        {
            self.predecessors.insert(slot_index);
        }
    }

    /// Records that nothing has arrived for [`ReadQuorum::get_hedge_delay`].
    pub fn handle_timeout(&mut self) {
        self.overdue = self.overdue | self.outstanding;
        self.hedge.handle_timeout((self.outstanding - self.failed).len());
        self.listing.release_parts(SlotSet::ALL);
        self.insert_deferred_answer();
    }

    /// Records `entries` and their concatenated `values` from a cache, which need not be right.
    pub fn handle_cached_segment(&mut self, entries: Vec<(Key, Entry)>, values: Bytes) {
        self.answers.insert_segment(entries, values);
    }

    /// Returns the next action, or `None` if the read waits for an answer or a timeout.
    pub fn poll_action(&mut self) -> Option<ReadAction> {
        let answered = self.answers.get_answered_slots();
        if self.is_referred() && answered.len() >= READ_QUORUM {
            self.accepts_referrals = false;
            let mut caches: Vec<_> =
                self.referrals.iter().map(|(_, referral)| referral.peer).collect();
            caches.sort();
            caches.dedup();
            return Some(ReadAction::FetchSegments(caches, self.answers.list_cached_segments()));
        }
        let tally = self.get_tally();
        if (self.required - tally.synced - tally.stand_ins).is_empty()
            && let Some(slots) = ReadRule::DEFAULT.select_quorum(self.purpose, tally)
        {
            return Some(ReadAction::Finish(slots | self.required));
        }
        self.request_spares();
        self.request_predecessors();
        for slot_index in answered - self.answers.get_resolved_slots() - self.outstanding {
            if !self.listing.is_awaited() && !self.is_referred() {
                self.request_page(slot_index, SlotSet::ALL);
            }
        }
        self.actions.pop_front()
    }

    /// Returns the digest of a page that a holder need not send.
    pub fn get_known_page(&self) -> Option<Digest> {
        self.own_page.as_ref().filter(|_| !self.query.reads_values).map(Page::compute_digest)
    }

    /// Returns the time without any received data after which the read times out.
    pub fn get_hedge_delay(&self) -> Duration {
        self.hedge.get_delay()
    }

    /// Returns the slots that were sent the query, whether or not they have answered.
    pub fn get_asked_slots(&self) -> SlotSet {
        SlotSet::from_predicate(|index| !self.unasked_slots.contains(&index)) - self.omitted
    }

    /// Returns the slots that have caused a timeout, and still have not answered.
    pub fn get_overdue_slots(&self) -> SlotSet {
        self.overdue & self.outstanding
    }

    /// Returns the pages so far.
    pub fn get_answers(&self) -> &Answers {
        &self.answers
    }

    /// Returns the pages, and the referrals with the slots that sent them.
    pub fn into_answers(mut self) -> (Answers, Vec<(usize, Referral)>) {
        if self.referrals.len() <= self.max_ignored_referral_count {
            self.referrals.clear();
        }
        (self.answers, self.referrals)
    }

    /// Returns how the holders have responded so far.
    pub fn get_tally(&self) -> Tally {
        let predecessors = self.answers.get_resolved_slots() & self.predecessors;
        let resolved = self.answers.get_resolved_slots() - predecessors;
        Tally {
            synced: resolved - self.stand_ins,
            stand_ins: resolved & self.stand_ins,
            restored: self.restored,
            predecessors,
            unreachable: self.unreachable | self.suspected,
        }
    }

    /// Returns true if a holder has named a cache that has not been asked yet.
    fn is_referred(&self) -> bool {
        self.accepts_referrals && self.referrals.len() > self.max_ignored_referral_count
    }

    /// Asks a read quorum and `spare_count` more, each for a part of the entries. Each part is asked
    /// of one holder more than there are spares, so that any 10 answers have all parts.
    ///
    /// The `connected` holders answer long before any that must be dialled, so they get all parts. An answer
    /// with entries would also take a new connection one more round trip, for its credit.
    fn request_parts(&mut self, spare_count: usize, connected: SlotSet) {
        self.unasked_slots.make_contiguous().sort_by_key(|index| !connected.contains(*index));
        let lister_count = (connected - self.omitted).len();
        if (MIN_LISTER_COUNT..LISTING_PART_COUNT + spare_count).contains(&lister_count) {
            let mut parts = vec![SlotSet::EMPTY; lister_count];
            for index in 0..LISTING_PART_COUNT * (spare_count + 1) {
                parts[index % lister_count].insert(index / (spare_count + 1));
            }
            for parts in parts {
                let slot_index = self.unasked_slots.pop_front().expect("each lister is ranked");
                self.request_page(slot_index, parts);
            }
            return;
        }
        for last_part in 0..LISTING_PART_COUNT + spare_count {
            let Some(slot_index) = self.unasked_slots.pop_front() else { return };
            let parts =
                last_part.saturating_sub(spare_count)..LISTING_PART_COUNT.min(last_part + 1);
            self.request_page(slot_index, SlotSet::from_predicate(|part| parts.contains(&part)));
        }
    }

    fn request_spares(&mut self) {
        let required_count = ReadRule::DEFAULT.get_required_count(self.purpose);
        while self
            .hedge
            .is_request_due(required_count, (self.get_asked_slots() - self.failed).len())
            && let Some(slot_index) = self.unasked_slots.pop_front()
        {
            let parts = match self.own_page {
                Some(_) => SlotSet::EMPTY,
                None => self.listing.get_unassigned_parts(),
            };
            self.request_page(slot_index, parts);
        }
    }

    /// Asks the predecessors of the joining slots once too few holders are left for Sync.
    fn request_predecessors(&mut self) {
        let available = self.answers.get_answered_slots()
            | (SlotSet::ALL - self.unreachable - self.get_overdue_slots());
        if self.purpose == PagePurpose::Sync && available.len() < SYNC_QUORUM {
            let slots = self.joining - self.asked_predecessors;
            self.actions.extend(slots.into_iter().map(ReadAction::ReadPredecessor));
            self.asked_predecessors = self.asked_predecessors | slots;
        }
    }

    fn request_page(&mut self, slot_index: usize, listed_parts: SlotSet) {
        let mut known_segments = self.answers.list_known_segments(slot_index);
        if known_segments.is_empty() {
            known_segments.clone_from(&self.cached_digests);
        }
        self.actions.push_back(ReadAction::RequestPage {
            slot_index,
            content: PageContent { listed_parts, known_segments },
            accepts_referral: self.accepts_referrals
                && self.referrals.iter().all(|(index, _)| *index != slot_index),
        });
        self.outstanding.insert(slot_index);
        self.listing.assign_parts(slot_index, listed_parts);
    }

    fn insert_deferred_answer(&mut self) {
        if let Some((slot_index, answer)) = self.deferred_answer.take() {
            self.insert_answer(slot_index, answer);
        }
    }

    fn insert_answer(
        &mut self,
        slot_index: usize,
        PageAnswer { role, page, referral }: PageAnswer,
    ) {
        self.referrals.extend(referral.map(|referral| (slot_index, referral)));
        self.listing.record_answer(slot_index);
        if role == Role::StandIn {
            self.stand_ins.insert(slot_index);
        }
        let page = page.or_else(|| self.own_page.clone());
        let page = page.filter(|page| role >= Role::StandIn && page.is_answer_to(&self.query));
        if page.is_none_or(|page| self.answers.insert_page(slot_index, page).is_err()) {
            self.failed.insert(slot_index);
        } else {
            self.predecessors.remove(slot_index);
        }
    }
}
