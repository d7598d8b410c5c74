use std::time::Duration;

use dorado_core::{
    Incarnation,
    peer_health::Suspicion,
    planner::{HolderHealth, MergeStep, PlanStep, Planner, SurveyResult},
    survey::{FillState, Reports},
};

use crate::fixture::*;

const APPOINT_ALL_SPARES: &str = "AppointSpares(SlotSet(16383))";

fn create_planner() -> Planner {
    Planner::new(create_descriptor(), Default::default(), create_timing())
}

/// Returns a survey at `now`, in which each silent holder has `suspicion`.
fn create_survey(reports: Reports, suspicion: Suspicion, now: Duration) -> SurveyResult {
    let get_health = |index: usize| HolderHealth {
        suspicion: if reports.0[index].is_none() { suspicion } else { Suspicion::None },
        failure_start: None,
        is_absent: false,
        late_answer_time: None,
    };
    let holder_health = std::array::from_fn(get_health);
    SurveyResult {
        spare_changes: Vec::new(),
        defers_addresses: false,
        reports,
        holder_health,
        return_grace: None,
        requested_closure: None,
        is_written: false,
        slowdown: 1.0,
        duration: Duration::ZERO,
        now,
    }
}

/// Runs one round in which no step finds anything to do, and returns the steps in debug notation.
fn run_round(planner: &mut Planner, survey: SurveyResult) -> Vec<String> {
    planner.handle_survey(survey);
    let mut steps = Vec::new();
    while let Some(step) = planner.poll_step() {
        steps.push(format!("{step:?}"));
        match step {
            PlanStep::FindDivision => planner.handle_division(Vec::new(), None, None),
            PlanStep::FindMergeStep => planner.handle_merge_step(None),
            PlanStep::FindPurgeStep(_) => planner.handle_purge_step(None),
            PlanStep::FindWindow => planner.handle_window(Vec::new()),
            _ => {}
        }
    }
    steps
}

#[test]
fn idle_range_proposes_nothing_and_searches_for_a_move_ever_more_rarely() {
    let mut planner = create_planner();
    let survey = || create_survey(create_reports(&[]), Suspicion::None, Duration::ZERO);
    let expected = [
        "FindDivision",
        "FindMergeStep",
        "FindPurgeStep(0)",
        "FindWindow",
        "MoveHolder",
        APPOINT_ALL_SPARES,
    ];
    assert_eq!(run_round(&mut planner, survey()), expected);
    let searches =
        (1..14).filter(|_| run_round(&mut planner, survey()).contains(&"MoveHolder".into()));
    assert_eq!(searches.collect::<Vec<_>>(), [2, 5, 9, 13]);
}

#[test]
fn silent_holder_is_replaced_after_the_delay_for_its_evidence() {
    let unresponsive_timeout = create_timing().unresponsive_holder_timeout;
    for (suspicion, delay) in
        [(Suspicion::Confirmed, FAILURE_TIMEOUT), (Suspicion::None, unresponsive_timeout)]
    {
        let mut planner = create_planner();
        let survey = |now| create_survey(create_reports(&[4]), suspicion, now);
        assert_eq!(run_round(&mut planner, survey(Duration::ZERO)), ["FindDivision"]);
        assert_eq!(planner.get_next_replacement_time(), Some(delay));

        planner.handle_survey(survey(delay));
        let Some(PlanStep::ReplaceHolders(slots)) = planner.poll_step() else {
            panic!("no replacement")
        };
        assert_eq!(slots, create_slot_set(&[4]));
        planner.get_successor().replace_holder(4, create_contact(20), Incarnation(1));
        assert!(matches!(planner.poll_step(), Some(PlanStep::FindDivision)));
        planner.handle_division(Vec::new(), None, None);
        let Some(PlanStep::Propose(decree)) = planner.poll_step() else { panic!("no proposal") };
        assert_eq!(decree.successors[0].slots[4].contact, create_contact(20));
        assert!(planner.poll_step().is_none());
    }
}

#[test]
fn range_with_a_filling_holder_takes_no_optional_step_but_splits() {
    let mut reports = create_reports(&[]);
    reports.0[0].as_mut().expect("it has answered").fill_state = FillState::Filling;
    let survey = || create_survey(reports.clone(), Suspicion::None, Duration::ZERO);
    let mut planner = create_planner();
    assert_eq!(run_round(&mut planner, survey()), ["FindDivision"]);

    planner.handle_survey(survey());
    planner.poll_step();
    planner.handle_division(vec!["m".into()], None, None);
    assert!(
        matches!(planner.poll_step(), Some(PlanStep::Propose(decree)) if decree.successors.len() == 2)
    );
}

#[test]
fn leaving_holder_moves_before_any_other_optional_step() {
    let mut reports = create_reports(&[]);
    reports.0[7].as_mut().expect("it has answered").load.is_leaving = true;
    let mut planner = create_planner();
    let steps = run_round(&mut planner, create_survey(reports, Suspicion::None, Duration::ZERO));
    assert_eq!(steps, ["FindDivision", "MoveHolder", APPOINT_ALL_SPARES]);
    assert!(planner.is_waiting());
}

#[test]
fn range_that_takes_in_its_neighbour_purges_to_its_floor_and_keeps_its_holders() {
    let survey = create_survey(create_reports(&[]), Suspicion::None, Duration::ZERO);
    let mut planner = create_planner();
    planner.handle_survey(survey);
    planner.poll_step();
    planner.handle_division(Vec::new(), None, Some(9));
    assert!(matches!(planner.poll_step(), Some(PlanStep::FindPurgeStep(9))));
    planner.handle_purge_step(None);
    assert!(matches!(planner.poll_step(), Some(PlanStep::AppointSpares(_))));
    assert!(planner.poll_step().is_none());
}

#[test]
fn alignment_moves_one_slot_and_marks_the_range_as_merging() {
    let mut planner = create_planner();
    planner.handle_survey(create_survey(create_reports(&[]), Suspicion::None, Duration::ZERO));
    planner.poll_step();
    planner.handle_division(Vec::new(), None, None);
    assert!(matches!(planner.poll_step(), Some(PlanStep::FindMergeStep)));
    planner.handle_merge_step(Some(MergeStep::Align(vec![(
        2,
        (create_contact(20), Default::default()),
    )])));
    let Some(PlanStep::Propose(decree)) = planner.poll_step() else { panic!("no proposal") };
    assert!(decree.successors[0].is_merging);
    assert_eq!(decree.successors[0].find_slot(create_contact(20).id), Some(2));
}

#[test]
fn deferred_address_starts_no_epoch_but_joins_another_change() {
    let address = ([192, 0, 2, 1], 7).into();
    for (defers_addresses, needs_new_epoch, expects_proposal) in
        [(true, false, false), (true, true, true), (false, false, true)]
    {
        let mut reports = create_reports(&[]);
        let report = reports.0[4].as_mut().unwrap();
        (report.address, report.needs_new_epoch) = (address, needs_new_epoch);
        let survey = create_survey(reports, Suspicion::None, Duration::ZERO);
        let steps = run_round(&mut create_planner(), SurveyResult { defers_addresses, ..survey });
        let proposal = steps.iter().find(|step| step.starts_with("Propose"));
        assert_eq!(proposal.is_some(), expects_proposal, "{steps:?}");
        assert!(proposal.is_none_or(|step| step.contains("192.0.2.1:7")), "{steps:?}");
    }
}
