//! Computes a digest of the first keys of an interval, which changes with every write among them.
//!
//! One holder sends the digests of a page's segments, and the others only confirm them. If a read quorum
//! has that page, a scan would return exactly its entries. Otherwise a scan of the keys is hashed.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Direction, Key, KeyInterval, Rectangle, SlotSet,
    loss::{ClosedLoss, unite_losses},
    page::{PAGE_BYTES, Page, PageContent, PageQuery},
    quorum::READ_QUORUM,
    region::Role,
};
use dorado_net::TrafficClass;
use futures::{StreamExt, stream::BoxStream};

use crate::{
    ScanEvent, ScanRequest,
    coordinator::Coordinator,
    quorum::{Round, RoundEvent, Superseded, rank_slots},
    ring::Route,
    rpc::{Operation, messages::ReadPage},
};

/// The entries after which a digest ends. A reader fetches this many for one that has changed.
const MAX_ENTRY_COUNT: u32 = 2048;
/// The holders get this part of the timeout to agree. The scan that follows has all of it.
const AGREEMENT_TIMEOUT_DIVISOR: u32 = 4;

/// The state of the first part of an interval.
#[derive(Clone, Debug)]
pub struct IntervalDigest {
    /// Equal digests of one interval imply equal keys and values. `None` if a part is unreadable.
    pub digest: Option<[u8; 32]>,
    /// The start of the rest of the interval, if there is one.
    pub next_key: Option<Key>,
    /// The closed losses that overlap the part.
    pub closed_losses: Vec<ClosedLoss>,
}

impl Coordinator {
    pub async fn compute_digest(
        self: &Arc<Self>,
        interval: KeyInterval,
        timeout: Duration,
        start_scan: impl FnOnce(ScanRequest) -> BoxStream<'static, ScanEvent>,
    ) -> IntervalDigest {
        if !interval.is_empty() {
            let operation = Operation::new(
                &self.ring.rpc,
                TrafficClass::Foreground,
                timeout / AGREEMENT_TIMEOUT_DIVISOR,
            );
            if let Ok(Some(digest)) = operation.run(self.hash_pages(&interval, &operation)).await {
                return digest;
            }
        }
        let (direction, limit) = (Direction::Forward, Some(MAX_ENTRY_COUNT.into()));
        let request = ScanRequest { interval, direction, limit, keys_only: true, timeout };
        let mut events = start_scan(request);
        let mut hasher = blake3::Hasher::new_derive_key("dorado keys");
        loop {
            match events.next().await.expect("a scan ends with its summary") {
                ScanEvent::Records(records) => records.iter().for_each(|record| {
                    hasher.update(&dorado_core::packing::encode(&(&record.key, record.version)));
                }),
                ScanEvent::Summary(summary) => {
                    let digest = summary.missing.is_empty().then(|| hasher.finalize().into());
                    let (next_key, closed_losses) = (summary.next_key, summary.closed_losses);
                    return IntervalDigest { digest, next_key, closed_losses };
                }
            }
        }
    }

    /// Hashes one page of each partition, all of the same keys. Returns `None` if holders disagree.
    async fn hash_pages(
        self: &Arc<Self>,
        interval: &KeyInterval,
        operation: &Operation,
    ) -> Option<IntervalDigest> {
        let mut part = interval.clone();
        let (mut remainder, mut digests, mut closed_losses) =
            (vec![Rectangle::from(part.clone())], Vec::new(), Vec::new());
        while let Some(rectangle) = remainder.pop() {
            let route = self.ring.find_route(&rectangle, Direction::Forward, operation).await;
            let Ok(page) = self.read_agreed_page(&route, operation).await else {
                remainder.push(rectangle);
                continue;
            };
            let page = page.filter(|_| !route.descriptor.has_open_loss)?;
            if page.coverage != part {
                // The pages so far have keys beyond this one.
                part = part.intersect(&page.coverage);
                (remainder, digests) = (vec![Rectangle::from(part.clone())], Vec::new());
            } else {
                remainder.push(rectangle);
            }
            let covered = route.rectangle.with_interval(part.clone());
            remainder = remainder.iter().flat_map(|rest| rest.subtract(&covered)).collect();
            digests.push((covered.hashes.get_start(), page.compute_digest()));
            closed_losses.extend(route.descriptor.closed_losses.iter().cloned());
            operation.progress.record_chunk();
        }
        digests.sort();
        closed_losses.retain(|loss| loss.interval.overlaps(&part));
        unite_losses(&mut closed_losses);
        let digest = blake3::derive_key("dorado pages", &dorado_core::packing::encode(&digests));
        let next_key = part.end.filter(|end| interval.end.as_ref() != Some(end));
        Some(IntervalDigest { digest: Some(digest), next_key, closed_losses })
    }

    /// Returns the first page of `route` if a read quorum of synced holders has it.
    async fn read_agreed_page(
        self: &Arc<Self>,
        route: &Route,
        operation: &Operation,
    ) -> Result<Option<Page>, Superseded> {
        let query = PageQuery {
            interval: route.rectangle.interval.clone(),
            hashes: route.rectangle.hashes,
            direction: Direction::Forward,
            entry_limit: MAX_ENTRY_COUNT,
            value_limit: u32::MAX,
            byte_limit: PAGE_BYTES,
            reads_values: false,
        };
        let create_request = |page: Option<&Page>| ReadPage {
            query: query.clone(),
            content: PageContent::default(),
            cached_writes: Vec::new(),
            minimum_role: Role::Synced,
            reader: None,
            known_page: page.map(Page::compute_digest),
            fragment_limit: None,
            priority: operation.priority,
        };
        let mut slots =
            rank_slots(&self.ring, &route.descriptor, SlotSet::EMPTY, |_| ()).into_iter();
        let mut round = Round::new(&self.ring, operation, route, "answered", READ_QUORUM);
        let (mut page, mut asked, mut agreed) = (None, SlotSet::EMPTY, SlotSet::EMPTY);
        while agreed.len() < READ_QUORUM {
            while asked.len() < if page.is_some() { READ_QUORUM } else { 1 } {
                let Some(index) = slots.next() else { return Ok(None) };
                asked.insert(index);
                round.send(index, create_request(page.as_ref()));
            }
            match round.next_event().await? {
                RoundEvent::Answer(index, reply) if asked.contains(index) => match reply.page {
                    Some(first) if page.is_none() && first.is_answer_to(&query) => {
                        page = Some(first);
                        agreed.insert(index);
                    }
                    None if page.is_some() => agreed.insert(index),
                    _ => asked.remove(index),
                },
                RoundEvent::Answer(..) => {}
                RoundEvent::Failure(index) => asked.remove(index),
            }
        }
        Ok(page)
    }
}
