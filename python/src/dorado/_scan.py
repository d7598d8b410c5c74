"""Streaming scans. Every key of a scan is either delivered, or lies in a missing interval."""

from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime
from functools import partial
from itertools import chain, repeat
from typing import Any, NamedTuple, Self
from urllib.parse import urlencode

from ._blocks import RECORD_COLUMNS, Block, decode_block, read_frame
from ._errors import ApiError, DoradoError, PeerUnreachableError, WrongEndpointError
from ._transport import ForeignResponseError, PeerResponse, Transport

# The stations of one request. The peer and common proxies limit the length of a URL.
_MAX_STATION_QUERY_BYTES = 4000
# The formats in which any release of the peer sends a scan.
_PEER_MEDIA_TYPE_PREFIXES = ("application/x-dorado-", "application/x-ndjson")


class Record(NamedTuple):
    """One key. ``value`` is None in a scan of keys only."""

    key: str
    version: str
    size: int
    value: bytes | None


@dataclass(frozen=True)
class MissingInterval:
    """Keys that a scan could not read. ``end`` is exclusive, or None for no bound."""

    start: str
    end: str | None
    reason: str


@dataclass(frozen=True)
class ClosedLoss:
    """Keys of which some may have been lost. Since ``closed_at`` those count as deleted."""

    start: str
    end: str | None
    closed_at: datetime


@dataclass
class ScanSummary:
    """The outcome of a scan.

    Attributes:
        count: The number of records.
        missing: The intervals that could not be read.
        next_key: If ``limit`` ended the scan, the next ``start``, or the next ``end`` in reverse.
        closed_losses: The losses that overlap the scan, and that an operator has closed.
        expired_before: The retention policy may have deleted readings before this time.
    """

    count: int = 0
    missing: list[MissingInterval] = field(default_factory=list)
    next_key: str | None = None
    closed_losses: list[ClosedLoss] = field(default_factory=list)
    expired_before: datetime | None = None

    @property
    def complete(self) -> bool:
        """True if no key that was acknowledged before the scan began was omitted."""
        return not self.missing


class IncompleteScanError(DoradoError):
    """A scan could not read some keys. The records that it delivered are valid.

    Attributes:
        missing: The intervals that could not be read.
    """

    def __init__(self, missing: list[MissingInterval]) -> None:
        super().__init__(missing)
        self.missing = missing

    def __str__(self) -> str:
        first = self.missing[0]
        end = "unbounded" if first.end is None else repr(first.end)
        others = f" (and {len(self.missing) - 1} more intervals)" if len(self.missing) > 1 else ""
        return f"scan is incomplete: cannot read [{first.start!r}, {end}): {first.reason}{others}"


@dataclass(frozen=True)
class ScanRequest:
    """A scan of one or more disjoint intervals, which are in scan order."""

    transport: Transport
    media_type: str
    intervals: Sequence[tuple[str, str | None]]
    limit: int | None = None
    reverse: bool = False
    keys_only: bool = False
    # The parameters of `/v1/readings`, or None for a scan of keys and values as they are stored.
    question: Mapping[str, object] | None = None
    # The stations of that question in key order, or None for all.
    stations: Sequence[str] | None = None

    def select_missing(self, missing: Iterable[MissingInterval]) -> Self:
        """Returns the same scan of only the keys in ``missing``."""
        merged: list[tuple[str, str | None]] = []
        intervals = [(interval.start, interval.end) for interval in missing]
        if self.question is not None:
            # A statistic or a latest reading depends on the other keys of its station.
            intervals = [_widen_to_stations(*interval) for interval in intervals]
        for start, end in sorted(intervals, key=lambda interval: interval[0]):
            if merged and ((last_end := merged[-1][1]) is None or start <= last_end):
                start = merged.pop()[0]
                end = None if end is None or last_end is None else max(end, last_end)
            merged.append((start, end))
        return replace(self, intervals=merged[::-1] if self.reverse else merged, limit=None)

    def read_blocks(self, summary: ScanSummary) -> Generator[Block]:
        """Yields the blocks of every interval, and records the outcome in ``summary``."""
        for start, end, stations in self._list_parts():
            if summary.count == self.limit:
                return
            options = self.question or {
                "limit": None if self.limit is None else self.limit - summary.count,
                "reverse": self.reverse,
                "keys_only": self.keys_only,
            }
            path = "/v1/scan" if self.question is None else "/v1/readings"
            parameters = {"start": start, "end": end, "station": stations, **options}
            headers = {"Accept": self.media_type}
            try:
                with self.transport.open_response(
                    "GET", path, parameters, None, headers
                ) as response:
                    yield from self._read_response(response, summary)
            except (PeerUnreachableError, ApiError) as error:
                is_refusal = isinstance(error, ApiError) and 400 <= error.status < 500
                if is_refusal or isinstance(error, WrongEndpointError):
                    raise
                # Only the summary names the intervals that the peer skipped between its records.
                summary.missing.append(MissingInterval(start, end, f"no summary: {error}"))

    def _list_parts(self) -> Iterator[tuple[str, str | None, list[str] | None]]:
        """Yields the bounds and the stations of each request."""
        for start, end in self.intervals:
            if self.stations is None:
                yield start, end, None
            else:
                yield from _split_interval(start, end, self.stations)

    def _read_response(self, response: PeerResponse, summary: ScanSummary) -> Iterator[Block]:
        media_type = response.getheader("Content-Type", "")
        if not media_type.startswith(_PEER_MEDIA_TYPE_PREFIXES):
            raise ForeignResponseError(response, f"the type {self.media_type}")
        if media_type != self.media_type:
            raise DoradoError(
                f"peer sent {media_type}, expected {self.media_type}: "
                "install the release of this package that matches the peer"
            )
        header, value = read_frame(response)
        while "complete" not in header:
            summary.count += header["row_count"]
            yield decode_block(header, value)
            header, value = read_frame(response)
        response.read()
        response.is_incomplete = bool(header["missing"])
        for interval in header["missing"]:
            summary.missing.append(
                MissingInterval(interval["start"], interval["end"], interval["reason"])
            )
        for loss in header.get("closed_losses", []):
            closed = ClosedLoss(
                loss["start"], loss["end"], datetime.fromisoformat(loss["closed_at"])
            )
            if closed not in summary.closed_losses:
                summary.closed_losses.append(closed)
        if "expired_before" in header:
            cutoff = datetime.fromisoformat(header["expired_before"])
            summary.expired_before = max(cutoff, summary.expired_before or cutoff)
        summary.next_key = header["next_key"]


def _widen_to_stations(start: str, end: str | None) -> tuple[str, str | None]:
    if "/" in start:
        start = start.partition("/")[0] + "/"
    if end is not None and "/" in end:
        end = end.partition("/")[0] + "0"
    return start, end


def _split_interval(
    start: str, end: str | None, stations: Sequence[str]
) -> Iterator[tuple[str, str | None, list[str]]]:
    """Yields the parts of an interval, each with as many of its ``stations`` as a URL can hold."""
    group: list[str] = []
    query_bytes = 0
    for station in stations:
        if f"{station}/" < start or (end is not None and f"{station}/" >= end):
            continue
        if query_bytes >= _MAX_STATION_QUERY_BYTES:
            yield f"{group[0]}/", f"{group[-1]}0", group
            group, query_bytes = [], 0
        group.append(station)
        query_bytes += len(urlencode({"station": station})) + 1
    if group:
        yield f"{group[0]}/", f"{group[-1]}0", group


def find_interval(start: str | None, end: str | None, prefix: str | None) -> tuple[str, str | None]:
    """Returns the keys from ``start`` to ``end`` that have ``prefix``. An empty bound is no bound.

    Code points sort as their UTF-8 bytes do, so Python compares keys as the store does.
    """
    ends = [end] if end else []
    if stem := (prefix or "").rstrip("\U0010ffff"):
        # Surrogates have no UTF-8 encoding.
        ends.append(stem[:-1] + ("\ue000" if stem[-1] == "\ud7ff" else chr(ord(stem[-1]) + 1)))
    return max(start or "", prefix or ""), min(ends, default=None)


# A named tuple's own constructor is a Python function, which would dominate a scan.
_create_record: Callable[[Iterable[Any]], Record] = partial(tuple.__new__, Record)


def _convert_block(block: Block) -> Iterator[Record]:
    columns: list[Iterable[Any]] = [column.values.to_numpy(False).tolist() for column in block]
    if len(columns) < len(Record._fields):
        columns.append(repeat(None))
    return map(_create_record, zip(*columns, strict=False))


class Scan:
    """The records of a scan in key order. Iterate over it once.

    The request starts with the iteration, and memory does not grow with the number of records.
    After the last record, an incomplete scan raises :class:`IncompleteScanError`, unless it was
    created with ``allow_incomplete=True``.
    """

    def __init__(self, request: ScanRequest, allow_incomplete: bool) -> None:
        assert request.media_type == RECORD_COLUMNS
        self._request = request
        self._allow_incomplete = allow_incomplete
        self._summary: ScanSummary | None = None
        self._is_started = False

    def __iter__(self) -> Iterator[Record]:
        if self._is_started:
            raise DoradoError("a scan can be iterated only once: start a new one, or call resume()")
        self._is_started = True
        return chain.from_iterable(map(_convert_block, self._read_blocks()))

    def _read_blocks(self) -> Iterator[Block]:
        summary = ScanSummary()
        yield from self._request.read_blocks(summary)
        self._summary = summary
        if summary.missing and not self._allow_incomplete:
            raise IncompleteScanError(summary.missing)

    @property
    def summary(self) -> ScanSummary:
        """The outcome, once the iteration has ended."""
        if self._summary is None:
            raise DoradoError("the scan has no summary until its iteration has ended")
        return self._summary

    def resume(self) -> "Scan":
        """Returns a scan of only the missing intervals, with the same options but no limit.

        It yields every record in them. So it repeats those that this scan delivered from an
        interval that it then reported missing, as after a broken connection.
        """
        return Scan(self._request.select_missing(self.summary.missing), self._allow_incomplete)
