//! Dorado's HTTP API.
//!
//! Every route and both fallbacks are built by `Api::create_handler`, so no request reaches a
//! handler without the bearer token, and none escapes the metrics. Only the dashboard's static
//! files and `public_routes` are served without either. A connection beyond the limit is refused
//! whatever its token.

mod authentication;
mod body;
mod body_shares;
mod console_connection;
mod console_request;
mod conversion;
mod dashboard;
mod error;
mod login_attempts;
mod metrics;
mod openapi;
mod preconditions;
mod public_routes;
mod request;
mod request_memory;
mod response;
mod route_class;
mod router;
mod routes;
mod server;
mod thread_pool;
mod tls;
mod uploads;
mod uri;
mod write_headers;

use std::{io, sync::Arc};

use axum::{
    Router,
    extract::Request,
    http::header,
    response::{IntoResponse, Response},
};
use dorado_node::Node;
use futures::future::BoxFuture;
use tokio::{net::TcpListener, task::JoinSet};

pub use crate::{
    authentication::{ApiAccess, parse_origin},
    dashboard::DASHBOARD_PATH,
    server::ServerLimits,
    tls::TlsCertificate,
    uploads::{
        SpoolOptions, UploadStatistics, count_spooled_uploads, count_undecided_uploads,
        get_undecided_path, list_unreadable_spools, parse_forward_url, serve_uploads,
    },
};
use crate::{
    authentication::{Authenticator, wait_for_revocation},
    body::RequestBody,
    error::ErrorCode,
    metrics::RequestMetrics,
    request::{ApiRequest, ApiResult},
    request_memory::{Budgets, RequestMemory, charge_request, wait_for_overload},
    response::track_response,
    route_class::{RouteClass, RouteRules},
    router::RouterBuilder,
    routes::{
        admin, admission, batch, damage, diagnosis, key_value, leave, overview, scan, stations,
        status,
    },
    server::ConnectionAbort,
    uri::Query,
    write_headers::check_write_headers,
};

/// Serves the API of `node` on `listener` until the future is dropped, or until a client has
/// finished a leave. In that case the caller must announce the departure and stop the peer.
///
/// # Errors
///
/// Fails if `access.api_token` is empty or cannot be sent in an `Authorization` header, or if
/// the backlog of `listener` cannot be set.
pub async fn serve_api(
    listener: TcpListener,
    node: Node,
    access: ApiAccess,
    limits: ServerLimits,
    upload_statistics: Arc<UploadStatistics>,
) -> io::Result<()> {
    // With the default backlog of 128, a burst of clients would wait seconds for SYN retransmissions.
    let backlog = limits.max_connection_count.try_into().unwrap_or(i32::MAX);
    socket2::SockRef::from(&listener).listen(backlog)?;
    let (origins, certificate) = (access.cors_origins.clone(), access.tls_certificate.clone());
    let health_router = public_routes::create_health_router(node.clone());
    let authenticator = Authenticator::new(access, node)?;
    let metrics = Arc::new(RequestMetrics::new());
    let budgets = Budgets::new(limits);
    let api = Arc::new(Api { authenticator, metrics, budgets, upload_statistics });
    let (metrics, has_tls) = (api.metrics.clone(), certificate.is_some());
    // It checks no token, because `/health` and the dashboard's files are requested without one.
    let refuse = async move || {
        let timer = metrics.start_timer(RouteClass::Unknown.get_rules().metric_label);
        let error = create_connection_error(limits.compute_connection_limits(has_tls).0);
        track_response(error.into_response(), timer, None, async {})
    };
    let refusal_router = Router::new().fallback(refuse);
    let [router, refusal_router] = [api.create_router().merge(health_router), refusal_router]
        .map(|router| public_routes::allow_origins(router, &origins));
    // Dropping the set ends its task.
    let _reload_task =
        JoinSet::from_iter(certificate.clone().map(TlsCertificate::reload_periodically));
    server::serve_connections(listener, limits, certificate, router, refusal_router).await;
    Ok(())
}

/// The state that all requests share.
struct Api {
    authenticator: Authenticator,
    metrics: Arc<RequestMetrics>,
    budgets: Budgets,
    upload_statistics: Arc<UploadStatistics>,
}

/// The query parameters that a route accepts besides `timeout_ms`, or `None` to ignore the query.
type ParameterNames = Option<Arc<[String]>>;

impl Api {
    fn create_router(self: &Arc<Self>) -> Router {
        use RouteClass::*;
        let request_metrics = self.metrics.clone();
        let [metrics_uploads, diagnosis_uploads] = [(); 2].map(|()| self.upload_statistics.clone());
        let [start_uploads, finish_uploads] = [(); 2].map(|()| self.upload_statistics.clone());
        RouterBuilder::new(self)
            .add_route("get_value", Get, key_value::handle_get)
            .add_route("put_value", Put, key_value::handle_put)
            .add_route("delete_value", Delete, key_value::handle_delete)
            .add_route("locate_key", Locate, key_value::handle_locate)
            .add_route("scan_keys", Scan, scan::handle_scan)
            .add_route("query_readings", Readings, routes::readings::handle_readings)
            .add_route("read_digest", Digest, routes::digest::handle_digest)
            .add_route("list_stations", Stations, stations::handle_stations)
            .add_route("update_station", UpdateStation, routes::registry::handle_update)
            .add_route("remove_station", RemoveStation, routes::registry::handle_remove)
            .add_route("list_ranges", Ranges, damage::handle_ranges)
            .add_route("list_unavailable_keys", Unavailable, damage::handle_unavailable)
            .add_route("write_batch", Batch, batch::handle_batch)
            .add_route("read_bases", Bases, batch::handle_bases)
            .add_route("get_status", Status, status::handle_status)
            .add_route("get_overview", Overview, overview::handle_overview)
            .add_route("get_metrics", Metrics, move |node, _| {
                std::future::ready(handle_metrics(&node, &request_metrics, &metrics_uploads))
            })
            .add_route("list_peers", Admin, routes::peers::handle_list_peers)
            .add_route("get_network_health", Status, routes::network::handle_network_health)
            .add_route("get_network_metrics", Metrics, routes::network::handle_network_metrics)
            .add_route("get_description", Description, openapi::handle_description)
            .add_route("propose_first_descriptor", Admin, admin::handle_first_descriptor)
            .add_route("install_descriptor", Admin, admin::handle_signed_descriptor)
            .add_route("propose_loss_declaration", Admin, admin::handle_loss_declaration)
            .add_route("propose_loss_declarations", Admin, admin::handle_loss_declarations)
            .add_route("propose_cancellations", Admin, admin::handle_cancellations)
            .add_route("close_loss", Admin, admin::handle_loss_closure)
            .add_route("propose_restore_acceptances", Admin, admin::handle_restore_acceptances)
            .add_route("list_archived_writes", Admin, routes::archive::handle_list)
            .add_route("merge_archived_writes", Admin, routes::archive::handle_merge)
            .add_route("restore_archived_writes", Admin, routes::archive::handle_restore)
            .add_route("discard_archived_writes", Admin, routes::archive::handle_discard)
            .add_route("clear_key", Admin, admin::handle_clear)
            .add_route("list_join_addresses", Admin, admission::handle_join_addresses)
            .add_route("check_revocation", Admin, admission::handle_revocation_check)
            .add_route("install_revocation", Admin, admission::handle_revocation)
            .add_route("get_retention_policy", Status, routes::retention::handle_get_policy)
            .add_route("install_retention_policy", Admin, routes::retention::handle_signed_policy)
            .add_route("get_diagnosis", Admin, move |node, request| {
                diagnosis::handle_diagnosis(node, request, diagnosis_uploads.get_last_refusal())
            })
            .add_route("start_leave", Admin, move |node, request| {
                leave::handle_start(node, request, start_uploads.clone())
            })
            .add_route("cancel_leave", Admin, leave::handle_cancel)
            .add_route("finish_leave", Admin, move |node, _| {
                leave::handle_finish(node, finish_uploads.clone())
            })
            .finish()
            .merge(dashboard::create_router())
            .method_not_allowed_fallback(self.create_handler(Unknown, None, handle_wrong_method))
            .fallback(self.create_handler(Unknown, None, handle_unknown_route))
    }

    /// Wraps `handle` in authorization, query parsing, limits and metrics, by the rules of `class`.
    fn create_handler<H, F>(
        self: &Arc<Self>,
        class: RouteClass,
        parameter_names: ParameterNames,
        handle: H,
    ) -> impl FnOnce(Request) -> BoxFuture<'static, Response> + Clone + Send + Sync + use<H, F>
    where
        H: Fn(Node, ApiRequest) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = ApiResult> + Send,
    {
        let (api, rules) = (self.clone(), class.get_rules());
        move |request: Request| {
            Box::pin(async move {
                let timer = api.metrics.start_timer(rules.metric_label);
                let accepted = api.accept_request(request, rules, parameter_names.as_deref());
                let (node, mut request, RequestMemory { account, admission_timeout }) =
                    match accepted {
                        Ok(accepted) => accepted,
                        Err(error) => {
                            return track_response(error.into_response(), timer, None, async {});
                        }
                    };
                let connection = request.head.extensions.remove::<ConnectionAbort>();
                let connection = connection.expect("the server adds the extension");
                let revocation = wait_for_revocation(&node, &request);
                let mut charge = None;
                let run_handler = async {
                    charge = Some(charge_request(&account, rules).await);
                    handle(node.clone(), request).await
                };
                let result = tokio::select! {
                    biased;
                    error = revocation => Err(error),
                    error = node.wait_for_scan_refusal() => Err(error.into()),
                    result = run_handler => result,
                    // A write waits for memory only before it starts.
                    error = wait_for_overload(&account, admission_timeout) => Err(error),
                };
                track_response(result.into_response(), timer, charge, async move {
                    node.wait_until_revoked().await;
                    connection.abort_connection();
                })
            })
        }
    }

    fn accept_request(
        &self,
        request: Request,
        rules: RouteRules,
        parameter_names: Option<&[String]>,
    ) -> Result<(Node, ApiRequest, RequestMemory), error::ApiError> {
        let (head, body) = request.into_parts();
        let authorized = self.authenticator.authorize_request(&head, rules.role);
        let roles = authorized.as_ref().map(|(_, roles)| *roles).unwrap_or_default();
        let memory = self.budgets.assign_request(rules.budget, roles);
        // Wrapped before the first error, so that a refused request's body is discarded too.
        let mut body = RequestBody::new(body, &head.headers, memory.account.clone());
        let node = authorized?.0.with_memory_account(memory.account.clone());
        body.shares = roles.is_writer.then(|| self.budgets.get_shares());
        if !head.method.is_safe() && !roles.is_operator {
            body.share = self.budgets.assign_share(node.get_scope()?);
        }
        let query_text = parameter_names.and(head.uri.query()).unwrap_or_default();
        let query = Query::parse(query_text, parameter_names.unwrap_or_default())?;
        check_write_headers(&head, rules.conditions)?;
        Ok((node, ApiRequest { timeout: query.parse_timeout()?, head, query, body }, memory))
    }
}

/// Read the metrics of this peer
#[utoipa::path(
    get, path = "/metrics", operation_id = "get_metrics",
    responses((status = 200, description = "The Prometheus text format", content(("text/plain")))),
)]
fn handle_metrics(
    node: &Node,
    request_metrics: &RequestMetrics,
    upload_statistics: &UploadStatistics,
) -> ApiResult {
    let text = (request_metrics.encode_text(&status::read_status(node), upload_statistics))
        .expect("writing to a String succeeds");
    Ok(([(header::CONTENT_TYPE, metrics::MEDIA_TYPE)], text).into_response())
}

fn create_connection_error(max_connection_count: usize) -> error::ApiError {
    ErrorCode::Overloaded.with_message(format!(
        "this peer is at its limit of {max_connection_count} connections; nothing was written, \
         retry later"
    ))
}

async fn handle_wrong_method(_node: Node, request: ApiRequest) -> ApiResult {
    let (method, path) = (&request.head.method, request.head.uri.path());
    let message = format!("method {method} is not allowed on {path}; see the Allow header");
    Err(ErrorCode::MethodNotAllowed.with_message(message))
}

async fn handle_unknown_route(_node: Node, request: ApiRequest) -> ApiResult {
    let message = format!("no route matches the path {}", request.head.uri.path());
    Err(ErrorCode::UnknownRoute.with_message(message))
}
