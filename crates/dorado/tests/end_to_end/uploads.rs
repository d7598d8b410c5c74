//! The upload listener of a real peer.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
};

use dorado_client::PeerFile;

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
