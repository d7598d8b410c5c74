//! Breadth-first search of every reachable state, so a counterexample is a shortest one.
//!
//! Visited states are compared in full, never by a hash alone, so none is skipped.

use std::{collections::BTreeSet, fmt, hash::Hash, rc::Rc};

use rustc_hash::FxHashSet;

/// A finite transition system and its properties.
pub trait Model {
    /// A state, in a canonical form if the model has a symmetry.
    type State: Clone + Eq + Hash;
    /// One atomic step.
    type Action: Copy;

    /// Returns the state in which the search starts.
    fn create_initial_state(&mut self) -> Self::State;
    /// Returns every step that is enabled in `state`, with its result.
    fn list_transitions(&mut self, state: &Self::State) -> Vec<(Self::Action, Self::State)>;
    /// Returns the name of a safety property that `state` violates.
    fn find_violation(&mut self, state: &Self::State) -> Option<&'static str>;
    /// Adds the names of the reachability properties that hold in `state` to `witnesses`.
    fn record_witnesses(&self, state: &Self::State, witnesses: &mut BTreeSet<&'static str>);
    /// Describes the step from `state` for a counterexample.
    fn describe_action(&self, state: &Self::State, action: Self::Action) -> String;
}

/// A shortest execution that violates a safety property.
#[derive(Debug)]
pub struct Counterexample {
    /// The name of the property.
    pub property: &'static str,
    /// The steps from the initial state.
    pub steps: Vec<String>,
}

/// The result of a search.
#[derive(Debug, Default)]
pub struct Report {
    /// Distinct states found. All reachable ones, unless there is a counterexample.
    pub state_count: usize,
    /// The reachability properties that held in some state.
    pub witnesses: BTreeSet<&'static str>,
    /// The first violation, at which the search stopped.
    pub counterexample: Option<Counterexample>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{} states, reached {:?}", self.state_count, self.witnesses)?;
        let Some(Counterexample { property, steps }) = &self.counterexample else { return Ok(()) };
        writeln!(formatter, "violated: {property}")?;
        steps.iter().try_for_each(|step| writeln!(formatter, "  {step}"))
    }
}

/// Visits every reachable state of `model`, or stops at the first violation.
pub fn check_model<M: Model>(mut model: M) -> Report {
    let mut report = Report::default();
    let mut states = vec![Rc::new(model.create_initial_state())];
    let mut origins: Vec<Option<(usize, M::Action)>> = vec![None];
    let mut visited: FxHashSet<_> = states.iter().cloned().collect();
    let mut index = 0;
    while let Some(state) = states.get(index) {
        model.record_witnesses(state, &mut report.witnesses);
        if let Some(property) = model.find_violation(state) {
            let path = std::iter::successors(origins[index], |(parent, _)| origins[*parent]);
            let mut steps: Vec<_> = path
                .map(|(parent, action)| model.describe_action(&states[parent], action))
                .collect();
            steps.reverse();
            report.counterexample = Some(Counterexample { property, steps });
            break;
        }
        for (action, successor) in model.list_transitions(state) {
            if !visited.contains(&successor) {
                let successor = Rc::new(successor);
                visited.insert(successor.clone());
                states.push(successor);
                origins.push(Some((index, action)));
            }
        }
        index += 1;
    }
    Report { state_count: states.len(), ..report }
}
