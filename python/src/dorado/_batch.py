"""Splits many writes into the requests of the batch route."""

import json
import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from ._errors import DoradoError

MAX_VALUE_BYTES = 16 << 20
_MAX_BATCH_WRITE_COUNT = 10_000
# A batch has at most this many bytes and one more write, which is within the peer's 32 MiB.
_BATCH_BYTES = 4 << 20

Value = bytes | str


@dataclass(frozen=True)
class WriteReceipt:
    """The acknowledgement of a write.

    Attributes:
        version: For one key, a later version sorts after an earlier one.
        durable_fragments: The holders that had the write on disk, 12 to 14.
    """

    version: str
    durable_fragments: int


class BatchWriteError(DoradoError):
    """Some writes of a batch were not acknowledged.

    Attributes:
        results: A :class:`WriteReceipt` or an exception for each write that was attempted, in order.
            The writes after those were not sent.
    """

    def __init__(self, results: list[WriteReceipt | DoradoError]) -> None:
        super().__init__(results)
        self.results = results

    def __str__(self) -> str:
        errors = [result for result in self.results if isinstance(result, DoradoError)]
        return f"{len(errors)} of {len(self.results)} writes failed, the first with {errors[0]}"


def encode_value(value: Value) -> bytes:
    encoded = value.encode() if isinstance(value, str) else memoryview(value).tobytes()
    if len(encoded) > MAX_VALUE_BYTES:
        raise ValueError(f"value has {len(encoded)} bytes, the limit is {MAX_VALUE_BYTES}")
    return encoded


def split_batches(writes: Iterable[tuple[str, Value | None]]) -> Iterator[list[bytes]]:
    """Yields the frames of each request."""
    frames: list[bytes] = []
    byte_count = 0
    for key, value in writes:
        header = json.dumps(
            {"key": key, "delete": True} if value is None else {"key": key}
        ).encode()
        body = b"" if value is None else encode_value(value)
        frames.append(struct.pack(">II", len(header), len(body)) + header + body)
        byte_count += len(frames[-1])
        if byte_count >= _BATCH_BYTES or len(frames) == _MAX_BATCH_WRITE_COUNT:
            yield frames
            frames = []
            byte_count = 0
    if frames:
        yield frames
