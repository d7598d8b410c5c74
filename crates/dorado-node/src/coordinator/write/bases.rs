//! Reads the states of keys that conditional writes are to replace.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{Direction, Key, WriteId, register::get_base};
use dorado_net::TrafficClass;

use super::{PendingWrite, span_keys, take_unrouted_writes};
use crate::{
    RequestError, Write, WriteBase, coordinator::Coordinator, quorum::Registers, rpc::Operation,
};

impl Coordinator {
    /// Returns the base of each of `keys`, in their order.
    pub async fn read_bases(
        self: &Arc<Self>,
        keys: &[Key],
        timeout: Duration,
    ) -> Result<Vec<WriteBase>, RequestError> {
        keys.iter().try_for_each(Key::validate)?;
        self.require_initialized()?;
        // The keys are grouped by range as their writes will be.
        let create_write = |key: &Key| {
            PendingWrite::new(0, Write { key: key.clone(), value: None }.into(), WriteId(0))
        };
        let mut group: Vec<_> = keys.iter().map(create_write).collect();
        let operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout);
        let mut bases = BTreeMap::new();
        let read_groups = async {
            while !group.is_empty() {
                group.sort_by(|first, second| first.key.cmp(&second.key));
                let mut route =
                    self.ring.find_route(&span_keys(&group), Direction::Forward, &operation).await;
                let remainder = take_unrouted_writes(&route, &mut group);
                route.rectangle = span_keys(&group);
                let registers =
                    Registers { ring: &self.ring, route: &route, operation: &operation };
                let group_keys = Vec::from_iter(group.iter().map(|write| write.key.clone()));
                if let Ok(entries) = registers.read_entries(&group_keys).await {
                    for (write, entry) in group.drain(..).zip(entries) {
                        let version = get_base(entry.as_ref(), &route.descriptor.counters);
                        let purged_counter = route.descriptor.counters.purged;
                        bases.insert(write.key, WriteBase { version, entry, purged_counter });
                    }
                    operation.progress.record_chunk();
                }
                group.extend(remainder);
            }
        };
        (operation.run(read_groups).await)
            .map_err(|reason| RequestError::Unavailable(format!("read failed: {reason}")))?;
        Ok(keys.iter().map(|key| bases[key]).collect())
    }
}
