//! `dorado readings --follow`: repeats a question about recent readings, and prints the new rows.

use std::{collections::HashMap, process::ExitCode, time::Duration};

use dorado_client::{ClientError, ReadingsQuery, Timestamp};
use dorado_readings::split_reading_key;
use dorado_tables::export::encode_json_lines;

use super::{
    Target,
    retry::{RetryingClient, is_transient},
    scan::{report_closed_losses, report_missing_intervals},
};
use crate::terminal::write_output;

/// The pause between questions. After a slow one it is as long as that took.
const MIN_PAUSE: Duration = Duration::from_secs(2);
/// A reading is found if it is stored within this time of its timestamp.
const MAX_DELAY: Duration = Duration::from_secs(3600);
/// The rows that are printed at once.
const PRINTED_ROW_COUNT: usize = 1024;

/// Prints JSON lines until the output is closed.
pub async fn follow_readings(
    target: &Target,
    mut query: ReadingsQuery,
) -> anyhow::Result<ExitCode> {
    let client = RetryingClient::connect(target).await?;
    // The time and the version of each printed row that a later answer can repeat.
    let mut printed_rows = HashMap::new();
    let mut known_losses = Vec::new();
    loop {
        let (start_time, next_since) = (tokio::time::Instant::now(), Timestamp::now() - MAX_DELAY);
        let answer = async {
            let (mut scan, mut rows) =
                (client.get_client().query_readings(&query).await?, Vec::new());
            loop {
                let record = scan.read_record().await;
                let is_last = !matches!(record, Ok(Some(_)));
                if let Ok(Some(record)) = &record
                    && let Some((_, time)) = split_reading_key(&record.key)
                    && (printed_rows.insert(record.key.clone(), (time, record.version.clone())))
                        .is_none_or(|(_, version)| version != record.version)
                {
                    rows.push((record.key.clone(), record.value.clone()));
                }
                if (is_last || rows.len() == PRINTED_ROW_COUNT)
                    && !write_output(&encode_json_lines(&std::mem::take(&mut rows)))?
                {
                    return Ok(None);
                } else if record?.is_none() {
                    return anyhow::Ok(Some(scan.finish().await?));
                }
            }
        };
        match answer.await {
            Ok(None) => return Ok(ExitCode::SUCCESS),
            Ok(Some(mut summary)) => {
                summary.closed_losses.retain(|loss| !known_losses.contains(loss));
                report_closed_losses(&summary.closed_losses);
                known_losses.append(&mut summary.closed_losses);
                report_missing_intervals("answer", &summary.missing);
                // The period keeps its start until it has been read completely.
                if summary.complete {
                    query.since = query.since.max(Some(next_since));
                    printed_rows.retain(|_, (time, _)| *time >= next_since);
                }
            }
            Err(error) if error.downcast_ref::<ClientError>().is_some_and(is_transient) => {
                eprintln!("answer is incomplete: {error}");
                client.prepare_retry(0).await;
            }
            Err(error) => return Err(error),
        }
        tokio::time::sleep(start_time.elapsed().max(MIN_PAUSE)).await;
    }
}
