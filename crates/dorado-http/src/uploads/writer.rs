//! Writes an uploaded reading without replacing another, however often it is attempted.

use std::{collections::HashSet, pin::pin, time::Duration};

use bytes::Bytes;
use dorado_client::{DEFAULT_TIMEOUT, Timestamp, format_reading_key};
use dorado_core::Key;
use dorado_node::{Node, RequestError, Write};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Different readings that one station may upload with one time.
const MAX_READINGS_PER_TIME: u32 = 8;

/// An upload, whose time was fixed when it arrived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Upload {
    pub time: Timestamp,
    /// True if the console sent no time, so that `time` is that of the arrival.
    pub is_arrival_time: bool,
    /// The stored form of the reading.
    pub value: Bytes,
}

#[derive(Default)]
pub struct UploadWriter {
    /// The keys between whose read and write an upload is.
    active_keys: Mutex<HashSet<Key>>,
    key_released: Notify,
}

impl UploadWriter {
    /// Writes at the upload's time, or at the first later millisecond that has no other reading.
    ///
    /// A logger's archive record and its live packet can have the same second, and both are
    /// acknowledged. A repeated upload finds its own bytes, and so is stored once.
    pub async fn write_upload(
        &self,
        node: &Node,
        station: &str,
        upload: &Upload,
    ) -> Result<(), RequestError> {
        let Upload { time, value, .. } = upload;
        for index in 0..MAX_READINGS_PER_TIME {
            let time = time.checked_add(Duration::from_millis(index.into())).unwrap_or(*time);
            let key: Key = format_reading_key(station, time).into();
            let _guard = self.lock_key(&key).await;
            if !node.has_other_value(&key, value, DEFAULT_TIMEOUT).await? {
                let write = Write { key: key.clone(), value: Some(value.clone()) };
                return node.write(write, DEFAULT_TIMEOUT).await.map(drop);
            }
        }
        Err(RequestError::Rejected(format!(
            "station has {MAX_READINGS_PER_TIME} other readings at {time}; check its clock"
        )))
    }

    async fn lock_key<'a>(&'a self, key: &'a Key) -> KeyGuard<'a> {
        loop {
            let mut release = pin!(self.key_released.notified());
            release.as_mut().enable();
            if self.active_keys.lock().insert(key.clone()) {
                return KeyGuard { writer: self, key };
            }
            release.await;
        }
    }
}

struct KeyGuard<'a> {
    writer: &'a UploadWriter,
    key: &'a Key,
}

impl Drop for KeyGuard<'_> {
    fn drop(&mut self) {
        self.writer.active_keys.lock().remove(self.key);
        self.writer.key_released.notify_waiters();
    }
}
