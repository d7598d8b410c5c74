//! Readings that expire while the faults and the other clients run.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use dorado_core::{Key, KeyInterval, retention::RetentionPolicy};

use super::Round;
use crate::Random;

const DAY_S: u64 = 24 * 3600;
/// The readings are of the last days before a run's start.
const DAY_COUNT: usize = 28;

impl Round {
    fn choose_dated_key(&self, random: &mut Random) -> Key {
        let station = random.generate_below(self.plan.station_count);
        format!("s{station}/2026-12-{:02}T12:00:00.000Z", random.generate_in(1..=DAY_COUNT)).into()
    }

    /// Writes and reads dated keys, and signs policies with random periods.
    pub(super) async fn run_retention(self: Arc<Self>) {
        let (cluster, mut random) = (&self.cluster, self.cluster.fork_random());
        loop {
            let keys: Vec<_> = (0..8).map(|_| self.choose_dated_key(&mut random)).collect();
            let writes = keys.iter().map(|key| self.generate_put(key.clone(), &mut random));
            drop(cluster.write_batch(cluster.choose_running_peer(), writes.collect()).await);
            if random.generate_bool(0.3) {
                let station = format!("s{}", random.generate_below(self.plan.station_count));
                let mut generate_period = || {
                    let day_count = random.generate_in(8..=DAY_COUNT) as u64;
                    random.generate_bool(0.8).then_some(day_count * DAY_S)
                };
                let policy = RetentionPolicy {
                    serial: self.shared.policy_count.fetch_add(1, Relaxed) as u64,
                    default_period_s: generate_period(),
                    station_periods_s: [(station, generate_period())].into(),
                };
                drop(cluster.install_policy(cluster.choose_running_peer(), policy).await);
            }
            cluster.sleep(random.generate_duration(4 * self.plan.failure_timeout)).await;
            drop(cluster.get(cluster.choose_running_peer(), keys[0].clone()).await);
            let request = cluster.build_scan_request(KeyInterval::default());
            drop(cluster.scan(cluster.choose_running_peer(), request).await);
        }
    }
}
