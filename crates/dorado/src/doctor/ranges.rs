//! Checks of the network's ranges. They are surveyed for each run, because this peer may hold none
//! of the damaged ones, as after its own disk was lost.

use dorado_client::{Client, ClientError, RangePage, RangeState, Status};
use dorado_core::quorum::{PAXOS_QUORUM, READ_QUORUM, SLOT_COUNT};

use super::finding::Finding;

/// The ranges after which a survey requests no further page. It bounds the cost in a large network.
const MAX_RANGE_COUNT: usize = 512;

/// Surveys the ranges from `position` on, and then those before it. `next_key` is set if some are left.
pub async fn survey_ranges(client: &Client, position: &str) -> Result<RangePage, ClientError> {
    let mut survey = RangePage::default();
    for (start, end) in [(position, None), ("", Some(position))] {
        survey.next_key = Some(start.to_owned());
        while let Some(start) = &survey.next_key {
            if survey.ranges.len() >= MAX_RANGE_COUNT {
                return Ok(survey);
            }
            let page = client.list_ranges(start, end).await?;
            // A range may be in two pages.
            survey.ranges.retain(|earlier| {
                let is_same = |range: &RangeState| {
                    range.start == earlier.start && range.partition == earlier.partition
                };
                !page.ranges.iter().any(is_same)
            });
            survey.ranges.extend(page.ranges);
            survey.unknown.extend(page.unknown);
            survey.next_key = page.next_key;
        }
    }
    Ok(survey)
}

/// Returns whether the data is readable, whether a loss is open, and whether repair has finished.
pub fn check_ranges(status: &Status, survey: &RangePage) -> Vec<Finding> {
    let count_ranges = |predicate: fn(&RangeState) -> bool| {
        survey.ranges.iter().filter(|range| predicate(range)).count()
    };
    let total = match survey.next_key {
        None => format!("the network's {} ranges", survey.ranges.len()),
        Some(_) => format!("the {} ranges nearest this peer", survey.ranges.len()),
    };
    let unreadable_count = count_ranges(|range| range.unreadable);
    let unconfirmed_count =
        count_ranges(|range| !range.unreadable && range.complete_count < READ_QUORUM);
    let advice = "Start the peers that are down, with their disks. If they will not return, the \
                  operator must follow docs/guide/recovery.md, from `dorado unavailable list` on.";
    let data = if unreadable_count > 0 {
        let lost_count = count_ranges(|range| range.voter_count < PAXOS_QUORUM);
        let mut summary = format!(
            "{unreadable_count} of {total} are unreadable, in whole or in part, and {lost_count} of \
             those have too few holders to recover"
        );
        if unconfirmed_count > 0 {
            summary +=
                &format!("; repair is still looking for the fragments of {unconfirmed_count} more");
        }
        Finding::problem("data", summary, advice)
    } else if !survey.unknown.is_empty() {
        let summary = format!(
            "{} intervals are unreadable, because no peer returned their descriptors",
            survey.unknown.len()
        );
        Finding::problem("data", summary, advice)
    } else if survey.next_key.is_some() && status.unreadable_range_count > 0 {
        let summary = format!(
            "{} of this peer's {} ranges are unreadable",
            status.unreadable_range_count, status.range_count
        );
        Finding::problem("data", summary, advice)
    } else if unconfirmed_count > 0 {
        let summary = format!(
            "{unconfirmed_count} of {total} may be unreadable: fewer than {READ_QUORUM} of their \
             holders have every fragment"
        );
        Finding::problem("data", summary, "Repair is looking for them. Check again with --wait 1m.")
    } else {
        Finding::ok("data", format!("{total} are readable"))
    };
    let open_count = count_ranges(|range| range.open_loss);
    let loss = (open_count > 0).then(|| {
        let summary =
            format!("{open_count} of {total} were declared lost, so their scans are incomplete");
        let advice =
            "The operator must restore what a backup has, and run `dorado network close-loss`.";
        Finding::warning("loss", summary, advice)
    });
    let is_network_repaired = count_ranges(|range| range.complete_count < SLOT_COUNT) == 0;
    let repair = check_repair(status, is_network_repaired && survey.unknown.is_empty());
    let restorable_count = count_ranges(|range| range.restorable);
    let restore = (restorable_count > 0).then(|| {
        let summary = format!(
            "{restorable_count} of {total} have too many holders whose data directories are copies, \
             or are not confirmed as current"
        );
        let advice = "Start or reconnect the other peers. Run `dorado confirm-move` on each peer whose directory \
                      was only moved. If nothing newer is left, the operator \
                      must run `dorado network accept-restore`.";
        Finding::problem("restore", summary, advice)
    });
    [data].into_iter().chain(restore).chain(loss).chain([repair]).collect()
}

fn check_repair(status: &Status, is_network_repaired: bool) -> Finding {
    let Status { missing_fragment_count, degraded_range_count, range_count, .. } = status;
    let summary = if missing_fragment_count + degraded_range_count > 0 {
        format!(
            "this peer lacks {missing_fragment_count} fragments, and {degraded_range_count} of its \
             {range_count} ranges are degraded"
        )
    } else if !is_network_repaired {
        "this peer lacks no fragment, but some ranges are degraded".into()
    } else {
        return Finding::ok("repair", "no fragment is missing");
    };
    let advice = "This is normal after peers have joined or left, and needs no action while the \
                  numbers fall. If they do not, raise --download-limit and --upload-limit, or ask \
                  the operator to run `dorado unavailable list`.";
    Finding::warning("repair", summary, advice)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the lines other than `ok` for two healthy ranges after `change`.
    fn list_complaints(change: impl FnOnce(&mut Status, &mut RangePage)) -> Vec<String> {
        let range = RangeState {
            voter_count: 14,
            synced_count: 14,
            complete_count: 14,
            ..RangeState::default()
        };
        let mut survey = RangePage { ranges: vec![range; 2], ..RangePage::default() };
        let mut status = Status::default();
        change(&mut status, &mut survey);
        let findings = check_ranges(&status, &survey);
        let lines = findings.iter().flat_map(|x| x.to_string().lines().next().map(str::to_owned));
        lines.filter(|line| !line.starts_with("ok")).collect()
    }

    #[test]
    fn a_repair_backlog_is_only_a_warning() {
        assert!(list_complaints(|_, _| {}).is_empty());
        let complaints = list_complaints(|status, _| {
            status.missing_fragment_count = 7;
            status.range_count = 2;
        });
        assert_eq!(
            complaints,
            ["warning repair: this peer lacks 7 fragments, and 0 of its 2 ranges are degraded"]
        );
        let complaints = list_complaints(|_, survey| survey.ranges[0].complete_count = 10);
        assert_eq!(
            complaints,
            ["warning repair: this peer lacks no fragment, but some ranges are degraded"]
        );
    }

    #[test]
    fn data_that_is_not_known_to_be_readable_is_a_problem() {
        let complaints = list_complaints(|_, survey| survey.ranges[0].complete_count = 9);
        assert!(complaints[0].starts_with("PROBLEM data: 1 of the network's 2 ranges may be"));
        let complaints = list_complaints(|_, survey| survey.unknown.push(Default::default()));
        assert!(complaints[0].starts_with("PROBLEM data: 1 intervals are unreadable"));
        let complaints = list_complaints(|status, survey| {
            survey.next_key = Some("key".into());
            status.unreadable_range_count = 1;
        });
        assert!(complaints[0].starts_with("PROBLEM data: 1 of this peer's"));
    }
}
