"""A scan that would exhaust a worker's memory, disk or threads fails alone."""

import os
import shutil

import pytest
from psycopg import errors
from support.cluster import run_cluster, wait_until

SPILLING_QUERY = "SELECT count(*) FROM (SELECT DISTINCT i, i + 1 FROM generate_series(1, 30000000) i) pairs"
NESTED_QUERY = "SELECT " + "(SELECT " * 40 + "id" + " FROM notes WHERE id = 1)" * 40
JOINED_QUERY = "SELECT count(*) FROM {} WHERE {}".format(
    ", ".join(f"notes n{i}" for i in range(300)), " AND ".join(f"n{i}.id = n{i + 1}.id" for i in range(299))
)
SLOW_FUNCTION_QUERY = "SELECT max(split_part(repeat('a', 15000000), 'a' || id, 2)) FROM notes"
requires_allocation_hook = pytest.mark.skipif(
    bool(os.environ.get("SIDEDB_SANITIZER")), reason="sanitizers replace operator new, which interrupts planning"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its one scan worker has no disk space beyond the reserve."""
    directory = tmp_path_factory.mktemp("cluster")
    settings = [f"scan_worker.reserved_disk_bytes={2 * shutil.disk_usage(directory).total}"]
    with run_cluster(directory, "--scan-workers=1", settings=settings) as started_cluster:
        with started_cluster.connect_primary() as primary:
            primary.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
            primary.execute("INSERT INTO notes SELECT n, repeat('a', 300) FROM generate_series(1, 3000) n")
        yield started_cluster


def check_worker_is_idle(cluster, scan):
    wait_until(lambda: cluster.get_node("scan-1")["metrics"]["active_queries"] == 0, "the query has ended")
    scan.execute("RESET statement_timeout")
    assert scan.execute("SELECT count(*) FROM notes").fetchone() == (3000,)


@pytest.mark.parametrize(
    ("query", "error", "setting"),
    [
        ("SELECT max(length(repeat(body, 20000) || id)) FROM notes", errors.OutOfMemory, "memory_bytes"),
        (SPILLING_QUERY, errors.DiskFull, "reserved_disk_bytes"),
    ],
)
def test_query_beyond_a_budget_fails(cluster, query, error, setting):
    with cluster.connect_scan() as scan:
        with pytest.raises(error, match=setting):
            scan.execute(query)
        check_worker_is_idle(cluster, scan)
        assert scan.execute("SELECT max(length(repeat(body, 50))) FROM notes").fetchone() == (15_000,)


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(NESTED_QUERY, id="nested subqueries"),
        pytest.param(JOINED_QUERY, marks=requires_allocation_hook, id="joins"),
        pytest.param(SLOW_FUNCTION_QUERY, id="slow function"),
    ],
)
def test_timeout_ends_an_endless_query(cluster, query):
    with cluster.connect_scan() as scan:
        scan.execute("SET statement_timeout = '500ms'")
        with pytest.raises(errors.QueryCanceled):
            scan.execute(query)
        check_worker_is_idle(cluster, scan)


def test_planning_ends_without_a_timeout(cluster):
    with cluster.connect_scan() as scan, pytest.raises(errors.StatementTooComplex, match="planning"):
        scan.execute(NESTED_QUERY)


def test_pattern_with_many_wildcards_is_matched(cluster):
    with cluster.connect_scan() as scan:
        assert scan.execute(f"SELECT count(*) FROM notes WHERE body LIKE '{'%a_' * 20}b'").fetchone() == (0,)
