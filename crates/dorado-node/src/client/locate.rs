//! Reports a key's current descriptor and which holders have its fragments.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Direction, Key, Rectangle,
    packing::Rows,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
};
use dorado_net::TrafficClass;

use crate::{
    Location, RequestError,
    peer::Peer,
    rpc::{
        Operation, Round, RoundEvent, Route, Superseded,
        messages::{InspectRows, InspectedRow},
    },
};

impl Peer {
    pub async fn locate_key(
        self: &Arc<Self>,
        key: Key,
        timeout: Duration,
    ) -> Result<Location, RequestError> {
        key.validate()?;
        self.require_initialized()?;
        let operation = Operation::new(self, TrafficClass::Foreground, timeout);
        let locate_with_retries = async {
            loop {
                let route = self
                    .find_route(&Rectangle::from_key(&key), Direction::Forward, &operation)
                    .await;
                if let Ok(location) = self.inspect_key(&route, &key, &operation).await {
                    return location;
                }
            }
        };
        let location = operation.run(locate_with_retries).await;
        location.map_err(|obstacle| RequestError::Unavailable(format!("locate failed: {obstacle}")))
    }

    async fn inspect_key(
        self: &Arc<Self>,
        route: &Route,
        key: &Key,
        operation: &Operation,
    ) -> Result<Location, Superseded> {
        let mut rows: [Option<InspectedRow>; SLOT_COUNT] = Default::default();
        let mut round = Round::new(self, operation, route, "answered", PAXOS_QUORUM);
        round.broadcast(InspectRows(Rows(vec![(key.clone(), ())])));
        // With few answers the descriptor may be stale, so the round gets time to find a newer one.
        let collect_rows = async {
            while !round.is_settled() || rows.iter().flatten().count() < PAXOS_QUORUM {
                if let RoundEvent::Answer(index, (_, mut inspected)) = round.next_event().await? {
                    rows[index] = inspected.pop();
                }
            }
            Ok(())
        };
        self.runtime.run_with_timeout(operation.timeout / 3, collect_rows).await.transpose()?;
        let newest =
            rows.iter().flatten().filter_map(|row| row.entry).map(|entry| entry.version).max();
        let has_newest = |row: InspectedRow| {
            newest.is_some_and(|version| row.intact_writes.contains(&version.write_id))
        };
        let has_fragment = rows.map(|row| row.map(has_newest));
        Ok(Location { descriptor: (*route.descriptor).clone(), has_fragment })
    }
}
