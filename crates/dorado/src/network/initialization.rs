//! `dorado network init`.
//!
//! Two first descriptors would be two histories of the same keys. So a signature leaves this
//! process only after it was read back from a file that is created once and never replaced.
//!
//! A copy of the directory cannot know whether the original has signed one since. So a marker file
//! identifies the original, from `network create` until an initialization has succeeded. Only the
//! original starts generation 0, so a mirror can tell a forced initialization from the deletion of every key.

use std::{
    fs::{self, File, Metadata},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
    time::UNIX_EPOCH,
};

use anyhow::{Context, ensure};
use dorado_client::{Client, SignedDescriptor};
use dorado_core::{Descriptor, Rectangle, descriptor_versions::decode_signed_descriptor, packing};

use super::{FIRST_DESCRIPTOR_NAME, NetworkDirectory};
use crate::files;

const MARKER_NAME: &str = "uninitialized";

/// Returns the inode number and the creation time, which no copy of a file keeps.
fn format_identity(metadata: &Metadata) -> String {
    let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{} {}\n", metadata.ino(), time.unwrap_or_default().as_nanos())
}

/// Marks `directory` as the original of a network that is not initialized.
pub(super) fn create_marker(directory: &Path) -> io::Result<()> {
    let mut file = File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(directory.join(MARKER_NAME))?;
    file.write_all(format_identity(&file.metadata()?).as_bytes())?;
    file.sync_all()?;
    files::sync_directory(directory)
}

impl NetworkDirectory {
    fn has_original_marker(&self) -> bool {
        let path = self.path.join(MARKER_NAME);
        let marker = fs::read_to_string(&path).ok().zip(fs::metadata(&path).ok());
        marker.is_some_and(|(text, metadata)| text == format_identity(&metadata))
    }

    /// Installs the network's only first descriptor through `client`. Signs one if none is saved, or
    /// if the saved one can never be served. A copy of the directory does so only if `is_forced`.
    pub async fn initialize_network(&self, client: &Client, is_forced: bool) -> anyhow::Result<()> {
        let may_sign = is_forced || self.has_original_marker();
        let result = self.install_first_descriptor(client, may_sign).await;
        // An interrupted replacement makes the installation of the first descriptor succeed.
        let is_doubtful = result.is_err() || self.find_highest_generation()? > 0;
        let is_replaceable = may_sign && is_doubtful && self.has_first_descriptor();
        if !(is_replaceable && self.replace_first_descriptor(client).await?) {
            result?;
        }
        let path = self.path.join(MARKER_NAME);
        let removal = fs::remove_file(&path).and_then(|()| files::sync_directory(&self.path));
        match removal {
            Err(_) if !path.exists() => Ok(()),
            removal => removal.with_context(|| format!("cannot remove {}", path.display())),
        }
    }

    /// Returns false if the first descriptor has been served, or may still be.
    async fn replace_first_descriptor(&self, client: &Client) -> anyhow::Result<bool> {
        let _lock = self.lock_root_key()?;
        let minimum_generation = self.choose_minimum_generation(client).await?;
        let encoded = match client.propose_first_replacement(minimum_generation).await {
            Err(error) if error.get_status() == Some(409) => return Ok(false),
            result => result.context("cannot install or replace the first descriptor")?,
        };
        let generation = packing::decode::<Descriptor>(&encoded)?.get_generation();
        ensure!(
            generation >= minimum_generation,
            "the peer proposed the used generation {generation}"
        );
        let earlier = self.read_saved_generations()?;
        self.install_generation(client, encoded, generation, 0, &earlier).await.map(|()| true)
    }

    async fn install_first_descriptor(
        &self,
        client: &Client,
        may_sign: bool,
    ) -> anyhow::Result<()> {
        let path = self.path.join(FIRST_DESCRIPTOR_NAME);
        if !self.has_first_descriptor() {
            // A concurrent run may have saved and installed its descriptor in the meantime.
            let result = self.sign_first_descriptor(client, &path, may_sign).await;
            if !self.has_first_descriptor() {
                return result;
            }
        }
        let SignedDescriptor { descriptor, signature } =
            files::parse_file(&path, |text| serde_json::from_str(text))?;
        // The run that created the file may not have synced its name yet.
        files::sync_directory(&self.path)
            .with_context(|| format!("cannot sync {}", self.path.display()))?;
        (client.install_signed_descriptor(&descriptor, &signature).await).with_context(|| {
            format!(
                "cannot install the first descriptor, which is saved in {} (if its holders have \
                 lost their data, run `dorado network declare-lost`)",
                path.display()
            )
        })
    }

    async fn sign_first_descriptor(
        &self,
        client: &Client,
        path: &Path,
        may_sign: bool,
    ) -> anyhow::Result<()> {
        let root_key = self.read_root_key()?;
        let mut descriptor = (client.propose_first_descriptor().await)
            .with_context(|| format!("peer {} proposed no descriptor", client.get_address()))?;
        ensure!(
            may_sign,
            "{} may be a copy, and another copy may have initialized the network: use the newest \
             directory and start that network's peers, or pass --force if it was never initialized",
            self.path.display()
        );
        if !self.has_original_marker() {
            let holders = (decode_signed_descriptor(&descriptor)?.slots)
                .map(|slot| (slot.contact, slot.incarnation));
            let generation = self.choose_minimum_generation(client).await?;
            let first = Descriptor::start_generation(Rectangle::default(), generation, holders);
            descriptor = packing::encode(&Descriptor { has_open_loss: false, ..first }).into();
        }
        let signature = root_key.sign_message(&descriptor);
        let contents = files::encode_json(&SignedDescriptor { descriptor, signature })?;
        files::create_file_if_absent(path, &contents)
    }
}
