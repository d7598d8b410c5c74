"""Commands as a shell runs them."""

import json
import os
import pty
import subprocess
import threading

import pytest
from relay import report_missing, split_frames, start_relay

from local_cluster import BINARY, LONG_TIMEOUT_SECONDS, run_dorado

TIMEOUT_FLAGS = ["--timeout-ms", str(LONG_TIMEOUT_SECONDS * 1000)]


def scan_lines(cluster, *flags):
    output = run_dorado("scan", "--cluster", cluster.directory, *TIMEOUT_FLAGS, *flags)
    return [json.loads(line) for line in output.splitlines()]


def run_through_relay(cluster, relay, *arguments, stdin=None):
    command = [BINARY, *arguments, "--api", relay.address, *TIMEOUT_FLAGS]
    environment = {"DORADO_API_TOKEN": cluster.token}
    result = subprocess.run(command, env=environment, stdin=stdin, capture_output=True, check=False)
    return json.loads(result.stdout)


def test_bound_between_two_milliseconds_is_rounded_up(cluster, client):
    client.put("bound/2026-07-15T12:00:00.000Z", b"")
    for flag, count in [("--since", 0), ("--until", 1)]:
        lines = scan_lines(cluster, "--station", "bound", flag, "2026-07-15T12:00:00.000001Z")
        assert lines[-1]["count"] == count


def test_next_key_without_its_nul_continues_a_scan(cluster, client):
    for key in ["paging/a", "paging/b"]:
        client.put(key, b"")
    next_key = scan_lines(cluster, "--prefix", "paging/", "--limit", 1)[-1]["next_key"]
    *records, _ = scan_lines(cluster, "--prefix", "paging/", "--after", next_key.replace("\0", ""))
    assert [record["key"] for record in records] == ["paging/b"]


def test_output_to_a_descriptor_keeps_the_contents_of_its_file(cluster, tmp_path):
    path = tmp_path / "log"
    path.write_text("earlier\n")
    flags = ["--prefix", "~", "--format", "csv", "--output", "/dev/stdout", *TIMEOUT_FLAGS]
    with path.open("a") as file:
        subprocess.check_call([BINARY, "scan", "--cluster", cluster.directory, *flags], stdout=file)
    assert path.read_text() == "earlier\nstation,time\n"


def test_output_to_a_descriptor_shares_its_offset(cluster, tmp_path):
    path = tmp_path / "log"
    flags = ["--prefix", "~", "--format", "csv", "--output", "/dev/fd/1", *TIMEOUT_FLAGS]
    with path.open("w") as file:
        subprocess.check_call([BINARY, "scan", "--cluster", cluster.directory, *flags], stdout=file)
        file.write("later\n")
    assert path.read_text() == "station,time\nlater\n"


def test_report_to_a_descriptor_keeps_the_contents_of_its_file(cluster, tmp_path):
    path, table = tmp_path / "log", tmp_path / "table.csv"
    path.write_text("earlier\n")
    table.write_text("station,time,t\nreport,2026-01-01T00:00Z,1\n")
    flags = ["--cluster", cluster.directory, "--report", "/dev/stderr", *TIMEOUT_FLAGS]
    with path.open("a") as file:
        subprocess.check_call([BINARY, "import", table, "--dry-run", *flags], stderr=file)
    assert path.read_text().startswith("earlier\n")


@pytest.mark.parametrize(
    "arguments", ["node --join", "node", "revoke", "status --api 127.0.0.1:1 --token-file"]
)
def test_error_omits_a_misplaced_secret(cluster, tmp_path, monkeypatch, arguments):
    monkeypatch.setenv("DORADO_HOME", str(tmp_path))
    command = [BINARY, *arguments.split(), cluster.token]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "error" in result.stderr
    assert cluster.token[-20:] not in result.stderr


def test_empty_preview_deletes_nothing(cluster, client):
    def write_key(body):
        client.put("preview/a", b"")
        return body

    terminals = pty.openpty()
    with start_relay(cluster.peers[0]["api"]) as relay:
        relay.alterations += [bytes, write_key]
        arguments = ["delete-range", "--prefix", "preview/"]
        report = run_through_relay(cluster, relay, *arguments, stdin=terminals[1])
    for descriptor in terminals:
        os.close(descriptor)
    assert report["matched_count"] == 0
    assert client.get("preview/a") is not None


def test_deletion_without_a_summary_reports_its_whole_interval(cluster, client):
    client.put("no-summary/b", b"")
    with start_relay(cluster.peers[0]["api"]) as relay:
        relay.alterations += [bytes, lambda body: b"".join(split_frames(body)[:-1])]
        arguments = ["delete-range", "--prefix", "no-summary/", "--dry-run"]
        report = run_through_relay(cluster, relay, *arguments)
    assert (report["matched_count"], report["missing"][0]["start"]) == (1, "no-summary/")


def test_import_stays_in_its_network(cluster, client, private_cluster, tmp_path, monkeypatch):
    home, path = tmp_path / "home", tmp_path / "readings.csv"
    (home / "cluster").mkdir(parents=True)
    (home / "peer").symlink_to(cluster.peers[0]["data_dir"])
    monkeypatch.setenv("DORADO_HOME", str(home))
    path.write_text("time,temp\n2026-07-15T12:00Z,1\n")
    cluster_file = json.loads((private_cluster.directory / "cluster.json").read_text())
    has_stopped = threading.Event()

    def remove_cluster(body):
        (home / "cluster/cluster.json").unlink()
        has_stopped.set()
        return b""

    with start_relay(private_cluster.peers[0]["api"]) as relay:
        relay.alterations += [bytes, remove_cluster]
        cluster_file["peers"] = [{**cluster_file["peers"][0], "api": relay.address}]
        (home / "cluster/cluster.json").write_text(json.dumps(cluster_file))
        subprocess.call([BINARY, "import", path, "--station", "other-network"])
    assert has_stopped.is_set()
    assert list(client.scan(prefix="other-network/")) == []


def test_import_retries_on_another_peer(cluster, tmp_path):
    (path := tmp_path / "readings.csv").write_text("time,temp\n2026-07-15T12:00Z,1\n")
    cluster_file = json.loads((cluster.directory / "cluster.json").read_text())
    peer = cluster.peers[0]

    def report_not_ready(body):
        return body.replace(b'"ready":true', b'"ready":false')

    with start_relay(peer["api"]) as failing, start_relay(peer["api"]) as working:
        failing.alterations += [lambda body: body if b'"ready"' in body else b""] * 100
        working.alterations += [report_not_ready] * 100
        cluster_file["peers"] = [{**peer, "api": relay.address} for relay in [failing, working]]
        (tmp_path / "cluster.json").write_text(json.dumps(cluster_file))
        run_dorado("import", path, "--station", "retried", "--cluster", tmp_path, *TIMEOUT_FLAGS)


def test_import_ignores_an_unreadable_interval_without_its_keys(cluster, tmp_path):
    path = tmp_path / "readings.csv"
    path.write_text("station,time\ngap-1,2026-07-15T12:00Z\ngap-3,2026-07-15T12:00Z\n")
    run_dorado("import", path, "--cluster", cluster.directory, *TIMEOUT_FLAGS)

    def add_gap(body):
        return body if body.startswith(b"{") else report_missing(body, ("gap-2", "gap-3"))

    with start_relay(cluster.peers[0]["api"]) as relay:
        relay.alterations += [add_gap] * 100
        assert run_through_relay(cluster, relay, "import", path)["unchanged_count"] == 2


def test_deletion_keeps_keys_that_its_prompt_did_not_count(cluster, client):
    for key in ["prompt/a", "prompt/c"]:
        client.put(key, b"")
    terminals = pty.openpty()
    flags = ["--prefix", "prompt/", "--cluster", cluster.directory, *TIMEOUT_FLAGS]
    command = [BINARY, "delete-range", *flags]
    with subprocess.Popen(command, stdin=terminals[1], stderr=subprocess.PIPE) as process:
        assert process.stderr.read(13) == b"Delete 2 keys"
        client.put("prompt/b", b"")
        os.write(terminals[0], b"y\n")
        process.communicate()
    for descriptor in terminals:
        os.close(descriptor)
    assert [record.key for record in client.scan(prefix="prompt/")] == ["prompt/b"]
