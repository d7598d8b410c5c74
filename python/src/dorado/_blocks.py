"""Reads the frames of a columnar scan, and wraps their buffers as Arrow arrays."""

import json
import struct
from http.client import HTTPResponse, IncompleteRead
from typing import Any, NamedTuple

import pyarrow as pa

RECORD_COLUMNS = "application/x-dorado-record-columns-v1"
READING_COLUMNS = "application/x-dorado-reading-columns-v1"

_FRAME_PREFIX = struct.Struct(">II")
_BUFFER_ALIGNMENT = 8

TIMESTAMP = pa.timestamp("ms", "UTC")
_ARROW_TYPES: dict[str, pa.DataType] = {
    "float64": pa.float64(),
    "uint32": pa.uint32(),
    "boolean": pa.uint8(),
    "timestamp": TIMESTAMP,
    "string": pa.string(),
    "binary": pa.binary(),
}


class Column(NamedTuple):
    name: str
    unit: str
    values: "pa.Array[Any]"


Block = list[Column]


def read_frame(response: HTTPResponse) -> tuple[dict[str, Any], pa.Buffer]:
    """Returns the header and the value of the next frame.

    Raises:
        IncompleteRead: If the response ends first.
    """
    header_length, value_length = _FRAME_PREFIX.unpack(_read_buffer(response, _FRAME_PREFIX.size))
    header = json.loads(_read_buffer(response, header_length).to_pybytes())
    return header, _read_buffer(response, value_length)


def _read_buffer(response: HTTPResponse, length: int) -> pa.Buffer:
    buffer = pa.allocate_buffer(length)
    received_length = response.readinto(memoryview(buffer).cast("B")) if length else 0
    if received_length < length:
        raise IncompleteRead(b"", length - received_length)
    return buffer


def decode_block(header: dict[str, Any], value: pa.Buffer) -> Block:
    """Returns the columns of a frame. They share the memory of ``value``."""
    block, offset = [], 0
    for column in header["columns"]:
        buffers: list[Any] = []
        for length in column["lengths"]:
            buffers.append(value.slice(offset, length))
            offset += length + -length % _BUFFER_ALIGNMENT
        validity, offsets, data = buffers
        buffers = [validity if validity.size else None, *([offsets] if offsets.size else []), data]
        values = pa.Array.from_buffers(_ARROW_TYPES[column["type"]], header["row_count"], buffers)
        if column["type"] == "boolean":
            values = values.cast(pa.bool_())
        block.append(Column(column["name"], column.get("unit", ""), values))
    return block
