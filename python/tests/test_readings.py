from datetime import UTC, date, datetime, timedelta, timezone

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from local_cluster import run_dorado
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
    assert client.readings("typed").attrs == {"units": {"tempf[degF]": "degF"}}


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
    pd.testing.assert_frame_equal(frame, exported)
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
    assert client.readings_arrow("other").drop_columns(["station", "time"]).to_pydict() == {
        "$base64": [None, "/w==", None, None],
        "$text": ["12.5", None, '{"$v":2,"t":1}', None],
        "t": [None, None, None, 2],
    }


@pytest.mark.parametrize("period", [{}, {"until": "2027-01-01"}, {"since": "1000-01-01"}])
def test_keys_that_are_not_readings_are_omitted_as_by_the_command(client, cluster, period):
    write_fields(cluster, "foreign", [{"t": 1}])
    for key in ["foreign/1799334000", "foreign/notes", "foreign/2026-02-30T00:00:00.000Z"]:
        client.put(key, "text")
    client.put("only-foreign/1799334000", "text")
    for station in ["foreign", "only-foreign"]:
        table = client.readings_arrow(station, **period)
        assert table.equals(client.readings_arrow([station], **period))
        flags = [f"--{name}={value}" for name, value in period.items()]
        flags += ["--cluster", cluster.directory, "--format", "jsonl", "--timeout-ms", 90_000]
        assert len(table) == run_dorado("readings", "--station", station, *flags).count("\n")
    assert client.readings_arrow("foreign", **period).column_names == ["station", "time", "t"]


@pytest.mark.parametrize(
    ("fields", "expected_labels"),
    [
        ("tempf[degF]", ["tempf[degF]"]),
        (["humidity[%]", "tempf"], ["humidity[%]", "tempf[degF]"]),
        ("temperature,humidity", ["humidity[%]", "tempf[degF]"]),
        ("tempf[degF], humidity", ["humidity[%]", "tempf[degF]"]),
        ("soil, north", ["soil, north[%]"]),
        (["soil, north[%]"], ["soil, north[%]"]),
        ("probe[1]", ["probe[1][V]"]),
    ],
)
def test_fields_may_be_labels_or_separated_by_commas(client, cluster, fields, expected_labels):
    labels = ["humidity[%]", "tempf[degF]", "soil, north[%]", "probe[1][V]"]
    write_fields(cluster, "selected", [dict.fromkeys(labels, 1)])
    assert client.readings_arrow("selected", fields=fields).column_names[2:] == expected_labels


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
    pd.testing.assert_frame_equal(frame, exported)
    assert frame.attrs["units"] == exported.attrs["units"] != {}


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
        ("a", {"fields": ""}, "fields has an empty name"),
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
