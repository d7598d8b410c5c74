//! A graceful leave. Each response is the peer's status.
//!
//! The peer stops only on a request of its own, which succeeds only while it holds nothing. So a
//! client can tell a complete handoff from a crash, and no route stops a peer that has data.

use std::{io, path::Path, sync::Arc, time::Duration};

use axum::{Extension, Json, http::header, response::IntoResponse};
use dorado_client::{ErrorBody, Status};
use dorado_node::Node;
use tokio::time::{Instant, sleep};

use super::status::{handle_status, read_status};
use crate::{
    error::{ApiError, ErrorCode},
    request::{ApiRequest, ApiResult},
    server::FinalResponse,
    uploads::{
        UploadStatistics, count_undecided_uploads, get_undecided_path, list_spooled_ids,
        list_unreadable_spools,
    },
};

/// How long a request waits for the uploads in progress. Twice this is below a client's timeout.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the refusal of a leave while a file beside the spool at `path` has the only copy of uploads.
fn find_upload_refusal(path: &Path) -> io::Result<Option<ApiError>> {
    let undecided_count = count_undecided_uploads(path)?;
    if undecided_count > 0 {
        return Ok(Some(ErrorCode::Rejected.with_message(format!(
            "{undecided_count} uploads are only in {}: store them with `dorado import`, and delete \
             that file",
            get_undecided_path(path).display()
        ))));
    }
    if let Some(other) = list_unreadable_spools(path)?.first() {
        return Ok(Some(ErrorCode::Rejected.with_message(format!(
            "the spool {} was unreadable, and may have the only copy of uploads: wait until the \
             peer, with --uploads, has stored them and removed it, or move it elsewhere",
            other.display()
        ))));
    }
    Ok(None)
}

async fn read_spool<T: Send + 'static>(
    path: &Path,
    read: fn(&Path) -> io::Result<T>,
) -> Result<T, ApiError> {
    let owned_path = path.to_owned();
    let result = tokio::task::spawn_blocking(move || read(&owned_path)).await;
    result.expect("reading does not panic").map_err(|error| {
        ErrorCode::Rejected.with_message(format!("cannot read {}: {error}", path.display()))
    })
}

/// Fails unless the uploads that the spool has now are stored within `UPLOAD_TIMEOUT`. Under steady uploads the
/// spool is never empty, so later ones do not count.
async fn require_stored_uploads(uploads: &UploadStatistics) -> Result<(), ApiError> {
    let Some(path) = &uploads.spool_path else { return Ok(()) };
    let deadline = Instant::now() + UPLOAD_TIMEOUT;
    let mut ids = read_spool(path, list_spooled_ids).await?;
    while !ids.is_empty() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        ids = &ids & &read_spool(path, list_spooled_ids).await?;
    }
    if let Some(refusal) = read_spool(path, find_upload_refusal).await? {
        return Err(refusal);
    }
    match ids.len() {
        0 => Ok(()),
        upload_count => Err(ErrorCode::Unavailable.with_message(format!(
            "{upload_count} uploads are only in {}, and the peer stores them once it has --uploads \
             and the network accepts writes",
            path.display()
        ))),
    }
}

fn require_complete_handoff(node: &Node) -> Result<Status, ApiError> {
    let status = read_status(node);
    if !status.leaving || status.region_count > 0 {
        return Err(ErrorCode::Rejected.with_message(format!(
            "the handoff is not complete: leaving is {}, and region_count is {}",
            status.leaving, status.region_count
        )));
    }
    Ok(status)
}

/// Start handing off every slot
#[utoipa::path(
    put, path = "/v1/admin/leave", operation_id = "start_leave",
    responses(
        (status = 200, description = "The status", body = Status),
        (status = 409, description = "The peer has set uploads aside", body = ErrorBody),
    ),
)]
pub async fn handle_start(
    node: Node,
    request: ApiRequest,
    uploads: Arc<UploadStatistics>,
) -> ApiResult {
    require_stored_uploads(&uploads).await?;
    tracing::info!("handing off everything in order to leave");
    node.set_leaving(true);
    handle_status(node, request).await
}

/// Cancel a leave
#[utoipa::path(
    delete, path = "/v1/admin/leave", operation_id = "cancel_leave",
    responses((status = 200, description = "The status", body = Status)),
)]
pub async fn handle_cancel(node: Node, request: ApiRequest) -> ApiResult {
    if node.get_status().is_leaving {
        tracing::info!("leave cancelled");
        node.set_leaving(false);
    }
    handle_status(node, request).await
}

/// Stop this peer after a complete handoff
#[utoipa::path(
    post, path = "/v1/admin/leave/finish", operation_id = "finish_leave",
    responses(
        (status = 200, description = "The last status", body = Status),
        (status = 409, description = "The handoff is not complete", body = ErrorBody),
    ),
)]
pub async fn handle_finish(node: Node, uploads: Arc<UploadStatistics>) -> ApiResult {
    // In an outage this fails, and the spool keeps taking readings.
    require_stored_uploads(&uploads).await?;
    require_complete_handoff(&node)?;
    let spool_guard = uploads.spool_lock.write().await;
    require_stored_uploads(&uploads).await?;
    let status = require_complete_handoff(&node)?;
    // The listener refuses uploads until the process exits.
    std::mem::forget(spool_guard);
    Ok(([(header::CONNECTION, "close")], Extension(FinalResponse), Json(status)).into_response())
}
