//! Row rules against a model that records every event, and region totals against a recount.

use std::collections::{BTreeMap, BTreeSet};

use dorado_core::{
    Entry, Epoch, WriteId,
    row::{RegionSummary, RowState},
};
use proptest::{collection::vec, prelude::*};

use crate::strategies::*;

/// Each variant starts with a write id.
#[derive(Clone, Copy, Debug)]
enum Event {
    AddFragment(u64, u8, Epoch),
    Commit(u64),
    Release(u64),
    RemoveFragment(u64, u8),
    RemovePending(u64, Epoch),
}

fn generate_event() -> impl Strategy<Value = Event> {
    (0..6u8, 1..7u64, 0..2u8, 0..4u64).prop_map(|(kind, write_id, index, epoch)| match kind {
        0 | 1 => Event::AddFragment(write_id, index, epoch),
        2 => Event::Commit(write_id),
        3 => Event::Release(write_id),
        4 => Event::RemoveFragment(write_id, index),
        _ => Event::RemovePending(write_id, epoch),
    })
}

/// Pairs of writes share a counter, and write 4 is a delete.
fn build_write_entry(write_id: u64) -> Entry {
    build_entry(1 + write_id % 3, write_id, (write_id != 4).then_some(&[7; 25]))
}

fn apply_event(row: &mut RowState, event: Event) {
    match event {
        Event::AddFragment(id, index, epoch) => row.add_fragment(WriteId(id), index, 3, epoch),
        Event::Commit(id) => row.commit_entry(build_write_entry(id)),
        Event::Release(id) => row.release_older_versions(build_write_entry(id)),
        Event::RemoveFragment(id, index) => row.remove_fragment(WriteId(id), index),
        Event::RemovePending(id, epoch) => {
            row.remove_pending_fragments(|other| other == WriteId(id), epoch)
        }
    }
}

proptest! {
    #![proptest_config(build_config(1_000))]

    #[test]
    fn a_row_keeps_the_highest_entry_and_every_fragment_that_may_be_read(
        events in vec(generate_event(), 0..30),
    ) {
        let mut row = RowState::default();
        let mut versions = BTreeSet::new();
        // The value is the last stored epoch of a pending fragment, or `None` once it is committed.
        let mut model = BTreeMap::<(u64, u8), Option<Epoch>>::new();
        for event in events {
            apply_event(&mut row, event);
            let get_version = |id| build_write_entry(id).version;
            match event {
                Event::AddFragment(id, index, epoch) => {
                    let stored = model.entry((id, index)).or_insert(Some(epoch));
                    let is_current = versions.last() == Some(&get_version(id));
                    *stored = stored.map(|stored| stored.max(epoch)).filter(|_| !is_current);
                }
                Event::Commit(id) | Event::Release(id) => {
                    versions.insert(get_version(id));
                    model.range_mut((id, 0)..(id + 1, 0)).for_each(|(_, stored)| *stored = None);
                    if let Event::Release(_) = event {
                        model.retain(|key, stored| {
                            stored.is_some() || get_version(key.0) >= get_version(id)
                        });
                    }
                }
                Event::RemoveFragment(id, index) => model.retain(|key, _| *key != (id, index)),
                Event::RemovePending(id, epoch) => {
                    model.retain(|key, stored| {
                        key.0 != id || stored.is_none_or(|stored| stored >= epoch)
                    });
                }
            }
            let expected = versions.last().map(|version| build_write_entry(version.write_id.0));
            prop_assert_eq!(row.entry, expected);
            prop_assert_eq!(row.fragments.len(), model.len());
            for (&(id, index), stored) in &model {
                let fragment = row.fragments[row.find_fragment(WriteId(id), index).unwrap()];
                prop_assert_eq!(fragment.get_version(), stored.is_none().then(|| get_version(id)));
                prop_assert_eq!(fragment.stored_epoch, stored.unwrap_or(0));
            }
        }
        row.discard_entries();
        prop_assert_eq!((row.entry, row.fragments.len()), (None, model.len()));
        prop_assert!(row.fragments.iter().all(|fragment| fragment.get_version().is_none()));
    }

    #[test]
    fn incremental_totals_match_a_recount(
        events in vec((0..4usize, generate_event()), 0..40),
        slot in prop::option::of(0..2u8),
    ) {
        let mut rows: [RowState; 4] = Default::default();
        let mut summary = RegionSummary::default();
        let summarize_row =
            |row: &RowState| RegionSummary::from_row(row.entry.as_ref(), &row.fragments, slot).with_key_bytes(100);
        for (row_index, event) in events {
            summary.subtract_totals(&summarize_row(&rows[row_index]));
            apply_event(&mut rows[row_index], event);
            summary.add_totals(&summarize_row(&rows[row_index]));
        }

        let mut expected = RegionSummary::default();
        for row in rows {
            let write_id = row.get_version().map(|version| version.write_id);
            let own = row.fragments.iter().filter(|fragment| Some(fragment.index) == slot);
            let own_count = own.clone().count() as u64;
            let referenced_count = own.filter(|own| Some(own.write_id) == write_id).count() as u64;
            expected.fragment_bytes += 3 * row.fragments.len() as u64;
            expected.foreign_count += row.fragments.len() as u64 - own_count;
            expected.unreferenced_count += own_count - referenced_count;
            let Some(entry) = row.entry else { continue };
            expected.entry_digest += entry.version.write_id.0;
            expected.entry_count += 1;
            expected.long_key_bytes += 100;
            if entry.is_tombstone {
                expected.tombstone_count += 1;
            } else {
                expected.value_bytes += 25;
                if slot.is_some() && referenced_count == 0 {
                    expected.missing_count += 1;
                    expected.missing_digest += entry.version.write_id.0;
                }
            }
        }
        prop_assert_eq!(summary, expected);
    }
}
