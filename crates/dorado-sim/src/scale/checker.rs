//! Checks the answer to one scan against the workload.

use std::time::Duration;

use dorado_core::{Direction, Key};
use dorado_node::{Node, Record, ScanEvent, ScanRequest, ScanSummary};
use futures::StreamExt;

use super::workload::Workload;

/// Runs `request` through `node`, and returns its records and its summary.
pub(super) async fn collect_scan(node: &Node, request: ScanRequest) -> (Vec<Record>, ScanSummary) {
    let mut events = node.scan(request);
    let mut records = Vec::new();
    loop {
        match events.next().await.expect("a scan ends with its summary") {
            ScanEvent::Records(batch) => records.extend(batch),
            ScanEvent::Summary(summary) => return (records, summary),
        }
    }
}

/// Checks that the scan `request` of `station`, which began at `start_time`, returned only written
/// values, in order and within its bounds, and every earlier acknowledged one that it does not
/// report as missing.
pub(super) fn check_scan(
    workload: &Workload,
    station: usize,
    request: &ScanRequest,
    start_time: Duration,
    (records, summary): &(Vec<Record>, ScanSummary),
) -> Result<(), String> {
    let record_count = records.len() as u64;
    if summary.record_count != record_count || request.limit.is_some_and(|l| record_count > l) {
        return Err(format!("wrong count: {record_count} records of station {station}"));
    }
    let mut indexes = Vec::with_capacity(records.len());
    for Record { key, value, .. } in records {
        let index = workload.parse_key(station, key).filter(|_| request.interval.contains_key(key));
        let index = index.ok_or_else(|| format!("unwritten or out of bounds: {key:?}"))?;
        if !request.keys_only && *value != workload.generate_value(station, index) {
            return Err(format!("wrong value: {key:?}"));
        }
        indexes.push(index);
    }
    if request.direction == Direction::Reverse {
        indexes.reverse();
    }
    if !indexes.is_sorted_by(|first, second| first < second) {
        return Err(format!("wrong order: station {station}"));
    }
    let last_record = records.last().filter(|_| request.limit == Some(record_count));
    let visited = last_record.map_or(request.interval.clone(), |record| {
        request.interval.truncate_after(&record.key, request.direction)
    });
    let is_claimed_absent = |key: &Key| {
        visited.contains_key(key) && !summary.missing.iter().any(|m| m.interval.contains_key(key))
    };
    let omitted_key = (0..workload.count_readings(station))
        .filter(|&index| workload.is_acknowledged(station, index, start_time))
        .filter(|index| indexes.binary_search(index).is_err())
        .map(|index| workload.generate_key(station, index))
        .find(is_claimed_absent);
    omitted_key.map_or(Ok(()), |key| Err(format!("omitted key: {key:?}")))
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use dorado_core::{Version, WriteId};

    use super::*;
    use crate::{Random, scale::ScaleOptions};

    #[test]
    fn each_kind_of_wrong_answer_is_reported() {
        let options = ScaleOptions::parse_from(["scale", "--peers=28", "--profile=large"]);
        let workload = Workload::new(&options, &mut Random::from_seed(1));
        let appended_index = workload.get_preload_count(0);
        workload.record_acknowledgement(0, appended_index, Duration::from_secs(2));
        let create_record = |index| Record {
            key: workload.generate_key(0, index),
            version: Version { counter: 1, write_id: WriteId(1) },
            value_length: 100_000,
            value: workload.generate_value(0, index).into(),
        };
        let check = |start_s, edit: &dyn Fn(&mut Vec<Record>)| {
            let mut records: Vec<_> = (2..appended_index).rev().map(create_record).collect();
            edit(&mut records);
            let summary = ScanSummary { record_count: records.len() as u64, ..Default::default() };
            let request = workload.create_scan(0, Duration::ZERO);
            let start_time = Duration::from_secs(start_s);
            let result = check_scan(&workload, 0, &request, start_time, &(records, summary));
            result
                .err()
                .map(|error| error.split(':').next().unwrap().to_owned())
                .unwrap_or_default()
        };
        assert_eq!(check(1, &|_| {}), "");
        assert_eq!(check(3, &|_| {}), "omitted key");
        assert_eq!(check(1, &|records| drop(records.pop())), "omitted key");
        assert_eq!(check(1, &|records| records.push(create_record(1))), "wrong count");
        assert_eq!(check(1, &|records| records.swap(3, 4)), "wrong order");
        assert_eq!(check(1, &|records| records[3].value = records[4].value.clone()), "wrong value");
        let foreign_key = workload.generate_key(1, 5);
        let error = check(1, &|records| records[0].key = foreign_key.clone());
        assert_eq!(error, "unwritten or out of bounds");
    }
}
