//! Decides how many threads serve a peer's connections.
//!
//! One thread costs the least CPU time for each request: it wakes no other, and each connection writes
//! everything that the ready tasks have queued at once. So a thread is added only while one is
//! saturated and the machine has a core for it.

use std::time::Duration;

use crate::Instant;

/// The shortest period of a [`ThreadUsage`], and the shortest time between two changes.
pub const SAMPLE_PERIOD: Duration = Duration::from_millis(200);
/// A thread that runs for this fraction of the time makes its requests queue.
pub const SATURATED_FRACTION: f64 = 0.7;
/// Below this fraction, two threads' work fits on one.
const IDLE_FRACTION: f64 = 0.3;
/// The idle fraction of the cores that the process may use, from which it takes a further one.
const SPARE_CORE_FRACTION: f64 = 1.0 / 3.0;
/// If a thread waits for a core this much, the threads take cores from each other or from other processes.
const CONTENDED_FRACTION: f64 = 0.25;
/// How long every thread is idle before one is removed.
const IDLE_DURATION: Duration = Duration::from_secs(2);
/// How long no thread is added after one was removed for lack of cores.
const CONTENTION_BACKOFF: Duration = Duration::from_secs(10);

/// What one thread did in the last period, as fractions of it.
#[derive(Clone, Copy, Debug)]
pub struct ThreadUsage {
    pub running: f64,
    /// It was runnable, but had no core.
    pub waiting: f64,
    /// The mean idle time of the cores that it may use. It is 0 unless the thread is saturated.
    pub idle_cores: f64,
}

#[derive(Debug)]
pub struct ThreadPolicy {
    max_count: usize,
    count: usize,
    next_change_time: Instant,
    next_growth_time: Instant,
    /// When a thread was last above [`IDLE_FRACTION`].
    busy_time: Instant,
}

impl ThreadPolicy {
    pub fn new(max_count: usize) -> ThreadPolicy {
        ThreadPolicy {
            max_count,
            count: 1,
            next_change_time: Instant::ZERO,
            next_growth_time: Instant::ZERO,
            busy_time: Instant::ZERO,
        }
    }

    /// Records the usage of any one thread, and returns the number of threads to use.
    pub fn handle_usage(&mut self, usage: ThreadUsage, now: Instant) -> usize {
        if usage.running >= IDLE_FRACTION {
            self.busy_time = now;
        }
        if now < self.next_change_time {
            return self.count;
        }
        let previous_count = self.count;
        if self.count > 1 && usage.waiting >= CONTENDED_FRACTION {
            self.count -= 1;
            self.next_growth_time = now + CONTENTION_BACKOFF;
        } else if now >= self.busy_time + IDLE_DURATION {
            self.count = self.count.div_ceil(2);
        } else if usage.running >= SATURATED_FRACTION
            && usage.idle_cores >= SPARE_CORE_FRACTION
            && now >= self.next_growth_time
        {
            self.count = self.max_count.min(self.count + 1);
        }
        if self.count != previous_count {
            self.next_change_time = now + SAMPLE_PERIOD;
        }
        self.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the thread counts of successive periods, in which the peer needs `demand_cores` and
    /// the machine leaves it `free_cores`.
    fn run_periods(
        policy: &mut ThreadPolicy,
        periods: std::ops::Range<u32>,
        demand_cores: f64,
        free_cores: f64,
    ) -> Vec<usize> {
        let run_period = |index| {
            let runnable = (demand_cores / policy.count as f64).min(1.0);
            let running = runnable.min(free_cores / policy.count as f64);
            let idle_cores = 1.0 - running * policy.count as f64 / free_cores;
            let usage = ThreadUsage { running, waiting: runnable - running, idle_cores };
            policy.handle_usage(usage, SAMPLE_PERIOD * index)
        };
        periods.map(run_period).collect()
    }

    #[test]
    fn threads_follow_the_demand_up_to_the_limit_and_back_to_one() {
        let mut policy = ThreadPolicy::new(4);
        assert_eq!(run_periods(&mut policy, 0..3, 0.6, 8.0), [1, 1, 1]);
        assert_eq!(run_periods(&mut policy, 3..7, 1.8, 8.0), [2, 3, 3, 3]);
        assert_eq!(run_periods(&mut policy, 7..10, 8.0, 8.0), [4, 4, 4]);
        assert_eq!(run_periods(&mut policy, 10..30, 0.2, 8.0).last(), Some(&1));
    }

    #[test]
    fn peer_without_a_spare_core_has_one_thread() {
        assert_eq!(run_periods(&mut ThreadPolicy::new(4), 0..100, 8.0, 1.2), [1; 100]);
        let mut policy = ThreadPolicy::new(4);
        assert_eq!(run_periods(&mut policy, 0..3, 8.0, 8.0), [2, 3, 4]);
        assert_eq!(run_periods(&mut policy, 3..7, 8.0, 1.2), [3, 2, 1, 1]);
    }
}
