//! The URL of an API, and connections to it.

use std::{
    convert::Infallible,
    fmt,
    future::{Ready, ready},
    iter,
    net::SocketAddr,
    str::FromStr,
    sync::LazyLock,
    task::{Context, Poll},
};

use hyper::{Uri, http::uri::Authority};
use hyper_util::client::legacy::connect::dns::Name;
use rustls::ClientConfig;

use crate::tls::create_tls_config;

/// `http://` or `https://`, a host and an optional path prefix. `HOST:PORT` means `http://HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiUrl {
    is_encrypted: bool,
    authority: Authority,
    path_prefix: String,
}

impl ApiUrl {
    /// Returns the host and the port, as `HOST:PORT`.
    pub fn format_socket_name(&self) -> String {
        let default_port = if self.is_encrypted { 443 } else { 80 };
        format!("{}:{}", self.authority.host(), self.authority.port_u16().unwrap_or(default_port))
    }

    /// Returns the configuration for a connection. `SSL_CERT_FILE` replaces the system's authorities.
    pub(crate) fn get_tls_config(&self) -> ClientConfig {
        static SYSTEM_CONFIG: LazyLock<ClientConfig> =
            LazyLock::new(|| create_tls_config(rustls_native_certs::load_native_certs().certs));
        // Reading the authorities takes milliseconds, which a local command should not pay.
        if self.is_encrypted { SYSTEM_CONFIG.clone() } else { create_tls_config(Vec::new()) }
    }
}

impl From<SocketAddr> for ApiUrl {
    fn from(address: SocketAddr) -> ApiUrl {
        let address = SocketAddr::new(address.ip(), address.port());
        address.to_string().parse().expect("an IP address with a port is an authority")
    }
}

impl FromStr for ApiUrl {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<ApiUrl, Self::Err> {
        const EXPECTATION: &str =
            "expected HOST:PORT, or a URL such as https://HOST[:PORT][/PREFIX]";
        let uri: Uri = text.parse().map_err(|_| EXPECTATION)?;
        let authority = uri.authority().ok_or(EXPECTATION)?.clone();
        let has_port = authority.port_u16().is_some();
        let is_plain_host =
            !authority.as_str().contains('@') && (has_port || authority == authority.host());
        let is_encrypted = match uri.scheme_str() {
            _ if !is_plain_host || text.contains(['?', '#']) => return Err(EXPECTATION),
            Some("https") => true,
            Some("http") => false,
            None if has_port => false,
            _ => return Err(EXPECTATION),
        };
        Ok(ApiUrl { is_encrypted, authority, path_prefix: uri.path().trim_end_matches('/').into() })
    }
}

impl fmt::Display for ApiUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let scheme = if self.is_encrypted { "https" } else { "http" };
        write!(formatter, "{scheme}://{}{}", self.authority, self.path_prefix)
    }
}

/// Resolves every name to one address, so that a client stays with one peer of a name that has several.
#[derive(Clone)]
pub(crate) struct FixedResolver(pub SocketAddr);

impl tower_service::Service<Name> for FixedResolver {
    type Response = iter::Once<SocketAddr>;
    type Error = Infallible;
    type Future = Ready<Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Name) -> Self::Future {
        ready(Ok(iter::once(self.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_has_a_scheme_a_host_and_a_prefix() {
        for (text, url, socket_name) in [
            ("peer:7401", "http://peer:7401", "peer:7401"),
            ("[::1]:1", "http://[::1]:1", "[::1]:1"),
            ("https://peer.example/dorado/", "https://peer.example/dorado", "peer.example:443"),
        ] {
            let parsed: ApiUrl = text.parse().unwrap();
            assert_eq!([parsed.to_string(), parsed.format_socket_name()], [url, socket_name]);
        }
        for text in
            ["peer", "ftp://peer", "https://a:b@peer", "https://peer:99999", "https://peer/?a", ""]
        {
            assert!(text.parse::<ApiUrl>().is_err(), "{text}");
        }
    }
}
