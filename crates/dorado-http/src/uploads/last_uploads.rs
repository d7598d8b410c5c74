//! Recognizes the retry of an upload without a time whose 200 has not reached its console.
//!
//! The spool removes such an upload before the 200 is sent, so that an equal one is then a new reading.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    spool::{CONSOLE_RETRY_PERIOD, Spool},
    spool_state::SpoolEntry,
    writer::Upload,
};
use crate::console_connection::{ConsoleConnection, Delivery, wait_for_acknowledgement};

/// The connection of an upload, and the time at which the peer has read it.
#[derive(Clone)]
pub struct Arrival {
    pub connection: Arc<ConsoleConnection>,
    pub time: Instant,
}

impl Arrival {
    async fn has_client_waited(&self) -> bool {
        self.connection.has_client_waited(self.time).await
    }
}

struct LastUpload {
    entry: SpoolEntry,
    arrival: Arrival,
    delivery: watch::Receiver<Delivery>,
}

/// The last upload without a time of each token, unless its 200 has arrived.
pub struct LastUploads {
    spool: Arc<Spool>,
    uploads: Mutex<HashMap<String, Arc<LastUpload>>>,
}

impl LastUploads {
    pub fn new(spool: Arc<Spool>) -> Arc<LastUploads> {
        Arc::new(LastUploads { spool, uploads: Mutex::default() })
    }

    /// Returns the stored entry of which `upload` is a retry, if its 200 was not delivered.
    pub async fn find_undelivered_entry(
        &self,
        upload: &Upload,
        arrival: &Arrival,
        retry_period: Duration,
    ) -> Option<SpoolEntry> {
        let last = self.uploads.lock().get(&upload.token).cloned()?;
        let is_retry = upload.is_arrival_time
            && last.entry.is_repeated_by(upload, retry_period)
            && !self.spool.contains_entry(&last.entry)
            && last.entry.is_stored()
            && !wait_for_acknowledgement(last.delivery.clone()).await
            // A console that never waits for a response repeats no upload.
            && (last.arrival.has_client_waited().await || arrival.has_client_waited().await);
        is_retry.then(|| last.entry.clone())
    }

    /// Makes `entry` the last upload of its token. The result is for [`ConsoleConnection::track_response`].
    pub fn track_upload(
        self: &Arc<Self>,
        entry: SpoolEntry,
        arrival: Arrival,
    ) -> watch::Sender<Delivery> {
        let (sender, delivery) = watch::channel(Delivery::Unsent);
        let token = entry.upload.token.clone();
        let upload = Arc::new(LastUpload { entry, arrival, delivery });
        self.uploads.lock().insert(token, upload.clone());
        tokio::spawn(self.clone().keep_until_delivered(upload));
        sender
    }

    async fn keep_until_delivered(self: Arc<Self>, upload: Arc<LastUpload>) {
        let (token, mut delivery) = (upload.entry.upload.token.clone(), upload.delivery.clone());
        let tracked = Arc::downgrade(&upload);
        let is_last = |uploads: &HashMap<String, Arc<LastUpload>>| {
            uploads.get(&token).is_some_and(|last| Arc::as_ptr(last) == tracked.as_ptr())
        };
        if delivery.wait_for(|state| *state == Delivery::Acknowledged).await.is_err() {
            // The spool's file keeps the entry for a retry that follows a restart.
            if upload.entry.is_stored() && upload.arrival.has_client_waited().await {
                let uploads = self.uploads.lock();
                if is_last(&uploads) {
                    self.spool.restore_entry(&upload.entry);
                }
            }
            drop(upload);
            self.spool.flush_or_warn().await;
            sleep(CONSOLE_RETRY_PERIOD).await;
        }
        let mut uploads = self.uploads.lock();
        if is_last(&uploads) {
            uploads.remove(&token);
        }
    }
}
