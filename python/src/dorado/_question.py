"""The parameters of a question about readings, which the peer answers."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Literal, TypedDict

from ._blocks import READING_COLUMNS
from ._scan import ScanRequest
from ._times import Duration, Time, check_station, find_station_interval, format_period
from ._transport import Transport

Stations = str | Iterable[str] | None
Statistic = Literal["mean", "min", "max"]


class Region(TypedDict, total=False):
    """The keyword arguments that select registered stations by their coordinates.

    Attributes:
        near: A latitude and a longitude.
        radius: The distance from ``near``, such as ``"50km"``.
        bbox: The west, south, east and north of a box.
    """

    near: Sequence[float] | str | None
    radius: str | None
    bbox: Sequence[float] | str | None


class Question(Region, total=False):
    """The keyword arguments of :meth:`Client.readings`.

    Attributes:
        last: Only readings since this long ago, such as ``"30d"``.
        since: Only readings from this time on: a date, or a time with a time zone.
        until: Only readings before this time.
        latest: Only each station's last reading of the period.
        fields: Only these fields, by their stored or common names, or by labels, whose units are
            ignored. One ``str`` may have several, separated by commas.
        units: Convert to these units, and give the fields their common names.
        aggregate: Return these statistics of each numeric field instead of the readings.
        every: The period of one row of statistics.
        time_zone: The zone in which hours and days begin, by default UTC.
    """

    last: Duration | None
    since: Time | None
    until: Time | None
    latest: bool
    fields: str | Iterable[str] | None
    units: Literal["metric", "us"] | None
    aggregate: Statistic | Iterable[Statistic] | None
    every: Literal["hour", "day"] | None
    time_zone: str | None


def check_keywords(keywords: Mapping[str, object], expected_type: type) -> None:
    if unknown_names := keywords.keys() - expected_type.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")


def format_region(region: Region) -> dict[str, str | None]:
    def join_numbers(numbers: Sequence[float] | str | None) -> str | None:
        if numbers is None or isinstance(numbers, str):
            return numbers
        return ",".join(map(str, numbers))

    near, bbox = join_numbers(region.get("near")), join_numbers(region.get("bbox"))
    return {"near": near, "radius": region.get("radius"), "bbox": bbox}


def create_request(transport: Transport, station: Stations, question: Question) -> ScanRequest:
    check_keywords(question, Question)
    since, until = format_period(question.get("last"), question.get("since"), question.get("until"))
    options = {
        "latest": question.get("latest") or None,
        "field": _list_field_names(question.get("fields")),
        "units": question.get("units"),
        "aggregate": _list_names("aggregate", question.get("aggregate")),
        "every": question.get("every"),
        "time_zone": question.get("time_zone"),
        **format_region(question),
    }
    stations = _list_names("station", station)
    for name in stations or []:
        check_station(name)
    if isinstance(station, str) and all(value is None for value in options.values()):
        # Unlike a question, a scan resumes within a station.
        return ScanRequest(
            transport, READING_COLUMNS, [find_station_interval(station, since, until)]
        )
    parameters = {"since": since, "until": until, **options}
    if stations is not None:
        stations = sorted(set(stations), key=lambda name: f"{name}/")
    return ScanRequest(
        transport, READING_COLUMNS, [("", None)], question=parameters, stations=stations
    )


def _list_field_names(fields: str | Iterable[str] | None) -> list[str] | None:
    names = _list_names("fields", fields)
    if names is not None and "" in names:
        raise ValueError("fields has an empty name, expected names such as 'temperature'")
    return names


def _list_names(argument: str, names: str | Iterable[str] | None) -> list[str] | None:
    if names is None:
        return None
    if not isinstance(names, Iterable):
        raise TypeError(f"{argument} is {names!r}, expected a str or several")
    # The peer takes no name for all of them.
    if not (listed := [names] if isinstance(names, str) else list(names)):
        raise ValueError(f"{argument} is empty, expected at least one name, or None for all")
    return listed
