//! Sends the writes again that a peer has refused as backlogged. Those have written nothing.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};

use crate::{Client, ClientError, ErrorDetail, UNAVAILABLE_CODE, WriteReceipt};

/// The error code of a write that waited for earlier writes to reach their spares until its timeout.
pub const BACKLOGGED_CODE: &str = "backlogged";
/// How long writes are repeated while none of them is admitted.
pub(crate) const BACKLOG_TIMEOUT: Duration = Duration::from_secs(300);
pub(crate) const BACKLOG_RETRY_DELAY: Duration = Duration::from_millis(250);

type BatchResults = Vec<Result<WriteReceipt, ErrorDetail>>;

fn split_frames(mut body: &[u8]) -> Vec<&[u8]> {
    let mut frames = Vec::new();
    while let Some(mut lengths) = body.get(..2 * size_of::<u32>()) {
        let frame_bytes = lengths.len() + lengths.get_u32() as usize + lengths.get_u32() as usize;
        frames.extend(body.split_off(..frame_bytes.min(body.len())));
    }
    frames
}

impl Client {
    /// Sends the frames of `body`, each once.
    async fn send_batch_once(
        &self,
        body: Bytes,
        write_count: usize,
    ) -> Result<BatchResults, ClientError> {
        let frame_bytes = Vec::from_iter(split_frames(&body).iter().map(|frame| frame.len()));
        let find_offset = |index| frame_bytes[..index].iter().sum::<usize>();
        let send_part = |part: Range<usize>| {
            self.send_batch_part(
                body.slice(find_offset(part.start)..find_offset(part.end)),
                part.len(),
            )
        };
        match self.send_in_parts(&frame_bytes, send_part).await {
            (results, None) => Ok(results),
            (results, Some(error)) if results.is_empty() => Err(error),
            // An error must not hide the results of the other writes.
            (mut results, Some(error)) => {
                let (code, message) = (UNAVAILABLE_CODE.into(), error.to_string());
                results.resize(
                    write_count,
                    Err(ErrorDetail { code, message, current_version: None, retry_after_s: None }),
                );
                Ok(results)
            }
        }
    }

    /// Sends `body`, which has the frames of `write_count` writes, and then those that were backlogged.
    pub(crate) async fn send_batch(
        &self,
        body: Vec<u8>,
        write_count: usize,
    ) -> Result<BatchResults, ClientError> {
        let body = Bytes::from(body);
        let mut results = self.send_batch_once(body.clone(), write_count).await?;
        let (mut pending_count, mut progress_time) = (write_count, Instant::now());
        loop {
            let is_backlogged = |index: &usize| {
                results[*index].as_ref().is_err_and(|error| error.code == BACKLOGGED_CODE)
            };
            let indexes: Vec<_> = (0..write_count).filter(is_backlogged).collect();
            if indexes.len() < pending_count {
                (pending_count, progress_time) = (indexes.len(), Instant::now());
            }
            if indexes.is_empty() || progress_time.elapsed() >= BACKLOG_TIMEOUT {
                return Ok(results);
            }
            tokio::time::sleep(BACKLOG_RETRY_DELAY).await;
            let frames = split_frames(&body);
            let frames: Vec<_> = indexes.iter().map(|index| frames[*index]).collect();
            // An error must not hide the results of the other writes.
            let new_results =
                match self.send_batch_once(frames.concat().into(), indexes.len()).await {
                    Ok(new_results) => new_results,
                    Err(ClientError::Api { code, .. }) if code == "overloaded" => continue,
                    Err(error) => {
                        for index in indexes {
                            if let Err(detail) = &mut results[index] {
                                (detail.code, detail.message) =
                                    (UNAVAILABLE_CODE.into(), error.to_string());
                            }
                        }
                        return Ok(results);
                    }
                };
            for (index, result) in indexes.into_iter().zip(new_results) {
                results[index] = result;
            }
        }
    }
}
