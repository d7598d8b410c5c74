//! A peer's directory, which is shown descriptors in any order and any number of times.
//!
//! The descriptors are those of a split, a later epoch of one child, a merge, a second split at
//! another key, a declared loss of one part, and two partitions of which one splits by key.

use std::{collections::BTreeSet, sync::Arc};

use dorado_core::{
    Descriptor, Direction, Key, Rectangle,
    range_map::RangeMap,
    reconfiguration::{Successor, merge_ranges},
};

use crate::{
    descriptors::{create_descriptor, describe_descriptor},
    search::Model,
};

/// Safety: a key's route is the highest epoch shown for it, and it has none if none was shown.
pub const HIGHEST_EPOCH_WINS: &str = "each key's route has the highest published epoch";

/// Keys of both partitions between each two bounds.
const PROBED_KEYS: [&str; 9] = ["a", "g", "h", "i", "m", "n", "t", "u", "v"];

/// The directory, and what it has been shown.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    pieces: Vec<(Rectangle, Arc<Descriptor>)>,
    shown_indexes: BTreeSet<usize>,
}

impl State {
    fn create_directory(&self) -> RangeMap<Arc<Descriptor>> {
        let mut directory = RangeMap::default();
        self.pieces.iter().for_each(|(keys, value)| directory.insert(keys.clone(), value.clone()));
        directory
    }
}

/// The transition system.
pub struct PublicationModel {
    descriptors: Vec<Arc<Descriptor>>,
    keeps_last_published: bool,
}

impl PublicationModel {
    /// `keeps_last_published` breaks the rule: a descriptor then replaces newer ones too.
    pub fn new(keeps_last_published: bool) -> PublicationModel {
        let mut all = vec![Arc::new(create_descriptor(Rectangle::default(), 0))];
        all.extend(Successor::new(&all[0]).finish(&["m".into()]).successors);
        all.extend(Successor::new(&all[2]).finish(&[]).successors);
        all.extend(merge_ranges(&all[1], &all[3]).expect("the holders are equal").successors);
        all.extend(Successor::new(&all[4]).finish(&["f".into()]).successors);
        all.push(Arc::new(create_descriptor(all[1].get_rectangle(), 1)));
        let halves =
            Successor::new(&all[6]).finish_with_parts(&[], |_| (all[6].activity, 1)).successors;
        all.extend(Successor::new(&halves[0]).finish(&["s".into()]).successors);
        all.extend(halves);
        PublicationModel { descriptors: all, keeps_last_published }
    }
}

impl Model for PublicationModel {
    type State = State;
    type Action = usize;

    fn create_initial_state(&mut self) -> State {
        State::default()
    }

    fn list_transitions(&mut self, state: &State) -> Vec<(usize, State)> {
        let publish_descriptor = |(index, descriptor): (usize, &Arc<Descriptor>)| {
            let mut directory = state.create_directory();
            let rectangles = match self.keeps_last_published {
                true => vec![descriptor.get_rectangle()],
                false => directory.find_outdated_parts(descriptor),
            };
            rectangles.into_iter().for_each(|keys| directory.insert(keys, descriptor.clone()));
            let pieces =
                directory.iter().map(|piece| (piece.rectangle.clone(), piece.value.clone()));
            let shown_indexes = state.shown_indexes.iter().copied().chain([index]).collect();
            (index, State { pieces: pieces.collect(), shown_indexes })
        };
        self.descriptors.iter().enumerate().map(publish_descriptor).collect()
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let directory = state.create_directory();
        let is_correct = |key: Key| {
            let shown = state.shown_indexes.iter().map(|index| &self.descriptors[*index]);
            let expected =
                shown.filter(|shown| shown.contains_key(&key)).max_by_key(|shown| shown.epoch);
            [Direction::Forward, Direction::Reverse].into_iter().all(|direction| {
                directory
                    .find_leading(&Rectangle::from_key(&key), direction)
                    .map(|piece| &piece.value)
                    == expected
            })
        };
        (!PROBED_KEYS.map(Key::from).into_iter().all(is_correct)).then_some(HIGHEST_EPOCH_WINS)
    }

    fn record_witnesses(&self, state: &State, witnesses: &mut BTreeSet<&'static str>) {
        let is_partial =
            state.pieces.iter().any(|(keys, descriptor)| *keys != descriptor.get_rectangle());
        witnesses.extend(is_partial.then_some("partly superseded descriptor"));
    }

    fn describe_action(&self, _state: &State, index: usize) -> String {
        format!("publish {}", describe_descriptor(&self.descriptors[index]))
    }
}
