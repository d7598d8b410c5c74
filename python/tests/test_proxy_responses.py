"""Responses that a proxy sends instead of the peer, and peers that answer but cannot serve."""

import json
import struct
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS

REQUESTS = {
    "get": lambda client: client.get("proxied"),
    "put": lambda client: client.put("proxied", b""),
    "delete": lambda client: client.delete("proxied"),
    "scan": lambda client: list(client.scan(prefix="proxied")),
    "readings": lambda client: client.readings_arrow("proxied"),
    "question": lambda client: client.readings_arrow(["proxied"], latest=True),
    "stations": lambda client: client.stations(bbox=(0, 0, 1, 1)),
    "set_station": lambda client: client.set_station("proxied", name="Proxied"),
    "remove_station": lambda client: client.remove_station("proxied"),
}
JSON = "application/json"
PAGES = {
    "html": (200, "text/html", b"<html>Back soon</html>"),
    "empty": (200, "text/plain", b""),
    "object": (200, JSON, b'{"name": "maintenance", "version": "1.2"}'),
    "array": (200, JSON, b"[]"),
    "redirect": (302, "text/html", b""),
}


@contextmanager
def start_server(create_response, status_body=b'{"ready": true}', status_delay_seconds=0):
    """Yields the address of a server that answers with `create_response(request)`."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path == "/v1/status":
                time.sleep(status_delay_seconds)
                status, media_type, body = 200, JSON, status_body
            else:
                status, media_type, body = create_response(self)
            self.send_response(status)
            self.send_header("Content-Type", media_type)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_PUT = do_POST = do_DELETE = do_GET

        def log_message(self, *arguments):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def create_error_response(status, code):
    return status, JSON, json.dumps({"error": {"code": code, "message": "injected"}}).encode()


def create_isolated_response(request):
    """Answers as a peer that reaches no holder."""
    missing = [{"start": "", "end": None, "reason": "injected"}]
    summary = json.dumps({"stations": [], "complete": False, "missing": missing, "next_key": None})
    if request.path.startswith("/v1/stations"):
        return 200, JSON, summary.encode()
    if media_type := request.headers["Accept"]:
        return 200, media_type, struct.pack(">II", len(summary), 0) + summary.encode()
    return create_error_response(503, "unavailable")


@pytest.mark.parametrize("page", PAGES)
@pytest.mark.parametrize("name", REQUESTS)
def test_page_of_a_proxy_is_an_error(name, page):
    with start_server(lambda _: PAGES[page]) as address:
        with pytest.raises(dorado.DoradoError) as caught:
            REQUESTS[name](dorado.connect(api=address, token="token"))
        assert isinstance(caught.value, dorado.IncompleteScanError) or caught.value.may_take_effect


def test_server_whose_status_is_not_an_object_is_not_selected():
    with start_server(None, b"[]") as address, pytest.raises(dorado.PeerUnreachableError):
        dorado.connect(api=[address, address], token="token")


@pytest.mark.parametrize(
    "create_response",
    [create_isolated_response, lambda _: PAGES["html"], lambda _: PAGES["redirect"]],
    ids=["isolated", "html", "redirect"],
)
@pytest.mark.parametrize("name", REQUESTS)
def test_next_request_leaves_a_ready_peer_that_cannot_serve(cluster, name, create_response):
    with start_server(create_response) as first, start_server(create_response) as second:
        urls = [first, second, cluster.peers[0]["api"]]
        client = dorado.connect(api=urls, token=cluster.token, timeout=LONG_TIMEOUT_SECONDS)
        for _ in range(2):
            with suppress(dorado.DoradoError):
                REQUESTS[name](client)
        REQUESTS[name](client)


def test_slowest_peer_is_selected_even_after_every_peer_has_failed():
    has_recovered = threading.Event()

    def create_response(request):
        if has_recovered.is_set():
            return create_error_response(404, "key_not_found")
        return create_isolated_response(request)

    with ExitStack() as stack:
        servers = [start_server(create_isolated_response) for _ in range(2)]
        servers.append(start_server(create_response, status_delay_seconds=0.2))
        client = dorado.connect(api=map(stack.enter_context, servers), token="token")
        for _ in servers:
            with pytest.raises(dorado.ApiError, match="unavailable"):
                client.get("key")
        has_recovered.set()
        for _ in range(2):
            with suppress(dorado.ApiError):
                client.get("key")
        assert client.get("key") is None
