//! The query parameters of every route, which are taken from the API's own description.
//!
//! An input is a byte that selects the operation, and one line for each of its parameters in turn. An
//! empty line omits the parameter. A `GET` reaches a network with readings, and any other request a
//! peer without a range.

use std::{sync::LazyLock, time::Duration};

use hyper::StatusCode;
use serde_json::Value;

use crate::{
    Target,
    api_request::{create_request, send_requests},
    shared_network::send_to_network,
    simulation::{Simulation, build_silent_responder},
};

pub const TARGET: Target = Target { name: "api_parameters", check_input, build_seeds };

/// The head of a longer request is refused by hyper.
const MAX_INPUT_BYTES: usize = 4096;

/// A valid value of each parameter whose type does not imply one.
const EXAMPLES: [(&str, &str); 20] = [
    ("aggregate", "mean"),
    ("bbox", "179,-17,-179,-16"),
    ("end", "zz"),
    ("every", "day"),
    ("field", "temperature"),
    ("format", "csv"),
    ("key", "z/2020-01-01T00:00:00.000Z"),
    ("last", "400d 1.5h"),
    ("near", "52.5,13.3"),
    ("prefix", "z/"),
    ("radius", "50km"),
    ("since", "2019-12-31"),
    ("start", "z/2020"),
    ("station", "z"),
    ("time_zone", "America/St_Johns"),
    ("timeout_ms", "60000"),
    ("units", "metric"),
    ("until", "2027-02-01T00:00+01:00"),
    ("boolean", "true"),
    ("integer", "3"),
];
/// The parameters that are valid only together.
const GROUPS: [&[&str]; 2] = [&["aggregate", "every", "time_zone"], &["near", "radius"]];

struct Operation {
    method: String,
    path: String,
    /// The name and the type of each query parameter.
    parameters: Vec<(String, String)>,
}

static OPERATIONS: LazyLock<Vec<Operation>> = LazyLock::new(|| {
    let (_, body) = send_to_new_peer("GET", "/v1/openapi.json");
    let description: Value = serde_json::from_slice(&body).expect("the description is JSON");
    let mut operations = Vec::new();
    for (path, methods) in description["paths"].as_object().expect("it has paths") {
        for (method, operation) in methods.as_object().expect("a path has methods") {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let parameters = parameters.filter(|parameter| parameter["in"] == "query");
            let describe_parameter = |parameter: &Value| {
                let name = parameter["name"].as_str().expect("a parameter has a name");
                (name.to_owned(), parameter["schema"]["type"].to_string())
            };
            let mut parameters: Vec<_> = parameters.map(describe_parameter).collect();
            if !parameters.iter().any(|(name, _)| name == "timeout_ms") {
                parameters.push(("timeout_ms".into(), "integer".into()));
            }
            let (method, path) = (method.to_uppercase(), path.replace("{key}", "z/key"));
            operations.push(Operation { method, path, parameters });
        }
    }
    operations
});

fn send_to_new_peer(method: &str, uri: &str) -> (StatusCode, bytes::Bytes) {
    let simulation = Simulation::new();
    let peer = simulation.start_peer(0, build_silent_responder());
    let requests = vec![create_request(method, uri, "", Vec::new())];
    send_requests(&simulation, &peer.node, requests, Duration::from_secs(2)).remove(0)
}

/// Returns true unless the request was refused as invalid.
fn check_input(input: &[u8]) -> bool {
    let Some((selector, lines)) = input.split_first().filter(|_| input.len() <= MAX_INPUT_BYTES)
    else {
        return false;
    };
    let Operation { method, path, parameters } =
        &OPERATIONS[usize::from(*selector) % OPERATIONS.len()];
    let mut uri = format!("{path}?");
    for ((name, _), value) in parameters.iter().zip(lines.split(|byte| *byte == b'\n')) {
        if !value.is_empty() {
            uri += &format!("&{name}=");
            uri.extend(value.iter().map(|byte| format!("%{byte:02X}")));
        }
    }
    let (status, _) = match method.as_str() {
        "GET" => send_to_network(vec![create_request(method, &uri, "", Vec::new())]).remove(0),
        _ => send_to_new_peer(method, &uri),
    };
    !status.is_client_error()
}

/// Returns one input for each parameter of each operation.
fn build_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (selector, Operation { parameters, .. }) in (0u8..).zip(OPERATIONS.iter()) {
        for (selected_name, _) in parameters {
            let is_selected = |name: &str| {
                let has_both =
                    |group: &&[&str]| group.contains(&name) && group.contains(&&**selected_name);
                name == selected_name || GROUPS.iter().any(has_both)
            };
            let mut seed = vec![selector];
            for (name, type_name) in parameters {
                let example =
                    EXAMPLES.iter().find(|(key, _)| name == key || type_name.contains(key));
                let value = example.map_or("a", |(_, value)| value);
                seed.extend(if is_selected(name) { value } else { "" }.bytes().chain([b'\n']));
            }
            seeds.push(seed);
        }
    }
    seeds
}
