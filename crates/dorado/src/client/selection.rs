//! The records that the flags select: one interval of keys, or one period of every station.

use dorado_client::{
    Client, ClientError, MissingInterval, Scan, ScanParameters, ScanRecord, ScanSummary,
    StationPage, Timestamp,
};
use dorado_core::{KeyInterval, registry_key::REGISTRY_PREFIX};
use dorado_readings::{query::Period, split_reading_key};
use futures::{StreamExt, stream};
use tokio::{sync::mpsc, task::JoinHandle};

use super::{bounds::ScanBounds, damage::create_interval, retry::retry_while_overloaded};
use crate::create_usage_error;

/// Stations that are read ahead of the one whose records are next.
const PREFETCH_STATION_COUNT: usize = 32;
/// A larger period is scanned when it is next, as a peer closes a response that is not read.
const MAX_PREFETCH_BYTES: usize = 2 << 20;
const CHANNEL_RECORD_COUNT: usize = 64;

/// What a command reads.
pub struct Selection {
    /// The scan of one interval. For a period of every station it has no bounds.
    pub parameters: ScanParameters,
    /// The flags and their period, for a period of every station.
    period: Option<(ScanBounds, Period)>,
}

impl Selection {
    pub fn new(
        bounds: &ScanBounds,
        parameters: ScanParameters,
        now: Timestamp,
    ) -> anyhow::Result<Selection> {
        let period =
            Some((bounds.clone(), bounds.create_period(now)?)).filter(|_| bounds.spans_stations());
        if period.is_some() && (parameters.limit.is_some() || parameters.reverse) {
            return Err(create_usage_error("--limit or --reverse with a time requires --station"));
        }
        Ok(Selection { parameters, period })
    }

    pub async fn start_scan(&self, client: Client) -> Result<SelectedScan, ClientError> {
        let Some((bounds, period)) = self.period.clone() else {
            return SelectedScan::from_response(client.scan(&self.parameters).await);
        };
        let keys_only = self.parameters.keys_only;
        let create_parameters = move |station: &str| ScanParameters {
            keys_only,
            ..bounds.create_station_parameters(station, period)
        };
        let (sender, records) = mpsc::channel(CHANNEL_RECORD_COUNT);
        let task = tokio::spawn(scan_stations(client, period, create_parameters, sender));
        Ok(SelectedScan::Stations { records, task })
    }
}

/// Returns true if the peer, which answered when it was selected, has sent no complete response.
pub fn is_connection_error(error: &ClientError) -> bool {
    matches!(error, ClientError::UnknownOutcome { .. } | ClientError::NotConnected { .. })
}

/// The records of a [`Selection`], in key order.
pub enum SelectedScan {
    Interval(Box<Scan>),
    /// The connection failed before the response headers.
    Interrupted(ClientError),
    Stations {
        records: mpsc::Receiver<Result<ScanRecord, ClientError>>,
        task: JoinHandle<ScanSummary>,
    },
}

impl SelectedScan {
    /// A connection that has failed before the response headers gives a scan that is incomplete.
    pub fn from_response(result: Result<Scan, ClientError>) -> Result<SelectedScan, ClientError> {
        match result {
            Ok(scan) => Ok(SelectedScan::Interval(Box::new(scan))),
            Err(error) if is_connection_error(&error) => Ok(SelectedScan::Interrupted(error)),
            Err(error) => Err(error),
        }
    }

    /// Returns `None` after the last record.
    pub async fn read_record(&mut self) -> Result<Option<ScanRecord>, ClientError> {
        match self {
            SelectedScan::Interval(scan) => scan.read_record().await,
            SelectedScan::Interrupted(error) => Err(error.clone()),
            SelectedScan::Stations { records, .. } => records.recv().await.transpose(),
        }
    }

    /// Returns the summary. The last record must have been read.
    pub async fn finish(self) -> Result<ScanSummary, ClientError> {
        match self {
            SelectedScan::Interval(scan) => scan.finish().await,
            SelectedScan::Interrupted(error) => Err(error),
            SelectedScan::Stations { task, .. } => Ok(task.await.expect("the scan does not panic")),
        }
    }
}

/// Sends the readings of every station, and then any error, and returns the combined summary.
async fn scan_stations(
    client: Client,
    period: Period,
    create_parameters: impl Fn(&str) -> ScanParameters,
    sender: mpsc::Sender<Result<ScanRecord, ClientError>>,
) -> ScanSummary {
    let mut merger =
        ScanMerger { sender, summary: ScanSummary { complete: true, ..Default::default() } };
    let mut next_key = Some(String::new());
    while let Some(start) = next_key.take().filter(|_| !merger.sender.is_closed()) {
        let page = match retry_while_overloaded(|| client.list_stations(&start)).await {
            Ok(page) => page,
            Err(error) => return merger.send_error(error).await,
        };
        merger.summary.add_gaps(summarize_page(&page, period));
        let scans = page.stations.iter().map(|found| create_parameters(&found.station)).collect();
        if let Err(error) = merger.send_scans(&client, scans).await {
            return merger.send_error(error).await;
        }
        next_key = page.next_key;
    }
    merger.summary
}

/// Returns what may hide stations with readings in `period` from `page`. The registry has no readings.
fn summarize_page(page: &StationPage, period: Period) -> ScanSummary {
    let registry = KeyInterval::from_prefix(REGISTRY_PREFIX);
    let may_have_readings = |gap: &&MissingInterval| {
        !registry.contains_interval(&create_interval(&gap.start, gap.end.as_deref()))
    };
    let missing = Vec::from_iter(page.missing.iter().filter(may_have_readings).cloned());
    ScanSummary {
        complete: missing.is_empty(),
        missing,
        closed_losses: page.closed_losses.clone(),
        expired_before: page.expired_before.clone().filter(|time| time.parse().ok() > period.since),
        ..Default::default()
    }
}

struct ScanMerger {
    sender: mpsc::Sender<Result<ScanRecord, ClientError>>,
    summary: ScanSummary,
}

impl ScanMerger {
    async fn send_scans(
        &mut self,
        client: &Client,
        scans: Vec<ScanParameters>,
    ) -> Result<(), ClientError> {
        let start_prefetch = |parameters: ScanParameters| {
            let client = client.clone();
            tokio::spawn(async move { (prefetch_scan(&client, &parameters).await, parameters) })
        };
        let mut prefetches =
            stream::iter(scans).map(start_prefetch).buffered(PREFETCH_STATION_COUNT);
        while !self.sender.is_closed()
            && let Some(result) = prefetches.next().await
        {
            let summary = match result.expect("a prefetch does not panic") {
                (Some((records, summary)), _) => {
                    for record in records {
                        self.send_record(record).await;
                    }
                    summary
                }
                (None, parameters) => {
                    let mut scan = retry_while_overloaded(|| client.scan(&parameters)).await?;
                    while let Some(record) = scan.read_record().await? {
                        self.send_record(record).await;
                    }
                    scan.finish().await?
                }
            };
            self.summary.add_gaps(summary);
        }
        Ok(())
    }

    /// Omits a key such as `config/1`, which lies within the bounds but has no time.
    async fn send_record(&mut self, record: ScanRecord) {
        if split_reading_key(&record.key).is_some() {
            self.summary.count += 1;
            // The receiver is closed only if the command is ending.
            _ = self.sender.send(Ok(record)).await;
        }
    }

    async fn send_error(self, error: ClientError) -> ScanSummary {
        _ = self.sender.send(Err(error)).await;
        ScanSummary { complete: false, ..self.summary }
    }
}

/// Returns a whole scan, or `None` if it is too large or fails, and so must be repeated.
async fn prefetch_scan(
    client: &Client,
    parameters: &ScanParameters,
) -> Option<(Vec<ScanRecord>, ScanSummary)> {
    let mut scan = client.scan(parameters).await.ok()?;
    let (mut records, mut total_bytes) = (Vec::new(), 0);
    while let Some(record) = scan.read_record().await.ok()? {
        total_bytes += size_of::<ScanRecord>() + record.key.len() + record.value.len();
        if total_bytes > MAX_PREFETCH_BYTES {
            return None;
        }
        records.push(record);
    }
    Some((records, scan.finish().await.ok()?))
}
