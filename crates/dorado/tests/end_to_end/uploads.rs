//! The upload listener of a real peer.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
};

use anyhow::ensure;
use dorado_client::{PeerFile, Timestamp};

use crate::harness::*;

pub fn send_upload(address: SocketAddr, query: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    let request = format!("GET /weatherstation/updateweatherstation.php?{query} HTTP/1.0\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[tokio::test]
async fn login_lets_a_console_upload_and_its_password_is_written_nowhere() {
    let cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let address = PeerFile::read(&cluster.get_peer(0).data_dir).unwrap().uploads.unwrap();
    let password = cluster.run_dorado("login add 8812 --cluster cluster").await.assert_success();
    let password = password.trim();
    let query = format!("ID=8812&PASSWORD={password}&dateutc=2027-1-7+15:0:0&tempf=41.5");
    assert!(send_upload(address, &query).ends_with("\r\n\r\nsuccess\n"));
    let expected = "station,time,tempf[degF]\n8812,2027-01-07T15:00:00.000Z,41.5\n";
    assert_eq!(cluster.run_dorado("scan --format csv").await.assert_success(), expected);

    cluster.run_dorado("login remove 8812 --cluster cluster").await.assert_success();
    assert!(send_upload(address, &query).contains("\r\n\r\nINVALIDPASSWORDID"));
    cluster.kill_peers(0..14).await;
    for (path, contents) in read_files(&cluster.get_path("cluster")) {
        assert!(!String::from_utf8_lossy(&contents).contains(password), "{}", path.display());
    }
}

#[tokio::test]
async fn refused_uploads_are_stored_once_after_an_outage_and_a_restart() {
    let mut cluster = Cluster::start(14, "--uploads 127.0.0.1:0").await;
    let password = cluster.run_dorado("login add 8812 --cluster cluster").await.assert_success();
    let data_directory = cluster.get_peer(0).data_dir;
    let send_refused_upload = |fields: &str| {
        let address = PeerFile::read(&data_directory).unwrap().uploads.unwrap();
        let response =
            send_upload(address, &format!("ID=8812&PASSWORD={}&{fields}", password.trim()));
        assert!(response.contains(" 503 "), "{response}");
    };
    cluster.kill_peers(9..14).await;
    // Two readings with one time, of which the first is repeated.
    for value in [1, 1, 2] {
        send_refused_upload(&format!("dateutc=2020-1-7+15:0:0&realtime=1&UV={value}"));
    }
    let arrival_time = Timestamp::now();
    send_refused_upload("dateutc=now&UV=3");
    let refusal_time = Timestamp::now();
    cluster.kill_peers([0]).await;
    cluster.restart_peers([0]).await;
    send_refused_upload("dateutc=now&UV=3");
    let is_retry_in_time = arrival_time.duration_until(Timestamp::now()).as_secs() < 30;
    cluster.restart_peers(9..14).await;
    wait_until("the spool is empty", async || {
        ensure!(std::fs::read_dir(data_directory.join("spool"))?.count() == 0);
        Ok(())
    })
    .await;

    let table = cluster.run_dorado("readings --field UV --format csv").await.assert_success();
    let rows: Vec<_> =
        table.lines().skip(1).map(|row| row.strip_prefix("8812,").unwrap()).collect();
    assert_eq!(rows[..2], ["2020-01-07T15:00:00.000Z,1", "2020-01-07T15:00:00.001Z,2"]);
    let time: Timestamp = rows[2].strip_suffix(",3").unwrap().parse().unwrap();
    assert!(
        (arrival_time.as_millisecond()..refusal_time.as_millisecond())
            .contains(&time.as_millisecond())
    );
    assert!(rows.len() == 3 || !is_retry_in_time, "{table}");
}
