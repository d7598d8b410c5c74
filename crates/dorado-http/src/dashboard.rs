//! The static files of the dashboard.
//!
//! A browser cannot add a header to a navigation, so these files need no token. They are constants
//! of the binary. The page takes the token from its URL fragment, and reads everything that it
//! displays from the API.

use axum::{Router, http::header, response::Redirect, routing::get};

/// The path of the page.
pub const DASHBOARD_PATH: &str = "/dashboard/";

/// Allows only this peer's own files and API. Trusted Types without a policy make the browser
/// refuse every assignment of a string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's name under [`DASHBOARD_PATH`], media type and contents.
const FILES: &[(&str, &str, &str)] = &[
    ("", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("style.css", "text/css; charset=utf-8", include_str!("../dashboard/style.css")),
    ("icon.svg", "image/svg+xml", include_str!("../dashboard/icon.svg")),
    ("api.js", SCRIPT, include_str!("../dashboard/api.js")),
    ("distribution.js", SCRIPT, include_str!("../dashboard/distribution.js")),
    ("dom.js", SCRIPT, include_str!("../dashboard/dom.js")),
    ("health.js", SCRIPT, include_str!("../dashboard/health.js")),
    ("history.js", SCRIPT, include_str!("../dashboard/history.js")),
    ("main.js", SCRIPT, include_str!("../dashboard/main.js")),
    ("map.js", SCRIPT, include_str!("../dashboard/map.js")),
    ("marks.js", SCRIPT, include_str!("../dashboard/marks.js")),
    ("network.js", SCRIPT, include_str!("../dashboard/network.js")),
    ("plot.js", SCRIPT, include_str!("../dashboard/plot.js")),
    ("readings.js", SCRIPT, include_str!("../dashboard/readings.js")),
    ("reload.js", SCRIPT, include_str!("../dashboard/reload.js")),
    ("ring.js", SCRIPT, include_str!("../dashboard/ring.js")),
    ("station.js", SCRIPT, include_str!("../dashboard/station.js")),
    ("suggestions.js", SCRIPT, include_str!("../dashboard/suggestions.js")),
];

pub fn create_router() -> Router {
    // Relative, so that it stays below the path prefix of a proxy.
    let redirect = get(async || Redirect::temporary(&DASHBOARD_PATH[1..]));
    let mut router = Router::new().route("/", redirect.clone()).route("/dashboard", redirect);
    for &(name, media_type, contents) in FILES {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let handler = get(async move || (headers, contents));
        router = router.route(&format!("{DASHBOARD_PATH}{name}"), handler);
    }
    router
}
