//! Suspends a maintenance job that can do nothing more, until the state of its range changes.
//!
//! The state is observed before the pass that finds the job blocked, so a change during that pass
//! is not missed. A suspended job sends only surveys and probes, whose size does not grow with the data.

use std::sync::Arc;

use dorado_core::{
    Contact, Incarnation,
    region::Role,
    row::RegionSummary,
    survey::{FillState, HolderReport, Reports},
    timing::Timing,
};

use super::{Maintenance, task::RangeTask};

/// Free space is compared in these units, and only up to a size at which any batch fits.
const SPACE_UNIT_BYTES: u64 = 32 << 10;
const MAX_COMPARED_SPACE_BYTES: u64 = 16 << 20;

/// How one pass of a job ended, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PassResult {
    Complete,
    /// The remaining work waits for other holders, so a repetition would end the same way.
    Blocked,
    /// A store had no space. That can begin and end between two observations.
    StoreFull,
    /// A repetition may succeed.
    Failed,
}

#[derive(PartialEq, Eq)]
struct HolderState {
    contact: Contact,
    role: Role,
    incarnation: Incarnation,
    fill_state: FillState,
    has_foreign_fragments: bool,
    free_unit_count: u64,
    watched_total: u64,
}

/// The state of the present and earlier holders that answered.
#[derive(PartialEq, Eq)]
struct Observation {
    holders: Vec<HolderState>,
    is_healthy: bool,
    earlier_holders: Vec<(Contact, Incarnation)>,
}

pub struct Suspension {
    /// Selects the total of a holder whose change may unblock the job.
    select_total: fn(&RegionSummary) -> u64,
    /// The state before the last pass, unless the pass before it was complete.
    observation: Option<Observation>,
    /// The suspensions since the last complete pass that ended without an observed change.
    timeout_count: u32,
}

impl Suspension {
    pub fn for_fragments() -> Suspension {
        Suspension {
            select_total: |summary| summary.missing_digest,
            observation: None,
            timeout_count: 0,
        }
    }

    pub fn for_entries() -> Suspension {
        Suspension {
            select_total: |summary| summary.entry_digest,
            observation: None,
            timeout_count: 0,
        }
    }

    /// Returns the present and earlier holders that answered the last observation. The return of any
    /// other ends a suspension.
    pub fn list_answering_peers(&self) -> Option<Vec<Contact>> {
        let Observation { holders, earlier_holders, .. } = self.observation.as_ref()?;
        let present = holders.iter().map(|holder| holder.contact);
        Some(present.chain(earlier_holders.iter().map(|(contact, _)| *contact)).collect())
    }

    /// Records the `reports` of a pass that surveys the holders itself. They may differ from the
    /// observations both before and after it.
    pub fn record_reports(&mut self, task: &RangeTask, reports: &Reports) {
        if let Some(Observation { earlier_holders, .. }) = self.observation.take() {
            self.observation = Some(self.build_observation(task, reports, earlier_holders));
        }
    }

    /// Completes once another pass is useful after one that ended with `last_result`.
    pub async fn wait_until_due(
        &mut self,
        maintenance: &Arc<Maintenance>,
        task: &RangeTask,
        last_result: PassResult,
    ) {
        let previous = self.observation.take().filter(|_| last_result != PassResult::Failed);
        if last_result == PassResult::Complete {
            self.timeout_count = 0;
            return;
        }
        let Timing { min_suspension, max_suspension, .. } = *maintenance.timing;
        let timeout = match last_result {
            PassResult::StoreFull => {
                min_suspension.saturating_mul(2u32.saturating_pow(self.timeout_count))
            }
            _ => max_suspension,
        };
        let deadline = maintenance.runtime.now() + timeout.min(max_suspension);
        loop {
            self.observation = Some(self.observe_range(maintenance, task).await);
            if self.observation != previous {
                return;
            }
            if maintenance.runtime.now() >= deadline {
                self.timeout_count += 1;
                return;
            }
            maintenance.sleep_with_jitter(maintenance.timing.suspension_poll_interval).await;
        }
    }

    async fn observe_range(&self, maintenance: &Arc<Maintenance>, task: &RangeTask) -> Observation {
        let descriptor = &task.route.descriptor;
        let earlier_contacts = descriptor.list_fragment_sources().map(|holder| holder.contact);
        let probes = maintenance.ring.probe_candidates(earlier_contacts.collect()).await;
        let reports = maintenance.survey_holders(task).await;
        let earlier_holders = probes.into_iter().map(|(contact, load)| (contact, load.incarnation));
        self.build_observation(task, &reports, earlier_holders.collect())
    }

    fn build_observation(
        &self,
        task: &RangeTask,
        reports: &Reports,
        earlier_holders: Vec<(Contact, Incarnation)>,
    ) -> Observation {
        let summarize_report = |contact, report: &HolderReport| HolderState {
            contact,
            role: report.role,
            incarnation: report.load.incarnation,
            fill_state: report.fill_state,
            has_foreign_fragments: report.summary.foreign_count > 0,
            free_unit_count: report.load.get_repairable_bytes().min(MAX_COMPARED_SPACE_BYTES)
                / SPACE_UNIT_BYTES,
            watched_total: (self.select_total)(&report.summary),
        };
        let holders = (task.route.descriptor.slots.iter().zip(&reports.0))
            .filter_map(|(slot, report)| Some(summarize_report(slot.contact, report.as_ref()?)));
        Observation {
            holders: holders.collect(),
            is_healthy: reports.is_healthy(),
            earlier_holders,
        }
    }
}
