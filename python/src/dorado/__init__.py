"""A client for Dorado, a peer-to-peer key-value store for weather readings.

>>> import dorado
>>> frame = dorado.readings("8812", last="30d")
>>> client = dorado.connect()
>>> for record in client.scan(prefix="8812/"):
...     print(record.key, record.value)
"""

from typing import TYPE_CHECKING, Unpack

from ._client import Client, WriteReceipt, connect
from ._errors import (
    ApiError,
    DoradoError,
    MixedUnitsError,
    PeerUnreachableError,
    PreconditionFailedError,
)
from ._question import Question, Region, Stations
from ._readings import IncompleteReadingsError
from ._scan import ClosedLoss, IncompleteScanError, MissingInterval, Record, Scan, ScanSummary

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
    "Question",
    "Record",
    "Region",
    "Scan",
    "ScanSummary",
    "WriteReceipt",
    "connect",
    "readings",
    "stations",
]


def readings(station: Stations = None, **question: Unpack[Question]) -> "pd.DataFrame":
    """Returns :meth:`Client.readings` from the default local cluster, or else the default peer."""
    with connect() as client:
        return client.readings(station, **question)


def stations(**region: Unpack[Region]) -> "pd.DataFrame":
    """Returns :meth:`Client.stations` from the default local cluster, or else the default peer."""
    with connect() as client:
        return client.stations(**region)
