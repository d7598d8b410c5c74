//! Checks of what the operating system grants a peer: ports, disk space and file descriptors.

use std::{
    fs, io,
    net::{SocketAddr, TcpListener},
    path::Path,
};

use rustix::process::{Pid, Resource, getrlimit};

use super::finding::{Finding, format_size};
use crate::node::NodeArguments;

/// Free space below which a peer cannot be relied on to store the fragment of a largest value.
pub const MIN_FREE_BYTES: u64 = 4_000_000;

pub const FULL_DISK_ADVICE: &str = "Free some space, or stop the peer and move its data directory \
                                    to a larger disk. Never delete single files in it.";

/// Checks that a peer that is not running could listen on its addresses.
pub fn check_ports(arguments: &NodeArguments) -> impl Iterator<Item = Finding> {
    let flags = [("--listen", arguments.get_listen_address()), ("--api", arguments.api)];
    flags.into_iter().filter_map(|(flag, address)| check_port(flag, address))
}

fn check_port(flag: &str, address: SocketAddr) -> Option<Finding> {
    let error = TcpListener::bind(address).err()?;
    let port = address.port();
    let advice = match error.kind() {
        io::ErrorKind::AddrInUse => format!(
            "Stop the program that `ss -ltnp sport = :{port}` names, or set {flag} to another port. \
             If it is a peer, pass its --data-dir to this command."
        ),
        io::ErrorKind::PermissionDenied => format!("Set {flag} to a port above 1023."),
        _ => format!("Set {flag} to an address of this machine, which `ip address` lists."),
    };
    Some(Finding::problem("ports", format!("cannot listen on {flag} {address}: {error}"), advice))
}

/// Checks the disk on which `data_path` is or would be created.
pub fn check_free_space(data_path: &Path) -> Option<Finding> {
    let statistics = data_path.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let summary = format!("the disk is full: {} are free", format_size(free_bytes));
    (free_bytes < MIN_FREE_BYTES).then(|| Finding::problem("space", summary, FULL_DISK_ADVICE))
}

/// Checks the file descriptor limit of process `pid`, or else the one that a new peer would get.
pub fn check_open_files(pid: Option<Pid>, arguments: &NodeArguments) -> Finding {
    let own_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let limit = pid.and_then(read_open_file_limit).unwrap_or(own_limit);
    let required_count = arguments.get_limits().count_required_descriptors() as u64;
    let summary = format!("the limit is {limit}, and a busy peer needs {required_count}");
    if limit >= required_count {
        return Finding::ok("file descriptors", summary);
    }
    let advice = "Raise the hard limit (`ulimit -Hn`, or LimitNOFILE in a systemd unit) or lower \
                  --max-connections, and restart the peer.";
    Finding::problem("file descriptors", summary, advice)
}

fn read_open_file_limit(pid: Pid) -> Option<u64> {
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).ok()?;
    let values = limits.lines().find_map(|line| line.strip_prefix("Max open files"))?;
    values.split_whitespace().next()?.parse().ok()
}
