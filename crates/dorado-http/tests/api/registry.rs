//! The station registry, and the selection of stations by region.

use dorado_client::{BatchWrite, Client, RegionQuery, StationDetails, StationPage};
use dorado_core::{registry_key::format_registry_key, station_limits::WriteRate};
use dorado_net::{CredentialLimits, Scope};
use futures::{StreamExt, future::join_all, stream};

use crate::{
    cluster::{Cluster, LONG_TIMEOUT},
    raw_http::send_request,
};

fn create_details(latitude: f64, longitude: f64) -> StationDetails {
    StationDetails { latitude: Some(latitude), longitude: Some(longitude), ..Default::default() }
}

/// Returns the stations of all pages.
async fn list_names(client: &Client, query: &str) -> Vec<String> {
    let (mut names, mut next_key) = (Vec::new(), Some(String::new()));
    while let Some(start) = next_key {
        let request_line = format!("GET /v1/stations?timeout_ms=60000&start={start}&{query}");
        let response = send_request(client, &request_line, "").await;
        let page: StationPage = serde_json::from_slice(&response.body).unwrap();
        assert!(page.complete);
        names.extend(page.stations.into_iter().map(|station| station.station));
        next_key = page.next_key;
    }
    names
}

#[tokio::test]
async fn region_selects_stations_and_their_readings() {
    let mut cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    for (station, latitude, longitude) in [
        ("berlin", 52.52, 13.40),
        ("berlin-2", 52.56, 13.09),
        ("fiji-east", -16.8, -179.9),
        ("fiji-west", -16.8, 179.9),
        ("leipzig", 51.34, 12.37),
        ("pole", -89.9, -100.0),
    ] {
        client.update_station(station, &create_details(latitude, longitude)).await.unwrap();
    }
    for station in ["berlin", "leipzig", "unregistered"] {
        client.put(&format!("{station}/2020-01-01T00:00:00.000Z"), r#"{"$v":1}"#).await.unwrap();
    }
    for (query, expected) in [
        ("", "berlin-2 berlin fiji-east fiji-west leipzig pole unregistered"),
        ("near=52.5,13.3&radius=50km", "berlin-2 berlin"),
        ("near=-16.8,180&radius=20km", "fiji-east fiji-west"),
        ("near=-89.9,80&radius=25km", "pole"),
        ("bbox=179,-17,-179,-16", "fiji-east fiji-west"),
        ("bbox=0,-80,180,90", "berlin-2 berlin fiji-west leipzig"),
    ] {
        for limit in [1, 2, 1000] {
            let names = list_names(client, &format!("{query}&limit={limit}")).await;
            assert_eq!(names.join(" "), expected, "{query}");
        }
    }
    for query in
        ["near=52.5,13.3&radius=50km", "bbox=0,0,90,90&station=berlin&station=unregistered"]
    {
        let request_line =
            format!("GET /v1/readings?timeout_ms=60000&format=csv&start=berlin/2&{query}");
        let response = send_request(client, &request_line, "").await;
        assert_eq!(response.body, b"station,time\nberlin,2020-01-01T00:00:00.000Z\n");
    }

    cluster.peers.truncate(1);
    for path in ["stations", "readings"] {
        for query in ["near=0,0&radius=1km", "bbox=-180,-90,180,90"] {
            let request_line = format!("GET /v1/{path}?timeout_ms=200&start=m&{query}");
            let body = send_request(client, &request_line, "").await.parse_json();
            assert!(body["complete"] == false && body["missing"][0]["start"] == "m", "{body}");
        }
    }
}

#[tokio::test]
async fn dense_region_is_complete() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    let names = Vec::from_iter((0..300).map(|index| format!("{index:03}")));
    let register = async |name: &String| {
        client.update_station(name, &create_details(10.5, 10.5)).await.unwrap();
    };
    stream::iter(&names).for_each_concurrent(16, register).await;
    assert_eq!(
        list_names(client, "near=10.5,10.5&radius=1km&limit=200&no_times=true").await,
        names
    );
}

#[tokio::test]
async fn station_is_found_only_where_its_last_update_has_put_it() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    for _ in 0..5 {
        let moves = (0..4).map(async |index| {
            let details = create_details(f64::from(index % 2) * 10.0, 0.0);
            let result = cluster.get_client(index as usize).update_station("a", &details).await;
            // Concurrent writes of one key can hide the outcome of a conditional one.
            assert!(
                result.as_ref().err().is_none_or(|error| error.may_take_effect()),
                "{result:?}"
            );
        });
        join_all(moves).await;
        let details = client.list_stations("").await.unwrap().stations.remove(0).details.unwrap();
        for latitude in [0.0, 10.0] {
            let names = list_names(client, &format!("near={latitude},0&radius=1km")).await;
            assert_eq!(names.len(), usize::from(details.latitude == Some(latitude)));
        }
    }
    client.update_station("a", &create_details(20.0, 0.0)).await.unwrap();
    let name = Some("Garden".to_owned());
    let update = StationDetails { name: name.clone(), ..Default::default() };
    let expected = StationDetails { name, ..create_details(20.0, 0.0) };
    assert_eq!(client.update_station("a", &update).await.unwrap(), expected);
    let stored = client.get("/.registry/entry/a/").await.unwrap().unwrap().value;
    assert_eq!(
        stored,
        r#"{"version":1,"latitude":20.0,"longitude":0.0,"elevation":null,"name":"Garden"}"#
    );

    let index_key = "/.registry/11018000/a/";
    assert!(client.get(index_key).await.unwrap().is_some());
    assert_eq!(client.remove_station("a").await.unwrap(), expected);
    assert!(client.get(index_key).await.unwrap().is_none());
    // An interrupted update leaves such a key.
    client.put(index_key, "").await.unwrap();
    let region = RegionQuery { bbox: Some("-1,19,1,21".into()), ..Default::default() };
    assert_eq!(client.list_stations_in(&region, "").await.unwrap().stations, []);
}

/// A search reads the cells one after another, and may pass the new one before the move.
#[tokio::test]
async fn move_keeps_the_index_key_of_the_old_cell() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    for latitude in [20.0, 30.0] {
        client.update_station("a", &create_details(latitude, 0.0)).await.unwrap();
    }
    assert!(client.get("/.registry/11018000/a/").await.unwrap().is_some());
    assert!(list_names(client, "near=20,0&radius=1km").await.is_empty());
}

#[tokio::test]
async fn entry_that_a_batch_restores_without_its_index_key_is_in_its_region() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    let value = Some(r#"{"version":1,"latitude":20.0,"longitude":0.0}"#.into());
    let writes = ["other".into(), format_registry_key("entry", "a")]
        .map(|key| BatchWrite { key, value: value.clone() });
    let results = client.write_batch(&writes).await.unwrap();
    assert!(results.len() == 2 && results.iter().all(Result::is_ok), "{results:?}");
    assert_eq!(list_names(client, "near=20,0&radius=1km").await, ["a"]);
}

#[tokio::test]
async fn only_its_station_and_operators_change_an_entry() {
    let cluster = Cluster::start().await;
    let connect = |scope| {
        let token = cluster.root_key.issue_credential(scope).to_token();
        Client::new(cluster.get_client(0).get_address(), token).with_timeout(LONG_TIMEOUT)
    };
    let (station, details) = (connect(Scope::Station("a".into())), create_details(1.0, 2.0));
    assert_eq!(station.update_station("a", &details).await, Ok(details.clone()));
    for client in [connect(Scope::Station("b".into())), connect(Scope::Reader)] {
        assert_eq!(client.update_station("a", &details).await.unwrap_err().get_status(), Some(403));
        assert_eq!(client.remove_station("a").await.unwrap_err().get_status(), Some(403));
        for key in ["/.registry/entry/a/", "/.registry/entry/a/b/"] {
            assert_eq!(client.put(key, "").await.unwrap_err().get_status(), Some(403));
        }
    }
    for (body, expected) in [
        (r#"{"latitude": 91}"#, "latitude is 91"),
        (r#"{"lat": 1}"#, "latitude, longitude"),
        (r#"{"name": 1}"#, "expected a string"),
    ] {
        let response =
            send_request(&station, "POST /v1/registry?timeout_ms=60000&station=a", body).await;
        response.assert_error(400, "invalid_body", expected);
    }
    for (query, expected) in
        [("near=1,2", "`radius`"), ("near=1,2&radius=50", "50km"), ("bbox=1,4,3,2", "south")]
    {
        let response = send_request(&station, &format!("GET /v1/stations?{query}"), "").await;
        response.assert_error(400, "invalid_parameter", expected);
    }
}

#[tokio::test]
async fn region_names_the_closed_loss_of_an_entry_whose_index_key_remains() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    client.update_station("berlin", &create_details(52.52, 13.40)).await.unwrap();
    client.delete(&format_registry_key("entry", "berlin")).await.unwrap();
    let start = format_registry_key("entry", "b");
    let end = format_registry_key("entry", "c");
    let closure =
        serde_json::json!({"start": start, "end": end, "generation": 0, "unix_time_s": 9});
    let request_line = "POST /v1/admin/loss-closure?timeout_ms=60000";
    assert_eq!(send_request(client, request_line, &closure.to_string()).await.status, 200);
    for route in ["stations", "readings"] {
        let request_line = format!("GET /v1/{route}?timeout_ms=60000&near=52.5,13.3&radius=50km");
        let body = send_request(client, &request_line, "").await.parse_json();
        assert_eq!(body["closed_losses"][0]["start"], start, "{body}");
    }
}

#[tokio::test]
async fn coordinates_keep_every_digit() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    client.update_station("north", &create_details(52.178_078_198_464_476, 9.5)).await.unwrap();
    assert_eq!(list_names(client, "bbox=8,50,9.5,52.178078198464476").await, ["north"]);
}

#[tokio::test]
async fn long_value_is_no_entry() {
    let cluster = Cluster::start().await;
    let client = &cluster.get_client(0);
    let longest = StationDetails { name: Some("\u{1}".repeat(256)), ..create_details(1.0, 1.0) };
    client.update_station("a", &longest).await.unwrap();
    let nested = format!(r#"{{"version":1,"x":[{}0]}}"#, "[0],".repeat(100_000));
    client.put(&format_registry_key("entry", "b"), nested).await.unwrap();
    assert_eq!(list_names(client, "").await, ["a"]);
}

#[tokio::test]
async fn update_that_has_written_its_index_key_gets_no_4xx_status() {
    let cluster = Cluster::start().await;
    let rate =
        WriteRate { byte_count: 100.try_into().unwrap(), period_s: 86_400.try_into().unwrap() };
    let limits = CredentialLimits { rate: Some(rate), expiry_time_s: None };
    let credential = cluster.root_key.issue_limited_credential(Scope::Station("a".into()), limits);
    let address = cluster.get_client(0).get_address();
    let client = Client::new(address, credential.to_token()).with_timeout(LONG_TIMEOUT);
    let error = client.update_station("a", &create_details(1.0, 1.0)).await.unwrap_err();
    assert_eq!(error.get_status(), Some(503), "{error}");
    assert!(error.to_string().contains("may write 100 bytes"), "{error}");
}
