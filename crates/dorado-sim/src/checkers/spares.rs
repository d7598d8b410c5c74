//! Liveness of spares: in a quiet network each equals its slot, and no peer keeps any other copy.

use std::{collections::BTreeMap, time::Duration};

use dorado_core::{Descriptor, Entry, Key, row::RowState};

use super::{durability::read_stored_rows, recovery::Recovery};
use crate::{Cluster, Violation, network::find_host_index};

type StoredRows = BTreeMap<Key, RowState>;

/// Checks that within `timeout` every listed spare is running and has exactly the entries and fragments
/// of its slot, and that no running peer has a row of a range that does not name it, or reports
/// other totals than its disk has. The cluster must have recovered,
/// and no client or fault may be active.
pub async fn check_spares(cluster: &Cluster, timeout: Duration) -> Result<(), Violation> {
    Recovery::new(cluster, timeout).retry_check("spares", async || compare_spares(cluster)).await
}

fn compare_spares(cluster: &Cluster) -> Result<(), String> {
    // A disk that was corrupted may be unreadable where no request has looked.
    let read_disk = |peer| Some((peer, read_stored_rows(cluster.snapshot_disk(peer)).ok()?));
    let mut disks: BTreeMap<_, _> =
        cluster.list_running_peers().into_iter().filter_map(read_disk).collect();
    for (&peer, rows) in &disks {
        let fragments = rows.values().flat_map(|row| &row.fragments);
        let expected_bytes: u64 = fragments.map(|info| u64::from(info.length)).sum();
        let status = cluster.get_node(peer).map(|node| node.get_status()).unwrap_or_default();
        if status.stored_bytes + status.spare_bytes != expected_bytes {
            return Err(format!(
                "p{peer} has {expected_bytes} B of fragments, but reports {status:?}"
            ));
        }
    }
    // An archived row belongs to no range.
    disks.values_mut().for_each(|rows| rows.retain(|key, _| !key.starts_with(&[0xFF])));
    for range in cluster.list_ranges() {
        let range_id = range.get_id();
        for spare in &range.spares {
            let peer = find_host_index(spare.contact.address)
                .filter(|peer| {
                    cluster.is_running(*peer) && cluster.get_contact(*peer) == spare.contact
                })
                .ok_or_else(|| format!("{range_id:?} lists {spare:?}, which is not running"))?;
            let holder =
                find_host_index(range.slots[usize::from(spare.slot_index)].contact.address);
            if let (Some(rows), Some(holder_rows)) =
                (disks.get(&peer), holder.and_then(|h| disks.get(&h)))
            {
                compare_rows(&range, spare.slot_index, rows, holder_rows)
                    .map_err(|cause| format!("{range_id:?}, spare p{peer}: {cause}"))?;
            }
        }
        for (&peer, rows) in &disks {
            if range.list_members().all(|member| member.id != cluster.get_contact(peer).id)
                && let Some(key) = rows.keys().find(|key| range.contains_key(key))
            {
                return Err(format!("{range_id:?} does not name p{peer}, which has {key:?}"));
            }
        }
    }
    Ok(())
}

fn compare_rows(
    range: &Descriptor,
    slot_index: u8,
    rows: &StoredRows,
    holder_rows: &StoredRows,
) -> Result<(), String> {
    for key in rows.keys().chain(holder_rows.keys()).filter(|key| range.contains_key(key)) {
        let entry = holder_rows.get(key).and_then(|row| row.entry);
        let value = entry.filter(|entry: &Entry| !entry.is_tombstone);
        let expected = Vec::from_iter(value.map(|entry| (entry.version.write_id, slot_index)));
        let row = rows.get(key).cloned().unwrap_or_default();
        let fragments = row.fragments.iter().map(|info| (info.write_id, info.index));
        if row.entry != entry || !fragments.eq(expected) {
            return Err(format!("{key:?} has {row:?}, expected {entry:?} with its fragment"));
        }
    }
    Ok(())
}
