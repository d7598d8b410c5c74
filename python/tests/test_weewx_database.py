"""`dorado import` reads a database that WeeWX's own code has written."""

import json
import random
from datetime import UTC, datetime
from pathlib import Path

import pytest
import weewx
from weewx.manager import DaySummaryManager
from weewx.schemas import wview_extended
from weewx.units import getStandardUnitType

from local_cluster import run_dorado

# More than one query of the import reads.
RECORD_COUNT = 1100
FIRST_TIME = 1_767_225_600
# The symbol for each of WeeWX's units. Counts and indices have none.
UNIT_SYMBOLS = {
    **{"degree_F": "degF", "degree_C": "degC", "degree_compass": "deg", "percent": "%"},
    **{"inHg": "inHg", "mbar": "mbar", "centibar": "cbar", "minute": "min", "volt": "V"},
    **{"inch": "in", "cm": "cm", "mm": "mm", "foot": "ft", "meter": "m", "mile": "mi", "km": "km"},
    **{"inch_per_hour": "in/h", "cm_per_hour": "cm/h", "mm_per_hour": "mm/h"},
    **{"mile_per_hour": "mph", "km_per_hour": "km/h", "meter_per_second": "m/s"},
    **{"watt_per_meter_squared": "W/m2", "microgram_per_meter_cubed": "ug/m3"},
    **{"lux": "lx", "ppm": "ppm", "dB": "dB", "count": "", "uv_index": "", None: ""},
}


def write_database(path: Path, unit_system: int) -> list[dict[str, float]]:
    """Returns the records. The first has every column, and each other one a few."""
    generator = random.Random(unit_system)
    settings = {"driver": "weedb.sqlite", "SQLITE_ROOT": path.parent, "database_name": path.name}
    with DaySummaryManager.open_with_create(settings, schema=wview_extended.schema) as manager:
        records = []
        for index in range(RECORD_COUNT):
            names = generator.sample(manager.sqlkeys, 5) if index else manager.sqlkeys
            records.append(
                {name: generator.uniform(-20, 50) for name in names}
                | {"dateTime": FIRST_TIME + 60 * index, "usUnits": unit_system, "interval": 1}
            )
        manager.addRecord(records)
    return records


def convert_record(record: dict[str, float], station: str) -> dict[str, object]:
    time = datetime.fromtimestamp(record["dateTime"], UTC)
    row: dict[str, object] = {"station": station, "time": f"{time:%Y-%m-%dT%H:%M:%S}.000Z"}
    for name in record.keys() - {"dateTime", "usUnits"}:
        symbol = UNIT_SYMBOLS[getStandardUnitType(record["usUnits"], name)[0]]
        row[f"{name}[{symbol}]" if symbol else name] = record[name]
    return row


@pytest.mark.parametrize("unit_system", [weewx.US, weewx.METRIC, weewx.METRICWX])
def test_every_column_has_the_unit_that_weewx_gives_it(cluster, tmp_path, unit_system):
    station, path = f"archive-{unit_system}", tmp_path / "weewx.sdb"
    records = write_database(path, unit_system)

    run_dorado("import", path, "--station", station, "--cluster", cluster.directory)

    arguments = ["--station", station, "--format", "jsonl", "--cluster", cluster.directory]
    rows = [json.loads(line) for line in run_dorado("scan", *arguments).splitlines()]
    assert rows == [convert_record(record, station) for record in records]
