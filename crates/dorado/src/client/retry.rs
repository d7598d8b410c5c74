//! Repeats the requests of a long command, on another peer if there is one.
//!
//! Only requests whose repetition is harmless go through here: scans, and writes of the same value.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use dorado_client::{BatchWrite, Client, ClientError, UNAVAILABLE_CODE};

use super::Target;

/// The pauses between attempts. Together they outlast the replacement of a failed holder.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(3)];

/// A client that selects a peer again after a failure. Clones share the selection.
#[derive(Clone)]
pub struct RetryingClient {
    target: Target,
    client: Arc<Mutex<Client>>,
}

impl RetryingClient {
    pub async fn connect(target: &Target) -> anyhow::Result<RetryingClient> {
        Ok(RetryingClient {
            target: target.clone(),
            client: Arc::new(target.connect().await?.into()),
        })
    }

    /// Returns the client of the selected peer.
    pub fn get_client(&self) -> Client {
        self.client.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Waits, and selects a peer. Returns false at once if `attempt_index` was the last attempt.
    pub async fn prepare_retry(&self, attempt_index: usize) -> bool {
        let Some(delay) = RETRY_DELAYS.get(attempt_index) else { return false };
        tokio::time::sleep(*delay).await;
        if let Ok(client) = self.target.connect().await {
            *self.client.lock().unwrap_or_else(PoisonError::into_inner) = client;
        }
        true
    }

    /// Returns the writes that no attempt got acknowledged, each with its last error.
    pub async fn write_batch(&self, mut writes: Vec<BatchWrite>) -> Vec<(String, String)> {
        let mut failures = Vec::new();
        for attempt_index in 0.. {
            // The error of each write, and whether another attempt may succeed.
            let errors: Vec<Option<(String, bool)>> =
                match self.get_client().write_batch(&writes).await {
                    Ok(results) => (results.into_iter().map(Result::err))
                        .map(|error| {
                            error.map(|error| (error.to_string(), error.code == UNAVAILABLE_CODE))
                        })
                        .collect(),
                    Err(error) => {
                        vec![Some((error.to_string(), is_transient(&error))); writes.len()]
                    }
                };
            let has_transient_error =
                errors.iter().flatten().any(|(_, is_transient)| *is_transient);
            let will_retry = has_transient_error && self.prepare_retry(attempt_index).await;
            for (write, error) in std::mem::take(&mut writes).into_iter().zip(errors) {
                match error {
                    Some((_, true)) if will_retry => writes.push(write),
                    Some((message, _)) => failures.push((write.key, message)),
                    None => {}
                }
            }
            if !will_retry {
                break;
            }
        }
        failures
    }
}

/// Returns false if the peer has refused the request itself.
pub fn is_transient(error: &ClientError) -> bool {
    error.get_status().is_none_or(|status| status >= 500)
}
