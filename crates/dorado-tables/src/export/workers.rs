//! Runs a few jobs at once, and returns their results in order.

use std::{
    collections::VecDeque,
    io,
    panic::resume_unwind,
    thread::{self, JoinHandle},
};

pub struct Workers<T> {
    /// With 0, each job runs on the caller's thread.
    thread_count: usize,
    jobs: VecDeque<JoinHandle<T>>,
}

impl<T: Send + 'static> Workers<T> {
    pub fn new(thread_count: usize) -> Workers<T> {
        Workers { thread_count, jobs: VecDeque::new() }
    }

    /// Starts `job`. Returns the result of the oldest job if that has ended, or if too many run.
    pub fn submit_job(
        &mut self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<Option<T>> {
        if self.thread_count == 0 {
            return Ok(Some(job()));
        }
        self.jobs.push_back(thread::Builder::new().spawn(job)?);
        let must_join = self.jobs.len() >= self.thread_count || self.jobs[0].is_finished();
        Ok(must_join.then(|| self.join_oldest()).flatten())
    }

    pub fn join_oldest(&mut self) -> Option<T> {
        Some(self.jobs.pop_front()?.join().unwrap_or_else(|panic| resume_unwind(panic)))
    }
}
