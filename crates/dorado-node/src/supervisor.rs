//! Restarts a peer whose store has failed.
//!
//! After a failed write or sync, memory and disk may disagree. The only safe continuation is the
//! one that follows a crash: recover from the disk under a new incarnation, and run Sync. Until
//! that succeeds, the failed peer refuses its holder's duties but still coordinates requests. A
//! failure that no retry can end is left to the owner of the process, which exits.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{Incarnation, PeerId, timing::Timing};
use dorado_net::RequestHandler;
use dorado_runtime::Instant;
use dorado_storage::{Store, StoreError};
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tokio::sync::SetOnce;

use crate::{
    Environment, NodeConfig,
    holder::{RegionStore, salvage_or_plan},
    peer::Peer,
    position_record::check_position_record,
    read_errors::{restore_quarantined_fragments, salvage_failed_store},
    ring::REMEMBERED_PEER_COUNT,
    rpc::LocalPeer,
};

/// The growth of the delay after a store that opened and soon failed. Each such store answers for a
/// moment, so its holder is replaced only once one delay exceeds the timeout for its silence.
const REPEATED_FAILURE_DELAY_FACTOR: u32 = 6;

pub struct Supervisor {
    current: RwLock<Arc<Peer>>,
    last_failure: Mutex<Option<StoreError>>,
    fatal_failure: SetOnce<StoreError>,
    config: NodeConfig,
    environment: Environment,
}

impl Supervisor {
    pub fn start(config: NodeConfig, environment: Environment) -> Result<Arc<Self>, StoreError> {
        let regions = open_first_regions(&config, &environment);
        let current = RwLock::new(Peer::start(config.clone(), &environment, regions?)?);
        let supervisor = Arc::new(Supervisor {
            current,
            last_failure: Mutex::default(),
            fatal_failure: SetOnce::new(),
            config,
            environment,
        });
        supervisor.environment.transport.start_serving(supervisor.clone());
        supervisor.environment.runtime.spawn(supervisor.clone().restart_after_failures());
        Ok(supervisor)
    }

    pub fn get_peer(&self) -> Arc<Peer> {
        self.current.read().clone()
    }

    pub fn get_last_failure(&self) -> Option<StoreError> {
        let holder = &self.get_peer().holder;
        let disk_fault = holder.get_disk_fault().filter(|_| !holder.regions.has_failed());
        disk_fault.or_else(|| self.last_failure.lock().clone())
    }

    pub async fn wait_for_fatal_failure(&self) -> StoreError {
        self.fatal_failure.wait().await.clone()
    }

    async fn restart_after_failures(self: Arc<Self>) {
        let runtime = &self.environment.runtime;
        let mut previous_delay = None;
        loop {
            let failed = self.get_peer();
            let Timing { min_reopen_delay, max_reopen_delay, store_failure_retention, .. } =
                *failed.rpc.timing;
            let start_time = runtime.now();
            let mut error = failed.holder.regions.wait_for_failure().await;
            previous_delay.take_if(|_| runtime.now() >= start_time + store_failure_retention);
            let mut delay = previous_delay.map_or(min_reopen_delay, |delay: Duration| {
                (delay * REPEATED_FAILURE_DELAY_FACTOR)
                    .min(failed.rpc.timing.max_repeated_reopen_delay)
            });
            let is_repeated = previous_delay.replace(delay).is_some();
            let mut failure_time = runtime.now();
            let restarted = loop {
                // Only consecutive read errors count toward their timeout.
                if !matches!(error, StoreError::Unreadable(_)) {
                    failure_time = runtime.now();
                }
                *self.last_failure.lock() = Some(error.clone());
                if let StoreError::UnknownFormat(_)
                | StoreError::Replaced(_)
                | StoreError::Duplicated = error
                {
                    return self.fatal_failure.set(error).expect("only this task sets it");
                }
                tracing::error!("{error}; reopening the store in {delay:.1?}");
                runtime.sleep(delay).await;
                delay = (delay * 2).min(max_reopen_delay);
                match self.restart_peer(&failed, &error, failure_time).await {
                    Ok(peer) => break peer,
                    Err(next_error) => error = next_error,
                }
            };
            if is_repeated {
                restarted.holder.suspend_placement();
            }
            restarted.set_leaving(failed.holder.is_leaving());
            // A salvaged store may have lost that fact, and clients would be refused until the next gossip.
            if failed.ring.is_initialized() {
                restarted.ring.mark_initialized();
            }
            *self.current.write() = restarted;
            failed.stop_tasks();
        }
    }

    async fn restart_peer(
        &self,
        failed: &Peer,
        cause: &StoreError,
        failure_time: Instant,
    ) -> Result<Arc<Peer>, StoreError> {
        match cause {
            // Opening a store does not read every block, so it may not find the damage again.
            StoreError::Damaged(_) | StoreError::Unreadable(_) => {
                salvage_failed_store(failed, &self.environment, failure_time).await?
            }
            StoreError::ReadableAgain => {
                restore_quarantined_fragments(&self.config, &self.environment).await?
            }
            _ => {}
        }
        // The failed peer keeps coordinating requests, however long the disk takes.
        let (config, environment) = (self.config.clone(), self.environment.clone());
        let open = move || open_regions(&config, &environment);
        let (store, regions) = self.environment.runtime.run_blocking(open).await?;
        let mut config = self.config.clone();
        let live_peers = failed.ring.sample_peers(REMEMBERED_PEER_COUNT);
        config.join_addresses.extend(live_peers.iter().map(|contact| contact.address));
        let result = regions.and_then(|regions| Peer::start(config, &self.environment, regions));
        if let Err(error) = &result {
            tracing::warn!("{error}; waiting for the commits of this attempt");
            // A commit that is still running would overwrite the frames of the next store.
            store.close().await;
        }
        result
    }
}

/// Returns the regions with which a process starts. If read errors keep the store closed, they have
/// failed, because only a running peer can find out whether its ranges permit a salvage.
fn open_first_regions(
    config: &NodeConfig,
    environment: &Environment,
) -> Result<RegionStore, StoreError> {
    let Environment { file_system, runtime, .. } = environment;
    match open_regions(config, environment) {
        Err(StoreError::Unreadable(_)) => {}
        result => return result?.1,
    }
    match salvage_or_plan(file_system.clone(), &**runtime, &config.store)? {
        Some(plan) => {
            let incarnation = Incarnation(runtime.generate_u64());
            RegionStore::create_unreadable(plan, config.contact.id, incarnation, runtime.clone())
        }
        None => open_regions(config, environment)?.1,
    }
}

/// Opens the store and loads its regions. The store may have queued batches even if the latter fails.
fn open_regions(
    config: &NodeConfig,
    Environment { file_system, runtime, position_record, .. }: &Environment,
) -> Result<(Store, Result<RegionStore, StoreError>), StoreError> {
    let store = RegionStore::open_store(&config.store, file_system, runtime)?;
    let incarnation = Incarnation(runtime.generate_u64());
    let regions = RegionStore::load(store.clone(), config.contact.id, incarnation, runtime.clone());
    if let (Ok(regions), Some(file)) = (&regions, position_record) {
        check_position_record(&**file, config.contact.id, regions);
    }
    Ok((store, regions))
}

impl RequestHandler for Supervisor {
    fn handle_request(&self, sender: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.create_payload(sender, request, std::convert::identity)
    }

    fn create_payload(
        &self,
        sender: PeerId,
        request: Bytes,
        encode: dorado_net::ResponseEncoder,
    ) -> BoxFuture<'static, Bytes> {
        self.get_peer().answer_request(sender, request, encode)
    }
}
