//! `dorado confirm-move`: says that a data directory is a copy of the peer's latest state.

use std::{ffi::CString, os::unix::fs::MetadataExt, path::PathBuf, sync::Arc};

use anyhow::{Context, ensure};
use dorado_node::confirm_move;
use dorado_runtime::TokioRuntime;
use dorado_storage::DirectoryFileSystem;
use nix::unistd::{Gid, Uid, User, initgroups, setgid, setgroups, setuid};

use super::{DataDirectory, resolve_peer_directory};

/// The flags of `dorado confirm-move`.
#[derive(clap::Args)]
pub struct MoveArguments {
    /// The new data directory of the peer, which must be stopped [default: that of `dorado node`]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

/// Lets the peer count in its ranges as after a restart.
pub async fn run_confirm_move(arguments: MoveArguments) -> anyhow::Result<()> {
    let path = resolve_peer_directory(arguments.data_dir)?;
    let is_formatted = DataDirectory::read_network_id(&path)?.is_some();
    ensure!(is_formatted, "{} is not the data directory of a peer", path.display());
    // The peer could not open a file that root has created.
    let store_path = DataDirectory::get_store_path_in(&path);
    let store =
        store_path.metadata().with_context(|| format!("cannot read {}", store_path.display()))?;
    if rustix::process::geteuid().is_root() && store.uid() != 0 {
        switch_user(Uid::from_raw(store.uid()), Gid::from_raw(store.gid()))
            .with_context(|| format!("cannot run as user {}", store.uid()))?;
    }
    let directory = DataDirectory::lock(path.clone())?;
    let peer_id = directory.load_or_create_key()?.get_peer_id();
    directory.raise_format_version()?;
    let file_system = Arc::new(DirectoryFileSystem::open(&directory.get_store_path())?);
    let range_count = confirm_move(peer_id, file_system, Arc::new(TokioRuntime::from_current()))
        .await
        .with_context(|| format!("cannot confirm the move of {}", path.display()))?;
    println!(
        "{} is recorded as moved. {range_count} of its ranges were taken for restored.",
        path.display()
    );
    Ok(())
}

/// Gives this process `user_id`, `group_id`, and every group that the user has at a login.
fn switch_user(user_id: Uid, group_id: Gid) -> anyhow::Result<()> {
    match User::from_uid(user_id)? {
        Some(user) => initgroups(&CString::new(user.name)?, user.gid)?,
        None => setgroups(&[])?,
    }
    setgid(group_id)?;
    Ok(setuid(user_id)?)
}
