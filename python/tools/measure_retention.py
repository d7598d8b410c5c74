"""Writes readings steadily under a retention policy, and prints the totals of a local cluster.

Nothing expires during the first period, so the later rows show the traffic that expiry adds.
"""

import argparse
import json
import os
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

import dorado
from local_cluster import run_dorado, start_cluster

REPORT_INTERVAL_SECONDS = 30
STATUS_FIELDS = ["range_count", "stored_bytes", "disk_bytes", "peer_sent_bytes"]


def sum_status_fields(cluster):
    commands = [["status", "--data-dir", peer["data_dir"]] for peer in cluster.peers]
    statuses = [json.loads(run_dorado(*command)) for command in commands]
    return [sum(status[field] for status in statuses) for field in STATUS_FIELDS]


def write_readings(cluster, station_count, duration_seconds):
    """Writes one reading of 250 B for each station and second."""
    client = dorado.connect(cluster=cluster.directory)
    print("seconds  ranges  stored MB  disk MB  bytes sent per write")
    start_time, write_count, last_sent_bytes = time.monotonic(), 0, sum_status_fields(cluster)[-1]
    report_time = start_time + REPORT_INTERVAL_SECONDS
    while time.monotonic() < start_time + duration_seconds:
        now = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.000Z")
        client.write_batch({f"{index}/{now}": os.urandom(250) for index in range(station_count)})
        write_count += station_count
        if time.monotonic() >= report_time:
            slot_count, stored_bytes, disk_bytes, sent_bytes = sum_status_fields(cluster)
            print(
                f"{time.monotonic() - start_time:7.0f} {slot_count / 14:7.0f}",
                f"{stored_bytes / 1e6:10.1f} {disk_bytes / 1e6:8.1f}",
                f"{(sent_bytes - last_sent_bytes) / write_count:21.0f}",
                flush=True,
            )
            write_count, last_sent_bytes = 0, sent_bytes
            report_time += REPORT_INTERVAL_SECONDS
        time.sleep(1 - time.time() % 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--stations", type=int, default=1000)
    parser.add_argument("--period", default="5min", help="`forever` gives the baseline")
    parser.add_argument("--seconds", type=int, default=1500)
    parser.add_argument("node_flags", nargs="*", help="flags for every peer, after --")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), arguments.peers, *arguments.node_flags) as cluster,
    ):
        run_dorado("network", "retention", "set", arguments.period, "--yes", "--cluster", directory)
        write_readings(cluster, arguments.stations, arguments.seconds)


if __name__ == "__main__":
    main()
