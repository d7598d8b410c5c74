//! Test data, and the checks that a cluster returns it.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_client::{Client, ClientError, ScanParameters, ScanRecord, ScanSummary};
use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::wait_until;

const CONCURRENT_REQUEST_COUNT: usize = 16;

/// Values by key.
pub type Records = BTreeMap<String, Bytes>;

pub fn generate_value(seed: u64, length: usize) -> Bytes {
    let mut value = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut value);
    value.into()
}

/// Returns the keys `{prefix}/00000` and up, each with a value of its own.
pub fn generate_records(prefix: &str, record_count: u64, value_length: usize) -> Records {
    let first_seed = prefix.bytes().fold(0u64, |seed, byte| seed.rotate_left(8) ^ u64::from(byte));
    (0..record_count)
        .map(|index| {
            let value = generate_value(first_seed.rotate_left(20) ^ index, value_length);
            (format!("{prefix}/{index:05}"), value)
        })
        .collect()
}

/// Puts every record, without retries.
pub async fn write_records(client: &Client, records: &Records) {
    stream::iter(records)
        .for_each_concurrent(CONCURRENT_REQUEST_COUNT, async |(key, value)| {
            let receipt = client.put(key, value.clone()).await.expect(key);
            assert!((12..=14).contains(&receipt.durable_fragments), "{key}: {receipt:?}");
        })
        .await;
}

/// Returns the records of a scan that must be complete.
pub async fn scan_completely(client: &Client, parameters: &ScanParameters) -> Vec<ScanRecord> {
    let (records, summary) =
        client.scan(parameters).await.unwrap().collect_records().await.unwrap();
    assert!(summary.complete && summary.missing.is_empty(), "{summary:?}");
    records
}

/// Returns true if `key` lies in a missing interval of `summary`.
pub fn is_missing(summary: &ScanSummary, key: &str) -> bool {
    (summary.missing.iter())
        .any(|missing| *missing.start <= *key && missing.end.as_deref().is_none_or(|end| key < end))
}

/// Checks that `records` are exactly `expected`, in that order.
#[track_caller]
pub fn assert_records_equal<'a>(
    records: &[ScanRecord],
    expected: impl Iterator<Item = (&'a String, &'a Bytes)>,
) {
    let (expected_keys, expected_values): (Vec<_>, Vec<_>) = expected.unzip();
    assert_eq!(records.iter().map(|record| &record.key).collect::<Vec<_>>(), expected_keys);
    for (record, expected_value) in records.iter().zip(expected_values) {
        assert!(record.value == expected_value, "{} has another value", record.key);
    }
}

/// Checks that gets return every record of `expected`. It repeats only one that a saturated machine has refused.
pub async fn assert_gets_return(client: &Client, expected: &Records) {
    stream::iter(expected)
        .for_each_concurrent(CONCURRENT_REQUEST_COUNT, async |(key, expected_value)| {
            let result = wait_until("the peer has a CPU", async || match client.get(key).await {
                Err(ClientError::Api { message, .. }) if message.contains("waits for a CPU") => {
                    Err(message)
                }
                result => Ok(result),
            });
            let found = result.await.expect(key).expect(key);
            assert!(found.value == expected_value, "{key} has another value");
        })
        .await;
}

/// Checks by a scan and by gets that the cluster has `expected` and no other key.
pub async fn assert_contents(client: &Client, expected: &Records) {
    let records = scan_completely(client, &ScanParameters::default()).await;
    assert_records_equal(&records, expected.iter());
    assert_gets_return(client, expected).await;
}
