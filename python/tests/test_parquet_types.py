"""Imports of Parquet types whose meaning only the Arrow schema gives."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from local_cluster import run_dorado


@pytest.mark.parametrize(("zone", "hour"), [(None, 10), (UTC, 12)])
def test_int96_keeps_its_zone_and_a_duration_its_unit(cluster, client, tmp_path, zone, hour):
    path, station = tmp_path / "readings.parquet", f"arrow-types-{hour}"
    time = datetime(2026, 7, 15, 12, tzinfo=zone)
    table = pa.table({"time": [time], "sunshine [min]": [timedelta(minutes=5)]})
    pq.write_table(table, path, use_deprecated_int96_timestamps=True)
    flags = ["--station", station, "--time-zone", "Europe/Berlin", "--timeout-ms", 90_000]
    run_dorado("import", path, *flags, "--cluster", cluster.directory)
    record = client.get(f"{station}/2026-07-15T{hour}:00:00.000Z")
    assert record.value == b'{"$v":1,"sunshine[us]":300000000}'
