//! Readings that expire while the faults and the other clients run.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use dorado_core::{Key, KeyInterval, retention::RetentionPolicy};
use jiff::Timestamp;

use super::Round;
use crate::Random;

/// Periods are about as long as a run, so that cutoffs also rise under an unchanged policy.
const PERIODS_S: [u64; 5] = [60, 64, 100, 160, 3600];
const MAX_READING_AGE_S: usize = 120;
/// The most clocks that may be ahead without an early deletion.
const MAX_WRONG_CLOCK_COUNT: usize = 8;
const YEAR_S: i64 = 365 * 24 * 3600;

/// Returns the errors of the first peers' wall clocks.
pub(super) fn generate_clock_errors_s(random: &mut Random) -> Vec<i64> {
    let count = random.generate_in(0..=MAX_WRONG_CLOCK_COUNT);
    (0..count).map(|_| random.choose_item(&[30, 3600, YEAR_S, -30, -50 * YEAR_S])).collect()
}

impl Round {
    fn choose_dated_key(&self, random: &mut Random) -> Key {
        let station = random.generate_below(self.plan.station_count);
        let age_s = random.generate_below(MAX_READING_AGE_S) as u64;
        let unix_time_s = (self.cluster.get_unix_time().as_secs() - age_s) / 5 * 5;
        format!("s{station}/{:.3}", Timestamp::constant(unix_time_s as i64, 0)).into()
    }

    fn generate_policy(&self, random: &mut Random) -> RetentionPolicy {
        let station = format!("s{}", random.generate_below(self.plan.station_count));
        let mut generate_period =
            || random.generate_bool(0.8).then(|| random.choose_item(&PERIODS_S));
        RetentionPolicy {
            serial: self.shared.policy_count.fetch_add(1, Relaxed) as u64,
            default_period_s: generate_period(),
            station_periods_s: [(station, generate_period())].into(),
            ..Default::default()
        }
    }

    /// Writes and reads dated keys, and signs policies with random periods.
    pub(super) async fn run_retention(self: Arc<Self>) {
        let (cluster, mut random) = (&self.cluster, self.cluster.fork_random());
        loop {
            let keys: Vec<_> = (0..4).map(|_| self.choose_dated_key(&mut random)).collect();
            let writes = keys.iter().map(|key| self.generate_put(key.clone(), &mut random));
            drop(cluster.write_batch(cluster.choose_running_peer(), writes.collect()).await);
            if self.shared.policy_count.load(Relaxed) == 0 || random.generate_bool(0.2) {
                let policy = self.generate_policy(&mut random);
                drop(cluster.install_policy(cluster.choose_running_peer(), policy).await);
            }
            cluster.sleep(random.generate_duration(4 * self.plan.failure_timeout)).await;
            drop(cluster.get(cluster.choose_running_peer(), keys[0].clone()).await);
            let prefix = format!("s{}/2", random.generate_below(self.plan.station_count));
            let request = cluster.build_scan_request(KeyInterval::from_prefix(&prefix));
            drop(cluster.scan(cluster.choose_running_peer(), request).await);
        }
    }
}
