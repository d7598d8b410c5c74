//! Decides who a request is from, and what it may do.
//!
//! There are no cookies, and by default no CORS headers, so a page of another origin can neither send a token
//! that it does not know nor read a response. The checks of `Origin` and `Host` are a second
//! barrier, which also holds for a page that knows the token.

use std::{io, net::IpAddr, sync::atomic::Ordering::Relaxed};

use axum::http::{HeaderMap, Uri, header, request::Parts, uri::Authority};
use dorado_net::{AccessCredential, AccessError, CodeError, Scope};
use dorado_node::Node;
use subtle::ConstantTimeEq;

use crate::{
    error::{ApiError, ErrorCode},
    request::ApiRequest,
    route_class::{Role, Roles},
    tls::{TlsCertificate, TlsConnection},
};

/// Suffixes under which no web site can register a name.
const LOCAL_SUFFIXES: [&str; 4] = [".localhost", ".local", ".internal", ".home.arpa"];

/// Who may use the API, besides the owners of the network's credentials.
#[derive(Clone)]
pub struct ApiAccess {
    /// The token of this peer's owner. It may read and administer this peer. It may write as the
    /// credential that it is, or else as the served [`Node`] may.
    pub api_token: String,
    /// Public DNS names under which the API is served.
    pub host_names: Vec<String>,
    /// The other origins whose pages may use the API, as [`parse_origin`] returns them.
    pub cors_origins: Vec<String>,
    /// If present, other machines must use TLS.
    pub tls_certificate: Option<TlsCertificate>,
}

impl<T: Into<String>> From<T> for ApiAccess {
    fn from(api_token: T) -> ApiAccess {
        ApiAccess {
            api_token: api_token.into(),
            host_names: Vec::new(),
            cors_origins: Vec::new(),
            tls_certificate: None,
        }
    }
}

/// Returns `text` as a browser sends it in `Origin`.
///
/// # Errors
///
/// Fails unless it is a scheme and a host, with an optional port.
pub fn parse_origin(text: &str) -> Result<String, &'static str> {
    let origin = text.strip_suffix('/').unwrap_or(text).to_ascii_lowercase();
    let uri = origin.parse::<Uri>().unwrap_or_default();
    let default_port = match uri.scheme_str().zip(uri.authority()) {
        Some((scheme, host))
            if origin != format!("{scheme}://{host}") || origin.contains(['*', '@']) =>
        {
            None
        }
        Some(("http", _)) => Some(":80"),
        Some(("https", _)) => Some(":443"),
        _ => None,
    };
    let default_port =
        default_port.ok_or("expected one origin without a path, such as https://example.org")?;
    Ok(origin.strip_suffix(default_port).unwrap_or(&origin).to_owned())
}

/// Applies an [`ApiAccess`] to the requests of one peer.
pub struct Authenticator {
    access: ApiAccess,
    is_token_a_credential: bool,
    node: Node,
}

impl Authenticator {
    pub fn new(access: ApiAccess, node: Node) -> io::Result<Authenticator> {
        let token = &access.api_token;
        if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let message = "API token must be one or more printable ASCII characters without spaces";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let is_token_a_credential = AccessCredential::from_token(token).is_ok();
        Ok(Authenticator { access, is_token_a_credential, node })
    }

    /// Returns the handle with the authority of the request's token and the token's roles, if they
    /// include `required_role`. The handle and the holders check each written key.
    pub fn authorize_request(
        &self,
        head: &Parts,
        required_role: Role,
    ) -> Result<(Node, Roles), ApiError> {
        self.check_origin(head)?;
        let token = parse_bearer_token(&head.headers)?;
        // The time depends only on the lengths of the two tokens.
        let is_owner = bool::from(token.as_bytes().ct_eq(self.access.api_token.as_bytes()));
        let node = match is_owner && !self.is_token_a_credential {
            true => self.node.clone(),
            false => self.node.authorize(token).map_err(refuse_token)?,
        };
        let scope = node.get_scope();
        let roles = Roles {
            is_writer: matches!(scope, Ok(Scope::Operator | Scope::Station(_))),
            is_operator: is_owner || scope == Ok(&Scope::Operator),
        };
        match required_role {
            Role::Operator if !roles.is_operator => {
                let message = "this route requires this peer's API token or an operator credential";
                Err(ErrorCode::Forbidden.with_message(message))
            }
            // Refused before the body is buffered.
            Role::Writer if !roles.is_writer => {
                Err(scope.err().unwrap_or(AccessError::ReadOnly).into())
            }
            Role::Reader | Role::Writer | Role::Operator => Ok((node, roles)),
        }
    }

    /// Refuses a request that a page of another origin may have sent.
    fn check_origin(&self, head: &Parts) -> Result<(), ApiError> {
        let get_text = |name| head.headers.get(name).map(|value| value.to_str().unwrap_or("?"));
        // A browser always sends `Host`.
        let host = get_text(header::HOST);
        // With TLS, a browser has checked the name against the certificate.
        let is_encrypted = head.extensions.get::<TlsConnection>().is_some();
        if let Some(host) = host.filter(|host| !is_encrypted && !self.is_allowed_host(host)) {
            return Err(ErrorCode::ForbiddenOrigin.with_message(format!(
                "Host {host:?} is not an IP address or a local name: use one of those, or start \
                 the peer with --api-host for this name"
            )));
        }
        let is_same_origin = |origin: &str| {
            let authority = origin.strip_prefix("http://").or(origin.strip_prefix("https://"));
            authority
                .zip(host)
                .is_some_and(|(authority, host)| authority.eq_ignore_ascii_case(host))
        };
        let is_listed =
            |origin: &str| self.access.cors_origins.iter().any(|listed| listed == origin);
        match get_text(header::ORIGIN)
            .filter(|origin| !is_same_origin(origin) && !is_listed(origin))
        {
            Some(origin) => Err(ErrorCode::ForbiddenOrigin.with_message(format!(
                "Origin {origin:?} is not the origin of this API, nor a --cors-origin"
            ))),
            None => Ok(()),
        }
    }

    /// Returns false if a web site may control the name, and point it at this peer (DNS rebinding).
    fn is_allowed_host(&self, host: &str) -> bool {
        let Ok(authority) = host.parse::<Authority>() else { return false };
        let name = authority.host().to_ascii_lowercase();
        // A name without a dot is an IPv6 address, or is resolved on the local network.
        !name.contains('.')
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || LOCAL_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
            || self.access.host_names.iter().any(|allowed| allowed.eq_ignore_ascii_case(&name))
    }
}

/// Returns the error that ends `request` once the credential of `node` is revoked or has expired.
pub fn wait_for_revocation(
    node: &Node,
    request: &ApiRequest,
) -> impl Future<Output = ApiError> + use<> {
    // This request may revoke its own credential, and must then still make that durable.
    let is_exempt = request.head.uri.path() == "/v1/admin/revocation";
    let (node, is_read) = (node.clone(), request.head.method.is_safe());
    let is_reading_body = request.body.get_reading_flag();
    async move {
        if is_exempt {
            return std::future::pending().await;
        }
        let error = node.wait_until_revoked().await;
        // A 4xx status promises that nothing was written.
        match is_read || is_reading_body.load(Relaxed) {
            true => refuse_token(error),
            false => ErrorCode::Unavailable
                .with_message(format!("{error}; its request in progress may have taken effect")),
        }
    }
}

fn parse_bearer_token(headers: &HeaderMap) -> Result<&str, ApiError> {
    (headers.get(header::AUTHORIZATION))
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
        .map(|(_, token)| token.trim_start())
        .ok_or_else(|| {
            let message = "request has no `Authorization: Bearer {api_token}` header";
            ErrorCode::Unauthorized.with_message(message)
        })
}

fn refuse_token(error: AccessError) -> ApiError {
    ErrorCode::Unauthorized.with_message(match error {
        AccessError::Malformed(CodeError::WrongKind(_)) => {
            "bearer token is not the API token of this peer, nor a credential".to_owned()
        }
        error => error.to_string(),
    })
}
