//! The operator's record of the last retention policy that the root key has signed.
//!
//! It outlives a restore of every peer, which would otherwise bring an earlier policy back.

use anyhow::ensure;
use dorado_core::retention::RetentionPolicy;
use serde::{Deserialize, Serialize};

use super::NetworkDirectory;
use crate::files;

const POLICY_NAME: &str = "retention.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct PolicyFile {
    format_version: u32,
    policy: RetentionPolicy,
}

/// Parses the file of the last signed policy.
pub fn parse_policy(text: &str) -> anyhow::Result<RetentionPolicy> {
    let PolicyFile { format_version: version, policy } = serde_json::from_str(text)?;
    ensure!(version == FORMAT_VERSION, "format version {version}, expected {FORMAT_VERSION}");
    Ok(policy)
}

impl NetworkDirectory {
    /// Returns the last policy that was signed with this directory, if there is one.
    pub(super) fn read_policy_record(&self) -> anyhow::Result<Option<RetentionPolicy>> {
        let path = self.path.join(POLICY_NAME);
        path.try_exists()?.then(|| files::parse_file(&path, parse_policy)).transpose()
    }

    /// Records `policy`. Call it before the policy is sent, so that no peer has a newer one.
    pub(super) fn write_policy_record(&self, policy: &RetentionPolicy) -> anyhow::Result<()> {
        let file = PolicyFile { format_version: FORMAT_VERSION, policy: policy.clone() };
        files::replace_file(&self.path.join(POLICY_NAME), &files::encode_json(&file)?)
    }
}
