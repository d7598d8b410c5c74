//! What the upload listener has answered, for `/metrics` and `dorado doctor`.

use std::{path::PathBuf, time::Instant};

use axum::http::StatusCode;
use dorado_client::UploadRefusal;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};

/// The responses to uploads since the process started. The upload listener writes it, and the API reads it.
#[derive(Default)]
pub struct UploadStatistics {
    counts: Family<[(&'static str, u16); 1], Counter>,
    forward_counts: Family<[(&'static str, &'static str); 1], Counter>,
    last_refusal: Mutex<Option<(Instant, StatusCode, String)>>,
    /// The file of the uploads that are not stored yet, which a leave waits for.
    pub(crate) spool_path: Option<PathBuf>,
    /// An upload holds a read lock until it is in that file. The end of a leave takes the write lock.
    pub(crate) spool_lock: tokio::sync::RwLock<()>,
}

impl UploadStatistics {
    /// Returns those of a peer whose spool is at `path`, also if only an earlier process has accepted uploads.
    pub fn for_spool(path: PathBuf) -> UploadStatistics {
        UploadStatistics { spool_path: Some(path), ..Default::default() }
    }

    pub(super) fn count_response(&self, status: StatusCode) {
        self.counts.get_or_create(&[("status", status.as_u16())]).inc();
    }

    /// Logs and counts a refusal. `cause` must contain no secret.
    pub(super) fn record_refusal(&self, status: StatusCode, cause: String) {
        tracing::warn!(status = status.as_u16(), "refused an upload: {cause}");
        self.count_response(status);
        *self.last_refusal.lock() = Some((Instant::now(), status, cause));
    }

    /// Counts a forwarded upload, and logs the cause of a failure, which must contain no secret.
    pub(super) fn record_forward(&self, result: Result<(), String>) {
        if let Err(cause) = &result {
            tracing::warn!("cannot forward an upload: {cause}");
        }
        let label = if result.is_ok() { "accepted" } else { "failed" };
        self.forward_counts.get_or_create(&[("result", label)]).inc();
    }

    pub(crate) fn get_last_refusal(&self) -> Option<UploadRefusal> {
        let (time, status, cause) = self.last_refusal.lock().clone()?;
        Some(UploadRefusal { age_s: time.elapsed().as_secs(), status: status.as_u16(), cause })
    }

    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        registry.register("uploads", "Responses to stations' uploads", self.counts.clone());
        registry.register(
            "forwarded_uploads",
            "Uploads passed to another service",
            self.forward_counts.clone(),
        );
    }
}
