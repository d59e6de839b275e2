"""A large write waits like any statement of its session, and blocks no other."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import run_cluster, wait_until
from support.sql_results import run_simple_query

LARGE_UPDATE = "UPDATE accounts SET balance = balance + 1"
HANG_TIMEOUT = 30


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


@pytest.mark.parametrize(
    "statement",
    [
        LARGE_UPDATE,
        "DELETE FROM accounts WHERE random() < 2",
        "UPDATE accounts SET balance = 1 FROM generate_series(1, 3000) AS source (id) WHERE source.id = accounts.id",
    ],
)
def test_waiting_large_update_holds_no_row_lock(cluster, administrator, pool, sessions, statement):
    holder, large = sessions
    holder.execute("SELECT FROM accounts WHERE id = 300 FOR UPDATE")
    blocker_query = f"SELECT cardinality(pg_blocking_pids({large.info.backend_pid}))"
    pool.submit(run_simple_query, large, statement)
    wait_until(lambda: administrator.execute(blocker_query).fetchone()[0] or has_sealed_load(cluster), "it waits")
    administrator.execute("SELECT FROM accounts WHERE id = 5 FOR UPDATE NOWAIT")


def read_total_balance(connection):
    return connection.execute("SELECT sum(balance) FROM accounts").fetchone()[0]


def test_publish_obeys_lock_timeout(administrator, pool, sessions):
    holder, large = sessions
    holder.execute("SELECT FROM accounts WHERE id = 2999 FOR UPDATE")
    large.execute(f"SET lock_timeout = '100ms'; BEGIN; {LARGE_UPDATE}")
    assert pool.submit(run_simple_query, large, "COMMIT").result(HANG_TIMEOUT).sqlstate == "55P03"
    holder.execute("ROLLBACK")
    assert read_total_balance(administrator) == 0


def test_publish_obeys_the_rest_of_statement_timeout(administrator, pool, sessions):
    holder, large = sessions
    holder.execute("SELECT FROM accounts WHERE id = 2999 FOR UPDATE")
    # The timeout must be long enough for the statement itself.
    for seconds in (1, 2, 4, 8, 16):
        large.execute(f"ROLLBACK; SET statement_timeout = '{seconds}s'")
        if run_simple_query(large, f"BEGIN; {LARGE_UPDATE}").sqlstate is None:
            break
    assert pool.submit(run_simple_query, large, "COMMIT").result(HANG_TIMEOUT).sqlstate == "57014"
    holder.execute("ROLLBACK")
    assert read_total_balance(administrator) == 0


def test_publish_obeys_transaction_timeout(administrator, pool, sessions):
    holder, large = sessions
    holder.execute("SELECT FROM accounts WHERE id = 2999 FOR UPDATE")
    large.execute("SET transaction_timeout = '2s'")
    with pytest.raises(errors.Error) as error_info:
        pool.submit(large.execute, LARGE_UPDATE).result(HANG_TIMEOUT)
    assert error_info.value.sqlstate == "25P04"
    holder.execute("ROLLBACK")
    assert read_total_balance(administrator) == 0


def test_blocked_publish_shows_its_blocker_and_ends_after_it(administrator, pool, sessions):
    holder, large = sessions
    holder.execute("UPDATE accounts SET balance = 100 WHERE id = 2999")
    blocker_query = f"SELECT pg_blocking_pids({large.info.backend_pid})"
    update = pool.submit(run_simple_query, large, LARGE_UPDATE)
    wait_until(lambda: administrator.execute(blocker_query).fetchone()[0] == [holder.info.backend_pid], "it waits")
    holder.execute("COMMIT")
    assert update.result(HANG_TIMEOUT).sqlstate is None
    assert read_total_balance(administrator) == 3100


@pytest.mark.parametrize(
    "locking_statement", ["SELECT FROM accounts WHERE id = 2999 FOR UPDATE", "LOCK accounts IN SHARE MODE"]
)
def test_deadlock_with_a_publish_is_detected(administrator, pool, sessions, locking_statement):
    holder, large = sessions
    large.execute(f"BEGIN; SELECT pg_advisory_xact_lock(1); {LARGE_UPDATE}")
    blocker_query = f"SELECT cardinality(pg_blocking_pids({holder.info.backend_pid}))"
    lock = pool.submit(run_simple_query, holder, f"{locking_statement}; SELECT pg_advisory_xact_lock(1)")
    wait_until(lambda: administrator.execute(blocker_query).fetchone()[0], "the holder waits")
    commit = pool.submit(run_simple_query, large, "COMMIT")
    sqlstates = [future.result(HANG_TIMEOUT).sqlstate for future in (lock, commit)]
    assert sqlstates in (["40P01", None], [None, "40P01"])
    assert read_total_balance(administrator) == (0 if sqlstates[1] else 3000)


def test_uncommitted_large_insert_blocks_no_other(administrator, pool, sessions):
    idle, other = sessions
    # The publish of up to 32,768 rows keeps the seals of others.
    template = "INSERT INTO history SELECT id * 100 + {} + n FROM accounts, generate_series(0, 11) n"
    idle.execute(template.format(0))
    other.execute(template.format(12))
    insert = pool.submit(run_simple_query, other, template.format(24))
    assert insert.result(HANG_TIMEOUT).sqlstate is None
    idle.execute("COMMIT")
    assert administrator.execute("SELECT count(*) FROM history").fetchone() == (108_000,)


def test_uncommitted_large_writes_of_one_role_leave_room_for_others(cluster, administrator, sessions):
    administrator.execute("CREATE ROLE hoarder; GRANT ALL ON accounts, history TO hoarder")
    statement = "INSERT INTO history SELECT id FROM accounts WHERE id <= 501"
    with contextlib.ExitStack() as stack:

        def begin_large_write(_):
            session = stack.enter_context(contextlib.closing(cluster.connect_primary()))
            return run_simple_query(session, f"SET SESSION AUTHORIZATION hoarder; BEGIN; {statement}").sqlstate

        with ThreadPoolExecutor(4) as executor:
            sqlstates = list(executor.map(begin_large_write, range(49)))
        assert [sqlstate for sqlstate in sqlstates if sqlstate] == ["53000"]
        assert administrator.execute(LARGE_UPDATE).rowcount == 3000


def test_concurrent_large_temporary_tables_keep_their_own_rows(cluster, pool, sessions):
    session_count = 4
    barrier = threading.Barrier(session_count, timeout=120)

    def copy_accounts(marker):
        with cluster.connect_primary() as session:
            outcomes = []
            for index in range(15):
                barrier.wait()
                creation = f"CREATE TEMP TABLE copy_{index} AS SELECT {marker} AS marker FROM accounts WHERE id <= 501"
                outcome = run_simple_query(session, f"{creation}; SELECT sum(marker) FROM copy_{index}")
                outcomes.append(outcome.sqlstate or int(outcome.rows[0][0]))
            return set(outcomes)

    assert list(pool.map(copy_accounts, range(session_count))) == [{501 * marker} for marker in range(session_count)]
