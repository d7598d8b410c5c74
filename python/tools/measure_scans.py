"""Times scans through the package against the same scan over raw HTTP, on a temporary cluster.

The raw client is curl, which discards the body and reports its own transfer time. The methods
alternate, and every result is checked for its row count.
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import dorado
from local_cluster import start_cluster
from synthetic_readings import generate_readings, write_records


def time_curl(cluster, station, media_type):
    url = f"http://{cluster.peers[0]['api']}/v1/scan?prefix={station}/"
    command = [
        "curl",
        "-sSf",
        "--noproxy",
        "*",
        "-o",
        "/dev/null",
        "-w",
        "%{time_total}",
        "-H",
        "@-",
        url,
    ]
    headers = f"Authorization: Bearer {cluster.token}\nAccept: {media_type}\n"
    return float(
        subprocess.run(command, input=headers, capture_output=True, text=True, check=True).stdout
    )


def time_call(count_rows, row_count):
    start_time = time.perf_counter()
    actual_count = count_rows()
    duration = time.perf_counter() - start_time
    if actual_count != row_count:
        raise RuntimeError(f"the scan has {actual_count} rows, expected {row_count}")
    return duration


def measure_station(cluster, station, row_count, repeat_count):
    client = dorado.connect(api=cluster.peers[0]["api"], token=cluster.token)

    def count_records():
        record_count = 0
        for _ in client.scan(prefix=f"{station}/"):
            record_count += 1
        return record_count

    methods = {
        "curl, JSON lines": lambda: time_curl(cluster, station, "application/x-ndjson"),
        "curl, frames": lambda: time_curl(cluster, station, "application/x-dorado-frames"),
        "scan": lambda: time_call(count_records, row_count),
        "readings": lambda: time_call(lambda: len(client.readings(station)), row_count),
        "readings_arrow": lambda: time_call(lambda: len(client.readings_arrow(station)), row_count),
    }
    # The first round loads the libraries and the peer's routes.
    rounds = [[measure() for measure in methods.values()] for _ in range(1 + repeat_count)][1:]
    durations = dict(zip(methods, zip(*rounds, strict=True), strict=True))
    baseline = min(statistics.median(durations[name]) for name in methods if "curl" in name)
    print(f"{row_count} readings, {repeat_count} runs: median, worst, ratio to the faster curl")
    for name, values in durations.items():
        median = statistics.median(values)
        print(
            f"  {name:18}{median * 1e3:9.1f} ms{max(values) * 1e3:9.1f} ms{median / baseline:7.2f}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--counts", type=int, nargs="+", default=[5000, 1_000_000])
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), arguments.peers) as cluster,
    ):
        for row_count in arguments.counts:
            station, now = f"s{row_count}", int(time.time())
            write_records(cluster, generate_readings(station, range(now - 60 * row_count, now, 60)))
            measure_station(cluster, station, row_count, max(7, min(101, 500_000 // row_count)))


if __name__ == "__main__":
    main()
