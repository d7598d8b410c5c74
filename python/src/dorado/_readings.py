"""Joins the blocks of a scan of readings into one table."""

import json
import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from datetime import datetime
from itertools import count
from typing import TYPE_CHECKING, Any, Generic, TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from ._blocks import TIMESTAMP, Block
from ._errors import DoradoError
from ._labels import format_label, remove_unit
from ._scan import ClosedLoss, IncompleteScanError, MissingInterval, ScanRequest, ScanSummary

if TYPE_CHECKING:
    import pandas as pd

TableType = TypeVar("TableType")

# The schema metadata from which pandas restores `DataFrame.attrs`, also in a Parquet file.
_ATTRIBUTES_KEY = b"PANDAS_ATTRS"
_MAX_COLUMN_COUNT = 8192
# The common names that have a unit, with a sensor's number or a statistic other than a count.
_QUANTITY_PATTERN = re.compile(
    r"((indoor_|soil_)?(temperature|humidity)|dew_point|wind_chill|heat_index|solar_radiation"
    r"|(sea_level|station)_pressure|(daily_)?wind_(speed|gust|direction|gust_direction)|rain_rate"
    r"|(hourly|daily|weekly|monthly|yearly|event|total)_rain)(_\d+)?(_(min|max|mean))?"
)
# The types of a field's values, and the prefix that the column of each has unless it is the first.
_FIELD_TYPES: list[tuple[pa.DataType, str]] = [
    (pa.float64(), ""),
    (pa.bool_(), "$boolean:"),
    (pa.string(), "$text:"),
]


class IncompleteReadingsError(IncompleteScanError, Generic[TableType]):
    """Some readings could not be read. It keeps the others, so that a retry reads only those."""

    def __init__(self, missing: list[MissingInterval], reader: "TableReader[TableType]") -> None:
        super().__init__(missing)
        self._reader = reader

    def __reduce__(self) -> tuple[Any, ...]:
        """Connections and blocks stay in their process, so a copy cannot be resumed."""
        return IncompleteScanError, (self.missing,)

    @property
    def partial(self) -> TableType:
        """The table of the readings that were read."""
        return self._reader.build_table()

    def resume(self) -> TableType:
        """Scans only the missing intervals, and returns the whole table with each reading once.

        Raises:
            IncompleteReadingsError: If some are still missing. That error can be resumed too.
        """
        return self._reader.select_missing(self.missing).read_table()


class TableReader(Generic[TableType]):
    """A scan of readings, and the blocks that earlier attempts have read outside its intervals."""

    def __init__(
        self,
        request: ScanRequest,
        convert_table: Callable[[pa.Table], TableType],
        blocks: Sequence[Block] = (),
        closed_losses: Sequence[ClosedLoss] = (),
        expired_before: datetime | None = None,
    ) -> None:
        self._request = request
        self._convert_table = convert_table
        self._blocks = list(blocks)
        self._is_resumed = bool(blocks)
        self._closed_losses = list(closed_losses)
        self._expired_before = expired_before

    def read_table(self) -> TableType:
        summary = ScanSummary(
            closed_losses=self._closed_losses, expired_before=self._expired_before
        )
        self._blocks.extend(filter(None, map(_select_readings, self._request.read_blocks(summary))))
        self._expired_before = summary.expired_before
        if summary.missing:
            raise IncompleteReadingsError(summary.missing, self)
        return self.build_table()

    def select_missing(self, missing: list[MissingInterval]) -> "TableReader[TableType]":
        request = self._request.select_missing(missing)
        blocks = [_remove_intervals(block, request.intervals) for block in self._blocks]
        blocks = [block for block in blocks if block]
        return TableReader(
            request, self._convert_table, blocks, self._closed_losses, self._expired_before
        )

    def build_table(self) -> TableType:
        table = _join_blocks(self._blocks, must_sort=self._is_resumed)
        return self._convert_table(_add_losses(table, self._closed_losses, self._expired_before))


def _add_losses(
    table: pa.Table, losses: Sequence[ClosedLoss], expired_before: datetime | None
) -> pa.Table:
    attributes = json.loads((table.schema.metadata or {})[_ATTRIBUTES_KEY])
    if losses:
        attributes["closed_losses"] = [
            {"start": loss.start, "end": loss.end, "closed_at": loss.closed_at.isoformat()}
            for loss in losses
        ]
    if expired_before:
        attributes["expired_before"] = expired_before.isoformat()
    return table.replace_schema_metadata({_ATTRIBUTES_KEY: json.dumps(attributes)})


def convert_to_frame(table: pa.Table, has_common_names: bool = False) -> "pd.DataFrame":
    """Names ``t`` ``t[?]`` if there is also a ``t[degC]``, so that it cannot pass for all of ``t``.

    With ``has_common_names`` a quantity is always marked, because it may be joined with converted ones.
    """
    attributes = json.loads((table.schema.metadata or {})[_ATTRIBUTES_KEY])
    names_with_unit = set(map(remove_unit, attributes["units"])) - attributes["units"].keys()
    names = table.column_names
    for index, name in enumerate(table.column_names):
        if name in names_with_unit or (has_common_names and _QUANTITY_PATTERN.fullmatch(name)):
            candidates = (format_label(name, "?" * length) for length in count(1))
            names[index] = next(label for label in candidates if label not in names)
            labels = attributes.setdefault("labels", {})
            labels[names[index]] = labels.pop(name, name)
    frame: pd.DataFrame = table.rename_columns(names).to_pandas()
    frame.attrs = attributes
    return frame


def _remove_intervals(block: Block, intervals: Sequence[tuple[str, str | None]]) -> Block:
    """Returns ``block`` without the rows in ``intervals``, and without columns that become null."""
    for start, end in intervals:
        keys = block[0].values
        if len(keys) and keys[-1].as_py() >= start and (end is None or keys[0].as_py() < end):
            is_kept = pc.less(keys, pa.scalar(start))
            if end is not None:
                is_kept = pc.or_(is_kept, pc.greater_equal(keys, pa.scalar(end)))
            if not (block := _filter_rows(block, is_kept)):
                break
    return block


def _select_readings(block: Block) -> Block:
    """Returns ``block`` without the keys that are not a reading's, which have no time."""
    for name, unit, values in block:
        if (name, unit) == ("time", ""):
            return _filter_rows(block, values.is_valid()) if values.null_count else block
    return []


def _filter_rows(block: Block, is_kept: pa.BooleanArray) -> Block:
    """Returns the rows in ``is_kept``, without the columns that are null in all of them."""
    block = [column._replace(values=column.values.filter(is_kept)) for column in block]
    return [column for column in block if column.values.null_count < len(column.values)]


def _join_blocks(blocks: list[Block], must_sort: bool) -> pa.Table:
    """Returns the table that `docs/reference/readings.md` specifies."""
    # By name and unit, then by type, and then by block.
    parts: dict[tuple[str, str], dict[pa.DataType, dict[int, pa.Array[Any]]]] = defaultdict(dict)
    for block_index, block in enumerate(blocks):
        for name, unit, values in block:
            parts[name, unit].setdefault(values.type, {})[block_index] = values
    if len(parts) > _MAX_COLUMN_COUNT:
        raise DoradoError(f"readings have more than {_MAX_COLUMN_COUNT} different fields: use scan")
    row_counts = [len(block[0].values) for block in blocks]

    def pop_column(name: str, column_type: pa.DataType) -> "pa.ChunkedArray[Any]":
        arrays = parts.pop((name, ""), {}).get(column_type, {})
        return _join_column(arrays, row_counts, column_type)

    keys = pop_column("$key", pa.string())
    columns = {"station": pop_column("station", pa.string()), "time": pop_column("time", TIMESTAMP)}
    fields = {
        label: [
            (prefix, _join_column(part[column_type], row_counts, column_type))
            for column_type, prefix in _FIELD_TYPES
            if column_type in part
        ]
        for label, part in parts.items()
    }
    labels = sorted(fields, key=lambda label: format_label(*label))
    names, attributes = _name_columns(labels)
    for label, name in zip(labels, names, strict=True):
        for rank, (prefix, column) in enumerate(fields[label]):
            columns[prefix + name if rank else name] = column
    table = pa.table(columns, metadata={_ATTRIBUTES_KEY: json.dumps(attributes)})
    return table.take(pc.sort_indices(keys)) if must_sort else table


def _name_columns(labels: list[tuple[str, str]]) -> tuple[list[str], dict[str, dict[str, str]]]:
    """Returns the column name of each name and unit, and the attributes of the table."""
    names = [format_label(name, unit) for name, unit in labels]
    # SQL ignores the case of ASCII letters, and so does `bytes.lower`.
    taken_names = {name.encode().lower() for name in names}
    seen_names = set()
    attributes: dict[str, dict[str, str]] = {"units": {}}
    for index, (name, unit) in enumerate(labels):
        if names[index].encode().lower() in seen_names:
            candidates = (format_label(f"{name}_{ordinal}", unit) for ordinal in count(2))
            names[index] = next(c for c in candidates if c.encode().lower() not in taken_names)
            taken_names.add(names[index].encode().lower())
            attributes.setdefault("labels", {})[names[index]] = format_label(name, unit)
        seen_names.add(names[index].encode().lower())
        if unit:
            attributes["units"][names[index]] = unit
    return names, attributes


def _join_column(
    arrays: "dict[int, pa.Array[Any]]", row_counts: list[int], column_type: Any
) -> "pa.ChunkedArray[Any]":
    """Returns one column of all blocks, which is null in a block that lacks it."""
    chunks = [
        arrays[block_index] if block_index in arrays else pa.nulls(row_count, column_type)
        for block_index, row_count in enumerate(row_counts)
    ]
    return pa.chunked_array(chunks, column_type)
