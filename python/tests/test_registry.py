import json
from pathlib import Path

import pytest

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS, LocalCluster, run_dorado


def test_region_selects_stations_and_readings(client: dorado.Client, cluster: LocalCluster) -> None:
    client.set_station("cape", latitude=-33.92, longitude=18.42, name="Cape Town")
    flags = ["--latitude", "-33.96", "--longitude", "18.6", "--elevation", "-2"]
    run_dorado("station", "set", "airport", *flags, "--cluster", cluster.directory)
    client.put("cape/2017-01-01T00:00:00.000Z", '{"$v":1,"t[degC]":20}')

    stations = client.stations(near=(-33.9, 18.5), radius="50km").set_index("station")
    assert stations["longitude"].to_dict() == {"airport": 18.6, "cape": 18.42}
    assert (stations["elevation"]["airport"], stations["name"]["cape"]) == (-2, "Cape Town")
    assert client.readings(bbox=[18, -34, 19, -33], latest=True)["t[degC]"].tolist() == [20]
    flags = ["--near", "-33.9,18.4", "--radius", "5km", "--cluster", str(cluster.directory)]
    assert json.loads(run_dorado("readings", "--format", "jsonl", *flags))["station"] == "cape"
    assert "cape  (Cape Town, -33.92,18.42)" in run_dorado("stations", *flags)

    client.remove_station("cape")
    assert client.stations(bbox="18,-34,18.5,-33").empty
    with pytest.raises(dorado.ApiError, match="latitude and longitude require each other"):
        client.set_station("cape", latitude=1)


def test_backup_restores_the_registry(
    client: dorado.Client, cluster: LocalCluster, private_cluster: LocalCluster, tmp_path: Path
) -> None:
    client.set_station("backed-up", latitude=64.1, longitude=-21.9)
    path = tmp_path / "backup.parquet"
    flags = ["--timeout-ms", "90000", "--cluster"]
    run_dorado("scan", "--end", "0", "--output", path, *flags, cluster.directory)
    run_dorado("import", path, *flags, private_cluster.directory)
    with dorado.connect(cluster=private_cluster.directory, timeout=LONG_TIMEOUT_SECONDS) as other:
        assert other.stations(near=(64, -22), radius="50km")["station"].tolist() == ["backed-up"]
