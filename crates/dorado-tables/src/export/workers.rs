//! Runs a few jobs at once, and returns their results in order.

use std::{
    collections::VecDeque,
    panic::resume_unwind,
    thread::{self, JoinHandle},
};

/// Enough to keep up with one scan.
const MAX_JOB_COUNT: usize = 6;

pub struct Workers<T> {
    jobs: VecDeque<JoinHandle<T>>,
}

impl<T> Default for Workers<T> {
    fn default() -> Self {
        Workers { jobs: VecDeque::new() }
    }
}

impl<T: Send + 'static> Workers<T> {
    /// Starts `job`. Returns the result of the oldest job if that has ended, or if too many run.
    pub fn submit_job(&mut self, job: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.jobs.push_back(thread::spawn(job));
        let must_join = self.jobs.len() >= MAX_JOB_COUNT || self.jobs[0].is_finished();
        must_join.then(|| self.join_oldest()).flatten()
    }

    pub fn join_oldest(&mut self) -> Option<T> {
        Some(self.jobs.pop_front()?.join().unwrap_or_else(|panic| resume_unwind(panic)))
    }
}
