//! Opens the store, and loads the regions from it.

use std::sync::Arc;

use dorado_core::{Incarnation, PeerId, row::RegionSummary};
use dorado_runtime::Runtime;
use dorado_storage::{
    FileSystem, MemoryFileSystem, ReadErrorPolicy, Store, StoreError, StoreOptions, WriteBatch,
};

use super::{
    RegionStore,
    metadata::{check_metadata, migrate_metadata, read_regions},
    salvage::{
        SalvagePlan, discard_marks_of_lost_rows, discard_regions_if_batches_are_lost, salvage_store,
    },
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
                salvage_store(file_system.clone(), &**runtime, options, ReadErrorPolicy::Refuse)?;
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
        let has_lost_rows = discard_marks_of_lost_rows(&store)? || has_lost_batches;
        let regions =
            RegionStore { has_lost_rows, ..RegionStore::new(store, peer_id, incarnation, runtime) };
        match regions.load_regions().and_then(|()| regions.load_lineage()) {
            // The store is running, so it is salvaged only once the supervisor has stopped it.
            Err(error @ StoreError::Damaged(_)) => regions.abort_load(error),
            result => result?,
        }
        Ok(regions)
    }

    /// Returns a failed holder for a store that does not open without the salvage of `plan`. It has the
    /// readable metadata in memory, so that its peer can join the ring and coordinate requests.
    pub fn create_unreadable(
        plan: SalvagePlan,
        peer_id: PeerId,
        incarnation: Incarnation,
        runtime: Arc<dyn Runtime>,
    ) -> Result<RegionStore, StoreError> {
        let file_system = Arc::new(MemoryFileSystem::new());
        let store = Store::open(file_system, runtime.clone(), StoreOptions::default())?;
        let mut batch = WriteBatch::default();
        plan.metadata.into_iter().for_each(|(name, record)| batch.put_metadata(name, Some(record)));
        store.write_batch(batch)?;
        let regions = RegionStore::new(store, peer_id, incarnation, runtime);
        regions.abort_load(StoreError::Unreadable(plan.finding));
        Ok(regions)
    }

    fn new(
        store: Store,
        peer_id: PeerId,
        incarnation: Incarnation,
        runtime: Arc<dyn Runtime>,
    ) -> RegionStore {
        RegionStore {
            has_lost_rows: false,
            intact_regions: Default::default(),
            is_unconfirmed: false.into(),
            archived_bytes: 0.into(),
            handed_off_archives: Default::default(),
            store,
            runtime,
            peer_id,
            incarnation,
            state: Default::default(),
            changed_keys: Default::default(),
            spare_backlog: Default::default(),
            caches: Default::default(),
            write_history: Default::default(),
            growth_bytes: Default::default(),
            failure_signal: Default::default(),
        }
    }

    fn abort_load(&self, error: StoreError) {
        let state = &mut self.state.write();
        state.is_load_incomplete = true;
        self.record_failure(state, error)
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
        self.load_archived_bytes()?;
        self.set_has_orphaned_rows(self.find_orphaned_key(Default::default())?.is_some());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use dorado_core::{
        Contact, Descriptor, Rectangle,
        region::{Role, SyncedMark},
    };
    use dorado_runtime::TokioRuntime;
    use dorado_storage::{File, Rollback};

    use super::{
        super::restore::{MoveError, confirm_move},
        *,
    };

    const PEER_ID: PeerId = PeerId([0; 16]);

    /// A file system without free inodes.
    struct NoInodeFileSystem(MemoryFileSystem);

    impl FileSystem for NoInodeFileSystem {
        fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
            self.0.list_files()
        }

        fn create_file(&self, _: &str) -> io::Result<Arc<dyn File>> {
            Err(io::ErrorKind::StorageFull.into())
        }

        fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.open_file(name)
        }

        fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
            self.0.rename_file(source, target)
        }

        fn remove_file(&self, name: &str) -> io::Result<()> {
            self.0.remove_file(name)
        }

        fn sync_directory(&self) -> io::Result<()> {
            self.0.sync_directory()
        }

        fn get_available_bytes(&self) -> io::Result<u64> {
            self.0.get_available_bytes()
        }
    }

    /// Loads the regions, adopts a range unless there is one, and closes the store. Returns the rollback.
    async fn run_holder(file_system: impl FileSystem) -> Option<Rollback> {
        let runtime: Arc<dyn Runtime> = Arc::new(TokioRuntime::from_current());
        let file_system: Arc<dyn FileSystem> = Arc::new(file_system);
        let store = RegionStore::open_store(&StoreOptions::default(), &file_system, &runtime);
        let incarnation = Incarnation(runtime.generate_u64());
        let regions = RegionStore::load(store.unwrap(), PEER_ID, incarnation, runtime).unwrap();
        let holders = std::array::from_fn(|index| {
            (Contact { id: PeerId([index as u8; 16]), address: ([0; 4], 1).into() }, incarnation)
        });
        let descriptor = Descriptor::start_generation(Rectangle::default(), 0, holders);
        regions.adopt_without_region(&Arc::new(descriptor));
        assert!(regions.write_record_at_shown_position(b"scrub", "key".into()));
        regions.store.wait_until_durable(regions.store.get_last_sequence()).await.unwrap();
        regions.store.close().await;
        regions.get_rollback().map(|(rollback, _)| rollback)
    }

    /// The copy, which is incarnation 2, may stop before any witness or descriptor has recorded its Sync.
    #[tokio::test]
    async fn process_whose_slot_a_copy_has_entered_does_not_stand_in() {
        let runtime: Arc<dyn Runtime> = Arc::new(TokioRuntime::from_current());
        let disk: Arc<dyn FileSystem> = Arc::new(MemoryFileSystem::new());
        let store = RegionStore::open_store(&StoreOptions::default(), &disk, &runtime).unwrap();
        let regions = RegionStore::load(store, PEER_ID, Incarnation(1), runtime).unwrap();
        let mut descriptor = Descriptor::new_first(std::array::from_fn(|index| {
            (Contact { id: PeerId([index as u8; 16]), address: ([0; 4], 1).into() }, Incarnation(1))
        }));
        let rectangle = Rectangle::default();
        descriptor.slots[0].synced_epoch = Some(descriptor.slots[0].entry_epoch);
        regions.adopt_without_region(&Arc::new(descriptor.clone()));
        let state = &mut regions.state.write();
        let first = state.regions.get_mut(&rectangle).unwrap();
        first.region.finish_sync(SyncedMark::new(&descriptor, 0));
        let roles = [1, 2, 1].map(|incarnation| {
            descriptor.epoch += 1;
            descriptor.slots[0].entry_epoch = descriptor.epoch;
            descriptor.slots[0].incarnation = Incarnation(incarnation);
            regions.replace_region(state, rectangle.clone(), &Arc::new(descriptor.clone()));
            state.regions.get(&rectangle).unwrap().value.role
        });
        assert_eq!(roles, [Role::StandIn, Role::Restored, Role::Restored]);
    }

    #[tokio::test]
    async fn upgrade_without_free_inodes_counts_as_restored_until_it_is_confirmed() {
        let disk = MemoryFileSystem::new();
        assert_eq!(run_holder(disk.clone()).await, None);
        // Release a979d28 has neither these records nor these files.
        let runtime = Arc::new(TokioRuntime::from_current());
        let store = Store::open(Arc::new(disk.clone()), runtime, StoreOptions::default()).unwrap();
        let mut batch = dorado_storage::WriteBatch::default();
        batch.put_metadata(super::super::restore::LINEAGE_RECORD_NAME.to_vec(), None);
        batch.put_metadata(super::super::history::HISTORY_RECORD_NAME.to_vec(), None);
        store.wait_until_durable(store.write_batch(batch).unwrap()).await.unwrap();
        store.close().await;
        ["store.mark", "store.anchor"].iter().for_each(|name| disk.remove_file(name).unwrap());
        // The peer has removed the reserve, if there was one, in order to raise the format version.
        drop(disk.remove_file("store.reserve"));

        assert_eq!(run_holder(NoInodeFileSystem(disk.clone())).await, Some(Rollback::Copied));
        let runtime = Arc::new(TokioRuntime::from_current());
        assert_eq!(confirm_move(PEER_ID, Arc::new(disk.clone()), runtime).await.unwrap(), 1);
        assert_eq!(run_holder(disk.clone()).await, None);
        ["store.mark", "store.anchor"].iter().for_each(|name| disk.remove_file(name).unwrap());
        assert_eq!(run_holder(disk).await, Some(Rollback::Copied));
    }

    #[tokio::test]
    async fn store_without_free_inodes_only_refuses_batches() {
        let disk = MemoryFileSystem::new();
        run_holder(disk.clone()).await;
        let runtime = Arc::new(TokioRuntime::from_current());
        drop(disk.remove_file("store.reserve"));
        let file_system = Arc::new(NoInodeFileSystem(disk));
        let store = Store::open(file_system, runtime, StoreOptions::for_simulation()).unwrap();
        for _ in 0..10_000 {
            let mut batch = dorado_storage::WriteBatch::default();
            batch.put_metadata(b"scrub".to_vec(), Some(vec![0; 1000].into()));
            match async { store.wait_until_durable(store.write_batch(batch)?).await }.await {
                Ok(()) | Err(StoreError::Full(_)) => tokio::task::yield_now().await,
                Err(error) => panic!("the store has failed: {error}"),
            }
        }
    }

    #[tokio::test]
    async fn move_is_not_confirmed_without_space_for_a_mark() {
        let original = MemoryFileSystem::new();
        run_holder(original.clone()).await;
        let disk = original.copy_files(1 << 40);
        let runtime = Arc::new(TokioRuntime::from_current());
        let result =
            confirm_move(PEER_ID, Arc::new(NoInodeFileSystem(disk.clone())), runtime.clone()).await;
        assert!(matches!(result, Err(MoveError::Store(StoreError::Full(_)))), "{result:?}");
        assert_eq!(confirm_move(PEER_ID, Arc::new(disk), runtime).await.unwrap(), 1);
    }
}
