//! Repairs the records of archives that have no rows.
//!
//! Such a record shows that rows were released, that tombstones were purged, or that a generation has existed. Without
//! it a merge would write outdated values. So 10 peers each keep the union of those that describe the same rows.

use std::collections::BTreeSet;

use dorado_core::{PeerId, Rectangle, archive::Archive, quorum::DATA_FRAGMENT_COUNT};

use super::{
    Recovery,
    archive_maintenance::{MAX_TARGET_COUNT, compute_copy_id},
};
use crate::{RequestError, rpc::messages::ArchivePage};

/// Returns true if `record` shows all that `other` does. Both have no rows.
fn includes_record(record: &Archive, other: &Archive) -> bool {
    let mut union = record.clone();
    union.add_source(other);
    union == *record
}

impl Recovery {
    /// Repairs those records of `generation` and `rectangle` that no peer with a lower id has. Sets `found_peers`
    /// to those that have any.
    pub(super) async fn repair_records(
        &self,
        generation: u32,
        rectangle: &Rectangle,
        found_peers: &mut BTreeSet<PeerId>,
    ) -> Result<(), RequestError> {
        let sources = self.survey_archives(&rectangle.interval).await?;
        let states = sources.list_archives(generation, rectangle);
        let states = states.filter(|(_, x)| !x.has_rows && x.archive.rectangle == *rectangle);
        let mut records = Vec::from_iter(states.map(|(peer, state)| (peer, state.archive.clone())));
        records.sort_by_key(|(peer, _)| *peer);
        *found_peers = records.iter().map(|(peer, _)| *peer).collect();
        // A record that is united with the released span of another would no longer show its implied deletes.
        let mut unions = Vec::<(_, Archive)>::new();
        for (peer, record) in &records {
            match unions.iter_mut().find(|(_, union)| union.released == record.released) {
                Some((_, union)) => union.add_source(record),
                None => unions.push((*peer, Archive { copy_id: None, ..record.clone() })),
            }
        }
        let mut result = Ok(());
        for (_, mut union) in unions.into_iter().filter(|(peer, _)| *peer == self.ring.get_id()) {
            let complete = records.iter().filter(|(_, record)| includes_record(record, &union));
            let mut peers = BTreeSet::from_iter(complete.map(|(peer, _)| *peer));
            // The span of a full peer grows with each purge, and then replaces its earlier copies.
            union.copy_id = compute_copy_id(&Archive { purged_span: None, ..union.clone() });
            let mut targets = self.list_targets(&sources, &union);
            targets.retain(|(_, target)| !peers.contains(&target.id));
            for (_, target) in targets.into_iter().take(DATA_FRAGMENT_COUNT + MAX_TARGET_COUNT) {
                if peers.len() >= DATA_FRAGMENT_COUNT {
                    break;
                }
                let page = ArchivePage { archive: union.clone(), rows: Vec::new() };
                match self.store_archive_page(target, page, true, true).await {
                    Ok(()) => _ = peers.insert(target.id),
                    Err(error) => result = Err(error),
                }
            }
        }
        result
    }
}
