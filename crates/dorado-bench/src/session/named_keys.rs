//! Checked requests for keys that a benchmark names itself.

use std::{sync::Arc, time::Duration};

use dorado_client::{BatchWrite, Client};
use parking_lot::Mutex;

use crate::{
    checker::{
        Checker,
        named_keys::{NamedKeys, generate_value},
    },
    clock::Clock,
    driver::{Driver, ScanRequest, complete_request},
    statistics::MessageGroups,
};

/// What a batch does to each of its keys.
#[derive(Clone, Copy)]
pub enum Change {
    /// Writes the key's value of this length.
    Put { value_bytes: usize },
    /// Deletes the key.
    Delete,
}

/// A complete scan.
pub struct CompleteScan {
    /// The number of records.
    pub record_count: usize,
    /// The time to its last byte.
    pub latency: Duration,
}

/// The checker and the errors of the requests for named keys.
pub struct NamedKeySession {
    /// The checker of every reply.
    pub checker: Checker<NamedKeys>,
    /// The puts and deletes that were not acknowledged.
    pub write_errors: Mutex<MessageGroups>,
    /// Why scans failed or were incomplete.
    pub scan_errors: Mutex<MessageGroups>,
    clock: Clock,
}

impl NamedKeySession {
    /// Returns a session on a store that has none of the keys that will be sent.
    pub fn new() -> Arc<NamedKeySession> {
        Arc::new(NamedKeySession {
            checker: Checker::for_named_keys(),
            write_errors: Mutex::default(),
            scan_errors: Mutex::default(),
            clock: Clock::start(),
        })
    }

    /// Sends one put of `key`.
    pub async fn put_key(
        &self,
        client: &Client,
        key: &str,
        value_bytes: usize,
    ) -> Result<(), String> {
        self.checker.record_put_attempt(key, value_bytes);
        let reply = client.put_value(key.to_owned(), generate_value(key, value_bytes)).await;
        let reply = reply.map_err(|message| self.record_write_error(message))?;
        self.checker.check_put_acknowledgement(key, &reply, self.clock.now());
        Ok(())
    }

    /// Sends one batch. Fails with its last error unless every write is acknowledged.
    pub async fn write_batch(
        &self,
        client: &Client,
        keys: &[String],
        change: Change,
    ) -> Result<(), String> {
        let prepare_write = |key: &String| match change {
            Change::Put { value_bytes } => {
                self.checker.record_put_attempt(key, value_bytes);
                BatchWrite { key: key.clone(), value: Some(generate_value(key, value_bytes)) }
            }
            Change::Delete => {
                self.checker.record_delete_attempt(key, self.clock.now());
                BatchWrite { key: key.clone(), value: None }
            }
        };
        let writes: Vec<BatchWrite> = keys.iter().map(prepare_write).collect();
        let replies = complete_request(client.write_batch(&writes)).await;
        let replies = replies.map_err(|message| self.record_write_error(message))?;
        let replied_at = self.clock.now();
        let mut result = Ok(());
        for (key, reply) in keys.iter().zip(replies) {
            match (reply, change) {
                (Err(error), _) => result = Err(self.record_write_error(error.to_string())),
                (Ok(receipt), Change::Put { .. }) => {
                    self.checker.check_put_acknowledgement(key, &receipt.into(), replied_at);
                }
                (Ok(receipt), Change::Delete) => {
                    self.checker.check_delete_acknowledgement(key, &receipt.into(), replied_at);
                }
            }
        }
        result
    }

    /// Sends one scan. Fails unless it is complete.
    pub async fn scan_keys(
        self: &Arc<Self>,
        client: &Client,
        request: ScanRequest,
    ) -> Result<CompleteScan, String> {
        let sent_at = self.clock.now();
        let reply = client.scan_range(&request).await;
        let replied_at = self.clock.now();
        let session = self.clone();
        // Checking takes milliseconds, which would delay other requests on this thread.
        let check = tokio::task::spawn_blocking(move || {
            session.checker.check_scan(&request, &reply, sent_at..replied_at);
            if let Some(message) = reply.describe_failure() {
                session.scan_errors.lock().record(&message);
                return Err(message);
            }
            Ok(CompleteScan { record_count: reply.records.len(), latency: replied_at - sent_at })
        });
        check.await.expect("the checker does not panic")
    }

    fn record_write_error(&self, message: String) -> String {
        self.write_errors.lock().record(&message);
        message
    }
}
