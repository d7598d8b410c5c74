//! A graceful leave. Each response is the peer's status.
//!
//! The peer stops only on a request of its own, which succeeds only while it holds nothing. So a
//! client can tell a complete handoff from a crash, and no route stops a peer that has data.

use axum::{Extension, Json, http::header, response::IntoResponse};
use dorado_client::{ErrorBody, Status};
use dorado_node::Node;

use super::status::{handle_status, read_status};
use crate::{
    error::ErrorCode,
    request::{ApiRequest, ApiResult},
    server::FinalResponse,
};

/// Start handing off every slot
#[utoipa::path(
    put, path = "/v1/admin/leave", operation_id = "start_leave",
    responses((status = 200, description = "The status", body = Status)),
)]
pub async fn handle_start(node: Node, request: ApiRequest) -> ApiResult {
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
pub async fn handle_finish(node: Node, _request: ApiRequest) -> ApiResult {
    let status = read_status(&node);
    if !status.leaving || status.region_count > 0 {
        return Err(ErrorCode::Rejected.with_message(format!(
            "the handoff is not complete: leaving is {}, and region_count is {}",
            status.leaving, status.region_count
        )));
    }
    Ok(([(header::CONNECTION, "close")], Extension(FinalResponse), Json(status)).into_response())
}
