//! Divides the cores between the store and the load generator.

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// Threads of the load generator when it shares its cores with the store.
const SHARED_THREAD_COUNT: usize = 4;

/// The cores of the load generator.
#[derive(Clone, Copy)]
pub struct GeneratorCores {
    cores: CpuSet,
    /// The number of its threads.
    pub thread_count: usize,
}

fn collect_cores(indexes: &[usize]) -> CpuSet {
    let mut cores = CpuSet::new();
    indexes.iter().for_each(|&index| cores.set(index));
    cores
}

impl GeneratorCores {
    /// Confines this process, and so every process that it starts, to its first `store_core_count`
    /// cores. Returns the others.
    pub fn reserve(store_core_count: Option<usize>) -> Result<GeneratorCores> {
        let cores = sched_getaffinity(None)?;
        let Some(store_core_count) = store_core_count else {
            return Ok(GeneratorCores { cores, thread_count: SHARED_THREAD_COUNT });
        };
        let indexes: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&index| cores.is_set(index)).collect();
        ensure!(
            (1..indexes.len()).contains(&store_core_count),
            "--store-cores is {store_core_count}, expected at least 1 and less than the {} available cores",
            indexes.len()
        );
        let (store_indexes, generator_indexes) = indexes.split_at(store_core_count);
        for thread in std::fs::read_dir("/proc/self/task")? {
            let thread_id = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
            sched_setaffinity(thread_id, &collect_cores(store_indexes))?;
        }
        Ok(GeneratorCores {
            cores: collect_cores(generator_indexes),
            thread_count: generator_indexes.len(),
        })
    }

    /// Moves the calling thread to these cores.
    pub fn move_thread(&self) -> Result<()> {
        Ok(sched_setaffinity(None, &self.cores)?)
    }
}
