//! Clients that make ranges split by load, spread their slots, cool and merge again.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use dorado_core::Key;

use super::Round;

/// Requests per failure timeout during a hot phase.
pub(super) const HOT_REQUEST_COUNT: u32 = 18;
/// The share of hot requests that also start clients which contend for the key.
const CONTENDED_SHARE: f64 = 0.05;

#[derive(Clone, Copy)]
enum Pattern {
    Ascending,
    Descending,
    Uniform,
}

impl Round {
    /// Alternates between a hot phase in one station and a pause in which it may cool.
    pub(super) async fn run_hot_phases(self: Arc<Self>) {
        let (cluster, mut random) = (&self.cluster, self.cluster.fork_random());
        let failure_timeout = self.plan.failure_timeout;
        loop {
            let station = random.generate_below(self.plan.station_count);
            let pattern = {
                use Pattern::*;
                random.choose_item(&[Ascending, Ascending, Ascending, Descending, Uniform])
            };
            for _ in 0..HOT_REQUEST_COUNT as usize * random.generate_in(2..=7) {
                let count = self.shared.hot_key_count.fetch_add(1, Relaxed);
                let number = match pattern {
                    Pattern::Ascending => 500_000 + count,
                    Pattern::Descending => 500_000 - count,
                    Pattern::Uniform => 10_000 * random.generate_below(40),
                };
                let key = Key::from(format!("s{station}/hot/{number:06}"));
                if random.generate_bool(CONTENDED_SHARE) {
                    self.start_burst(&key, &mut random);
                }
                let (client, write) = (cluster.clone(), self.generate_put(key, &mut random));
                self.process.as_runtime().spawn(async move {
                    drop(client.write(client.choose_running_peer(), write).await);
                });
                cluster.sleep(failure_timeout / HOT_REQUEST_COUNT).await;
            }
            cluster.sleep(random.generate_duration(70 * failure_timeout)).await;
        }
    }
}
