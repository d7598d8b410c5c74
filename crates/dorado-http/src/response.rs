//! Keeps a request's resources counted until its response is sent, and ends a response early.

use std::sync::Arc;

use axum::{
    body::{Body, HttpBody},
    http::header,
    response::Response,
};
use dorado_node::{MemoryCharge, attach_guard};
use http_body_util::BodyExt;
use tokio::task::JoinSet;

use crate::metrics::RequestTimer;

/// A response up to this length counts as part of its connection.
const MAX_UNCOUNTED_BYTES: u64 = 16 << 10;

/// Stops `timer` now, or when a streamed body ends. Until the last byte of a
/// long body is sent, it also runs `watchdog`, and keeps `charge` and a charge in the extensions.
pub fn track_response(
    mut response: Response,
    mut timer: RequestTimer,
    charge: Option<MemoryCharge>,
    watchdog: impl Future<Output = ()> + Send + 'static,
) -> Response {
    timer.set_status(response.status());
    let stream_guard = match response.body().size_hint().exact() {
        Some(..=MAX_UNCOUNTED_BYTES) => return response,
        Some(length) => {
            response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
            None
        }
        None => Some(timer),
    };
    let mut tasks = JoinSet::new();
    tasks.spawn(watchdog);
    let guard = Arc::new((tasks, charge, response.extensions_mut().remove::<Arc<MemoryCharge>>()));
    // The connection drops a body as soon as it has buffered the last frame.
    response.map(|body| {
        Body::new(body.map_frame(move |frame| {
            let _owned_by_body = &stream_guard;
            frame.map_data(|data| attach_guard(data, guard.clone()))
        }))
    })
}
