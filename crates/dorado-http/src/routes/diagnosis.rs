//! The facts from which `dorado doctor` explains an unhealthy peer.

use axum::{Json, response::IntoResponse};
use dorado_client::{Diagnosis, PeerProbe, UploadRefusal};
use dorado_net::CallError;
use dorado_node::Node;

use crate::request::{ApiRequest, ApiResult};

/// Call a few other peers, and report the results with the state of this peer's store
#[utoipa::path(
    get, path = "/v1/admin/diagnosis", operation_id = "get_diagnosis",
    responses((status = 200, description = "The diagnosis", body = Diagnosis)),
)]
pub async fn handle_diagnosis(
    node: Node,
    request: ApiRequest,
    last_upload_refusal: Option<UploadRefusal>,
) -> ApiResult {
    let diagnosis = node.diagnose(request.timeout).await;
    let probes = diagnosis.probes.into_iter().map(|probe| PeerProbe {
        address: probe.address.to_string(),
        incompatible: matches!(probe.clock_offset_s, Err(CallError::Incompatible(_))),
        error: probe.clock_offset_s.as_ref().err().map(ToString::to_string),
        clock_offset_s: probe.clock_offset_s.ok(),
    });
    let body = Diagnosis {
        address: diagnosis.address.to_string(),
        probes: probes.collect(),
        limit_free_bytes: diagnosis.usage.free_bytes,
        writable_bytes: diagnosis.usage.writable_bytes,
        store_failed: diagnosis.has_store_failed,
        median_unix_time_s: diagnosis.median_unix_time_s,
        root_public_key: Some(diagnosis.root_public_key.to_string()),
        last_upload_refusal,
    };
    Ok(Json(body).into_response())
}
