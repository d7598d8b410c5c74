//! The checks that decide whether a run passed.

mod archives;
mod conditions;
mod descriptors;
mod durability;
mod fragments;
mod full_network;
mod linearizability;
mod loss;
mod progress;
mod recovery;
mod retention;
mod scan;
mod spares;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use descriptors::DescriptorChecker;
use dorado_core::Key;
pub(crate) use durability::{
    check_durable_fragments, check_store_opens, read_stored_row, read_stored_rows,
};
pub use fragments::{FragmentAccount, FragmentLedger};
pub use full_network::{Fill, check_deletion_frees_space, check_full_network};
use linearizability::{KeyHistory, Observation};
pub use loss::check_loss_recovery;
pub use progress::{
    SteadyLoad, check_idle_traffic, check_leave, check_repair_under_load,
    check_repair_without_sources, check_slow_peers,
};
pub use recovery::check_recovery;
pub(crate) use retention::check_cutoffs_permitted;
pub use spares::check_spares;

use crate::{History, Violation, ViolationKind};

/// Checks every scan's form, and that each key is linearizable.
///
/// A scan counts as one read of every key that it covered: a key that it omitted outside its
/// `missing` intervals is a read that answered "absent".
pub fn check_history(history: &History) -> Result<(), Violation> {
    let mut keys = BTreeMap::<&Key, KeyHistory<'_>>::new();
    for write in &history.writes {
        keys.entry(&write.key).or_default().writes.extend((!write.is_rejected).then_some(write));
    }
    for rejection in &history.rejections {
        keys.entry(&rejection.key).or_default().rejections.push(rejection);
    }
    for base in &history.absent_bases {
        keys.entry(&base.key).or_default().absent_bases.push(base);
    }
    for get in &history.gets {
        let record = get.record.as_ref();
        if let Some(record) = record.filter(|record| record.key != get.key) {
            let detail = format!("get #{} of {:?} returned {:?}", get.invoked, get.key, record.key);
            return Err(ViolationKind::WrongValue.with_detail(detail));
        }
        let (invoked, returned) = (get.invoked, get.returned);
        let read = Observation { operation: "get", invoked, returned, record, has_value: true };
        keys.entry(&get.key).or_default().reads.push(read);
    }
    for scan in &history.scans {
        scan::check_scan_form(scan)?;
        scan::add_scan_observations(scan, &mut keys);
    }
    keys.iter_mut().try_for_each(|(key, key_history)| {
        let expiry = key_history.remove_expired_reads(key, history);
        expiry.and_then(|()| key_history.check_linearizable()).map_err(|violation| {
            violation.kind.with_detail(format!("key {key:?}: {}", violation.detail))
        })
    })
}
