//! A graceful leave. Each response is the peer's status.
//!
//! The peer stops only on a request of its own, which succeeds only while it holds nothing. So a
//! client can tell a complete handoff from a crash, and no route stops a peer that has data.

use std::{
    io,
    path::{Path, PathBuf},
};

use axum::{Extension, Json, http::header, response::IntoResponse};
use dorado_client::{ErrorBody, Status};
use dorado_node::Node;

use super::status::{handle_status, read_status};
use crate::{
    error::{ApiError, ErrorCode},
    request::{ApiRequest, ApiResult},
    server::FinalResponse,
    uploads::{
        count_spooled_uploads, count_undecided_uploads, get_undecided_path, list_unreadable_spools,
    },
};

/// Returns the refusal of a leave while the spool at `path`, or a file beside it, has the only copy of uploads.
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
    let upload_count = count_spooled_uploads(path)?;
    Ok((upload_count > 0).then(|| {
        ErrorCode::Unavailable.with_message(format!(
            "{upload_count} uploads are only in {}, and the peer stores them once it has --uploads \
             and the network accepts writes",
            path.display()
        ))
    }))
}

async fn require_stored_uploads(spool_path: Option<PathBuf>) -> Result<(), ApiError> {
    let Some(path) = spool_path else { return Ok(()) };
    let find_refusal = move || {
        find_upload_refusal(&path).unwrap_or_else(|error| {
            Some(
                ErrorCode::Rejected
                    .with_message(format!("cannot read {}: {error}", path.display())),
            )
        })
    };
    tokio::task::spawn_blocking(find_refusal)
        .await
        .expect("reading does not panic")
        .map_or(Ok(()), Err)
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
    spool_path: Option<PathBuf>,
) -> ApiResult {
    require_stored_uploads(spool_path).await?;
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
pub async fn handle_finish(node: Node, spool_path: Option<PathBuf>) -> ApiResult {
    require_stored_uploads(spool_path).await?;
    let status = read_status(&node);
    if !status.leaving || status.region_count > 0 {
        return Err(ErrorCode::Rejected.with_message(format!(
            "the handoff is not complete: leaving is {}, and region_count is {}",
            status.leaving, status.region_count
        )));
    }
    Ok(([(header::CONNECTION, "close")], Extension(FinalResponse), Json(status)).into_response())
}
