//! What is answered without a token, besides the dashboard's files: health checks and CORS preflights.

use std::time::Duration;

use axum::{
    Router,
    http::{HeaderName, HeaderValue, StatusCode, header},
    routing::get,
};
use dorado_client::VERSION_HEADER;
use dorado_node::Node;
use tower_http::cors::{AllowHeaders, AllowMethods, CorsLayer};

const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(600);

/// Serves `/health`, which reveals only whether the peer is ready.
pub fn create_health_router(node: Node) -> Router {
    let report_health = async move || {
        let (status, text) = match node.is_ready() {
            true => (StatusCode::OK, "ok\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
        };
        (status, [(header::CACHE_CONTROL, "no-store")], text)
    };
    Router::new().route("/health", get(report_health))
}

/// Lets the pages of `origins` send their token to `router`, and read its responses.
pub fn allow_origins(router: Router, origins: &[String]) -> Router {
    if origins.is_empty() {
        return router;
    }
    let origins = origins.iter().filter_map(|origin| HeaderValue::from_str(origin).ok());
    let version_header = HeaderName::try_from(VERSION_HEADER).expect("the name is valid");
    let layer = CorsLayer::new()
        .allow_origin(Vec::from_iter(origins))
        .allow_methods(AllowMethods::mirror_request())
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers([version_header, header::ETAG])
        .max_age(PREFLIGHT_LIFETIME);
    // The outer router passes preflights to the layer before any route refuses their method.
    Router::new().fallback_service(router).layer(layer)
}
