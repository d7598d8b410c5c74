//! Values at and beyond the limits of a reading harm no other station's answers.

use dorado_client::{BatchWrite, Client, Timestamp, format_reading_key};
use serde_json::{Value, json};

use crate::{
    cluster::Cluster,
    raw_http::{send_request, send_request_with_headers},
};

const TARGET: &str = "GET /v1/readings?timeout_ms=60000";

/// Returns a reading whose fields have the numbers in `indexes` in their names.
fn encode_fields(indexes: std::ops::Range<usize>) -> String {
    let members: String = indexes.map(|index| format!(r#","f{index:06}":1"#)).collect();
    format!(r#"{{"$v":1{members}}}"#)
}

/// Writes `values` at intervals of `interval_s`.
async fn write_readings(client: &Client, station: &str, interval_s: i64, values: Vec<String>) {
    let create_write = |(index, value): (i64, String)| BatchWrite {
        key: format_reading_key(station, Timestamp::from_second(index * interval_s).unwrap()),
        value: Some(value.into()),
    };
    let writes: Vec<_> = (0..).zip(values).map(create_write).collect();
    for batch in writes.chunks(1000) {
        assert!(client.write_batch(batch).await.unwrap().iter().all(Result::is_ok));
    }
}

async fn fetch_rows(client: &Client, query: &str) -> Vec<Value> {
    let mut body = send_request(client, &format!("{TARGET}&{query}"), "").await.parse_json();
    assert_eq!(body["complete"], true, "{}", body["missing"]);
    serde_json::from_value(body["readings"].take()).unwrap()
}

async fn start_with_ordinary_station() -> Cluster {
    let cluster = Cluster::start().await;
    let value = r#"{"$v":1,"tempf[degF]":41}"#.to_owned();
    write_readings(&cluster.get_client(0), "z", 1, vec![value]).await;
    cluster
}

/// Checks that each table has the field of the station `z` in a column.
async fn check_tables(client: &Client, query: &str) {
    for format in ["arrow", "parquet", "csv"] {
        let response = send_request(client, &format!("{TARGET}&{query}&format={format}"), "").await;
        let text = String::from_utf8_lossy(&response.body);
        assert_eq!(response.status, 200, "{format}: {text}");
        assert!(text.contains("tempf[degF]"), "{format}");
        assert!(format != "csv" || text.ends_with(",41\n"));
    }
}

#[tokio::test]
async fn value_beyond_a_limit_is_returned_without_parsing() {
    let cluster = start_with_ordinary_station().await;
    let client = &cluster.get_client(0);
    let values = [
        encode_fields(0..4097),
        format!(r#"{{"$v":1,"a[{}]":1}}"#, "^".repeat(600)),
        format!(r#"{{"$v":1,"tempf[degF]":41,"note":"{}"}}"#, "x".repeat(1 << 20)),
    ];
    for (station, value) in ["a", "b", "c"].into_iter().zip(&values) {
        write_readings(client, station, 1, vec![value.clone()]).await;
    }
    let rows = fetch_rows(client, "latest=true&units=metric").await;
    assert!(rows.iter().zip(&values).all(|(row, value)| row["$text"] == **value));
    assert_eq!(rows[3]["temperature[degC]"], 5);
    assert_eq!(fetch_rows(client, "aggregate=mean&every=day").await.len(), 1);
    check_tables(client, "latest=true").await;
}

#[tokio::test]
async fn escapes_of_the_longest_value_do_not_exceed_the_limit_of_a_table() {
    let cluster = start_with_ordinary_station().await;
    let client = &cluster.get_client(0);
    write_readings(client, "a", 1, vec!["\"".repeat(dorado_core::MAX_VALUE_BYTES)]).await;
    check_tables(client, "latest=true").await;
}

#[tokio::test]
async fn station_with_ever_new_fields_leaves_columns_for_others() {
    let cluster = start_with_ordinary_station().await;
    let client = &cluster.get_client(0);
    let values = (0..60).map(|index| encode_fields(100 * index..100 * (index + 1)));
    write_readings(client, "a", 1, values.collect()).await;
    check_tables(client, "").await;

    let headers = ["Accept: application/x-dorado-reading-columns-v1"];
    let frames = send_request_with_headers(client, TARGET, &headers, "").await.body;
    assert_eq!(String::from_utf8_lossy(&frames).matches(r#"{"name":"f0"#).count(), 2000);

    let rows = fetch_rows(client, "aggregate=max&every=day").await;
    let row = &rows[0];
    assert_eq!(
        (&row["f002047_max"], &row["omitted_value_count"]),
        (&json!(1), &json!(6000 - 2048))
    );
}

#[tokio::test]
async fn statistics_of_a_valid_reading_have_their_own_limits() {
    let cluster = start_with_ordinary_station().await;
    let client = &cluster.get_client(0);
    let label = "x".repeat(512);
    write_readings(client, "a", 1, vec![encode_fields(0..1364)]).await;
    write_readings(client, "b", 1, vec![format!(r#"{{"$v":1,"{label}":2}}"#)]).await;
    write_readings(client, "c", 1, vec![encode_fields(0..2048)]).await;
    let query = "aggregate=mean&aggregate=min&aggregate=max&every=day";
    let rows = fetch_rows(client, query).await;
    assert_eq!(rows[1][format!("{label}_mean")], 2);
    assert_eq!(rows[2]["f002047_min"], 1);
    for media_type in ["text/csv", "application/x-dorado-reading-columns-v1"] {
        let (request_line, header) = (format!("{TARGET}&{query}"), format!("Accept: {media_type}"));
        let body = send_request_with_headers(client, &request_line, &[&header], "").await.body;
        let text = String::from_utf8_lossy(&body);
        assert!(text.contains("tempf_mean") && !text.contains("$text"), "{media_type}");
    }
}

#[tokio::test]
async fn key_of_the_year_0_is_no_reading() {
    let cluster = start_with_ordinary_station().await;
    let client = &cluster.get_client(0);
    for year in ["0000", "0001"] {
        client.put(&format!("a/{year}-01-01T00:00:00.000Z"), r#"{"$v":1}"#).await.unwrap();
    }
    let first_time = "0001-01-01T00:00:00.000Z";
    for query in ["", "aggregate=mean&every=day&time_zone=%2B05:30"] {
        assert_eq!(fetch_rows(client, query).await[0]["time"], first_time, "{query}");
    }
    let page = send_request(client, "GET /v1/stations?timeout_ms=60000", "").await.parse_json();
    assert_eq!(page["stations"][0]["first_time"], first_time);
}

/// The rows have 12 MB, and reads have a budget of 10 MiB.
#[tokio::test]
async fn statistics_that_exceed_the_memory_budget_are_streamed() {
    let cluster = Cluster::start().await;
    write_readings(&cluster.get_client(0), "a", 3600, vec![encode_fields(0..100); 2500]).await;
    let limits = dorado_http::ServerLimits { max_read_bytes: 10 << 20, ..Default::default() };
    let client = &cluster.peers[0].serve_with_limits(limits).await;
    let query = "station=a&aggregate=mean&aggregate=min&aggregate=max&every=hour";
    let rows = fetch_rows(client, query).await;
    assert_eq!(rows.len(), 2500);
    assert!(rows.iter().all(|row| row["reading_count"] == 1 && row["f000099_max"] == 1));
    assert!(rows.is_sorted_by(|left, right| left["time"].as_str() < right["time"].as_str()));
}

/// A table that waited for room for the largest one would block all others, which hold that room.
#[tokio::test]
async fn table_counts_for_its_own_length() {
    let cluster = start_with_ordinary_station().await;
    let limits = dorado_http::ServerLimits { max_read_bytes: 8 << 20, ..Default::default() };
    let client = &cluster.peers[0].serve_with_limits(limits).await;
    check_tables(client, "station=z").await;

    // The rows have 100 KB, and their null cells 16 MB.
    write_readings(client, "a", 1, vec![encode_fields(0..2000)]).await;
    write_readings(client, "b", 1, vec![encode_fields(0..1); 1000]).await;
    let request_line = format!("{TARGET}&station=a&station=b&format=arrow");
    send_request(client, &request_line, "").await.assert_error(503, "overloaded", "bytes");
    assert_eq!(send_request(&cluster.get_client(0), &request_line, "").await.status, 200);
}

/// The budget has no room for a read ahead, nor for the value of the station `b`.
#[tokio::test]
async fn later_station_without_memory_is_missing() {
    let cluster = start_with_ordinary_station().await;
    write_readings(&cluster.get_client(0), "a", 1, vec![encode_fields(0..1)]).await;
    write_readings(&cluster.get_client(0), "b", 1, vec!["x".repeat(9 << 20)]).await;
    let limits = dorado_http::ServerLimits { max_read_bytes: 8 << 20, ..Default::default() };
    let client = &cluster.peers[0].serve_with_limits(limits).await;
    let request_line = "GET /v1/readings?timeout_ms=10000&station=a&station=b&station=z";
    let body = send_request(client, request_line, "").await.parse_json();
    assert_eq!((&body["complete"], &body["count"]), (&json!(false), &json!(2)), "{body}");
    let [gap] = &body["missing"].as_array().unwrap()[..] else { panic!("{body}") };
    assert!(gap["start"].as_str().unwrap().starts_with("b/"), "{gap}");
    assert!(gap["reason"].as_str().unwrap().contains("overloaded"), "{gap}");
}

/// The API's runtime has one blocking thread, and it is occupied.
#[test]
fn table_needs_no_blocking_thread_of_the_store() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let cluster = start_with_ordinary_station().await;
        check_tables(&cluster.peers[0].serve_with_limits(Default::default()).await, "").await;
    });
}

/// A known issue: the null cells of one wide reading count toward the limit of the table.
#[tokio::test]
#[should_panic(expected = "has at most 33554432 bytes")]
async fn wide_reading_leaves_room_for_the_rows_of_others() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    write_readings(client, "a", 1, vec![encode_fields(0..2048)]).await;
    write_readings(client, "z", 1, vec![r#"{"$v":1,"tempf[degF]":41}"#.into(); 2500]).await;
    check_tables(client, "").await;
}
