//! The small files beside a store: the spool of uploads, the monthly totals, the operator's records of
//! retention, and the state of a mirror.
//!
//! An input is a byte that selects the file, and its contents.

use std::fs;

use dorado::parsers::{CutoffRecord, open_mirror_chunks, parse_policy, parse_usage};
use dorado_core::{
    Descriptor, KeyInterval, Rectangle, packing,
    retention::{Cutoffs, RetentionPolicy},
};

use crate::{Target, simulation::build_contact};

pub const TARGET: Target = Target { name: "local_files", check_input, build_seeds };

/// Each returns true if the contents are valid.
const CHECKS: [fn(&[u8]) -> bool; 5] =
    [check_spool, check_usage, check_policy, check_cutoffs, check_mirror_state];
const SPOOL: &str = include_str!("../../dorado-http/tests/formats/spool-1-counters.txt");
const CHECKSUM_DIGIT_COUNT: usize = 16;

/// Gives each line a checksum that matches.
fn check_spool(contents: &[u8]) -> bool {
    let add_checksum = |line: &[u8]| {
        [b"\n", &blake3::hash(line).to_hex().as_bytes()[..CHECKSUM_DIGIT_COUNT], line].concat()
    };
    let file = tempfile::NamedTempFile::new().expect("the temporary directory is writable");
    let lines = Vec::from_iter(contents.split(|byte| *byte == b'\n').flat_map(add_checksum));
    fs::write(&file, lines).expect("the temporary file is writable");
    dorado_http::count_spooled_uploads(file.path()).is_ok_and(|count| count > 0)
}

fn check_usage(contents: &[u8]) -> bool {
    parse_usage(&String::from_utf8_lossy(contents)).is_ok()
}

/// No policy expires a reading of the future.
fn check_policy(contents: &[u8]) -> bool {
    let Ok(policy) = parse_policy(&String::from_utf8_lossy(contents)) else { return false };
    let now_s = 1_800_000_000;
    let cutoffs = policy.compute_cutoffs(std::time::Duration::from_secs(now_s));
    assert!(cutoffs.get_steps().iter().all(|(_, cutoff_s)| *cutoff_s <= now_s));
    true
}

fn check_cutoffs(contents: &[u8]) -> bool {
    let Ok(record) = CutoffRecord::decode(contents) else { return false };
    CutoffRecord::decode(&record.encode()).expect("an encoded record decodes");
    record.raise_cutoffs(&mut Descriptor::new_first([(build_contact(0), Default::default()); _]));
    true
}

/// The chunks must cover every key, or a run would report a complete mirror that lacks some.
fn check_mirror_state(contents: &[u8]) -> bool {
    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    fs::write(directory.path().join("mirror.json"), contents).expect("the directory is writable");
    let starts = open_mirror_chunks(directory.path().into(), "network".into());
    starts.inspect(|starts| assert_eq!(starts.first(), Some(&String::new()))).is_ok()
}

fn check_input(input: &[u8]) -> bool {
    let Some((index, contents)) = input.split_first() else { return false };
    CHECKS[usize::from(*index) % CHECKS.len()](contents)
}

fn build_seeds() -> Vec<Vec<u8>> {
    let spool = Vec::from_iter(SPOOL.lines().filter_map(|line| line.get(CHECKSUM_DIGIT_COUNT..)));
    let spool = spool.join("\n") + "\n{\"acknowledged\":{\"id\":8}}\n{\"removed\":{\"id\":8}}";
    let usage = r#"{"format_version":1,"month":24324,"used_bytes":5,"withdrawal_limit_bytes":0}"#;
    let pinned = include_bytes!("../../dorado-node/tests/formats/metadata-4/retention-policy.bin");
    let (policy, _) = postcard::take_from_bytes::<RetentionPolicy>(pinned).expect("it is pinned");
    let policy = serde_json::json!({"format_version": 1, "policy": policy}).to_string();
    let interval = KeyInterval::from_prefix("8812/");
    let pieces = vec![(Rectangle::from(interval.clone()), Cutoffs::from_interval(&interval, 9))];
    let chunk = r#"{"digest":"ab","known_losses":["x"],"is_protected":false,"kept_count":1}"#;
    let mirror = format!(
        r#"{{"version":1,"network":"n","file_hashes":{{"a/2027-01":"cd"}},"chunks":{{"":{chunk},"b":{chunk}}}}}"#
    );
    let cutoffs = [&[1], &packing::encode(&pieces)[..]].concat();
    let files = [spool.into(), usage.into(), policy.into(), cutoffs, mirror.into()];
    (0..).zip(files).map(|(index, contents)| [vec![index], contents].concat()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_is_valid() {
        assert!(build_seeds().iter().all(|seed| check_input(seed)));
    }
}
