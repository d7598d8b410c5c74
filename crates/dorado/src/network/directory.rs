//! The files of a network's credentials.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use dorado_net::{RootKey, Scope, StationLogins};
use dorado_transport::Invitation;

use crate::files;

pub(super) const ROOT_KEY_NAME: &str = "root.key";
pub(super) const INVITATION_NAME: &str = "invitation.pem";
pub(super) const API_TOKEN_NAME: &str = "api-token";
pub(super) const FIRST_DESCRIPTOR_NAME: &str = "first-descriptor.json";
const JOIN_ADDRESSES_NAME: &str = "join-addresses";
const LOGINS_NAME: &str = "logins";
/// The name of a network directory in the default data directory, a cluster's or a peer's.
pub(super) const DIRECTORY_NAME: &str = "network";

/// The directory of one network's credentials. No peer reads the root key.
pub struct NetworkDirectory {
    pub(super) path: PathBuf,
}

impl NetworkDirectory {
    /// Names the directory at the absolute `path`, which need not exist.
    pub fn new(path: PathBuf) -> NetworkDirectory {
        NetworkDirectory { path }
    }

    /// Names the directory in which the peer of `data_path` keeps what `--invite` gave it.
    pub fn for_invited_peer(data_path: &Path) -> NetworkDirectory {
        NetworkDirectory::new(data_path.join(DIRECTORY_NAME))
    }

    /// Returns the absolute path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns true if the directory can admit a peer.
    pub fn has_invitation(&self) -> bool {
        self.path.join(INVITATION_NAME).exists()
    }

    /// Fails, saying how to get an invitation, unless the directory has one.
    pub fn check_credentials_exist(&self) -> anyhow::Result<()> {
        ensure!(
            self.has_invitation(),
            "this peer has no invitation: pass --invite with a code from `dorado invite`, or \
             --network with a network directory ({} has no {INVITATION_NAME})",
            self.path.display()
        );
        Ok(())
    }

    /// Saves what an invitation code contains, with a random API token that only this peer accepts.
    /// It writes nothing that is already there, so a peer with a full disk can start.
    pub fn save_invitation(
        &self,
        invitation: &Invitation,
        join_names: &[String],
    ) -> anyhow::Result<()> {
        files::create_private_directory(&self.path)?;
        if !self.path.join(API_TOKEN_NAME).exists() {
            let token = format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>());
            files::replace_file(&self.path.join(API_TOKEN_NAME), token.as_bytes())?;
        }
        // The invitation is last, because its presence marks the directory as complete.
        for (name, contents) in
            [(JOIN_ADDRESSES_NAME, join_names.join("\n")), (INVITATION_NAME, invitation.to_pem())]
        {
            let path = self.path.join(name);
            if !fs::read(&path).is_ok_and(|saved| saved == contents.as_bytes()) {
                files::replace_file(&path, contents.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Reads the `HOST:PORT` of the peers that the invitation code named, if there was one.
    pub fn read_join_names(&self) -> anyhow::Result<Vec<String>> {
        let path = self.path.join(JOIN_ADDRESSES_NAME);
        let split_names =
            |text: &str| anyhow::Ok(text.split_whitespace().map(str::to_owned).collect());
        if path.exists() { files::parse_file(&path, split_names) } else { Ok(Vec::new()) }
    }

    /// Creates a new network if the directory is absent or empty. Returns true if it did.
    pub fn create_if_absent(&self) -> anyhow::Result<bool> {
        if self.has_files() {
            return Ok(false);
        }
        // One rename publishes all the files, and it fails if another process was faster.
        let parent = self.path.parent().context("the network directory cannot be /")?;
        files::create_directory(parent)?;
        let describe_failure = || format!("cannot create a network in {}", self.path.display());
        let staging = tempfile::tempdir_in(parent).with_context(describe_failure)?;
        let root_key = RootKey::generate();
        let api_token = root_key.issue_credential(Scope::Operator).to_token() + "\n";
        for (name, contents) in [
            (ROOT_KEY_NAME, root_key.to_pem()),
            (INVITATION_NAME, Invitation::create(&root_key).to_pem()),
            (API_TOKEN_NAME, api_token),
        ] {
            files::replace_file(&staging.path().join(name), contents.as_bytes())?;
        }
        NetworkDirectory::new(staging.path().to_owned()).record_first_subjects()?;
        super::initialization::create_marker(staging.path()).with_context(describe_failure)?;
        match fs::rename(staging.path(), &self.path).and_then(|()| files::sync_directory(parent)) {
            Ok(()) => Ok(true),
            Err(_) if staging.path().exists() && self.has_files() => Ok(false),
            Err(error) => Err(error).with_context(describe_failure),
        }
    }

    pub(super) fn has_files(&self) -> bool {
        fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some())
    }

    /// Returns true if the root key has signed the first descriptor.
    pub fn has_first_descriptor(&self) -> bool {
        self.path.join(FIRST_DESCRIPTOR_NAME).exists()
    }

    /// Reads the invitation, with which a peer certifies its key.
    pub fn read_invitation(&self) -> anyhow::Result<Invitation> {
        files::parse_file(&self.path.join(INVITATION_NAME), Invitation::from_pem)
    }

    /// Reads the bearer token of the HTTP API.
    pub fn read_api_token(&self) -> anyhow::Result<String> {
        files::parse_file(&self.path.join(API_TOKEN_NAME), |text| {
            let token = text.trim();
            let is_valid = !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic());
            ensure!(is_valid, "expected one line of printable ASCII characters without spaces");
            Ok(token.to_owned())
        })
    }

    /// Returns the logins of the consoles that may upload to this directory's peers.
    pub fn get_station_logins(&self) -> StationLogins {
        StationLogins::new(self.path.join(LOGINS_NAME))
    }

    pub(super) fn read_root_key(&self) -> anyhow::Result<RootKey> {
        ensure!(
            self.path.join(ROOT_KEY_NAME).exists(),
            "{} has no {ROOT_KEY_NAME}: only the network's operator can do this, with --network \
             naming the directory from `dorado network create`",
            self.path.display()
        );
        files::parse_file(&self.path.join(ROOT_KEY_NAME), RootKey::from_pem)
    }
}
