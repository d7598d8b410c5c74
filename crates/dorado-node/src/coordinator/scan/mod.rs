//! Streams an interval as pages, and accounts for every part of it.
//!
//! The interval is cut at known range boundaries, and a few parts are read ahead in parallel.
//! Each part holds at most one page that its consumer has not taken, so memory is bounded
//! whatever the size of the scan. A part with many pages is cut again, at the ends of its pages.
//!
//! A limit is usually reached in the first range, so such a scan reads only as many values as it may
//! return. Keys that cannot be read do not count towards the limit, and there may be any number of
//! them. So after its first failure the scan reads like one without a limit, and the consumer ends it.

mod damaged_ranges;
mod next_range;
mod page_ends;
mod permits;
mod read_ahead;

pub use permits::ScanAdmission;

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use dorado_core::{
    Direction, HashInterval, Key, KeyInterval, Rectangle,
    coverage::{Coverage, MissingInterval},
    loss::{ClosedLoss, unite_losses},
    overload::Priority,
    page::PAGE_BYTES,
    partition_merge::{PartitionMerge, ScanPage, ScanRecord},
    quorum::{READ_QUORUM, SLOT_COUNT},
};
use dorado_net::{Progress, Trace, TrafficClass};
use dorado_runtime::Runtime;
use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture, Either, select},
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use tokio::sync::{
    OwnedSemaphorePermit, SetOnce,
    mpsc::{self, Receiver, Sender},
};

use self::{
    page_ends::divide_interval,
    permits::ScanPermits,
    read_ahead::{MAX_READ_AHEAD_RANGE_COUNT, ReadAhead},
};
use super::{
    Coordinator,
    read::{PageAccount, PageRequest, RangeEnd},
};
use crate::{
    MemoryAccount, MemoryCharge, Record, ScanEvent, ScanRequest, ScanSummary, rpc::Operation,
    watched_value::WatchedValue,
};

/// The pages of one range that are read at a time.
const CONCURRENT_PAGE_COUNT: usize = 4;
/// Tasks that are spawned together run in any order, but the first part must be transferred first.
const PART_START_INTERVAL: Duration = Duration::from_millis(1);
/// Partitions that are read at a time.
const CONCURRENT_PARTITION_COUNT: usize = 64;
/// The limit up to which a scan across partitions lists the keys before it reads their values.
const MAX_LISTED_LIMIT: u64 = 1000;
/// The fraction of the timeout that a page gets directly after a failure is one in this many.
const RETRY_TIMEOUT_DIVISOR: u32 = 4;
/// The same, after any earlier failure, for a range with too few holders that are not suspected.
const SUSPECTED_TIMEOUT_DIVISOR: u32 = 64;

type RecordPage = ScanPage<Record>;

impl ScanRecord for Record {
    fn get_key(&self) -> &Key {
        &self.key
    }

    fn get_byte_count(&self) -> usize {
        size_of::<Record>() + self.key.len() + self.value.len()
    }
}

fn create_failure(interval: KeyInterval, reason: impl ToString) -> RecordPage {
    let missing = MissingInterval::from_failure(interval.clone(), reason);
    ScanPage { visited: interval, records: Vec::new(), missing: vec![missing] }
}

/// What the tasks of one scan share.
struct Scan {
    coordinator: Arc<Coordinator>,
    request: ScanRequest,
    uses_caches: bool,
    account: Option<Arc<MemoryAccount>>,
    /// Room for one page, so that a scan that has started does not wait for other requests.
    reservation: OnceLock<MemoryCharge>,
    /// The keys from the page that the consumer has asked for last.
    unconsumed: Arc<WatchedValue<KeyInterval>>,
    /// True from a timeout until the next page that is read.
    has_timed_out: AtomicBool,
    /// Set once any page has had a failure.
    has_failure: SetOnce<()>,
    window: ReadAhead,
    block_request_lock: tokio::sync::Mutex<u64>,
    permits: ScanPermits,
    admission: Arc<ScanAdmission>,
    deletions: Arc<Mutex<Deletions>>,
    trace: Arc<Trace>,
}

impl Scan {
    fn create_progress(&self) -> Progress {
        Progress::with_trace(self.trace.clone())
    }

    /// Returns the timeout for the first page of `rectangle`. After one full timeout, each further
    /// unreadable range costs only a fraction of it, and very little if its holders are known dead.
    async fn choose_timeout(&self, rectangle: &Rectangle) -> Duration {
        let coordinator = &self.coordinator;
        let timeout = self.request.timeout;
        if !self.has_failure.initialized() {
            return timeout;
        }
        let has_timed_out = self.has_timed_out.load(Ordering::Relaxed);
        let direction = self.request.direction;
        let is_suspected = || {
            let route = coordinator.ring.get_directory().find_route(rectangle, direction)?;
            let suspected_count = coordinator.ring.get_suspected_slots(&route.descriptor).len();
            Some(SLOT_COUNT - suspected_count < READ_QUORUM)
        };
        if !has_timed_out && is_suspected() != Some(true) {
            return timeout;
        }
        // Neither another range's failure nor a cached descriptor shows that this range is unreadable.
        if is_suspected().is_some() {
            let survey = coordinator.survey_first_range(rectangle, direction, timeout).await;
            if survey.is_ok_and(|state| state.synced_count >= READ_QUORUM) {
                return timeout;
            }
        }
        match is_suspected() {
            Some(true) => timeout / SUSPECTED_TIMEOUT_DIVISOR,
            _ => timeout / RETRY_TIMEOUT_DIVISOR,
        }
    }

    /// Sends the pages of each range to `parts`, as one receiver per range.
    async fn plan_parts(
        self: Arc<Self>,
        parts: &Sender<(Receiver<RecordPage>, OwnedSemaphorePermit)>,
    ) {
        let ScanRequest { direction, mut limit, .. } = self.request;
        if !self.admit_scan().await {
            return;
        }
        if let Some(account) = &self.account {
            let page_bytes = self.coordinator.compute_listing_bytes(limit, PAGE_BYTES);
            drop(self.reservation.set(account.reserve_bytes(page_bytes).await));
        }
        let mut remainder = Some(self.request.interval.clone());
        while let Some(interval) = remainder.filter(|interval| !interval.is_empty())
            && let Ok(permit) = parts.reserve().await
        {
            let (sender, receiver) = mpsc::channel(1);
            permit.send((receiver, self.window.acquire_permit().await));
            if let Err(error) = self.coordinator.require_initialized() {
                return drop(sender.send(create_failure(interval, error)).await);
            }
            if limit.is_some() {
                let progress = self.create_progress();
                remainder = self.read_part(interval, limit.take(), false, &sender, progress).await;
                continue;
            }
            let part = match self.find_part(&interval).await {
                Ok(part) => {
                    self.start_part(part.clone(), sender, self.create_progress(), None);
                    part
                }
                Err(failure) => {
                    let part = failure.visited.clone();
                    drop(sender.send(failure).await);
                    part
                }
            };
            remainder = interval.get_remainder(&part, direction);
        }
    }

    /// Returns the first part of `interval` that one task reads.
    async fn find_part(&self, interval: &KeyInterval) -> Result<KeyInterval, RecordPage> {
        let coordinator = &self.coordinator;
        let direction = self.request.direction;
        let rectangle = Rectangle::from(interval.clone());
        let divisor = match self.has_timed_out.load(Ordering::Relaxed) {
            true => RETRY_TIMEOUT_DIVISOR,
            false => 1,
        };
        let mut operation = Operation::new(
            &coordinator.ring.rpc,
            TrafficClass::Foreground,
            self.request.timeout / divisor,
        );
        operation.progress = self.create_progress();
        match operation.run(coordinator.ring.find_route(&rectangle, direction, &operation)).await {
            // Partitions end at different keys, so one task reads all that follow each other.
            Ok(route) if route.rectangle.hashes != rectangle.hashes => {
                Ok(coordinator.ring.get_directory().find_partitioned_part(interval, direction))
            }
            Ok(route) => Ok(route.rectangle.interval),
            Err(blocking_reason) => {
                self.has_timed_out.store(true, Ordering::Relaxed);
                _ = self.has_failure.set(());
                let gap = coordinator.ring.get_directory().find_leading_part(&rectangle, direction);
                Err(create_failure(gap, blocking_reason))
            }
        }
    }

    /// A piece of another part has a `piece_delay`, after which it starts.
    fn start_part(
        self: &Arc<Self>,
        part: KeyInterval,
        pages: Sender<RecordPage>,
        progress: Progress,
        piece_delay: Option<Duration>,
    ) {
        let scan = self.clone();
        self.coordinator.runtime.spawn(async move {
            if let Some(delay) = piece_delay.filter(|delay| !delay.is_zero()) {
                scan.coordinator.runtime.sleep(delay).await;
            }
            let read = scan.read_part(part, None, piece_delay.is_some(), &pages, progress);
            select(pin!(read), pin!(pages.closed())).await;
        });
    }

    /// Reads `window_size` of `parts` at a time, each with the result of `get_progress`.
    async fn read_ahead(
        self: &Arc<Self>,
        parts: Vec<KeyInterval>,
        window_size: usize,
        pages: &Sender<RecordPage>,
        get_progress: impl Fn() -> Progress,
    ) {
        let mut started = parts.into_iter().enumerate().map(|(index, part)| {
            let (sender, receiver) = mpsc::channel(1);
            let delay = PART_START_INTERVAL * if index < window_size { index as u32 } else { 0 };
            self.start_part(part, sender, get_progress(), Some(delay));
            receiver
        });
        let mut window: VecDeque<_> = started.by_ref().take(window_size).collect();
        while let Some(mut receiver) = window.pop_front() {
            while let Ok(permit) = pages.reserve().await
                && let Some(page) = receiver.recv().await
            {
                permit.send(page);
            }
            window.extend(started.next());
        }
    }

    /// Sends the pages of `part`. With a `limit` it stops at a failure, and returns the unread keys.
    async fn read_part(
        self: &Arc<Self>,
        part: KeyInterval,
        limit: Option<u64>,
        is_piece: bool,
        pages: &Sender<RecordPage>,
        progress: Progress,
    ) -> Option<KeyInterval> {
        let ScanRequest { direction, keys_only, .. } = self.request;
        let mut merge = PartitionMerge::new(part.clone().into(), direction, limit);
        let mut remainder = None;
        let mut page_ends = None::<BoxFuture<Vec<Key>>>;
        let mut next_range = None;
        let mut ends_timeout = Duration::ZERO;
        let mut lists_first = !keys_only && limit.is_some_and(|limit| limit <= MAX_LISTED_LIMIT);
        while !merge.is_finished() {
            if let Some(unread) = remainder.as_ref().filter(|_| limit.is_none())
                && let Some(parts) = self.divide_after_failure(unread, is_piece, pages).await
            {
                drop(merge);
                self.read_damaged_ranges(parts, pages).await;
                return None;
            }
            let Ok(permit) = pages.reserve().await else { break };
            // A further page alone would idle the link for two round trips. So the scan waits briefly
            // for the ends, and then reads the next page meanwhile.
            let ends = match (&mut page_ends, std::mem::take(&mut ends_timeout)) {
                (None, _) => None,
                (Some(ends), Duration::ZERO) => ends.now_or_never(),
                (Some(ends), timeout) => {
                    self.coordinator.runtime.run_with_timeout(timeout, ends).await
                }
            };
            if let Some(ends) = ends {
                page_ends = Some(future::pending().boxed());
                let parts =
                    remainder.clone().map(|unread| divide_interval(unread, &ends, direction));
                if let Some(parts) = parts.filter(|parts| parts.len() > 1) {
                    drop((permit, merge));
                    // The parts wait for the same holders.
                    self.read_ahead(parts, CONCURRENT_PAGE_COUNT, pages, || progress.clone()).await;
                    return None;
                }
            }
            let page_start = self.coordinator.runtime.now();
            let mut reads = self.plan_reads(&mut merge);
            let unsent = remainder.as_ref().unwrap_or(&part);
            // Each partition would otherwise send several times its fraction of the values.
            if reads.len() > 1
                && std::mem::take(&mut lists_first)
                && let Some(span) = self.list_span(merge.clone(), unsent).await
            {
                merge.narrow_reads(span);
                reads = self.plan_reads(&mut merge);
            }
            let page = match &reads[..] {
                [(unread, Some(limit))] if unread.hashes == HashInterval::ALL && !keys_only => {
                    let read = self.read_limited_page(
                        &unread.interval,
                        unsent,
                        *limit,
                        &progress,
                        &mut next_range,
                    );
                    merge.insert_page(HashInterval::ALL, read.await);
                    merge.take_page()
                }
                _ => {
                    next_range = None;
                    let read = self.run_reads(&mut merge, reads, unsent, keys_only, &progress);
                    let division = self.wait_for_division(unsent, limit).map(Err);
                    let result = select(pin!(read.map(Ok)), pin!(division)).await.factor_first().0;
                    match result {
                        Ok(page) => page,
                        Err(parts) => {
                            drop((permit, merge));
                            self.read_damaged_ranges(parts, pages).await;
                            return None;
                        }
                    }
                }
            };
            if let Some(page) = page {
                remainder = part.get_remainder(&page.visited, direction);
                let is_long = limit.is_none() && page.missing.is_empty() && page_ends.is_none();
                if let Some(unread) = remainder.as_ref().filter(|_| is_long) {
                    page_ends = self.coordinator.request_page_ends(&self.request, unread);
                    ends_timeout = (self.coordinator.runtime.now() - page_start) / 2;
                }
                permit.send(page);
                let has_failure = self.has_failure.initialized();
                if limit.is_some() && has_failure && !merge.is_finished() {
                    return remainder;
                }
            }
        }
        None
    }

    /// Returns the keys from the first to the last record of `merge`, if it has any and none is missing.
    async fn list_span(
        &self,
        mut merge: PartitionMerge<Record>,
        unsent: &KeyInterval,
    ) -> Option<KeyInterval> {
        let mut span: Option<KeyInterval> = None;
        while !merge.is_finished() {
            let reads = self.plan_reads(&mut merge);
            let Some(page) =
                self.run_reads(&mut merge, reads, unsent, true, &self.create_progress()).await
            else {
                continue;
            };
            page.missing.is_empty().then_some(())?;
            let ends = page.records.first().into_iter().chain(page.records.last());
            let ends = ends.map(|record| KeyInterval::from_key(&record.key));
            span = ends.chain(span).reduce(|first, second| first.extend(&second));
        }
        span
    }

    fn plan_reads(&self, merge: &mut PartitionMerge<Record>) -> Vec<(Rectangle, Option<u64>)> {
        let directory = self.coordinator.ring.get_directory();
        merge.plan_reads(|unread| {
            Some(directory.find_known_keys(unread, self.request.direction)?.hashes)
        })
    }

    /// Reads a page of each of `reads`, and returns what `merge` has covered then.
    async fn run_reads(
        &self,
        merge: &mut PartitionMerge<Record>,
        reads: Vec<(Rectangle, Option<u64>)>,
        unsent: &KeyInterval,
        keys_only: bool,
        progress: &Progress,
    ) -> Option<RecordPage> {
        let reads = reads.into_iter().map(|(unread, limit)| {
            // Partitions have different holders, so the progress of one says nothing about another.
            let progress = (unread.hashes == HashInterval::ALL).then(|| progress.clone());
            self.read_partition(
                unread,
                unsent,
                limit,
                keys_only,
                progress.unwrap_or_else(|| self.create_progress()),
                None,
            )
        });
        let mut reads =
            stream::iter(reads.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_PARTITION_COUNT);
        while let Some((hashes, page)) = reads.next().await {
            merge.insert_page(hashes, page);
        }
        merge.take_page()
    }

    fn record_deletions(&self, page: &super::read::RecordPage) {
        let recorded = &mut *self.deletions.lock();
        recorded.expired_before_s = recorded.expired_before_s.max(page.expired_before_s);
        if !page.closed_losses.is_empty() {
            recorded.closed_losses.extend_from_slice(&page.closed_losses);
            unite_losses(&mut recorded.closed_losses);
        }
    }

    async fn read_partition(
        &self,
        unread: Rectangle,
        unsent: &KeyInterval,
        limit: Option<u64>,
        keys_only: bool,
        progress: Progress,
        range_end: Option<&SetOnce<RangeEnd>>,
    ) -> (HashInterval, Option<RecordPage>) {
        let timeout = self.choose_timeout(&unread).await;
        let permit = self.acquire_page_permit(unread.hashes, &progress).await;
        let request =
            ScanRequest { interval: unread.interval, limit, keys_only, timeout, ..self.request };
        let request = PageRequest {
            block_request_lock: Some(&self.block_request_lock),
            scan: &request,
            hashes: unread.hashes,
            progress,
            uses_caches: self.uses_caches,
            priority: self.choose_priority(unsent),
            range_end,
        };
        let position = Some((&*self.unconsumed, unsent));
        let account = self.account.as_ref().map(|account| PageAccount { account, position });
        let page = self.coordinator.read_charged_page(&request, account, Some(permit)).await;
        if let Some(page) = &page {
            if page.is_refused {
                debug_assert!(
                    self.unconsumed.get_value() == self.request.interval,
                    "a scan is refused after its first page"
                );
                drop(self.admission.refusal.set(page.missing[0].reason.clone()));
                // The consumer ends the scan, which cancels this task.
                future::pending::<()>().await;
            }
            if keys_only == self.request.keys_only {
                self.coordinator.read_statistics.record_page(
                    self.permits.class,
                    unread.hashes,
                    page,
                );
            }
            self.record_deletions(page);
            if page.has_failure() {
                _ = self.has_failure.set(());
            }
            self.window.record_page(page.has_failure());
            let has_timed_out = page.records.is_empty() && page.has_failure();
            self.has_timed_out.store(has_timed_out, Ordering::Relaxed);
        }
        (
            unread.hashes,
            page.map(|page| ScanPage {
                visited: page.visited,
                records: page.records,
                missing: page.missing,
            }),
        )
    }
}

/// What the operator has deleted in every page that was read, also ahead of the consumer.
#[derive(Default)]
struct Deletions {
    closed_losses: Vec<ClosedLoss>,
    expired_before_s: Option<u64>,
}

/// Turns the pages of a scan into its events.
struct Consumer {
    /// True for the first scan of its client's request.
    is_first_scan: bool,
    request: ScanRequest,
    pages: BoxStream<'static, RecordPage>,
    admission: Arc<ScanAdmission>,
    runtime: Arc<dyn Runtime>,
    account: Option<Arc<MemoryAccount>>,
    coverage: Coverage,
    /// The keys after the last page.
    remainder: Option<KeyInterval>,
    unconsumed: Arc<WatchedValue<KeyInterval>>,
    deletions: Arc<Mutex<Deletions>>,
    trace: Arc<Trace>,
    summary: ScanSummary,
}

impl Consumer {
    /// Returns the part of `page` up to the record at which the limit is reached.
    fn apply_limit(&self, page: RecordPage) -> RecordPage {
        let limit = self.request.limit.map(|limit| limit - self.summary.record_count);
        if limit.is_none_or(|limit| limit > page.records.len() as u64) {
            return page;
        }
        let mut merge =
            PartitionMerge::new(page.visited.clone().into(), self.request.direction, limit);
        merge.insert_page(HashInterval::ALL, Some(page));
        merge.take_page().expect("the page covers the merged interval")
    }

    /// Returns the next page, or the reason of a refusal. The task of a refused read sends nothing more,
    /// so every wait for a page must go through here.
    async fn receive_unless_refused(&mut self) -> Result<Option<RecordPage>, String> {
        match select(pin!(self.admission.refusal.wait()), self.pages.next()).await {
            Either::Left((reason, _)) => Err(reason.clone()),
            // A refused scan also ends its pages.
            Either::Right((None, _)) => self.admission.refusal.get().cloned().map_or(Ok(None), Err),
            Either::Right((page, _)) => Ok(page),
        }
    }

    /// Does the same, but also fails if the request waits for memory for the whole timeout.
    async fn receive_unless_overloaded(&mut self) -> Result<Option<RecordPage>, String> {
        let (account, runtime) = (self.account.clone(), self.runtime.clone());
        let timeout = self.request.timeout;
        let overload = async {
            let Some(account) = account else { return future::pending().await };
            account.wait_for_overload(|| runtime.sleep(timeout)).await;
            Err(format!(
                "this peer is overloaded: it is at its limit of {} bytes for reads in progress",
                account.get_budget_bytes()
            ))
        };
        select(pin!(self.receive_unless_refused()), pin!(overload)).await.factor_first().0
    }

    /// Returns the first page of `remainder`. Without memory for that, all of `remainder` is missing.
    async fn receive_further_page(&mut self, remainder: KeyInterval) -> Option<RecordPage> {
        self.unconsumed.update_value(|unconsumed| *unconsumed = remainder.clone());
        let result = self.receive_unless_overloaded().await;
        result.unwrap_or_else(|reason| self.end_scan(remainder, reason))
    }

    /// Returns the first page. If the scan is refused, that is a failure of its whole interval.
    async fn receive_first_page(&mut self) -> Option<RecordPage> {
        let result = match self.is_first_scan {
            // The response has not started, so the request's own admission timeout applies.
            true => self.receive_unless_refused().await,
            false => self.receive_unless_overloaded().await,
        };
        result.unwrap_or_else(|reason| {
            self.summary.is_refused = true;
            self.end_scan(self.request.interval.clone(), reason)
        })
    }

    /// Cancels the reads, and returns the last page, in which `remainder` is missing.
    fn end_scan(&mut self, remainder: KeyInterval, reason: String) -> Option<RecordPage> {
        self.pages = stream::empty().boxed();
        Some(create_failure(remainder, reason))
    }

    async fn receive_page(&mut self) -> Option<RecordPage> {
        let page = match self.remainder.take() {
            Some(remainder) => self.receive_further_page(remainder).await?,
            None if self.summary.is_refused => return None,
            None => self.receive_first_page().await?,
        };
        self.remainder = self.request.interval.get_remainder(&page.visited, self.request.direction);
        Some(page)
    }

    /// Returns the next event, and this consumer unless that was the summary.
    async fn produce_event(mut self) -> (ScanEvent, Option<Consumer>) {
        while self.request.limit != Some(self.summary.record_count)
            && let Some(page) = self.receive_page().await
        {
            let page = self.apply_limit(page);
            self.coverage.record_interval(&page.visited, page.missing);
            if let Some(last) = page.records.last() {
                self.summary.record_count += page.records.len() as u64;
                self.summary.next_key = Some(self.request.direction.get_bound_after(&last.key));
                return (ScanEvent::Records(page.records), Some(self));
            }
        }
        let is_limit_reached = self.request.limit == Some(self.summary.record_count);
        self.summary.next_key.take_if(|_| !is_limit_reached);
        self.summary.missing = self.coverage.finish(is_limit_reached);
        let mut visited = self.request.interval;
        match (self.summary.next_key.clone(), self.request.direction) {
            (None, _) => {}
            (end, Direction::Forward) => visited.end = end,
            (Some(start), Direction::Reverse) => visited.start = start,
        }
        let deletions = std::mem::take(&mut *self.deletions.lock());
        self.summary.expired_before_s = deletions.expired_before_s;
        self.summary.closed_losses = deletions.closed_losses;
        self.summary.closed_losses.retain(|loss| loss.interval.overlaps(&visited));
        self.summary.critical_path = self.trace.get_critical_path();
        (ScanEvent::Summary(self.summary), None)
    }
}

fn stream_messages<T: Send + 'static>(mut receiver: Receiver<T>) -> BoxStream<'static, T> {
    stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

impl Coordinator {
    pub fn start_scan(
        self: &Arc<Self>,
        request: ScanRequest,
        uses_caches: bool,
        account: Option<Arc<MemoryAccount>>,
        admission: Arc<ScanAdmission>,
    ) -> BoxStream<'static, ScanEvent> {
        let is_first_scan = admission.claim_first_scan();
        let (admission, priority) = match is_first_scan {
            true => (admission, self.work_queues.choose_priority()),
            false => (Arc::default(), Priority::HIGHEST),
        };
        let ScanRequest { interval, direction, .. } = &request;
        let summary = ScanSummary {
            had_cold_route: self
                .ring
                .get_directory()
                .find_route(&interval.clone().into(), *direction)
                .is_none(),
            next_key: interval.get_first_bound(*direction).cloned(),
            ..ScanSummary::default()
        };
        let coverage = Coverage::new(interval.clone(), *direction);
        let (sender, parts) = mpsc::channel(MAX_READ_AHEAD_RANGE_COUNT);
        let runtime = self.runtime.clone();
        let start = runtime.now();
        let trace = Trace::new(move || runtime.now() - start);
        let unconsumed = Arc::new(WatchedValue::new(interval.clone()));
        let scan = Scan {
            coordinator: self.clone(),
            request: request.clone(),
            uses_caches,
            account: account.clone(),
            reservation: OnceLock::new(),
            unconsumed: unconsumed.clone(),
            has_timed_out: false.into(),
            has_failure: SetOnce::new(),
            window: ReadAhead::default(),
            block_request_lock: Default::default(),
            permits: ScanPermits::new(&request, priority),
            admission: admission.clone(),
            deletions: Arc::default(),
            trace: trace.clone(),
        };
        let deletions = scan.deletions.clone();
        self.runtime.spawn(async move {
            select(pin!(Arc::new(scan).plan_parts(&sender)), pin!(sender.closed())).await;
        });
        let pages = stream_messages(parts).flat_map(|(pages, _)| stream_messages(pages)).boxed();
        let consumer = Consumer {
            is_first_scan,
            request,
            pages,
            admission,
            runtime: self.runtime.clone(),
            account,
            coverage,
            remainder: None,
            unconsumed,
            deletions,
            trace,
            summary,
        };
        stream::unfold(Some(consumer), async |consumer| Some(consumer?.produce_event().await))
            .boxed()
    }
}
