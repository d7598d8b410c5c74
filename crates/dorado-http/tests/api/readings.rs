//! Questions about the readings of many stations.

use std::io::Read;

use dorado_client::{BatchWrite, Client, ReadingsQuery, Timestamp, format_reading_key};
use serde_json::{Value, json};

use crate::{
    cluster::Cluster,
    raw_http::{send_request, send_request_with_headers},
};

const TARGET: &str = "GET /v1/readings?timeout_ms=60000";

async fn start_with_readings() -> Cluster {
    let cluster = Cluster::start().await;
    let mut rows = vec![
        ("a/2020-01-01T00:00:00.000Z".to_owned(), r#""tempf[degF]":32,"humidity[%]":50"#),
        ("a/2020-01-01T12:00:00.000Z".into(), r#""tempf[degF]":50,"humidity[%]":60"#),
        ("a/2020-01-02T00:00:00.000Z".into(), r#""tempf[degF]":68"#),
        ("a/2099-01-01T00:00:00.000Z".into(), r#""tempf[degF]":0"#),
        ("a,1/2020-01-01T06:00:00.000Z".into(), r#""temp[°C]":7"#),
        ("config/1".into(), r#""size":1"#),
    ];
    // These sort after the station's readings, and are none.
    rows.extend((0..20).map(|index| (format!("a,1/2021-{index}"), r#""size":1"#)));
    let create_write =
        |(key, members)| BatchWrite { key, value: Some(format!(r#"{{"$v":1,{members}}}"#).into()) };
    let writes: Vec<_> = rows.into_iter().map(create_write).collect();
    assert!(cluster.get_client(0).write_batch(&writes).await.unwrap().iter().all(Result::is_ok));
    cluster
}

async fn fetch_rows(client: &Client, query: &str) -> Value {
    let mut body = send_request(client, &format!("{TARGET}&{query}"), "").await.parse_json();
    assert_eq!(body["complete"], true, "{body}");
    assert_eq!(body["count"], body["readings"].as_array().unwrap().len());
    body["readings"].take()
}

#[tokio::test]
async fn questions_span_stations_and_units() {
    let cluster = start_with_readings().await;
    let client = &cluster.get_client(1);
    let daily_means = json!([
        {"station": "a,1", "time": "2020-01-01T00:00:00.000Z", "reading_count": 1, "temperature_mean[degC]": 7},
        {"station": "a", "time": "2020-01-01T00:00:00.000Z", "reading_count": 2, "temperature_mean[degC]": 5},
        {"station": "a", "time": "2020-01-02T00:00:00.000Z", "reading_count": 1, "temperature_mean[degC]": 20},
    ]);
    let query = "until=2021-01-01&units=metric&field=temperature&aggregate=mean&every=day";
    assert_eq!(fetch_rows(client, query).await, daily_means);
    let stations = "station=a&station=absent&station=a,1&station=a";
    assert_eq!(fetch_rows(client, &format!("{query}&{stations}")).await, daily_means);

    let latest = json!([
        {"station": "a,1", "time": "2020-01-01T06:00:00.000Z", "temp[°C]": 7},
        {"station": "a", "time": "2020-01-02T00:00:00.000Z", "tempf[degF]": 68},
    ]);
    assert_eq!(fetch_rows(client, "latest=true").await, latest);
    assert_eq!(fetch_rows(client, "latest=true&start=a/&end=a0").await, json!([latest[1]]));
    assert_eq!(fetch_rows(client, "latest=true&last=1h").await, json!([]));

    let period = "since=2020-01-01T07:00%2B01:00&until=2020-01-02&field=humidity";
    let expected = json!([
        {"station": "a,1", "time": "2020-01-01T06:00:00.000Z"},
        {"station": "a", "time": "2020-01-01T12:00:00.000Z", "humidity[%]": 60},
    ]);
    assert_eq!(fetch_rows(client, period).await, expected);

    let expected = "station,time,humidity[%]\n\"a,1\",2020-01-01T06:00:00.000Z,\na,2020-01-01T12:00:00.000Z,60\n";
    let request_line = format!("{TARGET}&{period}");
    let headers = ["Accept: text/csv", "Accept-Encoding: br, gzip"];
    let response = send_request_with_headers(client, &request_line, &headers, "").await;
    assert_eq!(response.headers["content-encoding"], "gzip");
    let mut text = String::new();
    flate2::read::GzDecoder::new(&response.body[..]).read_to_string(&mut text).unwrap();
    assert_eq!(text, expected);
    let headers = ["Accept-Encoding: gzip;q=0"];
    let response =
        send_request_with_headers(client, &(request_line + "&format=csv"), &headers, "").await;
    assert_eq!(response.body, expected.as_bytes());
}

#[tokio::test]
async fn unreadable_keys_make_every_answer_incomplete() {
    let mut cluster = start_with_readings().await;
    let client = &cluster.get_client(0);
    cluster.peers.truncate(1);
    for query in
        ["last=1h", "station=a", "station=a&latest=true", "station=a&aggregate=max&every=hour"]
    {
        let request_line = format!("GET /v1/readings?timeout_ms=200&{query}");
        let body = send_request(client, &request_line, "").await.parse_json();
        assert!(body["complete"] == false && body["missing"][0]["start"].is_string(), "{body}");
        for format in ["csv", "arrow", "parquet"] {
            let response =
                send_request(client, &format!("{request_line}&format={format}"), "").await;
            response.assert_error(503, "unavailable", "format=json");
        }
    }
}

#[tokio::test]
async fn invalid_question_names_its_parameter() {
    let cluster = Cluster::start_uninitialized(1).await;
    for (query, expected) in [
        ("station=", "station is empty"),
        ("station=a/b", "contains `/`"),
        ("last=30", "`last`"),
        ("last=18446744073709551615s+1000ms", "`last`"),
        ("since=07/01/2027", "`since`"),
        ("last=1d&since=2027-01-07", "mutually exclusive"),
        ("since=2027-01-08&until=2027-01-07", "after its end"),
        ("units=si", "metric, us"),
        ("aggregate=median&every=day", "mean, min, max"),
        ("aggregate=mean", "requires `every`"),
        ("every=day", "requires `aggregate`"),
        ("aggregate=mean&every=day&latest=true", "mutually exclusive"),
        ("aggregate=mean&every=day&time_zone=Mars", "`time_zone`"),
        ("format=xml", "json, csv, arrow or parquet"),
    ] {
        let response = send_request(&cluster.get_client(0), &format!("{TARGET}&{query}"), "").await;
        response.assert_error(400, "invalid_parameter", expected);
    }
}

#[tokio::test]
async fn bound_between_two_milliseconds_is_rounded_up() {
    let cluster = start_with_readings().await;
    let query = ReadingsQuery {
        stations: vec!["a".into()],
        since: "2020-01-01T00:00:00.0005Z".parse().ok(),
        until: "2020-01-01T12:00:00.0005Z".parse().ok(),
        ..Default::default()
    };
    let mut scan = cluster.get_client(0).query_readings(&query).await.unwrap();
    assert_eq!(scan.read_record().await.unwrap().unwrap().key, "a/2020-01-01T12:00:00.000Z");
    assert!(scan.read_record().await.unwrap().is_none());
}

/// A scan for statistics ends after 10,000 readings, which is within the third hour.
#[tokio::test]
async fn bucket_that_spans_two_scans_has_one_row() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    let create_write = |second| BatchWrite {
        key: format_reading_key("a", Timestamp::from_second(second).unwrap()),
        value: Some(format!(r#"{{"$v":1,"x":{second}}}"#).into()),
    };
    let writes: Vec<_> = (0..10_800).map(create_write).collect();
    for batch in writes.chunks(2000) {
        assert!(client.write_batch(batch).await.unwrap().iter().all(Result::is_ok));
    }
    let create_row = |hour: u32| {
        let time = format!("1970-01-01T0{hour}:00:00.000Z");
        json!({"station": "a", "time": time, "reading_count": 3600, "x_mean": f64::from(hour * 3600) + 1799.5})
    };
    let rows = fetch_rows(client, "aggregate=mean&every=hour").await;
    assert_eq!(rows, json!([0, 1, 2].map(create_row)));
}

/// A quarter of the budget, which is the limit of read-ahead, has room for about one station.
#[tokio::test]
async fn question_is_complete_within_a_small_memory_budget() {
    let cluster = Cluster::start().await;
    let create_write = |index| BatchWrite {
        key: format!("{index:02}/2020-01-01T00:00:00.000Z"),
        value: Some(r#"{"$v":1,"x":1}"#.into()),
    };
    let writes: Vec<_> = (0..40).map(create_write).collect();
    assert!(cluster.get_client(0).write_batch(&writes).await.unwrap().iter().all(Result::is_ok));
    let limits = dorado_http::ServerLimits { max_read_bytes: 16 << 20, ..Default::default() };
    let client = &cluster.peers[0].serve_with_limits(limits).await;
    for query in ["units=us", "latest=true", "aggregate=max&every=day"] {
        assert_eq!(fetch_rows(client, query).await.as_array().unwrap().len(), 40, "{query}");
    }
}

#[tokio::test]
async fn table_that_overlaps_a_closed_loss_needs_consent() {
    let cluster = start_with_readings().await;
    let client = &cluster.get_client(0);
    let closure = r#"{"start": "", "generation": 0, "unix_time_s": 9}"#;
    let request_line = "POST /v1/admin/loss-closure?timeout_ms=60000";
    assert_eq!(send_request(client, request_line, closure).await.status, 200);
    let response = send_request(client, &format!("{TARGET}&format=csv"), "").await;
    response.assert_error(409, "rejected", "allow_losses=true");
    let request_line = format!("{TARGET}&format=csv&allow_losses=true");
    assert_eq!(send_request(client, &request_line, "").await.status, 200);
}

#[tokio::test]
async fn bounds_within_a_bucket_select_all_of_it() {
    let cluster = start_with_readings().await;
    let query = "field=tempf&aggregate=mean&every=day&start=a/2020-01-01T06&end=a/2020-01-01T18";
    let expected = json!([
        {"station": "a", "time": "2020-01-01T00:00:00.000Z", "reading_count": 2, "tempf_mean[degF]": 41},
    ]);
    assert_eq!(fetch_rows(&cluster.get_client(0), query).await, expected);
}

#[tokio::test]
async fn client_asks_about_more_stations_than_fit_in_a_url() {
    let cluster = start_with_readings().await;
    let absent_stations = (0..400).map(|index| format!("a-{index:03} {}", "ü".repeat(10)));
    let stations = ["a".into(), "a,1".into()].into_iter().chain(absent_stations).collect();
    let query = ReadingsQuery { stations, latest: true, ..Default::default() };
    let scan = cluster.get_client(0).query_readings(&query).await.unwrap();
    let (records, summary) = scan.collect_records().await.unwrap();
    let keys = Vec::from_iter(records.iter().map(|record| &record.key[..8]));
    assert_eq!((keys, summary.count, summary.complete), (vec!["a,1/2020", "a/2020-0"], 2, true));
}
