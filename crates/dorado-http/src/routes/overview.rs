//! This peer's view of the ring and of its ranges, which the dashboard displays.

use axum::{Json, response::IntoResponse};
use dorado_client::Status;
use dorado_core::{Key, PeerId};
use dorado_node::{MAX_PROBE_COUNT, Node};
use serde::Serialize;
use utoipa::ToSchema;

use super::status::read_status;
use crate::{
    error::{ApiError, ErrorCode},
    request::{ApiRequest, ApiResult},
};

/// One peer's view of the network.
#[derive(Serialize, ToSchema)]
struct Overview {
    status: Status,
    /// The cap on the data directory, or null.
    storage_limit_bytes: Option<u64>,
    /// The cap on peer-to-peer upload, or null.
    upload_limit_bytes_per_second: Option<u64>,
    /// True if this peer knows that it, or its invitation, is revoked.
    revoked: bool,
    /// True if it has no space for a reading of 100 KB.
    full: bool,
    /// The live peers of the routing table in ring order, this peer included.
    peers: Vec<RingPeer>,
    /// The ranges in which this peer holds a slot, in key order.
    ranges: Vec<HeldRange>,
}

/// A peer of the routing table.
#[derive(Serialize, ToSchema)]
struct RingPeer {
    peer_id: String,
    /// Empty until the peer has taken a position.
    position: String,
    /// The estimated number of the network's peers that this one represents in the table's sample.
    weight: f64,
    /// True if the last call to it failed.
    suspected: bool,
    /// The estimated bytes of its slots. Null unless it is this peer, or was probed and answered.
    load_bytes: Option<u64>,
}

/// A range in which this peer holds a slot.
#[derive(Serialize, ToSchema)]
struct HeldRange {
    start: String,
    /// Exclusive upper bound, or null for the last range.
    end: Option<String>,
    /// Entries that are not tombstones.
    value_count: u64,
    /// Total length of their values.
    value_bytes: u64,
    /// Holders that seem reachable and have every fragment of their slot, 0 to 14.
    live_fragment_count: usize,
    /// True if the holders were asked. Otherwise `live_fragment_count` is an estimate.
    surveyed: bool,
    /// True if it was declared lost, and that loss is not closed.
    open_loss: bool,
}

/// Read this peer's view of the ring and of its ranges
#[utoipa::path(
    get, path = "/v1/overview", operation_id = "get_overview",
    params((
        "probe" = Option<String>, Query,
        description = "Up to 32 peer ids, separated by commas, whose load the peer asks for",
    )),
    responses((status = 200, description = "The view", body = Overview)),
)]
pub async fn handle_overview(node: Node, request: ApiRequest) -> ApiResult {
    let probed_peers = request.query.get_text("probe").map(parse_peer_ids).transpose()?;
    let overview = node.collect_overview(&probed_peers.unwrap_or_default(), request.timeout).await;
    let peers = overview.peers.into_iter().map(|peer| RingPeer {
        peer_id: peer.peer_id.to_string(),
        position: peer.position.to_string(),
        weight: peer.weight,
        suspected: peer.is_suspected,
        load_bytes: peer.load.map(|load| load.load_bytes),
    });
    let ranges = overview.ranges.into_iter().map(|range| HeldRange {
        start: range.interval.start.to_string(),
        end: range.interval.end.as_ref().map(Key::to_string),
        value_count: range.summary.entry_count.saturating_sub(range.summary.tombstone_count),
        value_bytes: range.summary.value_bytes,
        live_fragment_count: range.live_fragment_count,
        surveyed: range.is_surveyed,
        open_loss: range.has_open_loss,
    });
    let overview = Overview {
        status: read_status(&node),
        storage_limit_bytes: overview.storage_limit_bytes,
        upload_limit_bytes_per_second: overview.upload_bytes_per_second,
        revoked: overview.is_revoked,
        full: overview.is_full,
        peers: peers.collect(),
        ranges: ranges.collect(),
    };
    Ok(Json(overview).into_response())
}

fn parse_peer_ids(text: &str) -> Result<Vec<PeerId>, ApiError> {
    let peer_ids: Option<Vec<_>> = text.split(',').map(|id| id.parse().ok()).collect();
    peer_ids.filter(|peer_ids| peer_ids.len() <= MAX_PROBE_COUNT).ok_or_else(|| {
        ErrorCode::InvalidParameter.with_message(format!(
            "query parameter `probe` is invalid, expected up to {MAX_PROBE_COUNT} hexadecimal \
             peer ids separated by commas"
        ))
    })
}
