//! The bytes of the requests and responses that this peer has queued for others, by kind of request.

use std::collections::BTreeMap;

use parking_lot::Mutex;

#[derive(Default)]
pub struct SentBytes(Mutex<BTreeMap<&'static str, u64>>);

impl SentBytes {
    /// Counts a request of the kind `request_name`, or the response to one.
    pub fn record_message(&self, request_name: &'static str, byte_count: usize) {
        *self.0.lock().entry(request_name).or_default() += byte_count as u64;
    }

    pub fn get_counts(&self) -> BTreeMap<&'static str, u64> {
        self.0.lock().clone()
    }
}
