//! The list of stations.

use dorado_client::{BatchWrite, Client, StationPage, Timestamp, format_reading_key};

use crate::{cluster::Cluster, raw_http::send_request};

async fn fetch_page(client: &Client, query: &str) -> StationPage {
    let response = send_request(client, &format!("GET /v1/stations?{query}"), "").await;
    serde_json::from_slice(&response.body).unwrap()
}

#[tokio::test]
async fn pages_list_each_station_once() {
    let mut cluster = Cluster::start().await;
    let client = cluster.get_client(0);
    let mut keys = vec!["/x".to_owned(), "a".into(), "a0".into(), "config/name".into()];
    keys.extend(["b/meta", "b/-", "b/1", "b/1999", "z/2999-01-01T00:00:00.000Z"].map(String::from));
    keys.extend((0..40).map(|index| format!("b{index}")));
    for (station, reading_count) in [("a", 100), ("a-1", 1), ("b", 3), ("deleted", 1), ("z", 50)] {
        let times = (0..reading_count).map(|second| Timestamp::from_second(second).unwrap());
        keys.extend(times.map(|time| format_reading_key(station, time)));
    }
    let writes: Vec<_> =
        keys.into_iter().map(|key| BatchWrite { key, value: Some("".into()) }).collect();
    assert!(client.write_batch(&writes).await.unwrap().iter().all(Result::is_ok));
    client.delete("deleted/1970-01-01T00:00:00.000Z").await.unwrap();

    let page = fetch_page(&client, "timeout_ms=60000").await;
    assert!(page.complete && page.next_key.is_none());
    let rows: Vec<_> = (page.stations.iter())
        .map(|row| (&*row.station, row.first_time.as_deref(), row.last_time.as_deref()))
        .collect();
    let first = Some("1970-01-01T00:00:00.000Z");
    let expected = [
        ("a-1", first, first),
        ("a", first, Some("1970-01-01T00:01:39.000Z")),
        ("b", first, Some("1970-01-01T00:00:02.000Z")),
        ("config", None, None),
        ("z", first, Some("1970-01-01T00:00:49.000Z")),
    ];
    assert_eq!(rows, expected);

    for limit in [1, 2] {
        let (mut stations, mut next_key) = (Vec::new(), Some(String::new()));
        while let Some(start) = next_key {
            let query =
                format!("timeout_ms=60000&limit={limit}&start={}", start.replace('\0', "%00"));
            let page = fetch_page(&client, &query).await;
            assert!(page.complete && page.stations.len() <= limit);
            stations.extend(page.stations);
            next_key = page.next_key;
        }
        assert_eq!(stations, page.stations);
    }

    cluster.peers.truncate(1);
    let page = fetch_page(&client, "timeout_ms=200").await;
    assert!(!page.complete && !page.missing.is_empty());
}
