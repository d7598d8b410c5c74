//! Splits a request that a proxy refuses as too large. The peer has then not received it.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use crate::{Client, ClientError, exchange::FOREIGN_ERROR_CODE};

impl Client {
    /// Sends items of `item_bytes` in order, in as few requests as the proxy allows. Returns the results
    /// up to the first request that fails, and its error.
    pub(crate) async fn send_in_parts<T, F: Future<Output = Result<Vec<T>, ClientError>>>(
        &self,
        item_bytes: &[usize],
        send_part: impl Fn(Range<usize>) -> F,
    ) -> (Vec<T>, Option<ClientError>) {
        let mut results = Vec::with_capacity(item_bytes.len());
        loop {
            let (start, max_bytes) = (results.len(), self.max_body_bytes.load(Relaxed));
            let (mut end, mut part_bytes) = (start, 0);
            while let Some(bytes) = item_bytes.get(end)
                && (end == start || part_bytes + bytes <= max_bytes)
            {
                (end, part_bytes) = (end + 1, part_bytes + bytes);
            }
            match send_part(start..end).await {
                Ok(part) if end == item_bytes.len() => {
                    results.extend(part);
                    return (results, None);
                }
                Ok(part) => results.extend(part),
                Err(ClientError::Api { status: 413, code, .. })
                    if code == FOREIGN_ERROR_CODE && end - start > 1 =>
                {
                    self.max_body_bytes.fetch_min(part_bytes / 2, Relaxed);
                }
                Err(error) => return (results, Some(error)),
            }
        }
    }
}
