"""Questions across stations, and the list of stations."""

from datetime import UTC, datetime
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pandas as pd
import pyarrow as pa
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
    assert list(frame["temperature_mean[degC]"]) == pytest.approx(list(expected), abs=1e-6)
    assert list(frame.columns) == ["station", "time", "reading_count", "temperature_mean[degC]"]
    assert frame.attrs["units"]["temperature_mean[degC]"] == "degC"


def test_latest_and_plain_readings_of_chosen_stations(client, celsius):
    latest = client.readings(reversed(STATIONS), latest=True, units="metric")
    assert list(latest["temperature[degC]"]) == list(
        celsius.groupby("station")["temperature"].last()
    )
    frame = client.readings(STATIONS, last="9000y", units="metric")
    assert list(frame["temperature[degC]"]) == list(celsius["temperature"])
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


def test_more_stations_than_a_url_can_hold_are_read_in_key_order(client, celsius):
    absent_stations = [f"{station}-{'x' * 500}" for station in STATIONS]
    frame = client.readings(absent_stations + STATIONS, latest=True)
    assert list(frame["station"]) == STATIONS


def test_unreadable_range_fails_every_question_and_the_list(private_cluster):
    client = dorado.connect(
        api=private_cluster.peers[0]["api"], token=private_cluster.token, timeout=0.5
    )
    private_cluster.kill_peers(private_cluster.peers[5:])
    for question in [{}, {"latest": True}, DAILY_MEANS]:
        with pytest.raises(dorado.IncompleteReadingsError):
            client.readings(**question)
    with pytest.raises(dorado.IncompleteScanError):
        client.stations()


@pytest.mark.parametrize("table_format", ["csv", "parquet"])
def test_pandas_loads_an_answer_from_its_url(cluster, celsius, table_format):
    query = f"since=2019-03-01&until=2019-03-04&units=metric&format={table_format}"
    url = f"http://{cluster.peers[0]['api']}/v1/readings?{query}&timeout_ms=60000"
    read_table = pd.read_csv if table_format == "csv" else pd.read_parquet
    frame = read_table(url, storage_options={"Authorization": f"Bearer {cluster.token}"})
    assert list(frame["temperature[degC]"]) == list(celsius["temperature"])


def test_arrow_stream_equals_the_table_of_the_client(client, cluster):
    """Each record batch has 1,024 rows, so the first lacks the fields of the last rows."""
    rows = [{"x[mm]": index} if index % 3 else {"flag": index % 2 == 0} for index in range(1500)]
    rows += [{"x[mm]": "trace", "note": "é"}, {"note": ""}]
    keys = [format_key("arrow", START - 86_400 + index) for index in range(len(rows))]
    write_records(cluster, list(zip(keys, map(encode_reading, rows), strict=True)))
    url = (
        f"http://{cluster.peers[0]['api']}/v1/readings?station=arrow&format=arrow&timeout_ms=60000"
    )
    with urlopen(Request(url, headers={"Authorization": f"Bearer {cluster.token}"})) as response:
        table = pa.ipc.open_stream(response.read()).read_all()
    table.validate(full=True)
    assert table.equals(client.readings_arrow("arrow"))
    assert table.schema.metadata == {b"PANDAS_ATTRS": b'{"units":{"x[mm]":"mm"}}'}


@pytest.mark.parametrize("table_format", ["csv", "arrow"])
def test_sparse_table_beyond_the_size_limit_is_refused(cluster, table_format):
    """The readings have 2 MB, and their table has 36 million cells."""
    records = [
        (format_key("wide", START - 86_400 + index), encode_reading({f"f{index % 2000}": 1}))
        for index in range(18_000)
    ]
    write_records(cluster, records)
    query = f"station=wide&format={table_format}&timeout_ms=60000"
    url = f"http://{cluster.peers[0]['api']}/v1/readings?{query}"
    with pytest.raises(HTTPError) as caught:
        urlopen(Request(url, headers={"Authorization": f"Bearer {cluster.token}"}))
    with caught.value as response:
        assert response.code == 400
        assert b"at most 33554432 bytes" in response.read()
