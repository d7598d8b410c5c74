//! Opens the store, and loads the regions from it.

use std::sync::Arc;

use dorado_core::{Incarnation, PeerId, row::RegionSummary};
use dorado_runtime::Runtime;
use dorado_storage::{FileSystem, Store, StoreError, StoreOptions};

use super::{
    RegionStore,
    metadata::{check_metadata, migrate_metadata, read_regions},
    salvage::{discard_marks_of_lost_rows, discard_regions_if_batches_are_lost, salvage_store},
};

impl RegionStore {
    /// Opens the store, and salvages it if it is damaged.
    pub fn open_store(
        options: &StoreOptions,
        file_system: &Arc<dyn FileSystem>,
        runtime: &Arc<dyn Runtime>,
    ) -> Result<Store, StoreError> {
        let open_store = || {
            Store::open_checked(
                file_system.clone(),
                runtime.clone(),
                options.clone(),
                check_metadata,
            )
        };
        match open_store() {
            Err(error @ StoreError::Damaged(_)) => {
                tracing::error!("{error}");
                salvage_store(file_system.clone(), &**runtime, options)?;
                open_store()
            }
            result => result,
        }
    }

    /// Loads the regions from `store`, which has just been opened.
    pub fn load(
        store: Store,
        peer_id: PeerId,
        incarnation: Incarnation,
        runtime: Arc<dyn Runtime>,
    ) -> Result<RegionStore, StoreError> {
        let has_lost_batches = discard_regions_if_batches_are_lost(&store)?;
        migrate_metadata(&store)?;
        let regions = RegionStore {
            has_lost_rows: discard_marks_of_lost_rows(&store)? || has_lost_batches,
            is_unconfirmed: false.into(),
            store,
            runtime,
            peer_id,
            incarnation,
            state: Default::default(),
            changed_keys: Default::default(),
            write_history: Default::default(),
            failure_signal: Default::default(),
        };
        match regions.load_regions().and_then(|()| regions.load_lineage()) {
            // The store is running, so it is salvaged only once the supervisor has stopped it.
            Err(error @ StoreError::Damaged(_)) => {
                regions.record_failure(&mut regions.state.write(), error)
            }
            result => result?,
        }
        Ok(regions)
    }

    /// See [`Store::enable_read_timeout`].
    pub fn enable_read_timeout(&self) {
        self.store.enable_read_timeout();
    }

    fn load_regions(&self) -> Result<(), StoreError> {
        for (rectangle, region) in read_regions(&self.store)? {
            let mut held = self.hold_region(region, RegionSummary::default());
            held.summary = self.summarize_rows(&rectangle, held.get_fragment_index())?;
            self.state.write().regions.insert(rectangle, held);
        }
        self.set_has_orphaned_rows(self.find_orphaned_key(Default::default())?.is_some());
        Ok(())
    }
}
