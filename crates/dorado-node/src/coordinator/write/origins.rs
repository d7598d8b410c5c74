//! The writes with which recovery stands in for earlier ones.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Direction, Rectangle, WriteId,
    archive::Origin,
    register::{Condition, get_base},
};

use super::{PendingWrite, WriteResult};
use crate::{
    WriteRequest,
    coordinator::{Coordinator, credentials::Authority},
    ring::Route,
};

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
            match base.write_id == get_base(None, &Default::default()).write_id {
                true => base.counter > descriptor.counters.floor,
                false => {
                    base.write_id.get_origin() == Origin::Client && !descriptor.is_inherited(base)
                }
            }
        });
        if is_later { Origin::Client } else { Origin::Backup }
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
