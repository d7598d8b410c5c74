//! Sheds clients' requests at a coordinator whose machine is saturated by many processes.
//!
//! Such a coordinator has too few requests to fill its queues, and a holder can refuse one only after its
//! handshake, which is much of its cost. But every process waits in the kernel's run queues. So each
//! refuses a fraction of its clients that grows with that wait, before it calls anyone. Together they keep
//! the run queues short and the CPUs busy. See `journal/cpu-overload.md`.

use std::time::Duration;

use super::{Overload, Priority};

/// The shortest period of a sample, and the period over which samples are averaged.
const MIN_SAMPLE_PERIOD: Duration = Duration::from_millis(100);
const MEAN_PERIOD: Duration = Duration::from_millis(500);
/// The wait ratio at which a shedding peer refuses the highest priority. The lowest is at half of it. A lower
/// ratio also bounds the contention, so a busy peer among a few other processes is left to its work queues.
const MAX_WAIT_RATIO: f64 = 20.0;
/// A peer that waits for less of its time has too few time slices for a ratio.
const MIN_WAIT_FRACTION: f64 = 0.05;
/// The contention at which the shedding starts, if a request has also run for [`MIN_REQUEST_AGE`].
const START_CONTENTION: f64 = 0.8;
const MIN_REQUEST_AGE: Duration = Duration::from_secs(1);
/// The contention at which such a request renews the shedding.
const MIN_CONTENTION: f64 = 0.2;
/// Without a renewal, the share of refusals falls to 0 in the second half of this time. No refusal lowers the ratio that other programs cause.
const SHEDDING_RETENTION: Duration = Duration::from_secs(20);

/// The cumulative times of the thread that runs a peer's tasks.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// On a CPU.
    pub run_time: Duration,
    /// Runnable, while other threads had the CPU.
    pub wait_time: Duration,
}

/// The contention for the CPU: the fraction of the time that this peer waits for one.
#[derive(Debug, Default)]
pub struct ContentionMeter {
    last_sample: Option<(Duration, CpuTimes)>,
    run_fraction: f64,
    wait_fraction: f64,
    shedding_end: Duration,
}

impl ContentionMeter {
    /// Records the result of `read_times`, unless the last sample is recent.
    pub fn update_means(&mut self, read_times: impl FnOnce() -> Option<CpuTimes>, now: Duration) {
        if self.last_sample.is_some_and(|(time, _)| now < time + MIN_SAMPLE_PERIOD) {
            return;
        }
        let Some(times) = read_times() else { return };
        let Some((last_time, last_times)) = self.last_sample.replace((now, times)) else { return };
        let period = now - last_time;
        let weight = period.div_duration_f64(MEAN_PERIOD).min(1.0);
        for (mean, duration) in [
            (&mut self.run_fraction, times.run_time.saturating_sub(last_times.run_time)),
            (&mut self.wait_fraction, times.wait_time.saturating_sub(last_times.wait_time)),
        ] {
            *mean += (duration.div_duration_f64(period) - *mean) * weight;
        }
    }

    /// Returns the time in the run queue over the time on a CPU, or 0 if the first is too short for that.
    fn get_wait_ratio(&self) -> f64 {
        match self.wait_fraction >= MIN_WAIT_FRACTION {
            true => self.wait_fraction / self.run_fraction.max(f64::MIN_POSITIVE),
            false => 0.0,
        }
    }

    /// Returns the contention, from 0 to 1.
    pub fn get_contention(&self) -> f64 {
        self.wait_fraction.min(self.get_wait_ratio() / MAX_WAIT_RATIO).min(1.0)
    }

    /// Records that a holder has refused a request as overloaded. A peer with little work has a low
    /// contention, also while its requests starve the busy holders on its machine.
    pub fn handle_holder_refusal(&mut self, now: Duration) {
        if self.get_wait_ratio() >= MAX_WAIT_RATIO {
            self.shedding_end = now + SHEDDING_RETENTION;
        }
    }

    /// Fails if a new request is refused. `get_request_age` returns for how long the
    /// oldest request has been running, so a client that sends one at a time cannot start the shedding.
    pub fn admit_request(
        &mut self,
        choose_priority: impl FnOnce() -> Priority,
        get_request_age: impl FnOnce() -> Duration,
        now: Duration,
    ) -> Result<(), Overload> {
        let min_contention =
            if now < self.shedding_end { MIN_CONTENTION } else { START_CONTENTION };
        if self.get_contention() >= min_contention && get_request_age() >= MIN_REQUEST_AGE {
            self.shedding_end = now + SHEDDING_RETENTION;
        }
        let remaining_time = self.shedding_end.saturating_sub(now);
        let max_share = remaining_time.div_duration_f64(SHEDDING_RETENTION / 2).min(1.0);
        let wait_ratio = self.get_wait_ratio().min(MAX_WAIT_RATIO * (1.0 + max_share) / 2.0);
        let [wait_ratio, max_ratio] =
            [wait_ratio, MAX_WAIT_RATIO].map(|ratio| (ratio * 1e3) as usize);
        if now < self.shedding_end && !choose_priority().is_admitted(wait_ratio, max_ratio) {
            return Err(Overload::Cpu {
                wait_percent: (100.0 * self.wait_fraction.min(1.0)) as u8,
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    #[derive(Default)]
    struct Process {
        meter: ContentionMeter,
        times: CpuTimes,
        now: Duration,
    }

    impl Process {
        /// Runs and waits for these fractions of `seconds`, with a request in each step. Returns the percent
        /// of the last 100 requests that were refused.
        fn run_load(&mut self, [run, wait]: [f64; 2], request_age_ms: u64, seconds: u32) -> usize {
            let send_request = |index| {
                self.now += STEP;
                self.times.run_time += STEP.mul_f64(run);
                self.times.wait_time += STEP.mul_f64(wait);
                self.meter.update_means(|| Some(self.times), self.now);
                let get_age = || Duration::from_millis(request_age_ms);
                self.meter.admit_request(|| Priority::from_seed(index), get_age, self.now)
            };
            let results = Vec::from_iter((0..100 * u64::from(seconds)).map(send_request));
            results.iter().rev().take(100).filter(|result| result.is_err()).count()
        }
    }

    #[test]
    fn shedding_starts_only_with_long_run_queues_and_a_slow_request() {
        let mut process = Process::default();
        // A busy peer among 4 others, a moderate wait, and a client that sends one request at a time.
        assert_eq!(process.run_load([0.2, 0.8], 3000, 5), 0);
        assert_eq!(process.run_load([0.02, 0.6], 3000, 5), 0);
        assert_eq!(process.run_load([0.03, 0.95], 0, 5), 0);
        assert_eq!(process.run_load([0.03, 0.95], 1000, 1), 100);
    }

    #[test]
    fn holders_refusal_makes_a_peer_with_little_work_shed_for_a_limited_time() {
        for (times, expected_percent) in [([0.1, 0.8], 0), ([0.001, 0.03], 0), ([0.005, 0.15], 100)]
        {
            let mut process = Process::default();
            assert_eq!(process.run_load(times, 3000, 5), 0);
            process.meter.handle_holder_refusal(process.now);
            assert_eq!(process.run_load(times, 0, 5), expected_percent);
            assert_eq!(process.run_load(times, 0, 20), 0);
        }
    }

    #[test]
    fn refusals_follow_the_wait_until_the_shedding_ends() {
        let mut process = Process::default();
        assert_eq!(process.run_load([0.03, 0.95], 1000, 5), 100);
        assert!((35..65).contains(&process.run_load([0.02, 0.3], 1000, 30)));
        assert_eq!(process.run_load([0.02, 0.1], 1000, 2), 0);
        assert_eq!(process.run_load([0.02, 0.5], 1000, 3), 100);
        assert_eq!(process.run_load([0.02, 0.1], 1000, 22), 0);
        assert_eq!(process.run_load([0.02, 0.5], 1000, 3), 0);
    }

    #[test]
    fn shedding_ends_without_slow_requests_although_other_programs_keep_the_cpu_busy() {
        let mut process = Process::default();
        assert_eq!(process.run_load([0.015, 0.95], 1000, 5), 100);
        assert!((35..70).contains(&process.run_load([0.015, 0.95], 0, 15)));
        assert_eq!(process.run_load([0.015, 0.95], 0, 6), 0);
    }
}
