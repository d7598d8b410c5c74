"""A mock peer that neither reads nor answers a put until it has received status requests."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS


class SlowHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.probes.release()
        if self.server.is_responsive:
            self.send_json(b'{"ready": true}')

    def do_PUT(self):
        self.wait_for_probes()
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.is_responsive:
            self.wait_for_probes()
            self.send_json(b'{"version": "%d", "durable_fragments": 14}' % len(body))
        else:
            self.rfile.read()

    def wait_for_probes(self):
        for _ in range(2 if self.server.is_responsive else 1):
            assert self.server.probes.acquire(timeout=LONG_TIMEOUT_SECONDS)

    def send_json(self, body):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


@pytest.fixture
def slow_peer():
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        server.probes, server.is_responsive = threading.Semaphore(0), True
        server.client = dorado.connect(
            api=f"127.0.0.1:{server.server_port}", token="t", timeout=0.01
        )
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def test_put_outlasts_the_timeout_while_the_peer_answers(slow_peer):
    assert slow_peer.client.put("k", bytes(16 << 20)).version == str(16 << 20)


def test_put_fails_once_the_peer_answers_nothing(slow_peer):
    slow_peer.is_responsive = False
    with pytest.raises(dorado.PeerUnreachableError) as caught:
        slow_peer.client.put("k", b"value")
    assert caught.value.may_take_effect
