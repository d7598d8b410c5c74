//! The pacer, the relay's rate and the configured limit of one direction, applied in series.
//!
//! The limit comes last, so it never holds tokens for a class that cannot send. All serve classes in
//! priority, so that order holds whichever of them is the bottleneck.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
};

use dorado_net::TrafficClass;

use crate::limiter::{RateLimiter, Ticket};

const STAGE_COUNT: usize = 3;

/// A request for tokens that waits in a [`Throttle`].
#[derive(Default)]
pub(crate) struct ThrottleTicket {
    ticket: Ticket,
    /// The grants of the limiters that the request has passed.
    granted_bytes: [Option<usize>; STAGE_COUNT],
}

impl ThrottleTicket {
    pub fn is_waiting(&self) -> bool {
        self.ticket.is_waiting()
    }
}

#[derive(Default)]
pub(crate) struct Throttle {
    /// Applies to the background classes.
    pub pacer: Option<Arc<RateLimiter>>,
    /// Applies to every class but control.
    pub relay: Option<Arc<RateLimiter>>,
    /// Applies to every class.
    pub limit: Option<Arc<RateLimiter>>,
}

impl Throttle {
    fn list_limiters(&self, class: TrafficClass) -> impl Iterator<Item = &Arc<RateLimiter>> {
        let pacer = self.pacer.as_ref().filter(|_| class.is_background());
        let relay = self.relay.as_ref().filter(|_| class != TrafficClass::Control);
        [pacer, relay, self.limit.as_ref()].into_iter().flatten()
    }

    pub fn is_applied_to(&self, class: TrafficClass) -> bool {
        self.list_limiters(class).next().is_some()
    }

    /// Returns the rate of the background classes, or `None` if it is unbounded.
    pub fn get_bytes_per_second(&self) -> Option<f64> {
        let limiters = self.list_limiters(TrafficClass::Rebalance);
        limiters.map(|limiter| limiter.get_bytes_per_second()).reduce(f64::min)
    }

    /// Calls [`RateLimiter::poll_reserve`] on each limiter that applies to `class`. Each is charged
    /// the returned count.
    pub fn poll_reserve(
        &self,
        context: &mut Context,
        ThrottleTicket { ticket, granted_bytes }: &mut ThrottleTicket,
        class: TrafficClass,
        max_bytes: usize,
        remaining_bytes: usize,
    ) -> Poll<usize> {
        let mut byte_count = max_bytes;
        for (limiter, grant) in self.list_limiters(class).zip(&mut *granted_bytes) {
            byte_count = match *grant {
                Some(granted_bytes) => granted_bytes,
                None => *grant.insert(ready!(limiter.poll_reserve(
                    context,
                    ticket,
                    class,
                    byte_count,
                    remaining_bytes
                ))),
            };
        }
        for (limiter, grant) in self.list_limiters(class).zip(std::mem::take(granted_bytes)) {
            if let Some(reserved_bytes) = grant.filter(|count| *count != byte_count) {
                limiter.settle_reservation(reserved_bytes, byte_count);
            }
        }
        Poll::Ready(byte_count)
    }
}
