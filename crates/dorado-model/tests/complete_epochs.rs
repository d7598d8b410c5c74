//! When Sync may leave out an entry that only demoted holders have, although its other sources are no quorum.
//!
//! One write is proposed at any epochs on 4 holders, of which 3 are a quorum. Holders adopt epochs one by one,
//! restart and run Sync, and one disk may be rolled back unnoticed. Any holder may count as demoted.

#![cfg(test)]

use std::collections::BTreeSet;

use dorado_core::{
    Epoch,
    register::{Ballot, is_never_chosen},
};
use dorado_model::search::{Model, Report, check_model};

const HOLDER_COUNT: usize = 4;
const QUORUM_SIZE: usize = 3;
const LAST_EPOCH: Epoch = 3;
const KEEPS_CHOSEN_ENTRY: &str =
    "Sync copies an entry that is or will be chosen at an earlier epoch";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A stand-in raises its complete epoch when it adopts a descriptor.
    RaiseWithoutSync,
    /// A disk counts as complete for the epoch that it has adopted.
    IncludeOwnEpoch,
    /// The complete disks need not overlap every quorum.
    RequireFewerHolders,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Accept,
    Adopt,
    Restart,
    BackUp,
    RollBack,
    /// Has a bit for each source, and for each of them whose entry is left out.
    Sync {
        source_mask: u8,
        excluded_mask: u8,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    epoch: Epoch,
    complete_epoch: Epoch,
    /// The epoch of the entry's ballot.
    entry_epoch: Option<Epoch>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    disks: [Disk; HOLDER_COUNT],
    /// For a stand-in, the first epoch that can name its incarnation.
    entry_epochs: [Option<Epoch>; HOLDER_COUNT],
    /// A copy of the first disk.
    backup: Option<Disk>,
    has_rolled_back: bool,
    /// The highest epoch that has been decided, which no rollback lowers.
    decided_epoch: Epoch,
    /// For each epoch, a bit for every holder that has accepted the entry.
    accept_masks: [u8; LAST_EPOCH as usize + 1],
    /// True if the last step was a Sync that left out an entry.
    has_excluded_entry: bool,
    has_lost_entry: bool,
}

struct SyncModel(Option<Mutation>);

fn list_indexes(mask: u8) -> impl Iterator<Item = usize> + Clone {
    (0..HOLDER_COUNT).filter(move |index| mask >> index & 1 == 1)
}

impl State {
    /// Returns true if a quorum has accepted the entry at `epoch`, or still can.
    fn may_choose(&self, epoch: Epoch) -> bool {
        let acceptors = (0..HOLDER_COUNT).filter(|&index| {
            self.accept_masks[epoch as usize] >> index & 1 == 1
                || self.disks[index].epoch <= epoch && self.entry_epochs[index] <= Some(epoch)
        });
        acceptors.count() >= QUORUM_SIZE
    }

    /// Returns the canonical form of this state, in which only the first holder has an identity.
    fn sort_holders(self) -> State {
        let mut order: [usize; HOLDER_COUNT] = std::array::from_fn(|index| index);
        order[1..].sort_by_key(|&index| {
            let accepts = self.accept_masks.map(|mask| mask >> index & 1);
            (self.disks[index], self.entry_epochs[index], accepts)
        });
        let permute_mask =
            |mask: u8| order.iter().enumerate().map(|(new, old)| (mask >> old & 1) << new).sum();
        State {
            disks: order.map(|index| self.disks[index]),
            entry_epochs: order.map(|index| self.entry_epochs[index]),
            accept_masks: self.accept_masks.map(permute_mask),
            ..self
        }
    }
}

impl SyncModel {
    fn sync_holder(
        &self,
        state: &mut State,
        index: usize,
        sources: u8,
        excluded: u8,
    ) -> Option<()> {
        let epoch = state.disks[index].epoch;
        let list_disks = |mask| list_indexes(mask).map(|source| state.disks[source]);
        let find_highest = |mask| list_disks(mask).filter_map(|disk| disk.entry_epoch).max();
        (state.entry_epochs[index]? <= epoch).then_some(())?;
        list_disks(sources).all(|disk| disk.epoch == epoch).then_some(())?;
        let copied = find_highest(sources & !excluded);
        let omitted = find_highest(sources).filter(|highest| Some(*highest) > copied);
        if let Some(epoch) = omitted {
            let offset = Epoch::from(self.0 == Some(Mutation::IncludeOwnEpoch));
            let epochs = list_disks(sources & !excluded).map(|disk| disk.complete_epoch + offset);
            let shortfall = usize::from(self.0 == Some(Mutation::RequireFewerHolders));
            let overlap_count = HOLDER_COUNT - QUORUM_SIZE + 1 - shortfall;
            is_never_chosen(Ballot { epoch, round: 1 }, epochs, overlap_count).then_some(())?;
        }
        state.has_excluded_entry = omitted.is_some();
        state.has_lost_entry = copied.is_none() && (1..epoch).any(|epoch| state.may_choose(epoch));
        state.disks[index] = Disk { epoch, complete_epoch: epoch, entry_epoch: copied };
        state.entry_epochs[index] = None;
        Some(())
    }

    fn apply_action(&self, mut state: State, action: Action, index: usize) -> Option<State> {
        let is_synced = state.entry_epochs[index].is_none();
        let next_epoch = state.decided_epoch + 1;
        state.has_excluded_entry = false;
        let disk = &mut state.disks[index];
        match action {
            Action::Accept if is_synced && disk.epoch < LAST_EPOCH => {
                disk.entry_epoch = Some(disk.epoch);
                state.accept_masks[disk.epoch as usize] |= 1 << index;
            }
            Action::Adopt if disk.epoch < LAST_EPOCH => {
                disk.epoch += 1;
                state.decided_epoch = state.decided_epoch.max(disk.epoch);
                if is_synced || self.0 == Some(Mutation::RaiseWithoutSync) {
                    disk.complete_epoch = disk.epoch;
                }
            }
            Action::Restart if is_synced && next_epoch <= LAST_EPOCH => {
                state.entry_epochs[index] = Some(next_epoch)
            }
            Action::BackUp if index == 0 && state.backup.is_none() && !state.has_rolled_back => {
                state.backup = Some(*disk)
            }
            Action::RollBack if index == 0 && next_epoch <= LAST_EPOCH => {
                (*disk, state.has_rolled_back) = (state.backup.take()?, true);
                state.entry_epochs[index] = Some(next_epoch);
            }
            Action::Sync { source_mask, excluded_mask } => {
                self.sync_holder(&mut state, index, source_mask, excluded_mask)?
            }
            _ => return None,
        }
        // No incarnation can be named any more.
        if state.decided_epoch == LAST_EPOCH {
            (state.backup, state.has_rolled_back) = (None, true);
        }
        Some(state.sort_holders())
    }
}

impl Model for SyncModel {
    type State = State;
    type Action = (Action, usize);

    fn create_initial_state(&mut self) -> State {
        State {
            disks: [Disk { epoch: 1, complete_epoch: 1, entry_epoch: None }; HOLDER_COUNT],
            entry_epochs: [None; HOLDER_COUNT],
            backup: None,
            accept_masks: Default::default(),
            has_rolled_back: false,
            decided_epoch: 1,
            has_lost_entry: false,
            has_excluded_entry: false,
        }
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(Self::Action, State)> {
        use Action::*;
        let mut actions = vec![Accept, Adopt, Restart, BackUp, RollBack];
        let masks = || 0..1_u8 << HOLDER_COUNT;
        for source_mask in masks().filter(|mask| mask.count_ones() as usize == QUORUM_SIZE) {
            let subsets = masks().filter(|mask| mask & !source_mask == 0 && *mask != source_mask);
            actions.extend(subsets.map(|excluded_mask| Sync { source_mask, excluded_mask }));
        }
        let steps = (0..HOLDER_COUNT).flat_map(|index| actions.iter().map(move |x| (*x, index)));
        steps
            .filter_map(|step| Some((step, self.apply_action(state.clone(), step.0, step.1)?)))
            .collect()
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        state.has_lost_entry.then_some(KEEPS_CHOSEN_ENTRY)
    }

    fn record_witnesses(&self, state: &State, witnesses: &mut BTreeSet<&'static str>) {
        witnesses.extend(state.has_excluded_entry.then_some("entry left out"));
    }

    fn describe_action(&self, _: &State, (action, index): Self::Action) -> String {
        format!("{action:?} on holder {index}")
    }
}

fn run_model(mutation: Option<Mutation>) -> Report {
    let report = check_model(SyncModel(mutation));
    println!("{mutation:?}: {report}");
    report
}

#[test]
fn sync_leaves_out_no_chosen_entry() {
    let report = run_model(None);
    assert!(report.counterexample.is_none(), "{report}");
    assert!(report.witnesses.contains("entry left out"), "{report}");
}

#[test]
fn each_mutation_leaves_out_a_chosen_entry() {
    use Mutation::*;
    for mutation in [RaiseWithoutSync, IncludeOwnEpoch, RequireFewerHolders] {
        assert!(run_model(Some(mutation)).counterexample.is_some(), "{mutation:?}");
    }
}
