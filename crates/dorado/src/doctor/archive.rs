//! The check for archived writes of superseded generations.

use dorado_client::{ArchivedWritePage, Client, ClientError, RangePage};
use dorado_core::{Key, KeyInterval};

use super::finding::Finding;
use crate::client::damage::create_interval;

/// Returns disjoint intervals with the keys of every range of `survey` that has been replaced. A survey
/// wraps around at the last key, so its ranges are in no order.
fn list_replaced_intervals(survey: &RangePage) -> Vec<KeyInterval> {
    let replaced = survey.ranges.iter().filter(|range| range.generation > 0 && !range.unreadable);
    let mut intervals =
        Vec::from_iter(replaced.map(|range| create_interval(&range.start, range.end.as_deref())));
    intervals.sort_by(|first, second| first.start.cmp(&second.start));
    intervals.dedup_by(|next, last| {
        let is_contiguous = last.end.as_ref().is_none_or(|end| *end >= next.start);
        if is_contiguous {
            *last = last.extend(next);
        }
        is_contiguous
    });
    intervals
}

/// Returns the first page of archived writes in `intervals` that is not empty.
async fn find_first_writes(
    client: &Client,
    intervals: &[KeyInterval],
) -> Result<Option<ArchivedWritePage>, ClientError> {
    for interval in intervals {
        let end = interval.end.as_ref().map(Key::to_string);
        let mut next_key = Some(interval.start.to_string());
        while let Some(start) = next_key {
            let page = client.list_archived_writes(&start, end.as_deref()).await?;
            if !page.writes.is_empty() {
                return Ok(Some(page));
            }
            next_key = page.next_key;
        }
    }
    Ok(None)
}

/// Reads the first archived writes of the readable ranges of `survey`.
pub async fn check_archives(client: &Client, survey: &RangePage) -> Option<Finding> {
    let intervals = list_replaced_intervals(survey);
    let summary = match find_first_writes(client, &intervals).await.transpose()? {
        Ok(page) => {
            let bound =
                if page.next_key.is_some() || intervals.len() > 1 { "at least " } else { "" };
            format!("{bound}{} writes of earlier generations are archived", page.writes.len())
        }
        Err(error) => format!("the archives of earlier generations cannot be listed: {error}"),
    };
    let advice = "The operator must run `dorado network close-loss` to merge them, and can then save \
                  the others with `dorado network export-archive`, and free their space with `dorado network discard-archive`.";
    Some(Finding::warning("archive", summary, advice))
}

#[cfg(test)]
mod tests {
    use dorado_client::RangeState;

    use super::*;

    #[test]
    fn every_replaced_range_of_a_survey_that_wraps_around_is_examined() {
        let create_range = |start: &str, end: Option<&str>, generation| RangeState {
            start: start.into(),
            end: end.map(Into::into),
            generation,
            ..RangeState::default()
        };
        let ranges = vec![
            create_range("m", Some("t"), 7),
            create_range("t", None, 7),
            create_range("", Some("c"), 7),
            create_range("c", Some("m"), 0),
        ];
        let intervals = list_replaced_intervals(&RangePage { ranges, ..RangePage::default() });
        assert_eq!(intervals, [create_interval("", Some("c")), create_interval("m", None)]);
    }
}
