"""A mock peer that refuses the first attempts of a put as backlogged."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import dorado


def test_backlogged_put_is_sent_again() -> None:
    refusal = (503, b'{"error": {"code": "backlogged", "message": "m"}}')
    responses = [refusal, refusal, (200, b'{"version": "01", "durable_fragments": 14}')]
    bodies: list[bytes] = []

    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
            status, body = responses.pop(0)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *arguments: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            client = dorado.connect(api=f"127.0.0.1:{server.server_port}", token="t", timeout=60)
            assert client.put("k", b"value").version == "01"
        finally:
            server.shutdown()
    assert bodies == [b"value"] * 3
