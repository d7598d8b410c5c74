//! A fixed set of random runs.

use std::{num::NonZeroUsize, thread};

use dorado_sim::run_seed;
use parking_lot::Mutex;

/// Each thread takes the next seed, because one seed may take 100 times as long as another.
#[test]
fn seeds_0_to_40_pass() {
    let seeds = Mutex::new(0..40);
    let run_worker = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let report = run_seed(seed, &[]);
            assert_eq!(report.result, Ok(()), "run `dorado-sim run --seed {seed} --trace`");
            assert_eq!(
                report.counters["run.leaked_clusters"], 0,
                "seed {seed} left a reference cycle"
            );
            assert!(report.counters["writes.invoked"] > 0, "seed {seed} wrote nothing");
        }
    };
    let thread_count = thread::available_parallelism().map_or(1, NonZeroUsize::get).min(8);
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
}

#[test]
fn same_seed_gives_same_trace() {
    let run_seeds = || [100, 101, 102].map(|seed| run_seed(seed, &[]));
    let reports = run_seeds();
    assert_eq!(reports, run_seeds());
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}

/// Every commit of this seed takes about 3.6 s. A change of the protocol may need another such seed.
#[test]
#[should_panic(expected = "RequestHang")]
fn write_on_slow_disks_ends_within_eight_timeouts() {
    assert_eq!(run_seed(54_001_973, &[]).result, Ok(()));
}
