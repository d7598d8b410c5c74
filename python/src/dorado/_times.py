"""The keys that bound a period of one station's readings."""

import re
from datetime import UTC, date, datetime, time, timedelta

Time = datetime | date | str
Duration = timedelta | str

_UNIT_SECONDS = {
    name: seconds
    for names, seconds in [
        ("s sec second seconds", 1),
        ("m min minute minutes", 60),
        ("h hr hour hours", 3600),
        ("d day days", 86_400),
        ("w week weeks", 604_800),
        ("M month months", 2_630_016),
        ("y year years", 31_557_600),
    ]
    for name in names.split()
}
# How far `last` reaches past the current time, as a station's clock may be ahead of this one.
_MAX_CLOCK_SKEW = timedelta(minutes=1)
_DURATION_TERM = r"(\d+(?:\.\d+)?) *([A-Za-z]+) *"


def check_station(station: str) -> None:
    if not isinstance(station, str):
        raise TypeError(f"station is {station!r}, expected a str")
    if not station or "/" in station:
        raise ValueError(f"station is {station!r}, expected a non-empty name without '/'")


def format_period(
    last: Duration | None, since: Time | None, until: Time | None
) -> tuple[str | None, str | None]:
    """Returns the period from ``since``, or ``last`` ago, to before ``until``, as keys spell it."""
    if last is not None:
        if since is not None:
            raise ValueError("last and since are mutually exclusive")
        now = datetime.now(UTC)
        since = now - min(_parse_duration(last), now - datetime.min.replace(tzinfo=UTC))
        until = now + _MAX_CLOCK_SKEW if until is None else until
    start = None if since is None else _format_bound(_parse_time("since", since))
    end = None if until is None else _format_bound(_parse_time("until", until))
    if start and end and start > end:
        raise ValueError(f"the period starts at {since}, which is after until={until}")
    return start, end


def find_station_interval(
    station: str, since: str | None, until: str | None
) -> tuple[str, str | None]:
    """Returns the keys of ``station`` in a result of :func:`format_period`."""
    # A time starts with a digit, so these bounds exclude keys such as `8812/notes`.
    return f"{station}/{since or '0'}", f"{station}/{until or ':'}"


def _format_bound(bound: datetime) -> str:
    """Keys have whole milliseconds, so a bound between two is rounded up."""
    bound += timedelta(microseconds=int(getattr(bound, "nanosecond", 0) > 0))
    bound += timedelta(microseconds=-bound.microsecond % 1000)
    return f"{bound.replace(tzinfo=None).isoformat(timespec='milliseconds')}Z"


def _parse_duration(last: Duration) -> timedelta:
    if isinstance(last, timedelta) and last >= timedelta(0):
        return last
    if isinstance(last, str) and re.fullmatch(f"(?:{_DURATION_TERM})+", last.strip()):
        terms = re.findall(_DURATION_TERM, last)
        if all(unit in _UNIT_SECONDS for _, unit in terms):
            seconds = sum(float(number) * _UNIT_SECONDS[unit] for number, unit in terms)
            return timedelta(seconds=min(seconds, 1e12))
    raise ValueError(f"last is {last!r}, expected a positive duration such as '30d' or '1h 30m'")


def _parse_time(name: str, value: Time) -> datetime:
    """A date starts at midnight UTC. A time of day without an offset is ambiguous."""
    if isinstance(value, str):
        text = value.strip()
        try:
            is_date = len(text) <= len("2027-01-07" if "-" in text else "20270107")
            value = date.fromisoformat(text) if is_date else datetime.fromisoformat(text)
            if re.search(r"[.,]\d{6}0*[1-9]", text):
                value += timedelta(microseconds=1)
        except ValueError:
            raise ValueError(
                f"{name} is {text!r}, expected a form such as '2027-01-07' or '2027-01-07T15:00Z'"
            ) from None
    if not isinstance(value, datetime):
        return datetime.combine(value, time(), UTC)
    if value.utcoffset() is None:
        raise ValueError(f"{name} is {value}, which has no time zone: add 'Z', an offset or tzinfo")
    return value.astimezone(UTC)
