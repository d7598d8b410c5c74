//! Checks rows under reconfiguration. Each test searches one configuration completely, and then
//! requires a counterexample in the same configuration for each rule that it breaks.

mod fragments;
mod large;
mod merge;
mod partitions;
mod purge;
mod recovery;
mod retention;
mod scans;
mod spares;
mod splits;
mod writes;

use dorado_core::Direction::{Forward, Reverse};
use dorado_model::{
    cluster::{
        Change::*,
        ClusterModel, Configuration, DECODABLE,
        Event::{self, *},
        LINEARIZABLE,
        Maintenance::*,
        Mutation::{self, *},
        Quorums, RECOVERABLE, SCRIPT_FINISHED, SPARE_PEER,
    },
    search::check_model,
};

const THREE_SLOTS: Quorums = Quorums::new(3);
const FOUR_SLOTS: Quorums = Quorums::new(4);
const BASE: Configuration = Configuration {
    quorums: THREE_SLOTS,
    initial_key_count: 0,
    tracks_fragments: false,
    page_entry_limit: 8,
    allows_timeouts: false,
    script: &[],
    maintenance: &[],
    mutation: None,
};
const FRAGMENTS: Configuration = Configuration { tracks_fragments: true, ..BASE };
const REPLACE: Event = Decide(0, Replace(SPARE_PEER));
const RETURN: Event = Decide(0, Replace(0));
const PURGE: Event = Decide(0, Purge);

fn assert_safe(configuration: Configuration, expected_witnesses: &[&str]) {
    let report = check_model(ClusterModel::new(configuration));
    println!("{report}");
    assert!(report.counterexample.is_none(), "{report}");
    for witness in expected_witnesses.iter().chain([&SCRIPT_FINISHED]) {
        assert!(report.witnesses.contains(witness), "{witness:?} was not reached: {report}");
    }
}

fn assert_violated(configuration: Configuration, expected_property: &str) {
    let report = check_model(ClusterModel::new(configuration));
    println!("{:?}, {:?}: {report}", configuration.mutation, configuration.quorums);
    let property = report.counterexample.map(|counterexample| counterexample.property);
    assert_eq!(property, Some(expected_property), "{configuration:?}");
}

fn assert_mutations_violate(configuration: Configuration, mutations: &[Mutation], property: &str) {
    for mutation in mutations {
        assert_violated(Configuration { mutation: Some(*mutation), ..configuration }, property);
    }
}
