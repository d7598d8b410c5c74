//! Repairs the request line of a station's console before the HTTP parser rejects it.
//!
//! A console sends the path as its owner typed it, which may lack the leading `/` or be empty. Some
//! also send spaces, `#` and other bytes of their parameters without percent-encoding.

use std::io;

use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use tokio::{io::AsyncReadExt, net::TcpStream};

/// The ASCII characters that a request target cannot contain, and `#`, which would end its query.
const INVALID_TARGET_BYTES: &AsciiSet =
    &CONTROLS.add(b' ').add(b'"').add(b'#').add(b'<').add(b'>').add(b'`');

/// Reads until the end of the first request's headers, the end of `stream`, or `max_bytes`.
pub async fn read_head(stream: &mut TcpStream, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut head = Vec::with_capacity(2048);
    loop {
        let search_offset = head.len().saturating_sub(2);
        let length = stream.read_buf(&mut head).await?;
        let tail = &head[search_offset..];
        let has_empty_line = tail.windows(2).any(|bytes| bytes == b"\n\n")
            || tail.windows(3).any(|bytes| bytes == b"\n\r\n");
        if length == 0 || has_empty_line || head.len() > max_bytes {
            return Ok(head);
        }
    }
}

/// Returns `head` with a valid request target, or `None` if it needs no repair or has no target.
pub fn repair_target(head: &[u8]) -> Option<Vec<u8>> {
    let line = &head[..head.iter().position(|byte| *byte == b'\n')?];
    let method_end = line.iter().position(|byte| *byte == b' ')?;
    let version_start = line.windows(6).rposition(|bytes| bytes == b" HTTP/")?;
    let target = line[method_end..version_start].trim_ascii();
    let slash = if target.starts_with(b"/") { "" } else { "/" };
    let target = format!(" {slash}{}", percent_encode(target, INVALID_TARGET_BYTES));
    (target.as_bytes() != &line[method_end..version_start])
        .then(|| [&head[..method_end], target.as_bytes(), &head[version_start..]].concat())
}
