"""A large write waits like any statement of its session, and blocks no other. These are known bugs."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import run_cluster, wait_until
from support.sql_results import run_simple_query

LARGE_UPDATE = "UPDATE accounts SET balance = balance + 1"
HANG_TIMEOUT = 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = ["statement_row_budget=500"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--loaders=1", settings=settings) as started_cluster:
        yield started_cluster


@pytest.fixture
def pool():
    with ThreadPoolExecutor() as executor:
        yield executor


@pytest.fixture
def sessions(cluster, administrator, pool):
    """The first has an open transaction. All statements that still wait at the end are canceled."""
    administrator.execute("""DROP TABLE IF EXISTS accounts, history; CREATE TABLE history (id int PRIMARY KEY);
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts SELECT generate_series(1, 3000), 0""")
    with (
        contextlib.closing(cluster.connect_primary()) as first,
        contextlib.closing(cluster.connect_primary()) as second,
    ):
        first.execute("BEGIN")
        yield first, second
        first.cancel()
        second.cancel()
        pool.shutdown()


def has_sealed_load(cluster):
    return "sealed" in cluster.run_command("loads list", "--json").stdout


@pytest.mark.xfail(strict=True, raises=errors.LockNotAvailable, reason="the primary's own attempt locks rows")
def test_waiting_large_update_holds_no_row_lock(cluster, administrator, pool, sessions):
    holder, large = sessions
    holder.execute("SELECT FROM accounts WHERE id = 300 FOR UPDATE")
    blocker_query = f"SELECT cardinality(pg_blocking_pids({large.info.backend_pid}))"
    pool.submit(run_simple_query, large, LARGE_UPDATE)
    wait_until(lambda: administrator.execute(blocker_query).fetchone()[0] or has_sealed_load(cluster), "it waits")
    administrator.execute("SELECT FROM accounts WHERE id = 5 FOR UPDATE NOWAIT")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the publish has no timer")
def test_publish_obeys_lock_timeout(cluster, pool, sessions):
    holder, large = sessions
    holder.execute("SELECT FROM accounts WHERE id = 2999 FOR UPDATE")
    large.execute("SET lock_timeout = '100ms'")
    update = pool.submit(run_simple_query, large, LARGE_UPDATE)
    wait_until(lambda: update.done() or has_sealed_load(cluster), "the load is sealed")
    assert update.result(HANG_TIMEOUT).sqlstate == "55P03"


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the wait graph has no edge to the publish")
def test_deadlock_with_a_publish_is_detected(pool, sessions):
    holder, large = sessions
    holder.execute("SELECT FROM accounts WHERE id = 2999 FOR UPDATE")
    large.execute(f"BEGIN; SELECT pg_advisory_xact_lock(1); {LARGE_UPDATE}")
    requests = [(holder, "SELECT pg_advisory_xact_lock(1)"), (large, "COMMIT")]
    futures = [pool.submit(run_simple_query, *request) for request in requests]
    assert "40P01" in [future.result(HANG_TIMEOUT).sqlstate for future in futures]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the idle load reserves its table")
def test_uncommitted_large_insert_blocks_no_other(pool, sessions):
    idle, other = sessions
    # The publish of up to 32,768 rows keeps the seals of others.
    template = "INSERT INTO history SELECT id * 100 + {} + n FROM accounts, generate_series(0, 11) n"
    idle.execute(template.format(0))
    other.execute(template.format(12))
    insert = pool.submit(run_simple_query, other, template.format(24))
    assert insert.result(HANG_TIMEOUT).sqlstate is None
