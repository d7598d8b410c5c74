"""Questions across stations, the list of stations, and batch writes."""

from datetime import UTC, datetime

import pandas as pd
import pytest
from relay import report_missing, start_relay

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS
from synthetic_readings import encode_reading, format_key, write_records

START = int(datetime(2019, 3, 1, tzinfo=UTC).timestamp())
PERIOD = {"since": "2019-03-01", "until": "2019-03-04"}
STATIONS = [f"mixed-{index:03}" for index in range(150)]
DAILY_MEANS = {"units": "metric", "fields": "temperature", "aggregate": "mean", "every": "day"}


@pytest.fixture(scope="module")
def celsius(cluster):
    """Writes 3 days of readings, half of them in Fahrenheit, and returns them in Celsius."""
    rows = []
    records = []
    for index, station in enumerate(STATIONS):
        for time in range(START, START + 3 * 86_400, 7200):
            degrees = (index * 7 + time // 7200 * 13) % 40 - 10.5
            rows.append((station, pd.Timestamp(time, unit="s", tz="UTC"), degrees))
            fields = {"tempf[degF]": degrees * 1.8 + 32} if index % 2 else {"temp[°C]": degrees}
            records.append((format_key(station, time), encode_reading({**fields, "UV": 1})))
    write_records(cluster, records)
    return pd.DataFrame(rows, columns=["station", "time", "temperature"])


def test_daily_means_of_all_stations_are_in_celsius(client, celsius):
    frame = client.readings(**PERIOD, **DAILY_MEANS)
    expected = celsius.groupby(["station", celsius["time"].dt.floor("D")])["temperature"].mean()
    assert list(zip(frame["station"], frame["time"], strict=True)) == list(expected.index)
    assert list(frame["temperature_mean"]) == pytest.approx(list(expected), abs=1e-6)
    assert list(frame.columns) == ["station", "time", "reading_count", "temperature_mean"]
    assert frame.attrs["units"] == {"temperature_mean": "degC"}


def test_latest_and_plain_readings_of_chosen_stations(client, celsius):
    latest = client.readings(reversed(STATIONS), latest=True, units="metric")
    assert list(latest["temperature"]) == list(celsius.groupby("station")["temperature"].last())
    frame = client.readings(STATIONS, last="9000y", units="metric")
    assert list(frame["temperature"]) == list(celsius["temperature"])
    with pytest.raises(ValueError, match="station is empty"):
        client.readings([])
    with pytest.raises(TypeError, match="'field'"):
        client.readings(field="temperature")


def test_resumed_question_reads_whole_stations_again(client, cluster, celsius):
    with start_relay(cluster.peers[0]["api"]) as relay:
        relayed = dorado.connect(
            api=relay.address, token=cluster.token, timeout=LONG_TIMEOUT_SECONDS
        )
        gap = ("mixed-003/2019-03-02T05", "mixed-004/2019-03-01T09")
        relay.alterations.append(lambda body: report_missing(body, gap))
        with pytest.raises(dorado.IncompleteReadingsError) as caught:
            relayed.readings(**PERIOD, **DAILY_MEANS)
        frame = caught.value.resume()
        assert (relay.requests[-1]["start"], relay.requests[-1]["end"]) == (
            "mixed-003/",
            "mixed-0040",
        )
    pd.testing.assert_frame_equal(frame, client.readings(**PERIOD, **DAILY_MEANS))


def test_stations_have_their_first_and_last_times(client, celsius):
    stations = client.stations().set_index("station").loc[STATIONS]
    assert set(stations["first_time"]) == {celsius["time"].min()}
    assert set(stations["last_time"]) == {celsius["time"].max()}


def test_batch_applies_writes_in_order_across_requests(client):
    writes = [(f"batch-{index:05}", b"old") for index in range(10_001)]
    receipts = client.write_batch([*writes, ("batch-00000", "new"), ("batch-00001", None)])
    assert len(receipts) == 10_003
    assert [record.value for record in client.scan(prefix="batch-", limit=2)] == [b"new", b"old"]
    assert client.get("batch-00001") is None
    assert client.write_batch({}) == []


def test_batch_reports_each_write_that_was_not_acknowledged(private_cluster):
    client = dorado.connect(cluster=private_cluster.directory, timeout=0.5)
    with pytest.raises(dorado.BatchWriteError, match="2 of 2 writes failed") as caught:
        client.write_batch({"valid": b"", "": b""})
    assert not caught.value.results[0].may_take_effect
    private_cluster.kill_peers(private_cluster.peers[5:])
    with pytest.raises(dorado.BatchWriteError, match="unavailable") as caught:
        client.write_batch({"key": b"value"})
    assert caught.value.results[0].may_take_effect
    with pytest.raises(dorado.IncompleteScanError):
        client.stations()
