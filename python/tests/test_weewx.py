"""An unmodified WeeWX uploads simulated readings while peers are killed."""

import json
import os
import re
import subprocess
import sys
from contextlib import contextmanager
from importlib.resources import files
from pathlib import Path
from urllib.parse import unquote

import duckdb
import pandas as pd
from configobj import ConfigObj

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS, run_dorado, start_cluster, wait_until

STATION = "8812"


def write_configuration(directory, upload_address, password):
    """Writes WeeWX's own default configuration, with only the Wunderground uploader."""
    configuration = ConfigObj(str(files("weewx_data") / "weewx.conf"), interpolation=False)
    # Debug messages have the URL of each upload, and so the values that were sent.
    configuration.update({"WEEWX_ROOT": str(directory), "debug": 2})
    # Packets are generated as fast as possible, and WeeWX drops those that it has no time to send.
    configuration["Simulator"].update(
        {"mode": "generator", "loop_interval": 1, "start": "2026-06-01T06:00"}
    )
    configuration["StdRESTful"] = {
        "Wunderground": {
            "enable": True,
            "station": STATION,
            "password": password,
            "server_url": f"http://{upload_address}/weatherstation/updateweatherstation.php",
            "rapidfire": True,
            "log_success": True,
            "log_failure": True,
            "max_tries": 3,
            "retry_wait": 0,
        }
    }
    configuration["Engine"]["Services"].update(
        {"restful_services": "weewx.restx.StdWunderground", "report_services": []}
    )
    configuration["Logging"] = {"root": {"handlers": ["console"]}}
    configuration.filename = str(directory / "weewx.conf")
    configuration.write()
    return configuration.filename


@contextmanager
def start_weewx(configuration_path, log_path):
    environment = {**os.environ, "no_proxy": "*", "PYTHONUNBUFFERED": "1", "TZ": "UTC"}
    with log_path.open("w") as log:
        command = [sys.executable, "-m", "weewxd", configuration_path]
        process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        try:
            yield process
        finally:
            process.kill()
            process.wait()


def parse_outcomes(log_path, outcome):
    """Returns the temperature that was sent, by time, of the uploads with `outcome`."""
    log = log_path.read_text()
    sent = {
        int(pd.Timestamp(unquote(time), tz="UTC").timestamp()): float(temperature)
        for time, temperature in re.findall(r"dateutc=([^&]+)&.*&tempf=([-\d.]+)&", log)
    }
    times = re.findall(rf"{outcome} record .*? UTC \((\d+)\)", log)
    return {pd.Timestamp(int(time), unit="s", tz="UTC"): sent[int(time)] for time in times}


def test_every_published_reading_is_in_pandas_and_in_duckdb(tmp_path):
    log_path, parquet_path = tmp_path / "weewx.log", tmp_path / "readings.parquet"

    def wait_for_uploads(outcome, count):
        def count_uploads():
            assert weewx.poll() is None, log_path.read_text()[-2000:]
            return log_path.read_text().count(outcome)

        target_count = count_uploads() + count
        wait_until(f"the log has {outcome!r}", lambda: count_uploads() >= target_count)

    node_flags = ["--uploads", "127.0.0.1:0"]
    with start_cluster(tmp_path / "cluster", 20, *node_flags) as cluster:
        password = run_dorado("login", "add", STATION, "--cluster", cluster.directory).strip()
        gateway, *others = cluster.peers
        upload_address = json.loads(Path(gateway["data_dir"], "peer.json").read_text())["uploads"]

        def list_holders():
            """Returns the live holders of the station's range, once each has its first reading."""
            key = next(iter(client.scan(prefix=f"{STATION}/", limit=1))).key
            location = json.loads(
                run_dorado("locate", key, "--data-dir", gateway["data_dir"], "--timeout-ms", 90_000)
            )
            ids = {holder["peer_id"] for holder in location["holders"] if holder["has_fragment"]}
            return [peer for peer in others if peer["peer_id"] in ids] if len(ids) == 14 else None

        client = dorado.connect(cluster=cluster.directory, timeout=LONG_TIMEOUT_SECONDS)
        with start_weewx(
            write_configuration(tmp_path, upload_address, password), log_path
        ) as weewx:
            wait_for_uploads("Published", 30)
            # Two holders, which an acknowledged write survives. Repair replaces them.
            cluster.kill_peers(wait_until("14 holders have fragments", list_holders)[:2])
            wait_for_uploads("Published", 30)
            # Six holders, so that no write is acknowledged until they are restarted.
            cluster.kill_peers(wait_until("14 holders have fragments", list_holders)[:6])
            wait_for_uploads("Failed upload attempt", 1)
            cluster.restart_peers()
            wait_for_uploads("Published", 30)
            cluster.kill_peers([peer for peer in cluster.peers if peer["index"] in (1, 2)])
            wait_for_uploads("Published", 30)

        # An upload that was in flight when WeeWX stopped may yet take effect, so it is excluded.
        published = parse_outcomes(log_path, "Published")
        until = (max(published) + pd.Timedelta(seconds=1)).isoformat()
        frame = client.readings(STATION, until=until)
        flags = [
            "--station",
            STATION,
            "--until",
            until,
            "--format",
            "parquet",
            "--output",
            parquet_path,
        ]
        run_dorado("scan", "--cluster", cluster.directory, "--timeout-ms", 90_000, *flags)

    stored = dict(zip(frame["time"], frame["tempf[degF]"], strict=True))
    assert len(published) >= 120
    assert {time: stored.get(time) for time in published} == published
    assert frame.attrs["units"]["tempf[degF]"] == "degF"
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as database:
        exported = database.read_parquet(str(parquet_path)).df()
    exported["time"] = exported["time"].dt.tz_convert("UTC").dt.as_unit("ms")
    pd.testing.assert_frame_equal(
        exported, pd.DataFrame(frame), check_dtype=False, check_exact=True
    )
    print(f"{len(published)} readings published, {len(frame)} stored")
