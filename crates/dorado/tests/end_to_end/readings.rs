//! Import, export, the list of stations and deletion by range, against a real cluster.

use std::{
    fmt::Write,
    fs,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use dorado_client::{ScanParameters, Timestamp};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::harness::*;

fn parse_json(text: &str) -> Value {
    serde_json::from_str(text).expect(text)
}

/// Returns the counts of an import that are not zero.
fn parse_counts(text: &str) -> Value {
    let mut counts = parse_json(text);
    counts.as_object_mut().unwrap().retain(|_, count| *count != 0);
    counts
}

/// Returns a CSV file with `minute_count` readings of each of the stations `a` and `b`, by time.
fn generate_csv(minute_count: u64) -> String {
    let mut text = "station,time,temp[degC]\n".to_owned();
    for minute in 0..minute_count {
        let time = Timestamp::UNIX_EPOCH + Duration::from_secs(60 * minute);
        writeln!(text, "a,{time:.3},{minute}.5\nb,{time:.3},{minute}").unwrap();
    }
    text
}

fn sort_lines(text: &str) -> Vec<&str> {
    let mut lines: Vec<&str> = text.lines().collect();
    lines.sort_unstable();
    lines
}

#[tokio::test]
async fn import_never_merges_rows_silently() {
    let cluster = Cluster::start(14, "").await;
    let clean = generate_csv(1500);
    let repeats = "a,1970-01-01T01:00+01:00,0.50\nb,1970-01-01T00:00Z,99\nb,yesterday,1\n";
    fs::write(cluster.get_path("in.csv"), clean.clone() + repeats).unwrap();
    fs::write(cluster.get_path("local.csv"), "station,time\nc,2027-01-07 15:00").unwrap();
    cluster.run_dorado("import in.csv local.csv").await.assert_exit(1, "--time-zone");
    cluster.run_dorado("import in.csv --unit tmp=K").await.assert_exit(1, "column \"tmp\"");
    // Tables with a row for each variable. The export below shows that nothing of them is stored.
    let variable_rows = "station,time,parameter,value\nc,1799334000,temp,1\nc,1799334000,rain,2\n\
                         c,1799334060,temp,3\nc,1799334120,temp,4\n";
    let channel_rows = "station,time,channel,value\nc,1799334000,1,5\nc,1799334000,2,6\n";
    for contents in [variable_rows, channel_rows] {
        fs::write(cluster.get_path("long.csv"), contents).unwrap();
        cluster.run_dorado("import long.csv").await.assert_exit(1, "long.csv:2 and long.csv:3");
    }
    let expected =
        json!({"row_count": 3003, "written_count": 3000, "repeated_count": 1, "rejected_count": 2});
    for flags in ["--dry-run", "--report report.jsonl"] {
        let output = cluster.run_dorado(&format!("import in.csv {flags}")).await;
        assert_eq!(parse_counts(&output.assert_exit(1, "is also in in.csv:3,")), expected);
    }
    let report = fs::read_to_string(cluster.get_path("report.jsonl")).unwrap();
    let rows: Vec<_> = report.lines().map(|line| parse_json(line)["row"].clone()).collect();
    assert_eq!(rows, [3004, 3002, 3003]);
    let exported = cluster.run_dorado("scan --format csv").await.assert_success();
    assert!(sort_lines(&exported) == sort_lines(&clean));

    // Few rows among many stored keys, so that the comparison takes several steps.
    let sparse = "station,time,temp (degC)\na,1970-01-01T00:01Z,1.5\na,1970-01-01T10:00:01Z,7\n\
                  a,1970-01-01T20:00Z,7\nb,1970-01-01T20:00Z,1200\n";
    fs::write(cluster.get_path("sparse.csv"), sparse).unwrap();
    let output = cluster.run_dorado("import sparse.csv").await.assert_exit(1, "--overwrite");
    let expected =
        json!({"row_count": 4, "written_count": 1, "unchanged_count": 2, "rejected_count": 1});
    assert_eq!(parse_counts(&output), expected);
    let get = async || cluster.run_dorado("get a/1970-01-01T20:00:00.000Z").await.assert_success();
    assert_eq!(get().await, r#"{"$v":1,"temp[degC]":1200.5}"#);
    let output = cluster.run_dorado("import sparse.csv --overwrite").await.assert_success();
    assert_eq!(
        parse_counts(&output),
        json!({"row_count": 4, "overwritten_count": 1, "unchanged_count": 3})
    );
    assert_eq!(get().await, r#"{"$v":1,"temp[degC]":7}"#);
}

#[tokio::test]
async fn killed_import_resumes() {
    let cluster = Cluster::start(14, "").await;
    let contents = generate_csv(20_000);
    fs::write(cluster.get_path("in.csv"), &contents).unwrap();
    let import = cluster.spawn_dorado("import in.csv --timeout-ms 60000");
    let (client, first) =
        (cluster.create_client(0), ScanParameters { limit: Some(1), ..Default::default() });
    wait_until("a row is stored", async || scan_completely(&client, &first).await.pop().ok_or(()))
        .await;
    drop(import.stop_with_signal(Signal::KILL).await);

    let counts =
        parse_json(&cluster.run_dorado("import in.csv --timeout-ms 60000").await.assert_success());
    assert!(counts["unchanged_count"].as_u64() > Some(0), "{counts}");
    let exported =
        cluster.run_dorado("scan --format csv --timeout-ms 60000").await.assert_success();
    assert!(sort_lines(&exported) == sort_lines(&contents));
}

#[tokio::test]
async fn export_and_deletion_cover_their_bounds_or_say_that_they_did_not() {
    let cluster = Cluster::start(14, "").await;
    fs::write(cluster.get_path("in.csv"), generate_csv(2500)).unwrap();
    cluster.run_dorado("import in.csv").await.assert_success();
    cluster.run_dorado("put a/-notes in.csv").await.assert_success();
    cluster.run_dorado("scan --station b --since 1970-01-02 -o b.parquet").await.assert_success();
    let counts = parse_counts(&cluster.run_dorado("import b.parquet").await.assert_success());
    assert_eq!(counts, json!({"row_count": 1060, "unchanged_count": 1060}));
    cluster.run_dorado("scan --limit 2 --format table").await.assert_exit(0, "\"a/-notes\"");

    let delete = "delete-range --station a --before 1970-01-02T12:00Z";
    cluster.run_dorado(delete).await.assert_exit(2, "--yes");
    cluster.run_dorado("delete-range --yes --prefix=").await.assert_exit(2, "empty");
    for (flag, matched_count, deleted_count) in
        [("--dry-run", 2160, 0), ("--yes", 2160, 2160), ("--yes", 0, 0)]
    {
        let report =
            parse_json(&cluster.run_dorado(&format!("{delete} {flag}")).await.assert_success());
        assert_eq!(
            [&report["matched_count"], &report["deleted_count"]],
            [matched_count, deleted_count]
        );
    }
    cluster.run_dorado("get a/-notes").await.assert_success();
    cluster.run_dorado("delete a/-notes").await.assert_success();
    let expected = "first                     last                      station\n\
                    1970-01-02T12:00:00.000Z  1970-01-02T17:39:00.000Z  a\n\
                    1970-01-01T00:00:00.000Z  1970-01-02T17:39:00.000Z  b\n";
    assert_eq!(cluster.run_dorado("stations").await.assert_success(), expected);

    // Without --station, a period applies to every station, and to no other key.
    let keys =
        ["b-1/1970-01-01T00:00:00.000Z", "b/1799334000", "config/1", "z/1970-01-03T00:00:00.000Z"];
    for key in keys {
        cluster.run_dorado(&format!("put {key} /dev/null")).await.assert_success();
    }
    let period = "--since 1970-01-01T00:01Z --until 1970-01-02T12:01Z";
    let exported =
        cluster.run_dorado(&format!("scan {period} --format csv")).await.assert_success();
    let stations: String = exported.lines().skip(1).map(|line| &line[..1]).collect();
    assert_eq!(stations, "a".to_owned() + &"b".repeat(2160));
    cluster.run_dorado("scan --last 1d --limit 1").await.assert_exit(2, "--station");
    cluster.run_dorado("delete-range --last 1d --end b --yes").await.assert_exit(2, "--station");
    for (flags, deleted_count) in
        [(period, 2161), ("--station b --before 1970-01-01", 0), ("--before 1970-01-01", 0)]
    {
        let output = cluster.run_dorado(&format!("delete-range {flags} --yes")).await;
        assert_eq!(parse_json(&output.assert_success())["deleted_count"], deleted_count, "{flags}");
    }
    for key in keys {
        cluster.run_dorado(&format!("get {key}")).await.assert_success();
    }

    // With 11 holders, keys can be read but not deleted.
    cluster.kill_peers(0..3).await;
    let output = cluster
        .run_dorado("delete-range --station b --until 1970-01-01T00:01Z --yes --timeout-ms 1000")
        .await;
    let report = parse_json(&output.assert_exit(1, "cannot delete \"b/1970-01-01T00:00:00.000Z\""));
    assert_eq!([&report["deleted_count"], &report["failed_count"]], [0, 1]);

    cluster.kill_peers(3..5).await;
    let run_incomplete = async |arguments: &str| {
        cluster
            .run_dorado(&format!("{arguments} --timeout-ms 200"))
            .await
            .assert_exit(4, "incomplete")
    };
    fs::create_dir(cluster.get_path("out")).unwrap();
    for extension in ["csv", "parquet", "jsonl"] {
        run_incomplete(&format!("scan --output out/all.{extension}")).await;
    }
    assert_eq!(fs::read_dir(cluster.get_path("out")).unwrap().count(), 0);
    assert_eq!(run_incomplete("scan --format csv").await, "");
    assert!(run_incomplete("scan --format jsonl").await.starts_with("INCOMPLETE"));
    run_incomplete("stations").await;
    assert_eq!(run_incomplete("scan --last 1d --format csv").await, "");
    run_incomplete("delete-range --before 2000-01-01 --dry-run").await;
    run_incomplete("delete-range --station b --dry-run").await;
}

#[tokio::test]
async fn completions_know_the_commands_and_their_flags() {
    let script = Sandbox::new().run_dorado("completions bash").await.assert_success();
    assert!(script.contains("delete-range") && script.contains("--time-zone"));
}

#[tokio::test]
async fn statistics_and_latest_readings_omit_rows_that_depend_on_an_unavailable_key() {
    let cluster = Cluster::start(14, "").await;
    let text = "station,time,tempf\na,2020-01-01T10:00Z,32\na,2020-01-01T11:00Z,50\n\
                a,2020-01-02T10:00Z,68\nb,2020-01-02T09:00Z,41\n";
    fs::write(cluster.get_path("in.csv"), text).unwrap();
    cluster.run_dorado("import in.csv").await.assert_success();
    let run_question = async |flags: &str, exit_code: i32| {
        let command = format!("readings --units metric --format csv --allow-incomplete {flags}");
        cluster.run_dorado(&command).await.assert_exit(exit_code, "")
    };
    let means = "--field temperature --aggregate mean --every day";
    let header = "station,time,reading_count,temperature_mean[degC]\n";
    let rows = [
        "a,2020-01-01T00:00:00.000Z,2,5\n",
        "a,2020-01-02T00:00:00.000Z,1,20\n",
        "b,2020-01-02T00:00:00.000Z,1,5\n",
    ];
    assert_eq!(run_question(means, 0).await, header.to_owned() + &rows.concat());

    let key = "a/2020-01-02T11:00:00.000Z";
    let value = generate_records("a", 1, 100_000).into_values().next().unwrap();
    cluster.write_all_fragments(0, &Records::from([(key.to_owned(), value.clone())])).await;
    for (fragment_index, &holder) in cluster.find_holders(key).await[..5].iter().enumerate() {
        corrupt_fragment(&cluster.get_peer(holder).data_dir, &value, fragment_index);
    }
    assert_eq!(run_question(means, 4).await, [header, rows[0], rows[2]].concat());
    let expected = "station,time,temperature[degC]\nb,2020-01-02T09:00:00.000Z,5\n";
    assert_eq!(run_question("--latest", 4).await, expected);
    assert_eq!(run_question("--latest --station b", 0).await, expected);
    cluster.run_dorado("readings --aggregate mean").await.assert_exit(2, "--every");
}

#[tokio::test]
async fn follow_prints_each_reading_that_is_stored_after_its_first_answer() {
    let cluster = Cluster::start(14, "").await;
    let now = Timestamp::now();
    let put_reading = async |station: &str, age_s: u64| {
        let key = format!("{station}/{:.3}", now - Duration::from_secs(age_s));
        let value = format!(r#"{{"$v":1,"age":{age_s}}}"#);
        write_records(&cluster.create_client(0), &Records::from_iter([(key, value.into())])).await;
    };
    for (station, flags, late_ages_s) in
        [("a", "--latest", [300, 200, 100]), ("b", "--last 30d", [900_000, 7200, 100])]
    {
        put_reading(station, 900).await;
        put_reading(station, 600).await;
        let mut follower =
            cluster.spawn_dorado(&format!("readings --follow --station {station} {flags}"));
        follower.wait_for_text(r#""age":600"#).await;
        for age_s in late_ages_s {
            put_reading(station, age_s).await;
        }
        for age_s in late_ages_s {
            follower.wait_for_text(&format!(r#""age":{age_s}}}"#)).await;
        }
        let expected_count = late_ages_s.len() + if flags == "--latest" { 1 } else { 2 };
        assert_eq!(follower.read_text().matches("age").count(), expected_count);
    }
}

/// Forwards connections to `address`, but closes that of the first request for the latest readings.
async fn fail_first_latest_question(listener: TcpListener, address: SocketAddr) {
    let has_failed = Arc::new(AtomicBool::new(false));
    while let Ok((mut client, _)) = listener.accept().await {
        let has_failed = has_failed.clone();
        tokio::spawn(async move {
            let mut peer = TcpStream::connect(address).await?;
            let ((mut requests, mut output), (mut responses, mut input)) =
                (client.split(), peer.split());
            let forward_requests = async {
                let mut buffer = [0; 4096];
                while let length @ 1.. = requests.read(&mut buffer).await?
                    && (!String::from_utf8_lossy(&buffer[..length]).contains("latest=")
                        || has_failed.swap(true, Relaxed))
                {
                    input.write_all(&buffer[..length]).await?;
                }
                Ok(0)
            };
            tokio::select! {
                result = forward_requests => result,
                result = tokio::io::copy(&mut responses, &mut output) => result,
            }
        });
    }
}

#[tokio::test]
async fn follow_prints_the_latest_reading_although_its_first_question_fails() {
    let cluster = Cluster::start(14, "").await;
    let create_record = |age_s| {
        let key = format!("a/{:.3}", Timestamp::now() - Duration::from_secs(age_s));
        (key, format!(r#"{{"$v":1,"age":{age_s}}}"#).into())
    };
    write_records(&cluster.create_client(0), &Records::from_iter([900, 600].map(create_record)))
        .await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let flags =
        format!("--api {} --token-file cluster/network/api-token", listener.local_addr().unwrap());
    tokio::spawn(fail_first_latest_question(listener, cluster.get_api_address(0)));
    let mut follower = cluster.spawn_dorado(&format!("readings --follow --latest {flags}"));
    follower.wait_for_text(r#""age":600"#).await;
    write_records(&cluster.create_client(0), &Records::from_iter([create_record(100)])).await;
    follower.wait_for_text(r#""age":100"#).await;
    assert_eq!(follower.read_text().matches(r#""age""#).count(), 2);
}

#[tokio::test]
async fn import_rejects_only_the_rows_that_its_credential_may_not_write() {
    let cluster = Cluster::start(14, "").await;
    let rows = ["a", "b", "c"].map(|station| format!("{station},2025-01-01T00:00Z,1.5\n"));
    fs::write(cluster.get_path("input.csv"), format!("station,time,t\n{}", rows.concat())).unwrap();
    let arguments = format!(
        "import input.csv --timeout-ms 60000 --token-file token --api {}",
        cluster.get_api_address(0)
    );
    for (flag, expected_counts) in
        [("--reader", [0, 0]), ("--station b", [1, 2]), ("--station b", [0, 2])]
    {
        let command = format!("credential {flag} --cluster cluster");
        fs::write(cluster.get_path("token"), cluster.run_dorado(&command).await.assert_success())
            .unwrap();
        let output = cluster.run_dorado(&arguments).await;
        let counts: Value = serde_json::from_slice(&output.stdout).expect(&output.stderr);
        assert_eq!(
            [&counts["written_count"], &counts["rejected_count"]],
            expected_counts.map(Value::from).each_ref(),
            "{}",
            output.stderr
        );
    }
}

#[tokio::test]
async fn import_reports_damage_that_makes_a_decoder_panic() {
    let cluster = Cluster::start(14, "").await;
    for (contents, message) in [
        // The length of the first string in its dictionary page is too high.
        (&include_bytes!("../fixtures/short-dictionary.parquet")[..], "damaged"),
        (include_bytes!("../fixtures/latin-1-column.sdb"), "not UTF-8"),
    ] {
        fs::write(cluster.get_path("input"), contents).unwrap();
        cluster.run_dorado("import input --station a").await.assert_exit(1, message);
    }
}
