//! HTTP/1.1 written byte by byte, to send what the client library cannot and to check the wire.

use std::collections::HashMap;

use dorado_client::Client;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::timeout,
};

use crate::cluster::{API_TOKEN, LONG_TIMEOUT};

pub struct Connection(BufReader<TcpStream>);

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    /// By lowercase name.
    pub headers: HashMap<String, String>,
    pub body: Vec<u8>,
}

/// Sends one authorized request, such as `GET /v1/status`, on a new connection.
pub async fn send_request(client: &Client, request_line: &str, body: impl AsRef<[u8]>) -> Response {
    send_request_with_headers(client, request_line, &[], body).await
}

pub async fn send_request_with_headers(
    client: &Client,
    request_line: &str,
    headers: &[&str],
    body: impl AsRef<[u8]>,
) -> Response {
    let mut connection = Connection::open(client).await;
    let length_header = format!("Content-Length: {}", body.as_ref().len());
    connection.send_head(request_line, &[headers, &[&length_header]].concat()).await;
    connection.send_bytes(body).await;
    connection.read_response().await
}

impl Connection {
    pub async fn open(client: &Client) -> Connection {
        Connection(BufReader::new(TcpStream::connect(client.get_address()).await.unwrap()))
    }

    /// Sends the request line, the bearer token and `headers`.
    pub async fn send_head(&mut self, request_line: &str, headers: &[&str]) {
        self.send_head_with_token(request_line, API_TOKEN, headers).await;
    }

    pub async fn send_head_with_token(
        &mut self,
        request_line: &str,
        token: &str,
        headers: &[&str],
    ) {
        let mut head = format!("{request_line} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n");
        head.extend(headers.iter().flat_map(|header| [header, "\r\n"]));
        self.send_bytes(head + "Host: dorado\r\n\r\n").await;
    }

    pub async fn send_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    pub async fn send_chunk(&mut self, chunk: &[u8]) {
        self.send_bytes([format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat())
            .await;
    }

    pub async fn finish_sending(&mut self) {
        self.0.shutdown().await.unwrap();
    }

    /// Returns the bytes that arrived before the connection was closed.
    pub async fn wait_until_closed(mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        timeout(LONG_TIMEOUT, self.0.read_to_end(&mut bytes)).await.unwrap().unwrap();
        bytes
    }

    /// Reads only the first line of a response.
    pub async fn read_status(&mut self) -> u16 {
        self.read_line().await.split(' ').nth(1).unwrap().parse().unwrap()
    }

    pub async fn read_response(&mut self) -> Response {
        let status = self.read_status().await;
        let mut headers = HashMap::new();
        while let Some((name, value)) = self.read_line().await.split_once(": ") {
            headers.insert(name.to_lowercase(), value.to_owned());
        }
        let mut body = Vec::new();
        if let Some(length) = headers.get("content-length") {
            self.read_bytes(length.parse().unwrap(), &mut body).await;
        }
        let mut has_more_chunks = headers.contains_key("transfer-encoding");
        while has_more_chunks {
            let length = usize::from_str_radix(&self.read_line().await, 16).unwrap();
            self.read_bytes(length, &mut body).await;
            assert_eq!(self.read_line().await, "");
            has_more_chunks = length > 0;
        }
        Response { status, headers, body }
    }

    async fn read_line(&mut self) -> String {
        let mut line = String::new();
        timeout(LONG_TIMEOUT, self.0.read_line(&mut line)).await.unwrap().unwrap();
        line.strip_suffix("\r\n").expect("connection closed within a line").to_owned()
    }

    pub async fn read_bytes(&mut self, length: usize, output: &mut Vec<u8>) {
        let offset = output.len();
        output.resize(offset + length, 0);
        self.0.read_exact(&mut output[offset..]).await.unwrap();
    }
}

impl Response {
    pub fn parse_json(&self) -> Value {
        assert_eq!(self.headers["content-type"], "application/json");
        serde_json::from_slice(&self.body).unwrap()
    }

    pub fn parse_json_lines(&self) -> Vec<Value> {
        assert_eq!(self.headers["content-type"], "application/x-ndjson");
        let lines = str::from_utf8(&self.body).unwrap().lines();
        lines.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str, message_part: &str) {
        let error = &self.parse_json()["error"];
        assert_eq!((self.status, error["code"].as_str()), (status, Some(code)), "{error}");
        assert!(error["message"].as_str().unwrap().contains(message_part), "{error}");
    }
}
