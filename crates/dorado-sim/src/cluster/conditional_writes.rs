//! The requests of a client that reads a base, and may send its write several times.

use std::time::Duration;

use bytes::Bytes;
use dorado_core::{Key, Version};
use dorado_node::{Condition, Record, RequestError, Write, WriteRequest};
use futures::future::join_all;

use super::{ClientError, Cluster};
use crate::history::{AbsentBase, GetOperation, Rejection, Tick};

impl Cluster {
    /// Reads the base of `key` through `peer`.
    pub async fn read_base(&self, peer: usize, key: Key) -> Result<Version, ClientError> {
        let timeout = self.0.options.request_timeout;
        let cluster = self.clone();
        let request = async move |node: dorado_node::Node| {
            let state = node.read_bases(std::slice::from_ref(&key), timeout).await?[0];
            let (returned, base) = (cluster.advance_tick(), state.version);
            tracing::info!("#{returned} base of {key:?} is {base}");
            if state.entry.is_none_or(|entry| entry.is_tombstone) {
                cluster.0.state.lock().history.absent_bases.push(AbsentBase {
                    key,
                    returned,
                    base,
                });
            }
            Ok(base)
        };
        self.run_request(peer, "read_bases", request).await
    }

    /// Sends the put of `value` at `base` once after each of `delays`, through any running peer.
    /// The history has one write, so it is a violation if the attempts take two versions.
    pub async fn repeat_put(&self, key: Key, value: Bytes, base: Version, delays: &[Duration]) {
        let write = Write { key: key.clone(), value: Some(value.clone()) };
        let request = WriteRequest { write, condition: Condition::HasBase(base) };
        self.record_writes(std::slice::from_ref(&request));
        let timeout = self.0.options.request_timeout;
        let attempts = delays.iter().map(async |delay| {
            self.sleep(*delay).await;
            let (cluster, request) = (self.clone(), request.clone());
            let (key, value) = (key.clone(), value.clone());
            let attempt = async move |node: dorado_node::Node| {
                let (invoked, condition) = (cluster.advance_tick(), request.condition);
                let result = node.write(request, timeout).await;
                tracing::info!("#{invoked} repeated put {key:?} returned {result:?}");
                match result {
                    Ok(receipt) => {
                        cluster.record_stored_value(key, value, receipt.version, invoked)
                    }
                    Err(RequestError::ConditionFailed { current }) => {
                        cluster.record_rejection(key, condition, invoked, current);
                    }
                    Err(_) => {}
                }
                Ok(())
            };
            drop(self.run_request(self.choose_running_peer(), "repeat_put", attempt).await);
        });
        join_all(attempts).await;
    }

    fn record_stored_value(&self, key: Key, value: Bytes, version: Version, invoked: Tick) {
        self.add_to_counter("writes.repetitions_acknowledged", 1);
        let value_length = value.len() as u32;
        let record = Some(Record { key: key.clone(), version, value_length, value });
        let returned = self.advance_tick();
        self.0.state.lock().history.gets.push(GetOperation { key, invoked, returned, record });
    }

    pub(super) fn record_rejection(
        &self,
        key: Key,
        condition: Condition,
        invoked: Tick,
        current: Option<Version>,
    ) {
        self.add_to_counter("writes.conditions_false", 1);
        let rejection =
            Rejection { key, condition, invoked, returned: self.advance_tick(), current };
        self.0.state.lock().history.rejections.push(rejection);
    }
}
