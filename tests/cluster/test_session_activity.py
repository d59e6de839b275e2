"""pg_stat_activity, pg_locks and the functions that signal sessions, across the primary and the scan workers."""

import concurrent.futures

import psycopg
import pytest
from psycopg import errors
from support.cluster import wait_until


def read_activity(observer, session, columns):
    return observer.execute(f"SELECT {columns} FROM pg_stat_activity WHERE pid = {session.info.backend_pid}").fetchone()


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
@pytest.mark.parametrize(
    ("statement", "awaited_lock"),
    [
        ("UPDATE locked SET id = id", ("transactionid", None, None, "ShareLock")),
        ("LOCK locked", ("relation", "locked", None, "AccessExclusiveLock")),
        ("SELECT pg_advisory_lock(7)", ("advisory", None, 7, "ExclusiveLock")),
    ],
)
def test_the_holder_of_a_lock_is_found_and_terminated(cluster, endpoint, statement, awaited_lock):
    holder = psycopg.connect(cluster.get_status()["stable_primary_url"], autocommit=True, application_name="holder")
    with (
        getattr(cluster, f"connect_{endpoint}")() as observer,
        cluster.connect_primary() as waiter,
        concurrent.futures.ThreadPoolExecutor() as executor,
        holder,
    ):
        holder.execute("DROP TABLE IF EXISTS locked; CREATE TABLE locked AS SELECT 1 AS id")
        holder.execute("BEGIN")
        holder.execute(statement)
        with (
            pytest.raises(errors.LockNotAvailable, match=f"Blocked by process {holder.info.backend_pid}"),
            waiter.transaction(),
        ):
            waiter.execute(f"SET LOCAL lock_timeout = 10; {statement}")
        if statement.startswith("UPDATE"):
            with pytest.raises(errors.LockNotAvailable, match=f"Blocked by process {holder.info.backend_pid}"):
                waiter.execute("SELECT FROM locked FOR UPDATE NOWAIT")
            with (
                pytest.raises(
                    errors.LockNotAvailable,
                    match=f'relation "locked"\nDETAIL:  Blocked by process {holder.info.backend_pid}',
                ),
                waiter.transaction(),
            ):
                waiter.execute("LOCK locked NOWAIT")
        result = executor.submit(waiter.execute, f"BEGIN; {statement}; ROLLBACK")
        expected = ("active", "Lock", [holder.info.backend_pid])
        columns = "state, wait_event_type, pg_blocking_pids(pid)"
        wait_until(lambda: read_activity(observer, waiter, columns) == expected, "the wait is shown")
        columns = "state, query, application_name, usename, node, xact_start <= query_start"
        assert read_activity(observer, holder, columns) == (
            "idle in transaction",
            statement,
            "holder",
            "sidedb",
            "primary-1",
            True,
        )
        query = "SELECT locktype, relation::regclass::text, objid, mode, pid FROM pg_locks WHERE NOT granted"
        assert observer.execute(query).fetchall() == [(*awaited_lock, waiter.info.backend_pid)]
        query = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'holder'"
        assert observer.execute(query).fetchall() == [(True,)]
        result.result()
        with pytest.raises(psycopg.OperationalError):
            holder.execute("SELECT 1")


def test_a_scan_is_canceled_and_terminated_from_the_primary(cluster):
    with (
        cluster.connect_primary() as observer,
        concurrent.futures.ThreadPoolExecutor() as executor,
        cluster.connect_scan() as scan,
    ):
        scan.execute("SET statement_timeout = '100s'; SET sidedb.snapshot_lsn = 1000000000000")
        result = executor.submit(scan.execute, "SELECT 1")
        wait_until(lambda: read_activity(observer, scan, "state, query") == ("active", "SELECT 1"), "the scan is shown")
        process_id = scan.info.backend_pid
        assert observer.execute(f"SELECT pg_cancel_backend({process_id})").fetchone() == (True,)
        assert "user request" in str(result.exception())
        assert observer.execute(f"SELECT pg_terminate_backend({process_id})").fetchone() == (True,)
        wait_until(lambda: read_activity(observer, scan, "pid") is None, "the session has ended")
        assert observer.execute(f"SELECT pg_terminate_backend({process_id})").fetchone() == (False,)


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_a_role_sees_and_signals_only_sessions_whose_privileges_it_has(cluster, endpoint):
    with cluster.connect_primary() as administrator:
        administrator.execute(
            f"CREATE ROLE {endpoint}_member LOGIN PASSWORD 'x';"
            f"CREATE ROLE {endpoint}_manager LOGIN PASSWORD 'x' IN ROLE {endpoint}_member"
        )
        connect = getattr(cluster, f"connect_{endpoint}")
        member, manager = (connect(user=f"{endpoint}_{name}", password="x") for name in ("member", "manager"))
        with member, manager:
            member.execute("SELECT '" + "é" * 1000 + "'")
            assert read_activity(manager, member, "query") == ("SELECT '" + "é" * 507,)
            assert manager.execute(f"SELECT pg_cancel_backend({member.info.backend_pid})").fetchone() == (True,)
            for observer, session in ((member, manager), (manager, administrator)):
                assert read_activity(observer, session, "state, query") == (None, "<insufficient privilege>")
                for function in ("pg_cancel_backend", "pg_terminate_backend"):
                    with pytest.raises(errors.InsufficientPrivilege):
                        observer.execute(f"SELECT {function}({session.info.backend_pid})")
