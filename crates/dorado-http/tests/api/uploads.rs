//! Station uploads.

use std::{
    io::Write,
    sync::Arc,
    time::{Duration, Instant},
};

use dorado_client::{Client, ScanParameters, Timestamp};
use dorado_http::{
    SpoolOptions, UploadStatistics, count_spooled_uploads, count_undecided_uploads,
    get_undecided_path,
};
use dorado_net::{LoginRecord, Scope, StationLogin, StationLogins};
use serde_json::json;
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::{
    cluster::{API_TOKEN, Cluster, LONG_TIMEOUT, Peer, wait_until},
    raw_http::{Connection, send_request},
};

const UPDATE: &str = "GET /weatherstation/updateweatherstation.php?action=updateraw";
const LOGIN: &str = "ID=8812&PASSWORD=correct%20horse";

struct Fixture {
    cluster: Cluster,
    /// Only its address is used.
    console: Client,
    /// The same, for another peer.
    other_console: Client,
    directory: TempDir,
}

/// Starts a listener with the logins of `directory` and the spool `spool-{index}`. It runs on peer 0, to
/// which a copy of `spool-0` belongs, except that `spool-1` is that of peer 1.
async fn start_listener(cluster: &Cluster, directory: &TempDir, index: usize) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let console = Client::new(listener.local_addr().unwrap(), "");
    let logins = StationLogins::new(directory.path().into());
    let path = directory.path().join(format!("spool-{index}"));
    let options = SpoolOptions { path, max_disk_bytes: 24_000 };
    let node = cluster.peers[usize::from(index == 1)].node.clone();
    tokio::spawn(dorado_http::serve_uploads(
        listener,
        node,
        logins,
        options,
        0,
        Default::default(),
    ));
    console
}

impl Fixture {
    async fn start() -> Fixture {
        let (cluster, directory) = (Cluster::start().await, TempDir::new().unwrap());
        let logins = StationLogins::new(directory.path().into());
        for (station, login) in [
            ("8812", StationLogin::Password { station: "8812", password: "correct horse" }),
            ("garden", StationLogin::Passkey("0123456789ABCDEF")),
        ] {
            let credential = cluster.root_key.issue_credential(Scope::Station(station.into()));
            let record = LoginRecord::new(login, credential);
            std::fs::write(logins.get_record_path(login), record.to_text()).unwrap();
        }
        let console = start_listener(&cluster, &directory, 0).await;
        let other_console = start_listener(&cluster, &directory, 1).await;
        Fixture { cluster, console, other_console, directory }
    }

    async fn assert_reply(&self, request_line: &str, body: &str, status: u16, start: &str) {
        let response = send_request(&self.console, request_line, body).await;
        let text = String::from_utf8(response.body).unwrap();
        assert!(response.status == status && text.starts_with(start), "{request_line}: {text}");
        assert!(!text.contains("horse"), "{text}");
    }

    /// Returns each key and value, separated by a space.
    async fn list_records(&self) -> Vec<String> {
        let scan = self.cluster.get_client(0).scan(&ScanParameters::default()).await.unwrap();
        let (records, summary) = scan.collect_records().await.unwrap();
        assert!(summary.complete);
        let records = records.into_iter();
        records.map(|record| record.key + " " + str::from_utf8(&record.value).unwrap()).collect()
    }
}

#[tokio::test]
async fn both_protocols_store_readings_without_secrets() {
    let fixture = Fixture::start().await;
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2016-1-4+21:2:35&tempf=41.50&dewptf=-9999");
    fixture.assert_reply(&update, "", 200, "success").await;
    let start_time = Timestamp::now();
    let form = "PASSKEY=0123456789abcdef&stationtype=GW1000&dateutc=now&humidity=081";
    fixture.assert_reply("POST /data/report/", form, 200, "success").await;

    let [first, second] = &fixture.list_records().await[..] else { panic!("expected 2 records") };
    assert_eq!(first, r#"8812/2016-01-04T21:02:35.000Z {"$v":1,"tempf[degF]":41.5}"#);
    let (time, value) = second.strip_prefix("garden/").unwrap().split_once(' ').unwrap();
    assert_eq!(value, r#"{"$v":1,"humidity[%]":81,"stationtype":"GW1000"}"#);
    let expected_times = start_time.as_millisecond()..=Timestamp::now().as_millisecond();
    assert!(expected_times.contains(&time.parse::<Timestamp>().unwrap().as_millisecond()));
}

#[tokio::test]
async fn parameters_follow_any_path_that_the_owner_typed() {
    let fixture = Fixture::start().await;
    let paths = ["/wx.php", "/report/", "", "wx.php?", "/my station?", "/a??", "/a&", "/a#?", "?"];
    for (minute, path) in paths.iter().enumerate() {
        let request_line = format!("GET {path}{LOGIN}&dateutc=2027-01-07 15:0{minute}:00&UV=1");
        fixture.assert_reply(&request_line, "", 200, "success").await;
    }
    for request_line in ["POST data/report/", "POST ", "POST http://127.0.0.1/data"] {
        let form = "PASSKEY=0123456789ABCDEF&dateutc=2027-01-07+15:00:00&UV=1";
        fixture.assert_reply(request_line, form, 200, "success").await;
    }
    let keys = (0..paths.len()).map(|minute| format!("8812/2027-01-07T15:0{minute}:00.000Z"));
    let keys = keys.chain(["garden/2027-01-07T15:00:00.000Z".into()]);
    let expected: Vec<_> = keys.map(|key| key + r#" {"$v":1,"UV":1}"#).collect();
    assert_eq!(fixture.list_records().await, expected);
}

#[tokio::test]
async fn repeated_upload_is_stored_once_and_another_with_its_time_is_kept() {
    let fixture = Fixture::start().await;
    for value in [1, 1, 2, 2, 1] {
        let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV={value}");
        fixture.assert_reply(&update, "", 200, "success").await;
    }
    let expected = [
        r#"8812/2027-01-07T15:00:00.000Z {"$v":1,"UV":1}"#,
        r#"8812/2027-01-07T15:00:00.001Z {"$v":1,"UV":2}"#,
    ];
    assert_eq!(fixture.list_records().await, expected);
}

#[tokio::test]
async fn repeated_upload_is_stored_once_after_the_deletion_of_another_with_its_time() {
    let fixture = Fixture::start().await;
    let upload_reading = async |value: u32| {
        let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV={value}");
        wait_until("the upload succeeds", async || {
            send_request(&fixture.console, &update, "").await.status == 200
        })
        .await;
    };
    upload_reading(1).await;
    upload_reading(2).await;
    fixture.cluster.get_client(0).delete("8812/2027-01-07T15:00:00.000Z").await.unwrap();
    upload_reading(2).await;
    assert_eq!(fixture.list_records().await, [r#"8812/2027-01-07T15:00:00.001Z {"$v":1,"UV":2}"#]);
}

#[tokio::test]
async fn concurrent_uploads_through_two_peers_are_all_kept() {
    let fixture = Fixture::start().await;
    let upload_reading = async |number: usize| {
        let console = [&fixture.console, &fixture.other_console][number % 2];
        let update =
            format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:{}&UV={number}", number / 2);
        wait_until("the upload succeeds", async || {
            send_request(console, &update, "").await.status == 200
        })
        .await;
    };
    for number in (0..10).step_by(2) {
        tokio::join!(upload_reading(number), upload_reading(number + 1));
    }
    let records = fixture.list_records().await;
    for number in 0..10 {
        let field = format!(r#""UV":{number}}}"#);
        assert!(
            records.iter().any(|record| record.ends_with(&field)),
            "{number} is not in {records:?}"
        );
    }
}

#[tokio::test]
async fn refused_uploads_get_no_success_and_store_nothing() {
    let mut fixture = Fixture::start().await;
    for login in
        ["ID=8812&PASSWORD=wrong+horse", "ID=garden&PASSWORD=correct+horse", "ID=8812", "PASSKEY=0"]
    {
        fixture.assert_reply(&format!("{UPDATE}&{login}&UV=1"), "", 401, "INVALIDPASSWORDID").await;
    }
    let update = format!("{UPDATE}&{LOGIN}");
    fixture.assert_reply(&format!("{update}&dateutc=2027-13-40"), "", 400, "ERROR: dateutc").await;
    fixture.assert_reply("POST /data/report/", &"x".repeat(20_000), 413, "ERROR").await;
    fixture.assert_reply("POST /data/report/", &"x=1&".repeat(600), 413, "ERROR").await;
    fixture.assert_reply("GET /v1/scan", "", 401, "INVALIDPASSWORDID").await;
    assert_eq!(fixture.list_records().await, [""; 0]);

    // With 11 holders the key can be read, but not written.
    fixture.cluster.peers.truncate(11);
    fixture.assert_reply(&format!("{update}&UV=1"), "", 503, "ERROR").await;
}

#[tokio::test]
async fn upload_is_stored_although_its_client_closes_after_sending() {
    let fixture = Fixture::start().await;
    let start_upload = async |second: u32| {
        let mut connection = Connection::open(&fixture.console).await;
        let request_line = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:{second}&UV=1");
        connection.send_head(&request_line, &[]).await;
        connection
    };
    let mut half_closed = start_upload(10).await;
    half_closed.finish_sending().await;
    assert_eq!(half_closed.read_response().await.body, b"success\n");
    drop(start_upload(20).await);
    wait_until("both readings are stored", async || fixture.list_records().await.len() == 2).await;
}

#[tokio::test]
async fn unfinished_headers_over_the_limit_are_refused() {
    let fixture = Fixture::start().await;
    let mut connection = Connection::open(&fixture.console).await;
    let head = format!("{UPDATE}&{LOGIN}&UV=1 HTTP/1.1\r\nPadding: ");
    connection.send_bytes(format!("{head:x<32769}")).await;
    assert_eq!(connection.read_response().await.status, 431);
}

#[tokio::test]
async fn reply_says_whether_the_reading_is_spooled() {
    let mut fixture = Fixture::start().await;
    let large_update = format!("{UPDATE}&{LOGIN}&note={}", "x".repeat(9000));
    fixture.assert_reply(&large_update, "", 200, "success").await;
    fixture.cluster.peers.truncate(8);
    for (update, expected) in [
        (format!("{UPDATE}&{LOGIN}&UV=1"), "has spooled the reading"),
        (large_update, "the spool is full"),
    ] {
        let response = send_request(&fixture.console, &(update + "&realtime=1"), "").await;
        let text = String::from_utf8(response.body).unwrap();
        assert!(response.status == 503 && text.contains(expected), "{text}");
    }
    assert_eq!(count_spooled_uploads(&fixture.directory.path().join("spool-0")).unwrap(), 1);
}

#[tokio::test]
async fn replay_after_a_crash_at_any_record_repeats_no_reading_and_undoes_no_delete() {
    let fixture = Fixture::start().await;
    let get_path = |index: usize| fixture.directory.path().join(format!("spool-{index}"));
    for value in [1, 2] {
        let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV={value}");
        fixture.assert_reply(&update, "", 200, "success").await;
    }
    fixture.cluster.get_client(0).delete("8812/2027-01-07T15:00:00.000Z").await.unwrap();
    let expected = [format!("8812/2027-01-07T15:00:00.001Z {}", json!({"$v": 1, "UV": 2}))];

    let contents = std::fs::read_to_string(get_path(0)).unwrap();
    let records: Vec<_> = contents.trim().lines().collect();
    let read_base = async || {
        let keys = vec!["8812/2027-01-07T15:00:00.001Z".into()];
        fixture.cluster.get_client(0).read_bases(keys).await.unwrap().remove(0).base
    };
    let expected_base = read_base().await;
    // The first write is sent after the format version, the upload and its attempt.
    assert!(records.len() >= 7);
    for record_count in 3..=records.len() {
        let path = get_path(record_count);
        std::fs::write(&path, records[..record_count].join("\n")).unwrap();
        start_listener(&fixture.cluster, &fixture.directory, record_count).await;
        wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
        assert_eq!(fixture.list_records().await, expected, "after {record_count} records");
        assert_eq!(read_base().await, expected_base, "after {record_count} records");
    }
}

#[tokio::test]
async fn spooled_upload_whose_credential_is_refused_later_is_set_aside() {
    let fixture = Fixture::start().await;
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV=1");
    fixture.assert_reply(&update, "", 200, "success").await;
    let contents = std::fs::read_to_string(fixture.directory.path().join("spool-0")).unwrap();
    let mut records: Vec<_> = contents.trim().lines().take(2).map(String::from).collect();
    let mut record: serde_json::Value = serde_json::from_str(&records[1][16..]).unwrap();
    // The credential may not write this station's keys.
    record["added"]["upload"]["station"] = "9".into();
    records[1] = format_spool_record(record);
    let path = fixture.directory.path().join("spool-2");
    std::fs::write(&path, records.join("\n")).unwrap();
    start_listener(&fixture.cluster, &fixture.directory, 2).await;
    wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
    assert_eq!(count_undecided_uploads(&path).unwrap(), 1);
}

fn format_spool_record(record: serde_json::Value) -> String {
    let json = record.to_string();
    format!("{}{json}", &blake3::hash(json.as_bytes()).to_hex()[..16])
}

#[tokio::test]
async fn spooled_upload_is_not_written_while_its_attempt_cannot_be_recorded() {
    let fixture = Fixture::start().await;
    let get_path = |name: &str| fixture.directory.path().join(name);
    let format_update = |hour| format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+{hour}:00:00&UV=1");
    fixture.assert_reply(&format_update(15), "", 200, "success").await;
    fixture.cluster.get_client(0).delete("8812/2027-01-07T15:00:00.000Z").await.unwrap();
    let contents = std::fs::read_to_string(get_path("spool-0")).unwrap();
    // The format version and the upload, as after an outage, at the unwritten key of hour 14.
    let mut records: Vec<_> = contents.trim().lines().take(2).map(String::from).collect();
    let mut record: serde_json::Value = serde_json::from_str(&records[1][16..]).unwrap();
    let time_ms = &mut record["added"]["upload"]["unix_time_ms"];
    *time_ms = (time_ms.as_i64().unwrap() - 3_600_000).into();
    records[1] = format_spool_record(record);
    std::fs::write(get_path("spool-2"), records.join("\n")).unwrap();
    // The first update replaces the file, which fails while this directory exists.
    std::fs::create_dir(get_path("spool-2.new")).unwrap();
    let console = start_listener(&fixture.cluster, &fixture.directory, 2).await;

    for (hour, status) in [(14, 503), (16, 200)] {
        assert_eq!(send_request(&console, &format_update(hour), "").await.status, status);
    }
    assert_eq!(fixture.list_records().await.len(), 1);
    std::fs::remove_dir(get_path("spool-2.new")).unwrap();
    wait_until("both are stored", async || fixture.list_records().await.len() == 2).await;
}

#[tokio::test]
async fn replay_undoes_no_delete_between_its_read_and_its_write() {
    const KEY: &str = "8812/2027-01-07T15:00:00.000Z";
    let fixture = Fixture::start().await;
    let get_path = |name: &str| fixture.directory.path().join(name);
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV=1");
    fixture.assert_reply(&update, "", 200, "success").await;
    let contents = std::fs::read_to_string(get_path("spool-0")).unwrap();
    // The format version, the upload and its attempt.
    let mut records: Vec<_> = contents.trim().lines().take(3).map(String::from).collect();
    // With an acknowledged upload, the spool is larger than the buffer of a pipe.
    let upload = json!({
        "station": "", "token": "", "unix_time_ms": 0, "is_arrival_time": false,
        "value": "x".repeat(2 << 20),
    });
    let padding =
        [json!({"added": {"id": 9, "upload": upload}}), json!({"acknowledged": {"id": 9}})];
    records.extend(padding.map(format_spool_record));
    let path = get_path("spool-2");
    std::fs::write(&path, records.join("\n")).unwrap();

    // After its read, the replay records its attempt in a new file, and blocks on this pipe.
    let pipe_path = path.with_extension("new");
    assert!(std::process::Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    start_listener(&fixture.cluster, &fixture.directory, 2).await;
    let pipe = tokio::task::spawn_blocking(|| std::fs::File::open(pipe_path)).await.unwrap();
    fixture.cluster.get_client(0).delete(KEY).await.unwrap();
    drop(pipe.unwrap());
    wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
    assert_eq!(fixture.list_records().await, [""; 0]);
}

/// Stores and deletes a reading, and calls `remove_tombstone` with its key. Then replays its upload, as
/// after a crash between the write and the record of its acknowledgement.
async fn assert_replay_keeps_reading_deleted(remove_tombstone: impl AsyncFnOnce(&Client, &str)) {
    const KEY: &str = "8812/2027-01-07T15:00:00.000Z";
    let fixture = Fixture::start().await;
    let get_path = |name: &str| fixture.directory.path().join(name);
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV=1");
    fixture.assert_reply(&update, "", 200, "success").await;
    let contents = std::fs::read_to_string(get_path("spool-0")).unwrap();
    let client = fixture.cluster.get_client(0);
    client.delete(KEY).await.unwrap();
    remove_tombstone(&client, KEY).await;
    let expected = fixture.list_records().await;

    // The format version, the upload and its attempt.
    let records: Vec<_> = contents.trim().lines().take(3).collect();
    let path = get_path("spool-2");
    std::fs::write(&path, records.join("\n")).unwrap();
    start_listener(&fixture.cluster, &fixture.directory, 2).await;
    wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
    assert_eq!(fixture.list_records().await, expected, "the replay has stored a deleted reading");
    let row = std::fs::read_to_string(get_undecided_path(&path)).unwrap();
    let time = format!("2027-01-07T15:00:00.00{}Z", expected.len());
    let expected_row = json!({"station": "8812", "time": time, "UV": 1});
    assert_eq!(serde_json::from_str::<serde_json::Value>(&row).unwrap(), expected_row);
    assert_eq!(count_undecided_uploads(&path).unwrap(), 1);
}

async fn wait_for_purge(client: &Client, key: &str) {
    wait_until("the tombstone is purged", async || {
        client.read_bases(vec![key.into()]).await.is_ok_and(|bases| !bases[0].has_tombstone)
    })
    .await;
}

/// With 11 holders the keys can be read, but no write is proposed.
#[tokio::test]
async fn upload_that_is_refused_before_its_accept_records_no_attempt() {
    let mut fixture = Fixture::start().await;
    fixture.cluster.peers.truncate(11);
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV=1");
    fixture.assert_reply(&update, "", 503, "ERROR").await;
    let contents = std::fs::read_to_string(fixture.directory.path().join("spool-0")).unwrap();
    assert!(contents.contains("added") && !contents.contains("attempted"), "{contents}");
}

/// The key has the same state after a failed attempt and a purge of other keys.
#[tokio::test]
async fn replay_undoes_no_delete_whose_tombstone_is_purged() {
    assert_replay_keeps_reading_deleted(wait_for_purge).await;
}

/// The key has the same state if the attempt lost to another upload, which was deleted instead.
#[tokio::test]
async fn replay_undoes_no_delete_whose_tombstone_a_put_has_replaced() {
    assert_replay_keeps_reading_deleted(async |client, key| {
        client.put(key, "corrected").await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn replay_undoes_no_delete_after_an_unrecognized_restore() {
    assert_restored_spool_keeps_reading_deleted(async |_, _| {}).await;
}

/// Only the position in the store differs from a restart in an outage, if the range has ever purged a tombstone.
#[tokio::test]
async fn replay_undoes_no_purged_delete_after_an_unrecognized_restore() {
    assert_restored_spool_keeps_reading_deleted(wait_for_purge).await;
}

#[tokio::test]
async fn spool_that_is_restored_while_its_peer_runs_undoes_no_purged_delete() {
    let fixture = Fixture::start().await;
    let get_path = |name: &str| fixture.directory.path().join(name);
    let format_update = |hour| format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+{hour}:00:00&UV=1");
    fixture.assert_reply(&format_update(15), "", 200, "success").await;
    let contents = std::fs::read_to_string(get_path("spool-0")).unwrap();
    let (client, key) = (fixture.cluster.get_client(0), "8812/2027-01-07T15:00:00.000Z");
    client.delete(key).await.unwrap();
    wait_for_purge(&client, key).await;
    // The format version and the upload.
    let backup = Vec::from_iter(contents.trim().lines().take(2)).join("\n");
    std::fs::write(get_path("spool-0"), backup).unwrap();
    fixture.assert_reply(&format_update(16), "", 200, "success").await;
    let path = get_path("spool-2");
    std::fs::copy(get_path("spool-0"), &path).unwrap();
    start_listener(&fixture.cluster, &fixture.directory, 2).await;
    wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
    assert!(client.get(key).await.unwrap().is_none(), "the replay has stored a deleted reading");
}

/// The first file is current, so its unattempted upload is stored. The second is a backup of the first.
#[tokio::test]
async fn renamed_spool_is_compared_with_its_own_position() {
    let fixture = Fixture::start().await;
    let client = fixture.cluster.get_client(0);
    let key = "8812/2020-01-01T00:00:00.000Z";
    let delete_and_purge = async || {
        client.delete(key).await.unwrap();
        wait_for_purge(&client, key).await;
    };
    client.put(key, "earlier").await.unwrap();
    delete_and_purge().await;
    fixture.assert_reply(UNTIMED_UPDATE, "", 200, "success").await;
    for expected_count in [2, 1] {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("spool-2.unreadable-1");
        std::fs::write(&path, format_spool(&fixture, &[("8812", 0, 1)])).unwrap();
        start_listener(&fixture.cluster, &directory, 2).await;
        wait_until("the file is removed", async || !path.exists()).await;
        assert_eq!(fixture.list_records().await.len(), expected_count);
        delete_and_purge().await;
    }
}

async fn assert_restored_spool_keeps_reading_deleted(
    after_delete: impl AsyncFnOnce(&Client, &str),
) {
    let fixture = Fixture::start().await;
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV=1");
    fixture.assert_reply(&update, "", 200, "success").await;
    assert_restored_upload_stays_deleted(&fixture, after_delete).await;
}

/// Deletes the only reading, and replays a backup of the spool from before its first attempt.
async fn assert_restored_upload_stays_deleted(
    fixture: &Fixture,
    after_delete: impl AsyncFnOnce(&Client, &str),
) {
    let get_path = |name: &str| fixture.directory.path().join(name);
    let contents = std::fs::read_to_string(get_path("spool-0")).unwrap();
    let client = fixture.cluster.get_client(0);
    let key = "8812/2027-01-07T15:00:00.000Z";
    client.delete(key).await.unwrap();
    after_delete(&client, key).await;
    // The format version and the upload.
    let (path, records) = (get_path("spool-2"), Vec::from_iter(contents.trim().lines().take(2)));
    std::fs::write(&path, records.join("\n")).unwrap();
    start_listener(&fixture.cluster, &fixture.directory, 2).await;
    wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
    assert_eq!(fixture.list_records().await, [""; 0], "the replay has stored a deleted reading");
}

#[tokio::test]
async fn request_line_may_have_line_breaks_and_trailing_spaces() {
    let fixture = Fixture::start().await;
    let mut connection = Connection::open(&fixture.console).await;
    let ends =
        ["&UV=1 HTTP/1.1 ", "\n&UV=1 HTTP/1.1", "\r\n&UV=1\r\n HTTP/1.1\t", "&\nUV=1 HTTP/1.1"];
    for (minute, end) in ends.iter().enumerate() {
        let line = format!("{UPDATE}&dateutc=2027-01-07+15:0{minute}:00&{LOGIN}{end}");
        connection.send_bytes(line + "\r\nHost: peer\r\n\r\n").await;
        assert_eq!(connection.read_response().await.status, 200, "{end:?}");
    }
    let format_record =
        |minute| format!(r#"8812/2027-01-07T15:0{minute}:00.000Z {{"$v":1,"UV":1}}"#);
    assert_eq!(fixture.list_records().await, [0, 1, 2, 3].map(format_record));
    connection.send_bytes(format!("{UPDATE}&{LOGIN}\r\nHost: peer\r\n\r\n")).await;
    assert_eq!(connection.read_response().await.status, 400);
}

#[tokio::test]
async fn time_in_the_far_future_is_refused() {
    let fixture = Fixture::start().await;
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2099-01-01+00:00:00&UV=1");
    fixture.assert_reply(&update, "", 400, "ERROR: dateutc 2099").await;
    assert_eq!(fixture.list_records().await, [""; 0]);
}

#[tokio::test]
async fn hourly_rain_is_a_rate_only_from_an_ambient_console() {
    let fixture = Fixture::start().await;
    for (station_type, expected) in [("AMBWeatherPro_V5.2.5", "[in/h]"), ("GW2000A_V3.2.0", "[in]")]
    {
        let form = format!("PASSKEY=0123456789ABCDEF&stationtype={station_type}&hourlyrainin=1.42");
        fixture.assert_reply("POST /", &form, 200, "success").await;
        let record = fixture.list_records().await.pop().unwrap();
        assert!(record.contains(expected), "{record}");
    }
}

const UNTIMED_UPDATE: &str = "GET /?ID=8812&PASSWORD=correct%20horse&dateutc=now&UV=1";

#[tokio::test]
async fn upload_after_a_restart_is_no_retry_of_one_that_got_200() {
    let fixture = Fixture::start().await;
    let get_path = |name: &str| fixture.directory.path().join(name);
    fixture.assert_reply(UNTIMED_UPDATE, "", 200, "success").await;
    std::fs::copy(get_path("spool-0"), get_path("spool-2")).unwrap();
    let console = start_listener(&fixture.cluster, &fixture.directory, 2).await;
    // An equal reading within the keys of one time would be the same upload.
    tokio::time::sleep(Duration::from_millis(10)).await;
    assert_eq!(send_request(&console, UNTIMED_UPDATE, "").await.status, 200);
    assert_eq!(fixture.list_records().await.len(), 2);
}

/// The peer has the same inputs if the reply has arrived, and the next reading is equal.
#[tokio::test]
#[should_panic(expected = "the retry is stored again")]
async fn retry_without_a_time_is_stored_once_although_its_200_was_lost() {
    let fixture = Fixture::start().await;
    fixture.assert_reply(UNTIMED_UPDATE, "", 200, "success").await;
    tokio::time::sleep(Duration::from_millis(10)).await;
    fixture.assert_reply(UNTIMED_UPDATE, "", 200, "success").await;
    assert_eq!(fixture.list_records().await.len(), 1, "the retry is stored again");
}

/// Sends an upload without a time. The listener runs on this thread, so it reads nothing before the next await.
fn start_untimed_upload(console: &Client) -> std::net::TcpStream {
    let mut stream = std::net::TcpStream::connect(console.get_address()).unwrap();
    stream.write_all(format!("{UNTIMED_UPDATE} HTTP/1.1\r\n\r\n").as_bytes()).unwrap();
    stream
}

impl Fixture {
    /// Returns the contents of `spool-0` once its last record is of the kind `name`.
    async fn wait_for_last_record(&self, name: &str) -> String {
        let contents = std::cell::RefCell::new(String::new());
        wait_until(&format!("the spool ends with `{name}`"), async || {
            let path = self.directory.path().join("spool-0");
            contents.replace(std::fs::read_to_string(path).unwrap_or_default());
            contents.borrow().lines().last().is_some_and(|record| record.contains(name))
        })
        .await;
        contents.into_inner()
    }

    /// Repeats the upload without a time that was first sent after `start_time`.
    async fn assert_retry_is_stored_once(&self, console: &Client, start_time: Instant) {
        // An equal reading within the keys of one time would be the same upload.
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert_eq!(send_request(console, UNTIMED_UPDATE, "").await.status, 200);
        let is_retry_late = start_time.elapsed() > Duration::from_secs(30);
        assert!(self.list_records().await.len() == 1 || is_retry_late, "the retry is stored again");
    }
}

/// A peer that was paused finds the upload and the end of its connection together.
#[tokio::test]
async fn retry_without_a_time_is_stored_once_if_its_console_closed_before_the_200() {
    let (fixture, start_time) = (Fixture::start().await, Instant::now());
    drop(start_untimed_upload(&fixture.console));
    fixture.wait_for_last_record("removed").await;
    fixture.assert_retry_is_stored_once(&fixture.console, start_time).await;
}

#[tokio::test]
async fn retry_without_a_time_is_stored_once_after_a_timeout_of_its_console_and_a_restart() {
    let (fixture, start_time) = (Fixture::start().await, Instant::now());
    let pauses = Vec::from_iter(fixture.cluster.peers[11..].iter().map(Peer::pause_runtime));
    let stream = start_untimed_upload(&fixture.console);
    fixture.wait_for_last_record("added").await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    drop((stream, pauses));
    let contents = fixture.wait_for_last_record("acknowledged").await;
    std::fs::write(fixture.directory.path().join("spool-2"), contents).unwrap();
    let console = start_listener(&fixture.cluster, &fixture.directory, 2).await;
    fixture.assert_retry_is_stored_once(&console, start_time).await;
}

#[tokio::test]
async fn equal_readings_of_a_console_that_reads_no_response_are_all_stored() {
    let fixture = Fixture::start().await;
    for expected_count in 1..=3 {
        drop(start_untimed_upload(&fixture.console));
        let is_stored = async || fixture.list_records().await.len() == expected_count;
        wait_until("the reading is stored", is_stored).await;
        fixture.wait_for_last_record("removed").await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

impl Fixture {
    /// Fills or frees the disk of the store of peer 0. The 13 other holders suffice for a write.
    async fn set_store_full(&self, is_full: bool) {
        let peer = &self.cluster.peers[0];
        peer.file_system.set_capacity(is_full.then(|| peer.file_system.get_used_bytes()));
        let has_noticed = async || peer.node.can_save_spool_position() != is_full;
        wait_until("the store has noticed its disk's capacity", has_noticed).await;
    }
}

#[tokio::test]
async fn replay_undoes_no_purged_delete_after_a_restore_from_the_time_of_a_full_store() {
    let fixture = Fixture::start().await;
    fixture.set_store_full(true).await;
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV=1");
    let is_acknowledged = async || send_request(&fixture.console, &update, "").await.status == 200;
    wait_until("the upload succeeds", is_acknowledged).await;
    fixture.set_store_full(false).await;
    assert_restored_upload_stays_deleted(&fixture, wait_for_purge).await;
}

#[tokio::test]
async fn spooled_upload_is_not_written_while_the_store_cannot_count_its_attempt() {
    let fixture = Fixture::start().await;
    fixture.set_store_full(true).await;
    let path = fixture.directory.path().join("spool-2");
    std::fs::write(&path, format_spool(&fixture, &[("8812", 0, 1)])).unwrap();
    let console = start_listener(&fixture.cluster, &fixture.directory, 2).await;
    // This upload waits for the spooled one, which has its time.
    let update = format!("{UPDATE}&{LOGIN}&dateutc=2020-01-01+00:00:00&UV=2");
    assert_eq!(send_request(&console, &update, "").await.status, 503);
    fixture.set_store_full(false).await;
    wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
    assert_eq!(fixture.list_records().await.len(), 2);
}

#[tokio::test]
async fn upload_gets_no_200_while_the_spool_would_take_the_next_for_its_retry() {
    let fixture = Fixture::start().await;
    let get_path = |name: &str| fixture.directory.path().join(name);
    fixture.assert_reply(UNTIMED_UPDATE, "", 200, "success").await;
    let contents = std::fs::read_to_string(get_path("spool-0")).unwrap();
    // The format version, the upload, its attempt and its acknowledgement.
    let records = Vec::from_iter(contents.trim().lines().take(4));
    std::fs::write(get_path("spool-2"), records.join("\n")).unwrap();
    // The first update replaces the file, which fails while this directory exists.
    std::fs::create_dir(get_path("spool-2.new")).unwrap();
    let console = start_listener(&fixture.cluster, &fixture.directory, 2).await;
    assert_eq!(send_request(&console, UNTIMED_UPDATE, "").await.status, 503);
    std::fs::remove_dir(get_path("spool-2.new")).unwrap();
    assert_eq!(send_request(&console, UNTIMED_UPDATE, "").await.status, 200);
    assert_eq!(fixture.list_records().await.len(), 1);
}

/// Returns a spool with an unattempted upload for each station, second of 2020 and value of `UV`.
fn format_spool(fixture: &Fixture, uploads: &[(&str, i64, u32)]) -> String {
    let credential = fixture.cluster.root_key.issue_credential(Scope::Station("8812".into()));
    let restore_rank = fixture.cluster.peers[0].node.get_restore_rank();
    let records = uploads.iter().enumerate().map(|(id, (station, second, value))| {
        let upload = json!({
            "station": station, "token": credential.to_token(), "is_arrival_time": false,
            "unix_time_ms": (1_577_836_800 + second) * 1000, "value": format!(r#"{{"$v":1,"UV":{value}}}"#),
        });
        json!({"added": {"id": id, "upload": upload, "restore_rank": restore_rank}})
    });
    Vec::from_iter(records.map(format_spool_record)).join("\n")
}

#[tokio::test]
async fn leave_waits_only_for_the_uploads_that_the_spool_has_at_its_request() {
    let fixture = Fixture::start().await;
    let path = fixture.directory.path().join("spool-2");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(listener.local_addr().unwrap(), API_TOKEN).with_timeout(LONG_TIMEOUT);
    let (node, statistics) =
        (fixture.cluster.peers[0].node.clone(), UploadStatistics::for_spool(path.clone()));
    tokio::spawn(dorado_http::serve_api(
        listener,
        node,
        API_TOKEN.into(),
        Default::default(),
        statistics.into(),
    ));
    let records = format_spool(&fixture, &[("8812", 0, 1)]);
    let mut record: serde_json::Value = serde_json::from_str(&records[16..]).unwrap();
    let mut replace_upload = |id: u64| {
        record["added"]["id"] = id.into();
        std::fs::write(path.with_extension("new"), format_spool_record(record.clone())).unwrap();
        std::fs::rename(path.with_extension("new"), &path).unwrap();
    };
    replace_upload(0);
    assert_eq!(client.start_leave().await.unwrap_err().get_status(), Some(503));
    let replace_uploads = async {
        for id in 1.. {
            replace_upload(id);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = replace_uploads => {}
        () = wait_until("the leave starts", async || client.start_leave().await.is_ok()) => {}
    }
}

#[tokio::test]
async fn peer_that_has_finished_its_leave_spools_no_upload() {
    // Without a descriptor, a peer has nothing to hand off.
    let (cluster, directory) = (Cluster::start_uninitialized(1).await, TempDir::new().unwrap());
    let (logins, path) =
        (StationLogins::new(directory.path().into()), directory.path().join("spool"));
    let login = StationLogin::Password { station: "8812", password: "correct horse" };
    let record =
        LoginRecord::new(login, cluster.root_key.issue_credential(Scope::Station("8812".into())));
    std::fs::write(logins.get_record_path(login), record.to_text()).unwrap();
    let (api, uploads) = (
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    );
    let [client, console] = [&api, &uploads].map(|listener| {
        Client::new(listener.local_addr().unwrap(), API_TOKEN).with_timeout(LONG_TIMEOUT)
    });
    let (node, statistics) =
        (&cluster.peers[0].node, Arc::new(UploadStatistics::for_spool(path.clone())));
    tokio::spawn(dorado_http::serve_api(
        api,
        node.clone(),
        API_TOKEN.into(),
        Default::default(),
        statistics.clone(),
    ));
    let options = SpoolOptions { path: path.clone(), max_disk_bytes: 24_000 };
    tokio::spawn(dorado_http::serve_uploads(uploads, node.clone(), logins, options, 0, statistics));
    client.start_leave().await.unwrap();
    client.finish_leave().await.unwrap();
    assert_eq!(send_request(&console, UNTIMED_UPDATE, "").await.status, 503);
    assert_eq!(count_spooled_uploads(&path).unwrap(), 0);
}

#[tokio::test]
async fn spool_that_was_unreadable_at_a_start_is_replayed_once_it_is_readable() {
    let fixture = Fixture::start().await;
    let get_path = |name: &str| fixture.directory.path().join(name);
    // An earlier process has renamed this file.
    let earlier_path = get_path("spool-2.unreadable-1");
    std::fs::write(&earlier_path, format_spool(&fixture, &[("8812", 0, 1)])).unwrap();
    // Reads fail while the link's target is a directory.
    std::fs::create_dir(get_path("target")).unwrap();
    std::os::unix::fs::symlink(get_path("target"), get_path("spool-2")).unwrap();
    let console = start_listener(&fixture.cluster, &fixture.directory, 2).await;
    assert_eq!(send_request(&console, UNTIMED_UPDATE, "").await.status, 200);
    wait_until("the earlier file is removed", async || !earlier_path.exists()).await;
    assert_eq!(fixture.list_records().await.len(), 2);

    std::fs::write(get_path("repaired"), format_spool(&fixture, &[("8812", 1, 1)])).unwrap();
    std::os::unix::fs::symlink(get_path("repaired"), get_path("link")).unwrap();
    let mut paths = std::fs::read_dir(get_path("")).unwrap().map(|entry| entry.unwrap().path());
    let renamed_path = paths.find(|path| path.to_str().unwrap().contains("unreadable-")).unwrap();
    std::fs::rename(get_path("link"), &renamed_path).unwrap();
    wait_until("the renamed file is removed", async || !renamed_path.exists()).await;
    assert_eq!(fixture.list_records().await.len(), 3);
}

#[tokio::test]
async fn set_aside_upload_gets_the_key_of_no_other_reading() {
    let fixture = Fixture::start().await;
    let client = fixture.cluster.get_client(0);
    client.put("9/2020-01-01T00:00:00.000Z", "stored").await.unwrap();
    let path = fixture.directory.path().join("spool-2");
    let earlier_row = r#"{"station":"9","time":"2020-01-01T00:00:00.001Z","UV":0} "#;
    std::fs::write(get_undecided_path(&path), earlier_row).unwrap();
    // The credential may not write this station's keys.
    std::fs::write(&path, format_spool(&fixture, &[("9", 0, 1), ("9", 0, 2)])).unwrap();
    start_listener(&fixture.cluster, &fixture.directory, 2).await;
    wait_until("the spool is empty", async || count_spooled_uploads(&path).unwrap() == 0).await;
    let rows = std::fs::read_to_string(get_undecided_path(&path)).unwrap();
    let format_row = |index| {
        format!(r#"{{"station":"9","time":"2020-01-01T00:00:00.00{}Z","UV":{index}}} "#, index + 1)
    };
    assert_eq!(Vec::from_iter(rows.lines()), [0, 1, 2].map(format_row));
}

#[tokio::test]
async fn upload_through_two_peers_is_stored_once_despite_a_delete_between_their_reads() {
    let fixture = Fixture::start().await;
    let format_update = |value| format!("{UPDATE}&{LOGIN}&dateutc=2027-01-07+15:00:00&UV={value}");
    let upload_reading = async |console: &Client, value: u32| {
        wait_until("the upload succeeds", async || {
            send_request(console, &format_update(value), "").await.status == 200
        })
        .await;
    };
    upload_reading(&fixture.console, 1).await;
    // This listener's disk hangs, so an upload waits for 2 s before its read, and again after it.
    let pipe_path = fixture.directory.path().join("spool-2.new");
    assert!(std::process::Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    let slow_console = start_listener(&fixture.cluster, &fixture.directory, 2).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    tokio::join!(upload_reading(&slow_console, 2), async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        let _ = fixture.cluster.get_client(0).delete("8812/2027-01-07T15:00:00.000Z").await;
        upload_reading(&fixture.other_console, 2).await;
    });
    let _pipe = std::fs::File::options().read(true).write(true).open(pipe_path).unwrap();
    let records = fixture.list_records().await;
    let copy_count = records.iter().filter(|record| record.ends_with(r#""UV":2}"#)).count();
    assert_eq!(copy_count, 1, "{records:?}");
}
