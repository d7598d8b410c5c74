//! Waits for the outcomes of several calls, and keeps a failed call apart from an unfinished one.

use std::time::Duration;

use dorado_core::Contact;
use dorado_net::CallError;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use super::Ring;
use crate::rpc::RpcError;

/// The round trips that a suspect needs, if it is alive, for a new connection and its answer.
pub const CONNECTION_ROUND_TRIPS: u32 = 4;

impl Ring {
    /// Returns the outcome of each of `calls`, or `None` if it is outstanding or a full queue has
    /// refused it. It waits until no call has ended for `timeout`, but only briefly for suspects.
    pub async fn collect_outcomes<T>(
        &self,
        calls: Vec<(Contact, BoxFuture<'static, Result<T, RpcError>>)>,
        timeout: Duration,
    ) -> Vec<Option<Result<T, RpcError>>> {
        let is_awaited: Vec<_> =
            calls.iter().map(|(contact, _)| !self.is_suspected(contact.id)).collect();
        let mut awaited_count = is_awaited.iter().filter(|is_awaited| **is_awaited).count();
        let mut outcomes: Vec<_> = calls.iter().map(|_| None).collect();
        let mut outstanding = FuturesUnordered::new();
        for (index, (_, call)) in calls.into_iter().enumerate() {
            outstanding.push(call.map(move |result| (index, result)));
        }
        let start = self.runtime.now();
        let mut wait = if awaited_count > 0 { timeout } else { self.timing.max_suspect_wait };
        while let Some(Some((index, result))) =
            self.runtime.run_with_timeout(wait.min(timeout), outstanding.next()).await
        {
            if !matches!(result, Err(RpcError::Transport(CallError::Refused(_)))) {
                outcomes[index] = Some(result);
            }
            awaited_count -= usize::from(is_awaited[index]);
            if is_awaited[index] && awaited_count == 0 {
                wait = ((self.runtime.now() - start) * CONNECTION_ROUND_TRIPS)
                    .clamp(self.timing.min_suspect_wait, self.timing.max_suspect_wait);
            }
        }
        outcomes
    }
}
