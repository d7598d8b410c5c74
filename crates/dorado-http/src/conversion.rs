//! The threads that parse and encode for readers.
//!
//! The runtime's thread also votes and answers pings, and its blocking threads commit the store's writes,
//! so neither may wait for a reader's conversion. The threads here start on demand, and end when idle.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    thread,
};

use dorado_node::{Record, ScanEvent, ScanSummary};
use futures::{Stream, StreamExt, stream};
use tokio::{
    sync::{Semaphore, SemaphorePermit, oneshot},
    task::coop::consume_budget,
};

use crate::thread_pool::ThreadPool;

/// A table occupies one thread for up to seconds, and the others take the short jobs in turn.
const THREAD_COUNT: usize = 3;
/// A shorter input takes about as long as the switch to another thread.
const MAX_INLINE_BYTES: usize = 2 << 10;
/// The input of one job. The output is up to six times as long.
pub const JOB_BYTES: usize = 256 << 10;

static POOL: ThreadPool =
    ThreadPool::new(THREAD_COUNT, || thread::Builder::new().name("conversion".into()));
static TABLE_PERMITS: Semaphore = Semaphore::const_new(1);

/// Runs `job`, whose time is proportional to `input_bytes`. It continues if this future is dropped, so
/// it must own the memory charges of its input.
pub async fn run_conversion<T: Send + 'static>(
    input_bytes: usize,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    if input_bytes <= MAX_INLINE_BYTES {
        consume_budget().await;
        return job();
    }
    let (sender, receiver) = oneshot::channel();
    POOL.submit_job(Box::new(move || drop(sender.send(catch_unwind(AssertUnwindSafe(job))))));
    receiver.await.expect("the pool runs every job").expect("a conversion does not panic")
}

/// Waits until no other table is being encoded. That bounds the threads and the working memory of tables.
pub async fn acquire_table_permit() -> SemaphorePermit<'static> {
    TABLE_PERMITS.acquire().await.expect("the semaphore is never closed")
}

/// Consecutive records of one page.
pub struct RecordSlice {
    pub records: Vec<Record>,
    /// The memory of the records.
    pub byte_count: usize,
    /// The last value of the page, which carries its memory charge.
    pub guard: bytes::Bytes,
}

/// Divides a page into the inputs of jobs. Each ends with the record that reaches `slice_bytes`.
pub fn split_page(records: Vec<Record>, slice_bytes: usize) -> impl Iterator<Item = RecordSlice> {
    let guard = records.last().map(|record| record.value.clone()).unwrap_or_default();
    let mut remainder = records.into_iter();
    std::iter::from_fn(move || {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while byte_count < slice_bytes
            && let Some(record) = remainder.next()
        {
            byte_count += size_of::<Record>() + record.key.len() + record.value.len();
            records.push(record);
        }
        (!records.is_empty()).then(|| RecordSlice { records, byte_count, guard: guard.clone() })
    })
}

/// Converts each of `items` when its result is polled. `measure` returns its `input_bytes`.
pub fn convert_stream<I: Send + 'static, S: Send + 'static, T: Send + 'static>(
    items: impl Stream<Item = I> + Send + 'static,
    state: S,
    measure: fn(&I) -> usize,
    convert: fn(&mut S, I) -> T,
) -> impl Stream<Item = T> + Send {
    stream::unfold((items.boxed(), state), move |(mut items, mut state)| async move {
        let item = items.next().await?;
        let input_bytes = measure(&item);
        let (output, state) =
            run_conversion(input_bytes, move || (convert(&mut state, item), state)).await;
        Some((output, (items, state)))
    })
}

/// An event of a scan whose pages are divided.
pub enum SlicedEvent {
    Records(RecordSlice),
    Summary(ScanSummary),
}

impl SlicedEvent {
    pub fn get_byte_count(&self) -> usize {
        match self {
            SlicedEvent::Records(slice) => slice.byte_count,
            SlicedEvent::Summary(_) => 0,
        }
    }
}

/// Applies [`split_page`] to each page of `events`.
pub fn slice_events(
    events: impl Stream<Item = ScanEvent>,
    slice_bytes: usize,
) -> impl Stream<Item = SlicedEvent> {
    events.flat_map(move |event| {
        let (records, summary) = match event {
            ScanEvent::Records(records) => (records, None),
            ScanEvent::Summary(summary) => (Vec::new(), Some(SlicedEvent::Summary(summary))),
        };
        stream::iter(split_page(records, slice_bytes).map(SlicedEvent::Records).chain(summary))
    })
}
