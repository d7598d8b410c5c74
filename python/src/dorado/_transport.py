"""HTTP requests on persistent connections. No forward proxy is used, and no request takes effect twice.

Only the peer sees the progress of a request: a large put over a slow uplink is silent for a long
time. So a silent connection fails only if a status request gets no answer either.
"""

import json
import os
import selectors
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from http.client import BadStatusLine, HTTPConnection, HTTPException, HTTPResponse
from typing import Any, NamedTuple, cast
from urllib.parse import urlencode

from ._discovery import Endpoint, EndpointFinder, probe_peer
from ._errors import ApiError, PeerUnreachableError, PreconditionFailedError, WrongEndpointError

# Half of the time after which a peer closes an idle connection.
_MAX_IDLE_SECONDS = 30.0
_CONNECT_TIMEOUT_SECONDS = 3.0
# How long a write is repeated that the peer refuses as backlogged, which writes nothing.
_BACKLOG_TIMEOUT_SECONDS = 300.0
_BACKLOG_RETRY_SECONDS = 0.25
# A connection fails after 20 s without an acknowledgement. Only Linux has all of these.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 5, "TCP_USER_TIMEOUT": 20_000}
# The errors that another peer may not have. Errors of load are omitted, as a selection adds load.
_FAILOVER_ERROR_CODES = ("invalid_response", "not_initialized", "unavailable")


class ForeignResponseError(HTTPException):
    """A response with status 200 is not the peer's, but for example the error page of a proxy."""

    def __init__(self, response: HTTPResponse, expected_content: str) -> None:
        media_type = response.getheader("Content-Type")
        super().__init__(
            f"response of type {media_type} is not a peer's: it lacks {expected_content}"
        )


class PeerResponse(HTTPResponse):
    """A response with status 200. Its reader checks that it is the peer's.

    Attributes:
        is_incomplete: Set by the reader if the peer could not read some keys. The next request then
            prefers another peer, because this one may have lost the network.
    """

    is_incomplete = False

    def require_header(self, name: str) -> str:
        if (value := self.getheader(name)) is None:
            raise ForeignResponseError(self, f"the header {name}")
        return value

    def read_object(self, *required_members: str) -> dict[str, Any]:
        """Returns the body, which must be a JSON object with ``required_members``."""
        with suppress(ValueError):
            body = json.load(self)
            if isinstance(body, dict) and body.keys() >= set(required_members):
                return body
        raise ForeignResponseError(self, f"a JSON object with {', '.join(required_members)}")


class _ProbingSocket(socket.socket):
    """Repeats an operation that has timed out, for as long as the peer answers status requests."""

    # None for the connection of a status request.
    endpoint: Endpoint | None = None

    def recv_into(self, *arguments: Any, **keywords: Any) -> int:
        return self._wait_for_transfer(partial(super().recv_into, *arguments, **keywords))

    def sendall(self, data: Any, flags: int = 0) -> None:
        remainder = memoryview(data)
        while remainder:
            remainder = remainder[self._wait_for_transfer(partial(self.send, remainder, flags)) :]

    def _wait_for_transfer(self, transfer: Callable[[], int]) -> int:
        while self.endpoint:
            with suppress(TimeoutError):
                return transfer()
            probe_peer(self.endpoint)
        return transfer()


class _ProbingTlsSocket(_ProbingSocket, ssl.SSLSocket):
    pass


def create_tls_context() -> ssl.SSLContext:
    """Trusts the system's authorities, or those in the file ``SSL_CERT_FILE``."""
    context = ssl.create_default_context()
    context.sslsocket_class = _ProbingTlsSocket
    return context


class _IdleConnection(NamedTuple):
    connection: HTTPConnection
    endpoint: Endpoint
    expiry_time: float
    # A forked process shares the socket with its parent, and would read the parent's responses.
    process_id: int

    def is_reusable(self) -> bool:
        if self.process_id != os.getpid() or time.monotonic() > self.expiry_time:
            return False
        # An idle socket is readable only if the peer has closed it.
        with selectors.DefaultSelector() as selector:
            selector.register(self.connection.sock, selectors.EVENT_READ)
            return not selector.select(0)


class Transport:
    """Sends requests to one peer, and selects a peer again after that one has failed."""

    def __init__(self, find_endpoint: EndpointFinder, timeout: float) -> None:
        self._idle_connections: deque[_IdleConnection] = deque()
        self._find_endpoint = find_endpoint
        self._timeout = timeout
        self._has_had_response = False
        self._failed_endpoints: list[Endpoint] = []
        self._endpoint: Endpoint | None = find_endpoint([])

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().connection.close()

    def __del__(self) -> None:
        self.close()

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        parameters: Mapping[str, object] | None = None,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Iterator[PeerResponse]:
        """Yields a response with status 200. Parameters whose value is None are omitted."""
        query = {name: value for name, value in (parameters or {}).items() if value is not None}
        query["timeout_ms"] = round(self._timeout * 1000)
        target = f"{path}?{urlencode(query, doseq=True)}"
        deadline = time.monotonic() + _BACKLOG_TIMEOUT_SECONDS
        with ExitStack() as stack:
            while True:
                try:
                    response = stack.enter_context(self._send_once(method, target, body, headers))
                    break
                except ApiError as error:
                    if error.code != "backlogged" or time.monotonic() >= deadline:
                        raise
                time.sleep(_BACKLOG_RETRY_SECONDS)
            yield response

    @contextmanager
    def _send_once(
        self, method: str, target: str, body: bytes | None, headers: Mapping[str, str] | None
    ) -> Iterator[PeerResponse]:
        connection, endpoint = self._acquire_connection()
        is_reusable = False
        try:
            all_headers = {**endpoint.create_headers(), **(headers or {})}
            connection.request(method, endpoint.path_prefix + target, body, all_headers)
            with cast(PeerResponse, connection.getresponse()) as response:
                self._has_had_response = True
                # `http.client` takes the end of the stream for the end of the headers or the body.
                # Only a scan's body shows by itself where it ends.
                is_scan = response.getheader("Content-Type", "") == (headers or {}).get("Accept")
                if response.length is None and not response.chunked and not is_scan:
                    raise HTTPException("response ended before its length")
                if response.status != 200:
                    error = _read_error(response)
                    is_reusable = not response.will_close
                    if error.code in _FAILOVER_ERROR_CODES:
                        self._record_failure(endpoint)
                    raise error
                yield response
                if response.is_incomplete:
                    self._record_failure(endpoint)
                is_reusable = response.isclosed() and not response.will_close
        except (OSError, HTTPException) as error:
            self._record_failure(endpoint)
            if not self._has_had_response:
                _check_protocol(endpoint)
            message = f"connection to {endpoint.address} failed: {error!r}"
            raise PeerUnreachableError(message, may_take_effect=True) from error
        finally:
            if is_reusable:
                expiry_time = time.monotonic() + _MAX_IDLE_SECONDS
                idle = _IdleConnection(connection, endpoint, expiry_time, os.getpid())
                self._idle_connections.append(idle)
            else:
                connection.close()

    def _record_failure(self, endpoint: Endpoint) -> None:
        """Makes the next request select a peer again, unless another thread has already done so."""
        earlier_failures = [other for other in self._failed_endpoints if other != endpoint]
        self._failed_endpoints = [*earlier_failures, endpoint]
        if self._endpoint == endpoint:
            self._endpoint = None

    def _acquire_connection(self) -> tuple[HTTPConnection, Endpoint]:
        with suppress(IndexError):
            while True:
                idle = self._idle_connections.pop()
                if idle.endpoint == self._endpoint and idle.is_reusable():
                    return idle.connection, idle.endpoint
                idle.connection.close()
        if endpoint := self._endpoint:
            with suppress(PeerUnreachableError):
                return self._open_connection(endpoint), endpoint
        endpoint = self._endpoint = self._find_endpoint(self._failed_endpoints)
        return self._open_connection(endpoint), endpoint

    def _open_connection(self, endpoint: Endpoint) -> HTTPConnection:
        try:
            connection = endpoint.create_connection(_CONNECT_TIMEOUT_SECONDS)
            connection.connect()
        except (OSError, HTTPException) as error:
            is_misconfigured = isinstance(error, ssl.SSLError) and not self._has_had_response
            error_class = WrongEndpointError if is_misconfigured else PeerUnreachableError
            raise error_class(f"cannot connect to {endpoint.address}: {error}") from error
        if not isinstance(connection.sock, _ProbingSocket):
            connection.sock = _ProbingSocket(fileno=connection.sock.detach())
        connection.sock.endpoint = endpoint
        connection.response_class = PeerResponse
        # A status request uses another connection, so it misses that this one is half-open.
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        for name, value in _KEEPALIVE_OPTIONS.items():
            if option := getattr(socket, name, None):
                connection.sock.setsockopt(socket.IPPROTO_TCP, option, value)
        connection.sock.settimeout(self._timeout)
        return connection


def _check_protocol(endpoint: Endpoint) -> None:
    """Raises if ``endpoint`` accepts a connection, and does not answer a status request in HTTP."""
    try:
        probe_peer(endpoint)
    except (BadStatusLine, ConnectionResetError) as error:
        advice = "" if endpoint.tls_context else f": for TLS, use https://{endpoint.address}"
        message = f"{endpoint.address} does not answer in HTTP{advice}"
        raise WrongEndpointError(message, may_take_effect=True) from error
    except (OSError, HTTPException):
        pass


def _read_error(response: HTTPResponse) -> ApiError:
    body = response.read()
    try:
        error = json.loads(body)["error"]
        fields = response.status, error["code"], error["message"]
        if error["code"] == "precondition_failed":
            return PreconditionFailedError(*fields, error.get("current_version"))
        return ApiError(*fields)
    except (ValueError, KeyError, TypeError):
        return ApiError(response.status, "invalid_response", response.reason)
