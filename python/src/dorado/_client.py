"""The client, and the function that finds its peer."""

import json
import os
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Literal, Self, Unpack
from urllib.parse import quote

import pyarrow as pa

from ._blocks import RECORD_COLUMNS
from ._discovery import (
    TOKEN_VARIABLE,
    EndpointFinder,
    find_cluster_endpoint,
    find_peer_endpoint,
    parse_endpoint,
    select_default_finder,
    select_endpoint,
)
from ._errors import ApiError
from ._question import Question, Region, Stations, create_request
from ._readings import TableReader, convert_to_frame
from ._scan import Record, Scan, ScanRequest, find_interval
from ._stations import read_stations
from ._transport import Transport, create_tls_context

if TYPE_CHECKING:
    import pandas as pd

_MAX_VALUE_BYTES = 16 << 20


@dataclass(frozen=True)
class WriteReceipt:
    """The acknowledgement of a write.

    Attributes:
        version: For one key, a later version sorts after an earlier one.
        durable_fragments: The holders that had the write on disk, 12 to 14.
    """

    version: str
    durable_fragments: int


class Client:
    """A client of one peer. Create it with :func:`connect`. Threads may share it.

    Every method raises :class:`ApiError` if the peer refuses the request. A failed connection, or a
    proxy's page in place of the answer, is a :class:`PeerUnreachableError`, or makes a scan
    incomplete. After that, ``unavailable`` or an incomplete scan, the next request prefers another
    peer.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def put(
        self,
        key: str,
        value: bytes | str,
        *,
        if_match: str | None = None,
        if_none_match: Literal["*"] | None = None,
    ) -> WriteReceipt:
        """Writes ``value``, which has at most 16 MiB. A ``str`` is written as UTF-8.

        Args:
            if_match: The version that the key's value must have, or ``"*"`` for any value.
            if_none_match: ``"*"`` if the key must have no value.

        Raises:
            PreconditionFailedError: If that condition is false. Nothing was written.
        """
        body = value.encode() if isinstance(value, str) else memoryview(value).tobytes()
        if len(body) > _MAX_VALUE_BYTES:
            raise ValueError(f"value has {len(body)} bytes, the limit is {_MAX_VALUE_BYTES}")
        return self._send_write("PUT", key, body, if_match, if_none_match)

    def get(self, key: str) -> Record | None:
        """Reads ``key``. Returns None only if it provably has no acknowledged value."""
        try:
            with self._transport.open_response("GET", _format_key_path(key)) as response:
                version, value = response.require_header("Dorado-Version"), response.read()
                return Record(key, version, len(value), value)
        except ApiError as error:
            if error.code == "key_not_found":
                return None
            raise

    def delete(
        self, key: str, *, if_match: str | None = None, if_none_match: Literal["*"] | None = None
    ) -> WriteReceipt:
        """Deletes ``key``, whether or not it has a value. It takes the conditions of :meth:`put`."""
        return self._send_write("DELETE", key, None, if_match, if_none_match)

    def scan(
        self,
        *,
        start: str | None = None,
        end: str | None = None,
        prefix: str | None = None,
        limit: int | None = None,
        reverse: bool = False,
        keys_only: bool = False,
        allow_incomplete: bool = False,
    ) -> Scan:
        """Streams the keys with ``prefix`` from ``start`` to before ``end``.

        Args:
            limit: The maximum number of records.
            reverse: Descending order. ``start`` is still the lower bound.
            keys_only: Read no values.
            allow_incomplete: Do not raise at the end of an incomplete scan. The caller then checks
                :attr:`Scan.summary`.
        """
        if limit is not None and limit < 1:
            raise ValueError(f"limit is {limit}, expected at least 1")
        intervals = [find_interval(start, end, prefix)]
        request = ScanRequest(self._transport, RECORD_COLUMNS, intervals, limit, reverse, keys_only)
        return Scan(request, allow_incomplete)

    def readings(self, station: Stations = None, **question: Unpack[Question]) -> "pd.DataFrame":
        """Returns readings by station and time, in columns such as ``tempf[degF]``.

        Args:
            station: One station, several, or None for all. A field gets one column for each of
                its units.
            question: See :class:`Question`.

        Raises:
            IncompleteReadingsError: If some readings could not be read.
        """
        request = create_request(self._transport, station, question)
        has_common_names = question.get("units") is not None
        reader = TableReader(request, lambda table: convert_to_frame(table, has_common_names))
        return reader.read_table()

    def readings_arrow(self, station: Stations = None, **question: Unpack[Question]) -> pa.Table:
        """Returns :meth:`readings` as an Arrow table."""
        request = create_request(self._transport, station, question)
        return TableReader(request, lambda table: table).read_table()

    def stations(self, **region: Unpack[Region]) -> "pd.DataFrame":
        """Returns the stations in key order, with their first and last times and their entries.

        Args:
            region: See :class:`Region`. The default is every station.

        Raises:
            IncompleteScanError: If stations may be missing.
        """
        return read_stations(self._transport, region)

    def set_station(
        self,
        station: str,
        *,
        latitude: float | None = None,
        longitude: float | None = None,
        elevation: float | None = None,
        name: str | None = None,
    ) -> None:
        """Sets the given members of the station's entry in the registry. The others stay."""
        numbers = {"latitude": latitude, "longitude": longitude, "elevation": elevation}
        members = {key: float(number) for key, number in numbers.items() if number is not None}
        body = json.dumps({**members, "name": name}, allow_nan=False).encode()
        self._change_entry("POST", station, body)

    def remove_station(self, station: str) -> None:
        """Removes the station's entry from the registry. Its readings stay."""
        self._change_entry("DELETE", station, None)

    def _change_entry(self, method: str, station: str, body: bytes | None) -> None:
        parameters = {"station": station}
        with self._transport.open_response(method, "/v1/registry", parameters, body) as response:
            response.read_object("latitude", "longitude", "elevation", "name")

    def close(self) -> None:
        """Closes the idle connections."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _send_write(
        self,
        method: str,
        key: str,
        body: bytes | None,
        if_match: str | None,
        if_none_match: str | None,
    ) -> WriteReceipt:
        headers = {} if if_none_match is None else {"If-None-Match": if_none_match}
        if if_match is not None:
            version = if_match.strip('"')
            headers["If-Match"] = "*" if if_match == "*" else f'"{version}"'
        path = _format_key_path(key)
        with self._transport.open_response(method, path, body=body, headers=headers) as response:
            receipt = response.read_object("version", "durable_fragments")
        return WriteReceipt(receipt["version"], receipt["durable_fragments"])


def _format_key_path(key: str) -> str:
    return f"/v1/kv/{quote(key, safe='')}"


def connect(
    *,
    cluster: str | os.PathLike[str] | None = None,
    data_dir: str | os.PathLike[str] | None = None,
    api: str | Iterable[str] | None = None,
    token: str | None = None,
    timeout: float = 4.0,
) -> Client:
    """Returns a client of the default local cluster, or else of the default peer.

    Args:
        cluster: Use any peer that answers of the local cluster in this directory.
        data_dir: Use the running peer with this data directory.
        api: Use the API at this ``HOST:PORT`` or URL, or any of several that answers.
        token: The token for ``api``, by default the variable ``DORADO_API_TOKEN``.
        timeout: The seconds that a request may make no progress. It does not bound its duration.

    Raises:
        PeerUnreachableError: If no peer of the cluster or data directory answers.
    """
    if sum(selector is not None for selector in (cluster, data_dir, api)) > 1:
        raise ValueError("cluster, data_dir and api are mutually exclusive")
    if token is not None and api is None:
        raise ValueError("token requires api")
    if not 0.001 <= timeout <= 3600:
        raise ValueError(f"timeout is {timeout}, expected 0.001 to 3600 seconds")
    find_endpoint: EndpointFinder
    if cluster is not None:
        find_endpoint = partial(find_cluster_endpoint, Path(cluster).expanduser().absolute())
    elif data_dir is not None:
        find_endpoint = partial(find_peer_endpoint, Path(data_dir).expanduser().absolute())
    elif api is not None:
        token = (token or os.environ.get(TOKEN_VARIABLE, "")).strip()
        urls = api.split(",") if isinstance(api, str) else api
        endpoints = [parse_endpoint(url, token, create_tls_context) for url in urls]
        if not endpoints:
            raise ValueError("api is empty, expected at least one URL")
        if not token:
            raise ValueError(f"api requires token or {TOKEN_VARIABLE}")
        if len(endpoints) == 1:
            return Client(Transport(lambda _: endpoints[0], timeout))
        find_endpoint = partial(select_endpoint, endpoints, "api")
    else:
        find_endpoint = select_default_finder()
    return Client(Transport(find_endpoint, timeout))
