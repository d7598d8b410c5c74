//! The routes that find unreadable ranges and unavailable keys.

use axum::{Json, response::IntoResponse};
use dorado_client::{RangePage, RangeState, UnavailableKey, UnavailablePage};
use dorado_core::{HashInterval, Key, quorum::DATA_FRAGMENT_COUNT};
use dorado_node::{Node, RangeHealth};

use super::scan::{convert_missing_interval, parse_bounds};
use crate::request::{ApiRequest, ApiResult};

/// Survey the holders of the first ranges of an interval
#[utoipa::path(
    get, path = "/v1/ranges", operation_id = "list_ranges",
    params(
        ("start" = Option<String>, Query, description = "Inclusive lower bound"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
    ),
    responses((status = 200, description = "One page", body = RangePage)),
)]
pub async fn handle_ranges(node: Node, request: ApiRequest) -> ApiResult {
    let page = node.list_ranges(parse_bounds(&request), request.timeout).await?;
    let page = RangePage {
        ranges: page.ranges.into_iter().map(convert_range).collect(),
        unknown: page.unknown.into_iter().map(convert_missing_interval).collect(),
        next_key: page.next_key.as_ref().map(Key::to_string),
    };
    Ok(Json(page).into_response())
}

fn convert_range(range: dorado_node::RangeState) -> RangeState {
    let hashes = range.rectangle.hashes;
    RangeState {
        start: range.rectangle.interval.start.to_string(),
        end: range.rectangle.interval.end.as_ref().map(Key::to_string),
        partition: (hashes != HashInterval::ALL).then(|| format!("{hashes:?}")),
        generation: range.descriptor.get_generation(),
        voter_count: range.voter_count,
        synced_count: range.synced_count,
        complete_count: range.complete_count,
        unreadable: range.health == RangeHealth::Unreadable,
        restorable: range.is_restorable(),
        open_loss: range.descriptor.has_open_loss,
        cutoffs: (range.descriptor.cutoffs.get_steps().iter())
            .map(|(start, cutoff_s)| (start.to_string(), *cutoff_s))
            .collect(),
    }
}

/// Read the first values of an interval, and list the keys that have too few fragments
#[utoipa::path(
    get, path = "/v1/unavailable", operation_id = "list_unavailable_keys",
    params(
        ("start" = Option<String>, Query, description = "Inclusive lower bound"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
        ("confirm" = Option<bool>, Query, description = "True to fail unless every listed key is known to be lost"),
    ),
    responses((status = 200, description = "One page", body = UnavailablePage)),
)]
pub async fn handle_unavailable(node: Node, request: ApiRequest) -> ApiResult {
    let confirms_loss = request.query.parse_flag("confirm")?;
    let page = node.list_unavailable_keys(parse_bounds(&request), request.timeout).await?;
    if confirms_loss {
        node.confirm_lost_values(&page, request.timeout).await?;
    }
    let keys = page.entries.into_iter().map(|(key, entry)| UnavailableKey {
        key: key.to_string(),
        version: entry.version.to_string(),
        size: entry.value_length,
        hash: entry.value_hash.0.into(),
        reason: format!("fewer than {DATA_FRAGMENT_COUNT} intact fragments were found"),
    });
    let page = UnavailablePage {
        keys: keys.collect(),
        unreadable: page.unreadable.map(convert_missing_interval),
        next_key: page.next_key.as_ref().map(Key::to_string),
    };
    Ok(Json(page).into_response())
}
