//! A temporary directory and ports, and the processes that run in them.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
};

use anyhow::{Context, ensure};
use dorado_client::{Client, PeerFile};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::{NamedTempFile, TempDir};

use super::{
    ports::{BLOCK_SIZE, PortLease, is_port_free},
    wait_until,
};

/// The working directory, `DORADO_HOME` and `TMPDIR` of every command of one test.
pub struct Sandbox {
    directory: TempDir,
    ports: PortLease,
}

impl Sandbox {
    /// Blocks while the maximum number of tests are running.
    pub fn new() -> Sandbox {
        Sandbox::with_ports(PortLease::acquire())
    }

    /// Also blocks while another test runs the cluster of a fixture.
    pub fn with_fixture_ports() -> Sandbox {
        Sandbox::with_ports(PortLease::acquire_for_fixture())
    }

    fn with_ports(ports: PortLease) -> Sandbox {
        Sandbox { directory: TempDir::with_prefix("dorado-test-").unwrap(), ports }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns a temporary directory on another file system than this sandbox.
    pub fn create_directory_on_another_device(&self) -> tempfile::TempDir {
        use std::os::unix::fs::MetadataExt;
        let get_device = |path: &Path| path.metadata().unwrap().dev();
        let mut parents = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(Path::new).into_iter();
        let parent = parents.find(|path| get_device(path) != get_device(self.directory.path()));
        tempfile::tempdir_in(parent.expect("a second file system exists")).unwrap()
    }

    pub fn get_base_port(&self) -> u16 {
        self.ports.base_port
    }

    /// Returns the peer-to-peer address of peer `index`, as `cluster up` assigns it.
    pub fn get_listen_address(&self, index: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.ports.base_port + 2 * index as u16).into()
    }

    pub fn get_api_address(&self, index: usize) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.get_listen_address(index).port() + 1).into()
    }

    pub fn list_ports_in_use(&self) -> Vec<u16> {
        let ports = self.ports.base_port..self.ports.base_port + BLOCK_SIZE - 1;
        ports.filter(|&port| !is_port_free(port)).collect()
    }

    /// Returns `dorado` with `arguments`, which are split at spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        self.build_program_command(Path::new(env!("CARGO_BIN_EXE_dorado")), arguments)
    }

    pub fn build_program_command(&self, program: &Path, arguments: &str) -> Command {
        let path = self.directory.path();
        let mut command = Command::new(program);
        command.args(arguments.split_whitespace()).current_dir(path).stdin(Stdio::null());
        command.env("DORADO_HOME", path).env("TMPDIR", path).env_remove("DORADO_API_TOKEN");
        command
    }

    pub fn spawn_command(&self, mut command: Command) -> Process {
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap());
        Process { child: command.spawn().unwrap(), stdout, stderr }
    }

    pub fn spawn_dorado(&self, arguments: &str) -> Process {
        self.spawn_command(self.build_command(arguments))
    }

    pub async fn run_dorado(&self, arguments: &str) -> Output {
        self.spawn_dorado(arguments).wait_for_exit().await
    }

    /// Runs `dorado node` with the ports of peer `index` and the data directory `peer-{index}`.
    pub fn spawn_node(&self, index: usize, flags: &str) -> Process {
        let (listen, api) = (self.get_listen_address(index), self.get_api_address(index));
        self.spawn_dorado(&format!(
            "node --data-dir peer-{index} --listen {listen} --api {api} {flags}"
        ))
    }

    /// Like `spawn_node`, and waits until the API answers.
    pub async fn start_node(&self, index: usize, flags: &str) -> (Process, Client) {
        let mut process = self.spawn_node(index, flags);
        let client = wait_until("the API answers", async || {
            process.assert_running();
            let peer_file = PeerFile::read(&self.get_path(&format!("peer-{index}")))?;
            let client = Client::new(peer_file.api, peer_file.api_token);
            client.get_status().await?;
            anyhow::Ok(client)
        })
        .await;
        (process, client)
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        if self.get_path("cluster/state.json").exists() {
            let _ = self.build_command("cluster down").output();
        }
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the files of this test are in {}", self.directory.path().display());
        }
    }
}

/// A child process, which is killed when it is dropped.
pub struct Process {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Process {
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn has_exited(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub fn assert_running(&mut self) {
        let status = self.child.try_wait().unwrap();
        assert!(status.is_none(), "the process ended with {status:?}: {}", self.read_text());
    }

    /// Returns standard output, then standard error. The output may be a binary value, or end in
    /// the middle of a character while the process runs.
    pub fn read_text(&self) -> String {
        let bytes = [&self.stdout, &self.stderr].map(|file| fs::read(file).unwrap()).concat();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    pub async fn wait_for_text(&mut self, expected_text: &str) {
        wait_until(&format!("the process prints {expected_text:?}"), async || {
            self.assert_running();
            let text = self.read_text();
            ensure!(text.contains(expected_text), "{text}");
            Ok(())
        })
        .await;
    }

    pub async fn wait_for_exit(mut self) -> Output {
        let status = wait_until("the process exits", async || {
            self.child.try_wait()?.with_context(|| self.read_text())
        })
        .await;
        let stderr = fs::read_to_string(&self.stderr).unwrap();
        Output { status, stdout: fs::read(&self.stdout).unwrap(), stderr }
    }

    pub async fn stop_with_signal(self, signal: Signal) -> Output {
        send_signal(self.get_pid(), signal);
        self.wait_for_exit().await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
        if std::thread::panicking() {
            eprintln!("the output of process {}:\n{}", self.get_pid(), self.read_text());
        }
    }
}

/// The result of a process.
#[must_use]
pub struct Output {
    pub status: ExitStatus,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Output {
    /// Returns standard output.
    #[track_caller]
    pub fn assert_success(&self) -> String {
        self.assert_exit(0, "")
    }

    /// Checks the exit code and a part of standard error. Returns standard output.
    #[track_caller]
    pub fn assert_exit(&self, expected_code: i32, expected_message: &str) -> String {
        let stdout = String::from_utf8_lossy(&self.stdout).into_owned();
        assert!(
            self.status.code() == Some(expected_code) && self.stderr.contains(expected_message),
            "expected exit code {expected_code} and {expected_message:?}, got {}:\n{stdout}{}",
            self.status,
            self.stderr
        );
        stdout
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
}

/// Returns the contents of every file under `directory`, by relative path.
pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.file_type().unwrap().is_dir() {
            let nested_files = read_files(&entry.path()).into_iter();
            files.extend(nested_files.map(|(path, contents)| (name.join(path), contents)));
        } else {
            files.insert(name, fs::read(entry.path()).unwrap());
        }
    }
    files
}

pub fn copy_directory(source: &Path, destination: &Path) {
    for (path, contents) in read_files(source) {
        let path = destination.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
}
