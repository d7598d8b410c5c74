"""Compares `dorado import` and `dorado scan` with the HTTP API that they use.

Runs against a local cluster, and leaves its readings there. Requires curl and GNU time.
"""

import argparse
import json
import random
import secrets
import statistics
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The label, the bounds and the decimal places of each field, sorted by label.
FIELDS = [
    ("UV", 0, 11, 0),
    ("baromin[inHg]", 29, 31, 3),
    ("dailyrainin[in]", 0, 2, 2),
    ("dewptf[degF]", 10, 70, 1),
    ("humidity[%]", 10, 100, 0),
    ("rainin[in]", 0, 1, 2),
    ("solarradiation[W/m2]", 0, 900, 2),
    ("tempf[degF]", 10, 100, 1),
    ("winddir[deg]", 0, 360, 0),
    ("windgustmph[mph]", 0, 40, 1),
    ("windspeedmph[mph]", 0, 25, 1),
]
LABELS = [field[0] for field in FIELDS] + ["softwaretype"]
# Writes in a batch, and concurrent batches. The faster setting is the baseline.
BATCH_SETTINGS = [(1000, 16), (5000, 8)]
FORMATS = ["raw", "jsonl", "csv", "parquet", "table"]
# Rows repeat their numbers, as generating a million different ones takes longer than an import.
DISTINCT_ROW_COUNT = 10_000


def generate_rows(
    row_count: int, station_count: int, format_fields: Callable[[list[str]], str]
) -> Iterator[tuple[str, str, str]]:
    """Yields the station, the time and the formatted fields of readings of new stations, by time."""
    prefix = secrets.token_hex(3)
    fields = [
        format_fields([f"{round(random.uniform(low, high), n):g}" for _, low, high, n in FIELDS])
        for _ in range(DISTINCT_ROW_COUNT)
    ]
    for index in range(row_count):
        seconds = 1_000_000_000 + 300 * (index // station_count)
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(seconds))
        yield f"s{prefix}-{index % station_count}", timestamp, fields[index % len(fields)]


def format_reading(numbers: list[str]) -> str:
    members = zip(LABELS, [*numbers, '"weewx-5.1.0"'], strict=True)
    return '{"$v":1' + "".join(f',"{label}":{value}' for label, value in members) + "}"


def run_command(command: list[str]) -> tuple[float, float]:
    """Returns the seconds and the peak resident MB of a command."""
    start = time.perf_counter()
    result = subprocess.run(
        ["/usr/bin/time", "-f", "%M", *command],
        check=False,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
    )
    if result.returncode != 0:
        raise SystemExit(result.stderr.decode())
    return time.perf_counter() - start, int(result.stderr.split()[-1]) * 1024 / 1e6


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        description = json.loads((directory / "cluster.json").read_text())
        self.binary = binary
        self.peer = description["peers"][0]
        self.authorization = f"Bearer {description['api_token']}"

    def run_dorado(self, *arguments: str) -> tuple[float, float]:
        target = ["--data-dir", self.peer["data_dir"], "--timeout-ms", "60000"]
        return run_command([self.binary, *arguments, *target])

    def post_batch(self, body: bytes) -> None:
        url = f"http://{self.peer['api']}/v1/batch?timeout_ms=60000"
        headers = {
            "Authorization": self.authorization,
            "Content-Type": "application/x-dorado-frames",
        }
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(url, body, headers)) as response:
            if b'"error"' in response.read():
                raise SystemExit("a write of the baseline failed")

    def measure_batches(
        self, row_count: int, station_count: int, setting: tuple[int, int]
    ) -> float:
        """Returns the seconds to post bodies that were encoded beforehand."""
        batch_size, concurrency = setting
        frames = []
        for station, timestamp, value in generate_rows(row_count, station_count, format_reading):
            header = f'{{"key":"{station}/{timestamp}"}}'
            frames.append(struct.pack(">II", len(header), len(value)) + (header + value).encode())
        bodies = [b"".join(frames[at : at + batch_size]) for at in range(0, row_count, batch_size)]
        start = time.perf_counter()
        with ThreadPoolExecutor(concurrency) as executor:
            list(executor.map(self.post_batch, bodies))
        return time.perf_counter() - start

    def measure_import(self, row_count: int, station_count: int) -> tuple[str, float, float]:
        """Returns the last station, the seconds and the peak resident MB."""
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            print("station", "time", *LABELS, sep=",", file=file)
            for station, timestamp, numbers in generate_rows(row_count, station_count, ",".join):
                file.write(f"{station},{timestamp},{numbers},weewx-5.1.0\n")
            file.flush()
            return station, *self.run_dorado("import", file.name)

    def run_curl(self, station: str, media_type: str) -> tuple[float, float]:
        headers = ["-H", f"Authorization: {self.authorization}", "-H", f"Accept: {media_type}"]
        url = f"http://{self.peer['api']}/v1/scan?prefix={station}/&timeout_ms=60000"
        return run_command(["curl", "--silent", "--fail", "--noproxy", "*", *headers, url])


def compare_import(cluster: Cluster, arguments: argparse.Namespace) -> None:
    row_count, station_count = arguments.rows, arguments.stations
    rates = []
    for setting in BATCH_SETTINGS:
        rates.append(row_count / cluster.measure_batches(row_count, station_count, setting))
        print(
            f"batch API, {setting[0]} writes, {setting[1]} at once: {rates[-1]:.0f} rows/s",
            flush=True,
        )
    _, seconds, resident = cluster.measure_import(row_count, station_count)
    rate = row_count / seconds
    print(f"import: {rate:.0f} rows/s, {rate / max(rates):.2f} of the faster, {resident:.0f} MB")


def compare_scans(cluster: Cluster, arguments: argparse.Namespace) -> None:
    station = arguments.station or cluster.measure_import(arguments.rows, 1)[0]
    runs: dict[str, list[tuple[float, float]]] = {}
    for _ in range(arguments.repeats):
        for media_type in ["application/x-ndjson", "application/x-dorado-frames"]:
            runs.setdefault(media_type, []).append(cluster.run_curl(station, media_type))
        for name in FORMATS:
            result = cluster.run_dorado("scan", "--station", station, "--format", name)
            runs.setdefault(name, []).append(result)
    medians = {name: statistics.median(run[0] for run in runs[name]) for name in runs}
    lines, frames = list(medians.values())[:2]
    for name, median in medians.items():
        seconds, residents = zip(*runs[name], strict=True)
        print(
            f"{name:28} {median * 1e3:7.1f} ms ({min(seconds) * 1e3:.1f} to {max(seconds) * 1e3:.1f}),"
            f" {median / lines:.2f} of lines, {median / frames:.2f} of frames, {max(residents):.0f} MB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["import", "scan"])
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--binary", default="target/release/dorado")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--stations", type=int, default=1, help="stations of an import")
    parser.add_argument("--station", help="scan this station instead of importing one")
    parser.add_argument("--repeats", type=int, default=5, help="runs of each scan")
    arguments = parser.parse_args()
    compare = compare_import if arguments.measurement == "import" else compare_scans
    compare(Cluster(arguments.binary, arguments.cluster), arguments)


if __name__ == "__main__":
    main()
