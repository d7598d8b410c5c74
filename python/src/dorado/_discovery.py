"""Finds a running peer, by the same rules as the command line client."""

import json
import os
import tomllib
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import closing
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException
from pathlib import Path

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

    def create_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}"}


def get_default_directory() -> Path:
    """Returns the directory that holds the default ``cluster/`` and ``peer/``."""
    if home := os.environ.get("DORADO_HOME"):
        return Path(home)
    data_home = Path(os.environ.get("XDG_DATA_HOME", ""))
    return (data_home if data_home.is_absolute() else Path.home() / ".local/share") / "dorado"


def find_cluster_endpoint(directory: Path) -> Endpoint:
    """Returns a peer of the local cluster in ``directory`` that answers."""
    return _select_endpoint(directory / "cluster.json")


def find_peer_endpoint(directory: Path) -> Endpoint:
    """Returns the peer whose data directory is ``directory``, if it answers."""
    return _select_endpoint(directory / "peer.json")


def find_default_endpoint() -> Endpoint:
    """Returns a peer of the default cluster, or else the default peer."""
    directory = get_default_directory()
    try:
        return find_cluster_endpoint(directory / "cluster")
    except PeerUnreachableError as error:
        cluster_error = error
    try:
        return find_peer_endpoint(_find_default_peer_directory(directory))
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


def _select_endpoint(path: Path) -> Endpoint:
    """Returns the first peer in the file that reports ready, or else any that answers."""
    candidates = _read_endpoints(path)[::-1]
    probes: dict[Future[bool], Endpoint] = {}
    fallback, cause = None, "the file lists no peer"
    executor = ThreadPoolExecutor(_CONCURRENT_PROBE_COUNT)
    try:
        while candidates or probes:
            if candidates:
                endpoint = candidates.pop()
                probes[executor.submit(_fetch_readiness, endpoint)] = endpoint
            timeout = _PROBE_STAGGER_SECONDS if candidates else None
            for probe in wait(probes, timeout, FIRST_COMPLETED).done:
                endpoint = probes.pop(probe)
                try:
                    if probe.result():
                        return endpoint
                    fallback = endpoint
                except (OSError, HTTPException, ValueError, KeyError) as error:
                    cause = f"{endpoint.address}: {error}"
    finally:
        executor.shutdown(wait=False, cancel_futures=True)
    if fallback is None:
        raise PeerUnreachableError(f"no peer in {path} answers ({cause})")
    return fallback


def probe_peer(endpoint: Endpoint) -> tuple[int, bytes]:
    """Returns the HTTP status and the body of the response to a status request."""
    with closing(HTTPConnection(endpoint.address, timeout=_PROBE_TIMEOUT_SECONDS)) as connection:
        connection.request("GET", "/v1/status", headers=endpoint.create_headers())
        response = connection.getresponse()
        return response.status, response.read()


def _fetch_readiness(endpoint: Endpoint) -> bool:
    status, body = probe_peer(endpoint)
    if status != 200:
        raise HTTPException(f"status {status}")
    return bool(json.loads(body)["ready"])
