"""A large write whose primary fails during its commit is never published by a later primary."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import wait_until

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY);
INSERT INTO accounts SELECT generate_series(1, 3000);
CREATE TABLE archive (id int PRIMARY KEY);
CREATE TABLE fees (id int);
"""


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster("--standbys=1", "--loaders=1", "--scan-workers=1", settings=["statement_row_budget=500"])
    with cluster.connect_primary() as primary:
        primary.execute(SCHEMA)
    return cluster


@contextlib.contextmanager
def start_blocked_insert(cluster):
    """Yields the connection and the future of a large INSERT whose publish waits for a row lock."""
    with (
        ThreadPoolExecutor() as pool,
        contextlib.closing(cluster.connect_primary()) as large,
        contextlib.closing(cluster.connect_primary()) as holder,
    ):
        holder.execute("BEGIN; INSERT INTO archive VALUES (2999)")
        insert = pool.submit(large.execute, "INSERT INTO archive TABLE accounts")
        log_path = cluster.directory / "logs" / "primary-1.log"
        wait_until(lambda: "trying to publish" in log_path.read_text(), "the publish has started")
        yield large, insert


def check_nothing_is_published(cluster):
    def has_no_open_load():
        result = cluster.run_command("loads list", "--json", check=False)
        return result.returncode == 0 and '"open"' not in result.stdout and '"sealed"' not in result.stdout

    wait_until(has_no_open_load, "all loads have ended", timeout=40)
    with cluster.connect_scan() as scan:
        assert scan.execute("SELECT (SELECT count(*) FROM archive), count(*) FROM fees").fetchone() == (0, 0)


def test_next_term_aborts_the_loads_of_a_paused_primary(cluster):
    primary_pid = cluster.get_node("primary-1")["pid"]
    with contextlib.closing(cluster.connect_primary()) as idle, start_blocked_insert(cluster):
        idle.execute("BEGIN; INSERT INTO fees TABLE accounts")
        os.kill(primary_pid, signal.SIGSTOP)
        try:
            check_nothing_is_published(cluster)
        finally:
            os.kill(primary_pid, signal.SIGKILL)


def test_cancel_is_not_answered_before_the_abort_is_durable(cluster):
    log_nodes = cluster.list_nodes("log_node")
    with start_blocked_insert(cluster) as (large, insert):
        for node in log_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        with contextlib.suppress(psycopg.OperationalError):
            large.cancel()
        error = insert.exception()
    assert isinstance(error, psycopg.OperationalError) and error.sqlstate not in ("57014", "40001")
    for node in log_nodes:
        wait_until(lambda name=node["name"]: cluster.get_node(name)["pid"] is None, "the log node has exited")
        cluster.start_node(node["name"])
    check_nothing_is_published(cluster)
