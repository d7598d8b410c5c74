//! Reports a key's current descriptor and which holders have its fragments.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Direction, Key, Rectangle,
    packing::Rows,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
};
use dorado_net::TrafficClass;

use super::round::{Round, RoundEvent, Superseded};
use crate::{
    Location, RequestError,
    ring::{Ring, Route},
    rpc::{
        Operation,
        messages::{InspectRows, InspectedRow},
    },
};

pub async fn locate_key(
    ring: &Arc<Ring>,
    key: Key,
    timeout: Duration,
) -> Result<Location, RequestError> {
    let operation = Operation::new(&ring.rpc, TrafficClass::Foreground, timeout);
    let locate_with_retries = async {
        loop {
            let route =
                ring.find_route(&Rectangle::from_key(&key), Direction::Forward, &operation).await;
            if let Ok(location) = inspect_key(ring, &route, &key, &operation).await {
                return location;
            }
        }
    };
    let location = operation.run(locate_with_retries).await;
    location.map_err(|blocking_reason| {
        RequestError::Unavailable(format!("locate failed: {blocking_reason}"))
    })
}

async fn inspect_key(
    ring: &Arc<Ring>,
    route: &Route,
    key: &Key,
    operation: &Operation,
) -> Result<Location, Superseded> {
    let mut rows: [Option<InspectedRow>; SLOT_COUNT] = Default::default();
    let mut round = Round::new(ring, operation, route, "answered", PAXOS_QUORUM);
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
    ring.runtime.run_with_timeout(operation.timeout / 3, collect_rows).await.transpose()?;
    let newest = rows
        .iter()
        .flatten()
        .filter_map(|row| row.entry)
        .max_by_key(|entry| entry.get_rank())
        .map(|entry| entry.version);
    let has_newest = |row: InspectedRow| {
        newest.is_some_and(|version| row.intact_writes.contains(&version.write_id))
    };
    let has_fragment = rows.map(|row| row.map(has_newest));
    Ok(Location { descriptor: (*route.descriptor).clone(), has_fragment })
}
