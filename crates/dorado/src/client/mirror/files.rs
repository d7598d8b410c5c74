//! The Parquet files of a mirror: one for each station and month, and one for all other keys.
//!
//! A file is identified by the prefix of its keys, such as `8812/2027-01`, or the empty string.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use bytes::Bytes;
use dorado_readings::split_reading_key;
use dorado_tables::{
    export::{ExportFormat, create_exporter},
    import::{FileKind, ImportOptions, ReadingSink, read_file},
};

use super::pending_hashes::PendingHashes;
use crate::files::{create_directory, replace_file};

const OTHER_KEYS_PREFIX: &str = "";
const OTHER_KEYS_PATH: &str = "@other/keys.parquet";
const MAX_DIRECTORY_NAME_LENGTH: usize = 64;

type Rows = BTreeMap<String, Bytes>;

struct OpenFile {
    rows: Rows,
    is_changed: bool,
}

pub struct MirrorFiles {
    directory: PathBuf,
    hashes: BTreeMap<String, String>,
    /// The file of the other keys, and the last one that was merged.
    open_files: BTreeMap<String, OpenFile>,
    pub pending_hashes: PendingHashes,
}

impl MirrorFiles {
    /// Also returns the prefixes of the files that do not have their `expected_hashes`.
    pub fn open(
        directory: PathBuf,
        expected_hashes: &BTreeMap<String, String>,
    ) -> anyhow::Result<(MirrorFiles, Vec<String>)> {
        let known_paths: BTreeMap<_, _> = expected_hashes
            .keys()
            .map(|prefix| (directory.join(format_path(prefix)), prefix))
            .collect();
        let mut hashes = BTreeMap::new();
        for path in list_parquet_files(&directory)
            .with_context(|| format!("cannot list {}", directory.display()))?
        {
            let contents =
                fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let hash = blake3::hash(&contents).to_string();
            let prefix = match known_paths.get(&path) {
                Some(&prefix) if expected_hashes[prefix] == hash => Some(prefix.clone()),
                known_prefix => match read_rows(&path) {
                    Ok(rows) => rows.keys().next().map(|key| find_prefix(key).to_owned()),
                    Err(error) if known_prefix.is_some() => {
                        let new_path = path.with_extension(format!("damaged-{}", &hash[..8]));
                        fs::rename(&path, &new_path)?;
                        eprintln!("warning: {error:#}; it is now {}", new_path.display());
                        None
                    }
                    // A file of the user's. It is an error only once the mirror needs its name.
                    Err(_) => None,
                },
            };
            hashes.extend(
                prefix.filter(|prefix| directory.join(format_path(prefix)) == path).zip(Some(hash)),
            );
        }
        let prefixes: BTreeSet<_> = hashes.keys().chain(expected_hashes.keys()).collect();
        let changed = prefixes
            .into_iter()
            .filter(|prefix| hashes.get(*prefix) != expected_hashes.get(*prefix));
        let changed = changed.cloned().collect();
        let pending_hashes = PendingHashes::open(&directory)
            .with_context(|| format!("cannot open mirror.pending in {}", directory.display()))?;
        Ok((
            MirrorFiles { directory, hashes, open_files: BTreeMap::new(), pending_hashes },
            changed,
        ))
    }

    /// Returns true if the changed file of `prefix` exists, and no interrupted run has written it.
    pub fn is_file_replaced(&self, prefix: &str) -> bool {
        self.hashes.get(prefix).is_some_and(|hash| !self.pending_hashes.contains_hash(hash))
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    /// Gives each key from `start` to before `end` the result of `merge_row` for its local and its remote value.
    pub fn merge_rows(
        &mut self,
        start: &str,
        end: Option<&str>,
        remote_rows: Rows,
        mut merge_row: impl FnMut(&str, Option<Bytes>, Option<Bytes>) -> Option<Bytes>,
    ) -> anyhow::Result<()> {
        let is_below_end = |key: &&String| end.is_none_or(|end| key.as_str() < end);
        let first_prefix =
            self.hashes.range(..start.to_owned()).next_back().map(|(prefix, _)| prefix);
        let prefixes = self
            .hashes
            .range(start.to_owned()..)
            .map(|(prefix, _)| prefix)
            .take_while(is_below_end);
        let prefixes = prefixes.chain(first_prefix.filter(|prefix| start.starts_with(*prefix)));
        let prefixes = prefixes.map(String::as_str).chain([OTHER_KEYS_PREFIX]);
        let mut groups: BTreeMap<_, _> =
            prefixes.map(|prefix| (prefix.to_owned(), Rows::new())).collect();
        for (key, value) in remote_rows {
            groups.entry(find_prefix(&key).to_owned()).or_default().insert(key, value);
        }
        for (prefix, mut remote_rows) in groups {
            let file = self.open_file(prefix)?;
            let local_keys =
                file.rows.range(start.to_owned()..).map(|(key, _)| key).take_while(is_below_end);
            for key in BTreeSet::from_iter(local_keys.chain(remote_rows.keys()).cloned()) {
                let local = file.rows.remove(&key);
                let merged = merge_row(&key, local.clone(), remote_rows.remove(&key));
                file.is_changed |= merged != local;
                file.rows.extend(merged.map(|value| (key, value)));
            }
        }
        Ok(())
    }

    /// Writes the changed files, and returns the hashes of all.
    pub fn flush(&mut self) -> anyhow::Result<BTreeMap<String, String>> {
        self.close_files(|_| true)?;
        Ok(self.hashes.clone())
    }

    fn open_file(&mut self, prefix: String) -> anyhow::Result<&mut OpenFile> {
        if !self.open_files.contains_key(&prefix) {
            self.close_files(|other| other != OTHER_KEYS_PREFIX)?;
            let path = self.directory.join(format_path(&prefix));
            let rows = if path.try_exists()? { read_rows(&path)? } else { Rows::new() };
            if let Some(key) = rows.keys().find(|key| find_prefix(key) != prefix) {
                bail!(
                    "{} has the key {key:?}, which belongs in another file: move it away",
                    path.display()
                );
            }
            self.open_files.insert(prefix.clone(), OpenFile { rows, is_changed: false });
        }
        Ok(self.open_files.get_mut(&prefix).expect("the file is open"))
    }

    /// A file that cannot be written stays open, so that no state is saved that describes it.
    fn close_files(&mut self, is_selected: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        for prefix in
            Vec::from_iter(self.open_files.keys().filter(|prefix| is_selected(prefix)).cloned())
        {
            let OpenFile { rows, is_changed } = &self.open_files[&prefix];
            let path = self.directory.join(format_path(&prefix));
            if *is_changed && !rows.is_empty() {
                self.hashes
                    .insert(prefix.clone(), write_rows(&path, rows, &mut self.pending_hashes)?);
            } else if *is_changed && self.hashes.contains_key(&prefix) {
                fs::remove_file(&path)
                    .with_context(|| format!("cannot remove {}", path.display()))?;
                self.hashes.remove(&prefix);
            }
            self.open_files.remove(&prefix);
        }
        Ok(())
    }
}

fn find_prefix(key: &str) -> &str {
    split_reading_key(key)
        .map_or(OTHER_KEYS_PREFIX, |(station, _)| &key[..station.len() + "/2027-01".len()])
}

/// A name that a file system may refuse, or confuse with another, is simplified and gets its hash.
fn format_path(prefix: &str) -> PathBuf {
    let Some((station, month)) = prefix.split_once('/') else { return OTHER_KEYS_PATH.into() };
    let simplify = |character: char| {
        if character.is_ascii_alphanumeric() || character == '-' { character } else { '_' }
    };
    let mut name: String = station.chars().take(MAX_DIRECTORY_NAME_LENGTH).map(simplify).collect();
    if name.to_ascii_lowercase() != station {
        name += &format!("~{}", &blake3::hash(station.as_bytes()).to_hex()[..12]);
    }
    Path::new(&name).join(format!("{month}.parquet"))
}

fn list_parquet_files(directory: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if !path.is_dir() {
            continue;
        }
        let entries = match fs::read_dir(&path) {
            // Such as `lost+found` or `.snapshots`. The mirror's own files in it count as absent.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => continue,
            entries => entries?,
        };
        for entry in entries {
            paths.push(entry?.path());
        }
    }
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "parquet"));
    Ok(paths)
}

struct RowCollector(Rows);

impl ReadingSink for RowCollector {
    fn accept_reading(&mut self, _number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        self.0.insert(key.to_owned(), Bytes::copy_from_slice(value));
        Ok(())
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        bail!("row {number}: {reason}")
    }
}

fn read_rows(path: &Path) -> anyhow::Result<Rows> {
    let options = ImportOptions { file_kind: Some(FileKind::Export), ..Default::default() };
    let mut collector = RowCollector(Rows::new());
    read_file(path, &options, Default::default(), &mut Default::default(), &mut collector)?;
    Ok(collector.0)
}

fn encode_rows(rows: &Rows) -> anyhow::Result<Vec<u8>> {
    let mut contents = Vec::new();
    let mut exporter = create_exporter(ExportFormat::Parquet, &mut contents);
    rows.iter().try_for_each(|(key, value)| exporter.add_record(key.clone(), value.clone()))?;
    exporter.finish()?;
    Ok(contents)
}

/// Returns the hash of the file.
fn write_rows(
    path: &Path,
    rows: &Rows,
    pending_hashes: &mut PendingHashes,
) -> anyhow::Result<String> {
    let contents =
        encode_rows(rows).with_context(|| format!("cannot encode {}", path.display()))?;
    create_directory(path.parent().expect("a file is in a directory"))?;
    let hash = blake3::hash(&contents).to_string();
    pending_hashes.add_hash(&hash).context("cannot write mirror.pending")?;
    replace_file(path, &contents)?;
    Ok(hash)
}
