//! Salvages a store without discarding data whose read errors may end.
//!
//! The entries that a salvage drops never return, and a range needs those of 9 holders. So a store with
//! read errors stays closed for `read_error_timeout`, while its ranges treat the peer as failed. The
//! salvage then quarantines the affected files, whose fragments return once they are readable.

use std::{sync::Arc, time::Duration};

use dorado_core::{survey::RangeHealth, timing::Timing};
use dorado_runtime::Instant;
use dorado_storage::{ReadErrorPolicy, StoreError};

use crate::{
    Environment, NodeConfig,
    holder::{RegionStore, salvage_store},
    peer::Peer,
};

/// How long a file that stays unreadable is kept, provided that no range of the peer needs repair.
const QUARANTINE_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);

/// Salvages a closed store that has been damaged since `failure_time`.
pub async fn salvage_failed_store(
    config: &NodeConfig,
    environment: &Environment,
    failure_time: Instant,
) -> Result<(), StoreError> {
    let Environment { file_system, runtime, .. } = environment.clone();
    let policy = match runtime.now()
        < failure_time + Timing::new(config.failure_timeout).read_error_timeout
    {
        true => ReadErrorPolicy::Refuse,
        false => ReadErrorPolicy::Quarantine,
    };
    let options = config.store.clone();
    let salvage = move || salvage_store(file_system, &*runtime, &options, policy);
    environment.runtime.run_blocking(salvage).await
}

/// Completes once a store for which [`Node::start`](crate::Node::start) has failed with
/// [`StoreError::Unreadable`] is readable again, or has been salvaged.
pub async fn wait_for_readable_store(
    config: &NodeConfig,
    environment: &Environment,
) -> Result<(), StoreError> {
    let (failure_time, timing) = (environment.runtime.now(), Timing::new(config.failure_timeout));
    loop {
        match salvage_failed_store(config, environment, failure_time).await {
            Err(error @ StoreError::Unreadable(_)) => {
                let deadline = failure_time + timing.read_error_timeout;
                let remaining = deadline.saturating_sub(environment.runtime.now());
                tracing::error!("{error}; retrying for {remaining:.0?} before a salvage");
            }
            result => return result,
        }
        environment.runtime.sleep(timing.max_reopen_delay).await;
    }
}

/// Restores the quarantined fragments of a closed store. The next load counts them in its regions.
pub async fn restore_quarantined_fragments(
    config: &NodeConfig,
    environment: &Environment,
) -> Result<(), StoreError> {
    let Environment { file_system, runtime, .. } = environment.clone();
    let options = config.store.clone();
    let open = move || RegionStore::open_store(&options, &file_system, &runtime);
    let store = environment.runtime.run_blocking(open).await?;
    match store.restore_quarantined_fragments().await {
        Ok(row_count) => tracing::info!("restored the quarantined fragments of {row_count} keys"),
        Err(error) => tracing::warn!("cannot restore the quarantined fragments yet: {error}"),
    }
    store.close().await;
    Ok(())
}

/// Rereads the quarantined files, and makes the supervisor reopen the store once fragments can return.
pub async fn run_quarantine_checks(peer: Arc<Peer>) {
    let (runtime, timing) = (&peer.rpc.runtime, &peer.rpc.timing);
    let regions = &peer.holder.regions;
    let mut delay = timing.scrub_delay_after_loss;
    loop {
        runtime.sleep(delay).await;
        delay = (delay * 2).min(timing.max_quarantine_check_interval);
        let needs_repair = regions.get_totals().summary.missing_count > 0
            || peer.maintenance.count_ranges(RangeHealth::Degraded) > 0;
        let max_age = if needs_repair { Duration::MAX } else { QUARANTINE_RETENTION };
        if let Err(error) = regions.check_quarantine(max_age).await {
            tracing::warn!("cannot check the quarantined files: {error}");
        }
    }
}
