"""Uploads as consoles put them on a connection, and their logins."""

import json
import socket
from pathlib import Path

import pytest

from local_cluster import LONG_TIMEOUT_SECONDS, run_dorado, start_cluster, wait_until

PASSKEY = "0123456789ABCDEF"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("uploads") / "cluster"
    with start_cluster(directory, 14, "--uploads", "127.0.0.1:0") as cluster:
        add_passkey(cluster, "8812", PASSKEY)
        yield cluster


def add_passkey(cluster, station, passkey):
    (path := cluster.directory.parent / "passkey").write_text(passkey)
    run_dorado("login", "add", station, "--passkey-file", path, "--cluster", cluster.directory)


def connect_console(cluster, peer_index=0):
    peer_file = json.loads(Path(cluster.peers[peer_index]["data_dir"], "peer.json").read_text())
    return socket.create_connection(peer_file["uploads"].split(":"), LONG_TIMEOUT_SECONDS)


def format_request(day, fields, passkey=PASSKEY):
    return f"GET /?PASSKEY={passkey}&{fields}&dateutc={day} HTTP/1.1\r\n\r\n"


def send_requests(cluster, requests, peer_index=0):
    """Sends `requests` on one connection, and returns the status of each."""
    with connect_console(cluster, peer_index) as connection:
        connection.sendall("".join(requests).encode())
        connection.shutdown(socket.SHUT_WR)
        responses = b"".join(iter(lambda: connection.recv(65536), b""))
    return [int(response[:3]) for response in responses.split(b"HTTP/1.1 ")[1:]]


def store_uploads(cluster, requests, peer_index=0):
    expected = [200] * len(requests)
    wait_until("each succeeds", lambda: send_requests(cluster, requests, peer_index) == expected)


def list_readings(client, day):
    return [json.loads(record.value) for record in client.scan(prefix=f"8812/{day}")]


def test_every_request_of_a_connection_is_repaired(cluster, client):
    form = f"PASSKEY={PASSKEY}&dateutc=2026-01-01&a=1"
    chunks = f"{len(form):x}\r\n{form}\r\n0\r\n\r\n"
    requests = [
        f"POST / HTTP/1.1\r\nContent-Length: {len(form)}\r\n\r\n{form}\r\n",
        f"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}",
        format_request("2026-01-02", "model=WS#2&b=2"),
    ]
    store_uploads(cluster, requests)
    expected = [{"$v": 1, "a": 1}, {"$v": 1, "b": 2, "model": "WS#2"}]
    assert list_readings(client, "2026-01") == expected


def test_uploads_are_stored_although_no_response_is_read(cluster, client):
    requests = [format_request(f"2026-02-1{day}", "a=1") for day in range(10)]
    with connect_console(cluster) as connection:
        connection.sendall("".join(requests).encode())
    for index in range(3):
        with connect_console(cluster) as connection:
            connection.sendall(format_request("2026-02-20", f"a={index}").encode())
    wait_until("all are stored", lambda: len(list_readings(client, "2026-02")) == 13)


def test_body_that_is_not_a_form_is_refused(cluster):
    line = f"POST /?PASSKEY={PASSKEY} HTTP/1.1\r\n"
    for rest in ['Content-Length: 7\r\n\r\n{"a":1}', "Content-Length: 3\r\n\r\na,1", "\r\na=1"]:
        assert send_requests(cluster, [line + rest])[0] == 400


def test_code_keeps_its_zeros_and_no_spelling_of_the_passkey_is_stored(cluster, client):
    fields = f"code=007&humidity=081&key={PASSKEY.lower()}"
    store_uploads(cluster, [format_request("2026-03-01", fields)])
    assert list_readings(client, "2026-03") == [{"$v": 1, "code": "007", "humidity[%]": 81}]


def test_passkey_replaces_the_one_before(cluster):
    for passkey in ["A" * 16, "B" * 16]:
        add_passkey(cluster, "garden", passkey)
    assert send_requests(cluster, [format_request("2026-04-01", "a=1", "A" * 16)]) == [401]
    store_uploads(cluster, [format_request("2026-04-01", "a=1", "B" * 16)])


def test_guesses_are_limited_and_a_working_console_is_not(cluster):
    valid_request = format_request("2026-05-01", "a=1")
    assert (
        send_requests(cluster, [format_request("now", "a=1", "mistyped")] * 150, 1) == [401] * 150
    )
    store_uploads(cluster, [valid_request], 1)
    guesses = [format_request("now", "a=1", f"{index:016}") for index in range(150)]
    assert send_requests(cluster, guesses, 1) == [401] * 99 + [429] * 51
    store_uploads(cluster, [valid_request], 1)
