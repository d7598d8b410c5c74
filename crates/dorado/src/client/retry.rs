//! Repeats the requests of a long command, on another peer if there is one.
//!
//! Only requests whose repetition is harmless go through here: reads, and guarded writes. An
//! abandoned attempt may still reach the holders, at any later time.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use dorado_client::{CONFLICT_CODE, Client, ClientError, GuardedWrite, KeyBase, UNAVAILABLE_CODE};

use super::Target;

/// The pauses between attempts. Together they outlast the replacement of a failed holder.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(3)];

/// The pause before a request is repeated that an overloaded peer has refused.
const OVERLOAD_DELAY: Duration = Duration::from_millis(250);
/// How long one request is repeated for that reason, before it counts as a failed attempt.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// How often a command reads a key again because its write had a conflict.
pub const MAX_CONFLICT_COUNT: usize = 16;

/// Why a write was not acknowledged.
#[derive(Clone)]
pub enum WriteFailure {
    /// Its key has changed or is being written, perhaps by an earlier attempt of the same write.
    Conflict {
        /// A lower bound of the version of each attempt that may have taken effect, if there is one.
        min_version: Option<String>,
    },
    Error(String),
}

/// A client that selects a peer again after a failure. Clones share the selection.
#[derive(Clone)]
pub struct RetryingClient {
    target: Target,
    client: Arc<Mutex<Client>>,
    failed_addresses: Arc<Mutex<Vec<SocketAddr>>>,
}

impl RetryingClient {
    pub async fn connect(target: &Target) -> anyhow::Result<RetryingClient> {
        Ok(RetryingClient {
            target: target.clone(),
            client: Arc::new(target.connect().await?.into()),
            failed_addresses: Arc::default(),
        })
    }

    /// Returns the client of the selected peer.
    pub fn get_client(&self) -> Client {
        self.client.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Waits, and selects a peer. Returns false at once if `attempt_index` was the last attempt.
    pub async fn prepare_retry(&self, attempt_index: usize) -> bool {
        let Some(delay) = RETRY_DELAYS.get(attempt_index) else { return false };
        let failed_addresses = {
            let mut addresses =
                self.failed_addresses.lock().unwrap_or_else(PoisonError::into_inner);
            addresses.push(self.get_client().get_address());
            addresses.clone()
        };
        tokio::time::sleep(*delay).await;
        if let Ok(client) = self.target.connect_excluding(&failed_addresses).await {
            *self.client.lock().unwrap_or_else(PoisonError::into_inner) = client;
        }
        true
    }

    /// Returns the base of each of `keys`.
    pub async fn read_bases(&self, keys: Vec<String>) -> Result<Vec<KeyBase>, ClientError> {
        let mut attempt_index = 0;
        loop {
            let client = self.get_client();
            let result = retry_while_overloaded(|| client.read_bases(keys.clone())).await;
            if !result.as_ref().is_err_and(is_transient) || !self.prepare_retry(attempt_index).await
            {
                return result;
            }
            attempt_index += 1;
        }
    }

    /// Returns the index of each write that no attempt got acknowledged, with its last failure.
    pub async fn write_batch(&self, writes: &[GuardedWrite]) -> BTreeMap<usize, WriteFailure> {
        let mut failures = BTreeMap::new();
        let mut indexes: Vec<_> = (0..writes.len()).collect();
        let mut attempt_index = 0;
        while !indexes.is_empty() {
            let attempt: Vec<_> = indexes.iter().map(|index| &writes[*index]).collect();
            let client = self.get_client();
            // The failure of each write, and whether another attempt may succeed.
            let errors: Vec<Option<(WriteFailure, bool)>> =
                match retry_while_overloaded(|| client.write_guarded_batch(&attempt)).await {
                    Ok(results) => (results.into_iter().map(Result::err).zip(&attempt))
                        .map(|(error, write)| {
                            error.map(|error| match error.code.as_str() {
                                CONFLICT_CODE => {
                                    // The outcome of each earlier attempt is unknown.
                                    let base = (attempt_index > 0).then(|| write.base.clone());
                                    let min_version = base.or(error.version);
                                    (WriteFailure::Conflict { min_version }, false)
                                }
                                code => (
                                    WriteFailure::Error(error.to_string()),
                                    code == UNAVAILABLE_CODE,
                                ),
                            })
                        })
                        .collect(),
                    Err(error) => {
                        let failure = WriteFailure::Error(error.to_string());
                        vec![Some((failure, is_transient(&error))); indexes.len()]
                    }
                };
            let has_transient_error =
                errors.iter().flatten().any(|(_, is_transient)| *is_transient);
            let will_retry = has_transient_error && self.prepare_retry(attempt_index).await;
            for (index, error) in std::mem::take(&mut indexes).into_iter().zip(errors) {
                match error {
                    Some((_, true)) if will_retry => indexes.push(index),
                    error => failures.extend(error.map(|(failure, _)| (index, failure))),
                }
            }
            attempt_index += 1;
        }
        failures
    }
}

/// Repeats `send_request` while the peer sheds it. Such a peer is serving other requests, and has not failed.
pub async fn retry_while_overloaded<T, F: Future<Output = Result<T, ClientError>>>(
    send_request: impl Fn() -> F,
) -> Result<T, ClientError> {
    let start_time = Instant::now();
    loop {
        match send_request().await {
            Err(ClientError::Api { code, .. })
                if code == "overloaded" && start_time.elapsed() < OVERLOAD_TIMEOUT => {}
            result => return result,
        }
        tokio::time::sleep(OVERLOAD_DELAY).await;
    }
}

/// Returns false if the peer has refused the request itself.
pub fn is_transient(error: &ClientError) -> bool {
    error.get_status().is_none_or(|status| status >= 500)
}
