//! Passes uploads on to the service that a console used before.
//!
//! It has a thread and a runtime of its own, so a hung name lookup takes no thread from the store. No
//! upload waits for it. A URL may contain a secret, so only its host is logged, and no part of a response.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::http::Method;
use dorado_readings::UploadForm;
use futures::StreamExt;
use reqwest::{Url, header::CONTENT_TYPE, redirect::Policy};
use tokio::sync::mpsc;

use super::UploadStatistics;

const FORWARD_TIMEOUT: Duration = Duration::from_secs(20);
const CONCURRENT_REQUEST_COUNT: usize = 32;
const QUEUED_REQUEST_COUNT: usize = 256;
/// The part of a response's body that is searched for a refusal.
const MAX_RESPONSE_BYTES: usize = 4096;

/// Returns the URL of `text`, if uploads can be forwarded to it. The error does not repeat `text`.
pub fn parse_forward_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    url.ok_or("expected a URL that starts with http:// or https://")
}

struct ForwardedUpload {
    url: Url,
    /// The form of a POST.
    body: Option<String>,
}

/// Returns the request for `form`. A parameter of `url` replaces those of `form` with its name.
/// The login's secret writes the station's keys, so [`UploadForm::list_parameters`] omits it.
fn create_request(mut url: Url, method: &Method, form: &UploadForm) -> ForwardedUpload {
    let own_parameters: Vec<_> = url.query_pairs().into_owned().collect();
    let is_kept = |(name, _): &(&str, &str)| {
        !own_parameters.iter().any(|(own_name, _)| own_name.eq_ignore_ascii_case(name.trim()))
    };
    (url.query_pairs_mut().clear())
        .extend_pairs(&own_parameters)
        .extend_pairs(form.list_parameters().filter(is_kept));
    let body = (method == Method::POST).then(|| url.query().unwrap_or_default().to_owned());
    if body.is_some() {
        url.set_query(None);
    }
    ForwardedUpload { url, body }
}

/// Starts its thread with the first upload.
pub struct Forwarder {
    sender: OnceLock<mpsc::Sender<ForwardedUpload>>,
    statistics: Arc<UploadStatistics>,
}

impl Forwarder {
    pub fn new(statistics: Arc<UploadStatistics>) -> Forwarder {
        Forwarder { sender: OnceLock::new(), statistics }
    }

    /// Queues one attempt to send `form` to `url`.
    pub fn forward_upload(&self, url: &str, method: &Method, form: &UploadForm) {
        let sender = self.sender.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(QUEUED_REQUEST_COUNT);
            let statistics = self.statistics.clone();
            // A failure drops the receiver, which each upload then reports.
            let _ = std::thread::Builder::new().name("forwarder".into()).spawn(move || {
                if let Err(error) = run_forwarder(receiver, &statistics) {
                    tracing::error!("cannot forward uploads: {error}");
                }
            });
            sender
        });
        let result = parse_forward_url(url).and_then(|url| {
            (sender.try_send(create_request(url, method, form)))
                .map_err(|_| "the queue is full, or its thread has stopped")
        });
        if let Err(cause) = result {
            self.statistics.record_forward(Err(cause.into()));
        }
    }
}

fn run_forwarder(
    mut receiver: mpsc::Receiver<ForwardedUpload>,
    statistics: &UploadStatistics,
) -> Result<(), Box<dyn std::error::Error>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let roots = rustls::RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
    #[expect(
        deprecated,
        reason = "it lacks post-quantum algorithms, but is the provider that peers use"
    )]
    let provider = rustls::crypto::ring::default_provider();
    let tls = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let client = (reqwest::Client::builder().tls_backend_preconfigured(tls))
        .timeout(FORWARD_TIMEOUT)
        .redirect(Policy::none())
        // A proxy in the environment would learn the secret in the URL.
        .no_proxy()
        .user_agent(concat!("dorado/", env!("CARGO_PKG_VERSION")))
        .build()?;
    let send_upload = async |ForwardedUpload { url, body }| {
        let host = url.host_str().unwrap_or_default().to_owned();
        let request = match body {
            Some(body) => client
                .post(url)
                .header(CONTENT_TYPE, "application/x-www-form-urlencoded")
                .body(body),
            None => client.get(url),
        };
        let result = send_request(request).await;
        statistics.record_forward(result.map_err(|cause| format!("{host}: {cause}")));
    };
    let uploads = futures::stream::poll_fn(|context| receiver.poll_recv(context));
    runtime.block_on(uploads.for_each_concurrent(CONCURRENT_REQUEST_COUNT, send_upload));
    Ok(())
}

/// Fails unless the service accepts the upload in `request`.
async fn send_request(request: reqwest::RequestBuilder) -> Result<(), String> {
    let describe_error = |error: reqwest::Error| format!("{:?}", error.without_url());
    let mut response = request.send().await.map_err(describe_error)?;
    let (status, mut body) = (response.status(), Vec::new());
    if !status.is_success() {
        return Err(format!("the service answered {status}"));
    }
    while body.len() < MAX_RESPONSE_BYTES
        && let Some(chunk) = response.chunk().await.map_err(describe_error)?
    {
        body.extend(chunk);
    }
    match is_refusal(&body) {
        true => Err(format!("the service answered {status} with a refusal; check the URL's login")),
        false => Ok(()),
    }
}

/// Weather Underground's protocol refuses in a line of text, and Ecowitt's in a JSON object.
fn is_refusal(body: &[u8]) -> bool {
    if let Ok(object) = serde_json::from_slice::<serde_json::Value>(body) {
        return object.get("errcode").is_some_and(|code| *code != 0 && *code != "0");
    }
    let text = String::from_utf8_lossy(body).to_ascii_uppercase();
    let mut lines = text.lines().map(str::trim_start);
    lines.any(|line| line.starts_with("INVALID") || line.starts_with("ERROR"))
}
