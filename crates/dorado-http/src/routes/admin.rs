//! The operator's routes. A peer only proposes and installs descriptors, and never has the root key.

use std::collections::BTreeMap;

use axum::{Json, response::IntoResponse};
use dorado_client::{
    ClosureReceipt, ErrorBody, LossClosure, ProposedDescriptor, ProposedLossDeclaration,
    ProposedLossDeclarations, SignedDescriptor, WriteReceipt,
};
use dorado_core::{
    Key, KeyInterval, MAX_KEY_BYTES, Version, WriteId,
    descriptor_versions::decode_signed_descriptor, loss::ClosedLoss, packing, recovery::Force,
};
use dorado_node::{LossDeclaration, LossDeclarationPage, Node};

use super::{
    key_value::encode_receipt,
    scan::{convert_missing_interval, parse_bounds},
};
use crate::{
    error::{ApiError, ErrorCode},
    request::{ApiRequest, ApiResult},
    uri::create_parameter_error,
};

/// Propose the first descriptor of a new network
#[utoipa::path(
    post, path = "/v1/admin/first-descriptor", operation_id = "propose_first_descriptor",
    params((
        "minimum_generation" = Option<u32>, Query, minimum = 1,
        description = "Asks for the replacement of a first descriptor that can never be served",
    )),
    responses(
        (status = 200, description = "The descriptor to sign", body = ProposedDescriptor),
        (status = 409, description = "The network is initialized", body = ErrorBody),
    ),
)]
pub async fn handle_first_descriptor(node: Node, request: ApiRequest) -> ApiResult {
    let descriptor = match request.query.get_text("minimum_generation") {
        Some(_) => {
            node.propose_first_replacement(parse_minimum_generation(&request)?, request.timeout)
                .await?
        }
        None => node.propose_first_descriptor(request.timeout).await?,
    };
    Ok(Json(ProposedDescriptor { descriptor }).into_response())
}

/// Install a descriptor that the root key has signed
#[utoipa::path(
    post, path = "/v1/admin/descriptor", operation_id = "install_descriptor",
    params(
        ("superseded" = Option<String>, Query, description = "The encoded earlier generations of its keys, in URL-safe base64 without padding"),
    ),
    request_body = SignedDescriptor,
    responses(
        (status = 200, description = "The descriptor is delivered", body = Object),
        (status = 409, description = "The signature is not valid, or the range is not lost", body = ErrorBody),
    ),
)]
pub async fn handle_signed_descriptor(node: Node, mut request: ApiRequest) -> ApiResult {
    let decode_parts = |text: &str| {
        let encoded = base64_simd::URL_SAFE_NO_PAD.decode_to_vec(text).ok();
        (encoded.and_then(|encoded| packing::decode(&encoded).ok())).ok_or_else(|| {
            create_parameter_error("superseded", "is no encoded list of generations")
        })
    };
    let parts = request.query.get_text("superseded").map(decode_parts).transpose()?;
    let SignedDescriptor { descriptor, signature } =
        request.read_json("a signed descriptor").await?;
    node.check_installation(&descriptor, &signature, request.timeout).await?;
    if let Some(parts) = parts {
        node.record_saved_generations(&descriptor, &signature, parts, request.timeout).await?;
    }
    node.install_signed_descriptor(descriptor, signature, request.timeout).await?;
    Ok(Json(serde_json::Map::new()).into_response())
}

/// Propose a descriptor that gives up a lost range
#[utoipa::path(
    post, path = "/v1/admin/loss-declaration", operation_id = "propose_loss_declaration",
    params(
        ("key" = String, Query, description = "A key in the range"),
        ("minimum_generation" = Option<u32>, Query, minimum = 1, description = "By default 1"),
        ("force" = Option<String>, Query, description = "`unknown-peers` to assert that no range has moved to such peers. `true` also counts silent peers as lost"),
    ),
    responses(
        (status = 200, description = "The descriptor to sign", body = ProposedLossDeclaration),
        (status = 409, description = "The range is not lost", body = ErrorBody),
    ),
)]
pub async fn handle_loss_declaration(node: Node, request: ApiRequest) -> ApiResult {
    let key = parse_query_key(&request)?;
    let minimum_generation = parse_minimum_generation(&request)?;
    let proposal = apply_force(node, &request)?
        .propose_loss_declaration(key, minimum_generation, request.timeout)
        .await?;
    Ok(Json(convert_declaration(proposal)).into_response())
}

/// Propose a descriptor for each lost one among some consecutive ranges
#[utoipa::path(
    post, path = "/v1/admin/loss-declarations", operation_id = "propose_loss_declarations",
    params(
        ("start" = Option<String>, Query, description = "The `next_key` of the previous page"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
        ("minimum_generation" = Option<u32>, Query, minimum = 1, description = "By default 1"),
        ("force" = Option<String>, Query, description = "`unknown-peers` to assert that no range has moved to such peers. `true` also counts silent peers as lost"),
    ),
    responses((status = 200, description = "The descriptors to sign", body = ProposedLossDeclarations)),
)]
pub async fn handle_loss_declarations(node: Node, request: ApiRequest) -> ApiResult {
    let minimum_generation = parse_minimum_generation(&request)?;
    let page = apply_force(node, &request)?
        .propose_loss_declarations(parse_bounds(&request), minimum_generation, request.timeout)
        .await?;
    Ok(Json(convert_page(page)).into_response())
}

/// Propose a descriptor for each of some consecutive ranges that waits for a restore to be accepted
#[utoipa::path(
    post, path = "/v1/admin/restore-acceptances", operation_id = "propose_restore_acceptances",
    params(
        ("start" = Option<String>, Query, description = "The `next_key` of the previous page"),
        ("end" = Option<String>, Query, description = "Exclusive upper bound"),
        ("minimum_generation" = Option<u32>, Query, minimum = 1, description = "By default 1"),
        ("force" = Option<String>, Query, description = "`unknown-peers` to assert that no range has moved to such peers. `true` also counts silent peers as lost"),
    ),
    responses((status = 200, description = "The descriptors to sign", body = ProposedLossDeclarations)),
)]
pub async fn handle_restore_acceptances(node: Node, request: ApiRequest) -> ApiResult {
    let minimum_generation = parse_minimum_generation(&request)?;
    let page = apply_force(node, &request)?
        .propose_restore_acceptances(parse_bounds(&request), minimum_generation, request.timeout)
        .await?;
    Ok(Json(convert_page(page)).into_response())
}

/// Propose descriptors that keep some ranges' data, and outrank one whose installation failed
#[utoipa::path(
    post, path = "/v1/admin/loss-cancellations", operation_id = "propose_cancellations",
    params(
        ("start" = Option<String>, Query, description = "The `next_key` of the previous page"),
        ("minimum_generation" = Option<u32>, Query, minimum = 1, description = "By default 1"),
    ),
    request_body = ProposedDescriptor,
    responses((status = 200, description = "The descriptors to sign", body = ProposedLossDeclarations)),
)]
pub async fn handle_cancellations(node: Node, mut request: ApiRequest) -> ApiResult {
    let start = parse_bounds(&request).start;
    let minimum_generation = parse_minimum_generation(&request)?;
    let ProposedDescriptor { descriptor } = request.read_json("a descriptor").await?;
    let pending = decode_signed_descriptor(&descriptor).map_err(|error| {
        ErrorCode::InvalidBody.with_message(format!("`descriptor` is invalid: {error}"))
    })?;
    let page = node.propose_cancellations(&pending, start, minimum_generation, request.timeout);
    Ok(Json(convert_page(page.await?)).into_response())
}

pub(super) fn apply_force(node: Node, request: &ApiRequest) -> Result<Node, ApiError> {
    let text = request.query.get_text("force").unwrap_or("false");
    let force = text.parse::<Force>();
    let create_error = |error| create_parameter_error("force", format!("is {text:?}, {error}"));
    Ok(node.with_force(force.map_err(create_error)?))
}

pub(super) fn parse_listed_version(
    (key, text): (String, String),
) -> Result<(Key, Version), ApiError> {
    let number = u128::from_str_radix(&text, 16).ok().filter(|_| text.len() == 32);
    let number = number.ok_or_else(|| {
        let message = format!("the version of key {key:?} is not 32 hexadecimal digits");
        ErrorCode::InvalidBody.with_message(message)
    })?;
    Ok((key.into(), Version { counter: (number >> 64) as u64, write_id: WriteId(number as u64) }))
}

fn convert_page(page: LossDeclarationPage) -> ProposedLossDeclarations {
    ProposedLossDeclarations {
        declarations: page.declarations.into_iter().map(convert_declaration).collect(),
        unknown: page.unknown.into_iter().map(convert_missing_interval).collect(),
        next_key: page.next_key.as_ref().map(Key::to_string),
    }
}

fn parse_minimum_generation(request: &ApiRequest) -> Result<u32, ApiError> {
    let generation = request.query.parse_integer("minimum_generation", 1..=u32::MAX.into())?;
    Ok(generation.unwrap_or(1) as u32)
}

fn convert_declaration(proposal: LossDeclaration) -> ProposedLossDeclaration {
    ProposedLossDeclaration {
        start: proposal.rectangle.interval.start.to_string(),
        end: proposal.rectangle.interval.end.as_ref().map(Key::to_string),
        generation: proposal.generation,
        voter_count: proposal.voter_count,
        restorable: proposal.is_restorable,
        descriptor: proposal.descriptor,
    }
}

/// Close a loss, which deletes the keys that were not restored
#[utoipa::path(
    post, path = "/v1/admin/loss-closure", operation_id = "close_loss",
    params(("force" = Option<bool>, Query, description = "True to count silent peers as lost")),
    request_body = LossClosure,
    responses(
        (status = 200, description = "The loss is closed", body = ClosureReceipt),
        (status = 409, description = "The bounds or the generation match no range", body = ErrorBody),
    ),
)]
pub async fn handle_loss_closure(node: Node, mut request: ApiRequest) -> ApiResult {
    let LossClosure { start, end, generation, unix_time_s, versions } =
        request.read_json("a loss closure").await?;
    let interval = KeyInterval { start: start.into(), end: end.map(Key::from) };
    // The bounds become part of a descriptor. An exclusive end is one byte longer than its last key.
    if let Some(bound) =
        interval.end.iter().chain([&interval.start]).find(|bound| bound.len() > MAX_KEY_BYTES + 1)
    {
        let message =
            format!("a bound has {} bytes, the limit is {}", bound.len(), MAX_KEY_BYTES + 1);
        return Err(ErrorCode::InvalidBody.with_message(message));
    }
    let loss = ClosedLoss { interval, unix_time_s };
    let listed: Option<BTreeMap<_, _>> = versions
        .map(|versions| versions.into_iter().map(parse_listed_version).collect())
        .transpose()?;
    let receipts = apply_force(node, &request)?
        .close_loss(loss, generation, listed.as_ref(), request.timeout)
        .await?;
    Ok(Json(ClosureReceipt { cleared_count: receipts.len() as u64 }).into_response())
}

/// Delete a key that has too few fragments to be read
#[utoipa::path(
    post, path = "/v1/admin/clear", operation_id = "clear_key",
    params(
        ("key" = String, Query, description = "The unavailable key"),
        ("force" = Option<bool>, Query, description = "True to count silent peers as lost"),
    ),
    responses(
        (status = 200, description = "The delete is acknowledged", body = WriteReceipt),
        (status = 409, description = "The key is readable or absent", body = ErrorBody),
    ),
)]
pub async fn handle_clear(node: Node, request: ApiRequest) -> ApiResult {
    let key = parse_query_key(&request)?;
    Ok(encode_receipt(
        apply_force(node, &request)?.clear_unavailable_key(key, request.timeout).await?,
    ))
}

fn parse_query_key(request: &ApiRequest) -> Result<Key, ApiError> {
    let key = Key::from(request.query.get_text("key").unwrap_or_default());
    key.validate()?;
    Ok(key)
}
