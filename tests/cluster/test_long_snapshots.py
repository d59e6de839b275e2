"""A long snapshot costs page servers only the versions that it can see."""

import contextlib

import pytest
from faults.scenario import pause_node
from psycopg import errors
from support.cluster import wait_until

ROW_COUNT = 500
PAYLOAD_BYTES = 32
ROUND_COUNT = 400
REPLICA_COUNT = 2
SETTINGS = ["minimum_history_ms=500", "read_lease_ms=3000", "flush_interval_ms=300"]
UPDATE_ROWS = "UPDATE items SET state = (state + 1) % 3, payload = md5(payload)"
SELECT_ROWS = "SELECT * FROM items ORDER BY id"


def get_stored_bytes(cluster):
    return sum(node["metrics"]["stored_bytes"] for node in cluster.list_nodes("page_server"))


def test_snapshots_retain_only_their_own_versions_of_hot_rows(create_cluster):
    cluster = create_cluster(settings=SETTINGS)
    with (
        cluster.connect_primary() as writer,
        cluster.connect_primary() as primary_reader,
        cluster.connect_scan() as scan_reader,
        cluster.connect_scan() as other_scan,
    ):
        writer.execute(
            "CREATE TABLE items (id int PRIMARY KEY, state int, payload text); CREATE INDEX ON items (state)"
        )
        writer.execute(f"INSERT INTO items SELECT i, i % 3, md5(i::text) FROM generate_series(1, {ROW_COUNT}) AS i")
        snapshots = []
        for reader in (scan_reader, primary_reader):
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            snapshots.append((reader, reader.execute(SELECT_ROWS).fetchall()))
            for round_index in range(ROUND_COUNT // 2):
                writer.execute(UPDATE_ROWS)
                if round_index == ROUND_COUNT // 4:
                    (unleased_lsn,) = other_scan.execute("SELECT sidedb_snapshot_lsn()").fetchone()
        writer.execute("DELETE FROM items WHERE id = 1")

        (end_lsn,) = other_scan.execute("SELECT sidedb_snapshot_lsn()").fetchone()
        wait_until(
            lambda: all(node["metrics"]["flushed_lsn"] >= end_lsn for node in cluster.list_nodes("page_server")),
            "the updates are flushed",
        )
        updated_bytes = REPLICA_COUNT * ROUND_COUNT * ROW_COUNT * PAYLOAD_BYTES
        wait_until(
            lambda: get_stored_bytes(cluster) < updated_bytes / 20, "the versions between the snapshots are collected"
        )

        for reader, expected_rows in snapshots:
            assert reader.execute(SELECT_ROWS).fetchall() == expected_rows
            indexed_rows = reader.execute("SELECT * FROM items WHERE state = 1").fetchall()
            assert sorted(indexed_rows) == [row for row in expected_rows if row[1] == 1]
        (pinned_lsn,) = scan_reader.execute("SELECT sidedb_snapshot_lsn()").fetchone()
        other_scan.execute(f"SET sidedb.snapshot_lsn = {pinned_lsn}")
        assert other_scan.execute(SELECT_ROWS).fetchall() == snapshots[0][1]
        other_scan.execute(f"SET sidedb.snapshot_lsn = {unleased_lsn}")
        with pytest.raises(errors.DatabaseError) as refusal:
            other_scan.execute(SELECT_ROWS)
        assert refusal.value.sqlstate == "72000"
        with pytest.raises(errors.SerializationFailure):
            primary_reader.execute("UPDATE items SET payload = '' WHERE id = 1")
        primary_reader.execute("ROLLBACK")


def test_idle_transactions_retain_only_their_snapshots(create_cluster):
    cluster = create_cluster("--page-servers=1", "--log-nodes=1", "--standbys=0", settings=SETTINGS)
    with contextlib.ExitStack() as stack:
        writer, after_offload, after_key_check, after_large_write, with_cursors = (
            stack.enter_context(cluster.connect_primary()) for _ in range(5)
        )
        writer.execute("CREATE TABLE items (id int PRIMARY KEY, state int, payload text)")
        writer.execute(f"INSERT INTO items SELECT i, i % 3, md5(i::text) FROM generate_series(1, {ROW_COUNT}) AS i")
        writer.execute("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1)")
        writer.execute("CREATE TABLE children (id int REFERENCES parents)")
        writer.execute(
            "CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals SELECT id, 0 FROM items"
        )
        first_rows = writer.execute(SELECT_ROWS).fetchall()
        after_offload.execute("SET sidedb.statement_row_budget = 100; BEGIN; SELECT count(*) FROM items")
        after_key_check.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO children VALUES (1)")
        after_large_write.execute("SET sidedb.statement_row_budget = 100; BEGIN; UPDATE totals SET total = 1")
        rows_by_cursor = {}
        for cursor_name in ("earliest", "middle", "latest"):
            begin = "" if rows_by_cursor else "BEGIN;"
            with_cursors.execute(f"{begin} DECLARE {cursor_name} CURSOR FOR {SELECT_ROWS}")
            rows_by_cursor[cursor_name] = writer.execute(SELECT_ROWS).fetchall()
            for _ in range(ROUND_COUNT // 4):
                writer.execute(UPDATE_ROWS)
        writer.execute("UPDATE totals SET total = 10 WHERE id = 1")

        (end_lsn,) = writer.execute("SELECT sidedb_current_lsn()").fetchone()
        wait_until(lambda: cluster.get_node("page-1")["metrics"]["flushed_lsn"] >= end_lsn, "the updates are flushed")
        updated_bytes = ROUND_COUNT * ROW_COUNT * PAYLOAD_BYTES
        wait_until(lambda: get_stored_bytes(cluster) < updated_bytes / 15, "the versions in between are collected")

        assert after_key_check.execute(SELECT_ROWS).fetchall() == first_rows
        for cursor_name, rows in rows_by_cursor.items():
            assert with_cursors.execute(f"FETCH ALL FROM {cursor_name}").fetchall() == rows
        after_large_write.execute("COMMIT")
        assert writer.execute("SELECT count(*) FROM totals WHERE total = 1").fetchone() == (ROW_COUNT,)


EXPIRED_LEASE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a paused primary's read lease expires")


@pytest.mark.parametrize("may_fail", [True, pytest.param(False, marks=EXPIRED_LEASE)])
def test_a_snapshot_of_a_paused_primary_fails_instead_of_returning_later_rows(create_cluster, may_fail):
    settings = ["minimum_history_ms=100", "read_lease_ms=1000", "flush_interval_ms=200"]
    cluster = create_cluster("--page-servers=2", "--standbys=0", "--loaders=0", "--scan-workers=0", settings=settings)
    with cluster.connect_primary() as writer, cluster.connect_primary() as reader:
        writer.execute("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t WHERE k = 1")
        writer.execute("UPDATE t SET v = -v")
        wait_until(lambda: cluster.get_node("primary-1")["metrics"]["recent_version_bytes"] == 0, "it has no version")
        (lsn,) = writer.execute("SELECT sidedb_current_lsn()").fetchone()

        def has_collected_history(metrics):
            return (
                min(metrics["history_horizon_lsn"], metrics["flushed_lsn"]) >= lsn
                and metrics["pending_compactions"] == 0
            )

        with pause_node(cluster, "primary-1"):
            wait_until(
                lambda: all(has_collected_history(node["metrics"]) for node in cluster.list_nodes("page_server")),
                "the lease has expired, and the versions of the snapshot are collected",
            )
        try:
            assert reader.execute("TABLE t").fetchall() == [(1, 1), (2, 2)]
        except errors.Error as error:
            assert error.sqlstate == "72000"
            assert may_fail, "the snapshot was lost"
        reader.execute("ROLLBACK")
        assert reader.execute("TABLE t").fetchall() == [(1, -1), (2, -2)]
