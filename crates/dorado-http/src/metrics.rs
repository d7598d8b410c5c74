//! Prometheus metrics: the peer's status, and the count and duration of requests.
//!
//! Labels come from fixed sets, never from a request's text, so the number of series is bounded.

use std::{fmt, sync::Arc, time::Instant};

use axum::http::StatusCode;
use dorado_client::Status;
use prometheus_client::{
    encoding::{EncodeLabelSet, prometheus_text},
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::UploadStatistics;

/// The media type of the text exposition format.
pub const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
/// The conventional status label of a request whose client disconnected before the response.
const DISCONNECTED_STATUS: u16 = 499;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct DurationLabels {
    operation: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct CountLabels {
    operation: &'static str,
    status: u16,
}

/// The counts and durations of the requests since the process started.
pub struct RequestMetrics {
    counts: Family<CountLabels, Counter>,
    durations: Family<DurationLabels, Histogram>,
}

/// Records one request when it is dropped.
pub struct RequestTimer {
    metrics: Arc<RequestMetrics>,
    labels: CountLabels,
    start_time: Instant,
}

impl RequestMetrics {
    pub fn new() -> RequestMetrics {
        // The buckets span 125 µs to 33 s.
        let create_histogram = || Histogram::new(exponential_buckets(0.000_125, 2.0, 19));
        RequestMetrics {
            counts: Family::default(),
            durations: Family::new_with_constructor(create_histogram),
        }
    }

    pub fn start_timer(self: &Arc<Self>, operation: &'static str) -> RequestTimer {
        let labels = CountLabels { operation, status: DISCONNECTED_STATUS };
        RequestTimer { metrics: self.clone(), labels, start_time: Instant::now() }
    }

    /// Returns these metrics, `status` and `upload_statistics` in the text exposition format.
    pub fn encode_text(
        &self,
        status: &Status,
        upload_statistics: &UploadStatistics,
    ) -> Result<String, fmt::Error> {
        let mut registry = Registry::with_prefix("dorado");
        for (name, help, value) in list_gauges(status) {
            registry.register(name, help, ConstGauge::new(value));
        }
        for (name, help, value) in list_counters(status) {
            registry.register(name, help, ConstCounter::new(value));
        }
        let lookups = Family::<[(&str, usize); 1], Counter>::default();
        for (hop_count, lookup_count) in (1..).zip(&status.lookup_hop_counts) {
            lookups.get_or_create(&[("hops", hop_count)]).inc_by(*lookup_count);
        }
        let help = "Lookups without a cached descriptor, by hops; the highest includes failures";
        registry.register("cold_lookups", help, lookups);
        registry.register("http_requests", "Finished API requests", self.counts.clone());
        let help = "Time from a request's headers to its response, or to the end of its scan";
        registry.register("http_request_duration_seconds", help, self.durations.clone());
        upload_statistics.register_metrics(&mut registry);
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry)?;
        Ok(text)
    }
}

impl RequestTimer {
    pub fn set_status(&mut self, status: StatusCode) {
        self.labels.status = status.as_u16();
    }
}

impl Drop for RequestTimer {
    fn drop(&mut self) {
        self.metrics.counts.get_or_create(&self.labels).inc();
        (self.metrics.durations)
            .get_or_create(&DurationLabels { operation: self.labels.operation })
            .observe(self.start_time.elapsed().as_secs_f64());
    }
}

/// A metric's name, help text and value.
type Sample = (&'static str, &'static str, u64);

#[rustfmt::skip]
fn list_gauges(status: &Status) -> [Sample; 29] {
    [
        ("ready", "1 if the peer has joined an initialized network, and reaches it", status.ready.into()),
        ("joined", "1 if the peer has reached another, or has none to join", status.joined.into()),
        ("known_peers", "Live peers in the routing table", status.known_peer_count),
        ("revocations", "Revoked invitations, peers and credentials", status.revocation_count),
        ("stored_bytes", "Bytes of stored fragments, without spares", status.stored_bytes),
        ("spare_bytes", "Bytes of fragments stored as a spare", status.spare_bytes),
("spared_bytes", "Bytes of fragments that a spare has confirmed", status.spared_bytes),
("spare_backlog_bytes", "Bytes of recent writes without a spare", status.spare_backlog_bytes),
("client_space_bytes", "Bytes that clients may add to the slots", status.client_space_bytes),
        ("spares", "Ranges in which the peer is a spare", status.spare_count),
        ("disk_bytes", "Bytes of the files of the store", status.disk_bytes),
        ("ranges", "Ranges in which the peer holds a slot", status.range_count),
        ("regions", "Ranges with a slot, or with data to hand off", status.region_count),
        ("leaving", "1 while the peer hands off everything to leave", status.leaving.into()),
        ("degraded_ranges", "Held ranges that need repair", status.degraded_range_count),
        ("unreadable_ranges", "Held ranges with keys that cannot be read", status.unreadable_range_count),
        ("restored_ranges", "Held ranges that have not caught up after a restore", status.restored_range_count),
        ("missing_fragments", "Entries without their fragment", status.missing_fragment_count),
        ("queued_requests", "Clients' requests that wait in the work queues", status.queued_request_count),
        ("holder_backlog_bytes", "Memory of other peers' writes and pages", status.holder_backlog_bytes),
        ("open_connections", "Open connections to other peers", status.open_connection_count),
        ("punched_connections", "Direct paths through two NATs", status.punched_connection_count),
        ("relayed_connections", "Connections through a relay", status.relayed_connection_count),
        ("sockets", "Connections that count against the limit", status.socket_count),
        ("waiting_dials", "Dials that wait for a backoff or a limit", status.waiting_dial_count),
        ("uplink_bytes_per_second", "The measured uplink, up to the upload limit", status.uplink_bytes_per_second),
        ("relay_clients", "Peers whose relay this one is", status.relay_client_count),
        ("wire_version", "The newest wire version that the peer speaks", status.wire_version),
        ("lowest_negotiated_wire_version", "The lowest wire version of an open connection", status.lowest_negotiated_wire_version),
    ]
}

#[rustfmt::skip]
fn list_counters(status: &Status) -> [Sample; 15] {
    [
        ("fragments_written", "Fragments stored for clients' writes", status.fragments_written),
        ("fragments_repaired", "Fragments rebuilt or copied", status.fragments_repaired),
        ("reconfigurations", "Proposed descriptors that were decided", status.reconfiguration_count),
        ("lookups", "Descriptor lookups that used the network", status.lookup_count),
        ("disk_syncs", "Disk syncs", status.disk_sync_count),
        ("overloaded_requests", "Clients' requests that the work queues have refused", status.overloaded_request_count),
        ("dials", "Connections dialled to other peers", status.dial_count),
        ("refused_connections", "Connections refused for lack of room", status.refused_connection_count),
        ("forwarded_bytes", "Bytes passed between other peers", status.forwarded_bytes),
        ("peer_sent_bytes", "Bytes sent to other peers", status.peer_sent_bytes),
        ("peer_received_bytes", "Bytes received from other peers", status.peer_received_bytes),
        ("control_sent_bytes", "Bytes sent for control traffic", status.control_sent_bytes),
        ("foreground_sent_bytes", "Bytes sent for clients' requests", status.foreground_sent_bytes),
        ("repair_sent_bytes", "Bytes sent for repair", status.repair_sent_bytes),
        ("rebalance_sent_bytes", "Bytes sent for rebalancing", status.rebalance_sent_bytes),
    ]
}
