"""A log that has filled its disks recovers without an operator."""

import os
import sys
import threading
from pathlib import Path

import psycopg
import pytest
from support.cluster import REPOSITORY, run_cluster, run_program, wait_until

from faults.injector.namespaces import can_create_namespaces

DISK_BYTES = 100 << 20
ROW_BYTES = 100_000


def try_statement(connection, statement):
    """Returns False if the statement was canceled while it waited for space in the log."""
    timer = threading.Timer(2, connection.cancel_safe)
    timer.start()
    try:
        connection.execute(statement)
        return True
    except psycopg.errors.QueryCanceled:
        return False
    finally:
        timer.cancel()
        timer.join()


def try_insert(cluster, row_count):
    with cluster.connect_primary() as connection:
        rows = f"SELECT repeat('x', {ROW_BYTES}) FROM generate_series(1, {row_count})"
        connection.execute(f"BEGIN; INSERT INTO documents {rows}")
        return try_statement(connection, "COMMIT")


def fill_and_release_log(directory):
    """Needs a mount namespace of its own."""
    for name in ("log-1", "log-2", "log-3"):
        run_program(
            "mount", "--mkdir", "--types=tmpfs", f"--options=size={DISK_BYTES}", "tmpfs", directory / "data" / name
        )
    options = ("--page-servers=2", "--loaders=0", "--scan-workers=0", "--standbys=0")
    with run_cluster(directory, *options, settings=["flush_interval_ms=100"]) as cluster:
        with cluster.connect_primary() as connection:
            connection.execute("CREATE TABLE documents (body text)")
            connection.execute("CREATE TABLE counters (n int); CREATE SEQUENCE numbers")
            # A checkpoint with this view is larger than the fixed reserve.
            connection.execute(f"CREATE VIEW large AS SELECT /* {'x' * (18 << 20)} */ 1")
        assert not try_insert(cluster, DISK_BYTES // ROW_BYTES)
        cluster.kill_node("page-1")
        row_count = 0
        while try_insert(cluster, 2):
            row_count += 2
        assert row_count * ROW_BYTES > DISK_BYTES / 5
        # Each of these syncs takes a block of the disk, and together they would exceed the reserve.
        for statement in ("INSERT INTO counters VALUES (1)", "SELECT setval('numbers', 1)"):
            with cluster.connect_primary() as connection:
                assert not all(try_statement(connection, statement) for _ in range(2000))
        cluster.stop()
        cluster.start()
        wait_until(lambda: try_insert(cluster, 100), "the log is truncated")
        with cluster.connect_primary() as connection:
            assert connection.execute("SELECT count(*) FROM documents").fetchone() == (row_count + 100,)


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
def test_commits_resume_after_an_oversized_transaction_and_a_restart_on_full_disks(tmp_path):
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    run_program("unshare", "--mount", sys.executable, "-m", __name__, tmp_path, env=environment)


if __name__ == "__main__":
    fill_and_release_log(Path(sys.argv[1]))
