"""A loopback HTTP relay in front of a real peer, which can break or alter scans."""

import json
import struct
import threading
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit


def split_frames(body):
    frames = []
    while body:
        length = 8 + sum(struct.unpack_from(">II", body))
        frames.append(body[:length])
        body = body[length:]
    return frames


def report_missing(body, *intervals):
    """Returns the frames of `body` with a summary that lists `intervals` as missing."""
    *blocks, summary_frame = split_frames(body)
    missing = [{"start": start, "end": end, "reason": "injected"} for start, end in intervals]
    summary = {**json.loads(summary_frame[8:]), "complete": False, "missing": missing}
    header = json.dumps(summary).encode()
    return b"".join([*blocks, struct.pack(">II", len(header), 0), header])


class RelayHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        relay = self.server
        relay.requests.append(dict(parse_qsl(urlsplit(self.path).query)))
        with closing(HTTPConnection(relay.peer_address)) as connection:
            request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            connection.request(self.command, self.path, request_body or None, dict(self.headers))
            response = connection.getresponse()
            body = response.read()
        if relay.alterations:
            body = relay.alterations.pop(0)(body)
        self.send_response(response.status)
        self.send_header("Content-Type", response.headers["Content-Type"])
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET

    def log_message(self, *arguments):
        pass


@contextmanager
def start_relay(peer_address):
    """Yields a relay. Each function in its `alterations` replaces the body of one response."""
    with ThreadingHTTPServer(("127.0.0.1", 0), RelayHandler) as relay:
        relay.peer_address, relay.requests, relay.alterations = peer_address, [], []
        relay.address = f"127.0.0.1:{relay.server_port}"
        threading.Thread(target=relay.serve_forever, args=[0.01]).start()
        try:
            yield relay
        finally:
            relay.shutdown()
