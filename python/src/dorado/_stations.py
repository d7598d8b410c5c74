"""The list of stations as a table."""

from typing import TYPE_CHECKING, Any

import pyarrow as pa

from ._blocks import TIMESTAMP
from ._question import Region, check_keywords, format_region
from ._scan import IncompleteScanError, MissingInterval
from ._transport import Transport

if TYPE_CHECKING:
    import pandas as pd

_COLUMN_TYPES: dict[str, pa.DataType] = {
    "station": pa.string(),
    "first_time": TIMESTAMP,
    "last_time": TIMESTAMP,
    "latitude": pa.float64(),
    "longitude": pa.float64(),
    "elevation": pa.float64(),
    "name": pa.string(),
}


def read_stations(transport: Transport, region: Region) -> "pd.DataFrame":
    check_keywords(region, Region)
    rows: list[dict[str, Any]] = []
    closed_losses: list[dict[str, str | None]] = []
    next_key: str | None = ""
    while next_key is not None:
        parameters = {"start": next_key, **format_region(region)}
        with transport.open_response("GET", "/v1/stations", parameters) as response:
            page = response.read_object("stations", "missing", "next_key")
            response.is_incomplete = bool(page["missing"])
        if missing := page["missing"]:
            raise IncompleteScanError(
                [MissingInterval(gap["start"], gap["end"], gap["reason"]) for gap in missing]
            )
        rows += [row | row.get("details", {}) for row in page["stations"]]
        closed_losses += [
            loss for loss in page.get("closed_losses", []) if loss not in closed_losses
        ]
        next_key = page["next_key"]
    columns = {
        name: pa.array([row.get(name) for row in rows]).cast(column_type)
        for name, column_type in _COLUMN_TYPES.items()
    }
    frame: pd.DataFrame = pa.table(columns).to_pandas()
    if closed_losses:
        frame.attrs["closed_losses"] = closed_losses
    return frame
