//! The verdict of `linearizability`: safety, the final recovery, and availability.

use std::{collections::BTreeMap, fmt};

use porcupine_rs::CheckResult;
use serde::Serialize;

use crate::{
    checker::linearizability::{Access, TimedAccess, check_register},
    cluster::monitor::Settling,
    faults::injector::FaultReport,
    report::{Report, Verdict, availability::AvailabilityReport},
    statistics::{MessageGroups, write_message_sections},
};

/// The outcome of checking every key's history.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SafetyReport {
    key_count: usize,
    read_count: usize,
    acknowledged_write_count: usize,
    acknowledged_delete_count: usize,
    unknown_write_count: usize,
    /// The keys whose search timed out.
    undecided_keys: Vec<String>,
    /// The keys whose history only the reads of the audit contradict: a write was lost.
    lost_keys: Vec<String>,
    /// The whole history of each key that is not linearizable.
    illegal_histories: BTreeMap<String, Vec<TimedAccess>>,
}

impl SafetyReport {
    /// Checks the `history` of `key`, in which the audit began at `audit_start_us`.
    pub fn check_key(&mut self, key: String, history: Vec<TimedAccess>, audit_start_us: i64) {
        self.key_count += 1;
        for timed in &history {
            match (timed.access, timed.returned_us) {
                (Access::Read(_), _) => self.read_count += 1,
                (Access::Write(value), Some(_)) => {
                    self.acknowledged_write_count += 1;
                    self.acknowledged_delete_count += usize::from(value.is_none());
                }
                (Access::Write(_), None) => self.unknown_write_count += 1,
            }
        }
        match check_register(&history) {
            CheckResult::Ok => {}
            CheckResult::Unknown => self.undecided_keys.push(key),
            CheckResult::Illegal => {
                let mut before_audit = history.clone();
                before_audit.retain(|timed| timed.called_us < audit_start_us);
                if check_register(&before_audit) == CheckResult::Ok {
                    self.lost_keys.push(key.clone());
                }
                self.illegal_histories.insert(key, history);
            }
        }
    }
}

/// The figures of `linearizability`.
#[derive(Clone, Debug, Serialize)]
pub struct LinearizabilityReport {
    /// The checker's verdict.
    #[serde(flatten)]
    pub safety: SafetyReport,
    /// The faults that this process injected.
    pub faults: FaultReport,
    /// The outages during the load.
    pub availability: AvailabilityReport,
    /// The failed requests of the load.
    pub errors: MessageGroups,
    /// The wait for recovery after the load.
    pub recovery: Settling,
    /// The requests of the audit that failed despite their retries.
    pub audit_failures: MessageGroups,
    /// The indexes of the peers that did not answer after the audit.
    pub unresponsive_peers: Vec<usize>,
}

impl Report for LinearizabilityReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        for key in self.safety.illegal_histories.keys() {
            verdict.reject(format_args!("{key} is not linearizable"));
        }
        for key in &self.safety.undecided_keys {
            verdict.reject(format_args!("check of {key} timed out"));
        }
        verdict.require_responsive_peers(self.unresponsive_peers.len());
        let faults = &self.faults;
        verdict.require_empty(&faults.errors, "faults could not be injected or ended");
        let partition_count = faults.one_way_partition_count + faults.two_way_partition_count;
        verdict.require(
            partition_count == 0 || faults.dropped_packet_count > 0,
            "the partitions dropped no packet",
        );
        let AvailabilityReport { acknowledged_write_rate, complete_scan_rate, .. } =
            self.availability;
        let has_successes = acknowledged_write_rate > 0.0 && complete_scan_rate > 0.0;
        verdict.require(has_successes, "no write or no scan of the load succeeded");
        verdict.require(self.recovery.health.is_repaired(), "the cluster did not recover");
        verdict.require_empty(&self.audit_failures, "requests of the audit failed");
    }
}

impl fmt::Display for LinearizabilityReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let safety = &self.safety;
        write!(
            output,
            "operations: {} reads, {} acknowledged writes ({} deletes), {} writes with an unknown \
             outcome\n\
             faults:     {}\n\
             safety:     {} keys checked, {} not linearizable, {} lost a write, {} undecided\n\
             recovery:   {}\n\
             {}",
            safety.read_count,
            safety.acknowledged_write_count,
            safety.acknowledged_delete_count,
            safety.unknown_write_count,
            self.faults,
            safety.key_count,
            safety.illegal_histories.len(),
            safety.lost_keys.len(),
            safety.undecided_keys.len(),
            self.recovery,
            self.availability
        )?;
        let sections = [
            ("errors", &self.errors),
            ("fault errors", &self.faults.errors),
            ("audit failures", &self.audit_failures),
        ];
        write_message_sections(output, &sections)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_is_lost_if_only_the_audit_contradicts_it() {
        let build_access =
            |access, called_us| TimedAccess { access, called_us, returned_us: Some(called_us + 1) };
        let mut report = SafetyReport::default();
        for (key, value, time_us) in
            [("intact", Some(7), 100), ("lost", None, 100), ("stale", None, 50)]
        {
            let history = vec![
                build_access(Access::Write(Some(7)), 0),
                build_access(Access::Read(value), time_us),
            ];
            report.check_key(key.into(), history, 100);
        }
        assert_eq!(report.lost_keys, ["lost"]);
        assert_eq!(report.illegal_histories.keys().collect::<Vec<_>>(), ["lost", "stale"]);
    }
}
