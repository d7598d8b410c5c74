//! Partitions and message filters.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use dorado_core::wire;
use dorado_net::TrafficClass;
use rustc_hash::FxHashSet;

use super::Network;
use crate::messages::{RangeRequest, Request};

/// A request or a response that is about to be sent.
#[derive(Clone, Copy, Debug)]
pub struct Message<'a> {
    /// The virtual time.
    pub time: Duration,
    /// The index of the sending peer.
    pub source: usize,
    /// The index of the receiving peer.
    pub target: usize,
    /// The class of the call.
    pub class: TrafficClass,
    /// False for a response.
    pub is_request: bool,
    /// The encoded request or response.
    pub payload: &'a Bytes,
}

impl Message<'_> {
    /// Returns the request, or `None` for a response.
    pub fn decode_request(&self) -> Option<Request> {
        self.is_request.then(|| wire::decode(self.payload).expect("peers send valid requests"))
    }

    /// Returns the request, if it is addressed to the holder of a range.
    pub fn decode_range_request(&self) -> Option<RangeRequest> {
        match self.decode_request()? {
            Request::Range(_, request) => Some(request),
            Request::Peer(_) => None,
        }
    }
}

/// What a filter does to a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Passes it to the next filter.
    Deliver,
    /// Discards it. The call fails after the silence timeout.
    Drop,
    /// Discards it. The call fails after one round trip.
    Reset,
    /// Delivers it late. Past the silence timeout the call fails, but a request is still handled.
    Delay(Duration),
    /// Delivers a request, and a copy of it after this delay. A response is delivered once.
    Duplicate(Duration),
    /// Answers the call as a release does that lacks the request.
    Unsupported,
}

/// Names a partition or a filter, for [`Network::remove_fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(u64);

type Filter = Box<dyn FnMut(&Message<'_>) -> Verdict + Send>;
type Observer = Box<dyn FnMut(&Message<'_>) + Send>;

struct Partition {
    sources: FxHashSet<usize>,
    targets: FxHashSet<usize>,
    is_two_way: bool,
}

#[derive(Default)]
pub(super) struct Faults {
    created_count: u64,
    partitions: BTreeMap<FaultId, Partition>,
    filters: BTreeMap<FaultId, Filter>,
    observer: Option<Observer>,
}

impl Faults {
    pub(super) fn is_blocked(&self, source: usize, target: usize) -> bool {
        source != target
            && self.partitions.values().any(|partition| {
                let separates =
                    |from, to| partition.sources.contains(&from) && partition.targets.contains(&to);
                separates(source, target) || (partition.is_two_way && separates(target, source))
            })
    }

    /// Returns the first verdict other than `Deliver`, asking the oldest filter first.
    pub(super) fn apply_filters(&mut self, message: &Message<'_>) -> Verdict {
        self.observer.iter_mut().for_each(|observer| observer(message));
        let mut verdicts = self.filters.values_mut().map(|filter| filter(message));
        verdicts.find(|verdict| *verdict != Verdict::Deliver).unwrap_or(Verdict::Deliver)
    }

    fn allocate_id(&mut self) -> FaultId {
        self.created_count += 1;
        FaultId(self.created_count)
    }
}

impl Network {
    /// Loses everything that is sent between the two sides.
    pub fn add_partition(&self, first_side: &[usize], second_side: &[usize]) -> FaultId {
        self.insert_partition(first_side, second_side, true)
    }

    /// Loses everything that `sources` send to `targets`.
    pub fn add_one_way_partition(&self, sources: &[usize], targets: &[usize]) -> FaultId {
        self.insert_partition(sources, targets, false)
    }

    fn insert_partition(&self, sources: &[usize], targets: &[usize], is_two_way: bool) -> FaultId {
        let [sources, targets] = [sources, targets].map(|side| side.iter().copied().collect());
        let faults = &mut self.state.lock().faults;
        let id = faults.allocate_id();
        faults.partitions.insert(id, Partition { sources, targets, is_two_way });
        id
    }

    /// Lets `filter` decide what happens to each message. It must not call the network.
    pub fn add_filter(
        &self,
        filter: impl FnMut(&Message<'_>) -> Verdict + Send + 'static,
    ) -> FaultId {
        let faults = &mut self.state.lock().faults;
        let id = faults.allocate_id();
        faults.filters.insert(id, Box::new(filter));
        id
    }

    /// Shows every message to `observer`, before any filter. It must not call the network.
    pub(crate) fn set_observer(&self, observer: impl FnMut(&Message<'_>) + Send + 'static) {
        self.state.lock().faults.observer = Some(Box::new(observer));
    }

    /// Removes a partition or a filter, if it is still active.
    pub fn remove_fault(&self, id: FaultId) {
        let faults = &mut self.state.lock().faults;
        faults.partitions.remove(&id);
        faults.filters.remove(&id);
    }

    /// Removes every partition and filter.
    pub fn remove_all_faults(&self) {
        let faults = &mut self.state.lock().faults;
        faults.partitions.clear();
        faults.filters.clear();
    }
}
