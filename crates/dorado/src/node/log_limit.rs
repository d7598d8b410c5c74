//! Keeps repeated warnings from filling a disk.
//!
//! Anyone who can reach the peer-to-peer port can cause a warning, and a revoked peer causes one with
//! every attempt to join.

use std::{
    collections::HashSet,
    fmt,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use tracing::{Event, Level, Subscriber, callsite::Identifier, field::Field};
use tracing_subscriber::{Layer, layer::Context};

const WINDOW: Duration = Duration::from_secs(60);
/// The distinct messages of one statement that are logged in a window.
const MAX_MESSAGE_COUNT: usize = 16;

/// Lets each warning's message through once per window, whatever its other fields are.
pub struct WarningLimit(Mutex<Window>);

struct Window {
    start: Instant,
    messages: HashSet<(Identifier, String)>,
}

impl WarningLimit {
    pub fn new() -> WarningLimit {
        WarningLimit(Mutex::new(Window { start: Instant::now(), messages: HashSet::new() }))
    }

    fn admit_warning(&self, statement: Identifier, message: String, now: Instant) -> bool {
        let mut window = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if now >= window.start + WINDOW {
            *window = Window { start: now, messages: HashSet::new() };
        }
        let message_count = window.messages.iter().filter(|(other, _)| *other == statement).count();
        message_count < MAX_MESSAGE_COUNT && window.messages.insert((statement, message))
    }
}

impl<S: Subscriber> Layer<S> for WarningLimit {
    fn event_enabled(&self, event: &Event, _context: Context<S>) -> bool {
        if *event.metadata().level() != Level::WARN {
            return true;
        }
        let mut message = String::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            if field.name() == "message" {
                message = format!("{value:?}");
            }
        });
        self.admit_warning(event.metadata().callsite(), message, Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    };

    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    struct EventCounter(Arc<AtomicUsize>);

    impl<S: Subscriber> Layer<S> for EventCounter {
        fn on_event(&self, _event: &Event, _context: Context<S>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn count_events(log_events: impl Fn(usize)) -> usize {
        let event_count = Arc::new(AtomicUsize::new(0));
        let counter = EventCounter(event_count.clone());
        let subscriber = tracing_subscriber::registry().with(counter).with(WarningLimit::new());
        tracing::subscriber::with_default(subscriber, || (0..100).for_each(log_events));
        event_count.load(Ordering::Relaxed)
    }

    #[test]
    fn only_warnings_are_limited_and_each_statement_by_itself() {
        assert_eq!(count_events(|index| tracing::warn!(index, "refused")), 1);
        assert_eq!(count_events(|_| tracing::error!("failed")), 100);
        let event_count = count_events(|index| {
            tracing::warn!("refused {index}");
            tracing::warn!("late {}", index / 99);
        });
        assert_eq!(event_count, MAX_MESSAGE_COUNT + 2);
    }

    #[test]
    fn warning_is_logged_again_in_the_next_window() {
        let (limit, start) = (WarningLimit::new(), Instant::now());
        let span = tracing::subscriber::with_default(tracing_subscriber::registry(), || {
            tracing::warn_span!("statement")
        });
        let statement = span.metadata().unwrap().callsite();
        let admit_at = |now| limit.admit_warning(statement.clone(), "refused".into(), now);
        assert_eq!(
            [start, start, start + WINDOW, start + WINDOW].map(admit_at),
            [true, false, true, false]
        );
    }
}
