//! Collects a quorum of answers for one page, at one epoch.
//!
//! A read asks 10 holders, each of which lists a share of the entries. It asks a spare holder for
//! each one that fails or is much slower than the rest. A holder whose digests do not match the known
//! entries is asked again for the segments that differ.
//!
//! On home links the busiest uplink among the holders sets the time. So a peer with an upload limit
//! spreads its reads over all 14, and asks 11 for its first page of a range: any one may be slow.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, SlotSet, WriteId,
    page::{Digest, PageContent, PageQuery, SHARE_COUNT},
    quorum::{DATA_FRAGMENT_COUNT, READ_QUORUM, SLOT_COUNT, SYNC_QUORUM},
    region::Role,
    resolve::Answers,
    restore::QuorumRule,
};

use super::referral::CachedValues;
use crate::{
    client::listing::Listing,
    peer::Peer,
    rpc::{
        Operation, Round, RoundEvent, Route, Superseded,
        messages::{PageReply, ReadPage, Referral},
    },
};

/// The least time that a slow holder gets after half of the answers have arrived.
const MINIMUM_HEDGE_DELAY: Duration = Duration::from_millis(25);

/// Decides who is asked, and which answers are enough.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PagePurpose {
    /// Any 10 synced holders.
    Read,
    /// Any 9 synced holders, or else every reachable stand-in, if restored holders fill them up to a quorum.
    Sync,
    /// Every reachable synced holder.
    AntiEntropy,
}

/// The answers to one query.
pub struct Collection {
    pub answers: Answers,
    /// The slots whose answers are merged.
    pub quorum: SlotSet,
    /// True if a busy holder may refer other readers to this peer.
    pub requests_caching: bool,
    /// The slots that were sent the query, whether or not they have answered.
    pub asked: SlotSet,
    /// The peers that holders named instead of sending their fragments, each with the holder's slot.
    pub referrals: Vec<(usize, Referral)>,
    /// The values of the segments that came from caches.
    pub cached_values: CachedValues,
}

/// The answers of a round that a newer descriptor has ended. They are no quorum, but their
/// fragments are valid at any epoch.
pub struct PartialAnswers(pub Box<Answers>);

struct Collector<'a> {
    round: Round<'a, ReadPage>,
    query: &'a PageQuery,
    cached_writes: Vec<WriteId>,
    cached_segments: Vec<Digest>,
    purpose: PagePurpose,
    answers: Answers,
    /// The slots that have not been asked, best last.
    spare_slots: Vec<usize>,
    outstanding: SlotSet,
    stand_ins: SlotSet,
    /// Holders whose last call failed. Waiting for a silent one again would delay every page.
    unreachable: SlotSet,
    listing: Listing,
    /// This peer, until it has asked the caches that holders referred it to.
    reader: Option<Contact>,
    requests_caching: bool,
    referrals: Vec<(usize, Referral)>,
    /// The only answer with a referral, while 10 others may come. Those cost no call to a cache.
    deferred_answer: Option<(usize, PageReply)>,
}

impl Collector<'_> {
    fn request_page(&mut self, index: usize, listed_shares: SlotSet) {
        let mut known_segments = self.answers.list_known_segments(index);
        if known_segments.is_empty() {
            known_segments.clone_from(&self.cached_segments);
        }
        let content = PageContent { listed_shares, known_segments };
        let minimum_role =
            if self.purpose == PagePurpose::Sync { Role::StandIn } else { Role::Synced };
        self.round.send(
            index,
            ReadPage {
                query: self.query.clone(),
                content,
                cached_writes: self.cached_writes.clone(),
                minimum_role,
                reader: self.reader,
            },
        );
        self.outstanding.insert(index);
        self.listing.assign_shares(index, listed_shares);
    }

    fn request_spares(&mut self, count: usize) {
        for _ in 0..count {
            let Some(index) = self.spare_slots.pop() else { return };
            self.request_page(index, self.listing.get_unassigned_shares());
        }
    }

    /// Asks a read quorum, and each of its holders for one share of the entries. With a spare
    /// holder, each share is asked of two, so that any 10 answers have all.
    fn request_shares(&mut self, asks_spare: bool) {
        let spare_count = usize::from(asks_spare);
        for last_share in 0..SHARE_COUNT + spare_count {
            let index = self.spare_slots.pop().expect("there are more slots than shares");
            let shares = last_share.saturating_sub(spare_count)..SHARE_COUNT.min(last_share + 1);
            self.request_page(index, SlotSet::from_predicate(|share| shares.contains(&share)));
        }
    }

    fn handle_event(&mut self, event: RoundEvent<PageReply>) {
        match event {
            RoundEvent::Answer(index, reply) => {
                self.requests_caching |= reply.requests_caching;
                self.outstanding.remove(index);
                if reply.referral.is_none() {
                    return self.insert_answer(index, reply);
                }
                let others = (self.outstanding | self.answers.get_answered_slots())
                    - self.round.get_failed_slots();
                let is_first = self.referrals.is_empty() && self.deferred_answer.is_none();
                if is_first && others.len() >= READ_QUORUM {
                    self.listing.release_shares([index]);
                    self.deferred_answer = Some((index, reply));
                } else {
                    self.insert_deferred_answer();
                    self.insert_answer(index, reply);
                }
            }
            RoundEvent::Failure(index) => {
                self.listing.release_shares([index]);
                self.insert_deferred_answer();
                self.request_spares(1);
            }
        }
    }

    fn insert_deferred_answer(&mut self) {
        if let Some((index, reply)) = self.deferred_answer.take() {
            self.insert_answer(index, reply);
        }
    }

    fn insert_answer(&mut self, index: usize, PageReply { role, page, referral, .. }: PageReply) {
        self.referrals.extend(referral.map(|referral| (index, referral)));
        self.listing.record_answer(index);
        if role == Role::StandIn {
            self.stand_ins.insert(index);
        }
        if !page.is_answer_to(self.query) || self.answers.insert_page(index, page).is_err() {
            tracing::warn!(slot = index, "ignoring a malformed page");
            self.request_spares(1);
        }
    }

    fn handle_hedge_timeout(&mut self) {
        self.listing.release_shares(SlotSet::ALL);
        self.insert_deferred_answer();
        self.request_spares(self.outstanding.len());
    }

    /// Returns true if a holder has named a cache that has not been asked yet.
    fn is_referred(&self) -> bool {
        self.reader.is_some() && !self.referrals.is_empty()
    }

    fn request_unknown_segments(&mut self) {
        let unresolved = self.answers.get_answered_slots() - self.answers.get_resolved_slots();
        for index in unresolved - self.outstanding {
            if !self.listing.is_awaited() && !self.is_referred() {
                self.request_page(index, SlotSet::ALL);
            }
        }
    }

    /// Returns the slots whose pages are merged, once they are enough.
    fn select_quorum(&self) -> Option<SlotSet> {
        let resolved = self.answers.get_resolved_slots();
        let synced = resolved - self.stand_ins;
        let has_all_reachable =
            resolved | self.round.get_failed_slots() | self.unreachable == SlotSet::ALL;
        match self.purpose {
            PagePurpose::Read => (synced.len() >= READ_QUORUM).then_some(synced),
            PagePurpose::Sync if synced.len() >= SYNC_QUORUM => Some(synced),
            PagePurpose::Sync => {
                let sources = resolved.into_iter().map(|_| Role::StandIn);
                let restored = self.round.get_restored_slots().into_iter().map(|_| Role::Restored);
                let is_quorum = QuorumRule::DEFAULT.is_met(sources.chain(restored));
                (has_all_reachable && is_quorum).then_some(resolved)
            }
            PagePurpose::AntiEntropy => {
                (has_all_reachable && resolved.len() >= SYNC_QUORUM).then_some(resolved)
            }
        }
    }
}

impl Peer {
    /// Returns enough answers to `query` for `purpose`.
    pub async fn collect_answers(
        self: &Arc<Self>,
        route: &Route,
        query: &PageQuery,
        purpose: PagePurpose,
        operation: &Operation,
    ) -> Result<Collection, PartialAnswers> {
        let has_home_link = self.config.upload_bytes_per_second.is_some();
        // Later pages are bound by this peer's downlink, which a spare answer would waste.
        let asks_spare = has_home_link && operation.progress.get_chunk_count() == 0;
        let (required_count, first_count) = match purpose {
            PagePurpose::Read => (READ_QUORUM, READ_QUORUM + usize::from(asks_spare)),
            _ => (SYNC_QUORUM, SLOT_COUNT),
        };
        let is_scan = query.interval.end != Some(query.interval.start.get_successor());
        let is_parity_cheap = has_home_link || self.page_budget.has_small_values();
        let mut spare_slots = match query.reads_values && is_scan && is_parity_cheap {
            true => self.rank_all_slots(&route.descriptor),
            false => self.rank_sources(&route.descriptor),
        };
        spare_slots.reverse();
        let cached = self.read_cache.as_ref().map(|cache| cache.lock().list_content(query));
        let cached = cached.unwrap_or_default();
        let mut collector = Collector {
            round: Round::new(self, operation, route, "answered", required_count),
            query,
            cached_writes: cached.writes,
            cached_segments: cached.segments.iter().map(|(digest, _)| *digest).collect(),
            purpose,
            answers: Answers::from_cached(cached.segments),
            spare_slots,
            outstanding: SlotSet::EMPTY,
            stand_ins: SlotSet::EMPTY,
            unreachable: SlotSet::from_predicate(|index| {
                purpose != PagePurpose::Read
                    && self
                        .liveness
                        .lock()
                        .get_failure_start(route.descriptor.slots[index].contact.id)
                        .is_some()
            }),
            listing: Listing::default(),
            reader: Some(self.get_contact()),
            requests_caching: false,
            referrals: Vec::new(),
            deferred_answer: None,
        };
        // Entries from this peer's own store cost no transfer.
        let is_own = |index: &usize| route.descriptor.slots[*index].contact.id == self.get_id();
        if purpose == PagePurpose::Read && !collector.spare_slots.last().is_some_and(is_own) {
            collector.request_shares(asks_spare);
        } else {
            collector.request_spares(first_count);
        }
        let start = self.runtime.now();
        let longest_hedge_delay = (self.config.failure_timeout / 3).min(operation.timeout / 4);
        let (mut hedge_delay, mut cached_values) = (longest_hedge_delay, CachedValues::default());
        let mut overdue = SlotSet::EMPTY;
        loop {
            let previous_count = collector.answers.get_answered_slots().len();
            // The delay restarts with every chunk, so a slow link does not cause more requests.
            match operation.run_until_idle(hedge_delay, collector.round.next_event()).await {
                Some(Ok(event)) => collector.handle_event(event),
                Some(Err(Superseded)) => return Err(PartialAnswers(collector.answers.into())),
                None => {
                    overdue = overdue | collector.outstanding;
                    collector.handle_hedge_timeout();
                    hedge_delay = longest_hedge_delay;
                }
            }
            if collector.is_referred()
                && collector.answers.get_answered_slots().len() >= READ_QUORUM
            {
                collector.reader = None;
                cached_values = self
                    .fetch_segments(&mut collector.answers, &collector.referrals, operation)
                    .await;
            }
            if let Some(quorum) = collector.select_quorum() {
                for index in overdue & collector.outstanding {
                    let peer = route.descriptor.slots[index].contact.id;
                    self.liveness.lock().avoid_if_silent(peer, start, self.runtime.now());
                }
                let asked =
                    SlotSet::from_predicate(|index| !collector.spare_slots.contains(&index));
                let Collector { answers, requests_caching, referrals, .. } = collector;
                return Ok(Collection {
                    answers,
                    quorum,
                    requests_caching,
                    asked,
                    referrals,
                    cached_values,
                });
            }
            collector.request_unknown_segments();
            let has_spares = !collector.spare_slots.is_empty();
            let new_counts = previous_count + 1..=collector.answers.get_answered_slots().len();
            if has_spares && new_counts.contains(&(READ_QUORUM / 2)) {
                hedge_delay = (self.runtime.now() - start).max(MINIMUM_HEDGE_DELAY);
            }
        }
    }

    /// Orders the slots by how likely each is to answer soon with every fragment. Data fragments,
    /// which need no decoding, come before parity, and this peer comes first among its kind.
    pub(super) fn rank_sources(&self, descriptor: &Descriptor) -> Vec<usize> {
        let mut indexes: Vec<_> = (0..SLOT_COUNT).collect();
        indexes[..READ_QUORUM].rotate_left(self.runtime.generate_below(READ_QUORUM));
        indexes.sort_by_key(|&index| {
            (index >= DATA_FRAGMENT_COUNT, descriptor.slots[index].contact.id != self.get_id())
        });
        self.move_doubtful_last(descriptor, indexes)
    }

    /// Like [`Peer::rank_sources`], but different readers begin at different slots, which spreads a
    /// range's reads over all 14 holders. One reader keeps its order, and so its 10 connections.
    fn rank_all_slots(&self, descriptor: &Descriptor) -> Vec<usize> {
        let id = self.get_id();
        let first = descriptor.find_slot(id).unwrap_or(id.0[0].into());
        let indexes = (first..first + SLOT_COUNT).map(|index| index % SLOT_COUNT);
        self.move_doubtful_last(descriptor, indexes.collect())
    }

    /// Moves the slots that are filling to the end of `indexes`, then the avoided and the suspected ones.
    fn move_doubtful_last(&self, descriptor: &Descriptor, mut indexes: Vec<usize>) -> Vec<usize> {
        let suspected = self.get_suspected_slots(descriptor);
        indexes.sort_by_cached_key(|&index| {
            let is_filling =
                !descriptor.slots[index].is_recorded_synced() || descriptor.is_slot_filling(index);
            let peer = descriptor.slots[index].contact.id;
            let is_avoided = self.liveness.lock().is_avoided(peer, self.runtime.now());
            (suspected.contains(index), is_avoided, is_filling)
        });
        indexes
    }
}
