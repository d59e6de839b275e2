"""Work beyond a node's memory or queues is refused with a retryable error, and succeeds when it is repeated."""

import contextlib
import os
import signal

import psycopg
import pytest
from support.cluster import wait_until
from support.loading import (
    create_items_table,
    generate_items,
    read_rows,
    run_load,
    start_load,
    wait_for_load,
    write_csv,
)

MEBIBYTE = 1 << 20
RUNNING_STATEMENT_LIMIT = 16


def test_load_is_refused_before_transactions_while_page_servers_are_paused(create_cluster, tmp_path):
    cluster = create_cluster(settings=[f"primary.memory_bytes={4 * MEBIBYTE}", "page_server_timeout_ms=600000"])
    rows = generate_items(range(100), 1)
    arguments = ["--table=items", "--label=first", write_csv(tmp_path / "items.csv", rows)]
    with cluster.connect_primary() as connection, cluster.connect_primary(autocommit=False) as old_snapshot:
        create_items_table(connection, "items")
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        connection.execute("INSERT INTO notes VALUES (1, 'old')")
        old_snapshot.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        old_snapshot.execute("SELECT 1 FROM notes")
        servers = cluster.list_nodes("page_server")
        for server in servers:
            os.kill(server["pid"], signal.SIGSTOP)
        for size in range(10_000, 11_000):
            connection.execute("UPDATE notes SET body = repeat('a', %s) WHERE id = 1", [size])
        with start_load(cluster, *arguments) as load:
            assert "the primary is short of memory" in wait_for_load(load, expected_exit_code=75)
        assert cluster.list_nodes("primary")[0]["metrics"]["recent_version_bytes"] <= MEBIBYTE

        for server in servers:
            os.kill(server["pid"], signal.SIGCONT)
        assert old_snapshot.execute("SELECT body FROM notes").fetchall() == [("old",)]
        run_load(cluster, *arguments)
        assert read_rows(connection, "items") == sorted(rows)
        assert connection.execute("SELECT length(body) FROM notes").fetchall() == [(10_999,)]


def test_concurrent_loads_share_full_queues(create_cluster, tmp_path):
    cluster = create_cluster("--loaders=1", settings=[f"loader.memory_bytes={16 * MEBIBYTE}"])
    rows = generate_items(range(20_000), 1, note_bytes=200)
    path = write_csv(tmp_path / "items.csv", rows)
    tables = [f"items_{number}" for number in range(12)]
    with cluster.connect_primary() as connection, contextlib.ExitStack() as stack:
        for table in tables:
            create_items_table(connection, table)
        for load in [stack.enter_context(start_load(cluster, "--table", table, path)) for table in tables]:
            wait_for_load(load)
        for table in tables:
            assert read_rows(connection, table) == sorted(rows)


def test_large_transactions_share_memory_bytes(create_cluster):
    cluster = create_cluster(settings=[f"primary.memory_bytes={4 * MEBIBYTE}"])
    insert = "INSERT INTO notes VALUES (%s, repeat('a', %s))"
    with cluster.connect_primary() as connection, cluster.connect_primary(autocommit=False) as large:
        connection.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
        for note_id in range(10):
            large.execute(insert, [note_id, MEBIBYTE])
        with pytest.raises(psycopg.errors.OutOfMemory, match="open transactions exceed memory_bytes"):
            connection.execute(insert, [10, MEBIBYTE])
        connection.execute(insert, [11, 1000])
        large.commit()
        connection.execute(insert, [10, MEBIBYTE])
        assert connection.execute("SELECT count(*) FROM notes").fetchone() == (12,)


def test_scan_statement_is_refused_after_the_queue_timeout(create_cluster):
    cluster = create_cluster("--scan-workers=1", settings=["scan_queue_timeout_ms=2000"])

    def try_statement(connection):
        try:
            connection.execute("SELECT 1")
        except psycopg.errors.InsufficientResources as error:
            return str(error)
        return ""

    with cluster.connect_scan() as connection:
        with contextlib.ExitStack() as stack:
            for _ in range(RUNNING_STATEMENT_LIMIT):
                busy = stack.enter_context(contextlib.closing(cluster.connect_scan()))
                busy.pgconn.send_query(b"SELECT count(*) FROM generate_series(1, 1000000000000) i WHERE i % 7 = 9")
            assert "scan_queue_timeout_ms (2000)" in wait_until(lambda: try_statement(connection), "a refusal")
        wait_until(lambda: not try_statement(connection), "the statement succeeds")
