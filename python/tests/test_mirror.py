import json
import subprocess
import time
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import duckdb
import pytest

import dorado
from local_cluster import (
    BINARY,
    LONG_TIMEOUT_SECONDS,
    LocalCluster,
    run_dorado,
    start_cluster,
    wait_until,
)
from synthetic_readings import format_key, generate_readings, write_records

# 2020-01-31T00:00:00Z, so that 3,000 minutes span two months.
START = 1580428800
KEYS = [format_key("a", START + 60 * minute) for minute in range(3)]
VALUE = '{"$v":1,"t[degC]":1}'


def run_command(cluster: LocalCluster, *arguments: object) -> str:
    return str(run_dorado(*arguments, "--cluster", cluster.directory, "--timeout-ms", 90_000))


def run_mirror(cluster: LocalCluster, directory: Path, *flags: str) -> dict[str, Any]:
    """Returns the counts that are not zero."""
    report = json.loads(run_command(cluster, "mirror", directory, *flags))
    assert report.pop("complete")
    return {name.removesuffix("_count"): count for name, count in report.items() if count}


def connect_client(cluster: LocalCluster) -> dorado.Client:
    return dorado.connect(cluster=cluster.directory, timeout=LONG_TIMEOUT_SECONDS)


def read_values(cluster: LocalCluster) -> dict[str, bytes | None]:
    with connect_client(cluster) as client:
        return {record.key: record.value for record in client.scan()}


def read_temperatures(directory: Path) -> list[float]:
    query = f"""select "t[degC]" from '{directory}/a/*.parquet' order by time"""
    return [row[0] for row in duckdb.sql(query).fetchall()]


def close_loss(cluster: LocalCluster, unix_time: int) -> None:
    body = json.dumps({"start": "", "generation": 0, "unix_time_s": unix_time}).encode()
    url = f"http://{cluster.peers[0]['api']}/v1/admin/loss-closure?timeout_ms=60000"
    urlopen(Request(url, body, {"Authorization": f"Bearer {cluster.token}"})).close()


def test_mirror_fetches_only_changes_and_restores_an_empty_network(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    directory, client = tmp_path / "mirror", connect_client(private_cluster)
    for station in ["8812", "Dach", "dach", "..x y"]:
        write_records(
            private_cluster, generate_readings(station, range(START, START + 180_000, 60))
        )
    client.put("8812/notes", b"\xff")
    client.put("dach/2019-01-01T00:00:00.000Z", '{"$v": 1, "t": 2.0}')
    client.set_station("8812", latitude=1, longitude=2)
    assert run_mirror(private_cluster, directory) == {"fetched": 12_004, "added": 12_004}
    assert {path.name for path in (directory / "8812").iterdir()} == {
        "2020-01.parquet",
        "2020-02.parquet",
    }
    assert run_mirror(private_cluster, directory) == {}

    client.put(format_key("dach", START + 1), VALUE)
    client.put(format_key("dach", START), VALUE)
    client.delete("dach/2019-01-01T00:00:00.000Z")
    counts = run_mirror(private_cluster, directory)
    assert counts.pop("fetched") <= 4100
    assert counts == {"added": 1, "changed": 1, "removed": 1}
    assert not (directory / "dach/2019-01.parquet").exists()

    (directory / "8812/2020-01.parquet").unlink()
    (directory / "8812/2020-02.parquet").write_bytes(b"PAR1 damaged")
    assert run_mirror(private_cluster, directory)["added"] == 3000

    with start_cluster(tmp_path / "empty", 14) as empty:
        assert run_mirror(empty, directory) == {"kept": 12_004}
        run_command(empty, "import", *directory.glob("*/*.parquet"))
        assert read_values(empty) == read_values(private_cluster)
        assert run_mirror(empty, directory) == {"fetched": 12_004}
        connect_client(empty).delete("8812/notes")
        assert run_mirror(empty, directory)["removed"] == 1


def test_mirror_keeps_rows_that_a_loss_may_have_changed(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    directory, client = tmp_path / "mirror", connect_client(private_cluster)
    for key in [*KEYS, format_key("a", START + 600)]:
        client.put(key, VALUE)
    run_mirror(private_cluster, directory)
    # Only the values show that a loss will delete no row. It then does not stop later deletes.
    close_loss(private_cluster, 9)
    assert run_mirror(private_cluster, directory) == {"fetched": 4}
    assert run_mirror(private_cluster, directory) == {}
    client.delete(format_key("a", START + 600))
    path = directory / "a/2020-01.parquet"
    snapshot = path.read_bytes()
    assert run_mirror(private_cluster, directory)["removed"] == 1
    path.write_bytes(snapshot)
    assert run_mirror(private_cluster, directory)["kept"] == 1
    assert run_mirror(private_cluster, directory, "--prune")["removed"] == 1

    client.delete(KEYS[0])
    client.put(KEYS[1], '{"$v":1,"t[degC]":0}')
    close_loss(private_cluster, 10)
    assert run_mirror(private_cluster, directory)["kept"] == 2
    client.put(format_key("a", START + 900), '{"$v":1,"t[degC]":5}')
    assert run_mirror(private_cluster, directory) == {"fetched": 3, "added": 1, "kept": 2}
    (directory / "mirror.json").unlink()
    assert run_mirror(private_cluster, directory)["kept"] == 2
    assert read_temperatures(directory) == [1, 1, 1, 5]
    counts = run_mirror(private_cluster, directory, "--prune")
    assert counts == {"fetched": 3, "changed": 1, "removed": 1}

    private_cluster.kill_peers(private_cluster.peers[1:6])
    flags = ["--prune", "--cluster", private_cluster.directory, "--timeout-ms", 200]
    with pytest.raises(RuntimeError, match="exited with 4: mirror is incomplete"):
        run_dorado("mirror", directory, *flags)
    assert read_temperatures(directory) == [0, 1, 5]


def test_mirror_notices_a_loss_after_one_with_a_later_date(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    directory, client = tmp_path / "mirror", connect_client(private_cluster)
    client.put(KEYS[0], VALUE)
    close_loss(private_cluster, 3600)
    run_mirror(private_cluster, directory)
    client.delete(KEYS[0])
    close_loss(private_cluster, 10)
    assert run_mirror(private_cluster, directory) == {"kept": 1}


def test_mirror_keeps_expired_readings(private_cluster: LocalCluster, tmp_path: Path) -> None:
    directory, client = tmp_path / "mirror", connect_client(private_cluster)
    for key in KEYS:
        client.put(key, VALUE)
    run_mirror(private_cluster, directory)
    run_command(private_cluster, "network", "retention", "set", "30d", "--yes")
    wait_until("the readings have expired", lambda: not read_values(private_cluster))
    assert run_mirror(private_cluster, directory) == {"kept": 3}
    assert "expired_before" in client.readings("a", aggregate="mean", every="day").attrs
    assert run_mirror(private_cluster, directory, "--prune") == {"removed": 3}


def test_mirror_removes_a_deleted_reading_beside_an_expired_station(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    directory, client = tmp_path / "mirror", connect_client(private_cluster)
    for key in [KEYS[0], format_key("b", START)]:
        client.put(key, VALUE)
    run_mirror(private_cluster, directory)
    run_command(private_cluster, "network", "retention", "set", "30d", "--station", "b", "--yes")
    wait_until("station b has expired", lambda: len(read_values(private_cluster)) == 1)
    # Station b is no longer listed, so only the listing shows its expiry.
    assert "expired_before" in client.readings(aggregate="mean", every="day").attrs
    assert "expired_before" not in client.readings(last="1d").attrs
    client.delete(KEYS[0])
    assert run_mirror(private_cluster, directory) == {"removed": 1, "kept": 1}


def test_mirror_applies_a_delete_after_an_interrupted_run(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    directory, client = tmp_path / "mirror", connect_client(private_cluster)
    client.put(KEYS[0], VALUE)
    run_mirror(private_cluster, directory)
    state = json.loads((directory / "mirror.json").read_text())
    client.put(KEYS[1], VALUE)
    run_mirror(private_cluster, directory)
    # The second run stops after it has written its file, and before it saves its state.
    hashes = json.loads((directory / "mirror.json").read_text())["file_hashes"]
    (directory / "mirror.pending").write_text(hashes["a/2020-01"] + "\n")
    (directory / "mirror.json").write_text(json.dumps(state))
    client.delete(KEYS[0])
    assert run_mirror(private_cluster, directory) == {"fetched": 1, "removed": 1}


def test_mirror_continues_after_a_station_with_more_fields_than_columns(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    directory, client = tmp_path / "mirror", connect_client(private_cluster)
    for index, key in enumerate(KEYS):
        client.put(key, json.dumps({"$v": 1, **{f"f{index}-{n}": n for n in range(1500)}}))
    client.put(format_key("b", START), VALUE)
    assert run_mirror(private_cluster, directory) == {"fetched": 4, "added": 4}
    client.put(format_key("a", START + 1), VALUE)
    assert run_mirror(private_cluster, directory) == {"fetched": 5, "added": 1}

    state = json.loads((directory / "mirror.json").read_text())
    (directory / "mirror.json").write_text(json.dumps({**state, "chunks": {}}))
    with pytest.raises(RuntimeError, match="is damaged"):
        run_mirror(private_cluster, directory)


def test_follow_prints_each_new_late_or_corrected_reading_once(
    client: dorado.Client, cluster: LocalCluster
) -> None:
    now = int(time.time())
    flags = ["--station", "followed", "--last", "1d", "--cluster", cluster.directory]
    client.put(format_key("followed", now - 7200), '{"$v":1,"x":0}')
    command = [BINARY, "readings", "--follow", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert json.loads(process.stdout.readline())["x"] == 0
            for index, offset in enumerate([600, -600, 600], 1):
                client.put(format_key("followed", now + offset), f'{{"$v":1,"x":{index}}}')
                assert json.loads(process.stdout.readline())["x"] == index
        finally:
            process.kill()
