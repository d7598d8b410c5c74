//! Keeps the pages that are delivered for one get or scan, until the read of each page takes them.

use std::{pin::pin, sync::Arc};

use dorado_core::{
    Descriptor, SlotSet,
    delivery::{Assembler, DeliveredPage, Recipient},
    page::PageQuery,
    read_quorum::PageAnswer,
};
use dorado_net::Progress;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Deliveries;
use crate::rpc::messages::{AbandonForwarding, DeliverPart};

/// The pages that no read has taken: those of all holders of a few ranges. Beyond it the oldest is
/// dropped, which is usually the late spare of a finished page.
const MAX_PAGE_COUNT: usize = 56;

#[derive(Default)]
struct State {
    assembler: Assembler,
    /// Oldest first.
    pages: Vec<DeliveredPage>,
    /// The queries that were forwarded, and whose deliveries may still arrive.
    forwarded: Vec<PageQuery>,
    abandonments: Vec<AbandonForwarding>,
    /// The queries that have been read. Their late deliveries are dropped.
    finished: Vec<PageQuery>,
    part_count: u64,
}

pub struct Inbox {
    deliveries: Arc<Deliveries>,
    pub recipient: Recipient,
    /// Only its trace is used.
    progress: Progress,
    state: Mutex<State>,
    changes: Notify,
}

/// What has happened since a [`PageSubscription`] last looked.
pub enum InboxEvent {
    /// A part of some page has arrived.
    Progress,
    /// The holder of this slot has answered at the subscription's epoch.
    Answer(usize, PageAnswer),
    /// The holder of this slot has answered at an earlier epoch.
    Stale(usize),
    /// This many holders have answered at later epochs. Their pages stay for the next attempt.
    Newer(usize),
    /// Too few deliveries will come, and the holders of these slots have refused as overloaded.
    Abandoned(SlotSet),
}

/// The deliveries for one query at one epoch.
pub struct PageSubscription<'a> {
    inbox: &'a Inbox,
    query: &'a PageQuery,
    descriptor: &'a Descriptor,
    part_count: u64,
    newer_count: usize,
}

impl Deliveries {
    /// Starts a read. Every page that arrives for it is produced after this call.
    pub fn open_inbox(self: &Arc<Self>, progress: Progress) -> Arc<Inbox> {
        let nonce = self.ring.runtime.generate_u64();
        let inbox = Arc::new(Inbox {
            deliveries: self.clone(),
            recipient: Recipient { contact: self.ring.get_contact(), nonce },
            progress,
            state: Mutex::default(),
            changes: Notify::new(),
        });
        self.inboxes.lock().insert(nonce, Arc::downgrade(&inbox));
        inbox
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.deliveries.inboxes.lock().remove(&self.recipient.nonce);
    }
}

impl State {
    fn is_finished(&self, query: &PageQuery) -> bool {
        self.finished.iter().any(|finished| finished.has_same_start(query))
    }

    fn expect_query(&mut self, query: PageQuery) {
        if !self.is_finished(&query) && !self.forwarded.iter().any(|q| q.has_same_start(&query)) {
            self.forwarded.push(query);
        }
    }
}

impl Inbox {
    pub(super) fn insert_part(&self, request: DeliverPart) {
        if request.is_on_new_connection {
            self.progress.record_new_connection();
        }
        let page = self.state.lock().assembler.insert_part(request.part);
        if let Some(page) = &page {
            self.deliveries.ring.learn_descriptors(std::slice::from_ref(&page.descriptor));
        }
        let state = &mut *self.state.lock();
        state.part_count += 1;
        if let Some(page) = page.filter(|page| !state.is_finished(&page.query)) {
            if let Some(query) = page.continuation.clone() {
                state.expect_query(query);
            }
            state.pages.drain(..(state.pages.len() + 1).saturating_sub(MAX_PAGE_COUNT));
            state.pages.push(page);
        }
        self.changes.notify_waiters();
    }

    pub(super) fn record_abandonment(&self, request: AbandonForwarding) {
        let abandonments = &mut self.state.lock().abandonments;
        abandonments.truncate(MAX_PAGE_COUNT);
        abandonments.push(request);
        self.changes.notify_waiters();
    }

    /// Records that `query` has been forwarded to the holders.
    pub fn expect_query(&self, query: PageQuery) {
        self.state.lock().expect_query(query);
    }

    pub fn subscribe_to_page<'a>(
        &'a self,
        query: &'a PageQuery,
        descriptor: &'a Descriptor,
    ) -> PageSubscription<'a> {
        // A further read of the same keys may be delegated again.
        self.state.lock().finished.retain(|finished| !finished.has_same_start(query));
        PageSubscription { inbox: self, query, descriptor, part_count: 0, newer_count: 0 }
    }
}

impl PageSubscription<'_> {
    /// Returns true if the query was forwarded, and no attempt has waited for that in vain.
    pub fn is_forwarded(&self) -> bool {
        self.inbox.state.lock().forwarded.iter().any(|query| query.has_same_start(self.query))
    }

    /// Makes later attempts ask the holders at once.
    pub fn cancel_forwarding(&self) {
        self.inbox.state.lock().forwarded.retain(|query| !query.has_same_start(self.query));
    }

    /// Drops the deliveries that the query has not needed, also those that arrive later.
    pub fn finish(self) {
        self.cancel_forwarding();
        let state = &mut *self.inbox.state.lock();
        state.pages.retain(|page| !page.query.has_same_start(self.query));
        state.finished.drain(..(state.finished.len() + 1).saturating_sub(MAX_PAGE_COUNT));
        state.finished.push(self.query.clone());
    }

    /// Waits for the next event. Dropping the future loses none.
    pub async fn next_event(&mut self) -> InboxEvent {
        loop {
            let change = pin!(self.inbox.changes.notified());
            if let Some(event) = self.poll_event() {
                return event;
            }
            change.await;
        }
    }

    fn poll_event(&mut self) -> Option<InboxEvent> {
        let state = &mut *self.inbox.state.lock();
        if state.part_count > std::mem::replace(&mut self.part_count, state.part_count) {
            return Some(InboxEvent::Progress);
        }
        let is_for_query = |page: &DeliveredPage| page.query.has_same_start(self.query);
        let is_due = |page: &DeliveredPage| page.descriptor.epoch <= self.descriptor.epoch;
        if let Some(index) = state.pages.iter().position(|page| is_for_query(page) && is_due(page))
        {
            let page = state.pages.remove(index);
            return Some(match page.is_answer_at(self.descriptor) {
                true => InboxEvent::Answer(page.slot_index.into(), page.answer),
                false => InboxEvent::Stale(page.slot_index.into()),
            });
        }
        let is_abandoned =
            |request: &mut AbandonForwarding| request.query.has_same_start(self.query);
        if let Some(request) = state.abandonments.extract_if(.., is_abandoned).next() {
            return Some(InboxEvent::Abandoned(request.overloaded));
        }
        let newer_count = state.pages.iter().filter(|page| is_for_query(page)).count();
        (newer_count > std::mem::replace(&mut self.newer_count, newer_count))
            .then_some(InboxEvent::Newer(newer_count))
    }
}
