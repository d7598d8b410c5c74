//! The records that a command reads: one interval of keys, or the answer to a question about readings.

use dorado_client::{
    Client, ClientError, ReadingsQuery, Scan, ScanParameters, ScanRecord, ScanSummary,
};

/// What a command reads.
pub enum Selection {
    Interval(ScanParameters),
    Readings(ReadingsQuery),
}

impl Selection {
    pub fn is_keys_only(&self) -> bool {
        match self {
            Selection::Interval(parameters) => parameters.keys_only,
            Selection::Readings(query) => query.keys_only,
        }
    }

    /// A connection that fails before the response headers gives a scan that is incomplete.
    pub async fn start_scan(&self, client: Client) -> Result<SelectedScan, ClientError> {
        let result = match self {
            Selection::Interval(parameters) => client.scan(parameters).await,
            Selection::Readings(query) => client.query_readings(query).await,
        };
        match result {
            Err(error) if !is_connection_error(&error) => Err(error),
            result => Ok(SelectedScan(result)),
        }
    }
}

/// Returns true if the peer, which answered when it was selected, has sent no complete response.
pub fn is_connection_error(error: &ClientError) -> bool {
    matches!(error, ClientError::UnknownOutcome { .. } | ClientError::NotConnected { .. })
}

/// The records of a [`Selection`] in key order, or the failure of its connection.
pub struct SelectedScan(Result<Scan, ClientError>);

impl SelectedScan {
    /// Returns `None` after the last record.
    pub async fn read_record(&mut self) -> Result<Option<ScanRecord>, ClientError> {
        self.0.as_mut().map_err(|error| error.clone())?.read_record().await
    }

    /// Returns the summary. The last record must have been read.
    pub async fn finish(self) -> Result<ScanSummary, ClientError> {
        self.0?.finish().await
    }
}
