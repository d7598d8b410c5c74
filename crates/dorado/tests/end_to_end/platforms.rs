//! Kernels and file systems that lack a system call. `strace` injects their errors.

use std::path::Path;

use rustix::process::Signal;

use crate::harness::*;

/// Starts a new peer twice with the arguments `injections` of `strace --inject`.
async fn assert_peer_restarts(injections: &[&str]) {
    let sandbox = Sandbox::new();
    let mut peer_keys = Vec::new();
    for _ in 0..2 {
        // With `-D` the peer is the child process, so it gets the signals.
        let mut command =
            sandbox.build_program_command(Path::new("strace"), "-D -f -qq -o /dev/null");
        command.args(injections.iter().map(|injection| format!("--inject={injection}")));
        command.args([
            env!("CARGO_BIN_EXE_dorado"),
            "node",
            "--listen=127.0.0.1:0",
            "--api=127.0.0.1:0",
        ]);
        let mut process = sandbox.spawn_command(command);
        process.wait_for_text("peer started").await;
        let output = process.stop_with_signal(Signal::TERM).await;
        output.assert_success();
        assert!(!output.stderr.contains(" ERROR "), "{}", output.stderr);
        peer_keys.push(std::fs::read(sandbox.get_path("peer/peer.key")).unwrap());
    }
    assert_eq!(peer_keys[0], peer_keys[1]);
}

#[tokio::test]
async fn peer_starts_on_a_kernel_without_statx() {
    assert_peer_restarts(&["statx:error=ENOSYS"]).await;
}

/// These are the errors of exfat-fuse.
#[tokio::test]
async fn peer_starts_without_hard_links_and_exclusive_renames() {
    assert_peer_restarts(&["renameat2:error=EINVAL", "linkat:error=EPERM"]).await;
}
