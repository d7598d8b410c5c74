//! Chooses the descriptors with which a holder answers a request of an earlier epoch.
//!
//! A hot range soon has hundreds of successors, and every coordinator asks each of its 14 holders.
//! So the answer has those of the request's own keys, and a single write gets a single one.
//! Beyond a fraction of its uplink, a holder leaves most such answers to the other 13.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Direction, Key, KeyInterval, RangeId, Rectangle,
    hotspot::{
        DESCRIPTOR_BYTES, HOME_UPLOAD_BYTES_PER_SECOND, RATIONED_REDIRECT_PERIOD,
        REDIRECT_UPLOAD_FRACTION,
    },
};

use super::Holder;
use crate::rpc::messages::{MAX_REDIRECT_COUNT, RangeRequest, Refusal};

/// The time for which a holder may save up its fraction of the uplink for redirects.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// The keys of a client's request.
pub enum RequestedKeys {
    /// The first and the last key of its rows.
    Rows(Key, Key),
    Page(Rectangle, Direction),
}

impl RequestedKeys {
    pub fn from_request(request: &RangeRequest) -> Option<RequestedKeys> {
        fn span_rows<T>(rows: &[(Key, T)]) -> Option<RequestedKeys> {
            Some(RequestedKeys::Rows(rows.first()?.0.clone(), rows.last()?.0.clone()))
        }
        match request {
            RangeRequest::StoreFragments(body) => span_rows(&body.rows.0),
            RangeRequest::PrepareKeys(body) => span_rows(&body.keys.0),
            RangeRequest::CommitEntries(body) => span_rows(&body.0.0),
            RangeRequest::ReadPage(body) => {
                Some(RequestedKeys::Page(body.query.get_rectangle(), body.query.direction))
            }
            _ => None,
        }
    }
}

impl Holder {
    /// Returns `refusal`, or a better redirect. A former holder has no region for `range`, but may
    /// still know what replaced it.
    pub fn add_redirect(
        &self,
        range: &RangeId,
        keys: Option<RequestedKeys>,
        refusal: Refusal,
    ) -> Refusal {
        if !matches!(refusal, Refusal::UnknownRange | Refusal::Superseded(_)) {
            return refusal;
        }
        let is_client_request = keys.is_some();
        let directory = self.ring.get_directory();
        let list_newer = |rectangle: &Rectangle, direction| {
            let mut known = directory.list_descriptors(rectangle, direction, MAX_REDIRECT_COUNT);
            known.retain(|descriptor| descriptor.epoch > range.epoch);
            known
        };
        let mut newer: Vec<Arc<Descriptor>> = Vec::new();
        match keys {
            Some(RequestedKeys::Rows(first, last)) => {
                newer = list_newer(&Rectangle::from_key(&first), Direction::Forward);
                if first < last {
                    let rest = KeyInterval { start: first, end: Some(last.get_successor()) };
                    let mut others =
                        list_newer(&range.rectangle.with_interval(rest), Direction::Forward);
                    others.retain(|other| !newer.contains(other));
                    newer.extend(others);
                }
            }
            Some(RequestedKeys::Page(rectangle, direction)) => {
                newer = list_newer(&rectangle, direction)
            }
            None => {}
        }
        if newer.is_empty() && matches!(refusal, Refusal::UnknownRange) {
            newer = directory.list_newer(&range.rectangle, range.epoch);
        }
        drop(directory);
        if newer.is_empty() {
            return refusal;
        }
        let is_sent = !is_client_request || self.claim_redirect_budget(newer.len());
        if is_sent { Refusal::Superseded(newer) } else { Refusal::Fenced }
    }

    /// Returns true if this holder sends `descriptor_count` descriptors to a client now.
    fn claim_redirect_budget(&self, descriptor_count: usize) -> bool {
        let limit = self.config.upload_bytes_per_second.unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND);
        let byte_count = (descriptor_count * DESCRIPTOR_BYTES) as f64;
        let cost =
            Duration::from_secs_f64(byte_count / (limit.max(1) as f64 * REDIRECT_UPLOAD_FRACTION));
        let paid_until = &mut self.traffic.lock().redirects_paid_until;
        let now = self.runtime.now();
        let has_budget = *paid_until <= now + BURST_DURATION;
        if has_budget {
            *paid_until = now.max(*paid_until) + cost;
        }
        has_budget || self.runtime.generate_below(RATIONED_REDIRECT_PERIOD) == 0
    }
}
