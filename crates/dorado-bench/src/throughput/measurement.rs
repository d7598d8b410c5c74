//! The rate, the latency and the CPU time of one period of load.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::Result;
use serde::Serialize;

use super::{
    LoadOptions,
    generator::{Arrivals, Generator, Operation, Sample},
};
use crate::{
    cluster::process::read_process_usage,
    driver::Driver,
    statistics::{Latencies, Percentiles},
};

/// The requests of one period of load, and the CPU use during its measured part.
pub struct Period {
    /// The requests, also those of the warm-up.
    pub samples: Vec<Sample>,
    /// The measured part.
    pub window: Range<Duration>,
    store_cores: f64,
    generator_cores: f64,
}

/// The figures of one period of load.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    /// Requests that succeeded.
    pub requests_per_second: f64,
    /// Of all requests that were in flight during the window.
    pub latency: Percentiles,
    /// The CPU time of the store's processes for each request that succeeded.
    pub store_cpu_us: f64,
    /// The cores that the store kept busy.
    pub store_cores: f64,
    /// The cores that the load generator kept busy.
    pub generator_cores: f64,
}

impl Sample {
    /// Returns the time from the scheduled time to the reply.
    pub fn get_latency(&self) -> Duration {
        self.period.end.saturating_sub(self.period.start)
    }

    /// Returns the share of this request's time that lies in `window`.
    fn get_share_in(&self, window: &Range<Duration>) -> f64 {
        let overlap =
            self.period.end.min(window.end).saturating_sub(self.period.start.max(window.start));
        overlap.div_duration_f64(self.get_latency().max(Duration::from_nanos(1)))
    }
}

fn read_cpu_ms(pids: &[u32]) -> u64 {
    pids.iter().filter_map(|&pid| read_process_usage(pid)).map(|usage| usage.cpu_ms).sum()
}

impl Period {
    /// Sends load to the store whose processes are `pids`.
    pub async fn run<D: Driver>(
        generator: &Arc<Generator<D>>,
        pids: &[u32],
        options: &LoadOptions,
        operation: Operation,
        arrivals: Arrivals,
    ) -> Result<Period> {
        let clock = generator.session.clock;
        let start = clock.now() + options.warmup;
        let window = start..start + options.duration;
        let read_usage_at = async |time| {
            clock.sleep_until(time).await;
            (clock.now(), [read_cpu_ms(pids), read_cpu_ms(&[std::process::id()])])
        };
        let (samples, (first_time, first_ms), (last_time, last_ms)) = tokio::join!(
            generator.send_load(operation, arrivals, window.end),
            read_usage_at(window.start),
            read_usage_at(window.end)
        );
        let [store_cores, generator_cores] = [0, 1].map(|index| {
            let cpu_time = Duration::from_millis(last_ms[index].saturating_sub(first_ms[index]));
            cpu_time.div_duration_f64(last_time - first_time)
        });
        Ok(Period { samples: samples?, window, store_cores, generator_cores })
    }

    /// Returns the requests that were in flight during the window.
    pub fn list_measured(&self) -> impl Iterator<Item = &Sample> {
        self.samples.iter().filter(|sample| sample.get_share_in(&self.window) > 0.0)
    }

    /// Returns the rate of the requests that `is_counted` selects. One that crosses a bound of the
    /// window counts in part, so the rate is right even if a request takes longer than the window.
    pub fn compute_rate(&self, is_counted: impl Fn(&Sample) -> bool) -> f64 {
        let counted = self.samples.iter().filter(|sample| is_counted(sample));
        let count: f64 = counted.map(|sample| sample.get_share_in(&self.window)).sum();
        count / (self.window.end - self.window.start).as_secs_f64()
    }

    /// Returns the figures of the window.
    pub fn summarize(&self) -> Measurement {
        let mut latencies = Latencies::default();
        for sample in self.list_measured() {
            latencies.record(sample.failure.is_none().then(|| sample.get_latency()));
        }
        let requests_per_second = self.compute_rate(|sample| sample.failure.is_none());
        Measurement {
            requests_per_second,
            latency: latencies.compute_percentiles(),
            store_cpu_us: self.store_cores * 1e6 / requests_per_second,
            store_cores: self.store_cores,
            generator_cores: self.generator_cores,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_counts_the_part_of_each_successful_request_in_the_window() {
        let create_sample = |start_s, end_s, failure: Option<&str>| Sample {
            period: Duration::from_secs(start_s)..Duration::from_secs(end_s),
            endpoint: None,
            operation: Operation::Put,
            failure: failure.map(String::from),
        };
        let samples = vec![
            create_sample(0, 1, None),
            create_sample(0, 8, None),
            create_sample(2, 3, None),
            create_sample(3, 4, Some("refused")),
        ];
        let window = Duration::from_secs(2)..Duration::from_secs(4);
        let measurement =
            Period { samples, window, store_cores: 1.0, generator_cores: 1.0 }.summarize();
        assert_eq!(measurement.requests_per_second, (0.25 + 1.0) / 2.0);
        assert_eq!((measurement.latency.count, measurement.latency.failure_count), (3, 1));
    }
}
