//! Opens the store, and loads the regions from it.

use std::sync::Arc;

use dorado_core::{Incarnation, row::RegionSummary};
use dorado_runtime::Runtime;
use dorado_storage::{FileSystem, Store, StoreError};

use super::{
    Holder,
    metadata::{migrate_metadata, read_regions},
};
use crate::NodeConfig;

impl Holder {
    /// Opens the store. A damaged one may lack entries, so it is erased with its synced marks.
    pub fn open(
        config: &NodeConfig,
        incarnation: Incarnation,
        file_system: Arc<dyn FileSystem>,
        runtime: Arc<dyn Runtime>,
    ) -> Result<Holder, StoreError> {
        let open_store = || Store::open(file_system.clone(), runtime.clone(), config.store.clone());
        let store = match open_store() {
            Err(error @ StoreError::Damaged(_)) => {
                tracing::error!("{error}; erasing the store, which repair will refill");
                Store::erase(&*file_system)?;
                open_store()?
            }
            result => result?,
        };
        migrate_metadata(&store)?;
        let (peer_id, state, failure_signal) =
            (config.contact.id, Default::default(), Default::default());
        let holder = Holder { store, runtime, peer_id, incarnation, state, failure_signal };
        match holder.load_regions() {
            // The store is running, so it is erased only once the supervisor has stopped it.
            Err(error @ StoreError::Damaged(_)) => {
                holder.record_failure(&mut holder.state.write(), error)
            }
            result => result?,
        }
        Ok(holder)
    }

    fn load_regions(&self) -> Result<(), StoreError> {
        for (rectangle, region) in read_regions(&self.store)? {
            let mut held = self.hold_region(region, RegionSummary::default());
            held.summary = self.summarize_rows(&rectangle, held.slot_index)?;
            self.state.write().regions.insert(rectangle, held);
        }
        Ok(())
    }
}
