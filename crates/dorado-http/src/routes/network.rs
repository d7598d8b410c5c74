//! The health of the whole network, as JSON and as metrics.

use axum::{Json, http::header, response::IntoResponse};
use dorado_client::{KeyBounds, NetworkHealth, RangeSize};
use dorado_core::{Key, KeyInterval, census::RangeSample};
use dorado_node::{Node, RequestError};
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};

use crate::{
    metrics::MEDIA_TYPE,
    request::{ApiRequest, ApiResult},
};

/// Read the health of the whole network
#[utoipa::path(
    get, path = "/v1/network", operation_id = "get_network_health",
    responses((status = 200, description = "The totals. Check `complete`.", body = NetworkHealth)),
)]
pub async fn handle_network_health(node: Node, _request: ApiRequest) -> ApiResult {
    Ok(Json(read_network_health(&node).await?).into_response())
}

/// Read the metrics of the whole network
#[utoipa::path(
    get, path = "/metrics/network", operation_id = "get_network_metrics",
    responses((status = 200, description = "The Prometheus text format", content(("text/plain")))),
)]
pub async fn handle_network_metrics(node: Node, _request: ApiRequest) -> ApiResult {
    let health = read_network_health(&node).await?;
    let mut registry = Registry::with_prefix("dorado_network");
    for (name, help, value) in list_gauges(&health) {
        registry.register(name, help, ConstGauge::new(value));
    }
    let full_in_s = health.full_in_s.map_or(f64::INFINITY, |seconds| seconds as f64);
    registry.register("full_in_seconds", "Time until puts are refused", ConstGauge::new(full_in_s));
    let versions = Family::<[(&str, String); 1], Gauge>::default();
    for (version, peer_count) in health.versions {
        // Another peer wrote this text, and the encoder does not escape it.
        let version =
            version.replace(|c: char| !c.is_ascii_alphanumeric() && !".+-".contains(c), "_");
        versions.get_or_create(&[("version", version)]).inc_by(peer_count as i64);
    }
    registry.register("version_peers", "Live peers by release", versions);
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("writing to a String succeeds");
    Ok(([(header::CONTENT_TYPE, MEDIA_TYPE)], text).into_response())
}

#[rustfmt::skip]
fn list_gauges(health: &NetworkHealth) -> [(&'static str, &'static str, i64); 14] {
    [
        ("complete", "0 if some peers or keys could not be examined", health.complete.into()),
        ("live_peers", "Peers that answered", health.live_peer_count as i64),
        ("dead_peers", "Remembered peers that have left or do not answer", health.dead_peer_count as i64),
        ("failed_stores", "Live peers whose store has failed", health.failed_store_count as i64),
        ("used_bytes", "Bytes of the files of all stores", health.used_bytes as i64),
        ("stored_bytes", "Bytes of fragments, without spares", health.stored_bytes as i64),
        ("spared_bytes", "Bytes of fragments that a live spare has confirmed", health.spared_bytes as i64),
        ("free_bytes", "Bytes of new fragments that the peers accept", health.free_bytes as i64),
        ("growth_bytes_per_hour", "Net growth by writes, deletes and expiry", health.growth_bytes_per_hour),
        ("ranges", "All ranges", health.range_count as i64),
        ("degraded_ranges", "Ranges that need repair", health.degraded_range_count as i64),
        ("unreadable_ranges", "Ranges with keys that cannot be read", health.unreadable_range_count as i64),
        ("lost_ranges", "Ranges with a declared loss that is not closed", health.lost_range_count as i64),
        ("full_ranges", "Ranges that refuse puts for lack of space", health.full_range_count as i64),
    ]
}

async fn read_network_health(node: &Node) -> Result<NetworkHealth, RequestError> {
    let (census, age) = node.read_census().await?;
    let convert_interval = |interval: &KeyInterval| KeyBounds {
        start: interval.start.to_string(),
        end: interval.end.as_ref().map(Key::to_string),
    };
    let list_bounds =
        |sample: &RangeSample| sample.intervals.iter().map(convert_interval).collect();
    let sampled_ranges = census.data_sample.list_ranges().into_iter().map(|range| RangeSize {
        keys: convert_interval(&range.interval),
        value_bytes: range.value_bytes,
    });
    let unreadable_range_count = census.unreadable_ranges.get_count();
    Ok(NetworkHealth {
        complete: !census.is_partial,
        age_s: age.as_secs_f64(),
        live_peer_count: census.live_peer_count,
        dead_peer_count: census.dead_peer_count,
        failed_store_count: census.failed_store_count,
        used_bytes: census.used_bytes,
        stored_bytes: census.stored_bytes,
        spared_bytes: census.spared_bytes,
        free_bytes: census.free_bytes,
        growth_bytes_per_hour: census.growth_bytes_per_hour,
        full_in_s: census.estimate_time_until_full().map(|time| time.as_secs()),
        range_count: census.range_count.max(unreadable_range_count),
        degraded_range_count: census.degraded_range_count.max(unreadable_range_count),
        unreadable_range_count,
        lost_range_count: census.lost_ranges.get_count(),
        full_range_count: census.full_ranges.get_count(),
        unreadable_intervals: list_bounds(&census.unreadable_ranges),
        lost_intervals: list_bounds(&census.lost_ranges),
        full_intervals: list_bounds(&census.full_ranges),
        sampled_ranges: sampled_ranges.collect(),
        versions: census.releases,
    })
}
