//! The client's readers of scans, batch results and errors, against a mock server.
//!
//! An input is a byte that selects the operation and the status, and then the response's body. A
//! scan may succeed only if the whole body is its records and a summary that counts them.

use bytes::{Bytes, BytesMut};
use dorado_client::{
    BatchResponse, BatchResult, BatchWrite, Client, ErrorBody, ErrorDetail, MissingInterval,
    ScanParameters, ScanSummary,
    codec::{RecordView, StreamFormat, split_frame},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::{Target, loopback::run_exchange};

pub const TARGET: Target = Target { name: "api_response", check_input, build_seeds };

const BATCH_FLAG: u8 = 1;
const ERROR_FLAG: u8 = 2;

/// Answers one request. Returns the connection, which must stay open until the client is done.
async fn serve_response(listener: TcpListener, response: Vec<u8>) -> std::io::Result<TcpStream> {
    let (mut stream, _) = listener.accept().await?;
    stream.set_zero_linger()?;
    stream.read_u8().await?;
    stream.write_all(&response).await?;
    Ok(stream)
}

async fn check_scan(client: &Client, body: &[u8]) -> bool {
    let Ok(scan) = client.scan(&ScanParameters::default()).await else { return false };
    let Ok((records, summary)) = scan.collect_records().await else { return false };
    let mut buffer = BytesMut::from(body);
    let frames: Vec<_> = std::iter::from_fn(|| split_frame(&mut buffer)).collect();
    assert!(buffer.is_empty(), "the scan ignored {} trailing bytes", buffer.len());
    assert_eq!((records.len(), records.len() as u64), (frames.len() - 1, summary.count));
    assert!(records.iter().zip(frames).all(|(record, frame)| record.value == frame.value));
    true
}

async fn check_batch(client: &Client) -> bool {
    let writes = ["a", "b"].map(|key| BatchWrite { key: key.into(), value: Some(Bytes::new()) });
    let results = client.write_batch(&writes).await;
    results.inspect(|results| assert_eq!(results.len(), writes.len())).is_ok()
}

fn check_input(input: &[u8]) -> bool {
    let Some((&flags, body)) = input.split_first() else { return false };
    let status = if flags & ERROR_FLAG == 0 { 200 } else { 400 };
    let head = format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n", body.len());
    let is_accepted = run_exchange(async |listener| {
        let client = Client::new(listener.local_addr().expect("the listener is bound"), "token");
        let _server = tokio::spawn(serve_response(listener, [head.as_bytes(), body].concat()));
        if flags & BATCH_FLAG == 0 {
            check_scan(&client, body).await
        } else {
            check_batch(&client).await
        }
    });
    assert!(!is_accepted || status == 200, "the client accepted status {status}");
    is_accepted
}

fn build_seeds() -> Vec<Vec<u8>> {
    let mut scan = vec![0];
    for (key, value) in [("a/\"é", Some(&b"abc"[..])), ("b", None)] {
        StreamFormat::Frames
            .append_record(&mut scan, RecordView { key, version: "01", size: 3, value });
    }
    let missing =
        vec![MissingInterval { start: "c".into(), reason: "timeout".into(), ..Default::default() }];
    let summary = ScanSummary { count: 2, missing, ..ScanSummary::default() };
    StreamFormat::Frames.append_summary(&mut scan, &summary);

    let error = ErrorDetail {
        retry_after_s: None,
        code: "unavailable".into(),
        message: "9 of 14 answered".into(),
        current_version: None,
    };
    let results = vec![
        BatchResult::Acknowledged { key: "a".into(), version: "01".into(), durable_fragments: 14 },
        BatchResult::Failed { key: "b".into(), error: error.clone() },
    ];
    let (mut batch, mut failure) = (vec![BATCH_FLAG], vec![ERROR_FLAG]);
    serde_json::to_writer(&mut batch, &BatchResponse { results }).expect("a struct serializes");
    serde_json::to_writer(&mut failure, &ErrorBody { error }).expect("a struct serializes");
    vec![scan, batch, failure]
}
