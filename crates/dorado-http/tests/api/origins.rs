//! Requests that a web page could make a browser send.

use dorado_client::Client;
use dorado_http::ApiAccess;
use tokio::net::TcpListener;

use crate::{
    cluster::{API_TOKEN, Cluster},
    raw_http::{Connection, send_request_with_headers},
};

#[tokio::test]
async fn other_origins_and_public_host_names_are_refused_even_with_the_token() {
    let cluster = Cluster::start_uninitialized(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = dorado_client::Client::new(listener.local_addr().unwrap(), API_TOKEN);
    let access = ApiAccess { host_names: vec!["Peer.example".into()], ..API_TOKEN.into() };
    let node = cluster.peers[0].node.clone();
    tokio::spawn(dorado_http::serve_api(
        listener,
        node,
        access,
        Default::default(),
        Default::default(),
    ));
    let mut connection = Connection::open(&client).await;
    for (host, origin, expected_refusal) in [
        ("127.0.0.1:7401", None, None),
        ("127.0.0.1:7401", Some("http://127.0.0.1:7401"), None),
        ("[::1]:7401", Some("http://[::1]:7401"), None),
        ("[::ffff:127.0.0.1]:7401", None, None),
        ("LOCALHOST:8000", Some("http://localhost:8000"), None),
        ("raspberrypi.local:7401", None, None),
        ("peer.example", Some("https://peer.example"), None),
        ("127.0.0.1:7401", Some("http://site.example"), Some("Origin")),
        ("127.0.0.1:7401", Some("http://127.0.0.1:8000"), Some("Origin")),
        ("localhost:7401", Some("http://localhost:7401.site.example"), Some("Origin")),
        ("localhost:7401", Some("null"), Some("Origin")),
        // After DNS rebinding, the page has the same origin as the API.
        ("site.example:7401", Some("http://site.example:7401"), Some("--api-host")),
        ("site.example:7401", None, Some("--api-host")),
        ("127.0.0.1.site.example", None, Some("--api-host")),
        ("localhost.site.example", None, Some("--api-host")),
        ("other.peer.example", None, Some("--api-host")),
    ] {
        let origin_line = origin.map(|origin| format!("Origin: {origin}\r\n")).unwrap_or_default();
        let headers = format!("Host: {host}\r\n{origin_line}Authorization: Bearer {API_TOKEN}");
        connection.send_bytes(format!("GET /v1/status HTTP/1.1\r\n{headers}\r\n\r\n")).await;
        let response = connection.read_response().await;
        match expected_refusal {
            Some(message_part) => response.assert_error(403, "forbidden_origin", message_part),
            None => assert_eq!(response.status, 200, "{host} {origin:?}"),
        }
    }

    let headers =
        "Host: localhost\r\nOrigin: http://site.example\r\nAccess-Control-Request-Method: PUT";
    connection.send_bytes(format!("OPTIONS /v1/kv/k HTTP/1.1\r\n{headers}\r\n\r\n")).await;
    let preflight = connection.read_response().await;
    preflight.assert_error(403, "forbidden_origin", "site.example");
    assert!(!preflight.headers.keys().any(|name| name.starts_with("access-control-")));
}

#[tokio::test]
async fn listed_origin_may_use_its_token_and_health_needs_none() {
    let cluster = Cluster::start_uninitialized(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = &Client::new(listener.local_addr().unwrap(), API_TOKEN);
    let cors_origins = vec![dorado_http::parse_origin("HTTPS://Maps.example:443/").unwrap()];
    let access = ApiAccess { cors_origins, ..API_TOKEN.into() };
    let node = cluster.peers[0].node.clone();
    tokio::spawn(dorado_http::serve_api(
        listener,
        node,
        access,
        Default::default(),
        Default::default(),
    ));
    let send_without_token = async |request_line: &str, headers: &[&str]| {
        let mut connection = Connection::open(client).await;
        connection.send_head_with_token(request_line, "", headers).await;
        connection.read_response().await
    };
    for (origin, is_listed) in [("https://maps.example", true), ("https://maps.example.org", false)]
    {
        let headers = [&*format!("Origin: {origin}"), "Access-Control-Request-Method: PUT"];
        let preflight = send_without_token("OPTIONS /v1/kv/a", &headers).await;
        let response = send_request_with_headers(client, "GET /v1/status", &headers, "").await;
        assert_eq!([preflight.status, response.status], [200, if is_listed { 200 } else { 403 }]);
        for response in [preflight, response] {
            let allowed = response.headers.get("access-control-allow-origin");
            assert_eq!(allowed.map(String::as_str), is_listed.then_some(origin));
        }
        let response = send_without_token("GET /v1/status", &headers).await;
        assert_eq!(response.status, if is_listed { 401 } else { 403 });
    }
    for origin in ["*", "null", "maps.example", "https://maps.example/page", "https://*.example"] {
        assert!(dorado_http::parse_origin(origin).is_err(), "{origin}");
    }
    let response = send_without_token("GET /health", &[]).await;
    assert_eq!((response.status, &response.body[..]), (503, &b"not ready\n"[..]));
}
