"""HTTPS, directly and behind nginx."""

import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

import pytest

import dorado
from local_cluster import LONG_TIMEOUT_SECONDS, LocalCluster, run_dorado, start_cluster, wait_until

TIMEOUT_FLAGS = ["--timeout-ms", "90000"]
# The locations are those of docs/guide/remote-access.md.
NGINX_CONFIGURATION = """
daemon off; master_process off; user root root; pid nginx.pid; events {{}}
http {{
    access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    uwsgi_temp_path .; scgi_temp_path .;
    ssl_certificate {keys}/peer.pem; ssl_certificate_key {keys}/peer.key;
    server {{ listen 127.0.0.1:{port} ssl default_server; return 404; }}
    server {{
        listen 127.0.0.1:{port} ssl; server_name localhost;
        location / {{ proxy_pass http://{api}; }}
        location /dorado/ {{
            if ($request_uri ~ ^/dorado(/.*)) {{ proxy_pass http://{api}$1; }}
        }}
    }}
}}
"""


@pytest.fixture(scope="module")
def key_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("keys")
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 2"
    for arguments in [
        "-subj /CN=authority -keyout ca.key -out ca.pem -addext keyUsage=keyCertSign",
        "-subj /CN=localhost -keyout peer.key -out peer.pem -CA ca.pem -CAkey ca.key "
        "-addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE",
    ]:
        command = f"{request} {arguments}".split()
        subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return directory


@pytest.fixture(scope="module")
def tls_cluster(key_directory: Path) -> Iterator[LocalCluster]:
    flags = [
        "--tls-certificate",
        key_directory / "peer.pem",
        "--tls-key",
        key_directory / "peer.key",
    ]
    with start_cluster(key_directory / "cluster", 15, *flags) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def trust_authority(key_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SSL_CERT_FILE", str(key_directory / "ca.pem"))


def list_urls(cluster: LocalCluster) -> list[str]:
    return [f"https://{peer['api'].replace('127.0.0.1', 'localhost')}" for peer in cluster.peers]


@pytest.fixture
def proxy_url(cluster: LocalCluster, key_directory: Path, tmp_path: Path) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    path = tmp_path / "nginx.conf"
    api = cluster.peers[0]["api"]
    path.write_text(NGINX_CONFIGURATION.format(keys=key_directory, port=port, api=api))

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    command = ["nginx", "-e", "stderr", "-p", tmp_path, "-c", path]
    with subprocess.Popen(command) as process:
        try:
            wait_until("nginx listens", is_listening)
            yield f"https://localhost:{port}"
        finally:
            process.terminate()


def check_clients(url: str, station: str, directory: Path) -> None:
    """Imports 1.6 MB, which exceeds the default limit of nginx, and reads it with each client."""
    path = directory / "archive.csv"
    header = ",".join(f"sensor_temperature_{index} [degC]" for index in range(20))
    rows = [f"{1500000000 + 60 * index}" + ",21.5" * 20 for index in range(2500)]
    path.write_text("\n".join([f"time,{header}", *rows, ""]))
    flags = ["--station", station, "--api", url, *TIMEOUT_FLAGS]
    run_dorado("import", path, *flags)
    assert run_dorado("readings", "--format", "csv", *flags).count("\n") == 2501
    with dorado.connect(api=url, timeout=LONG_TIMEOUT_SECONDS) as client:
        assert len(client.readings(station)) == 2500
        key = f"{station}//../a b%"
        run_dorado("put", key, "/dev/null", "--api", url, *TIMEOUT_FLAGS)
        assert client.get(key) is not None
        assert [record.key for record in client.scan(prefix=f"{station}//")] == [key]
    with urlopen(f"{url}/", context=ssl.create_default_context()) as response:
        assert response.url == f"{url}/dashboard/"
    with urlopen(f"{url}/health", context=ssl.create_default_context()) as response:
        assert response.read() == b"ok\n"


def test_clients_use_the_peers_own_tls(
    tls_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("DORADO_API_TOKEN", tls_cluster.token)
    check_clients(list_urls(tls_cluster)[1], "direct", tmp_path)


def test_long_request_that_arrives_with_the_end_of_the_handshake_keeps_the_connection(
    tls_cluster: LocalCluster,
) -> None:
    host, port = tls_cluster.peers[1]["api"].split(":")
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(incoming, outgoing, server_hostname="localhost")
    with socket.create_connection((host, int(port)), LONG_TIMEOUT_SECONDS) as connection:

        def complete_call(function):
            while True:
                with suppress(ssl.SSLWantReadError):
                    return function()
                connection.sendall(outgoing.read())
                data = connection.recv(65536)
                assert data, "the peer has closed the connection"
                incoming.write(data)

        # The last message of the handshake stays in `outgoing`, and is sent with the first request.
        complete_call(session.do_handshake)
        for _ in range(2):
            session.write(
                b"GET /health HTTP/1.1\r\nHost: localhost\r\nPadding: %s\r\n\r\n" % (b"a" * 12000)
            )
            response = b""
            while not response.endswith(b"\r\n\r\nok\n"):
                data = complete_call(session.read)
                assert data, "the peer has ended the session"
                response += data


def test_peer_closes_a_connection_whose_handshake_is_too_long(tls_cluster: LocalCluster) -> None:
    host, port = tls_cluster.peers[1]["api"].split(":")
    with socket.create_connection((host, int(port)), 20) as connection:
        # The header of a handshake record of 16,000 bytes, and 9,000 of them.
        connection.sendall(bytes([22, 3, 1]) + (16000).to_bytes(2, "big") + bytes(9000))
        with suppress(ConnectionResetError):
            assert connection.recv(1) == b""


@pytest.mark.parametrize("prefix", ["", "/dorado"])
def test_clients_work_behind_nginx(
    cluster: LocalCluster,
    proxy_url: str,
    prefix: str,
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
) -> None:
    monkeypatch.setenv("DORADO_API_TOKEN", cluster.token)
    check_clients(proxy_url + prefix, f"proxied{len(prefix)}", tmp_path)


def test_certificate_must_be_trusted_and_name_the_host(
    tls_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("DORADO_API_TOKEN", tls_cluster.token)
    for url in [f"https://{tls_cluster.peers[1]['api']}", list_urls(tls_cluster)[1]]:
        with pytest.raises(dorado.PeerUnreachableError, match="certificate"):
            dorado.connect(api=url).readings("a")
        with pytest.raises(RuntimeError, match="certificate"):
            run_dorado("status", "--api", url)
        monkeypatch.delenv("SSL_CERT_FILE", raising=False)


def test_clients_fail_over_to_another_url(
    tls_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("DORADO_API_TOKEN", tls_cluster.token)
    urls = list_urls(tls_cluster)[:2]
    with dorado.connect(api=urls, timeout=LONG_TIMEOUT_SECONDS) as client:
        client.put("key", "before")
        tls_cluster.kill_peers(tls_cluster.peers[:1])
        client.put("key", "after")
    assert run_dorado("get", "key", "--api", ",".join(urls), *TIMEOUT_FLAGS) == "after"
    with pytest.raises(RuntimeError, match="takes one --api"):
        run_dorado("leave", "--api", urls[0], "--api", urls[1])


def test_plain_http_to_a_tls_port_names_its_cause(key_directory: Path) -> None:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(key_directory / "peer.pem", key_directory / "peer.key")

    def refuse_requests() -> None:
        for _ in range(2):
            with suppress(OSError):
                listener.accept()

    with context.wrap_socket(socket.create_server(("127.0.0.1", 0)), server_side=True) as listener:
        threading.Thread(target=refuse_requests, daemon=True).start()
        client = dorado.connect(api=f"127.0.0.1:{listener.getsockname()[1]}", token="token")
        with pytest.raises(dorado.PeerUnreachableError, match="use https://"):
            client.readings("a")


def test_oversized_handshake_ends_its_connection(tls_cluster: LocalCluster) -> None:
    host, port = tls_cluster.peers[-1]["api"].split(":")
    hello_start = b"\x01\x00\xff\xf0\x03\x03".ljust(16_000, b"a")
    # The timeout is shorter than that of an idle connection.
    with socket.create_connection((host, int(port)), timeout=20) as connection:
        connection.sendall(b"\x16\x03\x01" + len(hello_start).to_bytes(2, "big") + hello_start)
        while connection.recv(1024):
            pass
