//! Installs retention policies, and records the cutoffs that leaders propose.

use std::time::Duration;

use dorado_core::{
    Descriptor, Key, KeyInterval, packing,
    retention::{Cutoffs, RetentionPolicy},
};

use super::{ClientError, Cluster};
use crate::checkers::check_cutoffs_permitted;

impl Cluster {
    /// 2027-01-01T00:00:00Z, at which a run with retention starts.
    pub const START_UNIX_TIME: Duration = Duration::from_secs(1_798_761_600);

    /// Returns the true Unix time.
    pub fn get_unix_time(&self) -> Duration {
        self.0.executor.get_unix_time()
    }

    /// Signs `policy`, and installs it through `peer`.
    pub async fn install_policy(
        &self,
        peer: usize,
        policy: RetentionPolicy,
    ) -> Result<usize, ClientError> {
        tracing::info!("the operator signs {policy:?}");
        self.0.state.lock().history.policies.push(policy.clone());
        self.add_to_counter("operator.policies", 1);
        let signed = packing::encode(&self.0.root_key.sign_policy(policy));
        let timeout = self.0.options.request_timeout;
        let request = self.run_request(peer, "install_policy", async move |node| {
            node.install_retention_policy(&signed, timeout).await
        });
        request.await
    }

    /// Returns true if a leader has proposed a cutoff at which `key` expires.
    pub(crate) fn may_have_expired(&self, key: &Key) -> bool {
        self.0.state.lock().history.find_expiry_tick(key).is_some()
    }

    pub(super) fn record_cutoffs(&self, proposed: &Descriptor) {
        if proposed.cutoffs.get_step_count() == 0 {
            return;
        }
        let mut state = self.0.state.lock();
        let (history, all_keys) = (&mut state.history, KeyInterval::default());
        self.abort_on_violation(check_cutoffs_permitted(
            proposed,
            &history.policies,
            self.get_unix_time(),
        ));
        let (_, known) = history.proposed_cutoffs.last().cloned().unwrap_or_default();
        let parts = [(&all_keys, &known), (&proposed.interval, &proposed.cutoffs)];
        let raised = Cutoffs::combine(&parts, &all_keys);
        if raised != known {
            let tick = history.advance_tick();
            history.proposed_cutoffs.push((tick, raised));
            drop(state);
            self.add_to_counter("ranges.raised_cutoffs", 1);
        }
    }
}
