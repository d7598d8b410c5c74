"""Frames are plain, and only a label selects a column that has a unit."""

import pickle
from collections.abc import Callable
from io import BytesIO
from pathlib import Path

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import dorado
from local_cluster import LocalCluster, run_dorado
from synthetic_readings import encode_reading, format_key, write_records

MIDNIGHT = int(pd.Timestamp("2026-03-01T00:00Z").timestamp())


def put_reading(client, station, fields, hour=0):
    client.put(format_key(station, MIDNIGHT + 3600 * hour), encode_reading(fields))


@pytest.fixture
def unit_frames(client: dorado.Client) -> list[pd.DataFrame]:
    put_reading(client, "celsius", {"t[degC]": 10, "wind[m/s]": 2})
    put_reading(client, "fahrenheit", {"t[degF]": 50})
    put_reading(client, "humid", {"t[degC]": 12, "rh[%]": 80})
    return [client.readings(station) for station in ["celsius", "fahrenheit", "humid"]]


@pytest.mark.parametrize(
    "combine_frames",
    [
        lambda celsius, fahrenheit, _: pd.concat([celsius, fahrenheit]),
        lambda celsius, fahrenheit, humid: pd.concat([pd.concat([celsius, humid]), fahrenheit]),
        lambda *frames: pd.concat([pd.DataFrame({"other": [1]}), *frames]),
        lambda *frames: pd.concat(map(pd.DataFrame, frames)),
        lambda *frames: pd.concat(
            frame.set_index("time").filter(like="t[").resample("1h").mean() for frame in frames
        ),
        lambda *frames: pd.concat(frame.filter(like="t[").describe() for frame in frames),
        lambda celsius, fahrenheit, _: celsius.combine_first(fahrenheit),
        lambda celsius, fahrenheit, _: celsius.merge(fahrenheit, how="outer"),
        lambda celsius, fahrenheit, _: pd.merge_ordered(celsius, fahrenheit),
        lambda *frames: pd.concat(
            frame.groupby("station").mean(numeric_only=True) for frame in frames
        ),
        lambda *frames: pd.concat(pd.read_parquet(BytesIO(frame.to_parquet())) for frame in frames),
    ],
)
def test_combined_frames_have_a_column_for_each_unit(
    unit_frames: list[pd.DataFrame], combine_frames: Callable[..., pd.DataFrame]
) -> None:
    combined = combine_frames(*unit_frames)
    assert combined["t[degC]"].max() <= 12
    assert combined["t[degF]"].max() == 50
    with pytest.raises(KeyError):
        combined["t"]


@pytest.mark.parametrize(
    "select_by_name",
    [
        lambda frame: frame["t"],
        lambda frame: frame[["t"]],
        lambda frame: frame.loc[0, "t"],
        lambda frame: frame.groupby("station")["t"],
        lambda frame: frame.pivot(index="time", columns="station", values="t"),
        lambda frame: frame.attrs["units"]["t"],
    ],
)
def test_name_without_its_unit_selects_nothing(unit_frames, select_by_name):
    """Otherwise `np.maximum(celsius["t"], fahrenheit["t"])` would mix units that it does not name."""
    for frame in unit_frames:
        with pytest.raises(KeyError):
            select_by_name(frame)


def test_frames_and_their_pickles_need_only_pandas(unit_frames):
    frame = unit_frames[0]
    assert (type(frame), type(frame["t[degC]"])) == (pd.DataFrame, pd.Series)
    assert b"dorado" not in pickle.dumps(frame)


def test_arithmetic_equals_that_of_a_frame_built_by_pandas(client, cluster):
    times = pd.date_range("2026-01-01", periods=240, freq="h", tz="UTC")
    values = [25.0 if index % 40 == 39 else 10.0 + index % 3 for index in range(len(times))]
    keys = [format_key("arithmetic", time.timestamp()) for time in times]
    write_records(
        cluster, [(k, encode_reading({"t[degC]": v})) for k, v in zip(keys, values, strict=True)]
    )

    def compute_statistics(table):
        days, window = table.resample("D"), table.rolling(24)
        is_outlier = (table - window.mean()).abs().gt(2 * window.std())
        assert is_outlier.to_numpy().any()
        return days.mean() + 2 * days.std(), (days.max() + days.min()) / 2 - days.mean(), is_outlier

    actual = compute_statistics(client.readings("arithmetic").set_index("time")[["t[degC]"]])
    expected = compute_statistics(pd.DataFrame({"t[degC]": values}, times))
    for actual_table, expected_table in zip(actual, expected, strict=True):
        np.testing.assert_array_equal(actual_table, expected_table)


def test_methods_align_on_the_key_that_selects_the_column(client):
    for hour, fields in enumerate([{"t[degF]": 40}, {}, {"t[degF]": 130}]):
        put_reading(client, "aligned", fields, hour)
    frame, label = client.readings("aligned"), "t[degF]"
    assert "t" not in frame
    other = pd.DataFrame({label: [0.0, 41.0, 0.0]})
    assert frame.fillna(other)[label].tolist() == [40, 41, 130]
    assert frame.combine_first(other)[label].tolist() == [40, 41, 130]
    assert frame[[label]].clip(upper={label: 120}, axis=1)[label].max() == 120
    assert frame[[label]].sub({label: 2})[label].max() == 128
    assert frame.isin({label: [130]})[label].sum() == 1
    frame.update(other)
    assert frame[label].tolist() == [0, 41, 0]


def test_converted_column_has_only_the_unit_of_its_new_label(unit_frames):
    celsius, fahrenheit, _ = unit_frames
    fahrenheit["t[degC]"] = fahrenheit.pop("t[degF]").apply(lambda value: (value - 32) / 1.8)
    assert pd.concat([celsius, fahrenheit])["t[degC]"].tolist() == [10, 10]
    assert all(key.endswith(f"[{unit}]") for key, unit in fahrenheit.attrs["units"].items())


def test_column_without_a_unit_does_not_pass_for_the_whole_field(client):
    put_reading(client, "archive", {"humidity": 20, "outTemp": 41, "UV": 1})
    put_reading(client, "uploads", {"humidity[%]": 97, "tempf[degF]": 41})
    frame = client.readings(["archive", "uploads"], units="metric")
    assert frame.max(numeric_only=True).to_dict() == {
        "humidity[?]": 20,
        "humidity[%]": 97,
        "temperature[?]": 41,
        "temperature[degC]": 5,
        "uv_index": 1,
    }
    assert frame.attrs["labels"] == {"humidity[?]": "humidity", "temperature[?]": "temperature"}
    daily = client.readings(["archive", "uploads"], units="metric", aggregate="mean", every="day")
    with pytest.raises(KeyError):
        daily.pivot(index="time", columns="station", values="temperature_mean")


@pytest.mark.parametrize("question", [{}, {"aggregate": "mean", "every": "day"}])
def test_unconverted_quantity_does_not_pass_for_the_whole_field_of_joined_frames(client, question):
    put_reading(client, "unconverted", {"humidity": 20, "temp2": 41, "UV": 1})
    put_reading(client, "converted", {"humidity[%]": 97, "temp2f[degF]": 41})
    stations = ["unconverted", "converted"]
    joined = pd.concat(client.readings(name, units="metric", **question) for name in stations)
    assert set(joined) == set(client.readings(stations, units="metric", **question))
    assert sum(name.endswith("[?]") for name in joined) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_column_without_a_unit_does_not_pass_for_the_whole_field_of_joined_frames(client):
    put_reading(client, "joined-archive", {"humidity": 20})
    put_reading(client, "joined-uploads", {"humidity[%]": 97})
    frames = [client.readings(station) for station in ["joined-archive", "joined-uploads"]]
    assert "humidity" not in pd.concat(frames)


def test_marked_column_does_not_take_a_stored_label(client):
    put_reading(client, "marked", {"x": 1, "x[?]": 2})
    assert client.readings("marked").iloc[0, 2:].to_dict() == {"x[??]": 1, "x[?]": 2}


@pytest.mark.usefixtures("unit_frames")
def test_several_stations_have_a_column_for_each_unit(client: dorado.Client) -> None:
    table = client.readings_arrow(["fahrenheit", "celsius"]).select(["t[degC]", "t[degF]"])
    assert table.to_pydict() == {"t[degC]": [10, None], "t[degF]": [None, 50]}


@pytest.mark.usefixtures("unit_frames")
def test_concatenated_arrow_tables_keep_units_apart(client: dorado.Client) -> None:
    tables = [client.readings_arrow(station) for station in ["celsius", "fahrenheit"]]
    assert [10, 50] not in pa.concat_tables(tables, promote_options="default").to_pydict().values()


def test_concatenated_rolling_means_keep_units_apart(unit_frames: list[pd.DataFrame]) -> None:
    means = pd.concat(frame.filter(like="t[").rolling(1).mean() for frame in unit_frames)
    assert means.mean().to_dict() == {"t[degC]": 11, "t[degF]": 50}
    with pytest.raises(KeyError):
        means["t"]


@pytest.mark.usefixtures("unit_frames")
def test_parquet_exports_keep_units_apart_in_sql(cluster: LocalCluster, tmp_path: Path) -> None:
    for station in ["celsius", "fahrenheit"]:
        flags = ["--station", station, "--output", tmp_path / f"{station}.parquet"]
        run_dorado("scan", "--cluster", cluster.directory, *flags)
    files = f"read_parquet('{tmp_path}/*.parquet', union_by_name=true)"
    means = duckdb.sql(f'select avg("t[degC]"), avg("t[degF]") from {files}')
    assert means.fetchall() == [(10, 50)]
