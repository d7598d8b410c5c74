//! The routes behind `dorado invite` and `dorado revoke`. The root key signs elsewhere.

use axum::{Json, response::IntoResponse};
use dorado_client::{
    ErrorBody, JoinAddresses, RevocationCheck, RevocationReceipt, SignedRevocation,
};
use dorado_core::Key;
use dorado_net::Subject;
use dorado_node::Node;

use super::scan::parse_bounds;
use crate::{
    error::ErrorCode,
    request::{ApiRequest, ApiResult},
};

/// If each peer is online half of the time, one of this many is in 99.6% of the attempts to join.
const JOIN_ADDRESS_COUNT: usize = 8;

/// List the addresses of a few live peers, for an invitation
#[utoipa::path(
    get, path = "/v1/admin/join-addresses", operation_id = "list_join_addresses",
    responses((status = 200, description = "This peer and random others", body = JoinAddresses)),
)]
pub async fn handle_join_addresses(node: Node, _request: ApiRequest) -> ApiResult {
    let addresses = node.sample_join_addresses(JOIN_ADDRESS_COUNT);
    Ok(Json(JoinAddresses { addresses }).into_response())
}

/// Check that some consecutive ranges would keep enough holders after a revocation
#[utoipa::path(
    post, path = "/v1/admin/revocation-check", operation_id = "check_revocation",
    params(
        ("id" = String, Query, description = "The id of a peer or of an invitation"),
        ("start" = Option<String>, Query, description = "The `next_key` of the previous page"),
    ),
    responses(
        (status = 200, description = "These ranges would", body = RevocationCheck),
        (status = 409, description = "A range would not", body = ErrorBody),
    ),
)]
pub async fn handle_revocation_check(node: Node, request: ApiRequest) -> ApiResult {
    let id = request.query.get_text("id").unwrap_or_default();
    let subject = match id.len() {
        32 => id.parse().ok().map(Subject::Peer),
        16 => id.parse().ok().map(Subject::Invitation),
        _ => None,
    };
    let message = "query parameter `id` is invalid, expected 16 or 32 hexadecimal digits";
    let subject = subject.ok_or_else(|| ErrorCode::InvalidParameter.with_message(message))?;
    let next_key =
        node.check_revocation(subject, parse_bounds(&request).start, request.timeout).await?;
    Ok(Json(RevocationCheck { next_key: next_key.as_ref().map(Key::to_string) }).into_response())
}

/// Apply and spread a revocation that the root key has signed
#[utoipa::path(
    post, path = "/v1/admin/revocation", operation_id = "install_revocation",
    request_body = SignedRevocation,
    responses(
        (status = 200, description = "It is durable on this peer", body = RevocationReceipt),
        (status = 409, description = "The signature is not valid", body = ErrorBody),
    ),
)]
pub async fn handle_revocation(node: Node, mut request: ApiRequest) -> ApiResult {
    let SignedRevocation { revocation } = request.read_json("a signed revocation").await?;
    let confirmed_peer_count = node.install_revocation(&revocation, request.timeout).await?;
    Ok(Json(RevocationReceipt { confirmed_peer_count }).into_response())
}
