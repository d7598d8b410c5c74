//! The check for archived writes of superseded generations.

use dorado_client::{ArchivedWritePage, Client, ClientError, RangePage};

use super::finding::Finding;

/// Returns the first page of archived writes from `start` to `end` that is not empty, or else the last one.
async fn find_first_writes(
    client: &Client,
    start: &str,
    end: Option<&str>,
) -> Result<ArchivedWritePage, ClientError> {
    let mut page = client.list_archived_writes(start, end).await?;
    while page.writes.is_empty()
        && let Some(start) = &page.next_key
    {
        page = client.list_archived_writes(start, end).await?;
    }
    Ok(page)
}

/// Reads the first archived writes of the ranges of `survey`, if all are readable and one has been replaced.
pub async fn check_archives(client: &Client, survey: &RangePage) -> Option<Finding> {
    let ranges = &survey.ranges;
    let first = ranges.iter().find(|range| range.generation > 0)?;
    if ranges.iter().any(|range| range.unreadable) {
        return None;
    }
    let summary = match find_first_writes(client, &first.start, ranges.last()?.end.as_deref()).await
    {
        Ok(page) if page.writes.is_empty() => return None,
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
