"""Finds a running peer, by the same rules as the command line client."""

import json
import os
import ssl
import tomllib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import closing
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from itertools import chain
from pathlib import Path
from threading import Thread
from urllib.parse import urlsplit

from ._errors import PeerUnreachableError

TOKEN_VARIABLE = "DORADO_API_TOKEN"
_PROBE_TIMEOUT_SECONDS = 3.0
# The next candidate is probed after this delay, so that a paused peer costs little.
_PROBE_STAGGER_SECONDS = 0.05
_CONCURRENT_PROBE_COUNT = 16


@dataclass(frozen=True)
class Endpoint:
    """The API of one peer."""

    address: str
    token: str = field(repr=False)
    path_prefix: str = ""
    tls_context: ssl.SSLContext | None = None

    def create_connection(self, timeout: float) -> HTTPConnection:
        if self.tls_context is None:
            return HTTPConnection(self.address, timeout=timeout)
        return HTTPSConnection(self.address, timeout=timeout, context=self.tls_context)

    def create_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}"}


# Selects a peer. Its argument has the peers that have failed a request, in the order of failure.
EndpointFinder = Callable[[Sequence[Endpoint]], Endpoint]


def parse_endpoint(
    url: str, token: str, create_tls_context: Callable[[], ssl.SSLContext]
) -> Endpoint:
    """Parses ``HOST:PORT``, or a URL with an optional path prefix."""
    has_scheme = "://" in url
    parts = urlsplit(url.strip() if has_scheme else f"http://{url.strip()}")
    prefix = parts.path.rstrip("/")
    has_port = parts.netloc.rpartition(":")[2].isdigit()
    if (
        parts.scheme not in ("http", "https")
        or not parts.hostname
        or any(character in url for character in "@?#")
        or not (has_scheme or (has_port and not prefix))
    ):
        raise ValueError(f"api is {url!r}, expected HOST:PORT or https://HOST[:PORT][/PREFIX]")
    tls_context = create_tls_context() if parts.scheme == "https" else None
    return Endpoint(parts.netloc, token, prefix, tls_context)


def get_default_directory() -> Path:
    """Returns the directory that holds the default ``cluster/`` and ``peer/``."""
    if home := os.environ.get("DORADO_HOME"):
        return Path(home)
    data_home = Path(os.environ.get("XDG_DATA_HOME", ""))
    return (data_home if data_home.is_absolute() else Path.home() / ".local/share") / "dorado"


def find_cluster_endpoint(directory: Path, failed_endpoints: Sequence[Endpoint]) -> Endpoint:
    """Returns a peer of the local cluster in ``directory`` that answers."""
    return _select_listed_endpoint(directory / "cluster.json", failed_endpoints)


def find_peer_endpoint(directory: Path, failed_endpoints: Sequence[Endpoint]) -> Endpoint:
    """Returns the peer whose data directory is ``directory``, if it answers."""
    return _select_listed_endpoint(directory / "peer.json", failed_endpoints)


def select_default_finder() -> EndpointFinder:
    """Returns the search for a peer of the default cluster, or else for the default peer.

    The two may be different networks, so a client never changes from one to the other.
    """
    directory = get_default_directory().absolute()
    try:
        (find_endpoint := partial(find_cluster_endpoint, directory / "cluster"))([])
        return find_endpoint
    except PeerUnreachableError as error:
        cluster_error = error
    try:
        (find_endpoint := partial(find_peer_endpoint, _find_default_peer_directory(directory)))([])
        return find_endpoint
    except PeerUnreachableError as peer_error:
        raise PeerUnreachableError(
            "no default cluster or peer is running: start one with `dorado cluster up`, or pass "
            "cluster, data_dir or api to dorado.connect\n"
            f"  cluster: {cluster_error}\n  peer: {peer_error}"
        ) from None


def _find_default_peer_directory(directory: Path) -> Path:
    """Returns the ``data-dir`` of the configuration file in ``directory``, or else ``peer/``."""
    path = directory / "config.toml"
    try:
        configuration = tomllib.loads(path.read_text("utf-8-sig")) if path.exists() else {}
        flags = {key.replace("_", "-").lower(): value for key, value in configuration.items()}
        return directory / Path(flags.get("data-dir", "peer")).expanduser()
    except (OSError, ValueError, TypeError) as error:
        raise PeerUnreachableError(f"cannot read {path}: {error}") from error


def _read_endpoints(path: Path) -> list[Endpoint]:
    try:
        contents = json.loads(path.read_bytes())
        peers = contents.get("peers", [contents])
        return [Endpoint(peer["api"], contents["api_token"]) for peer in peers]
    except (OSError, ValueError, KeyError) as error:
        raise PeerUnreachableError(f"cannot read {path}: {error!r}") from error


def _select_listed_endpoint(path: Path, failed_endpoints: Sequence[Endpoint]) -> Endpoint:
    return select_endpoint(_read_endpoints(path), str(path), failed_endpoints)


class _Readiness(IntEnum):
    STARTING = 0
    # It has unreadable ranges, as a peer does that has lost the network.
    READY = 1
    SERVING = 2


def select_endpoint(
    endpoints: list[Endpoint], source: str, failed_endpoints: Sequence[Endpoint]
) -> Endpoint:
    """Returns the first of ``endpoints`` that is serving, or else is ready, or else answers.

    A peer that has just lost the network seems to be serving, and sooner than the others. So those
    in ``failed_endpoints`` are probed only if no other is serving, and the earliest failure wins.
    """
    listed_failures = [endpoint for endpoint in failed_endpoints if endpoint in endpoints]
    others = [endpoint for endpoint in endpoints if endpoint not in listed_failures]
    fallbacks: dict[_Readiness, Endpoint] = {}
    cause = "the file lists no peer"
    for endpoint, probe in chain(_race_probes(others), _probe_in_order(listed_failures)):
        try:
            if probe.result() == _Readiness.SERVING:
                return endpoint
            fallbacks.setdefault(probe.result(), endpoint)
        except (OSError, HTTPException, ValueError, KeyError, TypeError) as error:
            cause = f"{endpoint.address}: {error}"
    if not fallbacks:
        raise PeerUnreachableError(f"no peer in {source} answers ({cause})")
    return fallbacks[max(fallbacks)]


def _race_probes(endpoints: list[Endpoint]) -> Iterator[tuple[Endpoint, Future[_Readiness]]]:
    """Starts staggered probes of ``endpoints``, and yields each one when it has finished."""
    candidates = endpoints[::-1]
    probes: dict[Future[_Readiness], Endpoint] = {}
    while candidates or probes:
        if candidates and len(probes) < _CONCURRENT_PROBE_COUNT:
            endpoint = candidates.pop()
            probes[_start_probe(endpoint)] = endpoint
        timeout = _PROBE_STAGGER_SECONDS if candidates else None
        for probe in wait(probes, timeout, FIRST_COMPLETED).done:
            yield probes.pop(probe), probe


def _probe_in_order(endpoints: list[Endpoint]) -> Iterator[tuple[Endpoint, Future[_Readiness]]]:
    """Starts concurrent probes of ``endpoints``, and yields them in that order."""
    for index in range(0, len(endpoints), _CONCURRENT_PROBE_COUNT):
        batch = endpoints[index : index + _CONCURRENT_PROBE_COUNT]
        yield from [(endpoint, _start_probe(endpoint)) for endpoint in batch]


def _start_probe(endpoint: Endpoint) -> Future[_Readiness]:
    """Uses no executor, which refuses work once the main thread has returned."""
    probe: Future[_Readiness] = Future()

    def run_probe() -> None:
        try:
            probe.set_result(_fetch_readiness(endpoint))
        except Exception as error:
            probe.set_exception(error)

    Thread(target=run_probe, daemon=True).start()
    return probe


def probe_peer(endpoint: Endpoint) -> tuple[int, bytes]:
    """Returns the HTTP status and the body of the response to a status request."""
    with closing(endpoint.create_connection(_PROBE_TIMEOUT_SECONDS)) as connection:
        connection.request(
            "GET", f"{endpoint.path_prefix}/v1/status", headers=endpoint.create_headers()
        )
        response = connection.getresponse()
        return response.status, response.read()


def _fetch_readiness(endpoint: Endpoint) -> _Readiness:
    status, body = probe_peer(endpoint)
    if status != 200:
        raise HTTPException(f"status {status}")
    members = json.loads(body)
    if not members["ready"]:
        return _Readiness.STARTING
    return _Readiness.READY if members.get("unreadable_range_count") else _Readiness.SERVING
