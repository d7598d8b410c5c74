"""Imports of Parquet files that another library wrote with page checksums."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from local_cluster import run_dorado


def test_import_refuses_a_page_that_fails_its_checksum(cluster, tmp_path):
    path = tmp_path / "readings.parquet"
    table = pa.table({"station": ["checksum"], "time": ["2027-01-07T15:00Z"], "temp": [1.5]})
    pq.write_table(
        table, path, compression="none", write_page_checksum=True, write_statistics=False
    )
    arguments = [
        "import",
        path,
        "--dry-run",
        "--cluster",
        cluster.directory,
        "--timeout-ms",
        90_000,
    ]
    run_dorado(*arguments)
    path.write_bytes(path.read_bytes().replace(struct.pack("<d", 1.5), struct.pack("<d", 98.5)))
    with pytest.raises(RuntimeError, match="checksum mismatch"):
        run_dorado(*arguments)
