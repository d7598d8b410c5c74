"""What both clients do when their connection or their peer fails."""

import ctypes
import re
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from relay import report_missing, start_relay

import dorado
from local_cluster import BINARY, LONG_TIMEOUT_SECONDS, run_dorado

SO_ATTACH_FILTER = 26
BPF_RETURN = 6


@contextmanager
def start_proxy(peer_address, send_response, change_status=lambda response: response):
    """Yields a proxy's address. `send_response` handles every response but that of a status."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            request = self.request.recv(65536).replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
            with socket.create_connection(peer_address.split(":")) as peer:
                peer.sendall(request)
                response = b"".join(iter(lambda: peer.recv(65536), b""))
            if b"/v1/status" in request:
                self.request.sendall(change_status(response))
            else:
                send_response(self.request, response)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def test_response_that_ends_in_its_headers_is_an_error(cluster, client):
    client.put("truncated-headers", b"x" * 300)
    lengths = list(range(300))

    def send_prefix(connection, response):
        connection.sendall(response[: lengths.pop()])

    with start_proxy(cluster.peers[0]["api"], send_prefix) as address:
        proxied = dorado.connect(api=address, token=cluster.token)
        while lengths:
            with pytest.raises(dorado.PeerUnreachableError):
                proxied.get("truncated-headers")


def test_new_client_prefers_a_peer_without_unreadable_ranges(cluster):
    has_isolated_answered = threading.Event()

    def set_unreadable_count(response, count):
        return re.sub(rb'(?<="unreadable_range_count":)\d', b"%d" % count, response)

    def report_isolation(response):
        has_isolated_answered.set()
        return set_unreadable_count(response, 1)

    def answer_last(response):
        has_isolated_answered.wait(LONG_TIMEOUT_SECONDS)
        has_isolated_answered.clear()
        time.sleep(0.1)
        return set_unreadable_count(response, 0)

    api = cluster.peers[0]["api"]
    with (
        start_proxy(api, lambda *_: None, report_isolation) as isolated,
        start_proxy(api, socket.socket.sendall, answer_last) as serving,
    ):
        client = dorado.connect(
            api=[isolated, serving], token=cluster.token, timeout=LONG_TIMEOUT_SECONDS
        )
        assert list(client.scan(prefix="~")) == []
        command = [BINARY, "scan", "--prefix", "~", "--api", f"{isolated},{serving}"]
        command.append(f"--timeout-ms={LONG_TIMEOUT_SECONDS * 1000:.0f}")
        assert subprocess.call(command, env={"DORADO_API_TOKEN": cluster.token}) == 0


def test_half_open_connection_ends_a_scan(cluster):
    has_ended = threading.Event()

    def drop_packets(connection, response):
        instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
        program = struct.pack("HP", 1, ctypes.addressof(instruction))
        connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        has_ended.wait()

    with start_proxy(cluster.peers[0]["api"], drop_packets) as api, ThreadPoolExecutor() as pool:
        try:
            scan = pool.submit(list, dorado.connect(api=api, token=cluster.token).scan(prefix="~"))
            command = [BINARY, "scan", "--prefix", "~", "--api", api]
            environment = {"DORADO_API_TOKEN": cluster.token}
            assert subprocess.call(command, env=environment, timeout=LONG_TIMEOUT_SECONDS) == 4
            assert isinstance(scan.exception(LONG_TIMEOUT_SECONDS), dorado.IncompleteScanError)
        finally:
            has_ended.set()


def test_resumed_scan_has_no_limit(cluster, client):
    keys = [f"resumed-limit/{index}" for index in range(6)]
    for key in keys:
        client.put(key, b"")
    with start_relay(cluster.peers[0]["api"]) as relay:
        relay.alterations.append(lambda body: report_missing(body, (keys[0], keys[5])))
        relayed = dorado.connect(
            api=relay.address, token=cluster.token, timeout=LONG_TIMEOUT_SECONDS
        )
        scan = relayed.scan(prefix="resumed-limit/", limit=2, allow_incomplete=True)
        list(scan)
        assert [record.key for record in scan.resume()] == keys[:5]


def test_default_client_stays_in_its_network(cluster, private_cluster, tmp_path, monkeypatch):
    (tmp_path / "peer").symlink_to(cluster.peers[0]["data_dir"])
    monkeypatch.setenv("DORADO_HOME", str(tmp_path))
    default_client = dorado.connect()
    run_dorado("cluster", "down")
    with pytest.raises(dorado.PeerUnreachableError):
        default_client.put("other-network", b"")


def test_thread_finds_a_peer_after_the_main_thread_has_returned(cluster):
    program = f"""
import threading, dorado
def connect():
    threading.main_thread().join()
    dorado.connect(cluster={str(cluster.directory)!r})
    print("connected")
threading.Thread(target=connect).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "connected\n"
