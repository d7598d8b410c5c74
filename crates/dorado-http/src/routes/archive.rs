//! The routes that list, merge and discard the archived writes of superseded generations.

use std::collections::BTreeMap;

use axum::{Json, response::IntoResponse};
use dorado_client::{
    ArchiveMergeReport, ArchivedWrite, ArchivedWriteName, ArchivedWritePage, DiscardReceipt,
    MergeClosure,
};
use dorado_core::Key;
use dorado_node::{ArchiveStatus, Node};

use super::{
    admin::{apply_force, parse_listed_version},
    scan::parse_bounds,
};
use crate::request::{ApiRequest, ApiResult};

/// List the first archived writes of an interval
#[utoipa::path(
    get, path = "/v1/admin/archive", operation_id = "list_archived_writes",
    params(
        ("start" = Option<String>, Query, description = "Inclusive lower bound"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
        ("force" = Option<bool>, Query, description = "True to omit the archives of silent peers"),
    ),
    responses((status = 200, description = "One page", body = ArchivedWritePage)),
)]
pub async fn handle_list(node: Node, request: ApiRequest) -> ApiResult {
    let page = apply_force(node, &request)?
        .list_archived_writes(parse_bounds(&request), request.timeout)
        .await?;
    Ok(Json(convert_page(page)).into_response())
}

/// Write the first mergeable archived values of an interval to their ranges
#[utoipa::path(
    post, path = "/v1/admin/archive/merge", operation_id = "merge_archived_writes",
    params(
        ("start" = Option<String>, Query, description = "Inclusive lower bound"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
        ("force" = Option<bool>, Query, description = "True to omit the archives of silent peers"),
    ),
    request_body(content = Option<MergeClosure>, description = "Allows closing the merged keys if their holders are full"),
    responses((status = 200, description = "Those writes are merged", body = ArchiveMergeReport)),
)]
pub async fn handle_merge(node: Node, mut request: ApiRequest) -> ApiResult {
    let closure = request.read_optional_json("a closure").await?;
    let closure = closure.map(|MergeClosure { start, generation, unix_time_s }| {
        dorado_node::MergeClosure { start: start.as_str().into(), generation, unix_time_s }
    });
    let dorado_node::ArchiveMergeReport { merged_count, remaining_count, next_key } =
        apply_force(node, &request)?
            .merge_archived_writes(parse_bounds(&request), closure, request.timeout)
            .await?;
    let next_key = next_key.as_ref().map(Key::to_string);
    Ok(Json(ArchiveMergeReport { merged_count, remaining_count, next_key }).into_response())
}

/// Delete archived writes by key and version
#[utoipa::path(
    post, path = "/v1/admin/archive/discard", operation_id = "discard_archived_writes",
    request_body = Vec<ArchivedWriteName>,
    responses((status = 200, description = "The writes are deleted", body = DiscardReceipt)),
)]
pub async fn handle_discard(node: Node, mut request: ApiRequest) -> ApiResult {
    let names: Vec<ArchivedWriteName> = request.read_json("a list of keys and versions").await?;
    let mut versions = BTreeMap::<_, Vec<_>>::new();
    for name in names {
        let (key, version) = parse_listed_version((name.key, name.version))?;
        versions.entry(key).or_default().push(version);
    }
    let discarded_count = node.discard_archived_writes(&versions, request.timeout).await?;
    Ok(Json(DiscardReceipt { discarded_count }).into_response())
}

fn convert_page(page: dorado_node::ArchivedWritePage) -> ArchivedWritePage {
    let convert_write = |write: dorado_node::ArchivedWrite| ArchivedWrite {
        key: write.key.to_string(),
        version: write.entry.version.to_string(),
        generation: write.generation,
        status: match write.status {
            ArchiveStatus::Mergeable => "mergeable",
            ArchiveStatus::Applied => "applied",
            ArchiveStatus::Conflict => "conflict",
            ArchiveStatus::Late => "late",
            ArchiveStatus::Superseded => "superseded",
        }
        .into(),
        deleted: write.entry.is_tombstone,
        value: write.value.map(|value| base64_simd::STANDARD.encode_to_string(value)),
    };
    ArchivedWritePage {
        writes: page.writes.into_iter().map(convert_write).collect(),
        next_key: page.next_key.as_ref().map(Key::to_string),
    }
}
