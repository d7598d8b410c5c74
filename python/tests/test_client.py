import json
import multiprocessing
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS, run_dorado
from synthetic_readings import write_records


@pytest.mark.parametrize("key", ["a/b", "..", "a//../b", "a b+c%41?#&", "é☂\U0001f327", "a\0\n"])
def test_key_round_trips(client, key):
    receipt = client.put(key, b"\x00\xff")
    assert receipt.durable_fragments >= 12
    expected = dorado.Record(key, receipt.version, 2, b"\x00\xff")
    assert client.get(key) == expected
    assert list(client.scan(start=key, end=key + "\0")) == [expected]
    assert client.delete(key).version > receipt.version
    assert client.get(key) is None


@pytest.mark.parametrize("value", [b"", "é", bytearray(b"abc"), bytes(range(256)) * 8192], ids=len)
def test_value_round_trips(client, value):
    client.put("value", value)
    expected = value.encode() if isinstance(value, str) else value
    assert client.get("value").value == expected
    assert [record.value for record in client.scan(prefix="value")] == [expected]


def test_write_takes_effect_only_if_its_condition_holds(client):
    key = "conditional"
    with pytest.raises(dorado.PreconditionFailedError) as caught:
        client.put(key, "first", if_match="*")
    assert (caught.value.current_version, caught.value.may_take_effect) == (None, False)
    first = client.put(key, "first", if_none_match="*")
    second = client.put(key, "second", if_match=first.version)
    for condition in [{"if_match": first.version}, {"if_match": ""}, {"if_none_match": "*"}]:
        with pytest.raises(dorado.PreconditionFailedError) as caught:
            client.put(key, "third", **condition)
        assert caught.value.current_version == second.version
        with pytest.raises(dorado.PreconditionFailedError):
            client.delete(key, **condition)
    assert client.get(key) == dorado.Record(key, second.version, 6, b"second")
    client.delete(key, if_match=second.version)
    assert client.get(key) is None


def test_invalid_request_names_its_cause(client, cluster):
    with pytest.raises(dorado.ApiError, match="invalid_key") as caught:
        client.put("k" * 1025, b"")
    assert not caught.value.may_take_effect
    with pytest.raises(ValueError, match="the limit is 16777216"):
        client.put("k", bytes(2**24 + 1))
    with pytest.raises(TypeError):
        client.put("k", 5)
    with pytest.raises(dorado.ApiError, match="unauthorized"):
        list(dorado.connect(api=cluster.peers[0]["api"], token="wrong").scan())


def test_read_only_credential_cannot_write(cluster):
    token = run_dorado("credential", "--reader", "--cluster", cluster.directory)
    client = dorado.connect(api=cluster.peers[0]["api"], token=token, timeout=LONG_TIMEOUT_SECONDS)
    assert client.get("absent") is None
    with pytest.raises(dorado.ApiError) as caught:
        client.put("absent", b"")
    assert caught.value.status == 403


def test_scan_options_select_and_order_records(client, cluster):
    records = [(f"many/{index:05}", str(index).encode() * 30) for index in range(12_000)]
    write_records(cluster, [*records, ("many0", b""), ("many.", b"")])

    def list_pairs(**options):
        return [(record.key, record.value) for record in client.scan(prefix="many/", **options)]

    assert list_pairs() == records
    assert list_pairs(reverse=True) == records[::-1]
    assert list_pairs(start="many/00010", end="many/00013") == records[10:13]
    assert list_pairs(start="z") == []
    assert list_pairs(keys_only=True, limit=2) == [("many/00000", None), ("many/00001", None)]
    scan = client.scan(prefix="many/", limit=3)
    assert len(list(scan)) == scan.summary.count == 3
    assert scan.summary.complete
    assert list_pairs(start=scan.summary.next_key, limit=1) == [records[3]]

    abandoned = client.scan(prefix="many/")
    assert next(iter(abandoned)).key == "many/00000"
    with pytest.raises(dorado.DoradoError, match="no summary"):
        _ = abandoned.summary
    with pytest.raises(dorado.DoradoError, match="only once"):
        iter(abandoned)
    assert client.get("many/00001").value == records[1][1]


@pytest.mark.parametrize("suffix", ["\x7f", "\uffff", "\ud7ff", "\U0010ffff"])
def test_prefix_ends_after_its_last_character(client, suffix):
    keys = [f"prefix{suffix}", f"prefix{suffix}\U0010ffff"]
    for key in [*keys, "prefiy"]:
        client.put(key, b"")
    assert [record.key for record in client.scan(prefix=keys[0])] == keys


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_threads_and_forked_processes_share_a_client(client):
    def check_key(index):
        for round_index in range(10):
            client.put(f"shared/{index}", str(round_index))
            assert client.get(f"shared/{index}").value == str(round_index).encode()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(check_key, range(4)))
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=check_key, args=[index]) for index in range(4)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    assert [process.exitcode for process in processes] == [0] * 4


def test_peer_is_found_as_by_the_command_line(cluster, dorado_home, monkeypatch, tmp_path):
    peer = cluster.peers[3]
    monkeypatch.setenv("DORADO_API_TOKEN", cluster.token)
    monkeypatch.setenv("DORADO_HOME", str(dorado_home))
    clients = [
        dorado.connect(timeout=LONG_TIMEOUT_SECONDS),
        dorado.connect(data_dir=peer["data_dir"], timeout=LONG_TIMEOUT_SECONDS),
        dorado.connect(api=peer["api"], timeout=LONG_TIMEOUT_SECONDS),
    ]
    monkeypatch.delenv("DORADO_HOME")
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path))
    with pytest.raises(dorado.PeerUnreachableError, match="dorado cluster up"):
        dorado.connect()
    (tmp_path / "dorado").mkdir()
    (tmp_path / "dorado/peer").symlink_to(peer["data_dir"])
    assert json.loads(run_dorado("status"))["peer_id"] == peer["peer_id"]
    clients.append(dorado.connect(timeout=LONG_TIMEOUT_SECONDS))
    (tmp_path / "dorado/peer").rename(tmp_path / "dorado/moved")
    (tmp_path / "dorado/config.toml").write_text('data-dir = "moved"')
    clients.append(dorado.connect(timeout=LONG_TIMEOUT_SECONDS))
    version = clients[0].put("found", b"").version
    assert [client.get("found").version for client in clients] == [version] * 5


def test_client_passes_over_killed_and_paused_peers(private_cluster):
    first, second = private_cluster.peers[:2]
    client = dorado.connect(cluster=private_cluster.directory, timeout=LONG_TIMEOUT_SECONDS)
    pinned = dorado.connect(data_dir=first["data_dir"])
    client.put("k", b"value")
    private_cluster.kill_peers([first])
    private_cluster.signal_peers([second], signal.SIGSTOP)
    try:
        assert client.get("k").value == b"value"
    finally:
        private_cluster.signal_peers([second], signal.SIGCONT)
    with pytest.raises(dorado.PeerUnreachableError) as caught:
        pinned.put("k", b"other")
    assert not caught.value.may_take_effect
