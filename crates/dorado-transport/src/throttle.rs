//! The pacer and the configured limit of one direction, applied in series.
//!
//! The pacer comes first, so the limit never holds tokens for a class that cannot send. Both serve
//! classes in priority, so that order holds whichever of them is the bottleneck.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
};

use dorado_net::TrafficClass;

use crate::limiter::{RateLimiter, Ticket};

/// A request for tokens that waits in a [`Throttle`].
#[derive(Default)]
pub(crate) struct ThrottleTicket {
    pacer: Ticket,
    /// The pacer's grant, while the request waits for the limit.
    paced_bytes: Option<usize>,
    limit: Ticket,
}

impl ThrottleTicket {
    pub fn is_waiting(&self) -> bool {
        self.pacer.is_waiting() || self.limit.is_waiting()
    }
}

pub(crate) struct Throttle {
    /// Applies to the background classes.
    pub pacer: Option<Arc<RateLimiter>>,
    /// Applies to every class.
    pub limit: Option<Arc<RateLimiter>>,
}

impl Throttle {
    pub fn is_applied_to(&self, class: TrafficClass) -> bool {
        self.limit.is_some() || self.pacer.is_some() && class.is_background()
    }

    /// Returns the rate of the background classes, or `None` if it is unbounded.
    pub fn get_bytes_per_second(&self) -> Option<f64> {
        let limiters = self.pacer.iter().chain(&self.limit);
        limiters.map(|limiter| limiter.get_bytes_per_second()).reduce(f64::min)
    }

    /// Calls [`RateLimiter::poll_reserve`] on each limiter that applies to `class`. Each is charged
    /// the returned count.
    pub fn poll_reserve(
        &self,
        context: &mut Context,
        ticket: &mut ThrottleTicket,
        class: TrafficClass,
        max_bytes: usize,
        remaining_bytes: usize,
    ) -> Poll<usize> {
        let mut poll_limiter = |limiter: &Arc<RateLimiter>, ticket: &mut Ticket, max_bytes| {
            limiter.poll_reserve(context, ticket, class, max_bytes, remaining_bytes)
        };
        let pacer = self.pacer.as_ref().filter(|_| class.is_background());
        let paced_bytes = match (ticket.paced_bytes, pacer) {
            (Some(byte_count), _) => byte_count,
            (None, Some(pacer)) => {
                let byte_count = ready!(poll_limiter(pacer, &mut ticket.pacer, max_bytes));
                *ticket.paced_bytes.insert(byte_count)
            }
            (None, None) => max_bytes,
        };
        let byte_count = match &self.limit {
            Some(limit) => ready!(poll_limiter(limit, &mut ticket.limit, paced_bytes)),
            None => paced_bytes,
        };
        *ticket = ThrottleTicket::default();
        if let Some(pacer) = pacer.filter(|_| byte_count != paced_bytes) {
            pacer.settle_reservation(paced_bytes, byte_count);
        }
        Poll::Ready(byte_count)
    }
}
