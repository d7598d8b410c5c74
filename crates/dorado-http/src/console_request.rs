//! Repairs the request line of a station's console before the HTTP parser rejects it.
//!
//! A console sends the path as its owner typed it, which may lack the leading `/` or be empty. Some
//! also send spaces, `#` and other bytes of their parameters without percent-encoding, a line
//! break after a pasted login, or a space after the version.

use std::io;

use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use tokio::{
    io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_buf},
    task::coop::consume_budget,
};

/// The ASCII characters that a request target cannot contain, and `#`, which would end its query.
const INVALID_TARGET_BYTES: &AsciiSet =
    &CONTROLS.add(b' ').add(b'"').add(b'#').add(b'<').add(b'>').add(b'`');

/// Copies the requests of `input` to `output`, each with a valid target. It only finds where they
/// end: the parser behind it refuses what is malformed, and then closes the connection.
pub async fn forward_requests(
    mut input: impl AsyncBufRead + Unpin,
    output: &mut (impl AsyncWrite + Unpin),
    max_head_bytes: u64,
) -> io::Result<()> {
    let (mut part, mut line) = (Part::RequestLine, Vec::new());
    // The parser refuses a head as soon as it has reached its limit, also within a line.
    let mut line_limit = max_head_bytes;
    while (&mut input).take(line_limit).read_until(b'\n', &mut line).await? > 0 {
        let mut segment_offset = 0;
        while matches!(part, Part::RequestLine) && is_unfinished(&line, segment_offset) {
            segment_offset = line.len();
            // A read from the buffer does not yield to other tasks.
            consume_budget().await;
            let remaining_bytes = line_limit - line.len() as u64;
            if (&mut input).take(remaining_bytes).read_until(b'\n', &mut line).await? == 0 {
                break;
            }
        }
        let repaired = matches!(part, Part::RequestLine).then(|| repair_target(&line)).flatten();
        // The parser ignores empty lines before a request, but scans them again after each read.
        match matches!(part, Part::RequestLine) && matches!(&line[..], b"\n" | b"\r\n") {
            true => consume_budget().await,
            false => output.write_all(repaired.as_ref().unwrap_or(&line)).await?,
        }
        let data_bytes;
        (data_bytes, part) = part.find_next(String::from_utf8_lossy(&line).trim());
        copy_buf(&mut (&mut input).take(data_bytes), output).await?;
        line_limit = match part {
            Part::Header(_) => line_limit.saturating_sub(line.len() as u64).max(1),
            _ => max_head_bytes,
        };
        line.clear();
    }
    Ok(())
}

/// What the next line of a connection is.
#[derive(Clone, Copy)]
enum Part {
    RequestLine,
    /// With the length of the body, or `None` for a chunked one.
    Header(Option<u64>),
    ChunkSize,
}

impl Part {
    /// Returns the bytes of data that follow `line`, and the part after them.
    fn find_next(self, line: &str) -> (u64, Part) {
        match (self, line.split_once(':')) {
            (Part::Header(Some(length)), _) if line.is_empty() => (length, Part::RequestLine),
            (Part::Header(None), _) if line.is_empty() => (0, Part::ChunkSize),
            _ if line.is_empty() => (0, self),
            (Part::RequestLine, _) => (0, Part::Header(Some(0))),
            (Part::Header(Some(_)), Some((name, value)))
                if name.eq_ignore_ascii_case("content-length") =>
            {
                (0, Part::Header(Some(value.trim().parse().unwrap_or(u64::MAX))))
            }
            (Part::Header(_), Some((name, _)))
                if name.eq_ignore_ascii_case("transfer-encoding") =>
            {
                (0, Part::Header(None))
            }
            (Part::Header(_), _) => (0, self),
            (Part::ChunkSize, _) => {
                match u64::from_str_radix(line.split([';', ' ']).next().unwrap_or(line), 16) {
                    // The trailers end as headers do.
                    Ok(0) => (0, Part::Header(Some(0))),
                    length => (length.unwrap_or(u64::MAX), self),
                }
            }
        }
    }
}

/// Returns true if `line` starts an upload, and ends neither with a version nor with an empty line.
/// It was unfinished at `segment_offset`, so only the later bytes are searched.
fn is_unfinished(line: &[u8], segment_offset: usize) -> bool {
    let segment = line[segment_offset..].trim_ascii_end();
    let has_version = segment.last_chunk::<9>().is_some_and(|end| end.starts_with(b" HTTP/"));
    (line.starts_with(b"GET ") || line.starts_with(b"POST "))
        && !(has_version || line.ends_with(b"\n\n") || line.ends_with(b"\n\r\n"))
}

/// Returns `line` with a valid request target, or `None` if it has no target.
fn repair_target(line: &[u8]) -> Option<Vec<u8>> {
    let mut line = line.trim_ascii_end().to_vec();
    line.retain(|byte| !b"\r\n".contains(byte));
    let method_end = line.iter().position(|byte| *byte == b' ')?;
    let version_start = line.windows(6).rposition(|bytes| bytes == b" HTTP/")?;
    let target = line[method_end..version_start].trim_ascii();
    let slash = if target.starts_with(b"/") { "" } else { "/" };
    let target = format!(" {slash}{}", percent_encode(target, INVALID_TARGET_BYTES));
    Some([&line[..method_end], target.as_bytes(), &line[version_start..], b"\r\n"].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At this length, a search of the whole line after each line break would take days.
    #[tokio::test]
    async fn line_with_many_breaks_is_searched_once_and_lets_other_tasks_run() {
        let input = [b"GET /a", &b" \n".repeat(4 << 20)[..], b" HTTP/1.1\r\n\r\n"].concat();
        let mut output = Vec::new();
        let mut forward = Box::pin(forward_requests(&input[..], &mut output, u64::MAX));
        assert!(futures::FutureExt::now_or_never(&mut forward).is_none());
        forward.await.unwrap();
        assert_eq!(output, b"GET /a HTTP/1.1\r\n\r\n");
    }
}
