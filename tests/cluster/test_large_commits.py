"""A large transaction is written to the log in parts, between which others commit, and stays atomic."""

import contextlib
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from support.cluster import wait_until

ROW_COUNT = 4000
ROW_BYTES = 2000
# Parts of 2 KiB, so that the commit takes 4,000 round trips, and log files that it outgrows.
SETTINGS = ["log_file_bytes=262144", "flush_interval_ms=200"]


def open_large_transaction(cluster):
    connection = cluster.connect_primary()
    connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    connection.execute("CREATE TABLE counters (id int PRIMARY KEY, total int)")
    connection.execute("INSERT INTO counters VALUES (1, 0)")
    connection.execute("BEGIN")
    connection.execute(f"INSERT INTO notes SELECT g, rpad(g::text, {ROW_BYTES}) FROM generate_series(1, {ROW_COUNT}) g")
    return connection


def get_lsn(connection):
    return connection.execute("SELECT sidedb_current_lsn()").fetchone()[0]


def count_notes(connect):
    with connect() as connection:
        return connection.execute("SELECT count(*) FROM notes WHERE body = rpad(id::text, %s)", [ROW_BYTES]).fetchone()[
            0
        ]


def test_other_transactions_commit_between_the_parts(create_cluster):
    cluster = create_cluster(settings=SETTINGS)
    with open_large_transaction(cluster) as large, cluster.connect_primary() as small, ThreadPoolExecutor() as executor:
        start_lsn = get_lsn(small)
        commit = executor.submit(large.execute, "COMMIT")
        lsns = []
        while not commit.done():
            small.execute("UPDATE counters SET total = total + 1")
            lsns.append(get_lsn(small))
        commit.result()
    assert any(0.25 < (lsn - start_lsn) / (ROW_COUNT * ROW_BYTES) < 0.75 for lsn in lsns)
    assert count_notes(cluster.connect_scan) == ROW_COUNT
    cluster.stop()
    cluster.start()
    assert count_notes(cluster.connect_primary) == ROW_COUNT


def test_rows_reach_the_maps_that_their_transaction_creates(create_cluster):
    cluster = create_cluster("--page-servers=3", settings=SETTINGS)
    # Log nodes send slices of 8 KiB. The rows are smaller and larger than a part and than a slice.
    rows = "SELECT g, rpad(g::text, g * g % 30000) FROM generate_series(1, 200) g"
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE truncated (id int PRIMARY KEY, body text)")
        connection.execute("CREATE TABLE unchanged (id int PRIMARY KEY, body text)")
        with connection.transaction():
            connection.execute("TRUNCATE truncated; CREATE TABLE created (id int PRIMARY KEY, body text)")
            connection.execute("CREATE INDEX ON created (length(body))")
            for table in ("truncated", "unchanged", "created"):
                connection.execute(f"INSERT INTO {table} {rows}")
        expected_rows = connection.execute(rows).fetchall()
    cluster.stop()
    cluster.start()
    with cluster.connect_primary() as connection:
        for table in ("truncated", "unchanged", "created"):
            assert connection.execute(f"TABLE {table} ORDER BY id").fetchall() == expected_rows
        assert connection.execute("SELECT id FROM created WHERE length(body) = 10000").fetchall() == [(100,), (200,)]


def test_concurrent_transactions_are_not_each_read_with_all_the_others(create_cluster):
    transaction_count, transaction_bytes = 80, 1_000_000
    options = ("--log-nodes=1", "--page-servers=1", "--standbys=0", "--loaders=0", "--scan-workers=0")
    # The primary writes parts of 255 KiB, and the log node has only the last fifth of them in memory.
    cluster = create_cluster(*options, settings=["log_node.log_file_bytes=16777216"])
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect_primary()) for _ in range(transaction_count)]
        connections[0].execute("CREATE TABLE notes (body text)")
        for connection in connections:
            connection.execute("BEGIN")
            connection.execute(
                f"INSERT INTO notes SELECT lpad('', 2000) FROM generate_series(1, {transaction_bytes // 2000})"
            )
        with ThreadPoolExecutor(transaction_count) as executor:
            list(executor.map(lambda connection: connection.execute("COMMIT"), connections))
        commit_lsn = get_lsn(connections[0])
    wait_until(lambda: cluster.get_node("page-1")["metrics"]["applied_lsn"] >= commit_lsn, "page-1 has the rows")
    statistics = Path(f"/proc/{cluster.get_node('log-1')['pid']}/io").read_text()
    assert int(re.search(r"rchar: (\d+)", statistics)[1]) < transaction_count / 4 * commit_lsn


def test_parts_without_a_commit_have_no_effect_and_are_truncated(create_cluster):
    cluster = create_cluster(settings=SETTINGS)
    large = open_large_transaction(cluster)
    primary = cluster.list_nodes("primary")[0]
    with cluster.connect_primary() as small, ThreadPoolExecutor() as executor:
        start_lsn = get_lsn(small)
        commit = executor.submit(large.execute, "COMMIT")
        while (part_lsn := get_lsn(small)) < start_lsn + 1_000_000:
            assert not commit.done()
        os.kill(primary["pid"], signal.SIGKILL)
        with pytest.raises(psycopg.OperationalError):
            commit.result()
    assert count_notes(cluster.connect_scan) == 0

    def is_truncated():
        return all(node["metrics"]["start_lsn"] > part_lsn // 2 for node in cluster.list_nodes("log_node"))

    wait_until(is_truncated, "the log nodes have truncated the parts")
