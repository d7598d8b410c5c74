//! The listener for stations' consoles, in the Weather Underground and Ecowitt protocols.
//!
//! Clients take any 2xx status for stored, so only an acknowledged write gets one. A request's path
//! and parameters contain its secret, so neither is logged or quoted in a response.
//!
//! Consoles retry once or not at all, so an upload that is slow or refused also goes to the spool.

mod spool;
mod spool_file;
mod writer;

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::Request,
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use dorado_client::Timestamp;
use dorado_net::{LoginError, StationLogin, StationLogins, StationToken};
use dorado_node::{Node, RequestError};
use dorado_readings::{UploadForm, create_reading_key, extract_query};
use tokio::{net::TcpListener, time::timeout};

pub use self::spool::SpoolOptions;
use self::{
    spool::{Queue, Spool, is_temporary},
    writer::Upload,
};
use crate::{
    body::{BodyLimit, RequestBody},
    error::ErrorCode,
    server::{ServerLimits, serve_connections},
};

/// The limit of a query and of a body. Consoles send under 2 KB.
const MAX_FORM_BYTES: usize = 16 << 10;
const MAX_PARAMETER_COUNT: usize = 512;
const FORM_LIMIT: BodyLimit =
    BodyLimit { name: "form", max_bytes: MAX_FORM_BYTES, error_code: ErrorCode::BodyTooLarge };
/// How long a client may take for its headers, and again for its body.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_CONNECTION_COUNT: usize = 512;
const LIMITS: ServerLimits = ServerLimits {
    max_connection_count: MAX_CONNECTION_COUNT,
    idle_timeout: CLIENT_TIMEOUT,
    write_timeout: CLIENT_TIMEOUT,
    max_header_bytes: 2 * MAX_FORM_BYTES,
    // A console may close without reading the response. A cancelled upload would also release its
    // key while its write is in flight, and that write could replace the next upload's reading.
    allows_half_close: true,
    repairs_request_target: true,
};
/// An upload goes to the spool once its write has taken this long, so that a quick one needs no fsync here.
const SPOOL_DELAY: Duration = Duration::from_millis(500);
/// A console in RapidFire mode measures every 2 or 2.5 s, and drops readings while it waits for a reply.
const REALTIME_REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
/// The wait of any other console. It covers a read and a write that each nearly time out.
const REPLY_TIMEOUT: Duration = Duration::from_secs(9);

/// Stores the uploads that arrive on `listener`, until the future is dropped. The replay of the
/// spool continues until the runtime stops.
pub async fn serve_uploads(
    listener: TcpListener,
    node: Node,
    logins: StationLogins,
    spool_options: SpoolOptions,
) {
    let spool = Spool::open(node.clone(), spool_options).await;
    let uploads = Arc::new(Uploads { node, logins, spool });
    // Consoles let their owners type the path, so every path is served.
    let router = Router::new().fallback(async move |request: Request| {
        uploads.store_upload(request).await.map(|()| "success\n")
    });
    let refuse = async || Refusal::Unavailable("too many connections".into());
    serve_connections(listener, LIMITS, router, Router::new().fallback(refuse)).await;
}

enum Refusal {
    Unauthorized,
    Invalid(StatusCode, String),
    /// The reading may or may not be stored, and the console should send it again.
    Unavailable(String),
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, line) = match self {
            Refusal::Unauthorized => (
                StatusCode::UNAUTHORIZED,
                "INVALIDPASSWORDID|ID and PASSWORD, or PASSKEY, match no login of this peer".into(),
            ),
            Refusal::Invalid(status, cause) => (status, format!("ERROR: {cause}")),
            Refusal::Unavailable(cause) => {
                (StatusCode::SERVICE_UNAVAILABLE, format!("ERROR: {cause}"))
            }
        };
        tracing::debug!(%status, "refused an upload: {line}");
        (status, [(header::X_CONTENT_TYPE_OPTIONS, "nosniff")], line + "\n").into_response()
    }
}

impl From<RequestError> for Refusal {
    fn from(error: RequestError) -> Refusal {
        match error {
            RequestError::Forbidden(_) => Refusal::Unauthorized,
            RequestError::Rejected(cause) => Refusal::Invalid(StatusCode::CONFLICT, cause),
            error => Refusal::Unavailable(error.to_string()),
        }
    }
}

struct Uploads {
    node: Node,
    logins: StationLogins,
    spool: Arc<Spool>,
}

impl Uploads {
    async fn store_upload(&self, request: Request) -> Result<(), Refusal> {
        let (head, body) = request.into_parts();
        let mut body = RequestBody::new(body, &head.headers, self.node.create_body_permit());
        if ![Method::GET, Method::POST].contains(&head.method) {
            return Err(Refusal::Invalid(
                StatusCode::METHOD_NOT_ALLOWED,
                "expected GET or POST".into(),
            ));
        }
        let refuse_size = || {
            let limits = format!("{MAX_FORM_BYTES} bytes or {MAX_PARAMETER_COUNT} parameters");
            Refusal::Invalid(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("upload has more than {limits}"),
            )
        };
        let body = match timeout(CLIENT_TIMEOUT, body.read_to_end(FORM_LIMIT, CLIENT_TIMEOUT)).await
        {
            Ok(Ok(body)) => body,
            Ok(Err(error)) if error.code == ErrorCode::BodyTooLarge => return Err(refuse_size()),
            Ok(Err(error)) if error.code == ErrorCode::Overloaded => {
                return Err(Refusal::Unavailable(error.message));
            }
            _ => {
                return Err(Refusal::Invalid(StatusCode::BAD_REQUEST, "body is incomplete".into()));
            }
        };
        let query = extract_query(head.uri.path_and_query().map_or("", |target| target.as_str()));
        if query.len() > MAX_FORM_BYTES {
            return Err(refuse_size());
        }
        let mut form = UploadForm::default();
        form.add_parameters(query.as_bytes());
        form.add_parameters(&body);
        if form.get_parameter_count() > MAX_PARAMETER_COUNT {
            return Err(refuse_size());
        }
        let arrival_time = Timestamp::now();
        let credential = self.authenticate_station(&form).await?;
        let node = self.node.authorize(&credential.token).map_err(|_| Refusal::Unauthorized)?;
        let sent_time = (form.parse_time()).map_err(|error| {
            Refusal::Invalid(StatusCode::BAD_REQUEST, format!("dateutc {error}"))
        })?;
        let mut upload = Upload {
            time: sent_time.unwrap_or(arrival_time),
            is_arrival_time: sent_time.is_none(),
            value: form.create_reading().encode().into(),
        };
        create_reading_key(&credential.station, upload.time)
            .map_err(|error| Refusal::Invalid(StatusCode::BAD_REQUEST, error.to_string()))?;
        let queue = self.spool.get_queue(credential);
        // A console in RapidFire mode does not retry, and its consecutive readings may be equal.
        let is_realtime = form.get_parameter("realtime") == Some("1");
        if !is_realtime {
            queue.restore_time(&mut upload);
        }
        queue.set_unconfirmed_upload(Some(upload.clone()));
        // The write continues after the reply. Cancelling it would release its key while it is in flight.
        let write = tokio::spawn(write_or_spool(self.spool.clone(), node, queue.clone(), upload));
        let reply_timeout = if is_realtime { REALTIME_REPLY_TIMEOUT } else { REPLY_TIMEOUT };
        let Ok(result) = timeout(reply_timeout, write).await else {
            return Err(Refusal::Unavailable(format!("not acknowledged within {reply_timeout:?}")));
        };
        result.expect("a write does not panic")?;
        queue.set_unconfirmed_upload(None);
        Ok(())
    }

    async fn authenticate_station(&self, form: &UploadForm<'_>) -> Result<StationToken, Refusal> {
        let login = match ["ID", "PASSWORD", "PASSKEY"].map(|name| form.get_parameter(name)) {
            [Some(station), Some(password), _] => StationLogin::Password { station, password },
            [_, _, Some(passkey)] => StationLogin::Passkey(passkey),
            _ => return Err(Refusal::Unauthorized),
        };
        self.logins.authenticate(login).await.map_err(|error| match error {
            LoginError::Unknown => Refusal::Unauthorized,
            error => {
                tracing::warn!("{error}");
                Refusal::Unavailable("this peer cannot read its logins".into())
            }
        })
    }
}

async fn write_or_spool(
    spool: Arc<Spool>,
    node: Node,
    queue: Arc<Queue>,
    upload: Upload,
) -> Result<(), Refusal> {
    let station = &queue.credential.station;
    let mut write = pin!(spool.writer.write_upload(&node, station, &upload));
    let spool_delay = if queue.is_empty() { SPOOL_DELAY } else { Duration::ZERO };
    let early_result = timeout(spool_delay, &mut write).await.ok();
    if let Some(result) =
        early_result.clone().filter(|result| !result.as_ref().is_err_and(is_temporary))
    {
        return Ok(result?);
    }
    let finish_write = async { if let Some(result) = early_result { result } else { write.await } };
    match tokio::join!(finish_write, spool.add_upload(&queue, &upload)) {
        (Err(error), Ok(())) if is_temporary(&error) => Err(Refusal::Unavailable(format!(
            "{error}; this peer keeps the reading, and will retry"
        ))),
        (Err(error), Err(spool_error)) if is_temporary(&error) => {
            tracing::warn!(%spool_error, station, "cannot keep a refused upload");
            Err(Refusal::Unavailable(format!("{error}; cannot keep the reading: {spool_error}")))
        }
        (result, _) => Ok(result?),
    }
}
