"""A log that has filled its disks recovers without an operator."""

import os
import shutil
import sys
import threading
from pathlib import Path

import psycopg
import pytest
from support.cluster import REPOSITORY, run_cluster, run_program, wait_until

from faults.injector.namespaces import can_create_namespaces
from faults.scenario import destroy_node, wait_for_recovery

DISK_BYTES = 100 << 20
ROW_BYTES = 100_000
SMALL_ROW_BYTES = 15_000
LOG_NODES = ("log-1", "log-2", "log-3")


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


def begin_insert(connection, row_count):
    rows = f"SELECT repeat('x', {ROW_BYTES}) FROM generate_series(1, {row_count})"
    connection.execute(f"BEGIN; INSERT INTO documents {rows}")


def try_insert(cluster, row_count):
    with cluster.connect_primary() as connection:
        begin_insert(connection, row_count)
        return try_statement(connection, "COMMIT")


def fill_log_with_small_commits(cluster):
    """Returns the number of rows that it has added to documents."""
    row_count = 0
    with cluster.connect_primary() as connection:
        while try_statement(connection, f"INSERT INTO documents VALUES (repeat('x', {SMALL_ROW_BYTES}))"):
            row_count += 1
            assert row_count < DISK_BYTES // SMALL_ROW_BYTES, "the log that page-1 needs was truncated"
    return row_count


def mount_log_disks(directory):
    for name in LOG_NODES:
        run_program(
            "mount", "--mkdir", "--types=tmpfs", f"--options=size={DISK_BYTES}", "tmpfs", directory / "data" / name
        )


def fill_and_release_log(directory):
    """Needs a mount namespace of its own."""
    mount_log_disks(directory)
    options = ("--page-servers=2", "--loaders=0", "--scan-workers=0", "--standbys=0")
    with run_cluster(directory, *options, settings=["flush_interval_ms=100"]) as cluster:
        with cluster.connect_primary() as connection:
            connection.execute("CREATE TABLE documents (body text)")
            connection.execute("CREATE TABLE counters (n int); CREATE SEQUENCE numbers")
            # A checkpoint with this view is larger than the fixed reserve.
            connection.execute(f"CREATE VIEW large AS SELECT /* {'x' * (18 << 20)} */ 1")
            begin_insert(connection, DISK_BYTES // ROW_BYTES)
            with pytest.raises(psycopg.errors.DiskFull):
                connection.execute("COMMIT")  # waits 30 s for space
        cluster.kill_node("page-1")
        row_count = 0
        while try_insert(cluster, 2):
            row_count += 2
        assert row_count * ROW_BYTES > DISK_BYTES / 5
        row_count += fill_log_with_small_commits(cluster)
        # Each of these syncs takes a block of the disk, and together they would exceed the reserve.
        for statement in ("INSERT INTO counters VALUES (1)", "SELECT setval('numbers', 1)"):
            with cluster.connect_primary() as connection:
                assert not all(try_statement(connection, statement) for _ in range(2000))
        with cluster.connect_primary() as connection:
            assert try_statement(connection, "TRUNCATE counters")
            assert not all(try_statement(connection, "TRUNCATE counters") for _ in range(2000))
            assert try_statement(connection, "DROP TABLE counters")
        cluster.stop()
        for _ in range(20):
            for name in LOG_NODES:
                cluster.start_node(name)
            wait_until(lambda: all(node["state"] == "up" for node in cluster.list_nodes("log_node")), "recovery", 20)
            cluster.stop()
        cluster.start()
        wait_until(lambda: try_insert(cluster, 100), "the log is truncated")
        with cluster.connect_primary() as connection:
            assert connection.execute("SELECT count(*) FROM documents").fetchone() == (row_count + 100,)


def replace_server_beside_full_log(directory):
    """Needs a mount namespace of its own."""
    mount_log_disks(directory)
    options = ("--page-servers=2", "--loaders=0", "--scan-workers=0", "--standbys=0")
    settings = ["flush_interval_ms=100", "log_retention_limit_bytes=4194304"]
    with run_cluster(directory, *options, settings=settings) as cluster, cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE documents (body text)")
        row_count = 0
        for replace_server in (
            lambda: cluster.start_node("page-1"),
            lambda: run_program(cluster.executable, "node", "add", "--role", "page_server", "--dir", directory),
        ):
            wait_for_recovery(cluster)
            destroy_node(cluster, "page-1")
            maximum_row_count = row_count + DISK_BYTES // ROW_BYTES
            while try_insert(cluster, 2):
                row_count += 2
                assert row_count < maximum_row_count, "the log that page-1 needs was truncated"
            row_count += fill_log_with_small_commits(cluster)
            replace_server()
            wait_until(lambda: try_insert(cluster, 100), "the log is truncated")
            row_count += 100
        assert connection.execute("SELECT count(*) FROM documents").fetchone() == (row_count,)


def recover_node_on_full_disk(directory, fault):
    """Needs a mount namespace of its own."""
    log_directory = directory / "data" / "log-1"
    run_program("mount", "--mkdir", "--types=tmpfs", "--options=size=16m", "tmpfs", log_directory)
    options = ("--page-servers=2", "--loaders=0", "--scan-workers=0", "--standbys=0")
    with run_cluster(directory, *options, settings=["flush_interval_ms=100", "log_file_bytes=262144"]) as cluster:

        def fill_disk(free_bytes):
            (log_directory / "filler").write_bytes(bytes(shutil.disk_usage(log_directory).free - free_bytes))

        def get_metric(node_name, metric):
            return cluster.get_node(node_name)["metrics"].get(metric, 0)

        with cluster.connect_primary() as connection:
            connection.execute("CREATE TABLE documents (body text)")
            cluster.kill_node("page-1")  # the log is retained for it
            insert = f"INSERT INTO documents VALUES (repeat('x', {ROW_BYTES}))"
            for _ in range(40):
                connection.execute(insert)
            wait_until(lambda: get_metric("log-1", "flush_lsn") > 40 * ROW_BYTES, "log-1 has the rows", timeout=20)
            cluster.kill_node("log-1")
            if fault == "damaged entry":
                with open(min(log_directory.glob("log-*")), "r+b") as file:
                    file.seek(ROW_BYTES)
                    file.write(b"damage" * 2000)
                fill_disk(free_bytes=3 << 20)
                cluster.start_node("log-1")
                wait_until(
                    lambda: shutil.disk_usage(log_directory).free < 3 << 19, "the repair fills the disk", timeout=20
                )
                cluster.start_node("page-1")
            else:
                # A node whose disk has filled up has no spare file left.
                for path in list(log_directory.glob("log-*")):
                    if not any(path.read_bytes()):
                        path.unlink()
                fill_disk(free_bytes=256 << 10)
                cluster.start_node("page-1")
                for _ in range(20):
                    connection.execute(insert)
                wait_until(
                    lambda: min(get_metric(name, "start_lsn") for name in ("log-2", "log-3")) > 45 * ROW_BYTES,
                    "the peers have truncated the log of log-1",
                    timeout=40,
                )
                cluster.start_node("log-1")
        wait_until(lambda: cluster.get_node("log-1")["state"] == "up", "log-1 is up", timeout=40)


def run_in_mount_namespace(*arguments):
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")}
    run_program("unshare", "--mount", sys.executable, "-m", __name__, *arguments, env=environment)


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
def test_commits_resume_after_an_oversized_transaction_and_a_restart_on_full_disks(tmp_path):
    run_in_mount_namespace(tmp_path)


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
@pytest.mark.parametrize("fault", ["damaged entry", "missed truncation"])
def test_a_recovering_log_node_releases_the_files_that_fill_its_disk(tmp_path, fault):
    run_in_mount_namespace(tmp_path, fault)


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
def test_commits_resume_after_the_replacement_of_a_page_server_whose_log_fills_the_disks(tmp_path):
    run_in_mount_namespace(tmp_path, "lost page server")


if __name__ == "__main__":
    if sys.argv[2:] == ["lost page server"]:
        replace_server_beside_full_log(Path(sys.argv[1]))
    elif len(sys.argv) > 2:
        recover_node_on_full_disk(Path(sys.argv[1]), sys.argv[2])
    else:
        fill_and_release_log(Path(sys.argv[1]))
