"""The cluster secret, the certificate and the administrator's password change while the nodes run."""

import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
import tomllib
from cluster import test_log_membership
from cluster.test_failover_sessions import replace_primary
from cluster.test_log_membership import run_bookings
from cluster.test_membership import assert_scan_finds_price, load_rates, repeat_in_background
from psycopg.conninfo import make_conninfo
from support.cluster import run_program, wait_until

cluster = test_log_membership.cluster
# A process that is no member, with the ports of a member on another loopback address.
RETIRED_NODE = """
[[node]]
name = "retired-{name}"
role = "{role}"
host = "127.0.0.2"
port = {port}
data_directory = "data/{name}"
"""


def rotate(cluster, step, **options):
    return cluster.run_command(f"credentials rotate {step}", **options)


def copy_cluster_file(cluster, directory):
    """With a credentials directory that does not follow the rotation."""
    shutil.copytree(cluster.credentials_directory, directory / "credentials")
    return shutil.copy(cluster.cluster_file, directory)


def count_answering_nodes(cluster, cluster_file):
    output = run_program(cluster.executable, "status", "--cluster", cluster_file, "--json", check=False).stdout
    return sum(node["state"] != "down" for node in json.loads(output)["nodes"])


def can_connect(url, **options):
    try:
        psycopg.connect(url, **options).close()
        return True
    except psycopg.OperationalError:
        return False


def list_urls(cluster):
    status = cluster.get_status()
    return [status[name] for name in ("primary_url", "stable_primary_url", "scan_url")]


def test_a_rotation_interrupts_nothing_and_ends_the_old_credentials(cluster, tmp_path):
    old_file = copy_cluster_file(cluster, tmp_path / "old")
    urls = list_urls(cluster)
    trust_current = {"sslmode": "verify-ca", "sslrootcert": cluster.credentials_directory / "root.crt"}
    trust_old = {"sslmode": "verify-ca", "sslrootcert": tmp_path / "old/credentials/root.crt"}

    def log_in(iteration):
        psycopg.connect(urls[iteration % len(urls)], channel_binding="require", **trust_current).close()

    assert "rotate prepare" in rotate(cluster, "activate", check=False).stderr
    with run_bookings(cluster), repeat_in_background(lambda _: load_rates(cluster, 1), log_in):
        rotate(cluster, "prepare")
        assert "rotate activate" in rotate(cluster, "finish", check=False).stderr
        assert count_answering_nodes(cluster, old_file) > 0
        assert all(can_connect(url, **trust_old) for url in urls)
        rotate(cluster, "activate")
        wait_until(lambda: not any(can_connect(url, **trust_old) for url in urls), "the certificate has changed")
        rotate(cluster, "finish")
        wait_until(lambda: count_answering_nodes(cluster, old_file) == 0, "the old secret is refused")
    replace_primary(cluster)
    load_rates(cluster, 2)
    assert_scan_finds_price(cluster, 2)
    assert {path.stat().st_mode & 0o777 for path in cluster.credentials_directory.iterdir()} == {0o600}
    rotate(cluster, "prepare")


def can_read(connection):
    try:
        return connection.execute("SELECT count(*) FROM bookings").fetchone() == (0,)
    except psycopg.OperationalError:
        return False


def test_a_rotation_ends_only_the_connections_without_the_new_secret(cluster, tmp_path):
    old_file = Path(copy_cluster_file(cluster, tmp_path / "old"))
    nodes = [node for node in tomllib.loads(old_file.read_text())["node"] if node["name"] in ("scan-1", "gateway-1")]
    old_file.write_text(old_file.read_text() + "".join(RETIRED_NODE.format(**node) for node in nodes))
    ports = {node["name"]: node["port"] for node in nodes}
    with contextlib.ExitStack() as stack:
        for name in ports:
            command = [cluster.executable, "serve", "--cluster", old_file, f"--node=retired-{name}"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)

        def begin_transaction(url, **options):
            url = make_conninfo(url, password=cluster.read_password(), options="-c statement_timeout=5s", **options)
            wait_until(lambda: can_connect(url), "the endpoint has started")
            connection = stack.enter_context(contextlib.closing(psycopg.connect(url)))
            assert can_read(connection)
            return connection

        _, stable_url, scan_url = list_urls(cluster)
        member_sessions = [begin_transaction(stable_url), begin_transaction(scan_url)]
        begin_transaction(stable_url, host="127.0.0.2", port=member_sessions[0].info.port, application_name="retired")
        retired_scan = begin_transaction(scan_url, host="127.0.0.2", port=ports["scan-1"] + 2)
        administrator = stack.enter_context(cluster.connect_primary())
        query = "SELECT FROM pg_stat_activity WHERE application_name = 'retired'"
        assert administrator.execute(query).rowcount == 1
        for step in ("prepare", "activate", "finish"):
            rotate(cluster, step)
        wait_until(lambda: administrator.execute(query).rowcount == 0, "the retired gateway has lost its session")
        wait_until(lambda: not can_read(retired_scan), "the retired scan worker cannot read")
        assert all(can_read(session) for session in member_sessions)


def test_a_step_waits_for_a_node_with_its_own_copy(cluster, tmp_path):
    other_file = tmp_path / "other/cluster.toml"
    copy_cluster_file(cluster, other_file.parent)
    cluster.kill_node("loader-1")
    with subprocess.Popen([cluster.executable, "serve", "--cluster", other_file, "--node=loader-1"]) as loader:
        try:
            wait_until(lambda: cluster.get_node("loader-1")["state"] == "up", "the loader has started")
            rotate(cluster, "prepare")
            result = rotate(cluster, "activate", check=False)
            assert (result.returncode, result.stderr.endswith("first: loader-1\n")) == (75, True)
            shutil.copytree(cluster.credentials_directory, tmp_path / "other/credentials", dirs_exist_ok=True)
            rotate(cluster, "activate")
            assert cluster.get_node("loader-1")["state"] == "up"
        finally:
            loader.kill()


@pytest.mark.parametrize("name", ["server.crt", "cluster.secret"])
def test_an_invalid_file_is_ignored_and_a_new_password_applies(cluster, name):
    urls, old_password = list_urls(cluster), cluster.read_password()
    path = cluster.credentials_directory / name
    contents = path.read_text()
    path.write_text("invalid")
    log_path = cluster.directory / "logs/primary-1.log"
    wait_until(lambda: "stay in use" in log_path.read_text(), "the primary has read the file")
    assert all(can_connect(url, sslmode="require") for url in urls)
    path.write_text(contents)
    (cluster.credentials_directory / "pgpass").write_text("*:*:*:sidedb:changed\n")
    wait_until(lambda: all(can_connect(url) for url in urls), "the new password applies")
    assert not can_connect(urls[0], password=old_password)
