//! Signs the descriptors that start a generation, and keeps the record of them.
//!
//! Two descriptors of one generation would be two histories of the same keys. Neither the directory
//! nor the running peers need know every earlier generation: the directory may be an older copy, and
//! that generation's holders may be offline. So a generation is also at least the Unix time.

use std::{
    cmp::Reverse,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use dorado_client::{Client, SignedDescriptor, Timestamp};
use dorado_core::{
    Descriptor, Rectangle, descriptor::PLAUSIBLE_TIMES,
    descriptor_versions::decode_signed_descriptor, packing,
};

use super::{NetworkDirectory, ROOT_KEY_NAME};
use crate::files;

const DECLARATION_PREFIX: &str = "loss-declaration-";
const DECLARATION_SUFFIX: &str = ".json";
/// The suffix until the installation has succeeded, or a higher generation has cancelled it.
const PENDING_SUFFIX: &str = "-pending.json";
/// How far this machine's clock may be ahead of the median of the peers' clocks.
const MAX_CLOCK_OFFSET_S: i64 = 60;
/// The encoded parts that one request names. They are in its URL.
const MAX_SUPERSEDED_BYTES: usize = 3000;

/// The generations of the installed descriptors that the directory has, newest first and then in key order.
#[derive(Default)]
pub(super) struct SavedGenerations(Vec<(u32, Rectangle)>);

impl SavedGenerations {
    /// Returns the parts of `rectangle` that have had a generation, each with its last. The oldest may not fit.
    fn list_parts(&self, rectangle: Rectangle) -> Vec<(u32, Rectangle)> {
        let (mut remainder, mut parts) = (vec![rectangle], Vec::<(u32, Rectangle)>::new());
        for (generation, saved) in &self.0 {
            for part in remainder.iter().filter_map(|rest| rest.intersect(saved)) {
                match parts.last_mut() {
                    Some((other, last))
                        if (*other, last.hashes) == (*generation, part.hashes)
                            && last.interval.end.as_ref() == Some(&part.interval.start) =>
                    {
                        last.interval.end = part.interval.end;
                    }
                    _ => parts.push((*generation, part)),
                }
            }
            remainder = remainder.iter().flat_map(|rest| rest.subtract(saved)).collect();
        }
        let mut byte_count = 0;
        parts.retain(|part| {
            byte_count += packing::encode(part).len();
            byte_count <= MAX_SUPERSEDED_BYTES
        });
        parts
    }
}

impl NetworkDirectory {
    fn list_paths(&self) -> anyhow::Result<Vec<PathBuf>> {
        let entries: Vec<_> = (fs::read_dir(&self.path).and_then(Iterator::collect))
            .with_context(|| format!("cannot list {}", self.path.display()))?;
        Ok(entries.iter().map(fs::DirEntry::path).collect())
    }

    /// A damaged file is left out, because it must not block a recovery.
    pub(super) fn read_saved_generations(&self) -> anyhow::Result<SavedGenerations> {
        let mut generations = Vec::new();
        for path in self.list_paths()? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if !name.starts_with(DECLARATION_PREFIX)
                || !name.ends_with(DECLARATION_SUFFIX)
                || name.ends_with(PENDING_SUFFIX)
            {
                continue;
            }
            let saved = files::parse_file(&path, |text| serde_json::from_str(text));
            match saved.and_then(|x: SignedDescriptor| Ok(decode_signed_descriptor(&x.descriptor)?))
            {
                Ok(saved) => generations.push((saved.get_generation(), saved.get_rectangle())),
                Err(error) => eprintln!("warning: {} is ignored: {error:#}", path.display()),
            }
        }
        generations.sort_by_key(|(generation, part)| (Reverse(*generation), part.get_corner()));
        Ok(SavedGenerations(generations))
    }

    /// Waits until no other process signs, and keeps them waiting until the result is dropped.
    pub(super) fn lock_root_key(&self) -> anyhow::Result<File> {
        File::open(self.path.join(ROOT_KEY_NAME))
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| format!("cannot lock {ROOT_KEY_NAME} in {}", self.path.display()))
    }

    /// Returns the highest generation of a saved declaration, or 0, that of the first descriptor.
    pub(super) fn find_highest_generation(&self) -> anyhow::Result<u32> {
        let parse_generation = |name: &str| {
            let numbers =
                name.strip_prefix(DECLARATION_PREFIX)?.strip_suffix(DECLARATION_SUFFIX)?;
            numbers.split('-').next()?.parse().ok()
        };
        let highest = fs::read_dir(&self.path).and_then(|mut entries| {
            entries.try_fold(0, |highest: u32, entry| {
                Ok(highest.max(entry?.file_name().to_str().and_then(parse_generation).unwrap_or(0)))
            })
        });
        highest.with_context(|| format!("cannot list {}", self.path.display()))
    }

    /// Returns the lowest generation that may be signed now for the network of `client`.
    pub(super) async fn choose_minimum_generation(&self, client: &Client) -> anyhow::Result<u32> {
        let now = Timestamp::now();
        ensure!(
            PLAUSIBLE_TIMES.contains(&now.as_second()),
            "this machine's clock shows {now}: set it"
        );
        self.check_network(client, now).await?;
        let unused =
            self.find_highest_generation()?.checked_add(1).context("no generation is left")?;
        Ok(unused.max(now.as_second() as u32))
    }

    /// Fails if the peer of `client` has another root key, or `now` is ahead of the peers' clocks. Such a
    /// generation would outrank the later ones from a copy of this directory.
    async fn check_network(&self, client: &Client, now: Timestamp) -> anyhow::Result<()> {
        let diagnosis = client.get_diagnosis().await?;
        let public_key = self.read_root_key()?.get_public_key().to_string();
        ensure!(
            diagnosis.root_public_key.is_none_or(|expected| expected == public_key),
            "{ROOT_KEY_NAME} in {} is not that of the network of peer {}",
            self.path.display(),
            client.get_address()
        );
        let offset_s =
            diagnosis.median_unix_time_s.map_or(0, |time| now.as_second() - i64::from(time));
        ensure!(
            offset_s <= MAX_CLOCK_OFFSET_S,
            "this machine's clock shows {now}, which is {offset_s} s ahead of the peers' clocks: set \
             whichever is wrong"
        );
        Ok(())
    }

    /// Signs, saves and installs the encoded `descriptor`. `index` distinguishes the disjoint ranges
    /// of `generation`. The signature leaves this process only after it was read back from its file.
    pub(super) async fn install_generation(
        &self,
        client: &Client,
        descriptor: Vec<u8>,
        generation: u32,
        index: usize,
        earlier: &SavedGenerations,
    ) -> anyhow::Result<()> {
        let parts = earlier.list_parts(decode_signed_descriptor(&descriptor)?.get_rectangle());
        let superseded = (!parts.is_empty()).then(|| packing::encode(&parts));
        let signature = self.read_root_key()?.sign_message(&descriptor);
        let signed = SignedDescriptor { signature, descriptor };
        let path =
            self.path.join(format!("{DECLARATION_PREFIX}{generation}-{index}{PENDING_SUFFIX}"));
        files::create_file_if_absent(&path, &files::encode_json(&signed)?)?;
        let saved: SignedDescriptor = files::parse_file(&path, |text| serde_json::from_str(text))?;
        ensure!(saved == signed, "{} has another declaration; it was not sent", path.display());
        (client.install_generation(&saved, superseded.as_deref()).await)
            .context("the declaration may or may not take effect; run this command again")?;
        self.mark_finished(&path)
    }

    fn mark_finished(&self, pending_path: &Path) -> anyhow::Result<()> {
        let name = pending_path.file_name().unwrap_or_default().to_string_lossy();
        fs::rename(pending_path, self.path.join(name.replace(PENDING_SUFFIX, DECLARATION_SUFFIX)))
            .and_then(|()| files::sync_directory(&self.path))
            .with_context(|| format!("cannot rename {}", pending_path.display()))
    }

    /// Makes sure that no saved descriptor takes effect later whose installation has failed.
    pub(super) async fn cancel_pending_generations(&self, client: &Client) -> anyhow::Result<()> {
        let _lock = self.lock_root_key()?;
        let paths = self.list_paths()?.into_iter();
        for path in paths.filter(|path| path.to_string_lossy().ends_with(PENDING_SUFFIX)) {
            let saved: SignedDescriptor =
                files::parse_file(&path, |text| serde_json::from_str(text))?;
            self.cancel_generation(client, &saved.descriptor).await.with_context(|| {
                format!("{} may still take effect until a later run cancels it", path.display())
            })?;
            self.mark_finished(&path)?;
        }
        Ok(())
    }

    async fn cancel_generation(&self, client: &Client, encoded: &[u8]) -> anyhow::Result<()> {
        let pending = decode_signed_descriptor(encoded)?;
        let cancelled = pending.get_generation();
        let mut next_key = Some(pending.interval.start.to_string());
        while let Some(start) = next_key {
            let minimum = self.choose_minimum_generation(client).await?;
            let page = client.propose_cancellations(encoded, &start, minimum).await?;
            ensure!(page.unknown.is_empty(), "{}", page.unknown[0].reason);
            for (index, proposal) in page.declarations.into_iter().enumerate() {
                let continued: Descriptor = packing::decode(&proposal.descriptor)?;
                let (rectangle, generation) =
                    (continued.get_rectangle(), continued.get_generation());
                ensure!(
                    !continued.starts_empty() && generation >= minimum,
                    "peer {} proposed an unexpected descriptor",
                    client.get_address()
                );
                if rectangle.overlaps(&pending.get_rectangle()) {
                    self.install_generation(
                        client,
                        proposal.descriptor,
                        generation,
                        index,
                        &Default::default(),
                    )
                    .await?;
                    println!(
                        "Range {rectangle:?} keeps its data: generation {cancelled} is cancelled."
                    );
                }
            }
            next_key = page.next_key;
        }
        Ok(())
    }
}
