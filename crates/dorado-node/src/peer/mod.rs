//! Builds the components of one incarnation of a peer, and connects their notifications.

mod census;
mod diagnosis;
mod dispatch;
mod overview;
mod roster;

pub use diagnosis::{Diagnosis, PeerProbe};
pub use overview::{MAX_PROBE_COUNT, Overview, RingPeer};

use std::sync::Arc;

use bytes::Bytes;
use dorado_core::{Descriptor, PeerId, range_map::Piece, timing::Timing};
use dorado_net::ResponseEncoder;
use dorado_storage::StoreError;
use futures::{
    FutureExt,
    future::{AbortHandle, Abortable, BoxFuture},
};

use self::dispatch::dispatch_request;
use crate::{
    Environment, NodeConfig,
    coordinator::Coordinator,
    holder::{Holder, RegionStore},
    maintenance::Maintenance,
    position_record::run_position_recorder,
    read_errors::run_quarantine_checks,
    recovery::{ArchiveRegistry, run_archive_maintenance},
    ring::{DescriptorListener, Ring, StoredRing},
    rpc::{LocalPeer, Rpc},
};

/// The components, each of which uses only earlier ones. The coordinator and maintenance do not use
/// each other. No lock is held across an await.
pub struct Peer {
    pub rpc: Arc<Rpc>,
    pub ring: Arc<Ring>,
    pub holder: Arc<Holder>,
    pub coordinator: Arc<Coordinator>,
    pub maintenance: Arc<Maintenance>,
    census: census::CensusState,
    archive_registry: ArchiveRegistry,
    background_jobs: AbortHandle,
}

impl Peer {
    /// Starts a peer on `regions`, which have just been loaded.
    pub fn start(
        config: NodeConfig,
        environment: &Environment,
        regions: RegionStore,
    ) -> Result<Arc<Peer>, StoreError> {
        let runtime = environment.runtime.clone();
        let config = Arc::new(config);
        let peer_id = config.contact.id;
        let timing = Arc::new(Timing::new(config.failure_timeout));
        let incarnation = regions.incarnation;
        let regions = Arc::new(regions);
        regions.enable_read_timeout();
        let stored_ring = StoredRing::load(&*regions, &config.revocations)?;
        let (background_jobs, registration) = AbortHandle::new_pair();
        let peer = Arc::new_cyclic(|peer: &std::sync::Weak<Peer>| {
            let rpc = Arc::new(Rpc::new(
                peer_id,
                environment,
                timing,
                config.revocations.clone(),
                peer.clone(),
            ));
            let ring = Arc::new(Ring::new(
                config,
                incarnation,
                rpc.clone(),
                stored_ring,
                regions.clone(),
                peer.clone(),
            ));
            let holder = Arc::new(Holder::new(ring.clone(), regions.clone()));
            let coordinator = Arc::new(Coordinator::new(ring.clone(), holder.clone()));
            let maintenance = Arc::new(Maintenance::new(ring.clone(), holder.clone()));
            Peer {
                rpc,
                ring,
                holder,
                coordinator,
                maintenance,
                census: Default::default(),
                archive_registry: Default::default(),
                background_jobs,
            }
        });
        peer.ring.learn_descriptors(&regions.list_descriptors());
        peer.maintenance.start_stored_tasks();
        let (holder, maintenance) = (peer.holder.clone(), peer.maintenance.clone());
        let jobs = futures::future::join5(
            async move {
                let notify_change = || maintenance.request_all_leader_checks();
                let monitor = holder.run_disk_monitor(notify_change);
                futures::future::join(monitor, holder.run_commit_probes(notify_change)).await
            },
            peer.ring.clone().run_gossip(),
            futures::future::join4(
                run_archive_maintenance(
                    peer.ring.clone(),
                    peer.coordinator.clone(),
                    peer.holder.clone(),
                ),
                run_position_recorder(peer.clone(), environment.position_record.clone()),
                peer.holder.clone().run_scrub(),
                run_quarantine_checks(peer.clone()),
            ),
            peer.maintenance.clone().run_background_jobs(),
            peer.clone().run_growth_sampler(),
        );
        runtime.spawn(Abortable::new(jobs, registration).map(drop));
        Ok(peer)
    }

    /// Ends the background jobs. Requests in flight run to their end.
    pub fn stop_tasks(&self) {
        self.background_jobs.abort();
        self.maintenance.stop_tasks();
    }

    /// Starts or cancels the handoff of every slot. Each range's leader moves the slot.
    pub fn set_leaving(&self, is_leaving: bool) {
        self.holder.set_leaving(is_leaving);
        self.maintenance.request_all_leader_checks();
    }
}

impl LocalPeer for Peer {
    fn answer_request(
        self: Arc<Self>,
        sender: PeerId,
        request: Bytes,
        encode: ResponseEncoder,
    ) -> BoxFuture<'static, Bytes> {
        Box::pin(async move { dispatch_request(&self, sender, request, encode).await })
    }

    fn handle_new_suspect(&self, peer: PeerId) {
        self.maintenance.handle_new_suspect(peer);
    }
}

impl DescriptorListener for Peer {
    fn handle_descriptors(&self, pieces: Vec<Piece<Arc<Descriptor>>>) {
        for rectangle in self.holder.regions.adopt_descriptors(pieces) {
            self.maintenance.restart_range_tasks(&rectangle);
        }
    }
}
