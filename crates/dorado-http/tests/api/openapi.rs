//! The served OpenAPI description against the responses of real peers.

use std::collections::BTreeSet;

use dorado_client::{Client, SignedDescriptor, SignedPolicy, SignedRevocation};
use dorado_net::Subject;
use serde_json::{Value, json};

use crate::{
    cluster::Cluster,
    raw_http::{Response, send_request, send_request_with_headers},
};

const METHODS: [&str; 5] = ["get", "put", "post", "delete", "patch"];

struct Description {
    document: Value,
    /// The ids of the operations of which a response was checked.
    checked_ids: BTreeSet<String>,
}

impl Description {
    async fn fetch(client: &Client) -> Description {
        let mut document = send_request(client, "GET /v1/openapi.json", "").await.parse_json();
        forbid_undescribed_fields(&mut document["components"]["schemas"]);
        Description { document, checked_ids: BTreeSet::new() }
    }

    /// Returns the path, method and id of every operation.
    fn list_operations(&self) -> Vec<(String, String, String)> {
        let mut operations = Vec::new();
        for (path, item) in self.document["paths"].as_object().unwrap() {
            for (method, operation) in item.as_object().unwrap() {
                let id = operation["operationId"].as_str().unwrap();
                operations.push((path.clone(), method.clone(), id.to_owned()));
            }
        }
        operations
    }

    /// Returns the first difference between `response` and the description of the operation.
    fn validate(&self, path: &str, method: &str, response: &Response) -> Result<(), String> {
        let responses = &self.document["paths"][path][method]["responses"];
        let described = (responses.get(response.status.to_string()))
            .or(responses.get(format!("{}XX", response.status / 100)))
            .ok_or(format!("status {} is not described", response.status))?;
        for name in described["headers"].as_object().into_iter().flat_map(|map| map.keys()) {
            response.headers.get(&name.to_lowercase()).ok_or(format!("no header {name}"))?;
        }
        let media_type = response.headers["content-type"].split(';').next().unwrap();
        let content = (described["content"].get(media_type))
            .ok_or(format!("media type {media_type} is not described"))?;
        let instances = match media_type {
            "application/json" => vec![response.parse_json()],
            "application/x-ndjson" => response.parse_json_lines(),
            _ => return Ok(()),
        };
        let components = &self.document["components"];
        let root = json!({"allOf": [content["schema"]], "components": components});
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource("urn:response", root).unwrap();
        let index = compiler.compile("urn:response", &mut schemas).unwrap();
        instances.iter().try_for_each(|instance| {
            schemas.validate(instance, index).map_err(|error| format!("{instance}: {error:#}"))
        })
    }

    /// Sends `request_line`, in which `{key}` stands for a key, and checks the response.
    async fn check(&mut self, client: &Client, request_line: &str, body: &str, status: u16) {
        let response = send_request(client, &request_line.replace("{key}", "a/b"), body).await;
        assert_eq!(response.status, status, "{request_line}: {:?}", str::from_utf8(&response.body));
        let (method, target) = request_line.split_once(' ').unwrap();
        let (method, path) = (method.to_lowercase(), target.split('?').next().unwrap());
        assert_eq!(self.validate(path, &method, &response), Ok(()), "{request_line}");
        let id = self.document["paths"][path][&method]["operationId"].as_str().unwrap();
        self.checked_ids.insert(id.to_owned());
    }
}

/// Clients must accept new fields, so only the test's copy of the schemas is closed.
fn forbid_undescribed_fields(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(forbid_undescribed_fields),
        Value::Object(fields) => {
            fields.values_mut().for_each(forbid_undescribed_fields);
            if fields.contains_key("properties") {
                fields.insert("additionalProperties".into(), false.into());
            }
        }
        _ => {}
    }
}

#[tokio::test]
async fn responses_of_every_operation_match_the_description() {
    let mut cluster = Cluster::start_uninitialized(14).await;
    let client = cluster.get_client(0);
    let mut description = Description::fetch(&client).await;
    description.check(&client, "POST /v1/admin/first-descriptor", "", 200).await;
    let descriptor = client.propose_first_descriptor().await.unwrap();
    let signature = cluster.root_key.sign_message(&descriptor).to_vec();
    let unsigned = dorado_client::ProposedDescriptor { descriptor: descriptor.clone() };
    let unsigned = serde_json::to_string(&unsigned).unwrap();
    let signed = serde_json::to_string(&SignedDescriptor { descriptor, signature }).unwrap();
    let revocation = cluster.root_key.sign_revocation(Subject::Peer(Default::default()));
    let revocation = dorado_core::packing::encode(&revocation).into();
    let revocation = serde_json::to_string(&SignedRevocation { revocation }).unwrap();
    let policy = dorado_core::packing::encode(&cluster.root_key.sign_policy(Default::default()));
    let policy = serde_json::to_string(&SignedPolicy { policy: policy.into() }).unwrap();
    for (request_line, body, status) in [
        ("POST /v1/admin/retention?timeout_ms=60000", policy.as_str(), 200),
        ("GET /v1/retention", "", 200),
        ("POST /v1/admin/revocation-check?id=0123456789abcdef", "", 200),
        ("POST /v1/admin/revocation?timeout_ms=60000", revocation.as_str(), 200),
        ("POST /v1/admin/descriptor?timeout_ms=60000", signed.as_str(), 200),
        ("PUT /v1/kv/{key}?timeout_ms=60000", "value", 200),
        ("GET /v1/kv/{key}", "", 200),
        ("GET /v1/locate/{key}", "", 200),
        ("POST /v1/registry?station=a", r#"{"latitude": 1, "longitude": 2}"#, 200),
        ("GET /v1/stations", "", 200),
        ("DELETE /v1/registry?station=a", "", 200),
        ("GET /v1/network", "", 200),
        ("GET /v1/admin/peers", "", 200),
        ("GET /metrics/network", "", 200),
        ("GET /v1/scan", "", 200),
        ("GET /v1/scan?keys_only=true&limit=1", "", 200),
        ("GET /v1/scan?limit=0", "", 400),
        ("POST /v1/batch", r#"{"key": "k", "value": "YWJj"}"#, 200),
        ("POST /v1/bases", r#"{"keys": ["k", "absent"]}"#, 200),
        ("POST /v1/admin/first-descriptor", "", 409),
        ("POST /v1/admin/loss-declaration?key=k", "", 409),
        ("POST /v1/admin/loss-declarations", "", 200),
        ("POST /v1/admin/archive/merge", "", 200),
        ("POST /v1/admin/archive/restore", "[]", 200),
        ("POST /v1/admin/archive/discard", "[]", 200),
        ("POST /v1/admin/loss-closure", r#"{"start": "", "generation": 1, "unix_time_s": 9}"#, 409),
        (
            "POST /v1/admin/loss-closure?timeout_ms=60000",
            r#"{"start": "", "generation": 0, "unix_time_s": 9}"#,
            200,
        ),
        ("GET /v1/scan", "", 200),
        ("POST /v1/admin/loss-cancellations", unsigned.as_str(), 200),
        ("POST /v1/admin/restore-acceptances", "", 200),
        ("POST /v1/admin/clear?key=k", "", 409),
        ("DELETE /v1/kv/{key}", "", 200),
        ("GET /v1/kv/{key}", "", 404),
        ("PUT /v1/admin/leave", "", 200),
        ("DELETE /v1/admin/leave", "", 200),
    ] {
        description.check(&client, request_line, body, status).await;
    }
    for (path, method, id) in description.list_operations() {
        if method == "get" && !description.checked_ids.contains(&id) {
            description.check(&client, &format!("GET {path}"), "", 200).await;
        }
    }
    let accept = ["Accept: application/x-dorado-frames"];
    let frames = send_request_with_headers(&client, "GET /v1/scan", &accept, "").await;
    assert_eq!(description.validate("/v1/scan", "get", &frames), Ok(()));

    cluster.peers.truncate(1);
    let delete_line = r#"{"key": "k", "delete": true}"#;
    description.check(&client, "GET /v1/scan?timeout_ms=200", "", 200).await;
    description.check(&client, "GET /v1/unavailable?timeout_ms=200", "", 200).await;
    description.check(&client, "POST /v1/batch?timeout_ms=200", delete_line, 200).await;

    let single_peer = Cluster::start_uninitialized(1).await;
    let client = single_peer.get_client(0);
    description.check(&client, "PUT /v1/kv/{key}?timeout_ms=200", "", 503).await;
    description.check(&client, "PUT /v1/admin/leave", "", 200).await;
    description.check(&client, "POST /v1/admin/leave/finish", "", 200).await;

    for (path, method, id) in description.list_operations() {
        assert!(description.checked_ids.contains(&id), "this test sends no {method} {path}");
    }
}

#[tokio::test]
async fn peer_serves_exactly_the_described_routes() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    let description = Description::fetch(&client).await;
    let paths = description.document["paths"].as_object().unwrap();
    for (path, item) in paths {
        for method in METHODS {
            // The unknown parameter stops a request before its handler.
            let target = path.replace("{key}", "k") + "?unknown=1";
            let request_line = format!("{} {target}", method.to_uppercase());
            let status = send_request(&client, &request_line, "").await.status;
            let is_served = !matches!(status, 404 | 405);
            assert_eq!(is_served, item.get(method).is_some(), "{request_line} is {status}");
        }
    }
    let manual = include_str!("../../../../docs/reference/http.md");
    let manual_paths = manual.split('`').filter_map(|code| {
        let (method, target) = code.split_once(' ')?;
        METHODS.contains(&method.to_lowercase().as_str()).then(|| target.split('?').next())?
    });
    for path in manual_paths.filter(|path| path.starts_with("/v1/")) {
        assert!(
            paths.contains_key(path),
            "{path} is in docs/reference/http.md, but is not described"
        );
    }
}

#[tokio::test]
async fn validation_rejects_a_response_that_differs() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    let description = Description::fetch(&client).await;
    let mut response = send_request(&client, "GET /v1/status", "").await;
    let status = response.parse_json();
    for (name, value) in [("ready", json!("yes")), ("undescribed", json!(1))] {
        let mut altered = status.clone();
        altered[name] = value;
        response.body = altered.to_string().into();
        let error = description.validate("/v1/status", "get", &response).unwrap_err();
        assert!(error.contains(name), "{error}");
    }
}
