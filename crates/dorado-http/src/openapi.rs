//! The OpenAPI description, which is generated from the annotations of the handlers.

use axum::{Json, http::Method, response::IntoResponse};
use dorado_client::{ClosedLoss, ErrorBody, MAX_TIMEOUT, MissingInterval, ScanSummary};
use dorado_node::Node;
use serde::Serialize;
use utoipa::{
    OpenApi, ToSchema,
    openapi::{
        Content, ObjectBuilder, Ref, ResponseBuilder, Type,
        path::{Operation, ParameterBuilder, ParameterIn},
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use crate::{
    request::{ApiRequest, ApiResult},
    routes::{
        admin, admission, batch, damage, diagnosis, key_value, leave, overview, scan, stations,
        status,
    },
    uri::TIMEOUT_PARAMETER,
};

#[derive(OpenApi)]
#[openapi(
    info(title = "Dorado", description = "The HTTP API of a Dorado peer. Any peer serves every key."),
    security(("token" = [])),
    components(schemas(ErrorBody)),
    paths(
        key_value::handle_get,
        key_value::handle_put,
        key_value::handle_delete,
        key_value::handle_locate,
        scan::handle_scan,
        crate::routes::readings::handle_readings,
        crate::routes::digest::handle_digest,
        stations::handle_stations,
        crate::routes::registry::handle_update,
        crate::routes::registry::handle_remove,
        damage::handle_ranges,
        damage::handle_unavailable,
        batch::handle_batch,
        batch::handle_bases,
        status::handle_status,
        diagnosis::handle_diagnosis,
        overview::handle_overview,
        crate::handle_metrics,
        handle_description,
        admin::handle_first_descriptor,
        admin::handle_signed_descriptor,
        admin::handle_loss_declaration,
        admin::handle_loss_declarations,
        admin::handle_cancellations,
        admin::handle_loss_closure,
        admin::handle_restore_acceptances,
        admin::handle_clear,
        crate::routes::archive::handle_list,
        crate::routes::archive::handle_merge,
        crate::routes::archive::handle_restore,
        crate::routes::archive::handle_discard,
        admission::handle_join_addresses,
        admission::handle_revocation,
        admission::handle_revocation_check,
        crate::routes::network::handle_network_health,
        crate::routes::network::handle_network_metrics,
        crate::routes::peers::handle_list_peers,
        crate::routes::retention::handle_get_policy,
        crate::routes::retention::handle_signed_policy,
        leave::handle_start,
        leave::handle_cancel,
        leave::handle_finish,
    )
)]
struct Annotations;

/// One line of a scan: a record, or the summary, which is the last line.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "a schema for lines that the codec writes without Serde")]
pub enum ScanLine {
    /// One key.
    Record {
        key: String,
        version: String,
        /// Length of the value in bytes.
        size: u32,
        /// Absent in a scan of keys only.
        #[schema(nullable = false, content_encoding = "base64")]
        value: Option<String>,
    },
    Summary(ScanSummary),
}

/// The rows of a question, and the members of a scan's summary.
#[derive(ToSchema)]
#[expect(dead_code, reason = "a schema for a body that is streamed")]
pub struct ReadingsBody {
    /// Each has `station`, `time`, and a member for each field.
    #[schema(value_type = Vec<Object>)]
    readings: (),
    /// True if no row was omitted.
    complete: bool,
    /// The number of rows.
    count: u64,
    /// The intervals of keys that could not be read.
    missing: Vec<MissingInterval>,
    /// The closed losses that overlap the keys.
    closed_losses: Vec<ClosedLoss>,
    /// The retention policy has deleted readings of the period up to before this time.
    expired_before: Option<String>,
}

/// Any bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "a schema for bodies that are not JSON")]
pub struct BinaryBody(Vec<u8>);

/// One line of a batch: a key with either `value` or `"delete": true`.
#[derive(ToSchema)]
#[expect(dead_code, reason = "a schema for lines that the handler parses without copying")]
pub struct BatchLine {
    key: String,
    #[schema(content_encoding = "base64")]
    value: Option<String>,
    #[schema(nullable = false)]
    delete: Option<bool>,
    /// If present, the length of the value in bytes.
    size: Option<u64>,
    /// Ignored, so that the records of a scan are valid writes.
    version: Option<String>,
    /// The version that the key's value must have, or `*` for any value.
    if_match: Option<String>,
    /// `*` if the key must have no value.
    if_none_match: Option<String>,
    /// The only state of the key that the write may replace. A put with a base may be sent again.
    base: Option<String>,
}

/// Read this description
#[utoipa::path(
    get, path = "/v1/openapi.json", operation_id = "get_description",
    responses((status = 200, description = "An OpenAPI 3.1 document", body = Object)),
)]
pub async fn handle_description(_node: Node, _request: ApiRequest) -> ApiResult {
    Ok(Json(create_description()).into_response())
}

/// Returns the annotations of the handlers, with the parameter and errors that all of them share.
pub fn create_description() -> utoipa::openapi::OpenApi {
    let mut description = Annotations::openapi();
    let bearer_scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer_scheme);
    let timeout_schema = (ObjectBuilder::new().schema_type(Type::Integer))
        .minimum(Some(1))
        .maximum(Some(MAX_TIMEOUT.as_millis() as u64));
    let timeout_parameter = (ParameterBuilder::new().name(TIMEOUT_PARAMETER))
        .parameter_in(ParameterIn::Query)
        .description(Some("Bound on the time without progress, by default 4000"))
        .schema(Some(timeout_schema))
        .build();
    for (_, _, operation) in list_operations(&mut description) {
        operation.parameters.get_or_insert_default().push(timeout_parameter.clone().into());
        for (status, text) in [
            ("4XX", "The request is refused, and nothing was written"),
            ("5XX", "The request failed. A write may or may not take effect."),
        ] {
            let content = Content::new(Some(Ref::from_schema_name(ErrorBody::name())));
            let response =
                ResponseBuilder::new().description(text).content("application/json", content);
            operation.responses.responses.insert(status.into(), response.into());
        }
    }
    description
}

/// Returns every operation with its path and method.
pub fn list_operations(
    description: &mut utoipa::openapi::OpenApi,
) -> impl Iterator<Item = (&str, Method, &mut Operation)> {
    description.paths.paths.iter_mut().flat_map(|(path, item)| {
        let operations = [
            (Method::GET, &mut item.get),
            (Method::PUT, &mut item.put),
            (Method::POST, &mut item.post),
            (Method::DELETE, &mut item.delete),
        ];
        (operations.into_iter())
            .filter_map(|(method, operation)| Some((path.as_str(), method, operation.as_mut()?)))
    })
}
