//! The writes with which recovery stands in for earlier ones.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{
    Direction, Entry, Key, Rectangle, Version, WriteId,
    archive::Origin,
    descriptor::find_counter_generation,
    register::{Condition, get_base},
};

use super::{PendingWrite, WriteResult};
use crate::{
    RequestError, WriteBase, WriteRequest,
    coordinator::{Coordinator, credentials::Authority},
    ring::Route,
};

fn is_absent_base(base: Version) -> bool {
    base.write_id == get_base(None, &Default::default()).write_id
}

impl Coordinator {
    /// Returns what the id of `request` records. A backup that replaces a client's write of this generation is
    /// later than every archived write, as that one was.
    pub(super) fn choose_origin(&self, request: &WriteRequest, authority: &Authority) -> Origin {
        let (Origin::Backup, Condition::HasBase(base)) = (authority.origin, request.condition)
        else {
            return Origin::Client;
        };
        let rectangle = Rectangle::from_key(&request.write.key);
        let route = self.ring.get_directory().find_route(&rectangle, Direction::Forward);
        let is_later = route.is_none_or(|Route { descriptor, .. }| {
            // The base of a key without a value has the counter of its tombstone, if that is above the floor.
            match is_absent_base(base) {
                true => base.counter > descriptor.counters.floor,
                false => {
                    base.write_id.get_origin() == Origin::Client && !descriptor.is_inherited(base)
                }
            }
        });
        if is_later { Origin::Client } else { Origin::Backup }
    }

    /// Does the same for those `requests` that import a key without a value into a later generation than the first.
    /// Their bases do not show a tombstone that is being purged, and that no holder has archived yet.
    pub(super) async fn read_import_origins(
        self: &Arc<Self>,
        requests: &[WriteRequest],
        timeout: Duration,
    ) -> Result<BTreeMap<Key, Origin>, RequestError> {
        let get_generation =
            |base: Version| find_counter_generation(base.counter.saturating_add(1));
        let is_selected = |request: &&WriteRequest| {
            matches!(request.condition, Condition::HasBase(base) if is_absent_base(base) && get_generation(base) > 0)
                && request.write.key.validate().is_ok()
        };
        let keys = Vec::from_iter(requests.iter().filter(is_selected).map(|x| x.write.key.clone()));
        if keys.is_empty() {
            return Ok(BTreeMap::new());
        }
        let bases = self.read_bases(&keys, timeout).await?;
        let origins = bases.into_iter().map(|WriteBase { version: base, entry, .. }| {
            let is_deleted = entry.is_some_and(|Entry { version, .. }| {
                let is_delete = match version.write_id.get_origin() {
                    Origin::Archive => version.write_id.has_delete_mark(),
                    origin => origin != Origin::Closure,
                };
                is_delete && find_counter_generation(version.counter) == get_generation(base)
            });
            if is_deleted { Origin::Client } else { Origin::Backup }
        });
        Ok(keys.into_iter().zip(origins).collect())
    }

    /// Runs `writes`, whose keys are distinct and valid. The id of each records its origin.
    pub async fn write_with_origins(
        self: &Arc<Self>,
        writes: Vec<(WriteRequest, Origin)>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<WriteResult> {
        let results = vec![None; writes.len()];
        let create_write = |(index, (request, origin))| {
            let write_id = WriteId(self.runtime.generate_u64()).with_upload_mark(false);
            PendingWrite::new(index, request, write_id.with_origin(origin))
        };
        let writes = writes.into_iter().enumerate().map(create_write).collect();
        self.run_batch(writes, results, authority, self.create_write_operation(timeout)).await
    }
}
