//! Conditional puts and deletes, alone and in batches.

use dorado_client::{
    BatchCondition, BatchWrite, CONFLICT_CODE, ConditionalWrite, PRECONDITION_FAILED_CODE,
    Precondition,
};
use serde_json::json;

use crate::{
    cluster::Cluster,
    raw_http::{Connection, send_request, send_request_with_headers},
};

const WRITE_REQUEST_LINES: [&str; 2] = ["PUT /v1/kv/a", "DELETE /v1/kv/a"];

#[tokio::test]
async fn write_takes_effect_only_if_its_header_matches() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let send_write = async |request_line, header: &str, body| {
        send_request_with_headers(&client, request_line, &[header], body).await
    };
    for request_line in WRITE_REQUEST_LINES {
        let response = send_write(request_line, "If-Match: *", "").await;
        response.assert_error(412, PRECONDITION_FAILED_CODE, "has no value");
        assert!(!response.headers.contains_key("etag"));
    }
    let first = send_write("PUT /v1/kv/a", "If-None-Match: *", "first").await;
    let first_tag = &first.headers["etag"];
    assert_eq!(*first_tag, first.parse_json()["version"].to_string());
    let second = send_write("PUT /v1/kv/a", &format!("If-Match: {first_tag}"), "second").await;
    let (second_tag, version) = (&second.headers["etag"], &second.parse_json()["version"]);

    for request_line in WRITE_REQUEST_LINES {
        for header in [
            "If-None-Match: *",
            "If-Match: \"other\"",
            &format!("If-Match: {first_tag}"),
            &format!("If-Match: W/{second_tag}"),
        ] {
            // An equal value does not make a condition true.
            let response = send_write(request_line, header, "second").await;
            response.assert_error(412, PRECONDITION_FAILED_CODE, version.as_str().unwrap());
            assert_eq!(response.parse_json()["error"]["current_version"], *version);
            assert_eq!(response.headers["etag"], *second_tag);
        }
    }
    let response = send_request(&client, "GET /v1/kv/a", "").await;
    assert_eq!((&response.headers["etag"], &response.body[..]), (second_tag, &b"second"[..]));

    let deletion = send_write("DELETE /v1/kv/a", &format!("If-Match: {second_tag}"), "").await;
    assert_eq!((deletion.status, client.get("a").await), (200, Ok(None)));
    let header = format!("If-Match: {}", deletion.parse_json()["version"]);
    assert_eq!(send_write("PUT /v1/kv/a", &header, "third").await.status, 412);
    assert_eq!(send_write("PUT /v1/kv/a", "If-None-Match: *", "third").await.status, 200);
    assert_eq!(send_write("DELETE /v1/kv/a", "If-Match: *", "").await.status, 200);
}

#[tokio::test]
async fn get_returns_a_value_only_if_its_headers_match() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let tag = format!("\"{}\"", client.put("a", "value").await.unwrap().version);
    for (headers, expected_status) in [
        (&["If-Match: @"][..], 200),
        (&["If-Match: *"], 200),
        (&["If-Match: \"other\", @"], 200),
        (&["If-Match: \"other\"", "If-Match: @"], 200),
        (&["If-Match: \"other\""], 412),
        (&["If-Match: W/@"], 412),
        (&["If-None-Match: \"other\""], 200),
        (&["If-None-Match: @"], 304),
        (&["If-None-Match: *"], 304),
        (&["If-None-Match: \"other\",W/@"], 304),
        (&["If-Match: @", "If-None-Match: @"], 304),
        (&["If-Match: \"other\"", "If-None-Match: @"], 412),
    ] {
        let headers = Vec::from_iter(headers.iter().map(|header| header.replace('@', &tag)));
        let headers = Vec::from_iter(headers.iter().map(String::as_str));
        let response = send_request_with_headers(&client, "GET /v1/kv/a", &headers, "").await;
        assert_eq!(response.status, expected_status, "{headers:?}");
        assert_eq!(response.headers["etag"], tag);
        assert_eq!(response.body == b"value", expected_status == 200, "{headers:?}");
        let response = send_request_with_headers(&client, "GET /v1/kv/b", &headers, "").await;
        response.assert_error(404, "key_not_found", "has no value");
    }
}

#[tokio::test]
async fn unsupported_form_of_a_condition_is_refused() {
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let version = client.put("a", "old").await.unwrap().version;
    let matching_header = format!("If-Match: \"{version}\"");
    for (headers, cause) in [
        (&[&*format!("If-Match: {version}")][..], "in quotes"),
        (&[&format!("{matching_header}, \"other\"")], "one version"),
        (&["If-Match:"], "in quotes"),
        (&[&matching_header, "If-Match: *"], "repeated"),
        (&["If-None-Match: \"other\""], "must be *"),
        (&[&matching_header, "If-None-Match: *"], "both"),
    ] {
        for request_line in WRITE_REQUEST_LINES {
            let response = send_request_with_headers(&client, request_line, headers, "").await;
            response.assert_error(400, "invalid_header", cause);
        }
    }
    let delete = r#"{"key": "a", "delete": true}"#;
    for header in [&matching_header, "If-None-Match: *"] {
        let response =
            send_request_with_headers(&client, "POST /v1/batch", &[header], delete).await;
        response.assert_error(400, "invalid_header", header.split(':').next().unwrap());
    }
    for (line, cause) in [
        (json!({"key": "a", "delete": true, "if_none_match": version}), "must be"),
        (json!({"key": "a", "delete": true, "if_match": version, "base": version}), "at most one"),
    ] {
        let response = send_request(&client, "POST /v1/batch", format!("{delete}\n{line}")).await;
        response.assert_error(400, "invalid_body", cause);
    }
    assert_eq!(client.get("a").await.unwrap().unwrap().version, version);
}

#[tokio::test]
async fn each_condition_of_a_batch_decides_its_own_write() {
    use BatchCondition::HasBase;
    let cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let version = client.put("a", "old").await.unwrap().version;
    let [has_version, is_present, is_absent] = [
        Precondition::HasVersion(version.clone()),
        Precondition::IsPresent,
        Precondition::IsAbsent,
    ]
    .map(BatchCondition::Precondition);
    let (writes, expected_codes): (Vec<_>, Vec<_>) = [
        ("a", Some("new"), has_version.clone(), None),
        ("a", None, has_version, Some(PRECONDITION_FAILED_CODE)),
        ("a", None, HasBase(version.clone()), Some(CONFLICT_CODE)),
        ("a", Some("new"), HasBase(version), None),
        ("b", Some("first"), is_present, Some(PRECONDITION_FAILED_CODE)),
        ("b", Some("second"), is_absent.clone(), None),
        ("b", Some("third"), is_absent, Some(PRECONDITION_FAILED_CODE)),
    ]
    .into_iter()
    .map(|(key, value, condition, code)| {
        let write = BatchWrite { key: key.into(), value: value.map(Into::into) };
        (ConditionalWrite { write, condition }, code)
    })
    .unzip();
    let results = client.write_conditional_batch(&Vec::from_iter(&writes)).await.unwrap();
    let codes = results.iter().map(|result| result.as_ref().err().map(|error| &*error.code));
    assert_eq!(Vec::from_iter(codes), expected_codes);

    let found = client.get("a").await.unwrap().unwrap();
    assert_eq!(found.value, "new");
    assert_eq!(results[1].clone().unwrap_err().current_version, Some(found.version.clone()));
    for index in [0, 3] {
        assert_eq!(results[index].clone().unwrap().version, found.version, "write {index}");
    }
    assert_eq!(client.get("b").await.unwrap().unwrap().value, "second");
}

#[tokio::test]
async fn write_without_conditions_refuses_their_headers() {
    let cluster = Cluster::start_uninitialized(1).await;
    let client = cluster.get_client(0);
    for request_line in [
        "POST /v1/registry?station=a",
        "DELETE /v1/registry?station=a",
        "POST /v1/admin/clear?key=a",
        "POST /v1/admin/first-descriptor",
    ] {
        for header in ["If-Match: *", "If-None-Match: *", "Content-Encoding: gzip"] {
            let response = send_request_with_headers(&client, request_line, &[header], "{}").await;
            response.assert_error(400, "invalid_header", header.split(':').next().unwrap());
        }
    }
}

#[tokio::test]
async fn put_refuses_a_transfer_coding_that_stays_in_its_body() {
    let cluster = Cluster::start_uninitialized(1).await;
    let mut connection = Connection::open(&cluster.get_client(0)).await;
    connection.send_head("PUT /v1/kv/a", &["Transfer-Encoding: gzip, chunked"]).await;
    connection.send_chunk(b"").await;
    connection.read_response().await.assert_error(400, "invalid_header", "Transfer-Encoding");
}
