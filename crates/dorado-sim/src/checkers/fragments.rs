//! Accounts for the fragments of acknowledged values on the disks, so that a value that failures have
//! destroyed differs from one that a peer has released.

use std::collections::BTreeMap;

use dorado_core::{Key, SlotSet, WriteId, quorum::STORE_QUORUM};

use crate::{Cluster, Violation, ViolationKind};

/// The fragment indexes of each write that the disks of the running peers have had.
#[derive(Default)]
pub struct FragmentLedger {
    /// The acknowledged writes. None of their keys may be written again.
    accounts: BTreeMap<(Key, WriteId), FragmentAccount>,
}

/// What has become of the fragments of one acknowledged value.
#[derive(Clone, Debug, Default)]
pub struct FragmentAccount {
    /// The indexes on running peers at the last audit.
    pub stored_indexes: SlotSet,
    /// For each audit at which a destroyed peer had the last copy of an index, how many were left.
    pub remaining_counts: Vec<usize>,
}

type StoredIndexes = BTreeMap<(Key, WriteId), SlotSet>;

fn read_stored_indexes(cluster: &Cluster, peers: &[usize]) -> StoredIndexes {
    let mut indexes = StoredIndexes::new();
    for &peer in peers {
        for (key, row) in cluster.read_durable_rows(peer) {
            for fragment in row.fragments {
                let entry = indexes.entry((key.clone(), fragment.write_id));
                entry.or_default().insert(fragment.index.into());
            }
        }
    }
    indexes
}

impl FragmentLedger {
    /// Starts the account of a write that has just been acknowledged.
    pub fn record_write(&mut self, key: Key, write_id: WriteId) {
        self.accounts.insert((key, write_id), FragmentAccount::default());
    }

    /// Iterates over the keys and their accounts.
    pub fn list_accounts(&self) -> impl Iterator<Item = (&Key, &FragmentAccount)> {
        self.accounts.iter().map(|((key, _), account)| (key, account))
    }

    /// Fails if an index that the last audit found is neither on a running peer nor on one of
    /// `destroyed_peers`, which have stopped for good since then. Also fails if a write since then has
    /// fewer than 12 indexes on those peers.
    ///
    /// A peer cannot know of a failure at once, and its deletions need a commit. So the last of
    /// those peers must have stopped a while ago.
    pub fn audit_disks(
        &mut self,
        cluster: &Cluster,
        destroyed_peers: &[usize],
    ) -> Result<(), Violation> {
        let surviving = read_stored_indexes(cluster, &cluster.list_running_peers());
        let destroyed = read_stored_indexes(cluster, destroyed_peers);
        let mut result = Ok(());
        for (write, account) in &mut self.accounts {
            let [surviving, destroyed] =
                [&surviving, &destroyed].map(|all| all.get(write).copied().unwrap_or_default());
            let released = account.stored_indexes - surviving - destroyed;
            if !released.is_empty() {
                result = Err(ViolationKind::NotDurable.with_detail(format!(
                    "key {:?}: running peers have deleted the last copies of fragments {released:?}",
                    write.0
                )));
            }
            if account.stored_indexes.is_empty() && (surviving | destroyed).len() < STORE_QUORUM {
                result = Err(ViolationKind::NotDurable.with_detail(format!(
                    "key {:?} was acknowledged with only the fragments {:?}",
                    write.0,
                    surviving | destroyed
                )));
            }
            account.stored_indexes = surviving;
            if !(destroyed - surviving).is_empty() {
                account.remaining_counts.push(surviving.len());
            }
        }
        result
    }
}
