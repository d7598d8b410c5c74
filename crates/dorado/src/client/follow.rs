//! `dorado readings --follow`: repeats a question about recent readings, and prints the new rows.
//!
//! A spool or an import can store a reading long after its time. So the keys of the earlier part of the period
//! are listed too, less often, and a question starts at the first one that is new.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    process::ExitCode,
    time::Duration,
};

use dorado_client::{ClientError, ClosedLoss, ReadingsQuery, ScanRecord, Timestamp};
use dorado_readings::split_reading_key;
use dorado_tables::export::encode_json_lines;
use tokio::time::Instant;

use super::{
    Target,
    retry::{RetryingClient, is_transient},
    scan::{report_closed_losses, report_missing_intervals},
};
use crate::terminal::write_output;

/// The pause between questions. After a slow one it is as long as that took.
const MIN_PAUSE: Duration = Duration::from_secs(2);
/// Every question covers the readings of this long.
const RECENT_DURATION: Duration = Duration::from_secs(3600);
/// The pause between two listings of the earlier keys, and its least multiple of a listing's duration.
const MIN_LISTING_PAUSE: Duration = Duration::from_secs(8);
const LISTING_PAUSE_FACTOR: u32 = 20;
/// The rows that are remembered beyond the recent ones, which take about 100 MB.
const MAX_KNOWN_ROW_COUNT: usize = 2_000_000;
/// The rows that are printed at once.
const PRINTED_ROW_COUNT: usize = 1024;

/// The time of a row, and a hash of its key and its version.
type RowId = (Timestamp, u64);

/// Why a question has no complete answer.
enum Interruption {
    /// It was reported, and the question must be asked again.
    Incomplete,
    ClosedOutput,
    Failed(anyhow::Error),
}

struct Follower {
    client: RetryingClient,
    /// Its period is the one that is followed.
    query: ReadingsQuery,
    hasher: RandomState,
    /// The rows that were printed, or that the question leaves out.
    known_rows: BTreeSet<RowId>,
    known_losses: Vec<ClosedLoss>,
}

impl Follower {
    /// Asks `query`, and passes each group of its rows to `visit` with their ids and the known ones.
    async fn visit_rows(
        &mut self,
        query: &ReadingsQuery,
        mut visit: impl FnMut(Vec<(RowId, ScanRecord)>, &mut BTreeSet<RowId>) -> anyhow::Result<bool>,
    ) -> Result<(), Interruption> {
        let answer = async {
            let mut scan = self.client.get_client().query_readings(query).await?;
            let mut rows = Vec::new();
            loop {
                let result = scan.read_record().await.map(|record| {
                    let record = record?;
                    let hash = self.hasher.hash_one((&record.key, &record.version));
                    let time = split_reading_key(&record.key).map(|(_, time)| time);
                    rows.extend(time.map(|time| ((time, hash), record)));
                    Some(())
                });
                let is_last = !matches!(result, Ok(Some(())));
                if (is_last || rows.len() == PRINTED_ROW_COUNT)
                    && !visit(std::mem::take(&mut rows), &mut self.known_rows)?
                {
                    return Ok(None);
                } else if result?.is_none() {
                    return anyhow::Ok(Some(scan.finish().await?));
                }
            }
        };
        match answer.await {
            Ok(None) => Err(Interruption::ClosedOutput),
            Ok(Some(mut summary)) => {
                summary.closed_losses.retain(|loss| !self.known_losses.contains(loss));
                report_closed_losses(&summary.closed_losses);
                self.known_losses.append(&mut summary.closed_losses);
                report_missing_intervals("answer", &summary.missing);
                if summary.complete {
                    return Ok(());
                }
                // This peer may be the one that has lost the network.
                self.client.prepare_retry(0).await;
                Err(Interruption::Incomplete)
            }
            Err(error) if error.downcast_ref::<ClientError>().is_some_and(is_transient) => {
                eprintln!("answer is incomplete: {error}");
                self.client.prepare_retry(0).await;
                Err(Interruption::Incomplete)
            }
            Err(error) => Err(Interruption::Failed(error)),
        }
    }

    async fn print_new_rows(&mut self, query: &ReadingsQuery) -> Result<(), Interruption> {
        let print_rows = |mut rows: Vec<(RowId, ScanRecord)>, known_rows: &mut BTreeSet<RowId>| {
            rows.retain(|(id, _)| known_rows.insert(*id));
            let rows = Vec::from_iter(rows.into_iter().map(|(_, row)| (row.key, row.value)));
            write_output(&encode_json_lines(&rows))
        };
        self.visit_rows(query, print_rows).await
    }

    /// Adds the rows of the followed period before `until` to `new_rows`, unless they are known.
    async fn list_new_rows(
        &mut self,
        until: Option<Timestamp>,
        new_rows: &mut BTreeSet<RowId>,
    ) -> Result<(), Interruption> {
        let (fields, units) = (Vec::new(), None);
        let query = ReadingsQuery { until, keys_only: true, fields, units, ..self.query.clone() };
        self.visit_rows(&query, |rows, known_rows| {
            new_rows.extend(rows.iter().map(|(id, _)| *id).filter(|id| !known_rows.contains(id)));
            Ok(true)
        })
        .await
    }

    /// Shortens the followed period if it has too many rows to remember, and says so.
    fn forget_old_rows(&mut self, recent_start: Timestamp) {
        if self.known_rows.len() > MAX_KNOWN_ROW_COUNT
            && let Some((median, _)) = self.known_rows.iter().nth(self.known_rows.len() / 2)
            && let since = recent_start.min(*median)
            && self.known_rows.first().is_some_and(|(first, _)| *first < since)
        {
            self.known_rows = self.known_rows.split_off(&(since, 0));
            self.query.since = Some(since);
            eprintln!("readings before {since} are no longer followed, as there are too many");
        }
    }

    async fn follow_period(&mut self, first_query: ReadingsQuery) -> Result<(), Interruption> {
        let mut earlier_rows = BTreeSet::new();
        let mut latest_query = Some(first_query).filter(|query| query.latest);
        if latest_query.is_some() {
            // The rows in a gap of this listing are printed later, as if they were new.
            check_answer(self.list_new_rows(None, &mut earlier_rows).await)?;
        }
        // The rows that have to count as known once the next question has been answered.
        let mut listed_rows = BTreeSet::new();
        let (mut query, mut next_listing_time) = (self.query.clone(), Instant::now());
        loop {
            let (start_time, recent_start) = (Instant::now(), Timestamp::now() - RECENT_DURATION);
            if let Some(query) = &latest_query {
                // Only the other question leaves these out, as one may be the latest of a station in a gap.
                self.known_rows.retain(|id| !earlier_rows.contains(id));
                let is_complete = check_answer(self.print_new_rows(query).await)?;
                earlier_rows.retain(|id| self.known_rows.insert(*id));
                if is_complete {
                    latest_query = None;
                    earlier_rows.clear();
                }
            }
            let is_complete = check_answer(self.print_new_rows(&query).await)?;
            // A question keeps its start until it has been answered completely.
            if is_complete {
                self.known_rows.append(&mut listed_rows);
                self.forget_old_rows(recent_start);
                let since = self.query.since.max(Some(recent_start));
                query = ReadingsQuery { since, ..self.query.clone() };
            }
            tokio::time::sleep(start_time.elapsed().max(MIN_PAUSE)).await;
            let start_time = Instant::now();
            if start_time >= next_listing_time && self.query.since < query.since {
                check_answer(self.list_new_rows(query.since, &mut listed_rows).await)?;
                query.since = listed_rows.first().map(|(time, _)| *time).or(query.since);
                let pause = MIN_LISTING_PAUSE.max(LISTING_PAUSE_FACTOR * start_time.elapsed());
                next_listing_time = Instant::now() + pause;
            }
        }
    }
}

/// Returns false if the question must be asked again.
fn check_answer(result: Result<(), Interruption>) -> Result<bool, Interruption> {
    match result {
        Err(Interruption::Incomplete) => Ok(false),
        result => result.map(|()| true),
    }
}

/// Prints JSON lines until the output is closed. `latest` applies only until it has a complete answer, beside
/// which every new reading is printed.
pub async fn follow_readings(target: &Target, query: ReadingsQuery) -> anyhow::Result<ExitCode> {
    // A reading that was old at the start is not the latest of a station that uploads.
    let since = query.since.max(query.latest.then(|| Timestamp::now() - RECENT_DURATION));
    let mut follower = Follower {
        client: RetryingClient::connect(target).await?,
        query: ReadingsQuery { since, latest: false, ..query.clone() },
        hasher: RandomState::new(),
        known_rows: BTreeSet::new(),
        known_losses: Vec::new(),
    };
    match follower.follow_period(query).await {
        Err(Interruption::Failed(error)) => Err(error),
        _ => Ok(ExitCode::SUCCESS),
    }
}
