//! The digest of an interval.

use axum::{Json, response::IntoResponse};
use dorado_client::IntervalDigest;
use dorado_core::Key;
use dorado_node::Node;
use hex_simd::AsciiCase;

use super::scan::{convert_closed_loss, parse_bounds};
use crate::request::{ApiRequest, ApiResult};

/// Read a digest that changes with every write to the first keys of an interval
#[utoipa::path(
    get, path = "/v1/digest", operation_id = "read_digest",
    params(
        ("start" = Option<String>, Query, description = "Inclusive lower bound"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
    ),
    responses((status = 200, description = "The digest of the keys below `next_key`", body = IntervalDigest)),
)]
pub async fn handle_digest(node: Node, request: ApiRequest) -> ApiResult {
    let part = node.compute_digest(parse_bounds(&request), request.timeout).await;
    let body = IntervalDigest {
        digest: part
            .digest
            .map(|digest| hex_simd::encode_to_string(&digest[..16], AsciiCase::Lower)),
        next_key: part.next_key.as_ref().map(Key::to_string),
        closed_losses: part.closed_losses.into_iter().map(convert_closed_loss).collect(),
        network: node.get_root_public_key().to_string(),
    };
    Ok(Json(body).into_response())
}
