//! The listener for stations' consoles, in the Weather Underground and Ecowitt protocols.
//!
//! Clients take any 2xx status for stored, so only an acknowledged write gets one. A request's path
//! and parameters contain its secret, so neither is logged or quoted in a response.
//!
//! Consoles give up after a few attempts, so the spool retries each upload until it is acknowledged.

mod forwarding;
mod key_selection;
mod last_uploads;
mod spool;
mod spool_file;
mod spool_state;
mod statistics;
mod undecided;
mod unreadable;
mod writer;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::Request,
    http::{Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use dorado_client::Timestamp;
use dorado_net::{LoginError, StationLogin, StationLogins, StationToken};
use dorado_node::{MemoryBudget, Node, RequestError};
use dorado_readings::{UploadForm, create_reading_key, extract_query};
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    time::{Instant, timeout, timeout_at},
};

pub(crate) use self::spool::list_spooled_ids;
pub use self::{
    forwarding::parse_forward_url,
    spool::{SpoolOptions, count_spooled_uploads},
    statistics::UploadStatistics,
    undecided::{count_undecided_uploads, get_undecided_path},
    unreadable::list_unreadable_spools,
};
use self::{
    last_uploads::{Arrival, LastUploads},
    spool::{CONSOLE_RETRY_PERIOD, Spool},
    writer::{Upload, UploadError},
};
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
    max_connection_bytes: usize::MAX,
    max_buffered_bytes: MAX_CONNECTION_COUNT * MAX_FORM_BYTES,
    max_request_bytes: usize::MAX,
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
/// Far more than the clock of a peer that was switched off can be behind, because a refusal is final.
const MAX_FUTURE_DAYS: i64 = 366;
/// 2026-01-01. A peer with an earlier time has not set its clock, and cannot judge a console's.
const MIN_SET_CLOCK: Timestamp = Timestamp::constant(1_767_225_600, 0);
/// A console in RapidFire mode measures every 2 or 2.5 s, and drops readings while it waits for a reply.
const REALTIME_REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
const UNKNOWN_LOGIN_CAUSE: &str = "ID and PASSWORD, or PASSKEY, match no login of this peer";

/// Stores the uploads that arrive on `listener`, until the future is dropped. See
/// [`ServerLimits::reserved_descriptor_count`].
pub async fn serve_uploads(
    listener: TcpListener,
    node: Node,
    logins: StationLogins,
    spool_options: SpoolOptions,
    reserved_descriptor_count: usize,
    statistics: Arc<UploadStatistics>,
) {
    let body_budget = MemoryBudget::new(LIMITS.max_buffered_bytes, LIMITS.max_request_bytes);
    let spool = Spool::open(node.clone(), spool_options).await;
    let uploads = Arc::new(Uploads {
        node,
        logins,
        spool: spool.clone(),
        last_uploads: LastUploads::new(spool.clone()),
        body_budget,
        attempts: Mutex::default(),
        forwarder: forwarding::Forwarder::new(statistics.clone()),
        statistics: statistics.clone(),
    });
    // Consoles let their owners type the path, so every path is served.
    let router = Router::new().fallback(async move |request: Request| {
        match uploads.store_upload(request).await {
            Ok(()) => {
                uploads.statistics.count_response(StatusCode::OK);
                "success\n".into_response()
            }
            Err(refusal) => refusal.record_and_respond(&uploads.statistics),
        }
    });
    let refuse = async move || {
        Refusal::Unavailable("too many connections".into()).record_and_respond(&statistics)
    };
    let limits = ServerLimits { reserved_descriptor_count, ..LIMITS };
    let server = serve_connections(listener, limits, None, router, Router::new().fallback(refuse));
    tokio::join!(server, spool.run_replay(), spool.run_expiry(), spool.replay_unreadable_files());
}

enum Refusal {
    /// Only the peer's owner learns the cause. Every such response is the same.
    Unauthorized(String),
    Invalid(StatusCode, String),
    /// The reading may or may not be stored, and the console should send it again.
    Unavailable(String),
    /// The console should send the reading again after this many seconds.
    RateLimited(u64, String),
}

impl Refusal {
    fn record_and_respond(self, statistics: &UploadStatistics) -> Response {
        let retry_header = match self {
            Refusal::RateLimited(seconds, _) => Some([(header::RETRY_AFTER, seconds)]),
            _ => None,
        };
        let (status, cause) = match self {
            Refusal::RateLimited(_, cause) => (StatusCode::TOO_MANY_REQUESTS, cause),
            Refusal::Unauthorized(cause) => (StatusCode::UNAUTHORIZED, cause),
            Refusal::Invalid(status, cause) => (status, cause),
            Refusal::Unavailable(cause) => (StatusCode::SERVICE_UNAVAILABLE, cause),
        };
        let line = match status {
            StatusCode::UNAUTHORIZED => format!("INVALIDPASSWORDID|{UNKNOWN_LOGIN_CAUSE}"),
            _ => format!("ERROR: {cause}"),
        };
        statistics.record_refusal(status, cause);
        (status, retry_header, [(header::X_CONTENT_TYPE_OPTIONS, "nosniff")], line + "\n")
            .into_response()
    }
}

impl From<UploadError> for Refusal {
    fn from(error: UploadError) -> Refusal {
        match error {
            UploadError::Request(RequestError::Forbidden(_)) => {
                Refusal::Unauthorized(error.to_string())
            }
            error if error.is_final() => Refusal::Invalid(StatusCode::CONFLICT, error.to_string()),
            error => Refusal::Unavailable(error.to_string()),
        }
    }
}

struct Uploads {
    node: Node,
    logins: StationLogins,
    spool: Arc<Spool>,
    last_uploads: Arc<LastUploads>,
    body_budget: Arc<MemoryBudget>,
    attempts: Mutex<LoginAttempts>,
    forwarder: forwarding::Forwarder,
    statistics: Arc<UploadStatistics>,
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
        let connection = head.extensions.get().cloned().expect("the server adds the connection");
        let arrival = Arrival { connection, time: Instant::now() };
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
        let StationToken { station, token, options } =
            self.authenticate_station(&form, address).await?;
        form.remove_fields(&options.omitted_fields);
        // The other service's feed does not depend on whether this network takes the reading.
        if let Some(url) = &options.forward_url {
            self.forwarder.forward_upload(url, &head.method, &form);
        }
        self.node
            .authorize(&token)
            .map_err(|error| Refusal::Unauthorized(format!("station {station:?}: {error}")))?;
        let sent_time = (form.parse_time()).map_err(|error| {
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
        let time = sent_time.unwrap_or(now);
        if now >= MIN_SET_CLOCK && now.duration_until(time).as_hours() > 24 * MAX_FUTURE_DAYS {
            let cause = format!(
                "dateutc {time} is over {MAX_FUTURE_DAYS} days after this peer's time, {now}"
            );
            return Err(Refusal::Invalid(StatusCode::BAD_REQUEST, cause));
        }
        create_reading_key(&station, time)
            .map_err(|error| Refusal::Invalid(StatusCode::BAD_REQUEST, error.to_string()))?;
        // The spool keeps these strings, so they are copies without spare capacity.
        let upload = Upload {
            station,
            token: token.as_str().into(),
            unix_time_ms: time.as_nanosecond().div_euclid(1_000_000) as i64,
            is_arrival_time: sent_time.is_none(),
            value: str::from_utf8(&reading.encode()).expect("a stored reading is JSON").to_owned(),
        };
        self.spool_and_write(upload, &form, arrival).await
    }

    async fn spool_and_write(
        &self,
        upload: Upload,
        form: &UploadForm<'_>,
        arrival: Arrival,
    ) -> Result<(), Refusal> {
        let is_realtime = form.get_parameter("realtime") == Some("1");
        let deadline = Instant::now() + REALTIME_REPLY_TIMEOUT;
        let retry_period =
            if is_realtime { find_realtime_retry_period(form) } else { CONSOLE_RETRY_PERIOD };
        let entry = self.last_uploads.find_undelivered_entry(&upload, &arrival, retry_period).await;
        let Ok(spool_guard) = self.statistics.spool_lock.try_read() else {
            return Err(Refusal::Unavailable("this peer is leaving the network".into()));
        };
        let entry = entry.unwrap_or_else(|| self.spool.add_upload(upload, retry_period));
        let delivery = (entry.upload.is_arrival_time)
            .then(|| self.last_uploads.track_upload(entry.clone(), arrival.clone()));
        let spool_result = self.spool.flush_entry(&entry).await;
        drop(spool_guard);
        let write = self.spool.write_entry(&entry);
        let result = if is_realtime { timeout_at(deadline, write).await } else { Ok(write.await) };
        let retry_after_s = match &result {
            Ok(Err(UploadError::Request(RequestError::RateLimited { retry_after_s, .. }))) => {
                Some(*retry_after_s)
            }
            _ => None,
        };
        let cause = match result {
            Ok(Ok(())) => {
                self.spool.confirm_entry(&entry).await.map_err(|error| {
                    let cause = "the reading is stored, but the spool cannot record this reply";
                    Refusal::Unavailable(format!("{cause}: {error}"))
                })?;
                if let Some(delivery) = delivery {
                    arrival.connection.track_response(delivery);
                }
                return Ok(());
            }
            Ok(Err(error)) if error.is_final() => return Err(error.into()),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("not acknowledged within {REALTIME_REPLY_TIMEOUT:?}"),
        };
        let cause = match spool_result {
            Ok(()) => format!("{cause}; this peer has spooled the reading, and will retry"),
            Err(error) => {
                tracing::warn!(%error, entry.upload.station, "cannot spool a refused upload");
                format!("{cause}; cannot spool the reading: {error}")
            }
        };
        Err(match retry_after_s {
            Some(seconds) => Refusal::RateLimited(seconds, cause),
            None => Refusal::Unavailable(cause),
        })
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
            _ => {
                return Err(Refusal::Unauthorized(
                    "request has neither ID and PASSWORD nor PASSKEY".into(),
                ));
            }
        };
        let result = self.logins.authenticate(login).await;
        if !self.attempts.lock().record_attempt(address.ip(), parameters, result.is_ok()) {
            let cause =
                format!("this address has tried {MAX_GUESS_COUNT} wrong logins within an hour");
            return Err(Refusal::Invalid(StatusCode::TOO_MANY_REQUESTS, cause));
        }
        result.map_err(|error| match error {
            LoginError::Unknown => Refusal::Unauthorized(UNKNOWN_LOGIN_CAUSE.into()),
            error => {
                tracing::warn!("{error}");
                Refusal::Unavailable("this peer cannot read its logins".into())
            }
        })
    }
}

/// Consecutive readings in RapidFire mode may be equal, so an equal upload is a retry only if it
/// arrives well before the next reading, which is due after `rtfreq` seconds.
fn find_realtime_retry_period(form: &UploadForm) -> Duration {
    let seconds = form.get_parameter("rtfreq").and_then(|text| text.parse().ok());
    let interval = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    (interval.unwrap_or_default() / 4 * 3).min(CONSOLE_RETRY_PERIOD)
}
