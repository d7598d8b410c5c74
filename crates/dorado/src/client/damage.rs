//! Finds unreadable ranges and unavailable keys, for the commands that report or remove them.

use dorado_client::{
    Client, ClientError, MissingCause, MissingInterval, RangePage, RangeState, UnavailablePage,
};
use dorado_core::{
    Key, KeyInterval,
    quorum::{READ_QUORUM, SLOT_COUNT},
};
use futures::{Stream, stream};

/// Returns the interval with the bounds of a JSON body.
pub fn create_interval(start: &str, end: Option<&str>) -> KeyInterval {
    KeyInterval { start: start.into(), end: end.map(Key::from) }
}

/// Returns why no scan of `range` is complete, unless that is only because of some values.
pub fn find_range_gap(range: &RangeState) -> Option<MissingInterval> {
    let (cause, reason) = if range.synced_count < READ_QUORUM {
        let reason = format!(
            "{} of {SLOT_COUNT} holders can answer, {READ_QUORUM} required",
            range.synced_count
        );
        (MissingCause::Unreadable, reason)
    } else if range.open_loss {
        let reason = "an operator declared the earlier data of this interval lost";
        (MissingCause::DeclaredLoss, reason.into())
    } else {
        return None;
    };
    Some(MissingInterval { start: range.start.clone(), end: range.end.clone(), cause, reason })
}

/// Returns the pages of the ranges in `interval`.
pub fn list_range_pages(
    client: &Client,
    interval: KeyInterval,
) -> impl Stream<Item = Result<RangePage, ClientError>> {
    stream_pages(interval, async |start, end| {
        let page = client.list_ranges(&start, end.as_deref()).await?;
        Ok((page.next_key.clone(), page))
    })
}

/// Returns the pages of the unavailable keys in `interval`.
pub fn list_unavailable_pages(
    client: &Client,
    interval: KeyInterval,
) -> impl Stream<Item = Result<UnavailablePage, ClientError>> {
    stream_pages(interval, async |start, end| {
        let page = client.list_unavailable_keys(&start, end.as_deref()).await?;
        Ok((page.next_key.clone(), page))
    })
}

/// Like [`list_unavailable_pages`], but a page fails unless its keys are known to be lost.
pub fn list_lost_pages(
    client: &Client,
    interval: KeyInterval,
) -> impl Stream<Item = Result<UnavailablePage, ClientError>> {
    stream_pages(interval, async |start, end| {
        let page = client.list_lost_keys(&start, end.as_deref()).await?;
        Ok((page.next_key.clone(), page))
    })
}

/// `fetch_page` takes two bounds, and returns the start of the next page and a page.
fn stream_pages<T, F: Future<Output = Result<(Option<String>, T), ClientError>>>(
    interval: KeyInterval,
    fetch_page: impl Fn(String, Option<String>) -> F,
) -> impl Stream<Item = Result<T, ClientError>> {
    stream::try_unfold(Some(interval.start.to_string()), move |start| {
        let page = start.map(|start| fetch_page(start, interval.end.as_ref().map(Key::to_string)));
        async move {
            let Some(page) = page else { return Ok(None) };
            page.await.map(|(next_key, page)| Some((page, next_key)))
        }
    })
}
