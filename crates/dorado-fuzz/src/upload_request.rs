//! The bytes of one connection to the upload listener, whose client has no login.

use std::pin::pin;

use dorado_http::SpoolOptions;
use dorado_net::StationLogins;
use futures::future::{join, select};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    Target,
    loopback::run_exchange,
    simulation::{Simulation, build_silent_responder},
};

pub const TARGET: Target = Target { name: "upload_request", check_input, build_seeds };

const SEEDS: [&str; 6] = [
    "GET /u.php?ID=a&PASSWORD=b&dateutc=now&tempf=71.2 HTTP/1.1\r\nHost: a\r\n\r\n",
    "GET u.phpID=a&PASSWORD=b\r\n&note=x #y \n \n HTTP/1.0 \r\n\r\n",
    "POST  HTTP/1.1\r\nContent-Length: 12\r\n\r\nPASSKEY=01AB\r\nGET /?ID=a HTTP/1.1\r\n\r\n",
    "POST /data HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nc;a\r\nPASSKEY=01AB\r\n0\r\nA: b\r\n\r\n",
    "\r\n\nPOST / HTTP/1.1\nExpect: 100-continue\nContent-Length: 4\n\nID=a",
    "PUT / HTTP/1.1\r\n\r\n",
];

/// Returns true if the first request got as far as the check of its login.
fn check_input(input: &[u8]) -> bool {
    let simulation = Simulation::new();
    let peer = simulation.start_peer(0, build_silent_responder());
    let directory = tempfile::tempdir().expect("a temporary directory can be created");
    let mut output = Vec::new();
    run_exchange(async |listener| {
        let address = listener.local_addr().expect("the listener is bound");
        let logins = StationLogins::new(directory.path().into());
        let options =
            SpoolOptions { path: directory.path().join("spool"), max_disk_bytes: 1 << 20 };
        let server = dorado_http::serve_uploads(
            listener,
            peer.node.clone(),
            logins,
            options,
            0,
            Default::default(),
        );
        let exchange = async {
            let mut stream = TcpStream::connect(address).await.expect("the listener accepts");
            stream.set_zero_linger().expect("the socket is open");
            let (mut reader, mut writer) = stream.split();
            let send_input = async { writer.write_all(input).await.and(writer.shutdown().await) };
            // The listener may close the connection before it has read all of the input.
            drop(join(send_input, reader.read_to_end(&mut output)).await);
        };
        select(pin!(server), pin!(exchange)).await;
    });
    let output = String::from_utf8_lossy(&output);
    let mut statuses = output.lines().filter_map(|line| line.strip_prefix("HTTP/1.")?.get(2..5));
    assert!(statuses.clone().all(|status| status.starts_with(['1', '4'])), "{output}");
    statuses.next() == Some("401")
}

fn build_seeds() -> Vec<Vec<u8>> {
    SEEDS.map(Vec::from).into()
}
