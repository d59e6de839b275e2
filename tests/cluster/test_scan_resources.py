"""A scan that would exhaust a worker's memory, disk or threads fails alone."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import run_cluster, wait_until
from support.processes import read_cpu_seconds

SPILLING_QUERY = "SELECT count(*) FROM (SELECT DISTINCT i, i + 1 FROM generate_series(1, 30000000) i) pairs"
NESTED_QUERY = "SELECT " + "(SELECT " * 40 + "id" + " FROM notes WHERE id = 1)" * 40
NESTED_WITH_QUERY = "WITH w AS (" * 20 + "SELECT 1" + ") TABLE w" * 20
JOINED_QUERY = "SELECT count(*) FROM {} WHERE {}".format(
    ", ".join(f"notes n{i}" for i in range(300)), " AND ".join(f"n{i}.id = n{i + 1}.id" for i in range(299))
)
SLOW_FUNCTION_QUERY = "SELECT max(split_part(repeat('a', 15000000), 'a' || id, 2)) FROM notes"
# The volatile function moves these to the row executor.
ROW_EXECUTOR_JOIN = "SELECT sum(random()) FROM notes a, notes b, notes c"
ROW_EXECUTOR_SLOW_FUNCTION = (
    "SELECT sum(random()) FROM notes WHERE repeat('a', 5000000 + id) LIKE '%' || repeat('a', 2500000) || 'b'"
)


def create_notes(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        primary.execute("INSERT INTO notes SELECT n, repeat('a', 300) FROM generate_series(1, 3000) n")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its one scan worker has no disk space beyond the reserve."""
    directory = tmp_path_factory.mktemp("cluster")
    settings = [f"scan_worker.reserved_disk_bytes={2 * shutil.disk_usage(directory).total}"]
    with run_cluster(directory, "--scan-workers=1", settings=settings) as started_cluster:
        create_notes(started_cluster)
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
        ("SELECT sum(random()) FROM notes a, notes b GROUP BY a.id, b.id, a.body", errors.OutOfMemory, "memory_bytes"),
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
        pytest.param(SLOW_FUNCTION_QUERY, id="slow function"),
        pytest.param(ROW_EXECUTOR_JOIN, id="join on the row executor"),
        pytest.param(ROW_EXECUTOR_SLOW_FUNCTION, id="slow function on the row executor"),
    ],
)
def test_timeout_ends_an_endless_query(cluster, query):
    with cluster.connect_scan() as scan:
        scan.execute("SET statement_timeout = '500ms'")
        with pytest.raises(errors.QueryCanceled):
            scan.execute(query)
        check_worker_is_idle(cluster, scan)


def test_timeout_ends_the_planning_of_many_joins(create_cluster):
    """The planning reaches 256 MiB in about as long as the timeout."""
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.memory_bytes={4 << 30}"])
    create_notes(cluster)
    test_timeout_ends_an_endless_query(cluster, JOINED_QUERY)


@pytest.mark.parametrize("query", [ROW_EXECUTOR_JOIN, ROW_EXECUTOR_SLOW_FUNCTION], ids=["join", "slow function"])
def test_row_executor_serves_other_sessions_and_can_be_canceled(cluster, query):
    with cluster.connect_scan() as busy, cluster.connect_scan() as scan, ThreadPoolExecutor(1) as pool:

        def cancel_after_other_queries():
            """Returns False if the slow function has first reached its own limit of 1 s of CPU time."""
            result = pool.submit(busy.execute, query)
            for _ in range(20):
                assert scan.execute("SELECT count(*) FROM notes").fetchone() == (3000,)
            busy.cancel_safe()
            assert isinstance(result.exception(), errors.QueryCanceled | errors.ProgramLimitExceeded)
            return isinstance(result.exception(), errors.QueryCanceled)

        wait_until(cancel_after_other_queries, "the query is canceled after 20 queries of another session")


def test_row_executor_reports_its_demand_for_the_bulk_budget(cluster):
    """The statement reads no table, so the page servers have no demand."""

    def get_scan_demand():
        return next(row["demand_threads"] for row in cluster.get_status()["bulk_classes"] if row["class"] == "scan")

    with cluster.connect_scan() as busy, ThreadPoolExecutor(1) as pool:
        result = pool.submit(busy.execute, "SELECT sum(random()) FROM generate_series(1, 1000000000000)")
        try:
            wait_until(lambda: get_scan_demand() > 0.05, "the scan class has the statement's demand")
        finally:
            busy.cancel_safe()
        with pytest.raises(errors.QueryCanceled):
            result.result()


def test_correlated_sorted_arrays_fit_in_memory(cluster):
    elements = "SELECT n::text FROM generate_series(0, 19) n WHERE n <= k + 20 ORDER BY -n"
    arrays = f"SELECT ARRAY({elements}) AS value FROM generate_series(1, 20000) k"
    with cluster.connect_scan() as scan:
        rows = scan.execute(f"SELECT value, count(*) FROM ({arrays}) s GROUP BY 1").fetchall()
    assert rows == [([str(n) for n in reversed(range(20))], 20000)]


def test_planning_ends_at_its_memory_limit(cluster):
    with cluster.connect_scan() as scan, pytest.raises(errors.OutOfMemory, match="planning"):
        scan.execute(NESTED_WITH_QUERY)


def test_planning_ends_without_a_timeout(cluster):
    with cluster.connect_scan() as scan, pytest.raises(errors.StatementTooComplex, match="planning"):
        scan.execute(NESTED_QUERY)


def test_pattern_with_many_wildcards_is_matched(cluster):
    with cluster.connect_scan() as scan:
        assert scan.execute(f"SELECT count(*) FROM notes WHERE body LIKE '{'%a_' * 20}b'").fetchone() == (0,)


def test_too_many_subqueries_are_refused(cluster):
    with cluster.connect_scan() as scan, pytest.raises(errors.StatementTooComplex):
        scan.execute(f"SELECT ARRAY[{', '.join(f'(SELECT {i})' for i in range(1100))}]")


def test_outer_range_join_ends_before_its_last_row(create_cluster):
    """Its larger input has two sorted blocks, for two threads, and only one of them has matches."""
    cluster = create_cluster("--scan-workers=1")
    query = """SELECT n FROM
        (SELECT * FROM generate_series(1, 100000) UNION ALL SELECT * FROM generate_series(-100000, -1)) s (n)
        LEFT JOIN generate_series(1, 5000) m ON n BETWEEN 50000 + m AND 90000 + m"""
    with cluster.connect_scan() as scan:
        scan.pgconn.send_query(f"BEGIN; DECLARE pairs CURSOR FOR {query}; MOVE 300000 pairs; COMMIT".encode())
        try:
            wait_until(
                lambda: scan.pgconn.consume_input() or not scan.pgconn.is_busy(), "the reply arrives", timeout=60
            )
        finally:
            scan.close()
    wait_until(lambda: cluster.get_node("scan-1")["metrics"]["active_queries"] == 0, "the query has ended", timeout=60)


def check_query_ends_on_cancel(cluster, query, cpu_seconds_before_cancel):
    """Counts the worker's CPU time, which other processes do not affect."""
    process_id = cluster.get_node("scan-1")["pid"]
    cancel_threshold = read_cpu_seconds(process_id) + cpu_seconds_before_cancel
    with cluster.connect_scan() as scan, ThreadPoolExecutor(1) as pool:
        result = pool.submit(scan.execute, query)
        try:
            wait_until(
                lambda: read_cpu_seconds(process_id) > cancel_threshold, "the query is in its long loop", timeout=120
            )
        finally:
            scan.cancel_safe()
        cpu_seconds_at_cancel = read_cpu_seconds(process_id)
        with pytest.raises(errors.QueryCanceled):
            result.result()
    wait_until(lambda: cluster.get_node("scan-1")["metrics"]["active_queries"] == 0, "the query has ended")
    assert read_cpu_seconds(process_id) - cpu_seconds_at_cancel < 5


@pytest.mark.parametrize(
    "clause",
    [
        pytest.param("JOIN {} ON n / 100000000 <> m / 100000000", id="nested loop join"),
        pytest.param("JOIN {} ON n > -m AND n / 100000000 <> m / 100000000", id="range join"),
        pytest.param("WHERE n / 100000000 = ALL (SELECT m / 100000000 FROM {})", id="ALL subquery"),
    ],
)
def test_join_without_matches_ends_on_cancel(create_cluster, clause):
    """One vector of n takes 40 billion comparisons."""
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.memory_bytes={2 << 30}"])
    query = "SELECT count(*) FROM generate_series(1, 20000000) n " + clause.format("generate_series(1, 20000000) m")
    check_query_ends_on_cancel(cluster, query, cpu_seconds_before_cancel=4)


def test_long_cast_ends_on_cancel(cluster):
    query = "SELECT cardinality(('{' || repeat('1e130000,', 30000 * id) || '1}')::numeric[]) FROM notes WHERE id = 1"
    check_query_ends_on_cancel(cluster, query, cpu_seconds_before_cancel=1)
