//! Divides the time of one scan among its causes.
//!
//! A trace follows the scan into every task that it spawns, and collects its calls. Computation
//! takes no virtual time, so each step of a scan starts at the end of the call that it waited for,
//! or at a timer. Walking back from the last record therefore finds the critical path.

use std::{cell::RefCell, pin::pin, sync::Arc};

use dorado_net::TrafficClass;
use dorado_runtime::{Instant, Runtime};
use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;

use crate::Process;

/// How long a message waited at its sender.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SenderDelays {
    /// For its handler, and for other messages on the uplink.
    pub queue_ns: u64,
    /// For the congestion window and its pacing.
    pub window_ns: u64,
}

/// One finished call.
#[derive(Clone, Copy, Debug)]
pub(super) struct CallTiming {
    pub class: TrafficClass,
    pub start_ns: u64,
    pub connected_ns: u64,
    pub end_ns: u64,
    /// `None` if the call failed.
    pub response_delays: Option<SenderDelays>,
}

/// The parts of a scan's critical path. The durations add up to the scan's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Breakdown {
    /// Calls of the control class, with their handshakes.
    pub lookup_ns: u64,
    /// The waits of the other calls for a dial, a handshake or NAT traversal.
    pub connection_ns: u64,
    /// The waits of their responses for the congestion window.
    pub slow_start_ns: u64,
    /// The waits of their responses for a handler or an uplink.
    pub queue_ns: u64,
    /// The rest of those calls: a round trip, the time on the links, and the reader's downlink.
    pub transfer_ns: u64,
    /// Failed calls, and the delays before hedges and retries.
    pub timeout_ns: u64,
    /// The calls in sequence.
    pub call_count: u64,
}

#[derive(Default)]
struct TraceState {
    calls: Vec<CallTiming>,
    cold_call_count: usize,
    is_finished: bool,
}

/// The calls of one scan.
#[derive(Clone, Default)]
pub(super) struct ScanTrace(Arc<Mutex<TraceState>>);

thread_local! {
    static CURRENT_TRACE: RefCell<Option<ScanTrace>> = const { RefCell::new(None) };
}

impl ScanTrace {
    /// Returns the trace of the unfinished scan for which the present task runs.
    pub fn get_current() -> Option<ScanTrace> {
        CURRENT_TRACE.with_borrow(Clone::clone).filter(|trace| !trace.0.lock().is_finished)
    }

    /// Runs `future` with this as the current trace.
    pub async fn trace_future<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| {
            let outer_trace = CURRENT_TRACE.replace(Some(self.clone()));
            let poll = future.as_mut().poll(context);
            CURRENT_TRACE.set(outer_trace);
            poll
        })
        .await
    }

    pub fn record_call(&self, call: CallTiming) {
        self.0.lock().calls.push(call);
    }

    /// Records a foreground call that found no established connection.
    pub fn record_cold_call(&self) {
        self.0.lock().cold_call_count += 1;
    }

    pub fn get_cold_call_count(&self) -> usize {
        self.0.lock().cold_call_count
    }

    /// Ends the trace of a scan that ran from `start_ns` to `end_ns`.
    pub fn finish_trace(&self, start_ns: u64, end_ns: u64) -> Breakdown {
        let mut state = self.0.lock();
        state.is_finished = true;
        let mut breakdown = Breakdown::default();
        let mut cursor_ns = end_ns;
        for call in std::mem::take(&mut state.calls).into_iter().rev() {
            if call.end_ns <= cursor_ns {
                breakdown.timeout_ns += cursor_ns - call.end_ns;
                breakdown.add_call(&call);
                cursor_ns = call.start_ns;
            }
        }
        breakdown.timeout_ns += cursor_ns - start_ns;
        breakdown
    }
}

impl Breakdown {
    fn add_call(&mut self, call: &CallTiming) {
        self.call_count += 1;
        match call.response_delays {
            None => self.timeout_ns += call.end_ns - call.start_ns,
            Some(_) if call.class == TrafficClass::Control => {
                self.lookup_ns += call.end_ns - call.start_ns;
            }
            Some(SenderDelays { queue_ns, window_ns }) => {
                self.connection_ns += call.connected_ns - call.start_ns;
                let connected_duration_ns = call.end_ns - call.connected_ns;
                let window_ns = window_ns.min(connected_duration_ns);
                let queue_ns = queue_ns.min(connected_duration_ns - window_ns);
                self.slow_start_ns += window_ns;
                self.queue_ns += queue_ns;
                self.transfer_ns += connected_duration_ns - window_ns - queue_ns;
            }
        }
    }
}

/// A process whose spawned tasks inherit the current trace.
pub(super) struct TracingRuntime(pub Process);

impl Runtime for TracingRuntime {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        match ScanTrace::get_current() {
            Some(trace) => self.0.as_runtime().spawn(async move { trace.trace_future(task).await }),
            None => self.0.spawn_boxed(task),
        }
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(job);
    }

    fn generate_u64(&self) -> u64 {
        self.0.generate_u64()
    }
}
