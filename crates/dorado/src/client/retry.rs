//! Repeats the requests of a long command, on another peer if there is one.
//!
//! Only requests whose repetition is harmless go through here: reads, and conditional writes. An
//! abandoned attempt may still reach the holders, at any later time.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use dorado_client::{
    CONFLICT_CODE, Client, ClientError, ConditionalWrite, ErrorClass, KeyBase,
    PRECONDITION_FAILED_CODE,
};

use super::Target;

/// The pauses between attempts. Together they outlast the replacement of a failed holder.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(3)];

/// The pause before a request is repeated that an overloaded peer has refused.
const OVERLOAD_DELAY: Duration = Duration::from_millis(250);
/// How long one request is repeated for that reason, before it counts as a failed attempt.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(60);

/// Why a write was not acknowledged.
#[derive(Clone)]
pub enum WriteFailure {
    /// The condition of its last attempt was false.
    Conflict {
        /// True if the key had a value.
        has_value: bool,
        /// True if there was an earlier attempt, which may have taken effect.
        is_repeated: bool,
    },
    Error(ErrorClass, String),
}

impl WriteFailure {
    fn get_class(&self) -> ErrorClass {
        match self {
            WriteFailure::Conflict { .. } => ErrorClass::SkipRow,
            WriteFailure::Error(class, _) => *class,
        }
    }
}

/// A client that selects a peer again after a failure. Clones share the selection.
#[derive(Clone)]
pub struct RetryingClient {
    target: Target,
    client: Arc<Mutex<Client>>,
    failed_addresses: Arc<Mutex<Vec<SocketAddr>>>,
    is_backup: bool,
}

impl RetryingClient {
    pub async fn connect(target: &Target) -> anyhow::Result<RetryingClient> {
        Ok(RetryingClient {
            target: target.clone(),
            client: Arc::new(target.connect().await?.into()),
            failed_addresses: Arc::default(),
            is_backup: false,
        })
    }

    /// See [`Client::with_backup_origin`].
    pub fn with_backup_origin(self, is_backup: bool) -> RetryingClient {
        RetryingClient { is_backup, ..self }
    }

    /// Returns the client of the selected peer.
    pub fn get_client(&self) -> Client {
        self.client
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
            .with_backup_origin(self.is_backup)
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
        self.retry_read(|client| {
            let keys = keys.clone();
            async move { client.read_bases(keys).await }
        })
        .await
    }

    /// Returns the result of the first attempt of `read` that has no transient error, or of the last.
    pub async fn retry_read<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn(Client) -> F,
    ) -> Result<T, ClientError> {
        let mut attempt_index = 0;
        loop {
            let result = retry_while_overloaded(|| read(self.get_client())).await;
            if !result.as_ref().is_err_and(is_transient) || !self.prepare_retry(attempt_index).await
            {
                return result;
            }
            attempt_index += 1;
        }
    }

    /// Returns the index of each write that no attempt got acknowledged, with its last failure. Only
    /// consecutive attempts that decide no write count toward the limit of retries.
    pub async fn write_batch(&self, writes: &[ConditionalWrite]) -> BTreeMap<usize, WriteFailure> {
        let mut failures = BTreeMap::new();
        let mut indexes: Vec<_> = (0..writes.len()).collect();
        let (mut attempt_index, mut is_repeated, mut progress_time) = (0, false, Instant::now());
        while !indexes.is_empty() {
            let attempt: Vec<_> = indexes.iter().map(|index| &writes[*index]).collect();
            let errors = self.attempt_batch(&attempt, is_repeated).await;
            let mut has_peer_failed = false;
            for (index, error) in std::mem::take(&mut indexes).into_iter().zip(errors) {
                failures.remove(&index);
                let Some(failure) = error else { continue };
                match failure.get_class() {
                    ErrorClass::RetrySamePeer => indexes.push(index),
                    ErrorClass::RetryOtherPeer => {
                        has_peer_failed = true;
                        indexes.push(index);
                    }
                    ErrorClass::SkipRow | ErrorClass::Stop => {}
                }
                failures.insert(index, failure);
            }
            if indexes.len() < attempt.len() {
                (attempt_index, progress_time) = (0, Instant::now());
            }
            is_repeated |= has_peer_failed;
            if indexes.is_empty() {
                break;
            } else if !has_peer_failed && progress_time.elapsed() < OVERLOAD_TIMEOUT {
                tokio::time::sleep(OVERLOAD_DELAY).await;
            } else if self.prepare_retry(attempt_index).await {
                attempt_index += 1;
            } else {
                break;
            }
        }
        failures
    }

    /// Returns the failure of each of `writes`.
    async fn attempt_batch(
        &self,
        writes: &[&ConditionalWrite],
        is_repeated: bool,
    ) -> Vec<Option<WriteFailure>> {
        let client = self.get_client();
        let results = match client.write_conditional_batch(writes).await {
            Ok(results) => results,
            // A credential that may write nothing is refused an empty batch too.
            Err(error)
                if is_forbidden(&error)
                    && !client
                        .write_conditional_batch(&[])
                        .await
                        .is_err_and(|other| is_forbidden(&other)) =>
            {
                return Box::pin(self.attempt_each_station(writes, is_repeated, error)).await;
            }
            Err(error) => {
                let failure = WriteFailure::Error(error.get_class(), error.to_string());
                return vec![Some(failure); writes.len()];
            }
        };
        let errors = results.into_iter().map(Result::err);
        Vec::from_iter(errors.map(|error| {
            error.map(|error| match error.code.as_str() {
                CONFLICT_CODE | PRECONDITION_FAILED_CODE => {
                    let has_value = error.current_version.is_some();
                    WriteFailure::Conflict { has_value, is_repeated }
                }
                _ => WriteFailure::Error(error.get_class(), error.to_string()),
            })
        }))
    }

    /// Finds the writes for which their batch got `error`. One key of another station fails a whole batch.
    async fn attempt_each_station(
        &self,
        writes: &[&ConditionalWrite],
        is_repeated: bool,
        error: ClientError,
    ) -> Vec<Option<WriteFailure>> {
        // A key of the registry starts with `/`, and is a group of its own.
        let groups = Vec::from_iter(writes.chunk_by(|left, right| {
            let end = left.write.key.find('/').filter(|index| *index > 0);
            end.is_some_and(|end| right.write.key.starts_with(&left.write.key[..=end]))
        }));
        if groups.len() <= 1 {
            return vec![
                Some(WriteFailure::Error(ErrorClass::SkipRow, error.to_string()));
                writes.len()
            ];
        }
        let mut failures = Vec::new();
        for group in groups {
            failures.extend(self.attempt_batch(group, is_repeated).await);
        }
        failures
    }
}

fn is_forbidden(error: &ClientError) -> bool {
    matches!(error, ClientError::Api { code, .. } if code == "forbidden")
}

/// Repeats `send_request` while the peer sheds it. Such a peer is serving other requests, and has not failed.
pub async fn retry_while_overloaded<T, F: Future<Output = Result<T, ClientError>>>(
    send_request: impl Fn() -> F,
) -> Result<T, ClientError> {
    let start_time = Instant::now();
    loop {
        match send_request().await {
            Err(error)
                if error.get_class() == ErrorClass::RetrySamePeer
                    && start_time.elapsed() < OVERLOAD_TIMEOUT => {}
            result => return result,
        }
        tokio::time::sleep(OVERLOAD_DELAY).await;
    }
}

/// Returns false if the peer has refused the request itself.
pub fn is_transient(error: &ClientError) -> bool {
    match error.get_class() {
        ErrorClass::RetrySamePeer | ErrorClass::RetryOtherPeer => true,
        ErrorClass::SkipRow | ErrorClass::Stop => false,
    }
}
