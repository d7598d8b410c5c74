//! Runs the [`Planner`] of a range, and takes its steps that need other peers or the range's rows.

use std::sync::Arc;

use dorado_core::{
    RangeId, Slot,
    paxos::Decree,
    peer_health::Suspicion,
    planner::{HolderHealth, MergeStep, PlanStep, Planner, SurveyResult},
    survey::Reports,
    timing::Timing,
};
use dorado_runtime::Instant;

use super::{Maintenance, retention::ExpiryCheck, task::RangeTask};
use crate::rpc::messages::{Refusal, RequestClosure};

/// What a leader remembers between the surveys of one epoch.
pub struct Planning {
    pub planner: Planner,
    pub survey_start_time: Instant,
    next_expiry_check: Option<ExpiryCheck>,
    zone_retry_count: u32,
}

impl Planning {
    pub fn new(task: &RangeTask, timing: Arc<Timing>) -> Planning {
        let silences = task.state.lock().silences.as_deref().cloned().unwrap_or_default();
        Planning {
            planner: Planner::new(task.route.descriptor.clone(), silences, timing),
            survey_start_time: task.start_time,
            next_expiry_check: None,
            zone_retry_count: 0,
        }
    }
}

impl Maintenance {
    /// Returns the decree to propose, or `None` if the range should stay as it is.
    pub(super) async fn plan_decree(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        Planning { planner, survey_start_time, next_expiry_check, zone_retry_count }: &mut Planning,
    ) -> Option<Decree> {
        let current = &task.route.descriptor;
        let summary = reports.find_largest_summary()?;
        planner.handle_survey(self.complete_survey(task, reports, *survey_start_time));
        task.state.lock().silences = Some(Box::new(planner.get_silences().clone()));
        loop {
            let Some(step) = planner.poll_step() else {
                return Box::pin(self.plan_expiry(task, reports, next_expiry_check)).await;
            };
            match step {
                PlanStep::ReplaceHolders(slots) => {
                    let successor = planner.get_successor();
                    self.replace_holders(
                        current,
                        slots,
                        reports,
                        &summary,
                        successor,
                        zone_retry_count,
                    )
                    .await;
                }
                PlanStep::ReplaceSlowHolders(slots, max_count) => {
                    let successor = planner.get_successor();
                    let replacement =
                        self.replace_slow_holders(current, slots, max_count, reports, successor);
                    if Box::pin(replacement).await {
                        planner.handle_slow_replacement();
                    }
                }
                PlanStep::FindDivision => {
                    let split_keys = self.find_split_keys(task, &summary);
                    let decree = self
                        .plan_hotspot(task, reports, planner.get_successor(), &split_keys)
                        .await;
                    let partner_floor = self.get_merge_request(task).map(|request| request.floor);
                    planner.handle_division(split_keys, decree, partner_floor);
                }
                PlanStep::FindMergeStep if self.is_merge_candidate(task, reports, &summary) => {
                    let step = self.plan_merge(task, reports, &summary).await;
                    planner.handle_merge_step(Some(step.unwrap_or(MergeStep::Impossible)));
                }
                PlanStep::FindMergeStep => planner.handle_merge_step(None),
                PlanStep::PostponeMerge => self.postpone_merge(task),
                PlanStep::FindPurgeStep(floor) => {
                    planner.handle_purge_step(self.plan_purge(task, reports, &summary, floor))
                }
                PlanStep::FindWindow => planner.handle_window(self.find_window(current)),
                PlanStep::MoveHolder => {
                    self.move_one_holder(current, reports, &summary, planner.get_successor()).await
                }
                PlanStep::AppointSpares(slots) => {
                    self.appoint_spares(task, slots, reports, &summary, planner.get_successor())
                        .await
                }
                PlanStep::Propose(decree) => {
                    return Some(Box::pin(self.add_expiry(task, reports, decree)).await);
                }
            }
        }
    }

    fn complete_survey(
        &self,
        task: &RangeTask,
        reports: &Reports,
        start_time: Instant,
    ) -> SurveyResult {
        let now = self.runtime.now();
        let get_health = |slot: Slot| {
            let peer = slot.contact.id;
            let suspicion = self.ring.get_suspicion(peer);
            let late_answer_time = self.ring.rpc.slowdown_meter.lock().get_late_answer_time(peer);
            let health = self.ring.rpc.get_health();
            HolderHealth {
                suspicion,
                failure_start: health.get_failure_start(peer),
                is_absent: health.is_absent(peer),
                late_answer_time,
            }
        };
        let holder_health = task.route.descriptor.slots.map(get_health);
        let has_suspect = holder_health.iter().any(|health| health.suspicion > Suspicion::None);
        let return_grace =
            has_suspect.then(|| self.ring.rpc.get_health().get_return_grace(now)).flatten();
        let requested_closure = task.state.lock().requested_closure.clone();
        let spare_changes = task.state.lock().spare_changes.clone();
        // Callers prefer the address in their routing tables, and each change of a relay is a new one.
        let defers_addresses = !self.ring.get_table().is_full()
            && now < task.start_time + self.timing.address_epoch_age;
        SurveyResult {
            spare_changes,
            defers_addresses,
            reports: reports.clone(),
            holder_health,
            return_grace,
            requested_closure,
            is_written: self.is_range_written(task),
            slowdown: self.ring.rpc.get_slowdown(),
            duration: now - start_time,
            now,
        }
    }

    /// Keeps the request for this epoch, in case this holder leads it.
    pub fn handle_request_closure(
        &self,
        range: &RangeId,
        RequestClosure(loss): RequestClosure,
    ) -> Result<(), Refusal> {
        let task = self.get_task(range)?;
        let descriptor = &task.route.descriptor;
        if let Some(key) = descriptor.find_closure_split_key(&loss) {
            task.state.lock().requested_split_key = Some(key.clone());
            return Ok(());
        }
        if !descriptor.can_close_loss(&loss) || !descriptor.interval.overlaps(&loss.interval) {
            return Err(Refusal::Malformed(format!(
                "{loss:?} does not cover the loss of {range:?}"
            )));
        }
        // Concurrent requests, such as those for single keys, share one epoch and one record.
        let requested = &mut task.state.lock().requested_closure;
        let requested = requested.get_or_insert_with(|| loss.clone());
        requested.interval = requested.interval.extend(&loss.interval);
        requested.unix_time_s = requested.unix_time_s.max(loss.unix_time_s);
        Ok(())
    }
}
