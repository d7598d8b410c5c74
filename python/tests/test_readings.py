import operator
import pickle
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta, timezone
from io import BytesIO
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import dorado
from local_cluster import LocalCluster, run_dorado
from synthetic_readings import encode_reading, format_key, generate_readings, write_records

MIDNIGHT = int(datetime(2026, 3, 1, tzinfo=UTC).timestamp())


def write_fields(cluster, station, rows):
    """Writes one reading for each second. A row is a dict of fields, or the stored bytes."""
    values = [encode_reading(row) if isinstance(row, dict) else row for row in rows]
    write_records(cluster, [(format_key(station, MIDNIGHT + i), v) for i, v in enumerate(values)])


def test_table_has_typed_columns_and_units(client, cluster):
    rows = [{"tempf[degF]": 41.5, "ok": True, "note": 'é"\n'}, {"tempf[degF]": -3, "big": 1e300}]
    write_fields(cluster, "typed", rows)
    table = client.readings_arrow("typed")
    table.validate(full=True)
    assert table.to_pydict() == {
        "station": ["typed"] * 2,
        "time": [datetime.fromtimestamp(MIDNIGHT + second, UTC) for second in range(2)],
        "big": [None, 1e300],
        "note": ['é"\n', None],
        "ok": [True, None],
        "tempf[degF]": [41.5, -3.0],
    }
    assert table.schema.field("time").type == pa.timestamp("ms", "UTC")
    assert client.readings("typed").attrs == {"units": {"tempf": "degF", "tempf[degF]": "degF"}}


def test_units_never_share_a_column_and_text_is_kept_apart_from_numbers(client, cluster):
    write_fields(cluster, "mixed", [{"t[degF]": 50, "x": 1.5}, {"t[degC]": 10, "x": "n/a"}])
    table = client.readings_arrow("mixed").drop_columns(["station", "time"])
    assert table.to_pydict() == {
        "t[degC]": [None, 10],
        "t[degF]": [50, None],
        "x": [1.5, None],
        "$text:x": [None, "n/a"],
    }


def test_names_that_differ_in_case_stay_distinct_in_sql(client, cluster, tmp_path):
    write_fields(cluster, "case", [{"UV[%]": 1, "uv[%]": 2, "uv_2[%]": 3}, {"uv[%]": "x"}])
    path = tmp_path / "case.parquet"
    run_dorado("scan", "--cluster", cluster.directory, "--station", "case", "--output", path)
    frame, exported = client.readings("case"), pd.read_parquet(path)
    pd.testing.assert_frame_equal(pd.DataFrame(frame), exported)
    assert frame.attrs["labels"] == exported.attrs["labels"] == {"uv_3[%]": "uv[%]"}
    maxima = duckdb.sql(f"""select max("UV[%]"), max("uv_3[%]"), max("uv_2[%]") from '{path}'""")
    assert maxima.fetchall() == [(1, 2, 3)]


def test_imported_durations_have_their_units(client, cluster, tmp_path):
    durations = {unit: pa.array([timedelta(minutes=2)], pa.duration(unit)) for unit in ["s", "us"]}
    durations["sun"] = pa.StructArray.from_arrays([durations["s"]], ["day"])
    path = tmp_path / "durations.parquet"
    pq.write_table(pa.table({"time": [MIDNIGHT], **durations}), path)
    run_dorado("import", path, "--cluster", cluster.directory, "--station", "durations")
    stored = client.get(format_key("durations", MIDNIGHT)).value
    assert stored == b'{"$v":1,"s[s]":120,"sun.day[s]":120,"us[us]":120000000}'


def test_last_ends_at_the_current_time(client):
    now = datetime.now(UTC).timestamp()
    for offset in [-600, 10, 3600, 10**9]:
        client.put(format_key("future", now + offset), encode_reading({"offset": offset}))
    assert client.readings_arrow("future", last="1h")["offset"].to_pylist() == [-600, 10]


def test_values_that_are_not_readings_stay_in_the_table(client, cluster):
    write_fields(cluster, "other", [b"12.5", b"\xff", b'{"$v":2,"t":1}', b'{"$v": 1, "t": 2}'])
    client.put("other/notes", "text")
    assert client.readings_arrow("other").drop_columns(["station", "time"]).to_pydict() == {
        "$base64": [None, "/w==", None, None, None],
        "$key": [None, None, None, None, "other/notes"],
        "$text": ["12.5", None, '{"$v":2,"t":1}', None, "text"],
        "t": [None, None, None, 2, None],
    }


def test_reading_with_an_integer_that_no_float_has_keeps_its_text(client, cluster):
    stored = '{"$v":1,"count":9007199254740993}'
    write_fields(cluster, "integer", [stored.encode(), {"count": 1}])
    assert client.readings_arrow("integer")["$text"].to_pylist() == [stored, None]


def test_station_without_readings_is_an_empty_table(client):
    frame = client.readings("absent", last="30d")
    assert (len(frame), list(frame.columns)) == (0, ["station", "time"])
    assert str(frame["time"].dt.tz) == "UTC"


def test_table_of_many_blocks_equals_the_parquet_export(client, cluster, tmp_path):
    write_records(cluster, generate_readings("long", range(MIDNIGHT - 9000 * 60, MIDNIGHT, 60)))
    write_fields(cluster, "long", [{"tempf[degF]": 1, "winddir[deg]": "calm", "late[mm]": 2}, b"?"])
    frame = client.readings("long")
    assert len(frame) == 9002
    path = tmp_path / "long.parquet"
    flags = ["--station", "long", "--format", "parquet", "--output", path, "--timeout-ms", 90_000]
    run_dorado("scan", "--cluster", cluster.directory, *flags)
    exported = pd.read_parquet(path)
    pd.testing.assert_frame_equal(pd.DataFrame(frame), exported)
    assert frame.attrs["units"].items() >= exported.attrs["units"].items() != {}.items()


def test_sparse_fields_end_blocks_early_without_losing_rows(client, cluster):
    write_fields(cluster, "sparse", [{f"f{index:04}": index} for index in range(1000)])
    table = client.readings_arrow("sparse")
    assert [table[f"f{index:04}"][index].as_py() for index in range(1000)] == list(range(1000))
    assert {column.null_count for column in table.columns[2:]} == {999}


def test_period_selects_readings(client, cluster):
    write_fields(cluster, "period", [{"index": index} for index in range(4)])
    client.put(format_key("period", MIDNIGHT - 0.001), encode_reading({"index": -1}))
    client.put(
        format_key("period", datetime.now(UTC).timestamp() - 7200), encode_reading({"index": 9})
    )
    client.put(format_key("period2", MIDNIGHT), encode_reading({"index": 100}))
    for key in ["period/#notes", "period/notes"]:
        client.put(key, "text")

    def list_indexes(**period):
        return client.readings_arrow("period", **period).to_pydict().get("index", [])

    eastern = timezone(timedelta(hours=-5))
    assert list_indexes(since="2026-03-01", until="2026-03-01T00:00:02Z") == [0, 1]
    assert list_indexes(until=date(2026, 3, 1)) == [-1]
    assert list_indexes(until=datetime(2026, 2, 28, 19, 0, 0, 1, eastern)) == [-1, 0]
    assert list_indexes(since=pd.Timestamp("2026-03-01 01:00:03+01:00")) == [3, 9]
    assert list_indexes(last="1h 59m") == []
    assert list_indexes(last="2h 30m") == list_indexes(last=timedelta(days=1)) == [9]
    assert len(list_indexes(last="99999years")) == 6


@pytest.mark.parametrize(
    ("station", "period", "cause"),
    [
        ("a/b", {}, "without '/'"),
        ("a", {"last": "30"}, "such as '30d'"),
        ("a", {"last": "3 fortnights"}, "such as '30d'"),
        ("a", {"last": "1d", "since": "2026-01-01"}, "mutually exclusive"),
        ("a", {"since": "2026-01-01T12:00"}, "no time zone"),
        ("a", {"until": "01/02/2026"}, "expected a form"),
        ("a", {"since": "2026-02-01", "until": "2026-01-01"}, "after until"),
    ],
)
def test_ambiguous_arguments_name_their_cause(client, station, period, cause):
    with pytest.raises(ValueError, match=cause):
        client.readings(station, **period)


def test_time_bound_is_neither_misread_nor_truncated(client):
    client.put("exact-bound/2026-07-15T12:00:00.000Z", '{"$v":1}')
    assert len(client.readings("exact-bound", until=pd.Timestamp("2026-07-15T12:00:00.000000001Z")))
    assert len(client.readings("exact-bound", until="2026-07-15T12:00:00.000000001Z"))
    with pytest.raises(ValueError, match="expected a form"):
        client.readings("exact-bound", until="1801051200")


@pytest.fixture
def unit_frames(client: dorado.Client, cluster: LocalCluster) -> list[pd.DataFrame]:
    write_fields(cluster, "celsius", [{"t[degC]": 10, "wind[m/s]": 2}])
    write_fields(cluster, "fahrenheit", [{"t[degF]": 50}])
    write_fields(cluster, "humid", [{"t[degC]": 12, "rh[%]": 80}])
    return [client.readings(station) for station in ["celsius", "fahrenheit", "humid"]]


@pytest.mark.parametrize(
    "combine_frames",
    [
        lambda celsius, fahrenheit, _: pd.concat([celsius, fahrenheit]),
        lambda celsius, fahrenheit, humid: pd.concat([pd.concat([celsius, humid]), fahrenheit]),
        lambda *frames: pd.concat([pd.DataFrame({"other": [1]}), *frames]),
        lambda *frames: pd.concat(map(pd.DataFrame, frames)),
        lambda *frames: pd.concat(
            frame.set_index("time")[["t"]].resample("1h").mean() for frame in frames
        ),
        lambda *frames: pd.concat(frame[["t"]].describe() for frame in frames),
        lambda celsius, fahrenheit, _: celsius.combine_first(fahrenheit),
        lambda celsius, fahrenheit, _: celsius.merge(fahrenheit, how="outer"),
        lambda celsius, fahrenheit, _: pd.merge_ordered(celsius, fahrenheit),
        lambda *frames: pd.concat(frame.groupby("station")[["t"]].mean() for frame in frames),
        lambda *frames: pd.concat(pd.read_parquet(BytesIO(frame.to_parquet())) for frame in frames),
    ],
)
def test_combined_frames_have_a_column_for_each_unit(
    unit_frames: list[pd.DataFrame], combine_frames: Callable[..., pd.DataFrame]
) -> None:
    combined = combine_frames(*unit_frames)
    assert combined["t[degC]"].max() <= 12
    assert combined["t[degF]"].max() == 50
    with pytest.raises((dorado.MixedUnitsError, KeyError)):
        combined["t"]


@pytest.mark.parametrize(
    "combine_series",
    [
        lambda *frames: pd.concat(frames)["t"],
        lambda *frames: pd.concat(frame["t"] for frame in frames),
        lambda *frames: pd.concat(frame["t"].rolling(1).mean() for frame in frames),
        lambda celsius, fahrenheit, _: celsius["t"] - fahrenheit["t"],
        lambda celsius, fahrenheit, _: celsius["t"].fillna(fahrenheit["t"]),
    ],
)
def test_combining_different_units_is_refused(
    unit_frames: list[pd.DataFrame], combine_series: Callable[..., object]
) -> None:
    with pytest.raises(dorado.MixedUnitsError, match="'t' would mix degC and degF"):
        combine_series(*unit_frames)


@pytest.mark.parametrize(
    "select_temperature",
    [
        lambda frame: frame.t[0],
        lambda frame: frame.get("t")[0],
        lambda frame: frame.loc[0, "t"],
        lambda frame: frame.at[0, "t"],
        lambda frame: frame.loc[frame["t"] > 0, ["t"]].iloc[0, 0],
        lambda frame: frame.iloc[0]["t"],
        lambda frame: next(frame.itertuples()).t,
        lambda frame: frame.query("t > 5").sort_values("t").dropna(subset=["t"])["t"][0],
        lambda frame: frame.rename(columns={"t": "x"})["x"][0],
        lambda frame: frame.drop("wind", axis=1).iloc[0, -1],
        lambda frame: frame.replace({"wind": {2: 10}}).astype({"wind": int})["wind"][0],
        lambda frame: frame.mean(numeric_only=True)["t"],
        lambda frame: frame.groupby("station").agg({"t": "max"})["t"]["celsius"],
        lambda frame: frame.groupby("station").agg(high=("t", "max")).high.max(),
        lambda frame: frame.groupby("station")["t"].mean().max(),
        lambda frame: frame.resample("1D", on="time")["t"].mean().max(),
        lambda frame: frame.set_index("time").resample("1D")[["t", "wind"]].max()["t"].max(),
        lambda frame: frame.groupby("station")[["t"]].agg(["min", "max"])["t", "max"].max(),
        lambda frame: frame.set_index(["station", "time"]).unstack("station")["t"].max().max(),
        lambda frame: frame.rolling(1)[["t"]].mean()["t"][0],
        lambda frame: frame.pivot_table("t", "time", "station")["celsius"].max(),
        lambda frame: pickle.loads(pickle.dumps(frame))["t"][0],
    ],
)
def test_name_selects_the_column_of_its_only_unit(
    unit_frames: list[pd.DataFrame], select_temperature: Callable[[pd.DataFrame], float]
) -> None:
    assert select_temperature(unit_frames[0]) == 10


def test_assignment_by_name_replaces_the_column(unit_frames: list[pd.DataFrame]) -> None:
    celsius, fahrenheit, humid = unit_frames
    celsius.loc[0, "t"] = 11
    celsius["wind"] = celsius["wind"].interpolate()
    assert celsius.iloc[0, 2:].to_dict() == {"t[degC]": 11, "wind[m/s]": 2}
    fahrenheit["t"] = (fahrenheit["t"] - 32) / 1.8
    assert fahrenheit.iloc[0, 2:].to_dict() == {"t[from degF]": 10}
    assert fahrenheit.attrs["units"]["t"] == "from degF"
    humid[["t", "rh"]] = humid[["t", "rh"]] * 2
    assert humid.iloc[0, 2:].to_dict() == {"t[from degC]": 24, "rh[from %]": 160}


@pytest.mark.parametrize(
    "replace_column",
    [
        lambda frame: frame.__setitem__("t", frame["t"].to_numpy()),
        lambda frame: frame.__setitem__("t", frame["t"].map(float)),
        lambda frame: frame.__setitem__("t", frame["t"].apply(float)),
        lambda frame: frame.__setitem__("t", operator.itruediv(frame["t"], 1)),
        lambda frame: frame.loc.__setitem__((slice(None), "t"), frame["t"] * 1),
    ],
)
def test_replaced_columns_neither_mix_nor_claim_their_old_unit(
    unit_frames: list[pd.DataFrame], replace_column: Callable[[pd.DataFrame], None]
) -> None:
    for frame in unit_frames:
        replace_column(frame)
    means = pd.concat(unit_frames).filter(like="t[").mean()
    assert means.to_dict() == {"t[from degC]": 11, "t[from degF]": 50}
    with pytest.raises(dorado.MixedUnitsError):
        pd.concat(frame["t"] for frame in unit_frames)


def test_combining_compatible_frames_keeps_their_units(unit_frames: list[pd.DataFrame]) -> None:
    celsius, fahrenheit, humid = unit_frames
    combined = pd.concat([celsius, humid])
    assert combined.attrs["units"].items() >= {"t": "degC", "wind": "m/s", "rh": "%"}.items()
    assert combined.describe()["t"]["mean"] == 11
    assert combined.agg({"t": "max", "rh": "max"}).tolist() == [12, 80]
    assert celsius.melt(["station", "time"])["value"].tolist() == [10, 2]
    assert celsius[["t", "wind"]].stack().tolist() == [10, 2]
    assert celsius.merge(fahrenheit, on="time")[["t[degC]", "t[degF]"]].values.tolist() == [
        [10, 50]
    ]
    assert pd.concat([celsius["t"], fahrenheit["t"]], axis=1).values.tolist() == [[10, 50]]
    assert ((fahrenheit["t"] - 32) * 5 / 9 - celsius["t"]).tolist() == [0]
    assert celsius["t"].where(fahrenheit["t"] > 32).tolist() == [10]
    assert celsius.merge(fahrenheit[["time"]]).attrs == celsius.attrs


@pytest.mark.usefixtures("unit_frames")
def test_several_stations_have_a_column_for_each_unit(client: dorado.Client) -> None:
    table = client.readings_arrow(["fahrenheit", "celsius"]).select(["t[degC]", "t[degF]"])
    assert table.to_pydict() == {"t[degC]": [10, None], "t[degF]": [None, 50]}


@pytest.mark.usefixtures("unit_frames")
def test_concatenated_arrow_tables_keep_units_apart(client: dorado.Client) -> None:
    tables = [client.readings_arrow(station) for station in ["celsius", "fahrenheit"]]
    assert [10, 50] not in pa.concat_tables(tables, promote_options="default").to_pydict().values()


def test_concatenated_rolling_means_keep_units_apart(unit_frames: list[pd.DataFrame]) -> None:
    means = pd.concat(frame[["t"]].rolling(1).mean() for frame in unit_frames)
    assert means.mean().to_dict() == {"t[degC]": 11, "t[degF]": 50}
    with pytest.raises(dorado.MixedUnitsError):
        means["t"]


@pytest.mark.usefixtures("unit_frames")
def test_parquet_exports_keep_units_apart_in_sql(cluster: LocalCluster, tmp_path: Path) -> None:
    for station in ["celsius", "fahrenheit"]:
        flags = ["--station", station, "--output", tmp_path / f"{station}.parquet"]
        run_dorado("scan", "--cluster", cluster.directory, *flags)
    files = f"read_parquet('{tmp_path}/*.parquet', union_by_name=true)"
    means = duckdb.sql(f'select avg("t[degC]"), avg("t[degF]") from {files}')
    assert means.fetchall() == [(10, 50)]
