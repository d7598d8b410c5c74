//! The highest positions of their logs that other peers have shown to this one.

use dorado_core::{Incarnation, PeerId};
use dorado_storage::LogPosition;
use serde::{Deserialize, Serialize};

use crate::{
    recent_map::RecentMap,
    rpc::messages::{PositionOrigin, ShownPosition},
};

/// Twice the peers that share a range with one peer, or gossip with it.
const REMEMBERED_PEER_COUNT: usize = 1024;
/// The process that asks, and the highest other one.
const REMEMBERED_PROCESS_COUNT: usize = 2;

/// A [`ShownPosition`] in the store.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SavedPosition {
    pub origin: PositionOrigin,
    pub lineage_id: u64,
    pub incarnation: Incarnation,
    pub position: LogPosition,
}

impl From<SavedPosition> for ShownPosition {
    fn from(SavedPosition { origin, lineage_id, incarnation, position }: SavedPosition) -> Self {
        ShownPosition { lineage_id, incarnation, position, origin: Some(origin) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Peer(PeerId),
    /// Gossip and surveys name only the lineage.
    Lineage(u64),
}

/// The highest position of one process.
#[derive(Clone, Copy)]
pub struct SeenPosition {
    pub shown: ShownPosition,
    /// True if this process has received it, and false if it has read it from the store.
    pub is_received: bool,
}

pub struct SeenPositions(RecentMap<Subject, Vec<SeenPosition>>);

impl SeenPositions {
    pub fn new(saved_positions: &[SavedPosition]) -> SeenPositions {
        let mut positions = RecentMap::new(REMEMBERED_PEER_COUNT);
        for &saved in saved_positions {
            positions.insert(
                Subject::Peer(saved.origin.peer_id),
                vec![SeenPosition { shown: saved.into(), is_received: false }],
            );
        }
        SeenPositions(positions)
    }

    pub fn record_position(&mut self, shown: ShownPosition) {
        if shown.position == LogPosition::default() {
            return;
        }
        self.record_for_subject(Subject::Lineage(shown.lineage_id), shown);
        if let Some(origin) = shown.origin {
            self.record_for_subject(Subject::Peer(origin.peer_id), shown);
        }
    }

    fn record_for_subject(&mut self, subject: Subject, shown: ShownPosition) {
        let mut known = self.0.get(&subject).cloned().unwrap_or_default();
        known.insert(0, SeenPosition { shown, is_received: true });
        known.sort_by_key(|seen| std::cmp::Reverse(seen.shown.get_sort_key()));
        let mut highest: Vec<SeenPosition> = Vec::with_capacity(REMEMBERED_PROCESS_COUNT);
        for seen in known {
            if highest.len() < REMEMBERED_PROCESS_COUNT
                && highest.iter().all(|other| other.shown.incarnation != seen.shown.incarnation)
            {
                highest.push(seen);
            }
        }
        self.0.insert(subject, highest);
    }

    /// Returns the positions of `subject`, the highest first.
    pub fn list_positions(&mut self, subject: Subject) -> &[SeenPosition] {
        self.0.get(&subject).map_or(&[], Vec::as_slice)
    }

    /// Returns the highest position of `peer_id`.
    pub fn get_highest_position(&mut self, peer_id: PeerId) -> Option<SavedPosition> {
        let ShownPosition { lineage_id, incarnation, position, origin } =
            self.0.get(&Subject::Peer(peer_id))?.first()?.shown;
        Some(SavedPosition { origin: origin?, lineage_id, incarnation, position })
    }
}
