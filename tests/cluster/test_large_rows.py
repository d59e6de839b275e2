"""Rows that are large compared with a page server's memory."""

import re
from pathlib import Path

import pytest
from psycopg import errors
from support.cluster import wait_until
from support.loading import get_load_state, lock_row, run_failing_load, run_load, start_load, wait_for_load, write_csv
from support.sanitizers import IS_SANITIZED

MEMORY_BYTES = 64 << 20
VALUE = "x" * (15 << 20)


def create_wide_table_cluster(create_cluster, memory_bytes):
    cluster = create_cluster("--page-servers=1", "--log-nodes=1", settings=[f"page_server.memory_bytes={memory_bytes}"])
    with cluster.connect_primary() as connection:
        connection.execute(f"CREATE TABLE wide (id int PRIMARY KEY, {', '.join(f'c{n} text' for n in range(12))})")
        connection.execute("INSERT INTO wide (id) VALUES (1)")
    return cluster


@pytest.fixture
def small_cluster(create_cluster):
    return create_wide_table_cluster(create_cluster, MEMORY_BYTES)


def list_arguments(cluster, *columns):
    path = write_csv(cluster.import_directory / f"{columns[0]}.csv", [[1, *[VALUE] * len(columns)]], ["id", *columns])
    return [cluster, "--table=wide", "--mode=update", path]


def test_update_loads_cannot_grow_a_row_without_a_limit(small_cluster):
    run_load(*list_arguments(small_cluster, "c0", "c1", "c2"))
    run_load(*list_arguments(small_cluster, "c2", "c3"))
    assert "would grow a row" in run_failing_load(*list_arguments(small_cluster, "c4"))
    with small_cluster.connect_scan() as connection:
        assert connection.execute("SELECT length(c3), c4 FROM wide").fetchall() == [(len(VALUE), None)]


def test_update_loads_cannot_grow_an_uncommitted_row_without_a_limit(small_cluster):
    with small_cluster.connect_primary() as connection:
        connection.execute("DELETE FROM wide")
        connection.execute("BEGIN; INSERT INTO wide (id) VALUES (1)")
        with start_load(*list_arguments(small_cluster, "c0", "c1", "c2"), "--label=first"):
            wait_until(lambda: get_load_state(small_cluster, "first") == "sealed", "the load is sealed")
            assert "would grow a row" in run_failing_load(*list_arguments(small_cluster, "c3", "c4"), "--dry-run")


def test_concurrent_update_loads_cannot_grow_a_row_without_a_limit(small_cluster):
    with (
        lock_row(small_cluster, "wide", 1) as blocker,
        start_load(*list_arguments(small_cluster, "c0", "c1", "c2"), "--label=first") as load,
    ):
        wait_until(lambda: get_load_state(small_cluster, "first") == "sealed", "the load is sealed")
        assert "would grow a row" in run_failing_load(*list_arguments(small_cluster, "c3", "c4"), "--dry-run")
        run_load(*list_arguments(small_cluster, "c2", "c3"), "--dry-run")
        blocker.rollback()
        wait_for_load(load)


def test_an_update_load_cannot_grow_an_unflushed_row_without_a_limit(create_cluster):
    settings = [f"page_server.memory_bytes={1 << 30}", "flush_interval_ms=600000", f"log_file_bytes={64 << 20}"]
    cluster = create_cluster("--page-servers=1", "--log-nodes=1", settings=settings)
    with cluster.connect_primary() as connection:
        connection.execute(f"CREATE TABLE wide (id int PRIMARY KEY, {', '.join(f'c{n} text' for n in range(9))})")
        connection.execute("INSERT INTO wide VALUES (1" + f", repeat('x', {len(VALUE)})" * 6 + ")")
    assert "would grow a row" in run_failing_load(*list_arguments(cluster, "c6", "c7", "c8"))


def read_peak_resident_bytes(cluster):
    status = Path(f"/proc/{cluster.get_node('page-1')['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10


def fill_columns(cluster, column_count):
    assignments = ", ".join(f"c{index} = repeat(id::text, {len(VALUE)})" for index in range(column_count))
    with cluster.connect_primary() as connection:
        connection.execute(f"UPDATE wide SET {assignments}")


def flush_wide_row(cluster, column_count):
    fill_columns(cluster, column_count)
    wait_until(lambda: cluster.get_node("page-1")["metrics"].get("stored_bytes", 0) > 1 << 20, "it is flushed")


def test_a_flush_keeps_no_buffer_for_each_large_value(create_cluster):
    cluster = create_wide_table_cluster(create_cluster, 2 * MEMORY_BYTES)
    flush_wide_row(cluster, 8)
    assert IS_SANITIZED or read_peak_resident_bytes(cluster) < 5 * 8 * len(VALUE)


def test_the_largest_row_of_a_transaction_stays_within_the_memory_budget(small_cluster):
    limit_bytes = 2 * MEMORY_BYTES + (400 << 20)
    with pytest.raises(errors.ProgramLimitExceeded, match="row is too big"):
        fill_columns(small_cluster, 5)
    flush_wide_row(small_cluster, 4)
    assert IS_SANITIZED or read_peak_resident_bytes(small_cluster) < limit_bytes
    small_cluster.stop()
    small_cluster.start()
    with small_cluster.connect_primary() as connection:
        assert connection.execute("SELECT length(c3), c4 FROM wide WHERE id = 1").fetchone() == (len(VALUE), None)
    assert IS_SANITIZED or read_peak_resident_bytes(small_cluster) < limit_bytes
