//! The critical path of an operation whose waits overlap, divided into phases.
//!
//! Each wait is a [`Span`]. A span inherits the path of the operation at its start, and when it
//! finishes, that path followed by the span's own phases becomes the operation's. The last span to
//! finish therefore defines the path, as in a backward walk from the end, and memory is constant.
//!
//! Between those events the operation waits for its slowest spans, so that time counts for the
//! earliest phase that an open span is in. This covers the delay before a hedge, and spans that
//! time out. Time without an open span is in no phase, so the phases never exceed the elapsed time.

use std::{fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;

/// What a span waits for, in the order in which a read meets them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitPhase {
    /// A descriptor.
    Lookup,
    /// A new connection.
    Connection,
    /// Memory for a response, or its first chunk.
    Queue,
    /// The other chunks of a response.
    Transfer,
}

const PHASE_COUNT: usize = WaitPhase::Transfer as usize + 1;

/// Indexed by [`WaitPhase`].
type PhaseDurations = [Duration; PHASE_COUNT];

/// The phases of a critical path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CriticalPath {
    durations: PhaseDurations,
    /// The connections that the operation opened, on the path or not.
    pub new_connection_count: u64,
}

impl CriticalPath {
    /// Returns the time that the path spent in `phase`.
    pub fn get_duration(&self, phase: WaitPhase) -> Duration {
        self.durations[phase as usize]
    }
}

#[derive(Default)]
struct TraceState {
    path: CriticalPath,
    /// The time up to which `path` is computed.
    updated_at: Duration,
    open_span_counts: [usize; PHASE_COUNT],
}

/// The spans of one operation.
pub struct Trace {
    read_clock: Box<dyn Fn() -> Duration + Send + Sync>,
    state: Mutex<TraceState>,
}

impl fmt::Debug for Trace {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.state.lock().path.fmt(formatter)
    }
}

impl Trace {
    /// Returns a trace without spans. `read_clock` returns the time since any fixed origin.
    pub fn new(read_clock: impl Fn() -> Duration + Send + Sync + 'static) -> Arc<Trace> {
        Arc::new(Trace { read_clock: Box::new(read_clock), state: Mutex::default() })
    }

    /// Returns the critical path up to now.
    pub fn get_critical_path(&self) -> CriticalPath {
        self.update_state(|state| state.path)
    }

    pub(crate) fn record_new_connection(&self) {
        self.state.lock().path.new_connection_count += 1;
    }

    /// Opens a span in `phase`.
    pub fn start_span(self: &Arc<Self>, phase: WaitPhase) -> Span {
        let open_span = self.update_state(|state| {
            state.open_span_counts[phase as usize] += 1;
            OpenSpan { phase, entered_at: state.updated_at, durations: state.path.durations }
        });
        Span(Arc::new(SpanState { trace: self.clone(), open_span: Mutex::new(Some(open_span)) }))
    }

    /// Extends the path to the present, and then applies `update`.
    fn update_state<T>(&self, update: impl FnOnce(&mut TraceState) -> T) -> T {
        let state = &mut *self.state.lock();
        let now = (self.read_clock)();
        if let Some(index) = state.open_span_counts.iter().position(|count| *count > 0) {
            state.path.durations[index] += now - state.updated_at;
        }
        state.updated_at = now;
        update(state)
    }
}

#[derive(Debug)]
struct OpenSpan {
    phase: WaitPhase,
    entered_at: Duration,
    /// The path through this span up to `entered_at`.
    durations: PhaseDurations,
}

impl OpenSpan {
    fn leave_phase(&mut self, state: &mut TraceState) {
        state.open_span_counts[self.phase as usize] -= 1;
        self.durations[self.phase as usize] += state.updated_at - self.entered_at;
        self.entered_at = state.updated_at;
    }
}

/// The part of a [`Span`] that the transport shares. It may outlive the span.
#[derive(Debug)]
pub(crate) struct SpanState {
    trace: Arc<Trace>,
    open_span: Mutex<Option<OpenSpan>>,
}

impl SpanState {
    pub(crate) fn enter_phase(&self, phase: WaitPhase) {
        let mut open_span = self.open_span.lock();
        let Some(span) = open_span.as_mut().filter(|span| span.phase != phase) else { return };
        self.trace.update_state(|state| {
            span.leave_phase(state);
            span.phase = phase;
            state.open_span_counts[phase as usize] += 1;
        });
    }
}

/// One wait. Dropping it without [`Span::finish`] means that the operation went on without it.
#[derive(Debug)]
pub struct Span(pub(crate) Arc<SpanState>);

impl Span {
    /// Records that the wait is over, and that the operation continues from here.
    pub fn finish(self) {
        self.close(true);
    }

    fn close(&self, is_finished: bool) {
        let Some(mut span) = self.0.open_span.lock().take() else { return };
        self.0.trace.update_state(|state| {
            span.leave_phase(state);
            if is_finished {
                state.path.durations = span.durations;
            }
        });
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        self.close(false);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::{WaitPhase::*, *};

    /// Returns a trace, and the function that sets its clock in milliseconds.
    fn create_trace() -> (Arc<Trace>, impl Fn(u64)) {
        let time_ms = Arc::new(AtomicU64::new(0));
        let clock = time_ms.clone();
        let trace = Trace::new(move || Duration::from_millis(clock.load(Relaxed)));
        (trace, move |now_ms| time_ms.store(now_ms, Relaxed))
    }

    fn list_phases_ms(trace: &Trace) -> [u128; PHASE_COUNT] {
        trace.get_critical_path().durations.map(|duration| duration.as_millis())
    }

    #[test]
    fn path_follows_the_call_that_finishes_last() {
        let (trace, set_time) = create_trace();
        let lookup = trace.start_span(Lookup);
        set_time(10);
        lookup.finish();
        // Time without an open span is in no phase.
        set_time(15);
        let dialled = trace.start_span(Queue);
        let large = trace.start_span(Queue);
        dialled.0.enter_phase(Connection);
        set_time(20);
        large.0.enter_phase(Transfer);
        set_time(40);
        dialled.0.enter_phase(Queue);
        set_time(45);
        dialled.finish();
        assert_eq!(list_phases_ms(&trace), [10, 25, 5, 0]);
        set_time(100);
        large.finish();
        assert_eq!(list_phases_ms(&trace), [10, 0, 5, 80]);
    }

    #[test]
    fn delay_before_a_hedge_counts_for_the_phase_of_the_stalled_call() {
        let (trace, set_time) = create_trace();
        let stalled = trace.start_span(Queue);
        stalled.0.enter_phase(Connection);
        set_time(200);
        let hedge = trace.start_span(Queue);
        set_time(280);
        hedge.finish();
        let shared_state = stalled.0.clone();
        drop(stalled);
        // The transport still has the abandoned call.
        shared_state.enter_phase(Transfer);
        set_time(900);
        assert_eq!(list_phases_ms(&trace), [0, 200, 80, 0]);
    }

    #[test]
    fn span_that_times_out_counts_for_its_phase() {
        let (trace, set_time) = create_trace();
        let lookup = trace.start_span(Lookup);
        set_time(4000);
        drop(lookup);
        assert_eq!(list_phases_ms(&trace), [4000, 0, 0, 0]);
    }
}
