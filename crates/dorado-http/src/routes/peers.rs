//! The list of the network's peers.

use axum::{Json, response::IntoResponse};
use dorado_client::{ListedPeer, PeerPage};
use dorado_core::PeerId;
use dorado_node::{
    Node,
    messages::{PeerDetails, RosterEntry},
};

use crate::{
    error::ErrorCode,
    request::{ApiRequest, ApiResult},
};

const DEFAULT_LIMIT: u64 = 500;
const MAX_LIMIT: u64 = 1000;

/// List the peers of the whole network
#[utoipa::path(
    get, path = "/v1/admin/peers", operation_id = "list_peers",
    params(
        ("start" = Option<String>, Query, description = "The `next_start` of the previous page"),
        (
            "limit" = Option<u64>, Query, minimum = 1, maximum = 1000,
            description = "Approximate number of live peers, by default 500",
        ),
    ),
    responses((status = 200, description = "One page. Check `complete`.", body = PeerPage)),
)]
pub async fn handle_list_peers(node: Node, request: ApiRequest) -> ApiResult {
    let limit = request.query.parse_integer("limit", 1..=MAX_LIMIT)?.unwrap_or(DEFAULT_LIMIT);
    let start = request.query.get_text("start").map(str::parse::<PeerId>).transpose();
    let start = start.map_err(|_| {
        ErrorCode::InvalidParameter
            .with_message("`start` is not a peer id of 32 hexadecimal digits")
    })?;
    let (roster, next_start) = node.list_peers(start.unwrap_or_default(), limit as usize).await;
    let page = PeerPage {
        peers: roster.peers.into_iter().map(convert_entry).collect(),
        complete: !roster.is_partial,
        next_start: next_start.as_ref().map(PeerId::to_string),
    };
    Ok(Json(page).into_response())
}

fn convert_entry((id, entry): (PeerId, RosterEntry)) -> ListedPeer {
    let details = entry.details.as_ref();
    let state = match details {
        None => "absent",
        Some(PeerDetails { has_store_failed: true, .. }) => "failed",
        Some(PeerDetails { is_leaving: true, .. }) => "leaving",
        Some(_) => "live",
    };
    ListedPeer {
        peer_id: id.to_string(),
        state: state.into(),
        address: entry.address.to_string(),
        invitation_id: entry.invitation.map(|id| id.to_string()),
        last_contact_s: entry.last_contact_s,
        version: details.map(|details| details.release.clone()),
        used_bytes: details.map(|details| details.used_bytes),
        free_bytes: details.map(|details| details.free_bytes),
        upload_bytes_per_second: details.and_then(|details| details.upload_bytes_per_second),
    }
}
