//! This test exhausts the file descriptors of its process, so it has a binary of its own.

use std::{fs::File, io::Write, net::TcpStream, time::Duration};

use dorado_net::{PeerKey, RootKey};
use dorado_transport::{Credentials, Invitation, SocketTransport, TransportOptions};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncReadExt;

#[tokio::test]
async fn listener_accepts_again_after_running_out_of_file_descriptors() {
    let invitation = Invitation::create(&RootKey::generate());
    let credentials = Credentials::new(&invitation, &PeerKey::generate());
    let listen = ([127, 0, 0, 1], 0).into();
    let server =
        SocketTransport::bind(listen, credentials, TransportOptions::default()).await.unwrap();

    // The listener does not run before the first await, so this connection stays in its backlog.
    let mut socket = TcpStream::connect(server.get_local_address()).unwrap();
    socket.write_all(b"not a TLS record").unwrap();
    socket.set_nonblocking(true).unwrap();
    let mut socket = tokio::net::TcpStream::from_std(socket).unwrap();
    let limit = Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let files: Vec<File> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    assert!(tokio::time::timeout(Duration::from_millis(300), socket.read_u8()).await.is_err());

    drop(files);
    assert_eq!(socket.read_u8().await.unwrap(), u8::from(rustls::ContentType::Alert));
}
