//! A pool of threads that start on demand, and end when idle.
//!
//! Tokio's blocking pool panics if it cannot start its first thread, as at a limit on memory or tasks.

use std::{collections::VecDeque, thread, time::Duration};

use parking_lot::{Condvar, Mutex};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

struct PoolState {
    jobs: VecDeque<Job>,
    thread_count: usize,
}

pub struct ThreadPool {
    max_thread_count: usize,
    create_builder: fn() -> thread::Builder,
    state: Mutex<PoolState>,
    job_arrival: Condvar,
}

impl ThreadPool {
    pub const fn new(max_thread_count: usize, create_builder: fn() -> thread::Builder) -> Self {
        let state = Mutex::new(PoolState { jobs: VecDeque::new(), thread_count: 0 });
        ThreadPool { max_thread_count, create_builder, state, job_arrival: Condvar::new() }
    }

    /// Queues `job`. If the pool has no thread and cannot start one, the caller runs it.
    pub fn submit_job(&'static self, job: Job) {
        let mut state = self.state.lock();
        if !self.job_arrival.notify_one() && state.thread_count < self.max_thread_count {
            let is_started = (self.create_builder)().spawn(|| self.run_jobs()).is_ok();
            state.thread_count += usize::from(is_started);
        }
        if state.thread_count > 0 {
            state.jobs.push_back(job);
        } else {
            drop(state);
            job();
        }
    }

    fn run_jobs(&self) {
        let mut state = self.state.lock();
        loop {
            if let Some(job) = state.jobs.pop_front() {
                drop(state);
                job();
                state = self.state.lock();
            } else if self.job_arrival.wait_for(&mut state, IDLE_TIMEOUT).timed_out()
                && state.jobs.is_empty()
            {
                state.thread_count -= 1;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier, mpsc};

    use super::*;

    #[test]
    fn job_runs_although_no_thread_can_start() {
        static POOL: ThreadPool = ThreadPool::new(3, || thread::Builder::new().stack_size(1 << 60));
        let (sender, receiver) = mpsc::channel();
        POOL.submit_job(Box::new(move || sender.send(thread::current().id()).unwrap()));
        assert_eq!(receiver.try_recv(), Ok(thread::current().id()));
    }

    #[test]
    fn jobs_run_concurrently_on_a_bounded_number_of_threads() {
        static POOL: ThreadPool = ThreadPool::new(3, thread::Builder::new);
        let ((sender, receiver), barrier) = (mpsc::channel(), Arc::new(Barrier::new(3)));
        for _ in 0..30 {
            let (sender, barrier) = (sender.clone(), barrier.clone());
            POOL.submit_job(Box::new(move || {
                barrier.wait();
                sender.send(thread::current().id()).unwrap();
            }));
        }
        let thread_ids: std::collections::HashSet<_> = receiver.iter().take(30).collect();
        assert_eq!(thread_ids.len(), 3);
    }
}
