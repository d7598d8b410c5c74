//! The check for archived writes of superseded generations.

use dorado_client::{Client, RangePage};

use super::finding::Finding;

/// Reads the first page of the archives, if every range of `survey` is readable and one has been replaced.
pub async fn check_archives(client: &Client, survey: Option<&RangePage>) -> Option<Finding> {
    let ranges = &survey?.ranges;
    if ranges.iter().all(|range| range.generation == 0)
        || ranges.iter().any(|range| range.unreadable)
    {
        return None;
    }
    let summary = match client.list_archived_writes("", None).await {
        Ok(page) if page.writes.is_empty() && page.next_key.is_none() => return None,
        Ok(page) => {
            let bound = if page.next_key.is_some() { "at least " } else { "" };
            format!("{bound}{} writes of earlier generations are archived", page.writes.len())
        }
        Err(error) => format!("the archives of earlier generations cannot be listed: {error}"),
    };
    let advice = "The operator can save them with `dorado network export-archive`, and free their \
                  space with `dorado network discard-archive`.";
    Some(Finding::warning("archive", summary, advice))
}
