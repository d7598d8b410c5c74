//! Runs the target that `DORADO_FUZZ_TARGET` names under libFuzzer.
//!
//! It also prints the most CPU time that one input has taken on the thread of the peer.

#![no_main]

use std::sync::{
    LazyLock,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use dorado_fuzz::{TARGETS, Target, find_target};
use rustix::time::{ClockId, clock_gettime};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("DORADO_FUZZ_TARGET").unwrap_or_default();
    find_target(&name).unwrap_or_else(|| {
        let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
        eprintln!("DORADO_FUZZ_TARGET is {name:?}, expected one of: {}", names.join(", "));
        std::process::exit(2)
    })
});

static MAX_CPU_TIME_MS: AtomicI64 = AtomicI64::new(0);

fn read_cpu_time_ms() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1000 + time.tv_nsec / 1_000_000
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let start_ms = read_cpu_time_ms();
    (TARGET.check_input)(input);
    let cpu_time_ms = read_cpu_time_ms() - start_ms;
    if cpu_time_ms > MAX_CPU_TIME_MS.fetch_max(cpu_time_ms, Relaxed) {
        eprintln!(
            "slowest input: {cpu_time_ms} ms for b\"{:.200}\"",
            input.escape_ascii().to_string()
        );
    }
});
