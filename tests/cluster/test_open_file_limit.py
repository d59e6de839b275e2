"""Nodes hold more files than they have descriptors, and survive running out of descriptors."""

import contextlib
import gzip
import socket

import psycopg
import pytest
import tomllib
from support.cluster import SIDEDB, run_cluster, wait_until

OPEN_FILE_LIMIT = 256
TABLE_COUNT = 400
SETTINGS = ["flush_interval_ms=300", "log_file_bytes=65536"]


@pytest.fixture(scope="module")
def limited_cluster(tmp_path_factory):
    """A cluster whose nodes and commands all have OPEN_FILE_LIMIT."""
    executable = tmp_path_factory.mktemp("bin") / "sidedb"
    executable.write_text(f'#!/bin/sh\nulimit -n {OPEN_FILE_LIMIT}\nexec "{SIDEDB}" "$@"\n')
    executable.chmod(0o755)
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--standbys=0", settings=SETTINGS) as cluster:
        cluster.stop()
        cluster.executable = executable
        cluster.start()
        yield cluster


def list_pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.get_status()["nodes"]}


def wait_until_flushed(cluster):
    lsn = cluster.get_status()["commit_lsn"]
    wait_until(
        lambda: all(node["metrics"].get("flushed_lsn", 0) >= lsn for node in cluster.list_nodes("page_server")),
        "the page servers have flushed",
    )


def test_page_servers_hold_more_segments_than_descriptors(limited_cluster):
    cluster, numbers = limited_cluster, range(TABLE_COUNT)
    with cluster.connect_primary() as connection:
        connection.execute(";".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, a int UNIQUE)" for n in numbers))
        connection.execute(";".join(f"INSERT INTO t{n} VALUES (1, {n})" for n in numbers))
    wait_until_flushed(cluster)
    assert len(list((cluster.directory / "data/page-1/segments").iterdir())) > OPEN_FILE_LIMIT
    cluster.stop()
    cluster.start()
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        for number in numbers:
            assert primary.execute(f"SELECT id FROM t{number} WHERE a = {number}").fetchall() == [(1,)]
        assert scan.execute("SELECT a FROM t0 UNION ALL SELECT a FROM t399 ORDER BY 1").fetchall() == [(0,), (399,)]


def test_load_decodes_more_files_than_descriptors(limited_cluster, tmp_path):
    file_count = 2 * OPEN_FILE_LIMIT
    for number in range(file_count):
        (tmp_path / f"{number}.csv.gz").write_bytes(gzip.compress(f"id\n{number}\n".encode()))
    with limited_cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE loaded (id int PRIMARY KEY)")
        limited_cluster.run_command("load", "--table=loaded", *sorted(tmp_path.iterdir()))
        assert connection.execute("SELECT id FROM loaded ORDER BY id").fetchall() == [(n,) for n in range(file_count)]


def test_commits_continue_while_connections_exhaust_every_node(limited_cluster):
    cluster = limited_cluster
    pids = list_pids(cluster)
    nodes = tomllib.loads(cluster.cluster_file.read_text())["node"]
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE wide (id int PRIMARY KEY, payload text)")
        with contextlib.ExitStack() as sockets:
            for node in nodes:
                if node["role"] not in ("log_node", "page_server"):
                    continue
                for _ in range(OPEN_FILE_LIMIT):
                    sockets.enter_context(socket.create_connection((node["host"], node["port"])))
            # The log nodes create files, and the page servers flush and write checkpoints.
            segment_directories = list(cluster.directory.glob("data/page-*/segments"))
            old_segments = {path for directory in segment_directories for path in directory.iterdir()}
            for number in range(100):
                connection.execute("INSERT INTO wide VALUES (%s, repeat('x', 20000))", (number,))
            wait_until(
                lambda: {path for directory in segment_directories for path in directory.iterdir()} - old_segments,
                "a page server has flushed",
            )
        wait_until_flushed(cluster)
        assert connection.execute("SELECT count(*) FROM wide").fetchall() == [(100,)]
    assert list_pids(cluster) == pids


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_connection_beyond_the_descriptors_is_told_why(limited_cluster, endpoint):
    connect = getattr(limited_cluster, f"connect_{endpoint}")
    pids = list_pids(limited_cluster)
    with contextlib.ExitStack() as stack:
        first_connection = stack.enter_context(connect())
        with pytest.raises(
            psycopg.OperationalError, match=f"too many connections: the limit of {OPEN_FILE_LIMIT} open"
        ):
            for _ in range(OPEN_FILE_LIMIT):
                stack.enter_context(connect())
        assert first_connection.execute("SELECT 1").fetchone() == (1,)
    assert list_pids(limited_cluster) == pids


def test_connection_is_told_why_if_other_descriptors_have_taken_the_spare_ones(limited_cluster):
    primary = next(
        node for node in tomllib.loads(limited_cluster.cluster_file.read_text())["node"] if node["role"] == "primary"
    )
    log_path = limited_cluster.directory / f"logs/{primary['name']}.log"
    log_size = len(log_path.read_text())
    with contextlib.ExitStack() as stack:
        # Unauthenticated connections to the RPC port stand for those that a primary has in a large cluster.
        for _ in range(OPEN_FILE_LIMIT // 4):
            stack.enter_context(socket.create_connection((primary["host"], primary["port"])))
        with pytest.raises(psycopg.OperationalError, match="too many connections"):
            for _ in range(OPEN_FILE_LIMIT):
                stack.enter_context(limited_cluster.connect_primary())
        # These take the descriptors that the refusals have left.
        for _ in range(OPEN_FILE_LIMIT // 4):
            stack.enter_context(socket.create_connection((primary["host"], primary["port"])))
        wait_until(lambda: "closed a connection" in log_path.read_text()[log_size:], "the primary closes connections")
        with pytest.raises(psycopg.OperationalError, match="too many connections"):
            limited_cluster.connect_primary()
