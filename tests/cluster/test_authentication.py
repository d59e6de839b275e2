"""Passwords and TLS on the SQL endpoints, and the credentials of nodes and commands."""

import base64
import concurrent.futures
import os
import select
import shutil
import socket
import stat
import struct
from pathlib import Path

import psycopg
import pytest
from psycopg import conninfo, errors
from support.cluster import SIDEDB, run_program, run_psql, wait_until

SSL_REQUEST = struct.pack("!ii", 8, 80877103)


@pytest.fixture(params=["primary", "scan", "stable-primary"])
def url(request, cluster):
    return cluster.run_command("url", request.param).stdout.strip()


def get_tls_options(cluster):
    root_certificate = cluster.credentials_directory / "root.crt"
    return {"sslmode": "verify-full", "sslrootcert": str(root_certificate), "channel_binding": "require"}


def get_server_address(url):
    with psycopg.connect(url) as connection:
        return connection.info.host, connection.info.port


def test_printed_url_logs_in_with_scram_and_has_no_secret(cluster, url):
    with psycopg.connect(url, require_auth="scram-sha-256") as connection:
        assert connection.execute("SELECT current_user").fetchone() == ("sidedb",)
    assert cluster.read_password() not in url


@pytest.mark.parametrize("user", ["sidedb", "unknown", "pg_read_all_data"])
def test_wrong_password_is_refused_alike_for_every_user(url, user):
    with pytest.raises(psycopg.OperationalError, match=f'password authentication failed for user "{user}"'):
        psycopg.connect(url, user=user, password="wrong")


@pytest.mark.parametrize("version", ["TLSv1.2", "TLSv1.3"])
def test_tls_with_channel_binding_carries_large_values(cluster, url, version):
    text = base64.b64encode(os.urandom(3 << 20)).decode()
    with psycopg.connect(url, ssl_max_protocol_version=version, **get_tls_options(cluster)) as connection:
        assert connection.pgconn.ssl_in_use
        assert connection.execute("SELECT %s::text", [text]).fetchone() == (text,)


def test_asynchronous_client_receives_the_last_tls_record_of_a_result(url):
    """psycopg would hide a record that libpq has read only in part, because it reads again every 0.1 s."""
    for row_count in range(1, 20):
        with psycopg.connect(url, sslmode="require", autocommit=True) as connection:
            client = connection.pgconn
            client.send_query(f"SELECT repeat('a', 7000) FROM generate_series(1, {row_count})".encode())
            while client.is_busy():
                assert select.select([client.socket], [], [], 60)[0], f"no more input for row_count {row_count}"
                client.consume_input()
            assert client.get_result().ntuples == row_count
            client.finish()


@pytest.mark.parametrize("method", ["cancel", "cancel_safe"], ids=["plain request", "encrypted request"])
def test_session_with_tls_is_canceled(cluster, url, method):
    query = "SELECT pg_sleep(600)" if url != cluster.scan_url else "SELECT sum(i) FROM generate_series(1, 1e15::int8) i"
    with (
        psycopg.connect(url, **get_tls_options(cluster)) as connection,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        result = executor.submit(connection.execute, query)
        wait_until(lambda: getattr(connection, method)() or result.done(), "the statement is canceled")
        assert isinstance(result.exception(), errors.QueryCanceled)


def test_startup_accepts_the_parameters_of_drivers(url):
    options = "-c tcp_keepalives_idle=30 -c tcp_keepalives_interval=5s -c tcp_keepalives_count=3 -c tcp_user_timeout=9"
    with psycopg.connect(url, options=options, replication="false") as connection:
        assert connection.execute("SHOW tcp_keepalives_count").fetchone() == ("3",)


def test_query_before_the_password_is_not_run(url):
    startup = b"\0\3\0\0user\0sidedb\0\0"
    with socket.create_connection(get_server_address(url), timeout=120) as client:
        client.sendall(struct.pack("!i", len(startup) + 4) + startup)
        assert b"SCRAM-SHA-256\0" in client.recv(1000)
        client.sendall(b"Q")
        assert b"C08P01\0" in client.makefile("rb").read()


def test_oversized_password_message_is_refused_before_its_body(url):
    startup = b"\0\3\0\0user\0sidedb\0\0"
    with socket.create_connection(get_server_address(url), timeout=120) as client:
        client.sendall(struct.pack("!i", len(startup) + 4) + startup + b"p" + struct.pack("!i", 1 << 20))
        assert b"invalid length" in client.makefile("rb").read()


def test_bytes_other_than_tls_end_the_connection(url):
    with socket.create_connection(get_server_address(url), timeout=120) as client:
        client.sendall(SSL_REQUEST + b"plain")
        assert client.makefile("rb").read() == b"S"


def test_credentials_are_private_and_reach_no_log_or_command_line(cluster):
    run_psql(cluster.primary_url, "-c", "CREATE USER logged PASSWORD 'secret of logged'")
    directory = cluster.credentials_directory
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()} == {0o600}
    public_texts = [path.read_text() for path in (*cluster.directory.glob("logs/*"), cluster.cluster_file)]
    public_texts += [Path(f"/proc/{node['pid']}/cmdline").read_text() for node in cluster.get_status()["nodes"]]
    public_texts += [cluster.run_command("status", "--json").stdout]
    public_texts += [run_program(SIDEDB, "cluster", "up", "--dir", cluster.directory).stdout]
    for secret in (cluster.read_password(), (directory / "cluster.secret").read_text().strip(), "secret of logged"):
        assert not any(secret in text for text in public_texts)


def write_cluster_file_without_credentials(cluster, directory):
    path = directory / "cluster.toml"
    path.write_text(cluster.format_file_without_credentials())
    return path


def test_command_needs_the_secret_of_the_cluster(cluster, tmp_path):
    path = write_cluster_file_without_credentials(cluster, tmp_path)
    assert " up " in cluster.run_command("status").stdout
    assert " up " not in run_program(SIDEDB, "status", "--cluster", path).stdout

    run_program(SIDEDB, "credentials", "create", "--cluster", path)
    result = run_program(SIDEDB, "status", "--cluster", path)
    assert " up " not in result.stdout
    assert "does not have the same cluster secret" in result.stderr

    assert "exists already" in run_program(SIDEDB, "credentials", "create", "--cluster", path, check=False).stderr
    secret_path = shutil.copy(cluster.credentials_directory / "cluster.secret", tmp_path / "credentials")
    assert " up " in run_program(SIDEDB, "status", "--cluster", path).stdout
    os.chmod(secret_path, 0o644)
    assert "users other than its owner" in run_program(SIDEDB, "status", "--cluster", path, check=False).stderr


def test_node_without_credentials_listens_only_on_loopback(cluster, tmp_path):
    path = write_cluster_file_without_credentials(cluster, tmp_path)
    path.write_text(path.read_text().replace("127.0.0.1", "0.0.0.0"))
    result = run_program(SIDEDB, "serve", "--cluster", path, "--node", "log-1", check=False)
    assert result.returncode == 1
    assert "refusing to listen on 0.0.0.0" in result.stderr


def test_cluster_without_credentials_serves_and_is_upgraded(create_cluster, monkeypatch):
    cluster = create_cluster("--loaders=0", "--scan-workers=1")
    cluster.stop()
    write_cluster_file_without_credentials(cluster, cluster.directory)
    shutil.rmtree(cluster.credentials_directory)
    cluster.start()
    assert "passfile" not in cluster.primary_url
    with cluster.connect_primary(user="anybody") as connection:
        connection.execute("CREATE TABLE items AS SELECT 1 AS id; CREATE USER kept PASSWORD 'kept'")

    cluster.stop()
    password = r"a:b\c @/?"
    monkeypatch.setenv("SIDEDB_PASSWORD", password)
    cluster.run_command("credentials create")
    cluster.start()
    url_with_password = cluster.run_command("url", "scan", "--with-password").stdout.strip()
    assert conninfo.conninfo_to_dict(url_with_password)["password"] == password
    for url in (cluster.scan_url, url_with_password):
        assert run_psql(url, "-At", "-c", "SELECT id FROM items") == "1\n"
    cluster.connect_primary(user="kept", password="kept").close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect_primary(user="anybody", password="any")
