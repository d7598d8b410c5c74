//! The routes behind `dorado network retention`. The root key signs elsewhere.

use axum::{Json, response::IntoResponse};
use dorado_client::{ErrorBody, PolicyReceipt, RetentionPolicy, SignedPolicy, StationRate};
use dorado_node::Node;

use crate::request::{ApiRequest, ApiResult};

/// Show how long readings are kept
#[utoipa::path(
    get, path = "/v1/retention", operation_id = "get_retention_policy",
    responses((status = 200, description = "The newest policy of this peer and a few others", body = RetentionPolicy)),
)]
pub async fn handle_get_policy(node: Node, _request: ApiRequest) -> ApiResult {
    let dorado_core::retention::RetentionPolicy {
        serial,
        default_period_s,
        station_periods_s,
        disables_spares,
        station_limits,
    } = node.read_retention_policy().await;
    let default_station_rate = (station_limits.default_rate)
        .map(|rate| StationRate { byte_count: rate.byte_count, period_s: rate.period_s });
    let suspended_stations = station_limits.suspended_stations;
    Ok(Json(RetentionPolicy {
        serial,
        default_period_s,
        station_periods_s,
        disables_spares,
        default_station_rate,
        suspended_stations,
    })
    .into_response())
}

/// Apply and spread a retention policy that the root key has signed
#[utoipa::path(
    post, path = "/v1/admin/retention", operation_id = "install_retention_policy",
    request_body = SignedPolicy,
    responses(
        (status = 200, description = "It applies on this peer", body = PolicyReceipt),
        (status = 409, description = "It is not valid, or a newer one is known", body = ErrorBody),
    ),
)]
pub async fn handle_signed_policy(node: Node, mut request: ApiRequest) -> ApiResult {
    let SignedPolicy { policy } = request.read_json("a signed retention policy").await?;
    let confirmed_peer_count = node.install_retention_policy(&policy, request.timeout).await?;
    Ok(Json(PolicyReceipt { confirmed_peer_count }).into_response())
}
