"""Generates seeded weather readings of about 250 bytes, and writes them in batches."""

import json
import math
import random
import struct
from contextlib import closing
from datetime import UTC, datetime
from http.client import HTTPConnection
from itertools import islice

from local_cluster import LONG_TIMEOUT_SECONDS

BATCH_WRITE_COUNT = 5000


def format_key(station, unix_seconds):
    time = datetime.fromtimestamp(unix_seconds, UTC).replace(tzinfo=None)
    return f"{station}/{time.isoformat(timespec='milliseconds')}Z"


def encode_reading(fields):
    """Returns the stored form of `fields`, a dict by label."""
    members = {"$v": 1, **dict(sorted(fields.items()))}
    return json.dumps(members, separators=(",", ":"), ensure_ascii=False).encode()


def generate_readings(station, times):
    """Yields the key and value of a reading at each of `times`, in Unix seconds."""
    generator, drift = random.Random(station), 0.0
    for time in times:
        drift = 0.98 * drift + generator.gauss(0, 0.25)
        daylight = math.sin(math.tau * (time / 86_400 - 0.37))
        temperature = 47 + 9 * daylight + 5 * math.sin(time / 70_000) + drift
        fields = {
            "baromin[inHg]": round(29.9 + 0.3 * math.sin(time / 90_000), 3),
            "dewptf[degF]": round(temperature - 6 - 3 * daylight, 1),
            "humidity[%]": round(75 - 18 * daylight + drift),
            "rainin[in]": round(max(0.0, generator.gauss(-0.1, 0.1)), 2),
            "softwaretype": "weewx-5.1.0",
            "tempf[degF]": round(temperature, 1),
            "winddir[deg]": generator.randrange(360),
            "windgustmph[mph]": round(generator.expovariate(0.1), 1),
            "windspeedmph[mph]": round(generator.expovariate(0.2), 1),
            "dailyrainin[in]": round(generator.random(), 2),
        }
        if daylight > -0.3:
            fields["solarradiation[W/m2]"] = round(500 * (daylight + 0.3), 1)
        yield format_key(station, time), encode_reading(fields)


def write_records(cluster, records, peer_index=0):
    """Writes pairs of key and value, and raises unless each is acknowledged."""
    records = iter(records)
    headers = {
        "Authorization": f"Bearer {cluster.token}",
        "Content-Type": "application/x-dorado-frames",
    }
    path = f"/v1/batch?timeout_ms={LONG_TIMEOUT_SECONDS * 1000}"
    with closing(HTTPConnection(cluster.peers[peer_index]["api"])) as connection:
        while batch := list(islice(records, BATCH_WRITE_COUNT)):
            frames = []
            for key, value in batch:
                header = json.dumps({"key": key}).encode()
                frames += [struct.pack(">II", len(header), len(value)), header, value]
            connection.request("POST", path, b"".join(frames), headers)
            body = json.load(connection.getresponse())
            if failures := [result for result in body.get("results", [body]) if "error" in result]:
                raise RuntimeError(f"{len(failures)} writes failed, the first with {failures[0]}")
