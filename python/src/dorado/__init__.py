"""A client for Dorado, a peer-to-peer key-value store for weather readings.

>>> import dorado
>>> frame = dorado.readings("8812", last="30d")
>>> client = dorado.connect()
>>> for record in client.scan(prefix="8812/"):
...     print(record.key, record.value)
"""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from ._client import Client, WriteReceipt, connect
from ._errors import (
    ApiError,
    DoradoError,
    MixedUnitsError,
    PeerUnreachableError,
    PreconditionFailedError,
)
from ._readings import IncompleteReadingsError
from ._scan import ClosedLoss, IncompleteScanError, MissingInterval, Record, Scan, ScanSummary
from ._times import Duration, Time

if TYPE_CHECKING:
    import pandas as pd

__all__ = [
    "ApiError",
    "Client",
    "ClosedLoss",
    "DoradoError",
    "IncompleteReadingsError",
    "IncompleteScanError",
    "MissingInterval",
    "MixedUnitsError",
    "PeerUnreachableError",
    "PreconditionFailedError",
    "Record",
    "Scan",
    "ScanSummary",
    "WriteReceipt",
    "connect",
    "readings",
]


def readings(
    station: str | Iterable[str],
    *,
    last: Duration | None = None,
    since: Time | None = None,
    until: Time | None = None,
) -> "pd.DataFrame":
    """Returns :meth:`Client.readings` from the default local cluster, or else the default peer."""
    with connect() as client:
        return client.readings(station, last=last, since=since, until=until)
