"""HTTP requests on persistent connections. No proxy is used, and no request is sent twice."""

import json
import os
import selectors
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import NamedTuple
from urllib.parse import urlencode

from ._discovery import Endpoint
from ._errors import ApiError, PeerUnreachableError

# Half of the time after which a peer closes an idle connection.
_MAX_IDLE_SECONDS = 30.0
# The peer reports its own timeout as an error, which must have time to arrive.
_TIMEOUT_MARGIN_SECONDS = 3.0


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

    def __init__(self, find_endpoint: Callable[[], Endpoint], timeout: float) -> None:
        self._idle_connections: deque[_IdleConnection] = deque()
        self._find_endpoint = find_endpoint
        self._timeout = timeout
        self._endpoint: Endpoint | None = find_endpoint()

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
    ) -> Iterator[HTTPResponse]:
        """Yields a response with status 200. Parameters whose value is None are omitted."""
        query = {name: value for name, value in (parameters or {}).items() if value is not None}
        query["timeout_ms"] = round(self._timeout * 1000)
        target = f"{path}?{urlencode(query)}"
        connection, endpoint = self._acquire_connection()
        is_reusable = False
        try:
            connection.request(
                method, target, body, {**endpoint.create_headers(), **(headers or {})}
            )
            with connection.getresponse() as response:
                if response.status != 200:
                    error = _read_error(response)
                    is_reusable = not response.will_close
                    raise error
                yield response
                is_reusable = response.isclosed() and not response.will_close
        except (OSError, HTTPException) as error:
            self._endpoint = None
            message = f"connection to {endpoint.address} failed: {error!r}"
            raise PeerUnreachableError(message, may_take_effect=True) from error
        finally:
            if is_reusable:
                expiry_time = time.monotonic() + _MAX_IDLE_SECONDS
                idle = _IdleConnection(connection, endpoint, expiry_time, os.getpid())
                self._idle_connections.append(idle)
            else:
                connection.close()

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
        endpoint = self._endpoint = self._find_endpoint()
        return self._open_connection(endpoint), endpoint

    def _open_connection(self, endpoint: Endpoint) -> HTTPConnection:
        try:
            timeout = self._timeout + _TIMEOUT_MARGIN_SECONDS
            connection = HTTPConnection(endpoint.address, timeout=timeout)
            connection.connect()
        except (OSError, HTTPException) as error:
            raise PeerUnreachableError(f"cannot connect to {endpoint.address}: {error}") from error
        return connection


def _read_error(response: HTTPResponse) -> ApiError:
    body = response.read()
    try:
        error = json.loads(body)["error"]
        return ApiError(response.status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return ApiError(response.status, "invalid_response", response.reason)
