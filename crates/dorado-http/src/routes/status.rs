//! The status of this peer, which is answered from memory without any other peer.

use axum::{Json, response::IntoResponse};
use dorado_client::Status;
use dorado_core::repair_policy::Risk;
use dorado_net::{TrafficClass, WIRE_VERSION};
use dorado_node::Node;

use crate::request::{ApiRequest, ApiResult};

/// Read the state of this peer
#[utoipa::path(
    get, path = "/v1/status", operation_id = "get_status",
    responses((status = 200, description = "The status", body = Status)),
)]
pub async fn handle_status(node: Node, _request: ApiRequest) -> ApiResult {
    Ok(Json(read_status(&node)).into_response())
}

/// Returns the status of `node` under the names of the API.
pub fn read_status(node: &Node) -> Status {
    let status = node.get_status();
    let get_sent_bytes = |class: TrafficClass| status.traffic.sent_bytes[class.get_counter_index()];
    Status {
        peer_id: status.peer_id.to_string(),
        ready: status.is_ready && !node.is_isolated(),
        joined: status.has_joined,
        position: status.position.to_string(),
        known_peer_count: status.known_peer_count,
        stored_bytes: status.stored_bytes,
        spare_bytes: status.spare_bytes,
        spared_bytes: status.spared_bytes,
        spare_backlog_bytes: status.spare_backlog_bytes,
        client_space_bytes: status.client_space_bytes,
        spare_count: status.spare_count,
        disk_bytes: status.disk_bytes,
        range_count: status.range_count,
        degraded_range_count: status.degraded_range_count,
        unreadable_range_count: status.unreadable_range_count,
        restored_range_count: status.rollback.map_or(0, |(_, range_count)| range_count),
        region_count: status.region_count,
        leaving: status.is_leaving,
        missing_fragment_count: status.missing_fragment_count,
        fragments_written: status.fragments_written,
        fragments_repaired: status.fragments_repaired,
        reconfiguration_count: status.reconfiguration_count,
        lookup_count: status.lookup_count,
        revocation_count: status.revocation_count,
        lookup_hop_counts: status.lookup_hop_counts.into(),
        queued_request_count: status.queued_request_count,
        overloaded_request_count: status.overloaded_request_count,
        holder_backlog_bytes: status.holder_backlog_bytes,
        disk_sync_count: status.disk_sync_count,
        open_connection_count: status.traffic.open_connection_count,
        punched_connection_count: status.traffic.punched_connection_count,
        relayed_connection_count: status.traffic.relayed_connection_count,
        socket_count: status.traffic.socket_count,
        refused_connection_count: status.traffic.refused_connection_count,
        waiting_dial_count: status.traffic.waiting_dial_count,
        advertised_address: status.traffic.advertised_address,
        wire_version: WIRE_VERSION.into(),
        lowest_negotiated_wire_version: status
            .traffic
            .lowest_negotiated_wire_version
            .map_or(0, u64::from),
        uplink_bytes_per_second: status.traffic.uplink_bytes_per_second.unwrap_or(0),
        relay_client_count: status.traffic.relay_client_count,
        forwarded_bytes: status.traffic.forwarded_bytes,
        reachability: status.traffic.reachability.to_string(),
        dial_count: status.traffic.dial_count,
        peer_sent_bytes: status.traffic.sent_bytes.iter().sum(),
        peer_received_bytes: status.traffic.received_bytes.iter().sum(),
        control_sent_bytes: get_sent_bytes(TrafficClass::Control),
        foreground_sent_bytes: get_sent_bytes(TrafficClass::Foreground),
        repair_sent_bytes: get_sent_bytes(TrafficClass::Repair(Risk::Low)),
        rebalance_sent_bytes: get_sent_bytes(TrafficClass::Rebalance),
        request_sent_bytes: (status.request_sent_bytes.iter())
            .map(|(name, byte_count)| (name.to_string(), *byte_count))
            .collect(),
        last_store_failure: status.last_store_failure.as_ref().map(ToString::to_string),
    }
}
