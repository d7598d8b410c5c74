//! Liveness: once the faults stop, the cluster serves every key and restores full redundancy.
//!
//! Every request here enters the history, so the answers are checked for safety too.

use std::{cell::RefCell, time::Duration};

use dorado_core::{Direction, Key, KeyInterval, rectangle::Corner};
use dorado_node::{Location, Write};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Cluster, Violation, ViolationKind, network::find_host_index};

const SCANNING_PEER_COUNT: usize = 3;
const CONCURRENT_REQUEST_COUNT: usize = 16;

pub(super) struct Recovery<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) deadline: Duration,
}

/// Checks that within `timeout` every running peer is ready, full scans are complete, every live
/// value has 14 fragments on running peers, every key can be read and every range takes a write.
pub async fn check_recovery(cluster: &Cluster, timeout: Duration) -> Result<(), Violation> {
    let recovery = Recovery::new(cluster, timeout);
    recovery.check_redundancy().await?;
    let check_get = async |key: &Key| recovery.check_presence(key).await.map(drop);
    recovery.check_keys("get", cluster.list_written_keys(), check_get).await?;
    let check_write = async |key: &Key| recovery.put_value(key).await;
    recovery.check_keys("write", recovery.list_probe_keys(), check_write).await
}

impl Recovery<'_> {
    pub(super) fn new(cluster: &Cluster, timeout: Duration) -> Recovery<'_> {
        Recovery { cluster, deadline: cluster.get_time() + timeout }
    }

    /// Checks that every peer is ready, scans are complete, and every value has 14 fragments.
    pub(super) async fn check_redundancy(&self) -> Result<(), Violation> {
        self.retry_check("readiness", async || self.cluster.check_peers_ready()).await?;
        let mut live_keys = Vec::new();
        for index in 0..SCANNING_PEER_COUNT {
            let direction = [Direction::Forward, Direction::Reverse][index % 2];
            let peer = self.cluster.choose_running_peer();
            live_keys =
                self.retry_check("scan", async || self.scan_all(peer, direction).await).await?;
        }
        self.check_keys("repair", live_keys, async |key| self.check_fragments(key).await).await
    }

    /// Puts values of `value_bytes` at `keys`, or deletes them, until each write is acknowledged.
    pub(super) async fn write_keys(
        &self,
        keys: &[Key],
        value_bytes: Option<usize>,
    ) -> Result<(), Violation> {
        let pending_keys = RefCell::new(keys.to_vec());
        let write_pending_keys = async || {
            let create_write = |key: &Key| Write {
                key: key.clone(),
                value: value_bytes.map(|length| self.cluster.generate_value(length)),
            };
            let writes = pending_keys.borrow().iter().map(create_write).collect();
            let results =
                self.cluster.write_batch(self.cluster.choose_running_peer(), writes).await;
            let results = results.map_err(|error| error.to_string())?;
            let mut is_refused = results.iter().map(Result::is_err);
            pending_keys.borrow_mut().retain(|_| is_refused.next() == Some(true));
            results.into_iter().try_for_each(|result| result.map(drop).map_err(|e| e.to_string()))
        };
        self.retry_check(value_bytes.map_or("delete", |_| "put"), write_pending_keys).await
    }

    pub(super) async fn retry_check<T>(
        &self,
        stage: &str,
        check: impl AsyncFn() -> Result<T, String>,
    ) -> Result<T, Violation> {
        let mut delay = self.cluster.get_options().failure_timeout / 2;
        loop {
            let cause = match check().await {
                Ok(output) => return Ok(output),
                Err(cause) => cause,
            };
            let remaining = self.deadline.saturating_sub(self.cluster.get_time());
            if remaining.is_zero() {
                return Err(ViolationKind::NoRecovery.with_detail(format!("{stage}: {cause}")));
            }
            tracing::debug!("not recovered yet: {stage}: {cause}");
            self.cluster.sleep(delay.min(remaining)).await;
            delay += delay / 2;
        }
    }

    pub(super) async fn check_keys(
        &self,
        stage: &str,
        keys: Vec<Key>,
        check: impl AsyncFn(&Key) -> Result<(), String>,
    ) -> Result<(), Violation> {
        let check_key = async |key: Key| {
            let attempt = async || check(&key).await.map_err(|cause| format!("{key:?}: {cause}"));
            self.retry_check(stage, attempt).await
        };
        stream::iter(keys)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_REQUEST_COUNT, check_key)
            .await
    }

    /// Returns at least one valid key in every range.
    pub(super) fn list_probe_keys(&self) -> Vec<Key> {
        let corners = self.cluster.list_range_corners();
        let find_probe_key = |(start, hashes): &Corner| {
            // An earlier probe may have become the start of the next range.
            let key = Key::from(format!("{start}!"));
            let is_taken = corners.iter().any(|(other, _)| *other == key) && !start.is_empty();
            let key = if is_taken { start.clone() } else { key };
            let others = (0..).map(|number| Key::from(format!("{start}!{number}")));
            [key].into_iter().chain(others).find(|key| hashes.contains_key(key))
        };
        corners
            .iter()
            .filter_map(find_probe_key)
            .filter(|key| !self.cluster.may_have_expired(key))
            .collect()
    }

    pub(super) async fn put_value(&self, key: &Key) -> Result<(), String> {
        let write = Write { key: key.clone(), value: Some(self.cluster.generate_value(20)) };
        let result = self.cluster.write(self.cluster.choose_running_peer(), write).await;
        result.map(drop).map_err(|error| error.to_string())
    }

    async fn scan_all(&self, peer: usize, direction: Direction) -> Result<Vec<Key>, String> {
        let mut request = self.cluster.build_scan_request(KeyInterval::default());
        request.direction = direction;
        let (records, summary) =
            self.cluster.scan(peer, request).await.map_err(|e| e.to_string())?;
        match summary.missing.first() {
            Some(missing) => {
                // A deleted key that came back has no fragments, so only a listing shows its version.
                drop(self.cluster.scan_keys(peer, missing.interval.clone()).await);
                Err(format!("through p{peer}: {missing:?}"))
            }
            None => Ok(records.into_iter().map(|record| record.key).collect()),
        }
    }

    pub(super) async fn check_presence(&self, key: &Key) -> Result<bool, String> {
        let peer = self.cluster.choose_running_peer();
        let result = self.cluster.get(peer, key.clone()).await;
        result.map(|record| record.is_some()).map_err(|error| format!("through p{peer}: {error}"))
    }

    async fn check_fragments(&self, key: &Key) -> Result<(), String> {
        let location = self.cluster.locate(self.cluster.choose_running_peer(), key.clone()).await;
        let Location { descriptor, has_fragment } = location.map_err(|error| error.to_string())?;
        let mut slots = descriptor.slots.iter().zip(has_fragment).enumerate();
        let defect = slots.find_map(|(slot_index, (slot, has_fragment))| {
            let is_running = find_host_index(slot.contact.address).is_some_and(|peer| {
                self.cluster.is_running(peer) && self.cluster.get_contact(peer) == slot.contact
            });
            let is_healthy = is_running && slot.is_recorded_synced() && has_fragment == Some(true);
            (!is_healthy).then(|| {
                format!(
                    "{:?} slot {slot_index}: is_running={is_running} has_fragment={has_fragment:?} \
                     {slot:?}",
                    descriptor.get_id()
                )
            })
        });
        match defect {
            // A delete with an unknown outcome may have taken effect since the scan.
            Some(defect) if self.check_presence(key).await? => Err(defect),
            _ => Ok(()),
        }
    }
}
