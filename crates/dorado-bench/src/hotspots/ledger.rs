//! Checked writes and scans of arbitrary keys, each of which is written once.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use dorado_client::Client;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{
    clock::{Clock, retry_until_timeout},
    cluster::Cluster,
    driver::{Driver, ScanReply, ScanRequest, is_reported_missing},
    statistics::MessageGroups,
};

const PRELOAD_BATCH_LENGTH: usize = 500;
const PRELOAD_RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// Every key that was sent, and what went wrong.
pub struct Ledger {
    clock: Clock,
    value_bytes: usize,
    /// The seed of each key's value, or 0 if it is empty, and when its write was acknowledged.
    writes: Mutex<BTreeMap<String, (u64, Option<Duration>)>>,
    pub errors: Mutex<MessageGroups>,
    pub violations: Mutex<MessageGroups>,
}

impl Ledger {
    pub fn new(value_bytes: usize) -> Ledger {
        let (writes, errors, violations) = Default::default();
        Ledger { clock: Clock::start(), value_bytes, writes, errors, violations }
    }

    fn generate_value(&self, seed: u64) -> Bytes {
        let mut value = vec![0; if seed == 0 { 0 } else { self.value_bytes }];
        Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut value);
        value.into()
    }

    /// Writes an empty value for each of `keys`.
    pub async fn preload_keys(&self, cluster: &Cluster, keys: Vec<String>) -> Result<()> {
        for batch in keys.chunks(PRELOAD_BATCH_LENGTH) {
            let write_batch = async || {
                let writes = batch.iter().map(|key| (key.clone(), Bytes::new())).collect();
                let replies = cluster.choose_peer(None).client.put_batch(writes).await?;
                replies.into_iter().try_for_each(|reply| reply.map(drop))
            };
            retry_until_timeout(PRELOAD_RETRY_TIMEOUT, write_batch)
                .await
                .map_err(|error| anyhow!("cannot preload the keys: {error}"))?;
            let acknowledged = batch.iter().map(|key| (key.clone(), (0, Some(self.clock.now()))));
            self.writes.lock().extend(acknowledged);
        }
        Ok(())
    }

    /// Returns true if the write of the new `key` is acknowledged.
    pub async fn write_key(&self, client: &Client, key: String) -> bool {
        let seed = rand::random_range(1..=u64::MAX);
        self.writes.lock().insert(key.clone(), (seed, None));
        let reply = client.put_value(key.clone(), self.generate_value(seed)).await;
        match &reply {
            Ok(_) => drop(self.writes.lock().insert(key, (seed, Some(self.clock.now())))),
            Err(error) => self.errors.lock().record(error),
        }
        reply.is_ok()
    }

    /// Returns the number of records and the latency, unless the scan is incomplete.
    pub async fn scan_keys(
        &self,
        client: &Client,
        request: &ScanRequest,
    ) -> Option<(usize, Duration)> {
        let sent_at = self.clock.now();
        let reply = client.scan_range(request).await;
        let latency = self.clock.now() - sent_at;
        if let Err(violation) = self.check_scan(request, &reply, sent_at) {
            self.violations.lock().record(&violation);
        }
        let failure = reply.describe_failure().inspect(|error| self.errors.lock().record(error));
        failure.is_none().then_some((reply.records.len(), latency))
    }

    fn check_scan(
        &self,
        request: &ScanRequest,
        reply: &ScanReply,
        sent_at: Duration,
    ) -> Result<(), String> {
        let mut keys: Vec<&str> = reply.records.iter().map(|record| &*record.key).collect();
        let mut visited = &*request.start..&*request.end;
        if let Some(last) = keys.last().filter(|_| request.limit == Some(keys.len() as u64)) {
            *if request.reverse { &mut visited.start } else { &mut visited.end } = last;
        }
        if request.reverse {
            keys.reverse();
        }
        if !keys.is_sorted_by(|first, second| first < second) {
            return Err("a scan returned keys out of order".into());
        }
        for record in &reply.records {
            let seed = self.writes.lock().get(&record.key).map(|(seed, _)| *seed);
            if seed.is_none_or(|seed| record.value != self.generate_value(seed)) {
                return Err(format!("a scan returned a wrong value for {}", record.key));
            }
        }
        let Ok(summary) = &reply.summary else { return Ok(()) };
        let writes = self.writes.lock();
        let mut expected = writes.range(visited.start.to_owned()..visited.end.to_owned());
        let omitted = expected.find(|(key, (_, acknowledged_at))| {
            acknowledged_at.is_some_and(|time| time < sent_at)
                && keys.binary_search(&key.as_str()).is_err()
                && !is_reported_missing(summary, key)
        });
        omitted.map_or(Ok(()), |(key, _)| Err(format!("a scan omitted the acknowledged key {key}")))
    }

    /// Returns every `step`th key from `start` up to `end`, as the bounds of scans that tile them.
    pub fn list_scans(&self, start: &str, end: &str, step: usize) -> Vec<ScanRequest> {
        let writes = self.writes.lock();
        let starts = writes.range(start.to_owned()..end.to_owned()).step_by(step);
        let bounds: Vec<_> = starts.map(|(key, _)| key.clone()).chain([end.to_owned()]).collect();
        let create_request = |pair: &[String]| ScanRequest {
            start: pair[0].clone(),
            end: pair[1].clone(),
            limit: None,
            reverse: false,
        };
        bounds.windows(2).map(create_request).collect()
    }
}

#[cfg(test)]
mod tests {
    use dorado_client::ScanRecord;

    use super::*;

    #[test]
    fn omitted_unordered_and_wrong_records_are_violations() {
        let ledger = Ledger::new(8);
        let keys = ["a", "b", "c"];
        let writes = keys.map(|key| (key.to_owned(), (1, Some(Duration::ZERO))));
        ledger.writes.lock().extend(writes);
        let check_keys = |keys: &[&str], seed, limit| {
            let create_record = |key: &&str| ScanRecord {
                key: key.to_string(),
                version: String::new(),
                size: 8,
                value: ledger.generate_value(seed),
            };
            let reply = ScanReply::from_records(Ok(keys.iter().map(create_record).collect()));
            let request = ScanRequest { start: "a".into(), end: "z".into(), limit, reverse: true };
            ledger.check_scan(&request, &reply, Duration::from_secs(1)).is_ok()
        };
        assert!(check_keys(&["c", "b", "a"], 1, None) && check_keys(&["c", "b"], 1, Some(2)));
        assert!(!check_keys(&["c", "b"], 1, None) && !check_keys(&["c", "a"], 1, Some(2)));
        assert!(!check_keys(&keys, 1, None) && !check_keys(&["c", "b", "a"], 2, None));
    }
}
