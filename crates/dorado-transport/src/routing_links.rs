//! Keeps the routing links open.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use dorado_net::Destination;
use tokio::{
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};

use crate::{connection::Connection, nat, transport::Shared};

/// Silence timeouts without any call after which a link gets one. It keeps NAT mappings, stops the other
/// end from closing the link as idle, and finds a silent peer before a lookup does.
const CALL_INTERVAL_TIMEOUTS: u32 = 4;
/// The delay before a link is reopened starts at this fraction of the silence timeout.
const MIN_BACKOFF_DIVISOR: u32 = 16;
const MAX_BACKOFF_TIMEOUTS: u32 = 8;

/// The task of each routing link.
#[derive(Default)]
pub(crate) struct RoutingLinks(Vec<(Destination, AbortHandle)>);

impl RoutingLinks {
    pub fn replace_links(&mut self, shared: &Arc<Shared>, mut destinations: Vec<Destination>) {
        // A low connection limit must leave room for the holders of a read.
        destinations.truncate(shared.options.get_connection_limits().idle_count / 2);
        shared.pool.lock().kept_peers = destinations.iter().filter_map(|link| link.peer).collect();
        let removed = self.0.extract_if(.., |(link, _)| !destinations.contains(link));
        removed.for_each(|(_, task)| task.abort());
        for destination in destinations {
            if self.0.iter().all(|(link, _)| *link != destination) {
                self.0
                    .push((destination, shared.spawn_task(keep_link(shared.clone(), destination))));
            }
        }
    }
}

/// Returns true once `connection` is due for a call, or false when it drains.
async fn wait_until_unused(connection: &Connection, silence_timeout: Duration) -> bool {
    let mut unused_count = 0;
    while unused_count < CALL_INTERVAL_TIMEOUTS {
        let last_use = connection.last_use.load(Ordering::Relaxed);
        // With jitter, the call of one end spares the other end its own.
        let delay = silence_timeout.mul_f64(rand::random_range(0.75..1.25));
        if timeout(delay, connection.wait_until_draining()).await.is_ok() {
            return false;
        }
        let is_unused = connection.last_use.load(Ordering::Relaxed) == last_use;
        unused_count = if is_unused { unused_count + 1 } else { 0 };
    }
    true
}

async fn keep_link(shared: Arc<Shared>, destination: Destination) {
    let silence_timeout = shared.options.silence_timeout;
    let min_backoff = silence_timeout / MIN_BACKOFF_DIVISOR;
    let mut backoff = min_backoff;
    loop {
        if nat::send_hello(&shared, destination).await.is_ok() {
            let connection = shared.pool.lock().find_connection(destination).cloned();
            let opened_at = Instant::now();
            if let Some(connection) = connection {
                if wait_until_unused(&connection, silence_timeout).await {
                    backoff = min_backoff;
                    continue;
                }
                if opened_at.elapsed() > silence_timeout * CALL_INTERVAL_TIMEOUTS {
                    backoff = min_backoff;
                }
                // The other end has evicted the link, and would have to evict another for it.
                if shared.pool.lock().find_connection(destination).is_none()
                    && !connection.is_closed()
                {
                    backoff = backoff.max(silence_timeout * CALL_INTERVAL_TIMEOUTS);
                }
            }
        }
        sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
        backoff = (2 * backoff).min(silence_timeout * MAX_BACKOFF_TIMEOUTS);
    }
}
