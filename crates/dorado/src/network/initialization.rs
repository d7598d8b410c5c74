//! `dorado network init`.
//!
//! Two first descriptors would be two histories of the same keys. So a signature leaves this
//! process only after it was read back from a file that is created once and never replaced.

use std::path::Path;

use anyhow::Context;
use dorado_client::{Client, SignedDescriptor};

use super::{FIRST_DESCRIPTOR_NAME, NetworkDirectory};
use crate::files;

impl NetworkDirectory {
    /// Installs the network's only first descriptor through `client`. Signs one if none is saved.
    pub async fn initialize_network(&self, client: &Client) -> anyhow::Result<()> {
        let path = self.path.join(FIRST_DESCRIPTOR_NAME);
        if !self.has_first_descriptor() {
            // A concurrent run may have saved and installed its descriptor in the meantime.
            let result = self.sign_first_descriptor(client, &path).await;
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
                 restarted since it was signed, create a new network with empty data directories, \
                 or run `dorado network declare-lost`)",
                path.display()
            )
        })
    }

    async fn sign_first_descriptor(&self, client: &Client, path: &Path) -> anyhow::Result<()> {
        let root_key = self.read_root_key()?;
        let descriptor = (client.propose_first_descriptor().await)
            .with_context(|| format!("peer {} proposed no descriptor", client.get_address()))?;
        let signature = root_key.sign_message(&descriptor);
        let contents = files::encode_json(&SignedDescriptor { descriptor, signature })?;
        files::create_file_if_absent(path, &contents)
    }
}
