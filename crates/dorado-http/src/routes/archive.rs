//! The routes that list, merge, restore and discard the archived writes of superseded generations.

use std::collections::BTreeMap;

use axum::{Json, response::IntoResponse};
use dorado_client::{
    ArchiveMergeReport, ArchivedWrite, ArchivedWriteName, ArchivedWritePage, DiscardReceipt,
    MergeClosure, RestoreReceipt,
};
use dorado_core::{Entry, Key};
use dorado_node::{ArchiveStatus, Node};

use super::{
    admin::{apply_force, parse_listed_version},
    batch::BATCH_LIMIT,
    scan::parse_bounds,
};
use crate::{
    error::{ApiError, ErrorCode},
    request::{ApiRequest, ApiResult, parse_json},
};

const STATUS_NAMES: [(ArchiveStatus, &str); 6] = [
    (ArchiveStatus::Mergeable, "mergeable"),
    (ArchiveStatus::Late, "late"),
    (ArchiveStatus::Unconfirmed, "unconfirmed"),
    (ArchiveStatus::Applied, "applied"),
    (ArchiveStatus::Conflict, "conflict"),
    (ArchiveStatus::Superseded, "superseded"),
];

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
        ("accept" = Option<bool>, Query, description = "True to merge the unconfirmed writes too, and close nothing"),
    ),
    request_body(content = Option<MergeClosure>, description = "Allows closing the merged keys if their holders are full"),
    responses((status = 200, description = "Those writes are merged", body = ArchiveMergeReport)),
)]
pub async fn handle_merge(node: Node, mut request: ApiRequest) -> ApiResult {
    let closure = request.read_optional_json("a closure").await?;
    let closure = closure.map(|MergeClosure { start, generation, unix_time_s }| {
        dorado_node::MergeClosure { start: start.as_str().into(), generation, unix_time_s }
    });
    let (node, interval) = (apply_force(node, &request)?, parse_bounds(&request));
    let dorado_node::ArchiveMergeReport {
        merged_count,
        retracted_count,
        remaining_count,
        next_key,
    } = match request.query.parse_flag("accept")? {
        true => node.accept_archived_writes(interval, request.timeout).await?,
        false => node.merge_archived_writes(interval, closure, request.timeout).await?,
    };
    let next_key = next_key.as_ref().map(Key::to_string);
    Ok(Json(ArchiveMergeReport { merged_count, retracted_count, remaining_count, next_key })
        .into_response())
}

/// Apply the exported writes that are still the newest of their keys
#[utoipa::path(
    post, path = "/v1/admin/archive/restore", operation_id = "restore_archived_writes",
    request_body = Vec<ArchivedWrite>,
    responses((status = 200, description = "The counts of keys", body = RestoreReceipt)),
)]
pub async fn handle_restore(node: Node, mut request: ApiRequest) -> ApiResult {
    let body = request.body.read_to_end(BATCH_LIMIT, request.timeout).await?;
    let writes: Vec<ArchivedWrite> = parse_json(&body, "a list of archived writes")?;
    let writes = writes.into_iter().map(parse_write).collect::<Result<_, _>>()?;
    let dorado_node::ArchiveRestoreReport { restored_count, skipped_count, expired_count } =
        node.restore_archived_writes(writes, request.timeout).await?;
    Ok(Json(RestoreReceipt { restored_count, skipped_count, expired_count }).into_response())
}

fn parse_write(write: ArchivedWrite) -> Result<dorado_node::ArchivedWrite, ApiError> {
    let (key, version) = parse_listed_version((write.key, write.version))?;
    let refuse_write =
        |cause| ErrorCode::InvalidBody.with_message(format!("the write of key {key:?} {cause}"));
    let status = STATUS_NAMES.iter().find(|(_, name)| *name == write.status);
    let status = status.ok_or_else(|| refuse_write("has an unknown `status`"))?.0;
    if write.deleted == write.value.is_some() {
        return Err(refuse_write("needs either `value` or `deleted`"));
    }
    let value = write.value.map(|value| base64_simd::STANDARD.decode_to_vec(value)).transpose();
    let value = value.map_err(|_| refuse_write("has a `value` that is not base64"))?;
    let (entry, value) = (Entry::new(version, value.as_deref()), value.map(Into::into));
    Ok(dorado_node::ArchivedWrite { key, generation: write.generation, entry, status, value })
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
        status: STATUS_NAMES.iter().filter(|x| x.0 == write.status).map(|x| x.1).collect(),
        deleted: write.entry.is_tombstone,
        value: write.value.map(|value| base64_simd::STANDARD.encode_to_string(value)),
    };
    ArchivedWritePage {
        writes: page.writes.into_iter().map(convert_write).collect(),
        next_key: page.next_key.as_ref().map(Key::to_string),
    }
}
