"""A log that has filled its disks recovers without an operator."""

import os
import sys
from pathlib import Path

import psycopg
import pytest
from support.cluster import REPOSITORY, run_cluster, run_program, wait_until

from faults.injector.namespaces import can_create_namespaces

DISK_BYTES = 40 << 20
ROW_BYTES = 100_000


def try_insert(cluster, row_count):
    """Returns False if the log has no space."""
    with cluster.connect_primary() as connection:
        try:
            connection.execute(
                f"INSERT INTO documents (body) SELECT repeat('x', {ROW_BYTES}) FROM generate_series(1, {row_count})"
            )
        except psycopg.errors.DiskFull:
            return False
    return True


def fill_and_release_log(directory):
    """Needs a mount namespace of its own."""
    for name in ("log-1", "log-2", "log-3"):
        run_program(
            "mount", "--mkdir", "--types=tmpfs", f"--options=size={DISK_BYTES}", "tmpfs", directory / "data" / name
        )
    options = ("--page-servers=2", "--loaders=0", "--scan-workers=0", "--standbys=0")
    with run_cluster(directory, *options, settings=["flush_interval_ms=100"]) as cluster:
        with cluster.connect_primary() as connection:
            connection.execute("CREATE TABLE documents (id serial PRIMARY KEY, body text)")
        assert not try_insert(cluster, DISK_BYTES // ROW_BYTES)
        cluster.kill_node("page-1")
        row_count = 0
        while try_insert(cluster, 2):
            row_count += 2
        assert row_count * ROW_BYTES > DISK_BYTES / 3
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
