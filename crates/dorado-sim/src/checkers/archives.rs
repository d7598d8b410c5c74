//! A declaration destroys no write that the disks still have, and a merge undoes none.
//!
//! The evidence is what the disks had before the first declaration, so it does not depend on the archives.

use std::collections::{BTreeMap, BTreeSet};

use dorado_core::{Key, Version, quorum::DATA_FRAGMENT_COUNT, row::RowState};
use dorado_node::{ArchivedWrite, Node, Record};

use super::{durability::read_stored_rows, recovery::Recovery};
use crate::{Cluster, Violation, ViolationKind};

/// The rows of the peers that run when the losses are closed.
pub(super) struct SurvivingRows(Vec<BTreeMap<Key, RowState>>);

impl SurvivingRows {
    pub fn read_disks(cluster: &Cluster, returning_peers: &[usize]) -> SurvivingRows {
        let peers = cluster.list_running_peers().into_iter().chain(returning_peers.iter().copied());
        let peers: BTreeSet<_> = peers.filter(|peer| !cluster.is_disk_corrupted(*peer)).collect();
        let read_disk = |peer| read_stored_rows(cluster.snapshot_disk(peer)).ok();
        SurvivingRows(peers.into_iter().filter_map(read_disk).collect())
    }

    fn list_rows(&self, key: &Key) -> impl Iterator<Item = &RowState> {
        self.0.iter().filter_map(move |rows| rows.get(key))
    }

    fn has_entry(&self, key: &Key, version: Version) -> bool {
        self.list_rows(key).any(|row| row.entry.is_some_and(|entry| entry.version == version))
    }

    fn is_decodable(&self, key: &Key, version: Version) -> bool {
        let fragments = self.list_rows(key).flat_map(|row| &row.fragments);
        let own = fragments.filter(|fragment| fragment.write_id == version.write_id);
        BTreeSet::from_iter(own.map(|fragment| fragment.index)).len() >= DATA_FRAGMENT_COUNT
    }

    /// Checks the `record` of `key` after its loss is closed.
    fn check_key(
        &self,
        cluster: &Cluster,
        key: &Key,
        record: Option<&Record>,
        exported: &[ArchivedWrite],
    ) -> Result<(), Violation> {
        let writes = cluster.list_writes(key);
        let acknowledged = writes.iter().filter_map(|write| Some((write.acknowledged?.1, write)));
        if let Some(record) = record {
            let has_value = writes.iter().any(|write| {
                write.value.as_ref() == Some(&record.value)
                    && write.acknowledged.is_none_or(|(_, version)| version == record.version)
            });
            if !has_value {
                let detail = format!("no write of {key:?} has the merged {record:?}");
                return Err(ViolationKind::WrongValue.with_detail(detail));
            }
            let mut versions = acknowledged.clone().map(|(version, _)| version);
            if let Some(version) = versions.find(|x| *x > record.version && self.has_entry(key, *x))
            {
                let detail = format!("the merge of {record:?} has undone version {version}");
                return Err(ViolationKind::StaleRead.with_detail(detail));
            }
        }
        let Some((version, last)) = acknowledged.max_by_key(|(version, _)| *version) else {
            return Ok(());
        };
        let may_be_deleted = last.value.is_none()
            || writes.iter().any(|write| write.value.is_none() && write.acknowledged.is_none());
        if may_be_deleted || !self.has_entry(key, version) || !self.is_decodable(key, version) {
            return Ok(());
        }
        let is_exported = |write: &ArchivedWrite| write.key == *key && write.value == last.value;
        let counter = match record {
            Some(record) if record.version >= version => "operator.readable_survivors",
            _ if exported.iter().any(is_exported) => "operator.exportable_survivors",
            _ => {
                let detail = format!("a declaration has destroyed version {version} of {key:?}");
                return Err(ViolationKind::MissingKey.with_detail(detail));
            }
        };
        cluster.add_to_counter(counter, 1);
        Ok(())
    }

    /// Checks the lost `keys` after the closure, and returns those that have a value. Its reads stay out of
    /// the history, because a merged value may be older than a write whose holders are all lost.
    pub async fn check_merged_keys(
        &self,
        recovery: &Recovery<'_>,
        keys: Vec<Key>,
    ) -> Result<Vec<Key>, Violation> {
        let (cluster, mut present_keys) = (recovery.cluster, Vec::new());
        let export = async || {
            let writes = cluster.list_archived_writes(cluster.choose_running_peer()).await;
            writes.map_err(|error| error.to_string())
        };
        let exported = recovery.retry_check("export", export).await?;
        for key in keys {
            let read = async || {
                let (key, timeout) = (key.clone(), cluster.get_options().request_timeout);
                let get = async move |node: Node| node.get(key, timeout).await;
                let record = cluster.run_request(cluster.choose_running_peer(), "get", get).await;
                record.map_err(|error| error.to_string())
            };
            let record = recovery.retry_check("get", read).await?;
            self.check_key(cluster, &key, record.as_ref(), &exported)?;
            present_keys.extend(record.map(|_| key));
        }
        Ok(present_keys)
    }
}
