"""The total memory of a scan worker whose sessions use several kinds of memory at once."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from psycopg import errors
from psycopg.pq import DiagnosticField
from support.cluster import wait_until
from support.sanitizers import requires_own_allocator

MEMORY_MEBIBYTES = 512
# The chunk cache, and the allowances of docs/operations.md for the process and for an overloaded machine.
ALLOWANCE_MEBIBYTES = 64 + 100 + 300
CURSOR_QUERY = """BEGIN; DECLARE c SCROLL CURSOR FOR SELECT repeat(md5(n::text), 32) FROM generate_series(1, 90000) n;
    MOVE 89999 c"""
SORTED_CURSOR_QUERY = """BEGIN; DECLARE c CURSOR FOR
    SELECT repeat(md5(n::text), 32) FROM generate_series(1, 450000) n ORDER BY n % 1000"""
LONG_VALUE_QUERY = "SELECT max(md5(repeat(n::text, 50000) || 'x')) FROM generate_series(1000, 4000) n"
SPILLING_QUERY = "SELECT count(*) FROM (SELECT DISTINCT repeat(md5(n::text), 32) FROM generate_series(1, 450000) n) g"
# It keeps one vector of long values, which cannot spill.
ENDLESS_QUERY = """SELECT count(*) FROM (SELECT n, repeat(n::text, 55000) AS v FROM generate_series(1000, 3047) n) s
    WHERE split_part(repeat('a', 15000000), 'a' || left(v, 4), 2) <> v"""


def read_peak_mebibytes(cluster):
    (worker,) = cluster.list_nodes("scan_worker")
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{worker['pid']}/status").read_text())[1]) >> 10


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("--scan-workers=1", settings=[f"scan_worker.memory_bytes={MEMORY_MEBIBYTES << 20}"])


@requires_own_allocator
def test_cursors_and_long_values_share_the_memory_budget(cluster):
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(cluster.connect_scan())) for _ in range(4)]
        for session in sessions:
            session.execute(CURSOR_QUERY)
        with cluster.connect_scan() as scan:
            with pytest.raises(errors.OutOfMemory, match="memory_bytes"):
                scan.execute(LONG_VALUE_QUERY)
            assert scan.execute(SPILLING_QUERY).fetchone() == (450_000,)
        assert [session.execute("MOVE 1 c").rowcount for session in sessions] == [1] * len(sessions)
    assert read_peak_mebibytes(cluster) <= MEMORY_MEBIBYTES + ALLOWANCE_MEBIBYTES


def test_growing_sessions_end_a_larger_query_that_allocates_no_more(cluster):
    with contextlib.ExitStack() as stack:
        holder, *sessions = [stack.enter_context(contextlib.closing(cluster.connect_scan())) for _ in range(5)]
        holder.pgconn.send_query(ENDLESS_QUERY.encode())
        wait_until(lambda: read_peak_mebibytes(cluster) > 450, "the query has computed its values", timeout=60)
        for session in sessions:
            session.execute(CURSOR_QUERY)
        wait_until(lambda: holder.pgconn.consume_input() or not holder.pgconn.is_busy(), "the query has failed")
        assert holder.pgconn.get_result().error_field(DiagnosticField.SQLSTATE) == b"53200"


@requires_own_allocator
def test_many_filtered_aggregates_stay_within_the_budget(cluster):
    sums = ", ".join(f"sum(n::numeric(10, 2)) FILTER (WHERE n = {day})" for day in range(1, 366))
    with cluster.connect_scan() as scan:
        rows = scan.execute(f"SELECT {sums} FROM generate_series(1, 5000) n GROUP BY n > 0").fetchall()
    assert rows == [tuple(range(1, 366))]
    assert read_peak_mebibytes(cluster) <= MEMORY_MEBIBYTES


def test_query_with_many_small_vectors_fails(cluster):
    lengths = ", ".join(f"max(length(upper(reverse(lpad(n::text, 200, '{index}')))))" for index in range(1000))
    with cluster.connect_scan() as scan, pytest.raises(errors.OutOfMemory, match="rows in progress"):
        scan.execute(f"SELECT {lengths} FROM generate_series(1, 20000) n")


def test_aggregate_that_cannot_spill_fails_alone(create_cluster):
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.memory_bytes={128 << 20}"])
    large_query = "SELECT cardinality(array_agg(md5(n::text))) FROM generate_series(1, 10000000) n"
    small_query = "SELECT count(DISTINCT md5(n::text)) FROM generate_series(1, 5000) n GROUP BY n % 2"
    with cluster.connect_scan() as holder, cluster.connect_scan() as scan, ThreadPoolExecutor(1) as pool:
        for _ in range(3):
            result = pool.submit(holder.execute, large_query)
            while not result.done():
                assert scan.execute(small_query).fetchall() == [(2500,)] * 2
            assert isinstance(result.exception(), errors.OutOfMemory)


def test_worker_survives_groupings_with_string_states_that_run_out_of_memory(create_cluster):
    settings = ["thread_count=8", f"memory_bytes={64 << 20}", "scan_queue_timeout_ms=1000"]
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.{setting}" for setting in settings])
    groups = "SELECT max(i || 'a') || min(i || 'b') AS v FROM generate_series(1, 300000) i GROUP BY lpad(i::text, 40)"

    def count_groups(_):
        with cluster.connect_scan() as scan, contextlib.suppress(errors.OutOfMemory, errors.InsufficientResources):
            assert scan.execute(f"SELECT count(v) FROM ({groups}) g").fetchone() == (300_000,)

    with cluster.connect_scan() as scan, ThreadPoolExecutor(8) as pool:
        list(pool.map(count_groups, range(24)))
        assert scan.execute("SELECT 1").fetchone() == (1,)


@requires_own_allocator
def test_sums_of_unconstrained_numerics_spill(create_cluster):
    settings = ["scan_worker.thread_count=2", f"scan_worker.memory_bytes={128 << 20}"]
    cluster = create_cluster("--scan-workers=1", settings=settings)
    sums = [f"sum(v) FILTER (WHERE n > {index})" for index in range(4)]
    rows = "SELECT n, n / 3.0 AS v FROM generate_series(1, 1500000) n"
    with cluster.connect_scan() as scan:
        query = f"SELECT count(*) FROM (SELECT FROM ({rows}) s GROUP BY n HAVING least({', '.join(sums)}) > 1) g"
        assert scan.execute(query).fetchone() == (1_499_997,)
    assert read_peak_mebibytes(cluster) <= 128 + 64 + 100


@requires_own_allocator
def test_unfinished_grouping_frees_its_string_states(cluster):
    query = """SELECT min(lpad(n::text, 1000)), max(lpad(n::text, 1000)) FROM generate_series(1, 50000) n
        GROUP BY n LIMIT 1"""
    with cluster.connect_scan() as scan:
        for _ in range(12):
            assert [len(value) for value in scan.execute(query).fetchone()] == [1000, 1000]
            wait_until(lambda: cluster.get_node("scan-1")["metrics"]["active_queries"] == 0, "the query has ended")
    assert read_peak_mebibytes(cluster) <= MEMORY_MEBIBYTES + ALLOWANCE_MEBIBYTES


@requires_own_allocator
def test_unfinished_grouping_frees_its_long_sums(cluster):
    query = "SELECT sum(n + 1e40), avg(n + 1e40) FROM generate_series(1, 500000) n GROUP BY n LIMIT 1"
    with cluster.connect_scan() as scan:
        for _ in range(12):
            total, average = scan.execute(query).fetchone()
            assert total == average > 10**40
            wait_until(lambda: cluster.get_node("scan-1")["metrics"]["active_queries"] == 0, "the query has ended")
    assert read_peak_mebibytes(cluster) <= MEMORY_MEBIBYTES + ALLOWANCE_MEBIBYTES


def test_unfinished_grouping_frees_the_inputs_of_ordered_sums(create_cluster):
    settings = ["scan_worker.thread_count=2", f"scan_worker.memory_bytes={256 << 20}"]
    cluster = create_cluster("--scan-workers=1", settings=settings)
    query = "SELECT sum((n % 20)::float8 ORDER BY n) FROM generate_series(0, 99999) n GROUP BY n / 20 LIMIT 1"
    with cluster.connect_scan() as scan:
        for _ in range(40):
            assert scan.execute(query).fetchone() == (190,)
            wait_until(lambda: cluster.get_node("scan-1")["metrics"]["active_queries"] == 0, "the query has ended")


@requires_own_allocator
def test_string_states_stay_within_the_budget(create_cluster):
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.memory_bytes={256 << 20}"])
    groups = "SELECT max(lpad(n::text, 2000)) AS v FROM generate_series(1, 400000) n GROUP BY n"
    with cluster.connect_scan() as scan:
        row = scan.execute(f"SELECT count(*), min(length(v)), sum(right(v, 6)::int) FROM ({groups}) g").fetchone()
    assert row == (400_000, 2000, 400_000 * 400_001 // 2)
    assert read_peak_mebibytes(cluster) <= 256 + ALLOWANCE_MEBIBYTES
