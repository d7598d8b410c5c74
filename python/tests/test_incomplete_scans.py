import json
import pickle
import urllib.request
from datetime import UTC, datetime

import pandas as pd
import pytest
from relay import report_missing, split_frames, start_relay

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS
from synthetic_readings import generate_readings, write_records

RECORDS = list(generate_readings("gaps", range(0, 6000 * 60, 60)))
KEYS = [key for key, _ in RECORDS]


@pytest.fixture(scope="module")
def expected_frame(cluster):
    write_records(cluster, RECORDS)
    return dorado.connect(cluster=cluster.directory, timeout=LONG_TIMEOUT_SECONDS).readings("gaps")


@pytest.fixture
def relay(cluster, expected_frame):
    with start_relay(cluster.peers[0]["api"]) as relay:
        relay.client = dorado.connect(
            api=relay.address, token=cluster.token, timeout=LONG_TIMEOUT_SECONDS
        )
        yield relay


def list_requested_intervals(relay):
    return [(request["start"], request.get("end")) for request in relay.requests]


def test_killed_holders_make_a_scan_incomplete_until_they_return(private_cluster):
    write_records(private_cluster, RECORDS[:100])
    private_cluster.kill_peers(private_cluster.peers[5:])
    client = dorado.connect(cluster=private_cluster.directory, timeout=1)
    scan = client.scan(prefix="gaps/")
    with pytest.raises(dorado.IncompleteScanError, match=r"cannot read \['gaps/', 'gaps0'\)"):
        list(scan)
    allowed = client.scan(prefix="gaps/", allow_incomplete=True)
    assert (list(allowed), allowed.summary.complete) == ([], False)
    with pytest.raises(dorado.IncompleteReadingsError) as caught:
        client.readings("gaps")
    with pytest.raises(dorado.ApiError, match="unavailable") as refusal:
        client.put("k", b"")
    assert refusal.value.may_take_effect

    private_cluster.restart_peers()
    error, frame = caught.value, None
    for _ in range(LONG_TIMEOUT_SECONDS):
        try:
            frame = error.resume()
            break
        except dorado.IncompleteReadingsError as next_error:
            error = next_error
    assert len(frame) == 100


TRUNCATIONS = {
    "without_summary": lambda body: b"".join(split_frames(body)[:-1]),
    "within_summary": lambda body: body[:-1],
    "within_block": lambda body: body[: len(split_frames(body)[0]) + 5000],
    "empty": lambda body: b"",
}


@pytest.mark.parametrize("name", TRUNCATIONS)
def test_stream_without_summary_is_missing_as_a_whole(relay, expected_frame, name):
    relay.alterations += [TRUNCATIONS[name]] * 2
    scan, keys = relay.client.scan(prefix="gaps/"), []
    with pytest.raises(dorado.IncompleteScanError, match="no summary") as caught:
        keys.extend(record.key for record in scan)
    assert keys == KEYS[: len(keys)]
    assert [(gap.start, gap.end) for gap in caught.value.missing] == [("gaps/", "gaps0")]
    with pytest.raises(dorado.IncompleteReadingsError) as caught:
        relay.client.readings("gaps")
    pd.testing.assert_frame_equal(caught.value.resume(), expected_frame)
    assert [record.key for record in scan.resume()] == KEYS


@pytest.mark.parametrize("reverse", [False, True])
def test_resumed_scan_reads_only_the_missing_intervals(relay, reverse):
    gaps = [(KEYS[10], KEYS[20]), (KEYS[15], KEYS[30]), (KEYS[5990], "gaps0")]
    relay.alterations.append(lambda body: report_missing(body, *gaps))
    scan = relay.client.scan(prefix="gaps/", reverse=reverse)
    with pytest.raises(dorado.IncompleteScanError, match="2 more intervals"):
        list(scan)
    step = -1 if reverse else 1
    assert [record.key for record in scan.resume()] == (KEYS[10:30] + KEYS[5990:])[::step]
    assert list_requested_intervals(relay)[1:] == [(KEYS[10], KEYS[30]), gaps[2]][::step]


def test_resumed_table_has_each_reading_once_and_in_order(relay, expected_frame):
    first_gap, second_gap = (KEYS[100], KEYS[3000]), (KEYS[200], KEYS[300])
    relay.alterations += [
        lambda body: report_missing(body, first_gap),
        lambda body: report_missing(split_frames(body)[-1], first_gap),
        lambda body: report_missing(body, second_gap),
    ]
    with pytest.raises(dorado.IncompleteReadingsError) as first:
        relay.client.readings("gaps")
    with pytest.raises(dorado.IncompleteReadingsError) as second:
        first.value.resume()
    assert len(second.value.partial) == 6000 - 2900
    with pytest.raises(dorado.IncompleteReadingsError) as third:
        second.value.resume()
    frame = third.value.resume()
    pd.testing.assert_frame_equal(frame, expected_frame)
    assert frame.attrs == expected_frame.attrs
    assert list_requested_intervals(relay)[1:] == [first_gap, first_gap, second_gap]
    assert pickle.loads(pickle.dumps(third.value)).missing == third.value.missing


def test_scans_and_readings_name_a_closed_loss(private_cluster):
    write_records(private_cluster, RECORDS[:10])
    closure = {"start": KEYS[5], "end": None, "generation": 0, "unix_time_s": 1_799_334_000}
    request = urllib.request.Request(
        f"http://{private_cluster.peers[0]['api']}/v1/admin/loss-closure?timeout_ms=60000",
        json.dumps(closure).encode(),
        {"Authorization": f"Bearer {private_cluster.token}"},
    )
    urllib.request.urlopen(request).close()
    client = dorado.connect(cluster=private_cluster.directory, timeout=LONG_TIMEOUT_SECONDS)
    expected = dorado.ClosedLoss(KEYS[5], None, datetime(2027, 1, 7, 15, tzinfo=UTC))
    for end, expected_losses in [(KEYS[5], []), (KEYS[6], [expected])]:
        scan = client.scan(end=end)
        list(scan)
        assert scan.summary.complete and scan.summary.closed_losses == expected_losses
    assert client.readings("gaps").attrs["closed_losses"] == [
        {"start": KEYS[5], "end": None, "closed_at": "2027-01-07T15:00:00+00:00"}
    ]
