//! `dorado mirror`: keeps Parquet files equal to the network.
//!
//! The key space is divided into chunks of about 2,000 keys, each with the digest that it had when it
//! was fetched. A run compares those, divides each sequence of changed chunks anew, and fetches it.
//! Files are written before the state that describes them, so an interrupted run only repeats work.

mod chunk;
mod continuity;
mod fetch;
mod files;
mod pending_hashes;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    pin::pin,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use self::{
    chunk::{Chunks, RowCounts},
    continuity::Continuity,
    fetch::{FetchedChunk, fetch_chunks, list_generations, read_digest, sample_versions},
    files::MirrorFiles,
};
use super::{
    Target,
    retry::RetryingClient,
    scan::{INCOMPLETE_EXIT_CODE, report_missing_intervals},
};
use crate::{
    files::{create_directory, open_or_create_file, read_json_if_present, replace_file},
    terminal::print_json,
};

const STATE_FILE_NAME: &str = "mirror.json";
const LOCK_FILE_NAME: &str = "mirror.lock";
const STATE_VERSION: u32 = 2;
const CONCURRENT_COMPARISON_COUNT: usize = 16;
/// How often a long run saves its progress.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// The arguments of `mirror`.
#[derive(Debug, clap::Args)]
pub struct MirrorArguments {
    /// The directory of the files. It is created if it is absent
    directory: PathBuf,
    /// Also remove and replace the rows that a loss, a restore or the retention policy may have taken
    /// from the network. The mirror may be their only copy
    #[arg(long)]
    prune: bool,
    #[command(flatten)]
    target: Target,
}

/// The contents of [`STATE_FILE_NAME`].
#[derive(Serialize, Deserialize)]
struct State {
    version: u32,
    /// The public root key of the network of the last run.
    network: String,
    #[serde(default)]
    generations: KnownGenerations,
    #[serde(default)]
    continuity: Continuity,
    /// The hash of each file, by the prefix of its keys.
    file_hashes: BTreeMap<String, String>,
    chunks: Chunks,
}

/// The generations of the first ranges at the last run. A loss replaces only those of its own ranges.
#[derive(Serialize, Deserialize)]
struct KnownGenerations(BTreeSet<u32>);

impl Default for KnownGenerations {
    fn default() -> Self {
        KnownGenerations(BTreeSet::from([0]))
    }
}

impl KnownGenerations {
    /// Returns true if `found` has no known generation, as in a network that was initialized again.
    fn replace_generations(&mut self, found: BTreeSet<u32>) -> bool {
        std::mem::replace(&mut self.0, found).is_disjoint(&self.0)
    }
}

#[derive(Default, Serialize)]
struct Report {
    complete: bool,
    fetched_count: u64,
    #[serde(flatten)]
    changes: RowCounts,
    /// The rows of the whole mirror that differ from the network, and are not pruned.
    kept_count: u64,
}

struct Mirror {
    state_path: PathBuf,
    state: State,
    files: MirrorFiles,
    should_prune: bool,
    report: Report,
}

/// Updates the mirror, and prints the counts of its changes.
pub async fn run_mirror(arguments: MirrorArguments) -> anyhow::Result<ExitCode> {
    let client = RetryingClient::connect(&arguments.target).await?;
    let network = read_digest(&client, "0", Some("0")).await?.network;
    let directory = std::path::absolute(&arguments.directory)?;
    create_directory(&directory)?;
    let lock = open_or_create_file(&directory.join(LOCK_FILE_NAME))?;
    lock.try_lock()
        .with_context(|| format!("another mirror is updating {}", directory.display()))?;
    let mut mirror = Mirror::open(directory, network.clone(), arguments.prune)?;
    let result = mirror.update(&client, &network).await;
    mirror.save()?;
    result.context("the mirror is only partly updated; run the command again")?;

    let Mirror { mut report, state, .. } = mirror;
    report.kept_count = state.chunks.count_kept_rows();
    if report.kept_count > 0 {
        eprintln!(
            "note: {} rows were kept that the network lacks or has with other values, after a loss, a \
             restore or an expiry; `dorado import` restores those that have not expired, and --prune gives them up",
            report.kept_count
        );
    }
    print_json(&report)?;
    Ok(if report.complete { ExitCode::SUCCESS } else { INCOMPLETE_EXIT_CODE.into() })
}

/// Opens the mirror in `directory`, and returns the start of each chunk that a run would compare.
pub fn open_chunks(directory: PathBuf, network: String) -> anyhow::Result<Vec<String>> {
    let digests = Mirror::open(directory, network, false)?.state.chunks.list_digests();
    Ok(digests.into_iter().map(|(start, ..)| start).collect())
}

impl Mirror {
    fn open(directory: PathBuf, network: String, should_prune: bool) -> anyhow::Result<Mirror> {
        let state_path = directory.join(STATE_FILE_NAME);
        let mut state = read_json_if_present(&state_path)?.unwrap_or_else(|| State {
            version: STATE_VERSION,
            network: String::new(),
            generations: KnownGenerations::default(),
            continuity: Continuity::default(),
            file_hashes: BTreeMap::new(),
            chunks: Chunks::default(),
        });
        ensure!(
            (1..=STATE_VERSION).contains(&state.version),
            "{} has version {}, expected 1 to {STATE_VERSION}",
            state_path.display(),
            state.version
        );
        state.version = STATE_VERSION;
        ensure!(
            state.chunks.has_first_chunk(),
            "{} is damaged, as no chunk starts at the empty key: remove it, which loses no row",
            state_path.display()
        );
        let (files, changed_prefixes) = MirrorFiles::open(directory, &state.file_hashes)?;
        for prefix in &changed_prefixes {
            state.chunks.forget_digests(prefix, files.is_file_replaced(prefix));
        }
        // Whatever another network lacks, it has not deleted.
        if std::mem::replace(&mut state.network, network) != state.network && !files.is_empty() {
            state.chunks.protect_all();
        }
        if should_prune {
            state.chunks.forget_digests_of_kept_rows();
        }
        let report = Report { complete: true, ..Report::default() };
        let mut mirror = Mirror { state_path, state, files, should_prune, report };
        mirror.save()?;
        Ok(mirror)
    }

    async fn update(&mut self, client: &RetryingClient, network: &str) -> anyhow::Result<()> {
        let generations = match list_generations(client, &self.state.generations.0).await? {
            Ok(generations) => generations,
            Err(gaps) => {
                report_missing_intervals("mirror", &gaps);
                self.report.complete = false;
                return Ok(());
            }
        };
        let is_continued = match self.state.continuity.check_network(&client.get_client()).await {
            Ok(is_continued) => is_continued,
            Err(error) => {
                eprintln!(
                    "mirror is incomplete: cannot compare the network with the last run: {error}"
                );
                self.report.complete = false;
                return Ok(());
            }
        };
        if self.state.generations.replace_generations(generations) || is_continued == Some(false) {
            self.state.chunks.protect_all();
        }
        let mut changed = self.compare_chunks(client).await?;
        // A digest covers the versions, so the sample of an unchanged chunk shows that the history continues.
        if is_continued.is_none() && self.state.continuity.is_sample_empty() {
            self.state.chunks.protect_all();
            changed = vec![Default::default()];
        }
        let file_prefixes = self.state.file_hashes.keys().cloned().collect();
        let mut fetched_chunks = pin!(fetch_chunks(client, changed, network, &file_prefixes));
        let mut save_time = Instant::now();
        while let Some(fetched) = fetched_chunks.try_next().await? {
            self.apply_chunk(fetched)?;
            if save_time.elapsed() >= SAVE_INTERVAL {
                self.save()?;
                save_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Returns the intervals of the changed chunks, and fills the sample of versions from the others.
    async fn compare_chunks(
        &mut self,
        client: &RetryingClient,
    ) -> anyhow::Result<Vec<(String, Option<String>)>> {
        let chunks = &self.state.chunks;
        let comparisons: Vec<_> = stream::iter(chunks.list_digests())
            .map(async |(start, end, digest)| {
                let Some(digest) = digest else { return anyhow::Ok(((start, end), None)) };
                let current = read_digest(client, &start, end.as_deref()).await?;
                let is_equal = current.digest.as_ref() == Some(&digest)
                    && current.next_key.is_none()
                    && chunks.knows_losses(&start, &current.closed_losses);
                Ok(((start, end), is_equal.then_some(digest)))
            })
            .buffered(CONCURRENT_COMPARISON_COUNT)
            .try_collect()
            .await?;
        // The last readings of a station are the last to expire.
        for (interval, digest) in comparisons.iter().rev() {
            let continuity = &mut self.state.continuity;
            if let Some(digest) = digest.as_ref().filter(|_| continuity.is_sample_incomplete())
                && let Some(sample) = sample_versions(client, interval, digest).await?
            {
                continuity.add_sample(&sample);
            }
        }
        let mut changed: Vec<(String, Option<String>)> = Vec::new();
        for ((start, end), _) in comparisons.into_iter().filter(|(_, digest)| digest.is_none()) {
            match changed.last_mut() {
                Some((_, last_end)) if last_end.as_ref() == Some(&start) => *last_end = end,
                _ => changed.push((start, end)),
            }
        }
        Ok(changed)
    }

    fn apply_chunk(&mut self, mut fetched: FetchedChunk) -> anyhow::Result<()> {
        self.report.fetched_count += fetched.rows.len() as u64;
        self.report.complete &= fetched.summary.complete;
        report_missing_intervals("mirror", &fetched.summary.missing);
        let rows = std::mem::take(&mut fetched.rows);
        let mut merger = self.state.chunks.start_merge(&fetched, self.should_prune)?;
        self.files.merge_rows(
            &fetched.start,
            fetched.end.as_deref(),
            rows,
            |key, local, remote| merger.merge_row(key, local, remote, &mut self.report.changes),
        )?;
        let merged = merger.finish();
        self.state.chunks.finish_merge(&fetched, merged);
        self.state.continuity.add_sample(&fetched.versions);
        Ok(())
    }

    fn save(&mut self) -> anyhow::Result<()> {
        self.state.file_hashes = self.files.flush()?;
        replace_file(&self.state_path, &serde_json::to_vec(&self.state)?)?;
        self.files.pending_hashes.clear().context("cannot truncate mirror.pending")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_of_the_last_range_of_a_generation_is_no_initialization() {
        let mut known = KnownGenerations::default();
        let runs: [&[u32]; 4] = [&[0, 5], &[5, 7], &[7], &[9]];
        let results = runs.map(|found| known.replace_generations(found.iter().copied().collect()));
        assert_eq!(results, [false, false, false, true]);
    }
}
