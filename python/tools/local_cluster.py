"""Starts, kills and restarts the peer processes of a temporary cluster."""

import json
import os
import select
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("DORADO_BINARY", REPOSITORY / "target/debug/dorado"))
# Long enough for any step on a loaded machine with two cores.
LONG_TIMEOUT_SECONDS = 90


def run_dorado(*arguments):
    """Runs the binary, and returns its standard output."""
    command = [BINARY, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def wait_until(description, condition):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + LONG_TIMEOUT_SECONDS
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout while waiting until {description}")
        time.sleep(0.05)
    return result


class LocalCluster:
    def __init__(self, directory):
        self.directory = directory
        self.reload_peers()

    def reload_peers(self):
        contents = json.loads((self.directory / "cluster.json").read_text())
        self.token, self.peers = contents["api_token"], contents["peers"]

    def signal_peers(self, peers, signal_number):
        for peer in peers:
            os.kill(peer["pid"], signal_number)

    def kill_peers(self, peers):
        """Sends SIGKILL, and waits until the processes have exited."""
        descriptors = [os.pidfd_open(peer["pid"]) for peer in peers]
        self.signal_peers(peers, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [], LONG_TIMEOUT_SECONDS)
            os.close(descriptor)

    def restart_peers(self, *node_flags):
        """Starts every peer that is not running, and waits until writes succeed."""
        flags = ["--data-dir", self.directory, "--peers", len(self.peers)]
        run_dorado("cluster", "up", "--detach", *flags, "--", *node_flags)
        self.reload_peers()


@contextmanager
def start_cluster(directory, peer_count, *node_flags):
    """Yields a ready cluster. `DORADO_TEST_BASE_PORT` replaces the search for free ports."""
    flags = ["--data-dir", directory, "--peers", peer_count]
    if base_port := os.environ.get("DORADO_TEST_BASE_PORT"):
        flags += ["--base-port", base_port]
        os.environ["DORADO_TEST_BASE_PORT"] = str(int(base_port) + 4 * peer_count)
    run_dorado("cluster", "up", "--detach", *flags, "--", *node_flags)
    try:
        yield LocalCluster(directory)
    finally:
        run_dorado("cluster", "down", "--data-dir", directory)
