//! The listener for stations' consoles, in the Weather Underground and Ecowitt protocols.
//!
//! Clients take any 2xx status for stored, so only an acknowledged write gets one. A request's path
//! and parameters contain its secret, so neither is logged or quoted in a response.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::Request,
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use dorado_client::{DEFAULT_TIMEOUT, Timestamp};
use dorado_core::{Key, ValueHash};
use dorado_net::{LoginError, StationLogin, StationLogins, StationToken};
use dorado_node::{MemoryBudget, Node, RequestError, WriteBase};
use dorado_readings::{UploadForm, create_reading_key, extract_query};
use parking_lot::Mutex;
use tokio::{net::TcpListener, time::timeout};

use crate::{
    body::{BodyLimit, RequestBody},
    error::ErrorCode,
    login_attempts::{LoginAttempts, MAX_GUESS_COUNT},
    server::{API_DESCRIPTOR_PERCENTAGE, ServerLimits, serve_connections},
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
    max_buffered_bytes: MAX_CONNECTION_COUNT * MAX_FORM_BYTES,
    max_read_bytes: 0,
    reserved_descriptor_count: 0,
    descriptor_percentage: 100 - API_DESCRIPTOR_PERCENTAGE,
    idle_timeout: CLIENT_TIMEOUT,
    write_timeout: CLIENT_TIMEOUT,
    max_header_bytes: 2 * MAX_FORM_BYTES,
    // A console may close without reading the response.
    allows_half_close: true,
    repairs_request_target: true,
};
/// Different readings that one station may upload with one time.
const MAX_READINGS_PER_TIME: u32 = 8;
/// Far more than the clock of a peer that was switched off can be behind, because a refusal is final.
const MAX_FUTURE_DAYS: i64 = 366;
/// 2026-01-01. A peer with an earlier time has not set its clock, and cannot judge a console's.
const MIN_SET_CLOCK: Timestamp = Timestamp::constant(1_767_225_600, 0);

/// Stores the uploads that arrive on `listener`, until the future is dropped. See
/// [`ServerLimits::reserved_descriptor_count`].
pub async fn serve_uploads(
    listener: TcpListener,
    node: Node,
    logins: StationLogins,
    reserved_descriptor_count: usize,
) {
    let body_budget = MemoryBudget::new(LIMITS.max_buffered_bytes);
    let uploads = Arc::new(Uploads { node, logins, body_budget, attempts: Mutex::default() });
    // Consoles let their owners type the path, so every path is served.
    let router = Router::new().fallback(async move |request: Request| {
        uploads.store_upload(request).await.map(|()| "success\n")
    });
    let refuse = async || Refusal::Unavailable("too many connections".into());
    let limits = ServerLimits { reserved_descriptor_count, ..LIMITS };
    serve_connections(listener, limits, router, Router::new().fallback(refuse)).await;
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
            error => Refusal::Unavailable(error.to_string()),
        }
    }
}

struct Uploads {
    node: Node,
    logins: StationLogins,
    body_budget: Arc<MemoryBudget>,
    attempts: Mutex<LoginAttempts>,
}

impl Uploads {
    async fn store_upload(&self, request: Request) -> Result<(), Refusal> {
        let (head, body) = request.into_parts();
        let mut body = RequestBody::new(body, &head.headers, self.body_budget.create_account());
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
        let address = *head.extensions.get().expect("the server adds the address");
        let StationToken { station, token } = self.authenticate_station(&form, address).await?;
        let node = self.node.authorize(&token).map_err(|_| Refusal::Unauthorized)?;
        let time = (form.parse_time()).map_err(|error| {
            Refusal::Invalid(StatusCode::BAD_REQUEST, format!("dateutc {error}"))
        })?;
        let reading = form.create_reading();
        // A body without a length is not read at all.
        let has_length = [header::CONTENT_LENGTH, header::TRANSFER_ENCODING]
            .iter()
            .any(|name| head.headers.contains_key(name));
        if matches!(
            body.trim_ascii_start(),
            [b'{' | b'[' | b'<', ..] | [b'-', b'-', ..] | [0x1f, 0x8b, ..]
        ) || !body.trim_ascii().is_empty() && !body.contains(&b'=')
            || head.method == Method::POST && !has_length && reading.get_fields().is_empty()
        {
            let cause = "expected a form-encoded body with a Content-Length";
            return Err(Refusal::Invalid(StatusCode::BAD_REQUEST, cause.into()));
        }
        let now = Timestamp::now();
        let time = time.unwrap_or(now);
        if now >= MIN_SET_CLOCK && now.duration_until(time).as_hours() > 24 * MAX_FUTURE_DAYS {
            let cause = format!(
                "dateutc {time} is over {MAX_FUTURE_DAYS} days after this peer's time, {now}"
            );
            return Err(Refusal::Invalid(StatusCode::BAD_REQUEST, cause));
        }
        let value = reading.encode().into();
        self.write_reading(&node, &station, time, value).await
    }

    async fn authenticate_station(
        &self,
        form: &UploadForm<'_>,
        address: SocketAddr,
    ) -> Result<StationToken, Refusal> {
        let parameters = ["ID", "PASSWORD", "PASSKEY"].map(|name| form.get_parameter(name));
        let login = match parameters {
            [Some(station), Some(password), _] => StationLogin::Password { station, password },
            [_, _, Some(passkey)] => StationLogin::Passkey(passkey),
            _ => return Err(Refusal::Unauthorized),
        };
        let result = self.logins.authenticate(login).await;
        if !self.attempts.lock().record_attempt(address.ip(), parameters, result.is_ok()) {
            let cause =
                format!("this address has tried {MAX_GUESS_COUNT} wrong logins within an hour");
            return Err(Refusal::Invalid(StatusCode::TOO_MANY_REQUESTS, cause));
        }
        result.map_err(|error| match error {
            LoginError::Unknown => Refusal::Unauthorized,
            error => {
                tracing::warn!("{error}");
                Refusal::Unavailable("this peer cannot read its logins".into())
            }
        })
    }

    /// Writes at `time`, or at the first later millisecond that has no other reading.
    ///
    /// A logger's archive record and its live packet can have the same second, and both are
    /// acknowledged. A repeated upload finds its own bytes, and so is stored once.
    async fn write_reading(
        &self,
        node: &Node,
        station: &str,
        time: Timestamp,
        value: Bytes,
    ) -> Result<(), Refusal> {
        let create_key = |index: u32| {
            let time = time.checked_add(Duration::from_millis(index.into())).unwrap_or(time);
            create_reading_key(station, time).map(Key::from)
        };
        let mut keys = (0..MAX_READINGS_PER_TIME)
            .map(create_key)
            .collect::<Result<Vec<_>, _>>()
            .map_err(|error| Refusal::Invalid(StatusCode::BAD_REQUEST, error.to_string()))?;
        keys.dedup();
        // A delete may have freed an earlier key than the one that has this reading.
        let value_hash = ValueHash::from_value(&value);
        let has_value = |base: &WriteBase| {
            base.entry.is_some_and(|entry| !entry.is_tombstone && entry.value_hash == value_hash)
        };
        if let Some(index) =
            node.read_bases(&keys, DEFAULT_TIMEOUT).await?.iter().position(has_value)
        {
            keys[..=index].rotate_right(1);
        }
        for key in keys {
            if node.write_unless_occupied(key, &value, DEFAULT_TIMEOUT).await? {
                return Ok(());
            }
        }
        let cause = format!(
            "station has {MAX_READINGS_PER_TIME} other readings at {time}; check its clock"
        );
        Err(Refusal::Unavailable(cause))
    }
}
